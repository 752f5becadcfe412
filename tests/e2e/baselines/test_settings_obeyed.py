"""A baseline's setting is obeyed or refused."""
import pytest

from baselines.test_own_paths import LOSSLESS, MARKING, first_slowdown, listing, over_rdma
from harness import ROOT, fat_tree

INCAST = [(host, 0, 200_000, 100) for host in range(1, 32)]


@pytest.mark.parametrize("transport", ["dcqcn", "swift", "nscc"])
def test_data_at_the_highest_priority_does_not_starve_its_replies(lab, transport):
    flows = [(0, 1, 8_000_000, 100), (2, 0, 8_000_000, 100), (3, 0, 8_000_000, 100), (4, 1, 8_000_000, 100)]
    switch = {**LOSSLESS, **MARKING, "pfc": {"priorities": [6, 7]}}
    below, top = (first_slowdown(lab, over_rdma(lab, flows, transport, "--priority", priority, switch=switch,
                                                topology=fat_tree(1, 1, 5))) for priority in (6, 7))
    assert top == below


def test_swift_adds_what_it_is_told_to_a_window_below_a_packet(lab):
    law = (ROOT / "src/rdma/swift.c").read_text().replace(".ack = on_ack", ".ack = logged_ack")
    (lab.inputs / "logged.c").write_text(law.replace("static const struct law law", """
        static void logged_ack(const struct law_event* e) {
          const double before = e->flow->window;
          on_ack(e);
          if (before < 1 && e->size > 0) nic_log("step", (e->flow->window - before) / e->size);
        }
        static const struct law law"""))
    rdma = {"transport": "./logged.c", "parameters": {"additive_increase": 0.1}}
    output = lab.run(over_rdma(lab, INCAST, "swift", host={"rdma": rdma},
                               topology=fat_tree(1, 1, 32, rate="10Gbps")))
    rows = (output.path / "hosts/h1/nic-series.csv").read_text().splitlines()
    assert max(float(row.split(",")[2]) for row in rows) == pytest.approx(0.1)


def test_a_cnp_hook_that_nothing_would_call_is_refused(lab):
    (lab.inputs / "deaf.c").write_text("""#include "slowlight_law.h"
        static void on_cnp(const struct law_event* e) { e->flow->rate = 1e9; }
        static const struct law law = {.cnp = on_cnp};""")
    output = lab.run(over_rdma(lab, INCAST, "swift", host={"rdma": {"transport": "./deaf.c"}}), status=2)
    assert "LAW_ROCE" in output.process.stderr


def test_ndp_refuses_switches_that_trim_its_header(lab):
    def play(size, status):
        switch = {"port_buffer": "40kB", "trim": {"size": size}}
        return lab.run(listing(lab, INCAST, "ndp", switch=switch), status=status)
    assert all(row["fct_ns"] for row in play("60B", 0).table("flows.csv"))
    assert "trim.size to at least 60B" in play("59B", 1).process.stderr
