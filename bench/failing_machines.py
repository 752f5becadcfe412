#!/usr/bin/python3
"""Ends one worker after another, and reports the share of wall time that went into committed epochs.

    bench/failing_machines.py --every 10 --seconds 60 [--signal TERM] [--program OTHER/slowlight]
    bench/failing_machines.py --slow 4 --seconds 120
    bench/failing_machines.py --workers 32 --spares 16 --hosts 256 --wave 16 --every 1 --seconds 40
    bench/failing_machines.py --workers 32 --spares 16 --hosts 256 --signal STOP --every 14 --seconds 56

The run has 512 hosts of the reference's kind, on four workers with two spares. Each worker has a state folder
of its own, which is lost with it, and a new spare then joins. Checkpoints' pauses do not count as progress.
With --local the run starts its own workers, and has no spare. With --slow one worker is paused for most of
the time instead, and the virtual time is the figure to compare with that of --slow 1, which is calm.
A --wave strikes only so many of the first workers, and no spare joins. Its figure is the time that is lost.
With --finish the run then goes on to its end, and its digest is printed: give it a near one, by --set stop=.
"""
import argparse
import contextlib
import csv
import itertools
import json
import os
import random
import secrets
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Iterator

ROOT = Path(__file__).resolve().parents[1]


def network_of(hosts: int) -> list[str]:
    shape = {"pods": 4, "racks_per_pod": 8, "hosts_per_rack": hosts // 32, "pod_uplinks": hosts // 4}
    return [f"topology.fat_tree.{key}={value}" for key, value in shape.items()]


def committed(output: Path) -> tuple[float, float]:
    """The wall seconds and the virtual milliseconds of the committed epochs."""
    with open(output / "epochs.csv") as epochs, open(output / "partitions.csv") as partitions:
        ends = {row["epoch"]: row["end_ns"] for row in csv.DictReader(epochs)}
        work = {row["epoch"]: float(row["wall_s"]) - float(row["checkpoint_s"])
                for row in csv.DictReader(partitions)
                if row["partition"] == "0" and ends.get(row["epoch"]) == row["end_ns"]}
    return sum(work.values()), max(map(int, ends.values()), default=0) / 1e6


def at_work(program: Path, output: Path) -> list[int]:
    status = subprocess.run([program, "status", output, "--json"], capture_output=True, text=True).stdout
    return [each["pid"] for each in json.loads(status or "{}").get("partitions", [])]


def throttle(pid: int, slowness: float, until: float) -> None:
    while time.monotonic() < until:
        time.sleep(0.01)
        if slowness > 1:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.01 * (slowness - 1))
            os.kill(pid, signal.SIGCONT)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


@contextlib.contextmanager
def workplace(parent: Path | None = None) -> Iterator[tuple[Path, list[subprocess.Popen[bytes]]]]:
    """A scratch folder, and a list of the processes that are to end before it goes."""
    processes: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory(dir=parent) as scratch:
        try:
            yield Path(scratch), processes
        finally:
            for process in processes:
                process.kill()
                process.wait()


def measure(arguments: argparse.Namespace, scratch: Path, processes: list[subprocess.Popen[bytes]]) -> None:
    address = free_address()
    os.environ["SLOWLIGHT_TOKEN"] = secrets.token_hex(16)
    output, draw = scratch / "out", random.Random(arguments.seed)

    def start(*words: object) -> None:
        processes.append(subprocess.Popen([arguments.program, *map(str, words)], stdout=subprocess.DEVNULL,
                                          stderr=subprocess.DEVNULL))

    def add_worker() -> None:
        if not arguments.local:
            start("worker", "--join", address, "--threads", arguments.threads,
                  "--state", scratch / f"state{len(processes)}")

    experiment = (ROOT / "examples/fattree-4096.yaml").read_text()
    (scratch / "in").mkdir()
    (scratch / "in/e.yaml").write_text(experiment.replace("[transport,", f"[{arguments.guest},"))
    placement = (["--local", arguments.workers, "--threads", arguments.threads] if arguments.local
                 else ["--listen", address, "--workers", arguments.workers])
    start("run", scratch / "in/e.yaml", "-o", output, *placement,
          *(f"--set={each}" for each in [*network_of(arguments.hosts), f"seed={arguments.seed}",
                                         *arguments.set]))
    run = processes[0]
    for _ in range(arguments.workers + arguments.spares):
        add_worker()
    if arguments.standby:
        start("standby", "--join", address, "--listen", free_address(), "-o", scratch / "standby")
    while not at_work(arguments.program, output) and run.poll() is None:
        time.sleep(0.1)
    time.sleep(arguments.calm)
    if arguments.standby and "is following" not in (output / "events.log").read_text():
        raise SystemExit("the standby does not follow")
    before, began = committed(output), time.monotonic()
    struck: set[int] = set()
    wave = draw.sample(at_work(arguments.program, output), arguments.wave)
    for count in itertools.count(1):
        if arguments.wave:
            if wave:
                os.kill(wave.pop(), signal.Signals["SIG" + arguments.signal])
        elif victims := sorted(set(at_work(arguments.program, output)) - struck):
            struck.add(victim := draw.choice(victims))
            if arguments.slow:
                throttle(victim, arguments.slow, began + arguments.seconds)
                break
            os.kill(victim, signal.Signals["SIG" + arguments.signal])
            add_worker()
        time.sleep(max(0, began + count * arguments.every - time.monotonic()))
        if count * arguments.every >= arguments.seconds or run.poll() is not None:
            break
    after, wall = committed(output), time.monotonic() - began
    events = (output / "events.log").read_text() if (output / "events.log").exists() else ""
    if arguments.events:
        print(events)
    fault = (f"{arguments.slow:g} times as slow" if arguments.slow
             else f"SIG{arguments.signal} every {arguments.every:g} s")
    print(f"{fault}: {(after[0] - before[0]) / wall:.0%} of "
          f"{wall:.0f} s, {wall - after[0] + before[0]:.1f} s lost, {after[1] - before[1]:.1f} virtual ms, "
          f"{events.count('restoring time zero')} replays from time zero"
          f"{'' if run.poll() is None else f', exit status {run.returncode}'}", flush=True)
    if arguments.finish and run.wait() == 0:
        subprocess.run([arguments.program, "verify", output], check=True, stdout=subprocess.DEVNULL)
        print("verified, with the digest", json.loads((output / "summary.json").read_text())["digest"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--every", type=float, default=10, help="seconds between two signals")
    parser.add_argument("--slow", type=float, help="how many times as slow one worker is")
    parser.add_argument("--wave", type=int, default=0, help="how many workers are struck in all")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--spares", type=int, default=2)
    parser.add_argument("--hosts", type=int, default=512)
    parser.add_argument("--finish", action="store_true")
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument("--local", action="store_true")
    kind.add_argument("--standby", action="store_true", help="a standby follows the coordinator")
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--calm", type=float, default=10, help="seconds before the first signal")
    parser.add_argument("--signal", choices=["KILL", "TERM", "STOP"], default="KILL")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", type=Path, default=ROOT / "build/slowlight")
    parser.add_argument("--guest", default="transport", help="to give two builds the same one")
    parser.add_argument("--events", action="store_true", help="print events.log too")
    arguments = parser.parse_args()
    with workplace() as (scratch, processes):
        measure(arguments, scratch, processes)


if __name__ == "__main__":
    main()
