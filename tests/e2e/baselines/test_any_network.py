"""The bundled transports and both stacks follow arithmetic at any rate, distance and width."""
import random

import pytest

from baselines.test_fair_baselines import player, slowdowns, write_flows
from harness import experiment, fat_tree, paper_table, program

TWO_HOSTS = {"racks_per_pod": 1, "hosts_per_rack": 2}


def two_sites(latency, **topology):
    links = [["0-1", "east"], ["2-3", "west"], {"between": ["east", "west"], "latency": latency}]
    return {"graph": {"hosts": 4, "switches": ["east", "west"], "links": links}, **topology}


def assert_right(*arguments):
    rows = paper_table("baseline_grid.py", *arguments, "--megabytes", 10)
    assert {row["verdict"] for row in rows} == {"right"}


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc", "tcp", "sctp", "minimal"])
@pytest.mark.parametrize("pattern", ["lone", "beside", "mixed", "pair", "incast-16"])
def test_a_slice_of_the_grid_on_the_model(guest, pattern):
    assert_right(guest, "--stacks", "model", "--patterns", pattern, "--sample", 2,
                 "--seed", len(guest + pattern))


@pytest.mark.parametrize("guest", ["transport", "tcp"])
def test_a_slice_of_the_grid_on_linux(guest):
    assert_right(guest, "--stacks", "linux", "--patterns", "lone", "--gbps", 800, "--rtts-us", 4, 200)


def test_a_sender_does_not_sleep_on_after_a_send_that_blocked():
    assert_right("transport", "--stacks", "linux", "--patterns", "lone", "--gbps", 10, "--mtus", 9000,
                 "--rtts-us", 200)


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_probes_leave_a_wide_incast_its_link(guest):
    assert_right(guest, "--stacks", "model", "--patterns", "incast-1000", "--gbps", 10, "--mtus", 1500,
                 "--rtts-us", 4)


def test_hpcc_does_not_probe_for_each_packet_that_waits_in_a_queue(lab):
    output = lab.run(experiment(player("hpcc", "--payload", 1000), host={"per_process": 16},
                                topology=fat_tree(1, 1, 256, rate="25Gbps", latency="1us", mtu=1500),
                                switch={"telemetry": True, "port_buffer": "32MB"},
                                traffic={"incast": {"senders": 255, "size": "100kB", "receiver": 0}}))
    assert max(int(row["fct_ns"]) for row in output.table("flows.csv")) < 1.1 * 25_500 * 1186 * 8 / 25


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc", "minimal"])
def test_an_idle_long_link_changes_nothing_in_a_rack(lab, guest):
    near, far = (lab.run(experiment(player(guest), topology=two_sites(latency), switch={"telemetry": True},
                                    traffic=write_flows(lab, ["0,1,10000000,0"])))
                 for latency in ("1us", "500us"))
    assert slowdowns(near) == pytest.approx(slowdowns(far), rel=0.003 if guest == "hpcc" else 0)


@pytest.mark.parametrize("routing, uplinks", [("ecmp", 8), ("spray", 2)])
def test_nothing_is_repeated_that_priorities_or_paths_reordered(lab, routing, uplinks):
    tree = {"racks_per_pod": 4, "hosts_per_rack": 8, "rack_uplinks": uplinks}
    output = lab.run(experiment(player("transport"), topology={"fat_tree": tree},
                                switch={"shared_buffer": {}, "routing": routing}, trace={"packets": 0},
                                traffic={"incast": {"senders": 15, "size": "500kB", "receiver": 0}}))
    data = [row for row in output.table("trace.csv.zst")
            if (row["node"], row["dst"], row["event"]) == ("tor0", "0", "arrive") and int(row["bytes"]) > 300]
    assert output.summary["packets"]["dropped"] == 0 and len(data) == 15 * 123


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_a_window_of_thousands_of_packets_repeats_only_its_losses(lab, guest):
    output = lab.run(experiment(player(guest, "--payload", 1000), topology=two_sites("250us"),
                                switch={"telemetry": True, "trim": {}}, trace={"packets": 0},
                                faults=[{"link": "west>east", "loss": "5%"}],
                                traffic={**write_flows(lab, ["2,0,20000000,0"]), "payload": "fresh"}))
    data = [row for row in output.table("trace.csv.zst")
            if (row["node"], row["dst"], row["event"]) == ("east", "0", "arrive") and int(row["bytes"]) > 999]
    assert len(data) - 20_000 == output.summary["packets"]["dropped"] > 900


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_a_receiver_stays_for_a_sender_whose_probes_are_far_apart(lab, guest):
    output = lab.run(experiment(player(guest), topology=fat_tree(1, 1, 2, rate="100Mbps"), stop="20s",
                                switch={"telemetry": True, "trim": {}},
                                faults=[{"link": "h0>tor0", "loss": "100%", "at": "100us", "until": "5s"},
                                        {"link": "tor0>h0", "loss": "100%", "until": "5s"}],
                                traffic={**write_flows(lab, ["0,1,100,0"]), "completion": "sender"}))
    assert 5e9 < float(output.table("flows.csv")[0]["fct_ns"] or "inf") < 6e9


