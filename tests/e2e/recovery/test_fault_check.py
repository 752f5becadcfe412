"""The check of tests/faults/, in short: one run through several faults, and proof that it can fail."""
import copy
import re
import signal
import sys

import pytest

from harness import ROOT

sys.path.append(str(ROOT / "tests" / "faults"))
import beacons  # noqa: E402
import promises  # noqa: E402
from loads import BEACON_LOADS, sets  # noqa: E402
from record import Record, Timeline, fingerprint, rows  # noqa: E402
from stage import Stage, undisturbed  # noqa: E402


def survive_faults(stage):
    patient = "--failure-timeout", "300s"
    stage.run(3, *patient)
    stage.reach(0.5)
    stage.signal(signal.SIGSTOP, 1)
    stage.outage("1 paused", 2, after=2, ridden_out=True)
    stage.signal(signal.SIGCONT, 1)
    stage.reach(1.5)
    stage.destroy(0)
    stage.boot(0)
    stage.reach(2.5)
    stage.kill("head", 0, 1, 2)
    stage.boot(1, 2)
    stage.resume(2, *patient)


def first(log, event):
    return next(index for index, entry in enumerate(log) if entry.event == event)


def change(log, event, **fields):
    index = first(log, event)
    log[index] = log[index]._replace(**{name: getattr(log[index], name) + by for name, by in fields.items()})


def swap_arrivals(log):
    a, b = [index for index, entry in enumerate(log) if entry.event == "received"][:2]
    log[a], log[b] = log[b], log[a]


def delay_all(record):
    record.udp = [[each._replace(stamp_ns=each.stamp_ns + 3) for each in log] for log in record.udp]


def cut_out_time(record):
    record.udp = [[each for each in log if not 2e6 < each.time_ns < 2.1e6] for log in record.udp]


def run_ahead(timeline):
    status = next(status for status in timeline.statuses if status["state"] == "frozen")
    status["partitions"][0]["clock_ns"] = status["partitions"][1]["next_ns"] + status["lookahead_ns"] + 1


def move_in_an_outage(timeline):
    timeline.clocks.append({"wall": timeline.outages[0]["to"], "clock_ns": timeline.summary["virtual_ns"]})


def hide_the_pause(timeline):
    for epoch in timeline.epochs:
        epoch.update(wall_s=0.1, dilation=1e8 / max(int(epoch["end_ns"]) - int(epoch["start_ns"]), 1),
                     dilation_target="")


