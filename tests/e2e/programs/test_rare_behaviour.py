"""Corners of Linux's behaviour that few programs meet."""
import pytest

from harness import TEST_GUESTS, experiment, program
from stock import agrees_with_linux

GUEST = TEST_GUESTS / "corners"


@pytest.mark.parametrize("case", ["busy_text", "deleted_program", "long_command_line", "sparse_file",
                                  "orphaned_group", "lingering", "datagram_senders", "reaped_process"])
def test_corners_agree_with_linux(lab, case):
    agrees_with_linux(lab, GUEST, case)


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_sendfile_and_splice_go_on_while_another_thread_runs(lab, stack):
    agrees_with_linux(lab, GUEST, "waits_beside_a_thread", host={"stack": stack})


# Not natively, where a busy machine's timers would decide.
@pytest.mark.parametrize("stack", ["model", "linux"])
@pytest.mark.parametrize("case", ["splice_more", "sendfile_ends"])
def test_a_splice_holds_back_only_what_more_is_to_follow(lab, stack, case):
    output = lab.run(experiment(program(0, GUEST, case), host={"stack": stack}))
    assert output.text(0).splitlines()[-1].endswith(" = 1") and not output.summary["unsupported_calls"]


# Not natively, where the moment of the reset would decide.
@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_sendfile_that_a_reset_cuts_short_takes_the_error(lab, stack):
    output = lab.run(experiment(program(0, GUEST, "reset_sendfile"), host={"stack": stack}))
    assert output.text(0).endswith("EPIPE = 1\n")


# Not natively, where the order in which the children start would decide.
def test_splices_that_wait_take_each_byte_of_a_pipe_once(lab):
    assert lab.run(experiment(program(0, GUEST, "rival_splices"))).text(0).splitlines()[-1] == "AAAABBBB"


def test_a_splice_loses_no_bytes_when_another_takes_its_room_in_the_pipe(lab):
    output = lab.run(experiment(program(0, GUEST, "splices_into_one_pipe"), stop="1s"))
    assert output.text(0).splitlines()[-1] == "120000"
