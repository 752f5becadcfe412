"""--machines, against an sshd that the test starts on loopback, with its own keys and no other users."""
import getpass
import glob
import os
import pwd
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE_S, Output, wait_until
from machines import (ALL_PLAY, BRISK, MS, assert_whole, await_progress, events, family, free_port, is_alive,
                      kill, loaded, results, status, while_alive)

pytest_plugins = ["machines"]
SSHD = Path("/usr/sbin/sshd")
CAN_LOG_IN = any(user.pw_uid == os.getuid() and not user.pw_shell.endswith(("nologin", "false"))
                 for user in pwd.getpwall())
pytestmark = [pytest.mark.skipif(not SSHD.exists(), reason="needs openssh-server"),
              pytest.mark.skipif(not CAN_LOG_IN, reason="this user has no login shell")]


def answers(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture
def ssh(lab):
    """The options that reach three machines, each with its own state folder."""
    keys = lab.path / "ssh"
    (keys / "tmp").mkdir(parents=True)
    for name in "host", "user":
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", keys / name], check=True)
    port = free_port()
    (keys / "known").write_text(f"[127.0.0.1]:{port} {(keys / 'host.pub').read_text()}")
    (keys / "client").write_text(f"Host *\nHostName 127.0.0.1\nPort {port}\nIdentityFile {keys}/user\n"
                                 f"IdentitiesOnly yes\nUserKnownHostsFile {keys}/known\nLogLevel ERROR\n")
    (keys / "server").write_text(f"ListenAddress 127.0.0.1:{port}\nHostKey {keys}/host\nPidFile none\n"
                                 f"AuthorizedKeysFile {keys}/user.pub\nAuthenticationMethods publickey\n"
                                 f"StrictModes no\nUsePAM no\nSetEnv TMPDIR={keys}/tmp\n")
    if os.geteuid() == 0:
        Path("/run/sshd").mkdir(exist_ok=True)
    server = subprocess.Popen([SSHD, "-D", "-f", keys / "server", "-E", keys / "log"])
    wait_until(lambda: answers(port) or server.poll() is not None)
    lines = (f"{getpass.getuser()}@localhost --state {lab.path}/disk{n}  # machine {n}\n" for n in range(3))
    (keys / "machines").write_text("# three of them\n" + "".join(lines))
    yield "--machines", keys / "machines", "--ssh", f"ssh -F {keys}/client", "--threads", 1, ALL_PLAY, *BRISK
    server.terminate()
    server.wait()


def test_what_is_configured_for_a_persons_own_logins_is_left_out(lab, ssh, expected):
    with (lab.path / "ssh/client").open("a") as client:
        client.write(f"LocalForward {free_port()} 127.0.0.1:9\nExitOnForwardFailure yes\nRemoteCommand tmux\n"
                     f"PermitLocalCommand yes\nLocalCommand touch {lab.path}/greeted\n"
                     f"ControlMaster auto\nControlPath {lab.path}/shared\nControlPersist 100\n")
    assert_whole(lab.start(loaded(), *ssh, "--workers", 3), expected)
    assert not (lab.path / "greeted").exists() and not (lab.path / "shared").exists()


def test_no_worker_gets_the_users_agent(lab, ssh, monkeypatch):
    with (lab.path / "ssh/client").open("a") as client:
        client.write("ForwardAgent yes\n")
    socket = lab.path / "agent"
    monkeypatch.setenv("SSH_AUTH_SOCK", str(socket))
    with subprocess.Popen(["ssh-agent", "-D", "-a", socket], stdout=subprocess.DEVNULL) as agent:
        try:
            wait_until(socket.exists)
            for pid in await_progress(lab.start(loaded(), *ssh, "--workers", 3), 2 * MS):
                assert b"SSH_AUTH_SOCK" not in Path(f"/proc/{pid}/environ").read_bytes()
        finally:
            agent.terminate()


def test_workers_are_started_restarted_and_cleared_away(lab, ssh, expected):
    output = lab.start(loaded(), *ssh, "--workers", 3)
    pids = await_progress(output, 2 * MS)
    assert all(os.readlink(f"/proc/{pid}/exe").startswith(str(lab.path / "ssh" / "tmp")) for pid in pids)
    kill(pids[1])
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 1 and output.summary["partitions"] == 3
    wait_until(lambda: not list((lab.path / "ssh" / "tmp").iterdir()))


def test_killing_the_launcher_ends_the_workers_and_resume_starts_them_again(lab, ssh, expected):
    output = lab.start(loaded(), *ssh, "--workers", 3)
    processes = [each for pid in await_progress(output, 2 * MS) for each in family(pid)]
    output.process.send_signal(signal.SIGKILL)
    output.process.wait(PATIENCE_S)
    wait_until(lambda: not any(map(is_alive, processes)))
    output.process = lab.spawn("resume", output.path, *ssh)
    assert_whole(output, expected)


def test_a_machine_that_cannot_be_reached_is_named(lab, ssh):
    (lab.path / "ssh" / "machines").write_text("no-such-user@localhost\n")
    output = lab.run(loaded(), *ssh, status=2)
    assert "cannot start the worker on no-such-user@localhost" in output.process.stderr
    assert not output.path.exists()


def shipped(lab):
    """The processes that this test's logins have started."""
    def is_ours(link):
        try:
            return os.readlink(link).startswith(str(lab.path / "ssh" / "tmp"))
        except OSError:
            return False
    return [int(link.parent.name) for link in map(Path, glob.glob("/proc/[0-9]*/exe")) if is_ours(link)]


@pytest.fixture
def followed(lab, ssh):
    """The folders of a run and of its standby."""
    output = lab.start(loaded(dilation=1500), *ssh, "--workers", 3, "--failure-timeout", "4s",
                       "--join-timeout", "60s", "--standby", f"localhost:{lab.path}/a copy")
    while_alive(output, lambda: "is following" in events(output))
    await_progress(output, status(output)["committed_ns"] + MS // 2)
    return output, Output(lab.path / "a copy")


def test_a_standby_keeps_the_workers_of_a_lost_launcher_and_starts_a_lost_one_again(lab, followed, expected):
    output, copy = followed
    pids = await_progress(output, 0)
    output.process.kill()
    wait_until(lambda: "new progress" in events(copy))
    assert {partition["pid"] for partition in status(copy)["partitions"]} == set(pids)
    kill(pids[0])
    wait_until(lambda: not shipped(lab))
    assert results(copy) == expected
    assert copy.summary["recoveries"] == 2 and copy.summary["partitions"] == 3


def test_ctrl_c_ends_the_standby_and_the_workers(lab, followed):
    output, copy = followed
    output.process.send_signal(signal.SIGINT)
    assert output.process.wait(PATIENCE_S) == 1
    wait_until(lambda: not shipped(lab))
    assert "SIGINT" in copy.summary["reason"] and "took over" not in events(copy)


def test_a_standby_that_cannot_start_is_named(lab, ssh, expected):
    assert "MACHINE:DIR" in lab.run(loaded(), *ssh, "--standby", "localhost", status=2).process.stderr
    output = lab.run(loaded(), *ssh, "--standby", f"localhost:{lab.path}/ssh")
    assert "holds other files" in output.process.stderr
    assert "cannot start the standby" in output.process.stderr
    assert results(output) == expected
