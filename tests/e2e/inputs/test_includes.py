"""Included files are part of a run, as if their text stood in the experiment's own."""
import pandas
import yaml

from harness import Output, fat_tree, flow_experiment, slowlight

WHOLE = flow_experiment(topology=fat_tree(), traffic={"permutation": {"size": "50kB"}})


def test_an_included_file_reaches_workers_the_identity_and_the_folder(lab):
    part = lab.inputs / "part.yaml"
    part.write_text(yaml.safe_dump(WHOLE))
    part.chmod(0o600)
    whole, parts = lab.run(WHOLE), lab.run("include: part.yaml", "--local", 3)
    assert (parts.digest, parts.summary["identity"]) == (whole.digest, whole.summary["identity"])
    assert parts.path.stat().st_mode & 0o77 == 0
    part.write_text(yaml.safe_dump({**WHOLE, "switch": {"latency": "1ns"}}))
    assert lab.run("include: part.yaml").summary["identity"] != whole.summary["identity"]
    part.unlink()
    again = Output(lab.path / "again")
    slowlight("run", parts.path / "experiment.yaml", "-o", again.path, "--set", "seed=1", "--threads", 1)
    assert again.digest == whole.digest


def test_a_sweep_finds_included_variants_and_scenarios(lab):
    (lab.inputs / "part.yaml").write_text(yaml.safe_dump(
        {**WHOLE, "variants": {"a": {"switch": {"latency": "5ns"}}},
         "scenarios": {"x": {"vary": {"seed": [1, 2]}}}}))
    (lab.inputs / "part.yaml").chmod(0o600)
    (lab.inputs / "e.yaml").write_text("include: part.yaml\nvariants: {b: {}}")
    slowlight("sweep", lab.inputs / "e.yaml", "-o", lab.path / "s", "--local", 2, "--threads", 1)
    assert (lab.path / "s").stat().st_mode & 0o77 == 0
    runs = pandas.read_csv(lab.path / "s/sweep.csv").drop_duplicates("digest")
    assert sorted(zip(runs.variant, runs.seed)) == [("a", 1), ("a", 2), ("b", 1), ("b", 2)]
