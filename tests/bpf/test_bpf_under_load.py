"""Our own programs give the right counts and bytes beside TCP's flows, however a drawn run is placed."""
import json
import os
import random

import pytest

from bpf_hosts import discarded_at, flows_over, with_bpf
from harness import experiment, program, slowlight
from linux_hosts import python, shell
from stock import run_everywhere

SEEDS = range(int(os.environ.get("SLOWLIGHT_TEST_SEEDS", 5)))
SENDERS = (1, 2, 5, 7)
INGRESS = ("xdp", "generic", "link", "tc", "tcx")


def loaded(lab, draw, *programs):
    """No switch drops a packet, and all hosts run the example's congestion control."""
    flows = [(*draw.sample(range(8), 2), draw.randint(1, 400_000), draw.randrange(10**6, 2 * 10**6))
             for _ in range(100)]
    flows.append((3, 4, 1, 15 * 10**6))  # the run ends with it
    rows = "".join(f"{source},{sink},{size},{start}\n" for source, sink, size, start in flows)
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    host = with_bpf(offloads=draw.random() < 0.7, interrupt_delay=f"{draw.choice([1, 8, 20])}us")
    return experiment(*programs, *flows_over("gentle", "bpftool struct_ops register gentle.bpf.o"),
                      seed=draw.randrange(1000), host=host | {"cores": draw.choice([1, 1, 3])},
                      switch={"port_buffer": "30MB"}, traffic={"file": "flows.csv"})


def senders(draw, verb, hosts, count):
    return [program(host, "./drive", verb, "h0", 8 * draw.randrange(1000) + host, count, start="1ms")
            for host in hosts]


def report(output, host, key):
    texts = (output.text(host, name) for name in ("stdout", "stdout.2"))
    return next(json.loads(text) for text in texts if f'"{key}"' in text)


def run_in_drawn_ways(lab, draw, settings, with_kill):
    output = run_everywhere(lab, settings, kill_ns=1_400_000) if with_kill else lab.run(settings)
    without = draw.choice(["skipping", "skipping,slices"])
    other = lab.run(settings, "--local", draw.randint(2, 4), "--threads", draw.randint(1, 2),
                    env={**os.environ, "SLOWLIGHT_TEST_WITHOUT": without})
    assert other.digest == output.digest
    assert output.text(0) in slowlight("replay", output.path, "--host", 0).stdout
    slowlight("verify", output.path)
    assert all(flow["fct_ns"] for flow in output.table("flows.csv"))
    return output


@pytest.mark.parametrize("seed", SEEDS)
def test_a_sieve_drops_just_its_ports_and_tells_of_each_datagram(lab, seed):
    draw = random.Random(f"sieve {seed}")
    ports = draw.randint(1, 254)
    settings = loaded(lab, draw, program(0, "./drive", "sieve", INGRESS[seed % 5], ports),
                      *senders(draw, "send", SENDERS, 2000))
    if seed % 2:
        settings["faults"] = [{"links": "all", "share": "30%", "loss": "2%", "until": "2ms"},
                              {"link": "h0<>tor0", "down": True, "at": "1.5ms", "until": "1.55ms"}]
    output = run_in_drawn_ways(lab, draw, settings, with_kill=seed % 5 in (0, 3))
    reports = [report(output, host, "sent") for host in SENDERS]
    sent = [sum(each["sent"][port] for each in reports) for port in range(8)]
    gone = [row for row in output.table("drops.csv.zst")
            if row["tos"] == "4" and row["reason"] != "discarded"]
    assert bool(gone) == ("faults" in settings)
    told = report(output, 0, "lost")
    lost, received = told.pop("lost"), told.pop("received")
    for port in range(8):
        taken, other = (lost, received) if ports >> port & 1 else (received, lost)
        assert sent[port] - len(gone) <= taken[port] <= sent[port] and other[port] == 0
    assert sum(lost) + sum(received) + len(gone) == 8000
    assert told.pop("latest_event_ns") < 10_000, "a ring buffer wakes its reader at once"
    assert told == {"dropped": sum(lost), "passed": sum(received), "events": sum(lost), "lost_events": 0,
                    "noted": 8000 - len(gone), "unnoted": 0, "ticks": 10,
                    "bytes": sum(each["bytes"] for each in reports) - sum(int(row["bytes"]) for row in gone)}
    assert [row["tos"] for row in discarded_at(output, 0)] == ["4"] * sum(lost)
    assert output.text(0, "dmesg").count("bpf_trace_printk: the first came at 1000001") == 1


def test_what_a_program_drops_on_its_way_out_is_counted_as_unsent(lab):
    draw = random.Random("egress")
    output = lab.run(loaded(lab, draw, program(0, "./drive", "sieve", "tc", 0),
                            program(1, "./drive", "sieve", "egress", 0b101),
                            *senders(draw, "send", [1], 2000)))
    sent = report(output, 1, "sent")["sent"]
    assert report(output, 0, "lost")["received"] == [0, sent[1], 0, *sent[3:]]
    assert output.table("unsent.csv") == [{"host": "1", "dropped": str(sent[0] + sent[2])}]


