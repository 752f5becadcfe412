"""What an experiment says is played as it is written, or refused before anything starts."""
import gzip
import json
import resource
import shutil

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight
from traffic.test_jobs import listed, run

LOAD = {"sizes": "10kB", "load": 0.1, "duration": "100us"}


def player(name="transport", hosts="all", **settings):
    return program(hosts, name, "{index}", "{flows}", **settings)


def refusal(lab, traffic, *programs, options=(), **settings):
    def limit():
        resource.setrlimit(resource.RLIMIT_DATA, (3 << 30, 3 << 30))
    file = lab.inputs / "refused.yaml"
    file.write_text(json.dumps(experiment(*programs or [player()], topology=fat_tree(1, 1, 4),
                                          traffic=traffic, **settings)))
    return slowlight("run", file, "-o", lab.path / "refused", *options, status=2, preexec_fn=limit).stderr


def test_each_flow_has_one_player(lab):
    assert "has none on h3" in refusal(lab, LOAD, player(hosts="0-2"))
    assert "has none on h" in refusal(lab, LOAD, player(hosts=0))
    assert "another program on h" in refusal(lab, LOAD, player(), player("tcp"))
    assert "all_reduce" in refusal(lab, LOAD, player(), player("tcp", classes=["all_reduce"]))
    lab.run(experiment(player(), program("all", "cp", "{flows}", "copy.csv"), traffic=LOAD))


def test_an_own_player_beside_another_of_its_class_fails_by_name(lab):
    shutil.copy(GUESTS / "tcp", lab.inputs / "own")
    error = lab.run(experiment(player(), player("./own"), traffic=LOAD), status=1).process.stderr
    assert "is a duplicate" in error and "`classes`" in error


@pytest.mark.parametrize("word", ["${cwnd}", "{{cwnd}}"])
def test_a_var_that_is_no_placeholder_cannot_be_set_beside_variants(lab, word):
    assert "no program uses" in refusal(lab, LOAD, player(env={"CWND": word}), vars={"cwnd": 1},
                                        variants={"a": {"seed": 2}}, options=["--set", "vars.cwnd=2"])


@pytest.mark.parametrize("rows", [["1,0,1,9,0,", "1 001,0,1,9,0,", "x,1,0,9,0,1 001"],
                                  ["1,0,1,9,0,", "1001,0,1,9,0,", "x,1,0,9,0,1 001"],
                                  ["a,0,1,9,0,", "b,0,1,9,0,", "a b,0,1,9,0,", "x,1,0,9,0,a b"]])
def test_an_id_with_a_blank_is_not_taken_for_two(lab, rows):
    assert "has a blank" in refusal(lab, listed(lab, "flow,src,dst,bytes,start_ns,after", *rows))


def test_delays_may_not_add_up_past_the_limit(lab):
    assert "30 days" in refusal(lab, {"all_gather": {"size": "1kB", "iterations": 10, "compute": "200h"}})
    chain = [f"0,1,9,0,{row},{2 * 10**15}" for row in range(3)]
    traffic = listed(lab, "src,dst,bytes,start_ns,after,delay_ns", "0,1,9,0,,", *chain)
    assert "30 days" in refusal(lab, traffic)


def test_waits_are_counted_before_they_are_stored(lab):
    rows = ["0->1 start 0 size 9 recv_done_trigger 1"] * 15_000 + ["1->2 trigger 1 size 9"] * 15_000
    matrix = listed(lab, "Nodes 4", "Connections 30000", "Triggers 1", *rows,
                    "trigger id 1 barrier count 15000")
    assert "limit of 200000000" in refusal(lab, matrix)
    # One node, whose packed data_deps are 2^27 zeros.
    head = b"\7\n\0050.0.4" + b"\x87\x80\x80\x40" + b"\x18\4" + b"\x2a\x80\x80\x80\x40"
    (lab.inputs / "t.0.et").write_bytes(gzip.compress(head + bytes(1 << 27), 1))
    assert "limit of 100000000" in refusal(lab, {"file": "t.0.et"})


def test_a_hierarchy_is_not_charged_the_waits_of_the_flat_form(lab):
    traffic = {"all_to_all": {"size": "1kB", "nics": "all", "hierarchical": True, "iterations": 3}}
    job, = run(lab, traffic, hosts=32, host={"nics": 16}, stop="101us").summary["jobs"]
    assert job["flows"] == 3 * 512 * (15 + 31)


UNLIKE = {"graph": {"hosts": 4, "switches": ["s"], "links": [
    {"between": [host, "s"], "rate": rate} for host in range(4)
    for rate in (["10Gbps", "100Gbps"] if host < 2 else ["100Gbps", "10Gbps"])]}}


