"""Jobs, delays, htsim's triggers and flows without an end."""
import json
import shutil
import subprocess

import pytest

from harness import GUESTS, ROOT, TEST_GUESTS, experiment, fat_tree, program, slowlight
from report_data import data_of_report
from traffic.test_flow_schedules import PLAYERS, done_ns
from results.test_verify import doctored


def run(lab, traffic, *options, player="transport", hosts=4, **settings):
    settings = experiment(program("all", player, "{index}", "{flows}"),
                          **{"topology": fat_tree(1, 1, hosts), "traffic": traffic,
                             "switch": {"telemetry": player == "hpcc"}, **settings})
    output = lab.run(settings, *options)
    slowlight("verify", output.path)
    return output


def listed(lab, *lines):
    (lab.inputs / "list.txt").write_text("\n".join(lines) + "\n")
    return {"file": "list.txt"}


def jobs(output):
    return {job["class"]: job for job in output.summary["jobs"]}


def test_each_collective_and_each_class_of_a_file_is_a_job(lab):
    traffic = {"ring_all_reduce": [{"name": "left", "hosts": "0-3", "size": "4MB"},
                                   {"name": "right", "hosts": "4-7", "size": "1MB", "start": "300us"}],
               "all_to_all": {"hosts": "8-13", "size": "500kB"}, "incast": {"senders": 2, "size": "1kB"},
               **listed(lab, "src,dst,bytes,start_ns,class", "14,15,1000000,7000,backup",
                        "14,15,1000000,9000,backup")}
    output = run(lab, traffic, hosts=16)
    assert list(jobs(output)) == ["backup", "all_to_all", "left", "right"]
    for name, job in jobs(output).items():
        flows = [flow for flow in output.table("flows.csv") if flow["class"] == name]
        assert job["start_ns"] == int(flows[0]["start_ns"])
        assert job["start_ns"] + job["completion_ns"] == max(map(done_ns, flows))
        assert 1 < job["completion_ns"] / job["ideal_ns"] < 1.2, name
        assert f"{job['completion_ns'] / 1000:.1f}" in output.process.stdout + output.process.stderr
    # Five flows of 119 full packets and a short one share each host's link.
    assert jobs(output)["all_to_all"]["ideal_ns"] == 5 * (500_000 + 120 * 66) * 8 // 100 + 4006


def test_the_load_beside_a_file_is_not_in_its_job(lab):
    traffic = {"sizes": "10kB", "load": 0.05, "duration": "1ms",
               **listed(lab, "src,dst,bytes,start_ns", "0,1,1000,500000")}
    job, = run(lab, traffic).summary["jobs"]
    assert (job["class"], job["flows"], job["start_ns"]) == ("background", 1, 500_000)
    assert job["completion_ns"] < 10_000


@pytest.mark.parametrize("completion", ["receiver", "sender"])
@pytest.mark.parametrize("shape", ["permutation", "all_to_all", "ring_all_reduce"])
@pytest.mark.parametrize("player", PLAYERS)
def test_every_player_computes_between_iterations(lab, player, shape, completion):
    traffic = {shape: {"size": "100kB", "iterations": 3, "compute": "5ms"}, "completion": completion}
    job, = run(lab, traffic, player=player).summary["jobs"]
    # The small packets of `minimal` are stored and forwarded a little sooner than the ideal's.
    assert 10_000_000 < job["ideal_ns"] < job["completion_ns"] + 2000 < 14_000_000


def test_a_job_is_the_same_on_any_placement(lab):
    traffic = {"all_to_all": {"size": "30kB", "iterations": 2, "compute": "9us"},
               "ring_all_reduce": {"size": "100kB", "order": "random"},
               **listed(lab, "src,dst,bytes,start_ns,after,delay_ns", "0,7,9000,0,,", "7,3,9000,0,0,70000")}
    alone, spread = (run(lab, traffic, *options, topology=fat_tree()) for options in ([], ["--local", 3]))
    assert (alone.digest, alone.summary["jobs"]) == (spread.digest, spread.summary["jobs"])
    assert alone.table("job_flows.csv") == spread.table("job_flows.csv")


