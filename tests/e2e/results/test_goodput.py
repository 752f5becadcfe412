"""Goodput is what programs could read, and the carried load is what flows brought."""
from collections import Counter

import pytest

from harness import experiment, fat_tree, program, slowlight
from linux_hosts import linux, on_linux, python
from report_data import data_of_report

# Linux's own, which a fast link would raise. The SCTP tests' sizes and times are chosen for this window.
STOCK_BUFFERS = {f"net.core.{side}mem_{limit}": 212992 for side in "rw" for limit in ("default", "max")}

RECEIVER = """
    import socket
    door = socket.socket(proto=socket.IPPROTO_SCTP)
    door.bind(("", 80))
    door.listen()
    for _ in range(3):
        print(len(door.accept()[0].makefile("rb").read()))"""
SENDER = """
    import socket, time
    for size, count in (1, 3000), (101, 2000), (30000, 20):
        with socket.socket(proto=socket.IPPROTO_SCTP) as end:
            end.connect(("h0", 80))
            for _ in range(count):
                end.sendall(bytes(size))
    time.sleep(200)"""


@pytest.mark.parametrize("faults", [[], [{"link": "h0<>tor0", "loss": "5%"}]])
def test_each_sctp_association_has_the_bytes_that_were_read(lab, faults):
    output = lab.run(on_linux(python(0, RECEIVER), python(1, SENDER, start="1ms"), stop="500s", faults=faults,
                              topology=fat_tree(1, 1, 2, mtu=1500),
                              host=linux(STOCK_BUFFERS, modules=["sctp"]),
                              measure={"goodput": "all", "interval": "1s"}))
    slowlight("verify", output.path)
    assert {row["reason"] for row in output.table("drops.csv.zst")} == ({"link_loss"} if faults else set())
    counted = Counter()
    for row in output.table("goodput.csv"):
        counted[row["dst"], row["dst_port"], row["src_port"]] += int(row["bytes"])
    assert {key[:2] for key in counted} == {("0", "80")}
    assert sorted(counted.values()) == sorted(map(int, output.text(0).split())) == [3000, 202_000, 600_000]
    assert len(data_of_report(lab, output.path)["groups"][0]["runs"][0]["goodput"]["flows"]) == 3


def test_an_sctp_packet_that_linux_refuses_is_a_drop(lab):
    code = """
        import socket
        socket.socket(type=socket.SOCK_RAW, proto=132).sendto(bytes(range(40)), ("198.18.0.1", 0))"""
    output = lab.run(on_linux(python(0, "import time; time.sleep(1)"), python(1, code, start="1ms"),
                              host=linux(modules=["sctp"]), topology=fat_tree(1, 1, 2)))
    assert [(row["place"], row["reason"]) for row in output.table("drops.csv.zst")] == [("h0", "discarded")]


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_what_only_a_raw_socket_gets_counts_whole_unless_it_is_a_stream(lab, stack):
    """The program has its own protocol then, whose headers and repeats the stack cannot know."""
    listener = """
        import socket, time
        held = [socket.socket(type=socket.SOCK_RAW, proto=number) for number in (6, 132, 200)]
        time.sleep(1)"""
    sender = """
        import socket, struct
        for number in 6, 132, 200:
            for size in 100, 100, 3000:
                checksum = -(2 * 0xc612 + 8 + 1 + 6 + size + 5 + 6 + 0x5004) % 0xffff
                reset = struct.pack("!HH8xH2xH", 5, 6, 0x5004, checksum).ljust(size, bytes(1))
                socket.socket(type=socket.SOCK_RAW, proto=number).sendto(reset, ("198.18.0.1", 0))"""
    output = lab.run(experiment(python(0, listener), python(7, sender, start="1ms"), measure={"goodput": 0},
                                host={"stack": stack, "rx_delay": "1us"}, topology=fat_tree(mtu=1500)))
    rows = [(row["protocol"], row["src_port"], row["bytes"]) for row in output.table("goodput.csv")]
    assert {row for row in rows if row[0] != "200"} == {("6", "0", ""), ("132", "0", "")}
    assert sum(int(row[2]) for row in rows if row[:2] == ("200", "0")) == 3200


