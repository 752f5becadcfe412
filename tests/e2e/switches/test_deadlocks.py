"""A deadlock is known by who waits for whom, however short or long its pauses have been."""
import pytest

from harness import experiment, program, slowlight
from switches.test_fabric import deadlock, ring


def test_a_deadlock_that_an_early_outage_ends_is_reported(lab):
    (standing,) = lab.run(deadlock(stop="899us")).summary["warnings"]
    output = lab.run(deadlock(faults=[{"link": "s0<>s1", "down": True, "at": "900us"}]))
    assert output.summary["warnings"] == [f"When a link went down at 900000 ns: {standing}"]


def send(hosts, *batches, **settings):
    """Each batch is a host and a number of datagrams of 4,000 bytes, at priority 0."""
    script = ("import _socket as socket; door = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)\n"
              f"for host, count in {batches}:\n"
              "    for _ in range(count): door.sendto(bytes(4000), ('198.18.0.%d' % (host + 1), 9))")
    return program(hosts, "/usr/bin/python3", "-IS", "-c", script, **settings)


def test_a_deadlock_is_reported_while_its_inputs_still_drain_to_slow_hosts(lab):
    """The stuck packets of other inputs keep the threshold low."""
    links = [link for i in range(5) for link in ([[i, 10 + i, 15 + i], f"s{i}"], [f"s{i}", f"s{(i + 1) % 5}"],
                                                 {"between": [5 + i, f"s{i}"], "rate": "100Mbps"})]
    programs = [send(i, (5 + (i + 1) % 5, 80), ((i + 2) % 5, 5000)) for i in range(5)]
    programs += [send([10 + i, 15 + i], ((i + 1) % 5, 5000), start="1ms") for i in range(5)]
    settings = experiment(*programs, topology={"graph": {**ring()["graph"], "hosts": 20, "links": links}},
                          switch={"shared_buffer": {"size": "4MB", "alpha": 1}, "pfc": {"priorities": 0}})
    late, early = (lab.run({**settings, "stop": stop}).summary["warnings"] for stop in ("1s", "20ms"))
    assert "PFC deadlock" in late[0] and early == late


@pytest.mark.parametrize("stop", ["14ms", "15ms", "16ms"])
def test_a_ring_of_long_links_that_drains_is_no_deadlock(lab, stop):
    links = [link for i in range(5)
             for link in ([i, f"s{i}"], {"between": [f"s{i}", f"s{(i + 1) % 5}"], "latency": "5ms"})]
    settings = experiment(*(send(i, ((i + 2) % 5, 235)) for i in range(5)),
                          topology={"rate": "1Gbps", "graph": {**ring()["graph"], "links": links}},
                          switch={"shared_buffer": {"size": "3MB", "alpha": 1}, "pfc": {"priorities": 0}})
    assert lab.run(settings).summary["packets"]["in_flight"] == 0
    cut = lab.run({**settings, "stop": stop}).summary
    assert cut["counters"]["paused_ns"] > 5_000_000 and cut["warnings"] == []


def test_the_paused_time_of_many_ports_in_a_month_long_deadlock_is_exact(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + "".join(
        f"{host},{(host + 64) % 160},100000000,100000\n" for host in range(160)))
    links = [link for i in range(5) for link in ([f"{32 * i}-{32 * i + 31}", f"s{i}"],
                                                 {"between": [f"s{i}", f"s{(i + 1) % 5}"], "count": 10})]
    output = lab.run(experiment(
        program("all", "rdma", "{index}", "{flows}"), stop="720h", traffic={"file": "flows.csv"},
        topology={"graph": {"hosts": 160, "switches": [f"s{i}" for i in range(5)], "links": links}},
        switch={"shared_buffer": {"size": "4MB"}, "pfc": {"priorities": [0]}, "routing": "spray"},
        host={"rdma": {"transport": "dcqcn"}}))
    run_ns = 720 * 3600 * 10**9
    [paused_ns] = [int(row["paused_ns"]) for row in output.table("counters.csv") if row["node"] == "s0"]
    assert 0 < 10 * run_ns - paused_ns < 10 * 200_000
    assert 0 < 210 * run_ns - output.summary["counters"]["paused_ns"] < 210 * 200_000
    slowlight("verify", output.path)
