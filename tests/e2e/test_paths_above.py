"""What lies above the experiment's folder is found by programs that take ".." out of a path's text."""
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, Output, program
from projects import ONE, attempt, needs_root, project, put, run

FINDS = """
import os, pathlib, sys
root = pathlib.Path(__file__).resolve().parent.parent
sys.path[:0] = [str(root), str(root / "src")]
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
                       show=["../traces", "../src", "../common.py", "../../far"],
                       files={"exp/finds.py": FINDS, "traces/rate": "42", "common.py": "NAME = 'common'",
                              "src/helper.py": "NAME = 'helper'", "../far/a": "far"})
        outputs.append(run(file, root / "out"))
        assert outputs[-1].text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent, text=True)
    assert outputs[0].summary["identity"] == outputs[1].summary["identity"]


@pytest.mark.parametrize("folder", ["neighbour", "home"])  # the machine has one of the second name
def test_what_is_not_shown_stays_hidden_and_is_named(lab, folder):
    file = project(lab.path, f"ls /; cd ../{folder} && cat a; true", files={f"{folder}/a": "private"})
    output = run(file, lab.path / "out")
    assert not {"private", folder, "exp"} & set(output.text(0).split())
    assert f"{lab.path}/{folder}" in output.summary["warnings"][0]


def test_a_neighbour_is_seen_as_what_it_is(lab):
    file = project(lab.path, 'cd ..; find traces "$PWD/traces/" -type f | wc -l; tar c traces | tar t; '
                             'stat -c %F traces rate; cat traces/../exp/job | wc -c',
                   show=["../traces", "../rate"], files={"traces/deep/a": "a", "rate": "1"})
    assert run(file, lab.path / "out").text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent,
                                                                          text=True)


def test_a_shown_link_further_up_is_followed(lab):
    file = project(lab.path / "top/project", "cd ../../traces && cat a", show=["../../traces"])
    put(lab.path, {"disk/a": "a"})
    (lab.path / "top/traces").symlink_to(lab.path / "disk")
    assert run(file, lab.path / "out").text(0) == "a"


def test_a_shown_bin_is_no_part_of_the_systems(lab):
    file = project(lab.path, "PATH=$PATH:$PWD/build; server", show=[".."],
                   files={f"{at}/server": f"#!/bin/sh\necho {at}" for at in ["bin", "exp/build"]})
    for server in lab.path.rglob("server"):
        server.chmod(0o755)
    assert run(file, lab.path / "out").text(0) == "exp/build\n"


@pytest.mark.parametrize("script, show", [("cd ../../traces; cat a", ["../traces", "../../traces"]),
                                          ("cd ../../traces; cat a", ["../traces"]),
                                          ("cd ../home; cat a", ["../home"]),
                                          ("cd ../home; ls", ["../home"])])
def test_a_path_with_two_meanings_stops_the_run(lab, script, show):
    file = project(lab.path / "project", script, show=show,
                   files={"traces/a": "near", "../traces/a": "far", "home/a": "mine"})
    done = attempt("run", file, "-o", lab.path / "out", *ONE)
    assert done.returncode != 0 and f"may mean {lab.path}/project/" in done.stderr and "cd -P" in done.stderr


@needs_root
def test_a_project_at_the_top_may_hold_its_namesake(lab):
    project(lab.path / "project", "ls ..; test -e ../a || cat ../mnt/a", show=["../mnt"],
            files={"mnt/a": "1"})
    script = f"mount --bind project /mnt && {SLOWLIGHT} run /mnt/exp/e.yaml -o out --threads 1"
    subprocess.run(["unshare", "-m", "sh", "-c", script], cwd=lab.path, check=True, timeout=PATIENCE_S)
    assert Output(lab.path / "out").text(0).split() == ["exp", "mnt", "1"]


def test_a_probe_finds_nothing_that_is_not_shown(lab):
    file = project(lab.path / "project", "test -e /traces || test -L /traces || echo none",
                   files={"traces/a": "", "../traces/a": ""})
    assert run(file, lab.path / "out").text(0) == "none\n"


@pytest.mark.parametrize("script", ["cd ../lib; cat a", "cd ../lib; ls"])
def test_a_miss_in_a_neighbour_with_a_system_folders_name_is_named(lab, script):
    file = project(lab.path, f"{script}; true", files={"lib/a": ""})
    assert f"{lab.path}/lib" in run(file, lab.path / "out").summary["warnings"][0]


def test_a_miss_further_up_is_named_and_show_mends_the_stored_run(lab):
    file = project(lab.path / "project", "cd ../../far && cat a; true", files={"../far/a": "a"})
    first = run(file, lab.path / "first")
    assert f"{lab.path}/far" in first.summary["warnings"][0]
    again = run(first.path / "experiment.yaml", lab.path / "out", "--set", f"show=[{lab.path}/far]")
    assert again.text(0) == "a"


def test_a_sweep_is_refused_once_a_path_may_mean_another_place(lab):
    file = project(lab.path / "top/project", "cd ../../traces; cat a", show=["../.."],
                   files={"../traces/a": "a"})
    sweep = ["sweep", file, "-o", lab.path / "s", *ONE, "--vary"]
    assert attempt(*sweep, "seed=1").returncode == 0
    put(lab.path, {"top/project/traces/a": "b"})
    assert "may mean" in attempt(*sweep, "seed=1,2").stderr and not (lab.path / "s/seed=2").exists()
