"""What a program's failure left stands until a `resume` has something to put in its place."""
import itertools
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, experiment, program, slowlight
from machines import status, while_alive
from rebuilding import ONE

FAILING = experiment(program(0, "sh", "-c", "echo 1 > notes; sleep 1; exit 3"))


def test_a_resume_that_is_stopped_leaves_the_reason(lab):
    output = lab.run({**FAILING, "dilation": 2}, "--epoch", "100ms", "--checkpoint-every", "1h", status=1)
    reason = output.summary["reason"]
    output.process = lab.spawn("resume", output.path, *ONE)
    while_alive(output, lambda: any(each["clock_ns"] for each in status(output).get("partitions", [])))
    output.process.terminate()
    assert output.process.wait(PATIENCE_S) == 1
    assert (output.summary["status"], output.summary["reason"]) == ("aborted", reason)
    slowlight("verify", output.path)


@pytest.mark.parametrize("call", ["rename", "rmdir"])
def test_a_kill_while_the_report_is_replaced_leaves_one_and_no_draft(lab, call):
    output = lab.run(FAILING, status=1)
    report = (output.path / "crash/report.txt").read_text()
    (output.path / "crash/mine").touch()
    for nth in itertools.count(1):
        done = subprocess.run(["strace", "-f", "-b", "execve", "-o", "/dev/null", "-e",
                               f"inject={call}:signal=KILL:when={nth}", SLOWLIGHT, "resume", output.path,
                               *map(str, ONE), "--state", lab.path / "state"], timeout=PATIENCE_S)
        assert (output.path / "crash/report.txt").read_text() == report
        assert (output.path / "crash/h0/notes").read_text() == "1\n"
        if done.returncode == 1:
            break
    assert nth > 3 and not list(output.path.rglob("*.tmp")) and (output.path / "crash/mine").exists()
