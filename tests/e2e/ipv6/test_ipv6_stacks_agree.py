"""What the model's stack does with fragments, dead paths and sockets of both families, Linux's does too."""
import random
from collections import Counter

import pytest

from harness import experiment, fat_tree
from linux_hosts import python

BOTH = pytest.mark.parametrize("stack", ["model", "linux"])

# Each of PIECES is a datagram's id and the number of one of its four fragments.
FRAGMENTS = """
    import socket, struct, time
    six, pieces = %r
    end = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    time.sleep(0.001)
    for id, place in pieces:
        body = id.to_bytes(4, "big") * 62
        ends = (b"".join(socket.inet_pton(socket.AF_INET6, f"2001:2::{host}") for host in (1, 2))
                if six else bytes([198, 18, 0, 1, 198, 18, 0, 2]))
        summed = ends + struct.pack("!6H", 17, 256, 1, 9, 256, 0) + body
        whole = struct.pack("!4H", 1, 9, 256, -int.from_bytes(summed, "big") %% 0xffff or 0xffff) + body
        more = place != 3
        head = (struct.pack("!IHBB32sBBHI", 6 << 28, 72, 44, 64, ends, 17, 0, 64 * place | more, id) if six
                else struct.pack("!BBHHHBBH8s", 0x45, 0, 84, id, 8 * place | more << 13, 64, 17, 0, ends))
        end.sendto(head + whole[64 * place:][:64], ("eth0", 0x86dd if six else 0x800))
        time.sleep(1e-5)"""
READER = """
    import socket, time
    end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    end.bind(("::", 9))
    end.settimeout(%d)
    try:
        while data := end.recv(9999):
            print(len(data), *{data[at:at + 4].hex() for at in range(0, len(data), 4)})
    except TimeoutError:
        pass"""


def to_reader(lab, stack, sender, for_s=70):
    return lab.run(experiment(python(0, sender), python(1, READER % for_s), topology=fat_tree(1, 1, 2),
                              stop="100s", host={"ipv6": True, "overrides": [{"hosts": 1, "stack": stack}]}))


