"""What a program's failure left stands until a `resume` has something to put in its place."""
import itertools
import json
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


def test_no_control_character_of_a_users_reaches_the_terminal(lab):
    codes, spelt = "\x1b[2J\x9b", r"\x1b[2J\u009b"
    (lab.inputs / "words").write_text(codes + "é\n", encoding="utf-8")
    settings = experiment(program(0, "sh", "-c", "cat words >&2; exit 3"), variants={"a" + codes: {}})
    file, folder = lab.inputs / "codes.yaml", lab.path / codes
    file.write_text(json.dumps(settings, default=str))
    for words, code, shown in ((["run", file, "--set", f"variant={json.dumps('a' + codes)}", "-o", folder], 1,
                                f"  {spelt}é\n"),
                               (["sweep", file, "-o", lab.path / "sweep"], 1, "[1/1]"),
                               (["status", folder / "none"], 2, spelt)):
        done = slowlight(*words, status=code)
        assert shown in done.stderr and not set("\x1b\x9b") & set(done.stdout + done.stderr)
