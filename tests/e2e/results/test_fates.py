"""Each cell of goodput is what the programs read for the first time, or is empty."""
import random

import pytest

from baselines.test_own_paths import listing
from harness import GUESTS, experiment, fat_tree, program, slowlight
from linux_hosts import python
from reports.test_paper_figures import drawn, table

RACK = fat_tree(1, 1, 3)
SERVER = """
    import socket
    sock = socket.socket(type=socket.SOCK_DGRAM)
    sock.bind(("", 5353))
    for _ in range(60):
        sock.sendto(bytes(1000), sock.recvfrom(8)[1])
"""
CLIENT = """
    import socket
    for prepare in (lambda sock: 0, lambda sock: sock.bind(("", 0)), lambda sock: sock.connect(("h0", 5353))):
        sock = socket.socket(type=socket.SOCK_DGRAM)
        prepare(sock)
        for _ in range(20):
            sock.sendto(b"ask", ("h0", 5353))
            assert len(sock.recv(2000)) == 1000
"""
# Of one flow in 100 datagrams. It holds back the end of its report, as a buffer would.
LAZY_PLAYER = """
import socket, sys, time
sock = socket.socket(type=socket.SOCK_DGRAM)
sock.bind(("", 9000))
file, text = open("new_bytes.csv", "a"), ""
for _ in range(100):
    if sys.argv[1] == "1":
        time.sleep(1e-5)
        sock.sendto(bytes(1000), ("h0", 9000))
    else:
        sock.recv(1000)
        text += str(time.monotonic_ns()) + ",1,9000,9000,1000\\n"
print(text[:%d], end="", file=file, flush=True)
if sys.argv[1] == "0" and %s:
    print(0, time.monotonic_ns(), sep=",", file=open("completions.csv", "a"), flush=True)
time.sleep(1)
"""


def total(rows, column="bytes"):
    return sum(int(row[column]) for row in rows)


@pytest.mark.parametrize("stack", ["model", "linux"])
def test_a_client_beside_a_player_has_what_it_read(lab, stack):
    settings = listing(lab, [(2, 1, 50_000, 100), (2, 1, 50_000, 3000)], "transport", topology=RACK,
                       host={"stack": stack}, measure={"goodput": 1})
    settings["programs"] += [python(0, SERVER), python(1, CLIENT, start="200us")]
    output = lab.run(settings)
    rows = output.table("goodput.csv")
    assert [total(row for row in rows if row["src"] == src) for src in "02"] == [60_000, 100_000]
    assert output.table("loads.csv")[1]["goodput_bytes"] == "160000"
    slowlight("verify", output.path)


@pytest.mark.parametrize("guest, host", [
    ("minimal", {}), ("transport", {}), ("sctp", {}), ("transport", {"stack": "linux"})])
def test_both_tables_leave_out_a_players_repeats(lab, guest, host):
    output = lab.run(listing(lab, [(src, 0, 500_000, 100) for src in (1, 2)], guest, topology=RACK, host=host,
                             faults=[{"link": "h0>tor0", "loss": "20%"}], measure={"goodput": "all"}))
    loads = output.table("loads.csv")
    assert [int(row["goodput_bytes"]) for row in loads] == [total(output.table("goodput.csv")), 0, 0]
    assert int(loads[0]["received_bytes"]) > int(loads[0]["goodput_bytes"]) == 1_000_000
    slowlight("verify", output.path)


@pytest.mark.parametrize("guest", ["transport", "sctp", "minimal"])
@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_a_crash_loses_no_goodput(lab, guest, cpu):
    draw = random.Random(guest + cpu)
    flows = [(draw.choice([0, 2]), 1, draw.randint(1, 300_000), 500 * place) for place in range(6)]
    output = lab.run(listing(lab, [*flows, (0, 2, 1000, 9000)], guest, topology=RACK, host={"cpu": cpu},
                             faults=[{"host": 1, "crash": True, "at": "8ms"}], stop="20ms",
                             measure={"goodput": 1, "interval": "1ms"}))
    assert total(output.table("goodput.csv")) == sum(size for _, _, size, _ in flows)


@pytest.mark.parametrize("kept_rows, more_bytes, finishes, has_known", [
    (50, 7, True, True), (50, 0, True, False), (0, 0, True, False), (50, 0, False, True)])
