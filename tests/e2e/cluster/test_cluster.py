"""Starting runs and workers, and what strangers get."""
import os
import pty
import random
import re
import resource
import socket
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE_S, SLOWLIGHT, TEST_GUESTS, experiment, program, slowlight, wait_until
from machines import (ALL_PLAY, BRISK, MS, SECRET, WITH_TOKEN, Machines, assert_whole, await_progress, family,
                      free_port, loaded, log_of, status)

pytest_plugins = ["machines"]
TRIVIAL = experiment(program(0, "/bin/true"))


def listening_addresses(pids):
    links = [link for pid in pids for link in Path(f"/proc/{pid}/fd").iterdir()]
    inodes = {os.path.basename(os.path.realpath(link)) for link in links}
    rows = [row.split() for name in ("tcp", "tcp6") if (path := Path("/proc/net", name)).exists()
            for row in path.read_text().splitlines()[1:]]
    return [row[1].split(":")[0] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in inodes]


def test_the_program_is_one_static_file():
    assert "INTERP" not in subprocess.check_output(["readelf", "-l", SLOWLIGHT], text=True)


def test_a_local_run_listens_on_loopback_only_and_shows_its_workers(lab, expected):
    output = lab.start(loaded(), "--local", 3, *BRISK, ALL_PLAY)
    pids = await_progress(output, 1 * MS)
    assert listening_addresses([output.process.pid, *pids]) == ["0100007F"] * 4
    for _ in range(20):
        partitions = status(output)["partitions"]
        if partitions:
            assert max(p["clock_ns"] for p in partitions) - min(p["next_ns"] for p in partitions) <= 2000
    assert_whole(output, expected)
    assert slowlight("status", output.path).stdout.startswith("complete")
    assert re.search(r"ms, dilation \d+x, .* left.*; slowest partition \d", log_of(output))
    assert "\r" not in log_of(output)


def test_the_progress_line_is_redrawn_on_a_terminal(lab):
    ours, theirs = pty.openpty()
    paced = experiment(program(0, "/bin/sleep", 1), dilation=1)
    (lab.inputs / "paced.yaml").write_text(str(paced))
    slow = subprocess.Popen([SLOWLIGHT, "run", lab.inputs / "paced.yaml", *BRISK],
                            stderr=theirs, cwd=lab.path)
    assert slow.wait(PATIENCE_S) == 0
    shown = os.read(ours, 65536).decode()
    log = lab.path / "paced.out" / "events.log"  # a slow disk gets a line there and on the terminal
    notices = log.read_text().count("waiting for a slow disk") if log.exists() else 0
    assert shown.replace("\r\n", "").count("\r") >= 2 and shown.count("\n") == notices
    assert (lab.path / "paced.out" / "summary.json").exists()


def test_an_existing_folder_is_never_overwritten(lab):
    output = lab.run(TRIVIAL)
    before = output.summary
    done = slowlight("run", lab.inputs / "experiment.yaml", "-o", output.path, status=2)
    assert "never overwritten" in done.stderr and output.summary == before


@pytest.mark.parametrize("options, named", [
    (["--local", 0], "--local"),
    (["--local", 2, "--listen", "127.0.0.1:1"], "excludes"),
    (["--listen", "127.0.0.1:1"], "--workers"),
    (["--listen", "nonsense", "--workers", 1], "ADDR:PORT"),
    (["--workers", 2], "--local"),
    (["--failure-timeout", 10], "unit"),
    (["--on-failure", "pray"], "--on-failure"),
    (["--machines", "/no/such/file"], "/no/such/file"),
    (["--state", "/proc/none"], "--state"),
])
def test_bad_options_exit_2_and_leave_nothing(lab, options, named):
    output = lab.run(TRIVIAL, *options, status=2, env=WITH_TOKEN)
    assert named in output.process.stderr and not output.path.exists()


