"""What guests see of files, and what becomes of those that they write."""
import hashlib
import json
import os
import shutil
import signal

import pytest

from harness import PATIENCE_S, ROOT, TEST_GUESTS, experiment, fat_tree, program, slowlight, wait_until
from machines import free_port
from stock import agrees_with_linux, run_everywhere


def shell(script, hosts=0, **settings):
    return program(hosts, "sh", "-ec", script, **settings)


def start_and_commit(lab, *programs, options=()):
    """Starts a run that is paced to last ten seconds, and waits for its first commit."""
    output = lab.start(experiment(*programs, dilation=1, stop="11s"), *options)
    wait_until(lambda: output.virtual_ns > 0)
    return output


@pytest.mark.parametrize("name", ["file_calls", "file_calls_static", "wait_calls", "unix_calls"])
def test_calls_agree_with_linux(lab, name):
    agrees_with_linux(lab, TEST_GUESTS / name)


def test_random_changes_agree_with_linux_and_reach_the_output(lab):
    command = "/usr/bin/python3", "-c", (ROOT / "tests/e2e/inputs/random_files_guest.py").read_text()
    expected = json.loads(agrees_with_linux(lab, *command))["files"]
    written = lab.run(experiment(program(0, *command))).host_files()
    assert len(expected) > 30
    assert expected == {name.removeprefix("h0/"): hashlib.sha256(data).hexdigest()
                        for name, data in written.items() if name != "h0/stdout"}


def test_each_host_writes_over_its_own_view_of_the_experiments_folder(lab):
    for name in "kept", "extended", "removed", "moved":
        (lab.inputs / name).write_text(f"{name}\n")
    settings = experiment(
        shell("echo more >>extended; rm removed; mkdir -p a/b; mv moved a/b; mv a c; echo x >/tmp/x; ls -R"),
        shell("cat extended removed moved; ls -A /tmp/x 2>/dev/null || true", hosts=7, start="1s"))
    output = lab.run(settings, "--local", 2)
    assert output.host_files() == {
        "h0/extended": b"extended\nmore\n",
        "h0/c/b/moved": b"moved\n",
        "h0/stdout": b".:\nc\nexperiment.yaml\nextended\nkept\n\n./c:\nb\n\n./c/b:\nmoved\n",
        "h7/stdout": b"extended\nremoved\nmoved\n"}
    assert (lab.inputs / "extended").read_text() == "extended\n"
    assert (lab.inputs / "removed").exists()


def test_stores_through_a_mapping_reach_the_output(lab):
    mapped = lab.run(experiment(program(0, TEST_GUESTS / "file_calls"))).host_files()["h0/mapped"]
    assert mapped == b"through memory".ljust(39000, b"\0") + b"x".ljust(1000, b"\0")


@pytest.mark.parametrize("ending", [
    "memory.close(); time.sleep(100)",
    "signal.signal(signal.SIGTERM, signal.SIG_IGN); time.sleep(100)",
    "os.kill(os.getpid(), signal.SIGKILL)",
    "os.abort()"])
def test_stores_through_a_mapping_are_kept_however_the_program_ends(lab, ending):
    code = ("import mmap, os, signal, time; file = os.open('mapped', os.O_RDWR | os.O_CREAT);"
            f"os.ftruncate(file, 6); memory = mmap.mmap(file, 0); memory[:] = b'stored'; {ending}")
    fails = ending.startswith("os.")
    output = lab.run(experiment(program(0, "/usr/bin/python3", "-c", code)), status=int(fails))
    assert (output.path / ("crash" if fails else "hosts") / "h0" / "mapped").read_text() == "stored"


SERVER = """
import socket, time
listener, datagrams = socket.create_server(("", 8080)), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
datagrams.bind(("::", 53))
client = socket.create_connection(("h0", 8080), source_address=("", 9000))
client.send(b"hello")
accepted = listener.accept()
time.sleep(100)
"""


def test_stock_tools_see_the_hosts_other_processes_and_their_sockets(lab):
    (lab.inputs / "server.py").write_text(SERVER)
    script = ("pid=$(pgrep -f '^/usr/bin/python3 server'); ps -o state=,args= $pid; readlink /proc/$pid/cwd;"
              "netstat -tuanp | tail -n +3 | sed s/$pid/PID/; netstat -rn | tail -n 1;"
              "pkill python3; sleep 1; test ! -e /proc/$pid; ps -eo comm=")
    output = lab.run(experiment(program(0, "/usr/bin/python3", "server.py", expect="SIGTERM"),
                                shell(script, start="1s")))
    assert sorted(" ".join(line.split()) for line in output.text(0, "stdout.2").splitlines()) == sorted([
        "S /usr/bin/python3 server.py",
        "/_9/_8/_7/_6/_5/_4/_3/_2/_1/_0",
        "tcp 0 0 0.0.0.0:8080 0.0.0.0:* LISTEN PID/python3",
        "tcp 0 0 198.18.0.1:9000 198.18.0.1:8080 ESTABLISHED PID/python3",
        "tcp 5 0 198.18.0.1:8080 198.18.0.1:9000 ESTABLISHED PID/python3",
        "udp6 0 0 :::53 :::* PID/python3",
        "198.18.0.0 0.0.0.0 255.254.0.0 U 0 0 0 eth0",
        "sh", "init", "slowlight", "ps"])


def test_nothing_depends_on_where_or_when_the_folder_was_made(lab):
    settings = experiment(shell("pwd; ls -lin data /proc /dev; cat /proc/cpuinfo /proc/meminfo /etc/passwd"))
    (lab.inputs / "data").write_text("data")
    first = lab.run(settings)
    lab.inputs = shutil.copytree(lab.inputs, lab.path / "some" / "other" / "place")
    os.utime(lab.inputs / "data", (1, 1))
    assert lab.run(settings).digest == first.digest
    assert first.text(0).startswith("/_9/_8/_7/_6/_5/_4/_3/_2/_1/_0\n")


