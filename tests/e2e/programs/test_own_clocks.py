"""Hosts' own clocks, and their drawn delays and costs, against arithmetic."""
import os
import random
from statistics import mean

import pytest

from differing_hosts import GUEST, MS, STACKS, numbers, pair, to_sink
from harness import GUESTS, experiment, fat_tree, flow_experiment, program, slowlight
from linux_hosts import python
from report_data import data_of_report
from stock import run_everywhere

EVERY_ROUND = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "skipping"}


@pytest.mark.parametrize("stack, ppm", [("model", 50_000), ("linux", -50_000)])
def test_every_wait_follows_the_hosts_clock(lab, stack, ppm):
    own = {"hosts": 0, "clock_offset": "-1.5s", "clock_drift": f"{ppm}ppm"}
    output = lab.run(to_sink("waits", host={"stack": stack, "overrides": [own]}))
    rows, speed = numbers(output, 1), 1 + ppm / 1e6
    assert output.table("host_clocks.csv")[0] == {"host": "0", "offset_ns": "-1500000000",
                                                  "drift_ppb": str(ppm * 1000)}
    assert len(rows) == 10
    for real, monotonic, arrived, *_ in rows:
        assert 0 < monotonic - real < 12
        assert 4000 < arrived - (real + 1500 * MS) / speed < (4100 if stack == "model" else 20_000)
    lasted = [later[2] - row[2] for row, later in zip(rows, rows[1:])]
    if stack == "linux":  # whose sockets' timeouts are in ticks
        assert 0 < lasted.pop() - 100 * MS / speed < 10 * MS
    assert lasted == pytest.approx([100 * MS / speed] * len(lasted), abs=60)


@pytest.mark.parametrize("stack", STACKS)
def test_packets_are_stamped_by_the_receivers_clock(lab, stack):
    true, own = (numbers(lab.run(to_sink("source", 5, 100 * MS, host={"stack": stack, **more})), 1)
                 for more in ({}, {"overrides": {"hosts": 1, "clock_offset": "7us", "clock_drift": "90ppm"}}))
    for column in 2, 3:
        assert [row[column] for row in own] == pytest.approx([row[column] * 1.00009 + 7000 for row in true],
                                                             abs=1.5)
    assert len(own) == 5


def test_a_report_draws_a_series_in_true_time(lab):
    log = """
        import time
        time.sleep(1.05)
        print(f"time_ns,name,value\\n{time.monotonic_ns()},woken,1", file=open("series.csv", "w"))
    """
    output = lab.run(pair(python(1, log), host={"clock_offset": "-9s..9s", "clock_drift": "50000ppm"}))
    figure, = data_of_report(lab, output.path)["groups"][0]["runs"][0]["series"]
    assert figure["lines"][0]["ns"] == pytest.approx([1000 * MS], abs=MS / 10)


@pytest.mark.parametrize("cpu, threads", [({}, []), ({"cpu": "counted"}, []),
                                          ({"cpu": "counted", "cores": 2}, ["two"])])
def test_skipped_loops_stay_exact(lab, cpu, threads):
    host = {**cpu, "clock_offset": "-6ms..0", "clock_drift": "-9ppm..9ppm"}
    settings = experiment(program("all", GUEST, "spin", *threads), host=host, stop="20ms")
    skipped, made = lab.run(settings), lab.run(settings, env=EVERY_ROUND)
    assert skipped.host_files() == made.host_files() and skipped.digest == made.digest
    assert len({skipped.text(host) for host in range(8)}) == 8


@pytest.mark.parametrize("seed", range(2))
def test_drawn_clocks_show_in_one_way_delays_on_any_placement(lab, seed):
    draw = random.Random(seed)
    overrides = [{"hosts": host, **draw.choice([{"stack": "linux"}, {"cpu": "counted"}, {"cores": 2}])}
                 for host in (0, 1)]
    host = {"clock_offset": "-2s..2s", "clock_drift": "-800ppm..800ppm", "overrides": overrides}
    output = run_everywhere(lab, to_sink("source", 200, MS // 2, host=host, seed=seed, stop="120ms",
                                         faults=[{"link": "h0>tor0", "loss": "10%"}]))
    clocks = [(int(row["offset_ns"]), 1 + int(row["drift_ppb"]) / 1e9)
              for row in output.table("host_clocks.csv")]
    delays = [(read - clocks[1][0]) / clocks[1][1] - (sent - clocks[0][0]) / clocks[0][1]
              for _, sent, read, *_ in numbers(output, 1)]
    assert 150 < len(delays) < 200 and 4000 < min(delays) and max(delays) < 17_000
    assert max(delays) - min(delays) < 700 and abs(clocks[0][1] - clocks[1][1]) > 1e-5
    slowlight("verify", output.path)


