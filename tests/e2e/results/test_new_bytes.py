"""Only a player knows which of its datagrams' bytes are new: in goodput.csv, and in the carried load."""
import random
import subprocess
from collections import Counter

import pytest

from harness import GUESTS, ROOT, experiment, fat_tree, program, slowlight
from linux_hosts import python

HOSTS = 4


def player(name, **settings):
    return program("all", name, "{index}", "{flows}", **settings)


def sums_by_pair(rows):
    sums = Counter()
    for row in rows:
        sums[row["src"], row["dst"]] += int(row["bytes"])
    return sums


@pytest.mark.parametrize("seed, guest, stack", [(1, "minimal", "model"), (2, "transport", "model"),
                                                (3, "sctp", "model"), (4, "transport", "linux")])
def test_the_goodput_of_drawn_flows_under_loss_adds_up_to_them(lab, seed, guest, stack):
    draw = random.Random(seed)
    rows = [(*draw.sample(range(HOSTS), 2), draw.randint(1, 600_000), draw.randrange(300_000))
            for _ in range(30)]
    text = "".join(",".join(map(str, row)) + "\n" for row in rows)
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + text)
    settings = experiment(player(guest), topology=fat_tree(1, 2, 2), host={"stack": stack}, seed=seed,
                          traffic={"file": "flows.csv"}, faults=[{"link": "tor0>h0", "loss": "2%"}])
    measure = {"goodput": "all", "goodput_by": draw.choice(["pair", "ports"]),
               "interval": f"{draw.randint(1, 30)}us"}
    output = lab.run(settings | {"measure": measure})
    assert output.summary["packets"]["dropped"] > 0 and "goodput.csv" not in str(output.summary["warnings"])
    assert sums_by_pair(output.table("goodput.csv")) == sums_by_pair(output.table("flows.csv"))
    slowlight("verify", output.path)
    assert lab.run(settings).digest == output.digest
    spread = lab.run(settings | {"measure": measure}, "--local", 2, "--epoch", "1ms")
    assert spread.table("goodput.csv") == output.table("goodput.csv")


def test_hosts_with_several_nics_have_what_left_them_for_others(lab):
    output = lab.run(experiment(player("transport"), topology=fat_tree(1, 1, 2), host={"nics": 2},
                                traffic={"all_gather": {"size": "2MB", "nics": "all"}},
                                measure={"goodput": "all", "interval": "10us"}))
    between = [flow for flow in output.table("flows.csv") if flow["src"] != flow["dst"]]
    assert sums_by_pair(output.table("goodput.csv")) == sums_by_pair(between)


