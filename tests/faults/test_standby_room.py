"""A standby writes all its results at the end, so that is when its disk fills."""
import signal
import subprocess

import pytest

from disks import fill
from stage import SLOWLIGHT
from test_standby import await_commits, until


@pytest.mark.parametrize("status", [0, 1], ids=["complete", "failed"])
def test_a_standby_waits_for_room_for_the_results(stage, status):
    disk, file = stage.path / "small", stage.path / "project/experiment.yaml"
    stage.small_disk(disk, 200)
    subprocess.run(["fallocate", "-l", "170M", disk / "filler"], check=True)
    file.parent.mkdir()
    file.write_text("""
        topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2}}
        programs: [{run: [sh, -c, "sleep 3; yes a line of the log | head -c 10000000THEN"]}]
        stop: 4s
        dilation: 1""".replace("THEN", "; sleep 0.5; exit 1" if status else ""))
    stage._coordinate(1, "run", file, "-o", stage.output)
    stage.stand_by("standby", disk / "copy")
    stage.wait_for((disk / "copy/committed/run").exists)
    stage.boot(0)
    until(stage, lambda: "goes on if room is made" in stage.log("standby"))
    (disk / "filler").unlink()
    assert stage.exit_status("standby") == status, stage.log("standby")
    subprocess.run([SLOWLIGHT, "verify", disk / "copy"], check=True)


def test_a_standby_waits_for_room_for_its_term(stage):
    disk, file = stage.path / "small", stage.path / "project/experiment.yaml"
    stage.small_disk(disk, 40)
    file.parent.mkdir()
    file.write_text("""
        topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 1}}
        programs: [{run: [sleep, "3000"]}]
        stop: 12s
        dilation: 1""")
    stage._coordinate(1, "run", file, "-o", stage.output)
    stage.stand_by("standby", disk / "copy")
    stage.wait_for((disk / "copy/committed/run").exists)
    stage.boot(0)
    stage.wait_for(lambda: "is following" in stage.log())
    await_commits(stage)
    stage.signal(signal.SIGSTOP, 0)  # which holds back its vote
    stage.kill("head")
    until(stage, lambda: "lost the coordinator" in stage.log("standby"))
    fill(disk)
    stage.signal(signal.SIGCONT, 0)
    until(stage, lambda: "goes on if room is made" in stage.log("standby"))
    (disk / "filler").unlink()
    assert stage.exit_status("standby") == 0 and "new progress" in stage.log("standby"), stage.log("standby")
    subprocess.run([SLOWLIGHT, "verify", disk / "copy"], check=True)
