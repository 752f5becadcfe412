"""A machine that is too small, or a guest that misbehaves, ends a run clearly and leaves nothing behind."""
import os
import re
import resource
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from harness import PATIENCE_S, TEST_GUESTS, experiment, fat_tree, program, slowlight, wait_until
from machines import family, is_alive

MISBEHAVE = TEST_GUESTS / "misbehave"


def dozing(**settings):
    return experiment(program("all", MISBEHAVE, "doze"), topology=fat_tree(4, 4, 8), **settings)


def limited(limit, soft, hard=None):
    return lambda: resource.setrlimit(limit, (soft, hard or resource.getrlimit(limit)[1]))


def descendants(pid):
    """Maps the id of every process below this one to its name."""
    names = {}
    for member in family(pid)[1:]:
        with suppress(OSError):
            names[member] = Path(f"/proc/{member}/comm").read_text().strip()
    return names


def processes_of(host, launcher):
    return [pid for pid, name in descendants(launcher).items() if name == f"slowlight-{host}"]


def test_soft_limits_are_raised(lab):
    output = lab.run(dozing(), preexec_fn=limited(resource.RLIMIT_NOFILE, 64))
    assert output.text(127) == "awake\n"


@pytest.mark.parametrize("limit, value, named", [
    (resource.RLIMIT_NOFILE, 64, "ulimit -Hn"),
    (resource.RLIMIT_AS, 16 << 30, "ulimit -Hv"),
    (resource.RLIMIT_FSIZE, 1 << 30, "ulimit -Hf"),
])
def test_a_hard_limit_is_named_before_anything_starts(lab, limit, value, named):
    output = lab.run(dozing(), status=2, preexec_fn=limited(limit, value, value))
    assert named in output.process.stderr
    assert "128 hosts" in output.process.stderr


def test_memory_that_the_machine_refuses_is_no_result_and_can_be_resumed(lab):
    settings = experiment(program("all", TEST_GUESTS / "stateful", "{index}", "{hosts}"))
    output = lab.run(settings, status=1, preexec_fn=limited(resource.RLIMIT_DATA, 900 << 20, 900 << 20))
    assert "ulimit -d" in output.summary["reason"]
    slowlight("resume", output.path, "--threads", 2)
    assert output.digest == lab.run(settings).digest


def test_a_crash_leaves_a_backtrace_and_the_last_output(lab):
    settings = experiment(program("0-4", MISBEHAVE, "doze"), program(5, MISBEHAVE, "crash"))
    output = lab.run(settings, "--local", 2, status=1)
    assert "h5" in output.summary["reason"] and "SIGSEGV" in output.summary["reason"]
    kept = b"".join(path.read_bytes() for path in (output.path / "crash").rglob("*") if path.is_file())
    assert b"about to" in kept and b"store_to" in kept and b"misbehave.c" in kept


def test_a_loop_without_calls_aborts_the_run(lab):
    settings = experiment(program(6, MISBEHAVE, "spin"), host={"watchdog": "300ms"})
    assert "h6 used 300ms of CPU time" in lab.run(settings, "--local", 2, status=1).summary["reason"]


def test_a_scribbling_guest_fails_the_run_by_name(lab):
    settings = experiment(program(2, MISBEHAVE, "scribble", 0), program("3-7", MISBEHAVE, "doze"),
                          host={"watchdog": "1s"})
    summary = lab.run(settings, "--local", 2, status=1).summary
    assert "h2" in summary["reason"]
    assert summary["recoveries"] == 0


def test_hosts_share_no_doorbell_and_cannot_write_to_staged_packets(lab):
    settings = experiment(program(0, MISBEHAVE, "spin"), host={"watchdog": "600s", "per_process": 1})
    launcher = lab.start(settings, "--threads", 1).process
    names = [f"slowlight-{host}" for host in range(8)]
    wait_until(lambda: set(names) <= set(descendants(launcher.pid).values()))
    hosts = [Path(f"/proc/{pid}") for pid, name in descendants(launcher.pid).items() if name in names[1:]]

    def eventfds(host):
        links = [fd.name for fd in (host / "fd").iterdir() if "eventfd" in os.path.realpath(fd)]
        return {re.search(r"eventfd-id: (\d+)", (host / "fdinfo" / fd).read_text())[1] for fd in links}

    doorbells = [eventfds(host) for host in hosts]
    assert [len(own) for own in doorbells] == [1] * 7  # the thread's
    assert len(set.union(*doorbells)) == 1
    for host in hosts:
        flags = re.search(r"slowlight-staging.*?VmFlags:(.*?)\n", (host / "smaps").read_text(), re.S)[1]
        assert "mw" not in flags.split()  # it can never be made writable


def test_a_host_runs_out_of_processes_as_linux_does(lab):
    output = lab.run(experiment(program(0, MISBEHAVE, "multiply")))
    assert 500 <= int(output.text(0).split()[0]) < 512


def test_guests_die_with_a_killed_launcher_even_in_a_loop(lab):
    settings = experiment(program(0, MISBEHAVE, "spin"), host={"watchdog": "600s", "per_process": 1})
    launcher = lab.start(settings, "--local", 2).process
    wait_until(lambda: {f"slowlight-{host}" for host in range(8)} <= set(descendants(launcher.pid).values()))
    processes = descendants(launcher.pid)
    launcher.kill()
    wait_until(lambda: not any(map(is_alive, processes)))


def test_a_guest_that_the_machine_kills_is_recovered(lab):
    settings = experiment(program("all", TEST_GUESTS / "stateful", "{index}", "{hosts}"), dilation=10000)
    expected = lab.run({**settings, "dilation": "auto"})
    output = lab.start(settings, "--local", 2)
    launcher = output.process.pid
    victims = wait_until(lambda: processes_of(5, launcher)[1:])  # once it has forked
    os.kill(victims[0], signal.SIGKILL)
    assert output.process.wait(PATIENCE_S) == 0
    assert output.summary["recoveries"] == 1
    assert output.digest == expected.digest


def test_a_guest_that_does_not_repeat_itself_is_never_spliced(lab):
    settings = experiment(program(3, MISBEHAVE, "show_word"), stop="60s", dilation=1, host={"per_process": 1})
    output = lab.start(settings, "--local", 2, "--checkpoint-every", "1000s")
    address = int(wait_until(lambda: output.text(3)).split()[0], 16)
    with open(f"/proc/{processes_of(3, output.process.pid)[0]}/mem", "wb") as memory:
        os.pwrite(memory.fileno(), b"\7", address)
    wait_until(lambda: " 7\n" in output.text(3))
    os.kill(processes_of(3, output.process.pid)[0], signal.SIGKILL)
    assert output.process.wait(PATIENCE_S) == 1
    assert "h3" in output.summary["reason"]