def test_a_window_has_the_rate_of_a_flow_that_fills_its_link(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,20000000,0\n")
    measure = {"goodput": 0, "interval": "100us", "from": "250us", "to": "930us"}
    output = lab.run(experiment(player("transport"), traffic={"file": "flows.csv"}, measure=measure))
    rates = [float(row["gbps"]) for row in output.table("goodput.csv")]
    assert rates == pytest.approx([100 * 4096 / (4096 + 32 + 28 + 38)] * 8, rel=0.01)


def test_an_aborted_run_has_the_whole_run_s_cells_or_empty_ones(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,2000000,0\n2,3,1000,9000000\n")
    settings = experiment(player("transport"), traffic={"file": "flows.csv"},
                          measure={"goodput": 0, "interval": "50us"})
    whole = lab.run(settings).table("goodput.csv")
    settings["programs"].append(program(2, "sh", "-c", "sleep 0.005; exit 1"))
    aborted = lab.run(settings, status=1)
    assert len(whole) > 2 and "yet to report" in str(aborted.summary["warnings"])
    unknown = [row | {"bytes": "", "gbps": ""} for row in whole[-1:]]
    assert aborted.table("goodput.csv") == whole[:-1] + unknown
    slowlight("verify", aborted.path)


OWN_PLAYER = """
import socket, sys, time
sock = socket.socket(type=socket.SOCK_DGRAM)
sock.bind(("", 9000))
file = %s and open("new_bytes.csv", "a", buffering=1)
if sys.argv[1] == "1":
    time.sleep(1e-3)
    for repeat in range(3):
        sock.sendto(bytes(1000), ("h0", 9000))
else:
    time.sleep(5e-3)
    sock.recv(1000)
    file and print(time.monotonic_ns(), %r, sep=",", file=file)
    print(0, time.monotonic_ns(), sep=",", file=open("completions.csv", "a"), flush=True)
time.sleep(1)
"""
OTHER_PROGRAM = """
import socket, time
sock = socket.socket(type=socket.SOCK_DGRAM)
sock.bind(("", 5201))
time.sleep(2e-3)
sock.sendto(bytes(77), ("h0", 5201))
time.sleep(1)
"""


@pytest.mark.parametrize("row, cell, warning", [
    ("1,9000,9000,1000", "1000", None), (None, "", "Have it append them to new_bytes.csv"),
    ("1,1000", "", "has the row"), ("1,9000,9001,1000", "", "1000 bytes that had not come")])
def test_an_own_player_has_what_it_reports_when_that_came_or_an_empty_cell(lab, row, cell, warning):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,1000,0\n")
    own = program("0-1", "/usr/bin/python3", "-c", OWN_PLAYER % (bool(row), row), "{index}", "{flows}")
    output = lab.run(experiment(own, python("0-1", OTHER_PROGRAM), traffic={"file": "flows.csv"},
                                measure={"goodput": 0, "interval": "1ms"}))
    assert [(each["start_ns"], each["dst_port"], each["bytes"]) for each in output.table("goodput.csv")] == [
        ("1000000", "9000", cell), ("2000000", "5201", "77")]
    assert ((warning or "goodput.csv") in str(output.summary["warnings"])) == bool(warning)
    slowlight("verify", output.path)
    slowlight("report", output.path)


def test_a_report_after_the_window_counts_for_what_came_within_it(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,1000,0\n")
    script = OWN_PLAYER % (True, "1,9000,9000,1000")
    own = program("0-1", "/usr/bin/python3", "-c", script, "{index}", "{flows}")
    output = lab.run(experiment(own, traffic={"file": "flows.csv"},
                                measure={"goodput": 0, "to": "3ms", "interval": "1ms"}))
    assert [(row["start_ns"], row["bytes"]) for row in output.table("goodput.csv")] == [("1000000", "1000")]


def test_a_row_may_hold_the_sum_of_a_step_that_has_several_intervals(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n1,0,200000,0\n")
    source = (ROOT / "guests/minimal.c").read_text().replace(
        '%ld\\n", now, flow->src', '%ld\\n", now - now % hint("SLOWLIGHT_GOODPUT_STEP_NS", 0), flow->src')
    assert "now % hint" in source
    subprocess.run(["cc", "-O2", "-xc", "-", "-o", lab.inputs / "sums"], input=source, text=True, check=True)
    output = lab.run(experiment(player("./sums"), traffic={"file": "flows.csv"},
                                measure={"goodput": 0, "interval": "300ns"}))
    assert {int(row.split(",")[0]) % 1000 for row in output.text(0, "new_bytes.csv").split()} == {0}
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == pytest.approx(200_000, rel=0.001)


SILENT_TCP = ["env", "-u", "SLOWLIGHT_LOAD_TO_NS", GUESTS / "tcp", "{index}", "{flows}", "--port", 12000]
SILENT_UDP = ["env", "-u", "SLOWLIGHT_LOAD_TO_NS", GUESTS / "minimal", "{index}", "{flows}"]


@pytest.mark.parametrize("others, is_known", [
    ([["rdma", "{index}", "{flows}"]], True), ([SILENT_TCP], True), ([SILENT_UDP], False),
    ([["rdma", "{index}", "{flows}"], ["tcp", "{index}", "{flows}", "--port", 12000]], True)])
def test_a_silent_player_beside_one_that_reports_keeps_its_bytes_if_it_uses_streams(lab, others, is_known):
    backgrounds = [{"name": "rpc", "sizes": "20kB", "load": 0.1}]
    backgrounds += [{"name": f"other{place}", "sizes": "4MB", "load": 0.3} for place in range(len(others))]
    programs = [program("all", *run, classes=[f"other{place}"]) for place, run in enumerate(others)]
    output = lab.run(experiment(
        player("transport", classes=["rpc"]), *programs, topology=fat_tree(1, 1, HOSTS), host={"rdma": {}},
        switch={"port_buffer": "8MB"}, show=[str(GUESTS)], stop="2150us",
        traffic={"duration": "2ms", "measure": {"from": "1ms"}, "backgrounds": backgrounds}))
    assert any(not row["fct_ns"] and row["class"] == "other0" for row in output.table("flows.csv"))
    flows = output.summary["flows"]
    bits = 8 * sum(int(row["received_bytes"]) for row in output.table("loads.csv"))
    goodput = bits / (HOSTS * 100 * (flows["carried_to_ns"] - flows["load_from_ns"]))
    assert flows["carried_load"] == (pytest.approx(goodput, rel=0.01) if is_known else None)
    slowlight("verify", output.path)