def test_a_copy_that_is_dropped_on_its_way_out_leaves_its_original_delivered(lab):
    attach = "tc filter add dev eth0 {} bpf da pinned /sys/fs/bpf/all/tc_{}".format
    script = f"""bpftool prog loadall programs.bpf.o /sys/fs/bpf/all; tc qdisc add dev eth0 clsact
                 {attach("ingress", "copier")}; {attach("egress", "wall")}; ./drive sieve xdp 0"""
    output = lab.run(experiment(shell(0, script), *senders(random.Random(1), "send", [1], 500),
                                host=with_bpf()))
    assert sum(report(output, 0, "lost")["received"]) == 500
    assert output.summary["packets"]["dropped"] == 0
    assert output.table("unsent.csv") == [{"host": "0", "dropped": "500"}]


@pytest.mark.parametrize("reader, taken", [("./drive sieve xdp 0", 500), ("sleep 0.01", 0)])
def test_an_arrivals_fate_is_its_own_and_not_that_of_its_copy_for_ingress(lab, reader, taken):
    script = f"""bpftool prog loadall programs.bpf.o /sys/fs/bpf/all; tc qdisc add dev eth0 clsact
                 tc filter add dev eth0 ingress bpf da pinned /sys/fs/bpf/all/tc_doubler; {reader}"""
    output = lab.run(experiment(shell(0, script), *senders(random.Random(1), "send", [1], 500),
                                host=with_bpf()))
    assert not taken or sum(report(output, 0, "lost")["received"]) == taken
    assert len([row for row in output.table("drops.csv.zst") if row["place"] == "h0"]) == 500 - taken


@pytest.mark.parametrize("hook", ["xdp", "generic"])
def test_xdp_fills_a_queue_of_its_own_and_the_host_still_sends(lab, hook):
    """The link takes 1.3 ms for a full queue, and 12 ms for all that comes."""
    flood = """
        import socket, time
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.connect(("h0", 9000))
        for _ in range(10000):
            door.send(bytes(1400)), time.sleep(4e-7)
        door.settimeout(0.02)
        try:
            for count in range(10001):
                door.recv(9)
        except TimeoutError:
            print(count)"""
    settings = experiment(shell(0, f"./drive mirror {hook}; sleep 0.03"), python(1, flood, start="1ms"),
                          program(2, "ping", "-4", "-c", 1, "h0", start="3ms"),
                          host=with_bpf({"net.core.rmem_default": 1 << 26}),
                          faults=[{"link": "h0>tor0", "rate": "10Gbps"}])
    settings["topology"]["mtu"] = 1500
    output = lab.run(settings)
    back, (unsent,) = int(output.text(1)), output.table("unsent.csv")
    assert 1024 < back < 8000 and back + int(unsent["dropped"]) == 10000
    assert 1 < float(output.text(2).split("time=")[1].split()[0]) < 1.4


@pytest.mark.parametrize("seed", SEEDS)
def test_every_datagram_comes_back_whole(lab, seed):
    draw = random.Random(f"mirror {seed}")
    way = ["mirror xdp", "socket poll", "mirror tc", "socket spin", "mirror generic"][seed % 5].split()
    settings = loaded(lab, draw, program(0, "./drive", *way), *senders(draw, "ask", SENDERS, 1000))
    output = run_in_drawn_ways(lab, draw, settings, with_kill=seed % 5 == 1)
    assert [sum(report(output, host, "sent")["sent"]) for host in SENDERS] == [1000] * 4
    assert output.summary["packets"]["dropped"] == 0
    if way[0] == "socket":
        assert report(output, 0, "answered") == {"answered": 4000, "refilled": 4000}


def test_a_lone_program_may_wait_for_its_ring_without_a_call(lab):
    ask = senders(random.Random(1), "ask", [5], 1000)
    settings = experiment(program(0, "./drive", "socket", "spin"), *ask, host=with_bpf())
    output = lab.run(settings)
    assert report(output, 0, "answered") == {"answered": 1000, "refilled": 1000}
    assert output.digest == lab.run(settings, "--local", 3).digest


def test_a_spin_on_a_ring_is_polling_and_no_work(lab):
    ask = program(1, "./drive", "ask", "h0", 1, 1, start="50ms")
    output = lab.run(experiment(program(0, "./drive", "socket", "spin"), ask, host=with_bpf()))
    row = output.table("counters.csv")[0]
    assert int(row["call_ns"]) > 50_000_000 and int(row["call_ns"]) - int(row["polling_ns"]) < 1_000_000


@pytest.mark.parametrize("way", ["sieve xdp 5", "socket poll"])
def test_a_host_that_crashes_under_load_comes_back_without_its_pins_and_programs(lab, way):
    script = f"""ls /sys/fs/bpf; bpftool prog; echo fresh
                 bpftool map create /sys/fs/bpf/kept type hash key 4 value 4 entries 9 name kept
                 ./drive {way} >report"""
    late = program(7, "./drive", "send", "h0", 7, 1000, start="3.5ms")
    settings = experiment(shell(0, script), *senders(random.Random(1), "send", [1], 1500), late,
                          host=with_bpf(),
                          faults=[{"host": 0, "crash": True, "at": "1.3ms", "until": "3ms"},
                                  {"host": 0, "pause": True, "at": "3.7ms", "until": "3.8ms"}])
    output = lab.run(settings)
    assert output.digest == lab.run(settings, "--local", 3).digest
    assert output.text(0) == "fresh\n" * 2
    told = json.loads(output.text(0, "report"))
    assert told.get("answered") == 1000 or told["passed"] + told["dropped"] == 1000
