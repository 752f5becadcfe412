"""Each law gets the rate, the facts and the switches that its page gives it."""
import pytest
import yaml

from baselines.test_own_paths import LOSSLESS, SWITCHES, first_slowdown, listing, over_rdma, shares
from harness import ROOT, experiment, fat_tree, program

RDMA = program("all", "rdma", "{index}", "{flows}")


def own_law(lab, source):
    (lab.inputs / "own.c").write_text('#include "slowlight_law.h"\n' + source)
    return {"rdma": {"transport": "./own.c"}}


def last_time(output):
    return max(float(row["fct_ns"] or "inf") for row in output.table("flows.csv"))


def test_the_hpcc_guest_gives_near_and_far_flows_equal_shares(lab):
    flows = [(host, 0, "endless", 100) for host in (1, 8, 16)]
    rates = shares(lab, listing(lab, flows, "hpcc", switch=SWITCHES["hpcc"]))
    assert len(rates) == 3 and sum(rates) > 85 and max(rates) < 1.6 * min(rates)


def with_a_faster_nic(lab, guest, *options, **settings):
    links = [[0, "s"], {"between": [1, "s"], "rate": "400Gbps"}, [2, "s"]]
    flows = [(1, 0, 2_000_000, 100), (2, 0, 2_000_000, 100)]
    topology = {"graph": {"hosts": 3, "switches": ["s"], "links": links}}
    output = lab.run(listing(lab, flows, guest, *options, switch=SWITCHES["hpcc"], topology=topology,
                             **settings))
    return [float(row["fct_ns"]) for row in output.table("flows.csv")]


def test_the_hpcc_guest_gives_a_faster_nic_the_same_step(lab):
    assert with_a_faster_nic(lab, "hpcc") == with_a_faster_nic(lab, "hpcc", "--increase", 80)


def test_the_nics_hpcc_gives_a_faster_nic_the_same_step(lab):
    default, common = (
        with_a_faster_nic(lab, "rdma", host={"rdma": {"transport": "hpcc", "parameters": parameters}})
        for parameters in ({"round_trip": "10us"}, {"round_trip": "10us", "additive_increase": "64Mbps"}))
    assert default == common


def test_dcqcn_wakes_when_its_rate_recovers(lab):
    host = {"rdma": {"parameters": {"min_rate": "1Mbps"}}}
    flows = [(sender, 0, 4_000_000, 100) for sender in (1, 2, 3, 4)]
    assert last_time(lab.run(over_rdma(lab, flows, "dcqcn", host=host, topology=fat_tree(1, 1, 9)))) < 3e6


def test_paced_flows_of_one_nic_each_get_their_rate(lab):
    host = own_law(lab, """
        static void on_open(const struct law_event* e) {
          e->flow->rate = (*(int*)e->settings)++ == 0 ? 60e9 : 4e9;
        }
        static const struct law law = {.settings_bytes = sizeof(int), .open = on_open};""")
    settings = listing(lab, [(0, peer, "endless", 100) for peer in range(1, 9)], "rdma", host=host,
                       stop="2ms", measure={"goodput": "1-8", "interval": "1ms", "from": "1ms"})
    rates = sorted(float(row["gbps"]) / 0.978 for row in lab.run(settings).table("goodput.csv"))
    assert rates == pytest.approx([4] * 7 + [60], rel=0.02)


def test_the_ack_hook_hears_of_packets_that_only_a_probe_finds_acknowledged(lab):
    host = own_law(lab, """
        static void on_ack(const struct law_event* e) { nic_log("acked", *(int*)e->state += e->packets); }
        static const struct law law = {.state_bytes = sizeof(int), .ack = on_ack};""")
    output = lab.run(listing(lab, [(0, 1, 40_960, 100)], "rdma", host=host, topology=fat_tree(1, 1, 2),
                             traffic={"file": "flows.csv", "completion": "sender"},
                             faults=[{"link": "tor0>h0", "loss": "100%", "at": "110us", "until": "130us"}]))
    assert float(output.text(0, "nic-series.csv").splitlines()[-1].split(",")[2]) == 10


