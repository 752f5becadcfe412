#!/usr/bin/python3
"""Spoils one worker in the middle of a run, and reports how much slower the run is some seconds later.

    bench/slow_machine.py calm busy:3 busy:4 paused:4 [--workers 16]
    bench/slow_machine.py link:10 flapping syncs:1 --spares 1 --after 15
    bench/slow_machine.py busy:4 --program OTHER/slowlight --program build/slowlight --repeats 3

`busy:N` and `paused:N` leave the worker one Nth of its core: N - 1 programs spin there, or it is stopped
for the rest of each N x 10 ms. `link:N` gives it N Mb/s each way, `flapping` cuts it off for 3 s in 5,
and `syncs:N` makes each sync of its disk last N seconds.

Each worker has one thread, a state folder and a network namespace of its own, and one of the cores that
this program may use. The run has 128 of the reference's hosts for each. It needs root, iproute2 and strace.
"""
import argparse
import contextlib
import csv
import json
import os
import secrets
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
ADDRESS = "192.168.0.1:7000"


class Machines:
    """Network namespaces on one bridge. The first is the bridge's, and the coordinator's."""

    def __init__(self) -> None:
        self.processes: list[subprocess.Popen[bytes]] = []
        self.namespaces: list[int] = []
        self.add_namespace()
        self.shell(0, "ip link add bridge0 up type bridge; ip address add 192.168.0.1/24 dev bridge0")

    def add_namespace(self) -> int:
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep inf"],
                                  stdout=subprocess.PIPE)
        self.processes.append(holder)
        if not holder.stdout or not holder.stdout.readline():
            raise SystemExit("a network namespace needs root")
        self.namespaces.append(holder.pid)
        return len(self.namespaces) - 1

    def add(self) -> int:
        machine = self.add_namespace()
        self.shell(0, f"ip link add port{machine} up master bridge0 type veth "
                      f"peer name eth0 netns {self.namespaces[machine]}")
        self.shell(machine, f"ip address add 192.168.0.{machine + 1}/24 dev eth0; ip link set eth0 up")
        return machine

    def start(self, machine: int, *words: object) -> subprocess.Popen[bytes]:
        command = ["nsenter", f"--net=/proc/{self.namespaces[machine]}/ns/net", *map(str, words)]
        self.processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        return self.processes[-1]

    def shell(self, machine: int, command: str) -> None:
        if self.start(machine, "sh", "-ec", command).wait() != 0:
            raise SystemExit(f"failed: {command}")

    def close(self) -> None:
        for process in reversed(self.processes):
            process.kill()
            process.wait()


def spoil(fault: str, machines: Machines, victim: int, pid: int, over: threading.Event) -> None:
    kind, _, text = fault.partition(":")
    amount = int(text or 0)
    if kind == "busy":
        for _ in range(amount - 1):
            machines.start(0, "taskset", "-c", min(os.sched_getaffinity(pid)),
                           "sh", "-c", "while :; do :; done")
    elif kind == "link":
        for machine, device in (0, f"port{victim}"), (victim, "eth0"):
            machines.shell(machine, f"tc qdisc add dev {device} root tbf rate {amount}mbit "
                                    "burst 16k latency 50ms")
    elif kind == "syncs":
        calls = "fsync,fdatasync,syncfs"
        for thread in Path(f"/proc/{pid}/task").iterdir():  # tracing the partition's would slow the run
            with contextlib.suppress(ProcessLookupError):  # some threads are brief
                if os.sched_getscheduler(int(thread.name)) != os.SCHED_BATCH and int(thread.name) != pid:
                    machines.start(0, "strace", "-p", thread.name, "-e", f"trace={calls}",
                                   "-e", f"inject={calls}:delay_enter={amount}s")
    elif kind == "paused":
        while not over.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.01 * (amount - 1))
            os.kill(pid, signal.SIGCONT)
    elif kind == "flapping":
        while not over.is_set():
            for state, seconds in ("nomaster", 3), ("master bridge0", 2):
                machines.shell(0, f"ip link set port{victim} {state}")
                over.wait(seconds)
    elif kind != "calm":
        raise SystemExit(f"there is no fault called {kind}")


