"""A report leaves nothing out unsaid, invents no number, and keeps its texts apart."""
import csv
import json
import re
from itertools import combinations

import pytest
from selenium.webdriver.common.by import By

from harness import Output, experiment, fat_tree, flow_experiment, program, slowlight, wait_until
from projects import ONE, project
from report_data import data_of_report
from reports.test_report import report_in_browser
from reports.test_report_figures import TRANSPORT, figure, part_of, saved_numbers
from reports.test_report_page import TAIL, one_flow, stopped_run, zoom
from stored_folders import unpack

MARKS = "Where packets were marked or trimmed"
TEXTS = ".gtitle, .annotation-text, .legend .bg, [class$=title] text"


def caption(page, title):
    return figure(page, title).find_element(By.XPATH, "../figcaption").text


def overlaps(page, plot, selector):
    boxes = page.execute_script("return [...arguments[0].querySelectorAll(arguments[1])].map("
                                "node => [node.textContent, node.getBoundingClientRect()])", plot, selector)
    assert len(boxes) > 1
    return [(one, other) for (one, a), (other, b) in combinations(boxes, 2)
            if min(a["right"], b["right"]) > max(a["left"], b["left"])
            and min(a["bottom"], b["bottom"]) > max(a["top"], b["top"])]


def six_bottlenecks(lab, guest, **settings):
    rows = "".join(f"{host},{host % 6},endless,100000\n" for host in range(6, 18))
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return experiment(program("all", guest, "{index}", "{flows}"), topology=fat_tree(1, 1, 18), stop="1ms",
                      traffic={"file": "f.csv"}, **settings)


@pytest.mark.parametrize("guest, column, label, settings", [
    ("tcp", "marks", "marked",
     {"switch": {"ecn": {"min": "50kB"}}, "host": {"tcp": {"congestion": "dctcp"}}}),
    ("ndp", "trims", "trimmed", {"switch": {"port_buffer": "20kB", "trim": {"header_buffer": "20kB"}}})])
def test_a_ports_marks_are_the_whole_runs_however_little_is_measured(lab, guest, column, label, settings):
    settings = six_bottlenecks(lab, guest, **settings)
    right = {}
    for row in lab.run(settings, "--set", "measure.ports=all").table("ports.csv"):
        right[row["port"]] = right.get(row["port"], 0) + int(row[column])
    right = {port: count for port, count in right.items() if count}
    assert len(right) == 6
    part = lab.run(settings, "--set", "measure={busiest: 1, from: 300us, to: 505us}", "--epoch", "5ms")
    drawn = data_of_report(lab, part.path)["groups"][0]["runs"][0]["marks"]
    assert {port["name"]: port["counts"][label] for port in drawn} == right

    cut = lab.start(settings, "--set", "measure={busiest: 1, from: 900us}", "--set", "dilation=2000",
                    "--epoch", "50ms", "--checkpoint-every", "100ms")
    wait_until(lambda: cut.virtual_ns > 400_000)
    cut.process.terminate()
    cut.process.wait()
    slowlight("resume", cut.path, "--threads", 1)
    assert cut.table("marks.csv") == part.table("marks.csv")


def test_marks_without_totals_say_so(lab):
    with report_in_browser([unpack(lab, "model_5")("tcp")], lab.path) as page:
        assert "only in the intervals" in caption(page, MARKS)


def data_in(page):
    return json.loads(re.search(r'<script id="data".*?>(.*?)<', page.read_text())[1])


def test_a_sweeps_report_counts_its_failed_stopped_and_waiting_runs(lab):
    file = project(lab.path, "sleep $1", "{time}", vars={"time": 0}, dilation=1, stop="1000s")
    out = lab.path / "out"
    sweep = lab.spawn("sweep", file, "-o", out, *ONE, "--vary", "vars.time=0,wrong,900,901,902")
    wait_until(lambda: Output(out / "vars.time=900").virtual_ns)
    sweep.terminate()
    sweep.wait()
    for data in data_in(out / "report.html"), data_of_report(lab, out):
        statuses = [run["summary"]["status"] for group in data["groups"] for run in group["runs"]]
        assert statuses == ["complete", "aborted", "aborted"] and len(data["missing"]) == 2
    with report_in_browser([Output(out)], lab.path) as page:
        text = page.find_element(By.TAG_NAME, "details").text
        assert "1 of 5 complete" in text and text.count("not begun") == 2


def test_a_bar_is_open_where_one_seed_is_infinite(lab):
    rows = "".join(f"0,1,100,{100_000 + 1000 * flow}\n" for flow in range(99))
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n" + rows + "2,3,100,990000\n" * 2)
    settings = experiment(TRANSPORT, topology=fat_tree(1, 1, 4), traffic={"file": "f.csv"}, stop="996us",
                          faults=[{"link": "tor0>h3", "loss": "50%"}])
    by_finished = {}
    for seed in range(1, 40):
        run = lab.run(settings, f"--set=seed={seed}")
        by_finished[run.summary["flows"]["finished"]] = run
        if {99, 101} <= by_finished.keys():
            break
    with report_in_browser([by_finished[99], by_finished[101]], lab.path) as page:
        point, open_end = part_of(page, TAIL, "data")
        assert point["error_y"]["array"] == [0] and open_end["y"][0] == point["y"][0] < open_end["y"][1]
        assert open_end["marker"]["symbol"] == "triangle-up-open"
        assert list(saved_numbers(page, TAIL, lab.path).most) == [float("inf")]


