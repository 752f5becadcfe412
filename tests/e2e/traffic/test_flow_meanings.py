"""Flow files, size files and faults are played as they were meant, or refused."""
import shutil

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight, wait_until


def playing(traffic, player="transport", **settings):
    return experiment(program("all", player, "{index}", "{flows}"),
                      **{"topology": fat_tree(1, 1, 4), "traffic": traffic, **settings})


def listed(lab, text, name="flows.csv"):
    (lab.inputs / name).write_text(text)
    return {"file": name}


def again(lab, output):
    shutil.copy(output.path / "flows.csv", lab.inputs / "again.csv")
    return {"file": "again.csv"}


def sized(lab, heading):
    (lab.inputs / "sizes.txt").write_text(f"{heading}\n1000\t0\n2000\t1\n")
    return playing({"sizes": "sizes.txt", "load": 0.01, "duration": "20us"})


@pytest.mark.parametrize("heading", [
    "Flow size (KB)\tCDF", "Size (packets)\tCDF", "size_kB\tCumulative probability", "size_kB,fraction",
    "sizeKB,cdf", "# size_kB cdf", "Flow size in MB   CDF", "Sizes in KiB\nsize,cdf", "Flow size [MSS];CDF"])
def test_a_unit_above_the_sizes_counts_however_it_is_written(lab, heading):
    assert "may not be in bytes" in lab.run(sized(lab, heading), status=2).process.stderr


@pytest.mark.parametrize("heading", ["", "Flow size (bytes)\tCDF"])
def test_sizes_under_no_heading_or_a_plain_one_are_bytes(lab, heading):
    assert all(1000 <= int(flow["bytes"]) <= 2000 for flow in lab.run(sized(lab, heading)).table("flows.csv"))


def test_a_table_of_flows_that_waited_is_not_played_without_their_waits(lab):
    first = lab.run(playing(listed(lab, "src,dst,bytes,start_ns,after\n0,1,90000,0,\n1,2,5000,0,0\n")))
    assert [flow["waited"] for flow in first.table("flows.csv")] == ["0", "1"]
    assert "again.csv:3: " in lab.run(playing(again(lab, first)), status=2).process.stderr
    lab.run(playing({**again(lab, first), "ignore_columns": ["waited"]}))


