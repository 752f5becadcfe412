"""The bundled transports keep their behaviour on any path, in any job and at any MTU."""
import pytest

from harness import GUESTS, experiment, fat_tree, program


def player(name, *options):
    return program("all", GUESTS / name, "{index}", "{flows}", *options)


def write_flows(lab, rows, columns="src,dst,bytes,start_ns"):
    (lab.inputs / "flows.csv").write_text("\n".join([columns, *rows, ""]))
    return {"file": "flows.csv"}


def least_gbps_of_hpcc_between_two_racks(lab, routing, **settings):
    """Of four flows, in any millisecond but the first. No link is congested."""
    topology = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 4, "rack_uplinks": 4},
                "rate": {"host": "100Gbps", "aggregation": "400Gbps"}}
    traffic = write_flows(lab, [f"{i},{i + 4},endless,200000" for i in range(4)])
    output = lab.run(experiment(player("hpcc"), stop="5ms", topology=topology, traffic=traffic,
                                switch={"telemetry": True, "routing": routing},
                                measure={"goodput": "4-7", "interval": "1ms", "from": "1ms"}, **settings))
    rows = output.table("goodput.csv")
    assert output.summary["packets"]["dropped"] == 0 and len(rows) == 16
    return min(float(row["gbps"]) for row in rows)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_hpcc_keeps_its_rate_when_a_flow_changes_its_path(lab, seed):
    faults = [{"link": "tor0<>agg0.1", "down": True, "until": "2ms"}]
    assert least_gbps_of_hpcc_between_two_racks(lab, "ecmp", seed=seed, faults=faults) > 88


@pytest.mark.parametrize("routing", ["spray", "adaptive"])
def test_hpcc_keeps_its_rate_on_many_paths(lab, routing):
    assert least_gbps_of_hpcc_between_two_racks(lab, routing) > 85


def assert_that_hpcc_controls_an_incast(lab, port, senders, switch=(), payload="reused", **settings):
    traffic = {**write_flows(lab, [f"{host},0,endless,200000" for host in senders]), "payload": payload}
    output = lab.run(experiment(player("hpcc"), stop="3ms", traffic=traffic,
                                switch={"telemetry": True, "port_buffer": "32MB", **dict(switch)},
                                measure={"ports": port, "interval": "1ms", "from": "2ms"}, **settings))
    [row] = output.table("ports.csv")
    assert float(row["queue_mean_bytes"]) < 20_000 and 0.9 < float(row["utilization"]) < 0.98, row


def chain(switches, **topology):
    names = [f"s{i}" for i in range(switches)]
    links = [{"between": list(pair), "rate": "800Gbps"} for pair in zip(names, names[1:])]
    return {"graph": {"hosts": 9, "switches": names, "links": [["1-8", "s0"], [0, names[-1]], *links]},
            "latency": "1us", **topology}


@pytest.mark.parametrize("switches", [6, 20])
def test_hpcc_sees_the_last_port_of_a_long_path(lab, switches):
    assert_that_hpcc_controls_an_incast(lab, f"s{switches - 1}>h0", range(1, 9), topology=chain(switches))


def test_hpcc_sees_the_last_port_of_a_detour(lab):
    """The two racks are left with no plane in common, so the path goes down to a third and up again."""
    topology = fat_tree(2, 2, 2, rate={"host": "100Gbps", "aggregation": "400Gbps", "core": "400Gbps"})
    faults = [{"link": link, "down": True} for link in ("tor0<>agg0.0", "tor2<>agg1.1")]
    assert_that_hpcc_controls_an_incast(lab, "tor0>h0", [4, 5], topology=topology, faults=faults)


@pytest.mark.parametrize("latency, payload", [("1us", "reused"), ("40us", "fresh")])
@pytest.mark.parametrize("switches", [6, 30])
def test_hpcc_sees_the_end_of_a_detour_that_its_packets_have_no_room_for(lab, switches, latency, payload):
    """The cable that fails is either shorter or longer than the detour."""
    topology = chain(switches)
    ends = ["s0", f"s{switches - 1}"]
    topology["graph"]["links"].append({"between": ends, "latency": latency, "rate": "800Gbps"})
    assert_that_hpcc_controls_an_incast(lab, f"{ends[1]}>h0", range(1, 9), topology=topology, payload=payload,
                                        faults=[{"link": "<>".join(ends), "down": True, "at": "300us"}])


