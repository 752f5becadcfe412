"""A program gets exactly the bytes that were sent, at the edges of the shortcuts that deliver them."""
import subprocess
import textwrap

import pytest

from harness import experiment, slowlight
from linux_hosts import python

# Telemetry and packets that end before, at and after a body's head of 192 bytes. Their tails repeat.
DATAGRAMS = r"""
import socket, time
FILL = bytes(range(251)) * 17
def datagram(size, capacity):
    return (b"INT1" + bytes([capacity, 0, 0, 0]) + FILL)[:size]
door = socket.socket(type=socket.SOCK_DGRAM)
door.bind(("", 9))
"""
SENDS = """
door.setsockopt(socket.SOL_IP, socket.IP_TOS, 4)
for pause in 20e-6, 0:
    for capacity in 0, 1, 5, 9, 10, 255:
        for size in 5, 7, 8, 23, 24, 151, 152, 163, 164, 165, 168, 229, 1000, 4172, 4171, 4172:
            door.sendto(datagram(size, capacity), ("h0", 9))
            time.sleep(pause)
"""
CHECKS = """
door.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
door.settimeout(0.01)
try:
    while True:
        data, [(_, _, [tos])], _, _ = door.recvmsg(5000, 100)
        sent, hops = datagram(len(data), data[4]), sum(data[5:6])
        assert data[:5] + data[8 + 16 * hops:] == sent[:5] + sent[8 + 16 * hops:]
        assert tos & 8 or hops == min(5, data[4], max(len(data) - 8, 0) // 16)
        print({4: "whole", 8: "returned", 12: "trimmed"}[tos & 12])
except TimeoutError:
    pass
"""


@pytest.mark.parametrize("size, returns", [(64, True), (192, True), (193, False), (300, True)])
def test_telemetry_and_trimming_change_only_their_own_bytes(lab, size, returns):
    trim = {"size": f"{size}B", "header_buffer": "4200B", "return_to_sender": returns}
    senders = python("4-7", DATAGRAMS + SENDS + CHECKS, start="1ms")
    settings = experiment(python(0, DATAGRAMS + CHECKS), senders,
                          faults=[{"link": "tor0>h0", "rate": "10Gbps"}],
                          switch={"telemetry": True, "port_buffer": "20kB", "trim": trim})
    output = lab.run(settings)
    assert set(output.text(0).split()) == {"whole", "trimmed"}
    assert any(b"returned" in text for text in output.host_files().values()) == returns
    assert lab.run(settings, "--local", 3).digest == output.digest
    # With a capture, the fabric carries whole copies.
    captured = lab.run({**settings, "measure": {"pcap": {"hosts": 0, "ports": "tor0>h0", "snap": "4200B"}}})
    assert captured.table("hosts.csv") == output.table("hosts.csv")


def test_the_largest_packets_arrive_at_all_nics_at_one_instant(lab):
    reader = """
        import socket
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        door.bind(("", 9))
        print(sorted(door.recv(65536) for _ in range(16)) == [bytes([nic]) * 65507 for nic in range(16)])"""
    writer = """
        import socket
        nic = int(socket.gethostname()[1:]) - 4
        for host in range(1, 5):
            address = f"240.{8 * nic}.0.{host}" if nic else f"198.18.0.{host}"
            socket.socket(type=socket.SOCK_DGRAM).sendto(bytes([nic]) * 65507, (address, 9))"""
    tree = {"fat_tree": {"pods": 1, "racks_per_pod": 1, "hosts_per_rack": 20}, "mtu": 65535}
    output = lab.run(experiment(python("0-3", reader), python("4-19", writer, start="1ms"), topology=tree,
                                host={"nics": 16}), "--threads", 1)
    assert [output.text(host) for host in range(4)] == ["True\n"] * 4
    slowlight("verify", output.path)


def test_a_buffer_that_leaves_its_mapping_fails_as_on_linux(lab):
    code = textwrap.dedent("""
        import ctypes, mmap, socket
        libc, pages = ctypes.CDLL(None), mmap.mmap(-1, 8 * 4096, mmap.MAP_PRIVATE)
        base = ctypes.addressof(ctypes.c_char.from_buffer(pages))
        for page, protection in (0, 0), (3, mmap.PROT_READ), (5, 0):
            libc.mprotect(ctypes.c_void_p(base + page * 4096), 4096, protection)
        for start in (page * 4096 + skew for page in range(1, 6) for skew in (-1, 0, 1)):
            for size in 0, 1, 2, 4095, 4096, 4097, 4098:
                with socket.socket(type=socket.SOCK_DGRAM) as door:
                    door.bind(("127.0.0.1", 0))
                    door.connect(door.getsockname())
                    door.send(bytes(5000))
                    print(start, size, *(call(door.fileno(), ctypes.c_void_p(base + start), size, 0)
                                         for call in (libc.send, libc.recv)))""")
    native = subprocess.run(["/usr/bin/python3", "-c", code], check=True, capture_output=True, text=True)
    assert lab.run(experiment(python("0-1", code)), "--threads", 1).text(0) == native.stdout
