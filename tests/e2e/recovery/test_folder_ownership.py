"""A coordinator removes only what it made, and takes no other run for its own."""
import json
import resource
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
import yaml

from harness import PATIENCE_S, SLOWLIGHT, Output, experiment, program, slowlight, wait_until
from machines import WITH_TOKEN, status, while_alive
from rebuilding import ONE, Site, contents, endless, flip, interrupted, manifests, saying


@pytest.mark.parametrize("how", ["moved", "copied in"])
def test_a_resume_that_gives_up_leaves_a_backup_that_was_put_back(lab, how):
    site = Site(lab)
    site.output = lab.run(saying("done"))
    backup = site.output.path.rename(lab.path / "backup")
    before = contents(backup)
    site.go_on("", workers=1)
    site.hear("looking for the workers' copies")
    if how == "moved":
        shutil.rmtree(site.output.path)
    shutil.copytree(backup, site.output.path, dirs_exist_ok=True)
    site.stop()
    assert contents(site.output.path) == before


def test_a_resume_that_gives_up_takes_away_what_it_made(lab):
    site = Site(lab)
    site.output = Output(lab.path / "out")
    site.go_on("", workers=1)
    site.hear("looking for the workers' copies")
    site.stop()
    assert not site.output.path.exists()


def test_a_resume_that_is_stopped_leaves_the_run_that_has_taken_its_path(lab):
    site = Site(lab)
    output = site.launch("a", 3)
    site.go_on("", workers=1)
    wait_until(lambda: status(output)["state"] == "recovering")
    output.path.rename(lab.path / "aside")
    lab.run(saying("other")).path.rename(output.path)
    before = contents(output.path)
    site.stop()
    assert contents(output.path) == before


def test_a_run_that_is_still_in_its_own_folder_is_not_taken_for_a_namesake(lab):
    state = "--state", lab.path / "state"
    other = interrupted(lab, lab.path / "b/out", *state)
    before = contents(lab.path / "state")
    refusal = slowlight("resume", lab.path / "a/out", *state, status=2).stderr
    assert f"it is still in {other.path}" in refusal and contents(lab.path / "state") == before


def test_a_copy_that_completes_leaves_the_state_to_the_original(lab):
    state = "--state", lab.path / "state"
    output = interrupted(lab, lab.path / "out", *state, settings=endless(stop="2s"), epochs=1)
    slowlight("resume", shutil.copytree(output.path, lab.path / "copy"), *state)
    assert list(lab.path.glob("state/run-*/run"))


def test_a_start_that_was_killed_can_be_repeated_and_is_no_lost_run(lab):
    state = "--state", lab.path / "state"
    shutil.rmtree(interrupted(lab, lab.path / "out1", *state).path)
    (lab.inputs / "new.yaml").write_text(yaml.safe_dump(saying("new")))
    run = "run", lab.inputs / "new.yaml", "-o", lab.path / "out1", *state
    killed = subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", "inject=renameat2:signal=KILL",
                             SLOWLIGHT, *run])
    assert killed.returncode == -signal.SIGKILL and (lab.path / "out1/committed").exists()
    assert "repeat it" in slowlight("resume", lab.path / "out1", *state, status=2).stderr
    slowlight(*run)
    assert Output(lab.path / "out1").text(0) == "new\n"


def test_manifests_of_another_run_in_a_backup_are_ignored(lab):
    earlier = interrupted(lab, lab.path / "backup", epochs=70)
    later = interrupted(lab, lab.path / "out", settings=endless(stop="3s", seed=2), epochs=2)
    assert len(manifests(later)) + 2 < len(manifests(earlier))
    restored = Output(shutil.copytree(later.path, earlier.path, dirs_exist_ok=True,
                                      ignore=shutil.ignore_patterns(".state")))
    assert status(restored)["committed_ns"] == later.virtual_ns
    slowlight("resume", restored.path)
    slowlight("verify", restored.path)
    assert restored.digest == lab.run(endless(stop="3s", seed=2, dilation="auto")).digest


