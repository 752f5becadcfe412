"""A load's period holds the traffic that it describes, and what was carried is the flows' own bytes.

SLOWLIGHT_SEEDS=500 tries more of the random experiments.
"""
import json
import os
import random
import shutil
import textwrap

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight

SEEDS = range(int(os.environ.get("SLOWLIGHT_SEEDS", 6)))
PERIODS = "load_from_ns", "offered_to_ns", "carried_to_ns", "load_end_ns", "offered_load", "carried_load"


def play(lab, traffic, player="transport", **settings):
    settings = {"topology": fat_tree(1, 1, 4), "traffic": traffic, **settings}
    output = lab.run(experiment(program("all", player, "{index}", "{flows}"), **settings))
    slowlight("verify", output.path)
    return output


def listed(lab, *rows):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + "".join(f"{row}\n" for row in rows))
    return {"file": "flows.csv"}


def loads(output):
    return {key: output.summary["flows"][key] for key in PERIODS}


def test_a_window_that_holds_a_burst_changes_nothing(lab):
    burst = {"permutation": {"size": "1MB"}}
    whole = loads(play(lab, burst))
    assert whole["offered_load"] == pytest.approx(1) and whole["carried_load"] > 0.85
    assert loads(play(lab, {**burst, "measure": {"to": "10ms"}})) == whole


def test_a_window_that_cuts_a_burst_shows_its_rates(lab):
    cut = loads(play(lab, {"permutation": {"size": "10MB"}, "measure": {"to": "500us"}}))
    assert (cut["offered_to_ns"], cut["carried_to_ns"]) == (500_000, 500_000)
    assert cut["offered_load"] == pytest.approx(1) and 0.93 < cut["carried_load"] < 0.98


@pytest.mark.parametrize("latency_us", [20, 200])
def test_a_reply_is_offered_once_its_request_could_have_come(lab, latency_us):
    traffic = {"request_reply": {"request": "100B", "reply": "10kB", "load": 0.2}, "duration": "300us",
               "measure": {"from": "120us"}}
    output = play(lab, traffic, topology={**fat_tree(1, 1, 4), "latency": f"{latency_us}us"})
    flows, offered = output.table("flows.csv"), 0
    way_ns = int(flows[0]["ideal_ns"])
    assert 2000 * latency_us < way_ns < 2000 * latency_us + 3000
    for flow in flows:
        time_ns = int(flow["start_ns"]) + (way_ns if flow["class"] == "reply" else 0)
        offered += int(flow["bytes"]) if 120_000 <= time_ns < 400_000 else 0
    assert sum(int(host["offered_bytes"]) for host in output.table("loads.csv")) == offered > 0


def test_jobs_that_start_apart_load_the_time_between_them(lab):
    jobs = loads(play(lab, {"permutation": [{"size": "1MB"}, {"size": "1MB", "start": "10100us"}]}))
    assert jobs["offered_load"] == pytest.approx(2 * 80 / 20_000)
    assert jobs["carried_load"] == pytest.approx(jobs["offered_load"])


def test_iterations_are_offered_when_they_could_begin(lab):
    job = loads(play(lab, {"permutation": {"size": "1MB", "iterations": 3, "compute": "5ms"}}))
    assert job["offered_load"] == pytest.approx(3 * 80 / 10_250, rel=0.01)
    assert job["carried_load"] == pytest.approx(job["offered_load"], rel=0.01)


@pytest.mark.parametrize("job", [{"iterations": 3}, {"start": "1500us"}])
def test_a_cool_down_waits_for_every_job(lab, job):
    output = play(lab, {"sizes": "20kB", "load": 0.1, "duration": "300us", "cool_down": "5ms",
                        "measure": {"from": "200us", "to": "400us"},
                        "ring_all_reduce": {"size": "4MB", **job}})
    assert [row["finished"] == row["flows"] for row in output.summary["jobs"]] == [True]


