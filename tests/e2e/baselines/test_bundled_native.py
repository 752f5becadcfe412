"""The bundled transports are ordinary programs: here they run on the real kernel, on loopback."""
import os
import random
import socket
import struct
import subprocess
import threading

import pytest

from harness import GUESTS, PATIENCE_S, wait_until

HEADER = "flow,src,dst,dst_address,bytes,start_ns,class\n"
SIZES = [1, 1439, 1440, 1441, 64_000, 700_000, 5_000_000]


def free_ports(count):
    """The first of `count` consecutive ports that are free now, below those that the kernel hands out."""
    for first in random.sample(range(20_000, 30_000, 10), 100):
        sockets = [socket.socket(type=kind) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM)
                   for _ in range(count)]
        try:
            for offset, each in enumerate(sockets):
                each.bind(("127.0.0.1", first + offset % count))
            return first
        except OSError:
            continue
        finally:
            for each in sockets:
                each.close()
    raise AssertionError("no free ports")


@pytest.fixture
def start(tmp_path):
    processes = []

    def start(program, host, flows, port, start_of=lambda flow: 0, **hints):
        folder = tmp_path / f"h{host}"
        folder.mkdir()
        rows = (f"{i},{src},{dst},127.0.0.1,{size},{start_of(i)},background\n"
                for i, (src, dst, size) in enumerate(flows) if host in (src, dst))
        (folder / "flows.csv").write_text(HEADER + "".join(rows))
        env = {**os.environ, **{f"SLOWLIGHT_{name.upper()}": value for name, value in hints.items()}}
        processes.append(subprocess.Popen([GUESTS / program, str(host), "flows.csv", "--port", str(port)],
                                          cwd=folder, env=env, stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def reported(tmp_path, host):
    path = tmp_path / f"h{host}" / "completions.csv"
    return sorted(int(row.split(",")[0]) for row in path.read_text().split()) if path.exists() else []


@pytest.mark.parametrize("program", ["transport", "tcp"])
@pytest.mark.parametrize("completion,payload", [("receiver", "reused"), ("sender", "fresh")])
def test_every_flow_is_reported_once_by_the_right_end(tmp_path, start, program, completion, payload):
    flows = [(src, dst, size) for src in range(3) for dst in range(3) if src != dst for size in SIZES]
    port = free_ports(3)
    hints = {"completion": completion, "payload": payload}
    hosts = [start(program, host, flows, port, **hints) for host in range(3)]
    end = 0 if completion == "sender" else 1
    due = [[i for i, flow in enumerate(flows) if flow[end] == host] for host in range(3)]
    wait_until(lambda: all(len(reported(tmp_path, host)) >= len(due[host]) or hosts[host].poll() is not None
                           for host in range(3)))
    assert [reported(tmp_path, host) for host in range(3)] == due


@pytest.mark.parametrize("program", ["transport", "tcp"])
def test_a_list_need_not_be_in_order_of_start(tmp_path, start, program):
    flows = [(i % 2, 1 - i % 2, 3000) for i in range(40)]
    port = free_ports(2)
    hosts = [start(program, host, flows, port, start_of=lambda flow: flow * 17 % 40) for host in range(2)]
    wait_until(lambda: all(len(reported(tmp_path, host)) >= 20 or hosts[host].poll() is not None
                           for host in range(2)))
    assert [reported(tmp_path, host) for host in range(2)] == [list(range(1, 40, 2)), list(range(0, 40, 2))]


def test_minimal_plays_on_one_machine_and_exits(tmp_path, start):
    port = free_ports(2)
    hosts = [start("minimal", host, [(0, 1, 50_000), (1, 0, 50_000)], port) for host in range(2)]
    wait_until(lambda: all(host.poll() is not None for host in hosts) or any(host.poll() for host in hosts))
    assert [host.returncode for host in hosts] == [0, 0]
    assert [reported(tmp_path, host) for host in range(2)] == [[1], [0]]


class Relay(threading.Thread):
    """Stands between host 0, on `port`, and host 1, on `port` + 3, and passes on what `change` returns."""

    def __init__(self, port, change):
        super().__init__(daemon=True)
        self.port, self.change = port, change
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", port + 1))
        self.socket.settimeout(0.05)
        self.running = True

    def run(self):
        while self.running:
            try:
                data, (_, source) = self.socket.recvfrom(65536)
            except TimeoutError:
                continue
            target = ("127.0.0.1", self.port + 3 if source == self.port else self.port)
            for each, to in self.change(data, target):
                self.socket.sendto(each, to)

    def __enter__(self):
        self.start()

    def __exit__(self, *_):
        self.running = False
        self.join()
        self.socket.close()


@pytest.mark.parametrize("program", ["transport", "ndp", "hpcc"])
def test_flows_finish_under_loss_reordering_and_duplication(tmp_path, start, program):
    chance = random.Random(1)
    held = []

    def mistreat(data, target):
        held.extend([(data, target)] * chance.choices([0, 1, 2], [15, 80, 5])[0])
        chance.shuffle(held)
        return [held.pop() for _ in range(len(held) - chance.randrange(4))]

    flows = [(0, 1, size) for size in SIZES[:-1] * 3]
    port = free_ports(4)
    hints = {"payload": "fresh", "completion": "sender", "rtt_ns": "2000000", "rate_bps": "200000000"}
    with Relay(port, mistreat):
        sender = start(program, 0, flows, port, **hints)
        receiver = start(program, 1, flows, port + 2, **hints)
        assert receiver.wait(PATIENCE_S) == 0
        assert sender.wait(PATIENCE_S) == 0
    assert reported(tmp_path, 0) == list(range(len(flows)))


@pytest.mark.parametrize("position", [0, 700, 1412])
def test_receiver_checks_every_fresh_byte(start, position):
    def flip_one_bit(data, target):
        changed = bytearray(data)
        if struct.unpack_from("<BBxxII", data) == (1, 0, 0, 1):
            changed[32 + position] ^= 4
        return [(changed, target)]

    flows = [(0, 1, 1440 + 1413)]
    port = free_ports(4)
    with Relay(port, flip_one_bit):
        start("transport", 0, flows, port, payload="fresh")
        receiver = start("transport", 1, flows, port + 2, payload="fresh")
        assert receiver.wait(PATIENCE_S) == 1
    assert "packet 1 of flow 0 does not hold the bytes that were sent" in receiver.stderr.read()
