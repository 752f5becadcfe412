"""RDMA beside Linux's own stack."""
import pytest

from linux_hosts import linux
from rdma.test_stock_programs import figures, perftest


@pytest.mark.parametrize("connecting", ["", "-R"])
def test_perftest_connects_and_fills_the_link(lab, connecting):
    output = lab.run(perftest(f"ib_write_bw --report_gbits {connecting}", host={**linux(), "rdma": {}}))
    assert figures(output)[3] == pytest.approx(98, rel=0.01)
