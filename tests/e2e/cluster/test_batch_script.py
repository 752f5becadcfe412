"""The examples' batch scripts on one node, with stand-ins for Slurm's commands."""
import os
import shutil
import signal
import subprocess

import pytest
import yaml

from harness import PATIENCE_S, ROOT, SLOWLIGHT, Output, experiment, program, wait_until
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

    def start(*options, script="slowlight.sbatch", output="out", experiment=lab.inputs / "e.yaml", log=None):
        jobs.append(subprocess.Popen(["bash", ROOT / "examples" / script, experiment,
                                      f"{lab.path}/{output}", *options], env=env, cwd=lab.inputs,
                                     start_new_session=True, stdout=log))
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


@pytest.mark.parametrize("spelling", ["out/", "out/.", "link"])
def test_a_job_is_refused_after_an_edit_however_its_folder_is_written(lab, submit, spelling):
    (lab.path / "link").symlink_to("out")
    (lab.inputs / "words").write_text("old")
    settings = experiment(program(0, "cat", "words"))
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(settings))
    assert submit(output=spelling).wait(PATIENCE_S) == 0
    assert submit().wait(PATIENCE_S) == 0
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump({**settings, "seed": 5}))
    assert submit(output=spelling).wait(PATIENCE_S) == 2
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(settings))
    (lab.inputs / "words").write_text("new")
    assert submit(output=spelling).wait(PATIENCE_S) == 2
    assert submit(experiment=lab.path / "out/experiment.yaml").wait(PATIENCE_S) == 0
    assert Output(lab.path / "out").text(0) == "old"


@pytest.fixture
def unfinished(lab, submit):
    """A run that has listed two folders, read one file and missed one. Its second half reads another."""
    (lab.inputs / "data").mkdir()
    (lab.inputs / "data/late").write_text("old")
    (lab.inputs / "a.sh").write_text("echo * data/*; test -e absent.conf; echo begun; sleep 5; cat data/late")
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(experiment(program(0, "sh", "a.sh"), dilation=1)))
    output = Output(lab.path / "out")
    first = submit("--epoch", "100ms")
    wait_until(lambda: output.virtual_ns > 0 and "begun" in output.text(0))
    first.send_signal(signal.SIGTERM)
    assert first.wait(PATIENCE_S) == 1 and not output.text(0).endswith("old")
    return output


def test_an_unfinished_run_is_not_passed_off_for_one_of_other_places(lab, submit, unfinished):
    copy = shutil.copytree(lab.inputs, lab.path / "copy")
    (copy / "data/late").write_text("new")
    assert submit(experiment=copy / "e.yaml").wait(PATIENCE_S) == 2
    assert submit("--set", "hide=[/opt/unread]").wait(PATIENCE_S) == 2
    assert submit("--set", f"show=[{copy}]").wait(PATIENCE_S) == 2
    (lab.path / "link").symlink_to(lab.inputs)
    assert submit(experiment="../link/./e.yaml").wait(PATIENCE_S) == 0
    assert unfinished.text(0).endswith("old")


def test_a_run_goes_on_beside_a_new_log_but_not_beside_a_new_input(lab, submit, unfinished):
    (lab.inputs / "run-2.log").write_text("A job's in between")
    with open(lab.inputs / "run-10.log", "w") as log:
        for name in "b.sh", "absent.conf", "data/more.log", "new.csv", "other.log":
            (lab.inputs / name).touch()
            assert submit(log=log).wait(PATIENCE_S) == 2, name
            (lab.inputs / name).unlink()
        assert submit(log=log).wait(PATIENCE_S) == 0
    assert unfinished.text(0) == "a.sh data e.yaml data/late\nbegun\nold"
    assert submit().wait(PATIENCE_S) == 2


