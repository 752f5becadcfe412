"""The page says what is missing from a figure, and stays true under a zoom."""
import json
import shutil
from xml.etree import ElementTree

import pytest
import yaml
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from harness import Output, experiment, fat_tree, program, slowlight, wait_until
from report_data import data_of_report
from reports.test_paper_figures import SVG, drawn, sweep_of, table
from reports.test_report import report_in_browser
from reports.test_report_figures import TRANSPORT, figure, part_of, saved_numbers
from reports.test_report_page import TAIL, choose, one_flow, texts, zoom
from reports.test_run_figures import TCP, figures_of
from reports.test_sweep_figures import LOAD, swept


def test_a_zoomed_timeline_has_its_hosts_and_saves_the_bars_that_cross_it(lab):
    run = lab.run(experiment(TRANSPORT, topology=fat_tree(1, 1, 32),
                             traffic={"permutation": {"size": "200kB"}, "start": "100us"}))
    title = "Timeline of " + run.summary["jobs"][0]["class"]
    with report_in_browser([run], lab.path) as page:
        zoom(page, title, {"xaxis.range": [0.105, 0.11], "yaxis.range": [4.5, 7.5]})
        assert texts(page, title, ".ytick text") == ["5", "6", "7"]
        assert list(saved_numbers(page, title, lab.path).query("series == 'sending'").host) == [
            5, 5, 6, 6, 7, 7]


def test_a_lasting_failure_and_idle_ports_are_drawn_truly(lab):
    faults = [{"link": "h0<>tor0", "down": True, "at": "300us"}]
    run = lab.run(one_flow(lab, faults=faults, stop="3ms", measure={"ports": "tor0>h1", "interval": "10us"}))
    idle = lab.run(one_flow(lab, measure={"ports": "tor0>h3"}))
    with report_in_browser([run], lab.path) as page:
        title = "Utilization over time"
        assert saved_numbers(page, title, lab.path).start_ns.max() == 2_990_000
        zoom(page, title, {"yaxis.range": [0.974, 1.001]})
        ticks = texts(page, title, ".ytick text")
        assert "97.5%" in ticks and len(set(ticks)) == len(ticks)
    with report_in_browser([idle], lab.path) as page:
        assert texts(page, "Queues over time", ".ytick text") == ["0", "1"]


def test_a_rule_that_strikes_nothing_has_no_band(lab):
    rule = {"links": "all", "share": "0%", "down": True, "at": "200us", "until": "300us"}
    with report_in_browser([lab.run(one_flow(lab, faults=[rule], measure={"goodput": 1}))], lab.path) as page:
        assert figure(page, "Total goodput").find_elements(By.CSS_SELECTOR, ".shapelayer path") == []


def test_a_line_shows_where_seeds_and_runs_are_missing(lab):
    sweep = swept(lab, "sweep", "switch.latency=1us,2us,3us", "seed=1,2", traffic=LOAD)
    shutil.rmtree(next(sweep.glob("*=3us*seed=2")))
    for file in sweep.glob("*=2us*/summary.json"):
        file.write_text(json.dumps({**json.loads(file.read_text()), "status": "aborted"}))
    title = "Mean slowdown against switch.latency, background"
    with report_in_browser([Output(sweep)], lab.path) as page:
        line = part_of(page, title, "data[0]")
        assert line["x"] == [1e6, None, 3e6] and line["marker"]["symbol"][::2] == ["circle", "circle-open"]
        assert texts(page, title, ".legendtext") == ["all runs", "fewer than 2 seeds"]
        assert list(saved_numbers(page, title, lab.path).seeds) == [2, 1]
        zoom(page, title, {"xaxis.range": [1.15e6, 1.65e6]})
        assert texts(page, title, ".xtick text") == [f"1.{tenths}us" for tenths in range(2, 7)]


