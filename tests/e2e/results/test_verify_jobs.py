"""`verify` accepts the jobs of sound runs, and no other count of their flows."""
import json

import pytest

from harness import experiment, fat_tree, program, slowlight

PLAYER = program("all", "transport", "{index}", "{flows}")


@pytest.mark.parametrize("kind, more", [("all_gather", {}), ("reduce_scatter", {}),
                                        ("all_to_all", {"window": 1})])
def test_collectives_that_start_apart_and_wait_for_nothing_are_a_load(lab, kind, more):
    jobs = [{"hosts": hosts, "size": "100kB", "start": start, **more}
            for hosts, start in (("0-1", "100us"), ("2-3", "1ms"))]
    output = lab.run(experiment(PLAYER, topology=fat_tree(1, 1, 4), traffic={kind: jobs}))
    assert output.summary["flows"]["load_end_ns"] == 1_900_000
    slowlight("verify", output.path)


def test_the_flows_of_a_job_after_the_stop_are_counted(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns,class\n"
                                      "0,1,1000,100000,cut\n0,1,1000,9000000,cut\n0,1,1000,9000000,late\n")
    output = lab.run(experiment(PLAYER, topology=fat_tree(1, 1, 2), traffic={"file": "f.csv"}, stop="1ms"))
    slowlight("verify", output.path)
    file = output.path / "summary.json"
    sound = file.read_text()
    for job in 0, 1:
        summary = json.loads(sound)
        summary["jobs"][job]["flows"] += 1
        file.write_text(json.dumps(summary))
        assert f"jobs/{job}/flows" in slowlight("verify", output.path, status=1).stdout


@pytest.mark.parametrize("rate, traffic, known", [
    ("1Mbps", {"ring_all_reduce": {"size": "1000GB"}}, 8),
    ("1kbps", {"ring_all_reduce": {"size": "400MB"}}, 20),
    ("1kbps", {"all_to_all": {"size": "300MB"}}, 12),
    ("1kbps", {"permutation": {"size": "1000GB"}}, 0),
    ("1kbps", {"sizes": "1000GB", "load": 0.5, "duration": "1s", "permutation": {"size": "1000GB"}}, 0)])
def test_an_ideal_beyond_all_times_that_can_be_told_is_empty(lab, rate, traffic, known):
    output = lab.run(experiment(PLAYER, topology=fat_tree(1, 2, 2, rate=rate), traffic=traffic, stop="1s"))
    assert [job["ideal_ns"] for job in output.summary["jobs"]] == [None]
    assert (output.summary["flows"]["offered_load"] is None) == ("duration" not in traffic)
    ideals = [int(flow["ideal_ns"]) for flow in output.table("flows.csv") if flow["ideal_ns"]]
    begins = [int(flow["earliest_ns"] or 0) for flow in output.table("job_flows.csv")]
    assert len(ideals) == known and max(ideals + begins) < 53 * 86400 * 10**9
    slowlight("verify", output.path)
    slowlight("report", output.path, "-o", lab.path / "report.html")


@pytest.mark.parametrize("stop", ["1s", "130us"])
def test_ideal_times_and_waits_are_held_to_the_experiment(lab, stop):
    traffic = {"ring_all_reduce": {"size": "400kB", "start": "100us"}}
    output = lab.run(experiment(PLAYER, topology=fat_tree(1, 2, 2), traffic=traffic, stop=stop))
    slowlight("verify", output.path)
    file = output.path / "job_flows.csv"
    header, *sound = file.read_text().splitlines()
    rows, flows = output.table("job_flows.csv"), output.table("flows.csv")
    own = 13
    sent_before = next(flow["flow"] for flow in flows if flow["src"] == flows[own]["src"])
    for column, value in (("latency_ns", int(rows[own]["latency_ns"]) - 1), ("after", sent_before),
                          ("earliest_ns", int(rows[own]["earliest_ns"]) + 1)):
        forged = ",".join({**rows[own], column: str(value)}.values())
        file.write_text("\n".join([header, *sound[:own], forged, *sound[own + 1:], ""]))
        lines = slowlight("verify", output.path, status=1).stdout.splitlines()
        verdict, = [line for line in lines if line.startswith("The summary matches")]  # not the file's hash
        assert "BROKEN" in verdict and column in verdict
