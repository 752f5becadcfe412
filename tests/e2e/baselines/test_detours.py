"""Baselines go by the round trip of the way that their packets now take."""
import pytest

from baselines.test_own_paths import first_slowdown, listing, over_rdma, shares

RING = [f"s{i}" for i in range(8)]
RING_LINKS = [[i, RING[i]] for i in range(8)] + [[RING[i - 1], RING[i]] for i in range(8)]
HOMES = {"transport": {}, "sctp": {}, "ndp": {"port_buffer": "72kB", "trim": {}}, "hpcc": {"telemetry": True}}


def diamond(quick, slow, hosts=2, *further):
    """Host 0 is on one side. Either way across has two links."""
    links = [[0, "r"], [f"1-{hosts - 1}", "l"], *further,
             {"between": [["l", "r"], "x"], "latency": quick},
             {"between": [["l", "r"], "y"], "latency": slow}]
    return {"graph": {"hosts": hosts, "switches": list("lrxy"), "links": links}, "latency": "1us"}


@pytest.mark.parametrize("transport", ["swift", "nscc", "hpcc"])
@pytest.mark.parametrize("topology, link", [(diamond("10us", "10us", 2, ["l", "r"]), "l<>r"),
                                            (diamond("20us", "20us", 2, ["l", "r"]), "r>l"),
                                            (diamond("1us", "10us"), "l<>x")])
def test_an_rdma_flow_fills_a_detour_over_longer_cables(lab, transport, topology, link):
    settings = over_rdma(lab, [(1, 0, "endless", 100)], transport, "--timeout", 7, topology=topology,
                         faults=[{"link": link, "down": True, "at": "500us"}])
    assert sum(shares(lab, settings)) > 85


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_a_late_swift_flow_gets_its_share_on_either_of_two_unequal_paths(lab, seed):
    flows = [(1, 0, "endless", 100), (2, 0, "endless", 100), (3, 0, "endless", 1000)]
    rates = shares(lab, over_rdma(lab, flows, "swift", topology=diamond("1us", "5us", 4), seed=seed))
    assert len(rates) == 3 and sum(rates) > 90 and max(rates) < 2.5 * min(rates)


def on_ring(lab, guest, size, **fault):
    return listing(lab, [(1, 0, size, 200)], guest, switch=HOMES[guest], faults=[{"down": True, **fault}],
                   topology={"graph": {"hosts": 8, "switches": RING, "links": RING_LINKS}})


@pytest.mark.parametrize("guest", HOMES)
@pytest.mark.parametrize("link", ["s0<>s1", "s0>s1"])
def test_a_flow_over_sockets_starts_with_the_window_of_its_detour(lab, guest, link):
    assert first_slowdown(lab, on_ring(lab, guest, 30_000_000, link=link)) < 1.2


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_a_flow_over_sockets_follows_a_reroute(lab, guest):
    assert sum(shares(lab, on_ring(lab, guest, "endless", link="s0<>s1", at="500us"))) > 85


def test_a_host_is_told_when_its_detours_begin_and_end(lab):
    settings = on_ring(lab, "transport", 1000, link="s0<>s1", at="1ms", until="2ms")
    settings["programs"].insert(0, {"hosts": 1, "run": ["sh", "-c", "cat $SLOWLIGHT_DETOURS"]})
    rows = lab.run({**settings, "host": {"uptime": "1s"}}).text(1).split()[1:]
    six_hops_ns = int(6 * (2 * 2000 + (4200 + 38 + 84) * 0.08))
    assert rows == [f"0,0,0,0,1001100000,{six_hops_ns}", "0,0,0,0,1002100000,0"]


def test_flapping_links_do_not_hold_up_a_large_run(lab):
    """A look at each of 1,024 racks at each of the thousands of changes would take minutes."""
    tree = {"pods": 32, "racks_per_pod": 32, "hosts_per_rack": 1, "rack_uplinks": 16}
    flapping = {"links": "fabric", "share": "10%", "down": True, "every": "100ms", "for": "10ms",
                "timing": "random"}
    settings = listing(lab, [(0, 1000, 1_000_000, 0)], "transport", topology={"fat_tree": tree},
                       faults=[flapping], stop="200ms")
    settings["programs"][0]["hosts"] = [0, 1000]
    assert first_slowdown(lab, settings) < 1.2


def test_sctps_buffers_cover_a_detour_of_many_times_the_usual_length(lab):
    settings = listing(lab, [(1, 0, 40_000_000, 200)], "sctp", faults=[{"link": "l<>r", "down": True}],
                       topology=diamond("12us", "12us", 2, ["l", "r"]))
    assert first_slowdown(lab, settings) < 1.3


def test_a_flowlet_on_the_slower_path_is_not_taken_to_be_queued(lab):
    cables = [("h0", "a", 1), ("h1", "b", 1), ("a", "c", 1), ("c", "b", 1), ("a", "d", 10), ("d", "b", 10)]
    links = [{"between": ends, "rate": "100Gbps", "latency": f"{us}us"} for *ends, us in cables]
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n0,1,20000000,0\n")
    output = lab.run({"topology": {"graph": {"hosts": 2, "switches": list("abcd"), "links": links}},
                      "switch": {"routing": "flowlet"}, "host": {"rdma": {"transport": "swift"}},
                      "programs": [{"run": ["rdma", "{index}", "{flows}"]}], "traffic": {"file": "f.csv"}})
    assert float(output.table("flows.csv")[0]["fct_ns"]) < 1_800_000
