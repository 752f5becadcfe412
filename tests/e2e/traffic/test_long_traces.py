"""Seeded traces whose computations are shorter than a round trip, against their plain meaning."""
import random

import pytest

from harness import fat_tree
from traffic.test_jobs import listed, run

RANKS = 4
LONG_LINKS = fat_tree(1, 1, RANKS, latency="100us")


def exchanges(seed, rounds, way_ns):
    """Each rank sends to all others, and then computes after each one's message. Also returns the end."""
    dice = random.Random(seed)
    lines = [[f"rank {rank} {{", "c0: calc 0"] for rank in range(RANKS)]
    times = [0] * RANKS
    for first in range(0, rounds * (RANKS - 1), RANKS - 1):
        sent = list(times)
        for rank, own in enumerate(lines):
            peers = dice.sample([peer for peer in range(RANKS) if peer != rank], RANKS - 1)
            for step, peer in enumerate(peers, first + 1):
                calc_ns = dice.randrange(100_000)
                own += [f"s{step}: send 9b to {peer} tag {first} cpu 1", f"s{step} requires c{first}",
                        f"r{step}: recv 9b from {peer} tag {first}", f"r{step} requires c{step - 1}",
                        f"c{step}: calc {calc_ns}", f"c{step} requires r{step}"]
                times[rank] = max(times[rank], sent[peer] + way_ns) + calc_ns
    return [f"num_ranks {RANKS}", *(line for own in lines for line in [*own, "}"])], max(times)


@pytest.mark.parametrize("player, completion", [("transport", "receiver"), ("tcp", "sender"),
                                                ("minimal", "receiver"), ("minimal", "sender")])
@pytest.mark.parametrize("rounds", [10, 200])
def test_a_trace_loses_no_time_however_long_it_is(lab, player, completion, rounds):
    traffic = {**listed(lab, *exchanges(player, rounds, 0)[0]), "completion": completion}
    output = run(lab, traffic, "--local", 2, player=player, topology=LONG_LINKS)
    first = int(output.table("flows.csv")[0]["ideal_ns"])
    way_ns = first / (2 if completion == "sender" else 1)
    end_ns = exchanges(player, rounds, way_ns)[1]
    job, = output.summary["jobs"]
    # At the ends, a sender's report and TCP's handshake count. Calls and packets take time too.
    assert -20 * rounds <= job["ideal_ns"] - end_ns <= 2 * way_ns + 20 * rounds
    assert 0 <= job["completion_ns"] - end_ns <= 4 * way_ns + 500 * rounds
