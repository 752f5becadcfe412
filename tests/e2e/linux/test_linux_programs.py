"""Programs as they come, on Linux's own stack."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import GUESTS, ROOT, flow_experiment, program, slowlight
from linux_hosts import congestion, linux, on_linux, python, shell
from stock import example, run_everywhere

EXAMPLES = ROOT / "examples" / "programs"
JOBS = {"mpi", "pytorch"}  # test_mpi.py has the first, and Debian lacks a current release of the second

# What each leaves: a host, a file and a pattern. Where its traffic is short, also when to kill and to stop.
OUTCOMES = {
    "asyncio": (7, "stdout", r"hello 2 after \d+ ns"),
    "dns": (7, "stdout", r"A\s+198.18.0.6", 1000, "2ms"),
    "fi_pingpong": (7, "stdout", r"4k +100 +=100 "),
    "go": (7, "stdout", r"32000000 bytes in "),
    "iperf2": (0, "stdout", r"\[SUM\] .* 40.0 MBytes", 2000, "20ms"),
    "iperf3-tcp": (7, "stdout", r"Gbits/sec +receiver"),
    "iperf3-udp": (7, "stdout", r" 0/\d+ \(0%\) +receiver"),
    "nginx": (0, "access.log", r'"GET /nginx HTTP/1.1" 200'),
    "ngtcp2": (7, "gtlsserver", Path("/usr/sbin/gtlsserver")),
    "ping": (7, "stdout", r"3 packets transmitted, 3 received"),
    "redis": (7, "stdout", r'"GET",'),
    "rsync": (7, "licenses/GPL-3", Path("/usr/share/common-licenses/GPL-3"), 1200, "200ms"),
    "shell": (0, "stdout", r"HELLO FROM H7"),
    "socat": (7, "stdout", r"[0-9a-f]{64}  -", 1020, "3ms"),
    "sockperf": (7, "stdout", r"Latency is 6\d\d"),
    "srt": (0, "srt-file-transmit", Path("/usr/bin/srt-file-transmit"), 120000, "500ms"),
    "tsctp": (0, "stdout", r"1200, 1000, \d+, 1200000, ", 1200, "5ms"),
    "wget": (7, "busybox", Path("/bin/busybox"), 1050, "3ms"),
}


@pytest.mark.parametrize("name", sorted({path.stem for path in EXAMPLES.glob("*.yaml")} - JOBS))
def test_each_example_gives_one_result_on_any_workers_and_after_a_kill(lab, name):
    host, file, expected, *cut = OUTCOMES[name]
    for helper in "echo.py", "neighbours.sh", "nginx.conf":
        shutil.copy(EXAMPLES / helper, lab.inputs)
    if name == "go":
        subprocess.run(["go", "build", "-o", lab.inputs / "web", EXAMPLES / "web.go"], check=True,
                       env={**os.environ, "CGO_ENABLED": "0", "GOCACHE": str(lab.path / "go")})
    settings = example(name)
    settings.setdefault("host", {})["stack"] = "linux"
    if cut:
        settings["stop"] = cut[1]
    output = run_everywhere(lab, settings, cut[0] * 1000 if cut else None)
    if isinstance(expected, Path):
        assert output.host_files()[f"h{host}/{file}"] == expected.read_bytes()
    else:
        assert re.search(expected, output.text(host, file))


@pytest.mark.parametrize("host", [congestion("cubic"), congestion("dctcp"), congestion("bbr", qdisc="fq"),
                                  congestion("cubic", offloads=False, interrupt_delay="0us")])
def test_iperf3_fills_the_path(lab, host):
    client = program(7, "iperf3", "-c", "h0", "-n", "500M", "-f", "m", "-V", start="1ms")
    output = lab.run(on_linux(program(0, "iperf3", "-s", "-1"), client, host=host,
                              switch={"ecn": {"min": "100kB"}}))
    assert float(re.findall(r"([\d.]+) Mbits/sec +receiver", output.text(7))[0]) >= 90_000
    chosen = host["linux"]["sysctl"]["net.ipv4.tcp_congestion_control"]
    assert f"snd_tcp_congestion {chosen}" in output.text(7)


def test_mixed_stacks_play_fresh_flows_through_drops_and_a_kill(lab):
    host = {"tcp": {"congestion": "dctcp"}, "overrides": [{"hosts": "0-11", **congestion("dctcp")}]}
    settings = flow_experiment(host=host, switch={"port_buffer": "150kB", "ecn": {"min": "100kB"}},
                               programs=[program("all", GUESTS / "tcp", "{index}", "{flows}")])
    settings["traffic"]["payload"] = "fresh"
    output = run_everywhere(lab, settings, kill_ns=500_000)
    assert output.summary["packets"]["dropped"] > 0
    assert output.summary["flows"]["finished"] == output.summary["flows"]["total"] > 0
    assert [host for host in range(32) if output.text(host, "dmesg")] == list(range(12))
    slowlight("verify", output.path)


def test_a_blocked_call_finishes_in_its_own_process(lab):
    code = """
        import os, socket, time
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.bind(("", 9))
        if os.fork() == 0:
            print(door.recv(100).decode(), flush=True)
            os._exit(0)
        for _ in range(100):  # so that the parent's process is the one that takes the packet
            time.sleep(0.001)
        os.wait()"""
    sender = shell(7, "bash -c 'echo -n hello >/dev/udp/h0/9'", start="50500us")
    assert run_everywhere(lab, on_linux(python(0, code), sender, stop="200ms")).text(0) == "hello\n"


def test_the_run_ends_soon_after_its_last_program(lab):
    output = run_everywhere(lab, on_linux(shell(0, "sleep 0.01"), shell(7, "sleep 0.05 & true")))
    assert output.summary["reason"] == "every program exited"
    assert 50e6 < output.summary["virtual_ns"] < 51e6


def test_a_socket_outlives_its_program(lab):
    server = """
        import socket, time
        peer = socket.create_server(("", 80)).accept()[0]
        time.sleep(0.1)
        print(len(peer.makefile("rb").read()))"""
    client = """
        import socket
        peer = socket.create_connection(("h0", 80))
        peer.setblocking(False)
        print(peer.send(bytes(1 << 20)))"""
    output = lab.run(on_linux(python(0, server), python(7, client, start="1ms"),
                              host=linux({"net.ipv4.tcp_wmem": [4096, 4000000, 4000000]})))
    assert output.text(0) == output.text(7) == f"{1 << 20}\n"


def test_the_tools_see_and_change_the_kernel(lab):
    script = """ip -br addr show eth0; sysctl -w net.ipv4.tcp_sack=0; cat /sys/class/net/eth0/speed
        tc qdisc add dev eth0 root netem delay 3ms; ping -c 1 h0; tc -s qdisc show dev eth0
        nstat -s IcmpInEchoReps; socat TCP-LISTEN:80 - & sleep 1; ss -Hltnp; kill $!
        sysctl net.ipv4 2>/dev/null | grep -c tcp_"""
    text = lab.run(on_linux(shell(7, script))).text(7)
    for pattern in (r"eth0 +UP +198.18.0.8/15", r"tcp_sack = 0\n100000\n", r"time=3.04 ms",
                    r"netem .* delay 3ms.*\n Sent 98 bytes 1 pkt", r"IcmpInEchoReps +1 ",
                    r'LISTEN .*:80 .*"socat"', r"\n\d\d+\n$"):
        assert re.search(pattern, text), pattern


@pytest.mark.parametrize("protocol, modules", [("IPPROTO_MPTCP", []), ("IPPROTO_SCTP", ["sctp"])])
def test_other_protocols(lab, protocol, modules):
    start = f"import socket; end = socket.socket(proto=socket.{protocol});"
    server = start + "end.bind(('', 80)); end.listen(); print(len(end.accept()[0].makefile('rb').read()))"
    client = start + "end.connect(('h0', 80)); [end.sendall(bytes(10000)) for _ in range(100)]"
    output = lab.run(on_linux(python(0, server), python(7, client, start="1ms"), host=linux(modules=modules)))
    assert output.text(0) == "1000000\n"


def test_the_kernels_clocks_are_the_programs(lab):
    code = """
        import socket, struct, time
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
        door.bind(("", 9))
        seconds, nanos = struct.unpack("2q", door.recvmsg(9, 99)[1][0][2])
        print(time.time_ns() - seconds * 10**9 - nanos)"""
    output = lab.run(on_linux(python(0, code), shell(7, "bash -c 'echo >/dev/udp/h0/9'", start="1s")))
    assert 0 <= int(output.text(0)) < 100


def test_what_is_lacking_is_named(lab):
    code = """
        import socket
        for ask in (lambda: socket.socket(proto=socket.IPPROTO_SCTP),
                    lambda: socket.socket().setsockopt(socket.SOL_SOCKET, 60, 1)):
            try:
                ask()
            except OSError:
                print("refused")"""
    output = lab.run(on_linux(python(0, code)))
    assert output.text(0) == "refused\n" * 2
    assert set(output.summary["unsupported_calls"]) >= {"kernel module net-pf-2-proto-132",
                                                        "socket option SOL_SOCKET 60"}
