"""What `resume` keeps, what it tells, and what it leaves alone."""
import json
import os
import re
import shutil
import signal
import subprocess
import time

import pytest

from stage import BUILD, EXPERIMENT, PATIENT, SLOWLIGHT


def events(stage):
    return (stage.output / "events.log").read_text()


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_events_outlive_a_power_cut_and_give_the_time_that_it_cost(stage, expected):
    stage.real_disk("head")
    stage.run(3, *PATIENT)
    stage.reach(1)
    victim = stage.pause_a_member(1, 2, 0)
    stage.kill(victim)
    stage.boot(victim)
    stage.wait_for(lambda: "new progress" in stage.log())
    stage.reach()
    before = events(stage)
    reached = time.monotonic()
    stage.lose_power("head")
    time.sleep(5)
    stage.resume(3, *PATIENT)
    stage.wait_for(lambda: stage.log().count("new progress") == 2)
    stage.reach()
    at_most_s = time.monotonic() - reached + 1
    assert stage.assert_promises_held(expected)["recoveries"] == 2
    assert events(stage).startswith(before) and "the last coordinator was lost" in events(stage)
    assert 5 <= float(re.findall(r"([\d.]+) s were lost", events(stage))[-1]) <= at_most_s


def test_a_spare_joins_before_a_worker_that_holds_the_lost_output_folder(stage, expected):
    stage.run(2)
    stage.reach(2)
    stage.destroy("head")
    stage.kill(0, 1)
    stage.boot(0, "spare")
    stage.resume(2)
    stage.wait_for(lambda: "lack" in stage.log())
    time.sleep(15)  # about as long as a machine takes to boot
    stage.boot(1)
    stage.assert_promises_held(expected)


def test_a_replaced_worker_joins_before_the_one_that_holds_the_lost_output_folder(stage, expected):
    stage.run(1)
    stage.reach(1)
    stage.kill(0)
    stage.boot(1)
    stage.reach(3)
    stage.destroy("head")
    stage.kill(1)
    shown = {status["committed_ns"] for status in stage.statuses()} - {0}
    stage.boot(0)
    before = len(stage.log())
    stage.resume(1)
    stage.wait_for(lambda: "new progress" in stage.log()[before:])
    stage.kill(0)
    stage.boot(1)
    assert stage.exit_status() == 0, stage.log()
    stage.assert_results_hold(expected)
    ends = {int(row.split(",")[2]) for row in (stage.output / "epochs.csv").read_text().splitlines()[1:]}
    assert shown <= ends and "took" in events(stage).split("more of the run")[1]


@pytest.mark.parametrize("workers, late_s", [(2, 4), (1, 0.5)])
def test_a_replaced_worker_waits_for_the_holder_of_the_lost_output_folder(stage, expected, workers, late_s):
    stage.run(1)
    stage.reach(1)
    stage.kill(0)
    stage.boot(1)
    stage.reach(3)
    stage.destroy("head")
    stage.kill(1)
    stage.boot(0)
    stage.resume(workers)
    stage.wait_for(lambda: "looking for the workers' copies" in stage.log())
    time.sleep(late_s)
    stage.boot(1)
    stage.assert_promises_held(expected)
    shown = [status["committed_ns"] for status in stage.statuses() if status["committed_ns"] is not None]
    assert shown == sorted(shown)


def test_status_does_not_go_back_to_the_summary_while_the_ledger_is_rebuilt(stage, expected):
    stage.run(3)
    stage.reach(1)
    behind = (stage.output / "summary.json").read_bytes()
    stage.reach()
    stage.kill("head", 0, 1, 2)
    (stage.output / "committed").rename(stage.path / "lost")  # at once, since `status` is being asked
    (stage.output / "summary.json").write_bytes(behind)
    stage.resume(3)
    stage.wait_for(lambda: "looking for the workers' copies" in stage.log())
    stage.wait_for_status(lambda now: now["state"] == "starting" and now["committed_ns"] is None)
    stage.boot(0, 1, 2)
    stage.assert_promises_held(expected)


