"""The model's sockets on a host whose NICs also send RDMA."""
import random

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight
from linux_hosts import python

PROBE = """
    import select, socket, struct, time
    STAMPING, IN_HARDWARE = 37, 1 | 4 | 64
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, STAMPING, IN_HARDWARE)
    sends = socket.gethostname() == "h0"
    (udp.connect if sends else udp.bind)(("198.18.0.3", 7))
    if sends:
        time.sleep(0.1003 - time.monotonic() % 1)
        for tos in (0, 0, 0xe0):
            udp.setsockopt(socket.SOL_IP, socket.IP_TOS, tos)
            udp.send(bytes(24))
    for _ in range(3):
        select.select([udp], [], [])
        stamps = udp.recvmsg(99, 256, socket.MSG_ERRQUEUE * sends)[1][0][2]
        print(struct.unpack("6q", stamps)[5])"""


def player(name, hosts="all", *options, **settings):
    return program(hosts, GUESTS / name, "{index}", "{flows}", *options, **settings)


def test_a_transmit_stamp_has_the_time_at_which_the_packet_leaves_the_nic(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,20000000,100000000\n0,1,1,200000000\n")
    output = lab.run(experiment(python([0, 2], PROBE), player("rdma", "0-1", "--priority", 3),
                                topology=fat_tree(1, 1, 3), host={"rdma": {}}, traffic={"file": "flows.csv"}))
    sent, received = ([int(word) for word in output.text(host).split()] for host in (0, 2))
    assert sent[1] - sent[0] > 500_000  # only the last is more urgent than RDMA
    delays = [end - start for start, end in zip(sent, received, strict=True)]
    assert delays == pytest.approx([4014] * 3, abs=1)


@pytest.mark.parametrize("name", ["tcp", "transport"])
def test_sockets_and_rdma_share_the_internal_rate(lab, name):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns,src_nic,dst_nic,class\n"
                                          "0,0,10000000,100000,1,2,a\n0,0,10000000,100000,1,0,b\n")
    settings = experiment(player(name, classes=["a"]), player("rdma", classes=["b"]),
                          topology=fat_tree(1, 1, 2), traffic={"file": "flows.csv"},
                          host={"nics": 3, "internal_rate": "100Gbps", "rdma": {}})
    output = lab.run(settings)
    slowlight("verify", output.path)
    times = [int(flow["fct_ns"]) for flow in output.table("flows.csv")]
    assert max(times) >= 1_600_000
    assert times == pytest.approx([1_630_000] * 2, rel=0.04)
    assert lab.run(settings, "--local", 2).digest == output.digest


@pytest.mark.parametrize("seed", range(3))
def test_short_flows_inside_a_host_take_turns_from_their_first_packet(lab, seed):
    draw = random.Random(seed)
    size, gbps = draw.randrange(50_000, 120_000), draw.choice([1, 2, 5])
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns,src_nic,dst_nic,class\n"
                                          f"0,0,{size},100000,1,2,a\n0,0,{size},100000,1,0,b\n")
    output = lab.run(experiment(player("transport", classes=["a"]), player("rdma", classes=["b"]),
                                topology=fat_tree(1, 1, 2), traffic={"file": "flows.csv"},
                                host={"nics": 3, "internal_rate": f"{gbps}Gbps", "rdma": {}}))
    times = [int(flow["fct_ns"]) for flow in output.table("flows.csv")]
    assert times == pytest.approx([2 * size * 8 * 1.025 / gbps] * 2, abs=3 * 4238 * 8 / gbps)


COUNTER = """
    import random, socket, time
    draw = random.Random(SEED)
    udp = socket.socket(type=socket.SOCK_DGRAM)
    def count(name):
        return int(open("/sys/class/net/eth0/statistics/tx_" + name).read())
    for _ in range(40):
        udp.setsockopt(socket.SOL_IP, socket.IP_TOS, draw.choice([0, 0x60, 0xe0]))
        for _ in range(draw.randrange(3)):
            udp.sendto(bytes(draw.randrange(100, 1000)), ("198.18.0.3", 7))
        time.sleep(draw.randrange(60) / 1e6)
        print(time.monotonic_ns() % 10**9, count("packets"), count("bytes"), time.monotonic_ns() % 10**9)
    for _ in range(3):
        udp.sendto(bytes(100), ("198.18.0.3", 7))
    goal = count("packets") + 1
    while count("packets") < goal:
        pass
    time.sleep(0.01)"""


@pytest.mark.parametrize("seed, stack", [(1, "model"), (2, "model"), (3, "linux")])
def test_an_interface_counts_what_the_trace_shows_to_have_left(lab, seed, stack):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,8000000,100200000\n0,1,1,200000000\n")
    code = COUNTER.replace("SEED)", f"{seed})\n    time.sleep(0.1 - time.monotonic() % 1)")
    settings = experiment(python(0, code), player("rdma", "0-1", "--priority", 3), topology=fat_tree(1, 1, 3),
                          host={"rdma": {"pcie_delay": "500ns"}, "stack": stack},
                          traffic={"file": "flows.csv"}, trace={"packets": "all"})
    output = lab.run(settings)
    left = [(int(row["time_ps"]) / 1000 + 500, int(row["bytes"]) + 14)
            for row in output.table("trace.csv.zst")
            if (row["event"], row["node"], row["dst"]) == ("send", "h0", "2")]
    readings = [[int(word) for word in line.split()] for line in output.text(0).splitlines()]
    assert len(readings) == 40 and readings[-1][1] > 20
    for before, packets, size, after in readings:
        least, most = ([size for time, size in left if time <= end] for end in (before - 1, after + 1))
        assert len(least) <= packets <= len(most) and sum(least) <= size <= sum(most)
    assert lab.run(settings, "--local", 2).digest == output.digest
