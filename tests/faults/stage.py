"""A coordinator ("head") and workers on this machine, watched from outside, with faults to aim at them.

With `networked`, which needs root, each has a network namespace of its own, so that its link can be cut.
"""
import contextlib
import json
import os
import secrets
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import check
import promises
from disks import Disk
from record import fingerprint, json_lines

HERE = Path(__file__).resolve().parent
HEEDING = "env", "--default-signal=HUP,INT"  # also if the tests were started under nohup
PLAIN = "setpriv", "--bounding-set=-all", "--inh-caps=-all"  # with no capability, as a user's programs are
BUILD = Path(os.environ.get("SLOWLIGHT_BUILD", HERE.parents[1] / "build"))
SLOWLIGHT = BUILD / "slowlight"
MS = 1_000_000
PATIENCE_S = 300  # only ends a hang
SETTLE_S = 0.7  # for the window that a fault strikes to be finished and seen
MISSED_S = 0.75  # after which a worker that sits out is missed
NEVER_NS = 2**62 // 1000

EXPERIMENT = (HERE / "experiment.yaml", "--set", "variant=quick", "--set", f"folder={BUILD}/tests/guests")
# Paced, so that the faults find the run still going on the fastest machine.
PACED = ("--set", "dilation=1000")
BRISK = ("--epoch", "100ms", "--checkpoint-every", "400ms")
RIDDEN_OUT_S = 2
TIMEOUT_S = 4
TIMEOUT = ("--failure-timeout", f"{TIMEOUT_S}s")
PATIENT = ("--failure-timeout", "60s")
ALL_PLAY = "--no-rebalance"  # for cuts between given workers, since one that sits out needs no links


def undisturbed(output, *settings):
    subprocess.run([SLOWLIGHT, "run", *EXPERIMENT, *settings, "-o", output, "--threads", "2"], check=True,
                   capture_output=True, timeout=PATIENCE_S)
    return fingerprint(output)