def pace(output: Path, seconds: float) -> float:
    """Virtual microseconds for each second of wall time, between the first and last commits in `seconds`."""
    seen: dict[int, float] = {}
    began = time.monotonic()
    while time.monotonic() < began + seconds:
        seen.setdefault(committed_ns(output), time.monotonic())
        time.sleep(0.02)
    ends = sorted(seen)[1:]
    if len(ends) < 3:
        return (max(seen) - min(seen)) / 1e3 / seconds
    return (ends[-1] - ends[0]) / 1e3 / (seen[ends[-1]] - seen[ends[0]])


def committed_ns(output: Path) -> int:
    if not (output / "epochs.csv").exists():
        return 0
    with open(output / "epochs.csv") as epochs:
        return max((int(row["end_ns"]) for row in csv.DictReader(epochs) if row["wall_s"]), default=0)


def measure(arguments: argparse.Namespace, program: Path, fault: str, seed: int, scratch: Path,
            machines: Machines) -> str:
    output, cores = scratch / "out", sorted(os.sched_getaffinity(0))
    settings = [f"topology.fat_tree.pods={arguments.workers}", "topology.fat_tree.racks_per_pod=8",
                "topology.fat_tree.pod_uplinks=128", "traffic.duration=300ms", "stop=300ms", f"seed={seed}"]
    run = machines.start(0, program, "run", ROOT / "examples/fattree-4096.yaml", "-o", output,
                         "--listen", ADDRESS, "--workers", arguments.workers,
                         *(f"--set={each}" for each in settings + arguments.set))
    workers: dict[int, int] = {}
    for index in range(arguments.workers + arguments.spares):
        while index == arguments.workers and committed_ns(output) == 0 and run.poll() is None:
            time.sleep(0.1)
        machine = machines.add()
        # A spare that finds no core free gets the victim's.
        core = cores[(index if index < max(arguments.workers, len(cores)) else 1) % len(cores)]
        workers[machine] = machines.start(machine, "taskset", "-c", core, program, "worker",
                                          "--join", ADDRESS, "--threads", 1,
                                          "--state", scratch / f"state{index}").pid
    time.sleep(5)
    before = pace(output, arguments.seconds)
    over, victim = threading.Event(), 2
    spoiling = threading.Thread(target=spoil, args=(fault, machines, victim, workers[victim], over))
    spoiling.start()
    try:
        time.sleep(arguments.after)
        after = pace(output, arguments.seconds)
    finally:
        over.set()
        spoiling.join()
    if run.poll() is not None:
        raise SystemExit(f"the run has ended with status {run.returncode}")
    events = (output / "events.log").read_text() if (output / "events.log").exists() else ""
    if arguments.events:
        print(events, *((output / name).read_text() for name in ("epochs.csv", "partitions.csv")), sep="")
    return json.dumps({"fault": fault, "times_slower": round(before / after, 2) if after else None,
                       "us_per_s": [round(before), round(after)], "shifts": events.count("elements move"),
                       "left_out": events.count("is slow"), "program": str(program)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="+")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--after", type=float, default=5, help="seconds from the fault to the second timing")
    parser.add_argument("--seconds", type=float, default=10, help="of each timing")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seed", type=int, default=1, help="of the first repeat")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--program", type=Path, action="append", help="several alternate")
    parser.add_argument("--events", action="store_true", help="print events.log and the epochs' costs too")
    arguments = parser.parse_args()
    os.environ["SLOWLIGHT_TOKEN"] = secrets.token_hex(16)
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        for fault in arguments.faults:
            for program in arguments.program or [ROOT / "build/slowlight"]:
                with tempfile.TemporaryDirectory() as scratch:
                    machines = Machines()
                    try:
                        print(measure(arguments, program, fault, seed, Path(scratch), machines), flush=True)
                    finally:
                        machines.close()


if __name__ == "__main__":
    main()