@pytest.mark.parametrize("victim", ["files/*", "000000-*.segments"])
def test_resume_mends_what_a_complete_run_has_stored(lab, victim):
    output = lab.run(saying("done"))
    stored = max(output.path.glob(f"committed/{victim}"), key=lambda path: path.stat().st_size)
    stored.chmod(0o700)
    stored.write_bytes(stored.read_bytes() + b"x")
    slowlight("verify", output.path, status=1)
    slowlight("resume", output.path)
    slowlight("verify", output.path)


def test_damage_during_the_run_is_found_before_the_workers_forget_it(lab):
    output = lab.start(endless(stop="2s"), "--epoch", "30ms", *ONE)
    wait_until(lambda: output.virtual_ns > 0)
    flip(next(output.path.glob("committed/000000-*.segments")))
    assert output.process.wait(PATIENCE_S) == 1 and "damaged during the run" in output.summary["reason"]
    assert "from the workers' copies" in slowlight("resume", output.path).stderr
    slowlight("verify", output.path)


def test_a_crash_leaves_the_workers_their_copy_of_a_damaged_input(lab):
    (lab.inputs / "data").write_text("x" * 12345)
    script = "wc -c data; sleep 4; kill -SEGV $$"
    output = lab.start(experiment(program(0, "sh", "-c", script), stop="3600s", dilation=1),
                       "--epoch", "30ms", *ONE)
    wait_until(lambda: output.virtual_ns > 100_000_000)
    next(path for path in output.path.glob("committed/files/" + "?" * 32)
         if path.stat().st_size == 12345).unlink()
    (lab.inputs / "data").write_text("edited")
    assert output.process.wait(PATIENCE_S) == 1
    slowlight("verify", output.path, status=1)
    assert "SIGSEGV" in slowlight("resume", output.path, status=1).stderr
    slowlight("verify", output.path)
    assert not (output.path / ".state").exists()


def test_an_unreadable_epoch_is_run_again(lab):
    output = lab.run(endless(stop="300ms"), "--epoch", "30ms", *ONE)
    digest = output.digest
    subprocess.run(["strace", "-f", "-b", "execve", "-o", "/dev/null", "-P",
                    next(output.path.glob("committed/000001-*.segments")), "-e", "inject=pread64:error=EIO",
                    SLOWLIGHT, "resume", output.path], check=True, timeout=PATIENCE_S)
    assert output.digest == digest and list(output.path.glob("committed/*.replaced"))


def test_a_torn_row_of_a_log_is_cut_off_and_an_earlier_releases_columns_stay(lab):
    output = interrupted(lab, lab.path / "out", settings=endless(stop="2s"))
    table = output.path / "partitions.csv"
    table.write_text("".join(",".join(line.split(",")[:18]) + "\n" for line in table.read_text().splitlines())
                     + "7,1000,20")
    slowlight("resume", output.path)
    assert len({line.count(",") for line in (output.path / "partitions.csv").read_text().splitlines()}) == 1


def test_results_that_cannot_be_written_end_at_a_whole_epoch(lab):
    """Only the coordinator has the limit, which a host's file meets first."""
    site = Site(lab)
    site.add(0)
    lines = program("all", "sh", "-c", "while :; do yes | head -c 1000000; sleep 0.02; done")
    output = lab.start(endless(programs=[lines]), *site.placement(1), env=WITH_TOKEN,
                       preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (10_000_000,) * 2))
    assert output.process.wait(PATIENCE_S) == 1
    assert output.summary["status"] == "aborted" and "stdout" in output.summary["reason"]
    slowlight("verify", output.path)


def test_the_count_of_recoveries_never_falls(lab):
    site = Site(lab)
    output = site.launch("a", 3)
    for count in 1, 2:
        site.go_on("", workers=1)
        wait_until(lambda: status(output)["state"] == "recovering")
        site.stop()
        assert output.summary["recoveries"] == count
    site.go_on("b")
    while "new progress" not in site.log.read_text():
        assert output.summary["recoveries"] >= 2 and output.process.poll() is None


