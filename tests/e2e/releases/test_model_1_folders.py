"""Folders that the release of model 1 wrote. model_1/make.sh says what each holds."""
import shutil

import pytest

from harness import Output, slowlight
from stored_folders import MODEL, afresh_command, contents, unpack

COMPLETE = ["chat", "parent", "patterns", "listed"]
CUT = ["chat-cut", "parent-cut", "listed-cut"]


@pytest.fixture
def old(lab):
    return unpack(lab, "model_1")


def columns(rows, names):
    return [[row[name] for name in names] for row in rows]


@pytest.mark.parametrize("name", COMPLETE + CUT)
def test_they_verify_and_report(lab, old, name):
    before = contents(old(name).path)
    slowlight("verify", old(name).path)
    slowlight("report", old(name).path, "-o", lab.path / "report.html", "--figures", lab.path / "figures")
    assert contents(old(name).path) == before


@pytest.mark.parametrize("name", COMPLETE)
def test_they_rebuild_their_tables(lab, old, name):
    output, original = old(name), Output(shutil.copytree(old(name).path, lab.path / "original"))
    tables = [path.name for path in output.path.glob("*.csv*") if path.name not in ("files.csv",
                                                                                    "partitions.csv")]
    for table in tables:
        (output.path / table).unlink()
    shutil.rmtree(output.path / "hosts")
    slowlight("resume", output.path)
    slowlight("verify", output.path)
    assert output.summary["model"] == 1 and output.summary["status"] == "complete"
    for key in "digest", "packets", "virtual_ns", "wall_s":
        assert output.summary[key] == original.summary[key]
    assert output.host_files() == original.host_files()
    assert (output.path / "experiment.yaml").read_text() == (original.path / "experiment.yaml").read_text()
    for table in tables:
        rows = original.table(table)
        assert bool(output.table(table)) == bool(rows), table
        if rows:
            assert columns(output.table(table), rows[0]) == columns(rows, rows[0]), table
    for key, figure in (original.summary["flows"] or {}).items():
        rebuilt = output.summary["flows"][key]
        if key == "slowdown":
            assert all("outlived" not in row for row in rebuilt), "that model had no such figure"
            rebuilt = [{name: row[name] for name in figure[0]} for row in rebuilt]
        assert rebuilt == figure, key


def test_a_lost_one_is_rebuilt_from_that_releases_copies(lab, old):
    output = old("chat-cut")
    epochs = len(output.table("epochs.csv"))
    shutil.move(output.path / ".state", lab.path / "state")
    for file in output.path.glob("committed/0*"):
        file.unlink()
    assert f"took {epochs} epochs" in slowlight("resume", output.path, "--state", lab.path / "state").stderr
    slowlight("verify", output.path)


@pytest.mark.parametrize("workers", [1, 2])
def test_resume_goes_on_where_the_results_are_the_same(old, workers):
    output = old("chat-cut")
    assert 0 < output.virtual_ns < old("chat").virtual_ns
    done = slowlight("resume", output.path, "--local", workers, "--threads", 1)
    assert "restoring time zero" in done.stderr, "its checkpoints are another model's"
    assert (output.digest, output.host_files()) == (old("chat").digest, old("chat").host_files())
    assert output.summary["model"] == MODEL
    slowlight("verify", output.path)
    slowlight("resume", output.path)
    assert (output.summary["model"], output.digest) == (MODEL, old("chat").digest)


def test_resume_under_a_changed_model_splices_nothing_and_says_how_to_run_afresh(old):
    output = old("parent-cut")
    before = contents(output.path)
    command = afresh_command(slowlight("resume", output.path, "--threads", 1, status=2))
    assert contents(output.path) == before
    slowlight(*command, "--threads", 1)
    fresh = Output(output.path.with_name("parent-cut-afresh"))
    assert fresh.summary["model"] == MODEL and fresh.text(0) != old("parent").text(0)
    assert fresh.text(0).splitlines()[-1] == old("parent").text(0).splitlines()[-1], "its uptime is 0"
    assert "uptime: 0s" in (fresh.path / "experiment.yaml").read_text()


def test_a_damaged_epoch_is_not_mended_by_another_model(old):
    output = old("parent")
    last = max(output.path.glob("committed/*.segments"))
    last.write_bytes(last.read_bytes()[:-1])
    before = contents(output.path)
    afresh_command(slowlight("resume", output.path, "--threads", 1, status=2))
    assert contents(output.path) == before


def test_they_run_again_with_that_releases_defaults(lab, old):
    slowlight("run", old("chat").path / "experiment.yaml", "-o", lab.path / "again", "--threads", 1)
    assert Output(lab.path / "again").digest == old("chat").digest
    slowlight("run", old("parent").path / "experiment.yaml", "-o", lab.path / "varied", "--threads", 1,
              "--set", "vars.mode=chat")
    assert Output(lab.path / "varied").digest == old("chat").digest


def test_one_runs_again_though_its_flow_file_is_gone_and_would_now_be_refused(lab, old):
    slowlight("run", old("listed").path / "experiment.yaml", "-o", lab.path / "again", "--threads", 1)
    again = Output(lab.path / "again")
    written = {name for name, data in again.host_files().items() if data}  # that model left empty files out
    assert written == old("listed").host_files().keys()
    assert again.summary["flows"]["finished"] == again.summary["flows"]["total"] == 2


@pytest.mark.parametrize("name, until", [("chat", "1s"), ("chat", "500us"), ("chat-cut", "1s")])
def test_replay_goes_on_where_the_results_are_the_same(old, name, until):
    done = slowlight("replay", old(name).path, "--host", 1, "--until", until, "--threads", 1)
    assert "sends are as recorded" in done.stderr
    assert old("chat").text(1).splitlines()[0] in done.stdout


@pytest.mark.parametrize("name", ["parent", "parent-cut"])
def test_replay_says_that_the_model_has_changed(old, name):
    before = contents(old(name).path)
    command = afresh_command(slowlight("replay", old(name).path, "--host", 1, "--threads", 1, status=2))
    assert command[1] == str(old(name).path / "experiment.yaml")
    assert contents(old(name).path) == before
