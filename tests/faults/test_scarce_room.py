"""Every write that a run needs waits for room on a full output disk, whoever makes it."""
import json
import os
import subprocess
import time
from contextlib import suppress
from itertools import count

import pytest

from ledger import count_commits
from stage import SLOWLIGHT


def start(stage, script, *options):
    """The script begins once the run has a commit, and the disk is `stage.output`."""
    (stage.path / "in").mkdir(exist_ok=True)
    (stage.path / "in" / "e.yaml").write_text(json.dumps({
        "stop": "100s", "dilation": 1, "topology": {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 1}},
        "programs": [{"hosts": 0, "run": ["sh", "-c", "sleep 0.5; " + script]}]}))
    stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, "run",
                                         stage.path / "in" / "e.yaml", "-o", stage.output / "out",
                                         "--threads", 1, "--on-failure", "abort", *options)
    return stage.output / "out"


def status(out):
    return json.loads(subprocess.run([SLOWLIGHT, "status", out, "--json"], capture_output=True).stdout)


@pytest.mark.parametrize("state", ["inside", "beside"])
def test_a_worker_s_long_write_to_the_output_disk_waits(stage, state):
    """The coordinator's copy of the file fits, and the worker's does not."""
    stage.small_disk(stage.output, 40)
    (stage.output / "filler").write_bytes(bytes(16 << 20))
    (stage.path / "in").mkdir()
    (stage.path / "in" / "data").write_bytes(os.urandom(12 << 20))
    out = start(stage, "tail -c 7 data | wc -c", "--local", 2, "--epoch", "100ms",
                *(("--state", stage.output / "state") if state == "beside" else ()))
    stage.wait_for(lambda: "if room is made" in stage.log())
    subprocess.run(["mount", "-o", "remount,size=200m", stage.output], check=True)
    assert stage.exit_status() == 0, stage.log()
    assert (out / "hosts/h0/stdout").read_text() == "7\n"


def test_status_says_that_the_last_commit_waits(stage):
    stage.small_disk(stage.output, 12)
    out = start(stage, "exec head -c 14000000 /dev/urandom", "--state", stage.path / "state")
    stage.wait_for(lambda: "if room is made" in stage.log())
    deadline = time.monotonic() + 10
    while "No space left" not in status(out)["reason"]:
        assert time.monotonic() < deadline
    subprocess.run(["mount", "-o", "remount,size=200m", stage.output], check=True)
    assert stage.exit_status() == 0 and status(out)["state"] == "complete"


@pytest.mark.parametrize("ending", [0, 1])
def test_a_run_that_is_given_one_file_at_a_time_ends_as_any_other(stage, ending):
    stage.small_disk(stage.output, 100)
    (stage.path / "in").mkdir()
    (stage.path / "in" / "data").write_text("words\n")
    out = start(stage, f"read w <data; echo $w >copy; echo $w; exit {ending}", "--epoch", "300ms")
    stage.wait_for(lambda: count_commits(out))
    room = os.statvfs(stage.output)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={room.f_files - room.f_ffree + 999}", stage.output],
                   check=True)
    names, fillers = count(), []
    while stage.running["head"].poll() is None:
        with suppress(OSError):
            while True:
                (filler := stage.output / str(next(names))).touch()
                fillers.append(filler)
        time.sleep(0.01)
        if os.statvfs(stage.output).f_ffree == 0:
            fillers.pop().unlink()
            time.sleep(0.11)
    assert stage.exit_status() == ending and "if room is made" in stage.log(), stage.log()
    assert (out / ("crash" if ending else "hosts") / "h0/stdout").read_text() == "words\n", stage.log()
    assert json.loads((out / "summary.json").read_text())["status"] == ("aborted" if ending else "complete")
    assert "aborted: cannot" not in stage.log()


def test_the_list_of_many_flows_waits_too(stage):
    """It is written a megabyte at a time, which is more than the disk is ever given."""
    (stage.path / "in").mkdir()
    (stage.path / "in" / "e.yaml").write_text(
        "{topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 4}},"
        " programs: [{run: [transport, '{index}', '{flows}']}],"
        " traffic: {sizes: 1kB, load: 0.1, duration: 15ms, measure: {from: 0s, to: 15ms}}}")
    kilobytes = 9000
    stage.small_disk(stage.output, kilobytes / 1024)
    stage.running["head"] = stage._spawn("head", stage.path / "head.log", SLOWLIGHT, "run",
                                         stage.path / "in" / "e.yaml", "-o", stage.output / "out",
                                         "--threads", 1, "--state", stage.path / "state")
    while stage.running["head"].poll() is None:
        is_full = os.statvfs(stage.output).f_bavail == 0
        time.sleep(0.05)
        if is_full and os.statvfs(stage.output).f_bavail == 0:
            kilobytes += 900
            subprocess.run(["mount", "-o", f"remount,size={kilobytes}k", stage.output], check=True)
    assert stage.exit_status() == 0 and "if room is made" in stage.log(), stage.log()