@pytest.mark.parametrize("guest", ["transport", "ndp", "hpcc"])
def test_a_fast_receiver_takes_from_all_its_slow_senders_at_once(lab, guest):
    graph = {"hosts": 9, "switches": ["s"],
             "links": [["0", "s"], {"between": ["1-8", "s"], "rate": "10Gbps"}]}
    output = lab.run(experiment(player(guest), topology={"graph": graph, "rate": "100Gbps"},
                                switch={"telemetry": True, "trim": {}},
                                traffic={"incast": {"senders": 8, "size": "2MB", "receiver": 0}}))
    assert max(slowdowns(output)) < 1.1


@pytest.mark.parametrize("rate, mtu", [("100Gbps", 4200), ("10Gbps", 1500)])
def test_transport_serves_an_incast_in_turn_and_never_idles(lab, rate, mtu):
    tree = {"racks_per_pod": 4, "hosts_per_rack": 8, "rack_uplinks": 8}
    output = lab.run(experiment(player("transport"), switch={"routing": "spray"},
                                topology={"fat_tree": tree, "rate": rate, "latency": "1us", "mtu": mtu},
                                traffic={"incast": {"senders": 8, "size": "3MB", "receiver": 0}}))
    assert sorted(slowdowns(output)) == pytest.approx(range(1, 9), abs=0.5)


def test_a_receivers_answers_do_not_block_while_linuxs_byte_queue_opens():
    rows = paper_table("baseline_grid.py", "hpcc", "--stacks", "linux", "--patterns", "incast-16",
                       "--gbps", 800, "--mtus", 1500, "--rtts-us", 200, "--megabytes", 20)
    assert [row["dropped"] for row in rows] == ["0"]


def test_hpcc_takes_the_papers_five_additive_steps_before_it_multiplies(lab):
    output = lab.run(experiment(player("hpcc", "--log", 1), switch={"telemetry": True},
                                topology=fat_tree(1, 1, 3, latency="1us", mtu=1500),
                                traffic=write_flows(lab, ["1,0,3000000,0", "2,0,1000000,0"])))
    windows = [float(row.split(",")[2]) for row in output.text(1, "series.csv").splitlines()]
    steps = [after - before for before, after in zip(windows, windows[1:])]
    leap = max(i for i, step in enumerate(steps) if step > 5)
    is_additive = [step == pytest.approx(80 / 1538, abs=0.01) for step in steps[leap - 6:leap]]
    assert is_additive == [False] + [True] * 5


@pytest.mark.parametrize("guest, settings, named", [
    ("hpcc", {}, "switch.telemetry"),
    ("hpcc", {"switch": {"tor": {"telemetry": True}}}, "switch.telemetry"),
    ("ndp", {"switch": {"port_buffer": "50kB"}}, "switch.trim"),
    ("tcp", {"host": {"tcp": {"congestion": "dctcp"}}}, "switch.ecn")])
def test_a_transport_refuses_switches_that_lack_its_signal(lab, guest, settings, named):
    output = lab.run(experiment(player(guest), traffic={"incast": {"senders": 7, "size": "1MB"}}, **settings),
                     status=1)
    assert named in output.process.stdout + output.process.stderr


@pytest.mark.parametrize("rate, call_cost", [("800Gbps", "10ns"), ("100Gbps", "50ns")])
def test_hpcc_holds_its_target_when_its_loop_takes_longer_than_a_packet(lab, rate, call_cost):
    output = lab.run(experiment(player("hpcc", "--payload", 1000), host={"call_cost": call_cost},
                                topology=fat_tree(2, 1, 1, rate=rate, latency="1us"), stop="400us",
                                switch={"telemetry": True}, traffic=write_flows(lab, ["0,1,endless,0"]),
                                measure={"ports": "tor1>h1", "interval": "200us"}))
    assert 0.93 < float(output.table("ports.csv")[1]["utilization"]) < 0.96


