"""The times of iterations, collectives and incasts, and the parts of a job's critical path."""
import json
import shutil

import pytest

from harness import experiment, program, slowlight

PARTS = "waiting_ns", "compute_ns", "queueing_ns", "transfer_ns"
STEP = {"forward": "100us", "iterations": 3, "microbatches": 2, "tensor": {"ranks": 2, "size": "10kB"},
        "pipeline": {"ranks": 2, "size": "20kB"}, "data": {"size": "1MB"}}
INCASTS = {"incast": {"senders": 5, "size": "100kB", "load": 0.1}, "duration": "1ms"}


def play(lab, traffic, start={"start": "100us"}, player="transport", **settings):
    output = lab.run(experiment(program("all", player, "{index}", "{flows}"),
                                traffic={**start, **traffic}, **settings))
    slowlight("verify", output.path)
    for job in output.summary["jobs"]:
        assert job["completion_ns"] is None or sum(job[part] for part in PARTS) == job["completion_ns"]
    return output


def times(rows):
    return [int(row["completion_ns"]) for row in rows]


@pytest.mark.parametrize("rule", ["receiver", "sender"])
def test_each_repeat_of_a_ring_takes_what_one_does_alone(lab, rule):
    ring = {"size": "1MB"}
    alone_ns = play(lab, {"ring_all_reduce": ring, "completion": rule}).summary["jobs"][0]["completion_ns"]
    output = play(lab, {"ring_all_reduce": {**ring, "iterations": 3, "compute": "1ms"}, "completion": rule})
    (job,), iterations = output.summary["jobs"], times(output.table("iterations.csv"))
    assert times(output.table("collectives.csv")) == pytest.approx([alone_ns] * 3, rel=0.08)
    assert iterations == pytest.approx([alone_ns, alone_ns + 1e6, alone_ns + 1e6], rel=0.02)
    assert sum(iterations) == job["completion_ns"]
    assert (job["waiting_ns"], job["compute_ns"]) == (0, 2e6) and job["queueing_ns"] < job["transfer_ns"] / 3


@pytest.mark.parametrize("player", ["transport", "rdma"])
@pytest.mark.parametrize("rule", ["receiver", "sender"])
@pytest.mark.parametrize("name, more", [("ring_all_reduce", {}), ("all_to_all", {"window": 1})])
def test_an_empty_network_has_no_queueing_whichever_end_reports(lab, player, rule, name, more):
    output = play(lab, {name: {"size": "1kB", "iterations": 20, **more}, "completion": rule}, player=player,
                  host={"rdma": {}} if player == "rdma" else {})
    (job,) = output.summary["jobs"]
    assert 0 < job["queueing_ns"] < job["completion_ns"] / 10


def test_a_late_report_does_not_shorten_the_next_collective(lab):
    swap = {"size": "1kB", "hosts": [0, 7], "iterations": 3, "compute": "1ms"}
    first, *others = times(play(lab, {"permutation": swap, "completion": "sender"}).table("collectives.csv"))
    assert others == pytest.approx([first] * 2, rel=0.02)


