"""What `status` and the epochs tell of a machine that stands still."""
import json
import signal
import time

import pytest

from record import rows
from stage import PATIENT


@pytest.mark.parametrize("name, cause", [(1, "worker disk"), ("head", "output disk")])
def test_a_slow_disk_is_named(stage, expected, name, cause):
    disk = stage.real_disk(name)
    stage.run(3, *PATIENT)
    stage.reach(1)
    for _ in range(4):
        disk.freeze()
        time.sleep(3)
        disk.thaw()
        time.sleep(0.02)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    assert cause in {epoch["limited_by"] for epoch in rows(stage.output / "epochs.csv")}
    events = (stage.output / "events.log").read_text().splitlines()
    owner = "the output folder" if name == "head" else f"({stage.ip(name)}:"
    assert [line for line in events if "slow disk" in line and owner in line], events


def test_a_pause_during_a_move_shows_in_an_epoch(stage, expected):
    """A paused newcomer holds the roll call open for a second, in which one that has work is paused too."""
    stage.run(3, *PATIENT, "--set", "dilation=3000")
    stage.reach(0.5)
    newcomer = stage.pause_a_member(2, 1)
    stage.kill(newcomer)
    stage.wait_for(lambda: "new progress" in stage.log())
    stage.boot(newcomer)
    stage.wait_for(lambda: "takes its share" in stage.log())
    stage.signal(signal.SIGSTOP, newcomer)
    shares, since = stage.log(0).count("running partition"), time.time()
    stage.wait_for(lambda: stage.log(0).count("running partition") > shares or
                   any(now["asked"] > since and now["state"] == "frozen" for now in stage.statuses()))
    stage.signal(signal.SIGSTOP, 0)
    stage.signal(signal.SIGCONT, newcomer)
    stage.outage("0 paused as the shares are given out", 3, after=3, ridden_out=True)
    stage.signal(signal.SIGCONT, 0)
    assert stage.assert_promises_held(expected)["recoveries"] == 1


def test_status_gives_no_times_of_a_worker_that_dies_while_it_asks(stage, expected):
    """Its first question waits a second for worker 0, which worker 1 does not outlive."""
    stage.run(3, *PATIENT)
    stage.reach(1)
    stage.cut(0, peers=["head"])
    stage.signal(signal.SIGSTOP, "head")
    with stage.ask_status() as asking:
        time.sleep(0.4)
        asking.send_signal(signal.SIGSTOP)
        has_answered = asking.poll() is not None
        stage.kill(1)
        asking.send_signal(signal.SIGCONT)
        answer = json.load(asking.stdout)
    dead = next(each for each in answer["partitions"] if each["pid"] == stage.running[1].pid)
    assert has_answered or (dead["next_ns"] is None and not dead["responsive"])
    stage.heal(0)
    stage.signal(signal.SIGCONT, "head")
    stage.assert_promises_held(expected)
