"""Switches and captures treat IPv6 as they do IPv4, and ECMP hashes its flow label."""
import json
import random
import subprocess
from collections import Counter, defaultdict

import pytest

from harness import experiment, fat_tree, slowlight
from linux_hosts import python

BOTH = pytest.mark.parametrize("stack", ["model", "linux"])

# Each IP packet is as long in either family. h0 only receives, and the others also get back what is returned.
INCAST = """
    import json, random, select, socket, struct, time
    family, level, option, wish, header = {family}
    host = int(socket.gethostname()[1:])
    draw, end = random.Random({seed} * 9 + host), socket.socket(family, socket.SOCK_DGRAM)
    end.setsockopt(level, wish, 1)
    end.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
    end.bind(("", 9))
    peer = socket.getaddrinfo("h0", 9, family)[0][4]
    time.sleep(0.5 - time.monotonic() % 1)
    for number in range(40 * (host != 0)):
        tos = draw.choice([0, 0x20]) | draw.choice([0, 4, 4]) | draw.choice([0, 2])
        start = draw.choice([b"INT1\\x02", b"plain"]) + bytes(35) + bytes([host, number])
        end.sendmsg([start.ljust(draw.randrange(1000, 4200) - header, b"x")],
                    [(level, option, struct.pack("i", tos))], 0, peer)
    seen = []
    while select.select([end], [], [], 0.01)[0]:
        data, [(_, _, tos)], _, _ = end.recvmsg(9999, 99)
        seen.append([len(data) + header, tos[0], data[:42].hex()])
    print(json.dumps(seen))"""
IPV4 = "socket.AF_INET, socket.SOL_IP, socket.IP_TOS, socket.IP_RECVTOS, 28"
IPV6 = "socket.AF_INET6, socket.IPPROTO_IPV6, socket.IPV6_TCLASS, socket.IPV6_RECVTCLASS, 48"


