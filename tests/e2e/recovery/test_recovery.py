"""Workers fail under load, and the results equal the undisturbed run's."""
import os
import re
import resource
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness import PATIENCE_S, slowlight
from machines import (ALL_PLAY, BRISK, MS, Machines, assert_whole, await_progress, events, kill, loaded,
                      log_of, status, while_alive)

pytest_plugins = ["machines"]


def start_local(lab, workers, *options):
    return lab.start(loaded(), "--local", workers, "--threads", 1, *BRISK, ALL_PLAY, *options)


def restored_from(output):
    return re.findall(r"restoring (the checkpoint|time zero)", events(output))


def resident_kb(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


@pytest.mark.parametrize("workers, victims", [(1, [0]), (4, [2]), (4, [0, 1, 3])])
def test_killed_workers_are_restarted_from_a_checkpoint(lab, expected, workers, victims):
    output = start_local(lab, workers)
    pids = await_progress(output, 3 * MS)
    kill(*(pids[victim] for victim in victims))
    assert_whole(output, expected)
    assert output.summary["recoveries"] >= 1 and output.summary["partitions"] == workers
    assert restored_from(output)[0] == "the checkpoint"
    assert not (output.path / ".state").exists()


def test_a_machine_that_allows_no_checkpoint_says_so_and_recovers_from_time_zero(lab, expected, monkeypatch):
    monkeypatch.setenv("SLOWLIGHT_TEST_WITHOUT", "proc_mem proc_pages")
    output = start_local(lab, 1)
    kill(*await_progress(output, 3 * MS))
    assert_whole(output, expected)
    assert re.search("a checkpoint was skipped: .*/proc/PID/pagemap", events(output))
    assert restored_from(output) == ["time zero"]


def test_a_failure_during_recovery(lab, expected):
    output = start_local(lab, 3, "--checkpoint-every", "1000s")
    pids = await_progress(output, 4 * MS)
    kill(pids[0])
    while_alive(output, lambda: "restoring" in events(output))
    kill(pids[1])
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 2 and restored_from(output) == ["time zero"] * 2


def test_a_short_pause_freezes_every_clock_and_costs_no_recovery(lab, expected):
    output = start_local(lab, 4, "--failure-timeout", "300s")
    pids = await_progress(output, 2 * MS)
    kill(pids[1], signum=signal.SIGSTOP)

    def heard_from_the_others():
        """On a crowded machine `status` may give up on one."""
        answer = status(output)
        return sum(each["responsive"] for each in answer["partitions"]) >= 3 and answer
    time.sleep(0.5)
    first, memory = while_alive(output, heard_from_the_others), [resident_kb(pid) for pid in pids]
    time.sleep(1.5)
    second, memory_later = while_alive(output, heard_from_the_others), [resident_kb(pid) for pid in pids]
    kill(pids[1], signum=signal.SIGCONT)

    for answer in first, second:
        partitions = answer["partitions"]
        assert answer["state"] == "frozen" and str(pids[1]) in answer["reason"]
        assert [each["responsive"] for each in partitions] == [True, False, True, True]
        skew = max(each["clock_ns"] for each in partitions) - min(each["next_ns"] for each in partitions)
        assert skew <= answer["lookahead_ns"] == 2000
    assert all(later <= earlier + 1024 for earlier, later in zip(memory, memory_later))
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 0


def test_a_worker_that_wakes_after_it_was_replaced_touches_nothing(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3, ALL_PLAY, "--failure-timeout", "3s")
    await_progress(output, 1 * MS)
    spare = machines.add("spare")
    while_alive(output, lambda: status(output)["spares"] == 1)
    sleeper = machines.workers[1]
    sleeper.send_signal(signal.SIGSTOP)
    pids = await_progress(output, 0, recoveries=1)
    assert spare.pid in pids and sleeper.pid not in pids
    sleeper.send_signal(signal.SIGCONT)
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 1
    assert [worker.wait(PATIENCE_S) for worker in machines.workers.values()] == [0] * 4


def test_survivors_take_over_from_the_copy_of_a_destroyed_disk(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 4, ALL_PLAY)
    await_progress(output, 3 * MS)
    machines.crash(2)
    shutil.rmtree(machines.disk(2))
    assert_whole(output, expected)
    assert output.summary["partitions"] == 3 and restored_from(output) == ["the checkpoint"]
    assert not list(machines.disk(0).glob("run-*"))


def test_a_long_replay_is_cut_short_when_the_checkpoint_comes_back(lab, expected):
    """Of any three workers of four, two are neighbours, and so hold both copies of one part."""
    machines = Machines(lab)
    output = machines.start(loaded(dilation=800), 4, "--failure-timeout", "300s", ALL_PLAY)
    await_progress(output, 6 * MS)
    machines.crash(0, 1, 2)
    while_alive(output, lambda: "restoring time zero" in events(output))
    machines.workers[3].send_signal(signal.SIGSTOP)
    for name in 0, 1, 2:
        machines.add(name)
    while_alive(output, lambda: "come back with a newer checkpoint" in events(output))
    machines.workers[3].send_signal(signal.SIGCONT)
    assert_whole(output, expected)
    assert restored_from(output) == ["time zero", "the checkpoint"] and output.summary["partitions"] == 4


def test_a_machine_returns_with_an_old_disk_and_takes_its_share_again(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3, ALL_PLAY, "--failure-timeout", "300s")
    await_progress(output, 1 * MS)
    machines.workers[0].send_signal(signal.SIGSTOP)
    while_alive(output, lambda: status(output)["state"] == "frozen")
    shutil.copytree(machines.disk(0), lab.path / "old")
    machines.workers[0].send_signal(signal.SIGCONT)
    await_progress(output, 2 * MS)
    machines.crash(0)
    assert len(await_progress(output, 0, recoveries=1)) == 2
    shutil.rmtree(machines.disk(0))
    (lab.path / "old").rename(machines.disk(0))
    machines.add(0)
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 1 and output.summary["partitions"] == 3


@pytest.mark.parametrize("damage", ["flip", "truncate", "remove"])
def test_bad_checkpoints_fall_back_to_time_zero(lab, expected, damage):
    output = start_local(lab, 2, "--failure-timeout", "300s")
    pids = await_progress(output, 3 * MS)
    kill(*pids, signum=signal.SIGSTOP)
    while_alive(output, lambda: not any(each["responsive"] for each in status(output)["partitions"]))
    parts = list(output.path.glob(".state/run-*/checkpoints/*-1"))
    assert 1 <= len(parts) <= 3  # old ones are deleted
    for part in parts:
        data = bytearray(part.read_bytes())
        data[len(data) // 2] ^= 1
        part.unlink()
        if damage != "remove":
            part.write_bytes(data if damage == "flip" else data[:100])
    kill(*pids)
    assert_whole(output, expected)
    assert restored_from(output)[-1] == "time zero"


def test_on_failure_abort_leaves_a_run_that_can_be_resumed(lab, expected):
    output = start_local(lab, 2, "--on-failure", "abort")
    pids = await_progress(output, 2 * MS)
    kill(pids[1])
    assert output.process.wait(PATIENCE_S) == 1
    summary = output.summary
    assert summary["status"] == "aborted" and f"pid {pids[1]}" in summary["reason"]
    assert int(output.table("epochs.csv")[-1]["end_ns"]) == summary["virtual_ns"] >= 2 * MS
    assert status(output)["state"] == "aborted"
    slowlight("verify", output.path)
    assert_whole(output, expected, lab.spawn("resume", output.path, "--threads", 2))


def fill_disk(pid):
    """The process can write no file beyond a kilobyte any more."""
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1000, 1000))