def test_a_selective_window_fills_a_path_of_over_65536_packets(lab):
    topology = fat_tree(1, 1, 2, rate="400Gbps", latency="1ms", mtu=1500)
    assert first_slowdown(lab, over_rdma(lab, [(0, 1, 400_000_000, 100)], "swift", topology=topology)) < 1.1


def nscc(**changes):
    marking = {"min": "36kB", "max": "144kB", "probability": 1, "at": "dequeue"}
    return experiment(RDMA, **{"host": {"rdma": {"transport": "nscc"}},
                               "switch": {"port_buffer": "180kB", "trim": {}, "ecn": marking}, **changes})


def test_nscc_leaves_a_slow_link_with_its_default_acknowledgements(lab):
    settings = nscc(topology=fat_tree(2, 2, 4, latency="1us"), traffic={"permutation": {"size": "8MB"}},
                    faults=[{"link": "tor0<>agg0.0", "rate": "10Gbps"}])
    oblivious = lab.run(settings, "--set", "host.rdma.parameters.recycle=false")
    assert last_time(lab.run(settings)) < 0.5 * last_time(oblivious)


def test_the_default_header_buffer_is_twice_the_queue(lab):
    settings = nscc(topology=fat_tree(1, 1, 128, latency="1us"),
                    traffic={"incast": {"senders": 127, "size": "200kB"}})
    default, twice, least = (lab.run(settings, "--set", f"switch.trim.header_buffer={size}").digest
                             for size in ("null", "360kB", "100kB"))
    assert default == twice != least


@pytest.mark.parametrize("rate", ["100Gbps", {"host": "25Gbps", "aggregation": "100Gbps", "core": "400Gbps"}])
def test_the_default_marks_of_dcqcn_are_recorded(lab, rate):
    first = lab.run(experiment(RDMA, topology=fat_tree(2, 2, 2, rate=rate), host={"rdma": {}},
                               switch=LOSSLESS, traffic={"incast": {"senders": 7, "size": "1MB"}}))
    resolved = yaml.safe_load((first.path / "experiment.yaml").read_text())
    assert "400000B" in str(resolved["switch"]) and first.summary["counters"]["marks"] > 0
    assert lab.run(resolved).digest == first.digest


def test_a_transports_defaults_are_recorded_and_bind_no_later_run(lab):
    graph = {"hosts": 3, "switches": ["s"],
             "links": [[0, "s"], [1, "s"], {"between": [2, "s"], "rate": "400Gbps"}]}
    first = lab.run(experiment(RDMA, topology={"graph": graph},
                               host={"rdma": {"parameters": {"ack_every": 2}}},
                               traffic={"incast": {"senders": 2, "size": "100kB"}}))
    resolved = yaml.safe_load((first.path / "experiment.yaml").read_text())
    defaults = resolved["rdma_defaults"]
    assert defaults["cnp_interval"] == "4us" and "ack_every" not in defaults
    assert defaults["additive_increase"] == "20Mbps to 80Mbps"
    assert lab.run(resolved).digest == first.digest
    other = lab.run(resolved, "--set", "host.rdma.transport=swift")
    assert "cnp_interval" not in (other.path / "experiment.yaml").read_text()


def test_headers_do_not_starve_the_data_on_the_examples_degraded_link(lab):
    settings = yaml.safe_load((ROOT / "examples/papers/degraded-link.yaml").read_text())
    job = lab.run(settings, "--set", "variant=ecmp").summary["jobs"][0]
    assert job["completion_ns"] < 7e6


@pytest.mark.parametrize("switch, warnings", [({}, 1), (LOSSLESS, 0)])
def test_a_run_warns_if_queues_overflow_under_go_back_n(lab, switch, warnings):
    flows = [(host, 0, 500_000, 100) for host in range(1, 5)]
    output = lab.run(over_rdma(lab, flows, "dcqcn", switch=switch))
    assert sum("queues overflowed" in warning for warning in output.summary["warnings"]) == warnings
