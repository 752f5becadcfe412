"""The bundled `rdma` guest."""
import pytest
import yaml

from harness import GUESTS, ROOT, experiment, fat_tree, program, slowlight
from stock import run_everywhere

EXAMPLE = yaml.safe_load((ROOT / "examples" / "rdma.yaml").read_text())
WEB_SEARCH = {"sizes": "websearch", "load": 0.5, "duration": "2ms"}


def playing(traffic, *options, **settings):
    return experiment(program("all", GUESTS / "rdma", "{index}", "{flows}", *options), traffic=traffic,
                      **{"host": {"rdma": {}}, "switch": EXAMPLE["switch"], **settings})


def listing(lab, rows, *options, **settings):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return playing({"file": "flows.csv"}, *options, **settings)


def times(output):
    slowlight("verify", output.path)
    return [float(row["fct_ns"]) for row in output.table("flows.csv")]


@pytest.mark.parametrize("polls", [0, 1])
def test_a_lone_flow_has_no_set_up_in_its_time(lab, polls):
    """The second comes after an hour, which a polling player gets through only by skipping."""
    sizes = [4096, 5000 * 4096]
    rows = f"0,7,{sizes[0]},20000\n0,7,{sizes[1]},3600000000000\n"
    output = lab.run(listing(lab, rows, "--poll", polls, stop="3601s"))
    for size, time in zip(sizes, times(output), strict=True):
        assert 0 < time - ((size / 4096 + 5) * 4178 * 0.08 + 6 * 2000 + 2 * 500) < 300


@pytest.mark.parametrize("delays", [{}, {"tx_delay": "5us", "rx_delay": "3us"}])
@pytest.mark.parametrize("completion", ["receiver", "sender"])
def test_small_flows_on_an_empty_network_take_their_ideal_time_and_a_poll(lab, delays, completion):
    settings = listing(lab, "0,1,1,20000\n0,7,4000,90000\n", host={"rdma": {"pcie_delay": "2us"}, **delays})
    settings["traffic"]["completion"] = completion
    output = lab.run(settings)
    for time, row in zip(times(output), output.table("flows.csv"), strict=True):
        assert 100 < time - float(row["ideal_ns"]) < 250


@pytest.mark.parametrize("key, value", [("tx_delay", "5us"), ("rx_delay", "0..5us"), ("packet_cost", "1us"),
                                        ("byte_cost", "1ns"), ("internal_rate", "1Gbps"),
                                        ("nic_queue", "10kB"), ("socket_buffer", "10kB"),
                                        ("tcp", {"congestion": "dctcp"})])
def test_what_the_player_would_not_obey_is_refused_unless_a_rival_needs_it(lab, key, value):
    settings = listing(lab, "0,1,1,20000\n", host={"rdma": {}, key: value})
    settings["programs"][0]["run"][0] = "rdma"
    assert f"host.{key}" in lab.run(settings, status=2).process.stderr
    variants = {"own": {}, "rival": {"programs": [program("all", "tcp", "{index}", "{flows}")]}}
    output = lab.run({**settings, "variants": variants, "variant": "own"})
    slowlight("run", output.path / "experiment.yaml", "-o", lab.path / "again")
    varied = "host.nics=1,2" if key == "internal_rate" else "programs[0].run[0]=rdma,tcp"
    file = lab.inputs / "rivals.yaml"
    file.write_text(yaml.safe_dump(settings))
    slowlight("sweep", file, "-o", lab.path / "rivals", "--vary", varied)
    assert f"host.{key}" in lab.run(settings, "--set", varied.split(",")[0], status=2).process.stderr


def test_the_sockets_delays_are_refused_however_the_player_is_named(lab):
    settings = listing(lab, "0,1,1,20000\n", host={"rdma": {}})
    file = lab.inputs / "named.yaml"

    def sweep(name, first_word, *options, status, **more):
        settings["programs"][0]["run"][0] = first_word
        file.write_text(yaml.safe_dump({**settings, **more}))
        return slowlight("sweep", file, "-o", lab.path / name, "--vary", "host.tx_delay=1us,50us", *options,
                         status=status).stderr

    assert "is for sockets" in sweep("set", "tcp", "--set", "programs.0.run.0=rdma", status=2)
    assert "is for sockets" in sweep("var", "{player}", status=2, vars={"player": "rdma"})
    sweep("rivals", "{player}", "--vary", "vars.player=rdma,tcp", status=0, vars={"player": "rdma"})


@pytest.mark.parametrize("payload, polls", [({}, 1), ({"payload": "fresh"}, 0)])
def test_results_are_the_same_everywhere(lab, payload, polls):
    settings = playing({**WEB_SEARCH, **payload}, "--poll", polls)
    output = run_everywhere(lab, settings)
    assert len(times(output)) > 30
    assert lab.run({**settings, "host": {"rdma": {}, "per_process": 1}}).digest == output.digest


