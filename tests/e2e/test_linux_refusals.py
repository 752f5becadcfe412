"""What a socket refuses after Linux has found it is no goodput."""
import pytest

from harness import fat_tree
from linux_hosts import linux, on_linux, python, shell, stacks, write_module
from test_linux_detours import on_sctp
from test_linux_drops import drops_at_h0, reader


def goodput(output):
    return sum(int(row["bytes"]) for row in output.table("goodput.csv"))


def server(protocol, code):
    return python(0, f"""
        import os, socket, time
        door = socket.socket(proto={protocol})
        door.bind(("", 9))
        door.listen()
        peer = door.accept()[0]
        {code}
        time.sleep(0.1)""")


def client(protocol, code):
    return python(7, f"""
        import socket, struct, time
        end = socket.socket(proto={protocol})
        end.connect(("198.18.0.1", 9))
        time.sleep(0.01)
        {code}
        time.sleep(0.1)""", start="1ms")


def test_only_the_chunks_that_sctp_takes_are_goodput(lab):
    """The sender never repeats one."""
    output = lab.run(on_sctp(server(132, """total = 0
        while data := peer.recv(1 << 20):
            total += len(data)
            time.sleep(1e-5)
        print(total)"""), client(132, """end.setsockopt(132, 114, struct.pack("iIH2x", 0, 0, 0x20))
        for _ in range(5000):
            end.send(bytes(100))
        end.close()""")))
    assert 0 < goodput(output) == int(output.text(0)) < 500_000


@pytest.mark.parametrize("stack, protocol", [("model", 6), ("linux", 6), ("linux", 262)])
def test_data_for_a_closed_connection_is_dropped(lab, stack, protocol):
    output = lab.run(on_linux(server(protocol, "peer.close()"), client(protocol, "end.send(bytes(30000))"),
                              host=stacks(stack, "linux"), measure={"goodput": 0}))
    drops = drops_at_h0(output)  # Linux's listener discards those that come after the reset
    assert goodput(output) == 0 and drops["port_closed"] > 0 and drops.total() == 8


def test_data_for_an_association_that_is_shut_is_dropped(lab):
    output = lab.run(on_sctp(server(132, "peer.shutdown(socket.SHUT_RD)"),
                             client(132, "end.send(bytes(1000))")))
    assert goodput(output) == 0 and drops_at_h0(output)["port_closed"] == 1


def test_what_tcp_drops_from_a_backlog_is_logged(lab):
    """The socket is locked while a congestion control starts, and has no room afterwards."""
    module = write_module(lab, "tardy", """
        #include <linux/delay.h>
        #include <net/tcp.h>
        static void start(struct sock *sk) { mdelay(10); }
        static struct tcp_congestion_ops tardy = {
            .name = "tardy", .owner = THIS_MODULE, .init = start, .ssthresh = tcp_reno_ssthresh,
            .cong_avoid = tcp_reno_cong_avoid, .undo_cwnd = tcp_reno_undo_cwnd};
        static int __init begin(void) { return tcp_register_congestion_control(&tardy); }
        module_init(begin);""")
    receiver = server(6, """time.sleep(0.015)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        peer.setsockopt(6, socket.TCP_CONGESTION, b"tardy")
        print(len(peer.recv(1 << 20)), flush=True)""")
    sender = client(6, """end.setsockopt(6, socket.TCP_NODELAY, 1)
        end.send(bytes(8000))
        time.sleep(0.01)
        for _ in range(5):
            end.send(bytes(2000))
            time.sleep(1e-5)""")
    host = linux({"net.ipv4.tcp_early_retrans": 0}, modules=[module])
    output = lab.run(on_linux(receiver, sender, host=host, measure={"goodput": 0}, stop="50ms"))
    assert goodput(output) == int(output.text(0)) == 8000 and drops_at_h0(output) == {"socket_full": 5}


def test_what_a_shaper_cuts_up_and_drops_counts_once(lab):
    sender = python(7, """
        import socket, time
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        door.setsockopt(socket.SOL_UDP, 103, 1400)  # UDP_SEGMENT
        for _ in range(100):
            door.sendto(bytes(14000), ("198.18.0.1", 9))
            time.sleep(1e-4)""", start="1ms")
    shaper = shell(7, "tc qdisc add dev eth0 root tbf rate 100mbit burst 10k limit 30k")
    output = lab.run(on_linux(reader(), shaper, sender, topology=fat_tree(mtu=1500)))
    assert int(output.text(0)) // 1400 + int(output.table("unsent.csv")[0]["dropped"]) == 1000
