"""The built-in transports of the RDMA NIC, against arithmetic."""
import pytest

from harness import fat_tree
from nic_transports import TRANSPORTS, playing, switch_for

# The link time of a full packet over that of its payload. HPCC leaves 5% idle.
COST = {"dcqcn": 4178 / 4096, "hpcc": 1.045 / 0.95, "swift": 1.022, "nscc": 1.022}
NETWORKS = [(10, 10), (100, 1), (800, 0.25)]


def times_over_ideal(output, transport, size, gbps):
    return [float(row["fct_ns"]) / (size * 8 / gbps * COST[transport]) for row in output.table("flows.csv")]


def repeats(output):
    return output.summary["counters"]["retransmissions"]


@pytest.mark.parametrize("gbps, latency_us, source", [(10, 0.25, 1), (10, 10, 31), (800, 0.25, 31)])
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_a_lone_flow_fills_its_link(lab, transport, gbps, latency_us, source):
    output = lab.run(playing(lab, [(source, 0, 50_000_000)], transport, gbps, latency_us))
    assert times_over_ideal(output, transport, 50_000_000, gbps) == [pytest.approx(1, abs=0.01)]
    assert repeats(output) == output.summary["packets"]["dropped"] == 0


@pytest.mark.parametrize("gbps, latency_us", NETWORKS)
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_like_flows_share_a_link_and_repeat_only_what_was_trimmed(lab, transport, gbps, latency_us):
    size = max(40_000_000, 100_000 * gbps)
    output = lab.run(playing(lab, [(h, 0, size) for h in (16, 20, 24, 28)], transport, gbps, latency_us))
    times = times_over_ideal(output, transport, 4 * size, gbps)
    assert max(times) < (1.4 if transport == "dcqcn" else 1.02)  # which is slow to rise after its first cuts
    assert min(times) > 0.75 * max(times)
    assert repeats(output) == output.summary["counters"]["trims"]


@pytest.mark.parametrize("gbps, latency_us", NETWORKS)
@pytest.mark.parametrize("transport", TRANSPORTS)
def test_an_incast_keeps_the_link_busy(lab, transport, gbps, latency_us):
    output = lab.run(playing(lab, [(h, 0, 2_000_000) for h in range(1, 32)], transport, gbps, latency_us))
    times = times_over_ideal(output, transport, 62_000_000, gbps)
    assert max(times) < (1.4 if transport == "dcqcn" else 1.1)
    assert repeats(output) <= output.summary["counters"]["trims"] + output.summary["packets"]["dropped"]
    assert repeats(output) == 0 or transport in ("swift", "nscc")


@pytest.mark.parametrize("gbps, size", [(10, 1_000_000), (800, 2_000_000)])
def test_swift_finds_the_losses_of_an_incast_before_its_link_idles(lab, gbps, size):
    output = lab.run(playing(lab, [(h, 0, size) for h in range(1, 32)], "swift", gbps, 2))
    times = times_over_ideal(output, "swift", 31 * size, gbps)
    assert min(times) > 0.4 and max(times) < 1.1
    assert 0 < repeats(output) <= output.summary["packets"]["dropped"]


def test_swift_takes_few_sprayed_packets_for_lost(lab):
    flows = [(h, (h + 16) % 32, 2_000_000) for h in range(32)]
    output = lab.run(playing(lab, flows, "swift", switch={"routing": "spray", "port_buffer": "5MB"},
                             faults=[{"link": "tor0>agg0.0", "rate": "25Gbps"}]))
    assert output.summary["counters"]["out_of_order"] > 1000
    assert repeats(output) < output.summary["packets"]["sent"] / 200


@pytest.mark.parametrize("transport, switch", [("dcqcn", {}),
                                               ("hpcc", {"telemetry": True, "port_buffer": "60kB"})])
def test_go_back_n_does_not_time_out_in_step_without_pfc(lab, transport, switch):
    output = lab.run(playing(lab, [(h, 0, 2_000_000) for h in range(1, 32)], transport, switch=switch))
    assert output.summary["flows"]["finished"] == 31
    assert max(times_over_ideal(output, transport, 62_000_000, 100)) < 10


