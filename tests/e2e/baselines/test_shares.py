"""Endless flows get their fair shares, whatever their rates, distances and starts."""
import pytest

from baselines.test_own_paths import SWITCHES, listing, shares
from harness import paper_table


@pytest.mark.parametrize("name, seed, stop_ms", [
    ("hpcc", 5, 30), ("hpcc", 10, 40), ("sctp", 6, 40), ("sctp", 9, 10), ("transport", 1, 4),
    ("ndp", 2, 4), ("tcp", 3, 10), ("rdma-dcqcn", 4, 20), ("rdma-hpcc", 11, 20),
    ("rdma-swift", 7, 10), ("rdma-nscc", 8, 10)])
def test_a_drawn_pattern(name, seed, stop_ms):
    [row] = paper_table("baseline_shares.py", name, "--patterns", "--draws", 1, "--seed", seed,
                        "--stop-ms", stop_ms)
    assert row["verdict"] == "right"


def star(rates, latency):
    links = [{"between": [host, "s"], "rate": f"{gbps}Gbps"} for host, gbps in enumerate(rates)]
    return {"graph": {"hosts": len(rates), "switches": ["s"], "links": links}, "latency": latency}


@pytest.mark.parametrize("latency", ["500ns", "2us"])
def test_hpcc_flows_from_unequal_nics_do_not_fall_into_step(lab, latency):
    flows = [(host, 0, "endless", 100) for host in (1, 2)]
    settings = listing(lab, flows, "hpcc", switch=SWITCHES["hpcc"], topology=star([100, 400, 100], latency))
    measure = {"goodput": 0, "interval": "20ms", "from": "20ms"}
    rows = lab.run({**settings, "stop": "40ms", "measure": measure}).table("goodput.csv")
    low, high = sorted(float(row["gbps"]) for row in rows)
    assert high < 1.25 * low and high + low > 90 * 4096 / (4096 + 32)


def test_hpcc_paces_a_lone_flow_alike_under_every_seed(lab):
    settings = listing(lab, [(1, 0, 3_000_000, 100)], "hpcc", switch=SWITCHES["hpcc"],
                       topology=star([100, 400], "1us"))
    first, second = (lab.run({**settings, "seed": seed}).table("flows.csv") for seed in (1, 2))
    assert first == second


def test_an_sctp_sender_with_a_slower_nic_gets_its_share(lab):
    flows = [(host, 0, "endless", 100) for host in (1, 2, 3)]
    assert min(shares(lab, listing(lab, flows, "sctp", topology=star([100, 100, 100, 25], "1us")))) > 18


def test_an_sctp_receiver_with_a_slower_nic_gets_its_share_of_a_deep_queue(lab):
    links = [["3-5", "l"], ["l", "r"], ["1-2", "r"], {"between": [0, "r"], "rate": "25Gbps"}]
    topology = {"graph": {"hosts": 6, "switches": ["l", "r"], "links": links}, "latency": "1us"}
    flows = [(host + 3, host, "endless", 100) for host in range(3)]
    [gbps] = shares(lab, listing(lab, flows, "sctp", topology=topology, switch={"port_buffer": "2MB"}))
    assert gbps > 22
