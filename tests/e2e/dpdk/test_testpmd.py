"""Debian's dpdk-testpmd, which never runs outside a host."""
import random
import re

import pytest

from harness import experiment, fat_tree, program, slowlight
from stock import run_everywhere

START_S = 0.2  # by when it has measured its clock, and started its port
TOPOLOGY = fat_tree(latency="50us")  # so that its start takes few windows
OWNED = {"cpu": "counted", "cores": 2, "nic_owner": "dpdk"}
KEY = bytes(range(7, 247, 6))


def typist(commands):
    """Perl that prints each command so many seconds after the last."""
    return "$| = 1;" + "".join(f'select undef, undef, undef, {wait}; print "{line}\\n";'
                               for wait, line in commands)


def pmd(host, options, commands, queues=1, eal=""):
    return program(host, "sh", "-c", f"/usr/bin/perl -e '{typist(commands)}' | dpdk-testpmd {eal} -- -i "
                   f"--no-flush-rx --total-num-mbufs=8192 --rxq={queues} --txq={queues} {options}")


def across_pods(for_s, owner="dpdk", eal="", packet_bytes=1500):
    sends = f"--forward-mode=txonly --txpkts={packet_bytes} --tx-ip=198.18.0.1,198.18.0.5"
    receives = [(START_S, "start"), (0.004, "show port stats 0"), (for_s / 4, "show port stats 0"),
                (for_s + 0.003, "stop"), (0, "quit")]
    return experiment(pmd(0, sends, [(START_S + 0.002, "start"), (for_s, "stop"), (0.002, "quit")], eal=eal),
                      pmd(4, "--forward-mode=rxonly", receives, eal=eal), topology=TOPOLOGY,
                      host={**OWNED, "nic_owner": owner})


def beside_sockets(server, script, **host):
    """h0 runs DPDK, and h1 a script on its own stack."""
    start = f"import socket, time; time.sleep({START_S + 0.05})\n"
    return experiment(server, program(1, "/usr/bin/python3", "-c", start + script), topology=TOPOLOGY,
                      host={"overrides": [{"hosts": 0, "stack": "model", **OWNED}], **host})


def total(output, host, name):
    return int(re.search(rf"Accumulated.*?{name}: (\d+)", output.text(host), re.S)[1])


def assert_link_was_full(output):
    sent = total(output, 0, "TX-packets")
    assert total(output, 4, "RX-packets") == sent > 30_000
    assert output.summary["packets"] == {"sent": sent, "delivered": sent, "dropped": 0, "in_flight": 0}
    # By the receiver's own clock, between its two looks.
    assert 95e9 <= int(re.findall(r"Rx-bps: +(\d+)", output.text(4))[1]) < 100e9
    slowlight("verify", output.path)


def test_finds_its_port_and_fills_a_link_across_pods_on_any_placement(lab):
    assert_link_was_full(run_everywhere(lab, across_pods(0.008), kill_ns=(START_S + 0.004) * 1e9))


def test_fills_it_through_packet_rings_too(lab):
    device = "--vdev=net_af_packet0,iface=eth0"
    assert_link_was_full(lab.run(across_pods(0.008, "af_packet", device)))


@pytest.mark.parametrize("seed", range(2))
def test_every_frame_of_a_drawn_incast_is_received_or_in_the_log_of_drops(lab, seed):
    draw = random.Random(seed)
    queues, is_lossless = draw.choice([1, 2, 4]), seed % 2 == 0
    senders = [pmd(host, "--forward-mode=txonly --txonly-multi-flow --tx-ip=198.18.0.9,198.18.0.1 "
                         f"--txpkts={draw.choice(['64', '100,900 --tx-offloads=0x8000', '1514'])}",
                   [(START_S, "start"), (0.0015, "stop"), (0.002, "quit")],  # "start" itself takes 1 ms
                   eal=draw.choice(["", "--in-memory", "--legacy-mem -m 64"]))
               for host in draw.sample(range(1, 8), 3)]
    receives = [(START_S - 0.003, "start"), (0.012, "stop"), (0, "quit")]
    first = senders[0]["hosts"]
    lossless = {"pfc": {}, "shared_buffer": {"size": "64MB"}}
    settings = experiment(pmd(0, "--forward-mode=rxonly --rxd=64", receives, queues), *senders,
                          topology=TOPOLOGY, seed=seed + 1,
                          switch=lossless if is_lossless else {"port_buffer": "100kB"},
                          faults=[{"link": f"h{first}>tor{first // 2}", "loss": "1%"},
                                  {"link": "tor0>h0", "rate": "40Gbps", "at": "201ms", "until": "202ms"}],
                          host={**OWNED, "tx_delay": f"{draw.randrange(3)}us"})
    output = lab.run(settings)
    packets, counters = output.summary["packets"], output.summary["counters"]
    assert sum(total(output, sender["hosts"], "TX-packets") for sender in senders) == packets["sent"] > 3000
    assert total(output, 0, "RX-dropped") == counters["drops_socket_full"]
    assert total(output, 0, "RX-packets") == packets["sent"] - packets["dropped"]
    assert (counters["drops_queue_full"] == 0) == is_lossless and counters["drops_link_loss"] > 0
    slowlight("verify", output.path)
    assert lab.run(settings, "--local", draw.choice([2, 3])).digest == output.digest


