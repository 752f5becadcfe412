"""Machines find each other with IPv6, with several addresses to a name, and by localhost."""
import json
import shlex
import subprocess
import sys
import time

import pytest

from record import fingerprint
from stage import EXPERIMENT, PACED, PATIENCE_S, SLOWLIGHT

STRICT = "--on-failure", "abort", "--join-timeout", "30s"
NAME_SERVER = r"""
import socket, sys, threading
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.53", 53))
def answer(query, asker):
    end = query.index(0, 12) + 5
    count = int(query[end - 3] == 1)
    record = bytes.fromhex("c00c 0001 0001 0000003c 0004") + socket.inet_aton("192.168.0.1")
    head = query[:2] + bytes([0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0])
    server.sendto(head + query[12:end] + count * record, asker)
print("ready", flush=True)
while True:
    threading.Timer(float(sys.argv[1]), answer, server.recvfrom(999)).start()
"""


def start(stage, name, *words, **etc):
    """Slowlight on a machine, which has these files in /etc."""
    if name not in stage.namespaces:
        stage._add_machine(name)
    if not etc:
        return stage._spawn(name, stage.path / f"{name}.log", SLOWLIGHT, *words)
    # The copies of other tests' disks would keep those from being mounted afresh.
    mounts = f"grep -o '{stage.path.parents[1]}/[^ ]*' /proc/mounts | xargs -r umount -c -l || :; "
    for file, text in etc.items():
        path = stage.path / f"{name}-{file}"
        path.write_text(text)
        mounts += f"mount --bind {path} /etc/{file.replace('_', '.')}; "
    return stage._spawn(name, stage.path / f"{name}.log", "unshare", "--mount", "sh", "-ec",
                        mounts + 'exec "$@"', "-", SLOWLIGHT, *words)


def coordinate(stage, *options, **etc):
    stage.running["head"] = start(stage, "head", "run", *EXPERIMENT, "-o", stage.output, *STRICT, *options,
                                  **etc)


def join(stage, name, address, *options, **etc):
    start(stage, name, "worker", "--join", address, "--threads", 1, "--state", stage.path / f"state-{name}",
          *options, **etc)


def assert_ran_on(workers, stage, expected):
    assert stage.exit_status() == 0, stage.log()
    assert json.loads((stage.output / "summary.json").read_text())["partitions"] == workers
    assert fingerprint(stage.output) == expected


def add_ipv6(stage, *names):
    for name in names:
        if name not in stage.namespaces:
            stage._add_machine(name)
        stage.shell(name, f"ip address add 2001:db8::{stage.ip(name).split('.')[3]}/64 dev eth0 nodad")


def by_ssh(stage, logins):
    """Options for a stand-in for ssh. A destination leads to a machine, which sees the login's address."""
    script = stage.path / "ssh"
    cases = "".join(f"{shlex.quote(destination)}) SSH_CLIENT='{client} 1 22' "
                    f"exec {shlex.join(stage._on(name))} sh -c \"$2\";;\n"
                    for destination, (name, client) in logins.items())
    script.write_text(f'echo "$@" >>{stage.path}/logins; shift $(($# - 2))\n'
                      f'case $1 in\n{cases}esac; exit 255\n')
    return ("--machines", stage.path / "machines", "--ssh", f"sh {script}", "--threads", 1,
            "--workers", len(logins))


@pytest.mark.parametrize("listen", [(), ("--listen", "0.0.0.0:7000")])
def test_machines_that_ssh_reaches_over_ipv6_join(stage, expected, listen):
    add_ipv6(stage, "head", 0, 1)
    (stage.path / "machines").write_text(f"a --state {stage.path}/a\n"
                                         f"[2001:db8::3]:22 --state {stage.path}/b\n")
    coordinate(stage, *listen, *by_ssh(stage, {"a": (0, "2001:db8::1"), "2001:db8::3": (1, "2001:db8::1")}))
    assert_ran_on(2, stage, expected)
    assert "-p22 2001:db8::3" in (stage.path / "logins").read_text()


def test_the_launching_machine_may_be_in_its_own_list(stage, expected):
    stage._add_machine(0)
    (stage.path / "machines").write_text(f"head --state {stage.path}/a\nnode --state {stage.path}/b\n")
    options = by_ssh(stage, {"head": ("head", "127.0.0.1"), "node": (0, stage.ip("head"))})
    script = stage.path / "ssh"  # the one that joins first is the one that is dialed
    script.write_text(script.read_text().replace("node) ", "node) sleep 1; "))
    coordinate(stage, *options)
    assert_ran_on(2, stage, expected)


def test_ssh_is_more_patient_than_the_run(stage, expected):
    stage._add_machine(0)
    (stage.path / "machines").write_text(f"node --state {stage.path}/a\n")
    coordinate(stage, "--failure-timeout", "120s", *by_ssh(stage, {"node": (0, stage.ip("head"))}))
    assert_ran_on(1, stage, expected)
    words = (stage.path / "logins").read_text().split()
    settings = subprocess.check_output(["ssh", "-F", "none", "-G", *words[:words.index("node") + 1]],
                                       text=True)
    values = dict(line.split(" ", 1) for line in settings.splitlines())
    assert int(values["serveraliveinterval"]) * int(values["serveralivecountmax"]) > 120


@pytest.mark.parametrize("listen, name", [("0.0.0.0", "localhost"), ("head", "head")])
def test_a_worker_that_joins_by_loopback_is_reached_by_the_others(stage, expected, listen, name):
    debian = "127.0.0.1 localhost\n127.0.1.1 head\n"
    coordinate(stage, "--listen", f"{listen}:7000", "--workers", 2, hosts=debian)
    join(stage, "head", f"{name}:7000", hosts=debian)
    stage.wait_for(lambda: "joined" in stage.log())  # so it is the one that is dialed
    join(stage, 0, stage.address)
    assert_ran_on(2, stage, expected)


