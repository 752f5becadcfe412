#!/usr/bin/python3
"""Shows where all cores' time goes in 10 ms of the reference. Needs perf, root and an idle machine.

    bench/core_time.py FOLDER record      profiles it on all cores, and at the same density on four
    bench/core_time.py FOLDER timeline    or parts, user, kernel, ends: views of those profiles
    bench/core_time.py FOLDER copies      times it against unconnected four-core runs that fill the machine
"""
import argparse
import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from cases import REFERENCE, cut
from run import ROOT, data_packets

CORES = sorted(os.sched_getaffinity(0))
HZ = 499
PARTS = ("idle", "spin", "worker", "hosts", "kernel")  # perf has no symbols for hosts


class Sample(NamedTuple):
    time: float
    part: str
    symbol: str


def run(folder: Path, cores: list[int], *options: str, profile: bool = False) -> str:
    shutil.rmtree(folder, ignore_errors=True)
    settings = cut("10ms", seed="5171", topology__fat_tree__pods=str(len(cores) // 2))
    cpus = ",".join(map(str, cores))
    perf = ["perf", "record", "-BN", "-e", "cpu-clock", "-F", str(HZ), "-C", cpus, "-o", f"{folder}.perf"]
    command = ["taskset", "-c", cpus, str(ROOT / "build/slowlight"), "run", str(ROOT / REFERENCE), "-o",
               str(folder), *(f"--set={key}={value}" for key, value in settings.items()), *options]
    start = time.monotonic()
    subprocess.run(perf * profile + command, check=True, capture_output=True)
    wall_s = time.monotonic() - start
    summary = json.loads((folder / "summary.json").read_text())
    packets = data_packets(folder, 4096) / 1e6
    return (f"{wall_s:.2f} s, set-up {summary['setup_s']:.2f}, {packets:.1f} M packets, "
            f"{summary['cpu_s'] / packets:.2f} core-us")


def part_of(command: str, symbol: str, file: str) -> str:
    if command == "swapper":
        return "idle"
    if "kernel" in file:
        return "kernel"
    if re.search("ThreadPool::|SpinLock|vdso|clock_gettime|steady_clock::now", symbol + file):
        return "spin"
    return "worker" if command == "slowlight" else "hosts"


def samples(folder: Path) -> list[Sample]:
    text = subprocess.run(["perf", "script", "-i", f"{folder}.perf", "-F", "comm,time,ip,sym,dso"],
                          check=True, capture_output=True, text=True).stdout
    rows = re.findall(r"^ *(\S.*?) +([\d.]+): +\w+ (.*?) \(([\[/].*)\)$", text, re.MULTILINE)
    return [Sample(float(at) - float(rows[0][1]), part_of(command, symbol, file),
                   re.sub(r"\(anonymous namespace\)::|\b[a-z]+::|<.*", "", symbol)[-26:])
            for command, at, symbol, file in rows]


def record(folder: Path) -> None:
    print(run(folder / "all", CORES, profile=True), run(folder / "four", CORES[:4], profile=True), sep="\n")


def copies(folder: Path) -> None:
    for _ in range(3):
        print("all:", run(folder / "copy", CORES))
        print("no checkpoints:", run(folder / "copy", CORES, "--checkpoint-every=1000s"))
        with ThreadPoolExecutor(len(CORES)) as threads:
            results = sorted(threads.map(lambda i: run(folder / f"copy{i}", CORES[i:i + 4]),
                                         range(0, len(CORES), 4)), key=lambda text: float(text.split()[0]))
        print("median copy:", results[len(results) // 2])
        print("one copy alone:", run(folder / "copy", CORES[:4]))


def timeline(folder: Path) -> None:
    profile, rows = samples(folder / "all"), 38
    step = profile[-1].time / rows
    slices: dict[int, list[Sample]] = defaultdict(list)
    for sample in profile:
        slices[int(sample.time / step)].append(sample)
    print("s, cores:", *PARTS)
    for index, within in slices.items():
        parts = Counter(sample.part for sample in within)
        symbols = Counter(sample.symbol for sample in within if sample.part not in ("idle", "hosts"))
        print(f"{index * step:.1f}", *(round(parts[part] / HZ / step) for part in PARTS),
              *(symbol for symbol, _ in symbols.most_common(1)))


def ends(folder: Path) -> None:
    profile = samples(folder / "all")
    for start, end in (0, 1.2), (profile[-1].time - 1.5, profile[-1].time):
        symbols = Counter(sample.symbol for sample in profile if start <= sample.time < end)
        print(f"core-ms from {start:.1f} to {end:.1f} s:",
              ", ".join(f"{symbol} {count * 1000 // HZ}" for symbol, count in symbols.most_common(32)))


def compare(folder: Path, key: Callable[[Sample], str], parts: tuple[str, ...]) -> None:
    costs = []
    for name in ("all", "four"):
        ns = 1e9 / HZ / data_packets(folder / name, 4096)
        counts = Counter(key(sample) for sample in samples(folder / name) if sample.part in parts)
        costs.append(Counter({row: round(count * ns) for row, count in counts.items()}))
    print("ns a packet on all cores, and on four")
    for row, cost in costs[0].most_common(64):
        print(row, cost, costs[1][row])


def main() -> None:
    steps: dict[str, Callable[[Path], None]] = {
        "record": record, "copies": copies, "timeline": timeline, "ends": ends,
        "parts": lambda folder: compare(folder, lambda sample: sample.part, PARTS),
        "user": lambda folder: compare(folder, lambda sample: sample.symbol, ("spin", "worker")),
        "kernel": lambda folder: compare(folder, lambda sample: sample.symbol, ("kernel",))}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("steps", nargs="+", choices=steps)
    arguments = parser.parse_args()
    arguments.folder.mkdir(exist_ok=True)
    for step in arguments.steps:
        steps[step](arguments.folder)


if __name__ == "__main__":
    main()
