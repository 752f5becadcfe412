"""Once a run has ended, the command exits at once or says what it is still doing."""
import contextlib
import os
import pty
import re
import subprocess
import time

import yaml

from harness import PATIENCE_S, SLOWLIGHT, experiment, fat_tree, program, wait_until


def test_an_interrupted_run_counts_down_the_flows_that_it_lists(lab):
    """A terminal's line is redrawn ten times as often, so fewer flows will do."""
    settings = experiment(program(0, "sleep", "1000"), topology=fat_tree(2, 2, 16), dilation=1, stop="1000s",
                          traffic={"sizes": "10kB", "load": 0.5, "duration": "100ms"})
    screen, terminal = pty.openpty()
    output = lab.start(settings, "--epoch", "100ms", preexec_fn=lambda: os.dup2(terminal, 2))
    os.close(terminal)
    wait_until(lambda: output.virtual_ns > 100e6)
    output.process.terminate()
    shown = b""
    with contextlib.suppress(OSError):  # A terminal ends with an error.
        while more := os.read(screen, 4096):
            shown += more
    os.close(screen)
    assert output.process.wait() == 1
    (output.path / "flows.csv").unlink()
    left = [int(count) for count in re.findall(rb"completing flows.csv: (\d+) flows are left", shown)]
    assert left and left == sorted(left, reverse=True) and left[0] < output.summary["flows"]["total"]


def test_a_child_that_the_shell_left_it_is_not_awaited(lab):
    """The tee ends only after the command, which gives its own orphans ten seconds."""
    (lab.inputs / "experiment.yaml").write_text(yaml.safe_dump(experiment(program(0, "true"))))
    script = 'exec "$0" run experiment/experiment.yaml -o out --threads 1 > >(tee log) 2>&1'
    subprocess.run(["bash", "-c", script, SLOWLIGHT], cwd=lab.path, check=True, timeout=PATIENCE_S)
    assert time.time() - (lab.path / "out" / "summary.json").stat().st_mtime < 10
