"""A standby goes on from its notes, and finds the damage in its folder afterwards."""
import signal

import pytest

from test_standby import assert_finishes, manifests, start


@pytest.mark.parametrize("pattern, place", [("*.segments", -1), ("*.manifest", 1)])
def test_a_standby_takes_over_with_a_damaged_epoch_and_mends_it(stage, expected, pattern, place):
    start(stage, 3)
    stage.signal(signal.SIGSTOP, "head", "standby")
    committed = sorted(name.split(".")[0] for name in manifests(stage.disk("standby")))
    [damaged] = stage.disk("standby").glob(f"committed/{committed[place]}{pattern}")
    damaged.write_bytes(damaged.read_bytes()[:-1])
    stage.kill("head")
    stage.signal(signal.SIGCONT, "standby")
    assert_finishes(stage, expected)
