"""A sweep keeps its tables until it has better ones, and says what is amiss with its runs."""
import csv
import os
import signal
import subprocess

import yaml

from harness import PATIENCE_S, SLOWLIGHT, experiment, program, slowlight, wait_until
from rebuilding import contents, flip

TABLES = "sweep.csv", "means.csv", "report.html"
FLOWS = {"topology": {"fat_tree": {"racks_per_pod": 1, "hosts_per_rack": 2}},
         "programs": [{"run": ["transport", "{index}", "{flows}"]}],
         "traffic": {"permutation": {"size": "10kB"}}}


def command(lab, settings=FLOWS, seeds="1,2"):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(settings))
    return ("sweep", lab.inputs / "e.yaml", "-o", lab.path / "out", "--vary", f"seed={seeds}", "--local", "1",
            "--threads", "1")


def tables(lab):
    return [(lab.path / "out" / name).read_bytes() for name in TABLES]


def kill_at(path, calls, *arguments):
    done = subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", path, "-e", f"inject={calls}:signal=KILL",
                           SLOWLIGHT, *arguments], timeout=PATIENCE_S)
    assert done.returncode == -signal.SIGKILL


def test_a_complete_one_keeps_its_means_while_its_runs_are_read_again(lab):
    slowlight(*command(lab))
    before = tables(lab)
    kill_at(lab.path / "out/seed=2/flows.csv", "openat", *command(lab))
    assert tables(lab) == before


def test_one_that_was_killed_before_its_first_run_is_not_complete(lab):
    kill_at(lab.path / "out/.pinned", "/^mkdir", *command(lab))
    assert slowlight("status", lab.path / "out").stdout.startswith("aborted")


def test_a_damaged_input_is_named_and_then_mended(lab):
    (lab.inputs / "data").write_text("x" * 12345)
    line = command(lab, experiment(program(0, "wc", "data")))
    slowlight(*line)
    copies = lab.path.glob("out/seed=1/committed/files/*")
    stored = next(path for path in copies if path.stat().st_size == 12345)
    stored.chmod(0o600)
    flip(stored)
    slowlight(*line, status=1)
    assert (lab.path / "out/sweep.csv").read_text().count(",damaged,") == 2
    slowlight(*line)
    slowlight("verify", lab.path / "out")


def test_a_run_whose_record_is_beyond_repair_keeps_its_figures(lab):
    slowlight(*command(lab))
    before = tables(lab)[:2]
    flip(lab.path / "out/seed=1/committed/run")
    assert "cannot be mended" in slowlight(*command(lab)).stderr and tables(lab)[:2] == before


def test_a_missing_scratch_folder_makes_no_run_damaged(lab):
    slowlight(*command(lab), env={**os.environ, "TMPDIR": str(lab.path / "missing")})
    assert all(tables(lab))
    slowlight("verify", lab.path / "out")


def test_verify_names_a_table_that_a_resume_has_left_behind(lab):
    slowlight(*command(lab))
    table = lab.path / "out/sweep.csv"
    table.write_text(table.read_text().replace("seed=2,2,complete", "seed=2,2,aborted"))
    assert "sweep.csv is not" in slowlight("verify", lab.path / "out", status=1).stdout


def test_one_whose_folder_was_replaced_writes_nothing_there(lab):
    endless = experiment(program(0, "sleep", 3000), stop="3000s", dilation=1)
    old = lab.spawn(*command(lab, endless, "3..5"), "--state", lab.path / "state")
    wait_until(lambda: list(lab.path.glob("out/*/committed/000000.manifest")))
    old.send_signal(signal.SIGSTOP)
    (lab.path / "out").rename(lab.path / "first")
    slowlight(*command(lab))
    before = contents(lab.path / "out")
    old.send_signal(signal.SIGCONT)
    assert old.wait(PATIENCE_S) != 0
    # The run that was under way may have been stopped amid an epoch's rows.
    after = {name: text for name, text in contents(lab.path / "out").items() if name.parts[0] != "seed=3"}
    assert after == before and not list(lab.path.glob("out/seed=[45]"))


def test_one_that_runs_again_names_a_figure_that_has_changed_under_the_same_digest(lab):
    slowlight(*command(lab))
    table = lab.path / "out/sweep.csv"
    with open(table) as file:
        rows = list(csv.DictReader(file))
    rows[-1]["slowdown_p50"] = "0.5"
    with open(table, "w") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    again = slowlight("sweep", table.parent, "-o", lab.path / "again", "--local", 1, "--threads", 1, status=1)
    assert "seed=2 differs: its slowdown_p50" in again.stdout and "seed=1 differs" not in again.stdout


def test_a_run_without_its_drop_log_leaves_the_report_of_the_others(lab):
    slowlight(*command(lab, seeds="1..3"))
    (lab.path / "out/seed=2/drops.csv.zst").unlink()
    subprocess.run([SLOWLIGHT, "report", lab.path / "out", "-o", lab.path / "page.html"], timeout=PATIENCE_S)
    assert (lab.path / "page.html").exists()