def test_a_background_draws_nics_by_its_own_hosts_rates(lab):
    traffic = {"duration": "1ms",
               "backgrounds": [{"name": "b", "hosts": "0-1", "sizes": "10kB", "load": 0.2}]}
    nics = [flow["src_nic"] for flow in run(lab, traffic, topology=UNLIKE).table("flows.csv")]
    assert nics.count("0") / len(nics) == pytest.approx(1 / 11, abs=0.04)


def test_a_send_on_nic_0_stays_there(lab):
    trace = listed(lab, "num_ranks 2", "rank 0 {", "send 8b to 1 nic 0", "send 9b to 1", "}",
                   "rank 1 {", "recv 8b from 0", "recv 9b from 0", "}")
    flows = run(lab, trace, topology=UNLIKE).table("flows.csv")
    assert {flow["bytes"]: flow["src_nic"] for flow in flows} == {"8": "0", "9": "1"}


def test_an_endless_flow_of_the_warm_up_outlasts_a_cool_down(lab):
    traffic = {**LOAD, "cool_down": "100us", "measure": {"from": "120us"},
               **listed(lab, "src,dst,bytes,start_ns", "0,1,endless,0")}
    assert run(lab, traffic, stop="2ms").virtual_ns == 2_000_000


def test_a_job_that_stop_cuts_has_no_ideal_and_its_collective_a_row(lab):
    trace = listed(lab, "src,dst,bytes,start_ns", "0,1,1000,0", "0,1,1000,5000000")
    assert run(lab, trace, stop="1ms").summary["jobs"][0]["ideal_ns"] is None
    for rank in range(2):  # h1 computes for 100 us before an all-to-all
        nodes = [b"\x08\1\x18\4\x38" + bytes([100 * rank]),
                 b"\x08\2\x18\7\x28\1\x52\x0d\n\tcomm_type\x48\6\x52\x0d\n\tcomm_size\x48\x40"]
        (lab.inputs / f"t.{rank}.et").write_bytes(
            b"".join(bytes([len(message)]) + message for message in [b"\n\0050.0.4", *nodes]))
    row, = run(lab, {"file": "t.0.et"}, stop="150us").table("collectives.csv")
    assert (row["start_ns"], row["completion_ns"]) == ("100000", "")


def test_sockets_inside_a_host_with_rdma_do_not_beat_their_ideal(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns,src_nic,dst_nic", "0,0,40000,2000000,0,1")
    flow, = run(lab, traffic, player="tcp", host={"nics": 2, "rdma": {}}).table("flows.csv")
    assert float(flow["slowdown"]) >= 1


def planned(lab, traffic, **settings):
    (lab.inputs / "plan.yaml").write_text(json.dumps(experiment(player(), traffic=traffic, **settings)))
    return slowlight("plan", lab.inputs / "plan.yaml", "--threads", "1", "--json").stdout


def test_a_plan_has_the_length_of_a_job_inside_a_host(lab):
    ring = {"size": "4kB", "hosts": 0, "nics": "all", "iterations": 11, "compute": "1ms"}
    plan = json.loads(planned(lab, {"ring_all_reduce": ring}, host={"nics": 4}))
    assert plan["virtual_ns"] == pytest.approx(10_100_000, rel=0.01)
    assert plan["predictions"][0]["dilation"] > 0


def test_a_player_may_know_the_path_of_its_list(lab):
    players = [program("0-3", "transport", "{index}", "{flows}"),
               program("4-7", "transport", "{index}", "/slowlight/flows.csv")]
    flows = lab.run(experiment(*players, traffic={"permutation": {"size": "1kB"}})).summary["flows"]
    assert flows["finished"] == flows["total"] == 8


@pytest.mark.parametrize("assignment", ["seed=", "traffic.load= "])
def test_a_set_without_a_value_does_not_give_the_default(lab, assignment):
    assert "the value is missing" in refusal(lab, LOAD, player(), options=["--set", assignment])


def test_a_lone_ranks_markers_stay_in_its_plane(lab):
    trace = listed(lab, "num_ranks 3", "rank 0 {", "send 1000b to 2", "}", "rank 1 {", "calc 1000", "}",
                   "rank 2 {", "a: recv 1000b from 0", "b: calc 200000", "b requires a", "}")
    planes = {"fat_tree": {"racks_per_pod": 1, "hosts_per_rack": 2, "wiring": "planes"}}
    job, = lab.run(experiment(player(), topology=planes, host={"nics": 2},
                              traffic={**trace, "ranks": {"nics": "all"}})).summary["jobs"]
    assert 200_000 < job["completion_ns"] < 210_000
