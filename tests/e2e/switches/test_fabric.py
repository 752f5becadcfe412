"""Switch features, modeled faults and measurement, as real programs and the output folder show them."""
import json
import os
import re
import signal
import subprocess

import pytest

from harness import (GUESTS, PATIENCE_S, TEST_GUESTS, experiment, fat_tree, flow_experiment, program,
                     slowlight, wait_until)

PAYLOAD = 1184  # 100 ns on a 100 Gb/s link
PACKET = PAYLOAD + 28
ECN_CAPABLE, MAY_TRIM = 0x02, 0x04


def flood(hosts, destination, count, tos=0, hops=0):
    return program(hosts, TEST_GUESTS / "flood", "{index}", destination, count, PAYLOAD, tos, hops)


def incast(count=200, tos=0, hops=0, **settings):
    """The seven other hosts of a small tree send to h0."""
    return experiment(flood("all", 0, count, tos, hops), **settings)


def heard(output, host=0):
    return json.loads(output.text(host))


def total(rows, column):
    return sum(int(row[column]) for row in rows)


def ring(count=5):
    switches = [f"s{i}" for i in range(count)]
    links = [[f"h{i}", name] for i, name in enumerate(switches)]
    links += [[name, switches[i - 1]] for i, name in enumerate(switches)]
    graph = {"hosts": count, "switches": switches, "links": links}
    return {"graph": graph, "rate": "100Gbps", "latency": "1us"}


FEATURES = {
    "ecn": {"switch": {"ecn": {"min": "10kB", "max": "90kB", "probability": 0.2},
                       "tor": {"ecn": {"min": "50kB", "at": "dequeue"}}}},
    "shared_buffer": {"switch": {"shared_buffer": {"size": "400kB", "alpha": 0.5}}},
    "pfc": {"switch": {"shared_buffer": {"size": "1MB"}, "pfc": {"priorities": [0, 1]}, "latency": "200ns"}},
    "trim_and_weights": {"switch": {"port_buffer": "10kB", "trim": {}, "routing": "spray",
                                    "weights": [1, 3, 1, 1, 1, 1, 1, 10]}},
    "flowlet": {"switch": {"routing": "flowlet", "flowlet_gap": "150ns", "port_buffer": "40kB"}},
    "adaptive_and_telemetry": {"switch": {"routing": "adaptive", "telemetry": True}},
    "faults": {"faults": [{"link": "agg0.0<>tor0", "down": True, "at": "20us", "until": "90us",
                           "reroute": "10us"},
                          {"switch": "core3", "down": True, "at": "50us", "reroute": "30us"},
                          {"link": "tor1>agg0.1", "rate": "10Gbps", "at": "30us", "until": "200us"},
                          {"link": "h6<>tor3", "rate": "40Gbps", "at": "10us", "until": "100us"},
                          {"link": "h5<>tor2", "loss": 0.05}]},
    "graph": {"topology": ring(8), "switch": {"routing": "spray", "port_buffer": "50kB"}},
}


def featured(name):
    busiest = "s1>s0" if name == "graph" else "agg0.1>tor0"
    measure = {"ports": busiest, "busiest": 2, "goodput": 0, "pcap": {"hosts": 0, "ports": busiest}}
    return incast(1500, ECN_CAPABLE | MAY_TRIM, 5, measure=measure, **FEATURES[name])


def results(output):
    captures = {path.name: path.read_bytes() for path in (output.path / "pcap").iterdir()}
    tables = [output.table(name) for name in ["drops.csv.zst", "ports.csv", "goodput.csv"]]
    return output.digest, output.host_files(), tables, captures


@pytest.mark.parametrize("name", FEATURES)
def test_one_result_on_any_placement_under_both_kinds_of_sync(lab, name):
    expected = results(lab.run(featured(name)))
    for workers, sync in [(2, "strict"), (5, "strict"), (3, "causal")]:
        output = lab.run(featured(name), "--local", workers, "--set", f"sync={sync}", "--epoch", "20ms")
        assert results(output) == expected, f"{workers} workers, {sync}"
        slowlight("verify", output.path)


