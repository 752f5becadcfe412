#!/usr/bin/python3
"""Shows what grows with a run's length: the coordinator's memory, its files, and the time of a takeover.

    bench/long_runs.py 1000 50000 [--program OTHER/slowlight] [--scratch /dev/shm]

For each number, a run of 32 hosts on two workers, with a standby, commits that many very short epochs. The
coordinator is then killed, and the takeover lasts until the standby has committed an epoch of its own.
"""
import argparse
import os
import re
import secrets
import subprocess
import time
from pathlib import Path
from typing import Callable

from failing_machines import ROOT, free_address, workplace

EXPERIMENT = """
stop: 1000s
topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 8, rack_uplinks: 2, pod_uplinks: 2}
  rate: 10Gbps
  latency: 20us
programs:
  - hosts: all
    run: [transport, "{index}", "{flows}"]
traffic: {sizes: websearch, load: 0.1, duration: 60s}
"""


def epochs_in(output: Path) -> int:
    table = output / "epochs.csv"
    return table.read_bytes().count(b"\n") - 1 if table.exists() else 0


def megabytes_of(process: subprocess.Popen[bytes]) -> float:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) / 1000


def files_in(folder: Path) -> int:
    return sum(len(files) for _, _, files in os.walk(folder))


def measure(epochs: int, program: Path, scratch: Path, processes: list[subprocess.Popen[bytes]]) -> None:
    def start(*words: object) -> subprocess.Popen[bytes]:
        processes.append(subprocess.Popen([program, *map(str, words)], stdout=subprocess.DEVNULL,
                                          stderr=subprocess.DEVNULL))
        return processes[-1]

    def wait_for(condition: Callable[[], bool], process: subprocess.Popen[bytes], gap_s: float) -> None:
        while not condition():
            if process.poll() is not None:
                raise SystemExit(f"{process.args!r} has exited with {process.returncode}")
            time.sleep(gap_s)

    def has_logged(folder: Path, text: str) -> bool:
        return (folder / "events.log").exists() and text in (folder / "events.log").read_text()

    address, output, mirror = free_address(), scratch / "out", scratch / "standby"
    (scratch / "in").mkdir()
    (scratch / "in/e.yaml").write_text(EXPERIMENT)
    head = start("run", scratch / "in/e.yaml", "-o", output, "--listen", address, "--workers", 2,
                 "--epoch", "1ms", "--checkpoint-every", "100ms", "--no-rebalance")
    standby = start("standby", "--join", address, "--listen", free_address(), "-o", mirror)
    wait_for(lambda: (mirror / "committed/run").exists(), head, 0.1)
    for worker in range(2):
        start("worker", "--join", address, "--threads", 1, "--state", scratch / f"state{worker}")
    wait_for(lambda: epochs_in(output) >= epochs and has_logged(output, "is following"), head, 0.2)
    memory, committed, began = megabytes_of(head), epochs_in(output), time.monotonic()
    head.kill()
    wait_for(lambda: has_logged(mirror, "new progress"), standby, 0.01)
    takeover_s, heirs_memory = time.monotonic() - began, megabytes_of(standby)
    print(f"{committed} epochs: {memory:.0f} MB, {files_in(output)} files, a takeover of {takeover_s:.2f} s. "
          f"The standby then has {heirs_memory:.0f} MB and {files_in(mirror)} files, and a worker "
          f"{files_in(scratch / 'state0')} files", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("epochs", type=int, nargs="+")
    parser.add_argument("--program", type=Path, default=ROOT / "build/slowlight")
    parser.add_argument("--scratch", type=Path, help="where the folders go")
    arguments = parser.parse_args()
    os.environ["SLOWLIGHT_TOKEN"] = secrets.token_hex(16)
    for epochs in arguments.epochs:
        with workplace(arguments.scratch) as (scratch, processes):
            measure(epochs, arguments.program, scratch, processes)


if __name__ == "__main__":
    main()
