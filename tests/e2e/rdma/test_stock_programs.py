"""Debian's own RDMA programs, six links apart."""
import re

import pytest

from harness import GUESTS, experiment, fat_tree, program
from stock import run_everywhere

PCIE_US = 0.5
AROUND_PAYLOAD = 38 + 20 + 8 + 12 + 4  # Ethernet with its gap, IP, UDP, RoCE's header and its checksum
UCX = {"UCX_TLS": "rc_v,ud_v,self", "UCX_LOG_LEVEL": "fatal"}


def pair(server, client, env=None, **settings):
    return experiment(program(0, *server.split(), env=env or {}),
                      program(7, *client.split(), env=env or {}, start="2ms"),
                      **{"host": {"rdma": {}}, **settings})


def perftest(command, **settings):
    return pair(command, f"{command} h0", **settings)


def figures(output):
    return [float(word) for word in output.text(7).splitlines()[-2].split()]


def one_way_us(wire_bytes):
    return 6 * (2 + wire_bytes * 8 / 100e3) + 2 * PCIE_US


@pytest.mark.parametrize("test", ["ib_write_bw", "ib_read_bw --use_hugepages", "ib_send_bw -R",
                                  "ib_write_bw -c UC -n 20000"])
def test_bandwidth_is_the_links(lab, test):
    host = {"rdma": {}, "huge_pages": 16 if "hugepages" in test else 0}
    average = figures(lab.run(perftest(f"{test} --report_gbits", host=host)))[3]
    assert average == pytest.approx(100 * 4096 / (4096 + AROUND_PAYLOAD), rel=0.01)


@pytest.mark.parametrize("test", ["ib_send_lat", "ib_send_lat -c UD", "ib_send_lat -c UC"])
def test_latency_is_the_paths(lab, test):
    assert figures(lab.run(perftest(test)))[4] == pytest.approx(one_way_us(AROUND_PAYLOAD + 4), rel=0.01)


def test_the_player_runs_beside_perftest(lab):
    """The player numbers its queue pairs by flow, and must not meet the numbers that a device gives."""
    background = {"name": "web", "hosts": "0,7", "sizes": "1kB", "load": 0.2}
    settings = perftest("ib_send_lat -n 50", stop="4ms",
                        traffic={"start": "2500us", "duration": "200us", "backgrounds": [background]})
    settings["programs"].append(program("0,7", GUESTS / "rdma", "{index}", "{flows}"))
    flows = lab.run(settings).table("flows.csv")
    assert len(flows) > 500 and all(flow["fct_ns"] for flow in flows)


def test_a_program_may_spin_on_its_buffer(lab):
    """The short runs end before perftest times the CPU again, which is slow on several workers."""
    settings = perftest("ib_write_lat -n 200")
    assert figures(lab.run(settings))[4] == pytest.approx(one_way_us(AROUND_PAYLOAD + 20), rel=0.01)
    short = run_everywhere(lab, {**settings, "stop": "235ms"}, kill_ns=1e8)
    assert short.summary["packets"]["delivered"] > 4 * 200


@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_pingpong_builds_requests_and_reads_stamps(lab, request, cpu):
    command = "ibv_rc_pingpong -g 0 -N -t -c -s 4 -n 100"
    settings = pair(command, f"{command} h0", host={"rdma": {}, "cpu": cpu})
    output = run_everywhere(lab, settings) if cpu == "free" else lab.run(settings)
    cycles = float(re.search(r"Average receive completion clock cycles = ([\d.]+)", output.text(7))[1])
    assert cycles == pytest.approx(2000 * one_way_us(AROUND_PAYLOAD + 4), rel=0.02)
    request.getfixturevalue("every_round")
    assert lab.run(settings).digest == output.digest


def test_an_unreliable_pingpong_is_what_its_ports_count(lab):
    counts = "grep -r . /sys/class/infiniband/roce0/ports/1/counters"
    ends = [program(host, "sh", "-c", f"ibv_uc_pingpong -g 0 -c -s 3000 -n 50 {peer} && {counts}", start=at)
            for host, peer, at in ((0, "", "0ms"), (7, "h0", "2ms"))]
    output = run_everywhere(lab, experiment(*ends, host={"rdma": {}}))
    words = str(50 * (3000 + 3 * (AROUND_PAYLOAD - 20)) // 4)  # a frame has no gap or preamble
    assert "50 iters" in output.text(7)
    assert dict(re.findall(r"port_(\w+):(\d+)", output.text(7))) == {
        "xmit_packets": "150", "rcv_packets": "150", "xmit_data": words, "rcv_data": words}


def test_a_ports_counters_tell_of_marks_and_losses(lab):
    counts = "grep -r . /sys/class/infiniband/roce0/ports/1/hw_counters"
    ends = [program(host, "sh", "-c", f"ib_write_bw -n 300 -u 8 {peer} && {counts}", start=start)
            for host, peer, start in ((0, "", "0ms"), (7, "h0", "2ms"))]
    output = lab.run(experiment(*ends, host={"rdma": {}}, switch={"ecn": {"min": "8kB", "max": "8kB"}},
                                faults=[{"link": "tor0>h0", "rate": "25Gbps"},
                                        {"link": "h7>tor3", "loss": "0.1%"}]))
    receiver, sender = ({name: int(count) for name, count in re.findall(r"/(\w+):(\d+)", output.text(host))}
                        for host in (0, 7))
    totals = output.summary["counters"]
    assert receiver["np_ecn_marked_roce_packets"] == totals["marks"] > 0
    assert receiver["np_cnp_sent"] == sender["rp_cnp_handled"] > 0
    assert receiver["out_of_sequence"] == totals["out_of_order"] >= sender["packet_seq_err"] > 0


def test_rping_takes_the_rail_of_its_address(lab):
    topology = fat_tree()
    topology["fat_tree"]["wiring"] = "rails"
    command = "rping -a 240.8.0.1 -C 20 -S 5000 -v -V"
    output = run_everywhere(lab, pair(f"{command} -s", f"{command} -c", topology=topology,
                                      host={"rdma": {}, "nics": 2}))
    assert output.text(7).count("rdma-ping-") == 20


def test_ucx(lab):
    output = run_everywhere(lab, pair("ucx_perftest", "ucx_perftest h0 -t tag_lat -n 200 -w 20", UCX))
    final, = (row.split() for row in output.text(7).splitlines() if row.startswith("Final:"))
    assert float(final[2]) == pytest.approx(one_way_us(AROUND_PAYLOAD + 20), rel=0.03)


def test_libfabric(lab):
    command = "fi_pingpong -p verbs -e msg -c -I 50 -S 65536"
    assert "=50" in run_everywhere(lab, pair(command, f"{command} h0")).text(7)