@pytest.mark.parametrize("seed", range(4))
def test_drawn_fragments_that_are_lost_and_repeated_fare_alike_on_both_stacks(lab, seed):
    draw, six, pieces = random.Random(seed), seed % 2 == 0, []
    for first in range(1, 40, 3):  # in IPv6, these ids differ only in their upper halves
        some = [((first + id) << 16 * six, place) for id in range(3) for place in range(4)
                for _ in range(draw.choice([0, 1, 1, 1, 1, 1, 2, 2]))]
        pieces += sorted(some, key=lambda piece: piece[1] + 2 * draw.random())
    model, linux = (to_reader(lab, stack, FRAGMENTS % ((six, pieces),)) for stack in ("model", "linux"))
    assert model.text(1) == linux.text(1) and 10 < len(model.text(1).splitlines()) < 39

    def drops(output):
        return sorted((row["seq"], row["reason"], int(row["time_ns"]) // 30_000_000_000)
                      for row in output.table("drops.csv.zst") if row["src"] == "0")
    assert drops(model) == drops(linux)
    assert {period for *_, period in drops(model)} == {0, 1 + six}


def test_a_lone_fragment_does_not_keep_a_finished_run_going(lab):
    assert to_reader(lab, "model", FRAGMENTS % ((True, [(1, 0)]),), for_s=1).virtual_ns < 2e9


def test_the_models_fragment_ids_do_not_recur(lab):
    sender = python(0, """
        import socket
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        end.connect(("h1", 9))
        for _ in range(66000):
            end.send(bytes(1300))""", start="1ms")
    counter = python(1, """
        import socket
        end = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x86dd))
        door = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        door.bind(("::", 9))
        print(len({end.recv(48)[44:] for _ in range(132000)}))""")
    output = lab.run(experiment(sender, counter, topology=fat_tree(1, 1, 2, mtu=1280), host={"ipv6": True}))
    assert output.text(1) == "66000\n"


@BOTH
def test_acknowledgements_leave_a_dead_path(lab, stack):
    server = python(4, """
        import socket, time
        door = socket.create_server(("", 9), family=socket.AF_INET6, backlog=99)
        ends = [door.accept() for _ in range(24)]
        time.sleep(30)""")
    client = python(0, """
        import fcntl, socket, termios, time
        ends = [socket.create_connection(("h4", 9)) for _ in range(24)]
        time.sleep(0.1)
        for end in ends:
            end.send(bytes(9000))
        time.sleep(25)
        print(sum(any(fcntl.ioctl(end, termios.TIOCOUTQ, bytes(4))) for end in ends))""", start="1ms")
    output = lab.run(experiment(server, client, stop="40s", host={"stack": stack, "ipv6": True},
                                faults=[{"link": "agg1.0>core0", "loss": 1, "at": "50ms"}]))
    assert output.summary["packets"]["dropped"] > 0 and output.text(0) == "0\n"


@BOTH
@pytest.mark.parametrize("addresses", [("", ""), ("127.0.0.1", "::ffff:127.0.0.1")], ids=["any", "mapped"])
def test_a_socket_of_ipv4_comes_before_one_of_both_families(lab, stack, addresses):
    output = lab.run(experiment(python(0, f"""
        import itertools, select, socket
        families = socket.AF_INET, socket.AF_INET6
        for port, (kind, option, order) in enumerate(itertools.product(
                [socket.SOCK_DGRAM, socket.SOCK_STREAM], [socket.SO_REUSEADDR, socket.SO_REUSEPORT],
                [families, families[::-1]]), 1000):
            if (kind, option) == (socket.SOCK_STREAM, socket.SO_REUSEADDR):
                continue
            doors = [socket.socket(family, kind) for family in order]
            for door in doors:
                door.setsockopt(socket.SOL_SOCKET, option, 1)
                door.bind(({addresses}[families.index(door.family)], port))
                if kind == socket.SOCK_STREAM:
                    door.listen(99)
            for end in (ends := [socket.socket(socket.AF_INET, kind) for _ in range(12)]):
                end.connect(("127.0.0.1", port))
                end.send(b"x")
            print(*(door.family.name for door in select.select(doors, [], [])[0]))"""),
                                host={"stack": stack, "ipv6": True}))
    assert Counter(output.text(0).splitlines()) == {"AF_INET": 6}


@BOTH
def test_turning_ecn_off_in_both_families_keeps_the_programs_priority(lab, stack):
    output = lab.run(experiment(python(0, """
        import socket
        end = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        options = (socket.SOL_IP, socket.IP_TOS), (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)
        for tos in 2, 0:
            for option in options:
                end.setsockopt(*option, tos)
        print(*(end.getsockopt(*option) >> 5 for option in options))""", priority=5),
                                host={"stack": stack, "ipv6": True}))
    assert output.text(0) == "5 5\n"


# Each port has three sockets. Prints whom the flows went to, by what those of one group have in common.
SHARERS = """
    import itertools, select, socket as s
    kinds = itertools.product([s.AF_INET, s.AF_INET6], [b"", b"lo"])
    trios = itertools.product(kinds, repeat=3)
    ways = [(s.SOCK_STREAM, "::ffff:0.0.0.0", how) for how in ("plain", "listens backwards")] + [
        (s.SOCK_DGRAM, "::ffff:127.0.0.1", how) for how in ("plain", "first connects", "last has no share")]
    for port, (trio, (kind, address, how)) in enumerate(itertools.product(trios, ways), 1000):
        doors = [s.socket(family, kind) for family, _ in trio]
        for door, (family, device) in zip(doors, trio):
            door.setsockopt(s.SOL_SOCKET, s.SO_REUSEADDR, 1)
            door.setsockopt(s.SOL_SOCKET, s.SO_REUSEPORT, how != "last has no share" or door != doors[2])
            door.setsockopt(s.SOL_SOCKET, s.SO_BINDTODEVICE, device)
            door.bind((address[7 * (family == s.AF_INET):], port))
        if how == "first connects":
            doors[0].connect((address[7 * (trio[0][0] == s.AF_INET):], 9))
        for door in doors[::1 if how == "plain" else -1] if kind == s.SOCK_STREAM else []:
            door.listen(9)
        for end in (ends := [s.socket(s.AF_INET, kind) for _ in range(4)]):
            end.connect(("127.0.0.1", port))
            end.send(b"x")
        print(trio, kind, how, {trio[doors.index(door)] for door in select.select(doors, [], [])[0]})
        for end in doors + ends:
            end.close()"""


def test_sockets_that_share_a_port_get_the_same_flows_on_both_stacks(lab):
    model, linux = (lab.run(experiment(python(0, SHARERS), host={"stack": stack, "ipv6": True})).text(0)
                    for stack in ("model", "linux"))
    assert model.splitlines() == linux.splitlines() and model.count("\n") == 320