@pytest.mark.parametrize("seed", [1, 2])
def test_skipping_polls_changes_nothing(lab, monkeypatch, seed):
    settings = playing({**WEB_SEARCH, "load": 0.2}, "--poll", 1, seed=seed)
    skipped = lab.run(settings)
    monkeypatch.setenv("SLOWLIGHT_TEST_WITHOUT", "skipping")
    assert lab.run(settings).digest == skipped.digest


@pytest.mark.parametrize("traffic", [
    {"ring_all_reduce": {"size": "50MB"}, "payload": "fresh"},
    {"all_to_all": {"size": "100kB"}, "completion": "sender"},
    {"request_reply": {"request": "100B", "reply": "2kB", "load": 0.2}, "duration": "200us",
     "payload": "fresh"}])
def test_flows_that_wait_and_crowds_complete(lab, traffic):
    assert len(times(lab.run(playing(traffic)))) >= 56


@pytest.mark.parametrize("wiring, polls, completion", [("rails", 0, "receiver"), ("planes", 1, "sender")])
def test_flows_go_between_the_nics_that_they_name(lab, wiring, polls, completion):
    """None shares a NIC with another, so each has the whole rate. The last stays inside its host."""
    ends = ["0,1,0,0", "0,1,1,1", "0,1,2,3" if wiring == "rails" else "0,1,2,2", "0,0,3,1"]
    rows = "".join(f"{row},4096000,20000\n" for row in ends)
    (lab.inputs / "flows.csv").write_text("src,dst,src_nic,dst_nic,bytes,start_ns\n" + rows)
    topology = fat_tree()
    topology["fat_tree"]["wiring"] = wiring
    traffic = {"file": "flows.csv", "payload": "fresh", "completion": completion}
    host = {"rdma": {}, "nics": 4, "internal_rate": "1000Gbps"}
    inside, *outside = sorted(times(lab.run(playing(traffic, "--poll", polls, topology=topology, host=host))))
    assert outside == pytest.approx([1001 * 4178 * 0.08 + 7000] * 3, rel=0.01)
    assert inside == pytest.approx(1000 * 4178 * 0.008 + 1000, rel=0.03)


def test_hosts_of_different_rates_agree_on_where_fresh_bytes_go(lab):
    links = [{"between": [0, "s"], "rate": "800Gbps"}, {"between": [1, "s"], "rate": "100Gbps"}]
    topology = {"graph": {"hosts": 2, "switches": "s", "links": links}, "latency": "10us"}
    settings = listing(lab, "0,1,40000000,20000\n", topology=topology)
    settings["traffic"]["payload"] = "fresh"
    assert len(times(lab.run(settings))) == 1


def test_a_receiver_is_ready_for_a_crowd_from_the_first_instant(lab):
    output = lab.run(listing(lab, "".join(f"{1 + flow * 7 // 7000},0,100,0\n" for flow in range(7000))))
    assert max(times(output)) < 7000 * 202 * 0.08 + 20_000
    assert output.summary["counters"]["retransmissions"] == output.summary["packets"]["dropped"] == 0


def test_a_short_reply_overtakes_a_long_one(lab):
    (lab.inputs / "flows.csv").write_text(
        "flow,src,dst,bytes,start_ns,class,after\n0,0,1,100,20000,request,\n1,1,0,20000000,20000,reply,0\n"
        "2,0,1,100,50000,request,\n3,1,0,100,50000,reply,2\n")
    assert times(lab.run(playing({"file": "flows.csv"})))[3] < 12_000


@pytest.mark.parametrize("switch", [{}, {"shared_buffer": {"size": "4MB"}, "pfc": {"priorities": [0]}}])
def test_switches_mark_for_dcqcn_unless_they_are_told_not_to(lab, switch):
    marked, plain = (lab.run(playing({"incast": {"senders": 7, "size": "5MB"}}, switch=switch | more)).summary
                     for more in ({}, {"ecn": "off"}))
    assert marked["counters"]["marks"] > 0 == plain["counters"]["marks"]
    assert marked["flows"]["finished"] == 7
    assert marked["packets"]["dropped"] <= plain["packets"]["dropped"] / 2


def test_a_cut_leaves_its_flow_unfinished_and_says_why(lab):
    output = lab.run(listing(lab, "0,7,1000,20000\n1,2,1000,20000\n", "--timeout", 10, stop="100ms",
                             faults=[{"link": "h7<>tor3", "down": True}]))
    assert sorted(bool(row["fct_ns"]) for row in output.table("flows.csv")) == [False, True]
    assert "198.18.0.8 failed: transport retry counter exceeded" in output.text(0, "stderr")


def test_it_names_the_setting_that_it_needs(lab):
    assert "set host.rdma" in lab.run(playing(WEB_SEARCH, host={}), status=1).process.stderr
