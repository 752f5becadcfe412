"""Workers that the run can do without, and those that only `status` cannot reach."""
import csv
import json
import signal

import pytest

from stage import PATIENT, TIMEOUT

OWN_NAME = "unshare", "--uts", "sh", "-c", 'hostname machine$$ && exec "$@"', "sh"
TWO_PODS = "--set", "sync=causal", "--set", "topology.fat_tree.pods=2", "--set", "traffic.incast.senders=6"
SLOW = "--set", "dilation=3000"


def start_with_a_bench(stage, *options):
    """Two pods need two of the four machines. Returns the names of those that play, and of the others."""
    stage.wrapper = OWN_NAME
    stage.env["SLOWLIGHT_TEST_WITHOUT"] = "remedies"  # or a crowd may make the two trade places
    stage.run(4, *TWO_PODS, *SLOW, *options)
    stage.reach(0.3)
    rows = csv.DictReader((stage.output / "partitions.csv").read_text().splitlines())
    playing = {int(row["partition"]) for row in rows if row["epoch"] == "0" and row["windows"] != "0"}
    names = {process.pid: name for name, process in stage.running.items()}
    everyone = [names[each["pid"]] for each in stage.statuses()[-1]["partitions"]]
    team = [everyone[partition] for partition in playing]
    assert len(team) == 2
    return team, [name for name in everyone if name not in team]


def answers(stage, count):
    return [json.loads(stage.ask_status().communicate()[0]) for _ in range(count)]


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
def test_losing_those_that_sit_out_needs_no_restore(stage, expected_with, fault):
    _, idle = start_with_a_bench(stage, *TIMEOUT)
    for count, name in enumerate(idle, 1):
        {"kill": stage.destroy, "pause": lambda name: stage.signal(signal.SIGSTOP, name),
         "cut": stage.cut}[fault](name)
        if fault != "kill":
            stage.outage(f"{name} is silent", 2, for_good=True)
        stage.wait_for_status(lambda now: now["state"] == "running" and now["recoveries"] == count)
    assert stage.assert_promises_held(expected_with(*TWO_PODS))["recoveries"] == 2
    assert "restoring" not in stage.log()


def test_their_copies_are_made_again(stage, expected_with):
    team, idle = start_with_a_bench(stage, *TIMEOUT, "--checkpoint-every", "2s")
    stage.wait_for(lambda: all(list(stage.disk(name).glob("run-*/checkpoints/*")) for name in idle[:1]))
    stage.destroy(*idle)
    stage.wait_for_status(lambda now: now["state"] == "running" and now["recoveries"] == 2)
    stage.reach()
    stage.destroy(team[0])
    stage.assert_promises_held(expected_with(*TWO_PODS))
    assert "restoring the checkpoint" in stage.log()


def test_such_a_loss_still_aborts_a_run_that_is_to_abort(stage):
    _, idle = start_with_a_bench(stage, "--on-failure", "abort")
    stage.kill(idle[0])
    assert stage.exit_status() == 1 and stage.verify() == 0


def test_a_cut_between_the_team_and_those_that_sit_out_freezes_nothing(stage, expected_with):
    team, idle = start_with_a_bench(stage, *TIMEOUT, "--epoch", "1s")
    for name in idle:
        stage.cut(name, peers=team)
    stage.reach(stage.statuses()[-1]["committed_ns"] / 1e6 + 1)
    assert {each["state"] for each in answers(stage, 3)} == {"running"}
    stage.heal(*idle)
    assert stage.assert_promises_held(expected_with(*TWO_PODS))["recoveries"] == 0


def test_a_cut_within_the_team_freezes_all_and_is_mended_from_the_bench(stage, expected_with):
    (one, other), _ = start_with_a_bench(stage, *TIMEOUT)
    stage.cut(one, peers=[other])
    stage.outage("the team is cut", 2, only_links=True)
    assert stage.assert_promises_held(expected_with(*TWO_PODS))["recoveries"] >= 1


def test_a_pause_of_one_that_sits_out_is_no_overload(stage, expected_with):
    """The epochs are long enough for a window to fall due once the clocks are frozen."""
    _, idle = start_with_a_bench(stage, *PATIENT, "--epoch", "2s")
    stage.reach()
    stage.signal(signal.SIGSTOP, idle[-1])
    stage.wait_for_status(lambda now: now["state"] == "frozen")
    stage.outage("an idle worker paused", 10, ridden_out=True)
    stage.signal(signal.SIGCONT, idle[-1])
    stage.assert_promises_held(expected_with(*TWO_PODS))
    epochs = list(csv.DictReader((stage.output / "epochs.csv").read_text().splitlines()))
    struck = max(epochs, key=lambda epoch: float(epoch["wall_s"]))
    targets = [float(epoch["dilation_target"]) for epoch in epochs[int(struck["epoch"]):][:3]]
    assert len(targets) > 1 and max(targets) < float(struck["dilation"]) / 2


@pytest.mark.parametrize("verdict", ["drop", "reject"])
def test_a_worker_that_only_status_cannot_reach_freezes_nothing(stage, verdict):
    stage.run(3, *PATIENT, "--set", "dilation=10000")
    stage.reach(0.1)
    stage.filter(1, "input", f"ip saddr {stage.ip('head')} tcp flags == syn {verdict}")
    for answer in answers(stage, 2):
        assert answer["state"] == "running"
        assert [each["clock_ns"] for each in answer["partitions"]].count(None) <= 1
    stage.cut(1)
    assert answers(stage, 1)[0]["state"] == "frozen"


def test_a_recovery_does_not_wait_for_a_spare_with_a_slow_link(stage, expected):
    stage.run(2, *TIMEOUT, *SLOW)
    stage.reach(0.5)
    stage.boot(2)
    stage.shell("switch", "tc qdisc add dev port4 root tbf rate 1mbit burst 16k latency 100ms")
    stage.wait_for_status(lambda now: now["spares"] == 1)
    stage.reach()
    stage.kill(1)
    stage.wait_for(lambda: "new progress" in stage.log())
    recovery = stage.log().partition("new progress")[0]
    was_called = "on 2 workers" in recovery  # its link may have delayed even its answer to the roll call
    assert ("is slow, so the others go on without it: it has not fetched" in recovery) == was_called
    assert stage.assert_promises_held(expected)["recoveries"] == 1
