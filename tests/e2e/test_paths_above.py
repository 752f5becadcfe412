"""What lies above the experiment's folder is found by programs that take ".." out of a path's text."""
import subprocess

import pytest

from harness import program
from projects import project, put, run

FINDS = """
import os, pathlib, sys
root = pathlib.Path(__file__).resolve().parent.parent
sys.path[:0] = [str(root), str(root / "lib")]
import common, helper
print(common.NAME, helper.NAME, (root / "traces/rate").read_text())
print(*(file.name for file in root.glob("tra*/*")))
print(open(os.path.abspath("../../far/a")).read(), (root / "traces/none").exists(), (root / "none").exists())
"""


def test_a_virtual_environment_beside_the_experiment_is_used(lab):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", lab.path / "venv"], check=True)
    put(next(lab.path.glob("venv/lib/*/site-packages")), {"tuning.py": "print(64)"})
    file = project(lab.path, "", programs=[program(0, "../venv/bin/python", "-c", "import tuning")])
    assert run(file, lab.path / "out").text(0) == "64\n"


def test_shown_files_are_found_as_natively_wherever_the_project_lies(lab):
    outputs = []
    for root in lab.path / "a/project", lab.path / "b/project":
        file = project(root, "/usr/bin/python3 -B finds.py; cd ../traces && cat rate",
                       show=["../traces", "../lib", "../common.py", "../../far"],
                       files={"exp/finds.py": FINDS, "traces/rate": "42", "common.py": "NAME = 'common'",
                              "lib/helper.py": "NAME = 'helper'", "../far/a": "far"})
        outputs.append(run(file, root / "out"))
        assert outputs[-1].text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent, text=True)
    assert outputs[0].summary["identity"] == outputs[1].summary["identity"]


@pytest.mark.parametrize("folder", ["neighbour", "home"])  # the machine has one of the second name
def test_what_is_not_shown_stays_hidden_and_is_named(lab, folder):
    file = project(lab.path, f"ls /; cd ../{folder} && cat a; true", files={f"{folder}/a": "private"})
    output = run(file, lab.path / "out")
    assert not {"private", folder, "exp"} & set(output.text(0).split())
    assert f"{lab.path}/{folder}/a" in output.summary["warnings"][0]
