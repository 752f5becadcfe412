"""The report's figures for a paper: panels, labels, jobs, figures over time, and their numbers."""
import shutil

import pandas
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import (GUESTS, ROOT, TEST_GUESTS, Output, experiment, fat_tree, flow_experiment, program,
                     slowlight, wait_until)
from report_data import data_of_report
from reports.test_report import report_in_browser

TRANSPORT = program("all", "transport", "{index}", "{flows}")


def figure(page, title):
    return page.execute_script("return [...document.querySelectorAll('.js-plotly-plot')]"
                               ".find(plot => plot.layout.title.text.replaceAll('<br>', '')"
                               " === arguments[0])", title)


def part_of(page, title, path):
    return page.execute_script(f"return arguments[0].{path}", figure(page, title))


def during(numbers, from_ms, length_ms):
    return numbers[numbers.start_ns.between(from_ms * 1e6, (from_ms + length_ms) * 1e6)]


def saved_numbers(page, title, folder, name="*.csv"):
    figure(page, title).find_element(By.XPATH, "..//button[text()='Save as CSV']").click()
    file = wait_until(lambda: [path for path in folder.glob(name) if path.stat().st_size])[0]
    numbers = pandas.read_csv(file, float_precision="round_trip")
    file.unlink()
    return numbers


def paper(lab, name, *options):
    file = ROOT / "examples/papers" / f"{name}.yaml"
    slowlight("sweep", file, "-o", lab.path / name, "--threads", 2, *options)
    slowlight("verify", lab.path / name)
    return Output(lab.path / name)


def test_each_load_has_a_panel_and_each_transport_a_colour(lab):
    variants = {name: {"programs": [program("all", name, "{index}", "{flows}")]}
                for name in ("tcp", "transport")}
    settings = flow_experiment("300us", topology=fat_tree(1, 1, 4), variants=variants)
    settings["traffic"]["sizes"] = "hadoop"
    runs = [lab.run(settings, "--set", f"variant={name}", "--set", f"traffic.load={load}")
            for name in variants for load in (0.7, 0.15)]
    title = "99th-percentile slowdown, background"
    with report_in_browser(runs, lab.path) as page:
        traces, layout = part_of(page, title, "data"), part_of(page, title, "layout")
        assert [note["text"] for note in layout["annotations"]] == ["traffic.load=0.15", "traffic.load=0.7"]
        assert [(trace["xaxis"], trace["name"].split(" (")[0], trace["showlegend"]) for trace in traces] == [
            ("x", "tcp", True), ("x", "transport", True), ("x2", "tcp", False), ("x2", "transport", False)]
        assert traces[0]["line"] == traces[2]["line"] != traces[1]["line"] == traces[3]["line"]
        numbers = saved_numbers(page, title, lab.path)
        assert list(numbers.slowdown) == [y for trace in traces for y in trace["y"]]
        heavy = numbers.query("panel == 'traffic.load=0.7' and series == 'tcp'")
        assert heavy.flows.sum() == len(runs[0].table("flows.csv"))
        Select(page.find_element(By.ID, "panels")).select_by_visible_text("nothing: all in one")
        wait_until(page.find_element(By.ID, "panels").is_enabled)
        assert len({trace["line"]["color"] for trace in part_of(page, title, "data")}) == 4


def test_flows_converge_as_they_join_and_leave(lab):
    with report_in_browser([paper(lab, "convergence")], lab.path) as page:
        numbers = saved_numbers(page, "Goodput of each flow", lab.path)
        top = part_of(page, "Goodput of each flow", "_fullLayout.yaxis2.range[1]")
        assert numbers.gbps.max() < top < 110
        queues = saved_numbers(page, "Distribution of the queue at tor0&gt;h0", lab.path)
        assert set(queues.series) == set(numbers.panel) == {"dctcp", "hpcc", "ndp"}
    for from_ms, flows in (2, 1), (7.8, 2), (11.8, 3), (16, 4), (21, 3), (26, 2):
        shares = during(numbers, from_ms, 1).groupby(["panel", "series"]).gbps.mean()
        assert list(shares["ndp"]) == pytest.approx([95.5 / flows] * flows + [0] * (4 - flows), rel=0.02)
        assert list(shares["dctcp"]) == pytest.approx([93 / flows] * flows + [0] * (4 - flows), rel=0.25)


def test_throughput_across_a_link_failure(lab):
    with report_in_browser([paper(lab, "link-failure")], lab.path) as page:
        total = saved_numbers(page, "Total goodput", lab.path).query("series == 'receiver-driven'")
        busy = saved_numbers(page, "Utilization over time", lab.path).query("panel == 'receiver-driven'")
        layout = part_of(page, "Total goodput", "layout")
    assert [(band["x0"], band["x1"]) for band in layout["shapes"]] == [(3, 7)]
    assert layout["annotations"][0]["text"].startswith("tor0&lt;&gt;agg0.1 down")
    before, gap, down, after = (during(total, from_ms, 0.4).gbps.mean() for from_ms in (2, 3.05, 5, 9))
    assert gap < 500 < 570 < down < 600 < 700 < min(before, after)
    assert list(busy[busy.start_ns == 5_000_000].utilization) == pytest.approx([1, 0, 1, 1], abs=0.03)