@pytest.mark.parametrize("placement", [[], ["--local", 2, "--threads", 1]])
def test_a_file_that_starts_before_the_load_is_offered(lab, placement):
    traffic = {**listed(lab, "0,1,1000000,0"), "sizes": "1kB", "load": 0.001, "duration": "900us"}
    output = lab.run(experiment(program("all", "transport", "{index}", "{flows}"), topology=fat_tree(1, 2, 2),
                                traffic=traffic), *placement)
    slowlight("verify", output.path)
    for load in "offered_load", "carried_load":
        assert loads(output)[load] == pytest.approx(0.021, rel=0.02)


def moved(output, host=1):
    return int(output.table("loads.csv")[host]["carried_bytes"])


def test_repeats_are_not_carried_load(lab):
    lossy = {"player": "minimal", "faults": [{"link": "tor0>h1", "loss": "3%"}]}
    traffic = listed(lab, "0,1,10000000,0")
    whole = play(lab, traffic, **lossy)
    fct_ns = int(whole.table("flows.csv")[0]["fct_ns"])
    assert int(whole.table("loads.csv")[1]["run_received_bytes"]) > 15_000_000
    assert loads(whole)["carried_load"] == pytest.approx(8e7 / fct_ns / 400)
    half = play(lab, {**traffic, "measure": {"to": f"{fct_ns // 2}ns"}}, **lossy)
    assert loads(half)["carried_load"] == pytest.approx(loads(whole)["carried_load"], rel=0.15)


def test_repeats_that_reordering_causes_are_not_carried_load(lab):
    links = [[0, "a"], [1, "b"], ["a", "b"], {"between": ["a", "b"], "latency": "2500ns"}]
    settings = {"topology": {"graph": {"hosts": 2, "switches": ["a", "b"], "links": links}}, "stop": "1ms"}
    sprayed = play(lab, listed(lab, "0,1,endless,0"), switch={"routing": "spray"}, **settings)
    assert sprayed.summary["packets"]["dropped"] == 0
    assert 0.1 < loads(sprayed)["carried_load"] == pytest.approx(moved(sprayed) / 25e6)
    again = play(lab, listed(lab, f"0,1,{moved(sprayed)},0"), switch={"routing": "spray"},
                 **{**settings, "stop": "1s"})
    assert int(again.table("flows.csv")[0]["fct_ns"]) == pytest.approx(1e6, rel=0.02)


def test_a_transport_is_not_trusted_by_its_name(lab):
    shutil.copy(GUESTS / "transport", lab.inputs / "mine")
    known, mine = (loads(play(lab, listed(lab, "0,1,endless,0"), name, stop="1ms"))
                   for name in ("transport", "./mine"))
    assert known == mine and mine["carried_load"] == pytest.approx(0.24, abs=0.005)


@pytest.mark.parametrize("player", ["transport", "minimal"])
def test_the_measured_period_changes_no_packet_and_no_digest(lab, player):
    traffic = listed(lab, "0,1,2000000,0", "2,1,2000000,50000")
    whole, part = (play(lab, {**traffic, **measure}, player) for measure in ({}, {"measure": {"to": "40us"}}))
    assert int(whole.text(1, "carried.csv")) > int(part.text(1, "carried.csv")) > 0
    assert whole.digest == part.digest and whole.table("flows.csv") == part.table("flows.csv")


REPEATER = """
    import os, socket, sys, time
    door = socket.socket(type=socket.SOCK_DGRAM)
    door.bind(("", 9))
    print(*(int(os.environ["SLOWLIGHT_LOAD_%s_NS" % end]) - 10**12 for end in ("FROM", "TO")))
    for _ in range(20):
        door.sendto(bytes(1000), ("198.18.0.2", 9)) if sys.argv[1] == "0" else door.recv(1000)
    if sys.argv[1] == "1":
        open("carried.csv", "a").write(%r)
    sys.stdout.flush()
    time.sleep(1)"""


@pytest.mark.parametrize("report, carried, warns", [
    ("", None, False), ("9000\n", 9000, False), ("4000\r\n\n 5000", 9000, False),
    ("20001\n", None, True), ("bytes\n9000\n", None, True), ("-1\n9000\n", None, True), ("9e3", None, True)])
