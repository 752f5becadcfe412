"""What the players report is true, or the run fails."""
import pytest

from baselines.test_own_paths import listing
from harness import GUESTS, experiment, fat_tree, program, slowlight


def test_a_host_with_a_clock_of_its_own_reports_no_flow(lab):
    settings = listing(lab, [(0, 1, 1000, 100)], "tcp",
                       host={"overrides": [{"hosts": 1, "clock_offset": "-1us"}]})
    settings["programs"] = [program(0, "tcp", "{index}", "{flows}"),
                            program(1, "sh", "-c", "sleep 0.001; echo 0,1000000900000 >> completions.csv")]
    assert "clock_offset" in lab.run(settings, status=1).summary["reason"]


def test_the_carried_load_of_tcp_has_no_headers(lab):
    flows = [(0, 1, 60, 2000 + 5 * place) for place in range(200)]
    flows += [(0, 1, 200_000, 3999), (0, 1, 10**7, 5000)]
    settings = listing(lab, flows, "tcp", topology=fat_tree(1, 1, 2))
    settings["traffic"]["measure"] = {"from": "2ms", "to": "4ms"}
    assert lab.run(settings).table("loads.csv")[1]["carried_bytes"] == str(200 * 60)


@pytest.mark.parametrize("host", [{"cpu": "counted"}, {"byte_cost": "500ps"},
                                  {"stack": "linux", "rx_delay": "50us"}], ids=["counted", "slow", "linux"])
def test_the_carried_load_of_tcp_goes_by_when_bytes_come(lab, host):
    output = lab.run(experiment(
        program("all", "tcp", "{index}", "{flows}"), topology=fat_tree(1, 1, 4, rate="40Gbps"), seed=4,
        traffic={"sizes": "2MB", "load": 0.9, "duration": "1ms"}, host=host, stop="1500us"))
    assert output.summary["flows"]["carried_load"] > 0.05
    for row in output.table("loads.csv"):
        assert 0 <= int(row["received_bytes"]) - int(row["carried_bytes"]) < 100
    slowlight("verify", output.path)


SINK = "socat -u TCP-LISTEN:9 /dev/null"


@pytest.mark.parametrize(("beside", "host", "is_known"), [
    ("sleep", {"cpu": "counted"}, True), ("sink", {}, True), ("sink", {"stack": "linux"}, True),
    ("sink", {"byte_cost": "500ps"}, False), ("helper", {}, True),
    ("helper", {"byte_cost": "500ps"}, False)], ids=str)
def test_the_carried_load_of_tcp_beside_another_process_is_right_or_null(lab, beside, host, is_known):
    player = f"exec {GUESTS / 'tcp'} {{index}} {{flows}}"
    commands = {"sleep": [player, "exec sleep 1"], "sink": [player, f"exec {SINK}"],
                "helper": [f"{SINK} & {player}"]}
    output = lab.run(experiment(
        *(program("0-3", "sh", "-c", command, expect="any") for command in commands[beside]),
        program(4, "socat", "-u", "/dev/zero", "TCP:h0:9", start="2ms", expect="any"),
        topology=fat_tree(1, 1, 5, rate="40Gbps"), seed=4, host=host, stop="6500us",
        traffic={"backgrounds": [{"name": "a", "hosts": "0-3", "sizes": "2MB", "load": 0.8}], "start": "3ms",
                 "duration": "3ms"},
        measure={"goodput": "0-3", "goodput_by": "pair", "interval": "100us", "from": "3ms", "to": "6ms"}))
    rows = output.table("goodput.csv")
    assert any(row["src"] == "4" for row in rows) == (beside != "sleep")
    assert (output.summary["flows"]["carried_load"] is not None) == is_known
    if is_known:
        assert sum(int(row["carried_bytes"]) for row in output.table("loads.csv")) == pytest.approx(
            sum(int(row["bytes"]) for row in rows if row["src"] != "4"), rel=0.01)
    slowlight("verify", output.path)


def test_rdma_repeats_a_lost_packet_on_the_longest_paths(lab):
    output = lab.run(listing(lab, [(0, 1, 1000, 100)], "rdma", topology=fat_tree(1, 2, 1, latency="10s"),
                             host={"rdma": {"transport": "dcqcn"}}, stop="100000s",
                             switch={"ecn": {"min": "100kB"}},
                             faults=[{"link": "tor0>agg0.0", "loss": "100%", "until": "100s"}]))
    assert output.summary["flows"]["finished"] == 1 and output.summary["counters"]["retransmissions"] == 1


def test_sctp_is_ready_before_a_pause_at_time_zero(lab):
    output = lab.run(listing(lab, [(1, 0, 64_000, 0)], "sctp", measure={"goodput": 0},
                             faults=[{"host": 0, "pause": True, "until": "100us"}]))
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 64_000


@pytest.mark.parametrize("mtu", [1500, 2500, 4200, 9000])
def test_rdma_beats_no_ideal_where_verbs_cannot_fill_the_mtu(lab, mtu):
    sizes = [1024, 1100, 1472, 2472, 4097, 4172, 8000, 8972, 17_000, 500_000]
    flows = [(0, 7, size, 1000 * place) for place, size in enumerate(sizes)]
    rdma, other = (lab.run(listing(lab, flows, guest, topology=fat_tree(2, 2, 2, rate="10Gbps", mtu=mtu),
                                   host={"rdma": {}})).table("flows.csv") for guest in ("rdma", "transport"))
    assert [flow["ideal_ns"] for flow in rdma] == [flow["ideal_ns"] for flow in other]
    assert all(1 <= int(flow["fct_ns"]) / int(flow["ideal_ns"]) < 1.1 for flow in rdma)


def test_rdma_beats_no_ideal_by_its_short_headers_at_the_default_mtu(lab):
    settings = listing(lab, [(0, 7, 5229, 1000)], "rdma", topology=fat_tree(2, 2, 2, rate="1Gbps"),
                       host={"rdma": {}})
    settings["traffic"]["completion"] = "receiver"
    [flow] = lab.run(settings).table("flows.csv")
    assert 1 <= int(flow["fct_ns"]) / int(flow["ideal_ns"]) < 1.01


def test_an_endless_rdma_flow_outlasts_any_number_of_others(lab):
    """The players' own list has the ids at which the numbers of queue pairs go round."""
    ids = [0, 2**23 - 3, 2**24 - 6]
    rows = "".join(f"{flow},0,1,198.18.0.2,{2**40 if flow == 0 else 1000},{10**12 + 10**6 * place},a\n"
                   for place, flow in enumerate(ids))
    (lab.inputs / "own.csv").write_text("flow,src,dst,dst_address,bytes,start_ns,class\n" + rows)
    player = program("all", "rdma", "{index}", "own.csv", expect="any")
    output = lab.run(experiment(player, topology=fat_tree(1, 1, 2), host={"rdma": {}}, stop="3ms"))
    assert [int(row.split(",")[0]) for row in output.text(1, "completions.csv").split()] == ids[1:]