def test_a_variant_has_one_colour_beside_an_unfinished_run(lab):
    settings = one_flow(lab, measure={"goodput": 1},
                        variants={name: {"stop": f"{i + 1}s"} for i, name in enumerate("abc")})
    runs = [lab.run(settings, "--set", f"variant={name}") for name in "abc"]
    (runs[0].path / "summary.json").write_text(json.dumps({**runs[0].summary, "status": "running"}))
    with report_in_browser(runs, lab.path) as page:
        above, below = ({trace["name"]: trace["line"]["color"] for trace in part_of(page, title, "data")}
                        for title in ("Job completion time against variant, background", "Total goodput"))
    assert above == {name: below[name] for name in "bc"}
    assert set(below) == {"a, partial", "b", "c"}


def test_a_killed_run_beside_its_complete_twin_is_named_in_plain_words(lab):
    runs = [lab.run(one_flow(lab), "--set", f"seed={seed}") for seed in (1, 2)]
    (runs[0].path / "summary.json").write_text(json.dumps({**runs[0].summary, "status": "running"}))
    groups = data_of_report(lab, *(run.path for run in runs))["groups"]
    assert {group["label"] for group in groups} == {"partial", "complete runs"}


def test_a_narrow_zoom_on_a_logarithmic_axis_is_undone_without_its_fine_ticks(lab):
    sizes = [100, 12_000, 25_000, 3_000_000]
    (lab.inputs / "list.csv").write_text("src,dst,bytes,start_ns\n" + "".join(
        f"0,1,{size},{i * 1000}\n" for i, size in enumerate(sizes * 5)))
    run = lab.run(experiment(TRANSPORT, topology=fat_tree(1, 1, 2), traffic={"file": "list.csv"}))
    with report_in_browser([run], lab.path) as page:
        plot, title = page.execute_script(
            "const plot = [...document.querySelectorAll('.js-plotly-plot')]"
            ".find(plot => plot.layout.xaxis.title.text === 'Completion time, µs');"
            "return [plot, plot.layout.title.text.replaceAll('<br>', '')]")
        whole = texts(page, title, ".xtick text")
        zoom(page, title, {"xaxis.range": [1, 1.3]})
        wait_until(lambda: texts(page, title, ".xtick text") == ["10", "12.5", "15", "17.5"])
        page.execute_script("window.most = 0; arguments[0].on('plotly_afterplot', () => window.most = "
                            "Math.max(window.most, arguments[0].querySelectorAll('g.xtick').length));"
                            "arguments[0].scrollIntoView()", plot)
        ActionChains(page).double_click(plot.find_element(By.CSS_SELECTOR, ".nsewdrag")).perform()
        wait_until(lambda: texts(page, title, ".xtick text") == whole)
        assert page.execute_script("return window.most") <= max(4, len(whole))


def test_another_setting_keeps_the_chosen_figure(lab):
    sweep = swept(lab, "sweep", "switch.latency=1us,2us", "host.tx_delay=1us,2us", traffic=LOAD)
    with report_in_browser([Output(sweep)], lab.path) as page:
        choose(page, "column", "slowdown_p50")
        for setting in ("host.tx_delay", "switch.latency", "host.tx_delay"):
            choose(page, "against", setting)
            assert page.find_element(By.ID, "column").get_attribute("value") == "slowdown_p50"
            assert len(page.find_elements(By.CSS_SELECTOR, "#column-shown figure")) == 1


def test_a_folder_of_figures_holds_one_report_and_the_users_files(lab):
    def files(folder):
        return {path.relative_to(folder): path.is_file() and path.read_bytes() for path in folder.rglob("*")
                if not path.name.startswith(".")}

    first = swept(lab, "sweep", "switch.latency=1us,2us", traffic=LOAD)
    second = lab.run(one_flow(lab)).path
    new = files(drawn(lab, second).rename(lab.path / "new"))
    used = drawn(lab, first)
    edited = next(used.glob("against-*/*.svg"))
    own = {edited: b"<svg/>", used / "mine.svg": b"mine"}
    for path, content in own.items():
        path.write_bytes(content)
    report = ["report", second, "-o", lab.path / "report.html", "--figures", used]
    assert str(edited) in slowlight(*report).stderr
    assert files(used) == {**new, edited.parent.relative_to(used): False,
                           **{path.relative_to(used): content for path, content in own.items()}}
    (used / ".slowlight-figures.list").unlink()
    assert "earlier release" in slowlight(*report, status=2).stderr


