"""What a report and a sweep's tables say of a job is what its summary does."""
import pytest

from harness import fat_tree
from reports.test_paper_figures import table
from reports.test_run_figures import TCP, figures_of
from reports.test_sweep_figures import swept

TRACE = """num_ranks 4
rank 0 {
a: send 1000b to 1 tag 0
}
rank 1 {
a: recv 1000b from 0 tag 0
b: calc %d
b requires a
}
rank 2 {
a: send 60000b to 3 tag 0
b: recv 60000b from 3 tag 0
}
rank 3 {
a: recv 60000b from 2 tag 0
b: send 60000b to 2 tag 0
b requires a
}
"""


@pytest.mark.parametrize("computation_ns, hosts", [(5_000_000, [1, 0]), (1000, [3, 2])])
def test_the_critical_path_ends_with_the_job(lab, computation_ns, hosts):
    (lab.inputs / "step.goal").write_text(TRACE % computation_ns)
    timeline, = figures_of(lab, TCP, topology=fat_tree(1, 1, 4), traffic={"file": "step.goal"})["timelines"]
    assert [host for host, _, _ in timeline["path"]] == hosts
    assert timeline["path"][0][2] > computation_ns


def test_an_unfinished_job_has_no_parts(lab):
    sweep = swept(lab, "sweep", "stop=300us,10ms", "seed=1,2",
                  traffic={"ring_all_reduce": {"size": "1MB", "iterations": 3, "compute": "50us"}})
    parts = [f"job_{part}_ns" for part in ("waiting", "compute", "queueing", "transfer")]
    for name in "sweep.csv", "means.csv":
        rows = table(sweep / name).query("size == 'all'").set_index("stop")
        assert set(rows.loc[["300us"]].job_completion_ns) == {float("inf")}
        assert rows.loc[["300us"], parts].isna().all(axis=None)
        done = rows.loc[["10ms"]]
        assert list(done[parts].sum(axis=1)) == pytest.approx(list(done.job_completion_ns), abs=4)