def test_over_udp_the_carried_load_is_what_programs_report(lab, report, carried, warns):
    (lab.inputs / "twice.py").write_text(textwrap.dedent(REPEATER).replace("%r", repr(report)))
    players = [program(host, "/usr/bin/python3", "twice.py", "{index}", "{flows}", start=start)
               for host, start in ((0, "1ms"), (1, "0s"))]
    output = lab.run(experiment(*players, topology=fat_tree(1, 1, 2), stop="2ms",
                                traffic=listed(lab, "0,1,endless,1000000")))
    slowlight("verify", output.path)
    assert output.text(1) == "1000000 2000000\n"
    assert loads(output)["carried_load"] == (carried and pytest.approx(carried / 25e6))
    assert ("h1's carried.csv" in str(output.summary["warnings"])) == warns


def test_the_headers_and_answers_of_endless_flows_are_not_carried_load(lab):
    settings = experiment(program("all", "hpcc", "{index}", "{flows}", "--payload", 1000), stop="1ms",
                          topology=fat_tree(1, 1, 2, mtu=1500), switch={"telemetry": True},
                          traffic=listed(lab, "0,1,endless,0"))
    output = lab.run(settings)
    assert moved(output) == pytest.approx(1000 * int(output.table("hosts.csv")[1]["delivered"]), rel=0.01)
    assert loads(output)["carried_load"] == pytest.approx(moved(output) / 25e6)


@pytest.mark.parametrize("later", ["0,1", "1,0"])
def test_the_answers_to_a_later_flow_do_not_shrink_the_carried_load(lab, later):
    traffic = {**listed(lab, "0,1,5000000,100000", f"{later},100000000,1000000"), "measure": {"to": "400us"}}
    output = play(lab, traffic, "hpcc", topology=fat_tree(1, 1, 2), switch={"telemetry": True})
    assert loads(output)["carried_load"] == pytest.approx(0.45, rel=0.06)


def test_nor_do_those_to_a_long_flow_that_begins_just_before_the_periods_end(lab):
    flows = listed(lab, "0,1,2000000,100000", "0,1,3000000,270000", "1,0,200000000,390000",
                   "0,1,1000,1000000")
    output = play(lab, {**flows, "measure": {"to": "400us"}}, "hpcc", topology=fat_tree(1, 1, 2),
                  switch={"telemetry": True})
    assert loads(output)["carried_load"] == pytest.approx(0.45, rel=0.06)


def test_one_program_without_a_list_verifies(lab):
    settings = experiment(topology=fat_tree(1, 1, 2), traffic=listed(lab, "0,1,endless,0"), stop="1ms")
    output = lab.run({**settings, "programs": {"run": ["tcp", "{index}", "{flows}"]}})
    assert loads(output)["carried_load"] > 0.1
    slowlight("verify", output.path)


@pytest.mark.parametrize("start, measure", [("10us", {}), ("3ms", {"to": "1ms"})])
def test_another_programs_data_is_not_carried_load(lab, start, measure):
    """It comes beside a flow that never arrives, or long after the period that cuts a flow."""
    traffic = {**listed(lab, "0,1,20000000,0", "0,1,1000,5000000"), "measure": measure}
    silent = "env", "-u", "SLOWLIGHT_LOAD_TO_NS", GUESTS / "tcp", "{index}", "{flows}"
    programs = [program([0, 1] if measure else 1, *silent), program(0, "true"),
                program(1, "socat", "-u", "TCP-LISTEN:5000", "OPEN:/dev/null"),
                program(2, "socat", "-u", "OPEN:/dev/zero,readbytes=10000000", "TCP:h1:5000", start=start)]
    output = lab.run(experiment(*programs, topology=fat_tree(1, 1, 3), traffic=traffic, stop="6ms",
                                show=[str(GUESTS)]))
    slowlight("verify", output.path)
    assert loads(output)["carried_load"] is None


