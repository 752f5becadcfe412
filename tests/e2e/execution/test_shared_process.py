"""Hosts share real processes, and no correct program can tell."""
import os
import re
import resource
from contextlib import suppress
from pathlib import Path

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, flow_experiment, program, slowlight, wait_until
from machines import family
from stock import example, run_everywhere

GUEST = TEST_GUESTS / "virtual_time"
NEIGHBOURS = TEST_GUESTS / "neighbours"
LEAVERS = ["reserve", "reserve_more_than_lies_below", "hint", "fix", "low", "cover_neighbour", "move_away",
           "fork_child", "many_mappings"]


def packed(settings, hosts, **host):
    return {**settings, "host": {"per_process": hosts, **host}}


@pytest.mark.parametrize("hosts, options",
                         [(4, ["--threads", 1]), (5, ["--threads", 3]), (64, ["--local", 3])])
def test_flows_come_out_the_same_however_packs_are_split(lab, hosts, options):
    apart = lab.run(packed(flow_experiment(), 1))
    cut_horizons = {**os.environ, "SLOWLIGHT_JITTER": "1"}
    together = lab.run(packed(flow_experiment(), hosts), *options, env=cut_horizons)
    assert together.digest == apart.digest


def test_threads_and_vector_registers_stay_with_their_host(lab):
    cases = "vector_registers", "mutexes", "cancellation", "many_threads"
    programs = [program([i, i + 4], TEST_GUESTS / "thread_calls", case) for i, case in enumerate(cases)]
    settings = {"call_cost": "1us"}  # so that hosts alternate in the middle of everything
    apart = lab.run(experiment(*programs, host={"per_process": 1, **settings}))
    assert lab.run(packed(experiment(*programs), 8, **settings)).host_files() == apart.host_files()


def test_stock_programs_survive_a_killed_worker(lab):
    output = run_everywhere(lab, packed(example("redis"), 8))
    assert '"GET"' in output.text(7)


def first_hosts_of_processes(output):
    firsts = set()
    for pid in family(output.process.pid):
        with suppress(OSError):
            firsts.update(map(int, re.findall(r"slowlight-(\d+)", Path(f"/proc/{pid}/comm").read_text())))
    return firsts


@pytest.mark.parametrize("case", ["stay", "cover_runtime", *LEAVERS])
def test_addresses_and_limits_are_the_same_whoever_shares(lab, case):
    settings = experiment(program([1, 2, 5, 7], NEIGHBOURS, case), program([0, 3, 6], NEIGHBOURS, "stay"))
    apart = lab.run(packed(settings, 1))
    assert ("ENOMEM" in apart.text(1)) == (case == "cover_runtime")
    assert case != "many_mappings" or apart.text(7) == "0 refused\n"
    for hosts, options in (16, ["--threads", 1]), (3, ["--local", 2]):
        together = lab.run(packed(settings, hosts), *options)
        assert together.host_files() == apart.host_files() and together.digest == apart.digest


def test_only_hosts_that_need_a_process_get_one(lab):
    leavers = [program(2 * i + 1, NEIGHBOURS, case) for i, case in enumerate(LEAVERS)]
    others = [program(20, f"{NEIGHBOURS}_static", "stay"), *[program(22, NEIGHBOURS, "stay")] * 2,
              program([0, 2, 24], NEIGHBOURS, "stay"), program(31, "sleep", "500")]
    settings = experiment(*leavers, *others, topology=fat_tree(1, 2, 16), dilation=1, stop="600s")
    output = lab.start(packed(settings, 16), "--threads", 1)
    wait_until(lambda: output.virtual_ns > 1_000_000)
    assert first_hosts_of_processes(output) == {0, 16, 20, 22, *range(1, 2 * len(LEAVERS), 2)}


def test_hosts_that_have_left_survive_a_killed_worker(lab):
    cases = "hint", "stay", "fork_child", "stay", "low"
    programs = [program(i, NEIGHBOURS, case) for i, case in enumerate(cases)]
    output = run_everywhere(lab, packed(experiment(*programs), 8, call_cost="1us"))
    assert output.text(0) == "0x100000000 \n7\n"


def test_a_call_given_a_pointer_into_a_neighbour_faults(lab):
    settings = experiment(program([0, 2], NEIGHBOURS, "stay"), program(1, NEIGHBOURS, "pass_pointers"))
    assert lab.run(packed(settings, 4)).text(1) == "EFAULT\n" * 6


def test_threads_that_wait_for_a_process_split_it(lab):
    settings = experiment(program("all", NEIGHBOURS, "compute"), program(0, "sleep", "500"),
                          dilation=1, stop="600s")
    output = lab.start(packed(settings, 8), "--threads", 2)
    wait_until(lambda: first_hosts_of_processes(output) - {0, 1})


def test_a_thousand_hosts_need_few_descriptors(lab):
    settings = experiment(program("all", NEIGHBOURS, "stay"), topology=fat_tree(5, 16, 16))
    few = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))}
    assert "host.per_process" in lab.run(packed(settings, 1), status=2, **few).process.stderr
    output = lab.run(packed(settings, 16), **few)
    assert output.text(1279).count("\n7\n") == 2


def test_one_host_of_a_pack_can_be_replayed(lab):
    output = lab.run(packed(flow_experiment("200us"), 8))
    replay = slowlight("replay", output.path, "--host", 13, "--strace")
    assert "sendmmsg(" in replay.stdout + replay.stderr


def test_a_crash_names_the_right_host(lab):
    settings = experiment(program([0, 2], GUEST, "spin"), program(1, GUEST, "crash"))
    output = lab.run(packed(settings, 4), status=1)
    assert output.summary["reason"].startswith("h1: ") and "SIGSEGV" in output.summary["reason"]
    assert "virtual_time.c" in (output.path / "crash" / "report.txt").read_text()


@pytest.mark.parametrize("options", [["--threads", 1], ["--local", 2]])
def test_a_host_is_not_blamed_for_its_neighbours_wild_pointer(lab, options):
    settings = experiment(program(0, NEIGHBOURS, "break_neighbours_pointer"),
                          program(1, NEIGHBOURS, "trust_pointer"))
    output = lab.run(packed(settings, 4), *options, status=1)
    assert output.summary["reason"].startswith("h0: ") and "SIGSEGV" in output.summary["reason"]
    assert "break_neighbours_pointer" in (output.path / "crash" / "report.txt").read_text()
    assert output.summary["recoveries"] == 0


@pytest.mark.parametrize("options", [["--threads", 1], ["--local", 2]])
def test_by_default_no_pointer_reaches_another_host(lab, options):
    settings = experiment(program(0, NEIGHBOURS, "break_neighbours_pointer"),
                          program(1, NEIGHBOURS, "compute"))
    reason = lab.run(settings, *options, status=1).summary["reason"]
    assert reason.startswith("h0: ") and "SIGSEGV" in reason


def test_an_endless_loop_names_the_right_host(lab):
    settings = experiment(program([0, 2], GUEST, "spin"), program(1, "awk", "BEGIN { while (1); }"))
    assert lab.run(packed(settings, 4, watchdog="1s"), status=1).summary["reason"].startswith("h1 used 1s")