def toeplitz(data):
    key, bits = int.from_bytes(KEY, "big"), int.from_bytes(data, "big")
    result = 0
    for place in range(8 * len(data)):
        if bits >> (8 * len(data) - 1 - place) & 1:
            result ^= key >> (8 * len(KEY) - 32 - place) & 0xffffffff
    return result


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_packets_queue_follows_from_the_programs_key(lab, stack):
    commands = [(START_S, f"port config 0 rss-hash-key ipv4-udp {KEY.hex()}"), (0, "set verbose 1"),
                (0, "start"), (0.06, "stop"), (0, "quit")]
    server = pmd(0, "--forward-mode=rxonly --rss-udp", commands, 4, "--no-huge -m 256")
    output = lab.run(beside_sockets(server, """
for port in range(2000, 2024):
    with socket.socket(type=socket.SOCK_DGRAM) as s:
        s.bind(("", port)); s.sendto(bytes(port - 1990), ("h0", 9)); time.sleep(1e-4)""", stack=stack))
    found = re.findall(r"RSS hash=0x(\w+) - RSS queue=0x(\d)", output.text(0))
    hashes = [toeplitz(bytes([198, 18, 0, 2, 198, 18, 0, 1, port >> 8, port & 255, 0, 9]))
              for port in range(2000, 2024)]
    assert [(int(word, 16), int(queue)) for word, queue in found] == [(word, word % 4) for word in hashes]
    assert output.text(0).count("RTE_MBUF_F_RX_L4_CKSUM_GOOD RTE_MBUF_F_RX_IP_CKSUM_GOOD") == 24


@pytest.mark.parametrize("delay", ["0ns", "3us"])
def test_answers_a_socket_at_the_same_times_whether_or_not_its_loop_is_skipped(lab, request, delay):
    server = pmd(0, "--forward-mode=5tswap", [(START_S + 0.048, "start"), (0.004, "stop"), (0, "quit")])
    settings = beside_sockets(server, """s = socket.socket(type=socket.SOCK_DGRAM)
for size in 1, 1400, 1401:
    start = time.monotonic_ns(); s.sendto(b"x" * size, ("h0", 9))
    print(s.recv(2000) == b"x" * size, (time.monotonic_ns() - start) // 1000)""", rx_delay=delay)
    skipped = lab.run(settings)
    assert skipped.text(1) == f"True {200 + 2 * int(delay[0])}\n" * 3
    request.getfixturevalue("every_round")
    assert lab.run(settings).digest == skipped.digest


def test_each_nic_is_a_port(lab):
    forward = [(START_S, "start"), (0.001, "stop"), (0, "quit")]
    sends = "--forward-mode=txonly --tx-ip=198.18.0.1,198.18.0.2"
    receives = [(START_S - 0.001, "start"), (0.004, "stop"), (0, "quit")]
    output = lab.run(experiment(pmd(0, sends, forward, eal="-a 0000:10:00.0"),
                                pmd(1, "--forward-mode=rxonly", receives),
                                topology=TOPOLOGY, host={**OWNED, "nics": 2}))
    counts = re.findall(r"statistics for port (\d).*?RX-packets: (\d+)", output.text(1), re.S)
    assert counts == [("0", str(output.summary["packets"]["delivered"])), ("1", "0")]
    assert output.summary["packets"]["delivered"] > 1000


def test_starts_without_huge_pages_and_with_the_pcap_driver(lab):
    command = ("dpdk-testpmd --no-huge -m 256 --no-pci --no-shconf --no-telemetry --lcores=0@0,1@0 "
               "--vdev=net_pcap0,iface=eth0 -- --total-num-mbufs=4096 --forward-mode=rxonly")
    output = lab.run(experiment(program(0, *command.split())))
    assert "start packet forwarding" in output.text(0) and "Port 0 is closed" in output.text(0)


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_ipv6_is_hashed_checked_and_sent_back(lab, stack):
    commands = [(START_S, f"port config 0 rss-hash-key ipv6-udp {KEY.hex()}"), (0, "set verbose 1"),
                (0, "start"), (0.06, "stop"), (0, "quit")]
    server = pmd(0, "--forward-mode=5tswap --rss-udp", commands, 4, "--no-huge -m 256")
    output = lab.run(beside_sockets(server, """
for port in range(2000, 2008):
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as s:
        s.bind(("", port)); s.sendto(b"echo", ("h0", 9)); print(*s.recvfrom(9))""", stack=stack, ipv6=True))
    assert output.text(1) == "b'echo' ('2001:2::1', 9, 0, 0)\n" * 8
    ends = b"".join(bytes.fromhex(f"20010002{host:024x}") for host in (2, 1))
    assert [int(word, 16) for word in re.findall(r"RSS hash=0x(\w+)", output.text(0))] == [
        toeplitz(ends + bytes([port >> 8, port & 255, 0, 9])) for port in range(2000, 2008)]
    assert output.text(0).count("hw ptype: L2_ETHER L3_IPV6_EXT_UNKNOWN L4_UDP") == 8
    assert output.text(0).count("RTE_MBUF_F_RX_L4_CKSUM_GOOD") == 8


