"""Folders that the release of model 5 wrote. model_5/make.sh says what each holds."""
import json
import shutil

import pytest

from harness import Output, slowlight
from stored_folders import MODEL, assert_readable, assert_rebuilt, played, unpack

COMPLETE = ["load", "unit", "burst", "endless", "waits", "jobs", "lossy", "tcp", "stubborn"]


@pytest.fixture
def old(lab):
    return unpack(lab, "model_5")


@pytest.mark.parametrize("name", COMPLETE + ["load-cut", "unit-cut", "failed", "sweep"])
def test_they_verify_and_report(lab, old, name):
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", COMPLETE)
def test_they_rebuild_their_own_figures_and_identity(old, name):
    output = old(name)
    assert_rebuilt(output)
    slowlight("verify", output.path)


@pytest.mark.parametrize("release", ["model_2", "model_5"])
@pytest.mark.parametrize("key", ["offered_load", "carried_load"])
def test_their_loads_are_still_checked(lab, release, key):
    output = unpack(lab, release)("load")
    summary = output.summary
    summary["flows"][key] *= 1.01
    (output.path / "summary.json").write_text(json.dumps(summary))
    assert key in slowlight("verify", output.path, status=1).stdout


def test_one_that_lost_its_ledger_is_known_by_its_identity_and_goes_on(lab, old):
    output = old("load-cut")
    shutil.move(output.path / ".state", lab.path / "state")
    shutil.rmtree(output.path / "committed")
    slowlight("resume", output.path, "--state", lab.path / "state", "--threads", 1)
    slowlight("verify", output.path)
    assert output.summary["model"] == MODEL
    assert played(output) == played(old("load"))


def test_a_size_file_is_not_read_again(lab, old):
    """Its comment names a unit, which the experiment does not."""
    again = Output(lab.path / "again")
    slowlight("run", old("unit").path / "experiment.yaml", "-o", again.path, "--threads", 1)
    slowlight("resume", old("unit-cut").path, "--threads", 1)
    assert played(again) == played(old("unit-cut")) == played(old("unit"))


def test_one_runs_again_with_another_setting_and_the_same_sizes(lab, old):
    again = Output(lab.path / "again")
    slowlight("run", old("unit").path / "experiment.yaml", "-o", again.path, "--threads", 1,
              "--set", "stop=6ms")
    assert played(again) == played(old("unit"))


def test_one_that_was_run_afresh_repeats_itself_with_a_setting_that_changes_nothing(lab, old):
    afresh, again = Output(lab.path / "afresh"), Output(lab.path / "again")
    slowlight("run", old("unit").path / "experiment.yaml", "-o", afresh.path, "--threads", 1)
    slowlight("run", afresh.path / "experiment.yaml", "-o", again.path, "--threads", 1,
              "--set", f"seed={json.loads((afresh.path / 'identity.json').read_text())['seed']}")
    assert again.summary["identity"] == afresh.summary["identity"]


def test_a_host_is_replayed(old):
    done = slowlight("replay", old("load").path, "--host", 0, "--threads", 1)
    assert "sends are as recorded" in done.stderr