DOCTORED_RECORDS = [
    ("nothing_arrives_early", lambda record: change(record.udp[3], "received", stamp_ns=-3)),
    ("nothing_arrives_early", lambda record: change(record.tcp[3], "sent", time_ns=1_000_000)),
    ("nothing_arrives_early", delay_all),
    ("arrivals_are_in_order", lambda record: swap_arrivals(record.udp[3])),
    ("payloads_are_intact", lambda record: change(record.udp[3], "received", hash="0")),
    ("payloads_are_intact", lambda record: change(record.tcp[3], "received", hash="0")),
    ("payloads_are_intact", lambda record: change(record.udp[3], "received", serial=1_000_000)),
    ("each_datagram_is_received_once_or_dropped", lambda record: record.drops.pop()),
    ("each_datagram_is_received_once_or_dropped", lambda record: record.drops.append(record.drops[0])),
    ("each_datagram_is_received_once_or_dropped",
     lambda record: record.udp[3].pop(first(record.udp[3], "received"))),
    ("each_datagram_is_received_once_or_dropped",
     lambda record: record.udp[3].append(record.udp[3][first(record.udp[3], "received")])),
    ("each_stream_is_whole", lambda record: record.tcp[3].pop(first(record.tcp[3], "received"))),
    ("each_stream_is_whole", lambda record: swap_arrivals(record.tcp[3])),
    ("totals_add_up", lambda record: record.summary["packets"].update(in_flight=-1)),
    ("logs_have_no_gap", cut_out_time),
    ("logs_have_no_gap", lambda record: record.tcp[3].pop()),
]
DOCTORED_BEACONS = [
    ("nothing_arrives_early", lambda record: record.host["rdma"].update(pcie_delay="550ns")),
    ("nothing_arrives_early", lambda record: record.host["rdma"].update(pcie_delay="450ns")),
    ("arrivals_are_in_order", lambda record: record.logs[3].reverse()),
    ("work_takes_its_time", lambda record: change(record.logs[3], "computed", took_ns=-10)),
    ("work_takes_its_time", lambda record: setattr(record, "instruction_ns", 0.13)),
    ("work_takes_its_time", lambda record: change(record.logs[3], "sent", took_ns=-60)),
    ("payloads_are_intact", lambda record: change(record.logs[3], "received", nic=1)),
    ("payloads_are_intact", lambda record: change(record.logs[3], "read", hash=1)),
    ("each_datagram_is_received_once_or_dropped", lambda record: record.drops.popitem()),
    ("each_datagram_is_received_once_or_dropped", lambda record: record.drops.update(list(record.drops))),
    ("each_stream_is_whole", lambda record: record.logs[3].pop(first(record.logs[3], "read"))),
    ("totals_add_up", lambda record: record.summary["packets"].update(in_flight=-1)),
    ("logs_have_no_gap", lambda record: record.logs[3].pop(first(record.logs[3], "sent"))),
    ("logs_have_no_gap", lambda record: record.logs[3].pop()),
]
DOCTORED_TIMELINES = [
    ("clocks_lie_within_a_window", run_ahead),
    ("time_freezes_in_an_outage", move_in_an_outage),
    ("epochs_have_no_gap", lambda timeline: timeline.epochs.pop(3)),
    ("epochs_have_no_gap", lambda timeline: timeline.epochs.pop()),
    ("commits_stay", lambda timeline: timeline.statuses[-1].update(committed_ns=1)),
    ("commits_stay", lambda timeline: timeline.statuses[-1].update(committed_ns=0)),
    ("commits_stay", lambda timeline: timeline.statuses[-1].update(committed_ns=None)),
    ("dilation_is_reported", lambda timeline: timeline.epochs[3].update(dilation=1)),
    ("dilation_is_reported", hide_the_pause),
]


def assert_rejected(checks, subject, doctorings):
    assert {name for name, _ in doctorings} == {check.__name__ for _, check in checks}
    for number, (name, doctor) in enumerate(doctorings):
        doctored = copy.deepcopy(subject)
        doctor(doctored)
        assert name in [check for _, check in promises.broken(checks, doctored)], f"doctoring {number} passed"


@pytest.fixture
def stage(tmp_path):
    stage = Stage(tmp_path)
    yield stage
    stage.close()


def test_the_promises_hold_through_faults_and_doctored_records_are_rejected(stage, tmp_path):
    expected = undisturbed(tmp_path / "undisturbed")
    survive_faults(stage)
    assert stage.assert_promises_held(expected)["recoveries"] == 2

    assert_rejected(promises.OF_THE_RECORD, Record(stage.output), DOCTORED_RECORDS)
    assert_rejected(promises.OF_THE_TIMELINE, Timeline(stage.output, stage.watched), DOCTORED_TIMELINES)
    (stage.output / "hosts" / "h3" / "completions.csv").write_text("")
    assert list(promises.results_are_the_undisturbed_run_s(fingerprint(stage.output), expected))


def test_a_sender_s_report_may_be_neither_early_nor_repeated(tmp_path):
    undisturbed(folder := tmp_path / "out", *sets("stop=300us", "traffic.ring_all_reduce={size: 16kB}"))
    assert not list(promises.flows_are_what_the_guests_reported(folder))
    flow = next(row for row in rows(folder / "flows.csv") if row["waited"] == "1")
    path, other = (folder / f"hosts/h{flow[end]}/completions.csv" for end in ("src", "dst"))
    own, receivers = (re.search(rf"(?m)^{flow['flow']},.*\n", file.read_text())[0] for file in (path, other))
    text = path.read_text()
    for doctored in text + own, text.replace(own, receivers):
        path.write_text(doctored)
        assert list(promises.flows_are_what_the_guests_reported(folder))


def test_doctored_logs_of_beacons_are_rejected(tmp_path):
    undisturbed(tmp_path / "out", *BEACON_LOADS["counted-verbs"])
    record = beacons.Beacons(tmp_path / "out")
    assert not promises.broken(beacons.OF_THE_BEACONS, record)
    assert_rejected(beacons.OF_THE_BEACONS, record, DOCTORED_BEACONS)
