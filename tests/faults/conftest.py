import functools
import signal
import threading

import pytest

from stage import Stage, undisturbed


@pytest.fixture(scope="session")
def expected_with(tmp_path_factory):
    """The results of one worker without faults, for any settings."""
    return functools.cache(lambda *settings: undisturbed(tmp_path_factory.mktemp("calm") / "out", *settings))


@pytest.fixture
def expected(expected_with):
    return expected_with()


@pytest.fixture
def stage(tmp_path):
    if threading.current_thread() is threading.main_thread():  # which pytest-xdist does not ensure
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # or a frozen disk would stay so
    stage = Stage(tmp_path, networked=True)
    yield stage
    stage.close()