def test_long_flows_that_start_apart_overload_nothing(lab):
    jobs = [{"hosts": "0-1", "size": "10MB"}, {"hosts": "2-3", "size": "10MB", "start": "210us"}]
    apart = loads(play(lab, {"permutation": jobs}))
    assert apart["offered_load"] == pytest.approx(800 / 910) and 0.83 < apart["carried_load"] < 800 / 910


def test_an_endless_flow_offers_nothing_while_it_waits(lab):
    (lab.inputs / "flows.csv").write_text(
        "flow,src,dst,bytes,start_ns,after,delay_ns\n0,0,1,100,0,,\n1,1,2,endless,0,0,746000\n")
    waiting = loads(play(lab, {"file": "flows.csv"}, stop="1ms"))
    assert waiting["offered_load"] == pytest.approx(1 / 16, rel=0.001)
    assert waiting["carried_load"] == pytest.approx(1 / 16, rel=0.08)


def test_a_burst_with_a_warm_up_is_carried_until_its_last_flow_is_done(lab):
    output = play(lab, {"ring_all_reduce": {"size": "1MB"}, "measure": {"from": "150us"}})
    done_ns = max(int(flow["start_ns"]) + int(flow["fct_ns"]) for flow in output.table("flows.csv"))
    assert loads(output)["carried_to_ns"] == done_ns < output.summary["virtual_ns"]


def test_verify_finds_a_lists_period_that_was_altered(lab):
    output = play(lab, listed(lab, "0,1,1000,0", "2,3,1000,50000"))
    summary = output.summary
    summary["flows"]["load_end_ns"] += 1
    (output.path / "summary.json").write_text(json.dumps(summary))
    assert "load_end_ns" in slowlight("verify", output.path, status=1).stdout


@pytest.mark.parametrize("seed", SEEDS)
def test_loads_ideals_and_jobs_are_those_of_a_pencil(lab, seed):
    """Permutations that never meet, in one rack. Each packet is stepped through the two links."""
    dice = random.Random(seed)
    gbps, mtu, gap_ns = dice.choice([10, 25, 100]), dice.choice([1500, 4200]), dice.choice([1, 3]) * 10**6
    sizes = [int(10 ** dice.uniform(2, 5.5)) for _ in range(dice.randint(2, 4))]
    jobs = [{"name": f"j{i}", "size": f"{size}B", "start": f"{500_000 + i * gap_ns}ns"}
            for i, size in enumerate(sizes)]
    network = {"topology": fat_tree(1, 1, 4, rate=f"{gbps}Gbps", mtu=mtu)}
    output = play(lab, {"permutation": jobs}, **network)

    def ideal_ns(left):
        sent = forwarded = 0
        while left > 0:
            on_wire_ns = max(min(left, mtu - 28) + 66, 84) * 8 / gbps
            sent += on_wire_ns
            forwarded = max(forwarded, sent + 2000) + on_wire_ns
            left -= mtu - 28
        return forwarded + 2000

    flows = output.table("flows.csv")
    for size, job in zip(sizes, output.summary["jobs"], strict=True):
        own = [flow for flow in flows if flow["class"] == job["class"]]
        assert [int(flow["ideal_ns"]) for flow in own] == pytest.approx([ideal_ns(size)] * 4, abs=1)
        assert job["ideal_ns"] == pytest.approx(ideal_ns(size), abs=1)
        assert job["completion_ns"] == max(int(flow["fct_ns"]) for flow in own) >= job["ideal_ns"]
    share = 8 * sum(sizes) / (len(sizes) * gap_ns) / gbps
    assert [loads(output)["offered_load"], loads(output)["carried_load"]] == pytest.approx([share, share])

    as_file = listed(lab, *(f"{f['src']},{f['dst']},{f['bytes']},{f['start_ns']}" for f in flows))
    assert loads(play(lab, as_file, **network)) == loads(output)
    window = {"from": f"{dice.randrange(500_000)}ns", "to": "1s"}
    assert loads(play(lab, {"permutation": jobs, "measure": window}, **network)) == loads(output)
