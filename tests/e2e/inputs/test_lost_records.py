"""A folder that has lost a file of its record fails `verify`, and never runs again on today's files."""
import shutil

import pytest

from harness import program, slowlight
from projects import attempt, project, run

FLOWS = "src,dst,bytes,start_ns,class\n0,1,90000,100000,{}\n1,0,1000,100000,{}\n"


def with_flows(lab, mode):
    file = project(lab.path, "cat data", traffic={"file": "flows.csv"},
                   files={"exp/flows.csv": FLOWS.format("bulk", "urgent"), "exp/data": "1"},
                   programs=[program("all", "transport", "{index}", "{flows}"), program(0, "sh", "job")])
    (file.parent / "flows.csv").chmod(mode)
    return run(file, lab.path / "out")


@pytest.mark.parametrize("mode", [0o600, 0o644])
def test_verify_misses_any_stored_file(lab, mode):
    output = with_flows(lab, mode)
    stored = [file for file in output.path.glob("committed/*") if file.is_file() and file.stat().st_size]
    unmissed = set()
    for file in stored:
        file.rename(lab.path / "aside")
        if attempt("verify", output.path).returncode != 1:
            unmissed.add(file.name)
        (lab.path / "aside").rename(file)
    assert unmissed == {"spare-manifests"}  # which only repeats the others
    assert output.path / "committed/answers" in stored
    slowlight("verify", output.path)


def test_resume_puts_back_texts_that_the_record_has_too(lab):
    output = with_flows(lab, 0o644)
    (output.path / "committed/answers").unlink()
    slowlight("resume", output.path)
    slowlight("verify", output.path)


def test_todays_classes_do_not_pass_for_the_lost_ones(lab):
    copy = shutil.copytree(with_flows(lab, 0o600).path, lab.path / "copy")
    (copy / "committed/answers").unlink()
    (lab.path / "exp/flows.csv").write_text(FLOWS.format("urgent", "bulk"))
    refusal = run(copy / "experiment.yaml", lab.path / "again", "--set", "seed=1", status=2).process
    assert "exp/flows.csv may have changed" in refusal.stderr
