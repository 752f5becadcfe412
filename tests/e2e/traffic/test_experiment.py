"""The experiment file, from the command line: bad input, the examples, and the resolved file."""
import json

import jsonschema
import pytest
import yaml

from harness import ROOT, Output, flow_experiment, slowlight

GOOD = """\
stop: 10ms
topology:
  fat_tree:
    pods: 2
    racks_per_pod: 2
    hosts_per_rack: 2
    pod_uplinks: 4
  latency: 2us
programs:
  - hosts: all
    run: [/bin/echo, "{name} of {hosts} at {address}, {greeting}"]
    start: 1ms
vars: {greeting: hello}
variants: {french: {vars: {greeting: salut}}}
"""

SCHEMA = json.loads((ROOT / "docs" / "experiment.schema.json").read_text())
EXAMPLES = sorted((ROOT / "examples").rglob("*.yaml"))


@pytest.mark.parametrize("good,bad,line,remedy", [
    ("latency: 2us", "latncy: 2us", 8, "Did you mean latency?"),
    ("latency: 2us", "latency: 2", 8, "Write it like 2us"),
    ("pod_uplinks: 4", "pod_uplinks: 3", 7, "Make it a multiple of rack_uplinks"),
    ("/bin/echo", "./absent", 11, "Build it, or correct the path"),
    ("start: 1ms", "start: 11ms", 12, "Start earlier, or raise stop"),
])
def test_bad_input_exits_2_before_anything_starts(lab, good, bad, line, remedy):
    output = lab.run(GOOD.replace(good, bad), status=2)
    assert f"experiment.yaml:{line}:" in output.process.stderr
    assert remedy in output.process.stderr
    assert not output.path.exists()


def test_a_bad_set_is_named(lab):
    output = lab.run(GOOD, "--set", "stop=5", status=2)
    assert "--set stop=5: stop is 5, which has no unit" in output.process.stderr


def test_variant_and_set_reach_the_program(lab):
    output = lab.run(GOOD, "--set", "variant=french", "--set", "topology.fat_tree.hosts_per_rack=1")
    assert output.text(3) == "h3 of 4 at 198.18.0.4, salut\n"


def test_a_resolved_file_without_its_host_section_has_todays_defaults(lab):
    first = lab.run(GOOD)
    text = (first.path / "experiment.yaml").read_text()
    again = lab.run(text[:text.index("\nhost:")] + text[text.index("\nswitch:"):])
    resolved = yaml.safe_load((again.path / "experiment.yaml").read_text())
    assert resolved["host"] == yaml.safe_load(text)["host"]


def test_a_bare_variant_or_scenario_fits_the_schema():
    jsonschema.validate({**yaml.safe_load(GOOD), "variants": {"a": None}, "scenarios": {"b": None}}, SCHEMA)


def test_resolved_file_repeats_the_run_and_fits_the_schema(lab):
    first = lab.run(flow_experiment("200us"), "--set", "seed=7")
    resolved = first.path / "experiment.yaml"
    jsonschema.validate(yaml.safe_load(resolved.read_text()), SCHEMA)
    again = Output(lab.path / "again")
    slowlight("run", resolved, "-o", again.path, "--threads", 2)
    assert again.digest == first.digest


@pytest.mark.parametrize("example", EXAMPLES, ids=lambda path: path.stem)
def test_example_fits_the_schema(example):
    jsonschema.validate(yaml.safe_load(example.read_text()), SCHEMA)


@pytest.mark.parametrize("bad", ["latncy: 2us", "latency: 2"])
def test_schema_rejects_what_the_parser_does(bad):
    with pytest.raises(jsonschema.ValidationError):
        jsonschema.validate(yaml.safe_load(GOOD.replace("latency: 2us", bad)), SCHEMA)


@pytest.mark.parametrize("example,changes", [
    ("first", []),
    ("first", ["variant=minimal", "traffic.duration=1ms"]),
    ("first", ["variant=minimal", "traffic.duration=1ms", "traffic.completion=sender",
               "switch.routing=spray"]),
    ("dumbbell", []),
    ("two-datacenters", ["scenario=lossy"]),
    ("fattree-320", ["traffic.duration=50us"]),
    ("fattree-4096", ["traffic.duration=300us", "topology.fat_tree.pods=2",
                      "topology.fat_tree.racks_per_pod=3"]),
])
def test_example_finishes_every_flow(tmp_path, example, changes):
    output = Output(tmp_path / "out")
    sets = [word for change in changes for word in ("--set", change)]
    slowlight("run", ROOT / "examples" / f"{example}.yaml", "-o", output.path, "--threads", 2, *sets)
    assert output.summary["flows"]["finished"] == output.summary["flows"]["total"] > 10
