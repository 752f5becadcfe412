"""Nothing that holds an experiment's settings has more readers than its file."""
import shutil
import subprocess

import pytest

from harness import program, slowlight
from projects import NOBODY, ONE, interrupt, needs_root, project, run

SECRET = "marmalade-otter"
pytestmark = needs_root


def secret_project(root, script, **settings):
    return project(root, script, programs=[program(0, "sh", "job", env={"WORD": SECRET})], **settings)


def holders(folder, group=NOBODY):
    found = subprocess.run(["grep", "-rls", "--exclude=slowlight", SECRET, "."], cwd=folder, text=True,
                           capture_output=True, user=NOBODY, group=group, extra_groups=[])
    return {path.split("/")[1] for path in found.stdout.splitlines()}


EVERYWHERE = {"exp", "out", "again", "sweep", "replay", "report.html", "figures"}


@pytest.mark.parametrize("closed, mode, for_others, for_group", [
    ("exp/e.yaml", 0o644, EVERYWHERE, EVERYWHERE), ("exp/e.yaml", 0o640, set(), EVERYWHERE),
    ("exp/e.yaml", 0o600, set(), set()), ("exp", 0o700, set(), set())])
def test_runs_sweeps_replays_and_reports(shared, closed, mode, for_others, for_group):
    file = secret_project(shared, "echo $WORD")
    (shared / closed).chmod(mode)
    run(file, shared / "out")
    run(shared / "out/experiment.yaml", shared / "again", "--set", f"programs.0.env.WORD={SECRET}2")
    slowlight("sweep", file, "-o", shared / "sweep", *ONE, "--vary", "seed=1,2")
    slowlight("replay", shared / "out", "--host", 0, "-o", shared / "replay", "--threads", 1)
    slowlight("report", shared / "out", shared / "again", "-o", shared / "report.html",
              "--figures", shared / "figures")
    assert (holders(shared), holders(shared, group=0)) == (for_others, for_group)


def test_workers_copies_and_a_folder_that_is_rebuilt_from_them(lab, shared):
    file = secret_project(shared, "sleep 1", dilation=1)
    file.chmod(0o600)
    state = "--state", shared / "state"
    interrupt(lab.spawn("run", file, "-o", shared / "out", *ONE, *state, "--epoch", "20ms"), shared / "out")
    assert holders(shared) == set()
    shutil.rmtree(shared / "out")
    slowlight("resume", shared / "out", *ONE, *state)
    assert SECRET in (shared / "out/experiment.yaml").read_text() and holders(shared) == set()