def test_guests_neither_read_private_files_nor_write_outside_their_folders(lab):
    for name in "private", "shown":
        (lab.path / name).write_text(name)
    (lab.inputs / "key").write_text("a token that is long enough to be accepted")
    (lab.inputs / "key").chmod(0o600)
    earlier = lab.run(experiment(shell("echo earlier")))
    shutil.copytree(earlier.path, lab.inputs / "earlier")
    (lab.inputs / "names").write_text(f"../private {lab.path}/private")
    script = ("cat $(cat names) key earlier/summary.json /etc/shadow ../shown || true;"
              "touch /usr/new /etc/passwd || true")
    address = f"127.0.0.1:{free_port()}"
    token = "--token-file", lab.inputs / "key"
    lab.spawn("worker", "--join", address, "--state", lab.path / "state", "--threads", 1, *token)
    settings = experiment(shell(script), show=["../shown"], hide=["../private", "earlier"])
    assert "looked for ../private" in lab.run({**settings, "hide": []}, status=1).summary["reason"]
    output = lab.run(settings, "--listen", address, "--workers", 1, *token)
    assert output.text(0) == "shown"
    assert output.text(0, "stderr").count("No such file") == 5
    assert output.text(0, "stderr").count("Read-only file system") == 2


def test_a_named_file_is_shown_wherever_it_lies_and_other_files_need_showing(lab):
    (lab.path / "tools").mkdir()
    script, data = lab.path / "tools" / "reader.py", lab.path / "tools" / "data"
    script.write_text("import sys; print(open(sys.argv[1]).read())")
    data.write_text("data")
    (lab.path / "tools" / "other").write_text("other")
    for name in script, "../tools/reader.py":
        assert lab.run(experiment(program(0, "/usr/bin/python3", name, data))).text(0) == "data\n"
    (lab.inputs / "names").write_text("../tools/other")
    reader = shell("cat $(cat names)")
    assert f"under `show`: {lab.path}/tools/other\n" in lab.run(experiment(reader), status=1).process.stderr
    assert lab.run(experiment(reader, show=["../tools"])).text(0) == "other"


def test_chroot_narrows_the_view(lab):
    (lab.inputs / "jail" / "inner").mkdir(parents=True)
    code = "import os; os.chroot('jail'); os.chdir('/../inner'); print(os.getcwd(), os.listdir('../..'))"
    assert lab.run(experiment(program(0, "/usr/bin/python3", "-c", code))).text(0) == "/inner ['inner']\n"


def test_every_host_has_a_name(lab):
    script = "getent hosts h0 h299 198.18.0.8; getent hosts h300 || cat /etc/hostname"
    output = lab.run(experiment(shell(script, hosts=5), topology=fat_tree(3, 10, 10)))
    assert output.text(5).split() == ["198.18.0.1", "h0", "198.18.1.44", "h299", "198.18.0.8", "h7", "h5"]


HOLDS_EVERY_KIND_OF_FILE = """
import fcntl, mmap, os, select, socket, time
source = os.open("input", os.O_RDONLY)
written = os.open("mapped", os.O_RDWR | os.O_CREAT)
os.ftruncate(written, 20000)
memory = mmap.mmap(written, 0)
fcntl.flock(written, fcntl.LOCK_EX)
near, far = socket.socketpair()
epoll = select.epoll()
epoll.register(far, select.EPOLLIN | select.EPOLLET)
for step in range(20):
    reader, writer = os.pipe()
    os.write(writer, os.read(source, 1))
    socket.send_fds(near, [b"x"], [reader])
    os.close(reader)
    time.sleep(0.05)
    assert epoll.poll(0)
    memory[step * 1000] = os.read(socket.recv_fds(far, 1, 1)[1][0], 1)[0]
    print(os.pread(written, 1, step * 1000).decode(), end="")
"""


def test_open_files_survive_a_move_to_another_worker(lab):
    letters = "abcdefghijklmnopqrst"
    (lab.inputs / "input").write_text(letters)
    (lab.inputs / "holder.py").write_text(HOLDS_EVERY_KIND_OF_FILE)
    output = run_everywhere(lab, experiment(program([0, 4, 7], "/usr/bin/python3", "holder.py")))
    assert output.text(0) == output.text(7, "mapped")[::1000] == letters


def test_a_file_that_changed_since_launch_aborts_the_run_by_name(lab):
    (lab.inputs / "late.txt").write_text("old")
    output = start_and_commit(lab, shell("sleep 10; cat late.*"))
    (lab.inputs / "late.txt").write_text("new")
    assert output.process.wait(PATIENCE_S) == 1
    assert output.summary["status"] == "aborted"
    assert "late.txt has changed" in output.summary["reason"]


def test_resume_uses_the_files_that_the_run_started_with(lab):
    shutil.copy("/bin/cat", lab.inputs / "tool")
    for name in "early.txt", "named.txt":
        (lab.inputs / name).write_text(f"{name} as it was\n")
    output = start_and_commit(lab, shell("cat early.*; sleep 10; cat early.*"),
                              program(1, "./tool", "named.txt", start="10s"))
    output.process.send_signal(signal.SIGKILL)
    output.process.wait()
    for name in "tool", "early.txt", "named.txt":
        (lab.inputs / name).write_text("rebuilt")
    slowlight("resume", output.path, "--local", 2, "--threads", 1)
    assert output.text(0) == "early.txt as it was\n" * 2
    assert output.text(1) == "named.txt as it was\n"
