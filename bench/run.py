#!/usr/bin/python3
"""Times experiments through the command line, from launch to verified result, and checks every answer.

    bench/run.py                                    every case but the longest, once
    bench/run.py reference --seed 7 --repeats 3 --build ../old/build --build build
    bench/run.py reference-1s --memory-every 30     memory by kind as the run goes on

With several builds the runs alternate. Times need an idle machine. memory.py says what memory counts.
"""
import argparse
import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cases import CASES, Case
from memory import KINDS, Meter

ROOT = Path(__file__).resolve().parents[1]
SAMPLE_PERIOD_S = 0.2  # shorter than a checkpoint


@dataclass(frozen=True)
class Measurement:
    wall_s: float  # launch to exit
    setup_s: float
    verify_s: float
    cpu_s: float
    memory_gb: float
    packets: int
    digest: str

    def __str__(self) -> str:
        return (f"{self.wall_s:7.1f} s (set-up {self.setup_s:.1f}, verify {self.verify_s:.1f} more) "
                f"{self.cpu_s * 1e6 / self.packets:7.2f} core-us/packet "
                f"{self.packets / self.wall_s / 1e6:6.2f} M packets/s {self.memory_gb:5.2f} GB "
                f"{self.digest[:8]}")


def virtual_ms(folder: Path) -> float:
    try:
        return int(json.loads((folder / "summary.json").read_text())["virtual_ns"]) / 1e6
    except (OSError, ValueError):
        return 0


def watch_memory(process: subprocess.Popen[bytes], folder: Path, timeline_s: float | None) -> float:
    """Returns the most memory that the run took, in GB. Prints each period's peak, if there is a period."""
    meter = Meter(process.pid)
    start = shown = time.monotonic()
    recent: Counter[str] = Counter()
    peak = 0
    if timeline_s:
        print("   wall_s virtual_ms       total" + "".join(f"{kind:>12}" for kind in KINDS))
    while process.poll() is None:
        time.sleep(SAMPLE_PERIOD_S)
        recent = max(recent, meter.read(), key=Counter.total)
        peak = max(peak, recent.total())
        if timeline_s and time.monotonic() >= shown + timeline_s:
            shown = time.monotonic()
            columns = "".join(f"{size / 1e9:12.3f}" for size in [recent.total(), *(recent[k] for k in KINDS)])
            print(f"{shown - start:9.1f}{virtual_ms(folder):11.1f}{columns}", flush=True)
            recent = Counter()
    return peak / 1e9


def run_to_end(command: list[str], cores: list[int], log: Path,
               watch: Callable[[subprocess.Popen[bytes]], float] = lambda run: 0) -> tuple[float, float]:
    """Returns the seconds that the command took, and what watch(process) gave meanwhile."""
    with log.open("w") as output, ThreadPoolExecutor() as threads:
        start = time.monotonic()
        process = subprocess.Popen(command, stdout=output, stderr=output,
                                   preexec_fn=lambda: os.sched_setaffinity(0, cores))
        watched = threads.submit(watch, process)
        process.wait()
        seconds = time.monotonic() - start
    if process.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{log.read_text()[-2000:]}")
    return seconds, watched.result()


def data_packets(folder: Path, payload_bytes: int, cut_short: bool = False) -> int:
    """What the flows needed, so that retransmissions and control packets earn nothing."""
    with (folder / "flows.csv").open() as file:
        rows = csv.reader(file)
        size, fct = map(next(rows).index, ("bytes", "fct_ns"))
        packets = 0
        for row in rows:
            if row[fct]:
                packets += -(-int(row[size]) // payload_bytes)
            elif not cut_short:
                sys.exit("some flows did not finish")
        return packets


def measure(case: Case, build: Path, options: list[str], timeline_s: float | None) -> Measurement:
    cores = sorted(os.sched_getaffinity(0))[:case.threads]
    with tempfile.TemporaryDirectory(prefix="slowlight-bench-") as scratch:
        folder, log = Path(scratch, "out"), Path(scratch, "log")
        settings = [f"--set={key}={value}" for key, value in case.settings.items()]
        program = str(build / "slowlight")
        command = [program, "run", str(ROOT / case.file), "-o", str(folder), *settings, *options]
        if case.workers > 1:
            command += ["--local", str(case.workers)]
        wall_s, memory_gb = run_to_end(command, cores, log, lambda run: watch_memory(run, folder, timeline_s))
        verify_s, _ = run_to_end([program, "verify", str(folder)], cores, log)
        summary = json.loads((folder / "summary.json").read_text())
        packets = data_packets(folder, case.payload_bytes, case.cut_short)
        return Measurement(wall_s, summary["setup_s"], verify_s, summary["cpu_s"], memory_gb, packets,
                           summary["digest"])


def run_case(name: str, builds: list[Path], repeats: int, options: list[str],
             timeline_s: float | None) -> list[str]:
    """Returns each build's digest."""
    print(f"{name}: {CASES[name].about}", flush=True)
    runs: dict[Path, list[Measurement]] = {build: [] for build in builds}
    for _ in range(repeats):
        for build in builds:
            runs[build].append(measure(CASES[name], build, options, timeline_s))
            print(f"  {runs[build][-1]}", *([build] if len(builds) > 1 else []), flush=True)
    for build, measurements in runs.items():
        if len({run.digest for run in measurements}) > 1:
            sys.exit(f"{build} gave different digests for one experiment")
        if repeats > 1:
            walls = [run.wall_s for run in measurements]
            print(f"  median {statistics.median(walls):.1f} s, worst {max(walls):.1f} s: {build}")
    return [measurements[0].digest for measurements in runs.values()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--build", type=Path, action="append", help="a build folder; by default build/")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed on")
    parser.add_argument("--memory-every", type=float, metavar="SECONDS", help="print memory by kind, in GB")
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(CASES):
        parser.error(f"there is no case {unknown.pop()}; choose from {', '.join(CASES)}")
    builds = [build.resolve() for build in arguments.build or [ROOT / "build"]]
    options = [f"--set={setting}" for setting in [f"seed={arguments.seed}", *arguments.set]]
    digests: dict[str | None, list[str]] = {}
    for name in arguments.cases or [name for name, case in CASES.items() if not case.long]:
        digests[name] = run_case(name, builds, arguments.repeats, options, arguments.memory_every)
        if digests[name] != digests.get(CASES[name].same_as, digests[name]):
            sys.exit(f"{name} and {CASES[name].same_as} gave different digests")


if __name__ == "__main__":
    main()
