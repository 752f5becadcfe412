"""Elements change workers within an incarnation, and no result shows it."""
import contextlib
import csv
import os
import random
import re
import signal
import subprocess
import threading
import time

import pytest

from harness import experiment, fat_tree, flow_experiment, program, slowlight, wait_until
from machines import (BRISK, MS, WITH_TOKEN, Machines, assert_whole, await_progress, events, family, kill,
                      loaded, results, shifting, status, while_alive)

# Two more processes, with a full pipe between them.
PIPE = "i=0; while :; do i=$((i + 1)); echo $i; done | while read i; do echo $i; sleep 0.0005; done"
OWN_NAME = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"']
# Among processes of its own, each new one of which gets the lowest free id.
FEW_IDS = ["unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-ec", """
    rewind() { echo 1 >/proc/sys/kernel/ns_last_pid; }
    rewind; while sleep 0.01; do rewind; done & "$@"
    """, "sh"]
KINDS = {
    "strict": {},
    "causal": {"sync": "causal", "switch": {"port_buffer": "30kB"}},
    "planes": {"sync": "causal", "topology": fat_tree(2, 4, 2)},
}


def shifts(output):
    return events(output).count("elements move")


@pytest.mark.parametrize("kind", KINDS)
def test_drawn_shifts_and_a_kill_during_one_give_the_undisturbed_results(lab, kind):
    draw = random.Random(kind)
    settings = loaded(stop="2ms", dilation=1000, **KINDS[kind])
    settings["programs"].append(program([1, 6, 12], "sh", "-c", PIPE))
    settings["traffic"].update(payload=draw.choice(["fresh", "reused"]),
                               incast={"senders": 8, "size": "100kB", "load": 0.1})
    expected = results(lab.run({**settings, "dilation": "auto"}))
    lists = {"SLOWLIGHT_TEST_WITHOUT": random.Random(f"{kind} lists").choice(["list_files", ""])}
    output = lab.start(settings, "--local", 3 if kind == "causal" else 4, "--threads", draw.choice([1, 2]),
                       *BRISK, env=shifting(draw.randrange(100)) | lists)
    victim = draw.choice(await_progress(output, MS // 2))
    before = shifts(output)
    while_alive(output, lambda: shifts(output) > before)
    kill(victim)
    assert_whole(output, expected)
    assert shifts(output) > 5 and output.summary["recoveries"] == 1


def test_a_shift_calls_no_roll_and_leaves_no_process_behind(lab):
    machines = Machines(lab)
    workers = [machines.add(name) for name in range(3)]
    settings = flow_experiment("10s", stop="10s", host={"per_process": 1})
    output = lab.start(settings, *machines.placement(3), env=shifting(1))
    while_alive(output, lambda: shifts(output) > 20)
    # Each worker also has the process that starts its guests.
    wait_until(lambda: sum(len(family(worker.pid)) for worker in workers) <= 32 + 3 * 3)
    logs = [path.read_text() for path in lab.path.glob("process*.log")]
    assert sum(log.count("running partition") for log in logs) == 3


def test_a_replay_shifts_too(lab):
    settings = loaded(stop="3ms", dilation=1000)
    expected = results(lab.run({**settings, "dilation": "auto"}))
    output = lab.start(settings, "--local", 3, "--threads", 1, "--epoch", "50ms", "--checkpoint-every", "1h",
                       env=shifting(1))
    kill(*await_progress(output, MS))
    assert_whole(output, expected)
    assert "elements move" in events(output).partition("restoring")[2].partition("new progress")[0]


def test_a_guest_may_get_the_process_id_of_one_that_has_left(lab):
    if subprocess.run([*FEW_IDS, "true"], capture_output=True).returncode != 0:
        pytest.skip("this kernel gives a process no ids of its own")
    settings = experiment(program("all", "sh", "-c", PIPE), stop="1000s", dilation=1000)
    output = lab.start(settings, "--local", 2, "--threads", 1, *BRISK, env=shifting(1), prefix=FEW_IDS)
    while_alive(output, lambda: shifts(output) > 15 or "restoring" in events(output))
    assert "restoring" not in events(output)


@contextlib.contextmanager
def robbed(*pids):
    """Leaves these processes a tenth of the time."""
    over = threading.Event()

    def rob():
        while not over.wait(0.008):
            kill(*pids, signum=signal.SIGSTOP)
            time.sleep(0.072)
            kill(*pids, signum=signal.SIGCONT)

    robber = threading.Thread(target=rob)
    robber.start()
    try:
        yield
    finally:
        over.set()
        robber.join()


def skip_without_own_names():
    if subprocess.run([*OWN_NAME, "a", "true"], capture_output=True).returncode != 0:
        pytest.skip("this kernel gives a process no name of its own")


def with_a_bench(lab, workers):
    """Two pods need two of the machines, each of which has a name of its own."""
    skip_without_own_names()
    settings = flow_experiment("100s", stop="100s", sync="causal", topology=fat_tree(2, 2, 4))
    machines = Machines(lab)
    for name in range(workers):
        machines.add(name, prefix=[*OWN_NAME, f"machine{name}"])
    return machines, settings


def start_with_a_bench(lab, workers):
    machines, settings = with_a_bench(lab, workers)
    output = machines.start(settings, workers)
    return output, await_progress(output, 1)


def start_endless_epoch(lab, *options):
    """On three machines. Returns once the hosts have their files, and are at work."""
    machines, settings = with_a_bench(lab, 3)
    output = lab.start(settings, "--listen", machines.address, "--workers", 3, "--epoch", "10h", *options,
                       env=WITH_TOKEN)
    while_alive(output, lambda: any((each["clock_ns"] or 0) > MS
                                    for each in status(output).get("partitions", [])))
    return output


def team(output):
    log = output.path / "partitions.csv"
    if not log.exists():  # it is begun only after the first commit
        return set()
    rows = [row for row in csv.DictReader(log.read_text().splitlines()) if row["copied_s"]]
    whole = [row for row in rows if int(row["epoch"]) == max(int(rows[-1]["epoch"]) - 1, 0)]
    return {int(row["partition"]) for row in whole if row["windows"] != "0"}


def stop_and_verify(output):
    output.process.terminate()
    output.process.wait()
    slowlight("verify", output.path)


def test_many_separate_machines_are_levelled_and_give_the_undisturbed_results(lab):
    skip_without_own_names()
    settings = flow_experiment("100s", stop="100s", sync="causal", topology=fat_tree(4, 2, 2))
    machines, cores = Machines(lab), sorted(os.sched_getaffinity(0))
    for name in range(8):  # each with a thread for each of its cores, so that it warms them
        core = str(cores[name % len(cores)])
        machines.add(name, prefix=["taskset", "-c", core, *OWN_NAME, f"machine{name}"])
    output = machines.start(settings, 8)
    pids = await_progress(output, 1)
    first = min(while_alive(output, lambda: team(output)))
    with robbed(pids[first]):
        while_alive(output, lambda: first not in (team(output) or {first}))
    stop_and_verify(output)
    assert "restoring" not in events(output)
    alone = lab.run({**settings, "stop": f"{output.summary['virtual_ns']}ns"})
    assert alone.summary["packets"] == output.summary["packets"]


def test_a_robbed_machine_sits_out_and_is_taken_back_with_no_restore(lab):
    output, pids = start_with_a_bench(lab, 3)
    first = min(while_alive(output, lambda: team(output)))
    with robbed(pids[first]):
        while_alive(output, lambda: len(team(output)) == 2 and first not in team(output))
    with robbed(pids[min(team(output))]):
        while_alive(output, lambda: first in team(output))
    stop_and_verify(output)
    assert "2 of the 3 workers start" in events(output) and "restoring" not in events(output)


def test_a_replay_moves_work_off_a_robbed_machine_too(lab):
    machines, settings = with_a_bench(lab, 4)
    output = machines.start(settings, 4, "--epoch", "200ms", "--checkpoint-every", "1h")
    await_progress(output, 1)
    while_alive(output, lambda: len(output.table("epochs.csv")) > 20)  # a shift needs an epoch's end

    def at_work():
        return [each["pid"] for each in status(output).get("partitions", [])
                if each["clock_ns"] and each["next_ns"] < 100_000 * MS]

    def has_killed_a_member():
        """One that is stopped cannot hand its pod on meanwhile."""
        victim = while_alive(output, at_work)[-1]
        kill(victim, signum=signal.SIGSTOP)
        is_member = len(set(at_work()) - {victim}) < 2
        kill(victim, signum=signal.SIGKILL if is_member else signal.SIGCONT)
        return is_member
    while_alive(output, has_killed_a_member)
    while_alive(output, lambda: "restoring" in events(output))
    with robbed(while_alive(output, at_work)[0]):
        pattern = "(?s)restoring.*?(elements move|new progress)"
        news = while_alive(output, lambda: re.search(pattern, events(output)))
    assert news[1] == "elements move"
    await_progress(output, 1, recoveries=1)
    stop_and_verify(output)


def test_the_team_still_changes_beside_a_vacant_partition(lab):
    output, pids = start_with_a_bench(lab, 4)
    members = while_alive(output, lambda: team(output))
    lost = pids[min({0, 1, 2, 3} - members)]
    kill(lost)
    while_alive(output, lambda: lost not in await_progress(output, 1, recoveries=1))
    pids = while_alive(output, lambda: {each["id"]: each["pid"] for each in status(output)["partitions"]})
    first = min(while_alive(output, lambda: team(output)))
    with robbed(pids[first]):
        while_alive(output, lambda: first not in (team(output) or {first}))
    stop_and_verify(output)


def test_a_keeper_that_sits_out_and_has_a_slow_disk_is_left_out(lab):
    """Only the first two workers store anything of an epoch that they sit out."""
    output, pids = start_with_a_bench(lab, 3)
    idle = min(while_alive(output, lambda: team(output)))
    with robbed(pids[idle]):
        while_alive(output, lambda: idle not in (team(output) or {idle}))
    with subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", "-p", str(pids[idle]), "-e", "trace=fsync",
                           "-e", "inject=fsync:delay_enter=200ms"]) as slowing:
        try:
            while_alive(output, lambda: " is slow, so " in events(output))
        finally:
            slowing.terminate()
    assert f"pid {pids[idle]}) is slow, so the others go on without it" in events(output)
    while_alive(output, lambda: pids[idle] not in await_progress(output, 1))
    stop_and_verify(output)
    assert output.summary["partitions"] == 2


