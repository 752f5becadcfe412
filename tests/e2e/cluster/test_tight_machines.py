"""Workers whose limits leave room for their shares, and for little more."""
import re
import resource
import subprocess
from pathlib import Path

import pytest
import yaml

from cluster.test_shifts import start_endless_epoch
from harness import PATIENCE_S, experiment, fat_tree, program, wait_until
from machines import Machines, await_progress, events, family, kill, shifting, while_alive
from projects import as_user, needs_root

TICKS = experiment(program("all", "sh", "-c", "while :; do echo; sleep 0.1; done"), stop="3s",
                   topology=fat_tree(2, 3, 8, latency="1ms"), host={"per_process": 1})


def tight(lab, count, descriptors):
    """A worker needs a descriptor for each host, two for each peer, and 69."""
    machines = Machines(lab)
    limit = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))}
    for name in range(count):
        machines.add(name, **limit)
    return machines, limit


def test_no_shift_exceeds_a_limit_and_a_needed_worker_is_taken_however_often_it_restarts(lab):
    expected = lab.run(TICKS).digest
    machines, limit = tight(lab, 3, 69 + 4 + 20)
    output = lab.start({**TICKS, "dilation": 2}, *machines.placement(3), env=shifting(1))
    await_progress(output, 500_000_000)
    assert "restoring" not in events(output)
    for name in (1, 1, 2):
        losses = events(output).count("lost worker")
        machines.crash(name)
        while_alive(output, lambda: events(output).count("lost worker") > losses)
        short_handed = events(output).count("on 1 workers")
        while_alive(output, lambda: events(output).count("on 1 workers") > short_handed)
        whole = events(output).count("on 3 workers")
        machines.add(name, **limit)
        while_alive(output, lambda: events(output).count("on 3 workers") > whole)
    assert output.process.wait(PATIENCE_S) == 0 and output.digest == expected


@needs_root
@pytest.mark.parametrize("limit", [3, 14, 22])  # the coordinator's own threads, a worker's, and its work's
def test_a_lack_of_threads_is_named(shared, limit):
    (shared / "in").mkdir()
    (shared / "in/e.yaml").write_text(yaml.safe_dump(experiment(program(0, "true"))))
    done = subprocess.run([shared / "slowlight", "run", "in/e.yaml", "-o", "out", "--threads", "1"],
                          cwd=shared, **as_user(61100 + limit), capture_output=True, text=True,
                          timeout=PATIENCE_S,
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (limit, limit)))
    assert done.returncode == 2 and "ulimit -u" in done.stderr


def test_causal_sync_cuts_a_pod_that_no_worker_can_hold(lab):
    machines, _ = tight(lab, 3, 69 + 4 + 20)
    output = machines.start({**TICKS, "sync": "causal", "stop": "200ms"}, 3)
    assert output.process.wait(PATIENCE_S) == 0 and output.summary["recoveries"] == 0


@pytest.mark.parametrize("on_failure", ["resume", "abort"])
def test_a_killed_guest_brings_in_those_that_sit_out_unless_the_run_is_to_abort(lab, on_failure):
    output = start_endless_epoch(lab, "--on-failure", on_failure)
    pids = await_progress(output, 0)
    kill(max(map(family, pids), key=len)[-1])
    if on_failure == "abort":
        wait_until(lambda: output.process.poll() is not None or "restoring" in events(output))
        assert output.process.poll() == 1 and "killed from outside" in output.summary["reason"]
    else:
        await_progress(output, 1, recoveries=1)
        assert "all 3 workers share the hosts evenly" in events(output)


def test_a_worker_that_hands_on_its_hosts_holds_few_of_their_pages(lab):
    """Its two hosts have 100 MB each that do not compress."""
    hold = "import os, time; table = os.urandom(100_000_000); [time.sleep(0.001) for _ in range(10 ** 6)]"
    settings = experiment(program("all", "/usr/bin/python3", "-S", "-c", hold), stop="1000s",
                          topology=fat_tree(2, 3, 1, latency="100us"))
    output = lab.start(settings, "--local", 3, "--threads", 1, "--epoch", "50ms", "--checkpoint-every", "1h",
                       env=shifting(7))
    giver = await_progress(output, 1)[0]
    while_alive(output, lambda: "out: 0" in events(output))
    while_alive(output, lambda: any(float(row["move_s"] or 0) for row in output.table("partitions.csv")))
    peak_kb = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{giver}/status").read_text())[1])
    assert peak_kb < 160_000