def test_a_report_without_its_end_leaves_cells_empty(lab, kept_rows, more_bytes, finishes, has_known):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,100000,0\n")
    kept = kept_rows * len("1000000000000,1,9000,9000,1000\n") + more_bytes
    own = program("0-1", "/usr/bin/python3", "-c", LAZY_PLAYER % (kept, finishes), "{index}", "{flows}")
    output = lab.run(experiment(own, traffic={"file": "flows.csv"}, stop="10ms",
                                measure={"goodput": 0, "interval": "100us"}))
    cells = [row["bytes"] for row in output.table("goodput.csv")]
    assert len(cells) >= 10 and not any(cells[5:]) and all(cells[:4]) == has_known
    assert "new_bytes.csv lacks" in str(output.summary["warnings"])


@pytest.mark.parametrize("guest, streams", [("transport", "tcp"), ("minimal", "tcp"), ("transport", "rdma")])
@pytest.mark.parametrize("to", [1, 2])
def test_a_host_that_sends_datagrams_and_receives_streams_has_their_goodput(lab, guest, streams, to):
    backgrounds = [{"name": "out", "hosts": 0, "to": to, "sizes": "100kB", "load": 0.3},
                   {"name": "in", "hosts": 2, "to": 0, "sizes": "1MB", "load": 0.7}]
    output = lab.run(experiment(
        program("all", GUESTS / streams, "{index}", "{flows}"),
        program("all", GUESTS / guest, "{index}", "{flows}", classes=["out"]), topology=RACK,
        host={"rdma": {}}, traffic={"duration": "2ms", "backgrounds": backgrounds},
        measure={"goodput": 0, "to": "2ms"}))
    assert int(output.table("loads.csv")[0]["goodput_bytes"]) == total(output.table("goodput.csv")) > 0
    slowlight("verify", output.path)


@pytest.mark.parametrize("guest, src", [("transport", 2), ("transport", 1), ("sctp", 1), ("minimal", 2)])
@pytest.mark.parametrize("crashes", [False, True])
def test_a_sender_to_which_no_flow_came_has_no_goodput(lab, guest, src, crashes):
    ending = {"stop": "1ms", "faults": [{"host": src, "crash": True, "at": "300us"}]}
    output = lab.run(listing(lab, [(0, 1, 5_000_000, 100), (src, 0, 1000, 400)], guest, topology=RACK,
                             measure={"goodput": "all", "interval": "20us"},
                             **(ending if crashes else {"stop": "401us"})))
    assert {(row["dst"], bool(row["bytes"])) for row in output.table("goodput.csv")} == {("1", True)}
    assert "new_bytes.csv" not in str(output.summary["warnings"])


@pytest.mark.parametrize("guest", ["minimal", "transport", "sctp", "tcp"])
@pytest.mark.parametrize("at, until, straddles", [(900, 1300, True), (300, 700, True), (600, 700, False)])
def test_a_pause_over_an_end_of_the_period_leaves_right_loads_or_none(lab, guest, at, until, straddles):
    period = {"from": "500us", "to": "1100us"}
    output = lab.run(experiment(
        program("all", GUESTS / guest, "{index}", "{flows}"), topology=fat_tree(1, 1, 4),
        traffic={"duration": "1200us", "measure": period,
                 "backgrounds": [{"name": "a", "hosts": "1-3", "to": 0, "sizes": "100kB", "load": 0.3}]},
        measure={"goodput": 0, "interval": "20us", **period},
        faults=[{"host": 0, "pause": True, "at": f"{at}us", "until": f"{until}us"}]))
    came = total(output.table("goodput.csv"))
    cell, load = output.table("loads.csv")[0]["goodput_bytes"], output.summary["flows"]["carried_load"]
    may_be_empty = straddles and guest != "tcp"
    assert (may_be_empty and not cell) or int(cell) == pytest.approx(came, rel=0.01)
    assert (may_be_empty and load is None) or load == pytest.approx(8 * came / (400 * 600_000), rel=0.01)
    slowlight("verify", output.path)


@pytest.mark.parametrize("changes, is_late", [
    ({"host": {"cpu": "counted"}}, True), ({"host": {"cpu": "counted"}, "stop": "500us"}, True), ({}, False),
    ({"host": {"rx_delay": "50us"}, "stop": "560us"}, True),
    ({"host": {"rx_delay": "1us..100us"}, "stop": "610us"}, True),
    ({"host": {"rx_delay": "50us"}, "stop": "500us"}, True),
    ({"host": {"stack": "linux"}}, False), ({"host": {"stack": "linux", "call_cost": "20us"}}, True),
    ({"host": {"stack": "linux", "call_cost": "20us"}, "stop": "500us"}, True)],
    ids=["reads afterwards", "never reads", "keeps up", "gets them late", "gets them at drawn times",
         "never gets them", "keeps up on Linux", "reads afterwards on Linux", "never reads on Linux"])