@pytest.mark.parametrize("silent", ["192.168.0.1", "2001:db8::1"])
def test_a_name_with_a_silent_address_is_reached_by_its_other(stage, expected, silent):
    add_ipv6(stage, "head", 0)
    rule = f"{'ip6' if ':' in silent else 'ip'} daddr {silent} tcp dport 7000 drop"
    chain = f"chain in {{ type filter hook input priority 0; {rule}; }}"
    stage.shell("head", f"nft 'table inet wall {{ {chain}; }}'")
    coordinate(stage, "--listen", "[::]:7000", "--workers", 1)
    join(stage, 0, "head:7000", hosts="192.168.0.1 head\n2001:db8::1 head\n")
    assert_ran_on(1, stage, expected)


def test_status_does_not_wait_for_a_silent_name_server(stage):
    coordinate(stage, *PACED, "--set", "dilation=100000", "--listen", stage.address, "--workers", 1)
    join(stage, 0, stage.address, "--advertise", "node.test")
    stage.wait_for(lambda: any(each["partitions"] for each in stage.statuses()))
    deaf = ("import socket, time; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('127.0.0.53', 53)); "
            "print('deaf', flush=True); time.sleep(600)")
    stage._spawn("head", stage.path / "head.log", sys.executable, "-c", deaf)
    stage.wait_for(lambda: "deaf" in stage.log())
    began = time.monotonic()
    asker = start(stage, "head", "status", stage.output,
                  resolv_conf="nameserver 127.0.0.53\noptions timeout:30 attempts:1\n")
    assert asker.wait(PATIENCE_S) == 0 and time.monotonic() - began < 20


def serve_names_slowly(stage, name, seconds):
    """Every name is the head's. Returns the resolv.conf for that machine."""
    stage._spawn(name, stage.path / "dns.log", sys.executable, "-c", NAME_SERVER, seconds)
    stage.wait_for(lambda: stage.log("dns"))
    return "nameserver 127.0.0.53\noptions timeout:30\n"


def test_a_worker_joins_by_a_name_that_takes_seconds_to_find(stage, expected):
    coordinate(stage, "--listen", stage.address, "--workers", 1)
    stage._add_machine(0)
    join(stage, 0, "head.test:7000", resolv_conf=serve_names_slowly(stage, 0, 3.5))
    assert_ran_on(1, stage, expected)


@pytest.mark.parametrize("place", ["by name", "beside the head"])
def test_status_on_another_machine_reaches_a_worker(stage, place):
    coordinate(stage, "--set", "dilation=100000", "--listen", "0.0.0.0:7000", "--workers", 1)
    if place == "by name":
        join(stage, 0, stage.address, "--advertise", "node.test")
    else:
        join(stage, "head", "127.0.0.1:7000")
    stage._add_machine("login")
    slow = serve_names_slowly(stage, "login", 5)
    stage.wait_for(lambda: any(each["partitions"] for each in stage.statuses()))
    for _ in range(10):  # on a busy machine an answer may come too late
        assert start(stage, "login", "status", stage.output, "--json", resolv_conf=slow).wait(PATIENCE_S) == 0
        if '"running"' in stage.log("login"):
            return
    pytest.fail(stage.log("login"))


def test_a_worker_beside_the_head_is_reached_over_ipv6_at_its_fixed_port(stage, expected):
    add_ipv6(stage, "head", 0)
    coordinate(stage, "--listen", "[::]:7000", "--workers", 2)
    join(stage, "head", "127.0.0.1:7000", "--listen", "0.0.0.0:7001")
    stage.wait_for(lambda: "joined 127" in stage.log())  # so it is the one that is dialed
    join(stage, 0, "[2001:db8::1]:7000")
    assert_ran_on(2, stage, expected)


def test_link_local_addresses_serve_whatever_each_machine_calls_its_interface(stage, expected):
    for number, name in enumerate(["head", 0, 1], 1):
        add_ipv6(stage, name)
        stage.shell(name, f"ip link set eth0 down; ip link set eth0 name lan{number} up; "
                          f"ip address add fe80::{number}/64 dev lan{number} nodad")
    coordinate(stage, "--listen", "[::]:7000", "--workers", 2)
    for name in 0, 1:
        join(stage, name, f"[fe80::1%lan{name + 2}]:7000")
    assert_ran_on(2, stage, expected)


@pytest.mark.parametrize("listens", [False, True])
def test_workers_reach_each_other_over_ipv6_whatever_they_advertise(stage, expected, listens):
    add_ipv6(stage, "head", 0, 1)
    coordinate(stage, "--listen", "[::]:7000", "--workers", 2)
    for name in 0, 1:
        options = ("--listen", "0.0.0.0:7001") if listens else ("--advertise", f"2001:db8::{name + 2}")
        join(stage, name, "[2001:db8::1]:7000", *options)
    assert_ran_on(2, stage, expected)


def test_a_machine_that_comes_back_with_another_address_announces_it(stage):
    stage.run(1, "--failure-timeout", "2s")
    stage.reach()
    stage.shell(0, "ip address flush dev eth0")
    stage.wait_for(lambda: "lost the coordinator" in stage.log(0))
    stage.shell(0, "ip address add 192.168.0.99/24 dev eth0")
    stage.wait_for(lambda: stage.log(0).count("joined") > 1)
    assert "as 192.168.0.99:" in stage.log(0)
