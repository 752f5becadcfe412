"""The table of flows costs about as little on a large graph as on a fat tree."""
from harness import GUESTS, experiment, program, wait_until


def test_a_run_with_many_flows_on_a_large_graph_ends_at_sigterm(lab):
    """A survey of each pair of racks would take longer than anyone's patience."""
    side = range(32)
    tors, aggs, cores = ([[f"{tier}{i}_{k}" for k in side] for i in side] for tier in "tac")
    links = [[host, tor] for host, tor in enumerate(sum(tors, []))]
    links += [[tors[i], aggs[i]] for i in side] + [[[pod[i] for pod in aggs], cores[i]] for i in side]
    graph = {"hosts": 1024, "switches": sum(tors + aggs + cores, []), "links": links}
    output = lab.start(experiment(program(0, GUESTS / "transport", "{index}", "/slowlight/flows.csv"),
                                  program(1, "sleep", "100"), topology={"graph": graph},
                                  switch={"routing": "spray"}, host={"per_process": 64}, dilation=10_000,
                                  traffic={"sizes": "websearch", "load": 0.5, "duration": "400ms"}))
    wait_until(lambda: output.virtual_ns > 0 or output.process.poll() is not None)
    output.process.terminate()
    wait_until(lambda: output.process.poll() is not None)
    assert output.summary["status"] == "aborted"
    assert output.summary["flows"]["never_due"] > 1_000_000
