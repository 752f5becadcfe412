"""A `rate` fault slows what a host's NIC sends. SEEDS=FIRST-LAST plays others."""
import os
import random
from bisect import bisect_right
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
def test_each_bit_leaves_at_the_rate_of_its_time(lab, seed):
    draw = random.Random(seed)
    gbps, at, length = draw.choice([3, 10, 25]), draw.randrange(150_000), draw.randrange(20_000, 60_000)
    every = length + draw.randrange(1, 9_000)
    fault = {**TARGETS[seed % 4], "rate": f"{gbps}Gbps", "at": f"{at}ns", "every": f"{every}ns",
             "for": f"{length}ns", "until": "20ms"}
    settings = {**slowed(lab, *SENDERS[seed % 5], fault, 1_000_000, draw.choice([1, 2])),
                "trace": {"packets": "all"}}
    output = lab.run(settings)
    assert output.summary["flows"]["finished"] == 3
    edges = [1000 * (begin + offset) for begin in range(at, 20_000_000, every) for offset in (0, length)]

    def last_bit(time, ip_bytes):
        millibits = (max(ip_bytes, 46) + 38) * 8000
        for place in range(bisect_right(edges, time), len(edges)):
            rate = gbps if place % 2 else 100
            rates.add(rate)
            if millibits <= rate * (edges[place] - time):
                return time - (-millibits // rate)
            millibits -= rate * (edges[place] - time)
            time = edges[place]

    free, rates = defaultdict(int), set()
    for row in output.table("trace.csv.zst"):
        if (row["event"], row["node"]) != ("send", "h0"):
            continue
        start, end = int(row["time_ps"]), int(row["done_ps"])
        assert end == last_bit(start, int(row["bytes"]))
        assert start >= free[row["link"]]
        free[row["link"]] = end
    assert rates == {gbps, 100}
    slowlight("verify", output.path)
    assert lab.run(settings, "--local", 2).digest == output.digest
    assert "sends are as recorded" in slowlight("replay", output.path, "--host", 0).stderr


@pytest.mark.parametrize("guest, host", [*SENDERS, ("transport", {"nics": 2})])
@pytest.mark.parametrize("link", ["h0>tor0", "tor0>h1"])
def test_a_slowed_link_is_free_soon_after_its_fault(lab, guest, host, link):
    """The first packet would need 3.3 ms at the fault's rate, and the second waits behind it."""
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,8000,5000000\n")
    output = lab.run(experiment(program("all", GUESTS / guest, "{index}", "{flows}"), host=host,
                                topology=fat_tree(1, 1, 2), traffic={"file": "flows.csv"},
                                faults=[{"link": link, "rate": "10Mbps", "at": "5ms", "until": "5100us"}],
                                trace={"packets": "all"}))
    assert 100_000 < int(output.table("flows.csv")[0]["fct_ns"]) < 130_000
    slowlight("verify", output.path)


@pytest.mark.parametrize("drawn", [{"timing": "random"}, {"redraw": True}, {}])
def test_verify_allows_what_drawn_slowdowns_do_to_a_packet(lab, drawn):
    fault = {"links": "host", "share": "50%", "rate": "1Gbps", "every": "20us", "for": "7us", "until": "2ms"}
    settings = {**slowed(lab, "rdma", {"rdma": {}}, fault | drawn, 1_000_000), "trace": {"packets": "all"}}
    slowlight("verify", lab.run(settings).path)


@pytest.mark.parametrize("stop", ["1ms", "1010us", "1020us"])
def test_verify_knows_that_no_episode_begins_after_the_stop(lab, stop):
    fault = {"link": "h0>tor0", "rate": "10Gbps", "every": "100us", "for": "20us"}
    settings = {**slowed(lab, "transport", {}, fault, 100_000_000), "stop": stop, "trace": {"packets": "all"}}
    slowlight("verify", lab.run(settings).path)


@pytest.mark.parametrize("guest, host", SENDERS[:2], ids=["sockets", "rdma"])
def test_a_slowed_nic_is_kept_busy_through_a_kill_and_a_move(lab, guest, host):
    fault = {"link": "h0>tor0", "rate": "10Gbps", "every": "100us", "for": "50us", "until": "20ms"}
    settings = slowed(lab, guest, host, fault, 12_000_000)
    last_ns = max(int(flow["fct_ns"]) for flow in lab.run(settings).table("flows.csv"))
    assert 36e6 * 8 / last_ns == pytest.approx(55, rel=0.06)
    assert_outlives_a_kill_and_a_move(lab, {**settings, "stop": "6ms"})
