#!/usr/bin/python3
"""Shows what a large run spends outside its epochs: before the first, after the last, and in `verify`.

    bench/run_ends.py hosts|step|flows [--program OTHER/slowlight] [-- --set KEY=VALUE]

`hosts` has 65,536 of them and needs 14 GB. `step` has all the training step's flows, but small ones, and
`flows` has ten million.
"""
import argparse
import csv
import json
import resource
import subprocess
import time
from pathlib import Path

from cases import REFERENCE, TRAINING, cut
from failing_machines import ROOT, workplace

CASES = {
    "hosts": (REFERENCE, cut("100us", traffic__sizes="1kB", traffic__load="0.005", traffic__incast="null") |
              {"topology.fat_tree.pods": "64", "topology.fat_tree.racks_per_pod": "32",
               "topology.fat_tree.hosts_per_rack": "32"}),
    "step": (TRAINING, {"traffic.training_step.forward": "1400ns",
                        "traffic.training_step.pipeline.size": "2kB",
                        "traffic.training_step.data.size": "256kB"}),
    "flows": (REFERENCE, cut("10ms", traffic__sizes="100B", traffic__load="0.002", traffic__incast="null",
                             stop="10s")),
}


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(name: str, arguments: argparse.Namespace, output: Path) -> None:
    file, settings = CASES[name]
    command = [arguments.program, "run", ROOT / file, "-o", output,
               *(f"--set={key}={value}" for key, value in settings.items()), *arguments.options]
    began = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    run_s, cpu_s = time.monotonic() - began, children_cpu_s()
    subprocess.run([arguments.program, "verify", output], check=True, stdout=subprocess.DEVNULL)
    verify_s, verify_cpu_s = time.monotonic() - began - run_s, children_cpu_s() - cpu_s
    summary = json.loads((output / "summary.json").read_text())
    with (output / "epochs.csv").open() as table:
        epochs = [float(row["wall_s"]) for row in csv.DictReader(table)]
    setup_s = summary["setup_s"]
    print(f"{name}: set-up {setup_s:.2f} s, {len(epochs)} epochs {sum(epochs):.2f} s, the gaps and the end "
          f"{run_s - setup_s - sum(epochs):.2f} s; verify {verify_s:.2f} s, with {verify_cpu_s:.2f} s of CPU")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=list(CASES))
    parser.add_argument("options", nargs="*", help="of the run")
    parser.add_argument("--program", type=Path, default=ROOT / "build/slowlight")
    parser.add_argument("--scratch", type=Path, help="where the folder goes")
    arguments = parser.parse_intermixed_args()
    with workplace(arguments.scratch) as (scratch, _):
        measure(arguments.case, arguments, scratch / "out")


if __name__ == "__main__":
    main()
