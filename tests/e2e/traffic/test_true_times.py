"""What the players report is true, or the run fails."""
from baselines.test_own_paths import listing
from harness import fat_tree, program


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
