"""Settings for a named switch, and ECN by priority."""
import pytest

from harness import experiment, fat_tree, flow_experiment, program, slowlight


@pytest.mark.parametrize("tight", ["core1", "agg1.0"])
def test_a_tight_switch_alone_drops_and_causal_sync_agrees(lab, tight):
    switch = {"routing": "spray", "buffer_scope": "port", "shared_buffer": {"size": "64MB"},
              "overrides": [{"switches": tight, "shared_buffer": {"size": "18kB", "alpha": 1}}]}
    settings = flow_experiment(stop="400us", traffic={"sizes": "20kB", "load": 0.8, "duration": "200us"},
                               switch=switch, measure={"ports": tight})
    alone = lab.run(settings)
    apart = lab.run({**settings, "sync": "causal"}, "--local", 3)
    assert apart.digest == alone.digest
    assert apart.table("counters.csv") == alone.table("counters.csv")
    slowlight("verify", apart.path)
    assert {row["place"].split(">")[0] for row in apart.table("drops.csv.zst")} == {tight}
    # A queue, with its new packet, is at most what was free before that came.
    assert 8000 < max(int(row["queue_max_bytes"]) for row in apart.table("ports.csv")) <= (18_000 + 4200) / 2


def test_each_priority_is_marked_as_if_its_threshold_were_the_only_one(lab):
    flows = "".join(f"{src},{src // 3 * 3 + 2},20000000,0\n" for src in (0, 1, 3, 4, 6, 7))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + flows)
    players = [program(f"{3 * rack}-{3 * rack + 2}", "tcp", "{index}", "{flows}", priority=rack,
                       env={"SLOWLIGHT_ECN": "some"})  # or the unmarked one would not start
               for rack in range(3)]

    def ports_under(ecn, workers):
        settings = experiment(
            *players, stop="2ms", topology=fat_tree(1, 3, 3), traffic={"file": "flows.csv"},
            host={"tcp": {"congestion": "dctcp"}}, switch={"ecn": ecn},
            measure={"ports": ["tor0>h2", "tor1>h5", "tor2>h8"], "from": "1ms", "interval": "1ms"})
        return {row["port"]: row for row in lab.run(settings, "--local", workers).table("ports.csv")}

    ports = ports_under([{"priorities": 0, "min": "200kB"}, {"priorities": 1, "min": "60kB"}], 3)
    assert ports["tor0>h2"] == ports_under({"min": "200kB"}, 1)["tor0>h2"]
    assert ports["tor1>h5"] == ports_under({"min": "60kB"}, 1)["tor1>h5"]
    assert float(ports["tor0>h2"]["queue_mean_bytes"]) == pytest.approx(200_000, rel=0.15)
    assert int(ports["tor2>h8"]["marks"]) == 0 and int(ports["tor2>h8"]["queue_max_bytes"]) > 200_000


@pytest.mark.parametrize("host", [{"tcp": {"congestion": "dctcp"}}, {"rdma": {}},
                                  {"rdma": {"transport": "nscc"}}])
def test_a_transport_that_needs_marks_does_not_run_at_a_priority_without_them(lab, host):
    def marking(priority):
        return experiment(program("all", *host, "{index}", "{flows}"), topology=fat_tree(1, 1, 2), host=host,
                          traffic={"permutation": {"size": "9kB"}},
                          switch={"ecn": {"priorities": priority, "min": "50kB"}})

    lab.run(marking(0))
    assert "priority" in (lab.run(marking(3), status=1).path / "hosts/h0/stderr").read_text()
