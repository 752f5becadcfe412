"""What a switch's own code is told of its queues, and what the tables then show."""
from collections import Counter

import pytest

from harness import experiment, fat_tree, program, slowlight


def sender(host, rounds, burst, gap_us, tos=0):
    """Bursts of 4,000 bytes to h0."""
    return program(host, "/usr/bin/python3", "-Sc", f"""import socket, time
end = socket.socket(type=socket.SOCK_DGRAM)
end.setsockopt(socket.SOL_IP, socket.IP_TOS, {tos})
for _ in range({rounds}):
    for _ in range({burst}): end.sendto(bytes(4000), ("198.18.0.1", 9))
    time.sleep({gap_us}e-6)""")


LISTENER = program(0, "/usr/bin/python3", "-Sc", """import socket
end = socket.socket(type=socket.SOCK_DGRAM)
end.bind(("", 9))
while end.recv(9999): pass""")
ADMIT = """static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                           uint32_t port)"""


def run(lab, code, *senders, switch=(), **settings):
    (lab.inputs / "mine.c").write_text('#include "slowlight_switch.h"\n' + code)
    return lab.run(experiment(LISTENER, *senders, switch={"own": {"code": "mine.c"}, **dict(switch)},
                              **{"topology": fat_tree(1, 1, 4, rate="10Gbps"), "stop": "6ms", **settings}))


def test_a_full_queue_loses_only_its_own_packets(lab):
    """h1 and h3 share a queue, and overload it."""
    output = run(lab, ADMIT + """ {
        const uint32_t queue = p->source % 2, held = switch_queue_bytes(port, queue);
        if (held > 50000) switch_fail("a queue has passed its limit");
        switch_enqueue_in(queue);
        return held + p->bytes <= 50000 ? SWITCH_PASS : SWITCH_FULL;
      }
      const struct switch_hooks hooks = {.queues = 2, .admit = admit};""",
                 sender(1, 1, 1000, 0), sender(2, 40, 8, 80), sender(3, 1, 1000, 0))
    losers = [row["src"] for row in output.table("drops.csv.zst")]
    assert set(losers) == {"1", "3"} and losers.count("1") == pytest.approx(losers.count("3"), rel=0.2)


@pytest.mark.parametrize("switch", [{}, {"trim": {"return_to_sender": True, "header_buffer": "4200B"}}])
def test_a_lost_packet_is_shown_as_it_came(lab, switch):
    output = run(lab, ADMIT + """ {
        switch_set_tag(0, s->now);
        switch_set_tag(1, p->destination_port);
        if (s->now < 2000000000) switch_hold(0, 0); else switch_release(0, 0);
        return SWITCH_PASS;
      }
      static void lost(const struct switch_device* s, const struct switch_packet* p, uint32_t port) {
        if (p->arrived != p->tag[0] || p->destination_port != p->tag[1]) switch_fail("it has changed");
        switch_log("waited", s->now != p->arrived);
      }
      const struct switch_hooks hooks = {.tags = 1, .reads_head = 1, .admit = admit, .lost = lost};""",
                 sender(1, 1, 900, 0, tos=4), sender(2, 1, 900, 0, tos=4),
                 switch={"port_buffer": "40kB", **switch})
    assert {row["value"] for row in output.table("switch-series.csv")} == {"0", "1"}


def test_a_held_queue_has_all_its_rows(lab):
    output = run(lab, """
      static void start(const struct switch_device* s) { switch_hold(0, 0), switch_set_timer(0, 5e9); }
      static void timer(const struct switch_device* s, uint32_t number) { switch_release(0, 0); }
      const struct switch_hooks hooks = {.start = start, .timer = timer};""",
                 sender(1, 1, 10, 0), measure={"ports": "tor0>h0", "interval": "100us"})
    held = [int(row["start_ns"]) for row in output.table("ports.csv") if row["queue_max_bytes"] == "40280"]
    assert held[:50] == list(range(0, 5_000_000, 100_000))


def test_a_queue_that_stays_held_takes_no_memory_by_the_time(lab):
    (lab.inputs / "mine.c").write_text("""#include "slowlight_switch.h"
      static void start(const struct switch_device* s) { switch_hold(0, 0); }
      const struct switch_hooks hooks = {.start = start};""")
    output, peak = lab.run_for_peak(experiment(
        LISTENER, sender(1, 1, 1, 0), switch={"tor": {"own": {"code": "mine.c"}}}, stop="1s",
        measure={"ports": "tor0>h0", "interval": "1us", "from": "1000500ns"}))
    with open(output.path / "ports.csv") as table:
        rows = Counter(line.split(",", 1)[1] for line in table)
    assert rows["tor0>h0,0.0000,0,0,4028,4028,0,0,0,0\n"] == 999_000 and peak < 200e6


