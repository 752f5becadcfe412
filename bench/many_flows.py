#!/usr/bin/python3
"""Shows what a run of very many flows costs before its first commit, and at the coordinator.

    bench/many_flows.py 100 [--whole] [--program OTHER/slowlight] [-- --local 4]

The reference's 4,096 hosts play so many million flows of 100 bytes. The run is killed at its first commit,
unless --whole is given, which needs 130 bytes of disk for each flow. The disk is that of the whole file
system, since some files have no name.
"""
import argparse
import re
import shutil
import subprocess
import time
from pathlib import Path

from failing_machines import ROOT, workplace

FLOWS_PER_MS = 1.024e6


def peak_bytes(process: subprocess.Popen[bytes]) -> int:
    found = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(found[0]) * 1024 if found else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("millions", type=float)
    parser.add_argument("options", nargs="*", help="of the run")
    parser.add_argument("--whole", action="store_true")
    parser.add_argument("--program", type=Path, default=ROOT / "build/slowlight")
    parser.add_argument("--scratch", type=Path, help="where the folders go")
    arguments = parser.parse_intermixed_args()
    settings = [f"traffic.duration={arguments.millions * 1e9 / FLOWS_PER_MS:.0f}us", "traffic.sizes=100B",
                "traffic.load=0.002", "traffic.incast=null", "traffic.measure.from=0s", "stop=10s"]
    with workplace(arguments.scratch) as (scratch, processes):
        output, used, began = scratch / "out", shutil.disk_usage(scratch).used, time.monotonic()
        command = [arguments.program, "run", ROOT / "examples/fattree-4096.yaml", "-o", output,
                   *(f"--set={each}" for each in settings), *(arguments.options or ["--local", "1"])]
        processes.append(run := subprocess.Popen(command, stdout=subprocess.DEVNULL))
        peak = disk = 0

        def report(event: str) -> None:
            print(f"{event} after {time.monotonic() - began:.1f} s: {peak / 1e9:.2f} GB at the coordinator, "
                  f"{disk / 1e9:.2f} GB of disk", flush=True)

        has_committed = False
        while run.poll() is None and (arguments.whole or not has_committed):
            peak, disk = max(peak, peak_bytes(run)), max(disk, shutil.disk_usage(scratch).used - used)
            if not has_committed and (has_committed := (output / "committed/000000.manifest").exists()):
                report("The first commit")
            time.sleep(0.05)
        if run.returncode:
            raise SystemExit("the run failed")
        if arguments.whole:
            report("The end")
            subprocess.run([arguments.program, "verify", output], check=True, stdout=subprocess.DEVNULL)
            report("Verified")


if __name__ == "__main__":
    main()