@pytest.mark.parametrize("host, words", [
    ({"clock_drift": "20ppm"}, "plays {flows}"), ({"clock_drift": 20}, "such as 20ppm"),
    ({"clock_offset": "5us..-5us"}, "ends before it begins"),
    ({"clock_offset": "0.5ns"}, "whole nanoseconds"),
    ({"clock_offset": "-1000s", "stack": "linux"}, "Raise host.uptime by 1s")])
def test_clocks_that_cannot_work_are_refused(lab, host, words):
    assert words in lab.run(flow_experiment(host=host), status=2).process.stderr


@pytest.mark.parametrize("stack", STACKS)
@pytest.mark.parametrize("key", ["tx_delay", "rx_delay"])
def test_a_delay_is_drawn_for_each_packet_and_none_overtakes(lab, stack, key):
    def rows(delay, gap_ns):
        return numbers(lab.run(to_sink("source", 1000, gap_ns, host={"stack": stack, key: delay})), 1)

    fixed, drawn = rows("1us", 50_000), rows("1us..5us", 50_000)
    added = [row[2] - base[2] for row, base in zip(drawn, fixed, strict=True)]
    assert 0 <= min(added) < 40 and 3960 < max(added) <= 4000 and mean(added) == pytest.approx(2000, abs=120)
    if key == "rx_delay":
        assert [row[4] for row in drawn] == [row[4] for row in fixed]  # the NIC's own stamps
    assert [row[0] for row in rows("0..20us", 0)] == list(range(1000))


@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_a_cost_is_drawn_for_each_send(lab, cpu):
    fixed, drawn = (numbers(lab.run(to_sink("source", 1000, 20_000,
                                            host={"cpu": cpu, "packet_cost": cost})), 0)
                    for cost in ("100ns", {"min": "100ns", "p90": "100ns", "max": "10100ns"}))
    added = [row[0] - base[0] for row, base in zip(drawn, fixed, strict=True) if row != base]
    assert 70 < len(added) < 130 and 0 < min(added) and max(added) <= 10_000
    assert mean(added) == pytest.approx(5000, abs=900)


@pytest.mark.parametrize("player, host", [("transport", {"packet_cost": "0..100ns", "rdma": {}}),
                                          ("tcp", {"overrides": [{"hosts": "0-3", "stack": "linux"}]})])
def test_a_load_with_drawn_delays_completes_alike_on_any_placement(lab, player, host):
    delays = {"tx_delay": "0..2us", "rx_delay": {"min": "0us", "p99": "1us", "max": "40us"}}
    settings = flow_experiment("300us", topology=fat_tree(), host={**host, **delays}, stop="1s",
                               measure={"goodput": "all", "interval": "10us"})
    settings["programs"][0]["run"][0] = str(GUESTS / player)
    settings["traffic"]["sizes"] = "100kB"
    output = run_everywhere(lab, settings)
    flows = output.table("flows.csv")
    assert len(flows) > 50 and all(flow["fct_ns"] for flow in flows)
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) >= 100_000 * len(flows)
    assert lab.run(settings, env={**os.environ, "SLOWLIGHT_TEST_WITHOUT": "dozing skipping"}).digest == (
        output.digest)
    slowlight("verify", output.path)


@pytest.mark.parametrize("stack", STACKS)
@pytest.mark.parametrize("delay", ["40us", {"min": "1us", "p50": "2us", "p99": "10us", "max": "50us"}])
def test_a_tx_delay_does_not_cap_the_rate(lab, stack, delay):
    output = lab.run(pair(program(1, "iperf3", "-s", "-1"),
                          program(0, "iperf3", "-c", "h1", "-n", "60M", start="1ms"),
                          host={"stack": stack, "tx_delay": delay},
                          measure={"goodput": 1, "goodput_by": "pair", "interval": "1ms"}))
    assert max(float(row["gbps"]) for row in output.table("goodput.csv")) > 97


@pytest.mark.parametrize("cores", [1, 2])
@pytest.mark.parametrize("ppm", [-100_000, 100_000])
def test_cpu_times_follow_the_hosts_clock(lab, cores, ppm):
    output = lab.run(pair(python(0, """
        import time
        time.sleep(2)
        print(open("/proc/stat").read().split()[1])
        began, used = time.monotonic_ns(), time.process_time_ns()
        while time.monotonic_ns() < began + 100_000:
            pass
        print(time.process_time_ns() - used)
        """), host={"clock_drift": f"{ppm}ppm", "cores": cores}))
    assert numbers(output, 0) == [[0], [pytest.approx(100_000, abs=100)]]
