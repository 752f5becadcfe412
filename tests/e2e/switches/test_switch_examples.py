"""The switches from papers in examples/switches."""
import shutil
import statistics

import pytest

from harness import ROOT, experiment, fat_tree, program, slowlight

EXAMPLES = ROOT / "examples/switches"


def example(lab, name, *settings, options=()):
    shutil.copytree(EXAMPLES, lab.inputs, dirs_exist_ok=True)
    changes = [word for setting in settings for word in ("--set", setting)]
    return lab.run((EXAMPLES / name).read_text(), *changes, *options)


def total(output, column):
    return sum(int(row[column] or 0) for row in output.table("counters.csv"))


@pytest.mark.parametrize("name, variant", [
    ("balance.yaml", "conga"), ("balance.yaml", "conweave"), ("balance.yaml", "backpressure"),
    ("dragonfly.yaml", "ugal")])
def test_each_gives_one_digest_on_any_placement(lab, name, variant):
    settings = (name, f"variant={variant}", "stop=600us" if name == "balance.yaml" else "stop=120us")
    alone = example(lab, *settings)
    for sync in ("strict", "causal"):
        apart = example(lab, *settings, f"sync={sync}", options=("--local", 3))
        assert apart.digest == alone.digest
    slowlight("verify", apart.path)


def test_conweave_reroutes_and_no_nic_sees_a_packet_out_of_order(lab):
    output = example(lab, "balance.yaml", "variant=conweave")
    deeds = [row["name"] for row in output.table("switch-series.csv")]
    assert set(deeds) == {"rerouted"} and len(deeds) > 20
    assert total(output, "out_of_order") == total(output, "retransmissions") == 0


def test_conweave_does_not_quietly_lose_track_of_flows(lab):
    crowd = "traffic={sizes: 100B, load: 0.04, duration: 300us}"
    done = slowlight("run", EXAMPLES / "balance.yaml", "-o", lab.path / "out", "--threads", 2,
                     "--set", "variant=conweave", "--set", crowd, status=1)
    assert "too many flows at once" in done.stderr


def test_ugal_takes_the_links_that_the_direct_way_leaves_idle(lab):
    """A group's eight hosts share one link, or one and half of seven more: at most 4.5 times as much."""
    def mean_ns(variant):
        flows = example(lab, "dragonfly.yaml", f"variant={variant}").table("flows.csv")
        return statistics.mean(float(row["fct_ns"]) for row in flows)
    direct = mean_ns("direct")
    assert direct == pytest.approx(8 * 3e6 * 8 / 100, rel=0.1)
    assert 3.3 < direct / mean_ns("ugal") < 4.5


@pytest.mark.parametrize("links, size", [
    ("topology.latency={host: 1us, local: 100ns, global: 5us}", 1000),
    ("topology.rate={host: 100Gbps, local: 100Gbps, global: 25Gbps}", 2_000_000)], ids=["long", "thin"])
def test_ugal_does_not_beat_the_ideal_by_its_longer_paths(lab, links, size):
    rows = "".join(f"2,{host},{size},{host * 1_000_000}\n" for host in range(8, 24, 2))
    (lab.inputs / "lone.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    flows = example(lab, "dragonfly.yaml", links, "traffic.file=lone.csv").table("flows.csv")
    assert 0.999 < min(float(flow["slowdown"]) for flow in flows) < 1.5


HERALD = """#include <string.h>
#include "slowlight_switch.h"
static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  if (p->destination_port != 9 || p->flags & SWITCH_MESSAGE) return SWITCH_PASS;
  switch_write_payload(1, "ul", 2);
  struct switch_message m = {.from = p->destination, .source_port = 9, .destination_port = p->source_port,
                             .payload_bytes = 4, .payload = "seen"};
  switch_send_to_host(p->source, SWITCH_NONE, &m);
  return SWITCH_PASS;
}
const struct switch_hooks hooks = {.reads_head = 1, .sends = 1, .admit = admit};
"""


def test_programs_get_what_a_switch_has_written_and_sent(lab):
    (lab.inputs / "herald.c").write_text(HERALD)
    opening = "import socket, time; s = socket.socket(type=socket.SOCK_DGRAM); "
    python = "/usr/bin/python3"
    output = lab.run(experiment(
        program(0, python, "-Sc", opening + "s.bind(('', 9)); print(s.recv(9))"),
        program(3, python, "-Sc",
                opening + "time.sleep(1); s.connect(('h0', 9)); s.send(b'hello'); print(s.recv(9))"),
        topology=fat_tree(1, 2, 2), stop="3s",
        switch={"overrides": {"switches": "tor0", "own": {"code": "herald.c"}}}), "--local", 2)
    printed = [(output.path / f"hosts/h{host}/stdout").read_text() for host in (0, 3)]
    assert printed == ["b'hullo'\n", "b'seen'\n"]
    assert [(row["switch"], row["sent"]) for row in output.table("switch-messages.csv")] == [("tor0", "1")]
    slowlight("verify", output.path)


@pytest.mark.parametrize("variant", ["ugal", "direct"])
@pytest.mark.parametrize("link", ["sw0.0<>sw0.1", "sw0.0<>sw1.3"], ids=["local", "global"])
def test_ugal_leaves_a_dead_link(lab, variant, link):
    output = example(lab, "dragonfly.yaml", f"variant={variant}", "stop=20ms",
                     f"faults=[{{link: {link}, down: true, at: 1us, reroute: 1us}}]")
    assert output.summary["flows"]["finished"] == 72
    assert {row["reason"] for row in output.table("drops.csv.zst")} <= {"queue_full", "discarded"}


def with_conga(lab, *programs, **settings):
    shutil.copytree(EXAMPLES, lab.inputs, dirs_exist_ok=True)
    settings["switch"] = {"own": {"code": "conga.c"}, **settings.get("switch", {})}
    return lab.run(experiment(*programs, **settings))


def test_conga_treats_a_slowed_link_as_it_does_a_slow_one(lab):
    def share(rate, faults):
        links = [["0-3", "a"], ["4-7", "b"], ["b", ["s0", "s1"]], ["a", "s1"],
                 {"between": ["a", "s0"], "rate": rate}]
        graph = {"hosts": 8, "switches": ["a", "b", "s0", "s1"], "links": links}
        output = with_conga(lab, program("all", "rdma", "{index}", "{flows}"), topology={"graph": graph},
                            switch={"shared_buffer": {}, "pfc": {}}, host={"rdma": {}}, faults=faults,
                            traffic={"sizes": "200kB", "load": 0.3, "duration": "3ms"},
                            measure={"ports": ["a>s0", "a>s1"], "interval": "1s"})
        sent = {row["port"]: int(row["bytes"]) for row in output.table("ports.csv")}
        return sent["a>s0"] / sum(sent.values())
    slowed = share("100Gbps", [{"link": "a<>s0", "rate": "25Gbps", "at": "1us"}])
    assert slowed == pytest.approx(share("25Gbps", []), abs=0.04) and slowed < 0.25


def test_conga_keeps_a_flow_on_its_path_unless_another_is_better(lab):
    code = """import socket, time
end = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(40): end.sendto(b'x', ('h4', 9)), time.sleep(0.001)"""
    output = with_conga(lab, program(0, "/usr/bin/python3", "-Sc", code), topology=fat_tree(1, 2, 4),
                        measure={"ports": "tor0", "interval": "1s"})
    assert [row["packets"] for row in output.table("ports.csv") if ">agg" in row["port"]] == ["40"]
