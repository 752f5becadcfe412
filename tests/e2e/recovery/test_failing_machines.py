"""A run with default options keeps going on machines that keep failing."""
import re
import shutil
import signal
import time

import pytest

from harness import PATIENCE_S, fat_tree, flow_experiment
from machines import (ALL_PLAY, MS, WITH_TOKEN, Machines, assert_whole, await_progress, events, kill, loaded,
                      status, while_alive)

pytest_plugins = ["machines"]


def test_failures_that_come_faster_than_a_calm_run_s_checkpoints_do_not_prevent_them(lab, expected):
    machines = Machines(lab)
    for name in range(3):
        machines.add(name)
    output = lab.start(loaded(dilation=1000), "--listen", machines.address, "--workers", 2,
                       "--epoch", "100ms", ALL_PLAY, env=WITH_TOKEN)
    for losses in range(8):
        kill(await_progress(output, (losses + 1) * MS * 3 // 4, losses)[losses % 2])
        machines.add(3 + losses)
    assert_whole(output, expected)
    # In these 6 s a calm run would take at most three.
    assert len(set(re.findall(r"restoring the checkpoint at (\S+)", events(output)))) > 3


def test_a_slow_worker_gives_way_to_a_spare(lab):
    machines = Machines(lab)
    for name in range(3):
        machines.add(name)
    output = lab.start(flow_experiment("2s", topology=fat_tree(2, 2, 8), stop="2s"), "--listen",
                       machines.address, "--workers", 2, "--epoch", "500ms", env=WITH_TOKEN)
    fast, slow = await_progress(output, 1)

    def has_given_way():
        kill(slow, signum=signal.SIGSTOP)
        time.sleep(0.02)
        kill(slow, signum=signal.SIGCONT)
        time.sleep(0.003)
        return "is slow" in events(output)
    while_alive(output, lambda: any(has_given_way() for _ in range(500)))
    while_alive(output, lambda: slow not in await_progress(output, 1))
    assert fast in await_progress(output, output.virtual_ns + MS) and "restoring" not in events(output)


def resumed_with_one_checkpoint(machines, workers):
    """A run that has restored a checkpoint, and takes no other."""
    output = machines.start(loaded(dilation=1500), workers, ALL_PLAY)
    await_progress(output, MS)
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    machines.crash(*range(workers))
    for name in range(workers):
        machines.add(name)
    output.process = machines.lab.spawn("resume", output.path, "--listen", machines.address, "--workers",
                                        workers, "--epoch", "100ms", ALL_PLAY, "--checkpoint-every",
                                        "1h", env=WITH_TOKEN)
    while_alive(output, lambda: "copied again" in events(output))
    return output


@pytest.mark.parametrize("other", [1, 2, 3])
def test_any_two_workers_may_be_lost_at_once(lab, expected, other):
    machines = Machines(lab)
    output = machines.start(loaded(dilation=700), 4, ALL_PLAY)
    pids = await_progress(output, 3 * MS)
    kill(pids[0], pids[other])
    assert_whole(output, expected)
    assert "restoring the checkpoint" in events(output) and "time zero" not in events(output)


def test_copies_follow_the_spares_that_come_and_go(lab, expected):
    machines = Machines(lab)
    output = resumed_with_one_checkpoint(machines, 2)
    machines.add(2)
    while_alive(output, lambda: events(output).count("has 3 copies") == 1)
    machines.add(3)
    machines.crash(2)
    while_alive(output, lambda: events(output).count("has 3 copies") == 2)
    machines.crash(0, 1)
    assert_whole(output, expected)
    assert "time zero" not in events(output)


def test_the_run_goes_on_without_a_silent_worker_which_wakes_as_a_spare(lab, expected):
    """The timeout is far enough for it never to count as failed."""
    machines = Machines(lab)
    output = machines.start(loaded(), 2, ALL_PLAY, "--failure-timeout", "25s")
    await_progress(output, MS)
    spare, sleeper = machines.add("spare"), machines.workers[1]
    while_alive(output, lambda: status(output)["spares"] == 1)
    sleeper.send_signal(signal.SIGSTOP)
    assert spare.pid in await_progress(output, 0, recoveries=1)
    sleeper.send_signal(signal.SIGCONT)
    machines.crash(0)
    assert sleeper.pid in await_progress(output, 0, recoveries=2)
    assert_whole(output, expected)
    assert "so the run goes on without it" in events(output) and "it was silent" not in events(output)


def test_a_wave_that_takes_most_workers_keeps_the_checkpoint(lab, expected):
    """Each is lost with its disk as soon as the copies that the last one held have been made again."""
    machines = Machines(lab)
    output = machines.start(loaded(), 8, ALL_PLAY)
    await_progress(output, 2 * MS)
    for name in range(5):
        renewals = events(output).count("parts were copied again")
        machines.crash(name)
        shutil.rmtree(machines.disk(name))
        while_alive(output, lambda: events(output).count("parts were copied again") > renewals)
    assert_whole(output, expected)
    assert "time zero" not in events(output)
