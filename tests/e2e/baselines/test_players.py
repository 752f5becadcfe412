"""What a player does for its own sake costs its flows nothing."""
import shutil

import pytest

from baselines.test_fair_baselines import player, write_flows
from harness import GUESTS, experiment, fat_tree, program

LOSSLESS = {"shared_buffer": {"size": "32MB"}, "pfc": {}}


def times(output):
    return [float(row["fct_ns"] or "inf") for row in output.table("flows.csv")]


@pytest.mark.parametrize("guest, host", [
    ("rdma", {"rdma": {}, "nics": 8}), ("rdma", {"rdma": {}, "cores": 2}), ("transport", {}), ("ndp", {}),
    ("minimal", {})])
def test_a_flow_at_time_zero_does_not_wait_for_its_player_to_start(lab, guest, host):
    topology = fat_tree(1, 1, 2, latency="1us")
    early, late = (times(lab.run(experiment(player(guest), host=host, topology=topology,
                                            traffic=write_flows(lab, [f"0,1,4000,{start}"]))))[0]
                   for start in (0, 1_000_000))
    assert early == pytest.approx(late, abs=25)


@pytest.mark.parametrize("script", ["exec ./rdma", "mkdir logs; ./rdma"])
def test_nor_for_the_shell_that_starts_its_player(lab, script):
    shutil.copy(GUESTS / "rdma", lab.inputs)
    early, late = times(lab.run(experiment(
        program("all", "sh", "-c", script + " {index} {flows}"), host={"rdma": {}, "nics": 4},
        topology=fat_tree(1, 1, 4), traffic=write_flows(lab, ["0,1,1000,0", "2,3,1000,1000000"]))))
    assert early == pytest.approx(late, abs=25)


@pytest.mark.parametrize("traffic", ["incast", "mixed"])
def test_a_receiver_that_lags_finds_no_wrong_bytes(lab, traffic):
    rows = [f"first{host},{host},0,100,2000000," for host in (1, 2, 3)]
    rows += [f"then{host}.{size},{host},0,{size},2000000,first{host}" for host in (1, 2, 3)
             for size in (100, 20_000_000)]
    flows = {"incast": {"incast": {"senders": 3, "size": "20MB"}, "start": "2ms"},
             "mixed": write_flows(lab, rows, "flow,src,dst,bytes,start_ns,after")}[traffic]
    output = lab.run(experiment(player("rdma"), topology=fat_tree(1, 1, 4, rate="400Gbps"), switch=LOSSLESS,
                                host={"rdma": {}, "cpu": "counted"}, traffic={**flows, "payload": "fresh"}))
    assert max(times(output)) < 1e8


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_a_receiver_stays_through_an_outage_after_its_last_flow(lab, guest):
    traffic = write_flows(lab, ["a,0,1,10000,100000,", "b,0,2,10000,100000,a"],
                          "flow,src,dst,bytes,start_ns,after")
    output = lab.run(experiment(player(guest), topology=fat_tree(1, 1, 3), traffic=traffic,
                                switch={"telemetry": True, "trim": {}},
                                faults=[{"link": "h1<>tor0", "down": True, "at": "106us", "until": "2s"}]))
    assert max(times(output)) < 3e9


@pytest.mark.parametrize("per_flow, gap_ns", [(1, 2000), (1, 0), (0, 0)])
def test_tcp_plays_more_flows_to_one_host_than_it_has_ports(lab, per_flow, gap_ns):
    traffic = write_flows(lab, [f"0,1,100,{100_000 + gap_ns * flow}" for flow in range(29_000)])
    output = lab.run(experiment(player("tcp", "--per-flow", per_flow), topology=fat_tree(1, 1, 2),
                                switch={"port_buffer": "10MB"}, traffic=traffic))
    assert max(times(output)) < 1e10


def test_a_port_that_would_wrap_round_is_refused(lab):
    output = lab.run(experiment(player("tcp", "--port", 65533), topology=fat_tree(1, 1, 4),
                                traffic={"permutation": {"size": "10kB"}}), status=1)
    assert "--port is 65533" in output.process.stderr


