"""Drawn fabrics pause and release their senders to the picosecond, and choose among equal paths, as the
manual says. SLOWLIGHT_SEEDS gives more draws."""
import math
import os
import random

import pytest

from harness import TEST_GUESTS, experiment, program
from switches.traced_fabric import Choices, Pauses, TracedFabric, is_host

SEEDS = range(int(os.environ.get("SLOWLIGHT_SEEDS", 5)))
ROUTINGS = [("ecmp", False), ("spray", False), ("flowlet", True), ("adaptive", False), ("adaptive", True)]
MTU = 1500
ROUNDS = 64, 128, 256  # A draw that is too quiet to show what its test is about is run again, for longer.


def routing_of(seed):
    return ROUTINGS[seed % len(ROUTINGS)]


def run(lab, seed, dice, switch, rounds=ROUNDS[0]):
    """Also returns the routing and its gap. The rates are odd, so that few arrivals share a picosecond."""
    routing, has_gap = routing_of(seed)
    gap = dice.randrange(2_000_000, 9_000_000) * has_gap
    tree = {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 2, "rack_uplinks": dice.choice([2, 3])}
    tree["pod_uplinks"] = 2 * tree["rack_uplinks"]
    rates = {tier: f"{dice.randrange(gbps * 10**9, gbps * 13 * 10**8)}bps"
             for tier, gbps in (("host", 12), ("aggregation", 4), ("core", 3))}
    switch |= {"routing": routing, "latency": f"{dice.choice([0, 300])}ns",
               "core": {"latency": f"{dice.choice([0, 700])}ns"}}
    if has_gap:
        switch["flowlet_gap"] = f"{gap}ps"
    topology = {"fat_tree": tree, "rate": rates, "latency": f"{dice.randrange(500, 3000)}ns", "mtu": MTU}
    settings = experiment(program("all", TEST_GUESTS / "bursts", "{index}", 8, rounds), seed=seed,
                          topology=topology, switch=switch, trace={"packets": "all"})
    return TracedFabric(lab.run(settings, *dice.choice([[], ["--local", 2]]))), routing, gap


def check_pauses(lab, seed, rounds):
    """Returns how many releases of hosts it saw, or of switches if those are fewer."""
    dice = random.Random(seed)
    priorities, offset = dice.choice([[0, 1], [0, 1, 2]]), dice.randrange(MTU, 9000)
    size = dice.randrange(100_000, 160_000) + 60_000 * len(priorities)
    alpha = dice.choice([0.0625, 0.125, 0.25])
    fabric, routing, gap = run(lab, seed, dice, {
        "shared_buffer": {"size": f"{size}B", "alpha": alpha},
        "pfc": {"priorities": priorities, "resume_offset": f"{offset}B"}}, rounds)
    pauses = Pauses(fabric, MTU, size, alpha, priorities, offset)
    pauses.check()
    Choices(fabric, routing, gap, math.inf, pauses.known_until).check()
    released = [is_host(fabric.links[port].sender) for (port, _), edges in pauses.edges.items()
                for time in edges[1::2] if time < pauses.known_until]
    return min(released.count(True), released.count(False))


@pytest.mark.parametrize("seed", SEEDS)
def test_pauses_begin_and_end_by_the_manuals_rule(lab, seed):
    assert any(check_pauses(lab, seed, rounds) >= 10 for rounds in ROUNDS)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_choice_among_equal_paths_follows_the_manual(lab, seed):
    fabric, routing, gap = run(lab, seed, random.Random(seed), {"port_buffer": "4MB"})
    choices = Choices(fabric, routing, gap, 4_000_000)
    choices.check()
    assert choices.judged > 4000


@pytest.mark.parametrize("seed", [seed for seed in SEEDS if routing_of(seed) == ("adaptive", False)])
def test_adaptive_routing_passes_over_full_queues(lab, seed):
    def check(rounds):
        fabric, routing, gap = run(lab, seed, random.Random(seed), {"port_buffer": "20kB"}, rounds)
        choices = Choices(fabric, routing, gap, 20_000)
        choices.check()
        return choices.beside_a_full_queue
    assert any(check(rounds) > 0 for rounds in ROUNDS)
