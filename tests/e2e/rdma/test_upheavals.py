"""Seeded work under loss and reordering, while pairs and memory change. SEEDS=FIRST-LAST plays others."""
import os
import random

import pytest

from harness import TEST_GUESTS, experiment, program

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-2").split("-"))


def network(seed):
    draw = random.Random(seed).choice
    links = [[0, "l"], [1, "r"], [["l", "r"], "x"],
             {"between": [["l", "r"], "y"], "latency": draw(["1us", "4us"]),
              "rate": draw(["10Gbps", "100Gbps"])}]
    switch = {"routing": ["ecmp", "spray"][seed % 2], "ecn": {"min": "20kB"}, "telemetry": True,
              **draw([{}, {"port_buffer": "60kB"}, {"port_buffer": "60kB", "trim": {}}])}
    return {"topology": {"graph": {"hosts": 2, "switches": list("lrxy"), "links": links}, "latency": "1us"},
            "faults": [{"link": "h0<>l", "loss": draw(["0.2%", "2%"])}], "switch": switch, "seed": seed}


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
@pytest.mark.parametrize("transport", ["dcqcn", "hpcc", "swift", "nscc"])
def test_all_that_is_confirmed_is_stored_and_every_request_ends_once(lab, transport, seed):
    rdma = {"transport": transport, "pcie_delay": ["20ns", "500ns", "3us"][seed % 3]}
    output = lab.run(experiment(program("all", TEST_GUESTS / "rdma_upheavals", "{index}", seed, 16),
                                host={"rdma": rdma}, stop="1000s", **network(seed)), "--threads", 1)
    assert output.text(0).startswith("right") and output.text(1).startswith("right")
