"""A worker that gets SIGTERM hands on its share and its copies, and exits with 0."""
import shutil
import signal

import pytest
import yaml

from harness import PATIENCE_S, Output, slowlight, wait_until
from machines import (ALL_PLAY, MS, WITH_TOKEN, Machines, assert_whole, await_progress, events, family, kill,
                      loaded, log_of, while_alive)
from rebuilding import endless

pytest_plugins = ["machines"]

# So only a hand-over makes a checkpoint.
CALM = ("--epoch", "100ms", "--checkpoint-every", "1h", ALL_PLAY)


def start(machines, workers, spares, *options):
    for name in range(workers):
        machines.add(name)
    output = machines.lab.start(loaded(dilation=700), "--listen", machines.address, "--workers", workers,
                                *CALM, *options, env=WITH_TOKEN)
    await_progress(output, MS)
    for name in range(workers, workers + spares):
        machines.add(name)
    while_alive(output, lambda: log_of(output).count("worker: joined") == workers + spares)
    return output


def assert_no_replay(output):
    """A restore is logged if it leaves anything to replay."""
    assert "has left" in events(output) and "restoring" not in events(output)
    assert output.summary["recoveries"] == 0


@pytest.mark.parametrize("leavers, spares", [(1, 1), (3, 0), (4, 2), (4, 0)])
def test_notice_costs_no_replay(lab, expected, leavers, spares):
    machines = Machines(lab)
    output = start(machines, 4, spares)
    for name in range(leavers):
        machines.workers[name].terminate()
    assert [machines.workers[name].wait(PATIENCE_S) for name in range(leavers)] == [0] * leavers
    machines.add("late")
    assert_whole(output, expected)
    assert_no_replay(output)


def test_a_paused_spare_holds_up_neither_the_checkpoint_nor_the_move(lab, expected):
    machines = Machines(lab)
    output = start(machines, 2, 2, "--failure-timeout", "1h")
    machines.workers[2].send_signal(signal.SIGSTOP)
    machines.workers[3].send_signal(signal.SIGSTOP)
    machines.add("awake")
    machines.workers[0].terminate()
    assert machines.workers[0].wait(PATIENCE_S) == 0
    await_progress(output, output.virtual_ns + MS // 10)
    machines.crash(2, 3)
    assert_whole(output, expected)
    assert_no_replay(output)


@pytest.mark.parametrize("folder", ["kept", "lost"])
def test_workers_with_notice_stay_until_a_resumed_run_has_their_copies(lab, expected, folder):
    machines = Machines(lab)
    output = machines.start(loaded(dilation=700), 2, ALL_PLAY)
    for _ in range(2):
        while_alive(output, lambda: list(machines.disk(0).glob("run-*/checkpoints/*[0-9]")))
        await_progress(output, output.virtual_ns + MS)
    output.process.terminate()
    for process in (output.process, *machines.workers.values()):
        process.wait(PATIENCE_S)
    if folder == "lost":
        shutil.rmtree(output.path)
    machines.resume(output, 3)
    leavers = [machines.add(name) for name in (0, 1)]
    while_alive(output, lambda: log_of(output).count("worker: joined") == 4)
    for leaver in leavers:
        leaver.terminate()
    while_alive(output, lambda: log_of(output).count("handing on") == 2)
    for name in (2, 3, 4):
        machines.add(name)
    assert [leaver.wait(PATIENCE_S) for leaver in leavers] == [0, 0]
    assert "restoring the checkpoint" in events(output) and "time zero" not in events(output)
    assert_whole(output, expected)


def test_notice_that_is_too_short_is_a_crash(lab, expected):
    machines = Machines(lab)
    output = start(machines, 2, 0)
    machines.workers[1].send_signal(signal.SIGSTOP)
    machines.workers[0].terminate()
    while_alive(output, lambda: "has given notice" in events(output))
    machines.crash(0)
    machines.workers[1].send_signal(signal.SIGCONT)
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 1


def test_a_worker_under_notice_does_not_outlast_its_coordinator(lab):
    machines = Machines(lab)
    output = start(machines, 1, 0)
    output.process.send_signal(signal.SIGSTOP)
    machines.workers[0].terminate()
    wait_until(lambda: "handing on" in log_of(output))
    output.process.kill()
    assert machines.workers[0].wait(PATIENCE_S) == 1


def test_a_local_worker_is_started_again(lab, expected):
    output = lab.start(loaded(dilation=700), "--local", 1, "--threads", 1, *CALM)
    kill(*await_progress(output, MS), signum=signal.SIGTERM)
    assert_whole(output, expected)
    assert_no_replay(output)


def test_a_machine_hands_on_all_its_runs_of_a_sweep(lab):
    machines = Machines(lab)
    leaver = lab.spawn("worker", "--join", machines.address, "--threads", 2, "--state", machines.disk(0),
                       env=WITH_TOKEN)
    file, sweep = lab.inputs / "swept.yaml", lab.path / "sweep"
    file.write_text(yaml.safe_dump(loaded()))
    process = lab.spawn("sweep", file, "--vary", "seed=1,2", "-o", sweep, "--listen", machines.address,
                        "--workers", 1, *CALM, env=WITH_TOKEN)
    runs = [Output(sweep / f"seed={seed}") for seed in (1, 2)]
    wait_until(lambda: all((run.path / "summary.json").exists() and run.virtual_ns > 0 for run in runs))
    leaver.terminate()
    assert leaver.wait(PATIENCE_S) == 0
    machines.add(1)
    assert process.wait(PATIENCE_S) == 0
    for run in runs:
        slowlight("verify", run.path)
        assert_no_replay(run)


def test_workers_outlast_a_resume_that_is_refused(lab, expected):
    machines = Machines(lab)
    output = start(machines, 1, 0)
    output.process.kill()
    output.process.wait()
    shutil.rmtree(output.path)
    refused = lab.spawn("resume", output.path, "--run", "run-0000000000000001", "--listen", machines.address,
                        "--workers", 1, "--join-timeout", "2s", env=WITH_TOKEN)
    assert refused.wait(PATIENCE_S) == 2 and machines.workers[0].poll() is None
    machines.resume(output, 1)
    assert_whole(output, expected)


def test_notice_may_reach_all_of_a_worker_s_processes(lab, expected):
    """As systemd sends it."""
    machines = Machines(lab)
    output = start(machines, 2, 0, "--on-failure", "abort")
    pids = family(machines.workers[0].pid)
    assert len(pids) > 2
    kill(*reversed(pids), signum=signal.SIGTERM)
    assert machines.workers[0].wait(PATIENCE_S) == 0
    assert_whole(output, expected)
    assert_no_replay(output)


def test_the_last_worker_fails_if_it_has_the_only_sound_copy_of_a_stored_file(lab):
    machines = Machines(lab)
    output = start(machines, 1, 0)
    max(output.path.glob("committed/files/" + "?" * 32), key=lambda file: file.stat().st_size).unlink()
    machines.workers[0].terminate()
    assert machines.workers[0].wait(PATIENCE_S) == 1
    while_alive(output, lambda: "nobody could take its commits" in events(output))


def test_the_run_says_why_a_worker_stays_with_the_only_sound_copy_of_a_commit(lab):
    machines = Machines(lab)
    for name in range(2):
        machines.add(name)
    output = lab.start(endless(), "--listen", machines.address, "--workers", 2, *CALM, env=WITH_TOKEN)
    await_progress(output, MS)
    next(output.path.glob("committed/000000-*.segments")).unlink()
    machines.workers[0].terminate()
    while_alive(output, lambda: "stay with their copies" in events(output))
    assert machines.workers[0].poll() is None