@pytest.mark.parametrize("rate, instruction_cost, faults, is_saturated", [
    ("10Gbps", "135ps", [], False), ("100Gbps", "500ps", [], True),
    ("10Gbps", "135ps", [{"host": 4, "pause": True, "at": "206ms", "until": "208ms"}], False)])
def test_a_receiver_is_saturated_only_while_its_cpu_lets_its_ring_overflow(
        lab, rate, instruction_cost, faults, is_saturated):
    settings = across_pods(0.008, packet_bytes=64 if is_saturated else 1500)
    settings["host"]["overrides"] = [{"hosts": 4, "instruction_cost": instruction_cost}]
    output = lab.run({**settings, "topology": fat_tree(latency="50us", rate=rate), "faults": faults})
    row = next(row for row in output.table("counters.csv") if row["node"] == "h4")
    assert (int(row["drops_socket_full"]) > 0) == (is_saturated or bool(faults))
    assert int(row["saturated_ns"]) > 4_000_000 if is_saturated else row["saturated_ns"] == "0"


@pytest.mark.parametrize("owner, eal", [("dpdk", ""), ("af_packet", "--vdev=net_af_packet0,iface=eth0")])
def test_a_receiver_is_not_saturated_between_two_bursts(lab, owner, eal):
    settings = across_pods(0.03, owner, eal)
    bursts = [(START_S + 0.002, "start"), (0.002, "stop"), (0.02, "start"), (0.002, "stop"), (0.002, "quit")]
    settings["programs"][0] = pmd(0, "--forward-mode=txonly --txpkts=64 --tx-ip=198.18.0.1,198.18.0.5",
                                  bursts, eal=eal)
    settings["host"]["overrides"] = [{"hosts": 4, "instruction_cost": "500ps"}]
    row = next(row for row in lab.run(settings).table("counters.csv") if row["node"] == "h4")
    assert 1_000_000 < int(row["saturated_ns"]) < 5_000_000


@pytest.mark.parametrize("seed", range(2))
def test_a_host_that_crashes_in_a_flood_is_back_on_time_and_fresh(lab, seed):
    draw = random.Random(seed)
    owner, eal = [("dpdk", ""), ("af_packet", "--vdev=net_af_packet0,iface=eth0")][seed % 2]
    crash = round((START_S + draw.uniform(0.002, 0.003)) * 1e9)
    back = crash + draw.randrange(1_000_000, 2_000_000)
    floods = pmd(0, "--forward-mode=txonly --tx-ip=198.18.0.1,198.18.0.3", [(START_S, "start"), (1, "quit")],
                 eal=eal)
    answers = pmd(0, "--forward-mode=5tswap", [(START_S, "start"), (0.004, "stop"), (0, "quit")], eal=eal)
    lives = f"if [ -e lived ]; then {answers['run'][2]}; else : > lived; {floods['run'][2]} > /dev/null; fi"
    asks = f"""time.sleep({back / 1e9 - 0.048})
s = socket.socket(type=socket.SOCK_DGRAM)
for size in 1, 1400:
    start = time.monotonic_ns(); s.sendto(b"x" * size, ("h0", 9))
    print(s.recv(2000) == b"x" * size, (time.monotonic_ns() - start) // 1000)"""

    def run(server, faults):
        settings = beside_sockets(server, asks)
        settings["host"]["overrides"][0]["nic_owner"] = owner
        return lab.run({**settings, "faults": faults})

    pauses = [{"host": 0, "pause": True, "at": f"{crash - 9000}ns", "until": f"{crash + 99}ns"}]
    crashed = run(program(0, "sh", "-c", lives),
                  [{"host": 0, "crash": True, "at": f"{crash}ns", "until": f"{back}ns"},
                   *pauses * draw.randrange(2)])
    fresh = run({**answers, "start": f"{back}ns"}, [])
    assert crashed.summary["packets"]["sent"] > 1000
    assert crashed.text(1) == fresh.text(1) == "True 200\n" * 2
    assert crashed.text(0) == fresh.text(0) and total(crashed, 0, "RX-packets") == 2
    slowlight("verify", crashed.path)
