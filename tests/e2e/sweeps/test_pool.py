"""Sweeps on a list of machines. A script stands in for ssh, so each machine is a folder of this one."""
import csv
import glob
import json
import os
import re
import signal
import subprocess

import pytest
import yaml

from harness import PATIENCE_S, SLOWLIGHT, Output, experiment, fat_tree, program, slowlight, wait_until
from machines import await_progress, events

SSH = """shift $(($# - 2))
echo "$1" >> logins
case $1 in
  off) echo "No route to host" >&2; exit 255 ;;
  stuck) exec sleep 600 ;;
  unfit) ulimit -n 60 ;;
  small) ulimit -m 600000 ;;
  cramped) ulimit -f 100 ;;
  behind*)  # a jump host, which takes ten logins at a time
    for slot in 1 2 3 4 5 6 7 8 9 10 full; do mkdir slot-$slot 2>/dev/null && break; done
    [ $slot = full ] && touch refused && exit 255
    sleep 0.5; rmdir slot-$slot ;;
esac
exec sh -c "$2"
"""
QUICK = experiment(program(0, "echo", "hello"), topology=fat_tree(1, 1, 2))
TICKING = program("all", "sh", "-c", "while sleep 0.1; do echo tick; done", expect="any")


def paced(stop, hosts=2):
    return experiment(TICKING, topology=fat_tree(1, 1, hosts), stop=stop, dilation=1)


class Pool:
    def __init__(self, lab):
        self.lab = lab
        self.path = lab.path
        (lab.path / "ssh.sh").write_text(SSH)
        (lab.path / "tmp").mkdir()
        self.popen = {"cwd": lab.path, "stdin": subprocess.DEVNULL,
                      "env": {**os.environ, "TMPDIR": str(lab.path / "tmp"), "USER": "alice"}}
        self.placement = "--machines", "machines.txt", "--ssh", "sh ssh.sh", "--listen", "127.0.0.1:0"

    def list(self, *names, threads=1):
        self.write(*(f"{name} --state state-{name} --threads {threads}" for name in names))

    def write(self, *lines):
        (self.path / "machines.txt").write_text("\n".join(lines))

    def command(self, settings, runs, *options, output="sweep"):
        (self.lab.inputs / f"{output}.yaml").write_text(yaml.safe_dump(settings))
        seeds = ["--vary", f"seed=1..{runs}"] if runs else []
        return "sweep", self.lab.inputs / f"{output}.yaml", *seeds, "-o", output, *self.placement, *options

    def confine_to_one_core(self):
        self.popen["preexec_fn"] = lambda: os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})

    def sweep(self, *arguments, status=0):
        return slowlight(*self.command(*arguments), status=status, **self.popen).stderr

    def start(self, *arguments, **options):
        return self.lab.spawn(*self.command(*arguments, **options), **self.popen)

    def start_once_joined(self, machines, *arguments):
        """Another sweep holds the one core until they all have."""
        self.confine_to_one_core()
        (self.lab.inputs / "blocker.yaml").write_text(yaml.safe_dump(paced("1000s")))
        blocker = self.lab.spawn("sweep", self.lab.inputs / "blocker.yaml", "--vary", "seed=1",
                                 "-o", "blocker", "--epoch", "50ms", **self.popen)
        wait_until(lambda: self.run(1, "blocker").virtual_ns > 0)
        sweep = self.start(*arguments)
        wait_until(lambda: f"0 running on 0 of {machines} machines" in self.log(sweep))
        blocker.kill()
        return sweep

    def clean(self, *options):
        return slowlight("clean", *self.placement, *options, **self.popen).stdout

    def run(self, seed, output="sweep"):
        return Output(self.path / output / f"seed={seed}")

    def log(self, process):
        return (self.path / f"process{self.lab.processes.index(process)}.log").read_text()

    def statuses(self):
        with open(self.path / "sweep" / "sweep.csv") as table:
            return [row["status"] for row in csv.DictReader(table)]

    def at_work(self):
        return {name.split("/")[0] for name in glob.glob("state-*/run-*/segments/*", root_dir=self.path)}

    def left(self):
        return [path for each in ("state-*/run-*", "state-*/clock-*", "tmp/*")
                for path in self.path.glob(each)]


