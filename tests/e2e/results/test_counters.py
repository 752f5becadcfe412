"""The summary's counters and mean slowdowns, against the measured ports and what programs count."""
import csv
import json
import shutil
import statistics

import pytest

from harness import experiment, fat_tree, program, slowlight
from linux_hosts import python
from stock import run_everywhere

LOSSLESS = {"shared_buffer": {"size": "1MB"}, "pfc": {"priorities": [0]}, "ecn": {"min": "200kB"}}


def incast(lab, player, switch, **settings):
    rows = "".join(f"{host},0,3000000,100000\n" for host in range(1, 8))
    (lab.inputs / "incast.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return experiment(program("all", player, "{index}", "{flows}"), switch=switch,
                      traffic={"file": "incast.csv"}, **settings)


def lossless(lab, **settings):
    return incast(lab, "tcp", LOSSLESS, host={"tcp": {"congestion": "dctcp"}},
                  faults=[{"link": "tor0>h0", "loss": "0.2%"}], **settings)


def total(rows, column):
    return sum(int(row[column]) for row in rows)


@pytest.mark.parametrize("stop", ["200us", "10s"])
def test_counters_are_those_of_all_ports_and_the_nics_whatever_is_measured(lab, stop):
    plain = lab.run(lossless(lab, stop=stop))
    measured = lab.run(lossless(lab, stop=stop, measure={"ports": "all", "interval": "1s"}), "--local", 2)
    counters, nodes = plain.summary["counters"], plain.table("counters.csv")
    ports = measured.table("ports.csv")
    assert counters == measured.summary["counters"] and nodes == measured.table("counters.csv")
    assert counters["peak_queue_bytes_0"] == max(int(port["queue_max_bytes"]) for port in ports)
    assert counters["marks"] == total(ports, "marks") > 0
    assert 0 < total(nodes[8:], "paused_ns") == pytest.approx(total(ports, "paused_ns"), abs=len(ports))
    assert 0 < total(nodes[:8], "paused_ns") < counters["paused_ns"] and total(nodes[:8], "pauses") > 0
    slowlight("verify", measured.path)


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_counters_are_the_same_on_any_placement_and_after_a_kill(lab, sync):
    counters = run_everywhere(lab, lossless(lab, sync=sync)).summary["counters"]
    assert all(counters[name] for name in ("marks", "pauses", "paused_ns", "retransmissions", "out_of_order",
                                           "call_ns", "drops_link_loss", "peak_queue_bytes_0"))
    assert len({(path / "counters.csv").read_text() for path in lab.path.glob("out*")}) == 1


def test_each_trimmed_packet_is_counted_and_sent_again(lab):
    output = lab.run(incast(lab, "ndp", {"trim": {}, "port_buffer": "40kB"}, measure={"ports": "all"}))
    counters = output.summary["counters"]
    assert counters["retransmissions"] == counters["trims"] == total(output.table("ports.csv"), "trims") > 0
    slowlight("verify", output.path)


def one_flow(lab, *command, others=(), **settings):
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n1,0,3000000,100000\n")
    return experiment(program("all", command[0], "{index}", "{flows}", *command[1:]), *others,
                      traffic={"file": "one.csv"}, **{"topology": fat_tree(1, 1, 2), **settings})


@pytest.mark.parametrize("player", ["transport", "hpcc", "sctp", "minimal", "rdma"])
def test_each_bundled_guest_counts_what_a_loss_costs(lab, player):
    settings = {"hpcc": {"switch": {"telemetry": True}}, "rdma": {"host": {"rdma": {}}}}.get(player, {})
    clean = lab.run(one_flow(lab, player, **settings)).summary["counters"]
    output = lab.run(one_flow(lab, player, faults=[{"link": "tor0>h0", "loss": "1%"}], **settings))
    lossy = output.summary["counters"]
    lost = lossy["drops_link_loss"]
    assert clean["retransmissions"] == 0 and lost == output.summary["packets"]["dropped"] > 0
    if player in ("minimal", "rdma"):  # going back repeats all that came beyond a gap
        assert lossy["retransmissions"] == pytest.approx(lossy["out_of_order"] + lost, rel=0.02)
    else:
        assert lossy["retransmissions"] == pytest.approx(lost, abs=2)
    if player == "sctp":
        assert lossy["out_of_order"] is None
    else:
        assert clean["out_of_order"] == 0 and lossy["out_of_order"] > lost
    slowlight("verify", output.path)


