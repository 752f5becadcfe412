"""`report`, as a real browser shows it."""
import math
import os
import shutil
from contextlib import contextmanager
from xml.etree import ElementTree

import pandas
import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import Lab, flow_experiment, slowlight, wait_until
from report_data import data_of_report

HOSTILE = "<img src=x onerror=alert(1)><b>&amp;"


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Two seeds of each of two variants. The second is stopped before its flows finish."""
    lab = Lab(tmp_path_factory.mktemp("lab"))
    settings = flow_experiment(
        "500us", switch={"port_buffer": "60kB", "trim": {"header_buffer": "4.2kB"}}, measure={"busiest": 2},
        faults=[{"link": "tor0>agg0.0", "loss": "1%"}],
        variants={"whole": {"stop": "1s"}, "</script>" + HOSTILE: {"stop": "600us"}})
    settings["programs"][0]["run"][0] = "ndp"
    settings["traffic"].update(sizes="hadoop", incast={"senders": 24, "size": "64kB", "load": 0.1})
    return [lab.run(settings, "--set", f"variant={variant}", "--set", f"seed={seed}")
            for variant in settings["variants"] for seed in (1, 2)]


@pytest.fixture(scope="module")
def downloads(tmp_path_factory):
    return tmp_path_factory.mktemp("downloads")


@contextmanager
def report_in_browser(runs, downloads, status=0):
    slowlight("report", *(run.path for run in runs), "-o", downloads / "report.html", status=status)
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "window-size=1300,900"]:
        options.add_argument("--" + flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option("prefs", {
        "download.default_directory": str(downloads),
        "profile.default_content_setting_values.automatic_downloads": 1})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
        browser.get((downloads / "report.html").as_uri())

        def drawn():
            assert [line for line in browser.get_log("browser") if line["level"] == "SEVERE"] == []
            return browser.find_elements(By.CSS_SELECTOR, "main[data-drawn]")

        wait_until(drawn)
        yield browser


@pytest.fixture(scope="module")
def page(runs, downloads):
    with report_in_browser(runs, downloads) as browser:
        yield browser


def figures(page):
    return dict(page.execute_script("return [...document.querySelectorAll('.js-plotly-plot')]"
                                    ".map(plot => [plot.layout.title.text, plot.data])"))


def test_every_figure_is_drawn_without_fetching_anything(page):
    assert {"Median slowdown, background", "99th-percentile slowdown, incast", "Completion time, background",
            "Queues over time", "Where packets were dropped", "Where packets were marked or trimmed",
            "Dilation by epoch"} <= set(figures(page))
    assert page.execute_script("return performance.getEntriesByType('resource').length") == 0
    assert page.find_element(By.ID, "run-shown").text.count("holds") == 11


def test_seeds_are_pooled_and_their_spread_is_shown(page, runs):
    def median(flows):
        return sorted(flows.fct_ns / flows.ideal_ns)[math.ceil(len(flows) / 2) - 1]

    whole, _ = figures(page)["Median slowdown, background"]
    seeds = [pandas.read_csv(run.path / "flows.csv").query("`class` == 'background'") for run in runs[:2]]
    assert whole["name"] == f"whole ({sum(map(len, seeds)):,} flows, 2 seeds)"
    largest = [flows[flows.bytes > whole["x"][-2]] for flows in seeds]
    assert whole["y"][-1] == median(pandas.concat(largest))
    assert whole["y"][-1] + whole["error_y"]["array"][-1] == pytest.approx(max(map(median, largest)))


def test_unfinished_flows_are_shown(page):
    whole, stopped, *_open_ends = figures(page)["99th-percentile slowdown, background"]
    assert set(whole["marker"]["symbol"]) == {"circle"}
    assert stopped["marker"]["symbol"][-1] == "triangle-up"
    whole, stopped = figures(page)["Completion time, background"]
    assert stopped["y"][-1] < whole["y"][-1] == 100


def test_text_of_users_stays_text(page):
    assert HOSTILE in page.find_element(By.TAG_NAME, "table").text
    assert HOSTILE in page.find_elements(By.CSS_SELECTOR, ".legendtext")[1].get_attribute("textContent")
    assert page.find_elements(By.CSS_SELECTOR, "img, b") == []


def test_a_figure_is_saved_as_svg(page, downloads):
    page.find_element(By.TAG_NAME, "button").click()
    # The browser holds the name with an empty file until the download is whole.
    saved = wait_until(lambda: [file for file in downloads.glob("*.svg") if file.stat().st_size])[0]
    assert "Mean slowdown against variant, background" in ElementTree.parse(saved).getroot().itertext()


def test_each_run_has_its_own_audit(page, runs):
    Select(page.find_element(By.ID, "run")).select_by_index(3)
    section = page.find_element(By.ID, "run-shown")
    wait_until(lambda: "The digest matches" in section.text and runs[0].digest not in section.text)
    assert runs[3].digest in section.text


def test_a_narrow_figure_still_has_a_scale(lab):
    run = lab.run(flow_experiment(traffic={"incast": {"senders": 3, "size": "64kB"}}))
    with report_in_browser([run], lab.path) as page:
        median, tail, mean, times = page.find_elements(By.CSS_SELECTOR, ".js-plotly-plot")[:4]
        for plot, ticks in (median, ".ytick"), (tail, ".ytick"), (mean, ".ytick"), (times, ".xtick"):
            assert len(plot.find_elements(By.CSS_SELECTOR, ticks)) >= 2


def test_a_warning_or_a_broken_promise_of_any_run_is_shown_at_the_top(lab, runs):
    other = lab.run(flow_experiment("100us"), "--set", "traffic.measure.from=5ms")
    hosts = other.path / "hosts.csv"
    hosts.write_text(hosts.read_text().replace("\n0,", "\n0,1", 1))
    shutil.rmtree(other.path / "committed")
    with report_in_browser([runs[0], other], lab.path, status=1) as page:
        assert f"{other.path}: committed/ cannot be read" in page.find_element(By.TAG_NAME, "main").text
        rows = page.find_element(By.TAG_NAME, "table").text.splitlines()[1:]
        assert ["BROKEN" in row for row in rows] == [False, True]
        assert other.summary["warnings"][0] in page.find_element(By.TAG_NAME, "main").text


def test_different_definitions_of_completion_are_not_overlaid(lab, runs):
    other = lab.run(flow_experiment("100us"), "--set", "traffic.completion=sender")
    refusal = slowlight("report", runs[0].path, other.path, "-o", lab.path / "report.html", status=2).stderr
    assert "at the sender" in refusal
    assert not (lab.path / "report.html").exists()


def test_queues_keep_their_detail_when_the_traffic_starts_late(lab):
    run = lab.run(flow_experiment("200us", measure={"ports": "tor0"}), "--set", "traffic.start=2s")
    queue = data_of_report(lab, run.path)["groups"][0]["runs"][0]["queues"][0]
    drawn = {queue["first_ns"] + step * queue["step_ns"]: peak
             for step, peak in enumerate(queue["bytes"]) if peak is not None}
    assert drawn == {int(row["start_ns"]): int(row["queue_max_bytes"])
                     for row in run.table("ports.csv") if row["port"] == queue["name"]}
    assert len(drawn) > 1


def test_a_folder_that_is_named_again_counts_once(lab, runs):
    groups = data_of_report(lab, runs[0].path, runs[1].path, runs[0].path, f"{runs[0].path}/.")["groups"]
    assert [len(group["runs"]) for group in groups] == [2]


def test_pandas_reads_every_table_as_it_is(runs):
    stopped = runs[2]
    tables = {path.name: pandas.read_csv(path) for path in stopped.path.glob("*.csv*")}
    assert len(tables["drops.csv.zst"]) == stopped.summary["packets"]["dropped"]
    assert tables["flows.csv"].fct_ns.count() == stopped.summary["flows"]["finished"]
    assert tables["trace.csv.zst"].time_ps.is_monotonic_increasing
    assert tables["hosts.csv"].sent.sum() == stopped.summary["packets"]["sent"]
