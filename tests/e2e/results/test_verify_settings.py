"""`verify` works its bounds out from the settings, and accepts every sound run."""
import pytest

from harness import GUESTS, Lab, experiment, fat_tree, flow_experiment, program, slowlight
from results.test_verify import doctored
from switches.test_fabric import flood


def test_choices_with_capitals(lab):
    settings = flow_experiment("100us", sync="Causal")
    settings["traffic"]["completion"] = "Sender"
    output = lab.run(settings)
    assert "sync: causal" in (output.path / "experiment.yaml").read_text()
    slowlight("verify", output.path)


@pytest.mark.parametrize("load", [0, "0%"])
def test_an_incast_that_is_turned_off(lab, load):
    settings = flow_experiment("100us")
    settings["traffic"]["incast"] = {"senders": 4, "size": "1kB", "load": load}
    slowlight("verify", lab.run(settings).path)


@pytest.mark.parametrize("rate, stop", [("1kbps", "1ms"), ("10Mbps", "20ms")])
def test_several_slow_nics(lab, rate, stop):
    settings = experiment(program("all", GUESTS / "transport", "{index}", "{flows}"), stop=stop,
                          host={"nics": 8},
                          topology=fat_tree(1, 1, 2, rate=rate), measure={"goodput": "all"},
                          traffic={"permutation": {"size": "20kB", "nics": "all"}})
    slowlight("verify", lab.run(settings).path)


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_links_without_latency(lab, sync):
    settings = experiment(flood("all", 0, 5), topology=fat_tree(latency="0ns"), switch={"latency": "300ns"},
                          sync=sync)
    slowlight("verify", lab.run(settings, "--local", 2).path)


@pytest.fixture(scope="module")
def faulty(tmp_path_factory):
    faults = [{"links": "host", "share": 1, "loss": "5%", "at": "10us"},
              {"link": "tor0>h0", "rate": "50Gbps", "every": "20us", "for": "10us"},
              {"links": "core", "share": 0.5, "rate": "25Gbps", "every": "9us", "for": "5us",
               "timing": "random"},
              {"switch": "agg1.0", "down": True, "at": "12us", "until": "15us", "reroute": "never"}]
    settings = experiment(flood("all", 0, 150), faults=faults, trace={"packets": "all"}, sync="causal",
                          stop="1ms",
                          switch={"latency": "300ns", "routing": "spray"})
    output = Lab(tmp_path_factory.mktemp("lab")).run(settings, "--local", 2)
    slowlight("verify", output.path)
    return output


def delay_first(link_name, by_ps):
    def change(rows):
        row = next(row for row in rows if (row["event"], row["node"]) == link_name)
        row["done_ps"] = int(row["done_ps"]) + by_ps
    return change


def grow_first_arrival(rows):
    row = next(row for row in rows if row["event"] == "arrive")
    row["bytes"] = int(row["bytes"]) + 64


def relabel(old, new):
    return lambda rows: next(row for row in rows if row["reason"] == old).update(reason=new)


def mark(source, flag):
    def change(rows):
        next(row for row in rows if row["from"] == source and row["faults"] != flag)["faults"] = flag
    return change


@pytest.mark.parametrize("name, change, complaint", [
    ("trace.csv.zst", delay_first(("send", "h1"), 1), "sending takes"),
    ("trace.csv.zst", delay_first(("forward", "tor0"), -100_000), "sending takes"),
    ("trace.csv.zst", grow_first_arrival, "and was sent with"),
    ("drops.csv.zst", relabel("link_loss", "link_down"), "no such fault"),
    ("links.csv.zst", mark("tor0", "1"), "has none for it"),
    ("links.csv.zst", mark("agg1.0", "0"), "has one for it"),
    ("skew.csv.zst", lambda rows: rows[0].update(ahead_ps=9 * 10**8, bound_ps=10**9),
     "exceeds the lookahead"),
    ("epochs.csv", lambda rows: rows[0].update(lookahead_ns=3000), "no link has the latency")])
def test_a_row_is_not_its_own_witness(faulty, tmp_path, name, change, complaint):
    assert complaint in doctored(faulty, tmp_path, name, change)


def test_the_error_rate_of_a_topology_file(lab):
    (lab.inputs / "links.txt").write_text("3 1 2\n2\n0 2 100Gbps 0.001ms 0.1\n1 2 100Gbps 0.001ms 0\n")
    output = lab.run(experiment(flood("all", 0, 100), topology={"file": "links.txt"}))
    assert output.summary["packets"]["dropped"] > 0
    slowlight("verify", output.path)