STREAM_READER = """
    import os, select, socket, time
    if {protocol} == 262:
        assert os.system("/sbin/ip mptcp endpoint add 198.18.0.1 port 10 signal") == 0
    door = socket.socket(proto={protocol})
    door.bind(("", 9))
    door.listen()
    peer, total = door.accept()[0], 0
    while select.select([peer], [], [], 5)[0] and (data := peer.recv(50000)):
        total += len(data)
        time.sleep(2e-5)
    print(total)"""
STREAM_WRITER = """
    import os, socket
    if {protocol} == 262:
        assert os.system("/sbin/ip mptcp limits set subflows 4 add_addr_accepted 4") == 0
    end = socket.socket(proto={protocol})
    end.connect(("198.18.0.1", 9))
    while True:
        end.sendall(bytes(50000))"""


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("stack, protocol", [("model", 6), ("linux", 6), ("linux", 262), ("linux", 132)])
def test_what_waits_behind_a_gap_for_good_is_no_goodput(lab, stack, protocol, seed):
    faults = [{"link": "tor0>h0", "loss": "2%", "at": "1.5ms", "until": "1.9ms"},
              {"link": "tor0>h0", "loss": "30%", "at": "1.9ms", "until": "2ms"},
              {"link": "tor0>h0", "down": True, "at": "2ms"}]
    output = lab.run(experiment(
        python(0, STREAM_READER.format(protocol=protocol)),
        python(1, STREAM_WRITER.format(protocol=protocol), start="1ms", expect="any"),
        host=linux(modules=["sctp"]) if stack == "linux" else {}, topology=fat_tree(1, 1, 2, mtu=1500),
        faults=faults, measure={"goodput": 0, "interval": "1us"}, stop="10s", seed=seed))
    slowlight("verify", output.path)
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == int(output.text(0)) > 100_000


@pytest.mark.parametrize("measure", [{}, {"measure": {"goodput": "all"}}])
def test_pings_are_no_load(lab, measure):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n0,1,100000000,0\n")
    output = lab.run(experiment(
        program(1, "transport", "{index}", "{flows}"),
        program(0, "ping", "-q", "-s", 9000, "-l", 20, "-f", "-i", 0, "h1", expect="any"),
        topology=fat_tree(1, 1, 4), traffic={"file": "f.csv"}, stop="1ms", **measure))
    slowlight("verify", output.path)
    assert int(output.table("hosts.csv")[1]["delivered"]) > 100
    assert output.summary["flows"]["carried_load"] == 0


@pytest.mark.parametrize("host", [{}, linux()], ids=["model", "linux"])
@pytest.mark.parametrize("size", [100, 9000])
def test_of_icmp_only_the_replies_to_a_ping_are_goodput(lab, host, size):
    output = lab.run(experiment(
        python(0, "import socket\nsocket.socket(type=socket.SOCK_DGRAM).sendto(bytes(1000), ('h1', 9))"),
        program(0, "ping", "-c", 1, "-s", size, "h1"), program(1, "sleep", "1"),
        topology=fat_tree(1, 1, 2, mtu=1500), host=host, measure={"goodput": "all", "interval": "1s"}))
    slowlight("verify", output.path)
    assert [(row["dst"], int(row["bytes"])) for row in output.table("goodput.csv")] == [("0", size + 8)]


def sctp_end(interleaved):
    return f"""
        import select, socket, struct, time
        end = socket.socket(type=socket.SOCK_SEQPACKET, proto=132)
        if {interleaved}:
            end.setsockopt(132, 18, 2), end.setsockopt(132, 125, struct.pack("II", 0, 1))"""


SCTP_READER = """
        end.bind(("", 9)), end.listen()
        total = 0
        while select.select([end], [], [], 30)[0]:
            total += len(end.recv(70000))
        print(total)"""


def counted_and_read(lab, receiver, sender, interleaved, fault, interval):
    host = linux({**STOCK_BUFFERS, "net.sctp.intl_enable": interleaved}, modules=["sctp"])
    output = lab.run(on_linux(receiver, sender, stop="500s", faults=[fault],
                              topology=fat_tree(1, 1, 2, mtu=1500), host=host,
                              measure={"goodput": 0, "interval": interval}))
    slowlight("verify", output.path)
    return sum(int(row["bytes"]) for row in output.table("goodput.csv")), int(output.text(0))


