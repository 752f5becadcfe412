"""The tools with which one looks at a host from inside, and programs that read the same files."""
import json
import re

from harness import experiment, fat_tree, program
from stock import run_everywhere


def shell(hosts, script, **settings):
    return program(hosts, "sh", "-ec", script, **settings)


def test_every_tool_sees_the_same_counts_of_packets_and_bytes(lab):
    script = ("ping -qc 3 -i 0.01 -s 1000 h0 >/dev/null; ping -qc 1 -s 100 127.0.0.1 >/dev/null;"
              "bash -c 'echo h7 >/dev/udp/h0/9'; sleep 1; cat /proc/net/dev >proc;"
              "ip -s -j link >netlink; cd /sys/class/net/eth0/statistics; cat tx_bytes tx_packets")
    output = run_everywhere(lab, experiment(shell(7, script, start="1s")), kill_ns=1_005_000_000)
    echoes, datagram = 3 * (1000 + 28 + 14), len("h7\n") + 28
    expected = {"lo": [2 * 128, 2, 2 * 128, 2],
                "eth0": [echoes + datagram + 28 + 14, 4, echoes + datagram + 14, 4]}
    rows = [line.replace(":", " ").split() for line in output.text(7, "proc").splitlines()[2:]]
    assert {row[0]: [int(row[i]) for i in (1, 2, 9, 10)] for row in rows} == expected
    assert expected == {
        link["ifname"]: [link["stats64"][way][unit] for way in ("rx", "tx") for unit in ("bytes", "packets")]
        for link in json.loads(output.text(7, "netlink"))}
    assert [int(count) for count in output.text(7).split()] == expected["eth0"][2:]


CONNECTS_OFTEN = """
import socket, subprocess, time
connections = [socket.create_connection(("h0", 5001)) for _ in range(40)]
connections[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
connections[0].sendall(bytes(30_000))
time.sleep(0.01)
subprocess.run(["ss", "-HOina"], check=True)
"""


def test_ss_shows_each_connection_once_with_its_state(lab):
    server = "import socket, time; door = socket.create_server(('', 5001), backlog=50); time.sleep(1)"
    output = lab.run(experiment(program(0, "/usr/bin/python3", "-c", server),
                                program(7, "/usr/bin/python3", "-c", CONNECTS_OFTEN, start="1ms")))
    rows = output.text(7).splitlines()
    assert len(rows) == 40
    assert all(re.match(r"tcp +ESTAB +0 +0 +198.18.0.8:\d+ +198.18.0.1:5001 ", row) for row in rows)
    [busy] = [row for row in rows if " reno " in row]
    assert re.search(r" cwnd:\d+ bytes_sent:30000 bytes_acked:30000 .* minrtt:0.024 ", busy)


def test_tcpdump_captures_both_ways_with_its_own_filter(lab):
    capture = "tcpdump -n -tt -c 2000 -i eth0 icmp and greater 100"
    pings = "ping -qc 1 -s 8 h0; ping -qfc 1000 -s 1184 h0; sleep 2"
    output = run_everywhere(lab, experiment(program(0, *capture.split()), shell(7, pings, start="1s"),
                                            topology=fat_tree(rate="1Gbps")), kill_ns=1_050_000_000)
    seen = re.findall(r"^1893456001\.\d{6} IP 198.18.0.(\d) > .* echo (\w+), id \d+, seq (\d+), length 1192$",
                      output.text(0), re.MULTILINE)
    assert seen == [(host, kind, str(number)) for number in range(1, 1001)
                    for host, kind in (("8", "request"), ("1", "reply"))]
    assert "0 packets dropped by kernel" in output.text(0, "stderr")


def test_a_full_capture_ring_counts_what_it_drops(lab):
    script = ("tcpdump -n -B 64 -i eth0 >/dev/null & sleep 0.5; kill -STOP $!; sleep 1; kill -CONT $!;"
              "sleep 1; kill $!; wait")
    output = lab.run(experiment(shell(0, script), program(7, "ping", "-qfc", 100, "h0", start="1s")))
    captured, received, dropped = map(int, re.findall(r"(\d+) packets", output.text(0, "stderr")))
    assert received == captured + dropped == 200 and 0 < captured < 200


def test_nuttcp(lab):
    output = lab.run(experiment(program(0, "nuttcp", "-1", "--nofork"),
                                program(7, "nuttcp", "-n", 100, "h0", start="1s")), "--local", 3)
    assert re.match(r" +6.2500 MB .* Mbps .* 0 retrans", output.text(7))


def test_ucx_finds_the_interface(lab):
    env = {"UCX_TLS": "tcp"}
    output = lab.run(experiment(program(0, "ucx_perftest", env=env), program(
        7, "ucx_perftest", "h0", "-t", "tag_lat", "-n", 200, "-w", 10, env=env, start="1ms")), "--local", 3)
    assert 12 < float(re.search(r"Final: +200 +([\d.]+)", output.text(7))[1]) < 13


def test_a_program_that_gives_up_root_owns_what_it_makes(lab):
    code = ("import os, socket, struct; open('/tmp/made', 'w'); made = os.stat('/tmp/made');"
            "peer = socket.socketpair()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12);"
            "print(made.st_uid, made.st_gid, *struct.unpack('3i', peer)[1:])")
    command = "setpriv", "--reuid", 33, "--regid", 65534, "--clear-groups", "/usr/bin/python3", "-c", code
    assert lab.run(experiment(program(0, *command))).text(0) == "33 65534 33 65534\n"


def test_resolvers_find_a_name_server_and_names_come_from_the_hosts_file(lab):
    script = "grep ^nameserver /etc/resolv.conf; getent hosts h1 nowhere; true"
    output = lab.run(experiment(program(0, "sh", "-c", script)))
    assert output.text(0).split() == ["nameserver", "127.0.0.1", "198.18.0.2", "h1"]
