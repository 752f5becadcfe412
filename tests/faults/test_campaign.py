"""Kills, pauses, cuts and full disks, each checked against all the promises.

This folder needs root, iproute2, nftables and loop devices, and is slow, so `make test` leaves it out:
    /usr/bin/python3 -m pytest tests/faults -n 3
"""
import json
import os
import random
import shutil
import signal
import time

import pytest

import check
from disks import fill
from record import rows
from stage import ALL_PLAY, PATIENT, TIMEOUT, TIMEOUT_S


@pytest.fixture(params=["500", "3"], ids=["unjoined", "joined"])
def joins(request, monkeypatch):
    """As a short run has them, and as a long one does."""
    monkeypatch.setenv("SLOWLIGHT_TEST_JOINS", request.param)


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_kills_one_after_another_and_at_once(joins, stage, expected, sync):
    stage.run(4, "--set", f"sync={sync}")
    for ms, victims in (0.5, [0]), (1.5, [1, 2]), (2.5, [0, 1, 2, 3]):
        stage.reach(ms)
        stage.kill(*victims)
        stage.boot(*victims)
    assert stage.assert_promises_held(expected)["recoveries"] >= 3


def test_short_pauses_and_cuts_cost_no_recovery(stage, expected):
    stage.run(4, *PATIENT)
    for victims in [1], [0, 3]:
        stage.reach()
        stage.signal(signal.SIGSTOP, *victims)
        stage.outage(f"{victims} paused", 2, ridden_out=True)
        stage.signal(signal.SIGCONT, *victims)
    for hooks in ["input"], ["output"], ["input", "output"]:
        stage.reach()
        stage.cut(2, hooks)
        stage.outage(f"2 cut at {hooks}", 2, ridden_out=True)
        stage.heal(2)
    assert stage.assert_promises_held(expected)["recoveries"] == 0


@pytest.mark.parametrize("hooks", [["input"], ["output"], ["input", "output"]], ids="-".join)
@pytest.mark.parametrize("peers", [None, [0], [0, 2, 3], ["head"]], ids=["all", "one", "workers", "head"])
def test_a_long_cut_that_heals_after_the_recovery(stage, expected, hooks, peers):
    is_silent = peers in (None, ["head"])
    stage.run(4, *TIMEOUT, *([] if is_silent else [ALL_PLAY]))
    stage.reach(1)
    stage.cut(1, hooks, peers)
    stage.outage("1 cut", 2, for_good=is_silent, only_links=not is_silent)
    stage.wait_for_status(lambda now: now["recoveries"] > 0)
    stage.reach(3)
    stage.heal(1)
    assert stage.assert_promises_held(expected)["recoveries"] >= 1


def test_the_workers_split_in_halves_that_both_hear_the_coordinator(stage, expected):
    stage.run(4, ALL_PLAY, *TIMEOUT)
    stage.reach(1)
    for name in 0, 1:
        stage.cut(name, peers=[2, 3])
    stage.outage("split", 2, only_links=True)
    assert stage.assert_promises_held(expected)["partitions"] == 2


@pytest.mark.parametrize("peer", [2, "head"])
def test_connections_are_reset(stage, expected, peer):
    stage.run(4, *TIMEOUT, *([] if peer == "head" else [ALL_PLAY]))
    for ms in 1, 2, 3:
        stage.reach(ms)
        stage.filter(1, "input", f"ip saddr {stage.ip(peer)} tcp flags != rst reject with tcp reset")
        time.sleep(0.5)
        stage.heal(1)
    assert stage.assert_promises_held(expected)["recoveries"] >= 1


def test_a_lossy_link_is_no_failure(stage, expected):
    stage.run(3)
    stage.reach(1)
    stage.filter(1, "input", "numgen inc mod 50 == 0 drop")
    time.sleep(12)
    stage.heal(1)
    assert stage.assert_promises_held(expected)["recoveries"] == 0