def test_listening_needs_a_token(lab):
    env = {name: value for name, value in os.environ.items() if name != "SLOWLIGHT_TOKEN"}
    output = lab.run(TRIVIAL, "--listen", "127.0.0.1:0", "--workers", 1, status=2, env=env)
    assert "SLOWLIGHT_TOKEN" in output.process.stderr


def test_waiting_for_the_other_side_has_a_limit(lab):
    address = f"127.0.0.1:{free_port()}"
    output = lab.run(TRIVIAL, "--listen", address, "--workers", 2, "--join-timeout", "1s", status=1,
                     env=WITH_TOKEN)
    assert "only 0 of 2 workers" in output.summary["reason"]
    done = slowlight("worker", "--join", address, "--join-timeout", "1s", "--state", lab.path, status=1,
                     env=WITH_TOKEN)
    assert "no coordinator answered" in done.stderr


def test_a_guest_failure_keeps_all_its_output(lab):
    script = "echo early; sleep 1; echo late; echo the cause >&2; exit 3"
    settings = experiment(program(5, "/bin/sh", "-c", script), dilation=1)
    output = lab.run(settings, "--local", 2, *BRISK, status=1)
    assert "h5" in output.summary["reason"] and output.summary["recoveries"] == 0
    assert output.text(5) == "early\nlate\n"
    assert "h5/stderr ends with:\n  the cause\n" in output.process.stderr
    assert (output.path / "crash" / "h5" / "stdout").read_text() == "early\nlate\n"
    assert "uncommitted" in (output.path / "crash" / "report.txt").read_text()


def test_strangers_get_nothing_and_disturb_nothing(lab, expected):
    machines = Machines(lab)
    (lab.path / "token").write_text(SECRET + "\n")
    machines.add(0, "--token-file", lab.path / "token", env=os.environ)
    output = machines.start(loaded(), 2, ALL_PLAY)
    await_progress(output, 1)
    impostor = machines.add("impostor", env={**os.environ, "SLOWLIGHT_TOKEN": "a guess that is long enough"})

    noise = random.Random(1)
    addresses = [machines.address] + [each["address"] for each in status(output)["partitions"]]
    idlers = []
    for host, port in (address.split(":") for address in addresses):
        for opening in b"", b"J", b"P", b"S", b"GET / HTTP/1.0\r\n\r\n":
            idlers.append(socket.create_connection((host, port)))
            idlers[-1].sendall(opening)
            with socket.create_connection((host, port)) as stranger:
                stranger.sendall(opening + noise.randbytes(2000))
                try:
                    assert len(stranger.makefile("rb").read()) < 100  # at most a hello, to name the version
                except ConnectionResetError:
                    pass
    for pid in family(output.process.pid) + family(machines.workers[1].pid):
        assert SECRET.encode() not in Path(f"/proc/{pid}/cmdline").read_bytes()

    assert impostor.wait(PATIENCE_S) == 2 and "token" in log_of(output)
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 0
    written = (path for path in lab.path.rglob("*") if path.is_file() and path.name != "token")
    assert not any(SECRET.encode() in path.read_bytes() for path in written)


def test_a_worker_that_cannot_run_guests_is_named(lab):
    machines = Machines(lab)
    machines.add(0, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (30, 30)))
    output = machines.start(experiment(program("all", TEST_GUESTS / "gossip", "{index}", "{hosts}")), 1)
    assert output.process.wait(PATIENCE_S) == 2
    wait_until(lambda: f"pid {machines.workers[0].pid}" in log_of(output))
    assert "ulimit -Hn" in log_of(output) and not output.path.exists()


def test_the_token_may_come_through_a_pipe(lab):
    machines = Machines(lab)
    machines.add(0)
    reading, writing = os.pipe()
    os.write(writing, WITH_TOKEN["SLOWLIGHT_TOKEN"].encode())
    os.close(writing)
    lab.run(loaded(stop="200us"), *machines.placement(1), "--token-file", f"/dev/fd/{reading}",
            pass_fds=[reading])
    os.close(reading)
