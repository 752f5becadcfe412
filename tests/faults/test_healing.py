"""Cuts between workers that heal, and faults that strike while the work is divided anew."""
import time

import pytest

from stage import ALL_PLAY, TIMEOUT, TIMEOUT_S

SLOW = ("--set", "dilation=5000")


def split(stage, hooks=("input", "output")):
    for name in 0, 1:
        stage.cut(name, hooks, peers=[2, 3])


def await_partitions(stage, count):
    stage.wait_for_status(lambda now: now["state"] == "running" and len(now["partitions"]) == count)


@pytest.mark.parametrize("hooks", [["input"], ["input", "output"]], ids="-".join)
def test_workers_take_their_share_again_after_each_split(stage, expected, hooks):
    stage.run(4, ALL_PLAY, *TIMEOUT, *SLOW)
    for _ in range(2):
        stage.reach(0.3)
        split(stage, hooks)
        stage.outage("split", 2, only_links=True)
        await_partitions(stage, 2)
        recoveries = stage.statuses()[-1]["recoveries"]
        stage.heal(0, 1)
        await_partitions(stage, 4)
        assert stage.statuses()[-1]["recoveries"] == recoveries
    assert stage.assert_promises_held(expected)["partitions"] == 4


@pytest.mark.parametrize("fault", ["split", "kill", "head"])
def test_a_fault_strikes_as_a_cut_heals(stage, expected, fault):
    stage.run(4, ALL_PLAY, *TIMEOUT, "--set", "dilation=3000")
    stage.reach(0.5)
    split(stage)
    await_partitions(stage, 2)
    stage.heal(0, 1)
    stage.wait_for(lambda: "reach each other again" in stage.log())
    if fault == "split":
        split(stage)
    elif fault == "kill":
        stage.destroy(0, 2)
    else:
        stage.kill("head")
        stage.resume(4, *TIMEOUT)
    stage.assert_promises_held(expected)


def test_a_link_that_keeps_flapping_does_not_end_the_run(stage, expected):
    stage.run(4, ALL_PLAY, *TIMEOUT, "--set", "dilation=3000")
    stage.reach(0.3)
    for _ in range(5):
        stage.cut(1, peers=[2])
        time.sleep(TIMEOUT_S + 2)
        stage.heal(1)
        time.sleep(2)
    assert stage.assert_promises_held(expected)["recoveries"] >= 1


def test_a_path_that_loses_long_packets_is_not_taken_for_healed(stage, expected):
    stage.run(3, ALL_PLAY, *TIMEOUT)
    stage.reach(1)
    for hook, side in ("input", "saddr"), ("output", "daddr"):
        stage.filter(1, hook, f"ip {side} {{ {stage.ip(0)}, {stage.ip(2)} }} meta length gt 1400 drop")
    assert stage.exit_status() == 0, stage.log()
    stage.assert_results_hold(expected, with_clocks=False)
    assert "can reach each other again" not in stage.log()
