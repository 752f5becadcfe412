"""The flow contract and the traffic patterns, played by the bundled transport across workers."""
import csv
import io

import pytest

from harness import GUESTS, experiment, fat_tree, flow_experiment, program
from stock import run_everywhere

TRANSPORT = program("all", GUESTS / "transport", "{index}", "{flows}")


def finished(output):
    flows = output.table("flows.csv")
    assert flows and all(flow["fct_ns"] for flow in flows)
    return flows


def run_on_1_and_3_workers(lab, settings):
    output = lab.run(settings)
    spread = lab.run(settings, "--local", 3)
    assert spread.digest == output.digest
    assert finished(spread) == finished(output)
    return output


def listed(lab, *rows):
    (lab.inputs / "list.csv").write_text("src,dst,bytes,start_ns\n" + "".join(f"{row}\n" for row in rows))
    return {"file": "list.csv"}


def test_each_host_is_told_the_flows_that_it_sends_or_receives(lab):
    traffic = {"sizes": "hadoop", "load": 0.5, "duration": "100us", "incast": {"senders": 3, "size": "1kB"}}
    output = lab.run(experiment(program("all", "cat", "{flows}"), traffic=traffic), "--local", 2)
    flows = output.table("flows.csv")
    assert all(flow["fct_ns"] == flow["slowdown"] == "" for flow in flows)
    for host in range(8):
        assert output.text(host).startswith("flow,src,dst,dst_address,bytes,start_ns,class\n")
        expected = [{"dst_address": f"198.18.0.{int(flow['dst']) + 1}",
                     "start_ns": str(int(flow["start_ns"]) + 1000 * 10**9),
                     **{key: flow[key] for key in ("flow", "src", "dst", "bytes", "class")}}
                    for flow in flows if str(host) in (flow["src"], flow["dst"])]
        assert list(csv.DictReader(io.StringIO(output.text(host)))) == expected


@pytest.mark.parametrize("rows,complaint", [
    ("7,1000000900000", 'h1: row 1 of completions.csv, "7,1000000900000", names the unknown flow 7'),
    ("0,1000000900000", 'h1: row 1 of completions.csv, "0,1000000900000", reports bytes that never arrived'),
    ("0,1000000005079", 'h1: row 1 of completions.csv, "0,1000000005079", gives an impossible time'),
    ("0,900000", "flow 0 starts at 1000000001000 ns"),
    ("0,1000009000000", 'h1: row 1 of completions.csv, "0,1000009000000", gives an impossible time'),
])
def test_a_bad_report_fails_the_run(lab, rows, complaint):
    reporter = program(1, "sh", "-c", f"printf '%s\\n' {rows} >> completions.csv", start="1ms")
    output = lab.run(experiment(reporter, traffic=listed(lab, "0,1,1000,1000", "2,3,1,1000")), status=1)
    assert complaint in output.summary["reason"]


def test_a_duplicate_report_fails_the_run(lab):
    rows = "0,1000000900000 0,1000000900001"
    reporter = program(0, "sh", "-c", f"printf '%s\\n' {rows} >> completions.csv", start="1ms")
    traffic = {**listed(lab, "0,1,1000,1000", "2,3,1,1000"), "completion": "sender"}
    reason = lab.run(experiment(reporter, traffic=traffic), status=1).summary["reason"]
    assert 'h0: row 2 of completions.csv, "0,1000000900001", is a duplicate' in reason


@pytest.mark.parametrize("run, complaint", [(["sleep", 1], "unfinished at `stop`: raise it"),
                                            (["true"], "No flow was reported before the run ended")])
def test_a_run_that_ends_before_its_flows_says_why(lab, run, complaint):
    output = lab.run(experiment(program(1, *run), stop="20ms", traffic=listed(lab, "0,1,1000,10000000")))
    assert complaint in output.summary["warnings"][0]


