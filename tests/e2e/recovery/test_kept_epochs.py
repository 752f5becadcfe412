"""No refusal, stop or drain takes back what was committed."""
import resource
import shutil
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, Output, experiment, program, slowlight
from machines import WITH_TOKEN, free_port, status, while_alive
from rebuilding import ONE, Site, contents, endless, flip
from stored_folders import unpack


@pytest.fixture
def joins(monkeypatch):
    monkeypatch.setenv("SLOWLIGHT_TEST_JOINS", "3")


def await_epochs(output, count):
    while_alive(output, lambda: (output.path / f"committed/{count:06}.manifest").exists())


def long_run(lab, path, *options, epochs=10, **settings):
    output = lab.start(endless(**settings), "--epoch", "10ms", *ONE, *options)
    while_alive(output, lambda: output.virtual_ns > 0 and len(output.table("epochs.csv")) >= epochs)
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    return Output(output.path.rename(path))


def refuse(output, *options):
    """The workers may open too few files, which is found only once the folder is open."""
    done = subprocess.run([SLOWLIGHT, "resume", output.path, "--local", "1", "--threads", "1", *options],
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (60, 60)),
                          capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2, done.stderr
    return done.stderr


def test_a_refused_resume_keeps_the_joined_epochs_that_it_has_mended(lab):
    output = unpack(lab, "model_14")("long_stopped")
    flip(next(output.path.glob("committed/000000-manifest-*.joined")))
    before = contents(output.path / "committed")
    del before[next(name for name in before if name.name == "spare-manifests")]
    refuse(output)
    assert before.items() <= contents(output.path / "committed").items()
    slowlight("verify", output.path)


def test_a_refused_resume_keeps_the_folder_that_it_has_rebuilt(lab, joins):
    state = "--state", lab.path / "state"
    output = long_run(lab, lab.path / "kept", *state)
    launched, = {path.parent for path in lab.path.glob("state/run-*/run")}
    ends = [row["end_ns"] for row in output.table("epochs.csv")]
    shutil.rmtree(output.path)
    refuse(output, *state, "--run", launched.name)
    assert list(output.path.glob("committed/*.joined"))
    shutil.rmtree(lab.path / "state")
    output.process = lab.spawn("resume", output.path, *ONE)
    while_alive(output, lambda: output.virtual_ns > int(ends[-1]))
    assert [row["end_ns"] for row in output.table("epochs.csv")][:len(ends)] == ends


def test_a_resume_that_lacks_a_stored_file_keeps_the_epoch_that_it_has_mended(lab):
    state = "--state", lab.path / "state"
    (lab.inputs / "data").write_text("x" * 12345)
    output = long_run(lab, lab.path / "kept", *state, epochs=3, script="wc data")
    (lab.inputs / "data").write_text("edited")
    for path in [*output.path.glob("committed/files/*"), *lab.path.glob("state/run-*/files/*")]:
        if path.stat().st_size == 12345:
            path.unlink()
    segments = next(output.path.glob("committed/000001-*.segments"))
    sound = segments.read_bytes()
    segments.unlink()
    assert "no copy of it is left" in slowlight("resume", output.path, *state, status=2).stderr
    assert segments.read_bytes() == sound


def test_a_joined_file_that_cannot_be_read_is_done_without(lab):
    output = unpack(lab, "model_14")("long")
    failing = ["strace", "-f", "-b", "execve", "-o", "/dev/null", "-e", "inject=read,pread64:error=EIO",
               "-P", next(output.path.glob("committed/000000-manifest-*.joined")), SLOWLIGHT]
    for command, expected in ("verify", 1), ("resume", 0), ("verify", 0):
        assert subprocess.run([*failing, command, output.path], timeout=PATIENCE_S).returncode == expected


def copy_over(backup, later):
    shutil.copytree(later.path, backup.path, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".state"))


@pytest.mark.parametrize("has_joins", [False, True])
def test_a_backup_that_held_a_longer_run_is_the_run_that_was_copied_last(lab, request, has_joins):
    if has_joins:
        request.getfixturevalue("joins")
    backup = long_run(lab, lab.path / "backup", epochs=20) if has_joins else unpack(lab, "model_14")("long")
    copy_over(backup, long_run(lab, lab.path / "later", epochs=8, seed=2))
    slowlight("verify", backup.path)
    slowlight("run", backup.path / "experiment.yaml", "--set", "stop=1ms", "-o", lab.path / "again")


def test_such_a_backup_gets_the_later_runs_record_back(lab, joins):
    state = "--state", lab.path / "state"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SLOWLIGHT_TEST_JOINS", "500")  # so that its first manifest has a file of its own
        backup = long_run(lab, lab.path / "backup", *state, epochs=2)
    later = long_run(lab, lab.path / "later", *state, seed=2)
    copy_over(backup, later)
    record = (later.path / "committed/run").read_bytes()
    shutil.rmtree(later.path)
    flip(backup.path / "committed/run")
    refuse(backup, *state)
    assert (backup.path / "committed/run").read_bytes() == record


