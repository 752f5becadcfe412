"""A host resolves its flows' waits: the file at SLOWLIGHT_STARTS, and the times in it.

Beside the player runs a program that is given the same list, and copies out all that the file tells it.
"""
import csv
import heapq
import random
import subprocess
from collections import defaultdict

import pytest

from harness import experiment, fat_tree, program, slowlight
from linux_hosts import python
from stock import run_everywhere

UPTIME_NS = 10**12
START_NS = 200_000
HOSTS = 4
LISTENER = program("all", "sh", "-c", 'cp {flows} list.csv; exec cat "$SLOWLIGHT_STARTS" > starts.csv')
COUNTED = {"cpu": "counted", "cores": 2}


def played(guest, traffic, seed=1, **settings):
    name, *options = guest.split()
    return experiment(program("all", name, "{index}", "{flows}", *options), LISTENER,
                      topology=fat_tree(1, 2, 2), traffic={"start": f"{START_NS}ns", **traffic}, seed=seed,
                      faults=[{"link": f"tor{host // 2}>h{host}", "loss": "2%"} for host in range(HOSTS)],
                      **settings)


class Host:
    """What one host was given, reported and was told."""

    def __init__(self, output, index):
        def pairs(name):
            return [tuple(map(int, row.split(","))) for row in output.text(index, name).split()]
        flows = list(csv.DictReader(output.text(index, "list.csv").splitlines()))
        self.sent = [flow for flow in flows if flow["src"] == str(index)]
        self.received = [flow for flow in flows if flow["dst"] == str(index)]
        self.reports = pairs("completions.csv")
        self.done = dict(self.reports)
        told = pairs("starts.csv")
        listed = {int(flow["flow"]): flow["start_ns"] for flow in self.sent}
        assert sorted(flow for flow, _ in told) == [flow for flow, start in listed.items() if not start]
        self.starts = {flow: int(start) for flow, start in listed.items() if start} | dict(told)

    def done_of(self, flows):
        return [self.done[int(flow["flow"])] for flow in flows]


def ring_starts(host, iterations, compute_ns):
    """A rank passes each piece on once it has come, and enters the next iteration after its last."""
    came, starts = host.done_of(host.received), []
    steps, entered = len(came) // iterations, UPTIME_NS + START_NS
    for first in range(0, len(came), steps):
        starts += [entered] + [max(entered, time) for time in came[first:first + steps - 1]]
        entered = max(came[first:first + steps][-HOSTS:]) + compute_ns
    return starts


def all_to_all_starts(host, iterations, compute_ns, window):
    came, acknowledged, starts = host.done_of(host.received), host.done_of(host.sent), []
    peers, entered = HOSTS - 1, UPTIME_NS + START_NS
    for first in range(0, iterations * peers, peers):
        starts += [entered] * window + acknowledged[first:first + peers - window]
        entered = max(came[first:first + peers] + acknowledged[first:first + peers][-window:]) + compute_ns
    return starts


@pytest.mark.parametrize("seed, guest, host", [
    (1, "transport", {}), (2, "minimal", {}), (3, "tcp", {"stack": "linux"}), (4, "transport", COUNTED),
    (5, "sctp", {}), (6, "rdma", {"rdma": {}}), (7, "rdma --poll 1", {"rdma": {}})])
def test_a_drawn_collective_starts_each_flow_when_its_reports_say(lab, seed, guest, host):
    draw = random.Random(seed)
    kind = ["ring_all_reduce", "all_to_all", "all_gather"][seed % 3]
    iterations, compute_ns = draw.randint(2, 6), draw.choice([0, draw.randint(1, 50_000)])
    window = {"window": draw.randint(1, 2)} if kind == "all_to_all" else {}
    collective = {"size": f"{draw.randint(50, 300)}kB", "iterations": iterations,
                  "compute": f"{compute_ns}ns", **window}
    traffic = {kind: collective, "completion": draw.choice(["sender", "receiver"])}
    output = lab.run(played(guest, traffic, seed, host=host))
    assert output.summary["packets"]["dropped"] > 0
    for index in range(HOSTS):
        each = Host(output, index)
        expected = (all_to_all_starts if window else ring_starts)(each, iterations, compute_ns, **window)
        assert [each.starts[int(flow["flow"])] for flow in each.sent] == expected
    slowlight("verify", output.path)


