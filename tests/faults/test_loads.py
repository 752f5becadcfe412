"""Each transport and kind of switch through one series of faults, and machines that are slow or unequal."""
import contextlib
import json
import os
import random
import re
import signal
import time
from pathlib import Path

import pytest

import check
import promises
from loads import BEACON_LOADS, LOADS, WIDE_LOADS, sets
from record import fingerprint, rows
from stage import BRISK, PATIENT

# full_check.py has the other beacons' loads.
SERIES = LOADS | {name: BEACON_LOADS[name] for name in ("counted", "counted-verbs")}


def threads_of(pid):
    try:
        return [int(name) for name in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def guests_of(worker):
    children = []
    for thread in threads_of(worker.pid):
        with contextlib.suppress(OSError):  # a restore's threads come and go
            children += map(int, Path(f"/proc/{worker.pid}/task/{thread}/children").read_text().split())
    return sorted(children)


def named_guests_of(worker):
    """The name of each is its host's. The zygote, which stays when all hosts have left, is none."""
    names = {}
    for pid in guests_of(worker):
        with contextlib.suppress(OSError):
            names[pid] = Path(f"/proc/{pid}/comm").read_text()
    return {pid: name for pid, name in names.items() if re.fullmatch(r"slowlight-\d+\n", name)}


def hosts_processes(stage):
    """The first of two workers that has any, and those."""
    found = {}
    stage.wait_for(lambda: found.update({name: named_guests_of(stage.running[name]) for name in (0, 1)})
                   or any(found.values()))
    return next(each for each in found.items() if each[1])


def kill_a_guest(stage):
    """A process that a shift has just copied to the other worker is needed no more, so then another."""
    while "restoring" not in stage.log():
        worker, guests = hosts_processes(stage)
        with contextlib.suppress(ProcessLookupError):
            os.kill(max(guests), signal.SIGKILL)
        stage.wait_for(lambda: guests[max(guests)] in named_guests_of(stage.running[1 - worker]).values()
                       or "restoring" in stage.log())


def renice(worker, niceness):
    for pid in worker.pid, *guests_of(worker):
        for thread in threads_of(pid):
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, thread, niceness)


def targets(stage):
    return [float(epoch["dilation_target"]) for epoch in rows(stage.output / "epochs.csv")]


@pytest.mark.parametrize("load", SERIES)
def test_a_load_through_a_series_of_faults(stage, expected_with, load):
    """Its hosts are restored on one to five workers."""
    stage.threads = {0: 2, 2: 3}
    stage.run(4, *SERIES[load], *PATIENT, "--set", "dilation=3000")
    stage.reach(0.4)
    stage.signal(signal.SIGSTOP, 2)
    stage.outage("2 paused", 1, after=2, ridden_out=True)
    stage.signal(signal.SIGCONT, 2)
    stage.reach(0.6)
    victim = stage.pause_a_member(2, 3, 1, 0)
    stage.outage(f"{victim} paused before it dies", 1, after=2)
    stage.kill(victim)
    stage.reach(0.9)
    stage.boot(victim)
    stage.reach(1.4)
    unheard = next(name for name in (1, 0) if name != victim)  # the victim may still be a spare
    stage.cut(unheard, ["output"])
    stage.outage(f"{unheard} is not heard", 1, after=2, ridden_out=True)
    stage.heal(unheard)
    stage.reach(1.9)
    victim = stage.pause_a_member(0, 1, 2, 3)
    stage.destroy(victim)
    stage.boot(victim)
    for ms, workers in (2.4, 1), (2.9, 2), (3.4, 5):
        stage.reach(ms)
        stage.kill("head", 3)
        stage.boot(3, *([4] if workers == 5 else []))
        stage.resume(workers, *PATIENT)
    assert stage.assert_promises_held(expected_with(*SERIES[load]))["recoveries"] == 5, stage.log()
    assert stage.log().count("restoring the checkpoint") >= 5 and "falling back" not in stage.log()


@pytest.mark.parametrize("seed, load", enumerate(WIDE_LOADS))
def test_whole_racks_on_any_number_of_threads_through_a_storm(stage, expected_with, seed, load):
    draw = random.Random(seed)
    stage.threads = {0: 4, 1: 2}
    stage.run(3, *WIDE_LOADS[load], *PATIENT, "--set", "dilation=10000")
    for step in range(1, 9):
        stage.reach(step * 0.15)
        victims = draw.sample(range(3), draw.randint(1, 2))
        stage.kill("head", *victims)
        stage.threads |= {name: draw.randint(1, 4) for name in victims}
        stage.boot(*victims)
        stage.resume(step % 3 + 1, *PATIENT)
    assert stage.exit_status() == 0 and stage.verify() == 0, stage.log()
    assert fingerprint(stage.output) == expected_with(*WIDE_LOADS[load])
    assert check.report("the folder", promises.broken(promises.OF_THE_FOLDER, stage.output))
    assert check.report(*check.check_clocks(stage.output, stage.watched))
    assert stage.log().count("restoring the checkpoint") >= 4 and "falling back" not in stage.log()
    assert stage.statuses()[-1]["recoveries"] == 8, stage.log()  # one more would have hidden a hang


