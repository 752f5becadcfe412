"""Checks that hold for any program: it agrees with Linux, and its results do not depend on the placement."""
import json
import os
import signal
import subprocess
import tempfile
from difflib import unified_diff

import yaml

from harness import PATIENCE_S, ROOT, experiment, program, slowlight, wait_until

# Long enough for the kill to come well before the end.
PACED_WALL_S = 4


def agrees_with_linux(lab, *command, **settings):
    """Runs a command natively and on one host, each time in an empty folder. Returns the common output.

    The native run has a loopback of its own, where no earlier test's connection holds a port.
    """
    with tempfile.TemporaryDirectory(dir=lab.path) as folder:
        native = subprocess.run([ROOT / "tools" / "isolated", *map(str, command)], cwd=folder,
                                stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S,
                                check=True).stdout
    assert native, "the program printed nothing"
    emulated = lab.run(experiment(program(0, *command), **settings)).text(0)
    assert emulated == native, "".join(unified_diff(native.splitlines(True), emulated.splitlines(True), n=1))
    return native


def example(name):
    return yaml.safe_load((ROOT / "examples" / "programs" / f"{name}.yaml").read_text())


def run_with_killed_worker(lab, settings, virtual_ns, kill_ns=None):
    """Paces a run of this virtual length on three workers, and kills the first once `kill_ns` is committed.

    By default that is a tenth of the run.
    """
    kill_ns = kill_ns or virtual_ns / 10
    dilation = max(1, round(PACED_WALL_S * 1e9 / virtual_ns))
    output = lab.start({**settings, "dilation": dilation},
                       "--local", 3, "--epoch", "50ms", "--checkpoint-every", "50ms")
    wait_until(lambda: output.process.poll() is not None or output.virtual_ns > kill_ns)
    partitions = json.loads(slowlight("status", output.path, "--json").stdout)["partitions"]
    os.kill(partitions[0]["pid"], signal.SIGKILL)
    assert output.process.wait(PATIENCE_S) == 0, output.summary["reason"]
    assert output.summary["recoveries"] >= 1
    return output


def run_everywhere(lab, settings, kill_ns=None):
    """Runs on one worker, on three, and on three of which one is killed. Returns the common output."""
    alone = lab.run(settings)
    spread = lab.run(settings, "--local", 3)
    for other in spread, run_with_killed_worker(lab, settings, alone.summary["virtual_ns"], kill_ns):
        assert other.host_files() == alone.host_files()
        assert other.digest == alone.digest
    return alone
