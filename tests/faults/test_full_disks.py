"""A disk that is too full for the program, for a checkpoint, for an epoch's records, or for the results."""
import json
import os
import signal
import subprocess

from disks import fill
from ledger import count_commits
from record import fingerprint, rows
from stage import BRISK, EXPERIMENT, PACED, SLOWLIGHT, TIMEOUT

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


def leave_room(folder, kilobytes):
    (folder / "hole").write_bytes(bytes(kilobytes << 10))
    fill(folder)
    (folder / "hole").unlink()


def play_flows(stage, *command):
    """Their table needs far more at the end than a full disk has."""
    (stage.path / "in").mkdir(exist_ok=True)
    (stage.path / "in" / "e.yaml").write_text(
        "{dilation: 1500, topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}},"
        " programs: [{run: [transport, '{index}', '{flows}']}],"
        " traffic: {sizes: 20kB, load: 0.2, duration: 10ms}}")
    stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, *command,
                                         "--epoch", "50ms", "--threads", 1, "--state", stage.path / "state")


def start_on_a_small_disk(stage, *options):
    stage.small_disk(stage.output, 30)
    out = stage.output / "out"
    play_flows(stage, "run", stage.path / "in" / "e.yaml", "-o", out, *options)
    stage.wait_for(lambda: count_commits(out) > 5)
    return out


def test_a_run_with_no_room_for_its_closing_tables_is_marked_aborted(stage):
    out = start_on_a_small_disk(stage, "--join-timeout", "5s")
    stage.signal(signal.SIGSTOP, "head")
    fill(stage.output)
    stage.signal(signal.SIGCONT, "head")
    assert stage.exit_status() == 1
    summary = json.loads((out / "summary.json").read_text())
    assert summary["status"] == "aborted" and "No space left" in summary["reason"]
    ends = [0] + [int(row["end_ns"]) for row in rows(out / "epochs.csv")]
    assert summary["virtual_ns"] == ends[-1] and (out / "flows.csv").read_text().endswith("\n")


def test_a_signal_ends_the_wait_for_room(stage):
    out = start_on_a_small_disk(stage)
    stage.wait_for(lambda: fill(stage.output) or "if room is made" in stage.log())
    stage.signal(signal.SIGTERM, "head")
    assert stage.exit_status() != 0
    assert json.loads((out / "summary.json").read_text())["status"] == "aborted"


def test_a_local_run_whose_state_lies_on_the_full_disk_goes_on_too(stage, expected):
    stage.small_disk(stage.output, 200)
    out = stage.output / "out"
    stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, "run", *EXPERIMENT,
                                         *PACED, *BRISK, "-o", out, "--local", 2, "--threads", 1)
    for times in (1, 2, 3):
        commits = count_commits(out)
        stage.wait_for(lambda: count_commits(out) > commits + 5)
        stage.wait_for(lambda: fill(stage.output) or stage.log().count("if room is made") >= times)
        (stage.output / "filler").unlink()
    assert stage.exit_status() == 0, stage.log()
    assert fingerprint(out) == expected and json.loads((out / "summary.json").read_text())["recoveries"] == 0
    subprocess.run([SLOWLIGHT, "verify", out], check=True)


def test_a_resume_with_no_room_to_begin_leaves_the_results_alone(stage):
    out = start_on_a_small_disk(stage)
    stage.signal(signal.SIGTERM, "head")
    stage.exit_status()
    leave_room(stage.output, 48)
    before = (out / "summary.json").read_text()
    play_flows(stage, "resume", out)
    assert stage.exit_status() == 1 and "No space left" in stage.log()
    assert (out / "summary.json").read_text() == before
    subprocess.run([SLOWLIGHT, "verify", out], check=True)