def test_a_workers_damaged_file_does_not_hide_its_joined_copy(lab, joins):
    state = "--state", lab.path / "state"
    output = long_run(lab, lab.path / "kept", *state)
    launched, = {path.parent for path in lab.path.glob("state/run-*/run")}
    for kind in "segments", "manifests":
        flip(min(path for path in (launched / kind).glob("0*") if not path.suffix))
    shutil.rmtree(output.path)
    assert "run again" not in refuse(output, *state, "--run", launched.name)
    assert (output.path / "committed/run").exists()


def test_status_of_a_backup_that_held_a_run_of_shorter_epochs(lab):
    backup = long_run(lab, lab.path / "backup", epochs=100)
    copy_over(backup, lab.run(endless(stop="300ms", seed=2, dilation="auto")))
    assert status(backup)["committed_ns"] == 300_000_000


def restored_backup(lab):
    """Of a run on three workers. Returns the one that keeps no manifests, and the two that do."""
    site = Site(lab)
    for name in "abc":
        site.add(name)
    output = site.output = site.start(endless(), 3, "--no-rebalance", alone=True)
    await_epochs(output, 60)
    site.stop()
    for path in output.path.glob("committed/0*"):
        if int(path.name[:6]) >= 2:
            path.unlink()
    for name in "committed/spare-manifests", "summary.json":
        (output.path / name).unlink()
    other, *keepers = sorted("abc", key=lambda name: bool(list(site.disk(name).glob("run-*/manifests/*"))))
    return site, other, keepers


def test_a_worker_with_records_beyond_the_folder_is_not_drained_with_success(lab):
    site, other, _ = restored_backup(lab)
    log = lab.path / f"process{len(lab.processes)}.log"
    site.go_on(other, workers=2)
    while_alive(site.output, lambda: "joined" in log.read_text())
    site.workers[other].terminate()
    assert site.workers[other].wait(PATIENCE_S) == 1


def test_sound_epochs_do_not_give_way_to_a_longer_history_that_lacks_a_part(lab):
    site, _, keepers = restored_backup(lab)
    site.go_on("x", "--join-timeout", "600s")
    await_epochs(site.output, 4)
    for name in keepers:
        site.add(name)
    assert site.hear("to compare|Waiting up to")[0] == "to compare"
    site.stop()
    assert site.output.summary["status"] == "aborted"
    slowlight("verify", site.output.path)
    slowlight("replay", site.output.path, "--host", 0)


def test_a_stop_during_the_wait_for_a_longer_history_leaves_the_results_whole(lab):
    """That history is whole for as far as the folder's own has got, and then lacks a part."""
    site, other, keepers = restored_backup(lab)
    for path in site.disk(other).glob("run-*/segments/00005[0-9]-*"):
        path.unlink()
    site.add("x")
    site.log = lab.path / f"process{len(lab.processes)}.log"
    site.output.process = lab.spawn("resume", site.output.path, "--listen", site.address, "--workers", 1,
                                    "--epoch", "600s", "--join-timeout", "600s", env=WITH_TOKEN)
    while_alive(site.output, lambda: site.output.virtual_ns > 0)
    for name in other, *keepers:
        site.add(name)
    site.hear("Waiting up to")
    assert site.output.summary["status"] == "running"
    site.stop()
    assert site.output.summary["status"] == "aborted"
    slowlight("verify", site.output.path)


def stand_by(site):
    copy = Output(site.lab.path / "copy")
    copy.process = site.lab.spawn("standby", "--join", site.address, "--listen", f"127.0.0.1:{free_port()}",
                                  "-o", copy.path, env=WITH_TOKEN)
    return copy


def test_a_standby_that_lacks_the_record_keeps_its_epochs(lab):
    site = Site(lab)
    head = site.start(endless(), 1, "--failure-timeout", "60s")
    copy = stand_by(site)
    await_epochs(copy, 3)
    (copy.path / "committed/run").unlink()
    before = {path: path.read_bytes() for path in copy.path.glob("committed/00000[0-2]*")}
    head.process.terminate()
    assert copy.process.wait(PATIENCE_S) != 0
    assert before and all(path.read_bytes() == content for path, content in before.items())


def test_a_standby_mends_its_folder_after_a_programs_crash(lab):
    (lab.inputs / "data").write_text("x" * 12345)
    site = Site(lab)
    head = site.start(experiment(program(0, "sh", "-c", "wc -c data; sleep 1; kill -SEGV $$"), dilation=1), 1,
                      alone=True)
    copy = stand_by(site)
    stored = while_alive(copy, lambda: [path for path in copy.path.glob("committed/files/" + "?" * 32)
                                        if path.stat().st_size == 12345])
    stored[0].unlink()
    (lab.inputs / "data").write_text("edited")
    site.add(0)
    assert [each.process.wait(PATIENCE_S) for each in (head, copy)] == [1, 1]
    assert copy.virtual_ns == head.virtual_ns > 0
    slowlight("verify", copy.path)
