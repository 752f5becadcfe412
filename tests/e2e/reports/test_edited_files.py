"""Whichever file the settings name, a report and a sweep's refusal name the one that was edited."""
import pytest

from harness import fat_tree, slowlight
from report_data import data_of_report
from reports.test_joined_sweeps import lines_of
from reports.test_sweep_figures import LOAD, swept

SWITCH = """#include "slowlight_switch.h"
static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) { return ports[(p->flow + %d) %% count]; }
const struct switch_hooks hooks = {.route = route};
"""
TIER = "Tier {}\nDownlink_speed_Gbps {}\nRadix_Down 2\n{}Downlink_Latency_ns 1000\nSwitch_Latency_ns 100\n\n"
MINE = {"name": "mine", "sizes": "sizes.txt", "load": 0.1}
NAMED = {
    "an override's code": ("mine.c", {"topology": fat_tree(1, 2, 2), "switch": {"overrides": [
        {"switches": ["tor0"], "own": {"code": "a.c"}}, {"switches": ["tor1"], "own": {"code": "mine.c"}}]}}),
    "one of two tiers' codes": ("mine.c", {"topology": fat_tree(1, 2, 2), "switch": {
        "aggregation": {"own": {"code": "a.c"}}, "tor": {"own": {"code": "mine.c"}}}}),
    "htsim's rates": ("net.topo", {"topology": {"file": "net.topo"}}),
    "a lone background": ("sizes.txt", {"traffic": {**LOAD, "backgrounds": MINE}}),
    "behind an idle background": ("sizes.txt", {"traffic": {**LOAD, "backgrounds": [
        {"name": "idle", "sizes": "1kB", "load": 0}, MINE]}})}


def write_files(lab, version):
    (lab.inputs / "a.c").write_text(SWITCH % 0)
    (lab.inputs / "mine.c").write_text(SWITCH % version)
    (lab.inputs / "sizes.txt").write_text(f"100 0\n{version}0000 100\n")
    rate = 100 // version
    (lab.inputs / "net.topo").write_text(
        "Nodes 4\nTiers 2\nPodsize 4\n\n" + TIER.format(0, rate, "Radix_Up 2\n") + TIER.format(1, rate, ""))


@pytest.mark.parametrize("case", NAMED)
def test_no_line_joins_two_versions_of_a_file(lab, case):
    file, settings = NAMED[case]
    sweeps = []
    for version, name, loads in (1, "old", "0.1,0.2"), (2, "new", "0.3,0.4"):
        write_files(lab, version)
        sweeps.append(swept(lab, name, f"traffic.load={loads}", **{"traffic": LOAD, **settings}))
    assert lines_of(lab, *sweeps) == [f"{file} as in {name}" for name in ("old", "old", "new", "new")]


def test_a_refusal_and_a_report_of_two_runs_name_an_edited_switch(lab):
    write_files(lab, 1)
    sweep = swept(lab, "sweep", "seed=1", traffic=LOAD, switch={"own": {"code": "mine.c"}})
    for version, name in (1, "before"), (2, "after"):
        write_files(lab, version)
        slowlight("run", lab.inputs / "e.yaml", "--threads", 1, "-o", lab.path / name)
    refusal = slowlight("sweep", lab.inputs / "e.yaml", "-o", sweep, "--vary=seed=1,2", status=2).stderr
    assert "mine.c, which has changed since" in refusal
    assert sorted(data_of_report(lab, lab.path / "before", lab.path / "after")["differences"]["inputs"]) == [
        "mine.c as in after", "mine.c as in before"]
