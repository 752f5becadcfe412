"""A sweep's figures have the runs, names and values of its tables."""
import json
import math
import re

import pytest
import yaml

from harness import experiment, fat_tree, program, slowlight
from report_data import data_of_report
from reports.test_paper_figures import drawn, table
from reports.test_report_figures import TRANSPORT

SENDERS = "traffic.incast.senders"
LOAD = {"sizes": "10kB", "load": 0.5, "duration": "30us"}


def swept(lab, name, *varied, programs=(TRANSPORT,), **settings):
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump(experiment(*programs, **{"topology": fat_tree(1, 1, 4), **settings})))
    slowlight("sweep", file, "-o", lab.path / name, "--local", 2, "--threads", 1,
              *(f"--vary={each}" for each in varied))
    return lab.path / name


def labels_in(data):
    return [group["label"] for group in data["groups"]]


def test_every_row_of_the_means_is_drawn_under_its_name_and_no_other(lab):
    for name, senders, seeds in ("mine", "1,2,3", "1"), ("falcon", "1,3", "1,2"):
        sweep = swept(lab, "sweep", f"{SENDERS}={senders}", f"seed={seeds}",
                      variants={name: {"stop": "120us"}, "base": {}},
                      traffic={"incast": {"senders": 1, "size": "100kB"}})
    means = table(sweep / "means.csv").query("size == 'all'")
    assert list(means[means.incast_mean_ns == math.inf].variant) == ["falcon"]
    assert (table(sweep / "sweep.csv").query("size == 'all'").incast_max_ns == math.inf).sum() == 2
    columns = [SENDERS, "incast_mean_ns", "seeds"]
    file, = drawn(lab, sweep).glob("against-traffic*/mean-incast-time*.csv")
    assert sorted(table(file)[["series", *columns]].values.tolist()) == sorted(
        means[["variant", *columns]].values.tolist())
    own = json.loads(re.search(r'<script id="data".*?>(.*?)<', (sweep / "report.html").read_text())[1])
    assert labels_in(own) == labels_in(data_of_report(lab, sweep))
    assert sorted(labels_in(data_of_report(lab, *sweep.glob("*senders=3*")))) == ["base", "falcon"]


def test_the_figures_over_time_have_every_group(lab):
    sweep = swept(lab, "sweep", "switch.latency=" + ",".join(f"{ns}ns" for ns in range(25)),
                  topology=fat_tree(1, 1, 2), traffic=LOAD, measure={"goodput": "all"})
    assert table(drawn(lab, sweep) / "total-goodput.csv").series.nunique() == 25


@pytest.mark.parametrize("key, values", [("switch.ecn", ["off", "{min: 50kB}", "{min: 200kB}"]),
                                         ("faults.0.loss", ["1%", "2%"])])
def test_a_varied_key_has_the_tables_values(lab, key, values):
    sweep = swept(lab, "sweep", f"{key}={','.join(values)}", traffic=LOAD,
                  faults=[{"switch": "tor0", "loss": "1%"}])
    assert labels_in(data_of_report(lab, sweep)) == [f"{key}={value}" for value in values]


def test_a_feature_with_options_is_on(lab):
    runs = [lab.run(experiment(TRANSPORT, topology=fat_tree(1, 1, 4), traffic=LOAD, switch={"trim": trim}))
            for trim in ("off", {})]
    labels = labels_in(data_of_report(lab, *(run.path for run in runs)))
    assert [label.split(",")[0] for label in labels] == ["switch.trim=off", "switch.trim=on"]


@pytest.mark.parametrize("edited, names", [
    ("setting", ["switch.port_buffer=100kB", "switch.port_buffer=200kB"]),
    ("program", ["./mine as in old", "./mine as in new"]),
    ("sizes", ["sizes.txt as in old", "sizes.txt as in new"]),
    ("nothing", [])])
