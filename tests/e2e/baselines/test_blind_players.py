"""A player knows only what a real host would: probes, later pauses and idle hooks change no flow."""
import random

import pytest

from baselines.test_idle_faults import PLAYERS, draw_flows, played_by
from baselines.test_own_paths import SWITCHES, listing
from harness import experiment, fat_tree, program

TREE = fat_tree(1, 2, 4)
BY_HASH = """#include "slowlight_switch.h"
static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) {
  return ports[p->flow % count];
}
const struct switch_hooks hooks = {.route = route};
"""


def times(output):
    return [row["fct_ns"] for row in output.table("flows.csv")]


@pytest.mark.parametrize("name", PLAYERS)
@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_probes_and_a_later_pause_change_no_flow(lab, name, cpu):
    draw = random.Random(name + cpu)
    flows = [(src, dst, size // 4, 3 * start) for src, dst, size, start in draw_flows(draw, 8, 40)]
    settings = played_by(lab, name, flows, {}, topology=TREE, stop="1s")
    settings["host"]["cpu"] = cpu
    plain = times(lab.run(settings))
    settings["traffic"]["measure"] = {"from": "6100us", "to": "6400us"}
    window = draw.choice([{}, {"from": "6200us", "to": "6500us"}])
    watched = lab.run(settings | {
        "measure": {"goodput": "all", "ports": "all", "interval": f"{draw.randint(1, 50)}us", **window},
        "faults": [{"host": "all", "pause": True, "at": "900ms", "until": "905ms"}]})
    assert all(plain) and times(watched) == plain
    assert name == "homa" or "goodput.csv" not in str(watched.summary["warnings"])  # its stand-in uses UDP


def test_a_player_has_one_environment(lab):
    (lab.inputs / "hash.c").write_text(BY_HASH)
    settings = listing(lab, [(0, 1, 1000, 100)], "rdma", topology=TREE, host={"rdma": {"transport": "swift"}},
                       switch={"shared_buffer": {}, "pfc": {}})
    settings["programs"] = [program("all", "sh", "-c", "env", "{flows}")]
    studies = [{"measure": {"goodput": 0, "to": "1ms"}},
               {"faults": [{"host": 0, "pause": True, "at": "9ms", "until": "12ms"}]},
               {"switch": settings["switch"] | {"tor": {"own": {"code": "hash.c"}}}},
               {"switch": settings["switch"] | {"routing": "flowlet"}}]
    plain = lab.run(settings).text(0)
    assert "SLOWLIGHT_LOSSLESS=255" in plain
    assert [lab.run(settings | study).text(0) for study in studies] == [plain] * len(studies)


@pytest.mark.parametrize("name", ["tcp", "rdma-swift"])
@pytest.mark.parametrize("paused", [0, 1])
@pytest.mark.parametrize("until_us", [5000, 300_000])
def test_flows_after_a_pause_find_their_connections(lab, name, paused, until_us):
    flows = [(0, 1, 1000, until_us + 1 + 100 * place) for place in range(20)]
    settings = played_by(lab, name, flows, {}, topology=TREE, stop="1s")
    plain, after = (list(map(int, times(lab.run(settings | {"faults": faults})))) for faults in
                    ([], [{"host": paused, "pause": True, "at": "1ms", "until": f"{until_us}us"}]))
    assert after == pytest.approx(plain, abs=300)


def test_tcp_replaces_the_connections_whose_early_handshakes_were_lost(lab):
    settings = listing(lab, [(0, 1, 1000, 5000)] * 8, "tcp", topology=TREE)
    plain, after = (sorted(map(int, times(lab.run(settings | {"faults": faults}))))
                    for faults in ([], [{"link": "h1<>tor0", "down": True, "until": "1ms"}]))
    assert after == pytest.approx(plain, rel=0.02)


def test_tcps_connections_for_a_later_incast_hold_up_no_flow(lab):
    first = [(1, 0, 1000, 100 + 5 * place) for place in range(40)]
    later = [(src, 0, 1000, 50_000) for src in range(2, 64)] * 16
    alone, before = (list(map(int, times(lab.run(listing(
        lab, flows, "tcp", topology=fat_tree(1, 4, 16, rate="10Gbps"), stop="1ms")))[:40]))
        for flows in (first, first + later))
    assert before == pytest.approx(alone, rel=0.1)


def test_rdma_players_that_lag_lose_nothing_on_a_lossless_fabric(lab):
    output = lab.run(experiment(
        program("all", "rdma", "{index}", "{flows}"), topology=fat_tree(1, 2, 2), switch=SWITCHES["dcqcn"],
        host={"rdma": {}, "cpu": "counted"},
        traffic={"sizes": "20kB", "load": 0.9, "duration": "4ms", "payload": "fresh"}))
    assert all(times(output)) and output.summary["packets"]["dropped"] == 0


@pytest.mark.parametrize("payload, size", [("fresh", "20kB"), ("fresh", "1MB"), ("reused", "2kB")])
def test_rdma_flows_to_a_paused_host_under_load_wait_for_no_timeout(lab, payload, size):
    output = lab.run(experiment(
        program("all", "rdma", "{index}", "{flows}"), topology=fat_tree(1, 1, 4), switch=SWITCHES["dcqcn"],
        host={"rdma": {}}, traffic={"sizes": size, "load": 0.2, "duration": "3ms", "payload": payload},
        faults=[{"host": 0, "pause": True, "at": "500us", "until": "2500us"}]))
    assert max(map(int, times(output))) < 4_000_000
