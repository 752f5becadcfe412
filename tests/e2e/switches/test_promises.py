"""Causal sync gains several links for each exchange where ports affect each other, and changes no result."""
import pytest

from harness import fat_tree, flow_experiment, slowlight

PFC = {"routing": "spray", "shared_buffer": {"size": "16MB"}, "pfc": {"priorities": "all"},
       "tor": {"shared_buffer": {"size": "12MB", "alpha": 0.004}}}
FAULT = {"at": "300us", "link": "tor0<>agg0.1", "down": True, "reroute": "20us"}


def wired(wiring, pods=4):
    topology = fat_tree(pods, 8 // pods, 4)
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


@pytest.mark.parametrize("settings, links",
                         [({}, 3), ({"switch": PFC}, 2), ({"faults": [FAULT]}, 2), (wired("rails", 2), 2),
                          (wired("planes", 2), 2), (wired("rack", 2), 2)],
                         ids=["plain", "pfc", "reroute", "rails", "planes", "two-nics"])
def test_with_pods_divided_the_cut_by_planes_gains_two_or_three(lab, settings, links):
    settings = flow_experiment("1ms", stop="1100us", **{"topology": fat_tree(2, 4, 4), **settings})
    alone = lab.run(settings)
    apart = lab.run({**settings, "sync": "causal"}, "--local", 4, "--no-rebalance", "--epoch", "200ms",
                    "--checkpoint-every", "200ms")
    assert apart.digest == alone.digest
    assert apart.table("counters.csv") == alone.table("counters.csv")
    rows = apart.table("partitions.csv")
    # An epoch's first windows find all stages at one time, and gain less.
    assert (sum(int(row["windows"]) for row in rows) - 4 * len(rows)) / 4 < 1100 / 2 / (0.9 * links)
    slowlight("verify", apart.path)