def test_a_resume_that_status_has_shown_counts_however_soon_it_is_stopped(lab):
    """strace holds up the thread that has just written the roster."""
    output = Site(lab).launch("a", 3)
    resume = subprocess.Popen(["strace", "-D", "-f", "-b", "execve", "-o", "/dev/null", "-P",
                               output.path / ".roster.part", "-e", "inject=/^rename:delay_exit=1s", SLOWLIGHT,
                               "resume", output.path])
    lab.processes.append(resume)
    wait_until(lambda: status(output)["state"] == "recovering")
    resume.terminate()
    assert resume.wait(PATIENCE_S) == 1
    assert (output.summary["status"], output.summary["recoveries"]) == ("aborted", 1)


def test_the_users_files_among_the_results_are_kept(lab):
    output = lab.run(experiment(program(0, "sh", "-c", "mkdir d; echo 1 > d/f; echo 2")))
    (output.path / "crash").mkdir()
    for name in "hosts/notes", "hosts/h0/parsed", "hosts/h0/d/mine", "crash/notes":
        (output.path / name).write_text("mine")
    before = contents(output.path / "hosts")
    slowlight("resume", output.path)
    assert contents(output.path / "hosts") == before and (output.path / "crash/notes").exists()


def test_the_users_files_in_a_folder_that_the_program_renamed_are_set_aside(lab):
    script = "mkdir -p new/d; echo 1 > new/d/f; sleep 0.3; mv new next; sleep 0.3; mv next done; echo 2 > g"
    output = lab.run(experiment(program(0, "sh", "-c", script), dilation=1), "--epoch", "30ms")
    (output.path / "hosts/h0/stays").write_text("mine")
    before = contents(output.path / "hosts")
    slowlight("resume", output.path)
    assert contents(output.path / "hosts") == before and not list(output.path.glob("set-aside-*"))
    for name in "done/d/mine", "next":
        (output.path / "hosts/h0" / name).write_text("mine")
    assert "set-aside-1" in slowlight("resume", output.path).stderr
    assert contents(output.path / "hosts") == before
    assert contents(output.path / "set-aside-1/h0") == {Path("done/d/mine"): b"mine", Path("next"): b"mine"}


@pytest.mark.parametrize("victim", ["committed/spare-manifests", "epochs.csv"])
def test_an_error_at_close_aborts_the_run(lab, victim):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(saying("done")))
    done = subprocess.run(["strace", "-f", "-b", "execve", "-o", "/dev/null", "-P", lab.path / "out" / victim,
                           "-e", "inject=close:error=EDQUOT", SLOWLIGHT, "run", lab.inputs / "e.yaml", "-o",
                           lab.path / "out"], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1 and f"{victim}: Disk quota exceeded" in done.stderr
    slowlight("resume", lab.path / "out")
    slowlight("verify", lab.path / "out")


def test_a_start_that_met_a_full_disk_can_be_repeated(lab):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(saying("done")))
    run = "run", lab.inputs / "e.yaml", "-o", lab.path / "out"
    rosters = "-P", lab.path / "out/.roster.part", "-P", lab.path / "out/.roster"
    done = subprocess.run(["strace", "-f", "-o", "/dev/null", *rosters, "-e", "inject=write:error=ENOSPC",
                           SLOWLIGHT, *run], timeout=PATIENCE_S)
    assert done.returncode == 2
    slowlight(*run)