def test_repeats_are_unknown_unless_each_program_of_a_host_with_udp_reports_them(lab):
    def repeats(script):
        output = lab.run(one_flow(lab, "transport", others=[program(0, "bash", "-c", script)]))
        return output.summary["counters"]["retransmissions"]
    assert repeats("true") == 0
    assert repeats("echo > /dev/udp/198.18.0.2/9") is None
    assert repeats("echo > /dev/udp/198.18.0.2/9; echo retransmissions,7 >> program_counters.csv") == 7


@pytest.mark.parametrize("other, expected", [("timeouts,1", None), ("retransmissions,4", 7)])
def test_one_programs_rows_do_not_stand_for_anothers(lab, other, expected):
    scripts = [f"echo > /dev/udp/198.18.0.2/9; printf '%s\\n' {rows} >> program_counters.csv"
               for rows in ("retransmissions,1 retransmissions,2", other)]
    output = lab.run(experiment(*(program(0, "bash", "-c", script) for script in scripts)))
    assert output.summary["counters"]["retransmissions"] == expected


def test_each_nic_has_a_row(lab):
    (lab.inputs / "nic.csv").write_text("src,dst,bytes,start_ns,src_nic,dst_nic\n" +
                                        "".join(f"{host},0,3000000,100000,1,1\n" for host in (1, 2, 3)))
    output = run_everywhere(lab, experiment(
        program("all", "rdma", "{index}", "{flows}"), switch=LOSSLESS, traffic={"file": "nic.csv"},
        host={"nics": 2, "rdma": {}}, faults=[{"switch": "tor0", "loss": "0.1%"}]))
    rows = [row for row in output.table("counters.csv") if row["node"].startswith("h")]
    assert [row["nic"] for row in rows] == ["", "0", "1"] * 8
    for name in "pauses", "retransmissions", "out_of_order", "call_ns":
        assert {row["nic"] for row in rows if int(row[name])} == {"" if name == "call_ns" else "1"}
    assert len({(path / "counters.csv").read_text() for path in lab.path.glob("out*")}) == 1
    slowlight("verify", output.path)


@pytest.mark.parametrize("text, expected", [
    ("name,value\r\nprobes, 2\r\n\r\nprobes,3\r\nGrants,0", {"probes": 10, "Grants": 0}),
    ('\ufeff"name","value"\n"probes",2\n', {"probes": 4}), ("\ufeffprobes,2\n", {"probes": 4}),
    ("probes,1.5\n", {}), ("probes,-1\n", {}), ("probes,\n", {}), ("12\n", {}), ("=cmd(),1\n", {}),
    (f"probes,{2**63}\n", {}), pytest.param("".join(f"n{i},1\n" for i in range(257)), {}, id="many")])
def test_a_programs_own_counters_add_up_or_are_named_as_bad(lab, text, expected):
    output = lab.run(experiment(python("all", f"open('program_counters.csv', 'ab').write({text.encode()})"),
                                topology=fat_tree(1, 1, 2)))
    assert output.summary["counters"]["programs"] == expected
    assert ("h0's program_counters.csv" in str(output.summary["warnings"])) == (not expected)
    slowlight("verify", output.path)


def test_a_monitors_own_counters_csv_is_left_alone(lab):
    monitor = program(0, "sh", "-c", "echo 1000,52 > counters.csv")
    output = lab.run(one_flow(lab, "transport", others=[monitor]))
    assert output.text(0, "counters.csv") == "1000,52\n"
    assert output.summary["counters"]["programs"].keys() == {"retransmissions", "out_of_order"}


def test_the_time_in_calls_is_the_programs_cpu_time(lab):
    script = "import time; time.sleep(1); [time.time() for _ in range(999)]; print(time.process_time_ns())"
    summary = (output := lab.run(experiment(python(0, script)))).summary
    counters = summary["counters"]
    assert counters["call_ns"] == pytest.approx(int(output.text(0)), abs=300)
    assert 9980 <= counters["polling_ns"] < counters["call_ns"] and counters["saturated_ns"] == 0
    assert counters["call_share_max"] == counters["call_ns"] / summary["virtual_ns"]


@pytest.mark.parametrize("command, rate, cost, is_limited", [
    ("minimal", "800Gbps", "20ns", True), ("minimal", "800Gbps", "10ns", False),
    ("transport", "100Gbps", "10ns", False), ("transport --spin 1", "100Gbps", "10ns", False)])
def test_the_closing_table_says_when_calls_limited_a_host(lab, command, rate, cost, is_limited):
    output = run_everywhere(lab, one_flow(lab, *command.split(), host={"call_cost": cost},
                                          topology={**fat_tree(2, 2, 2), "rate": rate}))
    assert ("The cost of calls limited" in str(output.summary["warnings"])) == is_limited
    assert (output.summary["flows"]["slowdown"][0]["mean"] > 1.2) == is_limited
    assert len({(path / "counters.csv").read_text() for path in lab.path.glob("out*")}) == 1


