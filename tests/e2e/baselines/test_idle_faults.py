"""A fault that strikes no packet changes no flow, whoever plays it."""
import random

import pytest

from baselines.test_own_paths import SWITCHES, listing
from harness import TEST_GUESTS

SOCKETS = {"transport": {}, "ndp": {"trim": {}}, "hpcc": {"telemetry": True}, "tcp": {}, "sctp": {},
           "minimal": {}, "homa": {}}
PLAYERS = [*SOCKETS, *(f"rdma-{law}" for law in SWITCHES)]
FIRST_START_US = 2000  # `tcp` connects a millisecond ahead


def draw_faults(draw, links):
    """One of each kind. They are over before the first packet, or begin after the last."""
    kinds = [{"loss": "1%"}, {"down": True}, {"down": True, "reroute": "never"}, {"rate": "10Gbps"}]
    times = [{"at": "1us", "until": "2us"}, {"at": "900ms"}]
    return [{"link": draw.choice(links), **kind, **draw.choice(times)} for kind in kinds]


def assert_that_faults_change_nothing(lab, settings, faults):
    without, beside = (lab.run({**settings, "stop": "1s", "faults": each}) for each in ([], faults))
    assert all(row["fct_ns"] for row in without.table("flows.csv"))
    assert beside.table("flows.csv") == without.table("flows.csv")
    assert beside.summary["packets"] == without.summary["packets"]


def played_by(lab, name, flows, switch, **settings):
    guest, _, law = name.partition("-")
    return listing(lab, flows, TEST_GUESTS / "homa_over_udp" if guest == "homa" else guest,
                   switch=(SWITCHES[law] if law else {**SOCKETS[guest], "port_buffer": "8MB"}) | switch,
                   host={"rdma": {"transport": law}} if law else {}, **settings)


def draw_flows(draw, hosts, count):
    return [(*draw.sample(range(hosts), 2), int(10**draw.uniform(3, 6.3)),
             FIRST_START_US + draw.randrange(200)) for _ in range(count)]


@pytest.mark.parametrize("name", PLAYERS)
@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_on_a_tree(lab, name, routing):
    draw = random.Random(name + routing)
    if name in ("rdma-dcqcn", "rdma-hpcc") and routing == "spray":  # go-back-N needs its packets in order
        routing = "flowlet"
    tree = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 6, "rack_uplinks": 2}}
    settings = played_by(lab, name, draw_flows(draw, 12, 60), {"routing": routing}, topology=tree)
    faults = draw_faults(draw, ["tor0<>agg0.0", "tor1>agg0.1", "tor0>h0"])
    assert_that_faults_change_nothing(lab, settings, faults)


def on_a_ring(lab, name, flows):
    ring = [f"s{i}" for i in range(5 if name == "rdma-hpcc" else 8)]  # which refuses longer ones
    links = [[host, ring[host % len(ring)]] for host in range(8)]
    links += [[ring[i - 1], ring[i]] for i in range(len(ring))]
    return played_by(lab, name, flows, {}, topology={"graph": {"hosts": 8, "switches": ring, "links": links}})


@pytest.mark.parametrize("name, host", [
    *((name, {}) for name in PLAYERS), ("hpcc", {"stack": "linux"}),
    *((name, {"cpu": "counted"}) for name in ("transport", "ndp", "hpcc", "sctp"))])
def test_on_a_ring_whose_detours_are_long(lab, name, host):
    draw = random.Random(name)
    settings = on_a_ring(lab, name, draw_flows(draw, 8, 20))
    settings["host"] |= host
    assert_that_faults_change_nothing(lab, settings, draw_faults(draw, ["s0<>s1", "s2<>s3"]))


@pytest.mark.parametrize("name", ["transport", "sctp"])
@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_where_a_flow_starts_with_its_player(lab, name, cpu):
    flows = [(host, (host + 1 + host % 3) % 8, 100_000 * (host + 1), 0) for host in range(8)]
    settings = on_a_ring(lab, name, flows) | {"host": {"cpu": cpu}}
    assert_that_faults_change_nothing(lab, settings, [{"link": "s0<>s1", "down": True, "at": "900ms"}])


@pytest.mark.parametrize("name", ["transport", "ndp"])
def test_where_sprayed_packets_overtake_each_other_by_round_trips(lab, name):
    tree = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 8, "rack_uplinks": 2}}
    traffic = {"sizes": "hadoop", "load": 0.4, "start": "1ms", "duration": "10ms"}
    settings = played_by(lab, name, [], {"routing": "spray"}, topology=tree, traffic=traffic)
    assert_that_faults_change_nothing(lab, settings, [{"link": "tor0>h0", "loss": "1%", "until": "2us"}])


def test_where_a_paused_queue_outlasts_a_short_timeout(lab):
    flows = [(host, 0, 4_000_000, FIRST_START_US + 500 * host) for host in range(1, 16)]
    tree = {"fat_tree": {"racks_per_pod": 1, "hosts_per_rack": 16}, "rate": "10Gbps"}
    settings = played_by(lab, "rdma-dcqcn", flows, {"ecn": "off"}, topology=tree)
    faults = [{"link": "tor0>h1", "loss": "1%", "until": "2us"},
              {"link": "tor0>h2", "rate": "10Mbps", "until": "2us"}]  # which would make pause frames late
    assert_that_faults_change_nothing(lab, settings, faults)
