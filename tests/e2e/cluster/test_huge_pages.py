"""A worker gets huge pages without making the call that can stop all its threads on a busy machine."""
import re
import subprocess

import yaml

from harness import PATIENCE_S, SLOWLIGHT, experiment, fat_tree, program


def collapses(lab, topology):
    """A run's calls, and the processes that asked for a huge page."""
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(experiment(program(0, "echo"), topology=topology)))
    subprocess.run(["strace", "-f", "-o", lab.path / "calls", "-e", "trace=madvise,exit_group", "-e",
                    "raw=madvise", SLOWLIGHT, "run", lab.inputs / "e.yaml", "-o", lab.path / "out",
                    "--threads", "3"], check=True, timeout=PATIENCE_S)
    calls = (lab.path / "calls").read_text()
    return calls, re.findall(r"^(\d+) +madvise\(\w+, \w+, 0x19\b", calls, re.M)


def test_a_worker_with_few_hosts_asks_for_none(lab):
    assert collapses(lab, fat_tree(2, 2, 4))[1] == []


def test_the_process_that_sends_heartbeats_never_waits_for_huge_pages(lab):
    calls, callers = collapses(lab, fat_tree(4, 2, 4))
    assert len(set(callers)) == len(callers) > 1
    for caller in callers:  # is a process that does nothing else
        assert re.findall(rf"^{caller} +(\w+)\(", calls, re.M) == ["madvise", "exit_group"]