def test_a_variant_whose_counter_is_unknown_is_in_the_legend(lab):
    silent = program(0, "bash", "-c", "echo > /dev/udp/198.18.0.2/9")
    sweep = swept(lab, "sweep", traffic=LOAD, faults=[{"switch": "tor0", "loss": "10%"}],
                  variants={"known": {"seed": 1}, "silent": {"programs": [TRANSPORT, silent]}})
    assert "silent: no value" in (drawn(lab, sweep) / "against-variant/retransmissions-against-variant.svg"
                                  ).read_text()


def test_a_scenario_that_has_reached_one_variant_names_it(lab):
    sweep = swept(lab, "sweep", traffic=LOAD, variants={"a": {"stop": "1s"}, "b": {"stop": "2s"}},
                  scenarios={"light": {"traffic": {"load": 0.1}}, "heavy": {"traffic": {"load": 0.6}}})
    shutil.rmtree(sweep / table(sweep / "sweep.csv").query("variant == 'b'").run.iloc[-1])
    assert [[group["label"] for group in scenario["groups"]]
            for scenario in data_of_report(lab, sweep)["scenarios"]] == [["a", "b"], ["a"]]


@pytest.mark.parametrize("nics,name", [(1, "h{}"), (2, "h{} NIC 0")])
def test_the_paused_nics_are_named(lab, nics, name):
    run = figures_of(lab, TCP, topology=fat_tree(1, 1, 4), host={"nics": nics},
                     switch={"shared_buffer": {"size": f"{700 * nics}kB"}, "pfc": {"priorities": [0]}},
                     traffic={"incast": {"senders": 3, "size": "1MB", "receiver": 0}})
    assert sorted(host["name"] for host in run["paused_hosts"]) == [name.format(i) for i in (1, 2, 3)]
    assert sum(host["counts"]["paused"] for host in run["paused_hosts"]) == pytest.approx(
        run["summary"]["counters"]["paused_ns"])


def test_a_line_breaks_at_a_value_whose_runs_left_nothing(lab):
    sweep = swept(lab, "sweep", "switch.latency=1us,2us,3us", traffic=LOAD,
                  variants={"a": {"stop": "1s"}, "b": {"stop": "2s"}})
    runs = table(sweep / "sweep.csv")
    shutil.rmtree(sweep / runs[(runs.variant == "a") & (runs["switch.latency"] == "2us")].run.iloc[0])
    with report_in_browser([Output(sweep)], lab.path) as page:
        lines = part_of(page, "Mean slowdown against switch.latency, background", "data")
    assert {line["name"]: line["x"] for line in lines} == {"a": [1e6, None, 3e6], "b": [1e6, 2e6, 3e6]}


def test_a_tiny_series_has_true_ticks_in_its_file(lab):
    rows = "for i in 1 2 3 4; do echo 100000${i}000000,ber,${i}e-12 >> series.csv; done; sleep 0.01"
    (lab.inputs / "log").write_text(rows)
    file, = drawn(lab, lab.run(experiment(program(0, "sh", "log"))).path).glob("*ber.svg")
    assert all(f">{i}e-12</text>" in file.read_text() for i in range(1, 5))


def test_an_infinite_point_stands_at_no_number(lab):
    (lab.inputs / "e.yaml").write_text(yaml.safe_dump(one_flow(lab, stop="200us")))
    sweep = sweep_of(lab, lab.inputs / "e.yaml", "--vary", "switch.port_buffer=100kB,200kB")
    figures = drawn(lab, sweep)
    for pattern in ("median-slowdown*", "against-*/*slowdown*", "against-*/job-completion*"):
        root = ElementTree.parse(min(figures.glob(pattern + ".svg"))).getroot()
        ticks = [text.text for text in root.iterfind(SVG + "text[@text-anchor='end']")]
        assert ticks[-1] == "∞" and "2" not in ticks, pattern
    with report_in_browser([Output(sweep)], lab.path) as page:
        assert part_of(page, TAIL, "layout")["yaxis"]["ticktext"][-1] == "∞"
