"""A network gives a flow one ideal time, and no lone flow of full packets is quicker, on any topology."""
import random

import pytest
import yaml

from harness import GUESTS, ROOT, TEST_GUESTS, experiment, fat_tree, program

RATES_GBPS = [5, 10, 25, 40, 100, 400]
ROUTINGS = ["ecmp", "spray", "flowlet", "adaptive"]
TRANSPORT = program("all", GUESTS / "transport", "{index}", "{flows}")


def play(lab, player, rows, **settings):
    (lab.inputs / "list.csv").write_text("src,dst,bytes,start_ns\n" + "".join(f"{row}\n" for row in rows))
    return lab.run(experiment(player, traffic={"file": "list.csv"}, **settings)).table("flows.csv")


def random_medium(chance):
    return {"rate": f"{chance.choice(RATES_GBPS)}Gbps", "latency": f"{chance.choice([50, 1000, 7000])}ns"}


def random_tree(chance):
    uplinks = chance.randint(1, 4)
    shape = {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 2, "rack_uplinks": uplinks,
             "pod_uplinks": uplinks * chance.randint(1, 3)}
    media = {tier: random_medium(chance) for tier in ("host", "aggregation", "core")}
    by_tier = {key: {tier: medium[key] for tier, medium in media.items()} for key in ("rate", "latency")}
    switch = {tier: {"routing": chance.choice(ROUTINGS)} for tier in ("tor", "aggregation", "core")}
    return {"fat_tree": shape, **by_tier}, switch, []


def random_graph(chance):
    """A ring with chords and parallel links, of which one may be down."""
    names = [f"s{i}" for i in range(chance.randint(4, 7))]
    pairs = [[names[i - 1], name] for i, name in enumerate(names)] + [chance.sample(names, 2) for _ in names]
    links = [{"between": [host, chance.choice(names)], **random_medium(chance)} for host in range(8)]
    links += [{"between": pair, **random_medium(chance)}
              for pair in pairs for _ in range(chance.randint(1, 3))]
    faults = [{"link": "<>".join(chance.choice(pairs)), "down": True, "at": "55ms"}] * chance.randint(0, 1)
    graph = {"hosts": 8, "switches": names, "links": links}
    return {"graph": graph}, {"routing": chance.choice(ROUTINGS)}, faults


@pytest.mark.parametrize("seed", range(24))
def test_a_lone_flow_is_never_quicker_than_its_ideal(lab, seed):
    chance = random.Random(seed)
    topology, switch, faults = (random_graph if seed % 3 else random_tree)(chance)
    mtu = chance.choice([1500, 4200, 9000])
    full = mtu - 28
    sizes = [chance.choice([chance.randint(1, full), full * chance.randint(2, 9),
                            full * chance.randint(10, 200), chance.randint(full, 50 * full)])
             for _ in range(40)]
    rows = ["{},{},{},{}".format(*chance.sample(range(8), 2), size, (1 + 10 * i) * 1_000_000)
            for i, size in enumerate(sizes)]

    def flows_on(topology, faults):
        return play(lab, program("all", TEST_GUESTS / "lone_flow_static", "{index}", "{flows}"), rows,
                    seed=seed, topology={**topology, "mtu": mtu}, faults=faults, host={"call_cost": "1ns"},
                    switch={"port_buffer": "10MB", "latency": "300ns", **switch})

    flows = ideals = flows_on(topology, faults)
    if faults:  # A detour may be quicker, so later flows are held to a network that never had the links.
        ends, graph = set(faults[0]["link"].split("<>")), topology["graph"]
        links = [link for link in graph["links"] if set(link["between"]) != ends]
        ideals = flows[:6] + flows_on({"graph": {**graph, "links": links}}, [])[6:]
    for flow, ideal, size in zip(flows, ideals, sizes, strict=True):
        # The ideal keeps packets in order, but a short last one is stored and forwarded sooner.
        short_ns = (size % full + 28 + 38) * 8 / min(RATES_GBPS) if size > full and size % full else 0
        assert int(flow["fct_ns"]) >= int(ideal["ideal_ns"]) - short_ns, flow
    assert min(float(flow["slowdown"]) for flow in flows) < 1.01, "an ideal is something that can be reached"


