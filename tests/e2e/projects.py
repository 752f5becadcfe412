"""Small projects whose guests run a shell script, and the commands that run them."""
import csv
import os
import subprocess

import pytest
import yaml

from harness import PATIENCE_S, SLOWLIGHT, Output, experiment, fat_tree, program, slowlight, wait_until

ONE = ("--local", 1, "--threads", 1)
OFTEN = ("--epoch", "20ms")
NOBODY = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user, or mount a disk")


def put(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


def project(root, script, *words, files={}, **settings):
    """Returns ROOT/exp/e.yaml. The script's own words name no file, so the launch copies none of those."""
    settings = {**experiment(program(0, "sh", "job", *words), topology=fat_tree(1, 1, 2)), **settings}
    put(root, {"exp/e.yaml": yaml.safe_dump(settings), "exp/job": script, **files})
    return root / "exp/e.yaml"


def attempt(*arguments, **options):
    return subprocess.run([SLOWLIGHT, *map(str, arguments)], capture_output=True, text=True,
                          timeout=PATIENCE_S, **options)


def run(file, output, *options, **popen):
    folder = Output(output)
    folder.process = slowlight("run", file, "-o", output, *ONE, *options, **popen)
    return folder


def interrupt(process, run):
    """Once the run has committed something."""
    wait_until(lambda: Output(run).virtual_ns > 0)
    process.terminate()
    process.wait(PATIENCE_S)


def rows(sweep):
    with open(sweep / "sweep.csv") as table:
        return {row["run"]: row for row in csv.DictReader(table)}


def as_user(user):
    return {"user": user, "group": user, "extra_groups": []}
