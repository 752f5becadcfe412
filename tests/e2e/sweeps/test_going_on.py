"""A complete sweep that is extended or checked after something has happened to it."""
import shutil
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, program, slowlight, wait_until
from projects import ONE, project

FLOWS = {"programs": [program("all", "transport", "{index}", "{flows}"), program(0, "ls")],
         "traffic": {"permutation": {"size": "9kB"}}}


def sweep(file, seeds, status=0):
    return slowlight("sweep", file, "--vary", f"seed={seeds}", "-o", file.parent / "out", *ONE, status=status)


def test_its_own_report_and_figures_change_no_listing(lab):
    file = project(lab.path, "", **FLOWS)
    sweep(file, "1")
    slowlight("report", "out", "--figures", "figures", cwd=file.parent)
    assert "1 are already complete" in sweep(file, "1,2").stderr


def test_an_answer_that_cannot_be_written_is_an_error(lab):
    file = project(lab.path, "")
    sweep(file, "1")
    with open("/dev/full", "w") as full:
        status = subprocess.run([SLOWLIGHT, "status", file.parent / "out/seed=1", "--json"], stdout=full,
                                stderr=subprocess.PIPE, text=True, timeout=PATIENCE_S)
    assert status.returncode == 1 and "No space left" in status.stderr


def test_a_library_that_is_found_by_origin_moves_with_its_project(lab):
    file = project(lab.path / "first", "", programs=[program(0, "../build/main")], files={
        "build/lib/law.c": "int law(void) { return 0; }",
        "build/main.c": "int law(void); int main(void) { return law(); }"})
    subprocess.run("cc -shared -fPIC lib/law.c -o lib/liblaw.so && cc main.c -Llib -llaw -o main "
                   "'-Wl,-rpath,$ORIGIN/lib'", shell=True, cwd=lab.path / "first/build", check=True)
    sweep(file, "1")
    (lab.path / "first").rename(lab.path / "moved")
    assert "1 are already complete" in sweep(lab.path / "moved/exp/e.yaml", "1,2").stderr


def test_a_damaged_run_is_named_and_costs_no_report(lab):
    file = project(lab.path, "", **FLOWS)
    sweep(file, "1")
    table = file.parent / "out/seed=1/flows.csv"
    table.write_bytes(table.read_bytes()[:-7])
    assert "seed=1 is damaged" in sweep(file, "1,2", status=1).stderr
    assert (file.parent / "out/report.html").read_text().count(':"BROKEN"') > 0


@pytest.mark.parametrize("name, old, new", [("summary.json", '"p99": ', '"p99": 9'),
                                            ("flows.csv", "\n1,", "\n")])
def test_a_damaged_run_leaves_the_tables_until_it_is_rebuilt(lab, name, old, new):
    file = project(lab.path, "", **FLOWS)
    out = file.parent / "out"
    sweep(file, "2")
    means_of_one = (out / "means.csv").read_text()
    sweep(file, "1,2")
    damaged = out / "seed=1" / name
    means_of_both = (out / "means.csv").read_text()
    damaged.write_text(damaged.read_text().replace(old, new))
    sweep(file, "1,2", status=1)
    assert (out / "means.csv").read_text() == means_of_one
    assert "\nseed=1,1,damaged," in (out / "sweep.csv").read_text()
    slowlight("pack", out, "-o", lab.path / "pack", status=2)
    assert "1 are already complete" in sweep(file, "1,2").stderr
    assert (out / "means.csv").read_text() == means_of_both
    slowlight("verify", out)


def test_a_run_that_was_cleared_out_counts_while_its_summary_is_the_same(lab):
    file = project(lab.path, "", **FLOWS)
    sweep(file, "1,2")
    run, means = file.parent / "out/seed=1", file.parent / "out/means.csv"
    before = means.read_text()
    shutil.rmtree(run / "committed")
    (run / "drops.csv.zst").unlink()
    sweep(file, "1,2", status=1)
    assert means.read_text() == before
    (run / "summary.json").write_text((run / "summary.json").read_text().replace('"p99": ', '"p99": 9'))
    sweep(file, "1,2", status=1)
    assert {line.split(",")[2] for line in means.read_text().splitlines()} == {"seeds", "1"}


def test_a_run_that_was_cleared_out_counts_by_any_table_that_was_kept(lab):
    file = project(lab.path, "", **FLOWS)
    out = file.parent / "out"
    sweep(file, "1,2")
    tables = {path: path.read_text() for path in (out / "sweep.csv", out / "means.csv")}
    shutil.rmtree(out / "seed=1/committed")
    (out / "seed=1/drops.csv.zst").unlink()
    sweep(file, "2")
    summary = out / "seed=1/summary.json"
    sound = summary.read_text()
    summary.write_text(sound.replace('"p99": ', '"p99": 9'))
    for _ in range(2):
        sweep(file, "1,2", status=1)
        assert "\nseed=1,1,damaged," in (out / "sweep.csv").read_text()
    summary.write_text(sound)
    sweep(file, "1,2", status=1)
    assert {path: path.read_text() for path in tables} == tables


@pytest.mark.parametrize("name", ["sweep.csv", "means.csv"])
def test_verify_compares_its_tables_with_its_runs(lab, name):
    file = project(lab.path, "", **FLOWS)
    sweep(file, "1,2")
    slowlight("verify", file.parent / "out")
    table = file.parent / "out" / name
    table.write_text(table.read_text().replace(",1.", ",7."))
    assert name in slowlight("verify", file.parent / "out", status=1).stdout


def test_a_projects_virtual_environment_can_be_packed(lab):
    file = project(lab.path, "", programs=[program(0, "./venv/bin/python", "-c", "pass")])
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", file.parent / "venv"], check=True)
    sweep(file, "1")
    packed = subprocess.run([SLOWLIGHT, "pack", file.parent / "out", "-o", lab.path / "packed"],
                            capture_output=True, text=True, timeout=PATIENCE_S)
    assert packed.returncode == 0, packed.stderr


@pytest.mark.parametrize("lost, is_moved", [("input", False), ("record", False), ("input", True)])
def test_resume_mends_a_run_from_the_copies_that_its_sweep_kept(lab, lost, is_moved):
    file = project(lab.path, "wc -c data; sleep 9000", files={"exp/data": "x" * 12345})
    out, pace = lab.path / "out", (*ONE, "--epoch", "30ms")
    command, run = ("sweep", file, "--vary", "seed=1", "-o", out), out / "seed=1"

    def go_on(*words):
        before = len(list(run.glob("committed/*.manifest")))
        process = lab.spawn(*words, *pace)
        wait_until(lambda: process.poll() or len(list(run.glob("committed/*.manifest"))) > before + 3)
        process.terminate()
        assert process.wait(PATIENCE_S) == 1

    go_on(*command, "--set", "dilation=1", "--set", "stop=9000s")
    stored, = (path for path in run.glob("committed/files/" + "?" * 32) if path.stat().st_size == 12345)
    (stored if lost == "input" else run / "committed/run").unlink()
    (file.parent / "data").write_text("edited")
    if is_moved:
        run = run.rename(lab.path / "moved")
        slowlight(*command, "--set", "stop=1ms", *ONE)
    go_on("resume", run, *(("--state", out / ".state") if is_moved else ()))
    slowlight("verify", run)
