"""What is made from a private file is private: guests see its mode, and their output keeps theirs."""
import random
import subprocess

import pytest

from harness import slowlight
from projects import OFTEN, project, run

INPUTS = {"a": 0o600, "b": 0o644, "c": 0o640, "d": 0o700, "closed/a": 0o644, "open/a": 0o600}
STEPS = ["echo {n} >>{f}", "echo {n} >{f}", "cp {f} {g}", "mv {f} {g}", "rm {f}", "chmod 600 {f}",
         "chmod 755 {f}", "(umask 077; echo {n} >{f})", "mkdir -m 700 new", "chmod 750 open",
         "chmod 755 closed", "sed -i s/1/2/ {f}", "stat -c %a {f} closed", "sleep 0.03", "sleep 0.03"]


def modes(folder):
    return {str(path.relative_to(folder)): path.stat().st_mode & 0o777 for path in folder.rglob("*")}


def with_inputs(lab, script):
    file = project(lab.path, script, files={f"exp/{name}": "secret" for name in INPUTS})
    for name, mode in {**INPUTS, "closed": 0o700}.items():
        (file.parent / name).chmod(mode)
    return file


@pytest.mark.parametrize("seed", range(6))
def test_modes_equal_native_ones(lab, seed):
    draw, names = random.Random(seed), [*INPUTS, "e", "new/a", "closed/b"]
    steps = [draw.choice(STEPS).format(n=count, f=draw.choice(names), g=draw.choice(names))
             for count in range(70)]
    file = with_inputs(lab, "\n".join(["exec 2>/dev/null; umask 022", *steps, "true"]))
    output = run(file, lab.path / "out", *(OFTEN + ("--set", "dilation=1") if seed % 2 else ()))
    assert output.text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent, text=True)
    kept, native = modes(output.path / "hosts/h0"), modes(file.parent)
    kept.pop("stdout", None)
    assert kept == {name: native[name] for name in kept} and len(set(kept.values())) > 1
    (output.path / "summary.json").unlink()
    slowlight("resume", output.path)
    assert modes(output.path / "hosts/h0").items() >= kept.items()


@pytest.mark.parametrize("name", ["a", "closed/a"])
def test_the_epochs_that_hold_private_bytes_are_private(lab, name):
    file = with_inputs(lab, f"echo >>{name}; sleep 0.1; echo >>b; sleep 0.1; echo >>{name}")
    output = run(file, lab.path / "out", *OFTEN, "--set", "dilation=2")
    segments = sorted(output.path.glob("committed/*.segments"))
    assert [each for each in segments if not each.stat().st_mode & 0o044] == [segments[0], segments[-1]]
    assert len(segments) > 2
    slowlight("verify", output.path)


def test_a_mode_that_guests_see_is_in_the_identity(lab):
    file = with_inputs(lab, "cat a")
    private = run(file, lab.path / "private").summary["identity"]
    (file.parent / "a").chmod(0o644)
    assert run(file, lab.path / "open").summary["identity"] != private
