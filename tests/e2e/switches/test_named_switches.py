"""Settings for a named switch, and ECN by priority."""
import pytest

from harness import experiment, fat_tree, flow_experiment, program, slowlight


@pytest.mark.parametrize("tight", ["core1", "agg1.0"])
def test_a_tight_switch_alone_drops_and_causal_sync_agrees(lab, tight):
    switch = {"routing": "spray", "shared_buffer": {"size": "64MB"},
              "overrides": [{"switches": tight, "shared_buffer": {"size": "18kB", "alpha": 1}}]}
    settings = flow_experiment("400us", stop="500us", switch=switch, measure={"ports": tight})
    alone = lab.run(settings)
    apart = lab.run({**settings, "sync": "causal"}, "--local", 3)
    assert apart.digest == alone.digest
    assert apart.table("counters.csv") == alone.table("counters.csv")
    slowlight("verify", apart.path)
    assert {row["node"] for row in apart.table("drops.csv.zst")} == {tight}
    # A lone queue takes alpha / (1 + alpha) of the buffer.
    assert 9000 - 4200 < max(int(row["queue_max_bytes"]) for row in apart.table("ports.csv")) <= 9000 + 2100


def test_dctcp_holds_each_priority_near_its_own_threshold(lab):
    flows = "".join(f"{src},{src // 3 * 3 + 2},20000000,0\n" for src in (0, 1, 3, 4, 6, 7))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + flows)
    players = [program(f"{3 * each}-{3 * each + 2}", "tcp", "{index}", "{flows}", priority=each) for each in range(3)]
    settings = experiment(
        *players, stop="2ms", topology=fat_tree(1, 3, 3), traffic={"file": "flows.csv"},
        host={"tcp": {"congestion": "dctcp"}},
        switch={"ecn": [{"priorities": 0, "min": "200kB"}, {"priorities": 1, "min": "60kB"}]},
        measure={"ports": ["tor0>h2", "tor1>h5", "tor2>h8"], "from": "1ms", "interval": "1ms"})
    run = lab.run(settings, "--local", 3)
    assert run.digest == lab.run({**settings, "measure": None}).digest
    ports = {row["port"]: row for row in run.table("ports.csv")}
    assert float(ports["tor0>h2"]["queue_mean_bytes"]) == pytest.approx(200_000, rel=0.15)
    assert float(ports["tor1>h5"]["queue_mean_bytes"]) == pytest.approx(60_000, rel=0.15)
    assert int(ports["tor2>h8"]["marks"]) == 0 and int(ports["tor2>h8"]["queue_max_bytes"]) > 200_000
