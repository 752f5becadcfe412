"""A `rate` fault slows what a host's NIC sends. SEEDS=FIRST-LAST plays others."""
import os
import random
from collections import defaultdict

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight
from machines import assert_outlives_a_kill_and_a_move

FIRST, LAST = map(int, os.environ.get("SEEDS", "0-5").split("-"))
SENDERS = [("transport", {}), ("rdma", {"rdma": {}}), ("tcp", {"cpu": "counted"}),
           ("tcp", {"stack": "linux"}), ("tcp", {"rdma": {}})]
TARGETS = [{"link": "h0<>tor0"}, {"switch": "tor0"}, {"links": "host", "share": "100%"},
           {"links": "all", "share": 1}]


def slowed(lab, guest, host, fault, size, nics=1):
    rows = "".join(f"0,{peer},{size},100000,{peer % nics}\n" for peer in (1, 2, 3))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns,src_nic\n" + rows)
    return experiment(program("all", GUESTS / guest, "{index}", "{flows}"), topology=fat_tree(1, 1, 4),
                      host={**host, "nics": nics}, traffic={"file": "flows.csv"}, faults=[fault],
                      switch={"port_buffer": "16MB"})


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_each_packet_leaves_at_the_rate_of_its_time(lab, seed):
    draw = random.Random(seed)
    gbps, at, length = draw.choice([3, 10, 25]), draw.randrange(150_000), draw.randrange(20_000, 60_000)
    every = length + draw.randrange(1, 9_000)
    fault = {**TARGETS[seed % 4], "rate": f"{gbps}Gbps", "at": f"{at}ns", "every": f"{every}ns",
             "for": f"{length}ns", "until": "20ms"}
    settings = {**slowed(lab, *SENDERS[seed % 5], fault, 1_000_000, draw.choice([1, 2])),
                "trace": {"packets": "all"}}
    output = lab.run(settings)
    assert output.summary["flows"]["finished"] == 3
    free, rates = defaultdict(int), set()
    for row in output.table("trace.csv.zst"):
        if (row["event"], row["node"]) != ("send", "h0"):
            continue
        start, end = int(row["time_ps"]), int(row["done_ps"])
        is_slow = at * 1000 <= start < 20e9 and (start - at * 1000) % (every * 1000) < length * 1000
        rate = gbps if is_slow else 100
        assert end - start == -(-(max(int(row["bytes"]), 46) + 38) * 8000 // rate)
        assert start >= free[row["link"]]
        free[row["link"]] = end
        rates.add(rate)
    assert rates == {gbps, 100}
    slowlight("verify", output.path)
    assert lab.run(settings, "--local", 2).digest == output.digest
    assert "sends are as recorded" in slowlight("replay", output.path, "--host", 0).stderr


@pytest.mark.parametrize("guest, host", SENDERS[:2], ids=["sockets", "rdma"])
def test_a_slowed_nic_is_kept_busy_through_a_kill_and_a_move(lab, guest, host):
    fault = {"link": "h0>tor0", "rate": "10Gbps", "every": "100us", "for": "50us", "until": "20ms"}
    settings = slowed(lab, guest, host, fault, 12_000_000)
    last_ns = max(int(flow["fct_ns"]) for flow in lab.run(settings).table("flows.csv"))
    assert 36e6 * 8 / last_ns == pytest.approx(55, rel=0.06)
    assert_outlives_a_kill_and_a_move(lab, {**settings, "stop": "6ms"})
