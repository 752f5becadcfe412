"""With host.ipv6, both stacks' sockets do as Linux's do, on one host and between any two."""
import json
import shutil
import textwrap
from collections import Counter
from pathlib import Path

import pytest

from harness import experiment, fat_tree, slowlight
from linux_hosts import PAIRS, python, shell, stacks
from stock import agrees_with_linux

BOTH = pytest.mark.parametrize("stack", ["model", "linux"])
ALL_PAIRS = pytest.mark.parametrize("first, others", PAIRS)

START = """
import errno, json, select, socket, struct, time
from socket import AF_INET6, IPPROTO_IPV6, SOCK_DGRAM, SOCK_RAW
def make(kind=SOCK_DGRAM, protocol=0, port=None, **options):
    made = socket.socket(AF_INET6, kind, protocol)
    for name, value in options.items():
        made.setsockopt(IPPROTO_IPV6, {"RECVERR": 25}.get(name) or getattr(socket, "IPV6_" + name), value)
    if port:
        made.bind(("::", port))
    return made
def tried(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
def each_read(end):
    while select.select([end], [], [], 0.05)[0]:
        yield end.recvmsg(70000, 999)
def pattern(size):
    return bytes(i * 7 % 251 for i in range(size))
"""


def guest(hosts, code, **settings):
    return python(hosts, START + textwrap.dedent(code), **settings)


def between(lab, first, others, on_h0, on_h4, host={}, **settings):
    host = {"ipv6": True, **stacks(first, others), **host}
    output = lab.run(experiment(guest(0, on_h0), guest(4, on_h4, start="1ms"), host=host, **settings),
                     "--local", 2)
    slowlight("verify", output.path)
    return output


@BOTH
@pytest.mark.parametrize("part", ["bindings", "connections", "options", "control", "errors", "raw", "frames"])
def test_loopback_agrees_with_linux(lab, stack, part):
    script = shutil.copy(Path(__file__).with_name("loopback_guest.py"), lab.inputs)
    agrees_with_linux(lab, "/usr/bin/python3", "-I", script, part, host={"stack": stack, "ipv6": True})


@BOTH
def test_names_and_interfaces_have_both_addresses(lab, stack):
    output = lab.run(experiment(
        guest(3, """
            for name in "h6", "localhost":
                print([found[4][0] for found in socket.getaddrinfo(name, 80, type=SOCK_DGRAM)])
            print(socket.gethostbyname("h6"), socket.gethostbyaddr("2001:2::7")[0])"""),
        shell(4, "hostname -I; ip -6 -br address; ip -6 route; ip route get 2001:2:0:1::1"),
        host={"stack": stack, "ipv6": True, "nics": 2}))
    assert output.text(3) == "['2001:2::7', '198.18.0.7']\n['::1', '127.0.0.1']\n198.18.0.7 h6\n"
    shown = " ".join(output.text(4).split())
    assert shown.startswith("198.18.0.5 240.8.0.5 2001:2::5 2001:2:0:1::5 "
                            "lo UNKNOWN ::1/128 eth0 UP 2001:2::5/64 eth1 UP 2001:2:0:1::5/64 ")
    assert "2001:2:0:1::/64 dev eth1" in shown and "dev eth1 proto kernel src 2001:2:0:1::5" in shown
    assert output.summary["packets"]["sent"] == 0


@ALL_PAIRS
def test_datagrams_keep_their_bytes_and_fields_and_are_goodput(lab, first, others):
    sizes = [0, 1, 150, 4152, 4153, 8304, 65000]
    output = between(lab, first, others, """
        for data, control, _, sender in each_read(make(port=9, RECVTCLASS=1, RECVHOPLIMIT=1)):
            print(len(data), data == pattern(len(data)), [each[2][0] for each in control], sender[0])""", f"""
        end = make(TCLASS=0x62, UNICAST_HOPS=20)
        for size in {sizes}:
            end.sendto(pattern(size), ("h0", 9))
            time.sleep(0.001)
        end.sendto(pattern(5), ("::ffff:198.18.0.1", 9))
        print([tried(make(DONTFRAG=1).sendto, bytes(size), ("h1", 9)) for size in (4152, 4153)])""",
                     measure={"goodput": 0})
    assert output.text(0).splitlines() == [*(f"{size} True [15, 98] 2001:2::5" for size in sizes),
                                           "5 True [] ::ffff:198.18.0.5"]
    assert output.text(4) == "[4152, 'EMSGSIZE']\n"
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == sum(sizes) + 5
    assert int(output.table("hosts.csv")[0]["delivered"]) == 4 + 2 + 3 + 16 + 1