@pytest.mark.parametrize("seed", range(4))
def test_a_drawn_incast_is_marked_trimmed_and_measured_as_over_ipv4(lab, seed):
    draw = random.Random(seed)
    returns = seed % 2 == 1  # which takes headers so long that their buffer overflows
    trim = {"size": f"{draw.randrange(90, 300) + 1500 * returns}B", "return_to_sender": returns,
            "header_buffer": "4200B"}
    switch = {"port_buffer": "60kB", "ecn": {"min": "20kB", "max": "20kB"}, "trim": trim, "telemetry": True}
    # Senders are all the model's, since Linux's qdisc would order the two families differently.
    host = {"ipv6": True, "overrides": [{"hosts": 0, "stack": ["model", "linux"][seed // 2]}]}
    old, new = (lab.run(experiment(python("all", INCAST.format(family=family, seed=seed)), switch=switch,
                                   topology=fat_tree(1, 1, 6), host=host), "--local", draw.choice([1, 2]))
                for family in (IPV4, IPV6))
    assert new.host_files() == old.host_files() | {
        name: text for name, text in new.host_files().items() if name.endswith("dmesg")}
    assert new.table("drops.csv.zst") == old.table("drops.csv.zst") != []
    seen = json.loads(new.text(0))
    assert any(tos & 3 == 3 for _, tos, _ in seen) and any(tos & 8 for _, tos, _ in seen)
    assert any(start.startswith(b"INT1\x02\x01".hex()) for *_, start in seen)
    assert any(json.loads(new.text(host)) for host in range(1, 6)) == returns
    slowlight("verify", new.path)


@BOTH
def test_a_flow_label_chooses_the_path(lab, stack):
    output = lab.run(experiment(python(0, """
        import socket, struct, time
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        for label in [*range(1, 65)] * 3:
            end.sendmsg([bytes(label)], [(socket.IPPROTO_IPV6, 11, struct.pack("!I", label))], 0, ("h4", 9))
        time.sleep(0.001)"""), host={"stack": stack, "ipv6": True}, trace={"packets": "all"}))
    cores = defaultdict(set)
    for row in output.table("trace.csv.zst"):
        if row["src"] == "0" and row["node"].startswith("core"):
            cores[int(row["bytes"]) - 48].add(row["node"])
    assert sorted(cores) == [*range(1, 65)] and all(len(some) == 1 for some in cores.values())
    assert sorted(Counter(core for [core] in cores.values()).values())[-4] >= 8


@BOTH
def test_a_connection_leaves_a_dead_path_at_its_timeouts(lab, stack):
    def run(family):
        server = python(4, f"""
            import socket, time
            door = socket.create_server(("", 9), family=socket.{family}, backlog=99)
            time.sleep(30)""")
        client = python(0, f"""
            import select, socket, time
            kind = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
            ends = [socket.socket(socket.{family}, kind) for _ in range(24)]
            for end in ends:
                end.connect_ex(("h4", 9))
            time.sleep(20)
            print(len(select.select([], ends, [], 0)[1]))""", start="1ms")
        return int(lab.run(experiment(server, client, stop="40s", host={"stack": stack, "ipv6": True},
                                      faults=[{"link": "agg0.0>core0", "loss": 1}])).text(0))
    assert run("AF_INET") < run("AF_INET6") == 24


def dissect(path, *fields):
    checks = [word for name in ("udp", "tcp") for word in ("-o", f"{name}.check_checksum:TRUE")]
    command = ["tshark", "-n", "-r", path, *checks, "-T", "fields", *(f"-e{field}" for field in fields)]
    return [line.split("\t") for line in subprocess.check_output(command, text=True).splitlines()]


@BOTH
def test_tshark_dissects_the_captures_and_a_program_has_its_priority(lab, stack):
    server = python(0, """
        import socket
        door = socket.create_server(("::", 9), family=socket.AF_INET6)
        assert len(door.accept()[0].makefile("rb").read()) == 30000""")
    client = python(1, """
        import socket, time
        socket.create_connection(("h0", 9)).sendall(bytes(30000))
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        end.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, 2)
        end.sendto(bytes(9000), ("h0", 9))
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM, socket.IPPROTO_ICMPV6)
        end.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, 0x20)
        end.sendto(b"\\x80" + bytes(20), ("h0", 0))
        time.sleep(0.001)""", start="1ms", priority=3)
    output = lab.run(experiment(server, client, host={"stack": stack, "ipv6": True},
                                measure={"pcap": {"hosts": 1, "ports": "tor0>h0", "snap": "5kB"}}))
    for name, hops in ("h1", "64"), ("tor0-h0", "63"):
        rows = dissect(output.path / "pcap" / f"{name}.pcap", "ipv6.src", "ipv6.dst", "ipv6.hlim",
                       "ipv6.flow", "ipv6.tclass", "tcp.checksum.status", "udp.checksum.status",
                       "icmpv6.checksum.status")
        sent = [row for row in rows if row[0] == "2001:2::2"]
        assert {tuple(row[1:3]) for row in sent} == {("2001:2::1", hops)}
        assert len({row[3] for row in sent}) == 3 and all(int(row[3], 16) for row in sent)
        assert {(int(row[4], 16), *row[5:]) for row in sent} == {
            (0x60, "1", "", ""), (0x62, "", "", ""), (0x62, "", "1", ""), (0x20, "", "", "1")}


# It writes the packet's first eight bytes and the last of each address into the payload.
ECHOES_HEAD = """#include "slowlight_switch.h"
static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  const uint8_t rest[] = {p->head[23], p->head[39], p->protocol, p->destination_port, p->payload_at};
  switch_write_payload(0, p->head, 8);
  switch_write_payload(8, rest, sizeof rest);
  return SWITCH_PASS;
}
const struct switch_hooks hooks = {.admit = admit, .reads_head = 1};
"""


@BOTH
def test_a_switchs_own_code_sees_the_true_header(lab, stack):
    (lab.inputs / "mine.c").write_text(ECHOES_HEAD)
    code = """
        import socket, struct
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        end.bind(("::", 9))
        label = socket.IPPROTO_IPV6, 11, struct.pack("!I", 0xabcde)
        end.sendmsg([bytes(13)], [label], 0, ("h1" if socket.gethostname() == "h0" else "h0", 9))
        print(end.recv(99).hex(" "))"""
    output = lab.run(experiment(python("0-1", code), host={"stack": stack, "ipv6": True},
                                switch={"own": {"code": "mine.c"}}))
    assert output.text(0) == "60 0a bc de 00 15 11 3f 02 01 11 09 30\n"