@pytest.mark.parametrize("load", ["fresh", "fresh-causal-tcp"])
def test_faults_strike_while_bodies_queue_for_a_slow_link(stage, expected_with, load):
    stage.run(4, *LOADS[load], *PATIENT)
    for ms, first in (0.5, 1), (1.2, 2), (2, 0):
        stage.reach(ms)
        stage.cap(1, "100mbit")
        stage.reach()
        stage.reach()
        victim = stage.pause_a_member(first, *(name for name in range(4) if name != first))
        stage.outage(f"{victim} paused", 1, after=2, ridden_out=True)
        stage.signal(signal.SIGCONT, victim)
        stage.reach()
        time.sleep(0.7)
        stage.kill(victim)
        stage.boot(victim)
        stage.cap(1, None)
    assert stage.assert_promises_held(expected_with(*LOADS[load]))["recoveries"] == 3


@pytest.mark.parametrize("workers", [2, 3])
def test_a_restore_sends_many_bodies_over_a_slow_link(stage, expected_with, workers):
    """The first round's messages then queue behind them."""
    load = WIDE_LOADS["opaque"]
    stage.run(1, *load, *PATIENT, "--set", "dilation=10000")
    stage.boot(*range(1, workers))
    for step in range(1, 9):
        stage.reach(step * 0.15)
        stage.kill("head")
        stage.cap(step % workers, "200mbit")
        stage.resume(workers if step % 2 else workers - 1, *PATIENT)
        stage.reach()
        stage.cap(step % workers, None)
    assert stage.exit_status() == 0 and fingerprint(stage.output) == expected_with(*load), stage.log()
    assert json.loads((stage.output / "summary.json").read_text())["recoveries"] == 8, stage.log()


def test_a_capped_link_raises_the_dilation_for_as_long_as_it_lasts(stage, expected):
    stage.run(4, "--set", "dilation=3000")
    stage.reach(0.5)
    stage.cap(1, "1mbit")
    time.sleep(8)
    stage.cap(1, None)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    held = targets(stage)
    assert min(held) == 3000 and max(held) > 9000 and held[-1] < max(held) / 2


def test_a_pause_is_no_overload(stage, expected):
    stage.run(3, *PATIENT, "--set", "dilation=3000")
    stage.reach(2)
    stage.signal(signal.SIGSTOP, 1)
    stage.outage("1 paused", 10, ridden_out=True)
    stage.signal(signal.SIGCONT, 1)
    stage.assert_promises_held(expected)
    epochs = list(rows(stage.output / "epochs.csv"))
    struck = max(epochs, key=lambda epoch: float(epoch["wall_s"]))
    assert max(targets(stage)[int(struck["epoch"]):][:3]) < float(struck["dilation"]) / 4


@pytest.mark.parametrize("victims", [[1], ["head", 0]], ids=["worker", "head"])
def test_a_fault_strikes_while_work_moves_off_a_slow_machine(stage, expected_with, victims):
    """Worker 0 gets a share for six threads, and has part of one core. On a busy machine the others have only
    parts too, so it also yields to all. Its epochs must then be long, or their costs are mere noise."""
    longer = sets("traffic.duration=40ms")
    core = max(os.sched_getaffinity(0))
    stage.threads, stage.cores = {0: 6}, {0: [core]}
    stage.rhythm = "--epoch", "1s", "--checkpoint-every", "400ms"
    stage.run(3, *longer, *PATIENT, "--set", "dilation=auto")
    stage.reach()
    hog = stage.hog(core)
    yielding = min(os.nice(0) + 10, 19)  # the tests may have been started under nice
    renice(stage.running[0], yielding)
    renice(hog, yielding - 10)
    stage.wait_for(lambda: "elements move" in stage.log())
    stage.kill(*victims)
    hog.kill()
    if 0 not in victims:
        renice(stage.running[0], os.nice(0))
    stage.threads, stage.cores = {}, {}
    stage.boot(victims[-1])
    if "head" in victims:
        stage.rhythm = BRISK
        stage.resume(3)
    stage.assert_promises_held(expected_with(*longer))


@pytest.mark.parametrize("load", ["tcp", "busy-polling"])
def test_threads_lose_their_cores_and_guests_are_stopped_and_killed(stage, expected_with, load):
    draw = random.Random(1)
    cores = sorted(os.sched_getaffinity(0))[-3:]
    stage.threads, stage.cores = {0: 3, 1: 3}, {0: cores}
    stage.run(2, *LOADS[load], *PATIENT)

    for ms in 0.5, 1.5, 2.5:
        stage.reach(ms)
        hog = stage.hog(draw.choice(cores))
        for guest in draw.choices(list(hosts_processes(stage)[1]), k=10):
            with contextlib.suppress(ProcessLookupError):  # its host may have shifted
                os.kill(guest, signal.SIGSTOP)
                time.sleep(0.03)
                os.kill(guest, signal.SIGCONT)
        hog.kill()
    assert stage.statuses()[-1]["recoveries"] == 0
    kill_a_guest(stage)
    assert stage.assert_promises_held(expected_with(*LOADS[load]))["recoveries"] == 1
