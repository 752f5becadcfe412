"""What a sweep says of a run that was stopped, and now waits for its turn."""
import csv
import json

import yaml

from harness import PATIENCE_S, Output, experiment, program, slowlight, wait_until
from machines import WITH_TOKEN, Machines


def test_a_stopped_run_that_is_in_the_queue_again_is_waiting(lab):
    file, sweep = lab.inputs / "e.yaml", lab.path / "sweep"
    file.write_text(yaml.safe_dump(experiment(program(0, "sleep", "900"), stop="1000s", dilation=1)))
    command = "sweep", file, "--vary", "seed=1,2", "-o", sweep, "--epoch", "100ms", "--threads", 1
    first, runs = lab.spawn(*command, "--local", 2), [Output(sweep / f"seed={seed}") for seed in (1, 2)]
    wait_until(lambda: all((run.path / "summary.json").exists() and run.virtual_ns > 0 for run in runs))
    first.terminate()
    first.wait(PATIENCE_S)

    def told():
        return sorted(run["state"] for run in json.loads(slowlight("status", sweep, "--json").stdout)["runs"])

    def listed():
        return sorted(row["status"] for row in csv.DictReader((sweep / "sweep.csv").read_text().splitlines()))
    assert told() == ["aborted", "aborted"]
    lab.spawn(*command, "--local", 1)
    wait_until(lambda: "running" in listed() and "running" in told())
    assert listed() == ["", "running"] and told() == ["running", "waiting"]


def test_a_run_without_a_machine_waits_and_a_worker_that_holds_its_state_leaves_with_1(lab):
    file, sweep, machines = lab.inputs / "e.yaml", lab.path / "sweep", Machines(lab)
    file.write_text(yaml.safe_dump(experiment(program(0, "sleep", "900"), stop="1000s", dilation=1)))
    command = "sweep", file, "--vary", "seed=1", "-o", sweep, "--listen", machines.address, "--epoch", "100ms"

    def state():
        return json.loads(slowlight("status", sweep, "--json").stdout)["runs"][0]["state"]
    machines.add(0)
    first = lab.spawn(*command, "--workers", 1, env=WITH_TOKEN)
    wait_until(lambda: Output(sweep / "seed=1").virtual_ns > 0)
    machines.crash(0)
    wait_until(lambda: state() == "waiting")
    machines.add(0)
    wait_until(lambda: state() == "running")
    first.terminate()
    first.wait(PATIENCE_S), machines.workers[0].wait(PATIENCE_S)

    lab.spawn(*command, "--workers", 3, "--each", 3, env=WITH_TOKEN)  # and the third never comes
    holder, other = machines.add(0), machines.add(1)
    wait_until(lambda: "of 2 machines" in slowlight("status", sweep).stdout)
    holder.terminate(), other.terminate()
    assert (holder.wait(PATIENCE_S), other.wait(PATIENCE_S)) == (1, 0)
