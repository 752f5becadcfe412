"""Folders that the release of model 14 wrote. model_14/make.sh says what each holds."""
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, Output, slowlight
from projects import ONE, needs_root, put, run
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


@pytest.mark.parametrize("name", ["files", "folder"])
def test_a_listing_that_passed_over_names_serves_only_the_same_settings(lab, name):
    stored = unpack(lab, "model_14_listing")(name)
    again = run(stored.path / "experiment.yaml", lab.path / "again")
    assert again.text(0) == stored.text(0) == "shown\n"
    for each in stored, again:
        other = run(each.path / "experiment.yaml", f"{each.path}-other", "--set", "seed=2", status=1)
        assert f"/mnt/{name} is not on this machine" in other.process.stderr
    hiding = run(stored.path / "experiment.yaml", lab.path / "hiding", "--set", f"hide=[../{name}]")
    assert hiding.text(0) == "shown\n"


def test_a_file_that_an_argument_named_can_be_shown_from_its_copy(lab):
    stored = unpack(lab, "model_14_listing")("named")
    hiding = run(stored.path / "experiment.yaml", lab.path / "hiding", "--set", "hide=[../files]",
                 "--set", "show=[../files/shown]")
    assert hiding.text(0) == "shown\n"


def test_one_that_was_whole_serves_any(lab):
    stored = unpack(lab, "model_14_listing")("whole")
    assert run(stored.path / "experiment.yaml", lab.path / "other", "--set", "seed=2").text(0) == "shown\n"


@needs_root
def test_other_settings_get_the_names_that_it_passed_over_from_the_project(lab):
    stored = unpack(lab, "model_14_listing")("files")
    put(lab.path / "mnt", {"files/shown": "", "files/other": ""})
    subprocess.run(["unshare", "-m", "sh", "-c", 'mount --bind mnt /mnt && exec "$@"', "-", SLOWLIGHT, "run",
                    stored.path / "experiment.yaml", "--set", "seed=2", "-o", "other", *map(str, ONE)],
                   cwd=lab.path, check=True, timeout=PATIENCE_S)
    assert Output(lab.path / "other").text(0) == "other\nshown\n"
