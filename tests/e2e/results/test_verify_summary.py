"""`verify` trusts neither the summary nor the network that the run wrote down, and reads committed/."""
import json
import shutil

import pytest

from harness import Lab, experiment, flow_experiment, program, slowlight
from results.test_verify import doctored


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    settings = flow_experiment("300us", measure={"goodput": "all", "ports": "tor0", "from": "150us"},
                               switch={"latency": "100ns", "core": {"latency": "0.5us"}})
    settings["topology"]["rate"] = {"host": "100Gbps", "core": "400 Gb/s"}
    settings["traffic"]["sizes"] = "hadoop"
    return Lab(tmp_path_factory.mktemp("lab")).run(settings)


@pytest.fixture
def copy(run, tmp_path):
    return shutil.copytree(run.path, tmp_path / "copy")


def broken(folder):
    lines = slowlight("verify", folder, status=1).stdout.splitlines()
    return "\n".join(line for line in lines if "BROKEN" in line)


def numbers_in(value, path=()):
    if isinstance(value, (dict, list)):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from numbers_in(item, (*path, key))
    elif isinstance(value, (int, float)):
        yield path


def test_no_number_of_the_summary_can_be_changed_but_those_about_the_machines(run, copy):
    unknowable = {"format", "model", "wall_s", "setup_s", "cpu_s", "partitions", "skew_bound_ns",
                  "recoveries"}
    paths = [path for path in numbers_in(run.summary) if path[0] not in unknowable]
    assert len(paths) > 50
    slowlight("verify", copy)
    for *parents, key in paths:
        summary = holder = run.summary
        for parent in parents:
            holder = holder[parent]
        holder[key] = holder[key] + 1 if isinstance(holder[key], int) else holder[key] * 1.0001
        (copy / "summary.json").write_text(json.dumps(summary))
        assert broken(copy), (*parents, key)


@pytest.mark.parametrize("change", [list.pop, lambda rows: rows.append(rows[0])])
def test_a_row_of_slowdowns_too_few_or_too_many(run, copy, change):
    summary = run.summary
    change(summary["flows"]["slowdown"])
    (copy / "summary.json").write_text(json.dumps(summary))
    assert "row" in broken(copy)


@pytest.mark.parametrize("pattern", ["run", "000000.manifest", "000000-*.segments", "files/*"])
@pytest.mark.parametrize("damage", [lambda path: path.unlink(),
                                    lambda path: path.write_bytes(path.read_bytes()[:-1]),
                                    lambda path: path.write_bytes(path.read_bytes()[:-9] + b"123456789")])
def test_a_committed_file_that_is_missing_or_damaged(copy, pattern, damage):
    victim = max(copy.glob("committed/" + pattern), key=lambda path: path.stat().st_size)
    victim.chmod(0o600)
    damage(victim)
    assert str(victim.relative_to(copy)) in broken(copy)


def test_a_folder_without_its_committed_records(copy):
    shutil.rmtree(copy / "committed")
    assert "committed/ is missing" in broken(copy)


@pytest.mark.parametrize("given, changed, complaint", [
    ("latency: 2us", "latency: 2001ns", "experiment.yaml gives 100000000000 b/s and 2001000 ps"),
    ("400 Gb/s", "100Gbps", "ran at 400000000000 b/s"),
    ("0.5us", "0.1us", "delayed packets by 500000 ps"),
    ("pod_uplinks: 8", "pod_uplinks: 4", "which experiment.yaml lacks")])
def test_a_network_that_is_not_the_experiments(copy, given, changed, complaint):
    file = copy / "experiment.yaml"
    file.write_text(file.read_text().replace(given, changed))
    assert complaint in broken(copy)


def test_a_graph_is_held_to_the_experiment_too(lab):
    links = [["h0-h1, 4", "left"], {"between": [["h2", 3], "right"], "latency": "1.5 µs"},
             {"between": ["left", "right"], "rate": "4e1Gbit", "count": 2}, ["right", "left"]]
    graph = {"hosts": 5, "switches": ["left", "right"], "links": links}
    output = lab.run(experiment(program(0, "true"), topology={"graph": graph}))
    assert "16 links have the ends, rates and latencies" in slowlight("verify", output.path).stdout
    file = output.path / "experiment.yaml"
    file.write_text(file.read_text().replace("count: 2", "count: 1"))
    assert "ran at 40000000000 b/s" in broken(output.path)


def scale(name, factor, *others):
    def change(rows):
        row = max(rows, key=lambda row: float(row[name]))
        for cell in name, *others:
            row[cell] = float(row[cell]) * factor if "." in row[cell] else int(int(row[cell]) * factor)
    return change


@pytest.mark.parametrize("table, change, complaint", [
    ("goodput.csv", scale("bytes", 1.5, "gbps"), "more goodput than its link's rate allows"),
    ("goodput.csv", scale("gbps", 0.5), "gbps is not the bytes over"),
    ("ports.csv", scale("bytes", 1.5), "faster than its link's rate"),
    ("ports.csv", scale("utilization", 1.1), "more than all the time"),
    ("loads.csv", scale("goodput_bytes", 0.1), "goodput_bytes does not fit"),
    ("loads.csv", scale("received_bytes", 0.1, "goodput_bytes", "carried_bytes"),
     "goodput.csv and loads.csv disagree"),
    ("loads.csv", scale("offered_bytes", 2), "loads.csv and flows.csv disagree"),
    ("flows.csv", scale("bytes", 100), "faster than its hosts' links"),
    ("flows.csv", scale("slowdown", 0.5), "the slowdown is"),
    ("hosts.csv", scale("bytes_delivered", 0.5), "bytes_delivered")])
def test_a_table_that_cannot_be_true(run, tmp_path, table, change, complaint):
    assert complaint in doctored(run, tmp_path, table, change)