@pytest.mark.parametrize("name", FEATURES)
def test_one_result_across_a_recovery(lab, name):
    settings = {**featured(name), "stop": "250us"}
    expected = results(lab.run(settings))
    # Paced, so that the kill comes while the queues are full however fast the machine is.
    output = lab.start(settings, "--local", 3, "--set", "dilation=15000", "--epoch", "50ms",
                       "--checkpoint-every", "100ms")
    wait_until(lambda: output.virtual_ns > 40_000)
    status = json.loads(slowlight("status", output.path, "--json").stdout)
    os.kill(status["partitions"][1]["pid"], signal.SIGKILL)
    assert output.process.wait(PATIENCE_S) == 0
    assert output.summary["recoveries"] == 1
    assert results(output) == expected
    slowlight("verify", output.path)


def test_threads_and_horizons_cut_short_change_nothing_with_two_programs_on_a_host(lab):
    latency = {"host": "250ns", "aggregation": "1.3us", "core": "4.001us"}
    settings = flow_experiment("200us", topology=fat_tree(4, 2, 4, latency=latency))
    settings["programs"].append({**flood("all", 3, 100), "start": "120us"})
    expected = lab.run(settings, "--threads", 1)
    for jitter, options in enumerate([("--threads", 7), ("--threads", 1), ("--threads", 3, "--local", 2)]):
        output = lab.run(settings, *options, env={**os.environ, "SLOWLIGHT_JITTER": str(jitter)})
        assert (output.digest, output.host_files()) == (expected.digest, expected.host_files())


def test_measuring_changes_no_result(lab):
    settings = featured("ecn")
    measured = lab.run(settings)
    del settings["measure"]
    assert lab.run(settings).digest == measured.digest


def test_a_socket_sees_marks_and_trimmed_packets_and_the_port_table_counts_them(lab):
    switch = {"port_buffer": "20kB", "ecn": {"min": "5kB"}, "trim": {"size": "60B"}}
    output = lab.run(incast(tos=ECN_CAPABLE | MAY_TRIM, switch=switch, measure={"ports": "all"}))
    got, ports = heard(output), output.table("ports.csv")
    assert got["whole"] + got["trimmed"] == 7 * 200 and got["trimmed"] > 700
    assert got["trimmed_bytes"] == got["trimmed"] * (60 - 28)
    assert total(ports, "trims") == got["trimmed"]
    assert total(ports, "marks") == got["marked"] > 0


def test_telemetry_reports_each_port_on_the_path(lab):
    topology = fat_tree(rate={"host": "100Gbps", "aggregation": "400Gbps"})
    output = lab.run(experiment(flood([0, 4], 0, 10, hops=6), topology=topology, switch={"telemetry": True}))
    hops = heard(output)["hops"]
    assert [hop["rate_mbps"] for hop in hops] == [400_000] * 4 + [100_000]
    assert [hop["bytes_sent"] for hop in hops] == [9 * (PACKET + 38)] * 5
    assert [later["time_ns"] - hop["time_ns"] for hop, later in zip(hops, hops[1:])] == [2025] * 4
    assert {hop["queue_bytes"] for hop in hops} == {0}


def test_pfc_holds_back_real_senders_and_loses_nothing(lab):
    measure = {"ports": "all", "interval": "100us"}
    output = lab.run(incast(2000, measure=measure, **FEATURES["pfc"]), "--local", 2)
    assert heard(output)["whole"] == 7 * 2000
    assert output.summary["packets"]["dropped"] == 0 and output.summary["warnings"] == []
    ports = output.table("ports.csv")
    assert total(ports, "paused_ns") > 0
    bottleneck = [row["utilization"] for row in ports if row["port"] == "tor0>h0"]
    assert set(bottleneck[1:10]) == {"1.0000"}


@pytest.mark.parametrize("others", ["off", {"priorities": 5}])
def test_a_link_is_lossless_only_if_both_ends_have_pfc(lab, others):
    """h1 and h4 flood h0. From h5 a stream for h2 comes down the same link as h4's."""
    switch = {"shared_buffer": {"size": "2MB"}, "tor": {"pfc": {"priorities": [1, 5]}},
              "aggregation": {"pfc": others}}
    links = [[host, f"s{host // 3}"] for host in range(6)]
    links += [{"between": [name, "spine"], "rate": "400Gbps"} for name in ("s0", "s1")]
    output = lab.run(experiment(
        flood([0, 4], 0, 2000, tos=0x20), flood(1, 0, 2000), flood([2, 5], 2, 2000), switch=switch,
        topology={"graph": {"hosts": 6, "switches": ["s0", "s1", "spine"], "links": links}},
        measure={"ports": "all", "interval": "1ms"}))
    assert total(output.table("ports.csv"), "paused_ns") == 0 and heard(output, 2)["whole"] == 2000
    assert {(row["place"], row["src"]) for row in output.table("drops.csv.zst")} == {("s0", "4")}
    slowlight("verify", output.path)