class Stage:
    def __init__(self, path, networked=False):
        self.path, self.networked = path, networked
        self.output, self.watched = path / "out", path / "watched"
        self.watched.mkdir()
        self.env = {**os.environ, "SLOWLIGHT_TOKEN": secrets.token_hex(16)}
        self.processes, self.mounts = [], []
        self.running = {}  # the slowlight process of each machine
        self.watchers, self.namespaces, self.real_disks = {}, {}, {}
        self.was_filtered = False
        self.rhythm = BRISK
        self.wrapper = ()  # a command that starts the workers and the coordinator
        self.silenced, self.silenced_at = (), 0  # the machines that were last paused or cut off, and when
        self.struck_ns = 0  # the clock in the last outage that was ridden out
        self.threads, self.cores = {}, {}  # of the workers that have not one thread, on any core
        if networked:
            self._add_namespace("switch")
            self.shell("switch", "ip link add bridge0 up type bridge")
            self.address = "192.168.0.1:7000"
        else:
            with socket.create_server(("127.0.0.1", 0)) as probe:
                self.address = f"127.0.0.1:{probe.getsockname()[1]}"
        self._add_machine("head")

    def _add_namespace(self, name):
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 3600"],
                                  stdout=subprocess.PIPE)
        self.processes.append(holder)
        assert holder.stdout.readline(), "a network namespace needs root"
        self.namespaces[name] = holder.pid

    def _add_machine(self, name):
        if self.networked:
            number = len(self.namespaces)
            self._add_namespace(name)
            self.shell("switch", f"ip link add port{number} up master bridge0 type veth "
                                 f"peer name eth0 netns {self.namespaces[name]}")
            self.shell(name, f"ip address add {self.ip(name)}/24 dev eth0; ip link set eth0 up")
            self.shell(name, "ip link set lo up")
        self._watch(name)

    def _watch(self, name):
        words = ("status", SLOWLIGHT, self.output) if name == "head" else ("clocks", self.disk(name))
        log = self.watched / f"{words[0]}-{name}.jsonl"
        self.watchers[name] = self._spawn(name, log, sys.executable, HERE / "watch.py", *words)

    def _unwatch(self, name):
        self.watchers[name].kill()
        self.watchers[name].wait()

    def ip(self, name):
        return f"192.168.0.{list(self.namespaces).index(name)}"

    def _on(self, name):
        return ["nsenter", f"--net=/proc/{self.namespaces[name]}/ns/net"] if self.networked else []

    def shell(self, name, command):
        subprocess.run([*self._on(name), "sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)

    def _spawn(self, name, log, *command, **env):
        with open(log, "a") as file:
            self.processes.append(subprocess.Popen([*self._on(name), *HEEDING, *map(str, command)],
                                                   stdout=file, stderr=file, env={**self.env, **env}))
        return self.processes[-1]

    def disk(self, name):
        return self.output if name == "head" else self.path / f"disk-{name}"

    def boot(self, *names, **env):
        for name in names:
            if name not in self.running:
                self._add_machine(name)
            cores = ",".join(map(str, self.cores.get(name, os.sched_getaffinity(0))))
            self.running[name] = self._spawn(name, self.path / f"{name}.log", "taskset", "-c", cores,
                                             *self.wrapper, SLOWLIGHT, "worker", "--join", self.address,
                                             "--threads", self.threads.get(name, 1), "--state",
                                             self.disk(name), **env)

    def _coordinate(self, workers, *words):
        self.running["head"] = self._spawn("head", self.path / "head.log", *self.wrapper, SLOWLIGHT, *words,
                                           "--listen", self.address, "--workers", workers, *self.rhythm)

    def draw_lists(self, seed):
        """With an odd seed, even short lists of flows are made as they are read."""
        if seed % 2:
            self.env["SLOWLIGHT_TEST_WITHOUT"] = "list_files"

    def run(self, workers, *options):
        self.boot(*range(workers))
        self._coordinate(workers, "run", *EXPERIMENT, *PACED, "-o", self.output, *options)

    def stand_by(self, name, folder=None, *options, wrapper=()):
        """With mounts of its own, so that it takes this machine's files for another's."""
        if name not in self.running:
            self._add_machine(name)
        self.running[name] = self._spawn(name, self.path / f"{name}.log", "unshare", "--mount", *wrapper,
                                         SLOWLIGHT, "standby", "--join", self.address, "--listen",
                                         "0.0.0.0:7000", "-o", folder or self.disk(name), *options)

    def sweep(self, workers, *options):
        self._coordinate(workers, "sweep", *EXPERIMENT, "-o", self.output, *options)

    def resume(self, workers, *options):
        if not (self.output / "committed/run").exists():
            (self.watched / "lost").touch()
        self._coordinate(workers, "resume", self.output, *options)

    def log(self, name="head"):
        return (self.path / f"{name}.log").read_text()

    def wait_for(self, condition):
        deadline = time.monotonic() + PATIENCE_S
        while True:
            ended = self.running["head"].poll() is not None
            if condition():
                return
            assert not ended and time.monotonic() < deadline, self.log()
            time.sleep(0.05)

    def ask_status(self):
        """Returns the process, which prints one answer."""
        return subprocess.Popen([*self._on("head"), SLOWLIGHT, "status", self.output, "--json"],
                                stdout=subprocess.PIPE)

    def statuses(self):
        return json_lines(self.watched / "status-head.jsonl")

    def wait_for_status(self, condition):
        since = time.time()
        self.wait_for(lambda: any(each["asked"] > since and condition(each) for each in self.statuses()[-3:]))

    def reach(self, ms=0.0):
        """Waits for a commit that is new, at least so far, and of the epoch that an outage struck. Commits
        can lag some epochs behind the clocks, and an epoch that the next fault takes back is timed afresh."""
        known = max([ms * MS, self.struck_ns, *(status["committed_ns"] or 0 for status in self.statuses())])
        self.wait_for_status(lambda now: now["state"] == "running" and self.reached(now) > known)

    def reached(self, status):
        """`status` gives no figure while workers may bring more of a lost folder."""
        if status["committed_ns"] is not None or not (self.output / "summary.json").exists():
            return status["committed_ns"] or 0
        return json.loads((self.output / "summary.json").read_text())["virtual_ns"]

    def times(self, name):
        """A worker's next time and its incarnation. Both are 0 unless it lives and has had a partition."""
        for path in self.disk(name).glob(f"clock-{self.running[name].pid}-*"):
            with contextlib.suppress(OSError):
                return struct.unpack_from("<8xqQ", path.read_bytes())
        return 0, 0

    def sits_out(self, name):
        return self.times(name)[0] >= NEVER_NS

    def is_spare(self, name):
        return self.times(name)[1] < max(self.times(each)[1] for each in self.running)

    def pause_a_member(self, *candidates):
        """Returns the first that plays. It is looked at in its pause, so that it still does."""
        while True:
            for name in candidates:
                self.signal(signal.SIGSTOP, name)
                os.waitid(os.P_PID, self.running[name].pid, os.WSTOPPED | os.WNOWAIT)
                if not self.sits_out(name) and not self.is_spare(name):
                    return name
                self.signal(signal.SIGCONT, name)
            self.reach()

    def signal(self, signum, *names):
        self.silenced, self.silenced_at = names if signum == signal.SIGSTOP else (), time.time()
        for name in names:
            self.running[name].send_signal(signum)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.running[name].wait()

    def destroy(self, *names):
        """The watcher goes with its machine, so it never reads a folder that is half deleted."""
        self.kill(*names)
        for name in names:
            self._unwatch(name)
            shutil.rmtree(self.disk(name))
            self._watch(name)

    def lose_power(self, *names):
        """For machines with a real disk. They are left with nothing running."""
        self.signal(signal.SIGSTOP, *names)
        for name in names:
            self._unwatch(name)
            self.real_disks[name].fail()
        self.kill(*names)
        for name in names:
            self.real_disks[name].restart()
            self._watch(name)

    def cap(self, name, rate):
        """Of what a machine sends. None lifts it."""
        self.shell(name, f"tc qdisc replace dev eth0 root tbf rate {rate} burst 64k latency 50ms" if rate
                   else "tc qdisc del dev eth0 root")

    def hog(self, core):
        return self._spawn("head", os.devnull, "taskset", "-c", core, "sh", "-c", "while :; do :; done")

    def filter(self, name, hook, rule):
        self.was_filtered = True
        chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}"
        self.shell(name, f"echo 'table ip cut {{ {chain}; }}' | nft -f -")

    def cut(self, name, hooks=("input", "output"), peers=None):
        """Loses what a machine gets (input) or sends (output), from or to `peers` or all."""
        self.silenced, self.silenced_at = (name,), time.time()
        for hook in hooks:
            side = "saddr" if hook == "input" else "daddr"
            for address in map(self.ip, peers) if peers else ["192.168.0.0/24"]:
                self.filter(name, hook, f"ip {side} {address} drop")

    def heal(self, *names):
        self.silenced = ()
        for name in names:
            self.shell(name, "nft flush ruleset")

    def small_disk(self, path, megabytes):
        path.mkdir()
        size = f"size={int(megabytes * 1024)}k"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", path], check=True)
        self.mounts.append(path)

    def real_disk(self, name, kind="ext4"):
        self.real_disks[name] = Disk(self.disk(name), kind)
        self.mounts.append(self.disk(name))
        return self.real_disks[name]

    def outage(self, what, seconds, after=SETTLE_S, for_good=False, **marks):
        """Lets a fault last, and notes that no clock may move from `after` on.

        Workers that sit out own no clock, so if only they are struck, they must be missed first.
        If a worker is lost `for_good`, the run may begin anew without it, but only after the pause that is
        always ridden out. Without one that sat out the same clocks go on, so that pause ends the outage.
        """
        if for_good:
            marks["may_be_given_up"] = self.silenced_at + RIDDEN_OUT_S
        time.sleep(after)
        sat_out = self.silenced and all(map(self.sits_out, self.silenced))
        late = MISSED_S if sat_out and after == SETTLE_S else 0
        time.sleep(late)
        start = time.time()
        time.sleep(max(seconds - late, 0))
        end = min(time.time(), marks["may_be_given_up"]) if sat_out and for_good else time.time()
        with open(self.watched / "outages.jsonl", "a") as file:
            print(json.dumps({"what": what, "from": start, "to": end, **marks}), file=file)
        if marks.get("ridden_out"):
            clocks = [line for path in self.watched.glob("clocks-*.jsonl") for line in json_lines(path)]
            self.struck_ns = promises.furthest_clock(clocks, start) + promises.ROUNDING_NS

    def exit_status(self, name="head"):
        return self.running[name].wait(PATIENCE_S)

    def verify(self):
        return subprocess.run([SLOWLIGHT, "verify", self.output], timeout=PATIENCE_S).returncode

    def assert_results_hold(self, expected, with_clocks=True):
        held = [check.report(*check.check_results(self.output, expected))]
        if with_clocks:
            held.append(check.report(*check.check_clocks(self.output, self.watched)))
        assert all(held) and self.verify() == 0, self.log()
        # On a whole network that is a deadlock, which the recovery has hidden.
        assert self.was_filtered or "all wait for each other" not in self.log(), self.log()

    def assert_promises_held(self, expected):
        """Returns the run's summary."""
        assert self.exit_status() == 0, self.log()
        self.assert_results_hold(expected)
        return json.loads((self.output / "summary.json").read_text())

    def close(self):
        for disk in self.real_disks.values():
            disk.thaw()
        for process in self.processes:
            process.kill()
            process.wait()
        for path in self.mounts:
            subprocess.run(["umount", "--lazy", path], check=True)