def test_each_player_of_a_host_is_told_of_its_own_flows(lab):
    rings = [{"name": name, "size": "100kB", "iterations": 3} for name in ("one", "other")]
    settings = played("transport", {"ring_all_reduce": rings})
    settings["programs"].append(program("all", "tcp", "{index}", "{flows}", classes=["other"]))
    output = lab.run(settings)
    assert all(flow["fct_ns"] for flow in output.table("flows.csv"))
    host = Host(output, 0)
    assert {flow["class"] for flow in host.sent} == {"one"}
    assert [host.starts[int(flow["flow"])] for flow in host.sent] == ring_starts(host, 3, 0)


def draw_trace(draw, messages):
    """By rank, steps of (verb, size or time, peer, cpu, awaited). Each awaited is (step, is_begin).

    Sizes name the messages. No two computations await one step, so none are ready at the same instant.
    """
    ranks = [[("calc", draw.randint(1, 9000), None, cpu, []) for cpu in range(2)] for _ in range(HOSTS)]
    unclaimed = [[0, 1] for _ in ranks]
    for size in draw.sample(range(100, 60_000), messages):
        source, target = draw.sample(range(HOSTS), 2)
        steps = ranks[source]
        recent = range(max(len(steps) - 6, 0), len(steps))
        awaited = [(step, steps[step][0] == "calc" and draw.random() < 0.2)
                   for step in draw.sample(recent, 2)]
        steps.append(("send", size, target, draw.randrange(2), awaited))
        steps, free = ranks[target], unclaimed[target]
        free.append(len(steps))
        steps.append(("recv", size, source, 0, []))
        while free and draw.random() < 0.6:
            count = min(len(free), draw.randint(1, 2))
            awaited = [(free.pop(draw.randrange(len(free))), False) for _ in range(count)]
            free.append(len(steps))
            steps.append(("calc", draw.randint(1, 20_000), None, draw.randrange(2), awaited))
    return ranks


def goal_text(ranks):
    lines = [f"num_ranks {len(ranks)}"]
    for rank, steps in enumerate(ranks):
        lines.append(f"rank {rank} {{")
        for number, (verb, size, peer, cpu, awaited) in enumerate(steps):
            way = "to" if verb == "send" else "from"
            what = size if verb == "calc" else f"{size}b {way} {peer} tag {size}"
            lines.append(f"l{number}: {verb} {what} cpu {cpu}")
            lines += [f"l{number} {'irequires' if is_begin else 'requires'} l{step}"
                      for step, is_begin in awaited]
        lines.append("}")
    return "\n".join(lines) + "\n"


def interpret(steps, arrivals):
    """When each send begins, by size. A cpu takes what is ready first; a send needs it for no time."""
    times, free, sends = {}, defaultdict(int), {}
    waiting = {number for number, step in enumerate(steps) if step[0] != "recv"}
    receives = {step[1]: number for number, step in enumerate(steps) if step[0] == "recv"}
    ready = []

    def run_until(limit):
        while True:
            for number in [each for each in waiting if all(term in times for term in steps[each][4])]:
                waiting.remove(number)
                time = max([times[term] for term in steps[number][4]], default=UPTIME_NS + START_NS)
                heapq.heappush(ready, (time, steps[number][0] == "calc", number))
            if not ready or ready[0][0] > limit:
                return
            time, computes, number = heapq.heappop(ready)
            _, size, _, cpu, _ = steps[number]
            times[number, True] = begin = max(time, free[cpu])
            times[number, False] = free[cpu] = begin + size * computes
            if not computes:
                sends[size] = begin

    for size, time in arrivals:
        times[receives[size], False] = time
        run_until(time)
    run_until(float("inf"))
    return sends


