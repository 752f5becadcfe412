"""The manual's known issues. Each script exits with 1 while its bug shows, and with 2 if its set-up fails."""
import subprocess
from pathlib import Path

import pytest

from stage import SLOWLIGHT

ROOT = Path(__file__).resolve().parents[2]
SCRIPTS = sorted(Path(__file__).with_name("known_bugs").glob("*.sh"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_a_known_bug(script):
    assert f"`{script.stem}`" in (ROOT / "docs/known-issues.md").read_text()
    done = subprocess.run([ROOT / "tools/isolated", "bash", script, SLOWLIGHT], stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=600)
    if done.returncode == 1:
        pytest.xfail(done.stdout[-300:])
    assert done.returncode == 0, done.stdout + done.stderr
