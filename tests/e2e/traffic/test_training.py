"""Hierarchical collectives and training steps, against the closed forms of the manual."""
import random
from collections import Counter

import pytest

from harness import experiment, program, slowlight

LATENCY_NS = 4000
BYTE_NS = (4200 + 38) / (4200 - 60) * 8 / 100  # with the player's headers
INSIDE_BYTE_NS = BYTE_NS / 2


def on_rails(traffic, hosts, nics, player="transport", **host):
    topology = {"fat_tree": {"racks_per_pod": 1, "hosts_per_rack": hosts, "wiring": "planes"}}
    if nics > 1:
        host |= {"nics": nics, "internal_rate": "200Gbps"}
    players = program("all", player, "{index}", "{flows}")
    return experiment(players, topology=topology, traffic=traffic, host=host)


def time_of(output):
    job, = output.summary["jobs"]
    assert job["ideal_ns"] <= job["completion_ns"]
    return job["completion_ns"]


def ring_ns(ranks, size, byte_ns=BYTE_NS, latency_ns=LATENCY_NS):
    return (ranks - 1) * (latency_ns + size / ranks * byte_ns)


@pytest.mark.parametrize("key", ["ring_all_reduce", "all_gather", "reduce_scatter", "all_to_all",
                                 "halving_doubling_all_reduce"])
def test_a_hierarchical_collective_takes_its_time_inside_and_then_on_the_rails(lab, key):
    hosts, nics, size = 4, 3, 3_000_000 if key == "all_to_all" else 48_000_000
    output = lab.run(on_rails({key: {"size": f"{size}B", "nics": "all", "hierarchical": True}}, hosts, nics,
                              "rdma", rdma={}))
    inside, on_rail = (size * hosts * nics,) * 2 if key == "all_to_all" else (size, size / nics)
    half_ns = ring_ns(nics, inside, INSIDE_BYTE_NS, 0) + ring_ns(hosts, on_rail)
    assert time_of(output) == pytest.approx(half_ns * (2 if "all_reduce" in key else 1), rel=0.02)


@pytest.mark.parametrize("stages, batches", [(1, 3), (2, 1), (4, 2), (3, 7)])
def test_a_step_takes_its_passes_its_bubble_and_its_all_reduce(lab, stages, batches):
    step = {"forward": "2ms", "microbatches": batches, "iterations": 2, "data": {"size": "24MB"},
            "pipeline": {"ranks": stages, "size": "1kB"}}
    output = lab.run(on_rails({"training_step": step}, 3 * stages, 1))
    one_ns = (batches + stages - 1) * 6_000_000 + 2 * ring_ns(3, 24e6)
    assert time_of(output) == pytest.approx(2 * one_ns, rel=0.005)


@pytest.mark.parametrize("backward_ms", [0, 1, 5])
def test_a_lone_pipeline_counts_its_first_pass_and_its_last(lab, backward_ms):
    step = {"forward": "3ms", "backward": f"{backward_ms}ms", "microbatches": 6,
            "pipeline": {"ranks": 4, "size": "1kB"}}
    output = lab.run(on_rails({"training_step": step}, 4, 1))
    assert time_of(output) == pytest.approx(9 * (3 + backward_ms) * 1e6, rel=0.005)


def test_each_layer_waits_for_its_tensors_and_its_experts(lab):
    step = {"forward": "1ms", "layers": 2, "tensor": {"ranks": 2, "size": "8MB"}, "data": {"size": "4kB"},
            "expert": {"ranks": 2, "size": "4MB"}}
    output = lab.run(on_rails({"training_step": step}, 4, 2, "rdma", rdma={}))
    layer_ns = 2 * ring_ns(2, 8e6, INSIDE_BYTE_NS, 0) + 2 * (2 * LATENCY_NS + 4e6 * BYTE_NS)
    assert time_of(output) == pytest.approx(3e6 + 4 * layer_ns + 2 * ring_ns(4, 4000), rel=0.02)


@pytest.mark.parametrize("seed", range(4))
def test_each_pair_of_ranks_exchanges_what_the_shape_asks(lab, seed):
    draw = random.Random(seed)
    tensor, stages, experts, batches, layers = (draw.randint(2, 3) for _ in range(5))
    replicas = experts * draw.randint(1, 2)
    step = {"forward": "5us", "microbatches": batches, "layers": layers, "data": {"size": "3600B"},
            "tensor": {"ranks": tensor, "size": "600B"}, "pipeline": {"ranks": stages, "size": "70B"},
            "expert": {"ranks": experts, "size": "11B"}}
    settings = on_rails({"training_step": step}, stages * replicas, tensor, ["tcp", "transport"][seed % 2])
    output = lab.run(settings)
    sent, wanted = Counter(), Counter()
    for flow in output.table("flows.csv"):
        if flow["bytes"] != "1":
            sent[tuple(int(flow[key]) for key in ("src", "src_nic", "dst", "dst_nic"))] += int(flow["bytes"])
    for host in range(stages * replicas):
        stage, replica = divmod(host, replicas)
        for nic in range(tensor):
            wanted[host, nic, host, (nic + 1) % tensor] = 4 * batches * layers * (600 - 600 // tensor)
            neighbour = stage * replicas + (replica + 1) % replicas
            wanted[host, nic, neighbour, nic] = 2 * (3600 - 3600 // replicas)
            for other in range(stages * replicas):
                if abs(other - host) == replicas:
                    wanted[host, nic, other, nic] = batches * 70
                if other != host and other // experts == host // experts:
                    wanted[host, nic, other, nic] += 4 * batches * layers * 11
    assert sent == wanted and time_of(output) > 15_000 * (batches + stages - 1)
    slowlight("verify", output.path)
    assert lab.run(settings, "--local", 2).digest == output.digest


@pytest.mark.parametrize("step, words", [
    ({"tensor": {"ranks": 3}}, "8 ranks, which is no multiple of the 3"),
    ({"data": {"ranks": 4, "size": "1MB"}}, "8 ranks make 8 replicas"),
    ({"data": None}, "data.size is missing"),
    ({"pipeline": {"ranks": 2}}, "pipeline.size is missing"),
    ({"tensor": {"ranks": 8}}, "tensor.size is missing"),
    ({"expert": {"ranks": 3, "size": "1kB"}}, "does not divide the 8 replicas"),
    ({"microbatches": 100_000, "iterations": 100_000}, "but the limit is 200000"),
    ({"forward": "100000s", "microbatches": 1000}, "more than 30 days"),
])
def test_a_shape_that_does_not_fit_is_refused(lab, step, words):
    traffic = {"training_step": {"forward": "1ms", "data": {"size": "1MB"}, **step}}
    assert words in lab.run(on_rails(traffic, 4, 2), status=2).process.stderr
