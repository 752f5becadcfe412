"""Calls on Linux's own stack: they agree with the real kernel's, and the NIC beneath them is the model's."""
import pytest

from execution.test_confinement import CHECKED, STRAYS
from harness import GUESTS, TEST_GUESTS, fat_tree, flow_experiment, program
from linux_hosts import congestion, linux, on_linux, python, shell
from stock import agrees_with_linux
from programs.test_guest_calls import cases_of


@pytest.mark.parametrize("command", [*cases_of("socket_edge_calls"), ("tcp_calls",), ("udp_calls",)])
def test_calls_agree_with_the_real_kernel(lab, command):
    agrees_with_linux(lab, TEST_GUESTS / f"{command[0]}_static", *command[1:], host=linux())


@pytest.mark.parametrize("target", ["kernel", "block", "block_end"])
def test_no_stray_pointer_reaches_the_kernel_or_the_block(lab, target):
    programs = [program(0, STRAYS, way, env={"TARGET": target}) for way in CHECKED]
    files = lab.run(on_linux(*programs, host=linux())).host_files()
    assert [text for name, text in files.items() if "stdout" in name] == [b"unmapped\n"] * len(CHECKED)


def test_signals_reach_blocked_calls(lab):
    code = """
import ctypes, os, signal, socket, threading, time
libc = ctypes.CDLL(None, use_errno=True)
door = socket.socket(type=socket.SOCK_DGRAM)
door.bind(("127.0.0.1", 0))
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
print(libc.recv(door.fileno(), ctypes.create_string_buffer(9), 9, 0), ctypes.get_errno())
signal.siginterrupt(signal.SIGALRM, False)
threading.Timer(0.1, door.sendto, (b"late", door.getsockname())).start()
print(libc.recv(door.fileno(), ctypes.create_string_buffer(9), 9, 0))
signal.setitimer(signal.ITIMER_REAL, 0)
for ending in signal.SIGKILL, signal.SIGTERM:
    if (child := os.fork()) == 0:
        for _ in range(100):
            threading.Thread(target=door.recv, args=(9,)).start()
        door.recv(9)
    time.sleep(0.1)
    os.kill(child, signal.SIGSTOP)
    os.kill(child, signal.SIGCONT)
    os.kill(child, ending)
    print(os.wait()[1])
door.sendto(b"still", door.getsockname())
print(door.recv(9))"""
    printed = agrees_with_linux(lab, "/usr/bin/python3", "-c", code, host=linux())
    assert printed == "-1 4\n4\n9\n15\nb'still'\n"


@pytest.mark.parametrize("settings, round_trip_us", [
    ({}, 24 + 2 * 8), (linux(interrupt_delay="0us"), 24),
    ({**linux(interrupt_delay="3us"), "rx_delay": "50us", "tx_delay": "10us"}, 24 + 2 * (3 + 50 + 10))])
def test_a_ping_waits_for_each_delay_once_at_each_end(lab, settings, round_trip_us):
    output = lab.run(on_linux(program(7, "ping", "-c", 1, "h0"), host={"stack": "linux", **settings}))
    assert f"time={round_trip_us / 1000:.3f} ms" in output.text(7)


def test_an_urgent_program_overtakes_its_hosts_queue(lab):
    flood = python(7, """
        import socket
        door = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(1000):
            door.sendto(bytes(4000), ("198.18.0.2", 9))""")
    pings = [program(7, "ping", "-c", 1, "h0", start="10ms", priority=priority) for priority in (0, 7)]
    output = lab.run(on_linux(flood, *pings, host=linux(qdisc="pfifo"), topology=fat_tree(rate="1Gbps")))
    common, urgent = (float(output.text(7, name).split("time=")[1].split()[0])
                      for name in ("stdout.2", "stdout.3"))
    assert urgent < 0.1 < 0.3 < common


def test_pauses_hold_an_incast_without_loss(lab):
    switch = {"shared_buffer": {"size": "4MB", "alpha": 0.125}, "pfc": {"priorities": 0}}
    settings = flow_experiment(host=congestion("cubic"), switch=switch,
                               programs=[program("all", GUESTS / "tcp", "{index}", "{flows}")])
    settings["traffic"] = {"incast": {"senders": 24, "size": "2MB"}, "start": "2ms", "payload": "fresh"}
    output = lab.run(settings)
    assert output.summary["packets"]["dropped"] == 0 and output.summary["flows"]["finished"] == 24
    assert max(int(flow["fct_ns"]) for flow in output.table("flows.csv")) < 1.1 * 24 * 2e6 * 8 / 97.8


@pytest.mark.parametrize("offloads", [True, False])
def test_offloads_change_what_the_kernel_handles_and_not_the_packets(lab, offloads):
    counts = "; nstat -s IpInReceives; cat /sys/class/net/eth0/statistics/rx_packets"
    output = lab.run(on_linux(shell(0, "iperf3 -s -1 >/dev/null" + counts),
                              program(7, "iperf3", "-c", "h0", "-n", "20M", start="1ms"),
                              host=linux(offloads=offloads)))
    handled, arrived = int(output.text(0).split()[2]), int(output.text(0).split()[4])
    assert arrived > 4000
    assert handled < arrived / 4 if offloads else handled == arrived
