import csv
import shutil
import signal
import time

import pytest
import yaml

from harness import PATIENCE_S, Output, experiment, fat_tree, flow_experiment, program, slowlight, wait_until
from machines import WITH_TOKEN, Machines

FLOWS = flow_experiment("2ms", topology=fat_tree(),
                        variants={"hashed": {}, "sprayed": {"switch": {"routing": "spray"}}})
SCRIPT = experiment(program(0, "/bin/sh", "-c", "sleep {nap}; exit {code}"),
                    vars={"nap": 0, "code": 0}, dilation=1)


def command(lab, settings, *options):
    (lab.inputs / "swept.yaml").write_text(yaml.safe_dump(settings))
    return "sweep", lab.inputs / "swept.yaml", "-o", lab.path / "sweep", *options


def table(lab):
    with open(lab.path / "sweep" / "sweep.csv") as file:
        return list(csv.DictReader(file))


def test_every_combination_equals_the_run_on_its_own(lab):
    slowlight(*command(lab, FLOWS, "--vary", "traffic.load=0.2,0.6", "--vary", "seed=1,2",
                       "--local", 3, "--threads", 1))
    rows = [row for row in table(lab) if row["size"] == "all"]
    assert len({(row["variant"], row["traffic.load"], row["seed"]) for row in rows}) == len(rows) == 8
    assert len({row["digest"] for row in rows}) == 8 and all(float(row["slowdown_p99"]) >= 1 for row in rows)
    assert rows[-1]["run"] == "variant=sprayed,traffic.load=0.6,seed=2"
    alone = lab.run(FLOWS, "--set", "variant=sprayed", "--set", "traffic.load=0.6", "--set", "seed=2")
    assert alone.digest == rows[-1]["digest"] == Output(lab.path / "sweep" / rows[-1]["run"]).digest
    assert not (lab.path / "sweep" / ".state").exists() and (lab.path / "sweep" / "report.html").exists()


def test_runs_share_one_copy_of_their_program_and_each_stands_alone(lab):
    slowlight(*command(lab, FLOWS, "--set", "variant=hashed", "--vary", "seed=1..3", "--local", 1))
    runs = [lab.path / "sweep" / run for run in sorted({row["run"] for row in table(lab)})]
    largest = [max((file.stat() for file in (run / "committed/files").iterdir()), key=lambda s: s.st_size)
               for run in runs]
    assert len(runs) == 3 and len({status.st_ino for status in largest}) == 1
    runs[0].rename(lab.path / "kept")
    shutil.rmtree(lab.path / "sweep")
    slowlight("verify", lab.path / "kept")


def test_a_failed_run_stops_no_other_and_finished_runs_are_skipped(lab):
    slowlight(*command(lab, SCRIPT, "--vary", "vars.code=3,0", "--local", 1, "--threads", 1), status=1)
    failed, fine = table(lab)
    assert failed["status"] == "aborted" and "h0" in failed["reason"] and fine["status"] == "complete"
    for name in "sweep.csv.123.tmp", "notes.tmp":  # as a power cut leaves it, and a user's
        (lab.path / "sweep" / name).touch()
    again = slowlight(*command(lab, SCRIPT, "--vary", "vars.code=00,0", "--threads", 1))
    assert "1 are already complete" in again.stderr and table(lab)[1] == fine
    assert [path.name for path in (lab.path / "sweep").glob("*.tmp")] == ["notes.tmp"]

    changed = slowlight(*command(lab, SCRIPT, "--vary", "vars.code=0", "--set", "seed=9"), status=2)
    assert "other settings" in changed.stderr


def test_a_sweep_writes_its_tables_however_often_it_is_signalled(lab):
    sweep = lab.spawn(*command(lab, SCRIPT, "--vary", "vars.nap=200,0", "--vary", "seed=1,2", "--local", 4,
                               "--threads", 1, "--epoch", "50ms"))
    wait_until(lambda: list(lab.path.glob("sweep/*/committed/000001.manifest")))
    while sweep.poll() is None:
        sweep.terminate()
        time.sleep(0.0005)
    assert sweep.returncode == 1 and (lab.path / "sweep/means.csv").exists()


def test_an_interrupted_sweep_resumes_its_runs(lab):
    arguments = command(lab, SCRIPT, "--vary", "vars.nap=2,2.1,0", "--local", 2, "--threads", 1,
                        "--epoch", "50ms")
    sweep = lab.spawn(*arguments)
    first = Output(lab.path / "sweep" / "vars.nap=2")
    wait_until(lambda: first.virtual_ns > 0)
    sweep.send_signal(signal.SIGSTOP)
    assert "another sweep" in slowlight(*arguments, status=2).stderr
    sweep.send_signal(signal.SIGINT)
    sweep.send_signal(signal.SIGCONT)
    assert sweep.wait(PATIENCE_S) == 1
    slowlight(*arguments)
    assert [row["status"] for row in table(lab)] == ["complete"] * 3 and first.summary["recoveries"] == 1


def test_workers_that_joined_serve_one_run_after_another(lab):
    machines = Machines(lab)
    workers = [machines.add(name) for name in range(4)]
    slowlight(*command(lab, FLOWS, "--set", "variant=hashed", "--vary", "seed=1,2,3", "--each", 2,
                       *machines.placement(4)), env=WITH_TOKEN)
    assert all(Output(lab.path / "sweep" / f"seed={seed}").summary["partitions"] == 2 for seed in (1, 2, 3))
    assert [worker.wait(PATIENCE_S) for worker in workers] == [0] * 4


def test_a_value_may_hold_commas(lab):
    slowlight(*command(lab, SCRIPT, "--vary", "programs.0.hosts=[0, 1],[2,3]", "--threads", 1))
    assert [row["programs.0.hosts"] for row in table(lab)] == ["[0, 1]", "[2,3]"]


@pytest.mark.parametrize("options, named", [
    ([], "nothing varies"),
    (["--vary", "seed"], "--vary seed"),
    (["--vary", "seed=1,1"], "different values"),
    (["--vary", "seed=1,2", "--set", "seed=3"], "twice"),
    (["--vary", "stop=1s,2"], "stop"),
])
def test_a_bad_sweep_starts_nothing(lab, options, named):
    assert named in slowlight(*command(lab, SCRIPT, *options), status=2).stderr
    assert not (lab.path / "sweep").exists()


def test_help_and_version():
    assert slowlight("--version").stdout.startswith("slowlight 0.")
    commands = "run resume worker status verify plan sweep".split()
    for name in commands:
        assert f"\n  {name} " in slowlight("--help").stdout
        assert f"slowlight {name} " in slowlight(name, "--help").stdout.partition("Examples:")[2]
    slowlight(status=2)
