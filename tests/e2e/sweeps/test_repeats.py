"""A sweep that is run again, or given again, keeps what it had."""
import json
import random

import pytest

from harness import fat_tree, program, slowlight
from projects import ONE, attempt, project, rows


def test_a_repeated_sweep_holds_its_inputs_once(lab):
    file = project(lab.path, "cksum data", files={"exp/data": "x" * 77_777})
    slowlight("sweep", file, "--vary", "seed=1, 2", "-o", lab.path / "out", *ONE)
    slowlight("sweep", "out", "-o", "again", *ONE, cwd=lab.path)
    assert set(rows(lab.path / "again")) == {"seed=1", "seed=2"}
    statuses = [path.stat() for path in (lab.path / "again").glob("*/committed/*/*")]
    first, second = [status.st_ino for status in statuses if status.st_size == 77_777]
    assert first == second


def test_a_varied_key_is_kept_however_it_is_spelt(lab):
    file = project(lab.path, "")
    slowlight("sweep", file, "--vary", "programs[0].start =1us", "-o", lab.path / "out", *ONE)
    for key in "programs.0.start", " programs[0]", "programs":
        refused = slowlight("sweep", "out", "-o", "again", "--set", f"{key}=null", cwd=lab.path, status=2)
        assert "the sweep varied that" in refused.stderr


def test_a_figure_that_has_become_unknown_differs(lab):
    slowlight("sweep", project(lab.path, ""), "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    [row] = rows(lab.path / "out").values()
    assert row["carried_load"] == ""
    row["carried_load"] = "0.5"
    (lab.path / "out/sweep.csv").write_text(f"{','.join(row)}\n{','.join(row.values())}\n")
    again = slowlight("sweep", "out", "-o", "again", *ONE, cwd=lab.path, status=1)
    assert "was 0.5, and is now unknown" in again.stdout


CHANGES = ["host.cpu=counted", "host.cpu=free", "host.call_cost=10ns", "host.nics=2", "switch.ecn={}",
           "switch.ecn.min=30kB", "switch.shared_buffer={}", "switch.port_buffer=2MB",
           "topology.rate=400Gbps", "topology.fat_tree.hosts_per_rack=3", "traffic.incast.senders=2",
           "measure.busiest=2"]


@pytest.mark.parametrize("seed", range(3))
def test_a_pack_takes_any_change_as_the_stored_file_and_its_original_do(lab, seed):
    def settings_of(output, file, changes):
        done = attempt("run", file, "-o", lab.path / output, *ONE, *changes)
        assert done.returncode in (0, 2), done.stderr
        return done.returncode or json.loads((lab.path / output / "identity.json").read_text())["settings"]

    first, *later = (f"--set={change}" for change in random.Random(seed).sample(CHANGES, 4))
    file = project(lab.path, "", traffic={"incast": {"senders": 3, "size": "1kB"}},
                   topology=fat_tree(1, 2, 2),
                   programs=[program("all", "transport", "{index}", "{flows}")])
    slowlight("sweep", file, first, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    due = settings_of("original", file, [first, *later])
    for name in "out", "pack/runs":
        assert settings_of(f"from-{name[:3]}", lab.path / name / "seed=1/experiment.yaml", later) == due
