#!/usr/bin/python3
"""Kills one worker of a local run, and reports what the failure and the checkpoints cost.

    bench/recovery.py examples/fattree-4096.yaml --kill-at 60 -- --local 4

What follows `--` goes to `slowlight run`. The run is stopped once it has made new progress.
"""
import argparse
import csv
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

SLOWLIGHT = Path(__file__).resolve().parents[1] / "build" / "slowlight"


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("experiment")
    parser.add_argument("--kill-at", type=float, required=True, help="seconds after launch")
    parser.add_argument("options", nargs="*")
    arguments = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as scratch:
        output = Path(scratch) / "out"
        command = [SLOWLIGHT, "run", arguments.experiment, "-o", output, *arguments.options]
        with subprocess.Popen(command) as run:
            try:
                time.sleep(arguments.kill_at)
                status = json.loads(subprocess.check_output([SLOWLIGHT, "status", output, "--json"]))
                print(f"the launch took {summary(output)['setup_s']:.1f} s")
                report_checkpoints(output)
                os.kill(status["partitions"][-1]["pid"], signal.SIGKILL)
                killed = time.monotonic()
                while summary(output)["recoveries"] == 0 and run.poll() is None:
                    time.sleep(0.05)
                print(f"from the kill to new committed progress: {time.monotonic() - killed:.1f} s")
            finally:
                run.terminate()


if __name__ == "__main__":
    main()