def test_a_player_that_reads_late_gives_no_loads(lab, changes, is_late):
    output = lab.run(experiment(
        program("all", GUESTS / "transport", "{index}", "{flows}"), topology=fat_tree(1, 1, 4),
        traffic={"sizes": "200kB", "load": 0.5, "duration": "400us"},
        measure={"goodput": "all", "interval": "100us", "to": "500us"}, **changes))
    cells = [row["goodput_bytes"] for row in output.table("loads.csv")]
    assert (output.summary["flows"]["carried_load"] is None, "" in cells) == (is_late, is_late)
    if not is_late:
        assert sum(map(int, cells)) == pytest.approx(total(output.table("goodput.csv")), rel=0.01)
    slowlight("verify", output.path)


def test_a_batch_that_is_read_across_the_periods_end_is_late(lab):
    output = lab.run(experiment(
        program("all", "transport", "{index}", "{flows}"), topology=fat_tree(1, 1, 4, rate="40Gbps"), seed=2,
        traffic={"sizes": "2MB", "load": 0.9, "duration": "1ms"}, host={"packet_cost": "1us"}, stop="1500us",
        measure={"goodput": "all", "interval": "100us", "to": "1100us"}))
    loads = output.table("loads.csv")
    lacking = total(output.table("goodput.csv")) - sum(int(row["carried_bytes"]) for row in loads)
    assert 20_000 < lacking <= sum(int(row["late_bytes"]) for row in loads)


@pytest.mark.parametrize("stack", ["model", "linux"])
@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("kind", ["tcp", "child", "orphan", "headers"])
def test_an_own_player_that_reads_late_gives_no_load(lab, stack, is_late, kind):
    receive = f"""
        import os, socket, time
        if "{kind}" == "headers":
            peer = socket.socket(type=socket.SOCK_DGRAM)
            peer.bind(("", 9))
            read = lambda: 1000 * len(peer.recv(1))
        else:
            server = socket.create_server(("", 9))
            if "{kind}" == "child" and os.fork():
                time.sleep(1)
            if "{kind}" == "orphan" and os.fork():
                os._exit(0)
            peer = server.accept()[0]
            read = lambda: len(peer.recv(1 << 16))
        time.sleep({0.02 * is_late})
        first, end = (int(os.environ["SLOWLIGHT_LOAD_%s_NS" % name]) for name in ("FROM", "TO"))
        carried = 0
        while count := read():
            carried += count * (first <= time.monotonic_ns() < end)
        print(carried, file=open("carried.csv", "a"), flush=True)
    """
    send = "import socket; socket.create_connection(('h0', 9)).sendall(bytes(20_000))"
    if kind == "headers":
        send = ("import socket; s = socket.socket(type=socket.SOCK_DGRAM);"
                "[s.sendto(bytes(size), ('h0', 9)) for size in [1000] * 20 + [0]]")
    settings = listing(lab, [(1, 0, 30_000, 1000), (1, 0, 30_000, 6000)], "tcp", stop="50ms",
                       host={"stack": stack})
    settings["programs"] = [python(0, receive + "    # {flows}"),
                            python(1, send + "  # {flows}", start="2ms")]
    output = lab.run(settings)
    assert output.table("loads.csv")[0]["late_bytes"] == str(20_000 * is_late)
    assert (output.summary["flows"]["carried_load"] is None) == is_late
    slowlight("verify", output.path)


def test_an_ipv6_option_is_no_goodput(lab):
    receive = "import socket; s = socket.socket(10, socket.SOCK_DGRAM); s.bind(('::', 9)); s.recv(200)"
    send = ("import socket; s = socket.socket(10, socket.SOCK_DGRAM);"
            "s.setsockopt(41, socket.IPV6_DSTOPTS, bytes([0, 0, 30, 4, 1, 2, 3, 4]));"
            "s.sendto(bytes(104), ('2001:2::1', 9))")
    output = lab.run(experiment(python(0, receive), python(1, send, start="1ms"),
                                host={"stack": "linux", "ipv6": True}, measure={"goodput": 0}))
    assert [(row["protocol"], row["dst_port"], row["bytes"]) for row in output.table("goodput.csv")] == [
        ("17", "9", "104")]


