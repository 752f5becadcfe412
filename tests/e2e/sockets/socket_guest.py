"""Runs on a host, for test_sockets.py: calls the function that its arguments name, and prints the result."""
import fcntl
import json
import os
import resource
import select
import socket
import struct
import subprocess
import sys
import time

from ip_guest import failure

PORT = 7300
EPHEMERAL_PORTS = 28232


def udp():
    return socket.socket(type=socket.SOCK_DGRAM)


def send_for_each_edge(peer):
    """After a burst, so that packets wait in the NIC. Gives the times of the edges."""
    sender, poller, times = udp(), select.epoll(), []
    poller.register(sender, select.EPOLLOUT | select.EPOLLET)
    for _ in range(5):
        sender.sendto(bytes(4000), (peer, PORT))
    while poller.poll(0.5):
        times.append(time.monotonic_ns())
        if len(times) <= 25:
            sender.sendto(bytes(4000), (peer, PORT))
    return times


def sniff():
    """The TOS and payload of each datagram and TCP segment with data that arrives."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    seen = []
    with socket.create_server(("", PORT)):
        while select.select([tap], [], [], 1)[0]:
            packet = tap.recv(9000)
            start = 20 + ((packet[32] >> 4) * 4 if packet[9] == socket.IPPROTO_TCP else 8)
            if packet[start:]:
                seen.append([packet[start:].decode(), packet[1]])
    return seen


def send_with_tos(peer, name, *values, control=None):
    sender = udp()
    for value in values:
        sender.setsockopt(socket.SOL_IP, socket.IP_TOS, value)
    items = [] if control is None else [(socket.SOL_IP, socket.IP_TOS, bytes([control]))]
    sender.sendmsg([name.encode()], items, 0, (peer, PORT))


def send_each_way(peer):
    send_with_tos(peer, "plain")
    send_with_tos(peer, "own", 0x20)
    send_with_tos(peer, "zero", 0)
    send_with_tos(peer, "ecn", 2)
    send_with_tos(peer, "ecn off", 2, 0)
    send_with_tos(peer, "own, then ecn", 0x20, 2)
    send_with_tos(peer, "message", control=0x40)
    send_with_tos(peer, "message ecn", control=1)
    socket.create_connection((peer, PORT)).send(b"tcp")
    subprocess.run([sys.executable, "-B", __file__, "send_with_tos", peer, "child"], check=True)
    time.sleep(0.1)


def send_records(peer):
    stream = socket.create_connection((peer, PORT))
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    for text, flags in (b"a", 0), (b"b", socket.MSG_EOR), (b"c", 0), (b"d", 0):
        stream.send(text, flags)
    stream.close()
    time.sleep(0.1)


def send_too_long(peer):
    raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
    raw.sendto(struct.pack("!HHHH", 1, PORT, 100, 0), (peer, 0))
    time.sleep(0.1)


def use_up_ports():
    """Gives how many there were, the error after that, and whether a freed one is found again."""
    sockets = [udp() for _ in range(EPHEMERAL_PORTS)]
    for each in sockets:
        each.bind(("", 0))
    ports = {each.getsockname()[1]: each for each in sockets}
    errors = [failure(udp().bind, ("", 0)), failure(udp().sendto, b"", ("127.0.0.1", PORT))]
    found = []
    for port in min(ports), max(ports):
        ports[port].close()
        ports[port] = udp()
        ports[port].bind(("", 0))
        found.append(ports[port].getsockname()[1])
    return [len(ports), errors, found]


def outlast_time_wait():
    with socket.create_server(("", PORT)) as server, socket.create_connection(("127.0.0.1", PORT)):
        server.accept()[0].close()
    errors = []
    for pause in 59, 2:
        time.sleep(pause)
        errors.append(failure(socket.socket().bind, ("", PORT)))
    return errors


def accept_without_a_descriptor():
    with socket.create_server(("", PORT)) as server, socket.create_connection(("127.0.0.1", PORT)) as client:
        client.send(b"kept")
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (client.fileno() + 1, limits[1]))
        error = failure(server.accept)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        return error, server.accept()[0].recv(9).decode()


def list_filtered():
    servers = [socket.create_server((f"127.0.0.{last}", PORT + last)) for last in range(1, 5)]
    diag = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4)
    at_least = struct.pack("BBHBBH", 2, 8, 12, 0, 0, PORT + 3)
    from_host = struct.pack("BBHBBi4s", 7, 16, 20, socket.AF_INET, 32, -1, socket.inet_aton("127.0.0.2"))
    lists = []
    for code in at_least, from_host:
        body = struct.pack("BBxxI48xHH", socket.AF_INET, socket.IPPROTO_TCP, 0xffff, 4 + len(code), 1) + code
        diag.send(struct.pack("IHHII", 16 + len(body), 20, 0x301, 0, 0) + body)
        reply = diag.recv(4096)
        diag.recv(4096)  # the end
        starts = range(0, len(reply), struct.unpack_from("I", reply)[0])
        lists.append([struct.unpack_from("!H", reply, at + 20)[0] - PORT for at in starts])
    del servers
    return lists


def ask_for_what_is_lacking(peer):
    broadcaster = udp()
    broadcaster.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    frames = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    with socket.create_server(("", PORT)), socket.create_connection(("127.0.0.1", PORT)) as stream:
        return [failure(udp().connect, ("224.0.2.1", PORT)),
                failure(broadcaster.connect, ("255.255.255.255", PORT)),
                failure(udp().sendto, b"", 0x10, (peer, PORT)),
                failure(fcntl.ioctl, udp(), 0x890b, bytes(120)),
                failure(netlink.sendto, bytes(16), (os.getpid() + 1, 0)),
                failure(frames.sendto, b"text", ("lo", 0x800)),
                failure(stream.sendmsg, [b"x"], [(socket.SOL_SOCKET, 37, bytes(4))])]


if __name__ == "__main__":
    if (result := globals()[sys.argv[1]](*sys.argv[2:])) is not None:
        print(json.dumps(result))
