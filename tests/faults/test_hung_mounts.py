"""A file system that hangs under a guest's lookup, or under a sweep, is named."""
import json
import os
import signal
import subprocess

from disks import Disk
from stage import EXPERIMENT, SLOWLIGHT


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
    device = os.open("/dev/fuse", os.O_RDWR)  # a file system whose server never answers
    try:
        subprocess.run(["mount", "-i", "-c", "-t", "fuse", "none", traces, "-o",
                        f"fd={device},rootmode=40000,user_id=0,group_id=0"], pass_fds=[device], check=True)
        stage.wait_for_status(lambda now: now["state"] == "frozen" and str(traces) in now["reason"])
        stage.signal(signal.SIGTERM, "head")
        assert stage.exit_status() == 1
    finally:
        os.close(device)
        subprocess.run(["umount", "-i", "-c", "--lazy", traces])
    assert json.loads((stage.output / "summary.json").read_text())["status"] == "aborted"


def test_a_sweep_names_its_output_disk_if_that_hangs_and_gives_up(stage):
    disk = stage.real_disks["sweep"] = Disk(stage.path / "sweep")
    stage.mounts.append(disk.path)
    stage.running["head"] = stage._spawn(
        "head", stage.path / "head.log", SLOWLIGHT, "sweep", *EXPERIMENT, "--vary", "seed=1,2", "--set",
        "dilation=20000", "-o", disk.path / "out", "--local", 1, "--threads", 1,
        "--state", stage.path / "state", "--failure-timeout", "2s", "--join-timeout", "10s")
    stage.wait_for(lambda: list(disk.path.glob("out/*/committed/000001.manifest")))
    disk.freeze()
    stage.wait_for(lambda: "aborted: the disk of" in stage.log())
    assert "lost worker" not in stage.log()