def test_a_sleeper_wakes_and_others_fail_during_the_recovery(stage, expected):
    stage.run(4, *TIMEOUT)
    stage.reach(2)
    sleeper = stage.pause_a_member(0, 1, 2, 3)
    stage.outage(f"{sleeper} paused", 2, for_good=True)
    stage.wait_for(lambda: "restoring" in stage.log())
    others = [name for name in range(4) if name != sleeper]
    lost = stage.pause_a_member(*others)
    stage.destroy(lost)
    stage.signal(signal.SIGCONT, sleeper)
    stage.wait_for(lambda: stage.log().count("restoring") > 1)
    stage.cut(next(name for name in others if name != lost))
    stage.boot(lost)
    assert stage.assert_promises_held(expected)["recoveries"] >= 3


def test_machines_return_with_an_old_disk_and_an_empty_one(stage, expected):
    stage.run(3, *PATIENT)
    stage.reach(1)
    stage.signal(signal.SIGSTOP, 0)
    stage.outage("0 paused", 1, ridden_out=True)
    shutil.copytree(stage.disk(0), stage.path / "old")
    stage.signal(signal.SIGCONT, 0)
    stage.reach(3)
    stage.destroy(0, 1)
    (stage.path / "old").rename(stage.disk(0))
    stage.boot(0, 1)
    stage.assert_promises_held(expected)


@pytest.mark.parametrize("fault", ["pause", "input", "output"])
def test_the_coordinator_falls_silent_and_returns(stage, expected, fault):
    stage.run(3, *TIMEOUT)
    stage.reach(1)
    stage.signal(signal.SIGSTOP, "head") if fault == "pause" else stage.cut("head", [fault])
    stage.outage("head silent", 3, after=TIMEOUT_S + 1)
    stage.signal(signal.SIGCONT, "head") if fault == "pause" else stage.heal("head")
    stage.assert_promises_held(expected)


def test_the_coordinator_is_lost_again_and_again(stage, expected):
    stage.run(4)
    for ms, signum, workers in (0.5, signal.SIGKILL, 4), (1.5, signal.SIGINT, 2), (2.5, signal.SIGTERM, 3):
        stage.reach(ms)
        stage.signal(signum, "head")
        assert stage.exit_status() != 0
        stage.outage(f"head got {signum.name}", 1)
        stage.boot(*(name for name in range(4) if stage.running[name].poll() is not None))
        stage.resume(workers)
    stage.wait_for(lambda: stage.log().count("restoring") >= 3)
    stage.kill("head")
    stage.resume(4)
    stage.assert_promises_held(expected)


@pytest.mark.parametrize("lost", [[], ["head"]], ids=["nothing", "output"])
def test_every_machine_restarts_twice(joins, stage, expected, lost):
    stage.run(3)
    for ms in 1, 3:
        stage.reach(ms)
        stage.kill("head", 0, 1, 2)
        stage.destroy(*lost)
        stage.boot(2, 0, 1)
        stage.resume(3)
    stage.assert_promises_held(expected)


def test_the_output_folder_is_lost_after_a_worker_was_replaced(stage, expected):
    """The faults come one at a time, with commits between them, so no commit may be taken back."""
    stage.run(3)
    stage.reach(1)
    stage.destroy(1)
    stage.boot(1)
    stage.reach(3)
    stage.destroy("head")
    stage.resume(3)
    stage.assert_promises_held(expected)


def test_an_abort_leaves_whole_epochs_and_can_be_resumed(stage, expected):
    stage.run(3, "--on-failure", "abort")
    stage.reach(2)
    stage.kill(1)
    assert stage.exit_status() == 1
    assert json.loads((stage.output / "summary.json").read_text())["status"] == "aborted"
    assert check.report(*check.check_clocks(stage.output, stage.watched))
    stage.kill(0, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)


def test_a_worker_s_disk_fills(joins, stage, expected):
    stage.small_disk(stage.disk(1), 200)
    stage.run(3)
    stage.reach(1)
    stage.wait_for(lambda: fill(stage.disk(1)) or "No space left" in stage.log())
    stage.assert_promises_held(expected)