def test_hpcc_controls_an_incast_that_is_sprayed(lab):
    topology = fat_tree(2, 4, 4, rate={"host": "100Gbps", "aggregation": "400Gbps", "core": "400Gbps"})
    assert_that_hpcc_controls_an_incast(lab, "tor0>h0", range(16, 32, 2), {"routing": "spray"},
                                        topology=topology)


def test_hpcc_names_an_mtu_that_its_telemetry_would_fill(lab):
    output = lab.run(experiment(player("hpcc"), topology=chain(12, mtu=256), switch={"telemetry": True},
                                traffic=write_flows(lab, ["1,0,1000,0"])), status=1)
    assert "raise the MTU" in output.process.stdout + output.process.stderr


def test_hpcc_plays_a_short_path_where_the_longest_would_fill_the_mtu(lab):
    output = lab.run(experiment(player("hpcc"), topology=chain(12, mtu=256), switch={"telemetry": True},
                                traffic=write_flows(lab, ["1,2,1000,0"])))
    assert output.summary["flows"]["finished"] == 1


@pytest.mark.parametrize("name, mtu, payload", [("hpcc", 576, 4096), ("transport", 256, 4096),
                                                ("ndp", 4200, 512)])
@pytest.mark.parametrize("size", ["endless", 10**12])
def test_a_flow_of_any_length_is_played_in_small_packets(lab, name, mtu, payload, size):
    def packets(size):
        return lab.run(experiment(player(name, "--payload", payload), topology=fat_tree(1, 1, 2, mtu=mtu),
                                  switch={"telemetry": True}, stop="300us",
                                  traffic=write_flows(lab, [f"0,1,{size},0"]))).summary["packets"]["sent"]

    assert packets(size) == packets(10**9) > 1000


HALF_A_HANDSHAKE_NS = 12_000


@pytest.mark.parametrize("traffic", [{"ring_all_reduce": {"size": "8kB"}},
                                     {"ring_all_reduce": {"size": "8kB", "iterations": 10}},
                                     {"all_to_all": {"size": "1kB", "iterations": 50}}])
def test_tcp_times_no_handshake_in_a_collective(lab, traffic):
    def job_ns(name):
        output = lab.run(experiment(player(name), topology=fat_tree(8, 1, 1), traffic=traffic))
        return output.summary["jobs"][0]["completion_ns"]

    assert job_ns("tcp") < job_ns("transport") + HALF_A_HANDSHAKE_NS


@pytest.mark.parametrize("rows", [
    ["1,0,1000,2000000,"] + ["0,7,100,2000000,0"] * 100,
    [f"{host},0,1000,2000000," for host in range(1, 7)] + [f"0,7,100,2000000,{i}" for i in range(6)],
    [f"1,0,100,{2_000_000 + 100 * i}," for i in range(100)] +
    [f"0,1,100,{2_000_000 + 100 * i},{i}" for i in range(100)],
], ids=["for one flow", "each for another", "replies"])
def test_tcp_times_no_handshake_in_flows_that_wait(lab, rows):
    traffic = write_flows(lab, [f"{i},{row}" for i, row in enumerate(rows)],
                          "flow,src,dst,bytes,start_ns,after")
    output = lab.run(experiment(player("tcp"), topology=fat_tree(8, 1, 1), traffic=traffic))
    assert max(int(row["fct_ns"]) - int(row["ideal_ns"])
               for row in output.table("flows.csv")) < HALF_A_HANDSHAKE_NS


def test_tcp_has_its_connections_open_by_the_default_start_on_a_slow_host(lab):
    early, late = (lab.run(experiment(player("tcp"), topology=fat_tree(1, 4, 32), host={"call_cost": "100ns"},
                                      traffic={"all_to_all": {"size": "1kB"}, "start": start}))
                   .summary["jobs"][0]["completion_ns"] for start in ("100us", "500us"))
    assert early < 1.15 * late


def test_tcp_begins_no_row_of_connections_just_before_its_first_flow(lab):
    traffic = write_flows(lab, ["0,1,1000,2000000", *(f"0,{host},1000,2999000" for host in range(2, 20))])
    output = lab.run(experiment(player("tcp"), topology=fat_tree(1, 1, 20), host={"call_cost": "100ns"},
                                traffic=traffic))
    assert int(output.table("flows.csv")[0]["fct_ns"]) < 6000


