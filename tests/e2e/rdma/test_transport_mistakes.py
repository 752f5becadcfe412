"""Ordinary mistakes in a transport or its parameters, none of which may pass for a result."""
import ctypes

import pytest

from harness import fat_tree, slowlight
from nic_transports import playing

LAW = """#include <math.h>
#include <stdlib.h>
#include "slowlight_law.h"
static volatile int zero;
static void on_ack(const struct law_event* e) { DEED; }
static const struct law law = {.ack = on_ack};
"""


def run_own(lab, source, status=0, **more):
    (lab.inputs / "mine.c").write_text(source)
    settings = playing(lab, [(1, 0, 50_000)], "swift", host={"rdma": {"transport": "./mine.c"}},
                       topology=fat_tree(), **more)
    return lab.run(settings, status=status)


def said(lab, source, status):
    return run_own(lab, source, status).process.stderr


@pytest.mark.parametrize("deed, status, words", [
    ("*(double*)e->state = 1", 1, "null pointer"),
    ("*(double*)e->settings = 1", 1, "null pointer"),
    ("e->flow->rate = 0.0 / zero", 1, "rate is negative or not a number"),
    ("e->flow->window = -1", 1, "window is negative or not a number"),
    ("int none = 0; e->flow->window = 1 + e->packets / none", 1, "divided by zero in `receive`"),
    ("static int few[4]; few[zero + 4] = 1", 1, "index outside its array"),
    ("zero = 1L << (zero + 40)", 1, "shifted an integer"),
    ("zero = 1e12 * e->packets", 1, "cannot hold it"),
    ("zero = lround(50e9)", 1, "cannot hold it"),
    ("zero = lrintf(3e9f * e->packets)", 1, "cannot hold it"),
    ("zero = llround(1.0 / zero) > 0", 1, "cannot hold it"),
    ('for (;;) nic_log("x", 1)', 1, "over 100,000 rows"),
    ("for (;;) nic_reply(e->connection->id, &(struct nic_packet){.kind = NIC_ACK})", 1, "were waiting"),
    ("double unset; e->flow->window = unset", 2, "uninitialized"),
    ("long now = e->device->now; zero = now", 0, "loses integer precision")])
def test_a_mistake_is_named(lab, monkeypatch, deed, status, words):
    monkeypatch.setenv("XDG_CACHE_HOME", str(lab.path / "cache"))  # what was built before draws no warning
    assert words in said(lab, LAW.replace("DEED", deed), status)


@pytest.mark.parametrize("source, words", [
    (LAW.replace("DEED", "").replace("law law", "law mine"), "no `static const struct law law`"),
    ("", "must define this, or include slowlight_law.h")], ids=["law", "transport"])
def test_a_file_that_defines_no_transport_is_refused(lab, source, words):
    assert words in said(lab, source, 2)


def test_flows_that_stall_halfway_are_not_blamed_on_the_player(lab):
    (lab.inputs / "mine.c").write_text(LAW.replace(".ack", ".send").replace(
        "DEED", "if (e->flow->sent > 8) e->flow->window = 0"))
    settings = playing(lab, [(1, 0, 50_000), (2, 0, 50_000)], "swift", topology=fat_tree(),
                       host={"rdma": {"transport": "./mine.c"}})
    assert lab.run(settings).summary["warnings"] == [
        "Flows were unfinished at `stop`: raise it if they need longer."]


def test_draws_follow_the_seed_and_are_the_same_under_gdb(lab):
    source = LAW.replace(".ack", ".send").replace(
        "DEED", 'nic_log("path", e->flow->path = rand() ^ lrand48() ^ lround(99 * log1p(drand48())))')
    outputs = [run_own(lab, source, seed=seed) for seed in (1, 2)]
    sends = [(output.path / "hosts/h1/nic-series.csv").read_text() for output in outputs]
    assert sends[0].split(",")[-1] != sends[1].split(",")[-1]
    debugged = slowlight("replay", outputs[0].path, "--host", 1, "--gdb", input="continue\n")
    assert "sends are as recorded" in debugged.stdout + debugged.stderr


def logged(output, host=1):
    return [float(row.split(",")[2]) for row in output.text(host, "nic-series.csv").split()
            if row[0].isdigit()]


def test_a_constructor_runs_once_for_each_nic_and_under_gdb(lab):
    source = LAW.replace(".ack", ".send").replace("DEED", 'nic_log("count", e->flow->path = zero++)')
    output = run_own(lab, source + "__attribute__((constructor)) static void begin(void) { zero = 7; }")
    assert logged(output) == list(range(7, 20))
    debugged = slowlight("replay", output.path, "--host", 1, "--gdb", input="continue\n")
    assert "sends are as recorded" in debugged.stdout + debugged.stderr


def test_seeded_draws_are_those_of_posix(lab):
    draws = ('nic_log("l", lrand48()); rand(); nic_log("m", mrand48()); nic_log("d", drand48());'
             'nic_log("n", nrand48((unsigned short[]){1, 2, 3}));')
    deed = f"srand48(-5); {draws} seed48((unsigned short[]){{7, 8, 9}}); {draws}"
    libc, parts = ctypes.CDLL(None), ctypes.c_ushort * 3
    libc.drand48.restype = ctypes.c_double
    expected = []
    for seed, value in (libc.srand48, ctypes.c_long(-5)), (libc.seed48, parts(7, 8, 9)):
        seed(value)
        expected += [libc.lrand48(), libc.mrand48(), libc.drand48(), libc.nrand48(parts(1, 2, 3))]
    assert logged(run_own(lab, LAW.replace(".ack", ".open").replace("DEED", deed))) == expected


def test_the_cache_may_have_a_space_in_its_path(lab, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(lab.path / "my cache"))
    assert "warning" not in said(lab, LAW.replace("DEED", "zero = 0"), 0)
    assert list((lab.path / "my cache").rglob("box.wasm"))


@pytest.mark.parametrize("transport, name, wrong, right", [
    ("dcqcn", "cnp_interval", 50, "50us"), ("dcqcn", "additive_increase", 40, "40kbps"),
    ("dcqcn", "clamp_target", 0.5, True), ("hpcc", "additive_increase", "80B", 0),
    ("hpcc", "target", "1B", "90%"), ("swift", "additive_increase", "4kB", 0.5),
    ("nscc", "target_delay", 10000, "10us"), ("nscc", "paths", 2.5, 2)])
def test_a_parameter_must_be_of_its_kind(lab, transport, name, wrong, right):
    def run(value, status):
        host = {"rdma": {"transport": transport, "parameters": {name: value}}}
        return lab.run(playing(lab, [(1, 0, 1)], transport, host=host, topology=fat_tree()), status=status)

    assert f"host.rdma.parameters.{name} is" in run(wrong, 2).process.stderr
    assert run(right, 0).summary["flows"]["finished"] == 1
