"""Stands in for a cluster on one machine: workers started by hand, each with its own disk, and a loaded
experiment that faults can be aimed at. (PYTEST_DONT_REWRITE: tests import it before it is a plugin.)"""
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import (GUESTS, SLOWLIGHT, TEST_GUESTS, Lab, fat_tree, flow_experiment, program, slowlight,
                     wait_until, PATIENCE_S)

SECRET = "a-secret-for-tests-only-8f3a1c"
WITH_TOKEN = {**os.environ, "SLOWLIGHT_TOKEN": SECRET}

# Many epochs and checkpoints in a short run.
BRISK = ("--epoch", "50ms", "--checkpoint-every", "150ms")
# On a crowded machine even a paced run may shift its hosts, let a worker sit out or leave it out. So a test
# needs this if it strikes a certain worker, or counts the partitions or the restores.
ALL_PLAY = "--no-rebalance"
MS = 1_000_000


def loaded(transport=GUESTS / "transport", **settings):
    """Web-search flows, and chatter that is logged. It is paced, so it lasts 3 s on the fastest machine."""
    base = flow_experiment("6ms", topology=fat_tree(4, 2, 2), stop="8ms", dilation=400)
    base["programs"] = [program("all", transport, "{index}", "{flows}"),
                        program("all", TEST_GUESTS / "gossip", "{index}", "{hosts}")]
    return {**base, **settings}


def results(output):
    return output.digest, (output.path / "flows.csv").read_text(), output.host_files()


@pytest.fixture(scope="session")
def expected(tmp_path_factory):
    """The undisturbed run's results."""
    output = Lab(tmp_path_factory.mktemp("undisturbed")).run(loaded(dilation="auto"))
    assert output.summary["packets"]["delivered"] > 50_000 and len(output.host_files()) >= 32
    return results(output)


def assert_whole(output, expected, process=None):
    """The run ends with the undisturbed results, and its records pass the audit."""
    assert (process or output.process).wait(PATIENCE_S) == 0, log_of(output)
    assert results(output) == expected
    slowlight("verify", output.path)


def log_of(output):
    return "".join(path.read_text() for path in sorted(output.path.parent.glob("process*.log")))


def events(output):
    path = output.path / "events.log"
    return path.read_text() if path.exists() else ""


def status(output):
    done = subprocess.run([SLOWLIGHT, "status", output.path, "--json"], capture_output=True, text=True)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None}


def while_alive(output, condition):
    def check():
        assert output.process.poll() is None, log_of(output)
        return condition()
    return wait_until(check)


def await_progress(output, ns, recoveries=0):
    """Returns the workers' process ids, once the run has committed so much after so many recoveries."""
    def reached():
        now = status(output)
        if now["state"] != "running" or now["recoveries"] < recoveries:
            return None
        # `status` gives no figure while workers may bring more of a lost folder.
        committed = output.virtual_ns if now["committed_ns"] is None else now["committed_ns"]
        return committed >= ns and [partition["pid"] for partition in now["partitions"]]
    return while_alive(output, reached)


def kill(*pids, signum=signal.SIGKILL):
    for pid in pids:
        os.kill(pid, signum)


def shifting(seed):
    """An environment in which a run hands elements from worker to worker after every other epoch."""
    return {**WITH_TOKEN, "SLOWLIGHT_TEST_SHIFTS": str(seed)}


def assert_outlives_a_kill_and_a_move(lab, settings):
    """And many shifts. The experiment must last well over 2 ms."""
    expected = results(lab.run(settings))
    output = lab.start({**settings, "dilation": 700}, "--local", 3, "--threads", 1, *BRISK, env=shifting(1))
    workers, kills = await_progress(output, MS), 0
    while "restoring" not in events(output):  # which the loss of one that sits out does not need
        kill(next(filter(is_alive, workers)))
        kills += 1
        workers = await_progress(output, MS, recoveries=kills)
    kill(await_progress(output, 2 * MS)[-1], signum=signal.SIGTERM)
    while_alive(output, lambda: "has left" in events(output))
    assert_whole(output, expected)
    assert "restoring the checkpoint" in events(output)


def children_of(pid):
    """Looks again if a thread ends meanwhile, since its children then pass to another."""
    tasks = Path(f"/proc/{pid}/task")
    while True:
        try:
            return [int(word) for task in tasks.iterdir() for word in (task / "children").read_text().split()]
        except (FileNotFoundError, ProcessLookupError):
            assert Path("/proc/thread-self/children").exists(), "this kernel lists no children"
            if not os.path.exists(tasks):
                return []


def family(pid):
    """A process and all that descend from it."""
    return [pid] + [each for child in children_of(pid) for each in family(child)]


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


def free_port(ports=iter(random.sample(range(10_000, 32_000), 22_000))):
    """Below those that the kernel hands out, so that nobody gets it before its owner listens."""
    for port in ports:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port


class Machines:
    """A coordinator's address, and workers that join it."""

    def __init__(self, lab):
        self.lab = lab
        self.address = f"127.0.0.1:{free_port()}"
        self.workers = {}

    def disk(self, name):
        return self.lab.path / f"disk{name}"

    def add(self, name, *options, join=None, threads=1, env=WITH_TOKEN, **popen):
        self.workers[name] = self.lab.spawn("worker", "--join", join or self.address, "--threads", threads,
                                            "--state", self.disk(name), *options, env=env, **popen)
        return self.workers[name]

    def crash(self, *names):
        for name in names:
            self.workers[name].kill()
        for name in names:
            self.workers[name].wait()

    def placement(self, workers):
        return "--listen", self.address, "--workers", workers, *BRISK

    def start(self, settings, workers, *options, alone=False):
        """Starts the coordinator and, unless `alone`, those of the workers 0, 1... not yet added."""
        for name in range(0 if alone else workers):
            if name not in self.workers:
                self.add(name)
        return self.lab.start(settings, *self.placement(workers), *options, env=WITH_TOKEN)

    def resume(self, output, workers, *options):
        output.process = self.lab.spawn("resume", output.path, *self.placement(workers), *options,
                                        env=WITH_TOKEN)
