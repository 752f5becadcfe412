"""A standby goes on from its notes, and finds the damage in its folder afterwards."""
import os
import signal

import pytest

import ledger
from test_standby import assert_finishes, manifests, start


@pytest.mark.parametrize("suffix, place", [(".segments", -1), (".manifest", 1)])
def test_a_standby_takes_over_with_a_damaged_epoch_and_mends_it(stage, expected, suffix, place):
    start(stage, 3)
    stage.signal(signal.SIGSTOP, "head", "standby")
    for name in "head", "standby":
        os.waitpid(stage.running[name].pid, os.WUNTRACED)
    committed = manifests(stage.output)
    ledger.damage(stage.disk("standby"), place % ledger.count_commits(stage.disk("standby")), suffix)
    stage.kill("head")
    stage.signal(signal.SIGCONT, "standby")
    assert_finishes(stage, expected)
    assert committed.items() <= manifests(stage.disk("standby")).items()
