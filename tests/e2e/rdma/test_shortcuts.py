"""The NICs' shortcuts against their general path. SEEDS=FIRST-LAST draws other runs."""
import os
import random

import pytest

from harness import ROOT, TEST_GUESTS, experiment, program
from stock import run_everywhere

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-3").split("-"))
GENERAL = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "nic_shortcuts"}


def drawn(seed):
    draw = random.Random(seed).choice
    transport = ["nscc", "dcqcn", "dcqcn"][seed % 3]
    nics = draw([2, 4])
    switch = {"ecn": {"min": "20kB", "max": "200kB", "probability": 0.2},
              **({"port_buffer": "100kB", "trim": {}} if transport == "nscc"
                 else {"shared_buffer": {"size": f"{1300 * nics}kB"}, "pfc": {}})}
    return experiment(
        program("all", "rdma", "{index}", "{flows}", *draw([[], ["--poll", 1]])),
        topology={"fat_tree": {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 2}, "latency": "1us"},
        host={"nics": nics, "rdma": {"transport": transport, "pcie_delay": draw(["100ns", "500ns"])}},
        switch=switch, seed=seed,
        traffic={"sizes": "websearch", "load": 0.8, "duration": "1ms"},
        faults=[{"links": "host", "share": 0.5, "loss": "0.02%"},
                {"links": "host", "share": 0.5, "rate": "25Gbps", "at": "300us", "until": "400us"}],
        measure={"pcap": {"hosts": [draw(range(8))]}, "goodput": [draw(range(8))]})


def assert_alike(quick, general):
    assert quick.summary["flows"]["finished"] > 10
    assert quick.digest == general.digest
    assert quick.host_files() == general.host_files()
    captures = sorted(quick.path.rglob("*.pcap*"))
    assert captures
    for capture in captures:
        assert capture.read_bytes() == (general.path / capture.relative_to(quick.path)).read_bytes()


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_they_change_no_result_under_pauses_marks_loss_faults_captures_and_restores(lab, seed):
    quick = run_everywhere(lab, drawn(seed))
    assert_alike(quick, lab.run(drawn(seed), env=GENERAL))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1, 3))
def test_a_law_that_was_idle_sees_what_it_would_have(lab, seed):
    settings = drawn(3 * seed + 1)
    settings["host"]["rdma"]["transport"] = str(ROOT / "tests/rdma/dozing_law.c")
    quick = run_everywhere(lab, settings)
    assert any(quick.path.rglob("nic-series.csv"))
    assert_alike(quick, lab.run(settings, env=GENERAL))


@pytest.mark.parametrize("transport", ["hpcc", "swift"])
@pytest.mark.parametrize("seed", range(FIRST, LAST + 1, 3))
def test_usual_frames_with_telemetry_or_delays_are_read_alike(lab, seed, transport):
    settings = drawn(3 * seed + 1)
    settings["host"]["rdma"]["transport"] = transport
    settings["switch"].update(ecn="off", telemetry=transport == "hpcc")
    assert_alike(lab.run(settings), lab.run(settings, env=GENERAL))


@pytest.mark.parametrize("seed", [FIRST, LAST])
def test_an_only_nic_stops_for_its_hosts_answers(lab, seed):
    settings = drawn(seed)
    settings["host"]["nics"] = 1
    settings["topology"]["latency"] = "2us"
    settings["switch"].update({"shared_buffer": {"size": "8MB"}} if "pfc" in settings["switch"] else {})
    assert_alike(lab.run(settings), lab.run(settings, env=GENERAL))


def test_a_switch_sees_and_captures_the_same_bytes(lab):
    settings = drawn(1)
    settings["switch"]["tor"] = {"own": {"code": str(ROOT / "tests/fabric/fickle_switch.c")}}
    settings.update(measure={"pcap": {"ports": "tor0"}}, stop="400us")
    assert_alike(lab.run(settings, "--local", 2), lab.run(settings, env=GENERAL))


def test_a_host_that_slept_through_fetches_may_write_there(lab):
    settings = experiment(program(0, TEST_GUESTS / "rdma_cases", "late_writes"), host={"rdma": {}})
    quick, general = lab.run(settings), lab.run(settings, env=GENERAL)
    were_sent = [row.split()[0] for row in quick.text(0).splitlines()[:-1]]
    assert were_sent == sorted(were_sent, reverse=True) and set(were_sent) == {"0", "1"}
    assert (quick.text(0), quick.digest) == (general.text(0), general.digest)


def test_zeros_replace_what_a_host_has_written_into_untouched_memory(lab):
    settings = experiment(program(0, TEST_GUESTS / "rdma_cases", "overwritten_zeros"), host={"rdma": {}})
    assert lab.run(settings).text(0) == "right\n"
