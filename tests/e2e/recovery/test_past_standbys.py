"""Terms, addresses and locks outlast the standbys that they were about, and must then hinder nothing."""
import json
import re
import shutil
import signal
import socket
import subprocess
import time

import pytest

from harness import (PATIENCE_S, ROOT, SLOWLIGHT, Output, experiment, fat_tree, program, slowlight,
                     wait_until)
from machines import BRISK, WITH_TOKEN, Machines, events, free_port, log_of, status, while_alive

ENDLESS = experiment(program("all", "sleep", 9000), stop="9000s", dilation=1, topology=fat_tree(1, 3, 1))
SHORT = {**ENDLESS, "stop": "1ms"}
# So that no test depends on a silence.
PATIENT = "--failure-timeout", "60s"


def commits(output):
    return len(list(output.path.glob("committed/*.manifest")))


def await_commits(output, count=2):
    before = commits(output)
    while_alive(output, lambda: commits(output) > before + count)


def stop(*processes):
    """The others end with the first."""
    processes[0].terminate()
    assert [process.wait(PATIENCE_S) for process in processes] == [1] * len(processes)


class Pair(Machines):
    """A coordinator with a standby, and one worker."""

    def __init__(self, lab):
        super().__init__(lab)
        self.other = f"127.0.0.1:{free_port()}"
        self.copy = Output(lab.path / "copy")

    def stand_by(self, leader, folder=None, swapped=False):
        folder, before = folder or self.copy, events(leader).count("is following")
        join, listen = (self.other, self.address) if swapped else (self.address, self.other)
        folder.process = self.lab.spawn("standby", "--join", join, "--listen", listen, "-o", folder.path,
                                        env=WITH_TOKEN)
        while_alive(leader, lambda: events(leader).count("is following") > before)
        await_commits(leader)

    def begin(self, settings=ENDLESS):
        self.head = self.start(settings, 1, *PATIENT)
        self.stand_by(self.head)
        return self

    def take_over(self):
        self.head.process.kill()
        self.head.process.wait()
        while_alive(self.copy, lambda: "new progress" in events(self.copy))
        return self

    def stop(self):
        stop(self.head.process, self.copy.process, self.workers[0])
        return self


def test_the_term_of_a_dead_standby_stops_no_resume(lab):
    pair = Pair(lab).begin().take_over()
    stop(pair.copy.process, pair.workers[0])
    pair.add(1)
    pair.resume(pair.head, 1)
    await_commits(pair.head)
    pair.add(0)
    pair.stand_by(pair.head)
    pair.crash(1)
    await_commits(pair.head, 5)


def test_the_old_coordinators_folder_serves_a_standby_like_a_new_one(lab):
    pair = Pair(lab).begin().take_over()
    stop(pair.copy.process, pair.workers[0])
    pair.add(0)
    pair.copy.process = lab.spawn("resume", pair.copy.path, "--listen", pair.other, "--workers", 1, *BRISK,
                                  env=WITH_TOKEN)
    pair.stand_by(pair.copy, pair.head, swapped=True)
    assert status(pair.head)["state"] == "starting"
    pair.crash(0)
    pair.add(0)
    await_commits(pair.copy, 5)
    stop(pair.copy.process, pair.head.process)
    pair.head.process = lab.spawn("standby", "--join", pair.other, "--listen", pair.address, "-o",
                                  pair.head.path, env=WITH_TOKEN)
    while_alive(pair.head, lambda: status(pair.head)["state"] == "starting")


def test_a_resume_with_a_token_of_its_own_is_refused_only_by_its_own_run(lab):
    pair = Pair(lab).begin().take_over()
    assert "the run goes on at" in slowlight("resume", pair.head.path, "--local", 1, status=2).stderr
    stop(pair.copy.process, pair.workers[0])
    stranger = lab.start(ENDLESS, "--listen", pair.other, "--workers", 1, env=WITH_TOKEN)
    while_alive(stranger, lambda: status(stranger)["state"] == "starting")
    pair.head.process = lab.spawn("resume", pair.head.path, "--local", 1, "--threads", 1, *BRISK)
    await_commits(pair.head)