def test_so_it_does_beside_an_array_jobs_log_that_is_written_through_a_pipe(lab, submit, unfinished):
    (lab.inputs / "run-2.log").write_text("A plain job's in between")
    log = lab.inputs / "run-10_1.log"
    filters = subprocess.Popen(["sh", "-c", 'cat | tee "$0" >/dev/null', log], stdin=subprocess.PIPE)
    lab.processes.append(filters)
    with filters.stdin as pipe:
        os.write(pipe.fileno(), b"Both filters are at work\n")
        wait_until(lambda: log.exists() and log.read_text())
        assert submit(log=pipe).wait(PATIENCE_S) == 0
    assert unfinished.text(0) == "a.sh data e.yaml data/late\nbegun\nold"


@pytest.mark.parametrize("script", SCRIPTS)
def test_a_guest_s_workers_option_is_not_the_line_s(lab, submit, script):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(experiment(program(0, "echo"))))
    line = "--set", "programs.0.run=[echo, --workers=4, --workers , 4]"
    assert submit(*SCRIPTS[script], *line, script=script).wait(PATIENCE_S) == 0


def test_a_job_that_waits_for_its_turn_then_runs_its_own_line(lab, submit):
    """The first is held until the second waits."""
    line = "--set", "dilation=auto", "--set", "stop=200us", "--vary"
    first = submit(*line, "seed=1", script="slowlight-sweep.sbatch")
    wait_until(lambda: (lab.path / "out").exists())
    os.killpg(first.pid, signal.SIGSTOP)
    second = submit(*line, "seed=1,2", script="slowlight-sweep.sbatch", output="out//")
    wait_until(lambda: subprocess.run(["pgrep", "-s", str(second.pid), "flock"]).returncode == 0)
    os.killpg(first.pid, signal.SIGCONT)
    assert first.wait(PATIENCE_S) == 0 and second.wait(PATIENCE_S) == 0
    rows = Output(lab.path / "out").table("sweep.csv")
    assert {(row["seed"], row["status"]) for row in rows} == {("1", "complete"), ("2", "complete")}


def test_a_sweep_s_job_that_is_stopped_leaves_no_address_to_dial(lab, submit):
    job = submit("--vary", "seed=1", "--set", "dilation=100000", script="slowlight-sweep.sbatch")
    wait_until(lambda: Output(lab.path / "out/seed=1").virtual_ns > 0)
    job.send_signal(signal.SIGTERM)
    assert job.wait(PATIENCE_S) == 1 and not (lab.path / "out.state/head").read_text()


def test_nor_is_that_of_one_that_was_killed_shown_to_the_next_one_s_workers(lab, submit):
    (lab.path / "out.state").mkdir()
    (lab.path / "out.state/head").write_text("127.0.0.1:1 an-old-token\n")
    (lab.path / "srun").write_text(f"#!/bin/bash\ncat {lab.path}/out.state/head >{lab.path}/seen\nexit 1\n")
    (lab.path / "scontrol").write_text(f"#!/bin/bash\nuntil [ -e {lab.path}/seen ]; do sleep 0.01; done\n"
                                       "echo NodeAddr=127.0.0.1\n")
    submit("--vary", "seed=1", script="slowlight-sweep.sbatch").wait(PATIENCE_S)
    assert "an-old-token" not in (lab.path / "seen").read_text()


@pytest.mark.parametrize("script", SCRIPTS)
def test_the_line_may_say_how_many_workers(submit, script):
    job = submit(*SCRIPTS[script], "--set", "stop=200us", "--workers", "auto", script=script)
    assert job.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("script", SCRIPTS)
def test_what_a_failed_job_leaves_is_hidden_from_guests(lab, submit, script):
    job = submit(*SCRIPTS[script], "--set", "typo=1", script=script, output=f"{lab.inputs.name}/failed")
    assert job.wait(PATIENCE_S) == 2
    os.killpg(job.pid, signal.SIGKILL)
    assert "failed.state/" not in lab.run(experiment(program(0, "find", ".", "-type", "f"))).text(0)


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