@pytest.mark.parametrize("size, interleaved, interval", [(20000, 0, "1s"), (2000, 0, "1us"), (5000, 1, "1s")])
def test_an_abandoned_sctp_message_is_no_goodput(lab, size, interleaved, interval):
    """The sender repeats nothing. The short messages at the end flush out the last loss."""
    receiver = python(0, sctp_end(interleaved) + SCTP_READER)
    sender = python(1, sctp_end(interleaved) + f"""
        end.setsockopt(132, 114, struct.pack("iIH2x", 0, 0, 0x20))
        for size in [{size}] * 100 + [1000] * 20:
            end.sendto(bytes(size), ("h0", 9))
        time.sleep(30)""", start="1ms")
    fault = {"link": "tor0>h0", "loss": "3%"}
    counted, read = counted_and_read(lab, receiver, sender, interleaved, fault, interval)
    assert 0 < counted == read < 100 * size + 20000


@pytest.mark.parametrize("interleaved, unordered", [(0, 0), (1, 0), (1, 1)])
def test_what_was_read_of_an_abandoned_sctp_message_is_goodput(lab, interleaved, unordered):
    """The message outgrows the window, so it is read in pieces. Its life ends while the link is down."""
    receiver = python(0, sctp_end(interleaved) + SCTP_READER)
    sender = python(1, sctp_end(interleaved) + f"""
        end.setsockopt(socket.SOL_SOCKET, 32, 1 << 23)  # SO_SNDBUFFORCE
        end.connect(("h0", 9))
        for size, flags in (2000000, 0x10 | {unordered}), (1000, 0):  # 0x10 gives it a life, of 100 ms
            info = struct.pack("HHH2x5Ii", 0, 0, flags, 0, 0, 100, 0, 0, 0)
            end.sendmsg([bytes(size)], [(132, 1, info)], 0, ("h0", 9))
            time.sleep(10)""", start="1ms")
    fault = {"link": "tor0>h0", "down": True, "at": "1.5ms", "until": "2s"}
    counted, read = counted_and_read(lab, receiver, sender, interleaved, fault, "1s")
    assert 200000 < read == counted < 2000000


SCTP_WRITER = """
        end.setsockopt(socket.SOL_SOCKET, 32, 1 << 22)  # SO_SNDBUFFORCE
        end.connect(("h0", 9))
        def send(size, stream, flags, repeats=0):  # flags: 1 is unordered, and 0x20 limits the repeats
            info = struct.pack("HHH2x5Ii", stream, 0, flags, 0, 0, repeats, 0, 0, 0)
            end.sendmsg([bytes(size)], [(132, 1, info)], 0, ("h0", 9))
        {}
        time.sleep(20)
        for _ in range(20):
            send(777, 0, 1)
        time.sleep(30)"""
MANY_STREAMS = """
        end.setsockopt(132, 2, struct.pack("4H", 64, 64, 0, 0))
        end.setsockopt(132, 123, struct.pack("II", 0, 2))  # in turns"""
EARLY_PIECES = """
        end.setsockopt(132, 19, 4000)  # SCTP_PARTIAL_DELIVERY_POINT"""
ROOMY = """
        end.setsockopt(socket.SOL_SOCKET, 33, 1 << 23)  # SO_RCVBUFFORCE"""


@pytest.mark.parametrize("interleaved, setup, sending, fault", [
    (0, EARLY_PIECES, "for _ in range(200): send(60000, 0, 0x21, 1)", {"loss": "3%"}),
    (1, MANY_STREAMS, "for i in range(400): send(2000, i % 30, 0x21 if i else 1)", {"loss": "3%"}),
    (0, ROOMY, "send(5, 0, 0), send(2000000, 0, 0)", {"down": True, "at": "1.3ms"})],
    ids=["a discarded rest", "unlisted parts", "stuck parts"])
def test_chunks_that_never_reach_the_socket_are_no_goodput(lab, interleaved, setup, sending, fault):
    receiver = python(0, sctp_end(interleaved) + setup + SCTP_READER)
    sender = python(1, sctp_end(interleaved) + setup + SCTP_WRITER.format(sending), start="1ms")
    counted, read = counted_and_read(lab, receiver, sender, interleaved, {"link": "tor0>h0", **fault}, "1s")
    assert counted == read > 0
