"""Folders that the release of model 7 wrote. model_7/make.sh says what each holds."""
import pytest

from harness import Output, slowlight
from projects import attempt, rows
from stored_folders import afresh_command, assert_readable, assert_rebuilt, contents, played, unpack


@pytest.fixture
def old(lab):
    return unpack(lab, "model_7")


@pytest.mark.parametrize("name", ["sweep", "stopped", "standby"])
def test_they_verify_and_report(lab, old, name):
    assert_readable(lab, old(name))


@pytest.mark.parametrize("name", ["left", "sweep/seed=1"])
def test_they_rebuild_their_own_figures_and_identity(old, name):
    assert_rebuilt(old(name))


@pytest.mark.parametrize("name", ["apart", "replies"])
def test_they_keep_the_loads_that_later_models_count_otherwise(lab, name):
    output = unpack(lab, "model_7_loads")(name)
    assert_readable(lab, output)
    assert_rebuilt(output)


@pytest.mark.parametrize("name", ["jobs", "step"])
def test_those_with_rdma_lack_nothing_but_their_player(lab, old, name):
    slowlight("report", old(name).path, "-o", lab.path / "report.html")
    assert_rebuilt(old(name), status=1)
    findings = slowlight("verify", old(name).path, status=1).stdout.splitlines()
    [broken] = [line for line in findings if "BROKEN" in line]
    assert "committed/files" in broken and len(findings) > 5


@pytest.mark.parametrize("name", ["stopped", "standby"])
def test_a_stopped_one_goes_on(old, name):
    slowlight("resume", old(name).path, "--threads", 1)
    slowlight("verify", old(name).path)
    assert played(old(name)) == played(old("sweep/seed=1"))


def test_one_whose_trace_is_read_otherwise_today_does_not(lab):
    output = unpack(lab, "model_7_trace")("stopped")
    before = contents(output.path)
    refusal = slowlight("resume", output.path, "--threads", 1, status=2)
    assert "read otherwise" in refusal.stderr and contents(output.path) == before
    slowlight(*afresh_command(refusal), "--set", "dilation=auto", "--threads", 1)


def test_one_that_is_run_afresh_gets_todays_bundled_programs(lab, old):
    done = attempt("sweep", old("sweep").path, "-o", lab.path / "again", "--threads", 1)
    before, after = rows(old("sweep").path), rows(lab.path / "again")
    assert after.keys() == before.keys() and {row["status"] for row in after.values()} == {"complete"}
    changed = [name for name in before if after[name]["digest"] != before[name]["digest"]]
    changed += [name for name in before if before[name]["slowdown_mean"] != after[name]["slowdown_mean"]]
    assert done.returncode == bool(changed) and all(f"{name} differs" in done.stdout for name in changed)
    for name in before:
        assert played(Output(lab.path / "again" / name)) == played(old(f"sweep/{name}"))
    slowlight("pack", lab.path / "again", "-o", lab.path / "pack")  # which refuses another release's