def test_tcp_keeps_its_warm_connections_to_the_end_of_a_ring(lab):
    output = lab.run(experiment(player("tcp"), topology=fat_tree(1, 1, 8, latency="5us"),
                                traffic={"ring_all_reduce": {"size": "4MB"}}))
    job = output.summary["jobs"][0]
    assert job["completion_ns"] < 1.3 * job["ideal_ns"]


def test_tcp_keeps_its_warm_connection_to_the_end_of_a_list(lab):
    traffic = write_flows(lab, [f"0,1,300000,{2_000_000 + 200_000 * i}" for i in range(15)])
    output = lab.run(experiment(player("tcp"), topology=fat_tree(1, 1, 2, latency="5us"), traffic=traffic))
    first, *later = (float(row["slowdown"]) for row in output.table("flows.csv"))
    assert max(later) < 1.2 < first


def test_tcp_connects_ahead_to_a_program_that_starts_later(lab):
    output = lab.run(experiment({**player("tcp"), "start": "0us..50us"}, topology=fat_tree(1, 2, 4),
                                traffic={"start": "900us", "permutation": {"size": "1kB"}}))
    assert max(float(row["slowdown"]) for row in output.table("flows.csv")) < 1.2


def slowdowns(output):
    return sorted(float(row["slowdown"]) for row in output.table("flows.csv"))


@pytest.mark.parametrize("traffic", [{"sizes": "1kB", "load": 0.2},
                                     {"request_reply": {"request": "100B", "reply": "2kB", "load": 0.3}}],
                         ids=["small flows", "replies"])
def test_tcp_plays_no_flow_late_for_the_connections_of_later_ones(lab, traffic):
    output = lab.run(experiment(player("tcp"), topology=fat_tree(1, 1, 4, latency="1us"),
                                traffic={**traffic, "duration": "1ms"}))
    assert slowdowns(output)[-1] < 2 and output.summary["packets"]["dropped"] == 0


@pytest.mark.parametrize("starts_us", [[1200, 1400, 1410], [1200]], ids=["others are open", "none is"])
@pytest.mark.parametrize("ahead, at", [((), "1us"), (("--ahead", 1000), "150us")], ids=["default", "1 ms"])
def test_tcp_lets_no_flow_wait_for_a_syn_that_was_lost_ahead_of_it(lab, starts_us, ahead, at):
    faults = [{"link": "tor0<>h1", "down": True, "at": at, "until": "250us"}]
    output = lab.run(experiment(player("tcp", *ahead), topology=fat_tree(1, 1, 2, latency="1us"),
                                traffic=write_flows(lab, [f"0,1,1000,{us}000" for us in starts_us]),
                                faults=faults))
    assert output.summary["packets"]["dropped"] >= 1
    assert slowdowns(output)[-1] < (1.2 if len(starts_us) > 1 else 3.2)


@pytest.mark.parametrize("name", ["transport", "ndp"])
@pytest.mark.parametrize("rates", [("25Gbps", "100Gbps"), ("100Gbps", "25Gbps")])
def test_a_lone_flow_does_not_stall_between_hosts_of_different_rates(lab, name, rates):
    links = [{"between": [host, "s"], "rate": rate} for host, rate in enumerate(rates)]
    rows = [f"0,1,{kb}000,{i + 1}000000" for i, kb in enumerate([10, 40, 50, 70, 100, 200, 1000])]
    output = lab.run(experiment(player(name), traffic=write_flows(lab, rows),
                                topology={"graph": {"hosts": 2, "switches": ["s"], "links": links}}))
    assert slowdowns(output)[-1] < 1.2


@pytest.mark.parametrize("faults, switches", [
    ([], 71), ([{"link": "s99<>s100", "down": True, "at": "1ms"}], 140),
    ([{"link": "s0<>s1", "down": True, "reroute": "never"}], 71)])
def test_programs_are_told_the_longest_path_of_a_ring_of_140_racks(lab, faults, switches):
    names = [f"s{i}" for i in range(140)]
    links = [[i, name] for i, name in enumerate(names)] + [[name, names[i - 1]]
                                                           for i, name in enumerate(names)]
    output = lab.run(experiment(program(0, "/usr/bin/env"), switch={"telemetry": True}, faults=faults,
                                topology={"graph": {"hosts": 140, "switches": names, "links": links}},
                                traffic=write_flows(lab, ["0,1,1000,0"])))
    assert f"SLOWLIGHT_SWITCHES={switches}" in output.text(0).split()