def test_tcp_obeys_its_payload(lab):
    output = lab.run(experiment(player("tcp", "--payload", 500), topology=fat_tree(1, 1, 2),
                                traffic=write_flows(lab, ["0,1,1000000,100000"]),
                                measure={"ports": "tor0>h1"}))
    assert 2000 <= sum(int(row["packets"]) for row in output.table("ports.csv")) < 2020


@pytest.mark.parametrize("switch", [{"port_buffer": "50MB"}, {"port_buffer": "50MB", "trim": {}}])
def test_ndp_takes_no_packet_for_lost_that_is_sprayed_into_a_longer_queue(lab, switch):
    tree = {"racks_per_pod": 2, "hosts_per_rack": 8, "rack_uplinks": 2}
    summary = lab.run(experiment(player("ndp"), topology={"fat_tree": tree},
                                 switch={"routing": "spray", **switch},
                                 traffic={"sizes": "hadoop", "load": 0.4, "duration": "10ms"})).summary
    assert summary["packets"]["dropped"] == summary["counters"]["retransmissions"] == 0


@pytest.mark.parametrize("options, timeout_ns", [([], 1e6), (["--timeout", 100], 1e5)])
def test_ndp_repeats_a_packet_that_vanished_after_its_timeout(lab, options, timeout_ns):
    output = lab.run(experiment(player("ndp", *options), topology=fat_tree(1, 1, 2), switch={"trim": {}},
                                traffic=write_flows(lab, ["0,1,100000,100000"]),
                                faults=[{"link": "h0>tor0", "loss": "100%", "until": "103us"}]))
    assert timeout_ns < times(output)[0] < 2.2 * timeout_ns
    assert output.summary["counters"]["retransmissions"] == output.summary["packets"]["dropped"] > 0


def test_ndp_waits_no_timeout_for_what_its_own_socket_has_dropped(lab):
    host = {"socket_buffer": "100kB", "packet_cost": "200ns"}
    output = lab.run(experiment(player("ndp"), topology=fat_tree(1, 1, 17, latency="5us"), host=host,
                                switch={"trim": {}, "port_buffer": "40kB"},
                                traffic=write_flows(lab, [f"{src},0,200000,100000" for src in range(1, 17)])))
    assert output.summary["counters"]["drops_socket_full"] > 0 and max(times(output)) < 1e6


def test_ndp_pulls_no_more_than_an_overloaded_receiver_can_take(lab):
    rows = [f"{src},0,2000000,100000" for src in range(1, 17)]
    output = lab.run(experiment(player("ndp"), topology=fat_tree(1, 1, 17, latency="5us"),
                                host={"socket_buffer": "100kB", "packet_cost": "500ns"},
                                switch={"trim": {}, "port_buffer": "40kB"}, traffic=write_flows(lab, rows)))
    assert 0 < output.summary["counters"]["drops_socket_full"] < 16 * 2_000_000 / 4096


def test_linuxs_byte_queue_limits_hold_up_no_first_flow(lab):
    rack = fat_tree(1, 1, 9, rate="800Gbps", latency="1us")
    output = lab.run(experiment(player("transport"), topology=rack,
                                host={"stack": "linux"}, switch={"port_buffer": "1GB"},
                                traffic=write_flows(lab, [f"{src},0,4000000,100000" for src in range(1, 9)])))
    assert max(times(output)) < 1.2 * 8 * 4_000_000 / 100


def test_sctp_reads_while_linux_has_no_room_for_its_sends(lab):
    rows = [f"{src},{dst},2000000,0" for src in range(8) for dst in range(8) if src != dst]
    output = lab.run(experiment(player("sctp"), topology=fat_tree(1, 1, 8), host={"stack": "linux"},
                                switch={"port_buffer": "8MB"}, traffic=write_flows(lab, rows)))
    assert output.summary["packets"]["dropped"] == output.summary["counters"]["drops_socket_full"] == 0
    assert max(times(output)) < 1.2 * 7 * 2_000_000 * 0.08