def test_the_players_timeout_outlasts_a_paused_queue_whatever_the_faults(lab):
    def run(senders, *options, **more):
        settings = playing(lab, [(h, 0, 4_000_000) for h in range(1, 1 + senders)], "dcqcn", 10, 2,
                           switch={"shared_buffer": {"size": "32MB"}, "pfc": {}}, **more)
        settings["programs"][0]["run"] += options
        return lab.run(settings)

    assert repeats(run(15)) == 0
    outage = [{"link": "tor0>h0", "loss": 1, "until": "4ms"}]
    [flow] = run(1, faults=outage).table("flows.csv")
    assert 4096 << 15 < float(flow["fct_ns"]) < (4096 << 15) + 4_000_000
    [flow] = run(1, "--timeout", "10", faults=outage).table("flows.csv")
    assert float(flow["fct_ns"]) < 20_000_000


def test_pairs_that_run_out_of_retries_are_pointed_out(lab):
    settings = playing(lab, [(5, 0, 1), (3, 0, 1), (1, 2, 1)], "dcqcn", topology=fat_tree(), stop="2s",
                       faults=[{"link": "tor0>h0", "loss": 1}])
    assert "ran out of retries (2 in all, such as one of h3)" in lab.run(settings).summary["warnings"][0]


def test_default_marks_fit_the_buffer_that_headroom_leaves(lab):
    switch = {"shared_buffer": {"size": "28MB"}, "pfc": {}}
    output = lab.run(playing(lab, [(1, 0, 10_000_000), (2, 0, 10_000_000)], "dcqcn", 400, 2, switch=switch))
    assert output.summary["counters"]["marks"] > 0


@pytest.mark.parametrize("transport", ["swift", "nscc"])
def test_selective_repeat_repeats_what_was_lost_and_no_more(lab, transport):
    def run(link):
        return lab.run(playing(lab, [(31, 0, 10_000_000)], transport, faults=[{"link": link, "loss": 0.03}]))

    output = run("tor0>h0")
    assert 50 < repeats(output) <= output.summary["packets"]["dropped"]
    assert repeats(run("h0>tor0")) == 0


def test_nscc_sprays_a_permutation_that_collides_on_single_paths(lab):
    def slowest(paths):
        settings = playing(lab, [(h, (h + 16) % 32, 4_000_000) for h in range(32)], "nscc",
                           host={"rdma": {"transport": "nscc", "parameters": {"paths": paths}}})
        return max(times_over_ideal(lab.run(settings), "nscc", 4_000_000, 100))

    assert slowest(256) < 1.2 and slowest(1) > 2


def test_nscc_repeats_a_header_that_a_switch_has_returned(lab):
    switch = {**switch_for("nscc", 100, 1), "trim": {"header_buffer": "4200B", "return_to_sender": True}}
    output = lab.run(playing(lab, [(h, 0, 500_000) for h in range(1, 32)], "nscc", switch=switch))
    assert repeats(output) == output.summary["counters"]["trims"] > 0


@pytest.mark.parametrize("transport", TRANSPORTS)
def test_an_mtu_of_1500_serves(lab, transport):
    flows = [(1, 0, 5_000_000), (7, 0, 5_000_000)]
    output = lab.run(playing(lab, flows, transport, topology=fat_tree(mtu=1500)))
    assert max(times_over_ideal(output, transport, 10_000_000, 100)) < (3 if transport == "dcqcn" else 1.2)


@pytest.mark.parametrize("rdma, switch, words", [
    ({"transport": "nscc"}, {}, "Set switch.ecn"),
    ({"transport": "hpcc"}, {}, "Set switch.telemetry"),
    ({"transport": "hpcc", "parameters": {"telemetry_hops": 3}}, {"telemetry": True}, "a path can have 5")])
def test_a_transport_refuses_switches_that_lack_what_it_needs(lab, rdma, switch, words):
    settings = playing(lab, [(1, 0, 1)], "hpcc", switch=switch, host={"rdma": rdma})
    assert words in lab.run(settings, status=2).process.stderr
