"""Follows each rank's contribution through flows.csv, among random stragglers and losses."""
import random

import pytest

from traffic.test_jobs import listed, run

COMPUTE_NS = 40_000
ITERATIONS = 5


def played(lab, dice, traffic, ranks):
    """Each flow as its ends, the latest that it can have begun, and its arrival."""
    latencies = [dice.choice([1, 1, 3, 30, 90]) for _ in range(ranks)]
    links = [{"between": [host, "s"], "latency": f"{us}us"} for host, us in enumerate(latencies)]
    output = run(lab, traffic, player=dice.choice(["transport", "tcp", "minimal"]), seed=dice.randrange(1000),
                 topology={"graph": {"hosts": ranks, "switches": ["s"], "links": links}},
                 faults=[{"switch": "s", "loss": "2%"}])
    rows = [[int(row[key]) for key in ("src", "dst", "fct_ns")] for row in output.table("flows.csv")]
    return [(src, dst, done - 1000 * (latencies[src] + latencies[dst]), done) for src, dst, done in rows]


def arrivals(flows, origin, entered):
    """When each rank can first have what `origin` has from its entry on."""
    known = {origin: entered}
    for src, dst, begun, done in sorted(flows, key=lambda flow: flow[2]):
        if src in known and known[src] <= begun:
            known[dst] = min(done, known.get(dst, done))
    return known


def check_one(flows, entered):
    """Returns when each rank has received all."""
    assert all(begun >= entered[src] for src, _, begun, _ in flows)
    left = {rank: max(done for _, dst, _, done in flows if dst == rank) for rank in entered}
    for origin in entered:
        known = arrivals(flows, origin, entered[origin])
        assert all(known[rank] <= left[rank] for rank in entered if rank != origin)
    return left


def check(iterations, ranks):
    entered = dict.fromkeys(ranks, 0)
    for flows in iterations:
        entered = {rank: left + COMPUTE_NS for rank, left in check_one(flows, entered).items()}


def split(flows):
    each = len(flows) // ITERATIONS
    assert each > 0 and len(flows) == each * ITERATIONS
    return [flows[first:first + each] for first in range(0, len(flows), each)]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("key", ["ring_all_reduce", "all_gather", "reduce_scatter", "tree_all_reduce",
                                 "halving_doubling_all_reduce", "all_to_all"])
def test_no_rank_of_a_collective_goes_on_without_every_contribution(lab, key, seed):
    dice = random.Random(f"{key}{seed}")
    ranks = dice.randrange(3, 9)
    traffic = {key: {"size": "6kB", "iterations": ITERATIONS, "compute": f"{COMPUTE_NS}ns"}}
    check(split(played(lab, dice, traffic, ranks)), range(ranks))


@pytest.mark.parametrize("seed", range(3))
def test_no_replica_of_a_training_step_goes_on_without_every_contribution(lab, seed):
    dice = random.Random(seed)
    ranks = dice.randrange(3, 9)
    step = {"forward": "15us", "backward": "25us", "iterations": ITERATIONS, "data": {"size": "6kB"}}
    flows = played(lab, dice, {"training_step": step}, ranks)
    check(split(flows[ranks:]), range(ranks))  # after the markers of its start


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("key, form", [("all_to_all", {"window": 2}), ("tree_all_reduce", {"chunk": "500B"})])
def test_nor_does_one_that_has_a_window(lab, key, form, seed):
    dice = random.Random(seed)
    ranks = dice.randrange(4, 9)
    traffic = {key: {"size": "6kB", "iterations": ITERATIONS, "compute": f"{COMPUTE_NS}ns", **form}}
    check(split(played(lab, dice, traffic, ranks)), range(ranks))


@pytest.mark.parametrize("seed", range(2))
def test_no_rank_of_a_permutation_sends_again_before_it_has_received(lab, seed):
    traffic = {"permutation": {"size": "6kB", "iterations": ITERATIONS, "compute": f"{COMPUTE_NS}ns"}}
    iterations = split(played(lab, random.Random(seed), traffic, 7))
    for before, flows in zip(iterations, iterations[1:]):
        received = {dst: done for _, dst, _, done in before}
        assert all(begun >= received[src] + COMPUTE_NS for src, _, begun, _ in flows)


