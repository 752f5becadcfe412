"""A standby finishes the run of a coordinator that is lost, and the two never both go on."""
import filecmp
import json
import shutil
import signal
import subprocess
import time
import uuid

import pytest

import check
import ledger
from record import fingerprint, json_lines, rows
from stage import BUILD, MS, PATIENCE_S, SLOWLIGHT, TIMEOUT, TIMEOUT_S, undisturbed

SLOW = ("--set", "dilation=2000")


def until(stage, condition, name="standby"):
    deadline = time.monotonic() + PATIENCE_S
    while True:
        has_ended = stage.running[name].poll() is not None
        if condition():
            return
        assert not has_ended and time.monotonic() < deadline, stage.log() + stage.log(name)
        time.sleep(0.02)


def manifests(folder):
    return {name: hash(content) for name, content in ledger.contents(folder, ".manifest").items()}


def await_commits(stage, name="head", count=3):
    """A pact follows within a heartbeat of any change, which is less than this takes."""
    before = ledger.count_commits(stage.disk(name))
    until(stage, lambda: ledger.count_commits(stage.disk(name)) > before + count, name)


def start(stage, workers, *options):
    stage.run(workers, *TIMEOUT, *SLOW, *options)
    stage.stand_by("standby")
    stage.wait_for(lambda: "is following" in stage.log())
    await_commits(stage)


def split(stage, side, others):
    for name in side:
        stage.cut(name, peers=others)


def last_move(stage, *workers):
    """When any of their clocks last went forward."""
    clocks = [json_lines(stage.watched / f"clocks-{name}.jsonl") for name in workers]
    return max(now["wall"] for lines in clocks for before, now in zip(lines, lines[1:])
               if now["clock_ns"] > before["clock_ns"])


def summary(stage, name):
    return json.loads((stage.disk(name) / "summary.json").read_text())


def assert_finishes(stage, expected, name="standby"):
    assert stage.exit_status(name) == 0, stage.log(name)
    assert check.report(*check.check_results(stage.disk(name), expected))
    subprocess.run([SLOWLIGHT, "verify", stage.disk(name)], check=True)
    ends = {0, *(int(epoch["end_ns"]) for epoch in rows(stage.disk(name) / "epochs.csv"))}
    assert {status["committed_ns"] for status in stage.statuses()} <= ends


def assert_takes_over(stage, name="standby"):
    lost = time.monotonic()
    until(stage, lambda: "new progress" in stage.log(name), name)
    print(f"new progress after {time.monotonic() - lost:.2f} s")
    assert time.monotonic() - lost < 2 * TIMEOUT_S


def test_an_undisturbed_run_ends_in_both_folders(stage, expected):
    start(stage, 2)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    assert_finishes(stage, expected)
    assert [stage.exit_status(name) for name in (0, 1)] == [0, 0]
    assert not list(stage.path.glob("disk-?/run-*"))


@pytest.mark.parametrize("silently", [False, True])
def test_the_coordinator_s_machine_is_lost_for_good(stage, expected, silently):
    project = stage.path / "project"
    project.mkdir()
    shutil.copy(BUILD / "tests/guests/witness", project)
    start(stage, 3, "--set", f"folder={project}")
    if silently:
        stage.cut("head")
        stage.cut(0)
    stage.kill("head", 0)
    committed = manifests(stage.output)
    stage.destroy("head", 0)
    shutil.rmtree(project)
    assert_takes_over(stage)
    assert_finishes(stage, expected)
    assert committed.items() <= manifests(stage.disk("standby")).items()
    assert [stage.exit_status(name) for name in (1, 2)] == [0, 0]
    assert not list(stage.path.glob("disk-?/run-*"))


def test_a_standby_that_lacks_a_stored_file_takes_it_from_the_workers_that_are_left(stage):
    project = stage.path / "project"
    project.mkdir()
    program = (BUILD / "tests/guests/witness").read_bytes()
    shutil.copy(BUILD / "tests/guests/witness", project)
    start(stage, 3, "--set", f"folder={project}")
    shutil.rmtree(project)
    copies = [path for path in stage.disk("standby").glob("committed/*/*")
              if path.is_file() and path.read_bytes() == program]
    assert copies
    for path in copies:
        path.unlink()
    stage.destroy("head", 0)
    until(stage, lambda: "new progress" in stage.log("standby"))
    assert all(path.read_bytes() == program for path in copies)


