"""A worker's disk that is too full for the program, for a checkpoint, or for an epoch's records."""
import os
import signal

from disks import fill
from stage import EXPERIMENT, SLOWLIGHT, TIMEOUT

# It prints 200 kB that do not compress in every millisecond.
TALKER = """
import os, random, time
held = random.randbytes({held})
while True:
    os.write(1, random.randbytes(200_000))
    time.sleep(0.001)
"""


def talk(stage, held, *options):
    (stage.path / "in").mkdir()
    (stage.path / "in" / "talk.py").write_text(TALKER.format(held=held))
    (stage.path / "in" / "e.yaml").write_text(
        "{stop: 100s, dilation: 100, topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}},"
        " programs: [{hosts: 0, run: [/usr/bin/python3, talk.py]}]}")
    stage.running["head"] = stage._spawn(
        "head", stage.path / "head.log", SLOWLIGHT, "run", stage.path / "in" / "e.yaml", "-o", stage.output,
        "--listen", stage.address, "--workers", 1, *options)


def test_a_worker_with_no_room_for_the_program_is_named(stage):
    stage.small_disk(stage.disk(0), 0.2)
    stage.boot(0)
    stage._coordinate(1, "run", *EXPERIMENT, "-o", stage.output, *TIMEOUT)
    assert stage.running["head"].wait(60) != 0 and "No space left on device" in stage.log()


def test_a_checkpoint_that_does_not_fit_leaves_room_for_the_records(stage):
    stage.small_disk(stage.disk(0), 150)
    stage.boot(0)
    talk(stage, 200_000_000, "--on-failure", "abort", "--epoch", "100ms", "--checkpoint-every", "400ms")
    least = []

    def has_skipped_three():
        room = os.statvfs(stage.disk(0))
        least.append(room.f_bavail * room.f_frsize)
        return stage.log().count("a checkpoint was skipped") >= 3
    stage.wait_for(has_skipped_three)
    assert min(least) > 1_000_000


def test_short_epochs_do_not_clear_a_worker_whose_disk_is_too_full_for_long_ones(stage):
    stage.small_disk(stage.disk(0), 150)
    stage.boot(0)
    talk(stage, 0, "--epoch", "2s", "--checkpoint-every", "1h")
    stage.reach()
    stage.boot(1)
    stage.signal(signal.SIGSTOP, 0)
    fill(stage.disk(0))
    filler = stage.disk(0) / "filler"
    os.truncate(filler, filler.stat().st_size - 1_000_000)
    stage.signal(signal.SIGCONT, 0)
    stage.wait_for_status(lambda now: [each["pid"] for each in now["partitions"]] == [stage.running[1].pid])
    stage.reach()
    assert stage.log().count("restoring") == 2, stage.log()