@pytest.fixture
def pool(lab):
    return Pool(lab)


@pytest.mark.parametrize("bad", ["off", "stuck"])
def test_a_machine_that_does_not_join_is_named_and_left_out(pool, bad):
    pool.list("a", bad, "c")
    assert f"{bad} (machines.txt:2)" in pool.sweep(paced("500ms"), 4)
    assert pool.statuses() == ["complete"] * 4 and not pool.left()


def test_a_sweep_that_can_start_no_machine_says_so_at_once(pool):
    pool.list("off")
    assert "cannot start the worker on off (machines.txt:1)" in pool.sweep(QUICK, 2, status=2)


def test_an_unfit_machine_is_named_once_and_its_run_goes_elsewhere(pool):
    pool.list("unfit", "a", "b")
    sweep = pool.start_once_joined(3, paced("500ms", hosts=8), 6)
    assert sweep.wait(PATIENCE_S) == 0
    said = pool.log(sweep)
    assert said.count("unfit (machines.txt:1) is left out") == 1 and "ulimit" in said
    assert pool.statuses() == ["complete"] * 6 and not pool.left()


def test_a_run_aborts_when_no_machine_can_take_it(pool):
    pool.list("unfit")
    pool.sweep(paced("500ms", hosts=8), 2, status=1)
    assert pool.statuses() == ["aborted"] * 2


def test_no_more_machines_work_than_were_asked_for(pool):
    pool.list("a", "b", "c")
    sweep = pool.start(paced("500ms"), 3, "--workers", 1, "--epoch", "50ms", "--no-rebalance")
    seen = set()
    wait_until(lambda: seen.update(pool.at_work()) or sweep.poll() is not None)
    assert sweep.returncode == 0 and len(seen) == 1


def test_small_runs_share_a_machine(pool):
    pool.list("a", threads=3)
    sweep = pool.start(paced("1000s"), 4, "--epoch", "50ms")
    wait_until(lambda: all(pool.run(seed).virtual_ns > 0 for seed in (1, 2, 3)))
    status = json.loads(slowlight("status", pool.path / "sweep", "--json").stdout)
    assert [run["state"] for run in status["runs"]] == ["running"] * 3 + ["waiting"]
    wait_until(lambda: pool.statuses() == ["running"] * 3 + [""])
    wait_until(lambda: re.search(r"0 of 4 done, 3 running on 1 of 1 machines, 1 waiting; about \d+ min left",
                                 pool.log(sweep)))
    sweep.terminate()
    assert sweep.wait(PATIENCE_S) == 1


def test_the_time_left_of_a_job_goes_by_its_flows_and_not_by_the_stop(pool):
    pool.list("a")
    job = experiment(program("all", "tcp", "{index}", "{flows}"), TICKING, topology=fat_tree(1, 1, 2),
                     traffic={"permutation": {"size": "30MB"}}, stop="1000000s", dilation=1)
    sweep = pool.start(job, 2, "--set", "topology.rate=1Mbps", "--epoch", "50ms")
    wait_until(lambda: re.search(r"0 of 2 done.*; about \d+ min left", pool.log(sweep)))
    sweep.terminate()
    assert sweep.wait(PATIENCE_S) == 1


def test_a_continued_sweep_finds_its_checkpoints_and_leaves_nothing(pool):
    pool.list("a", "b", "c")
    arguments = paced("4s"), 3, "--epoch", "50ms", "--checkpoint-every", "100ms"
    sweep = pool.start(*arguments)
    wait_until(lambda: all(pool.run(seed).virtual_ns > 1e9 for seed in (1, 2, 3)))
    sweep.send_signal(signal.SIGINT)
    assert sweep.wait(PATIENCE_S) == 1
    unfinished = pool.statuses().count("aborted")
    pool.list("c", "a", "b")
    assert pool.sweep(*arguments).count("restoring the checkpoint") == unfinished > 0
    assert not pool.left()
    assert "3 of 3 runs are complete and break no promise" in slowlight("verify", pool.path / "sweep").stdout


