"""Limits hold as stated, and what a program gives back is free again."""
import subprocess

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, program, wait_until
from stock import agrees_with_linux

GUEST = TEST_GUESTS / "long_lives"


@pytest.mark.parametrize("case", ["stack_limits", "slash_after_link", "failed_splice", "unwind_from_clock"])
def test_calls_agree_with_linux(lab, case):
    agrees_with_linux(lab, GUEST, case)


def test_a_signal_to_another_user_is_refused(lab):
    lines = lab.run(experiment(program(0, GUEST, "other_user"))).text(0).splitlines()
    assert [line.split()[-1] for line in lines] == ["0", "EPERM", "0", "0", "0"]


@pytest.mark.parametrize("guest, case, listed", [
    (GUEST, "splice_more", "MSG_MORE"), (TEST_GUESTS / "neighbours", "cover_runtime", "fixed address")])
def test_what_is_not_obeyed_is_listed(lab, guest, case, listed):
    assert listed in str(lab.run(experiment(program(0, guest, case))).summary["unsupported_calls"])


def test_moved_buffers_do_not_use_up_a_shared_process(lab):
    settings = experiment(program("all", GUEST, "move_buffers"), topology=fat_tree(1, 2, 8),
                          host={"per_process": 16})
    assert set(lab.run(settings, "--threads", 1).host_files().values()) == {b"sum = 4200\n"}


def test_a_library_that_is_loaded_again_leaves_no_files(lab):
    (lab.inputs / "plugin.c").write_text("long now(void) { return __builtin_ia32_rdtsc(); }")
    subprocess.run("cc -O2 -shared plugin.c -o plugin.so".split(), cwd=lab.inputs, check=True)
    state = lab.path / "state"
    output = lab.start(experiment(program(0, GUEST, "reload"), program(1, "sleep", "500"), dilation=1,
                                  stop="600s"), "--state", state)
    wait_until(lambda: output.text(0))
    assert len(list(state.rglob("*"))) < 100


def test_files_count_by_their_size(lab):
    assert lab.run(experiment(program(0, GUEST, "write_chunks"))).text(0) == "count = 540\n"