@pytest.mark.parametrize("status", [0, 1])
def test_a_guests_longest_paths_are_written(lab, status):
    script = f"for i in $(seq 20); do mkdir {'d' * 200} && cd {'d' * 200}; done; echo data > {'f' * 48}"
    output = lab.run(experiment(program(0, "sh", "-c", f"{script}; sleep 0.2; exit {status}"), dilation=1),
                     "--epoch", "30ms", status=status)
    folder = output.path / ("crash" if status else "hosts")
    assert subprocess.check_output(["find", folder, "-name", "f*", "-execdir", "cat", "{}", ";"],
                                   env={"PATH": "/usr/bin:/bin"}) == b"data\n"
    again = slowlight("resume", output.path, status=status)
    assert "To go on" not in again.stderr
    slowlight("verify", output.path)
    subprocess.run(["rm", "-rf", output.path], check=True)


def test_a_copy_is_refused_the_state_of_a_run_that_is_under_way(lab):
    state = "--state", lab.path / "state"
    output = interrupted(lab, lab.path / "out", *state)
    copy = shutil.copytree(output.path, lab.path / "copy")
    lab.spawn("resume", output.path, *state, *ONE)
    wait_until(lambda: status(output)["state"] == "running")
    before = contents(copy)
    assert "another --state" in slowlight("resume", copy, *state, *ONE, status=2).stderr
    assert contents(copy) == before


def test_a_copy_may_run_beside_its_original_with_a_copy_of_the_state(lab):
    output = interrupted(lab, lab.path / "out", "--state", lab.path / "state")
    copy = Output(shutil.copytree(output.path, lab.path / "copy"))
    shutil.copytree(lab.path / "state", lab.path / "own")
    for each, state in (output, "state"), (copy, "own"):
        each.process = lab.spawn("resume", each.path, "--state", lab.path / state, *ONE)
        while_alive(each, lambda: status(each)["state"] == "running")


@pytest.mark.parametrize("summary", ["aborted", "complete"])
def test_files_that_lost_epochs_left_are_set_aside(lab, summary):
    """As in a backup whose hosts/ was copied later than its committed/, and perhaps its summary later yet."""
    output = interrupted(lab, lab.path / "out", settings=endless(stop="2s"), epochs=1)
    (output.path / "summary.json").write_text(json.dumps({**output.summary, "status": summary}))
    (output.path / "hosts/h0").mkdir(exist_ok=True)
    (output.path / "hosts/h0/half-written").write_text("kept")
    assert "set-aside-1" in slowlight("resume", output.path, *ONE).stderr
    assert list(contents(output.path / "hosts/h0")) == [Path("stdout")]
    assert contents(output.path / "set-aside-1") == {Path("h0/half-written"): b"kept"}


def test_a_damaged_folder_is_not_replayed_in_part(lab):
    output = lab.run(endless(stop="300ms"), "--epoch", "30ms", *ONE)
    next(output.path.glob("committed/000001-*.segments")).unlink()
    assert "epoch 1 in" in slowlight("replay", output.path, "--host", 0, status=2).stderr


@pytest.mark.parametrize("spares", ["kept", "lost"])
def test_a_mended_epoch_has_no_other_epochs_wall_time(lab, spares):
    output = lab.run(endless(stop="500ms"), "--epoch", "30ms", *ONE)
    (output.path / "committed/000001.manifest").unlink()
    if spares == "lost":
        (output.path / "committed/spare-manifests").unlink()
    before = output.table("epochs.csv")
    slowlight("resume", output.path)
    after = output.table("epochs.csv")
    assert after == before if spares == "kept" else after[1]["wall_s"] != after[2]["wall_s"]
    slowlight("verify", output.path)


@pytest.mark.parametrize("lost", [["committed/run"], ["committed", "summary.json"]])
def test_a_local_run_is_mended_from_the_state_in_its_own_folder(lab, lost):
    output = interrupted(lab, lab.path / "out", settings=endless(stop="2s"), epochs=2)
    ends = [row["end_ns"] for row in output.table("epochs.csv")]
    subprocess.run(["rm", "-r", *lost], cwd=output.path, check=True)
    slowlight("resume", output.path, *ONE)
    assert [row["end_ns"] for row in output.table("epochs.csv")][:len(ends)] == ends
    slowlight("verify", output.path)
