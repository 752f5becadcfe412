"""Swift tells cable from queue where the switches choose among paths of unequal lengths."""
import pytest

from baselines.test_detours import diamond
from baselines.test_own_paths import DEEP, over_rdma, shares


def over_two_paths(lab, flows, routing, slow="10us", **settings):
    return over_rdma(lab, flows, "swift", topology=diamond("1us", slow, 4),
                     switch={**DEEP, "routing": routing}, **settings)


def ends_us(lab, settings):
    return [float(row["fct_ns"]) / 1000 for row in lab.run(settings).table("flows.csv")]


@pytest.mark.parametrize("routing", ["spray", "adaptive"])
def test_a_lone_flow_over_both_paths_fills_its_link(lab, routing):
    assert ends_us(lab, over_two_paths(lab, [(1, 0, 20_000_000, 0)], routing))[0] < 1700


@pytest.mark.parametrize("routing", ["spray", "flowlet"])
def test_a_flow_forgets_the_quick_path_when_that_fails(lab, routing):
    faults = [{"link": "l<>x", "down": True, "at": "300us"}]
    assert ends_us(lab, over_two_paths(lab, [(1, 0, 20_000_000, 0)], routing, faults=faults))[0] < 4000


def test_each_flowlet_has_its_own_round_trip(lab):
    settings = over_two_paths(lab, [], "flowlet")
    rows = "".join(f"1,0,10000000,0,{flow},200000\n" for flow in range(9))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns,after,delay_ns\n1,0,10000000,0,,0\n" + rows)
    ends = ends_us(lab, settings)
    assert max(end - before - 200 for before, end in zip(ends, ends[1:])) < 1300


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_latecomer_does_not_take_the_queue_for_cable(lab, seed):
    flows = [(1, 0, "endless", 100), (2, 0, "endless", 100), (3, 0, "endless", 1000)]
    rates = shares(lab, over_two_paths(lab, flows, "flowlet", "5us", seed=seed))
    assert len(rates) == 3 and sum(rates) > 90 and max(rates) < 2.5 * min(rates)
