"""Runs of several sweeps are on one line only if nothing but the axis sets them apart."""
import pytest

from harness import fat_tree, program, slowlight
from report_data import data_of_report
from reports.test_paper_figures import drawn, table
from reports.test_report_figures import TRANSPORT
from reports.test_sweep_figures import LOAD, labels_in, swept

LAW = """#include "slowlight_law.h"
static void on_open(const struct law_event* e) { e->flow->window = %d; }
static const struct law law = {.open = on_open};
"""


def lines_of(lab, *sweeps):
    """For each group, all that is said of it but the first key."""
    groups = data_of_report(lab, *sweeps)["groups"]
    return [", ".join(parts[0]["in_step"] + [part["text"] for part in parts[1:]])
            for parts in (group["parts"] for group in groups)]


def fault(**more):
    return {"faults": [{"link": "h0<>tor0", "loss": "1%", **more}]}


def command(*words):
    return {"programs": [TRANSPORT, program(0, "true", *words)]}


@pytest.mark.parametrize("key, unit, old, new, name, values", [
    ("faults.0.loss", "%", fault(until="9us"), fault(), "faults.0.until", ["9us", "none"]),
    ("faults.0.at", "us", fault(), fault(loss="2%"), "faults.0.loss", ["1%", "2%"]),
    ("programs.1.run.2", "", command("-a", "0"), command("-b", "0"), "programs.1.run.1", ["-a", "-b"])])
def test_a_varied_piece_hides_no_other_piece(lab, key, unit, old, new, name, values):
    first, same, edited = (
        swept(lab, folder, f"{key}={start}{unit},{start + 1}{unit}", traffic=LOAD, **settings)
        for folder, start, settings in (("first", 1, old), ("same", 3, old), ("edited", 3, new)))
    assert lines_of(lab, first, same) == [""] * 4
    assert lines_of(lab, first, edited) == [f"{name}={value}" for value in values for _ in range(2)]


def test_a_default_that_follows_the_axis_hides_no_given_value(lab):
    def over(name, hosts, **given):
        topology = fat_tree(1, 2, 2)
        topology["fat_tree"].update(given)
        return swept(lab, name, f"topology.fat_tree.hosts_per_rack={hosts}", topology=topology, traffic=LOAD)
    first = over("first", "2,3")
    assert lines_of(lab, first, over("same", "3,4")) == [""] * 3
    for hosts in "4", "4,5":
        lines = lines_of(lab, first, over(hosts, hosts, rack_uplinks=1))
        assert all("rack_uplinks" in line for line in lines)


@pytest.mark.parametrize("file", ["./law.c", "./sizes.txt"])
def test_an_edited_file_is_named(lab, file):
    sweeps = []
    for name, loads, versions in ("old", "0.5,0.7", {}), ("new", "0.6,0.8", {file: 2}):
        (lab.inputs / "law.c").write_text(LAW % versions.get("./law.c", 64))
        (lab.inputs / "sizes.txt").write_text(f"100 0\n{versions.get('./sizes.txt', 1)}0000 100\n")
        sweeps.append(swept(lab, name, f"traffic.load={loads}", host={"rdma": {"transport": "./law.c"}},
                            programs=[program("all", "rdma", "{index}", "{flows}")],
                            traffic={**LOAD, "sizes": {"cdf": "./sizes.txt", "unit": "1B"}}))
    assert lines_of(lab, *sweeps) == [f"{file} as in {name}" for name in ("old", "old", "new", "new")]


def test_a_run_that_two_sweeps_share_is_one_sample(lab):
    data = data_of_report(lab, swept(lab, "one", "traffic.load=0.2,0.4", "seed=1,2", traffic=LOAD),
                          swept(lab, "two", "traffic.load=0.4,0.6", "seed=2,3", traffic=LOAD))
    assert labels_in(data) == [f"traffic.load={load}" for load in (0.2, 0.4, 0.6)]
    assert [(len(group["runs"]), group["means"][0]["seeds"]) for group in data["groups"]] == [
        (2, 2), (4, 3), (2, 2)]


