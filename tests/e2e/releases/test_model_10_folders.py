"""Folders that the release of model 10 wrote. model_10/make.sh says what each holds."""
import json

import pytest

from harness import slowlight
from stored_folders import MODEL, assert_readable, assert_rebuilt, contents, played, unpack


@pytest.fixture
def old(lab):
    return unpack(lab, "model_10")


@pytest.mark.parametrize("name", ["sweep", "stopped"])
def test_they_verify_and_report(lab, old, name):
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", ["sprayed", "private", "learnt", "faulty", "sweep/seed=1"])
def test_they_rebuild_their_own_figures_and_identity(lab, old, name):
    assert_rebuilt(old(name))
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", ["jobs", "step", "trace", "spread"])
def test_those_of_bundled_players_lack_nothing_but_their_player(lab, old, name):
    slowlight("report", old(name).path, "-o", lab.path / "report.html")
    assert_rebuilt(old(name), status=1)
    findings = slowlight("verify", old(name).path, status=1).stdout.splitlines()
    [broken] = [line for line in findings if "BROKEN" in line]
    assert "committed/files" in broken and len(findings) > 5


def test_a_model_that_no_release_had_is_refused(old):
    output = old("sprayed")
    (output.path / "summary.json").write_text(json.dumps({**output.summary, "model": 9}))
    assert "model 9" in slowlight("verify", output.path, status=2).stderr


def test_a_stopped_one_goes_on_under_todays_model(old):
    slowlight("resume", old("stopped").path, "--threads", 1)
    slowlight("verify", old("stopped").path)
    assert old("stopped").summary["model"] == MODEL
    assert played(old("stopped")) == played(old("sweep/seed=1"))


def test_a_sweep_gets_no_runs_of_todays_model(lab, old):
    sweep = old("sweep").path
    before = contents(sweep / "seed=1"), (sweep / "sweep.csv").read_bytes()
    (lab.inputs / "e.yaml").write_text("topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\n"
                                       "programs: [{run: [/bin/true]}]\n")
    refusal = slowlight("sweep", lab.inputs / "e.yaml", "--vary", "seed=1,2,3", "-o", sweep, status=2)
    assert "model 10" in refusal.stderr
    assert (contents(sweep / "seed=1"), (sweep / "sweep.csv").read_bytes()) == before
