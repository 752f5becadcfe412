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


@pytest.mark.parametrize("silent", [1, 15])
def test_hosts_that_are_cut_off_hold_up_no_other_flow(lab, silent):
    """Their flows are more than the socket holds."""
    others = [(15, 16, 950_000, 200), (15, 16, 3_000_000, 400)]

    def times_ms(flows):
        settings = listing(lab, flows, TEST_GUESTS / "homa_over_udp", topology=fat_tree(1, 1, 17), stop="1s")
        settings["programs"][0]["env"] = {"CUT_OFF": str(silent)}
        return [float(row["fct_ns"]) / 1e6 for row in lab.run(settings).table("flows.csv")]

    times = times_ms([(15, flow % silent, 900_000, 100) for flow in range(15)] + others)
    assert len(times) == 17 and min(times[:15]) > 10
    assert times[15:] == pytest.approx(times_ms(others), rel=0.01)


@pytest.mark.parametrize("window", [{}, {"to": "3ms"}])
def test_goodput_ends_with_what_has_come_of_unfinished_requests(lab, window):
    settings = listing(lab, [(1, 0, 5000, 100), (1, 0, "endless", 4000)], TEST_GUESTS / "homa_over_udp",
                       topology=fat_tree(1, 1, 2), stop="4100us", measure={"goodput": 0, **window})
    settings["programs"][0]["env"] = {"UNDER_WAY": "1"}
    output = lab.run(settings)
    assert output.text(0).split() == ["1,0,0,5000", "1,0,0,492"]  # less the label
    # The host has taken both. The stand-in's bytes come in UDP, so no row of goodput can.
    assert f"has {5000 + 492} bytes that had not come" in str(output.summary["warnings"])