@pytest.mark.parametrize("packet_cost, is_limited", [("1500ns", True), ("0ns", False)])
def test_a_host_that_idled_before_its_flow_is_blamed_all_the_same(lab, packet_cost, is_limited):
    host = {"cpu": "counted", "packet_cost": packet_cost}
    if not is_limited:
        host |= {"call_cost": "10ns", "byte_cost": "0ns", "instruction_cost": "10ps"}
    settings = one_flow(lab, "transport", host=host)
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n1,0,20000000,5000000\n")
    output = run_everywhere(lab, settings)
    assert ("The CPU limited" in str(output.summary["warnings"])) == is_limited
    assert (output.summary["flows"]["slowdown"][0]["mean"] > 1.2) == is_limited
    assert len({str(json.loads((path / "summary.json").read_text())["warnings"])
                for path in lab.path.glob("out*")}) == 1


@pytest.mark.parametrize("cost", ["10ns", "1ns"])
def test_sctp_at_800_gbps_is_limited_by_its_calls(lab, cost):
    settings = one_flow(lab, "sctp", host={"call_cost": cost}, switch={"port_buffer": "30MB"},
                        topology={**fat_tree(1, 1, 2), "rate": "800Gbps", "latency": "1us", "mtu": 1500})
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n" + "1,0,2000000,100000\n" * 32)
    assert ("The cost of calls limited" in lab.run(settings).process.stdout) == (cost == "10ns")


SERVER = """
    import socket, struct
    end = socket.create_server(("", 80)).accept()[0]
    end.makefile("rb").read()
    print(*struct.unpack("224xI", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 228)))"""
CLIENT = """
    import socket, struct
    end = socket.create_connection(("h0", 80))
    end.sendall(bytes(3_000_000))
    end.shutdown(socket.SHUT_WR)
    end.recv(1)
    print(*struct.unpack("100xI", end.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104)))"""


def transfer(lab, fault, **settings):
    return lab.run(experiment(python(0, SERVER), python(1, CLIENT, start="1ms"), topology=fat_tree(1, 1, 2),
                              faults=[{"link": "tor0>h0", **fault}], **settings))


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_tcps_counters_are_those_of_its_sockets(lab, stack):
    output = transfer(lab, {"loss": "3%", "at": "1.02ms"}, host={"stack": stack})
    assert (own := int(output.text(1))) > 0
    assert output.summary["counters"]["retransmissions"] == own
    beyond_gaps = output.summary["counters"]["out_of_order"]
    assert beyond_gaps == int(output.text(0)) if stack == "model" else 0 < beyond_gaps <= int(output.text(0))


def test_a_repeated_syn_is_a_retransmission(lab):
    summary = transfer(lab, {"loss": "100%", "until": "1.5s"}).summary
    assert summary["counters"]["retransmissions"] == summary["packets"]["dropped"] > 0


def test_the_mean_slowdown_is_that_of_the_flows_and_null_beside_unfinished_ones(lab):
    output = lab.run(lossless(lab))
    mean = statistics.mean(int(flow["fct_ns"]) / int(flow["ideal_ns"]) for flow in output.table("flows.csv"))
    assert [row["mean"] for row in output.summary["flows"]["slowdown"]] == [pytest.approx(mean)] * 2
    first_ns = min(int(flow["fct_ns"]) for flow in output.table("flows.csv"))
    cut = lab.run(lossless(lab, stop=f"{first_ns + 110_000}ns")).summary["flows"]
    assert cut["finished"] > 0 and [row["mean"] for row in cut["slowdown"]] == [None] * 2


def test_verify_checks_each_counter_and_mean(lab):
    output = lab.run(lossless(lab, measure={"ports": "tor0"}))
    for name in *output.summary["counters"].keys() - {"programs"}, "mean":
        copy, summary = shutil.copytree(output.path, lab.path / name), output.summary
        (summary["flows"]["slowdown"][0] if name == "mean" else summary["counters"])[name] += 1
        (copy / "summary.json").write_text(json.dumps(summary))
        assert f"/{name} as " in slowlight("verify", copy, status=1).stdout
    rows = {row["node"]: row for row in output.table("counters.csv")}
    for node, change, complaint in [
            ("tor0", {"marks": 0}, "fewer marks"), ("h0", {"trims": 99999}, "more packets"),
            ("h0", {"pauses": 0, "paused_ns": 1}, "paused for longer"),
            ("h0", {"call_ns": 0}, "times in calls"), ("h0", {"drops_link_loss": 0}, "drop log")]:
        row = {**rows[node], "polling_ns": int("call_ns" in change), **change}
        (output.path / "counters.csv").write_text(f"{','.join(row)}\n{','.join(map(str, row.values()))}\n")
        assert complaint in slowlight("verify", output.path, status=1).stdout
    (output.path / "program_counters.csv").write_text("host,name,value\n0,probes,1\n")
    assert "the host's own file gives 0" in slowlight("verify", output.path, status=1).stdout


