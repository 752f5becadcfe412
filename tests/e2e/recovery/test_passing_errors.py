"""A call of the coordinator's fails, or a few in a row, and then the same call works again."""
import itertools
import subprocess

import pytest
import yaml

from harness import PATIENCE_S, SLOWLIGHT, Output, experiment, program, slowlight
from rebuilding import ONE


@pytest.mark.parametrize("more", [0, 1, 2])
def test_a_summary_that_has_ended_has_the_figures_of_its_tables(lab, more):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(experiment(program(0, "sleep", 1))))
    for nth in itertools.count(1):
        output, log = Output(lab.path / f"try{nth}"), lab.path / "calls"
        done = subprocess.run(["strace", "-f", "-b", "execve", "-o", log, "-e",
                               f"inject=rename:error=EIO:when={nth}..{nth + more}", SLOWLIGHT, "run",
                               lab.inputs / "e.yaml", "-o", output.path, *map(str, ONE)], timeout=PATIENCE_S)
        if "INJECTED" not in log.read_text():
            break
        if (output.path / "summary.json").exists() and output.summary["status"] != "running":
            slowlight("verify", output.path)
    assert nth > 1 and done.returncode == 0