@pytest.mark.parametrize("rate", ["25Gbps", "100Gbps"])
def test_hpcc_brings_a_late_flow_to_its_fair_share(lab, rate):
    traffic = write_flows(lab, ["1,0,endless,0", "2,0,endless,0", "3,0,endless,200000"])
    topology = fat_tree(1, 1, 4, rate=rate, latency="1us", mtu=1500)
    output = lab.run(experiment(player("hpcc"), topology=topology, switch={"telemetry": True}, stop="15ms",
                                traffic=traffic, measure={"goodput": "0", "interval": "5ms", "from": "10ms"}))
    rates = [float(row["gbps"]) for row in output.table("goodput.csv")]
    assert len(rates) == 3 and min(rates) > 0.8 * max(rates)


@pytest.mark.parametrize("latency", ["5ms", "100ms"])
def test_tcp_opens_its_connection_in_time_and_once_on_a_long_path(lab, latency):
    near, far = (lab.run(experiment(player("tcp"), topology=two_sites(each),
                                    traffic=write_flows(lab, ["0,2,1000,2000000000"])))
                 for each in ("100us", latency))
    assert slowdowns(far)[0] < 1.01
    assert far.summary["packets"]["sent"] <= near.summary["packets"]["sent"]


@pytest.mark.parametrize("host, latency, stop_us", [
    ({"stack": "linux"}, "2us", 1000),
    ({"stack": "linux", "linux": {"interrupt_delay": "1us"}}, "2us", 400),
    ({"tcp": {"congestion": "reno"}}, "15us", 1000)])
def test_tcp_fills_800_gbps_each_way_with_default_buffers(lab, host, latency, stop_us):
    output = lab.run(experiment(player("tcp"), host=host, stop=f"{stop_us}us",
                                topology={"fat_tree": TWO_HOSTS, "rate": "800Gbps", "latency": latency},
                                traffic=write_flows(lab, ["0,1,endless,100000", "1,0,endless,100000"]),
                                measure={"ports": "tor0>h1", "interval": "100us"}))
    assert float(output.table("ports.csv")[-1]["utilization"]) > 0.95


def test_a_sysctl_replaces_the_limit_that_follows_the_link(lab):
    files = [f"/proc/sys/net/core/{name}_default" for name in ("rmem", "wmem")]
    host = {"stack": "linux", "linux": {"sysctl": {"net.core.rmem_default": 50000}}}
    output = lab.run(experiment(program(0, "cat", *files), topology=fat_tree(1, 1, 2, rate="800Gbps"),
                                host=host))
    assert output.text(0).split() == ["50000", "16000000"]


@pytest.mark.parametrize("long_flow", ["0,7", "3,4"], ids=["at the sender", "at the receiver"])
def test_a_short_flow_never_waits_for_the_end_of_a_long_one(lab, long_flow):
    draw = random.Random(1)
    shorts = [f"{source},4,{draw.randrange(100_000, 600_000)},{300_000 * turn + draw.randrange(50_000)}"
              for turn in range(1, 21) for source in (0, 1, 5)]
    output = lab.run(experiment(player("transport"), topology=fat_tree(1, 2, 4), switch={"routing": "spray"},
                                traffic=write_flows(lab, [f"{long_flow},100000000,0", *shorts])))
    assert max(slowdowns(output)) < 8


def test_sprayed_flows_soon_repeat_what_a_slow_link_dropped(lab):
    output = lab.run(experiment(player("transport"), topology=fat_tree(1, 2, 8), switch={"routing": "spray"},
                                faults=[{"link": "tor0<>agg0.1", "rate": "10Gbps"}],
                                traffic=write_flows(lab, [f"{i},{8 + i},10000000,0" for i in range(4)])))
    assert max(slowdowns(output)) < 2.1  # the slow link's full queue takes as long again as a flow


def test_ndp_on_linux_reads_on_while_its_answers_to_trimmed_packets_wait(lab):
    [row] = paper_table("baseline_grid.py", "ndp", "--stacks", "linux", "--gbps", 100, "--mtus", 1500,
                        "--rtts-us", 200, "--patterns", "incast-16", "--megabytes", 30)
    assert (row["dropped"], row["time"]) == ("0", "1.000")