def test_pauses_are_drawn_and_the_choice_of_ports_is_told(lab):
    run = lab.run(experiment(program("all", "tcp", "{index}", "{flows}"), topology=fat_tree(1, 2, 8),
                             switch={"shared_buffer": {"size": "3MB"}, "pfc": {"priorities": [0]}},
                             traffic={"incast": {"senders": 15, "size": "1MB", "receiver": 0}},
                             measure={"ports": "all", "interval": "10us"}))
    paused = {(row["port"], int(row["start_ns"])): int(row["paused_ns"]) / 10_000
              for row in run.table("ports.csv") if row["paused_ns"] != "0"}
    with report_in_browser([run], lab.path) as page:
        drawn = saved_numbers(page, "Pauses over time", lab.path).query("paused_share > 0")
        for title in "Utilization over time", "Queues over time":
            assert re.search(r"Of \d+ measured ports, 6 are drawn.* highest", caption(page, title))
    assert len(drawn) > 0
    assert {(row.series, row.start_ns): row.paused_share for row in drawn.itertuples()} == pytest.approx(
        {key: share for key, share in paused.items() if key[0] in set(drawn.series)})


def test_a_bar_that_is_half_in_view_is_saved(lab):
    title = "Job completion time"
    with report_in_browser([lab.run(one_flow(lab))], lab.path) as page:
        for span, rows in ([0.2, 1], 1), ([-1, -0.2], 1), ([0.5, 1], 0):
            zoom(page, title, {"xaxis.range": span})
            assert len(saved_numbers(page, title, lab.path)) == rows


def test_a_brief_fault_has_a_mark_that_shows(lab):
    fault = {"link": "h2<>tor0", "down": True, "at": "400us", "until": "400.1us"}
    run = lab.run(one_flow(lab, faults=[fault], measure={"goodput": 1}))
    with report_in_browser([run], lab.path) as page:
        band = figure(page, "Total goodput").find_element(By.CSS_SELECTOR, ".shapelayer path")
        assert float(band.value_of_css_property("stroke-width").removesuffix("px")) >= 1


def test_a_rule_shows_each_episode_and_the_ports_that_it_drew(lab):
    rule = {"links": "core", "share": "13%", "down": True, "at": "200us", "every": "200us", "for": "20us",
            "until": "700us"}
    run = lab.run({**one_flow(lab, faults=[rule], measure={"goodput": 1, "ports": "all"}),
                   "topology": fat_tree(2, 2, 4)})
    struck = {f"{row['from']}>{row['to']}" for row in run.table("links.csv.zst") if row["faults"] != "0"}
    queues = data_of_report(lab, run.path)["groups"][0]["runs"][0]["queues"]
    assert struck and struck <= {queue["name"] for queue in queues}
    with report_in_browser([run], lab.path) as page:
        assert len(figure(page, "Total goodput").find_elements(By.CSS_SELECTOR, ".shapelayer path")) == 3


def test_ticks_stay_apart_at_any_zoom(lab):
    title = "Completion time, background"
    with report_in_browser([lab.run(flow_experiment("300us"))], lab.path) as page:
        for tenths in range(1, 26, 2):
            zoom(page, title, {"xaxis.range": [3.03, 3.03 + tenths / 10]})
            assert overlaps(page, figure(page, title), ".xtick") == [], tenths


def test_titles_and_legends_stay_apart_in_any_window(lab):
    names = [f"a-variant-whose-name-is-far-too-long-for-a-panel-of-the-figure-number-{i}" for i in range(3)]
    settings = six_bottlenecks(lab, "tcp", measure={"goodput": "all", "tcp": "all", "interval": "100us"},
                               variants={name: {"seed": 1} for name in names})
    runs = [lab.run(settings, "--set", f"variant={name}") for name in names]
    with report_in_browser(runs, lab.path) as page:
        for width in 1300, 800, 500:
            page.set_window_size(width, 900)
            for plot in page.find_elements(By.CLASS_NAME, "js-plotly-plot"):
                wait_until(lambda: page.execute_script(
                    "return Math.abs(arguments[0]._fullLayout.width - arguments[0].clientWidth) < 2", plot))
                assert overlaps(page, plot, TEXTS) == []


def test_intervals_are_those_of_means_csv(lab):
    file = project(lab.path, "", **flow_experiment("300us", topology=fat_tree(1, 1, 4)))
    slowlight("sweep", file, "-o", lab.path / "out", *ONE, "--vary", "seed=1,2", "--set", "traffic.sizes=9kB")
    drawn = data_in(lab.path / "out/report.html")["classes"][0]["series"][0]["means"]["all"]["p99"]
    with open(lab.path / "out/means.csv") as table:
        row = next(row for row in csv.DictReader(table) if row["size"] == "all")
    assert drawn == {"value": float(row["slowdown_p99"]), "margin": float(row["slowdown_p99_ci95"])}


def test_a_group_beside_an_aborted_run_is_not_called_all_runs(lab):
    settings = flow_experiment("1ms", topology=fat_tree(1, 1, 4))
    stopped, whole = stopped_run(lab, settings), lab.run(settings)
    (stopped.path / "experiment.yaml").write_text((whole.path / "experiment.yaml").read_text())
    assert data_of_report(lab, stopped.path, whole.path)["groups"][0]["label"] == "complete runs"