def test_no_line_joins_two_versions(lab, edited, names):
    sweeps = []
    for name, loads, versions in ("old", "0.5,0.7", {}), ("new", "0.6,0.8", {edited: 2}):
        (lab.inputs / "mine").write_text(f"# {versions.get('program', 1)}\n")
        (lab.inputs / "sizes.txt").write_text(f"100 0\n{versions.get('sizes', 1)}0000 100\n")
        sweeps.append(swept(lab, name, f"traffic.load={loads}", traffic={**LOAD, "sizes": "sizes.txt"},
                            programs=[TRANSPORT, program(0, "sh", "mine")],
                            switch={"port_buffer": f"{versions.get('setting', 1)}00kB"}))
    lines = [label.split(", ")[1:] for label in labels_in(data_of_report(lab, *sweeps))]
    assert lines == [names[:1]] * 2 + [names[1:]] * 2


def test_with_a_cool_down_counts_are_compared_as_rates(lab):
    sweep = swept(lab, "sweep", "traffic.cool_down=0s,10us,10ms", switch={"ecn": {"min": "5kB"}},
                  programs=[program("all", "tcp", "{index}", "{flows}")],
                  host={"tcp": {"congestion": "dctcp"}},
                  traffic={"sizes": "100kB", "load": 0.6, "start": "1ms", "duration": "200us"})
    runs, against = table(sweep / "sweep.csv").query("size == 'all'"), drawn(lab, sweep)
    file, = against.glob("against-*/marks-*.csv")
    played_ms = [0.2, 0.21, runs.virtual_ns.iloc[2] / 1e6 - 1]
    assert runs.marks.all()
    assert list(table(file).marks_per_load_ms) == pytest.approx(list(runs.marks / played_ms))
    totals = [file.name for file in against.glob("against-*/columns/marks/*.svg")]
    assert totals and all("own-cool-down" in name for name in totals)


def test_with_a_cool_down_the_tables_have_rates(lab):
    sweep = swept(lab, "sweep", "traffic.cool_down=0s,1us", "seed=1,2", traffic={**LOAD, "start": "1ms"},
                  faults=[{"switch": "tor0", "loss": "5%"}])
    runs, means = (table(sweep / name).query("size == 'all'") for name in ("sweep.csv", "means.csv"))
    assert runs.packets_dropped.all()
    for column in "packets_dropped", "retransmissions":
        rates = list(runs[column] / [0.03, 0.03, 0.031, 0.031])
        assert list(runs[column + "_per_load_ms"]) == pytest.approx(rates)
        assert list(means[column + "_per_load_ms"]) == pytest.approx([sum(rates[:2]) / 2, sum(rates[2:]) / 2])
    slowlight("verify", sweep)


def test_a_rate_leaves_out_the_idle_time_before_the_first_flow(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n0,1,500000,50000000\n0,1,500000,50100000\n")
    scenarios = {"cooled": {**LOAD, "cool_down": "1us"}, "file": {"file": "f.csv"},
                 "warmed": {"file": "f.csv", "measure": {"from": "50050us"}}}
    sweep = swept(lab, "sweep", scenarios={name: {"traffic": each} for name, each in scenarios.items()},
                  faults=[{"switch": "tor0", "loss": "5%"}])
    runs = table(sweep / "sweep.csv").query("size == 'all' and scenario != 'cooled'")
    played_ms = runs.virtual_ns.clip(upper=50_200_000) / 1e6 - 50
    assert len(runs) == 2 and runs.packets_dropped.all()
    assert list(runs.packets_dropped_per_load_ms) == pytest.approx(list(runs.packets_dropped / played_ms))


def test_a_rate_leaves_out_the_idle_time_between_a_file_and_a_later_load(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n0,1,1000,100000\n")
    sweep = swept(lab, "sweep", "traffic.cool_down=1us", traffic={**LOAD, "file": "f.csv", "start": "50ms"},
                  faults=[{"switch": "tor0", "loss": "5%", "at": "50ms"}])
    run = table(sweep / "sweep.csv").query("size == 'all'").iloc[0]
    played_ns = table(next(sweep.rglob("flows.csv"))).fct_ns[0] + min(run.virtual_ns - 50_000_000, 31_000)
    assert run.packets_dropped > 0
    assert run.packets_dropped_per_load_ms == pytest.approx(run.packets_dropped * 1e6 / played_ns)