def test_job_times_show_the_collisions_of_ecmp(lab):
    sweep = paper(lab, "collectives", "--set", "topology.fat_tree={racks_per_pod: 4, hosts_per_rack: 4}")
    with report_in_browser([sweep], lab.path) as page:
        drawn = saved_numbers(page, "Job completion time", lab.path)
    drawn = drawn.set_index(["series", "job"]).completion_us
    assert drawn["ecmp", "ring-by-rack"] == pytest.approx(drawn["spray", "ring-by-rack"], rel=0.01)
    assert drawn["ecmp", "ring-at-random"] > 1.3 * drawn["spray", "ring-at-random"]
    assert drawn["ecmp", "all_to_all"] > 1.1 * drawn["spray", "all_to_all"]
    rows = pandas.read_csv(sweep.path / "sweep.csv").dropna(subset="job_completion_ns")
    rows = rows.set_index(["variant", "class"])
    assert dict(rows.job_completion_ns / 1000) == dict(drawn)
    assert (rows.job_ideal_ns < rows.job_completion_ns).all()


def test_an_unfinished_job_has_no_bar_and_is_infinite_in_the_tables(lab):
    file = lab.inputs / "e.yaml"
    file.write_text("topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\n"
                    "programs: [{run: [transport, '{index}', '{flows}']}]\n"
                    "traffic: {permutation: {size: 1MB}, measure: {from: 110us}}\n")
    slowlight("sweep", file, "-o", lab.path / "s", "--vary", "stop=150us,1ms", "--vary", "seed=1,2",
              "--threads", 1)
    for table in "sweep.csv", "means.csv":
        times = pandas.read_csv(lab.path / "s" / table).groupby("stop").job_completion_ns.max()
        assert times["1ms"] < 100_000 < times["150us"] == float("inf")
    with report_in_browser([Output(lab.path / "s")], lab.path) as page:
        assert "unfinished" in figure(page, "Job completion time").text
        assert list(saved_numbers(page, "Job completion time", lab.path).completion_us)[0] == float("inf")


SPRAYER = """
import socket
for port in range(20000, 20100):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        sender.bind(("", port))
        sender.sendto(bytes(1000), ("198.18.0.1", 9001))
"""


@pytest.mark.parametrize("by, ports", [("ports", 100), ("pair", 1)])
def test_goodput_goes_by_pair_of_hosts_and_not_by_port(lab, by, ports):
    output = lab.run(experiment(program(0, TEST_GUESTS / "byte_counter", "read", 0),
                                program("1-2", "/usr/bin/python3", "-c", SPRAYER, start="10us"),
                                measure={"goodput": 0, "goodput_by": by, "interval": "10us"}))
    slowlight("verify", output.path)
    assert len({row["src_port"] for row in output.table("goodput.csv")}) == ports
    goodput = data_of_report(lab, output.path)["groups"][0]["runs"][0]["goodput"]
    carried = {flow["name"]: sum(flow["gbps"]) * goodput["step_ns"] / 8 for flow in goodput["flows"]}
    assert carried == pytest.approx({"h1 to h0": 100_000, "h2 to h0": 100_000}, rel=1e-4)