@pytest.mark.parametrize("script, status, complaint", [
    ("echo 0,1000000900000", 0, "h1 never reported flow 0, and its completions.csv is empty"),
    ("printf 0,1000000900000 >> completions.csv", 0, "its completions.csv ends within a row"),
    ("echo 0,1000000900000 > draft; mv draft completions.csv", 1,
     "h1 renamed draft to completions.csv"),
])
def test_a_report_that_does_not_count_is_pointed_out(lab, script, status, complaint):
    settings = experiment(program(1, "sh", "-c", script, start="1ms"), traffic=listed(lab, "0,1,1000,1000"))
    output = lab.run(settings, status=status)
    assert complaint in output.process.stdout + output.process.stderr


@pytest.mark.parametrize("completion", ["receiver", "sender"])
def test_a_lone_flow_takes_its_ideal_time(lab, completion):
    cases = [(dst, size) for dst in (1, 2, 4) for size in (1, 4096, 100_000, 10_000_000)]
    traffic = listed(lab, *(f"0,{dst},{size},{(i + 1) * 2_000_000}" for i, (dst, size) in enumerate(cases)))
    for flow in finished(lab.run(experiment(TRANSPORT, traffic={**traffic, "completion": completion}))):
        assert 0.995 < float(flow["slowdown"]) < 1.025, flow


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_every_fresh_byte_arrives_through_tiny_buffers_and_lossy_links(lab, routing):
    settings = flow_experiment("500us", switch={"port_buffer": "20kB", "routing": routing},
                               faults=[{"switch": "tor0", "loss": 0.1}, {"switch": "core1", "down": True,
                                                                         "at": "300us", "until": "1ms"}])
    settings["traffic"].update(payload="fresh", completion="sender", incast={"senders": 31, "size": "64kB"})
    packets = run_on_1_and_3_workers(lab, settings).summary["packets"]
    assert packets["dropped"] > packets["sent"] / 20