def test_a_worker_that_cannot_write_is_named_and_left_out(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3, ALL_PLAY)
    await_progress(output, 2 * MS)
    fill_disk(machines.workers[1].pid)
    assert_whole(output, expected)
    assert f"cannot write {machines.disk(1)}" in events(output) and output.summary["partitions"] == 2


@pytest.mark.parametrize("victim", ["coordinator", "only worker"])
def test_a_disk_that_nothing_can_replace_leaves_a_run_that_can_be_resumed(lab, expected, victim):
    output = start_local(lab, 1)
    worker, = await_progress(output, 2 * MS)
    fill_disk(output.process.pid if victim == "coordinator" else worker)
    assert output.process.wait(PATIENCE_S) == 1
    if victim != "coordinator":
        assert output.summary["status"] == "aborted" and f"pid {worker}" in output.summary["reason"]
    assert_whole(output, expected, lab.spawn("resume", output.path, "--threads", 2))


def make_hang(path):
    """Whoever opens it waits for ever."""
    path.unlink()
    os.mkfifo(path)


def test_a_worker_whose_disk_hangs_is_named_and_left_out(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 1, "--failure-timeout", "3s")
    await_progress(output, 3 * MS)
    machines.crash(0)
    for part in list(machines.disk(0).glob("run-*/checkpoints/*")):
        make_hang(part)
    machines.add(0)
    while_alive(output, lambda: "restoring the checkpoint" in events(output))
    spare = machines.add("spare")
    assert await_progress(output, 0, recoveries=2) == [spare.pid]
    assert_whole(output, expected)
    assert f"the disk of {machines.disk(0)} has not answered" in events(output)


def test_an_output_disk_that_hangs_ends_a_run_that_can_be_resumed(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 1, "--failure-timeout", "3s", "--join-timeout", "20s",
                            "--checkpoint-every", "1000s")
    await_progress(output, 2 * MS)
    first, = output.path.glob("committed/000000-*.segments")
    content = first.read_bytes()
    make_hang(first)
    machines.crash(0)
    machines.add(0)
    assert output.process.wait(PATIENCE_S) == 1
    assert f"aborted: the disk of {output.path}/committed has not answered" in log_of(output)
    first.unlink()
    first.write_bytes(content)
    machines.resume(output, 1)
    assert_whole(output, expected)


def test_a_failure_that_repeats_at_one_time_aborts(lab):
    """The worker is killed whenever its clock passes 2 ms."""
    output = lab.start(loaded(), "--threads", 1)
    killed = set()
    while output.process.poll() is None:
        for each in status(output).get("partitions", []):
            if each["responsive"] and each["clock_ns"] >= 2 * MS and each["pid"] not in killed:
                killed.add(each["pid"])
                kill(each["pid"])
    assert output.process.returncode == 1 and "again and again" in output.summary["reason"]
    assert len(killed) >= 4


def test_a_coordinator_that_runs_out_of_descriptors_says_so_in_the_summary(lab, expected):
    output = lab.start(loaded(), "--threads", 1, *BRISK)
    await_progress(output, MS)
    taken = {int(name) for name in os.listdir(f"/proc/{output.process.pid}/fd")}
    limit = min(set(range(len(taken) + 1)) - taken) - 2
    resource.prlimit(output.process.pid, resource.RLIMIT_NOFILE, (limit, limit))
    assert output.process.wait(PATIENCE_S) == 1
    assert output.summary["status"] == "aborted" and "Too many open files" in output.summary["reason"]
    assert_whole(output, expected, lab.spawn("resume", output.path, "--threads", 1))
