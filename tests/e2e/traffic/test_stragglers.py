"""A job plays the waits that were written: none is lost, none is added, and its figures follow from them."""
import random
import shutil

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight
from traffic.test_jobs import listed, run

SLOW_REPLICA = {"graph": {"hosts": 8, "switches": ["s"],
                          "links": [[[0, 1, 2, 3, 4, 6, 7], "s"], {"between": [5, "s"], "latency": "100us"}]}}
SLOW_STEP = {"forward": "50us", "iterations": 3, "pipeline": {"ranks": 2, "size": "3kB"},
             "data": {"size": "4kB"}}


def completion_ns(output):
    return output.summary["jobs"][0]["completion_ns"]


def flows_of(output):
    return [(int(flow["src"]), int(flow["dst"]), int(flow["bytes"]), int(flow["fct_ns"]))
            for flow in output.table("flows.csv")]


@pytest.mark.parametrize("player", ["transport", "tcp", "minimal"])
def test_every_iteration_of_a_training_step_waits_for_its_slow_replica(lab, player):
    flows = flows_of(run(lab, {"training_step": SLOW_STEP}, player=player, topology=SLOW_REPLICA))
    gradients = [done for *ends, done in flows if ends == [5, 1, 3000]]
    sums = [done for *ends, done in flows if ends == [1, 2, 1000]]
    assert (len(gradients), len(sums)) == (3, 18)
    assert all(done > gradients[place // 6] + 100_000 for place, done in enumerate(sums))


@pytest.mark.parametrize("key", ["ring_all_reduce", "all_gather", "reduce_scatter", "tree_all_reduce",
                                 "halving_doubling_all_reduce", "all_to_all"])
def test_under_loss_no_rank_sends_before_it_has_the_last_result_and_has_computed(lab, key):
    flows = flows_of(run(lab, {key: {"size": "6kB", "iterations": 12, "compute": "30us"}}, player="tcp",
                         hosts=6, faults=[{"switch": "tor0", "loss": "1%"}]))
    each = len(flows) // 12
    for first in range(each, len(flows), each):
        for src, _, _, done in flows[first:first + each]:
            assert done > 30_000 + max(got for _, dst, _, got in flows[first - each:first] if dst == src)


@pytest.mark.parametrize("key", ["ring_all_reduce", "all_gather", "halving_doubling_all_reduce"])
def test_a_late_rank_may_hold_up_flows_far_into_the_next_iteration(lab, key):
    job, = run(lab, {key: {"size": "6kB", "iterations": 40}, "completion": "sender"}, player="tcp", hosts=6,
               faults=[{"switch": "tor0", "loss": "1%"}]).summary["jobs"]
    assert job["finished"] == job["flows"] and job["completion_ns"] > job["ideal_ns"]


@pytest.mark.parametrize("key, latencies", [("ring_all_reduce", 6), ("halving_doubling_all_reduce", 4)])
@pytest.mark.parametrize("player, form", [("transport", {"nics": "all", "hierarchical": True}),
                                          ("transport", {}), ("minimal", {})])
def test_entering_a_collective_costs_no_latency(lab, key, latencies, player, form):
    job, = run(lab, {key: {"size": "128B", "iterations": 2, "compute": "10us", **form}}, player=player,
               topology=fat_tree(1, 1, 4, latency="50us"), host={"nics": 2 if form else 1}).summary["jobs"]
    for figure in "completion_ns", "ideal_ns":
        assert job[figure] == pytest.approx(2 * latencies * 100_000 + 10_000, rel=0.03)


@pytest.mark.parametrize("calc_ns", [100, 1000, 9000])
def test_a_long_reduction_takes_the_sum_of_its_computations(lab, calc_ns):
    lines = ["num_ranks 64", "rank 0 {", "c0: calc 0"]
    for i in range(1, 64):
        lines += [f"r{i}: recv 100b from {i} tag 0", f"c{i}: calc {calc_ns}", f"r{i} requires c{i - 1}",
                  f"c{i} requires r{i}"]
    lines += ["s: send 77b to 1 tag 0", "s requires c63", "}"]
    for i in range(1, 64):
        lines += [f"rank {i} {{", "send 100b to 0 tag 0", *["recv 77b from 0 tag 0"] * (i == 1), "}"]
    job, = run(lab, listed(lab, *lines), hosts=64).summary["jobs"]
    assert 0 <= job["completion_ns"] - (63 * calc_ns + 8000) < 12_000  # a round trip, and the calls


def test_the_order_of_a_files_rows_changes_no_ideal(lab):
    rows = [row for i in range(1, 8) for row in (f"a{i},{i},0,200000,0,", f"b{i},{i},0,100,0,a{i}")]
    ideals = set()
    for seed in range(3):
        job, = run(lab, listed(lab, "flow,src,dst,bytes,start_ns,after", *rows), hosts=8).summary["jobs"]
        ideals.add(job["ideal_ns"])
        random.Random(seed).shuffle(rows)
    assert list(ideals) == [pytest.approx(7 * 16_250 + 4000, rel=0.01)]


@pytest.mark.parametrize("parameters", [{}, {"paths": 1}])
def test_the_ideal_counts_the_paths_that_a_nic_spreads_a_flow_over(lab, parameters):
    topology = {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 1, "rack_uplinks": 4},
                "rate": {"host": "100Gbps", "aggregation": "25Gbps"}}
    switch = {"port_buffer": "330kB", "trim": {}, "ecn": {"min": "66kB", "max": "264kB", "probability": 1}}
    flow, = run(lab, listed(lab, "src,dst,bytes,start_ns", "0,1,10000000,10000"), player="rdma",
                topology=topology, switch=switch,
                host={"rdma": {"transport": "nscc", "parameters": parameters}}).table("flows.csv")
    least = 4 if parameters.get("paths") == 1 else 1
    assert least <= float(flow["slowdown"]) < least + 1


@pytest.mark.parametrize("wrapper", [[], ["env", "SLOWLIGHT_LOAD_TO_NS=0"]])
def test_the_carried_load_has_both_transports_of_a_host_whether_or_not_they_report(lab, wrapper):
    shutil.copy(GUESTS / "tcp", lab.inputs)
    traffic = listed(lab, "src,dst,bytes,start_ns,class", "0,2,endless,100000,new", "1,3,endless,100000,old")
    output = lab.run(experiment(program("all", "transport", "{index}", "{flows}"),
                                program("0-1,3", *wrapper, "./tcp", "{index}", "{flows}", classes=["old"]),
                                topology=fat_tree(1, 1, 4), traffic=traffic, stop="2ms"))
    slowlight("verify", output.path)
    assert output.summary["flows"]["carried_load"] == pytest.approx(0.485, abs=0.01)


def test_a_permutation_over_all_nics_crosses_the_network(lab):
    for hosts in 2, 4:
        output = run(lab, {"permutation": {"size": "100kB", "nics": "all"}}, hosts=hosts, host={"nics": 4})
        assert output.summary["flows"]["offered_load"] == pytest.approx(1)
        assert len({(flow["dst"], flow["dst_nic"]) for flow in output.table("flows.csv")}) == 4 * hosts


def test_a_late_acknowledgement_does_not_shorten_the_next_collective(lab):
    traffic = {"completion": "sender",
               "permutation": {"size": "4kB", "hosts": "0-1", "iterations": 3, "compute": "1ms"},
               **listed(lab, "src,dst,bytes,start_ns", *[f"{i},{i % 2},48000,101000" for i in range(2, 18)])}
    output = run(lab, traffic, player="tcp", hosts=18)
    first, second, third = (int(row["completion_ns"]) for row in output.table("collectives.csv"))
    assert first > 1.5 * third and second == pytest.approx(third, rel=0.1)


def test_the_critical_path_follows_the_flow_that_the_sender_heard_of_last(lab):
    job, = run(lab, {"all_to_all": {"size": "100B", "window": 1, "iterations": 4}},
               topology=fat_tree(1, 1, 4, latency="50us")).summary["jobs"]
    assert job["queueing_ns"] < 0.01 * job["completion_ns"]


@pytest.mark.parametrize("player", ["tcp", "minimal"])
def test_a_collective_starts_when_its_wait_is_over_though_all_acknowledgements_queue(lab, player):
    traffic = {"completion": "sender",
               "permutation": {"size": "4kB", "hosts": "0-1", "iterations": 2, "compute": "1us"},
               **listed(lab, "src,dst,bytes,start_ns", *[f"{i},{i % 2},48000,101000" for i in range(2, 18)])}
    output = run(lab, traffic, player=player, hosts=18)
    first, second = output.table("collectives.csv")
    # The first flows met no queue: they arrive some 5 us after their start, and are acknowledged much later.
    assert int(first["completion_ns"]) > 15_000 and 105_000 < int(second["start_ns"]) < 108_000


def test_several_rows_of_one_player_do_not_pass_for_a_silent_one(lab):
    for name in "tcp", "transport":
        shutil.copy(GUESTS / name, lab.inputs)
    traffic = listed(lab, "src,dst,bytes,start_ns,class", "0,2,endless,2000000,new",
                     "1,3,endless,2000000,old")
    output = lab.run(experiment(
        program("all", "sh", "-c", "echo 0 >> carried.csv; exec ./transport {index} {flows}"),
        program("0-1,3", "env", "SLOWLIGHT_LOAD_TO_NS=0", "./tcp", "{index}", "{flows}", classes=["old"]),
        topology=fat_tree(1, 1, 4), traffic=traffic, stop="4ms"))
    slowlight("verify", output.path)
    assert output.summary["flows"]["carried_load"] == pytest.approx(0.485, abs=0.01)


def ns_after_lost_acknowledgement(lab, stages, batches, *command):
    """From that of the first stage's last forward flow until the job's end."""
    step = {"forward": "7us", "backward": "100us", "microbatches": batches,
            "pipeline": {"ranks": stages, "size": "1kB"}}

    def times_ns(*faults):
        output = run(lab, {"completion": "sender", "training_step": step}, hosts=stages, faults=list(faults),
                     programs=[program("all", *command, "{index}", "{flows}")])
        sent = [fct_ns for src, _, size, fct_ns in flows_of(output) if (src, size) == (0, 1000)]
        return max(sent), completion_ns(output)

    punctual_ns, _ = times_ns()
    late_ns, end_ns = times_ns({"link": "tor0>h0", "loss": 1, "at": f"{punctual_ns + 95_000}ns",
                                "until": f"{punctual_ns + 100_000}ns"})
    assert late_ns > punctual_ns + 100_000 * stages
    return end_ns - late_ns


@pytest.mark.parametrize("stages, batches", [(4, 4), (2, 2), (4, 2), (4, 5)])
def test_a_late_acknowledgement_holds_up_all_of_the_last_backward_passes(lab, stages, batches):
    passes_ns = 100_000 * min(stages, batches)
    assert passes_ns < ns_after_lost_acknowledgement(lab, stages, batches, "tcp") < passes_ns + 10_000