def test_a_hangup_ends_the_run_cleanly(stage, expected):
    stage.run(3)
    stage.reach(1)
    stage.signal(signal.SIGHUP, "head")
    assert stage.exit_status() > 0
    assert json.loads((stage.output / "summary.json").read_text())["status"] == "aborted"
    assert stage.verify() == 0
    stage.kill(0, 1, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)
    assert re.search(r"aborted.*\n(.*\n)*.*resumed", events(stage))


def test_a_resume_that_refuses_changes_nothing(stage, expected):
    """Every copy of a program is lost, and it has changed since. Then it is put back."""
    witness = BUILD / "tests/guests/witness"
    (folder := stage.path / "inputs").mkdir()
    copy = shutil.copy(witness, folder)
    stage.run(3, "--set", f"folder={folder}")
    stage.reach(1)
    stage.kill("head")
    stage.destroy(0, 1, 2)
    stage.boot(0, 1, 2)
    shutil.rmtree(stage.output / "committed/files")
    shutil.copy("/bin/false", copy)
    before = contents(stage.output)
    stage.resume(3, "--join-timeout", "5s")
    assert stage.exit_status() == 2, stage.log()
    assert contents(stage.output) == before
    shutil.copy(witness, copy)
    stage.kill(0, 1, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)


def test_the_record_of_a_crash_outlives_a_power_cut(stage):
    stage.real_disk("head")
    crashing = '{hosts: 3, run: [sh, -c, "echo last words; exit 1"], start: 1ms}'
    stage.run(2, "--set", f"programs.1={crashing}")
    assert stage.exit_status() == 1
    before = contents(stage.output / "crash")
    assert len(before) >= 4 and any(b"last words" in data for data in before.values())
    stage.lose_power("head")
    assert contents(stage.output / "crash") == before


def test_a_power_cut_in_mid_sweep_leaves_its_table_whole(stage):
    stage.real_disk("head")
    table = stage.output / "sweep" / "sweep.csv"
    sweep = stage.running["head"] = subprocess.Popen(
        [SLOWLIGHT, "sweep", *EXPERIMENT, "--vary", "dilation=1,1000000", "-o", table.parent, "--local", "2",
         "--threads", "1", "--epoch", "100ms", "--state", stage.path / "state"], stderr=subprocess.DEVNULL)
    stage.processes.append(sweep)
    stage.wait_for(lambda: table.exists() and ",complete," in table.read_text())
    os.fsync(folder := os.open(table.parent, os.O_RDONLY))  # as any later commit does to the new name
    os.close(folder)
    stage.lose_power("head")
    assert ",complete," in table.read_text() and "dilation=1000000," in table.read_text()


def test_a_sweep_s_tables_outlive_a_power_cut(stage):
    stage.real_disk("head")
    sweep = stage.output / "sweep"
    subprocess.run([SLOWLIGHT, "sweep", *EXPERIMENT, "--vary", "seed=1,2", "-o", sweep, "--threads", "2"],
                   check=True, capture_output=True)
    before = [(sweep / name).read_bytes() for name in ("sweep.csv", "means.csv", "report.html")]
    stage.real_disks["head"].fail()
    stage.real_disks["head"].restart()
    assert [(sweep / name).read_bytes() for name in ("sweep.csv", "means.csv", "report.html")] == before
    assert subprocess.run([SLOWLIGHT, "verify", sweep]).returncode == 0
    (sweep / "sweep.csv").write_text("")
    assert subprocess.run([SLOWLIGHT, "verify", sweep]).returncode == 1


def test_a_resume_that_no_worker_joins_keeps_the_crash_and_its_reason(stage):
    stage.run(1, "--set", 'programs.1={hosts: 3, run: [sh, -c, "echo last words; exit 1"], start: 100us}')
    assert stage.exit_status() == 1
    stage.kill(0)
    summary = stage.output / "summary.json"
    before = contents(stage.output / "crash"), summary.read_text()
    stage.resume(1, "--join-timeout", "1s")
    assert stage.exit_status() == 1 and before[0]
    assert (contents(stage.output / "crash"), summary.read_text()) == before
