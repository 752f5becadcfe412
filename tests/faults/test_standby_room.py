"""A standby writes all its results at the end, so that is when its disk fills."""
import subprocess

from stage import SLOWLIGHT
from test_standby import until


def test_a_standby_waits_for_room_for_the_results(stage):
    disk, file = stage.path / "small", stage.path / "project/experiment.yaml"
    stage.small_disk(disk, 200)
    subprocess.run(["fallocate", "-l", "170M", disk / "filler"], check=True)
    file.parent.mkdir()
    file.write_text("""
        topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2}}
        programs: [{run: [sh, -c, "sleep 3; yes a line of the log | head -c 10000000"]}]
        stop: 4s
        dilation: 1""")
    stage._coordinate(1, "run", file, "-o", stage.output)
    stage.stand_by("standby", disk / "copy")
    stage.wait_for((disk / "copy/committed/run").exists)
    stage.boot(0)
    until(stage, lambda: "goes on if room is made" in stage.log("standby"))
    (disk / "filler").unlink()
    assert stage.exit_status("standby") == 0, stage.log("standby")
    subprocess.run([SLOWLIGHT, "verify", disk / "copy"], check=True)
