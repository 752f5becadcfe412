import os
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from harness import ROOT, SLOWLIGHT, Lab


def pytest_xdist_setupnodes(specs):
    """Tests that run side by side each get a loopback of their own, so they share no ports or packets."""
    for spec in specs:
        spec.python = shlex.join([str(ROOT / "tools" / "isolated"), sys.executable])


def pytest_collection_modifyitems(items):
    """pytest-xdist deals ever shorter runs of tests, so slow ones go last, or one process has them all."""
    items.sort(key=lambda item: item.path.parent.name == "recovery")


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    lab.close()


@pytest.fixture
def every_round(monkeypatch):
    """No round of a polling loop is skipped."""
    monkeypatch.setenv("SLOWLIGHT_TEST_WITHOUT", "skipping")


@pytest.fixture
def shared():
    """A folder in which every user may write, with a copy of the program."""
    umask = os.umask(0o022)
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o1777)
        shutil.copy(SLOWLIGHT, name)
        yield Path(name)
    os.umask(umask)