def test_all_take_part_if_the_first_team_lacks_memory(lab):
    """Each of four machines has just too little address space for one of the two pods."""
    skip_without_own_names()
    settings = flow_experiment("50us", sync="causal", topology=fat_tree(2, 2, 2))
    refused = lab.start(settings, "--local", 2, "--threads", 1, prefix=["prlimit", "--as=4000000000"])
    assert refused.process.wait() == 2
    [log] = lab.path.glob("process*.log")
    needed_mb = int(re.findall(r"4 hosts on this worker need (\d+) MB of address space", log.read_text())[0])
    machines = Machines(lab)
    for name in range(4):
        machines.add(name, prefix=[*OWN_NAME, f"machine{name}", "prlimit", f"--as={needed_mb - 1}000000"])
    expected = results(lab.run(settings))  # first, since each run writes the experiment's file
    output = machines.start(settings, 4)
    assert_whole(output, expected)
    assert "sit out" not in events(output) and output.summary["recoveries"] == 0


@pytest.mark.parametrize("victim", ["idle", "coordinator"])
def test_no_clock_moves_while_one_that_owns_none_is_paused(lab, victim):
    output = start_endless_epoch(lab, "--failure-timeout", "1h")

    def clocks_when(state):
        now = while_alive(output, lambda: (answer := status(output))["state"] == state and answer)
        return [each["clock_ns"] or 0 for each in now["partitions"]]

    idle = status(output)["partitions"][clocks_when("running").index(0)]["pid"]
    pid = idle if victim == "idle" else output.process.pid
    kill(pid, signum=signal.SIGSTOP)
    seen = [max(clocks_when("frozen")) for _ in range(4)]
    kill(pid, signum=signal.SIGCONT)
    assert seen[-1] - seen[0] <= 32_000  # the bound
    while_alive(output, lambda: max(clocks_when("running")) > seen[-1] + 32_000)