@pytest.mark.parametrize("rates", [[5, 100, 100], [100, 100, 5]])
def test_the_order_of_unequal_links_does_not_matter(lab, rates):
    links = [[0, "a"], [1, "b"], *({"between": ["a", "b"], "rate": f"{rate}Gbps"} for rate in rates)]
    topology = {"graph": {"hosts": 2, "switches": ["a", "b"], "links": links}, "latency": "1us"}
    flow, = play(lab, TRANSPORT, ["0,1,3000000,100000"], topology=topology)
    assert flow["ideal_ns"] == "247479" and float(flow["slowdown"]) > 1


@pytest.mark.parametrize("routing,slowdown", [("ecmp", 1_635_357 / 417_382), ("spray", 1), ("adaptive", 1)])
def test_a_flow_is_held_to_what_its_paths_carry_together(lab, routing, slowdown):
    topology = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 1, "rack_uplinks": 4},
                "rate": {"host": "100Gbps", "aggregation": "25Gbps"}}
    flow, = play(lab, TRANSPORT, ["0,1,5000000,100000"], topology=topology, switch={"routing": routing})
    assert int(flow["ideal_ns"]) == 417_382 and 1 < float(flow["slowdown"]) / slowdown < 1.2


@pytest.mark.parametrize("at", ["0ms", "500ms"])
def test_a_fault_changes_no_ideal_though_its_detour_is_quicker(lab, at):
    links = [[0, "a"], [1, "b"], {"between": ["a", "b"], "rate": "1Gbps"}, ["a", "c"], ["c", "b"]]
    (calm,), (faulty,) = (play(lab, TRANSPORT, ["0,1,1000000,1000000"], faults=faults,
                               topology={"graph": {"hosts": 2, "switches": ["a", "b", "c"], "links": links}})
                          for faults in ([], [{"link": "a<>b", "down": True, "at": at}]))
    assert faulty["ideal_ns"] == calm["ideal_ns"] and 1 < float(calm["slowdown"]) < 1.05


@pytest.mark.parametrize("seed", range(8))
def test_the_ideal_is_near_the_best_use_of_unequal_paths(lab, seed):
    """Each packet is dealt to the path on which it would come first, and the far ones leave first."""
    chance = random.Random(seed)
    ways = [(chance.choice([5, 10, 25, 40]), chance.randint(1, 30) * 1000)
            for _ in range(chance.randint(2, 4))]
    links = [[0, "a"], [1, "b"]] + [{"between": [end, f"m{i}"], "rate": f"{gbps}Gbps", "latency": f"{ns}ns"}
                                    for i, (gbps, ns) in enumerate(ways) for end in "ab"]
    graph = {"hosts": 2, "switches": ["a", "b", *(f"m{i}" for i in range(len(ways)))], "links": links}
    counts = [1, 30, 300, 3000]
    flows = play(lab, TRANSPORT, [f"0,1,{1472 * count},{10**7 * i}" for i, count in enumerate(counts)],
                 topology={"graph": graph, "rate": "800Gbps", "latency": "100ns", "mtu": 1500}, stop="1s")
    bits = 8 * 1538
    arrivals = sorted(2 * ns + (place + 2) * bits / gbps for gbps, ns in ways for place in range(max(counts)))
    for flow, count in zip(flows, counts, strict=True):
        best = arrivals[count - 1] + 2 * (100 + bits / 800)
        assert best - 2 * bits / 5 <= int(flow["ideal_ns"]) <= best + 1


@pytest.mark.parametrize("file", sorted((ROOT / "examples/papers").glob("*.yaml")), ids=lambda it: it.stem)
def test_a_papers_variants_have_the_same_ideals(file):
    """Nothing else of theirs goes into an ideal."""
    settings = yaml.safe_load(file.read_text())

    def terms(variant):
        host = settings.get("host", {}) | variant.get("host", {})
        return (variant.get("topology"), variant.get("traffic"), variant.get("switch", {}).get("latency"),
                "rdma" in host, host.get("rdma", {}).get("pcie_delay"),
                host.get("tx_delay"), host.get("rx_delay"))

    found = [terms(variant or {}) for variant in settings.get("variants", {"only": {}}).values()]
    assert found == found[:1] * len(found)


def yardsticks(output):
    return ([flow["ideal_ns"] for flow in output.table("flows.csv")],
            [job["ideal_ns"] for job in output.summary["jobs"]],
            [(flow["earliest_ns"], flow["latency_ns"]) for flow in output.table("job_flows.csv")])


