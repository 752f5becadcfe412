"""Folders that the release of model 14 wrote. model_14/make.sh says what each holds."""
import pytest

from harness import slowlight
from stored_folders import MODEL, afresh_command, assert_readable, assert_rebuilt, contents, played, unpack


@pytest.fixture
def old(lab):
    return unpack(lab, "model_14")


@pytest.mark.parametrize("name", ["sweep", "stopped", "long_stopped"])
def test_they_verify_and_report(lab, old, name):
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", ["sprayed", "private", "faulty", "long", "sweep/seed=1"])
def test_they_rebuild_their_own_figures_and_identity(lab, old, name):
    assert_rebuilt(old(name))
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", ["jobs", "step", "lossy", "trace", "spread"])
def test_those_of_bundled_players_lack_nothing_but_their_player(lab, old, name):
    slowlight("report", old(name).path, "-o", lab.path / "report.html")
    assert_rebuilt(old(name), status=1)
    findings = slowlight("verify", old(name).path, status=1).stdout.splitlines()
    [broken] = [line for line in findings if "BROKEN" in line]
    assert "committed/files" in broken and len(findings) > 5


def go_on(output):
    slowlight("resume", output.path, "--threads", 1)
    slowlight("verify", output.path)
    assert output.summary["model"] == MODEL
    return output


def test_a_stopped_one_goes_on_under_todays_model(old):
    assert played(go_on(old("stopped"))) == played(old("sweep/seed=1"))


def test_so_does_one_with_joined_epochs(old):
    assert go_on(old("long_stopped")).text(0) == old("long").text(0)


def test_a_stopped_one_with_that_releases_player_is_left_as_it_is(old):
    output = old("stopped_player")
    before = contents(output.path)
    refusal = slowlight("resume", output.path, "--threads", 1, status=2)
    assert "`minimal`" in refusal.stderr and afresh_command(refusal) and contents(output.path) == before


def test_todays_release_has_a_version_of_its_own(old):
    assert slowlight("--version").stdout.strip() not in (old("long").path / "experiment.yaml").read_text()


def test_a_job_does_not_take_a_complete_one_for_todays(old):
    output = old("sprayed").path
    refused = slowlight("run", output / "experiment.yaml", "-o", output, "--or-resume", status=2)
    assert "run by model 14" in refused.stderr
