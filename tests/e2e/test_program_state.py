"""A program's registers, code and waits are its own, whatever goes on around it."""
from pathlib import Path

import pytest

from harness import TEST_GUESTS, experiment, program, slowlight
from stock import agrees_with_linux, run_everywhere

needs_avx512 = pytest.mark.skipif("avx512bw" not in Path("/proc/cpuinfo").read_text(),
                                  reason="this CPU has none")


@needs_avx512
@pytest.mark.parametrize("per_process", [1, 8])
def test_avx512_registers_survive_hosts_threads_signals_and_a_restore(lab, per_process):
    settings = experiment(program("all", TEST_GUESTS / "wide_registers", "{index}"),
                          host={"per_process": per_process})
    printed = set(run_everywhere(lab, settings).host_files().values())
    assert printed == {b"alone 0\nwith a thread 0\nwith a signal 0\n"}


@pytest.mark.parametrize("guest", ["labels", "labels_static"])
def test_no_label_is_overwritten(lab, guest):
    assert agrees_with_linux(lab, TEST_GUESTS / guest) == "5 5 5\n6 6 6\n"


def test_a_wait_keeps_its_deadline_when_another_thread_takes_its_signal(lab):
    output = lab.run(experiment(program(0, TEST_GUESTS / "stolen_signals", "timeouts")))
    assert output.text(0) == "100 ms, taken by 2\n" * 5


def test_a_log_of_calls_moves_no_signal(lab):
    output = lab.run(experiment(program(0, TEST_GUESTS / "stolen_signals", "tick")))
    assert output.text(0) == "taken by 1\n"
    assert "taken by 1\n" in slowlight("replay", output.path, "--host", 0, "--strace").stdout
