"""A run starts again only if that can help, and nothing that it discards holds the new start up."""
import resource
import shutil
import signal

import pytest

from harness import PATIENCE_S
from machines import (ALL_PLAY, BRISK, MS, WITH_TOKEN, Machines, assert_whole, await_progress, events, family,
                      kill, loaded, log_of, status, while_alive)

pytest_plugins = ["machines"]


def spoil_checkpoints(worker, state):
    """Puts a file where their pages go, and returns it."""
    pages, = state.glob("run-*/pages")
    kill(worker, signum=signal.SIGSTOP)
    pages.rename(pages.with_name("aside"))
    pages.touch()
    kill(worker, signum=signal.SIGCONT)
    shutil.rmtree(pages.with_name("aside"), ignore_errors=True)
    return pages


def test_a_skipped_checkpoint_is_no_progress(lab):
    """The worker is killed whenever its clock passes 2 ms, and each replay tries several checkpoints."""
    output = lab.start(loaded(stop="100ms"), "--threads", 1, "--epoch", "50ms", "--checkpoint-every", "50ms")
    worker, = await_progress(output, 1)
    spoil_checkpoints(worker, output.path / ".state")
    killed = set()
    while output.process.poll() is None and len(killed) < 40:
        for each in status(output).get("partitions", []):
            if each["responsive"] and each["clock_ns"] >= 2 * MS and each["pid"] not in killed:
                killed.add(each["pid"])
                kill(each["pid"])
    assert len(killed) < 40 and "again and again" in output.summary["reason"]


def test_a_move_waits_for_a_checkpoint_that_can_be_stored(lab):
    machines = Machines(lab)
    output = machines.start(loaded(stop="1s"), 2, ALL_PLAY)
    await_progress(output, 1)
    machines.crash(1)
    worker, = await_progress(output, 1, recoveries=1)
    pages = spoil_checkpoints(worker, machines.disk(0))
    while_alive(output, lambda: "a checkpoint was skipped" in events(output))
    machines.add(2)
    while_alive(output, lambda: "takes its share" in events(output))
    assert await_progress(output, status(output)["committed_ns"] + 2 * MS, recoveries=1) == [worker]
    pages.unlink()
    pages.mkdir()
    while_alive(output, lambda: len(status(output).get("partitions", [])) == 2)
    assert events(output).count("restoring") == 1


def test_a_stopped_guest_does_not_hold_a_recovery_up(lab, expected):
    output = lab.start(loaded(), "--local", 2, "--threads", 1, "--failure-timeout", "1h", *BRISK,
                       ALL_PLAY)
    first, second = await_progress(output, MS)
    kill(*family(first)[1:], signum=signal.SIGSTOP)
    seen = []
    while_alive(output, lambda: seen.append(status(output)["committed_ns"]) or seen[-10:] == [seen[-1]] * 10)
    kill(second)
    assert_whole(output, expected)


@pytest.mark.parametrize("signum", [signal.SIGUSR1, signal.SIGABRT])
def test_a_guest_that_is_killed_from_outside_is_the_machine_s_failure(lab, expected, signum):
    output = lab.start(loaded(), "--threads", 1, *BRISK)
    worker, = await_progress(output, MS)
    kill(family(worker)[-1], signum=signum)
    assert_whole(output, expected)
    assert f"killed from outside, by {signum.name}" in events(output)


def test_a_worker_with_too_few_descriptors_for_its_peers_is_named_at_the_start(lab):
    machines = Machines(lab)
    machines.add(0, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (80, 80)))
    for name in range(1, 8):
        machines.add(name)
    output = lab.start(loaded(), "--listen", machines.address, "--workers", 8, env=WITH_TOKEN)
    assert output.process.wait(PATIENCE_S) == 2
    assert "7 other workers" in log_of(output) and "ulimit -Hn" in log_of(output)