def test_control_packets_are_few(lab):
    output = lab.run(flow_experiment(switch={"routing": "spray"}))
    needed = sum(-(-int(flow["bytes"]) // 4096) for flow in finished(output))
    assert output.summary["packets"]["delivered"] < 1.1 * needed


def test_a_reply_is_timed_at_the_client_from_the_request(lab):
    traffic = {"request_reply": {"request": "100B", "reply": "hadoop", "load": 0.05}, "duration": "1ms"}
    flows = finished(run_on_1_and_3_workers(lab, experiment(TRANSPORT, traffic=traffic)))
    for request, reply in zip(flows[::2], flows[1::2]):
        assert (request["class"], reply["class"], reply["dst"]) == ("request", "reply", request["src"])
        assert int(reply["fct_ns"]) > int(request["fct_ns"]) + 4000
    assert 1 <= sorted(float(reply["slowdown"]) for reply in flows[1::2])[len(flows) // 4] < 1.05


def test_a_ring_all_reduce_takes_its_steps_in_turn(lab):
    traffic = {"ring_all_reduce": {"size": "2MB"}}
    flows = finished(run_on_1_and_3_workers(lab, experiment(TRANSPORT, traffic=traffic)))
    assert len(flows) == 8 * 14
    for before, flow in zip(flows, flows[8:]):
        assert int(flow["fct_ns"]) > int(before["fct_ns"])
    assert all(0.99 < float(flow["slowdown"]) < 1.3 for flow in flows[-8:])


def test_patterns_add_up(lab):
    traffic = {"permutation": {"size": "200kB"}, "all_to_all": {"size": "50kB", "hosts": "2-6"},
               "sizes": "storage", "load": 0.1, "duration": "1ms",
               "zipf": {"exponent": 1.5, "move_every": "500us"}}
    output = run_on_1_and_3_workers(lab, experiment(TRANSPORT, traffic=traffic))
    classes = [flow["class"] for flow in finished(output)]
    assert (classes.count("permutation"), classes.count("all_to_all")) == (8, 20)
    assert classes.count("background") > 100


def odd_graph():
    """A ring of five switches with a chord, parallel links, and racks whose hosts are not consecutive."""
    names = [f"s{i}" for i in range(5)]
    links = [[[i, i + 5], names[i]] for i in range(5)]
    links += [{"between": [names[i], names[i - 1]], "count": 1 + i % 2, "latency": f"{i + 1}us"}
              for i in range(5)]
    links += [{"between": ["s0", "s2"], "rate": "40Gbps", "latency": "250ns"}]
    return {"graph": {"hosts": 10, "switches": names, "links": links}}


def test_any_graph_runs_across_workers(lab):
    run_on_1_and_3_workers(lab, flow_experiment(topology=odd_graph()))


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_a_graph_and_every_pattern_survive_a_killed_worker(lab, sync):
    traffic = {"sizes": "hadoop", "load": 0.1, "duration": "3ms",
               "zipf": {"exponent": 1, "move_every": "1ms"},
               "incast": {"senders": 4, "size": "20kB", "load": 0.02},
               "request_reply": {"request": "100B", "reply": "storage", "load": 0.02},
               "permutation": {"size": "4MB"}, "all_to_all": {"size": "300kB"},
               "ring_all_reduce": {"size": "2MB"}, **listed(lab, "0,9,100000,2000000")}
    settings = experiment(TRANSPORT, topology=odd_graph(), traffic=traffic, sync=sync)
    classes = {flow["class"] for flow in finished(run_everywhere(lab, settings))}
    assert len(classes) == 7


def test_hpcc_files_go_in_and_its_format_comes_out(lab):
    links = "".join(f"0 {i} 100Gbps 0.001ms 0\n" for i in (1, 2, 3))
    (lab.inputs / "net.txt").write_text("4 1 3\n0\n" + links)
    (lab.inputs / "flow.txt").write_text("2\n2 1 3 100 500000 2\n3 1 3 200 7000 2.001\n")
    settings = experiment(TRANSPORT, topology={"file": "net.txt"},
                          traffic={"file": "flow.txt", "export": "hpcc"})
    output = lab.run(settings, "--local", 2)
    first, second = finished(output)
    assert output.summary["flows"]["completion"] == "sender"
    assert (output.path / "fct.txt").read_text() == (
        f"0b000201 0b000101 10000 100 500000 2000000000 {first['fct_ns']} {first['ideal_ns']}\n"
        f"0b000301 0b000101 10001 200 7000 2001000000 {second['fct_ns']} {second['ideal_ns']}\n")


def test_a_slow_network_with_a_small_mtu_needs_no_tuning(lab):
    settings = experiment(TRANSPORT, topology=fat_tree(rate="10Mbps", latency="5ms", mtu=256), stop="1h",
                          traffic={"permutation": {"size": "1MB"}, "payload": "fresh"})
    assert max(float(flow["slowdown"]) for flow in finished(lab.run(settings))) < 5


def test_a_run_that_is_all_warm_up_says_why_it_has_no_table(lab):
    output = lab.run(flow_experiment("200us"), "--set", "traffic.measure.from=5ms")
    assert "Lower traffic.measure.from" in output.process.stdout


def test_a_long_report_reaches_the_output_whole_but_is_not_kept_on_its_host(lab):
    script = ("yes flow,done_ns | head -n 5000 >> completions.csv; wc -c < completions.csv; "
              "head -n 1 completions.csv; tail -n 1 completions.csv 2>&1; true")
    settings = experiment(program(0, "/bin/sh", "-c", script), traffic={"permutation": {"size": "1kB"}})
    output = lab.run(settings)
    assert (output.path / "hosts/h0/completions.csv").read_text() == "flow,done_ns\n" * 5000
    assert "reading completions.csv beyond its first 16 KiB" in output.summary["unsupported_calls"]
    size, first, last = (output.path / "hosts/h0/stdout").read_text().splitlines()
    assert (size, first) == ("65000", "flow,done_ns") and "Input/output error" in last
    assert any("completions.csv" in call for call in output.summary["unsupported_calls"])