def test_a_standby_that_cannot_take_over_gives_way_to_such_a_resume_of_its_owners(lab):
    pair = Pair(lab).begin()
    pair.head.process.send_signal(signal.SIGSTOP)
    pair.crash(0)
    pair.head.process.kill()
    pair.head.process.wait()
    assert (pair.head.path / "committed/standby").stat().st_mode & 0o77 == 0
    others = Output(shutil.copytree(pair.head.path, lab.path / "others", ignore=lambda *_: ["standby"]))
    others.process = lab.spawn("resume", others.path, "--local", 1, "--threads", 1, *BRISK)
    await_commits(others)
    stop(others.process)
    assert pair.copy.process.poll() is None
    pair.head.process = lab.spawn("resume", pair.head.path, "--local", 1, "--threads", 1, *BRISK)
    await_commits(pair.head)
    assert pair.copy.process.wait(PATIENCE_S) == 1


def test_a_complete_run_leaves_no_file_that_others_cannot_copy(lab):
    pair = Pair(lab)
    pair.head = pair.start(SHORT, 1, *PATIENT, alone=True)
    pair.copy.process = lab.spawn("standby", "--join", pair.address, "--listen", pair.other,
                                  "-o", pair.copy.path, env=WITH_TOKEN)
    secret = pair.head.path / "committed/standby"
    while_alive(pair.head, secret.exists)
    pair.add(0)
    assert pair.head.process.wait(PATIENCE_S) == 0
    assert not secret.exists()


def test_a_worker_serves_no_other_run_at_the_address_of_its_old_standby(lab):
    pair = Pair(lab).begin().stop()
    stranger = lab.start(SHORT, "--listen", pair.other, "--workers", 1, env=WITH_TOKEN)
    while_alive(stranger, lambda: status(stranger)["state"] == "starting")
    assert pair.add(0, "--join-timeout", "1s").wait(PATIENCE_S) == 1
    assert commits(stranger) == 0


def test_a_sweep_goes_on_with_a_run_that_has_had_a_standby(lab):
    pair = Pair(lab)
    (lab.inputs / "sweep.yaml").write_text(json.dumps(ENDLESS))
    run = Output(lab.path / "sweep/seed=1")

    def sweep():
        pair.add(0)
        run.process = lab.spawn("sweep", lab.inputs / "sweep.yaml", "--vary", "seed=1", "-o", run.path.parent,
                                *pair.placement(1), env=WITH_TOKEN)
        await_commits(run)
        stop(run.process, pair.workers[0])
    sweep()
    pair.add(0)
    pair.resume(run, 1)
    pair.stand_by(run)
    stop(run.process, pair.copy.process, pair.workers[0])
    sweep()
    (run.path / "committed/term").unlink()  # as in an older backup
    sweep()


def test_the_folder_of_a_failed_run_follows_no_coordinator_that_is_behind(lab):
    pair = Pair(lab)
    behind = pair.start({**ENDLESS, "programs": [program(0, "sh", "-c", "sleep 1; exit 3")]}, 1, *PATIENT,
                        alone=True)
    while_alive(behind, lambda: (behind.path / "committed/run").exists())
    stop(behind.process)
    shutil.copytree(behind.path, pair.copy.path)
    slowlight("resume", pair.copy.path, "--local", 1, "--threads", 1, *BRISK, status=1)

    def contents():
        return pair.copy.summary, commits(pair.copy), (pair.copy.path / "crash/report.txt").read_text()
    before = contents()
    pair.resume(behind, 1)
    standby = lab.spawn("standby", "--join", pair.address, "--listen", pair.other, "-o", pair.copy.path,
                        "--join-timeout", "10s", env=WITH_TOKEN)
    pair.add(0)
    assert standby.wait(PATIENCE_S) == 1
    assert contents() == before