@ALL_PAIRS
def test_errors_come_back_and_drops_are_logged(lab, first, others):
    output = between(lab, first, others, "time.sleep(0.1)", """
        for end, port in (make(RECVERR=1), 9), (make(SOCK_RAW, 200, RECVERR=1), 0):
            end.sendto(b"all astray", ("h0", port))
            select.select([end], [], [])
            data, [(_, _, report)], _, peer = end.recvmsg(99, 999, socket.MSG_ERRQUEUE)
            print(data, peer[:2], struct.unpack("IBBBxI", report[:12]),
                  socket.inet_ntop(AF_INET6, report[24:40]))
        print(tried(make(socket.SOCK_STREAM).connect, ("h0", 80)), tried(make().connect, ("2001:db8::1", 9)))
        make(SOCK_RAW, 17).sendto(struct.pack("!4H", 9, 9, 9, 1234) + b"x", ("h0", 0))
        make(UNICAST_HOPS=3).sendto(b"", ("h0", 9))""")
    assert output.text(4).splitlines() == ["b'all astray' ('2001:2::1', 9) (111, 3, 1, 4, 0) 2001:2::1",
                                           "b'all astray' ('2001:2::1', 0) (71, 3, 4, 1, 6) 2001:2::1",
                                           "ECONNREFUSED ENETUNREACH"]
    assert Counter((row["reason"], int(row["bytes"])) for row in output.table("drops.csv.zst")) == Counter([
        ("port_closed", 58), ("port_closed", 50), ("port_closed", 80 if others == "linux" else 84),
        ("bad_packet", 49), ("ttl_expired", 48)])


