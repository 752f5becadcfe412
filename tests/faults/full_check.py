"""The check before a release: each kind of host through every kind of fault, in ten minutes on four cores.

It is too long for CI, and needs root. SLOWLIGHT_RELEASES lists built source trees of earlier releases:
    SLOWLIGHT_RELEASES=TREE:TREE /usr/bin/python3 -m pytest tests/faults/full_check.py -n 3 -rP
"""
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import check
from loads import BEACON_LOADS, LOADS, WIDE_LOADS, beacons, playing, sets
from record import Network, fingerprint, rows
from stage import EXPERIMENT, HEEDING, PATIENCE_S, PATIENT, SLOWLIGHT, TIMEOUT
from test_loads import guests_of
from test_standby import await_commits

RELEASES = [Path(tree) for tree in os.environ.get("SLOWLIGHT_RELEASES", "").split(":") if tree]
WITNESSED = BEACON_LOADS | {
    "linux": LOADS["linux"],
    "causal-pfc": LOADS["pfc"] + sets("sync=causal"),
    "many-flows": LOADS["many-flows"],
}
# Here the players check each byte that they get.
UNWITNESSED = {
    "counted-racks": WIDE_LOADS["opaque"] + sets("host.cpu=counted", "traffic.load=0.05", "stop=4ms",
                                                 "traffic.duration=4ms"),
}
WIDE = beacons("sockets", 5000, "", beside=playing("transport")) + sets(
    "topology.fat_tree={pods: 9, racks_per_pod: 8, hosts_per_rack: 2}", "vars.until_ns=900000", "stop=1ms",
    "traffic={sizes: hadoop, load: 0.1, start: 200us, duration: 800us, payload: fresh}", "faults.0.loss=20%")
# Flows that wait for others, beside flows that do not.
JOBS = sets("sync=causal", "traffic.load=0.1", "traffic.payload=fresh",
            "traffic.ring_all_reduce={size: 400kB, order: random, iterations: 6, compute: 100us}",
            "traffic.all_to_all={size: 20kB, window: 2, iterations: 8, compute: 200us}")
ALL = WITNESSED | UNWITNESSED | {"causal-jobs": JOBS}
SHARING = "counted", "counted-verbs", "counted-racks"
LENGTH_MS = 4


@pytest.fixture(autouse=True)
def no_disks_left(tmp_path):
    yield
    for state in tmp_path.glob("*/run-*"):
        shutil.rmtree(state)
    (tmp_path / "out.ext4").unlink(missing_ok=True)


class Ordeal:
    """A run of a load, and what its growing files showed on the way."""

    def __init__(self, stage, load, workers, seconds, *options):
        self.stage, self.load, self.shown = stage, load, []
        stage.run(workers, *load, "--set", f"dilation={seconds * 1000 / LENGTH_MS}", *options)

    def reach(self, share):
        self.stage.reach(share * LENGTH_MS)
        growing = self.stage.output / "epochs.csv", *self.stage.output.glob("hosts/h1?/*.csv")
        self.shown += [(path.relative_to(self.stage.output), path.read_bytes()) for path in growing]

    def assert_promises_held(self, expected, name="head"):
        stage, folder = self.stage, self.stage.disk(name)
        assert stage.exit_status(name) == 0, stage.log(name)
        with_logs = self.load not in UNWITNESSED.values()
        assert all([check.report(*check.check_results(folder, expected, with_logs)),
                    check.report(*check.check_clocks(folder, stage.watched))]), stage.log()
        assert not [path for path, text in self.shown if not (folder / path).read_bytes().startswith(text)]
        slowlight("verify", folder)
        print(f"restored: {stage.log().count('restoring the checkpoint')}, compared: {len(self.shown)}")


