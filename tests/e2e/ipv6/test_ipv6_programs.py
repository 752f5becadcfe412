"""Stock programs over IPv6, and loads whose results depend on neither placement nor failures."""
import random
import re

import pytest

from harness import experiment, fat_tree, program, slowlight
from linux_hosts import congestion, python, stacks
from stock import run_everywhere

BOTH = pytest.mark.parametrize("stack", ["model", "linux"])


@BOTH
@pytest.mark.parametrize("mtu", [1500, 4200])
def test_iperf3_agrees_with_arithmetic(lab, stack, mtu):
    output = lab.run(experiment(
        program(0, "iperf3", "-s", "-1"),
        program(7, "iperf3", "-6", "-c", "h0", "-n", "100M", "-f", "k", start="1ms"),
        topology=fat_tree(mtu=mtu, rate="1Gbps"), host={"stack": stack, "ipv6": True}))
    kbps = float(re.findall(r"([\d.]+) Kbits/sec +receiver", output.text(7))[0])
    assert kbps == pytest.approx(1e6 * (mtu - 40 - 32) / (mtu + 38), rel=0.003)  # IPv4's is 0.5% to 1.4% more
    slowlight("verify", output.path)


@pytest.mark.parametrize("first, others", [("model", "linux"), ("linux", "model")])
def test_ping_gets_the_round_trip_and_is_in_no_load(lab, first, others):
    output = lab.run(experiment(program(7, "ping", "-c", 3, "-i", 0.01, "-s", 5000, "h0"),
                                host={"ipv6": True, **stacks(first, others)}, measure={"goodput": "all"}))
    reply = r"5008 bytes from h0 \(2001:2::1\): icmp_seq=\d ttl=59 time=0.0[34]"
    assert len(re.findall(reply, output.text(7))) == 3
    assert {row["protocol"] for row in output.table("goodput.csv")} == {"58"}
    slowlight("verify", output.path)


# Each host sends to the one that is half the hosts further on, and prints when all of its own has come.
PERMUTATION = """
    import hashlib, random, socket, threading, time
    host = int(socket.gethostname()[1:])
    door = socket.create_server(("::", 9), family=socket.AF_INET6, dualstack_ipv6=True)
    def send(family):
        end = socket.socket(family)
        end.connect((f"h{{(host + {hosts} // 2) % {hosts}}}", 9))
        for _ in range({megabytes}):
            end.sendall(block)
        end.shutdown(socket.SHUT_WR)
        end.recv(1)
    def receive(end):
        stream = end.makefile("rb")
        whole = [stream.read(len(block)) == block for _ in range({megabytes})]
        print(all(whole) and not stream.read(), time.monotonic() % 1 - 0.5)
    block = random.Random(1).randbytes(10**6)
    time.sleep(0.5 - time.monotonic() % 1)
    for family in {families}:
        threading.Thread(target=send, args=[family]).start()
        threading.Thread(target=receive, args=[door.accept()[0]]).start()"""


def permutation(hosts, megabytes, families, **settings):
    code = PERMUTATION.format(hosts=hosts, megabytes=megabytes, families=families)
    return experiment(python("all", code), **settings)


def times_of(output, hosts):
    rows = [line.split() for host in range(hosts) for line in output.text(host).splitlines()]
    assert all(is_whole == "True" for is_whole, _ in rows)
    return [float(time) for _, time in rows]


def test_plb_shortens_a_permutation_whose_paths_collide_and_says_when_it_cannot(lab):
    def run(family, uses_plb, seed):
        host = congestion("dctcp") | {"ipv6": True}
        host["linux"]["sysctl"] |= {"net.ipv4.tcp_plb_enabled": uses_plb, "net.ipv4.tcp_plb_rehash_rounds": 3}
        topology = fat_tree(1, 2, 4, rate="10Gbps")
        topology["fat_tree"]["rack_uplinks"] = 6
        return lab.run(permutation(8, 10, f"[socket.{family}]", host=host, topology=topology, seed=seed,
                                   switch={"ecn": {"min": "20kB", "max": "20kB"}}))
    alone_s = 10e6 * 8 / 10e9 * 4238 / 4128
    ends = ((seed, max(times_of(run("AF_INET6", 0, seed), 8))) for seed in range(7, 17))
    seed, collided_s = next((seed, end) for seed, end in ends if end > 1.9 * alone_s)
    moving, in_vain = run("AF_INET6", 1, seed), run("AF_INET", 1, seed)
    assert alone_s < max(times_of(moving, 8)) < 0.85 * collided_s
    assert not moving.summary["unsupported_calls"]
    assert "PLB" in " ".join(in_vain.summary["unsupported_calls"])


@pytest.mark.parametrize("seed", range(3))
def test_drawn_hosts_and_faults_give_whole_streams_and_one_digest_on_any_placement(lab, seed):
    draw = random.Random(seed)
    overrides = [{"hosts": draw.sample(range(8), 4), "stack": "linux"}]
    overrides += [{"hosts": host, "stack": "model", "cpu": "counted", "free_until": "network"}
                  for host in draw.sample(range(8), 2)]
    host = {"ipv6": True, "nics": draw.choice([1, 2]), "rx_delay": draw.choice(["0us", "1us"]),
            "overrides": overrides}
    if seed == 2:
        host["rdma"] = {}
    faults = [{"link": "agg0.0>core0", "loss": 0.01}, {"switch": "core1", "down": True, "at": "501ms"}]
    topology = fat_tree(mtu=draw.choice([1280, 1500, 9000]), rate="10Gbps", latency="20us")
    settings = permutation(8, 2, "socket.AF_INET6, socket.AF_INET", seed=seed, host=host, faults=faults,
                           topology=topology, switch={"routing": draw.choice(["ecmp", "spray"])},
                           measure={"goodput": "all"})
    output = run_everywhere(lab, settings, kill_ns=500e6)
    assert len(times_of(output, 8)) == 16
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 16 * 2 * 10**6
    slowlight("verify", output.path)
