"""Results do not depend on how the network is cut, and clocks keep within the skew bound."""
from collections import defaultdict

import pytest

from harness import PATIENCE_S, fat_tree, flow_experiment, slowlight, wait_until
from machines import ALL_PLAY

MIXED_LATENCIES = {"host": "250ns", "aggregation": "1.3us", "core": "4.001us"}


def results(output):
    return output.digest, output.summary["virtual_ns"], output.table("flows.csv"), output.host_files()


def assert_same_on(lab, settings, counts, *options):
    expected = results(lab.run(settings))
    outputs = [lab.run(settings, "--local", count, *options) for count in counts]
    for output in outputs:
        assert results(output) == expected, f"{output.summary['partitions']} workers"
        slowlight("verify", output.path)
    return outputs


@pytest.mark.parametrize("sync, few_more_than_pods, most", [("strict", 1300, 250), ("causal", 4001, 1300)])
def test_one_result_on_any_number_of_workers_with_mixed_latencies(lab, sync, few_more_than_pods, most):
    settings = flow_experiment("200us", topology=fat_tree(4, 2, 4, latency=MIXED_LATENCIES))
    outputs = assert_same_on(lab, settings, [2, 3, 5, 7, 8, 16], "--set", f"sync={sync}", ALL_PLAY)
    assert [output.summary["lookahead_ns"] for output in outputs] == [
        4001, 4001, few_more_than_pods, few_more_than_pods, 1300, most]


def test_one_result_with_more_workers_than_hosts(lab):
    assert_same_on(lab, flow_experiment("100us", topology=fat_tree(2, 2, 2)), [11], "--threads", 1)


def test_one_result_with_fresh_payloads_and_drops(lab):
    settings = flow_experiment("300us", switch={"port_buffer": "20kB"})
    settings["traffic"].update(payload="fresh", incast={"senders": 24, "size": "200kB", "load": 0.1})
    outputs = assert_same_on(lab, settings, [3, 8])
    assert outputs[0].summary["packets"]["dropped"] > 0


def test_one_result_when_short_core_links_are_kept_inside_partitions(lab):
    latencies = {"host": "0ns", "aggregation": "3us", "core": "100ns"}
    settings = flow_experiment("200us", topology=fat_tree(4, 2, 4, latency=latencies))
    (output,) = assert_same_on(lab, settings, [4], ALL_PLAY)
    assert output.summary["lookahead_ns"] == 3000


def test_the_reported_bound_covers_a_run_that_ends_on_one_worker(lab):
    settings = flow_experiment("200us", sync="causal", stop="200us", dilation=20000)
    output = lab.start(settings, "--local", 2, "--epoch", "50ms")
    wait_until(lambda: list(output.path.glob("committed/*.manifest")))
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    slowlight("resume", output.path, "--local", 1)
    assert output.summary["skew_bound_ns"] == 32000


@pytest.mark.parametrize("sync, bound_ns", [("strict", 2000), ("causal", 32000)])
def test_clocks_stay_within_the_reported_bound(lab, sync, bound_ns):
    output = lab.run(flow_experiment("200us", sync=sync, trace={"windows": True}), "--local", 4, ALL_PLAY)
    assert output.summary["skew_bound_ns"] == bound_ns
    windows = defaultdict(list)
    for row in output.table("windows.csv.zst"):
        windows[row["epoch"], row["window"]].append(row)
    assert len(windows) > 20
    for rows in windows.values():
        assert len(rows) == 4
        nexts = [int(row["next_ps"]) for row in rows if row["next_ps"]]
        assert not nexts or max(int(row["clock_ps"]) for row in rows) - min(nexts) <= bound_ns * 1000


def total(output, column):
    return sum(int(row[column]) for row in output.table("partitions.csv"))


def test_causal_sync_needs_far_fewer_exchanges(lab):
    strict, causal = (lab.run(flow_experiment("300us", sync=sync), "--local", 4, ALL_PLAY)
                      for sync in ["strict", "causal"])
    assert 4 * total(causal, "windows") < total(strict, "windows")


def test_reused_payloads_cross_as_references_and_fresh_ones_once(lab):
    reused, fresh = (lab.run(flow_experiment("2ms"), "--local", 8, ALL_PLAY,
                             "--set", f"traffic.payload={payload}")
                     for payload in ["reused", "fresh"])
    assert total(reused, "bytes_sent") < 0.2 * reused.summary["bytes_delivered"]
    assert total(fresh, "bytes_sent") < fresh.summary["bytes_delivered"]
