"""`plan` samples enough traffic to predict from, however slow the links or rare the flows."""
import json
import time

import pytest
import yaml

from harness import fat_tree, slowlight
from reports.test_job_figures import TRACE

SLOW = {"stop": "100s", "programs": [{"run": ["transport", "{index}", "{flows}"]}],
        "topology": {"fat_tree": {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 4},
                     "rate": "1Gbps", "latency": "25us", "mtu": 1500},
        "traffic": {"sizes": "websearch", "load": 0.3, "duration": "1s"}}
SPARSE = {**SLOW, "stop": "2h", "topology": {**SLOW["topology"], "rate": "100Gbps", "latency": "2us"},
          "traffic": {"sizes": "10kB", "load": 0.0000002, "duration": "1h"}}


@pytest.mark.parametrize("settings", [SLOW, SPARSE], ids=["slow links", "rare flows"])
def test_a_run_with_little_traffic_is_not_predicted_to_be_long(lab, settings):
    """The samples hold about a tenth of the traffic or more, so on any machine they bound the prediction."""
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(settings))
    began = time.monotonic()
    answer = slowlight("plan", lab.inputs / "e.yaml", "--local", 2, "--threads", 1, "--json").stdout
    assert 0 < json.loads(answer)["predictions"][0]["wall_s"] < 30 * (time.monotonic() - began)


def test_the_length_of_a_job_is_given_as_a_least_time_and_is_one(lab):
    """A ring in one rack meets no congestion, so no job comes closer to that time."""
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump({**SLOW, "traffic": {"ring_all_reduce": {"size": "8MB", "hosts": "0-3"}}}))
    table = slowlight("plan", file, "--threads", 1).stdout
    assert table.startswith("At least") and "least time" in table
    plan = json.loads(slowlight("plan", file, "--threads", 1, "--json").stdout)
    slowlight("run", file, "--threads", 1, "-o", output := lab.inputs.parent / "whole")
    measured = json.loads((output / "summary.json").read_text())["virtual_ns"]
    assert 0.8 * measured < plan["least_virtual_ns"] <= measured


@pytest.mark.parametrize("job", [
    {"tree_all_reduce": {"size": "2MB"}}, {"all_to_all": {"size": "500kB"}},
    {"all_to_all": {"size": "500kB", "iterations": 3}}, {"file": "step.goal"}], ids=str)
def test_a_jobs_least_length_is_its_ideal(lab, job):
    (lab.inputs / "step.goal").write_text(TRACE % 5_000_000)
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump({"programs": SLOW["programs"], "topology": fat_tree(1, 2, 4),
                                    "traffic": job}))
    plan = json.loads(slowlight("plan", file, "--threads", 1, "--json").stdout)
    slowlight("run", file, "--threads", 1, "-o", output := lab.inputs.parent / "whole")
    played, = json.loads((output / "summary.json").read_text())["jobs"]
    assert plan["least_virtual_ns"] == played["start_ns"] + played["ideal_ns"]
    assert plan["virtual_ns"] >= plan["least_virtual_ns"]


def test_a_trickle_after_a_short_load_is_not_taken_for_the_load(lab):
    """The sample plays all of the load, so on any machine it bounds the prediction."""
    heartbeat = {"hosts": 0, "run": ["bash", "-c", "while :; do echo >/dev/udp/h1/9; sleep 0.0001; done"]}
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump({
        "stop": "2ms", "topology": fat_tree(1, 4, 16), "programs": [*SLOW["programs"], heartbeat],
        "traffic": {"sizes": "100kB", "load": 0.6, "duration": "200us"},
        "faults": [{"host": 3, "crash": True, "at": "150us"}]}))
    for _ in range(4):  # where the epochs end is up to the machine
        began = time.monotonic()
        answer = slowlight("plan", lab.inputs / "e.yaml", "--threads", 1, "--epoch", "10ms", "--json").stdout
        assert 0 < json.loads(answer)["predictions"][0]["wall_s"] < 30 * (time.monotonic() - began)


@pytest.mark.parametrize("limit, virtual_s", [([], 1000), (["-c", "101"], 1)], ids=["endless", "ends"])
def test_the_start_of_programs_without_traffic_is_not_taken_for_their_whole_run(lab, limit, virtual_s):
    """The samples hold about a quarter of the packets or all, so on any machine they bound the prediction."""
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump({
        "stop": "1000s", "topology": fat_tree(1, 1, 2),
        "programs": [{"hosts": 0, "run": ["ping", "-4q", "-i", "0.01", *limit, "h1"]}]}))
    began = time.monotonic()
    plan = json.loads(slowlight("plan", lab.inputs / "e.yaml", "--threads", 1, "--json").stdout)
    assert 0 < plan["predictions"][0]["wall_s"] < 100 * (time.monotonic() - began)
    assert plan["virtual_ns"] == pytest.approx(virtual_s * 1e9, rel=0.1)


def test_a_costly_start_of_programs_is_part_of_the_prediction(lab):
    """Eight hosts on one thread each do what is timed here, so it takes them about eight times as long."""
    began = time.process_time()
    sum(range(15_000_000))
    once_s = time.process_time() - began
    script = "import time; sum(range(15_000_000)); [time.sleep(0.01) for _ in range(1000)]"
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump({
        "stop": "3s", "topology": fat_tree(1, 1, 8),
        "programs": [{"hosts": "all", "run": ["/usr/bin/python3", "-Sc", script]}]}))
    plan = json.loads(slowlight("plan", lab.inputs / "e.yaml", "--threads", 1, "--json").stdout)
    assert plan["predictions"][0]["wall_s"] > 2 * once_s