@BOTH
@pytest.mark.parametrize("size, packets", [(1000, 1), (10000, 3)])
def test_what_a_full_socket_drops_is_logged_and_is_no_goodput(lab, stack, size, packets):
    output = between(lab, stack, stack, """
        end = make(port=9)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 50000)
        time.sleep(0.02)
        print(sum(len(read[0]) for read in each_read(end)))""", f"""
        end = make()
        for _ in range(300):
            end.sendto(bytes({size}), ("2001:2::1", 9))
            time.sleep(1e-6)""", measure={"goodput": 0})
    read = int(output.text(0))
    assert 0 < read == sum(int(row["bytes"]) for row in output.table("goodput.csv"))
    assert Counter(row["reason"] for row in output.table("drops.csv.zst")) == {
        "socket_full": (300 - read // size) * packets}


def test_fragments_that_linux_does_not_send_are_counted(lab):
    output = lab.run(experiment(guest(4, """
        import os
        os.system("tc qdisc replace dev eth0 root tbf rate 1gbit burst 5000 limit 20000")
        for size in 60000, 30000, 9000:
            for kind, protocol, port in (SOCK_DGRAM, 0, 9), (SOCK_RAW, 200, 0):
                tried(make(kind, protocol).sendto, bytes(size), ("h0", port))
        time.sleep(0.01)"""), host={"stack": "linux", "ipv6": True}))
    [unsent] = output.table("unsent.csv")
    assert int(unsent["dropped"]) + int(output.table("hosts.csv")[4]["sent"]) == 2 * (15 + 8 + 3)


@ALL_PAIRS
def test_frames_carry_any_source_and_extension_header(lab, first, others):
    output = between(lab, first, others, """
        tap = socket.socket(socket.AF_PACKET, SOCK_RAW, socket.htons(0x86dd))
        print(json.dumps([read[0].hex() for read in each_read(tap)]))""", """
        tap = socket.socket(socket.AF_PACKET, SOCK_DGRAM)
        frames = []
        for source, protocol, body in [("2001:2::5", 200, b""), ("fe80::1234", 201, pattern(999)),
                                       ("2001:2::5", 60, bytes([59, 0, 1, 4, 0, 0, 0, 0]))]:
            addresses = [socket.inet_pton(AF_INET6, each) for each in (source, "2001:2::1")]
            header = [struct.pack("!IHBB", 0x620fedcb, len(body), protocol, hops) for hops in (30, 25)]
            tap.sendto(b"".join([header[0], *addresses, body]), ("eth0", 0x86dd, 0, 0, bytes(6)))
            time.sleep(0.001)
            frames.append(b"".join([header[1], *addresses, body]).hex())
        print(json.dumps(frames))""")
    frames = json.loads(output.text(0))
    assert [frame[28:] for frame in frames] == json.loads(output.text(4))
    assert frames[0][:28] == "0200c6120001" "0200c6120005" "86dd"


def test_a_neighbour_solicitation_is_answered_on_the_spot(lab):
    output = lab.run(experiment(guest(4, """
        tap = socket.socket(socket.AF_PACKET, SOCK_DGRAM, socket.htons(0x86dd))
        for target in "2001:2::1", "2001:2::5", "2001:2::99":
            own, group, target = (socket.inet_pton(AF_INET6, each)
                                  for each in ("2001:2::5", "ff02::1:ff00:1", target))
            packet = struct.pack("!IHBB16s16sB7x16s", 6 << 28, 24, 58, 255, own, group, 135, target)
            tap.sendto(packet, ("eth0", 0x86dd))
        [(reply, *_)] = each_read(tap)
        print(reply[40], socket.inet_ntop(AF_INET6, reply[48:64]), reply[66:].hex(), reply[24:40] == own,
              (sum(struct.unpack("!32H", reply[8:])) + 32 + 58) % 0xffff)"""), host={"ipv6": True}))
    assert output.text(4) == "136 2001:2::1 0200c6120001 True 0\n" and output.summary["packets"]["sent"] == 0


@BOTH
def test_a_packet_leaves_by_the_nic_that_has_its_source(lab, stack):
    output = between(lab, stack, stack, """
        for _, [(_, _, info)], _, sender in each_read(make(port=9, RECVPKTINFO=1)):
            print(sender[0], socket.inet_ntop(AF_INET6, info[:16]))""", """
        for own, peer in [("::", "2001:2:0:1::1"), ("2001:2:0:1::5", "2001:2::1"),
                          ("2001:2:0:1::5", "2001:2:0:1::1")]:
            end = make()
            end.bind((own, 0))
            end.sendto(bytes(100), (peer, 9))
            time.sleep(0.001)
        print([open(f"/sys/class/net/eth{nic}/statistics/tx_packets").read() for nic in (0, 1)])""",
                     host={"nics": 2})
    assert output.text(0).split() == ["2001:2:0:1::5", "2001:2:0:1::1", "2001:2:0:1::5", "2001:2::1",
                                      "2001:2:0:1::5", "2001:2:0:1::1"]
    assert output.text(4) == "['0\\n', '3\\n']\n"


@pytest.mark.parametrize("ipv6", [False, True])
@BOTH
def test_an_ipv4_address_is_never_taken_for_an_ipv6_one(lab, stack, ipv6):
    output = lab.run(experiment(guest(4, """
        end, tap = socket.socket(type=SOCK_DGRAM), socket.socket(socket.AF_PACKET, SOCK_DGRAM)
        print(tried(end.sendto, b"", ("240.128.0.1", 9)), tried(end.bind, ("240.128.0.5", 9)))
        for version, to in (0x45, "240.128.0.1"), (0x5a, "198.18.0.1"):
            header = struct.pack("!BxH4xBB6x4s", version, 60, 9, 200, socket.inet_aton(to))
            tried(tap.sendto, header + bytes(40), ("eth0", 0x800, 0, 0, bytes(6)))"""),
                                host={"stack": stack, "ipv6": ipv6}))
    assert output.text(4) == "ENETUNREACH EADDRNOTAVAIL\n" and output.summary["packets"]["sent"] == 0


@pytest.mark.parametrize("settings, words", [
    ({"topology": fat_tree(mtu=1279)}, "an MTU of at least 1280"),
    ({"switch": {"trim": {"size": "47B"}}}, "switch.trim.size of at least 48B"),
    ({"measure": {"pcap": {"hosts": 0, "snap": "39B"}}}, "measure.pcap.snap of at least 40B"),
    ({"host": {"overrides": [{"hosts": 0, "ipv6": True}]}}, "cannot differ between hosts"),
    ({"host": {"stack": "linux", "linux": {"sysctl": {"net.ipv4.tcp_plb_enabled": 1}}}}, "Set host.ipv6")])
def test_settings_that_cannot_work_are_refused(lab, settings, words):
    output = lab.run(experiment(shell(0, "true"), **{"host": {"ipv6": True}, **settings}), status=2)
    assert words in output.process.stderr


@pytest.mark.parametrize("protocol, option", [(132, None), (262, None), (6, "DSTOPTS"), (6, "HOPOPTS")])
def test_sctp_mptcp_and_tcp_behind_an_extension_header_are_exact_goodput(lab, protocol, option):
    output = between(lab, "linux", "linux", f"""
        door = make(socket.SOCK_STREAM, {protocol}, port=9)
        door.listen()
        print(len(door.accept()[0].makefile("rb").read()))""", f"""
        padding = bytes([0, 0, 1, 4, 0, 0, 0, 0])
        with make(socket.SOCK_STREAM, {protocol}, **{{{option!r}: padding}} if {option!r} else {{}}) as end:
            end.connect(("h0", 9))
            for _ in range(50):
                end.sendall(bytes(20000))
        time.sleep(0.1)""", host={"linux": {"modules": ["sctp"]}}, measure={"goodput": 0})
    assert int(output.text(0)) == sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 10**6
    assert not output.table("drops.csv.zst")
