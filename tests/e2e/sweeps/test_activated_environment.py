"""Sweeps and packs that meet a shell with a virtual environment activated."""
import os
import shutil
import subprocess

import pytest

from harness import program, slowlight
from projects import ONE, attempt, project, put

TIMED = "sleep 0.001; date +%N"


@pytest.fixture
def activated(lab):
    venv = lab.path / "exp/.venv"
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", venv], check=True)
    return {**os.environ, "VIRTUAL_ENV": str(venv), "PATH": f"{venv}/bin:{os.environ['PATH']}"}


def sweep(lab, seeds, **options):
    return slowlight("sweep", "exp/e.yaml", "--vary", f"seed={seeds}", "-o", "out", *ONE, cwd=lab.path,
                     **options)


def test_a_sweep_goes_on_without_one_that_it_did_not_use(lab, activated):
    project(lab.path, "echo $PATH")
    sweep(lab, "1", env=activated)
    assert "1 are already complete" in sweep(lab, "2,1").stderr
    assert len({(lab.path / f"out/seed={seed}/hosts/h0/stdout").read_text() for seed in (1, 2)}) == 1


def test_one_that_it_used_is_named(lab, activated):
    project(lab.path, "python3 -c pass")
    sweep(lab, "1", env=activated)
    assert ".venv/bin" in sweep(lab, "1,2", status=2).stderr
    assert ".venv/bin" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


@pytest.mark.parametrize("by_author", [True, False])
def test_a_pack_runs_alike_in_either_shell(lab, activated, by_author):
    project(lab.path, TIMED, host={"cpu": "counted"})
    sweep(lab, "1", env=activated if by_author else None)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    assert not list((lab.path / "pack").rglob("python*"))
    readers = None if by_author else activated
    again = slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path, env=readers)
    assert "1 of 1 runs have the digests" in again.stdout


@pytest.mark.parametrize("env", [{}, {"PATH": "/usr/bin"}])
def test_a_bare_program_is_packed_without_either_shell(lab, activated, env):
    plain = {**os.environ, "PATH": "/usr/bin:/bin"}
    project(lab.path, "", programs=[program(0, "python3", "-c", "import sys; print(sys.prefix)", env=env)])
    sweep(lab, "1", env=activated)
    assert ".venv/bin" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr
    shutil.rmtree(lab.path / "out")
    sweep(lab, "1", env=plain)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    again = slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path, env=activated)
    assert "1 of 1 runs have the digests" in again.stdout


def test_an_earlier_releases_pack_finds_its_bare_program_in_the_shell(lab, activated):
    code = "import sys; print(sys.prefix)"
    project(lab.path, "", programs=[program(0, "python3", "-c", code)])
    sweep(lab, "1", env={**os.environ, "PATH": "/usr/bin:/bin"})
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    file = lab.path / "pack/runs/seed=1/experiment.yaml"
    file.write_text("".join(line for line in file.read_text().splitlines(True) if line[0] != "#"))
    attempt("sweep", "pack", "-o", "again", *ONE, cwd=lab.path, env=activated)
    assert (lab.path / "again/seed=1/hosts/h0/stdout").read_text().endswith("/.venv\n")


def test_one_whose_python_is_given_by_its_path_is_packed_with_the_project(lab, activated):
    code = "import os; os.system('echo $PATH; command -v python3')"
    project(lab.path, "", programs=[program(0, ".venv/bin/python3", "a.py")], files={"exp/a.py": code})
    sweep(lab, "1", env=activated)
    assert (lab.path / "out/seed=1/hosts/h0/stdout").read_text().endswith("/.venv/bin/python3\n")
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    shutil.rmtree(lab.path / "exp")
    assert "1 of 1 runs have" in slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path).stdout


def test_its_compiled_modules_are_trusted(lab, activated):
    packages = next(lab.path.glob("exp/.venv/lib/*/site-packages"))
    put(packages, {"tuning.py": ""})
    subprocess.run(["/usr/bin/python3", "-m", "compileall", "-q", packages], check=True)
    project(lab.path, "", programs=[program(0, "python3", "-c", "import tuning")])
    sweep(lab, "1", env=activated)
    assert not list((lab.path / "out/seed=1/hosts").rglob("*.pyc"))


def test_a_script_in_it_finds_its_folder_from_any_other(lab, activated):
    put(lab.path / "exp/.venv/bin", {"tool": "#!/bin/sh\ncd /tmp; cat $0.conf", "tool.conf": "50"})
    (lab.path / "exp/.venv/bin/tool").chmod(0o755)
    project(lab.path, "", programs=[program(0, "tool")])
    sweep(lab, "1", env=activated)
    assert (lab.path / "out/seed=1/hosts/h0/stdout").read_text() == "50"
