"""A point of several intervals is a mean over the time that was measured."""
import pytest

from reports.test_paper_figures import drawn, table
from reports.test_sweep_figures import swept


def test_an_interval_that_is_cut_counts_by_what_is_left_of_it(lab):
    begin, end = 50_690, 822_110  # ten nanoseconds of the first interval and of the last
    sweep = swept(lab, "sweep", "seed=1", traffic={"sizes": "20kB", "load": 0.7, "duration": "1ms"}, measure={
        "goodput": "all", "ports": "all", "interval": "700ns", "from": f"{begin}ns", "to": f"{end}ns"})
    figures = drawn(lab, sweep)

    def integral(rows, column, step):
        lengths = (rows.start_ns + step).clip(upper=end) - rows.start_ns.clip(lower=begin)
        return (rows[column] * lengths.clip(lower=0)).sum()

    def points(name):
        return table(next(figures.rglob(name)))

    goodput, ports = table(sweep / "seed=1/goodput.csv"), table(sweep / "seed=1/ports.csv")
    assert integral(points("total-goodput.csv"), "gbps", 1400) == pytest.approx(
        integral(goodput, "gbps", 700), rel=1e-6)
    for port, own in points("utilization-over-time.csv").groupby("series"):
        assert integral(own, "utilization", 1400) == pytest.approx(
            integral(ports[ports.port == port], "utilization", 700), rel=1e-6)
