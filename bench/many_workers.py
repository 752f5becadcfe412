#!/usr/bin/python3
"""Times the launch of the reference on very many local workers, and its restore after one is killed.

    bench/many_workers.py cut -- --local 1000

What follows `--` goes to `slowlight run`. The kill comes once a checkpoint has had time to be copied.
`cut` runs 700 us. `whole` draws the flows of all 100 ms, and is stopped once it has made new progress.
"""
import argparse
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import placed
from cases import cut

CASES: dict[str, placed.Settings] = {"cut": cut("700us", stop="700us"), "whole": {}}
EPOCHS_FOR_COPIES = 2


def is_past_a_checkpoint(folder: Path) -> bool:
    if not (table := folder / "partitions.csv").exists():
        return False
    rows = list(csv.DictReader(table.read_text().split("\n")[:-1]))
    taken = [int(row["epoch"]) for row in rows if float(row["checkpoint_s"]) > 0]
    return bool(taken) and int(rows[-1]["epoch"]) >= taken[0] + EPOCHS_FOR_COPIES


def run_case(name: str, arguments: argparse.Namespace, folder: Path, log: Path) -> None:
    def wait_until(is_so: Callable[[], bool]) -> None:
        while not is_so():
            if run.poll() is not None and not is_so():
                sys.exit(f"the run ended early:\n{log.read_text()[-2000:]}")
            time.sleep(0.5)

    program = arguments.build / "slowlight"
    command = [*placed.command(arguments, "run", CASES[name]), "-o", folder, "--checkpoint-every", "3s"]
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as run:
        try:
            wait_until(lambda: is_past_a_checkpoint(folder))
            workers = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
            os.kill(int(workers[len(workers) // 2]), signal.SIGKILL)
            wait_until(lambda: "new progress" in log.read_text())
            if name == "cut":
                run.wait()
        finally:
            run.terminate()
    summary = json.loads((folder / "summary.json").read_text())
    print(f"{name}: the launch took {summary['setup_s']:.2f} s")
    for line in log.read_text().splitlines():
        if "restoring" in line or "new progress" in line:
            print(f"  {line}")
    if name == "cut":
        subprocess.run([program, "verify", folder], check=True, stdout=subprocess.DEVNULL)
        print(f"  {summary['wall_s']:.1f} s in all, digest {summary['digest'][:12]}, verified")


def main() -> None:
    arguments = placed.parse(argparse.ArgumentParser(description=__doc__), CASES)
    for name in arguments.cases:
        with tempfile.TemporaryDirectory(prefix="slowlight-bench-") as scratch:
            run_case(name, arguments, Path(scratch, "out"), Path(scratch, "log"))


if __name__ == "__main__":
    main()