def test_a_sweeps_tables_have_the_counters_and_means(lab):
    (lab.inputs / "swept.yaml").write_text(json.dumps(incast(lab, "transport", {"port_buffer": "40kB"})))
    folder = lab.path / "sweep"
    slowlight("sweep", lab.inputs / "swept.yaml", "-o", folder, "--vary", "seed=1,2")
    runs, means = ([row for row in csv.DictReader((folder / name).open()) if row["size"] == "all"]
                   for name in ("sweep.csv", "means.csv"))
    summaries = [json.loads((folder / row["run"] / "summary.json").read_text()) for row in runs]
    figures = [{**each["counters"], "slowdown_mean": each["flows"]["slowdown"][-1]["mean"]}
               for each in summaries]
    for each in figures:
        each["program_retransmissions"] = each.pop("programs")["retransmissions"]
    for name in figures[0]:
        assert [float(row[name]) for row in runs] == [each[name] for each in figures]
        assert float(means[0][name]) == pytest.approx((figures[0][name] + figures[1][name]) / 2)


@pytest.mark.parametrize("first, second, expected", [
    ("echo $R,1 > t; mv t $F", "echo $R,2 >> $F", 3),
    ("echo $R,1 >> $F", "cp $F t; echo $R,2 >> t; mv t $F", 3),
    ("echo $R,1 > t; echo $R,2 >> t; mv t $F", "true", None),
    ("echo $R,1 >> $F; echo $R,2 >> $F", "cp $F t; echo timeouts,2 >> t; mv t $F", None)])
def test_counters_that_are_renamed_into_place_are_their_movers(lab, first, second, expected):
    start = "R=retransmissions F=program_counters.csv; echo > /dev/udp/198.18.0.2/9; "
    output = lab.run(experiment(program(0, "bash", "-c", start + first),
                                program(0, "bash", "-c", start + second, start="100ms")))
    assert output.summary["counters"]["retransmissions"] == expected


@pytest.mark.parametrize("first, second, expected", [
    ("$SEND; $REPORT", "true", 1), ("$SEND; $REPORT", "$REPORT", 2), ("$SEND", "$REPORT", None),
    ("$SEND; $REPORT", "$SEND", None), ("$SEND; $REPORT", "echo > /dev/tcp/198.18.0.2/9; true", 1)])
def test_only_the_programs_that_could_send_datagrams_owe_their_counters(lab, first, second, expected):
    def bash(code):
        code = code.replace("$SEND", "echo > /dev/udp/198.18.0.2/9")
        code = code.replace("$REPORT", "echo retransmissions,1 >> program_counters.csv")
        return program(0, "bash", "-c", code)
    output = lab.run(experiment(bash(first), bash(second), program(1, "sleep", "1")))
    assert output.summary["counters"]["retransmissions"] == expected


def test_a_link_that_is_down_names_its_drops_in_any_order_of_faults(lab):
    faults = [{"link": "h1>tor0", "loss": "50%"}, {"link": "h1>tor0", "down": True}]
    counters = lab.run(one_flow(lab, "minimal", faults=faults, stop="1ms")).summary["counters"]
    assert counters["drops_link_down"] > 0 == counters["drops_link_loss"]


@pytest.mark.parametrize("ahead", [3, 6], ids=["pressed", "saturated"])
def test_work_before_or_after_the_flows_is_not_blamed_for_them(lab, ahead):
    pings = [program(0, "ping", "-4qf", "-l", ahead, "-c", 2000, "h1", start=start)
             for start in ("0ms", "300ms")]
    output = lab.run(experiment(
        program("all", "tcp", "{index}", "{flows}"), *pings, topology=fat_tree(1, 1, 2, rate="1Gbps"),
        host={"cpu": "counted"}, traffic={"permutation": {"size": "2kB"}, "start": "200ms"}))
    assert "2000 received" in output.text(0, "stdout.2")
    assert not any("limited" in warning for warning in output.summary["warnings"])