def test_a_switchs_messages_are_in_neither_table(lab):
    (lab.inputs / "tell.c").write_text("""#include "slowlight_switch.h"
static void start(const struct switch_device* s) { switch_set_timer(0, 1010000000); }
static void timer(const struct switch_device* s, uint32_t number) {
  const struct switch_message message = {.from = 1, .destination_port = 9, .payload_bytes = 64};
  switch_send_to_host(0, SWITCH_NONE, &message);
}
const struct switch_hooks hooks = {.sends = 1, .start = start, .timer = timer};""")
    settings = listing(lab, [(1, 0, 500_000, 1000)], "tcp", topology=RACK, switch={"own": {"code": "tell.c"}},
                       measure={"goodput": 0})
    settings["programs"].append(python(0, """
        import socket
        sock = socket.socket(type=socket.SOCK_DGRAM)
        sock.bind(("", 9))
        print(len(sock.recv(99)), flush=True)
    """))
    output = lab.run(settings)
    assert output.text(0, "stdout.2") == "64\n"
    assert int(output.table("loads.csv")[0]["goodput_bytes"]) == total(output.table("goodput.csv"))
    slowlight("verify", output.path)


def test_the_report_draws_a_program_beside_the_flows(lab):
    settings = listing(lab, [(2, 1, 5000, 100), (2, 1, 5000, 3000)], GUESTS / "tcp", topology=RACK,
                       measure={"goodput": 1, "interval": "100us"})
    settings["programs"] += [python(0, SERVER), python(1, CLIENT, start="200us")]
    output = lab.run(settings)
    figures = drawn(lab, output.path)
    assert "h0 to h1" in set(table(figures / "goodput-of-each-flow.csv").series)
    measured = table(output.path / "goodput.csv").gbps.sum()
    assert table(figures / "total-goodput.csv").gbps.sum() == pytest.approx(measured, rel=0.01)


def test_the_report_of_a_player_that_gets_only_probes_is_whole(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,100000000,0\n")
    output = lab.run(experiment(program("0-1", GUESTS / "minimal", "{index}", "{flows}"), stop="3ms",
                                traffic={"file": "flows.csv"}, measure={"goodput": 1, "interval": "500us"},
                                faults=[{"link": "h1>tor0", "down": True, "at": "1200us"}]))
    cells = [row["bytes"] for row in output.table("goodput.csv")]
    assert len(cells) == 3 and all(cells)


def test_a_report_that_ends_within_the_last_interval_is_not_whole(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,100000,0\n")
    kept = 90 * len("1000000000000,1,9000,9000,1000\n")
    own = program("0-1", "/usr/bin/python3", "-c", LAZY_PLAYER % (kept, False), "{index}", "{flows}")
    output = lab.run(experiment(own, traffic={"file": "flows.csv"}, stop="10ms",
                                measure={"goodput": 0, "interval": "600us"}))
    assert [bool(row["bytes"]) for row in output.table("goodput.csv")] == [True, False]
    assert "new_bytes.csv lacks" in str(output.summary["warnings"])
    assert list(table(drawn(lab, output.path) / "total-goodput.csv").gbps) == [
        pytest.approx(float(output.table("goodput.csv")[0]["gbps"]), rel=0.01)]


@pytest.mark.parametrize("host", [{}, {"stack": "linux"}, {"cpu": "counted"}])
def test_a_sound_report_that_the_stop_cuts_off_is_whole(lab, host):
    output = lab.run(listing(lab, [(0, 1, "endless", 0), (2, 1, "endless", 0)], "minimal", topology=RACK,
                             host=host, stop="777us", measure={"goodput": 1, "interval": "20us"}))
    assert total(output.table("goodput.csv")) > 0 and "new_bytes" not in str(output.summary["warnings"])


def test_a_report_of_only_zeros_is_a_goodput_of_zero(lab):
    output = lab.run(listing(lab, [(0, 1, 10**8, 0), (2, 1, 10**6, 0)], "minimal", topology=RACK, stop="1ms",
                             faults=[{"link": "tor0>h1", "down": True, "every": "100us", "for": "20us"}],
                             measure={"goodput": 1, "interval": "100us"}))
    assert int(output.table("loads.csv")[1]["received_bytes"]) > 0 == total(output.table("goodput.csv"))
    assert "new_bytes" not in str(output.summary["warnings"])
