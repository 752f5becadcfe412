"""A file system that hangs under a launch, a guest's lookup or under a sweep, is named."""
import contextlib
import json
import os
import signal
import subprocess

import pytest

from disks import Disk
from ledger import count_commits
from stage import EXPERIMENT, SLOWLIGHT


@contextlib.contextmanager
def hung(path):
    """A file system whose server never answers."""
    device = os.open("/dev/fuse", os.O_RDWR)
    try:
        subprocess.run(["mount", "-i", "-c", "-t", "fuse", "none", path, "-o",
                        f"fd={device},rootmode=40000,user_id=0,group_id=0"], pass_fds=[device], check=True)
        yield
    finally:
        os.close(device)
        subprocess.run(["umount", "-i", "-c", "--lazy", path])


def launch_beside(stage, mount, script):
    inputs = mount.parents[1]
    (inputs / "e.yaml").write_text(f"{{programs: [{{run: [sh, -c, '{script}']}}],"
                                   " topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}}")
    stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, "run", inputs / "e.yaml",
                                         "-o", stage.output, "--threads", 1, "--failure-timeout", "3s")


def test_a_mount_that_hangs_and_that_nothing_needs_does_not_hold_the_launch(stage):
    (mount := stage.path / "in/data/far away").mkdir(parents=True)
    (mount.parent / "near").write_text("42")
    with hung(mount):
        launch_beside(stage, mount, "cd data; cat near")
        assert stage.running["head"].wait(60) == 0, stage.log()


def test_a_launch_that_needs_a_mount_that_hangs_names_it_and_a_signal_ends_it(stage):
    (mount := stage.path / "in/data/far").mkdir(parents=True)
    with hung(mount):
        launch_beside(stage, mount, "cat data/far/file")
        stage.wait_for_status(lambda now: now["state"] == "frozen" and str(mount) in now["reason"])
        assert f"the launch waits for {mount}" in stage.log()
        stage.signal(signal.SIGTERM, "head")
        assert stage.running["head"].wait(60) == 1 and "still being read" in stage.log()
    (mount / "file").write_text("42")
    launch_beside(stage, mount, "cat data/far/file")
    assert stage.exit_status() == 0, stage.log()


@pytest.mark.parametrize("command", [["run"], ["sweep", "--vary", "seed=1,2"]], ids=["run", "sweep"])
def test_a_flow_list_on_a_mount_that_hangs_is_named_and_a_signal_ends_the_command(stage, command):
    (mount := stage.path / "far").mkdir()
    (stage.path / "e.yaml").write_text(
        "{programs: [{run: [transport, '{index}', '{flows}']}], traffic: {file: far/flows.csv},"
        " topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}}")
    with hung(mount):
        stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, *command,
                                             stage.path / "e.yaml", "-o", stage.output,
                                             "--failure-timeout", "2s")
        stage.wait_for(lambda: f"the launch waits for {mount}/flows.csv" in stage.log())
        stage.signal(signal.SIGTERM, "head")
        assert stage.running["head"].wait(60) == -signal.SIGTERM


@pytest.mark.parametrize("words", [
    "run e.yaml --state far/x", "run e.yaml -o far/x", "run e.yaml --machines far/x", "resume far/x",
    "sweep far/x", "sweep e.yaml -o far/x", "sweep e.yaml --machines far/x"])
def test_a_path_of_the_command_line_on_a_mount_that_hangs_is_named_and_a_signal_ends_it(stage, words):
    (mount := stage.path / "far").mkdir()
    (inputs := stage.path / "in").mkdir()
    (inputs / "e.yaml").write_text("{programs: [{run: [echo]}],"
                                   " topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}}")
    if "sweep" in words:
        words += " --vary seed=1,2"
    if "-o" not in words and "resume" not in words:
        words += " -o out"
    paths = {"e.yaml": inputs / "e.yaml", "far/x": mount / "x", "out": stage.output}
    with hung(mount):
        stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT,
                                             *(paths.get(word, word) for word in words.split()),
                                             "--failure-timeout", "2s")
        stage.wait_for(lambda: f"the launch waits for {mount}" in stage.log())
        stage.signal(signal.SIGTERM, "head")
        assert stage.running["head"].wait(60) == -signal.SIGTERM


def test_a_lookup_on_a_mount_that_hangs_is_named_and_a_signal_ends_the_run(stage):
    inputs, traces = stage.path / "in", stage.path / "traces"
    for folder in inputs, traces:
        folder.mkdir()
    (traces / "rate").write_text("42")
    (inputs / "run.sh").write_text("sleep 0.01; cat ../traces/rate; sleep 1")
    (inputs / "e.yaml").write_text("{dilation: 1000, show: [../traces], programs: [{run: [sh, run.sh]}],"
                                   " topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}}")
    stage.boot(0)
    stage._coordinate(1, "run", inputs / "e.yaml", "-o", stage.output, "--failure-timeout", "3s")
    stage.reach()
    with hung(traces):
        stage.wait_for_status(lambda now: now["state"] == "frozen" and str(traces) in now["reason"])
        stage.signal(signal.SIGTERM, "head")
        assert stage.exit_status() == 1
    assert json.loads((stage.output / "summary.json").read_text())["status"] == "aborted"


def test_a_sweep_names_its_output_disk_if_that_hangs_and_gives_up(stage):
    disk = stage.real_disks["sweep"] = Disk(stage.path / "sweep")
    stage.mounts.append(disk.path)
    stage.running["head"] = stage._spawn(
        "head", stage.path / "head.log", SLOWLIGHT, "sweep", *EXPERIMENT, "--vary", "seed=1,2", "--set",
        "dilation=20000", "-o", disk.path / "out", "--local", 1, "--threads", 1,
        "--state", stage.path / "state", "--failure-timeout", "2s", "--join-timeout", "10s")
    stage.wait_for(lambda: any(count_commits(run) > 1 for run in disk.path.glob("out/*")))
    disk.freeze()
    stage.wait_for(lambda: "aborted: the disk of" in stage.log())
    assert "lost worker" not in stage.log()