@pytest.mark.parametrize("seed", range(6))
def test_every_routing_and_player_gets_the_same_ideals(lab, seed):
    chance = random.Random(seed)
    topology, _, faults = (random_graph if seed % 2 else random_tree)(chance)
    sizes = [chance.randint(1, 10 ** chance.randint(2, 6)) for _ in range(12)]
    rows = ["{},{},{},{}\n".format(*chance.sample(range(8), 2), size, 300_000 * i)
            for i, size in enumerate(sizes)]
    (lab.inputs / "list.csv").write_text("src,dst,bytes,start_ns\n" + "".join(rows))
    shared = {"topology": {**topology, "mtu": chance.choice([4200, 9000])}, "seed": seed,
              "faults": [{**fault, "at": "1ms"} for fault in faults], "stop": "20ms",
              "traffic": {"file": "list.csv", "ring_all_reduce": {"size": "200kB"},
                          "completion": chance.choice(["receiver", "sender"])}}
    rivals = [["transport"], ["transport", "--payload", "512"], ["tcp"]]
    nics = [{"transport": "dcqcn"}, {"transport": "nscc"}, {"transport": "nscc", "parameters": {"paths": 1}}]
    hosts = [{"rdma": nic} for nic in nics] if seed % 3 == 0 else [{}] * 3
    if seed % 3 == 0:
        rivals = [["rdma"], ["rdma"], ["rdma"], ["transport"]]
    found = []
    for place, routing in enumerate(ROUTINGS):
        name, *options = rivals[place % len(rivals)]
        player = program("all", GUESTS / name, "{index}", "{flows}", *options)
        switch = {"routing": routing, "port_buffer": "10MB", "ecn": {"min": "100kB"}, "trim": {}}
        found.append(yardsticks(lab.run(experiment(player, switch=switch, host=hosts[place % 3], **shared))))
    assert all(found[0]) and found == [found[0]] * len(ROUTINGS)


def test_a_transport_that_spreads_unannounced_has_the_ideal_of_all_paths(lab):
    (lab.inputs / "own.c").write_text((ROOT / "src/rdma/nscc.c").read_text().replace('"paths"', '"ports"'))
    topology = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 1, "rack_uplinks": 4},
                "rate": {"host": "100Gbps", "aggregation": "25Gbps"}}
    flows = play(lab, program("all", "rdma", "{index}", "{flows}"), ["0,1,2000000,10000"] * 6,
                 topology=topology, host={"rdma": {"transport": "./own.c"}},
                 switch={"port_buffer": "330kB", "trim": {}, "ecn": {"min": "66kB", "max": "264kB"}})
    assert [int(flow["ideal_ns"]) for flow in flows] == [pytest.approx(2e6 * 8 / 100, rel=0.1)] * 6


@pytest.mark.parametrize("seed", range(6))
def test_on_one_path_a_short_last_packet_meets_its_ideal(lab, seed):
    chance = random.Random(seed)
    nodes = [0, *(f"s{i}" for i in range(chance.randint(1, 4))), 1]
    links = [{"between": list(pair), **random_medium(chance)} for pair in zip(nodes, nodes[1:])]
    rows = [f"{i % 2},{1 - i % 2},{chance.randint(9000, 40_000)},{(1 + i) * 1_000_000}" for i in range(10)]
    flows = play(lab, program("all", TEST_GUESTS / "lone_flow_static", "{index}", "{flows}"), rows,
                 topology={"graph": {"hosts": 2, "switches": nodes[1:-1], "links": links}, "mtu": 9000},
                 host={"call_cost": "1ns"})
    assert all(0 <= int(flow["fct_ns"]) - int(flow["ideal_ns"]) < 30 for flow in flows), flows


@pytest.mark.parametrize("guest, switch", [("transport", {}), ("ndp", {"trim": {}}), ("sctp", {}),
                                           ("minimal", {})])
def test_the_players_fill_jumbo_frames(lab, guest, switch):
    flows = play(lab, program("all", guest, "{index}", "{flows}"), ["0,7,8000,5000000", "0,7,17000,6000000"],
                 topology=fat_tree(2, 2, 2, rate="10Gbps", mtu=9000), switch=switch)
    assert all(float(flow["slowdown"]) >= 1 for flow in flows)