def played_trace(lab, seed, host):
    ranks = draw_trace(random.Random(seed), 300)
    (lab.inputs / "drawn.goal").write_text(goal_text(ranks))
    return ranks, played("tcp", {"file": "drawn.goal"}, seed, host=host)


def check_trace(output, ranks):
    assert output.summary["packets"]["dropped"] > 0
    for index, steps in enumerate(ranks):
        host = Host(output, index)
        sizes = {int(flow["flow"]): int(flow["bytes"]) for flow in host.received}
        arrivals = [(sizes[flow], time) for flow, time in host.reports if flow in sizes]
        starts = {int(flow["bytes"]): host.starts[int(flow["flow"])] for flow in host.sent}
        assert starts == interpret(steps, arrivals)


@pytest.mark.parametrize("seed, host", [(1, {}), (2, {}), (3, {"stack": "linux"})])
def test_a_drawn_trace_starts_each_send_when_its_reports_say(lab, seed, host):
    ranks, settings = played_trace(lab, seed, host)
    check_trace(lab.run(settings), ranks)


def test_a_drawn_trace_has_the_same_starts_on_several_workers_after_a_restore_and_in_a_replay(lab):
    ranks, settings = played_trace(lab, 4, {})
    output = run_everywhere(lab, settings)
    check_trace(output, ranks)
    slowlight("replay", output.path, "--host", 1, "--threads", 2)
    assert (output.path / "replay/hosts/h1/starts.csv").read_text() == output.text(1, "starts.csv")


@pytest.mark.parametrize("guest, host", [("transport", {}), ("minimal", {}), ("tcp", {}), ("sctp", {}),
                                         ("rdma", {"rdma": {}}), ("rdma --poll 1", {"rdma": {}})])
def test_a_player_wakes_for_a_flow_that_no_report_of_its_own_releases(lab, guest, host):
    (lab.inputs / "two.goal").write_text(goal_text([
        [("calc", 30_000_000, None, 0, []), ("calc", 10_000_000, None, 0, []),
         ("send", 9, 1, 0, [(1, False)])],
        [("recv", 9, 0, 0, [])]]))
    output = lab.run(played(guest, {"file": "two.goal"}, host=host) | {"faults": []})
    (start_ns,), (done_ns,) = Host(output, 0).starts.values(), Host(output, 1).done.values()
    assert start_ns == UPTIME_NS + START_NS + 40_000_000 and done_ns < start_ns + 30_000


def by_hand(lab, first, status=0, second=None, completion="receiver", **settings):
    """Flow 0 goes from h1 to h0, and 1 and 2 wait for it there. Scripts send and report them."""
    (lab.inputs / "flows.csv").write_text(
        "flow,src,dst,bytes,start_ns,after,delay_ns\n"
        "0,1,0,1,1000000000,,0\n1,0,1,1,1000000000,0,0\n2,0,1,1,1000000000,0,5000\n")
    common = """
import os, select, socket, sys, time
sock = socket.socket(type=socket.SOCK_DGRAM)
sock.bind(("", 9000))
def report(flow):
    with open("completions.csv", "a") as file:
        print(flow, now := time.monotonic_ns(), sep=",", file=file)
    return now
def send(host):
    sock.sendto(b"x", (f"h{host}", 9000))
"""
    second = second or "time.sleep(1); send(0); sock.recv(1); report(0); report(1); sock.recv(1); report(2)"
    programs = [python(host, common + code + "\ntime.sleep(100)", env={"LIST": "{flows}"})
                for host, code in enumerate([first, second])]
    traffic = {"file": "flows.csv", "completion": completion}
    return lab.run(experiment(*programs, topology=fat_tree(1, 1, 2), traffic=traffic, **settings),
                   status=status)


