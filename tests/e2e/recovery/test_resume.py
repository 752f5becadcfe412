"""The coordinator is lost, and `resume` gives the undisturbed run's results."""
import os
import resource
import shutil
import signal

import pytest

from harness import GUESTS, PATIENCE_S, experiment, program, slowlight, wait_until
from machines import (ALL_PLAY, BRISK, MS, Machines, assert_whole, await_progress, events, family, is_alive,
                      kill, loaded, status, while_alive)

pytest_plugins = ["machines"]


def interrupted(lab, signum, settings=None, *options):
    output = lab.start(settings or loaded(), "--local", 3, "--threads", 1, *BRISK, ALL_PLAY, *options)
    await_progress(output, 3 * MS)
    processes = family(output.process.pid)
    assert len(processes) > 32
    output.process.send_signal(signum)
    assert output.process.wait(PATIENCE_S) == (-signum if signum == signal.SIGKILL else 1)
    if signum == signal.SIGKILL:
        wait_until(lambda: not any(map(is_alive, processes)))
    assert not any(map(is_alive, processes))
    return output


def resume(lab, output, *options):
    output.process = lab.spawn("resume", output.path, "--threads", 1, *options)


@pytest.mark.parametrize("signum, workers", [(signal.SIGINT, 3), (signal.SIGTERM, 1), (signal.SIGKILL, 5)])
def test_resume_after_a_signal_on_any_number_of_workers(lab, expected, signum, workers):
    output = interrupted(lab, signum)
    assert status(output)["state"] == ("frozen" if signum == signal.SIGKILL else "aborted")
    committed = output.table("epochs.csv")
    resume(lab, output, "--local", workers, ALL_PLAY)
    assert_whole(output, expected)
    assert output.table("epochs.csv")[:len(committed)] == committed
    assert output.summary["partitions"] == workers and "restoring the checkpoint" in events(output)


@pytest.mark.parametrize("signum", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_that_is_repeated_still_marks_the_run(lab, signum):
    """`timeout` sends each twice."""
    output = lab.start(loaded(), "--local", 3, "--threads", 1, *BRISK)
    await_progress(output, MS)
    for _ in range(2000):
        output.process.send_signal(signum)
        os.sched_yield()
    output.process.wait(PATIENCE_S)
    assert output.summary["status"] == "aborted" and output.summary["reason"].endswith(signum.name)


def test_resume_uses_the_programs_that_the_run_started_with(lab, expected):
    transport = shutil.copy(GUESTS / "transport", lab.inputs)
    output = interrupted(lab, signal.SIGINT, loaded(transport))
    shutil.copy("/bin/false", transport)
    (lab.inputs / "experiment.yaml").unlink()
    shutil.rmtree(output.path / ".state")
    resume(lab, output)
    assert_whole(output, expected)
    assert "restoring time zero" in events(output)


def test_a_local_run_that_other_workers_complete_leaves_no_state(lab):
    output = lab.start(experiment(program(0, "sleep", "9"), stop="2s", dilation=1), "--threads", 1, *BRISK)
    await_progress(output, MS)
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    machines = Machines(lab)
    machines.add(0)
    machines.resume(output, 1)
    assert output.process.wait(PATIENCE_S) == 0
    assert not (output.path / ".state").exists()


def test_a_run_that_has_ended_leaves_the_state_of_the_next_in_its_place(lab):
    machines = Machines(lab)
    output = machines.start(experiment(program(0, "sleep", "9"), stop="1s", dilation=1), 1)
    wait_until(lambda: output.virtual_ns > 0)
    log = lab.path / f"process{len(lab.processes)}.log"
    spare = machines.add(1)
    wait_until(lambda: output.process.poll() is not None or "joined" in log.read_text())
    wait_until(lambda: output.virtual_ns > 500 * MS)
    spare.send_signal(signal.SIGSTOP)  # for which the coordinator stays, once it has let go of the folder
    assert machines.workers[0].wait(PATIENCE_S) == 0
    output.path.rename(lab.path / "kept")
    (output.path / ".state").mkdir(parents=True)
    spare.kill()
    assert output.process.wait(PATIENCE_S) == 0
    assert (output.path / ".state").exists()


def test_a_damaged_epoch_is_run_again(lab, expected):
    output = interrupted(lab, signal.SIGINT)
    segments, = output.path.glob("committed/000007-*.segments")
    segments.write_bytes(segments.read_bytes()[:-1])
    resume(lab, output)
    assert_whole(output, expected)
    assert "epoch 7 is damaged" in events(output)


def test_resuming_a_complete_run_only_rebuilds_its_tables(lab, expected):
    output = lab.run(loaded(dilation="auto"))
    (output.path / "flows.csv").unlink()
    resume(lab, output)
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 0 and output.summary["partitions"] == 1


@pytest.mark.parametrize("name, damage", [
    ("hosts/h3", shutil.rmtree),
    ("hosts/h3/stdout.2", lambda path: path.write_bytes(b"")),
    ("hosts/h3/stdout.2", lambda path: path.write_bytes(path.read_bytes()[::-1])),
    ("hosts/h3", lambda path: (shutil.rmtree(path), path.touch())),
    ("drops.csv.zst", lambda path: path.unlink()),
    ("epochs.csv", lambda path: path.write_bytes(b""))])
def test_results_that_are_damaged_during_the_run_are_written_again(lab, expected, name, damage):
    output = lab.start(loaded(), *BRISK, "--failure-timeout", "300s")
    await_progress(output, 3 * MS)
    output.process.send_signal(signal.SIGSTOP)
    os.waitpid(output.process.pid, os.WUNTRACED)
    damage(output.path / name)
    output.process.send_signal(signal.SIGCONT)
    assert_whole(output, expected)
    assert name in events(output) and "written again" in events(output)


def test_a_complete_run_whose_tables_cannot_be_rebuilt_is_not_called_complete(lab):
    output = lab.run(experiment(program(0, "head", "-c", "30000000", "/dev/zero")))
    limit = (20_000_000, 20_000_000)
    done = slowlight("resume", output.path, status=1,
                     preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limit))
    assert output.summary["status"] == "aborted" and "hosts/h0/stdout" in done.stderr
    slowlight("resume", output.path)
    assert output.summary["status"] == "complete" and len(output.text(0)) == 30_000_000


