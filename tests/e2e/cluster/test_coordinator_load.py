"""What the coordinator holds and sends does not grow with the number of workers."""
import contextlib
import hashlib
import random
import re
import socket
import threading
import time
from pathlib import Path

from harness import PATIENCE_S, experiment, fat_tree, program
from machines import Machines, log_of

HOSTS = 64


class Relay:
    """Stands between the workers and their coordinator, and counts what that sends."""

    def __init__(self, coordinator):
        self.coordinator = ("127.0.0.1", int(coordinator.split(":")[1]))
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        self.sent = []
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            worker, _ = self.server.accept()
            try:
                coordinator = socket.create_connection(self.coordinator)
            except ConnectionRefusedError:
                worker.close()
                continue
            for way in (worker, coordinator, []), (coordinator, worker, self.sent):
                threading.Thread(target=self.pass_on, args=way, daemon=True).start()

    @staticmethod
    def pass_on(source, sink, sizes):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                sizes.append(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def peak_kilobytes(process):
    peak = 0
    while process.poll() is None:
        with contextlib.suppress(OSError, TypeError):
            peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
        time.sleep(0.01)
    return peak


def test_a_list_of_flows_costs_the_coordinator_as_much_for_many_workers_as_for_few(lab):
    draw = random.Random(1).randrange
    rows = (f"{(source := draw(HOSTS))},{(source + draw(1, HOSTS)) % HOSTS},{draw(1, 200_000)},{flow * 500}\n"
            for flow in range(300_000))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + "".join(rows))
    settings = experiment(program(0, "/bin/cat", "{flows}"), program("all", "true"),
                          topology=fat_tree(4, 4, 4), stop="1s", traffic={"file": "flows.csv"})

    def costs_on(workers):
        machines = Machines(lab)
        relay = Relay(machines.address)
        for name in range(workers):
            machines.add(f"{lab.runs}-{name}", join=relay.address)
        output = machines.start(settings, workers, alone=True)
        peak = peak_kilobytes(output.process)
        assert output.process.wait(PATIENCE_S) == 0, log_of(output)
        assert output.text(0).count("\n") > 9000
        return peak, sum(relay.sent), output.digest

    # A single peak varies by a third with how the coordinator's threads overlap, for any number of workers.
    few, many = ([costs_on(workers) for _ in range(3)] for workers in (2, 16))
    assert 0 < min(many)[0] < 1.3 * min(few)[0]
    assert all(0 < ours[1] < 1.3 * theirs[1] and ours[2] == theirs[2] for ours in many for theirs in few)


def test_a_file_spreads_from_worker_to_worker(lab):
    content = random.Random(2).randbytes(9_000_000)
    (lab.inputs / "data").write_bytes(content)
    machines = Machines(lab)
    relay = Relay(machines.address)
    for name in range(16):
        machines.add(name, join=relay.address)
    settings = experiment(program("all", "/usr/bin/md5sum", "data"), topology=fat_tree(4, 4, 1))
    output = machines.start(settings, 16)
    assert output.process.wait(PATIENCE_S) == 0, log_of(output)
    assert {output.text(host) for host in range(16)} == {f"{hashlib.md5(content).hexdigest()}  data\n"}
    assert len(content) < sum(relay.sent) < 6 * len(content)
