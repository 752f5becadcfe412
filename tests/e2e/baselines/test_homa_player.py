"""The bundled `homa` copes with all that its module may do. tests/guests/homa/stand_in.cpp does that here."""
import pytest

from baselines.test_own_paths import listing
from harness import TEST_GUESTS, fat_tree


@pytest.mark.parametrize("trouble, count", [("FULL", 10), ("REPEAT", 1), ("TIME_OUT", 1), ("TIME_OUT", 10)])
def test_flows_both_ways_finish_and_each_byte_counts_once(lab, trouble, count):
    size = 7_000_000
    flows = [(0, 1, size, 100), (1, 0, size, 100)] * count
    settings = listing(lab, flows, TEST_GUESTS / "homa_over_udp", topology=fat_tree(1, 1, 2), stop="1s")
    settings["programs"][0]["env"] = {trouble: "1"}
    output = lab.run(settings)
    assert [bool(row["fct_ns"]) for row in output.table("flows.csv")] == [True] * len(flows)
    assert [output.text(host, "carried.csv") for host in (0, 1)] == [f"run,{count * size}\n"] * 2


def test_repeats_to_a_host_that_is_cut_off_leave_room_for_other_flows(lab):
    flows = [(1, 0, 900_000, 100)] * 15 + [(1, 2, 950_000, 200)]
    settings = listing(lab, flows, TEST_GUESTS / "homa_over_udp", topology=fat_tree(1, 1, 3), stop="1s")
    settings["programs"][0]["env"] = {"CUT_OFF": "1"}
    *cut_off_ms, other_ms = (float(row["fct_ns"]) / 1e6 for row in lab.run(settings).table("flows.csv"))
    assert other_ms < 3 and len(cut_off_ms) == 15 and min(cut_off_ms) > 10