def test_a_ports_rate_follows_the_faults(lab):
    output = run(lab, """
      static void start(const struct switch_device* s) { if (s->rack == 0) switch_set_timer(0, 0); }
      static void timer(const struct switch_device* s, uint32_t number) {
        switch_log("gigabits", s->ports[1].rate / 1e9), switch_set_timer(0, s->now + 1e9);
      }
      const struct switch_hooks hooks = {.start = start, .timer = timer};""",
                 faults=[{"link": "tor0>h1", "rate": "2Gbps", "at": "2ms", "until": "4ms"}])
    assert [float(row["value"]) for row in output.table("switch-series.csv")][:6] == [10, 10, 2, 2, 10, 10]


@pytest.mark.parametrize("field, value", [("destination_port", 9), ("protocol", 17), ("head[9]", 17),
                                          ("payload_bytes", 64)])
def test_code_sees_the_bytes_that_it_reads_without_declaring_them(lab, field, value):
    output = run(lab, ADMIT + f""" {{ return switch_log("seen", p->{field}), SWITCH_PASS; }}
      const struct switch_hooks hooks = {{.admit = admit}};""", sender(1, 1, 3, 0))
    assert [row["value"] for row in output.table("switch-series.csv")] == [str(value)] * 3


def test_a_switch_sees_the_tags_that_another_has_set(lab):
    (lab.inputs / "above.c").write_text(ADMIT + """ { return switch_log("tag", p->tag[1]), SWITCH_PASS; }
      const struct switch_hooks hooks = {.admit = admit};""")
    output = run(lab, ADMIT + """ { return switch_set_tag(1, 7), SWITCH_PASS; }
      const struct switch_hooks hooks = {.tags = 1, .admit = admit};""", sender(1, 1, 3, 0),
                 topology=fat_tree(1, 2, 1), switch={"aggregation": {"own": {"code": "above.c"}}})
    assert [row["value"] for row in output.table("switch-series.csv")] == ["7"] * 3


def test_messages_are_traced_and_logged_for_their_true_receivers(lab):
    output = run(lab, """
      static void start(const struct switch_device* s) { if (s->rack == 0) switch_set_timer(0, 1e9); }
      static void timer(const struct switch_device* s, uint32_t number) {
        struct switch_message m = {.from = 1, .destination_port = 9, .payload_bytes = 1};
        for (int i = 0; i < 3; ++i) switch_send_to_host(0, SWITCH_NONE, &m);
        switch_send_to_rack(1, SWITCH_NONE, &m);
      }
      static void receive(const struct switch_device* s, const struct switch_packet* p) {}
      const struct switch_hooks hooks = {.sends = 1, .start = start, .timer = timer, .receive = receive};""",
                 topology=fat_tree(1, 2, 2), trace={"packets": [0]},
                 faults=[{"link": f"tor0>agg0.{agg}", "loss": 1} for agg in range(2)])
    nodes = {row["switch"]: row["node"] for row in output.table("switch-messages.csv")}
    assert [row["dst"] for row in output.table("drops.csv.zst")] == [str(int(nodes["tor0"]) + 1)]
    assert len([row for row in output.table("trace.csv.zst") if row["node"] == "h0"]) == 3
    slowlight("verify", output.path)


def test_a_managed_buffer_marks_beyond_what_alpha_allows(lab):
    switch = {"shared_buffer": {"size": "1MB", "alpha": 0.1}, "ecn": {"min": "500kB", "max": "500kB"}}
    output = run(lab, "const struct switch_hooks hooks = {.manages_buffer = 1};", sender(1, 1, 900, 0),
                 sender(2, 1, 900, 0), switch=switch)
    assert output.summary["counters"]["peak_queue_bytes_0"] > 900_000


def test_late_pauses_fill_the_buffer_but_for_the_other_links_headroom(lab):
    """h1 to h3 are paused late. h4 and h7 send to h5, over sound links."""
    rows = [row for host in (1, 2, 3) for row in (f"0,6,{host},20000", f"0,{host},0,4000000")]
    rows += [f"{us}000,{host},5,20000" for us in range(20, 400, 10) for host in (4, 7)]
    (lab.inputs / "flows.csv").write_text("\n".join(["start_ns,src,dst,bytes", *rows]) + "\n")
    output = lab.run(experiment(
        program("all", "rdma", "{index}", "{flows}"), host={"rdma": {}}, traffic={"file": "flows.csv"},
        topology={"fat_tree": {"racks_per_pod": 1, "hosts_per_rack": 8}}, stop="3ms",
        switch={"shared_buffer": {"size": "1MB"}, "pfc": {"priorities": [0]}},
        faults=[{"link": f"tor0>h{host}", "rate": "100Mbps"} for host in (1, 2, 3)]))
    lossless = [row for row in output.table("drops.csv.zst") if int(row["tos"]) >> 5 == 0]
    assert {row["src"] for row in lossless} == {"1", "2", "3"}
    reserved = 5 * 62_798
    assert 900_000 - reserved < output.summary["counters"]["peak_queue_bytes_0"] <= 1_000_000 - reserved
