"""A researcher's own code in switches."""
import re
import shutil

import pytest

from harness import ROOT, fat_tree, flow_experiment, slowlight
from machines import assert_outlives_a_kill_and_a_move
from nic_transports import playing

FICKLE = {"code": str(ROOT / "tests/fabric/fickle_switch.c")}
EXAMPLES = ROOT / "examples/switches"

# `deed` chooses what it does to each packet from the twentieth on, so that one build serves many tests.
DEEDS = """#include <assert.h>
#include "slowlight_switch.h"
#define HOOK(name) enum switch_verdict name(const struct switch_device* s, \\
                                            const struct switch_packet* p, uint32_t port)
static volatile int deed, packets, zero;
static void start(const struct switch_device* s) { deed = switch_whole_parameter("deed", 0, 0, 20); }
static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) { return deed == 1 ? p->input : ports[count - 1]; }
static HOOK(depart) { return deed == 2 ? SWITCH_DROP : SWITCH_PASS; }
static HOOK(admit) {
  switch (++packets < 20 ? 0 : deed) {
    case 3: return s->ports[1 << 20].paused;
    case 4: return packets / zero;
    case 5: while (!zero) {}
    case 6: assert(packets < 20);
    case 7: return ((int*)switch_port_state(s, port))[zero + 512] != 0 && zero;
    case 12: return *(int*)(long)zero;
    case 8: return switch_parameter("late", 0, 0, 1);
    case 9: return SWITCH_MARK;
    case 10: return packets < 30 ? SWITCH_TRIM : SWITCH_PASS;
    case 11: return packets < 30 ? SWITCH_DROP : SWITCH_PASS;
  }
  return SWITCH_PASS;
}
const struct switch_hooks hooks = {.start = start, .route = route, .admit = admit, .depart = depart};
"""
PFC = {"shared_buffer": {}, "pfc": {}}


def doing(lab, deed, source=DEEDS, **switch):
    (lab.inputs / "mine.c").write_text(source)
    return flow_experiment(stop="300us", topology=fat_tree(),
                           traffic={"sizes": "40kB", "load": 0.5, "duration": "100us"},
                           switch={"own": {"code": "mine.c", "parameters": {"deed": deed}}, **switch})


def blame_in(output):
    return re.search(r"aborted: tor\d's code .*mine.c .*", output.process.stderr)[0]


@pytest.mark.parametrize("switch", [
    {"own": {**FICKLE, "parameters": {"everywhere": 1}}, **PFC}, {"tor": {"own": FICKLE}}])
def test_any_placement_and_sync_give_one_result(lab, switch):
    settings = flow_experiment("200us", stop="400us", switch=switch)
    alone = lab.run(settings)
    apart = lab.run({**settings, "sync": "causal", "trace": {"packets": "all"}}, "--local", 3)
    assert apart.digest == alone.digest
    assert apart.table("counters.csv") == alone.table("counters.csv")
    for name in ("switch-series.csv", "switch-messages.csv"):
        assert apart.table(name) == alone.table(name) != []
    for output in (alone, apart):
        slowlight("verify", output.path)
    places = {row["place"][0] for row in apart.table("drops.csv.zst")}
    assert places == ({"h"} if "pfc" in switch else {"h", "t"})  # no host listens for its messages


def test_its_state_outlives_a_kill_and_a_move(lab):
    flows = [(host, 0, 9_000_000) for host in range(1, 8)]
    assert_outlives_a_kill_and_a_move(
        lab, playing(lab, flows, "swift", topology=fat_tree(), switch={"own": FICKLE}, stop="6ms"))


@pytest.mark.parametrize("deed, column", [(10, "trims"), (11, "drops")])
def test_its_ports_and_verdicts_are_obeyed(lab, deed, column):
    own = doing(lab, deed)["switch"]["own"]
    output = lab.run(playing(lab, [(0, 7, 200_000)], "nscc", topology=fat_tree(), measure={"ports": "tor0"},
                             switch={"trim": {}, "ecn": {"min": "99kB"},
                                     "overrides": {"switches": "tor0", "own": own}}))
    rows = output.table("ports.csv")
    assert {row["port"] for row in rows if int(row["packets"])} == {"tor0>agg0.1", "tor0>h0"}
    assert sum(int(row[column]) for row in rows) == 10
    slowlight("verify", output.path)


