"""Swift tells cable from queue where the switches choose among paths of unequal lengths or rates."""
import os
import random

import pytest

from baselines.test_detours import diamond
from baselines.test_own_paths import DEEP, over_rdma, shares
from machines import assert_outlives_a_kill_and_a_move

FIRST, LAST = map(int, os.environ.get("SEEDS", "3-8").split("-"))


def over_two_paths(lab, flows, routing, slow="10us", **settings):
    return over_rdma(lab, flows, "swift", topology=diamond("1us", slow, 4),
                     switch={**DEEP, "routing": routing}, **settings)


def ends_us(lab, settings):
    return [float(row["fct_ns"]) / 1000 for row in lab.run(settings).table("flows.csv")]


@pytest.mark.parametrize("routing", ["spray", "adaptive"])
def test_a_lone_flow_over_both_paths_fills_its_link(lab, routing):
    assert ends_us(lab, over_two_paths(lab, [(1, 0, 20_000_000, 0)], routing))[0] < 1700


@pytest.mark.parametrize("routing", ["spray", "flowlet"])
def test_a_flow_forgets_the_quick_path_when_that_fails(lab, routing):
    faults = [{"link": "l<>x", "down": True, "at": "300us"}]
    assert ends_us(lab, over_two_paths(lab, [(1, 0, 20_000_000, 0)], routing, faults=faults))[0] < 4000


def test_each_flowlet_has_its_own_round_trip(lab):
    settings = over_two_paths(lab, [], "flowlet")
    rows = "".join(f"1,0,10000000,0,{flow},200000\n" for flow in range(9))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns,after,delay_ns\n1,0,10000000,0,,0\n" + rows)
    ends = ends_us(lab, settings)
    assert max(end - before - 200 for before, end in zip(ends, ends[1:])) < 1300


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_latecomer_does_not_take_the_queue_for_cable(lab, seed):
    flows = [(1, 0, "endless", 100), (2, 0, "endless", 100), (3, 0, "endless", 1000)]
    rates = shares(lab, over_two_paths(lab, flows, "flowlet", "5us", seed=seed))
    assert len(rates) == 3 and sum(rates) > 90 and max(rates) < 2.5 * min(rates)


def drawn_paths(seed):
    """Host 0 is behind the one bottleneck, which either path could fill."""
    draw = random.Random(seed)
    ways = {way: (draw.choice([25, 40, 100, 400]), draw.randrange(500, 8000)) for way in "xy"}
    links = [{"between": [0, "r"], "rate": "25Gbps"}, ["1-4", "l"]] + [
        {"between": [["l", "r"], way], "rate": f"{gbps}Gbps", "latency": f"{ns}ns"}
        for way, (gbps, ns) in ways.items()]
    flows = [(host, 0, "endless", draw.randrange(100, 2000)) for host in range(1, draw.choice([4, 5]))]
    switch = {**DEEP, "routing": draw.choice(["flowlet", "flowlet", "spray", "adaptive"])}
    round_trips = [4 * (2000 + ns) + 4200 * 8 * (1 / 100 + 2 / gbps + 1 / 25) for gbps, ns in ways.values()]
    topology = {"graph": {"hosts": 5, "switches": list("lrxy"), "links": links}, "latency": "2us"}
    return flows, round_trips, {"topology": topology, "switch": switch, "seed": seed}


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_shares_differ_by_no_more_than_round_trips_do(lab, seed):
    """Swift gives equal windows to flows that meet one queue, whenever they start."""
    flows, round_trips, settings = drawn_paths(seed)
    rates = shares(lab, over_rdma(lab, flows, "swift", **settings))
    assert len(rates) == len(flows) and sum(rates) > 23.5
    queue = max(round_trips) / 2
    widest = 1.2 * (max(round_trips) + queue) / (min(round_trips) + queue)
    # Where the choice is made for each packet, all flows have the same round trips.
    assert max(rates) / min(rates) < (widest if settings["switch"]["routing"] == "flowlet" else 1.1)


def test_a_latecomer_beside_a_slower_link_gets_no_more_than_its_share(lab):
    topology = diamond("1us", "1us", 6)
    topology["graph"]["links"][-1]["rate"] = "10Gbps"
    flows = [(1, 0, "endless", 100), (2, 0, "endless", 100), (3, 0, "endless", 1000)]
    settings = over_rdma(lab, flows, "swift", topology=topology, switch={**DEEP, "routing": "flowlet"})
    assert shares(lab, settings) == pytest.approx([32.6] * 3, rel=0.2)
    assert_outlives_a_kill_and_a_move(lab, {**settings, "stop": "6ms"})


# Each acknowledgement's round trip, and that less its waits.
LOGGING = """#include "slowlight_law.h"
static void on_open(const struct law_event* e) { e->flow->window = 200; }
static void on_ack(const struct law_event* e) {
  nic_log("whole", (double)e->round_trip);
  nic_log("empty", (double)e->flow->round_trip_min);
}
static const struct law law = {.open = on_open, .ack = on_ack, DELIVERY};
"""


@pytest.mark.parametrize("delivery, routing", [(".delivery = LAW_SELECTIVE", "spray"),
                                               (".delivery = LAW_GO_BACK_N, .telemetry_hops = 3", "flowlet")])
def test_the_waits_are_all_that_a_load_adds_to_a_round_trip(lab, delivery, routing):
    (lab.inputs / "law.c").write_text(LOGGING.replace("DELIVERY", delivery))

    def logged(flows, *options):
        settings = over_rdma(lab, flows, "swift", host={"rdma": {"transport": "./law.c"}},
                             topology={**diamond("1us", "3us", 4), "mtu": 4400},  # so all are full
                             switch={**DEEP, "routing": routing, "telemetry": True, "latency": "300ns"})
        rows = [row.split(",") for row in lab.run(settings, *options).text(1, "nic-series.csv").split()]
        return [[float(value) / 1000 for _, name, value in rows if name == wanted]
                for wanted in ("whole", "empty")]

    alone, _ = logged([(1, 0, 4096 * 500, 0)])
    whole, empty = logged([(src, dst, 4096 * 500, 0) for src, dst in [(1, 0), (2, 0), (0, 1), (3, 1)]],
                          "--local", 2)
    assert max(whole) > 3 * max(alone)
    # Either direction may take the way that is 4 us longer.
    errors = [(time - min(alone) + 2000) % 4000 - 2000 for time in empty]
    assert max(map(abs, errors)) < 20 and max(empty) < min(alone) + 8020