@pytest.mark.parametrize("name, tail", [("flows.csv", "1,"), ("experiment.yaml", "{")])
def test_a_damaged_run_is_named_and_the_others_are_drawn(lab, name, tail):
    sweep, page = swept(lab, "sweep", "seed=1,2", traffic=LOAD), lab.path / "page.html"
    with open(sweep / "seed=1" / name, "a") as file:
        file.write(tail)
    assert "seed=1 is damaged" in slowlight("report", sweep, "-o", page, status=1).stderr
    assert '"status":"BROKEN"' in page.read_text() and "seed=2" in page.read_text()


def test_a_run_that_fails_its_audit_is_named_and_not_compared(lab):
    sweep = swept(lab, "sweep", "traffic.load=0.5,0.6,0.7", traffic=LOAD)
    flows = sweep / "traffic.load=0.6/flows.csv"
    flows.write_text("".join(flows.read_text().splitlines(True)[:5]))
    for folder in flows.parent, sweep:
        said = slowlight("report", folder, "-o", lab.path / "r.html", "--figures", lab.path / "f", status=1)
        assert "traffic.load=0.6 is damaged" in said.stderr
    file, = lab.path.glob("f/against-*/mean-slowdown-*.csv")
    assert list(table(file)["traffic.load"]) == [0.5, 0.7]


@pytest.mark.parametrize("script", ["cat tuning; true", "test -e tuning; true"])
def test_no_line_joins_runs_with_and_without_a_file(lab, script):
    settings = {"traffic": LOAD, "programs": [TRANSPORT, program(0, "sh", "-c", script)]}
    old = swept(lab, "old", "traffic.load=0.5,0.7", **settings)
    (lab.inputs / "tuning").write_text("1")
    new = swept(lab, "new", "traffic.load=0.6,0.8", **settings)
    assert lines_of(lab, old, new) == [f"./tuning found as in {name}" for name in ["old"] * 2 + ["new"] * 2]


def test_sweeps_of_the_same_loads_and_two_versions_of_a_file_make_two_lines(lab):
    settings = {"traffic": LOAD, "programs": [TRANSPORT, program(0, "cat", "tuning")]}
    sweeps = []
    for name in "old", "new":
        (lab.inputs / "tuning").write_text(name)
        sweeps.append(swept(lab, name, "traffic.load=0.5,0.7", **settings))
    assert sorted(lines_of(lab, *sweeps)) == ["./tuning as in new"] * 2 + ["./tuning as in old"] * 2


def test_beside_two_versions_of_a_file_the_runs_without_it_say_so(lab):
    settings = {"traffic": LOAD, "programs": [TRANSPORT, program(0, "sh", "-c", "cat tuning; true")]}
    sweeps = []
    for name, load in ("none", 0.4), ("old", 0.5), ("new", 0.6):
        sweeps.append(swept(lab, name, f"traffic.load={load}", **settings))
        (lab.inputs / "tuning").write_text(str(load))
    assert lines_of(lab, *sweeps) == ["./tuning not read", "./tuning as in old", "./tuning as in new"]


@pytest.mark.parametrize("seeds, is_shared", [("2,1", True), ("3,2", True), ("3,4", False)])
def test_figures_over_time_are_of_one_seed_or_say_so(lab, seeds, is_shared):
    figures = drawn(lab, *(swept(lab, buffer, f"seed={own}", traffic=LOAD, switch={"port_buffer": buffer},
                                 measure={"goodput": "all"})
                           for buffer, own in (("5MB", "1,2"), ("6MB", seeds))))
    first, second = (list(rows.iloc[:, -1])
                     for _, rows in table(figures / "total-goodput.csv").groupby("series"))
    assert (first == second) == is_shared
    assert ("unlike seeds" in (figures / "total-goodput.svg").read_text()) != is_shared
