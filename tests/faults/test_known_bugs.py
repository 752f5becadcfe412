"""The bugs in docs/known-issues.md.

Each script exits with 1 while its bug shows, and with 2 if its set-up fails.
With CONTROL=1, those in the areas' folders leave their triggers out.
"""
import re
import subprocess
from pathlib import Path

import pytest

from stage import HEEDING, SLOWLIGHT

ROOT = Path(__file__).resolve().parents[2]
FOLDER = Path(__file__).with_name("known_bugs")
# Many of these must strike a real run at the right moment, which a crowded machine can miss.
OF_THE_AREAS = {script.parent.name: script for script in sorted(FOLDER.glob("*/*/case.sh"))}
SCRIPTS = {script.stem: script for script in sorted(FOLDER.glob("*-*.sh"))} | OF_THE_AREAS
# With process ids of its own, a script can signal nothing but what it started.
ISOLATED = ("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
            'ip link set lo up && "$@"; exit $?', "isolated")


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_known_bug(name):
    assert re.search(rf"^\| `{name}` \|", (ROOT / "docs/known-issues.md").read_text(), re.M)
    done = subprocess.run([*HEEDING, *ISOLATED, "bash", SCRIPTS[name], SLOWLIGHT], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, errors="replace", timeout=600)
    if done.returncode == 1:
        pytest.xfail(done.stdout[-300:])
    if done.returncode == 2 and name in OF_THE_AREAS:
        pytest.skip(f"the fault could not be set up: {done.stdout[-300:]}")
    assert done.returncode == 0, done.stdout + done.stderr
