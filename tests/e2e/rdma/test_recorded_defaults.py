"""The record of a transport's defaults is no setting."""
import yaml

from harness import experiment, program, slowlight


def test_setting_one_is_refused_with_the_right_key(lab):
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump(experiment(program(0, "true"), host={"rdma": {"transport": "swift"}})))
    change = "--set", "rdma_defaults.target_delay=2us"
    refusal = slowlight("run", file, "-o", lab.path / "out", *change, status=2)
    assert "host.rdma.parameters" in refusal.stderr
