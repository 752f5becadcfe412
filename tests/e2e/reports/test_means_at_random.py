"""For seeded sweeps, the figures have every row of means.csv under its name, and no other point."""
import math
import random

import pytest

from reports.test_paper_figures import drawn, table
from reports.test_sweep_figures import swept

AXES = [("traffic.load", [f"0.{n}" for n in range(51, 90, 2)]),
        ("switch.latency", [f"{n}ns" for n in range(0, 900, 50)])]
NAMES = ["base", "Base", "falcon", "mine-2", "pfc", "ndp", "z9"]
OF_FLOWS = ["flows", "unfinished", "slowdown_mean", "slowdown_p50", "slowdown_p99"]
OF_RUNS = ["packets_sent", "bytes_delivered"]


def expect_points(file, rows, key, column, panel):
    """A point is its line, its place and perhaps its panel, and then its numbers."""
    numbers = [column, column + "_ci95", "seeds"]
    found, due = (sorted(frame[[*names, key, *numbers]].values.tolist()) for frame, names in (
        (table(file), ["series"] + ["panel"] * panel), (rows, ["variant"] + ["size"] * panel)))
    assert [point[:-3] for point in found] == [point[:-3] for point in due]
    for point, row in zip(found, due):
        assert point[-3:] == pytest.approx(row[-3:], rel=1e-12, nan_ok=True), point


@pytest.mark.parametrize("seed", range(2))
def test_the_figures_have_the_rows_of_the_means(lab, seed):
    draw = random.Random(seed)
    key, values = AXES[seed % len(AXES)]
    values, (old, *names) = draw.sample(values, 10), draw.sample(NAMES, 4)
    seeds = ",".join(map(str, draw.sample(range(1, 1000), 2)))
    kinds = [{"stop": "1s"}, {"stop": "2s", "switch": {"port_buffer": "20kB"}}, {"stop": "125us"}]
    traffic = {"sizes": "sizes.txt", "load": 0.6, "start": "100us", "duration": "20us"}
    (lab.inputs / "sizes.txt").write_text(f"100 0\n{draw.randint(15_000, 30_000)} 100\n")
    # The second sweep keeps runs of the first: one under a new name, and one under the other's old name.
    for own, along in ([names[1], old], values[:3]), (names, values[1:]):
        sweep = swept(lab, "sweep", f"{key}={','.join(along)}", f"seed={seeds}",
                      variants=dict(zip(own, kinds)), traffic=traffic)
    means = table(sweep / "means.csv")
    whole, by_size = means.query("size == 'all'"), means.query("size != 'all'")
    assert len(whole) == 27 and set(whole.variant) == set(names)
    assert 0 < (whole.slowdown_mean == math.inf).sum() <= 9
    columns = drawn(lab, sweep) / f"against-{key.replace('.', '-')}" / "columns"
    for column in OF_FLOWS + OF_RUNS:
        files = sorted((columns / column.replace("_", "-")).glob("*.csv"), key=lambda file: len(file.name))
        for file, rows in zip(files, [whole, by_size] if column in OF_FLOWS else [whole], strict=True):
            expect_points(file, rows, key, column, rows is by_size)