def test_the_distribution_of_a_queue_covers_the_measured_time_also_where_it_was_empty(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n" + "".join(
        f"{host},0,200000,{start}\n" for host in (1, 2, 3) for start in (0, 900_000)))
    output = lab.run(experiment(TRANSPORT,
                                traffic={"file": "f.csv", "measure": {"from": "30us", "to": "920us"}},
                                measure={"ports": "tor0>h0", "interval": "1us"}))
    table = pandas.read_csv(output.path / "ports.csv").set_index("start_ns")
    intervals = range(30_000, 920_000, 1000)
    assert table.index[0] < intervals[0] and intervals[-1] < table.index[-1]
    means = sorted(table.queue_mean_bytes.reindex(intervals, fill_value=0))
    drawn = data_of_report(lab, output.path)["groups"][0]["runs"][0]["queues"][0]["distribution"]
    for at in 500, 990, 1000:
        assert drawn[at] == means[(len(means) * at - 1) // 1000]
    assert drawn[500] == 0 < drawn[990]


LOGGER = r"""
import time
with open("series.csv", "w", encoding="utf-8-sig", newline="\r\n") as log:
    print("time_ns,name,value", file=log)
    for step in range(5000):
        time.sleep(1e-6)
        print(f'{time.monotonic_ns()},"=Gb/s:a, b",{-9 if step == 4321 else step % 7}', file=log)
    print(f"{time.monotonic_ns()},<b>window,2.5e3\n{time.time_ns()},late,1\nwords", file=log)
    print(f"{time.monotonic_ns()},cut,12".rjust(1024 + -log.tell() % 1024), end="", file=log)
"""


def test_what_a_program_logs_is_drawn_on_the_runs_clock(lab):
    output = lab.run(experiment(program("2-3", "/usr/bin/python3", "-c", LOGGER)))
    with report_in_browser([output], lab.path) as page:
        rate = saved_numbers(page, "Over time: =Gb/s", lab.path)
        assert list(saved_numbers(page, "Over time: &lt;b&gt;window", lab.path)["<b>window"]) == [2500, 2500]
        assert page.find_elements(By.CSS_SELECTOR, "b") == []
        text = page.find_element(By.TAG_NAME, "main").text
    assert set(rate.series) == {"h2 a, b", "h3 a, b"} and len(rate) < 4100
    assert (rate.iloc[:, -1].min(), rate.iloc[:, -1].max()) == (-9, 6)
    assert 0 < rate.time_ns.min() < rate.time_ns.max() <= output.virtual_ns
    assert "hosts/h2/series.csv: 3 of 5005 lines are not drawn. Line 5003" in text
    assert "outside the run" in text


def labels(lab, *folders):
    return [group["label"] for group in data_of_report(lab, *folders)["groups"]]


@pytest.fixture
def small(lab):
    settings = experiment(TRANSPORT, topology=fat_tree(1, 1, 2), traffic={"permutation": {"size": "100kB"}})
    return lambda *changes: lab.run(settings, *(f"--set={change}" for change in changes)).path


def test_a_label_names_the_whole_fault(lab, small):
    assert labels(lab, small("faults=[{link: h0<>tor0, loss: 1%}]"),
                  small("faults={link: h0<>tor0, down: true, at: 200us, until: 300us}"), small()) == [
        "h0<>tor0 loss 1%", "h0<>tor0 down at 200us until 300us", "no fault"]


def test_a_label_names_the_program_and_what_differs_with_it(lab, small):
    runs = small("switch.routing=spray"), small("programs.0.run.0=tcp", "switch.routing=ecmp")
    assert labels(lab, *runs) == ["transport, switch.routing=spray", "tcp, switch.routing=ecmp"]


def test_runs_that_differ_only_in_what_they_read_go_by_their_folders(lab):
    shutil.copy(GUESTS / "transport", lab.inputs)
    settings = experiment(program("all", "sh", "start.sh", "{index}", "{flows}"), topology=fat_tree(1, 1, 2),
                          traffic={"permutation": {"size": "100kB"}})
    for name, option in ("before", ""), ("after", "--unscheduled 1"):
        (lab.inputs / "start.sh").write_text(f'exec ./transport "$@" {option}\n')
        lab.run(settings).path.rename(lab.path / name)
    data = data_of_report(lab, lab.path / "before", f"{lab.path}/after/")
    assert [group["label"] for group in data["groups"]] == ["before", "after"]
    assert "start.sh" in data["differences"]["inputs"][0]


def test_seeds_are_pooled_though_they_number_a_files_flows_differently(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns,after\n0,1,1000,150000,\n1,0,1000,180000,0\n")
    settings = experiment(TRANSPORT,
                          traffic={"file": "f.csv", "sizes": "9kB", "load": 0.1, "duration": "100us"})
    runs = [lab.run(settings, "--set", f"seed={seed}") for seed in (1, 2)]
    assert runs[0].table("job_flows.csv")[1]["after"] != runs[1].table("job_flows.csv")[1]["after"]
    assert labels(lab, *(run.path for run in runs)) == ["all runs"]


def test_a_transport_logs_its_window_without_moving_a_packet(lab):
    def run(log):
        return lab.run(experiment(program("all", "hpcc", "{index}", "{flows}", "--log", log),
                                  switch={"telemetry": True},
                                  traffic={"incast": {"senders": 3, "size": "2MB"}}))

    quiet, logged = run(0), run(1)
    assert quiet.table("flows.csv") == logged.table("flows.csv")
    window, = data_of_report(lab, logged.path)["groups"][0]["runs"][0]["series"]
    assert (window["name"], len(window["lines"])) == ("window in packets", 3)


def test_a_run_under_way_has_the_goodput_of_its_unfinished_flows(lab):
    (lab.inputs / "f.csv").write_text("src,dst,bytes,start_ns\n0,1,1000,0\n2,3,endless,0\n4,5,1000000000,0\n")
    output = lab.start(experiment(TRANSPORT, topology=fat_tree(1, 1, 6), traffic={"file": "f.csv"},
                                  measure={"goodput": "all", "interval": "100us"}, dilation=1000))
    draft = output.path / "goodput-draft.csv"
    wait_until(lambda: draft.exists() and "\n300000," in draft.read_text())
    assert output.table("goodput.csv") == []
    goodput = data_of_report(lab, output.path)["groups"][0]["runs"][0]["goodput"]
    assert 190 < goodput["total"][1] < 200 and goodput["is_draft"]
    output.process.terminate()
    output.process.wait()
    assert not draft.exists() and output.table("goodput.csv")
