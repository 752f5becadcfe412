"""The example scripts under a real Slurm of four nodes, all on this machine's loopback. Needs root."""
import csv
import os
import shutil
import socket
import subprocess

import pytest
import yaml

from harness import (PATIENCE_S, ROOT, SLOWLIGHT, Lab, Output, experiment, fat_tree, program, slowlight,
                     wait_until)

CONFIGURATION = """ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={path}/munge.socket
StateSaveLocation={path}/controller
SlurmctldPidFile={path}/controller.pid
SlurmctldLogFile={path}/controller.log
SlurmdSpoolDir={path}/%n
SlurmdPidFile={path}/%n.pid
SlurmdLogFile={path}/%n.log
SlurmdParameters=config_overrides
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
ReturnToService=2
SchedulerParameters=batch_sched_delay=0,sched_interval=1
KillWait=5
NodeName=n[1-4] NodeHostname={host} NodeAddr=127.0.0.1 Port=[17001-17004] CPUs=1
PartitionName=all Nodes=ALL Default=YES
"""


def ticking(stop, **settings):
    ticks = program("all", "sh", "-c", "while sleep 0.1; do echo tick; done", expect="any")
    return experiment(ticks, topology=fat_tree(1, 2, 2), stop=stop, **{"dilation": 1, **settings})


class Slurm:
    def __init__(self, lab):
        self.lab, self.path = lab, lab.path / "slurm"
        self.path.mkdir()
        (self.path / "slurm.conf").write_text(
            CONFIGURATION.format(host=socket.gethostname().split(".")[0], path=self.path))
        self.env = {**os.environ, "SLURM_CONF": str(self.path / "slurm.conf"), "SLOWLIGHT": str(SLOWLIGHT)}
        # Without an address besides 127.0.0.1, Slurm resolves none.
        daemons = """ip address replace 127.0.0.2/8 dev lo
            mungekey -c -k munge.key
            munged -F -f --key-file munge.key -S $PWD/munge.socket --pid-file pid --seed-file seed &
            until [ -e munge.socket ]; do sleep 0.1; done
            slurmctld -D &
            for node in n1 n2 n3 n4; do taskset -c $0 slurmd -D -N $node & done
            wait"""
        # In a namespace of their own, so that they and their jobs all end with it.
        with open(self.path / "daemons.log", "w") as log:
            lab.processes.append(subprocess.Popen(
                ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", daemons,
                 str(min(os.sched_getaffinity(0)))], cwd=self.path, env=self.env, stdout=log, stderr=log))
        wait_until(lambda: (self.path / "controller.pid").exists())
        wait_until(lambda: self.ask("sinfo", "-h", "-t", "idle", "-o", "%D") == "4")

    def ask(self, *command):
        return subprocess.check_output(list(map(str, command)), cwd=self.lab.path, env=self.env, text=True,
                                       timeout=PATIENCE_S).strip()

    def submit(self, script, nodes, settings, *options):
        (self.lab.inputs / "submitted.yaml").write_text(yaml.safe_dump(settings))
        return self.ask("sbatch", "--parsable", "--nodes", nodes, ROOT / "examples" / script,
                        self.lab.inputs / "submitted.yaml", "out", *options)

    def end_of(self, job):
        def state():
            now = self.ask("squeue", "-h", "-t", "all", "-j", job, "-o", "%T")
            return now not in ("PENDING", "RUNNING", "COMPLETING") and now
        return wait_until(state)

    def warn_of_time_limit(self, job):
        self.ask("scancel", "--batch", "--signal", "TERM", job)

    def log(self, job):
        path = self.lab.path / f"slowlight-job-{job}.out"
        return path.read_text() if path.exists() else ""


@pytest.fixture
def slurm(tmp_path):
    assert os.geteuid() == 0 and shutil.which("slurmctld"), "run this as root, by `make test-slurm`"
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run this under tools/isolated"
    lab = Lab(tmp_path)
    yield Slurm(lab)
    lab.close()


def assert_sweep_is_whole(slurm, stop, seeds):
    with open(slurm.lab.path / "out" / "sweep.csv") as table:
        found = [row["digest"] for row in csv.DictReader(table)]
    assert found == [slurm.lab.run(ticking(stop, seed=seed, dilation=0.01)).digest for seed in seeds]
    slowlight("verify", slurm.lab.path / "out")
    assert not (slurm.lab.path / "out.state").exists()


def test_a_sweep_goes_on_in_a_later_allocation_from_its_checkpoints(slurm):
    sweep = ticking("12s"), "--vary", "seed=1..3", "--epoch", "100ms", "--checkpoint-every", "200ms"
    first = slurm.submit("slowlight-sweep.sbatch", 3, *sweep)
    wait_until(lambda: Output(slurm.lab.path / "out" / "seed=1").virtual_ns > 2e9)
    slurm.warn_of_time_limit(first)
    assert slurm.end_of(first) == "FAILED" and "interrupted by SIGTERM" in slurm.log(first)
    second = slurm.submit("slowlight-sweep.sbatch", 2, *sweep)
    assert slurm.end_of(second) == "COMPLETED", slurm.log(second)
    assert "seed=1: restoring the checkpoint" in slurm.log(second)
    assert_sweep_is_whole(slurm, "12s", (1, 2, 3))


def test_allocations_share_a_sweep_and_one_takes_over_from_another(slurm):
    sweep = ticking("15s"), "--vary", "seed=1..4", "--epoch", "100ms", "--checkpoint-every", "200ms"
    first = slurm.submit("slowlight-sweep.sbatch", 2, *sweep)
    wait_until(lambda: "2 running on 2 of 2 machines" in slurm.log(first))
    others = [slurm.submit("slowlight-sweep.sbatch", 1, *sweep) for _ in range(2)]
    wait_until(lambda: "of 4 machines" in slurm.log(first))
    slurm.ask("scancel", first)
    assert [slurm.end_of(job) for job in others] == ["COMPLETED"] * 2, list(map(slurm.log, others))
    assert "restoring the checkpoint" in "".join(map(slurm.log, others))
    assert_sweep_is_whole(slurm, "15s", (1, 2, 3, 4))


def test_one_run_goes_on_in_a_later_allocation(slurm):
    output = Output(slurm.lab.path / "out")
    first = slurm.submit("slowlight.sbatch", 3, ticking("12s"), "--checkpoint-every", "200ms")
    wait_until(lambda: output.virtual_ns > 2e9)
    slurm.warn_of_time_limit(first)
    assert slurm.end_of(first) == "FAILED"
    second = slurm.submit("slowlight.sbatch", 2, ticking("12s"))
    assert slurm.end_of(second) == "COMPLETED" and "restoring the checkpoint" in slurm.log(second)
    assert output.summary["partitions"] == 2
    assert output.digest == slurm.lab.run(ticking("12s", dilation=0.01)).digest