def test_a_coordinator_that_was_cut_off_with_some_workers_comes_back(stage, expected):
    start(stage, 3)
    split(stage, ["head", 0], ["standby", 1, 2])
    assert_takes_over(stage)
    assert stage.statuses()[-1]["state"] != "running"
    restarted = min(each["wall"] for each in json_lines(stage.watched / "clocks-1.jsonl")
                    if each["incarnation"] != json_lines(stage.watched / "clocks-0.jsonl")[0]["incarnation"])
    assert last_move(stage, 0) < restarted
    stage.heal("head", 0)
    assert stage.exit_status() == 1 and summary(stage, "head")["status"] == "aborted"
    until(stage, lambda: f"joined {stage.ip('standby')}" in stage.log(0))
    stage.resume(3)
    assert stage.exit_status() == 2 and "the run goes on at" in stage.log()
    assert_finishes(stage, expected)

    assert [stage.exit_status(name) for name in range(3)] == [0] * 3
    stage.boot(0, 1, 2)
    stage.resume(3)
    assert_finishes(stage, expected, "head")
    assert filecmp.cmp(stage.output / "epochs.csv", stage.disk("standby") / "epochs.csv")  # not run again
    assert [stage.exit_status(name) for name in range(3)] == [0] * 3


def test_the_workers_at_work_stop_if_the_spares_outvote_them(stage, expected):
    start(stage, 1)
    stage.boot(1, 2)
    stage.wait_for(lambda: all("joined" in stage.log(name) for name in (1, 2)))
    await_commits(stage, count=5)
    split(stage, ["head", 0], ["standby", 1, 2])
    until(stage, lambda: "taking over" in stage.log("standby"))
    taken_over = time.time()
    assert_finishes(stage, expected)
    assert last_move(stage, 0) < taken_over and "no majority" in stage.log()


def test_a_paused_coordinator_wakes_and_spoils_nothing(stage, expected):
    start(stage, 2)
    stage.signal(signal.SIGSTOP, "head")
    assert_takes_over(stage)
    stage.signal(signal.SIGCONT, "head")
    assert stage.exit_status() == 1
    assert_finishes(stage, expected)
    assert manifests(stage.output).items() <= manifests(stage.disk("standby")).items()
    assert summary(stage, "standby")["recoveries"] == 1


@pytest.mark.parametrize("hook", ["input", "output"])
def test_a_standby_that_is_cut_off_loses_the_vote_and_follows_again(stage, expected, hook):
    start(stage, 2)
    stage.cut("standby", [hook], peers=["head"])
    stage.wait_for(lambda: "without the standby" in stage.log() and "lost the coord" in stage.log("standby"))
    await_commits(stage)
    stage.heal("standby")
    stage.wait_for(lambda: stage.log().count("is following") == 2)
    assert "taking over" not in stage.log("standby")
    stage.kill("head")
    assert_finishes(stage, expected)


def tie(stage, *options):
    """Each side has one worker of three."""
    start(stage, 3, *options)
    split(stage, ["standby"], [2])
    split(stage, ["head", 0], ["standby", 1, 2])


def test_a_tie_freezes_the_run_until_the_cut_heals(stage, expected):
    tie(stage)
    stage.outage("a tie", 2 * TIMEOUT_S, after=TIMEOUT_S)
    stage.heal("head", 0)
    stage.assert_promises_held(expected)
    assert_finishes(stage, expected)


def test_a_tie_that_lasts_ends_both_and_either_can_resume(stage, expected):
    tie(stage, "--join-timeout", "6s")
    for name, status in ("head", "aborted"), ("standby", "detached"):
        assert stage.exit_status(name) == 1
        assert summary(stage, name)["status"] == status and "no majority" in summary(stage, name)["reason"]
    stage.heal("head", 0)
    stage.resume(3)
    assert_finishes(stage, expected, "head")


def resume_from_first_epoch(stage):
    stage.destroy(0)
    for path in stage.output.iterdir():
        if path.name != "committed":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    epochs = ledger.contents(stage.output, ".manifest") | ledger.contents(stage.output, ".segments")
    for path in stage.output.glob("committed/*"):
        if path.name.endswith((".manifest", ".segments", ".joined", "spare-manifests")):
            path.unlink()
    for name in filter(lambda name: name.startswith("000000"), epochs):
        (stage.output / "committed" / name).write_bytes(epochs[name])
    stage.boot(0)
    stage.resume(1)