def test_the_time_that_a_takeover_waited_is_counted(lab):
    pair = Pair(lab).begin()
    pair.workers[0].send_signal(signal.SIGSTOP)
    pair.head.process.kill()
    pair.head.process.wait()
    before = status(pair.copy)["committed_ns"] / 1e9
    time.sleep(2)
    pair.workers[0].send_signal(signal.SIGCONT)
    while_alive(pair.copy, lambda: "new progress" in events(pair.copy))
    stop(pair.copy.process)
    assert pair.copy.summary["wall_s"] > before + 1.9
    assert float(re.search(r"([\d.]+) s to detect", events(pair.copy))[1]) > 1.9


@pytest.fixture
def by_ssh(lab):
    """Logins lead here. If a file has the machine's name, they fail, once the standby has the run."""
    (lab.path / "ssh").write_text(f"""
        while [ $# -gt 2 ]; do shift; done
        if [ -e {lab.path}/$1 ]; then
          until [ -e {lab.path}/copy/committed/run ]; do sleep 0.05; done
          exit 2
        fi
        exec 3<&0; setsid sh -c "$2" <&3 & wait $!""")
    port = free_port()
    (lab.path / "machines").write_text(f"down --listen 127.0.0.1:{port}\n")
    yield port, ("--machines", lab.path / "machines", "--ssh", f"sh {lab.path}/ssh", "--workers", 1, *BRISK,
                 "--listen", "127.0.0.1:0", "--state", lab.path / "state", "--threads", 1)
    for process in lab.processes:
        process.terminate()
        process.wait()


def test_a_refused_launch_leaves_nothing_with_its_standby(lab, by_ssh):
    copy = Output(lab.path / "copy")
    options = *by_ssh[1], "--standby", f"spare:{copy.path}"
    (lab.path / "down").touch()
    assert not lab.run(SHORT, *options, status=2).path.exists()
    wait_until(lambda: not copy.path.exists())


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_workers_end_with_a_coordinator_that_has_no_standby_any_more(lab, by_ssh):
    port, options = by_ssh
    output = lab.start(ENDLESS, *options, *PATIENT, "--standby", f"spare:{lab.path}/copy")
    while_alive(output, lambda: "is following" in events(output))
    stop(output.process)
    wait_until(lambda: not is_listening(port))
    output.process = lab.spawn("resume", output.path, *options, "--failure-timeout", "1h")
    await_commits(output)
    output.process.kill()
    wait_until(lambda: not is_listening(port))


def test_a_standby_that_is_stopped_with_its_run_counts_no_recovery(lab):
    pair = Pair(lab).begin().stop()
    assert json.loads((pair.copy.path / "summary.json").read_text())["recoveries"] == 0


def test_a_takeover_counts_the_recovery_that_had_committed_nothing(lab):
    pair = Pair(lab)
    head = pair.start(ENDLESS, 1, *PATIENT)
    await_commits(head)
    stop(head.process, pair.workers[0])
    pair.add(0)
    pair.resume(head, 1, *PATIENT, "--epoch", "1h")
    pair.copy.process = lab.spawn("standby", "--join", pair.address, "--listen", pair.other, "-o",
                                  pair.copy.path, env=WITH_TOKEN)
    while_alive(head, lambda: "is following" in events(head))
    head.process.kill()
    while_alive(pair.copy, lambda: "took over" in events(pair.copy))
    stop(pair.copy.process)
    assert pair.copy.summary["recoveries"] == 2


