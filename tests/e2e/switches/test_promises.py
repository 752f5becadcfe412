"""Causal sync gains several links for each exchange where ports affect each other, and changes no result."""
import pytest

from harness import fat_tree, flow_experiment, slowlight

PFC = {"routing": "spray", "shared_buffer": {"size": "16MB"}, "pfc": {"priorities": "all"},
       "tor": {"shared_buffer": {"size": "12MB", "alpha": 0.004}}}
FAULT = {"at": "300us", "link": "tor0<>agg0.1", "down": True, "reroute": "20us"}


def wired(wiring):
    topology = fat_tree(4, 2, 4)
    topology["fat_tree"]["wiring"] = wiring
    return {"topology": topology, "host": {"nics": 2}, "switch": PFC,
            "faults": [{**FAULT, "link": "agg0.0<>core0"}]}


@pytest.mark.parametrize("settings", [{"switch": PFC}, {"faults": [FAULT]}, wired("rails"), wired("planes")],
                         ids=["pfc", "reroute", "rails", "planes"])
def test_an_exchange_gains_three_and_a_half_links(lab, settings):
    settings = flow_experiment("2ms", stop="2100us", **settings)
    alone = lab.run(settings)
    apart = lab.run({**settings, "sync": "causal"}, "--local", 4, "--no-rebalance", "--epoch", "60s")
    assert apart.digest == alone.digest
    assert apart.table("counters.csv") == alone.table("counters.csv")
    windows = sum(int(row["windows"]) for row in apart.table("partitions.csv")) / 4
    assert windows < 2100 / 2 / 3.5
    slowlight("verify", apart.path)