@pytest.mark.parametrize("deed, words", [
    (1, "not among its choices"), (2, "no verdict of `depart`"), (3, "reached outside its memory in `admit`"),
    (4, "divided by zero"), (5, "over 10 million steps"), (6, "failed: packets < 20"), (12, "null pointer"),
    (7, "switch_port_state needs"),
    (8, "late after `start`"), (9, ".marks = 1"), (10, "without switch.trim"), (11, "PFC protects")])
def test_a_bug_fails_the_run_by_name_however_it_is_placed(lab, deed, words):
    settings = doing(lab, deed, **(PFC if deed == 11 else {}))
    alone = lab.run(settings, status=1)
    apart = lab.run({**settings, "sync": "causal"}, "--local", 2, status=1)
    assert words in blame_in(alone)
    assert (blame_in(apart), apart.digest) == (blame_in(alone), alone.digest)
    assert "\nswitch: tor" in (apart.path / "crash/report.txt").read_text()


@pytest.mark.parametrize("switch, words", [
    ({"own": {"code": "mine.c", "parameters": {"dead": 1}}}, "has no parameter dead. It has deed"),
    ({"own": {"code": "mine.c", "parameters": {"deed": 21}}}, "from 0 to 20"),
    ({"own": {"code": "mine.c", "parameters": {"deed": "2B"}}}, "parameters.deed"),
    ({"own": {"code": "other.c"}}, "not there"), ({"own": {}}, "own.code"),
    ({"own": {"code": str(EXAMPLES / "abm.c")}}, "Set switch.shared_buffer"),
    ({"routing": "spray"}, "`routing` is set too")])
def test_settings_that_do_not_suit_it_are_refused(lab, switch, words):
    assert words in lab.run(doing(lab, 0, **switch), status=2).process.stderr


def test_it_is_no_part_of_a_nic(lab):
    settings = {**doing(lab, 0), "host": {"rdma": {"transport": "./mine.c"}}}
    assert "cannot build the transport" in lab.run(settings, status=2).process.stderr
    source = DEEDS.replace("return SWITCH_MARK", "return nic_accept()")
    assert "calls nic_accept" in lab.run(doing(lab, 0, source), status=2).process.stderr


def test_a_run_keeps_its_code_and_a_new_one_sees_an_edit(lab):
    first = lab.run(doing(lab, 11))
    assert lab.run(doing(lab, 11, DEEDS.replace("30", "40"))).digest != first.digest
    (lab.inputs / "mine.c").unlink()
    assert first.digest in slowlight("run", first.path / "experiment.yaml", "-o", lab.path / "again").stdout


def under_a_phantom_queue(lab, threshold):
    """The example's share of the link and its highest mean queue, over six steady milliseconds."""
    shutil.copy(EXAMPLES / "phantom.c", lab.inputs)
    rows = lab.run((EXAMPLES / "incast.yaml").read_text(),
                   "--set", f"switch.own.parameters.threshold={threshold}").table("ports.csv")
    port = max(rows, key=lambda row: int(row["bytes"]))["port"]
    steady = [row for row in rows if row["port"] == port][1:7]
    wire_bytes = sum(int(row["bytes"]) + 38 * int(row["packets"]) for row in steady)
    return wire_bytes * 8 / 6e-3 / 100e9, max(float(row["queue_mean_bytes"]) for row in steady)


def test_dctcp_gets_the_rate_of_a_phantom_queue_that_its_cuts_never_empty(lab):
    assert under_a_phantom_queue(lab, "1MB")[0] == pytest.approx(0.9, abs=0.01)


def test_dctcp_gets_what_linuxs_does_of_a_short_phantom_queue_and_leaves_the_real_one_short(lab):
    share, queue_bytes = under_a_phantom_queue(lab, "30kB")
    assert share == pytest.approx(0.826, abs=0.02)  # see journal/own-switches.md
    assert queue_bytes < 10_000
