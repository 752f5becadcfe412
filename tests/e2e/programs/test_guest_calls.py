"""Threads, signals, processes and memory: each case of the test programs agrees with Linux."""
import re

import pytest

from harness import ROOT, TEST_GUESTS
from stock import agrees_with_linux


def cases_of(*names):
    sources = {name: (ROOT / "tests" / "guests" / f"{name}.c").read_text() for name in names}
    return [(name, case) for name in names for case in re.findall(r"\bCASE\((\w+)\)", sources[name])]


CASES = cases_of("thread_calls", "signal_calls", "process_calls", "memory_calls")


@pytest.mark.parametrize("name, case", CASES)
def test_dynamic(lab, name, case):
    agrees_with_linux(lab, TEST_GUESTS / name, case)


@pytest.mark.parametrize("name, case", CASES)
def test_static(lab, name, case):
    agrees_with_linux(lab, TEST_GUESTS / f"{name}_static", case)
