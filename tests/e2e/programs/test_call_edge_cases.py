"""Edge cases of calls outside the network: each agrees with Linux, or is named."""
import pytest

from harness import PATIENCE_S, TEST_GUESTS, experiment, program
from stock import agrees_with_linux
from programs.test_guest_calls import cases_of

BOUNDS = TEST_GUESTS / "host_bounds"


@pytest.mark.parametrize("name, case", cases_of("descriptor_details", "process_details"))
def test_agrees_with_linux(lab, name, case):
    agrees_with_linux(lab, TEST_GUESTS / name, case)


def test_each_flag_that_is_not_obeyed_is_named(lab):
    named = lab.run(experiment(program(0, BOUNDS, "ask_for_what_is_missing"))).summary["unsupported_calls"]
    wanted = ["mmap MAP_HUGETLB", "MAP_GROWSDOWN", "MREMAP_DONTUNMAP", "MFD_HUGETLB", "fallocate mode 3",
              "RENAME_EXCHANGE", "RWF_NOWAIT", "setxattr", "mknod", "O_DIRECT", "MSG_OOB", "timerfd clock",
              "RLIMIT_AS", "PR_SET_TIMERSLACK", "personality", "program's parent", "file /dev/net",
              "file /proc/sys/kernel/sched_autogroup_enabled", "writing /proc/sys/kernel/pid_max"]
    assert [words for words in wanted if not any(words in name for name in named)] == []
    assert len(named) == len(wanted)


@pytest.mark.parametrize("case, mappings_a_cut", [("protect_until_refused", 2), ("unmap_until_refused", 1)])
@pytest.mark.parametrize("per_process", [1, 8])
def test_the_limit_on_mappings_is_the_same_on_any_placement(lab, case, mappings_a_cut, per_process):
    settings = experiment(program("all" if per_process > 1 else 0, BOUNDS, case),
                          host={"per_process": per_process})
    alone, spread = lab.run(settings), lab.run(settings, "--local", 2)
    assert alone.digest == spread.digest
    cuts, error = alone.text(0).split()
    limit = 60000
    assert error == "ENOMEM" and limit - 40 < int(cuts) * mappings_a_cut <= limit
    assert list(alone.summary["unsupported_calls"]) == [f"mappings beyond a process's limit of {limit}"]


@pytest.mark.parametrize("case, ids", [("pids_wrap", [4194303, 302]), ("watch_ids_wrap", [1, 2**31 - 1, 2])])
def test_ids_start_over_and_skip_those_in_use(lab, case, ids):
    assert list(map(int, lab.run(experiment(program(0, BOUNDS, case))).text(0).split())) == ids


def test_a_flood_of_output_is_held_once(lab):
    floods = program(0, "sh", "-c", "yes 0123456 | head -c 300000000")
    output, peak = lab.run_for_peak(experiment(floods), "--epoch", f"{PATIENCE_S}s")
    assert peak < 480_000_000
    with open(output.path / "hosts/h0/stdout", "rb") as printed:
        assert all(printed.read(10**6) == b"0123456\n" * 125_000 for _ in range(300)) and not printed.read()


def test_memory_follows_what_files_hold(lab):
    """1.3 GB are written, in what one epoch could hold."""
    output, peak = lab.run_for_peak(experiment(program(0, BOUNDS, "overwrite")), "--epoch", f"{PATIENCE_S}s")
    assert peak < 300_000 * 1024
    last = bytes([9999 % 256]) + bytes(65535)
    assert output.host_files() == {"h0/state": last, "h0/last": last}
    assert lab.run(experiment(program(0, BOUNDS, "overwrite")), "--epoch", "10ms").digest == output.digest