def test_a_run_whose_machine_is_lost_goes_on_elsewhere(pool):
    pool.list("a", "b")
    sweep = pool.start(paced("4s"), 2, "--epoch", "50ms", "--failure-timeout", "1s")
    wait_until(lambda: pool.run(1).virtual_ns > 0)
    pid = json.loads(slowlight("status", pool.run(1).path, "--json").stdout)["partitions"][0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        assert sweep.wait(PATIENCE_S) == 0
    finally:
        os.kill(pid, signal.SIGKILL)
    assert re.search(r"lost worker 0 on . \(machines.txt:\d\)", pool.log(sweep))
    assert pool.run(1).digest == pool.lab.run(paced("4s"), "--set", "dilation=0.1").digest


def test_a_slow_run_moves_to_an_idle_machine_with_its_checkpoint(pool):
    """Three runs that jump over days set the usual pace. No machine makes that as slow as the paced one's,
    which comes after them and has a spare beside it."""
    pool.list("a", "b")
    counting = "for tick in $(seq 60); do sleep 0.1; echo $tick; done"
    slow = experiment(program("all", "sh", "-c", counting), topology=fat_tree(1, 1, 2), stop="1000s")
    quick = {"programs": [program("all", "sleep", 100_000)], "stop": "200000s"}
    variants = {"slow": {"dilation": 1}, **{f"quick{seed}": {**quick, "seed": seed} for seed in range(3)}}
    sweep = pool.start_once_joined(2, {**slow, "variants": variants}, None, "--workers", 1, "--epoch", "50ms")
    assert sweep.wait(PATIENCE_S) == 0
    assert pool.log(sweep).count("is slow, so its run moves") == 1
    moved = Output(pool.path / "sweep" / "variant=slow")
    assert moved.digest == pool.lab.run(slow).digest and moved.summary["recoveries"] == 0
    assert not pool.left()


def test_a_second_sweep_waits_its_turn_and_says_for_whom(pool):
    pool.list("a")
    pool.confine_to_one_core()
    first = pool.start(paced("1000s"), 1, "--epoch", "50ms")
    wait_until(lambda: pool.run(1).virtual_ns > 0)
    second = pool.start(QUICK, 2, output="second")
    wait_until(lambda: "2 waiting for another sweep, of alice" in pool.log(second))
    assert not pool.run(1, "second").path.exists()
    first.kill()
    assert second.wait(PATIENCE_S) == 0


def test_runs_that_each_need_most_of_the_memory_take_turns(pool):
    """The machine has so little that two would not fit, though their estimates do."""
    pool.list("small", threads=2)
    script = "import time; held = b'x' * 400_000_000; time.sleep(2)"
    settings = experiment(program(0, "/usr/bin/python3", "-Sc", script), topology=fat_tree(1, 1, 2),
                          dilation=1)
    sweep = pool.start(settings, 3, "--epoch", "200ms", "--checkpoint-every", "1000s")
    seen = []

    def has_ended():
        if (pool.path / "sweep/sweep.csv").exists():
            seen.append(pool.statuses())
        return sweep.poll() is not None

    wait_until(has_ended)
    assert sweep.returncode == 0 and pool.statuses() == ["complete"] * 3, pool.log(sweep)
    assert [pool.run(seed).summary["recoveries"] for seed in (1, 2, 3)] == [0] * 3, pool.log(sweep)
    assert any(sorted(statuses) == ["", "complete", "running"] for statuses in seen)
    # A run gives up its seat at its last commit, and says `running` until its tables are written.
    commits = sorted(sorted(path.stat().st_mtime_ns for path in folder.glob("*.manifest"))
                     for folder in pool.path.glob("sweep/*/committed"))
    assert len(commits) == 3 and sum(commits, []) == sorted(sum(commits, [])), pool.log(sweep)


def test_clean_removes_what_is_given_up_and_nothing_that_is_alive(pool):
    pool.list("a", "off", "b")
    sweep = pool.start(paced("1000s"), 2, "--epoch", "50ms")
    wait_until(lambda: len(pool.at_work()) == 2)
    assert pool.clean("--yes").count("in use, and kept") == 2 and len(pool.at_work()) == 2
    sweep.terminate()
    sweep.wait(PATIENCE_S)
    listed = pool.clean()
    assert str(pool.run(2).path) in listed and "on b (machines.txt:3)" in listed and len(pool.at_work()) == 2
    assert "Removed the state of 2 of 2 runs" in pool.clean("--yes") and not pool.left()


def test_a_launch_passes_a_jump_host(pool):
    pool.write("behind[01-16] --state state --threads 1")
    pool.clean()
    assert len((pool.path / "logins").read_text().split()) == 16 and not (pool.path / "refused").exists()


def test_a_list_may_hold_ranges_ports_and_variables(pool):
    pool.write("n[08-10,12] --state s/$USER", "a,me@b{1..2}:2222 --state=s/${USER}.2",
               "[::1]:22 --state s/;x")
    pool.clean()
    assert set((pool.path / "logins").read_text().split()) == {
        "n08", "n09", "n10", "n12", "a", "ssh://me@b1:2222", "ssh://me@b2:2222", "::1"}
    assert {path.name for path in (pool.path / "s").iterdir()} == {"alice", "alice.2", ";x"}


@pytest.mark.parametrize("line", ["n[3-1]", "n[1-", "n[]", "a,,b", "a,-oX", "{-o,a}", "n[1-999999999]",
                                  "a b"])
def test_a_bad_line_is_named(pool, line):
    pool.write("# first", line)
    assert "machines.txt:2: " in pool.sweep(QUICK, 1, status=2)


def test_a_variable_that_is_not_set_makes_no_folder(pool):
    pool.write("a --state s/$NO_SUCH_THING")
    assert "NO_SUCH_THING" in pool.sweep(QUICK, 1, status=2) and not (pool.path / "s").exists()


def test_the_program_goes_to_another_folder_if_it_must_or_the_remedy_is_given(pool):
    pool.list("a")
    pool.popen["env"]["TMPDIR"] = str(pool.path / "missing")
    pool.sweep(QUICK, 1)
    pool.list("cramped")
    assert "Set TMPDIR" in pool.sweep(QUICK, 2, status=2)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_a_state_folder_that_another_user_has_taken_gives_way(pool):
    scratch = pool.path / "scratch"
    (scratch / "slowlight").mkdir(parents=True, mode=0o700)
    os.chown(scratch / "slowlight", 12345, 12345)
    subprocess.run(["setpriv", "--bounding-set=-dac_override,-dac_read_search", SLOWLIGHT, "clean", "--state",
                    scratch / "slowlight"], check=True, timeout=PATIENCE_S)
    assert (scratch / "slowlight-0" / "id").exists()


def test_a_worker_that_has_outlived_its_ssh_is_not_taken_back(pool):
    """As after a long cut: ssh has gone, and the far end has not heard of it. No second login is answered."""
    (pool.path / "ssh.sh").write_text('shift $(($# - 2)); mkdir first || { touch second; exec sleep 600; }\n'
                                      'echo $$ > ssh.pid; exec 3<&0\n'
                                      '{ cat <&3; while [ ! -e over ]; do sleep 0.1; done; } | '
                                      '{ sh -c "$2"; touch over; } & wait\n')
    pool.list("a")
    output = pool.lab.start(paced("1000s"), *pool.placement, "--failure-timeout", "2s", "--epoch", "50ms",
                            **pool.popen)
    try:
        worker, = await_progress(output, 1)
        os.kill(worker, signal.SIGSTOP)
        wait_until(lambda: "lost worker" in events(output))
        os.kill(int((pool.path / "ssh.pid").read_text()), signal.SIGKILL)
        wait_until((pool.path / "second").exists)
        restores = events(output).count("restoring")
        os.kill(worker, signal.SIGCONT)
        wait_until(lambda: (pool.path / "over").exists() or events(output).count("restoring") > restores)
        assert events(output).count("restoring") == restores
    finally:
        (pool.path / "over").touch()