def deadlock(**settings):
    floods = [flood(host, (host + 2) % 5, 5000, tos=0x20 * (1 - host % 2)) for host in range(5)]
    switch = {"shared_buffer": {"size": "300kB"}, "pfc": {"priorities": 1}}
    return experiment(*floods, topology=ring(), switch=switch, **settings)


def test_a_pfc_deadlock_is_reported(lab):
    output = lab.run(deadlock(), "--local", 2)
    (warning,) = output.summary["warnings"]
    assert "PFC deadlock at priority 1" in warning
    assert warning in output.process.stdout + output.process.stderr
    assert all(f"s{i}>s{(i + 1) % 5}" in warning for i in range(5))
    assert heard(output)["unsent"] > 0 and output.summary["packets"]["in_flight"] > 0


def test_a_cycle_of_long_pauses_that_still_drains_is_no_deadlock(lab):
    topology = {"mtu": 1500, "graph": {**ring()["graph"], "hosts": 10}}
    topology["graph"]["links"] += [{"between": [5 + i, f"s{i}"], "rate": "100Mbps"} for i in range(5)]
    floods = [flood(host, 5 + (host + 2) % 5, 560, tos=0x20 * (1 - host % 2)) for host in range(5)]
    settings = experiment(*floods, program(5, "/bin/sleep", 0.5), topology=topology,
                          switch={"shared_buffer": {"size": "4MB"}, "pfc": {"priorities": 1}})
    assert lab.run({**settings, "stop": "3ms"}).summary["warnings"] == []
    assert lab.run({**settings, "stop": "1s"}).summary["packets"]["in_flight"] == 0


def test_every_pfc_deadlock_is_named(lab):
    rings = {name: 5 * place for place, name in enumerate("abcdef")}
    links = [link for name, first in rings.items() for i in range(5)
             for link in ([first + i, f"{name}{i}"], [f"{name}{i}", f"{name}{(i + 1) % 5}"])]
    graph = {"hosts": 30, "switches": [f"{name}{i}" for name in rings for i in range(5)],
             "links": links + [[f"{one}0", f"{other}1"] for one, other in zip("abcde", "bcdef")]}
    floods = [flood(first + i, first + (i + 2) % 5, 5000, tos=0x20 * (1 - i % 2))
              for first in rings.values() for i in range(5)]
    output = lab.run({**deadlock(), "programs": floods, "topology": {**ring(), "graph": graph}})
    stuck = [name for name, first in rings.items() if json.loads(output.text(first))["unsent"]]
    (warning,) = output.summary["warnings"]
    cycles = [sorted(ports.split(", ")) for ports in re.findall("the ports (.*?) wait", warning)]
    assert sorted(cycles) == [[f"{name}{i}>{name}{(i + 1) % 5}" for i in range(5)] for name in stuck]
    assert len(stuck) > 1


def test_the_rows_of_a_deadlocked_port_end_a_millisecond_after_it_stopped(lab):
    settings = deadlock(measure={"ports": "s0>s1", "interval": "100us"})
    settings["programs"].append(program(0, "/bin/sleep", 1))
    output = lab.run(settings)
    rows = output.table("ports.csv")
    still = [row for row in rows if row["paused_ns"] == "100000" and row["packets"] == "0"]
    assert len(still) == 10 and still == rows[-10:]
    assert int(still[-1]["queue_mean_bytes"]) == int(still[-1]["queue_max_bytes"]) > 0
    assert lab.run(settings, "--local", 2, "--epoch", "1ms").table("ports.csv") == rows


def test_every_loss_of_a_fault_is_in_the_drop_log(lab):
    output = lab.run(incast(1000, switch={"port_buffer": "20MB", "routing": "spray"}, **FEATURES["faults"]))
    drops = output.table("drops.csv.zst")
    assert {row["reason"] for row in drops} == {"link_down", "switch_down", "link_loss"}
    assert heard(output)["whole"] + len(drops) == 7 * 1000


def test_the_busiest_port_and_goodput_of_an_incast(lab):
    measure = {"busiest": 1, "goodput": "all", "interval": "20us"}
    output = lab.run(experiment(flood("0-1", 0, 1000), flood("2-3", 2, 10), measure=measure))
    ports, goodput = output.table("ports.csv"), output.table("goodput.csv")
    assert [row["port"] for row in ports] == ["tor0>h0"] * 6
    assert total(ports, "bytes") == 1000 * PACKET
    flow = [row for row in goodput if (row["src"], row["dst"], row["dst_port"]) == ("1", "0", "7000")]
    assert total(flow, "bytes") == 1000 * PAYLOAD
    assert {row["gbps"] for row in flow[1:-1]} == {"94.72"}


