"""Hosts share processes without being asked, and no pointer of one reaches another."""
import resource

import pytest

from execution.test_program_state import needs_avx512
from execution.test_shared_process import NEIGHBOURS, first_hosts_of_processes
from harness import TEST_GUESTS, experiment, fat_tree, program, wait_until

STRAYS = TEST_GUESTS / "strays"
CHECKED = ["load", "store", "indexed", "string", "stack", "jump", "thread_offset", "gs_base", "by_call",
           "by_socket", "bit", "fs_base", "fs_base_by_call", "gather", "last_lane", "frames",
           "stack_in_loop", "stack_over_call", "stack_from_handler"]


def test_no_kind_of_access_reaches_a_neighbour(lab):
    programs = [program(2 * i, STRAYS, way) for i, way in enumerate(CHECKED)]
    programs.append(program(list(range(1, 2 * len(CHECKED), 2)), STRAYS, "bystander"))
    settings = experiment(*programs, topology=fat_tree(1, 2, 20), host={"per_process": 40})
    output = lab.run(settings, "--threads", 1)
    found = {way: output.text(2 * i) + output.text(2 * i + 1) for i, way in enumerate(CHECKED)}
    assert found == dict.fromkeys(CHECKED, "unmapped\nunharmed\n")


@pytest.mark.parametrize("target", ["block", "block_end", "runtime", "staging"])
def test_nor_the_runtime_or_the_packets_of_others(lab, target):
    programs = [program(i, STRAYS, way, env={"TARGET": target}) for i, way in enumerate(CHECKED)]
    output = lab.run(experiment(*programs, topology=fat_tree(1, 2, 10)))
    assert {way: output.text(i) for i, way in enumerate(CHECKED)} == dict.fromkeys(CHECKED, "unmapped\n")


@needs_avx512
def test_nor_does_a_scatter(lab):
    output = lab.run(experiment(program(0, STRAYS, "scatter", env={"TARGET": "block"})))
    assert output.text(0) == "masked\nunmapped\n"


def test_hosts_share_by_default_until_one_needs_its_own_process(lab):
    programs = [program([0, 2], NEIGHBOURS, "stay"), program(3, NEIGHBOURS, "fork_child"),
                program(7, "sleep", "500")]
    output = lab.start(experiment(*programs, dilation=1, stop="600s"), "--threads", 1)
    wait_until(lambda: output.virtual_ns > 1_000_000)
    assert first_hosts_of_processes(output) == {0, 3}


def test_a_thousand_hosts_need_few_descriptors_and_no_setting(lab):
    settings = experiment(program("all", NEIGHBOURS, "stay"), topology=fat_tree(5, 16, 16))
    output = lab.run(settings, "--threads", 2,
                     preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256)))
    assert output.text(1279).count("\n7\n") == 2
