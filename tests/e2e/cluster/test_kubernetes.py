"""The commands of examples/kubernetes.yml run as they stand, each as process 1 of a sandbox that is like a
pod: its own root, host name and process ids, and no capabilities. All share one private loopback."""
import os
import re
import shutil
import signal
import subprocess

import pytest
import yaml

from harness import BUILD, PATIENCE_S, ROOT, SLOWLIGHT, Output, wait_until
from machines import (MS, SECRET, WITH_TOKEN, Machines, assert_whole, await_progress, children_of, events,
                      loaded)

pytest_plugins = ["machines"]
JOBS = {entry["metadata"]["name"]: entry["spec"]
        for entry in yaml.safe_load_all((ROOT / "examples/kubernetes.yml").read_text())
        if entry["kind"] == "Job"}
SANDBOX = ["bwrap", "--unshare-pid", "--as-pid-1", "--unshare-uts", "--unshare-ipc", "--die-with-parent",
           "--cap-drop", "ALL", "--proc", "/proc", "--dev", "/dev"]


class Node:
    """Starts containers, and starts again those that fail."""

    def __init__(self, lab, network):
        self.lab, self.network = lab, network
        self.commands, self.containers = {}, {}
        (lab.path / "hosts").write_text("127.0.0.1 localhost slowlight slowlight-standby\n")

    def add(self, name, job, image=()):
        container, = JOBS[job]["template"]["spec"]["containers"]
        mount, = container["volumeMounts"]
        (self.lab.path / name).mkdir()
        cores = sorted(os.sched_getaffinity(0))
        self.commands[name] = [
            "nsenter", f"--net={self.network}", "taskset", "-c", str(cores[len(self.commands) % len(cores)]),
            *SANDBOX, "--hostname", name, "--ro-bind", self.lab.path / "hosts", "/etc/hosts",
            "--ro-bind", SLOWLIGHT, "/opt/slowlight", "--bind", self.lab.path / name, mount["mountPath"],
            *(word for pair in image for word in ("--ro-bind-try", *pair)), *container["command"]]
        self.start(name)

    def start(self, name):
        environment = {"PATH": "/opt:/usr/bin:/bin", "SLOWLIGHT_TOKEN": SECRET}
        with open(self.lab.path / f"process-{name}.log", "a") as log:
            self.containers[name] = subprocess.Popen(self.commands[name], env=environment, stdout=log,
                                                     stderr=log)
        self.lab.processes.append(self.containers[name])

    def restart_failed(self):
        failed = [name for name, container in self.containers.items() if container.poll()]
        for name in failed:
            self.start(name)
        return len(failed)


@pytest.fixture
def node(lab):
    if not shutil.which("bwrap") or subprocess.run(
            ["unshare", "--net", *SANDBOX, "--ro-bind", SLOWLIGHT, "/s", "/s", "--version"],
            capture_output=True).returncode:
        pytest.skip("needs bubblewrap, and the right to make namespaces")
    with subprocess.Popen([ROOT / "tools/isolated", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        yield Node(lab, f"/proc/{holder.pid}/ns/net")


@pytest.fixture
def output(lab, node):
    """Of a run that is under way."""
    (lab.inputs / "experiment.yaml").write_text(yaml.safe_dump(loaded(dilation=1000)))
    for index in range(JOBS["slowlight-workers"]["parallelism"]):
        node.add(f"worker{index}", "slowlight-workers")
    image = [(path, path) for path in ("/usr", "/bin", "/lib", "/lib64", BUILD)]
    node.add("head", "slowlight-head", [*image, (lab.inputs, "/experiment")])
    node.add("standby", "slowlight-standby", [*image, (lab.inputs, "/experiment")])
    output = Output(lab.path / "head/out")

    def has_progress():
        assert node.containers["head"].poll() is None, (lab.path / "process-head.log").read_text()
        return output.virtual_ns > MS / 10 and "is following" in events(output)

    wait_until(has_progress)
    return output


@pytest.mark.parametrize("is_evicted_later", [False, True])
def test_the_standby_finishes_the_run_if_the_head_s_node_is_lost(lab, node, output, expected,
                                                                 is_evicted_later):
    for name in ("head", "worker0"):
        node.containers.pop(name).kill()
    node.add("replacement", "slowlight-workers")
    copy = Output(lab.path / "standby/out")
    if is_evicted_later:
        wait_until(lambda: "took over" in events(copy))
        os.kill(children_of(node.containers["standby"].pid)[0], signal.SIGTERM)
        assert node.containers["standby"].wait(PATIENCE_S) == 1
        wait_until(lambda: not node.restart_failed() and node.containers["standby"].poll() == 0)
    assert_whole(copy, expected, node.containers["standby"])
    assert node.containers["replacement"].wait(PATIENCE_S) == 0


def test_the_pods_finish_a_run_although_the_head_is_evicted(node, output, expected):
    os.kill(children_of(node.containers["head"].pid)[0], signal.SIGTERM)
    assert node.containers["head"].wait(PATIENCE_S) == 1
    restarts = []

    def has_ended():
        restarts.append(node.restart_failed())
        assert sum(restarts) <= JOBS["slowlight-workers"]["backoffLimit"]
        return node.containers["head"].poll() == 0

    wait_until(has_ended)
    assert_whole(output, expected, node.containers["head"])
    # On a crowded machine some may later be left out as slow, but for no other reason.
    resumed = events(output).partition("resumed")[2]
    assert re.search("restoring .* on 16 workers", resumed)
    assert output.summary["partitions"] >= 16 - resumed.count("is slow, so the others go on without it")


def test_a_worker_that_leaves_on_notice_is_no_success_of_its_job(lab):
    """After one success, a job replaces no pod."""
    container, = JOBS["slowlight-workers"]["template"]["spec"]["containers"]
    machines = Machines(lab)
    here = {"slowlight:7000": machines.address, "slowlight-standby:7001": machines.address,
            "/state": machines.disk(0)}
    worker = lab.spawn(*(here.get(word, word) for word in container["command"][1:]), env=WITH_TOKEN)
    output = machines.start(loaded(dilation=100_000), 1, alone=True)
    await_progress(output, 1)
    worker.terminate()
    assert worker.wait(PATIENCE_S) == 1
    wait_until(lambda: "has left" in events(output))
