"""Rare uses of instructions, memory, locks and datagram sockets."""
import pytest

from harness import TEST_GUESTS, experiment, program
from stock import agrees_with_linux

GUEST = TEST_GUESTS / "fine_print"


def printed(lab, case, *others, **host):
    return lab.run(experiment(program(0, GUEST, case), *others, host=host)).text(0).splitlines()


@pytest.mark.parametrize("case", ["protect_across_a_gap", "order_of_locks"])
def test_calls_agree_with_linux(lab, case):
    agrees_with_linux(lab, GUEST, case)


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_zero_in_pktinfo_replaces_the_bound_address(lab, stack):
    assert printed(lab, "zero_source", stack=stack)[-1] == "127.0.0.1"


def test_a_peek_costs_what_a_receive_does(lab):
    peek_ns, receive_ns = map(int, printed(lab, "peek_cost", cpu="counted"))
    assert peek_ns == pytest.approx(receive_ns, rel=0.05)


@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_a_reader_that_a_packet_has_stopped_takes_nothing(lab, cpu):
    knocker = program(1, GUEST, "knock", start="5ms")
    lines = printed(lab, "stopped_by_a_knock", knocker, stack="linux", cpu=cpu)
    assert lines == ["1", "child exited with 2"]


def test_shared_memory_counts_by_its_size(lab):
    assert printed(lab, "large_segments") == ["512", "256", "128"]


def test_generated_code_may_lie_on_any_number_of_separate_pages(lab):
    assert printed(lab, "sparse_code") == ["34680"]


def test_software_interrupts_have_their_own_traps(lab):
    assert printed(lab, "interrupts") == ["TRAP 1 1", "SEGV 128 4"]


def test_a_call_of_the_vsyscall_page_is_named(lab):
    assert "vsyscall" in str(lab.run(experiment(program(0, GUEST, "vsyscall"))).summary["unsupported_calls"])


def test_an_estimate_counts_as_one_instruction_for_the_watchdog(lab):
    assert printed(lab, "estimate_roots", watchdog="100ms") == ["done"]
