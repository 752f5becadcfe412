import ctypes
import functools
import os
import signal
import subprocess
import threading

import pytest

from stage import Stage, undisturbed

CLONE_NEWNS = 0x20000


@pytest.fixture(scope="session", autouse=True)
def own_mounts():
    """A test that makes a mount namespace would otherwise hold the disks of those that run beside it."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "these tests need root"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@pytest.fixture(scope="session")
def expected_with(tmp_path_factory):
    """The results of one worker without faults, for any settings."""
    return functools.cache(lambda *settings: undisturbed(tmp_path_factory.mktemp("calm") / "out", *settings))


@pytest.fixture
def expected(expected_with):
    return expected_with()


@pytest.fixture
def stage(tmp_path, monkeypatch):
    """Its runs have their epochs joined, as long ones do."""
    monkeypatch.setenv("SLOWLIGHT_TEST_JOINS", os.environ.get("SLOWLIGHT_TEST_JOINS", "3"))
    if threading.current_thread() is threading.main_thread():  # which pytest-xdist does not ensure
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # or a frozen disk would stay so
    stage = Stage(tmp_path, networked=True)
    yield stage
    stage.close()
