#!/usr/bin/python3
"""Watches a run from outside until it is killed, or for an hour. Needs only Python's own library.

    watch.py status SLOWLIGHT OUTPUT >> WATCHED/status.jsonl    beside the coordinator
    watch.py clocks STATE >> WATCHED/clocks-NAME.jsonl          beside each worker

Whoever causes the faults adds WATCHED/outages.jsonl: {"what": ..., "from": ..., "to": ...} for each stretch
of Unix time in which no clock may move. "ridden_out": true marks one that ends without a recovery, and
"only_links": true one in which every worker still answers `status`. The machines' clocks must agree.
An empty file WATCHED/lost says that the output folder had to be rebuilt.
"""
import json
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

LIFETIME_S = 3600


def statuses(slowlight, output):
    while True:
        asked = time.time()
        done = subprocess.run([slowlight, "status", output, "--json"], capture_output=True, text=True)
        yield done.returncode == 0 and {"asked": asked, "answered": time.time(), **json.loads(done.stdout)}
        time.sleep(0.1)


def clocks(state):
    """Each worker's mapped file, whenever it has changed."""
    last = {}
    while True:
        for path in Path(state).glob("clock-*"):
            try:
                clock_ns, next_ns, incarnation = struct.unpack_from("<qqQ", path.read_bytes())
            except (OSError, struct.error):  # the worker is starting or ending
                continue
            if incarnation and last.get(path) != (clock_ns, incarnation):
                last[path] = clock_ns, incarnation
                yield {"wall": time.time(), "file": path.name, "clock_ns": clock_ns, "next_ns": next_ns,
                       "incarnation": incarnation}
        yield None
        time.sleep(0.05)


def main():
    match sys.argv[1:]:
        case ["status", slowlight, output]:
            source = statuses(slowlight, output)
        case ["clocks", state]:
            source = clocks(state)
        case _:
            return __doc__
    print(flush=True)  # a kill can cut the last watcher's line at the end of a page
    deadline = time.monotonic() + LIFETIME_S
    while time.monotonic() < deadline:
        if line := next(source):
            os.write(sys.stdout.fileno(), f"{json.dumps(line)}\n".encode())


if __name__ == "__main__":
    sys.exit(main())
