"""Sockets of hosts with several NICs: routes, and the timed path inside a host."""
import pytest

from harness import experiment, fat_tree
from linux_hosts import python, shell


def two_nics(*programs, wiring="rack", **host):
    topology = fat_tree(1, 1, 2)
    topology["fat_tree"]["wiring"] = wiring
    return experiment(*programs, topology=topology, host={"nics": 2, **host})


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_route_query_heeds_its_source_and_its_device(lab, stack):
    def answers(wiring, *queries):
        script = "; ".join(f"ip -o route get {query} || echo none" for query in queries)
        lines = lab.run(two_nics(shell(0, script), wiring=wiring, stack=stack)).text(0).splitlines()
        return [line.split(" table")[0].split(" uid")[0].split(" \\")[0] for line in lines]

    assert answers("rack", "198.18.0.2 from 240.8.0.1", "198.18.0.2 oif eth1", "240.8.0.2",
                   "198.18.0.2 from 198.18.0.9") == [
        "198.18.0.2 from 240.8.0.1 dev eth1", "198.18.0.2 dev eth1 src 240.8.0.1",
        "240.8.0.2 dev eth1 src 240.8.0.1", "none"]
    assert answers("planes", "198.18.0.2 from 240.8.0.1") == ["none"]


def test_pacing_and_transmit_stamps_hold_inside_a_host(lab):
    output = lab.run(two_nics(python(0, """
        import socket, struct, time
        PACING, STAMPING, SENT_IN_SOFTWARE = 47, 37, 2 | 16
        sender, receiver = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        sender.bind(("198.18.0.1", 0))
        receiver.bind(("240.8.0.1", 7))
        sender.setsockopt(socket.SOL_SOCKET, PACING, 1_000_000)
        sender.setsockopt(socket.SOL_SOCKET, STAMPING, SENT_IN_SOFTWARE)
        start = time.time_ns()
        for _ in range(4):
            sender.sendto(bytes(972), ("240.8.0.1", 7))
        for _ in range(4):
            receiver.recv(972)
            stamp = sender.recvmsg(0, 256, socket.MSG_ERRQUEUE)[1][0][2]
            seconds, ns = struct.unpack_from("qq", stamp)
            print(round((time.time_ns() - start) / 1e6), round((seconds * 10**9 + ns - start) / 1e6))""")))
    assert output.text(0) == "0 0\n1 1\n2 2\n3 3\n"


def test_an_echo_inside_a_host_takes_the_internal_rate_both_ways(lab):
    output = lab.run(two_nics(python(0, """
        import socket, time
        ping = socket.socket(type=socket.SOCK_DGRAM, proto=socket.IPPROTO_ICMP)
        ping.bind(("198.18.0.1", 0))
        start = time.time_ns()
        ping.sendto(bytes([8]) + bytes(49_999), ("240.8.0.1", 0))
        ping.recv(50_000)
        print(time.time_ns() - start)"""), internal_rate="1Gbps"))
    assert int(output.text(0)) == pytest.approx(800_000, rel=0.01)


def test_linuxs_sctp_joins_the_first_nic_and_another(lab):
    server = python(1, """
        import socket
        listener = socket.socket(proto=socket.IPPROTO_SCTP)
        listener.bind(("", 7))
        listener.listen()
        listener.accept()[0].send(b"hello")""")
    client = python(0, """
        import socket, time
        time.sleep(0.01)
        client = socket.socket(proto=socket.IPPROTO_SCTP)
        client.settimeout(1)
        client.bind(("198.18.0.1", 0))
        client.connect(("240.8.0.2", 7))
        print(client.recv(5).decode())""")
    assert lab.run(two_nics(server, client, stack="linux", linux={"modules": ["sctp"]})).text(0) == "hello\n"


def test_linuxs_sctp_keeps_to_the_plane_of_its_address(lab):
    server = python(1, """
        import socket, time
        listener = socket.socket(proto=socket.IPPROTO_SCTP)
        listener.bind(("", 7))
        listener.listen()
        time.sleep(0.1)""")
    client = python(0, """
        import socket, time
        time.sleep(0.01)
        def sent():
            return {nic: open(f"/sys/class/net/{nic}/statistics/tx_packets").read()
                    for nic in ("eth0", "eth1")}
        for own in "198.18.0.1", "240.8.0.1", "":
            for peer in "198.18.0.2", "240.8.0.2":
                before = sent()
                with socket.socket(proto=socket.IPPROTO_SCTP) as client:
                    client.settimeout(0.005)
                    client.bind((own, 0))
                    error = client.connect_ex((peer, 7))
                time.sleep(0.001)
                print("no" if error else "yes",
                      *(nic for nic in before if own and sent()[nic] != before[nic]))""")
    output = lab.run(two_nics(server, client, wiring="planes", stack="linux", linux={"modules": ["sctp"]}))
    assert output.text(0).splitlines() == ["yes eth0", "no", "no", "yes eth1", "yes", "yes"]


@pytest.mark.parametrize("udp_port", [0, 9899])
def test_linuxs_sctp_on_a_lone_nic_keeps_its_mtu_and_uses_no_other(lab, udp_port):
    server = python(1, """
        import socket, time
        listener = socket.socket(proto=socket.IPPROTO_SCTP)
        listener.bind(("", 7))
        listener.listen()
        time.sleep(0.1)""")
    client = python(0, """
        import socket, struct, time
        SCTP_MAXSEG = 13
        time.sleep(0.01)
        for peer in "198.18.0.2", "240.16.0.2":
            client = socket.socket(proto=socket.IPPROTO_SCTP)
            client.settimeout(0.005)
            client.bind(("240.16.0.1", 0))
            print("no" if client.connect_ex((peer, 7)) else "yes")
        print(struct.unpack("ii", client.getsockopt(socket.IPPROTO_SCTP, SCTP_MAXSEG, 8))[1])
        for nic in "eth0", "eth1":
            print(open(f"/sys/class/net/{nic}/statistics/tx_packets").read())""")
    graph = {"hosts": 2, "switches": ["a", "b"],
             "links": [{"between": ["0-1", "a"], "count": 2}, ["0-1", "b"]]}
    linux = {"modules": ["sctp"], "sysctl": {"net.sctp.udp_port": udp_port, "net.sctp.encap_port": udp_port}}
    output = lab.run(experiment(server, client, topology={"graph": graph, "mtu": 4200},
                                host={"stack": "linux", "linux": linux}))
    assert output.text(0).split() == ["no", "yes", "4144" if udp_port else "4152", "0", "0"]