def test_a_standby_that_was_ahead_compares_what_is_run_again(stage, expected):
    start(stage, 1)
    stage.signal(signal.SIGINT, "head")
    assert [stage.exit_status(name) for name in ("head", "standby", 0)] == [1] * 3
    resume_from_first_epoch(stage)
    stage.stand_by("standby")
    assert stage.exit_status() == 0 and stage.exit_status("standby") == 0, stage.log("standby")
    assert "from an earlier coordinator, and the two agree" in stage.log("standby")
    assert check.report(*check.check_results(stage.disk("standby"), expected))


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.read_bytes()) for path in folder.rglob("*")
            if path.is_file() and path.name != "lock"}


def test_a_worker_that_was_paused_through_a_takeover_runs_no_further(stage):
    def clock():
        return int.from_bytes(next(stage.disk(0).glob("clock-*")).read_bytes()[:8], "little")
    stage.rhythm = ("--epoch", "30s")  # longer than the pause, or it would end the epoch anyway
    window_ns = 50_000  # a twentieth of it
    stage.run(1, *TIMEOUT, "--set", "dilation=30000")
    stage.wait_for(lambda: "running partition" in stage.log(0))
    stage.boot(1, 2)
    stage.wait_for(lambda: all("joined" in stage.log(name) for name in (1, 2)))
    stage.stand_by("standby")
    stage.wait_for(lambda: "is following" in stage.log() and clock() > 8 * window_ns)
    followed_from = clock()
    stage.wait_for(lambda: clock() >= followed_from + 2 * window_ns)  # so that the pact has all three
    stage.signal(signal.SIGSTOP, 0, "head")
    until(stage, lambda: "running partition" in stage.log(1) + stage.log(2))
    before = clock()
    stage.kill("standby")
    stage.signal(signal.SIGCONT, 0)
    until(stage, lambda: "lost the coordinator" in stage.log(0), 0)
    assert clock() - before < 2 * window_ns  # one may have been opening


def test_a_standby_that_meets_no_coordinator_leaves_the_end_that_its_folder_tells(stage):
    start(stage, 1)
    stage.signal(signal.SIGINT, "head")
    assert [stage.exit_status(name) for name in ("head", "standby")] == [1, 1]
    before = contents(stage.disk("standby"))
    stage.stand_by("standby", None, "--join-timeout", "1s")
    assert stage.exit_status("standby") == 1 and contents(stage.disk("standby")) == before


def test_a_complete_folder_follows_no_coordinator_that_is_behind(stage, expected):
    start(stage, 1)
    assert_finishes(stage, expected)
    assert [stage.exit_status(name) for name in ("head", 0)] == [0, 0]
    before = contents(stage.disk("standby"))
    resume_from_first_epoch(stage)
    stage.wait_for(lambda: "new progress" in stage.log())
    stage.stand_by("standby")
    assert stage.exit_status("standby") == 0 and contents(stage.disk("standby")) == before


def test_a_standby_whose_folder_was_replaced_writes_nothing_there(stage):
    start(stage, 1)
    folder = stage.disk("standby")
    folder.rename(stage.path / "aside")
    folder.mkdir()
    stage.kill("head")
    assert stage.exit_status("standby") == 1 and "removed or replaced" in stage.log("standby")
    assert not list(folder.iterdir())


def test_ctrl_c_ends_the_whole_run(stage):
    start(stage, 2)
    stage.signal(signal.SIGINT, "head")
    assert [stage.exit_status(name) for name in ("head", "standby", 0, 1)] == [1] * 4
    assert "taking over" not in stage.log("standby") and "SIGINT" in summary(stage, "standby")["reason"]
    assert summary(stage, "standby")["status"] == "aborted"


def test_a_standby_follows_a_standby_and_a_restarted_worker_finds_it(stage, expected):
    start(stage, 3)
    stage.stand_by("next")
    stage.wait_for(lambda: "waiting behind" in stage.log("next"))
    stage.destroy("head")
    until(stage, lambda: "is following" in stage.log("standby"))
    await_commits(stage, "standby")
    stage.kill("standby", 0)
    stage.boot(0)
    assert_finishes(stage, expected, "next")
    assert stage.exit_status(0) == 0


