#!/usr/bin/python3
"""Kills one worker of a local run, and reports what the failure and the checkpoints cost.

    bench/recovery.py examples/fattree-4096.yaml --kill-at 60 -- --local 4
    bench/recovery.py linux --kill-at 20 --kill-at 30 -- --local 4 --set topology.fat_tree.pods=4

The experiment is a file, or a case of cases.py. What follows `--` goes to `slowlight run`. Each kill has a
run of its own, which is stopped once it has made new progress. For a fair median, spread the kills evenly
over the time between two checkpoints.
"""
import argparse
import csv
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from cases import CASES

ROOT = Path(__file__).resolve().parents[1]


def summary(output: Path) -> Any:
    return json.loads((output / "summary.json").read_text())


def report_checkpoints(output: Path) -> None:
    with open(output / "partitions.csv") as table:
        rows = list(csv.DictReader(table))
    pauses: dict[str, float] = {}
    for row in rows:
        pauses[row["epoch"]] = max(pauses.get(row["epoch"], 0), float(row["checkpoint_s"]))
    taken = [pause for pause in pauses.values() if pause > 0.001]
    wall = sum(float(row["wall_s"]) for row in rows if row["partition"] == "0")
    parts = [path for path in output.glob(".state/run-*/checkpoints/*") if path.suffix != ".part"]
    newest = max((path.name.rpartition("-")[0] for path in parts), default="none")
    megabytes = sum(path.stat().st_size for path in output.glob(f".state/run-*/*s/{newest}-*")
                    if path.parent.name in ("checkpoints", "pages") and path.suffix != ".part") / 1e6
    print(f"{len(taken)} checkpoints, of which the last wrote {megabytes:.0f} MB, paused the run for "
          f"{', '.join(f'{pause:.2f}' for pause in taken)} s: {sum(taken) / wall:.1%} of {wall:.0f} s")
    sent = sum(int(row["bytes_sent"]) for row in rows)
    print(f"the partitions sent each other {sent / wall / 1e6:.0f} MB/s, "
          f"{sent / int(rows[-1]['end_ns']):.0f} MB per virtual ms", flush=True)


def recover(program: Path, words: list[str], kill_at: float) -> float:
    """Returns the seconds from the kill to new committed progress."""
    with tempfile.TemporaryDirectory() as scratch:
        output = Path(scratch) / "out"
        with subprocess.Popen([program, "run", *words, "-o", output]) as run:
            try:
                time.sleep(kill_at)
                status = json.loads(subprocess.check_output([program, "status", output, "--json"]))
                print(f"the launch took {summary(output)['setup_s']:.1f} s")
                report_checkpoints(output)
                os.kill(status["partitions"][-1]["pid"], signal.SIGKILL)
                killed = time.monotonic()
                while summary(output)["recoveries"] == 0:
                    if run.poll():
                        raise SystemExit("the run did not recover")
                    time.sleep(0.01)
                return time.monotonic() - killed
            finally:
                run.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("experiment")
    parser.add_argument("--kill-at", type=float, action="append", required=True, help="seconds after launch")
    parser.add_argument("--program", type=Path, default=ROOT / "build/slowlight")
    parser.add_argument("options", nargs="*")
    arguments = parser.parse_intermixed_args()
    words = [arguments.experiment]
    if case := CASES.get(arguments.experiment):
        words = [str(ROOT / case.file), *(f"--set={key}={value}" for key, value in case.settings.items())]
    times = []
    for kill_at in arguments.kill_at:
        times.append(recover(arguments.program, words + arguments.options, kill_at))
        print(f"from the kill to new committed progress: {times[-1]:.2f} s", flush=True)
    if len(times) > 1:
        print(f"the median: {statistics.median(times):.2f} s")


if __name__ == "__main__":
    main()