@pytest.mark.parametrize("player", PLAYERS)
def test_a_delay_counts_from_the_end_of_the_wait_and_holds_up_no_other_flow(lab, player):
    traffic = listed(lab, "flow,src,dst,bytes,start_ns,after,delay_ns", "a,0,1,1000,100000,,",
                     "b,1,2,1000,100000,a,3000000", "c,1,3,1000,500000,,", "d,1,3,1000,1000000,,",
                     "e,1,2,1000,1500000,a,2000000", "f,1,2,1000,4000000,a c,1000")
    ends = [done_ns(flow) for flow in run(lab, traffic, player=player).table("flows.csv")]
    begins = [100_000, ends[0] + 3_000_000, 500_000, 1_000_000, ends[0] + 2_000_000, 4_000_000]
    assert all(4000 < end - begin < 30_000 for begin, end in zip(begins, ends, strict=True)), ends


def test_a_program_that_does_not_wait_fails_the_run(lab):
    traffic = listed(lab, "src,dst,bytes,start_ns,after,delay_ns", "0,1,1000,100000,,",
                     "1,2,1000,200000,0,1000000")
    player = program("all", TEST_GUESTS / "lone_flow_static", "{index}", "{flows}")
    output = lab.run(experiment(player, traffic=traffic), status=1)
    assert output.summary["status"] == "aborted" and "SLOWLIGHT_STARTS" in output.summary["reason"]


@pytest.mark.parametrize("completion", ["receiver", "sender"])
@pytest.mark.parametrize("second", ["0,2", "1,2"])
def test_a_flow_that_is_done_before_its_start_fails_the_run(lab, completion, second):
    traffic = listed(lab, "src,dst,bytes,start_ns,after,delay_ns", "0,1,1000,100000,,",
                     f"{second},1000,200000,0,1000000")
    script = f'sed s/,,/,1000000200000,/ "$1" > own.csv; exec {GUESTS / "minimal"} "$0" own.csv'
    script = f'exec 9< "$SLOWLIGHT_STARTS"; unset SLOWLIGHT_STARTS; {script}'
    player = program("all", "sh", "-c", script, "{index}", "{flows}")
    output = lab.run(experiment(player, traffic={**traffic, "completion": completion}), status=1)
    assert f"h{second[0]} did not wait: flow 1" in output.summary["reason"]
    assert "SLOWLIGHT_STARTS" in output.summary["reason"]


def test_the_steps_of_a_ring_that_stop_cuts_off_were_never_due(lab):
    output = run(lab, {"ring_all_reduce": {"size": "4MB"}}, stop="320us")
    flows, (job,) = output.summary["flows"], output.summary["jobs"]
    assert (flows["total"], flows["finished"], flows["never_due"]) == (24, 8, 12)
    assert (flows["slowdown"][-1]["flows"], flows["slowdown"][-1]["unfinished"]) == (12, 4)
    assert job["completion_ns"] is None and "unfinished" in output.process.stdout + output.process.stderr
    assert job["ideal_ns"] == run(lab, {"ring_all_reduce": {"size": "4MB"}}).summary["jobs"][0]["ideal_ns"]
    shown = data_of_report(lab, output.path)["classes"][0]["series"][0]["table"][-1]
    assert (shown["flows"], shown["unfinished"]) == (12, 4)


def test_a_reply_whose_request_is_lost_is_still_unfinished(lab):
    traffic = {"request_reply": {"request": "1kB", "reply": "1kB", "load": 0.01}, "duration": "100us"}
    output = run(lab, traffic, stop="1ms", faults=[{"link": "h0<>tor0", "down": True}])
    request, reply = (row for row in output.summary["flows"]["slowdown"] if row["size"] == "all")
    assert reply["unfinished"] == request["unfinished"] > 0 == output.summary["flows"]["never_due"]


def test_a_job_with_flows_beyond_stop_is_unfinished(lab):
    output = run(lab, listed(lab, "src,dst,bytes,start_ns", "0,1,1000,0", "0,1,1000,2000000"), stop="1ms")
    job, = output.summary["jobs"]
    assert (job["flows"], job["finished"], job["completion_ns"]) == (2, 1, None)


SERIAL = [line for host in range(3) for line in (
    f"{host}->{(host + 1) % 3} id {2 * host + 1} start 0 size 500000 send_done_trigger {host + 1}",
    f"{host}->{(host + 2) % 3} id {2 * host + 2} trigger {host + 1} size 500000",
    f"trigger id {host + 1} oneshot")]
RELAY = ["0->1 id 1 start 0 size 500000 recv_done_trigger 1", "1->2 id 2 trigger 1 size 500000",
         "trigger id 1 oneshot"]


@pytest.mark.parametrize("lines, ends_us", [(SERIAL, [46] * 3 + [95] * 3), (RELAY, [46, 91])])
def test_htsim_flows_start_each_other(lab, lines, ends_us):
    flows = run(lab, listed(lab, "Nodes 3", *lines), hosts=3).table("flows.csv")
    assert sorted(done_ns(flow) / 1000 for flow in flows) == pytest.approx(ends_us, rel=0.03)


