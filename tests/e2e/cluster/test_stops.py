"""A signal ends a run without work that grows with what is to come, or with what has been."""
import os
import shutil
import signal

import pytest

from harness import PATIENCE_S, flow_experiment, slowlight, wait_until
from machines import children_of, events, while_alive

PLAIN = {"sizes": "websearch", "load": 0.1, "start": "100us", "duration": "200ms"}


@pytest.mark.parametrize("more", [
    {}, {"measure": {"from": "150ms"}}, {"measure": {"to": "200us"}}, {"cool_down": "100ms"},
    {"incast": {"senders": 8, "size": "10kB", "load": 0.01}},
    {"request_reply": {"request": "1kB", "reply": "100kB", "load": 0.01}}, {"all_to_all": {"size": "10MB"}}])
def test_flows_that_were_to_start_later_are_counted_but_not_listed(lab, more):
    output = lab.start(flow_experiment(traffic=PLAIN | more, dilation=3000), "--epoch", "100ms")
    while_alive(output, lambda: output.virtual_ns > 300_000)
    planned = output.summary["flows"]["total"]
    output.process.terminate()
    assert output.process.wait(PATIENCE_S) == 1
    slowlight("verify", output.path)

    flows, rows, end_ns = output.summary["flows"], output.table("flows.csv"), output.virtual_ns
    assert rows and max(int(row["start_ns"]) for row in rows) < end_ns
    assert flows["total"] == planned or "cool_down" in more and 0.6 < flows["total"] / planned < 0.7
    assert flows["never_due"] >= flows["total"] - len(rows) > 1000
    assert flows["offered_to_ns"] == max(flows["load_from_ns"], min(end_ns, flows["measure_to_ns"] or end_ns))
    assert not any("No flow starts" in warning for warning in output.summary["warnings"])


@pytest.mark.parametrize("is_complete", [False, True])
def test_a_resumed_run_stops_before_it_has_written_all_old_epochs_again(lab, is_complete):
    settings = flow_experiment(traffic=PLAIN | {"duration": "2ms", "sizes": "100kB"})
    expected = lab.run(settings)
    output = lab.start(settings | {"dilation": 2000}, "--epoch", "20ms")
    table = output.path / "epochs.csv"

    def rows():
        return table.read_text().count("\n") - 1 if table.exists() else 0

    if not is_complete:
        while_alive(output, lambda: rows() >= 30)
        output.process.terminate()
    output.process.wait(PATIENCE_S)
    epochs, first = rows(), output.summary
    table.unlink()
    shutil.rmtree(output.path / "hosts")

    slowly = ["strace", "-fqq", "-o", "/dev/null", "-P", table, "-e", "inject=pwrite64:delay_enter=1s"]
    tracer = lab.spawn("resume", output.path, "--threads", 1, prefix=slowly)
    wait_until(lambda: rows() > 0)
    os.kill(children_of(tracer.pid)[0], signal.SIGTERM)
    assert tracer.wait(PATIENCE_S) == 1
    assert rows() < epochs and output.summary["status"] == "aborted"
    assert "reach only" in output.summary["reason"] and "reach only" in events(output)
    slowlight("verify", output.path)

    slowlight("resume", output.path, "--threads", 2)
    slowlight("verify", output.path)
    assert output.digest == expected.digest and output.host_files() == expected.host_files()
    assert not is_complete or all(output.summary[key] == first[key] for key in ("wall_s", "cpu_s"))
