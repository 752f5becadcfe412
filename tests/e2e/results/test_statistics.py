"""Goodput, loads, the slowdown table and the report, in experiments whose right values are known."""
import csv
import signal
from collections import Counter

import pytest

from harness import (GUESTS, PATIENCE_S, TEST_GUESTS, experiment, fat_tree, flow_experiment, program,
                     slowlight, wait_until)
from machines import kill, status
from report_data import data_of_report

COUNTER = TEST_GUESTS / "byte_counter"


def rack(lab, player, hosts, flows=(), **settings):
    """`flows` are (src, dst, bytes, start_ns)."""
    if flows:
        rows = "".join(",".join(map(str, flow)) + "\n" for flow in flows)
        (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
        settings["traffic"] = {"file": "flows.csv", **settings.get("traffic", {})}
    player = program("all", player, "{index}", "{flows}") if isinstance(player, str) else player
    return experiment(player, **{"topology": fat_tree(1, 1, hosts), **settings})


def verified(lab, settings, *options):
    output = lab.run(settings, *options)
    slowlight("verify", output.path)
    return output


def column(rows, name):
    return [float(row[name]) for row in rows]


def test_lost_tcp_bytes_count_when_they_arrive_and_not_before(lab):
    fault = {"link": "tor0>agg0.0", "loss": "100%", "at": "2ms", "until": "2.01ms"}
    output = verified(lab, rack(lab, "tcp", 2, [(0, 1, 40_000_000, 0)], topology=fat_tree(1, 2, 1),
                                faults=[fault],
                                measure={"goodput": 1, "ports": "tor1>h1", "interval": "10us"}))
    goodput = {int(row["start_ns"]): float(row["gbps"]) for row in output.table("goodput.csv")}
    busy = {int(row["start_ns"]) for row in output.table("ports.csv") if row["utilization"] == "1.0000"}
    assert output.summary["packets"]["dropped"] > 20
    assert max(goodput.values()) < 98
    # The repair is no dip.
    repair = [start for start in busy if 2_010_000 < start < 2_200_000 and start - 10_000 in busy]
    assert repair and all(goodput[start] > 97 for start in repair)


@pytest.mark.parametrize("end", [{"stop": "3.25ms"}, {"stop": "4ms", "to": "3.25ms"}])
def test_a_rate_is_over_the_part_of_its_interval_that_was_measured(lab, end):
    measure = {"goodput": 1, "ports": "tor0>h1", "interval": "1ms", "from": "1.9ms", "to": end.get("to")}
    output = verified(lab, rack(lab, "tcp", 2, [(0, 1, 10**9, 0)], stop=end["stop"], measure=measure))
    goodput, ports = output.table("goodput.csv"), output.table("ports.csv")
    assert column(goodput, "gbps") == pytest.approx([97.9] * 3, abs=0.1)
    assert column(ports, "utilization") == [1, 1, 1]
    assert column(ports, "packets") == pytest.approx([us * 12_500 / 4238 for us in (100, 1000, 250)], abs=1)


@pytest.mark.parametrize("mtu", [1500, 4200, 9000])
def test_fragments_count_for_their_datagrams_flow(lab, mtu):
    senders = [program(1, COUNTER, "udp", "198.18.0.1", port, 8000, count, start="10us")
               for port, count in ((9001, 100), (9002, 300))]
    output = verified(lab, experiment(program(0, COUNTER, "read", 0), *senders,
                                      measure={"goodput": 0, "interval": "1s"},
                                      topology=fat_tree(1, 1, 2, mtu=mtu)))
    assert {row["dst_port"]: row["bytes"] for row in output.table("goodput.csv")} == {
        "9001": "800000", "9002": "2400000"}


def test_a_slow_links_packet_is_spread_over_the_intervals_that_it_takes(lab):
    sender = program(1, COUNTER, "udp", "198.18.0.1", 9001, 60_000, 5, start="10us")
    output = verified(lab, experiment(program(0, COUNTER, "read", 0), sender, measure={"goodput": 0},
                                      topology=fat_tree(1, 1, 2, rate="1Gbps")), "--epoch", "1ms")
    rows = output.table("goodput.csv")
    assert sum(column(rows, "bytes")) == 300_000 and max(column(rows, "gbps")) < 1
    assert max(Counter(row["start_ns"] for row in rows).values()) == 1


def test_goodput_and_load_are_the_same_across_a_recovery(lab):
    settings = rack(lab, "tcp", 4, [(1, 0, 10**7, 0), (2, 0, 10**7, 0)], topology=fat_tree(1, 2, 2),
                    stop="250us", host={"rx_delay": "3us"}, faults=[{"link": "tor0>h0", "loss": "1%"}],
                    measure={"goodput": 0})
    settings["programs"] += [program(0, COUNTER, "read", 0),
                             program(3, COUNTER, "udp", "198.18.0.1", 9001, 60_000, 40, start="10us")]
    expected = verified(lab, settings)
    # Paced, so that the kill comes while streams have holes and fragments wait, however fast the machine is.
    output = lab.start(settings, "--local", 2, "--set", "dilation=10000", "--epoch", "50ms",
                       "--checkpoint-every", "100ms")
    wait_until(lambda: output.virtual_ns > 60_000)
    kill(status(output)["partitions"][0]["pid"])
    assert output.process.wait(PATIENCE_S) == 0 and output.summary["recoveries"] == 1
    assert {row["protocol"] for row in expected.table("goodput.csv")} == {"6", "17"}
    for table in "goodput.csv", "loads.csv":
        assert output.table(table) == expected.table(table)


def test_flows_that_are_under_way_are_carried(lab):
    flows = verified(lab, rack(lab, "transport", 4, stop="3ms", traffic={"permutation": {"size": "1GB"}}))
    assert flows.summary["flows"]["offered_load"] == pytest.approx(1)
    assert flows.summary["flows"]["carried_load"] == pytest.approx(4096 / 4194, abs=0.01)


@pytest.mark.parametrize("player, reports, within",
                         [("tcp", False, 1e-6), ("tcp", True, 0.001), ("transport", True, 0.01)])
def test_an_overload_carries_what_arrived_within_the_period(lab, player, reports, within):
    """A player reports bytes as it reads them, and so a little later than goodput has them."""
    silent = program("all", "env", "-u", "SLOWLIGHT_LOAD_TO_NS", GUESTS / player, "{index}", "{flows}")
    settings = rack(lab, player if reports else silent, 2, show=[str(GUESTS)],
                    traffic={"sizes": "10kB", "load": 2, "duration": "1ms"})
    carried = verified(lab, settings).summary["flows"]["carried_load"]
    measured = verified(lab, {**settings, "measure": {"goodput": "all", "interval": "100us"}})
    assert 0.85 < carried < 0.98
    # Each of the two hosts got its flows, and over TCP the player's own headers and answers too.
    expected = 0
    for host in range(2):
        flows = [row for row in measured.table("flows.csv") if row["dst"] == str(host)]
        goodput = [row for row in measured.table("goodput.csv") if row["dst"] == str(host)]
        own = sum(column(flows, "bytes")) / sum(column(goodput, "bytes"))
        assert 0.98 < own < 1 if player == "tcp" else own == 1
        expected += own * sum(column([row for row in goodput if int(row["start_ns"]) < 1_100_000], "bytes"))
    assert carried == pytest.approx(expected / 25e6, rel=within)


def test_a_transports_own_headers_are_not_carried_load(lab):
    settings = rack(lab, "transport", 4, traffic={"sizes": "100B", "load": 0.001, "duration": "1ms"})
    summary = verified(lab, settings).summary["flows"]
    assert summary["carried_load"] == pytest.approx(summary["offered_load"], rel=0.01)


@pytest.mark.parametrize("player", ["tcp", "transport"])
def test_the_offered_load_leaves_out_the_time_to_drain(lab, player):
    output = verified(lab, rack(lab, player, 8, [(1 + i % 7, 0, 400_000, i * 10_000) for i in range(41)]))
    assert output.summary["flows"]["offered_load"] == pytest.approx(0.4)
    assert 0.85 < sum(column(output.table("loads.csv"), "carried_bytes")) / (410_000 * 12.5) < 1
    assert 0.85 / 8 < output.summary["flows"]["carried_load"] < 1 / 8


def test_the_loads_leave_out_the_time_before_the_first_flow(lab):
    flows = [(i % 4, (i + 1) % 4, 100_000, 2 * 10**9 + i * 10_000) for i in range(41)]
    summary = verified(lab, rack(lab, "transport", 4, flows)).summary["flows"]
    assert summary["offered_load"] == pytest.approx(0.2)
    assert summary["carried_load"] == pytest.approx(0.2, abs=0.005)


def test_long_flows_that_start_almost_together_are_a_burst(lab):
    flows = [(0, 1, 10**7, 0), (2, 3, 10**7, 1000)]
    summary = verified(lab, rack(lab, "transport", 4, flows)).summary["flows"]
    assert summary["offered_load"] == pytest.approx(0.5 * 800 / 801)
    assert summary["carried_load"] == pytest.approx(0.5 * 4096 / 4194, abs=0.005)  # payload over a frame


@pytest.mark.parametrize("cool_down_us", [0, 100, 50_000])
def test_each_row_counts_the_flows_that_outlived_the_load(lab, cool_down_us):
    output = verified(lab, flow_experiment("300us"), "--set", f"traffic.cool_down={cool_down_us}us")
    flows = output.table("flows.csv")
    late = [flow for flow in flows if int(flow["start_ns"]) < 400_000 and
            int(flow["start_ns"]) + int(flow["fct_ns"]) > 400_000 + cool_down_us * 1000]
    *sizes, everything = output.summary["flows"]["slowdown"]
    assert sum(row["outlived"] for row in sizes) == everything["outlived"] == len(late)
    assert bool(late) == (cool_down_us < 50_000)
    assert output.summary["warnings"] == []
    counts = output.summary["flows"]
    assert counts["finished"] == counts["total"] == len(flows) - counts["not_awaited"]
    assert counts["not_awaited"] > 0 or cool_down_us < 50_000
    assert int(flows[-1]["start_ns"]) < output.summary["virtual_ns"]


def test_flows_beyond_stop_are_left_out_and_pointed_out(lab):
    output = verified(lab, rack(lab, "transport", 4, stop="1ms",
                                traffic={"sizes": "1kB", "load": 0.01, "duration": "10ms"}))
    assert "goes on beyond `stop`" in output.summary["warnings"][0]
    assert output.summary["flows"]["slowdown"][-1]["p95"] < 2
    assert output.summary["flows"]["offered_load"] == pytest.approx(0.01, rel=0.2)


def test_an_interrupted_run_counts_only_flows_that_were_due_and_is_not_pooled(lab):
    settings = rack(lab, "transport", 4, traffic={"sizes": "1kB", "load": 0.001, "duration": "100ms"})
    whole = lab.run(settings)
    cut = lab.start(settings, "--set", "seed=2", "--set", "dilation=10000", "--epoch", "100ms")
    wait_until(lambda: cut.virtual_ns > 200_000)
    cut.process.send_signal(signal.SIGINT)
    assert cut.process.wait(PATIENCE_S) == 1
    slowlight("verify", cut.path)
    due = [flow for flow in cut.table("flows.csv") if int(flow["start_ns"]) < cut.virtual_ns]
    flows = cut.summary["flows"]
    assert flows["slowdown"][-1]["flows"] == len(due) == flows["total"] - flows["never_due"] < flows["total"]
    capacity_bits = 4 * 100 * (cut.virtual_ns - flows["load_from_ns"])
    assert flows["offered_load"] == pytest.approx(len(due) * 8000 / capacity_bits)

    both, alone = data_of_report(lab, whole.path, cut.path), data_of_report(lab, whole.path)
    assert sum(len(group["runs"]) for group in both["groups"]) == 2
    assert both["classes"] == alone["classes"] != []


def test_the_report_draws_the_deepest_queue_however_brief(lab):
    steady = [(7 + 2 * port + sender, 1 + port, 5_000_000, 0) for port in range(6) for sender in range(2)]
    incast = [(sender, 0, 100_000, 900_000) for sender in range(7, 19)]
    output = lab.run(rack(lab, "transport", 19, steady + incast, measure={"ports": "all"}))
    peaks, sums = Counter(), Counter()
    for row in output.table("ports.csv"):
        peaks[row["port"]] = max(peaks[row["port"]], int(row["queue_max_bytes"]))
        sums[row["port"]] += int(row["queue_max_bytes"])
    drawn = {queue["name"]: max(filter(None, queue["bytes"]))
             for queue in data_of_report(lab, output.path)["groups"][0]["runs"][0]["queues"]}
    assert sorted(drawn.values()) == sorted(peaks.values())[-6:]
    assert drawn["tor0>h0"] == max(peaks.values())


def reporting(host, at):
    return program(host, "sh", "-c", "echo 0,1000001000000 >> completions.csv", start=at)


@pytest.mark.parametrize("completion, host, where", [
    ("receiver", 1, "h1: row 1 of completions.csv"),
    ("sender", 0, "h0: the row of flow 0 in completions.csv")])
@pytest.mark.parametrize("loss", ["1%", "100%"])
def test_a_flow_whose_bytes_did_not_all_arrive_fails_the_run(lab, completion, host, where, loss):
    settings = rack(lab, reporting(host, "2ms"), 2, [(0, 1, 4_000_000, 0)],
                    traffic={"completion": completion}, faults=[{"link": "tor0>h1", "loss": loss}])
    settings["programs"] += [program(1, COUNTER, "read", 0),
                             program(0, COUNTER, "udp", "198.18.0.2", 9001, 4000, 1000, start="10us")]
    output = lab.run(settings, status=1)
    assert output.summary["status"] == "aborted"
    assert output.summary["reason"].startswith(where) and "never arrived" in output.summary["reason"]
    assert lab.run({**settings, "faults": []}).summary["flows"]["finished"] == 1


@pytest.mark.parametrize("last, exit_status", [("true", 0), ("false", 1)])
def test_a_silent_receiver_is_blamed_unless_the_run_was_aborted(lab, last, exit_status):
    settings = rack(lab, program(1, COUNTER, "read", 0), 2, [(0, 1, 4000, 0)], stop="5ms")
    settings["programs"] += [program(0, COUNTER, "udp", "198.18.0.2", 9001, 4000, 1, start="10us"),
                             program(0, last, start="2ms")]
    output = lab.run(settings, status=exit_status)
    assert column(output.table("loads.csv"), "run_received_bytes") == [0, 4000]
    assert ("h1 never reported flow 0" in str(output.summary["warnings"])) == (exit_status == 0)


@pytest.mark.parametrize("options", [[], ["--local", 2], ["--local", 2, "--set", "sync=causal"]])
def test_a_report_is_held_to_what_had_arrived_when_it_was_written(lab, options):
    settings = rack(lab, reporting(1, "1001us"), 2, [(0, 1, 4000, 0)], topology=fat_tree(1, 2, 1))
    settings["programs"].append(program(1, COUNTER, "read", 0))

    def sent_at(start):
        sender = program(0, COUNTER, "udp", "198.18.0.2", 9001, 4000, 1, start=start)
        return {**settings, "programs": [*settings["programs"], sender]}

    lab.run(sent_at("985us"), *options)
    assert "brought only 0" in lab.run(sent_at("993us"), *options, status=1).summary["reason"]


def test_a_name_that_looks_like_a_formula_stays_text_in_a_sweeps_table(lab):
    names = ["=1+1", "+A1", "-A1", "@SUM(A1)", '=HYPERLINK("x","y")']
    file = lab.inputs / "sweep.yaml"
    file.write_text("topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 1}}\n"
                    "programs: [{run: [echo, '{offset}']}]\nvars: {offset: 0}\nvariants:\n" +
                    "".join(f"  '{name}': {{}}\n" for name in names))
    slowlight("sweep", file, "-o", lab.path / "sweep", "--vary", "vars.offset=-1.5")
    with open(lab.path / "sweep" / "sweep.csv") as table:
        rows = list(csv.DictReader(table))
    assert [row["variant"] for row in rows] == ["'" + name for name in names]
    assert {row.pop("vars.offset") for row in rows} == {"-1.5"}
    assert not any(cell.startswith(tuple("=+-@")) for row in rows for cell in row.values())


@pytest.mark.parametrize("options", [[], ["--local", 2]])
def test_packets_are_numbered_on_beyond_32_bits(lab, options):
    first = 2**32 - 4000
    settings = rack(lab, "transport", 4, [(0, 3, 36_000_000, 0), (1, 3, 100_000, 0)],
                    topology=fat_tree(1, 2, 2), host={"first_seq": first},
                    faults=[{"link": "tor1>h3", "loss": "0.2%"}],
                    trace={"packets": "all", "from": "1ms", "to": "2ms"})
    output = verified(lab, settings, *options)
    sent = int(output.table("hosts.csv")[0]["sent"])
    trace = [row for row in output.table("trace.csv.zst") if 1e9 <= int(row["time_ps"]) < 2e9]
    numbers = [int(row["seq"]) for row in trace if row["event"] == "send" and row["src"] == "0"]
    assert numbers == list(range(numbers[0], numbers[-1] + 1)) and numbers[0] < 2**32 < numbers[-1]
    ordinals = [int(row["ordinal"]) for row in trace if row["event"] == "receive" and row["node"] == "h3"]
    assert ordinals == sorted(ordinals) and ordinals[0] < 2**32 < ordinals[-1]
    assert set(ordinals) == set(range(ordinals[0], ordinals[-1] + 1))  # a lost packet shares the next one's
    dropped = [int(row["seq"]) for row in output.table("drops.csv.zst") if row["src"] == "0"]
    assert dropped == sorted(dropped) and first <= dropped[0] < 2**32 < dropped[-1] < first + sent
    assert output.summary["flows"]["finished"] == 2
