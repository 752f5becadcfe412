"""A run on one machine keeps its checkpoints on another too, and goes on from there when its own is lost."""
import shutil

import pytest
import yaml

from harness import PATIENCE_S, Output, slowlight, wait_until
from machines import (ALL_PLAY, BRISK, MS, WITH_TOKEN, Machines, assert_whole, await_progress, events, loaded,
                      log_of, while_alive)

pytest_plugins = ["machines"]


def held_by(machines, name):
    """The runs of which a disk has checkpoints."""
    return {path.parents[1].name for path in machines.disk(name).glob("run-*/checkpoints/*[0-9]")}


def test_a_spare_goes_on_from_the_checkpoint_of_a_lone_worker(lab, expected):
    machines = Machines(lab)
    machines.add(0)
    output = machines.start(loaded(dilation=1500), 1)
    await_progress(output, 1)
    machines.add(1)
    while_alive(output, lambda: held_by(machines, 1))
    await_progress(output, output.virtual_ns + MS)
    machines.crash(0)
    shutil.rmtree(machines.disk(0))
    assert_whole(output, expected)
    assert "restoring the checkpoint" in events(output) and "time zero" not in events(output)


@pytest.mark.parametrize("then", ["a new worker joins", "it is resumed locally"])
def test_the_coordinator_keeps_the_checkpoint_of_its_only_worker(lab, expected, then):
    machines = Machines(lab)
    output = machines.start(loaded(dilation=1500), 1)
    while_alive(output, lambda: list(output.path.glob("committed/run-*/checkpoints/*[0-9]")))
    await_progress(output, output.virtual_ns + MS)
    machines.crash(0)
    shutil.rmtree(machines.disk(0))
    if then == "a new worker joins":
        machines.add(1)
    else:
        output.process.kill()
        output.process.wait()
        output.process = lab.spawn("resume", output.path, "--local", 2, "--threads", 1)
    assert_whole(output, expected)
    assert "restoring the checkpoint" in events(output) and "time zero" not in events(output)
    assert not list(output.path.glob("committed/run-*"))


def test_one_checkpoint_outlasts_the_loss_of_one_worker_after_another(lab, expected):
    machines = Machines(lab)
    output = machines.start(loaded(dilation=1500), 3, ALL_PLAY)
    while_alive(output, lambda: held_by(machines, 0))
    await_progress(output, output.virtual_ns + MS // 2)
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    machines.crash(0, 1, 2)
    for name in 1, 2:
        machines.add(name)
    output.process = lab.spawn("resume", output.path, "--listen", machines.address, "--workers", 2, "--epoch",
                               "100ms", ALL_PLAY, "--checkpoint-every", "3600s", env=WITH_TOKEN)
    for losses, name in enumerate([1, 2], 1):
        while_alive(output, lambda: events(output).count("copied again") == losses)
        machines.crash(name)
    machines.add(3)
    assert_whole(output, expected)
    assert events(output).count("restoring the checkpoint") == 3 and "time zero" not in events(output)


def test_the_runs_of_a_sweep_keep_each_other_s_checkpoints(lab):
    machines = Machines(lab)
    for name in range(2):
        machines.add(name)
    file, sweep = lab.inputs / "swept.yaml", lab.path / "sweep"
    file.write_text(yaml.safe_dump(loaded(dilation=1500)))
    process = lab.spawn("sweep", file, "--vary", "seed=1,2", "-o", sweep, "--listen", machines.address,
                        "--workers", 2, *BRISK, env=WITH_TOKEN)
    wait_until(lambda: process.poll() is not None or len(held_by(machines, 0) & held_by(machines, 1)) == 2)
    assert process.poll() is None, log_of(machines)
    for run in map(Output, sweep.glob("seed=*")):  # a copy counts only once its epoch is committed
        wait_until(lambda: run.virtual_ns > MS)
    machines.add(2)
    machines.crash(0)
    shutil.rmtree(machines.disk(0))
    assert process.wait(PATIENCE_S) == 0
    logs = "".join(path.read_text() for path in sweep.glob("*/events.log"))
    assert "restoring the checkpoint" in logs and "time zero" not in logs
    for run in sweep.glob("seed=*"):
        slowlight("verify", run)
    for name in 1, 2:
        machines.workers[name].wait(PATIENCE_S)
        assert not list(machines.disk(name).glob("run-*"))
