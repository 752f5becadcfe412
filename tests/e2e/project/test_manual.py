"""The manual's commands run, its settings and messages exist, and its links lead somewhere."""
import json
import re
import subprocess

import jsonschema
import pytest
import yaml

from harness import BUILD, GUESTS, ROOT, Output, slowlight
from machines import free_port
from manual import PAGES, blocks, broken_links, can_run, commands, run_page

SCHEMA = json.loads((ROOT / "docs/experiment.schema.json").read_text())

# What a page says that its commands leave behind: files, and a text in each.
OUTCOMES = {
    "README.md": {"out/hosts/h0/stdout": "3 received", "report.html": "Slowlight report",
                  "results/first-run-1/summary.json": "every flow finished",
                  "figures/99th-percentile-slowdown-background.svg": "<svg"},
    "clusters.md": {"out/summary.json": '"partitions": 2'},
    "commands.md": {"first-again/summary.json": "every flow finished"},
    "own-rdma-transport.md": {"aimd/summary.json": "every flow finished"},
    "own-switch.md": {"shortest/summary.json": "every flow finished"},
    "own-transport.md": {"completions.csv": "0,"},
    "reports.md": {"compare.html": "traffic.load=0.8",
                   "transports.sweep/report.html": "dctcp, traffic.load=0.7",
                   "hpcc.sweep/report.html": '"hpcc"', "degraded-link.sweep/report.html": '"adaptive"'},
    "sweeps.md": {"loads/sweep.csv": "variant=sprayed,traffic.load=0.2,seed=1",
                  "again/sweep.csv": "complete"},
    "tutorial.md": {
        "second/summary.json": "every flow finished",
        "figures/against-traffic-load/99th-percentile-slowdown-against-traffic-load-background.svg": "mine"},
}


def pages_where(condition):
    return pytest.mark.parametrize("page", list(filter(condition, PAGES)), ids=lambda page: page.name)


@pages_where(lambda page: page.name in OUTCOMES or any(map(can_run, commands(page))))
def test_the_commands_of_a_page_run(tmp_path, page):
    printed = run_page(page, tmp_path, free_port())
    assert "] 0 tests" not in printed, "a filter names no test"
    for file, text in OUTCOMES.get(page.name, {}).items():
        assert text in (tmp_path / file).read_text(), file
    for run in (Output(path.parent) for path in tmp_path.glob("*.sweep/*/summary.json")):
        flows, counts = run.table("flows.csv"), run.summary["flows"]
        if "cool_down" in (run.path / "experiment.yaml").read_text():  # it waits for the measured flows alone
            flows = [flow for flow in flows
                     if counts["measure_from_ns"] <= int(flow["start_ns"]) < counts["measure_to_ns"]]
        assert flows and all(flow["fct_ns"] or flow["bytes"] == "0" for flow in flows)  # 0: it has no end
        assert run.digest in (run.path.parent / "report.html").read_text()


def test_benchmarks_that_cannot_run_here_have_the_options_that_they_are_given():
    for command in (command for page in PAGES for command in commands(page)):
        if (found := re.search(r"(bench/\S+\.py)(.*)", command)) and not can_run(command):
            own, _, passed_on = found[2].partition(" -- ")
            own_help = subprocess.check_output([ROOT / found[1], "--help"], text=True)
            for given, offered in (own, own_help), (passed_on, slowlight("run", "--help").stdout):
                words = {word for word in given.split() if re.fullmatch(r"[a-z-]+", word)}
                assert words <= set(re.findall(r"[a-z-]+", offered)), command


@pages_where(lambda page: blocks(page, "yaml"))
def test_the_settings_of_a_page_fit_the_schema(page):
    for block in blocks(page, "yaml"):
        for settings in yaml.safe_load_all(block):
            if "apiVersion" not in settings:  # Kubernetes'
                jsonschema.validate(settings, {**SCHEMA, "required": []})


def test_the_list_of_settings_is_made_from_the_schema():
    made = subprocess.check_output([ROOT / "tools/settings_page.py"], text=True)
    assert (ROOT / "docs/settings.md").read_text() == made, "run tools/settings_page.py > docs/settings.md"


def test_the_defaults_in_the_schema_are_those_that_a_run_fills_in(tmp_path):
    (tmp_path / "bare.yaml").write_text("""
        topology: {fat_tree: {racks_per_pod: 2, hosts_per_rack: 2}}
        switch: {ecn: {}, shared_buffer: {}, pfc: {}, aggregation: {pfc: off, trim: {}}}
        host: {rdma: {}}
        programs: [{run: /bin/true}]
        traffic: {tree_all_reduce: {size: 1kB}, training_step: {forward: 1us, data: {size: 1kB}}}
        faults: [{link: tor0<>agg0.0, down: true}]
        measure: {goodput: 0}""")
    slowlight("run", tmp_path / "bare.yaml", "-o", tmp_path / "out")
    compared = []
    validator = jsonschema.validators.extend(
        jsonschema.Draft202012Validator, {"default": lambda _, *values: compared.append(values[:2])})
    validator(SCHEMA).validate(yaml.safe_load((tmp_path / "out/experiment.yaml").read_text()))
    assert len(compared) > 50
    for default, filled_in in compared:
        assert default == "auto" or yaml.safe_load(str(default)) == filled_in


def test_links_lead_somewhere():
    assert broken_links(ROOT) == []


def test_the_readme_leads_to_every_page():
    listed = re.findall(r"\]\(docs/([\w-]+\.md)", (ROOT / "README.md").read_text())
    assert set(listed) == {page.name for page in ROOT.glob("docs/*.md")}


def test_the_symptoms_are_messages_of_ours():
    cells = re.findall(r"^\| (.*?) \|", (ROOT / "docs/troubleshooting.md").read_text(), re.M)
    messages = [text for cell in cells for text in re.findall(r"`([^`]+)`", cell) if " " in text]
    programs = b"".join(path.read_bytes() for path in (BUILD / "slowlight", GUESTS / "tcp", GUESTS / "hpcc"))
    assert len(messages) > 20
    assert [text for text in messages if text.encode() not in programs] == []


def test_commands_work_in_a_folder_with_a_blank():
    for path in [*ROOT.glob("docs/*.md"), *ROOT.glob("examples/**/*.yaml")]:
        for line in path.read_text().splitlines():
            assert "$PWD" not in re.sub('"[^"]*"', "", line), f"{path}: {line}"
