"""The bundled transports finish an incast of 5,000 flows, and their probes leave the link to the data."""
import pytest

from baselines.test_own_paths import SWITCHES, listing
from harness import fat_tree

FLOWS = 5000
SOCKETS = {"transport": {}, "tcp": {}, "ndp": {"trim": {}},
           "hpcc": {"telemetry": True, "shared_buffer": {"size": "32MB"}, "pfc": {}}}


@pytest.mark.parametrize("guest, law, switch", [
    ("rdma", "swift", {}),
    *(("rdma", law, each) for law, each in SWITCHES.items()),
    *((guest, None, each) for guest, each in SOCKETS.items())])
def test_an_incast_of_5000_flows_finishes(lab, guest, law, switch):
    output = lab.run(listing(lab, [(1 + flow % 50, 0, 20_000, 1000) for flow in range(FLOWS)], guest,
                             topology=fat_tree(1, 1, 51, rate="25Gbps"), switch=switch, stop="10s",
                             host={"rdma": {"transport": law}} if law else {},
                             measure={"ports": "tor0>h0", "interval": "1s"}), "--threads", 1)
    assert output.summary["flows"]["finished"] == FLOWS
    assert sum(int(row["bytes"]) for row in output.table("ports.csv")) < 1.25 * FLOWS * 20_000


@pytest.mark.parametrize("senders, weights, finished", [
    (31, {}, [FLOWS]), (50, {}, range(50)), (50, {"weights": [1] * 8}, range(4900, FLOWS + 1))])
def test_nscc_collapses_only_where_headers_take_the_link_as_in_uet_htsim(lab, senders, weights, finished):
    """41 senders' trimmed headers fill it. See journal/bugs/nscc-collapses-in-a-wide-trimmed-incast.md."""
    switch = {"ecn": {"at": "dequeue", "min": "66kB", "max": "264kB"}, "trim": {}, **weights}
    output = lab.run(listing(lab, [(1 + flow % senders, 0, 20_000, 1000) for flow in range(FLOWS)], "rdma",
                             topology=fat_tree(1, 1, 51, rate="25Gbps"), switch=switch, stop="150ms",
                             host={"rdma": {"transport": "nscc"}}), "--threads", 1)
    assert output.summary["flows"]["finished"] in finished


@pytest.mark.parametrize("law", ["swift", "nscc"])
def test_no_pair_runs_out_of_retries_where_probes_overflow_the_queue(lab, law):
    output = lab.run(listing(lab, [(1 + flow % 40, 0, 9000, 1) for flow in range(10_000)], "rdma", stop="20s",
                             topology=fat_tree(1, 1, 41, rate="10Gbps"), host={"rdma": {"transport": law}},
                             switch={"ecn": {"min": "50kB"}, "port_buffer": "200kB"}), "--threads", 1)
    assert output.summary["flows"]["finished"] == 10_000


@pytest.mark.parametrize("law", ["swift", "nscc"])
def test_a_peer_that_dies_while_congested_is_given_up(lab, law):
    faults = [{"link": "tor0>h0", "loss": "70%", "at": "1ms"},
              {"link": "tor0>h0", "down": True, "at": "1500us"}]
    output = lab.run(listing(lab, [(1, 0, 8 << 20, 1000)] * 16, "rdma", "--timeout", "8", stop="2s",
                             topology=fat_tree(1, 1, 2), host={"rdma": {"transport": law}}, faults=faults,
                             switch={"ecn": {"min": "50kB"}}))
    assert output.text(1, "stderr").count("failed") == 16
