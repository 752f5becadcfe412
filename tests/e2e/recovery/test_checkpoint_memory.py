"""A checkpoint holds no guest's memory twice, as it is taken or restored."""
import re
from pathlib import Path

import pytest

from harness import PATIENCE_S, experiment, fat_tree, program
from machines import await_progress, events, family, kill, while_alive

MEGABYTES = 300
HOLD = f"""
import hashlib, random, time
held = [random.randbytes(1_000_000) for _ in range({MEGABYTES})]
def digest():
    total = hashlib.md5()
    for piece in held:
        total.update(piece)
    return total.hexdigest()
for _ in range(900):
    print(digest(), flush=True)
    time.sleep(1)
"""


def peak_megabytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1000


def test_a_large_guest_is_saved_and_restored_in_little_memory(lab):
    (lab.inputs / "hold.py").write_text(HOLD)
    output = lab.start(experiment(program(0, "/usr/bin/python3", "hold.py"), stop="1000s", dilation=1),
                       "--threads", 2, "--epoch", "100ms", "--checkpoint-every", "200ms")

    worker, = await_progress(output, 1)
    while_alive(output, lambda: len(list(output.path.glob(".state/run-*/checkpoints/*-0"))) >= 2)
    assert peak_megabytes(worker) < MEGABYTES / 2
    kill(worker)
    worker, = await_progress(output, 0, recoveries=1)
    assert "restoring the checkpoint" in events(output) and "falling back" not in events(output)
    assert peak_megabytes(worker) < MEGABYTES / 2
    await_progress(output, output.virtual_ns + 2_000_000_000, recoveries=1)
    assert len(set(output.text(0).split())) == 1 < len(output.text(0).split())


FLOOD = """
import random, socket, sys
s = socket.socket(type=socket.SOCK_DGRAM)
s.bind(("", 9))
payload = random.Random(1).randbytes(8000)
while sys.argv[1] == "0":
    s.sendto(payload, ("h1", 9))
for count in range(10**9):
    assert s.recv(9000) == payload
"""


def test_packets_in_flight_between_workers_are_saved_and_restored_as_references(lab):
    """500 MB are on a link."""
    (lab.inputs / "flood.py").write_text(FLOOD)
    links = [[0, "a"], [1, "b"], {"between": ["a", "b"], "latency": "40ms"}]
    topology = {"graph": {"hosts": 2, "switches": ["a", "b"], "links": links}, "rate": "100Gbps", "mtu": 9000}
    settings = experiment(program("all", "/usr/bin/python3", "flood.py", "{index}"), topology=topology)
    output = lab.start(settings, "--local", 2, "--threads", 1, "--no-rebalance", "--epoch", "100ms",
                       "--checkpoint-every", "100ms")
    await_progress(output, 50_000_000)
    workers = await_progress(output, output.virtual_ns + 100_000_000)
    assert max(map(peak_megabytes, workers)) < 300
    kill(workers[0])
    workers = await_progress(output, output.virtual_ns + 50_000_000, recoveries=1)
    assert "restoring the checkpoint" in events(output) and len(workers) == 2
    assert max(map(peak_megabytes, workers)) < 300


QUEUE = """
import socket, sys
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 30)
s.bind(("", 9))
bodies = (i.to_bytes(4, "big") * 15_000 for i in range(2200))
print(sum(s.sendto(body, ("h1", 9)) if sys.argv[1] == "0" else s.recv(65_000) == body for body in bodies))
"""


def test_packets_that_queue_beyond_what_the_worker_maps_are_saved_and_restored(lab):
    """132 MB wait in the NIC. Those that lie beyond are the last, and leave after 0.8 s."""
    (lab.inputs / "nic_queue.py").write_text(QUEUE)
    settings = experiment(program("all", "/usr/bin/python3", "nic_queue.py", "{index}"), dilation=10,
                          topology=fat_tree(1, 1, 2, rate="1Gbps", mtu=65000), host={"nic_queue": "256MB"})
    output = lab.start(settings, "--threads", 1, "--epoch", "100ms", "--checkpoint-every", "200ms")
    await_progress(output, 100_000_000)
    earlier = set(output.path.glob(".state/run-*/checkpoints/*-0"))
    while_alive(output, lambda: len(set(output.path.glob(".state/run-*/checkpoints/*-0")) - earlier) >= 2)
    kill(*await_progress(output, 0))
    assert output.virtual_ns < 800_000_000
    assert output.process.wait(PATIENCE_S) == 0
    assert "restoring the checkpoint" in events(output) and "falling back" not in events(output)
    assert output.text(1) == "2200\n"


FORKER = """
import mmap, os, random, sys, time
table = mmap.mmap(-1, 32_000_000, mmap.MAP_PRIVATE)
for _ in range(32_000):
    table.write(os.urandom(1000))
for _ in range(int(sys.argv[1])):
    if os.fork() == 0:
        time.sleep(900)
    for _ in range(int(sys.argv[2])):
        table[random.randrange(len(table))] ^= 1
print(flush=True)
time.sleep(900)
"""


def assert_table_is_shared(worker):
    guests = family(worker)[1:]
    kilobytes = [int(re.search(r"Pss_Anon:\s*(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1])
                 for pid in guests]
    assert len(guests) > 8 and 32_000 < sum(kilobytes) < 4 * 32_000


@pytest.mark.parametrize("children, writes_between", [(8, 0), (48, 100)])
def test_a_checkpoint_and_its_restore_leave_forked_memory_shared(lab, children, writes_between):
    (lab.inputs / "fork.py").write_text(FORKER)
    server = program(0, "/usr/bin/python3", "fork.py", children, writes_between)
    output = lab.start(experiment(server, stop="1000s", dilation=1),
                       "--threads", 1, "--epoch", "100ms", "--checkpoint-every", "200ms")
    worker, = await_progress(output, 100_000_000)
    while_alive(output, lambda: len(list(output.path.glob(".state/run-*/checkpoints/*-0"))) >= 2)
    assert_table_is_shared(worker)
    kill(worker)
    worker, = await_progress(output, output.virtual_ns + 500_000_000, recoveries=1)
    assert "restoring the checkpoint" in events(output) and "falling back" not in events(output)
    assert_table_is_shared(worker)
