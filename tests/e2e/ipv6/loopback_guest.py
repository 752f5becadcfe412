"""Prints what IPv6 sockets do on loopback. Its argument names the part, and Linux must print the same."""
import errno
import select
import socket
import struct
import sys
from socket import AF_INET, AF_INET6, IPPROTO_IPV6, SOCK_DGRAM, SOCK_RAW, SOCK_STREAM

# Linux's numbers that Python lacks.
FLOWINFO, MTU_DISCOVER, RECVERR, MULTICAST_ALL, LEASE, FLOWINFO_SEND, HDRINCL = 11, 23, 25, 29, 32, 33, 36
AUTOFLOWLABEL, ORIGDSTADDR, IP_PKTINFO, UDP_SEGMENT = 70, 74, 8, 103
PORT = 9000
MAPPED = "::ffff:127.0.0.1"


def tried(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def make(kind=SOCK_DGRAM, *options, family=AF_INET6, protocol=0, at=None):
    made = socket.socket(family, kind, protocol)
    for name, value in options:
        made.setsockopt(IPPROTO_IPV6, name, value)
    if at is not None:
        made.bind((at, PORT))
    return made


def waiting(end):
    return bool(select.select([end], [], [], 0.01)[0])


def number(name, value):
    return IPPROTO_IPV6, name, struct.pack("i", value)


BINDERS = [(AF_INET, "0.0.0.0", 0), (AF_INET, "127.0.0.1", 0), (AF_INET6, "::", 0), (AF_INET6, "::", 1),
           (AF_INET6, "::1", 0), (AF_INET6, MAPPED, 0), (AF_INET6, "::ffff:0.0.0.0", 0)]


def binder(kind, family, address, is_only):
    return make(kind, *[(socket.IPV6_V6ONLY, 1)] * is_only, family=family, at=address)


def bindings():
    for kind in SOCK_DGRAM, SOCK_STREAM:
        for first in BINDERS:
            with binder(kind, *first) as held:
                print(first, [tried(lambda: binder(kind, *second).close()) for second in BINDERS])
                if kind == SOCK_STREAM:
                    held.listen()
                for family, address in (AF_INET, "127.0.0.1"), (AF_INET6, "::1"):
                    with make(kind, family=family) as peer:
                        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                        print(tried(peer.connect, (address, PORT)), kind == SOCK_DGRAM and peer.send(b"x"))
                        if waiting(held):
                            print((held.accept() if kind == SOCK_STREAM else held.recvfrom(9))[1][0])
        for address in "2001:db8::1", MAPPED, "::1":
            with make(kind, (socket.IPV6_V6ONLY, address == MAPPED)) as end:
                print(tried(end.bind, (address, 0)), end.getsockopt(IPPROTO_IPV6, socket.IPV6_V6ONLY))


def connections():
    with make(SOCK_STREAM, at="::") as door:
        door.listen()
        for kind in SOCK_DGRAM, SOCK_STREAM:
            for own, is_only in (None, 0), (None, 1), ("::1", 0), (MAPPED, 0):
                for peer in "::1", "::", MAPPED, "2001:db8::1":
                    with make(kind, (socket.IPV6_V6ONLY, is_only)) as end:
                        if own:
                            end.bind((own, 0))
                        has_failed = bool(tried(end.connect, (peer, PORT)))
                        print(kind, own, is_only, peer,
                              has_failed or (end.getsockname()[0], end.getpeername()[0]))
    print(tried(make(SOCK_STREAM).connect, ("::1", PORT)), tried(make().connect, ("2001:db8::1", PORT)))


def options():
    names = [socket.IPV6_TCLASS, socket.IPV6_UNICAST_HOPS, socket.IPV6_MULTICAST_HOPS, MTU_DISCOVER,
             socket.IPV6_RECVPKTINFO, socket.IPV6_RECVHOPLIMIT, socket.IPV6_RECVTCLASS, socket.IPV6_DONTFRAG,
             RECVERR, FLOWINFO, FLOWINFO_SEND, AUTOFLOWLABEL, ORIGDSTADDR, MULTICAST_ALL, socket.IPV6_V6ONLY]
    for name in names:
        with make() as end:
            print(name, end.getsockopt(IPPROTO_IPV6, name),
                  [(tried(end.setsockopt, IPPROTO_IPV6, name, value), end.getsockopt(IPPROTO_IPV6, name))
                   for value in (0, 1, 5, 255, 256, -1, -2)], end.getsockopt(socket.SOL_IP, socket.IP_TOS))
    print(make(SOCK_STREAM, (socket.IPV6_TCLASS, 0x63)).getsockopt(IPPROTO_IPV6, socket.IPV6_TCLASS))


def control():
    wishes = socket.IPV6_RECVPKTINFO, socket.IPV6_RECVHOPLIMIT, socket.IPV6_RECVTCLASS, FLOWINFO, ORIGDSTADDR
    with make(SOCK_DGRAM, *[(name, 1) for name in wishes], at="::") as far:
        far.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
        near = make(SOCK_DGRAM, (AUTOFLOWLABEL, 0), (socket.IPV6_TCLASS, 0x42), (socket.IPV6_UNICAST_HOPS, 9),
                    (FLOWINFO_SEND, 1))
        near.setsockopt(socket.SOL_IP, socket.IP_TOS, 0x20)
        source = [(IPPROTO_IPV6, socket.IPV6_PKTINFO, socket.inet_pton(AF_INET6, address) + bytes(4))
                  for address in ("::1", "::", "2001:db8::1")]
        for messages in [[], [number(socket.IPV6_TCLASS, 0x81)], [number(socket.IPV6_HOPLIMIT, 0)],
                         [number(socket.IPV6_HOPLIMIT, 256)], [number(socket.IPV6_DONTFRAG, 2)],
                         [(IPPROTO_IPV6, FLOWINFO, struct.pack("!I", 0x12345))],
                         [(socket.SOL_IP, socket.IP_TOS, b"\x60")], *[[each] for each in source]]:
            print(tried(near.sendmsg, [b"x"], messages, 0, ("::1", PORT)),
                  waiting(far) and far.recvmsg(9, 999)[1])
        for peer in ("::1", PORT, 0xabcde), (MAPPED, PORT):
            near.sendmsg([b"xyz"], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", 2))], 0, peer)
            while waiting(far):
                data, messages, _, sender = far.recvmsg(9, 999)
                print(data, [each for each in messages if each[1] != ORIGDSTADDR], sender[0], sender[2:])


def errors():
    for wants_report in 0, 1:
        with make(SOCK_DGRAM, (RECVERR, wants_report), (socket.IPV6_RECVHOPLIMIT, 1)) as end:
            end.connect(("::1", PORT))
            end.send(b"astray")
            print(waiting(end), tried(end.recv, 9), tried(end.recvmsg, 99, 999, socket.MSG_ERRQUEUE))
    with make(SOCK_RAW, (RECVERR, 1), protocol=200) as end:
        print(tried(end.sendto, b"x", ("::1", 9)), tried(end.sendto, b"x", (MAPPED, 0)))


def raw():
    echo = struct.pack("!BBHHH", 128, 0, 0, 7, 1) + b"hello"
    with make(SOCK_RAW, protocol=58) as end, make(SOCK_RAW, family=AF_INET, protocol=58) as old:
        print(end.getsockopt(IPPROTO_IPV6, socket.IPV6_CHECKSUM),
              tried(end.setsockopt, IPPROTO_IPV6, socket.IPV6_CHECKSUM, 2))
        for blocked in 0, 1 << 128:
            end.setsockopt(socket.IPPROTO_ICMPV6, 1, blocked.to_bytes(32, "little"))
            end.sendto(echo, ("::1", 0))
            while waiting(end):
                print(end.recvfrom(99))
        print(waiting(old))
    with (make(SOCK_RAW, protocol=200) as plain,
          make(SOCK_RAW, (socket.IPV6_CHECKSUM, 4), protocol=200) as summed):
        print(tried(plain.setsockopt, IPPROTO_IPV6, socket.IPV6_CHECKSUM, 3),
              tried(summed.sendto, b"abc", ("::1", 0)))
        for sender in plain, summed:
            sender.sendto(b"abcdefg", ("::1", 0))
            print([waiting(end) and tried(end.recv, 99, socket.MSG_DONTWAIT) for end in (plain, summed)])
        header = struct.pack("!IHBB", 6 << 28, 3, 200, 5) + socket.inet_pton(AF_INET6, "2001:db8::9")
        whole = make(SOCK_RAW, (HDRINCL, 1), protocol=200)
        whole.sendto(header + socket.inet_pton(AF_INET6, "::1") + b"own", ("::1", 0))
        print(plain.recvfrom(99))


def frames():
    with socket.socket(socket.AF_PACKET, SOCK_RAW, socket.htons(0x86dd)) as tap, make(at="::1") as end:
        tap.bind(("lo", 0))
        end.setsockopt(IPPROTO_IPV6, AUTOFLOWLABEL, 0)
        end.sendto(b"seen", ("::1", PORT))
        frame, sender = tap.recvfrom(99)
        print(frame[:60], frame[62:], sender, end.recv(9))
        print([line.split()[:1] + line.split()[2:] for line in open("/proc/net/if_inet6") if "lo" in line])
        print([line.split()[1:4] for line in open("/proc/net/udp6")][1:])


globals()[sys.argv[1]]()
