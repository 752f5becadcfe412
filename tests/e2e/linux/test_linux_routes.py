"""The routes of a Linux host with several NICs, and what its accepted sockets inherit."""
import pytest

from harness import experiment, fat_tree
from linux_hosts import linux, python

DOOR = python(1, """
    import socket, time
    door = socket.create_server(("::", 9), family=socket.AF_INET6, dualstack_ipv6=True)
    time.sleep(4)""")


def on_two_nics(lab, code, **host):
    return lab.run(experiment(python(0, code, start="1ms"), DOOR, topology=fat_tree(1, 1, 2),
                              host={"stack": "linux", "nics": 2, "ipv6": True, **host})).text(0)


@pytest.mark.parametrize("command, peer, window", [
    ("ip route change 198.18.0.0/15 dev eth0 initcwnd 50", "198.18.0.2", 50),
    ("ip route change 240.8.0.0/13 dev eth1 initcwnd 50", "240.8.0.2", 50),
    ("ip -6 route change 2001:2::/64 dev eth0 metric 256 initcwnd 50", "2001:2::2", 50),
    ("ip link set eth0 down && ip link set eth0 up && sleep 2", "198.18.0.2", 10)])
def test_the_main_table_holds_within_a_nics_own_subnet(lab, command, peer, window):
    assert on_two_nics(lab, f"""
        import socket, struct, subprocess
        subprocess.run({command!r}, shell=True, check=True)
        info = socket.create_connection(({peer!r}, 9)).getsockopt(socket.SOL_TCP, socket.TCP_INFO, 84)
        print(*struct.unpack_from("I", info, 80))""") == f"{window}\n"


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_ipv6_leaves_by_the_device_that_a_socket_names(lab, stack):
    assert on_two_nics(lab, """
        import socket, struct, time
        bound, loose = (socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) for _ in range(2))
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth1")
        bound.sendto(b"x", ("2001:2::2", 9))
        way = socket.inet_pton(socket.AF_INET6, "2001:2::1") + struct.pack("I", socket.if_nametoindex("eth1"))
        loose.sendmsg([b"x"], [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, way)], 0, ("2001:2::2", 9))
        time.sleep(0.001)
        print([int(open(f"/sys/class/net/eth{nic}/statistics/tx_packets").read()) for nic in (0, 1)])""",
                       stack=stack) == "[0, 2]\n"


def test_an_accepted_sctp_socket_has_its_programs_priority(lab):
    server = python(0, """
        import socket, time
        door = socket.socket(proto=socket.IPPROTO_SCTP)
        door.bind(("", 9)), door.listen()
        end = door.accept()[0]
        for _ in range(100):
            end.send(bytes(4000))
        time.sleep(0.001)""", priority=5)
    client = python(1, """
        import socket
        end = socket.socket(proto=socket.IPPROTO_SCTP)
        end.connect(("h0", 9))
        for _ in range(100):
            end.recv(4000)""", start="1ms", priority=5)
    counters = lab.run(experiment(server, client, host=linux(modules=["sctp"]))).summary["counters"]
    assert counters["peak_queue_bytes_0"] < 1000 < counters["peak_queue_bytes_5"]