def test_only_one_coordinator_can_hold_a_folder(lab, expected):
    output = lab.start(loaded(), *BRISK, "--failure-timeout", "300s")
    await_progress(output, 1 * MS)
    output.process.send_signal(signal.SIGSTOP)
    assert "another coordinator" in slowlight("resume", output.path, status=2).stderr
    output.process.send_signal(signal.SIGCONT)
    assert_whole(output, expected)


def test_workers_freeze_while_the_coordinator_is_paused(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 2, "--failure-timeout", "3s")
    await_progress(output, 2 * MS)
    output.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(len(family(worker.pid)) == 1 for worker in machines.workers.values()))

    def heard_from_all():
        """On a crowded machine `status` may give up on one."""
        answer = status(output)
        return all(each["responsive"] for each in answer["partitions"]) and answer
    frozen = wait_until(heard_from_all)
    assert frozen["state"] == "frozen" and wait_until(heard_from_all)["partitions"] == frozen["partitions"]
    output.process.send_signal(signal.SIGCONT)
    assert_whole(output, expected)


def test_workers_wait_for_a_new_coordinator(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3)
    await_progress(output, 3 * MS)
    output.process.kill()
    output.process.wait()
    machines.resume(output, 3)
    assert_whole(output, expected)
    assert "restoring the checkpoint" in events(output)


def test_resume_after_every_machine_restarted_and_the_output_folder_is_gone(lab, expected):
    machines = Machines(lab)
    transport = shutil.copy(GUESTS / "transport", lab.inputs)
    output = machines.start(loaded(transport), 3)
    await_progress(output, 3 * MS)
    kill(output.process.pid)
    machines.crash(0, 1, 2)
    output.process.wait()
    committed = output.table("epochs.csv")
    shutil.rmtree(output.path)
    shutil.rmtree(lab.inputs)
    for name in 2, 0, 1:
        machines.add(name)
    machines.resume(output, 3)
    assert_whole(output, expected)
    assert output.table("epochs.csv")[:len(committed)] == committed
    assert "restoring the checkpoint" in events(output)


def test_a_lost_disk_is_made_good_before_the_folder_is_lost_too(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3, ALL_PLAY)
    await_progress(output, 1 * MS)
    machines.crash(0)
    shutil.rmtree(machines.disk(0))
    while_alive(output, lambda: "second copy again" in events(output))
    await_progress(output, 3 * MS, recoveries=1)
    output.process.kill()
    output.process.wait()
    committed = output.table("epochs.csv")
    shutil.rmtree(output.path)
    machines.resume(output, 2)
    assert_whole(output, expected)
    assert output.table("epochs.csv")[:len(committed)] == committed


def test_a_folder_and_a_disk_that_are_lost_together_cost_a_replay(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(), 3, ALL_PLAY)
    await_progress(output, 3 * MS)
    kill(output.process.pid)
    output.process.wait()
    machines.crash(0)
    shutil.rmtree(output.path)
    machines.resume(output, 2, "--join-timeout", "5s")
    assert_whole(output, expected)
    assert "lack some worker's part" in events(output)


def test_a_coordinator_that_wakes_after_it_was_replaced_touches_nothing(lab, expected):
    output = lab.start(loaded(), "--state", lab.path / "state", *BRISK)
    await_progress(output, 2 * MS)
    old = output.process
    old.send_signal(signal.SIGSTOP)
    output.path.rename(lab.path / "aside")
    resume(lab, output, "--state", lab.path / "state")
    while_alive(output, lambda: "new progress" in events(output))
    old.send_signal(signal.SIGCONT)
    assert old.wait(PATIENCE_S) == 1
    assert_whole(output, expected)


def test_a_folder_without_a_run_is_refused_and_left_alone(lab):
    assert "holds no run" in slowlight("resume", lab.path / "missing", status=2).stderr
    (lab.inputs / "notes").write_text("mine")
    assert "holds no run" in slowlight("resume", lab.inputs, status=2).stderr
    assert [path.name for path in lab.path.rglob("*")] == ["experiment", "notes"]


def test_a_checkpoint_of_a_replay_serves_the_next_resume_though_nothing_was_committed_since(lab):
    """Each step of the program takes a while, in the replay too."""
    work = "while :; do i=0; while [ $i -lt 3000 ]; do i=$((i + 1)); done; sleep 0.001; done"
    output = lab.start(experiment(program(0, "sh", "-c", work), stop="1000s"), "--threads", 1,
                       "--epoch", "50ms", "--checkpoint-every", "1h")
    while_alive(output, lambda: output.virtual_ns > 0 and len(output.table("epochs.csv")) > 40)
    output.process.terminate()
    output.process.wait()
    for awaited in ("committed/run-*/replayed", None):
        output.process = lab.spawn("resume", output.path, "--threads", 1, "--checkpoint-every", "100ms")
        while_alive(output, lambda: any(output.path.glob(awaited)) if awaited
                    else events(output).count("restoring") == 2)
        output.process.terminate()
        output.process.wait()
    assert "restoring the checkpoint" in events(output)
