"""The examples' batch scripts on one node, with stand-ins for Slurm's commands."""
import os
import signal
import subprocess

import pytest
import yaml

from harness import PATIENCE_S, ROOT, SLOWLIGHT, Output, wait_until
from machines import MS, free_port, loaded

# Like the real one, it passes on only the variables that `sbatch --export` named.
SRUN = 'shift 4; [ "${SLURM_EXPORT_ENV:-ALL}" = ALL ] || set -- env -i "$@"; exec "$@" --threads 1'
SCRIPTS = {"slowlight.sbatch": [], "slowlight-sweep.sbatch": ["--vary", "seed=1"]}


@pytest.fixture
def submit(lab):
    for name, text in ("scontrol", "echo NodeAddr=127.0.0.1"), ("srun", SRUN):
        (lab.path / name).write_text(f"#!/bin/bash\n{text}\n")
        (lab.path / name).chmod(0o755)
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(loaded()))
    port = next(port for port in iter(free_port, 0) if 20_000 <= port < 30_000)
    env = {**os.environ, "PATH": f"{lab.path}:{os.environ['PATH']}", "SLOWLIGHT": SLOWLIGHT,
           "SLURMD_NODENAME": "node", "SLURM_JOB_ID": str(port), "SLURM_JOB_NUM_NODES": "1",
           "SLURM_EXPORT_ENV": "SLOWLIGHT"}
    jobs = []

    def start(*options, script="slowlight.sbatch"):
        jobs.append(subprocess.Popen(["bash", ROOT / "examples" / script, lab.inputs / "e.yaml",
                                      lab.path / "out", *options], env=env, start_new_session=True))
        return jobs[-1]
    yield start
    for job in jobs:
        subprocess.run(["kill", "-KILL", "--", f"-{job.pid}"], capture_output=True)


def test_the_same_line_goes_on_with_the_same_options_and_another_is_refused(lab, submit):
    output = Output(lab.path / "out")
    output.path.mkdir()
    line = "--set", "dilation=1000", "--epoch", "100ms"
    first = submit(*line)
    wait_until(lambda: output.virtual_ns > 0 or first.poll() is not None)
    first.send_signal(signal.SIGTERM)
    assert first.wait(PATIENCE_S) == 1 and output.virtual_ns < 6 * MS
    assert submit("--set", "seed=2", *line).wait(PATIENCE_S) == 2
    assert submit(*line).wait(PATIENCE_S) == 0
    assert max(int(epoch["end_ns"]) - int(epoch["start_ns"]) for epoch in output.table("epochs.csv")) < MS / 2


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_job_that_exports_only_the_program_s_path_has_workers(submit, script):
    job = submit(*SCRIPTS[script], "--set", "dilation=auto", "--join-timeout", "20s", script=script)
    assert job.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_job_whose_srun_fails_gives_up_its_nodes(lab, submit, script):
    (lab.path / "srun").write_text("#!/bin/sh\nexit 1\n")
    assert submit(*SCRIPTS[script], script=script).wait(PATIENCE_S) != 0


def test_a_job_whose_workers_are_refused_gives_up_its_nodes(lab, submit):
    (lab.path / "srun").write_text(f"#!/bin/bash\n{SRUN} --no-such-option\n")
    assert submit("--join-timeout", "1000s").wait(PATIENCE_S) != 0
