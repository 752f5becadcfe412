"""A processor that is too old for hosts is refused by name. QEMU's default one is what many VMs show."""
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, flow_experiment
from machines import WITH_TOKEN, Machines, log_of


@pytest.mark.parametrize("model", ["qemu64", "Nehalem"])
def test_a_worker_says_what_its_processor_lacks(lab, model):
    machines = Machines(lab)
    output = machines.start(flow_experiment(), 1, alone=True)
    worker = subprocess.run(["qemu-x86_64", "-cpu", model, SLOWLIGHT, "worker", "--join", machines.address,
                             "--threads", "1", "--state", machines.disk(0)],
                            env=WITH_TOKEN, capture_output=True, text=True, timeout=PATIENCE_S, cwd=lab.path)
    assert worker.returncode >= 0, worker.stderr
    assert output.process.wait(PATIENCE_S) != 0
    assert "this machine lacks x86-64-v3" in log_of(output)