def test_a_training_step_lists_each_groups_collectives(lab):
    output = play(lab, {"training_step": STEP})
    rows = [row for row in output.table("collectives.csv") if row["iteration"] == "1"]
    shapes = [(row["algorithm"], int(row["ranks"]), int(row["bytes"])) for row in rows]
    assert {shape: shapes.count(shape) for shape in shapes} == {
        ("ring_all_reduce", 2, 10_000): 16, ("send", 4, 20_000): 4, ("ring_all_reduce", 2, 1_000_000): 4}
    flows = output.table("flows.csv")
    for row in (row for row in rows if row["bytes"] == "1000000"):
        own = flows[int(row["first_flow"]):int(row["last_flow"]) + 1:2]
        assert len({flow["src"] for flow in own}) == 2 and int(row["completion_ns"]) > 80_000
        done_ns = 100_000 + max(int(flow["fct_ns"]) for flow in own)
        assert int(row["start_ns"]) + int(row["completion_ns"]) == done_ns
    iterations = times(output.table("iterations.csv"))
    assert [time // 900_000 for time in iterations] == [1] * 3  # each has one step's computation
    assert sum(iterations) == output.summary["jobs"][0]["completion_ns"]
    assert output.summary["jobs"][0]["compute_ns"] == 3 * (2 + 2 - 1) * 300_000


def test_a_hierarchy_has_three_parts_in_each_iteration(lab):
    ring = {"size": "1MB", "nics": "all", "hierarchical": True, "iterations": 2}
    rows = play(lab, {"ring_all_reduce": ring}, host={"nics": 2}).table("collectives.csv")
    parts = ["reduce_scatter"] * 8 + ["ring_all_reduce"] * 2 + ["all_gather"] * 8
    assert [row["iteration"] + row["algorithm"] for row in rows] == [i + part for i in "01" for part in parts]


def test_sharing_a_link_is_queueing_and_another_jobs_time_is_waiting(lab):
    (lab.inputs / "chain.csv").write_text("flow,src,dst,bytes,start_ns,class,after,delay_ns\n"
                                          "0,1,0,2000000,100000,first,,\n1,2,0,2000000,100000,first,,\n"
                                          "2,0,1,1000000,100000,second,0 1,\n"
                                          "3,1,0,1000000,100000,second,2,7000\n")
    first, second = play(lab, {"file": "chain.csv"}, start={}).summary["jobs"]
    assert first["queueing_ns"] == pytest.approx(first["transfer_ns"], rel=0.15)
    assert (second["waiting_ns"], second["compute_ns"]) == (first["completion_ns"], 7000)


def test_an_incast_is_done_with_its_last_flow(lab):
    output = play(lab, {**INCASTS, "measure": {"from": "300us"}})
    slowest = {}
    for flow in output.table("flows.csv"):
        slowest[int(flow["start_ns"])] = max(slowest.get(int(flow["start_ns"]), 0), int(flow["fct_ns"]))
    assert times(output.table("incasts.csv")) == list(slowest.values())
    measured = [time for start_ns, time in slowest.items() if start_ns >= 300_000]
    assert 5 < len(measured) < len(slowest)
    assert output.summary["flows"]["incasts"] == {
        "count": len(measured), "unfinished": 0, "max_ns": max(measured),
        "mean_ns": sum(measured) / len(measured)}


def test_what_stop_cuts_short_has_no_time(lab):
    output = play(lab, {"training_step": STEP, "incast": {"senders": 5, "size": "100MB"}}, stop="2500us")
    assert [row["completion_ns"] != "" for row in output.table("iterations.csv")][::2] == [True, False]
    assert [output.summary["jobs"][0][part] for part in PARTS] == [None] * 4
    assert output.summary["flows"]["incasts"] == {
        "count": 1, "unfinished": 1, "mean_ns": None, "max_ns": None}


def test_verify_checks_each_table_and_part(lab):
    output = play(lab, {"training_step": STEP, **INCASTS})
    for name in "iterations.csv", "collectives.csv", "incasts.csv":
        copy = shutil.copytree(output.path, lab.path / name)
        (copy / name).write_text((copy / name).read_text().rstrip() + "0\n")
        assert "its times are not those of its flows" in slowlight("verify", copy, status=1).stdout
    for name in *PARTS, "mean_ns":
        copy, summary = shutil.copytree(output.path, lab.path / name), output.summary
        (summary["jobs"][0] if name in PARTS else summary["flows"]["incasts"])[name] += 1
        (copy / "summary.json").write_text(json.dumps(summary))
        assert f"/{name} as " in slowlight("verify", copy, status=1).stdout


def test_thousands_of_collectives_each_have_a_time(lab):
    rings = [{"size": "1kB", "hosts": [i % 7, 7], "start": f"{100 + i}us"} for i in range(3000)]
    output = play(lab, {"ring_all_reduce": rings}, start={})
    assert times(output.table("collectives.csv")) == [job["completion_ns"] for job in output.summary["jobs"]]
    assert len(output.summary["jobs"]) == 3000 and output.process.stdout.count("\n") < 400