@pytest.mark.parametrize("player", PLAYERS)
def test_a_barrier_waits_for_all_and_a_multishot_trigger_for_any(lab, player):
    def ends(kind):
        traffic = listed(lab, "Nodes 4", "1->0 start 0 size 5000000 recv_done_trigger 1",
                         "0->2 start 0 size 1000 send_done_trigger 1", "0->3 trigger 1 size 1001",
                         "0->3 trigger 1 size 1002", "trigger id 1 " + kind)
        output = run(lab, traffic, player=player)
        assert all(float(flow["slowdown"]) >= 1 for flow in output.table("flows.csv"))
        return [done_ns(flow) for flow in output.table("flows.csv")]

    long, short, first, second = ends("barrier count 2")
    assert short < long < min(first, second)
    long, short, first, second = ends("multishot")
    assert short < first < long < second


ENDLESS = ["Nodes 4", "Connections 3", "1->0 start 0 size 0", "2->0 start 0 size 0",
           "3->1 start 0 size 30000"]


def test_flows_without_an_end_fill_their_link_until_stop(lab):
    output = run(lab, listed(lab, *ENDLESS), stop="2ms")
    summary, flows = output.summary, output.summary["flows"]
    assert summary["virtual_ns"] == 2_000_000 and 24e6 < summary["bytes_delivered"] < 25e6
    assert (flows["total"], flows["finished"], flows["endless"], summary["warnings"]) == (1, 1, 2, [])
    assert (flows["offered_load"], flows["carried_load"]) == pytest.approx((0.5, 0.245), abs=0.005)
    assert [(row["flows"], row["unfinished"]) for row in flows["slowdown"]] == [(1, 0)] * 2
    for flow in output.table("flows.csv")[:2]:
        assert (flow["bytes"], flow["fct_ns"], flow["ideal_ns"]) == ("0", "", "")
    assert 6000 < summary["jobs"][0]["completion_ns"] < 8000
    assert data_of_report(lab, output.path)["classes"][0]["series"][0]["table"][-1]["flows"] == 1


@pytest.mark.parametrize("player", PLAYERS)
def test_every_player_keeps_up_a_flow_without_an_end(lab, player):
    output = run(lab, listed(lab, "src,dst,bytes,start_ns", "1,0,endless,0"), "--local", 2, player=player,
                 stop="2ms", topology=fat_tree(1, 2, 1))
    carried_bytes = sum(int(row["carried_bytes"]) for row in output.table("loads.csv"))
    assert carried_bytes > 0.05 * 50e6 and output.summary["warnings"] == []
    assert output.summary["flows"]["carried_load"] == pytest.approx(carried_bytes / 50e6)


def test_verify_checks_every_number_of_a_job(lab, tmp_path):
    output = run(lab, {"all_to_all": {"size": "50kB", "iterations": 2, "compute": "10us"}})
    copy = shutil.copytree(output.path, tmp_path / "summary")
    for key in "start_ns", "completion_ns", "ideal_ns", "flows", "finished":
        summary = output.summary
        summary["jobs"][0][key] += 1
        (copy / "summary.json").write_text(json.dumps(summary))
        assert f"jobs/0/{key}" in slowlight("verify", copy, status=1).stdout
    (copy / "summary.json").write_text(json.dumps({**output.summary, "jobs": []}))
    assert "has 0 jobs" in slowlight("verify", copy, status=1).stdout
    assert "due_ns is not" in doctored(output, tmp_path, "job_flows.csv",
                                       lambda rows: rows[-1].update(delay_ns=0))


@pytest.mark.parametrize("obeys", [True, False])
def test_a_player_that_skips_a_jobs_computations_fails_the_run(lab, obeys):
    """Each of its flows would be possible alone, but not all that share a link."""
    source, start = (ROOT / "guests/minimal.c").read_text(), "find_flow(id)->start_ns = start_ns"
    assert start in source
    (lab.inputs / "player.c").write_text(source.replace(start, f"{start} * {obeys:d}"))
    subprocess.run(["cc", "-O1", "-o", "player", "player.c"], cwd=lab.inputs, check=True)
    settings = experiment(program("all", "./player", "{index}", "{flows}"), topology=fat_tree(1, 1, 4),
                          traffic={"all_to_all": {"size": "4MB", "iterations": 3, "compute": "500us"}})
    summary = lab.run(settings, status=0 if obeys else 1).summary
    assert obeys or "its links need until" in summary["reason"]