def test_goodput_counts_a_tcp_byte_once_however_often_it_arrives(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,3000000,100000\n")
    settings = experiment(program("0-1", GUESTS / "tcp", "{index}", "{flows}"), traffic={"file": "flows.csv"},
                          measure={"goodput": 0, "ports": "tor0>h0"},
                          faults=[{"link": "h0>tor0", "down": True, "at": "200us", "until": "20ms"}])
    output = lab.run(settings, "--local", 2)
    goodput, ports = output.table("goodput.csv"), output.table("ports.csv")
    assert total(ports, "bytes") - 80 * total(ports, "packets") > 3_000_000, "nothing arrived twice"
    assert 0 <= total(goodput, "bytes") - 3_000_000 < 100  # the player's own header
    assert {row["protocol"] for row in goodput} == {"6"}


def dissect(path, *fields):
    command = ["tshark", "-n", "-r", path, "-o", "ip.check_checksum:TRUE", "-o", "udp.check_checksum:TRUE",
               "-T", "fields", *(f"-e{field}" for field in fields)]
    return [line.split("\t") for line in subprocess.check_output(command, text=True).splitlines()]


def test_tshark_dissects_captures_with_nanosecond_times(lab):
    pcap = {"hosts": [0, 1], "ports": "tor0>h0", "snap": "2kB"}
    output = lab.run(experiment(flood("0-1", 0, 3), measure={"pcap": pcap}), "--local", 2)
    fields = ["ip.src", "udp.dstport", "udp.length", "ip.checksum.status", "udp.checksum.status"]
    times = {}
    for name, ttl in [("h1", "64"), ("tor0-h0", "63"), ("h0", "63")]:
        rows = dissect(output.path / "pcap" / f"{name}.pcap", "frame.time_epoch", "ip.ttl", *fields)
        assert [row[1:] for row in rows] == [[ttl, "198.18.0.2", "7000", str(PAYLOAD + 8), "1", "1"]] * 3
        times[name] = [int(row[0].replace(".", "")) for row in rows]
    assert times["tor0-h0"] == [time + 2100 for time in times["h1"]]
    assert times["h0"] == [time + 4200 for time in times["h1"]]


@pytest.mark.parametrize("settings, complaint", [
    ({"switch": {"shared_buffer": {}, "pfc": {"headroom": "20kB"}}}, "needs at least 62.798kB"),
    ({"switch": {"shared_buffer": {"size": "1MB"}, "pfc": {}}}, "list fewer `pfc.priorities`"),
    ({"switch": {"pfc": {}}}, "needs a shared buffer"),
    ({"switch": {"shared_buffer": {}, "port_buffer": "1MB"}}, "has no effect beside `shared_buffer`"),
    ({"switch": {"flowlet_gap": "1us"}}, "has no effect"),
    ({"switch": {"weights": [1, 2]}}, "one for each priority"),
    ({"switch": {"tor": {"by_rate": {"40Gbps": {"ecn": "off"}}}}}, "One that they have is 100Gbps"),
    ({"faults": [{"link": "tor0>core0", "down": True}]}, "no cable joins"),
    ({"faults": [{"switch": "tor9", "down": True}]}, "which this network lacks"),
    ({"faults": [{"link": "h0<>tor0", "rate": "1Tbps"}]}, "can only slow a link down"),
    ({"faults": [{"link": "tor0>h0"}]}, "needs one effect"),
    ({"measure": {"ports": "h0>tor0"}}, "no switch port"),
])
def test_bad_settings_are_refused_beforehand(lab, settings, complaint):
    output = lab.run(incast(**settings), status=2)
    assert complaint in output.process.stderr and "experiment.yaml:" in output.process.stderr
    assert not output.path.exists()


def test_features_without_keys_are_turned_on_and_off_like_the_others(lab):
    def seen(**switch):
        return heard(lab.run(incast(hops=6, switch=switch)))
    assert seen(weights="off") == seen(weights={}) == seen()
    assert seen(telemetry={}) == seen(telemetry=True) != seen(telemetry="off")
    assert seen(weights=[1] * 8, tor={"weights": "off"}) == seen(weights=[1] * 8,
                                                                 tor={"weights": ["strict"] * 8})