def test_a_takeover_waits_on_if_its_first_worker_cannot_list_its_disk(lab):
    (lab.inputs / "data").write_text("x" * 12345)
    pair = Pair(lab).begin({**ENDLESS, "programs": [program(0, "sh", "-c", "cksum data; sleep 9000")]})
    while_alive(pair.head, lambda: pair.head.virtual_ns > 100_000_000)
    stored, = (path for path in pair.copy.path.glob("committed/files/" + "?" * 32)
               if path.stat().st_size == 12345)
    stored.unlink()
    (lab.inputs / "data").unlink()
    held, = pair.disk(0).glob("run-*")
    (pair.disk(1) / held.name / "files").mkdir(parents=True)
    (held / "files" / stored.name).rename(pair.disk(1) / held.name / "files" / stored.name)
    pair.head.process.kill()
    while_alive(pair.copy, lambda: "for more workers" in log_of(pair.copy))
    pair.crash(0)
    lab.processes.append(subprocess.Popen(
        ["strace", "-D", "-f", "-o", "/dev/null", "-P", held / "manifests", "-e",
         "inject=getdents64:error=EIO", SLOWLIGHT, "worker", "--join", pair.other, "--state", pair.disk(0)],
        env=WITH_TOKEN))
    while_alive(pair.copy, lambda: "Input/output error" in log_of(pair.copy))
    pair.add(1, join=pair.other)
    wait_until(lambda: stored.exists() or pair.copy.process.poll())
    assert stored.exists()


def test_a_standby_that_misses_the_end_does_not_call_the_run_aborted(lab):
    pair = Pair(lab)
    head = pair.start({**ENDLESS, "stop": "3s"}, 1, "--failure-timeout", "2s", alone=True)
    pair.copy.process = lab.spawn("standby", "--join", pair.address, "--listen", pair.other, "-o",
                                  pair.copy.path, "--join-timeout", "3s", env=WITH_TOKEN)
    while_alive(pair.copy, (pair.copy.path / "committed/run").exists)
    pair.add(0)
    while_alive(head, lambda: "is following" in events(head))
    pair.copy.process.send_signal(signal.SIGSTOP)
    assert head.process.wait(PATIENCE_S) == 0
    pair.copy.process.send_signal(signal.SIGCONT)
    assert pair.copy.process.wait(PATIENCE_S) == 1
    assert pair.copy.summary["status"] == status(pair.copy)["state"] == "detached"
    assert "aborted" not in log_of(head) + events(pair.copy)
    slowlight("verify", pair.copy.path)
    slowlight("report", pair.copy.path, "-o", lab.path / "report.html")
    slowlight("resume", pair.copy.path, "--threads", 1)
    assert (pair.copy.summary["status"], pair.copy.digest) == ("complete", head.digest)


def test_a_standby_that_is_stopped_once_it_has_won_leaves_the_line_that_its_pod_looks_for(lab):
    mark = re.search("grep -qs '(.*)'", (ROOT / "examples/kubernetes.yml").read_text())[1]
    pair = Pair(lab).begin()
    assert mark not in events(pair.copy)
    pair.head.process.kill()
    deadline = time.monotonic() + PATIENCE_S
    while "taking over" not in log_of(pair.copy):  # at once, before it can say that it took over
        assert time.monotonic() < deadline
    pair.copy.process.terminate()
    assert pair.copy.process.wait(PATIENCE_S) != 0
    assert mark in events(pair.copy)


def test_a_standby_that_completes_the_run_removes_the_state_though_it_sees_the_old_folder(lab):
    pair = Pair(lab)
    head = pair.start({**ENDLESS, "stop": "3s"}, 1, *PATIENT, alone=True)
    pair.copy.process = lab.spawn("standby", "--join", pair.address, "--listen", pair.other, "-o",
                                  pair.copy.path, env=WITH_TOKEN)
    while_alive(pair.copy, (pair.copy.path / "committed/run").exists)
    pair.add(0)
    wait_until(lambda: "is following" in events(head))
    head.process.kill()
    assert [pair.copy.process.wait(PATIENCE_S), pair.workers[0].wait(PATIENCE_S)] == [0, 0]
    assert not list(pair.disk(0).glob("run-*"))