def test_the_coordinator_s_disk_fills(stage, expected):
    stage.small_disk(stage.output, 200)
    stage.run(3, "--join-timeout", "10s")
    stage.reach(1)
    fill(stage.output)
    assert stage.exit_status() == 1 and "No space left" in stage.log()
    (stage.output / "filler").unlink()
    stage.kill(0, 1, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)


def test_the_coordinator_s_disk_fills_and_room_is_made(stage, expected):
    stage.small_disk(stage.output, 200)
    stage.run(3, "--on-failure", "abort")
    for _ in range(2):
        stage.reach(1)
        stage.wait_for(lambda: fill(stage.output) or "No space left" in stage.statuses()[-1]["reason"])
        assert stage.statuses()[-1]["state"] == "frozen"
        (stage.output / "filler").unlink()
    stage.assert_promises_held(expected)


def test_a_worker_with_a_wrong_token_gets_nothing(stage, expected):
    stage.run(3)
    stage.boot("stranger", SLOWLIGHT_TOKEN="not-the-token-of-this-run")
    assert stage.exit_status("stranger") != 0 and "token" in stage.log("stranger")
    assert not list(stage.disk("stranger").glob("run-*"))
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    token = stage.env["SLOWLIGHT_TOKEN"].encode()
    assert not [path for path in stage.path.rglob("*") if path.is_file() and token in path.read_bytes()]


def test_a_slow_machine_raises_the_dilation_and_is_no_failure(stage, expected):
    stage.run(4, "--set", "dilation=300")
    stage.reach()
    for _ in range(100):
        stage.signal(signal.SIGSTOP, 2)
        time.sleep(0.09)
        stage.signal(signal.SIGCONT, 2)
        time.sleep(0.01)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    assert max(float(epoch["dilation_target"]) for epoch in rows(stage.output / "epochs.csv")) > 300


@pytest.mark.parametrize("seed", range(int(os.environ.get("SLOWLIGHT_SEEDS", 3))))
def test_a_storm_of_kills_at_any_moment(stage, expected, seed):
    """Each round strikes in new work, and may strike again in the roll call, the restore or the replay."""
    draw = random.Random(seed)
    stage.draw_lists(seed)
    machines = ["head", 0, 1, 2, 3]
    stage.run(4, "--set", f"sync={draw.choice(['strict', 'causal'])}", "--set", "dilation=2000")
    for _ in range(12):
        stage.reach()
        for _ in range(draw.randint(1, 3)):
            time.sleep(draw.uniform(0, 0.15))
            victims = draw.sample(machines, draw.choice([1, 1, 2, 5]))
            stage.kill(*victims)
            stage.boot(*(name for name in victims if name != "head"))
            if "head" in victims:
                stage.resume(draw.randint(1, 4))
    stage.assert_promises_held(expected)


def test_many_workers_split_in_halves(stage, expected):
    """One half should be kept whole. Of the other, those may stay that sit out, since they need no links."""
    stage.run(12, ALL_PLAY, "--failure-timeout", "2s", "--set", "sync=causal")
    stage.reach(1)
    for name in range(6):
        stage.cut(name, peers=range(6, 12))
    assert stage.assert_promises_held(expected)["partitions"] <= 8, stage.log()
    names = {process.pid: name for name, process in stage.running.items()}
    last = [now for now in stage.statuses() if now["state"] == "running" and now["partitions"]][-1]
    members = {each["id"]: names[each["pid"]] for each in last["partitions"]}
    worked = [row for row in rows(stage.output / "partitions.csv") if row["windows"] != "0"]
    team = {members[int(row["partition"])] for row in worked if row["epoch"] == worked[-1]["epoch"]}
    kept = [{*half} for half in (range(6), range(6, 12)) if team <= {*half}]
    assert kept, stage.log()
    if not kept[0] <= {*members.values()}:
        pytest.xfail("split-costs-a-sound-worker, of the README's known issues")