def test_a_table_with_an_endless_flow_is_played_again(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns\n0,1,endless,0\n2,1,9000,1000\n")
    first = lab.run(playing(traffic, stop="200us"))
    assert lab.run(playing(again(lab, first), stop="200us")).table("flows.csv") == first.table("flows.csv")


def test_an_endless_flow_holds_up_no_table(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns\n0,1,endless,0\n2,3,9000,1000\n")
    output = lab.start(playing(traffic, stop="10s"), "--epoch", "20ms")
    flows = wait_until(lambda: output.virtual_ns > 100_000 and output.summary["flows"])
    assert output.process.poll() is None and [row["flows"] for row in flows["slowdown"]] == [1, 1]


def test_a_files_class_and_a_collective_do_not_share_a_name(lab):
    traffic = {**listed(lab, "src,dst,bytes,start_ns,class\n0,1,1000,0,all_reduce\n"),
               "ring_all_reduce": {"size": "4kB"}}
    assert "class of other flows" in lab.run(playing(traffic), status=2).process.stderr


def test_a_file_may_have_thousands_of_classes(lab):
    def classes(count):
        rows = "".join(f"0,1,100,{i * 1000},c{i}\n" for i in range(count))
        return playing(listed(lab, "src,dst,bytes,start_ns,class\n" + rows))
    assert len(lab.run(classes(2000)).summary["jobs"]) == 2000
    assert "limit of 65000" in lab.run(classes(65_001), status=2).process.stderr


def chain(lab, second, trigger):
    text = (f"Nodes 4\nConnections 2\n0->1 start 0 size 4000 {trigger} 1\n{second} trigger 1 size 4000\n"
            "trigger id 1 oneshot\n")
    return playing({**listed(lab, text, "chain.cm"), "completion": "sender"})


def test_a_send_done_trigger_fires_when_the_sender_is_done_whoever_waits(lab):
    sender, receiver, early = (lab.run(chain(lab, *how)).summary["jobs"][0]["completion_ns"] for how in (
        ("0->2", "send_done_trigger"), ("1->2", "send_done_trigger"), ("1->2", "recv_done_trigger")))
    assert receiver == pytest.approx(sender, abs=400) and early == pytest.approx(sender - 4000, abs=400)
    assert "Use send_done_trigger" in lab.run(
        chain(lab, "0->2", "recv_done_trigger"), status=2).process.stderr


@pytest.mark.parametrize("player,mtu", [("transport", 4200), ("ndp", 4200), ("minimal", 1500)])
def test_packets_that_fill_the_mtu_do_not_beat_the_ideal(lab, player, mtu):
    traffic = listed(lab, "src,dst,bytes,start_ns\n0,7,8900,0\n0,7,60000,1000000\n")
    output = lab.run(playing(traffic, player, topology=fat_tree(rate="10Gbps", latency="1us", mtu=mtu)))
    slowlight("verify", output.path)
    # Payloads are rounded down, and a packet that is a little smaller is forwarded a little sooner.
    assert min(float(flow["slowdown"]) for flow in output.table("flows.csv")) > 0.99


UNREPAIRED = """
import csv, socket, sys, time
flow = next(csv.DictReader(open(sys.argv[2])))
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind(("", 5000))
if sys.argv[1] == flow["src"]:
    time.sleep((int(flow["start_ns"]) - time.monotonic_ns()) / 1e9)
    for _ in range(int(flow["bytes"]) // 100):
        port.sendto(bytes(100), (flow["dst_address"], 5000))
else:
    time.sleep(0.1)
    open("completions.csv", "a").write(f"0,{time.monotonic_ns()}\\n")
"""


def test_udps_headers_do_not_stand_in_for_lost_bytes(lab):
    (lab.inputs / "player.py").write_text(UNREPAIRED)
    settings = {**playing(listed(lab, "src,dst,bytes,start_ns\n0,1,100000,50000000\n")),
                "programs": [program("0-1", "/usr/bin/python3", "player.py", "{index}", "{flows}")]}
    lab.run(settings)
    lossy = lab.run({**settings, "faults": [{"link": "tor0>h1", "loss": "2%"}]}, status=1)
    assert "h1: the row of flow 0" in lossy.summary["reason"] and "never arrived" in lossy.summary["reason"]


def test_a_switchs_rate_slows_the_links_into_it_too(lab):
    def digest(fault):
        return lab.run(playing({"permutation": {"size": "200kB"}}, topology=fat_tree(1, 2, 2),
                               faults=[{**each, "rate": "10Gbps"} for each in fault])).digest
    assert digest([{"switch": "agg0.0"}, {"switch": "agg0.1"}]) == digest(
        [{"link": f"tor{tor}<>agg0.{agg}"} for tor in (0, 1) for agg in (0, 1)])
    assert digest([{"switch": "tor0"}]) == digest(
        [{"link": link} for link in ("tor0<>h0", "tor0<>h1", "tor0<>agg0.0", "tor0<>agg0.1")])


def test_losses_that_overlap_compound(lab):
    def digest(*losses):
        return lab.run(playing(listed(lab, "src,dst,bytes,start_ns\n0,1,400000,0\n"), stop="5ms",
                               faults=[{"link": "tor0>h1", "loss": loss} for loss in losses])).digest
    assert digest("50%", "50%") == digest("75%") != digest("50%")


def test_pfc_loses_nothing_where_a_fault_slows_its_frames(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns\n" + "".join(
        f"{src},{dst},endless,0\n" for src, dst in ((1, 0), (2, 0), (3, 1))))
    settings = playing(traffic, "tcp", stop="3ms", faults=[{"link": "tor0>h1", "rate": "1Gbps"}],
                       switch={"shared_buffer": {"size": "8MB", "alpha": 0.02}, "pfc": {}})
    assert lab.run(settings).summary["packets"]["dropped"] == 0


@pytest.mark.parametrize("text, complaint", [
    (",src,dst,bytes,start_ns,after\n1,0,1,9000,0,\n2,0,2,10,0,\n3,0,3,10,0,1\n", "own numbers"),
    ("name,src,dst,bytes,start_ns\nfirst,0,1,10,0\n#2,0,1,10,0\n", "could be a comment"),
    ('src,dst,bytes,start_ns,note\n0,1,10,0,x\n0,1,10,0,"\n0,1,10,0,"\n', "a quote opens")])
def test_a_table_that_could_mean_two_things_is_refused(lab, text, complaint):
    assert complaint in lab.run(playing(listed(lab, text)), status=2).process.stderr


@pytest.mark.parametrize("empty", ['""', ""])
def test_an_empty_cell_between_blanks_keeps_its_column(lab, empty):
    text = f"src dst bytes start_ns delay_ns after\n0 1 9000 0 {empty} {empty}\n0 2 1000 0 {empty} 0\n"
    assert [flow["waited"] for flow in lab.run(playing(listed(lab, text))).table("flows.csv")] == ["0", "1"]


def test_a_point_that_is_wider_than_its_heading_is_refused(lab):
    (lab.inputs / "sizes.csv").write_text("size,cdf\n1000,0\n2000,0,9\n9000,1\n")
    refused = lab.run(playing({"sizes": "sizes.csv", "load": 0.01, "duration": "20us"}), status=2)
    assert "sizes.csv:3" in refused.process.stderr


def test_a_job_that_would_start_at_stop_is_unfinished(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns,class\n0,1,10,0,a\n0,1,10,1000000,b\n")
    output = lab.run(playing(traffic, stop="1ms"))
    assert [(job["class"], job["finished"]) for job in output.summary["jobs"]] == [("a", 1), ("b", 0)]
    assert "beyond `stop`" in output.summary["warnings"][0]
    slowlight("verify", output.path)
    slowlight("report", output.path, "-o", lab.path / "report.html")


def test_flows_that_the_programs_left_by_exiting_are_unfinished(lab):
    def run(*others):
        player = program("all", "timeout", "0.01", GUESTS / "transport", "{index}", "{flows}", expect=124)
        output = lab.run({**playing({"sizes": "10kB", "load": 0.001, "duration": "50ms"}, stop="1s"),
                          "programs": [player, *others]})
        slowlight("verify", output.path)
        return output.summary["flows"]
    left, outstayed = run(), run(program(0, "sleep", 10))
    assert left.pop("due_by_ns") == 10**9 and left["slowdown"][0]["unfinished"] > 100
    assert left == outstayed


COOLED = {"sizes": "10kB", "load": 0.1, "duration": "600us", "cool_down": "1ms", "measure": {"from": "300us"}}


@pytest.mark.parametrize("traffic, rows", [
    (COOLED, ""), (COOLED, "0,1,1000,200000\n"), ({}, "0,1,endless,100000\n2,3,1000,200000\n")])
def test_flows_before_the_first_awaited_one_are_due_though_the_programs_exited(lab, traffic, rows):
    def run(*others):
        file = listed(lab, "src,dst,bytes,start_ns\n" + rows) if rows else {}
        output = lab.run({**playing({**traffic, **file}, stop="2ms"),
                          "programs": [program("all", "true", "{flows}"), *others]})
        slowlight("verify", output.path)
        return output.summary["flows"], output.table("loads.csv")
    left, outstayed = run(), run(program(0, "sleep", 10))
    assert left[0].pop("due_by_ns") == 2_000_000 and left[0]["never_due"] == 0
    assert left == outstayed


def test_a_job_in_the_cool_down_is_unfinished_if_the_programs_exited_before_it(lab):
    player = program("all", "timeout", "0.02", GUESTS / "transport", "{index}", "{flows}", expect=124)
    traffic = {"sizes": "10kB", "load": 0.001, "duration": "10ms", "cool_down": "40ms",
               "measure": {"to": "10ms"},
               **listed(lab, "src,dst,bytes,start_ns,class\n0,1,1000,30000000,late\n")}
    output = lab.run({**playing(traffic, stop="1s"), "programs": [player]})
    slowlight("verify", output.path)
    assert [flow["fct_ns"] for flow in output.table("flows.csv") if flow["class"] == "late"] == [""]
    assert output.summary["flows"]["due_by_ns"] == 10**9


def test_a_reply_that_did_not_wait_for_its_request_fails_the_run(lab):
    (lab.inputs / "hasty.sh").write_text(
        'exec 9<"$SLOWLIGHT_STARTS"; unset SLOWLIGHT_STARTS\n'
        'awk -F, -v OFS=, \'{ $6 = start = $6 ? $6 : start } 1\' "$2" >own.csv\n'
        f'exec {GUESTS}/transport "$1" own.csv')
    traffic = {"request_reply": {"request": "1kB", "reply": "1kB", "load": 0.001}, "start": "100ms",
               "duration": "200us"}
    hasty = program("all", "sh", "hasty.sh", "{index}", "{flows}")
    output = lab.run({**playing(traffic), "programs": [hasty], "show": [str(GUESTS)]}, status=1)
    assert "did not wait" in output.summary["reason"]


def test_a_flow_that_never_arrived_is_not_blamed_on_a_flush(lab):
    output = lab.run(playing(listed(lab, "src,dst,bytes,start_ns\n0,1,1000,0\n"), stop="1ms",
                             faults=[{"link": "tor0>h1", "loss": "100%"}]))
    assert output.summary["warnings"] == ["Flows were unfinished at `stop`: raise it if they need longer."]


def test_a_capture_between_switches_with_long_names_is_written(lab):
    left, right = "l" * 131, "r" * 131
    graph = {"hosts": 2, "switches": [left, right], "links": [[0, left], [1, right], [left, right]]}
    output = lab.run(playing({"permutation": {"size": "1kB"}}, topology={"graph": graph},
                             measure={"pcap": {"ports": f"{left}>{right}"}}))
    assert [path.stat().st_size > 100 for path in output.path.glob("pcap/*")] == [True]
