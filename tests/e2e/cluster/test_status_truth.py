"""`status` when the summary is behind the ledger, or cannot be read."""
import json
import os
import shutil
import signal
import subprocess

from harness import PATIENCE_S, SLOWLIGHT, experiment, program, slowlight
from machines import await_progress
from rebuilding import Site


def test_a_summary_that_cannot_be_read_is_an_error(lab):
    output = lab.run(experiment(program(0, "sleep", "0.01")))
    answer = subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", output.path / "summary.json", "-e",
                             "inject=open,openat:error=EIO:when=1", SLOWLIGHT, "status", output.path],
                            capture_output=True, text=True, timeout=PATIENCE_S)
    assert answer.returncode != 0 and "summary.json: Input/output error" in answer.stderr, answer.stdout


def test_a_recovery_counts_though_the_epoch_after_it_has_no_length(lab):
    """The summary is as it stands before such an epoch shows: as far, and with a recovery less."""
    site = Site(lab)
    output = site.launch("a", 2)
    site.go_on("a")
    site.stop_after(2)
    (output.path / "summary.json").write_text(json.dumps({**output.summary, "recoveries": 0}))
    assert json.loads(slowlight("status", output.path, "--json").stdout)["recoveries"] == 1


def test_a_run_of_another_release_is_not_said_to_be_starting(lab):
    output = lab.start(experiment(program(0, "sleep", 3000), stop="3000s", dilation=1), "--epoch", "50ms")
    await_progress(output, 1)
    output.process.send_signal(signal.SIGSTOP)
    os.waitpid(output.process.pid, os.WUNTRACED)
    shutil.copy(output.path / "committed/000000.manifest", output.path / ".roster")  # sound, in another form
    assert "another release" in slowlight("status", output.path, status=2).stderr