def test_a_standby_whose_disk_hangs_is_left_behind(stage, expected):
    disk = stage.real_disk("standby")
    stage.run(2, *TIMEOUT)
    stage.stand_by("standby", stage.disk("standby") / "out")
    stage.wait_for(lambda: "is following" in stage.log())
    disk.freeze()
    assert stage.assert_promises_held(expected)["recoveries"] == 0


def test_a_standby_whose_disk_hangs_ends_at_a_signal(stage):
    disk = stage.real_disk("standby")
    stage.run(1, *TIMEOUT, *SLOW)
    stage.stand_by("standby", stage.disk("standby") / "out")
    stage.wait_for(lambda: "is following" in stage.log())
    disk.freeze()
    stage.wait_for(lambda: "lost the standby" in stage.log())
    stage.signal(signal.SIGTERM, "standby")
    until(stage, lambda: "Giving up" in stage.log("standby"))
    disk.thaw()
    assert stage.exit_status("standby") == 1


def test_a_standby_is_known_again_after_a_reboot_but_a_copy_of_its_folder_is_not(stage):
    start(stage, 1)
    stage.signal(signal.SIGSTOP, "standby")
    stage.kill(0, "standby")
    shutil.copytree(stage.disk("standby"), stage.disk("copy"))
    stage.boot(0)
    stage.stand_by("copy")
    stage.wait_for(lambda: "must wait" in stage.log())
    (stage.path / "boot_id").write_text(f"{uuid.uuid4()}\n")
    reboot = f"mount --bind {stage.path}/boot_id /proc/sys/kernel/random/boot_id"
    stage.stand_by("standby", wrapper=("sh", "-c", reboot + ' && exec "$@"', "-"))
    await_commits(stage)


@pytest.mark.parametrize("name", ["flows.csv", "committed/notes", "summary.json"])
def test_a_folder_with_somebody_s_files_is_refused_and_left_as_it_is(stage, name):
    folder = stage.disk("standby")
    (folder / "committed").mkdir(parents=True)
    (folder / name).write_text("mine")
    before = folder.stat().st_mode, set(folder.rglob("*"))
    stage.run(1)
    stage.stand_by("standby")
    assert stage.exit_status("standby") == 2 and "a new folder" in stage.log("standby")
    assert (folder.stat().st_mode, set(folder.rglob("*"))) == before and (folder / name).read_text() == "mine"


def test_a_standby_that_was_killed_before_it_followed_starts_again(stage):
    stage.stand_by("first", stage.disk("standby"))
    until(stage, lambda: "waiting for a coordinator" in stage.log("first"), "first")
    stage.kill("first")
    start(stage, 1)


def run_late(stage, command):
    """Returns the settings of a run whose hosts give that command near their end."""
    project = stage.path / "project"
    (project / "data").mkdir(parents=True)
    (project / "data/late").write_text("as at the launch\n")
    (project / "late.sh").write_text(f"sleep 0.005; {command}\n")
    return "--set", f"folder={project}", "--set", "programs.1.run=[sh, late.sh]"


def test_a_file_that_no_guest_had_read_comes_from_the_reserve(stage):
    settings = run_late(stage, 'read line < data/late; echo "$line"')
    expected = undisturbed(stage.path / "calm", *settings)
    start(stage, 2, *settings)
    stage.destroy("head")
    assert stage.statuses()[-1]["committed_ns"] < 4 * MS
    (stage.path / "project/data/late").write_text("as it is today...\n")
    assert stage.exit_status("standby") == 0, stage.log("standby")
    assert fingerprint(stage.disk("standby")) == expected
    calm, taken_over = (json.loads((folder / "identity.json").read_text())["read"]
                        for folder in (stage.path / "calm", stage.disk("standby")))
    assert taken_over == calm


def test_a_file_that_the_standby_cannot_prove_is_named(stage):
    """An old date says nothing about another machine's file."""
    settings = run_late(stage, "/usr/bin/t''ac data/late")  # a command that is plainly named is reserved
    stage.run(2, *TIMEOUT, *SLOW, *settings, "--join-timeout", "5s")
    stage.stand_by("standby", wrapper=("sh", "-c", 'mount --bind /bin/cat /usr/bin/tac && exec "$@"', "-"))
    stage.wait_for(lambda: "is following" in stage.log())
    await_commits(stage)
    stage.destroy("head")
    assert stage.exit_status("standby") == 1
    assert "Waiting up to 5 s" in stage.log("standby")
    assert "a guest needs /usr/bin/tac" in summary(stage, "standby")["reason"]
