"""Folders that the release of model 2 wrote. model_2/make.sh says what each holds."""
import shutil

import pytest

from harness import Output, slowlight
from stored_folders import MODEL, afresh_command, contents, unpack

COMPLETE = ["load", "burst", "endless", "waits", "jobs", "cooled", "lossy"]


@pytest.fixture
def old(lab):
    return unpack(lab, "model_2")


def figures(output):
    tables = {path.name: path.read_bytes() for path in output.path.glob("*.csv*")
              if path.name not in ("files.csv", "partitions.csv")}
    keys = "status", "model", "digest", "packets", "flows", "jobs", "virtual_ns"
    return tables, output.host_files(), [output.summary[key] for key in keys]


@pytest.mark.parametrize("name", COMPLETE + ["load-cut", "lossy-cut", "sweep"])
def test_they_verify_and_report(lab, old, name):
    before = contents(old(name).path)
    slowlight("verify", old(name).path)
    slowlight("report", old(name).path, "-o", lab.path / "report.html", "--figures", lab.path / "figures")
    assert contents(old(name).path) == before


@pytest.mark.parametrize("name", COMPLETE)
def test_they_rebuild_their_own_figures(old, name):
    output = old(name)
    before = figures(output)
    for table in before[0]:
        (output.path / table).unlink()
    shutil.rmtree(output.path / "hosts", ignore_errors=True)
    slowlight("resume", output.path)
    assert figures(output) == before
    slowlight("verify", output.path)


def test_resume_goes_on_where_the_results_are_the_same(lab, old):
    output = old("load-cut")
    assert 0 < output.virtual_ns < old("load").virtual_ns
    slowlight("resume", output.path, "--threads", 1)
    slowlight("verify", output.path)
    again = Output(lab.path / "again")
    slowlight("run", old("load").path / "experiment.yaml", "-o", again.path, "--threads", 1)
    assert output.summary["model"] == again.summary["model"] == MODEL
    assert figures(output)[2] == figures(again)[2]
    assert output.table("flows.csv") == again.table("flows.csv")


def test_a_folder_that_is_rebuilt_under_a_changed_model_can_be_run_afresh(old):
    output = old("lossy-cut")
    for name in "experiment.yaml", "summary.json":
        (output.path / name).unlink()
    command = afresh_command(slowlight("resume", output.path, "--threads", 1, status=2))
    slowlight(*command, "--set", "dilation=auto", "--threads", 1)


def test_resume_under_a_changed_model_splices_nothing(old):
    output = old("lossy-cut")
    before = contents(output.path)
    command = afresh_command(slowlight("resume", output.path, "--threads", 1, status=2))
    assert contents(output.path) == before
    slowlight(*command, "--set", "dilation=auto", "--threads", 1)