@pytest.mark.parametrize("host", [{}, {"stack": "linux"}, COUNTED])
def test_the_file_is_readable_as_soon_as_the_report_is_written_and_reading_is_free(lab, host):
    output = by_hand(lab, """
starts = os.open(os.environ["SLOWLIGHT_STARTS"], os.O_RDONLY | os.O_NONBLOCK)
poll, epoll = select.poll(), select.epoll()
poll.register(starts, select.POLLIN)
epoll.register(starts, select.EPOLLIN)
def readable():
    return [bool(found) for found in (select.select([starts], [], [], 0)[0], poll.poll(0), epoll.poll(0))]
sock.recv(1)
assert readable() == [False] * 3
done = report(0)
assert readable() == [True] * 3
times = [time.monotonic_ns(), time.monotonic_ns()]
text = os.read(starts, 1) + os.read(starts, 20)
assert text == b"1,%d\\n" % done, text
assert os.read(starts, 99) == b"2,%d\\n" % (done + 5000)
times.append(time.monotonic_ns())
print(times[1] - times[0], times[2] - times[1], flush=True)
assert readable() == [False] * 3
send(1); time.sleep(1e-5); send(1)
""", host=host)
    assert all(flow["fct_ns"] for flow in output.table("flows.csv"))
    without, with_reads = map(int, output.text(0).split())
    assert with_reads == without or host == COUNTED


@pytest.mark.parametrize("events", ["select.EPOLLIN", "select.EPOLLIN | select.EPOLLET"])
def test_a_player_that_takes_one_line_for_each_wakeup_misses_none(lab, events):
    output = by_hand(lab, f"""
starts, epoll = open(os.environ["SLOWLIGHT_STARTS"]), select.epoll()
epoll.register(starts, {events})
sock.recv(1); report(0)
for flow in "12":
    assert epoll.poll(0) and starts.readline().startswith(flow + ",")
send(1); time.sleep(1e-5); send(1)
""")
    assert all(flow["fct_ns"] for flow in output.table("flows.csv"))


def test_a_loop_of_reads_lets_time_pass(lab):
    (lab.inputs / "spin.c").write_text("""
        #include <fcntl.h>
        #include <stdlib.h>
        #include <unistd.h>
        int main(void) {
          char row[64];
          long size, fd = open(getenv("SLOWLIGHT_STARTS"), O_RDONLY | O_NONBLOCK);
          while ((size = read(fd, row, sizeof row)) < 0) continue;
          return write(1, row, size) != size;
        }""")
    subprocess.run(["cc", "-o", "spin", "spin.c"], cwd=lab.inputs, check=True)
    settings = played("transport", {"all_gather": {"size": "4B"}})
    settings["programs"][1] = program(0, "./spin", "{flows}")
    assert lab.run(settings).text(0, "stdout.2").endswith("\n")


@pytest.mark.parametrize("code", ["sock.recv(1); report(0)", "sock.recv(1); report(0); sys.exit()",
                                  "int(open(os.environ['LIST']).read().split()[2].split(',')[5])",
                                  "sock.recv(1); report(0); time.sleep(1); send(1); send(1)",
                                  "file = open(os.environ['SLOWLIGHT_STARTS']); sock.recv(1); report(0)"],
                         ids=["stays", "exits", "stumbles", "guesses", "only opens"])
def test_a_player_that_never_reads_the_file_fails_the_run_by_name(lab, code):
    reason = by_hand(lab, code, status=1).summary["reason"]
    assert "h0: /usr/bin/python3" in reason and "never read $SLOWLIGHT_STARTS" in reason


@pytest.mark.parametrize("faults", [
    [], [{"link": "h0<>tor0", "down": True, "at": "1500ms", "until": "1501ms"}],
    [{"host": 0, "pause": True, "at": "1500ms", "until": "1501ms"}],
    [{"link": "h0<>tor0", "rate": "1Gbps", "at": "3s"}], [{"link": "h0<>tor0", "rate": "1Gbps"}]])
def test_a_player_that_reports_only_one_end_fails_the_run_by_name(lab, faults):
    code = 'open(os.environ["SLOWLIGHT_STARTS"]); sock.recv(1); time.sleep(1e-3); send(1)'
    output = by_hand(lab, code, 1, "time.sleep(1); send(0); sock.recv(1); report(0)", completion="sender",
                     faults=faults)
    assert "h0" in output.summary["reason"] and "both ends" in output.summary["reason"]