@pytest.mark.parametrize("seed", range(3))
def test_no_stage_of_a_pipeline_sends_what_it_has_not_computed(lab, seed):
    dice = random.Random(seed)
    stages, replicas, batches = dice.randrange(2, 5), dice.randrange(2, 4), dice.randrange(4, 7)
    step = {"forward": "150us", "backward": "250us", "iterations": ITERATIONS, "microbatches": batches,
            "pipeline": {"ranks": stages, "size": "6kB"}, "data": {"size": "6kB"}}
    ranks = range(stages * replicas)
    free = dict.fromkeys(ranks, 0)
    for flows in split(played(lab, dice, {"training_step": step}, len(ranks))[replicas:]):
        for rank in ranks:
            ahead = stages - rank // replicas
            unused = list(flows)
            for way in [1] * ahead + [-1, 1] * (batches - ahead) + [-1] * ahead:
                got, sent = (next((flow for flow in unused if flow[:2] == ends), None)
                             for ends in ((rank - way * replicas, rank), (rank, rank + way * replicas)))
                assert (sent is not None) == (rank + way * replicas in ranks)
                free[rank] = max(free[rank], got[3] if got else 0) + (150_000 if way == 1 else 250_000)
                assert not sent or sent[2] >= free[rank]
                unused = [flow for flow in unused if flow not in (got, sent)]
        for first in ranks[::replicas]:
            group = ranks[first:first + replicas]
            sums = [flow for flow in flows if flow[0] in group and flow[1] in group]
            free.update(check_one(sums, {rank: free[rank] for rank in group}))


@pytest.mark.parametrize("seed", range(3))
def test_shuffling_the_rows_of_a_random_file_changes_no_ideal(lab, seed):
    dice = random.Random(seed)
    rows = []
    for name, size in enumerate(dice.sample(range(1, 100_000), 60)):
        src, dst = dice.sample(range(5), 2)
        own = [f"f{place}" for place, row in enumerate(rows) if src in row[1:3]]
        after = dice.sample(own, min(len(own), dice.randrange(4)))
        rows.append((f"f{name}", src, dst, size, dice.choice([0, 0, 20_000]), dice.choice("ab"),
                     " ".join(after), dice.choice([0, 5000]) if after else ""))
    ideals = []
    for _ in range(3):
        lines = (",".join(map(str, row)) for row in rows)
        output = run(lab, listed(lab, "flow,src,dst,bytes,start_ns,class,after,delay_ns", *lines), hosts=5)
        ideals.append({**{flow["bytes"]: flow["ideal_ns"] for flow in output.table("flows.csv")},
                       **{job["class"]: job["ideal_ns"] for job in output.summary["jobs"]}})
        dice.shuffle(rows)
    assert len(ideals[0]) == 62 and ideals[0] == ideals[1] == ideals[2]


@pytest.mark.parametrize("parts", [
    {"expert": {"ranks": 2, "size": "200kB"}, "data": {"size": "2B"}}, {"data": {"size": "400kB"}},
    {"tensor": {"ranks": 2, "size": "400kB"}}])
def test_no_rank_of_a_training_step_computes_while_it_sends(lab, parts):
    step = {"forward": "1ms", "backward": "1ms", "iterations": 2, **parts}
    output = run(lab, {"training_step": step}, player="tcp", hosts=2, switch={"port_buffer": "10MB"},
                 faults=[{"link": "tor0>h1", "rate": "10Gbps"}])
    sent, entered, computations = {"0": 0, "1": 0}, {}, 0
    for flow, wait in zip(output.table("flows.csv"), output.table("job_flows.csv")):
        if wait["delay_ns"] != "0":
            begun = int(wait["due_ns"]) - int(flow["start_ns"]) - int(wait["delay_ns"])
            assert begun >= sent[flow["src"]] or wait["after"] == entered.get(flow["src"])
            entered[flow["src"]] = wait["after"]
            computations += 1
        if wait["after"]:  # and so not the markers of its start
            sent[flow["src"]] = max(sent[flow["src"]], int(flow["fct_ns"]))
    assert computations >= 4