def test_sctp_counts_the_packets_that_it_repeats(lab):
    summary = lab.run(experiment(player("sctp", "--payload", 1000), topology=fat_tree(1, 1, 2, mtu=9000),
                                 traffic=write_flows(lab, ["0,1,20000000,100000"]),
                                 faults=[{"link": "tor0>h1", "loss": "1%"}])).summary
    assert summary["counters"]["retransmissions"] == pytest.approx(summary["packets"]["dropped"], rel=0.2)


@pytest.mark.parametrize("guest", ["sctp", "minimal"])
def test_a_window_follows_its_own_nic(lab, guest):
    links = [{"between": ["0-1", "a"], "rate": "25Gbps"}, {"between": ["0-1", "b"], "rate": "400Gbps"}]
    topology = {"graph": {"hosts": 2, "switches": ["a", "b"], "links": links}, "latency": "5us"}
    traffic = write_flows(lab, ["0,1,50000000,100000,1,1"], "src,dst,bytes,start_ns,src_nic,dst_nic")
    output = lab.run(experiment(player(guest), topology=topology, traffic=traffic))
    assert float(output.table("flows.csv")[0]["slowdown"]) < 1.3


def test_sctp_fills_a_link_each_way(lab):
    output = lab.run(experiment(player("sctp"), topology=fat_tree(1, 1, 2),
                                traffic=write_flows(lab, ["0,1,20000000,100000", "1,0,20000000,100000"])))
    assert max(float(row["slowdown"]) for row in output.table("flows.csv")) < 1.1


def test_an_rdma_receiver_stays_as_long_as_its_sender_retries(lab):
    """The hint gives it the long timeout. The later flow makes it tidy up meanwhile."""
    rdma = {**player("rdma"), "env": {"SLOWLIGHT_LOSSLESS": "1"}}
    traffic = write_flows(lab, ["0,1,4000,10000000", "2,1,4000,350000000"])
    output = lab.run(experiment(rdma, topology=fat_tree(1, 1, 3), host={"rdma": {"transport": "swift"}},
                                traffic={**traffic, "completion": "sender"},
                                faults=[{"link": "tor0>h0", "loss": "100%", "until": "400ms"}]))
    assert max(times(output)) < 1e9


def rdma_peak(lab, transport, traffic, *options, **settings):
    return lab.run_for_peak(experiment(player("rdma", *options), topology=fat_tree(1, 1, 2, **settings),
                                       host={"rdma": {"transport": transport}}, traffic=traffic),
                            "--threads", 1)[1]


def test_a_short_rdma_flow_has_no_ring_for_a_full_window(lab):
    traffic = write_flows(lab, [f"0,1,100,{100_000 + 1000 * flow}" for flow in range(5000)])
    swift, dcqcn = (rdma_peak(lab, name, traffic, rate="800Gbps", latency="5us")
                    for name in ("swift", "dcqcn"))
    assert swift < dcqcn + 50e6


def test_an_rdma_receiver_leaves_once_a_later_flow_tells_of_its_senders_end(lab):
    (lab.inputs / "count.c").write_text("""#include "slowlight_law.h"
        static void on_open(const struct law_event* e) { nic_log("id", e->connection->id); }
        static const struct law law = {.open = on_open};""")
    traffic = write_flows(lab, [f"0,1,100,{1_000_000 * flow}" for flow in range(1, 5000)])
    output = lab.run(experiment(player("rdma"), topology=fat_tree(1, 1, 2), switch=LOSSLESS, traffic=traffic,
                                host={"rdma": {"transport": "./count.c"}}, stop="6s"))
    rows = (output.path / "hosts/h1/nic-series.csv").read_text().splitlines()
    assert 60 < max(float(row.split(",")[2]) for row in rows) - 4096 < 80  # ready ones; a timeout is 67 ms


def test_fresh_bytes_do_not_slow_small_writes(lab):
    reused, fresh = (times(lab.run(experiment(
        player("rdma", "--message", 256), topology=fat_tree(1, 1, 2, rate="800Gbps"), host={"rdma": {}},
        traffic={**write_flows(lab, ["0,1,10000000,1000000"]), "payload": payload})))[0]
        for payload in ("reused", "fresh"))
    assert fresh == pytest.approx(reused, rel=0.05)
