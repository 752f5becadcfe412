"""The bugs in the README's known issues.

Each script exits with 1 while its bug shows, with 0 if it does not, and with 2 if its set-up fails.
With CONTROL=1, those in the areas' folders leave their triggers out.
"""
import os
import re
import subprocess
from pathlib import Path

import pytest

from stage import HEEDING, SLOWLIGHT

ROOT = Path(__file__).resolve().parents[2]
FOLDER = Path(__file__).with_name("known_bugs")
SCRIPTS = {script.stem: script for script in sorted(FOLDER.glob("*-*.sh"))} | {
    script.parent.name: script for script in sorted(FOLDER.glob("*/*/case.sh"))}
# With process ids of its own, a script can signal nothing but what it started.
ISOLATED = ("unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
            'ip link set lo up && "$@"; exit $?', "isolated")
# Each line has a name, and why that script runs only with SLOWLIGHT_ALL_BUGS=1.
ON_DEMAND = dict(line.split(": ", 1) for line in (FOLDER / "on-demand.txt").read_text().splitlines())
# Many must strike a real run at the right moment, which a crowded machine can miss.
SET_UP_TRIES = 3


def test_the_readme_lists_each_script():
    listed = re.findall(r"^\| `([a-z0-9-]+)` \|", (ROOT / "README.md").read_text(), re.M)
    assert set(ON_DEMAND) <= set(SCRIPTS) <= set(listed)


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_known_bug(name):
    if name in ON_DEMAND and not os.environ.get("SLOWLIGHT_ALL_BUGS"):
        pytest.xfail(f"not run: {ON_DEMAND[name]}")
    for _ in range(SET_UP_TRIES):
        done = subprocess.run([*HEEDING, *ISOLATED, "bash", SCRIPTS[name], SLOWLIGHT], timeout=600,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")
        if done.returncode != 2:
            break
    if done.returncode == 1:
        pytest.xfail(done.stdout[-300:])
    assert done.returncode == 0, done.stdout + done.stderr