def slowlight(*words, program=SLOWLIGHT, statuses=(0,)):
    done = subprocess.run([program, *words], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode in statuses, done.stdout + done.stderr
    return done.returncode


def give_notice(stage, *names):
    recoveries = stage.statuses()[-1]["recoveries"]
    stage.signal(signal.SIGTERM, *names)
    assert [stage.exit_status(name) for name in names] == [0] * len(names), stage.log()
    stage.destroy(*names)
    stage.boot(*names)
    stage.wait_for_status(lambda now: now["state"] == "running")
    stage.reach()
    assert stage.statuses()[-1]["recoveries"] == recoveries, stage.log()


@pytest.mark.parametrize("load", ALL)
def test_one_fault_of_each_kind_and_then_a_takeover(stage, expected_with, load):
    stage.threads = {0: 2}
    run = Ordeal(stage, ALL[load], 3, 12, *TIMEOUT)
    run.reach(0.05)
    processes = sum(len(guests_of(stage.running[name])) for name in range(3))
    stage.signal(signal.SIGSTOP, 0)
    shutil.copytree(stage.disk(0), stage.path / "old")
    stage.outage("0 paused", 0.7, ridden_out=True)
    stage.signal(signal.SIGCONT, 0)
    run.reach(0.2)
    give_notice(stage, 1)
    run.reach(0.32)
    stage.cut(2)
    stage.outage("2 cut", 2, for_good=True)
    stage.wait_for_status(lambda now: now["recoveries"] > 0)
    run.reach(0.4)
    stage.heal(2)
    run.reach(0.5)
    stage.destroy(0)
    (stage.path / "old").rename(stage.disk(0))
    stage.boot(0)
    run.reach(0.58)
    stage.destroy(1)
    stage.boot(1)
    run.reach(0.66)
    stage.destroy("head")
    stage.resume(3, *TIMEOUT)
    run.reach(0.72)
    give_notice(stage, 0, 1, 2)
    stage.stand_by("standby")
    stage.wait_for(lambda: "is following" in stage.log())
    await_commits(stage, count=5)
    run.reach(0.8)
    stage.destroy("head")
    run.assert_promises_held(expected_with(*ALL[load]), "standby")
    print(f"guests' processes: {processes}")
    assert load not in SHARING or processes < Network(stage.disk("standby")).summary["hosts"]


@pytest.mark.parametrize("seed, load", enumerate(ALL))
def test_kills_during_checkpoints_fetches_and_restores(stage, expected_with, seed, load):
    draw = random.Random(seed)
    stage.draw_lists(seed)
    stage.rhythm = "--epoch", "100ms", "--checkpoint-every", "200ms"
    run = Ordeal(stage, ALL[load], 4, 8, *PATIENT)
    stage.cap(0, "400mbit")
    for step in range(1, 9):
        run.reach(step / 10)
        stage.destroy(emptied := draw.randrange(4))
        stage.threads[emptied] = draw.randint(1, 3)
        stage.boot(emptied)
        time.sleep(draw.uniform(0, 0.3))
        victims = draw.sample(["head", 0, 1, 2, 3], draw.choice([1, 1, 2]))
        stage.kill(*victims)
        stage.boot(*(name for name in victims if name != "head"))
        if "head" in victims:
            stage.resume(draw.randint(1, 4), *PATIENT)
    run.assert_promises_held(expected_with(*ALL[load]))
    assert "all wait for each other" not in stage.log()


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_more_workers_than_dial_each_other_at_the_start(stage, expected_with, sync):
    """Their frames are relayed, until a pair has had enough to say."""
    stage.rhythm = "--epoch", "300ms", "--checkpoint-every", "1s"
    run = Ordeal(stage, WIDE, 70, 80, "--set", f"sync={sync}", "--failure-timeout", "15s")
    run.reach(0.035)
    stage.signal(signal.SIGSTOP, 0)
    stage.outage("0 paused", 1, after=3, ridden_out=True)
    stage.signal(signal.SIGCONT, 0)
    run.reach(0.06)
    stage.destroy(3, 40)
    stage.boot(3, 40)
    run.reach(0.08)
    stage.cut(0, peers=range(30, 70))
    time.sleep(2)
    stage.heal(0)
    run.reach(0.1)
    give_notice(stage, 7)
    run.reach(0.13)
    stage.kill("head", 1)
    stage.resume(68, *PATIENT)
    stage.reach()
    run.assert_promises_held(expected_with(*WIDE))


def test_a_long_list_of_flows_through_power_cuts_at_the_launch_and_at_the_end(stage, expected_with):
    draw = random.Random(1)
    flows = [(*draw.sample(range(16), 2), draw.randint(1, 1000), 400_000 + 10 * n) for n in range(500_000)]
    (listed := stage.path / "listed.csv").write_text(
        "src,dst,bytes,start_ns\n" + "".join("%d,%d,%d,%d\n" % flow for flow in flows))
    load = sets(f"traffic={{file: {listed}}}", "stop=8ms")
    stage.real_disk("head")
    stage.run(2, *load, *PATIENT)
    stage.wait_for((stage.output / "committed/run").exists)
    stage.kill("head")
    for delay_s in 0.3, 0.6, 0.9, 1.2:  # these strike its preparation, and the workers' fetches
        stage.resume(2, *PATIENT)
        time.sleep(delay_s)
        stage.destroy(1)
        stage.boot(1)
        time.sleep(delay_s / 4)
        stage.lose_power("head") if list(stage.output.glob("committed/*.manifest")) else stage.kill("head")
    for last_table in "hosts.csv", "flows.csv", "files.csv":
        stage.resume(2, *PATIENT)
        while not all((stage.output / name).exists() for name in ("hosts.csv", last_table)):
            assert stage.running["head"].poll() in (None, 0), stage.log()
            time.sleep(0.002)
        stage.lose_power("head")
    stage.kill(0, 1)
    stage.boot(0, 1)
    stage.resume(2, *PATIENT)
    stage.assert_promises_held(expected_with(*load))
    columns = "src", "dst", "bytes", "start_ns"
    assert [tuple(int(row[name]) for name in columns) for row in rows(stage.output / "flows.csv")] == flows


def test_a_sweep_loses_workers_and_its_coordinator(stage):
    varied = *BEACON_LOADS["rdma"], "--vary", "seed=1..3"
    slowlight("sweep", *EXPERIMENT, *varied, "-o", calm := stage.path / "calm")
    options = *varied, *TIMEOUT, "--set", "dilation=2000", "--each", "2"

    def reach(ms):
        stage.wait_for_status(lambda now: sum(run["committed_ns"] for run in now["runs"]) > ms * 1e6)

    stage.boot(0, 1, 2, 3)
    stage.sweep(4, *options)
    reach(2)
    stage.destroy(0)
    stage.boot(0)
    reach(4)
    stage.cut(1)
    reach(8)
    stage.heal(1)
    stage.signal(signal.SIGTERM, 2)
    assert stage.exit_status(2) == 0
    stage.boot(2)
    reach(11)
    stage.kill("head")
    stage.sweep(4, *options)
    assert stage.exit_status() == 0, stage.log()
    for name in "seed=1", "seed=2", "seed=3":
        assert check.report(*check.check_results(stage.output / name, fingerprint(calm / name)))
        ends = {0, *(int(epoch["end_ns"]) for epoch in rows(stage.output / name / "epochs.csv"))}
        shown = (run for now in stage.statuses() for run in now["runs"] if run["run"] == name)
        assert {run["committed_ns"] for run in shown} <= ends
    for table in "sweep.csv", "means.csv":
        ours, theirs = ([{key: cell for key, cell in row.items() if not key.startswith(("wall_s", "cpu_s"))}
                         for row in rows(folder / table)] for folder in (stage.output, calm))
        assert ours == theirs


def contents(folder, pattern="*"):
    return {path: path.read_bytes() for path in folder.rglob(pattern) if path.is_file()}


def of_a_release(tree, player):
    return "run", *EXPERIMENT, "--set", f"programs.0.run.0={tree}/build/guests/{player}", "--threads", "2"


@pytest.mark.parametrize("player", ["transport", "tcp"])
@pytest.mark.parametrize("tree", RELEASES, ids=lambda tree: tree.name)
def test_a_release_s_finished_folder_opens_whole(tmp_path, tree, player):
    folder = tmp_path / "out"
    slowlight(*of_a_release(tree, player), "-o", folder, program=tree / "build/slowlight")
    before = contents(folder)
    for words in ["status"], ["verify"], ["report", "-o", tmp_path / "report.html"]:
        slowlight(*words, folder)
    assert contents(folder) == before
    results = fingerprint(folder)
    shutil.rmtree(folder / "hosts")
    for name in "flows.csv", "drops.csv.zst", "epochs.csv", "hosts.csv":
        (folder / name).unlink()
    slowlight("resume", folder)
    rebuilt = fingerprint(folder)
    assert results.pop("summary.json flows").items() <= rebuilt.pop("summary.json flows").items()
    assert results.pop("summary.json files") <= rebuilt.pop("summary.json files") and results == rebuilt
    slowlight("verify", folder)


@pytest.mark.parametrize("signum", [signal.SIGINT, signal.SIGKILL], ids=lambda signum: signum.name)
@pytest.mark.parametrize("tree", RELEASES, ids=lambda tree: tree.name)
def test_a_release_s_interrupted_folder_goes_on_or_is_left_alone(tmp_path, tree, signum):
    folder, words = tmp_path / "out", of_a_release(tree, "transport")
    slowlight(*words, "-o", calm := tmp_path / "calm", program=tree / "build/slowlight")
    paced = *words, "--set", "dilation=2000", "--epoch", "100ms", "-o", folder
    with subprocess.Popen([*HEEDING, tree / "build/slowlight", *paced], stderr=subprocess.PIPE) as process:
        while len(list(folder.glob("committed/*.manifest"))) < 20:
            assert process.poll() is None
            time.sleep(0.05)
        process.send_signal(signum)
        process.communicate(timeout=PATIENCE_S)  # its worker holds the pipe too
    committed = contents(folder / "committed")
    slowlight("report", folder, "-o", tmp_path / "report.html")
    tables = contents(folder, "*.csv*")
    if slowlight("resume", folder, "--local", "2", statuses=(0, 2)) == 2:
        print("refused")
        assert (contents(folder / "committed"), contents(folder, "*.csv*")) == (committed, tables)
        slowlight("run", folder / "experiment.yaml", "--set", "dilation=auto", "-o", tmp_path / "afresh")
        folder = tmp_path / "afresh"
    else:
        print("resumed")
        assert (folder / "hosts.csv").read_text() == (calm / "hosts.csv").read_text()
    assert check.report(*check.check_results(folder, fingerprint(folder)))
    slowlight("verify", folder)
