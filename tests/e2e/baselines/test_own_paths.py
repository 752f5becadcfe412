"""Baselines go by the facts of each flow's own path and packets, and obey their settings."""
import pytest

from harness import GUESTS, ROOT, experiment, fat_tree, program

DEEP = {"shared_buffer": {"size": "32MB"}}
LOSSLESS = {**DEEP, "pfc": {"priorities": [0, 3]}}
MARKING = {"ecn": {"min": "66kB", "max": "264kB", "probability": 1, "at": "dequeue"}}
SWITCHES = {"swift": DEEP, "nscc": MARKING, "hpcc": {**LOSSLESS, "telemetry": True}, "dcqcn": LOSSLESS}


def listing(lab, flows, guest, *options, **settings):
    """Each flow is a source, a destination, a size and a start in microseconds."""
    rows = "".join(f"{src},{dst},{size},{start * 1000}\n" for src, dst, size, start in flows)
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return experiment(program("all", GUESTS / guest, "{index}", "{flows}", *options),
                      **{"topology": fat_tree(2, 2, 8), "traffic": {"file": "flows.csv"}, **settings})


def over_rdma(lab, flows, transport, *options, **settings):
    return listing(lab, flows, "rdma", *options,
                   **{"host": {"rdma": {"transport": transport}}, "switch": SWITCHES[transport], **settings})


def shares(lab, settings):
    """In Gb/s, from 8 to 12 ms."""
    measure = {"goodput": 0, "goodput_by": "pair", "interval": "4ms", "from": "8ms"}
    rows = lab.run({**settings, "stop": "12ms", "measure": measure}).table("goodput.csv")
    return [float(row["gbps"]) for row in rows]


def first_slowdown(lab, settings):
    return float(lab.run(settings).table("flows.csv")[0]["slowdown"])


@pytest.mark.parametrize("transport, count", [("swift", 3), ("nscc", 6)])
def test_latecomers_within_a_rack_get_equal_shares(lab, transport, count):
    flows = [(host + 1, 0, "endless", 100 + 300 * host) for host in range(count)]
    rates = shares(lab, over_rdma(lab, flows, transport))
    assert len(rates) == count and sum(rates) > 90 and max(rates) < 1.6 * min(rates)


@pytest.mark.parametrize("transport", ["swift", "nscc"])
def test_a_detour_is_not_taken_for_a_queue(lab, transport):
    ring = [f"s{i}" for i in range(8)]
    links = [[i, ring[i]] for i in range(8)] + [[ring[i - 1], ring[i]] for i in range(8)]
    settings = over_rdma(lab, [(0, 1, 50_000_000, 100)], transport,
                         topology={"graph": {"hosts": 8, "switches": ring, "links": links}},
                         faults=[{"link": "s0<>s1", "down": True, "at": "500us"}])
    assert first_slowdown(lab, settings) < 1.5


@pytest.mark.parametrize("near, far", [(0, 1), (1, 0)])
def test_the_longest_round_trip_of_a_mesh_is_found_however_hosts_are_numbered(lab, near, far):
    links = [[near, "a"], [far, "b"], [2, "c"], [3, "d"],
             {"between": [["a", "d"], ["b", "c"]], "latency": "50us"},
             {"between": ["a", "d"], "latency": "51us"}, {"between": ["b", "c"], "latency": "86us"}]
    topology = {"graph": {"hosts": 4, "switches": list("abcd"), "links": links}, "latency": "1us"}
    assert first_slowdown(lab, over_rdma(lab, [(far, 2, 20_000_000, 100)], "hpcc", topology=topology)) < 1.15


@pytest.mark.parametrize("transport", ["hpcc", "swift", "nscc"])
@pytest.mark.parametrize("size", [256, 1024])
def test_small_writes_fill_a_link_as_small_packets_do(lab, transport, size):
    writes, packets = (first_slowdown(lab, over_rdma(lab, [(0, 31, 4_000_000, 100)], transport, option, size))
                       for option in ("--message", "--payload"))
    assert writes == pytest.approx(packets, rel=0.05)


def test_jumbo_frames_do_not_slow_small_packets(lab):
    def time(mtu):
        settings = over_rdma(lab, [(0, 31, 4_000_000, 100)], "swift", "--payload", 256,
                             topology=fat_tree(2, 2, 8, mtu=mtu))
        return float(lab.run(settings).table("flows.csv")[0]["fct_ns"])
    assert time(9000) == pytest.approx(time(4200), rel=0.02)


@pytest.mark.parametrize("payload", ["reused", "fresh"])
def test_dcqcn_has_no_window_for_late_acknowledgements_to_close(lab, payload):
    flows = [(0, 1, 40_000_000, 100)] + [(host, 0, 4_000_000, 100) for host in range(2, 18)]
    assert first_slowdown(lab, over_rdma(lab, flows, "dcqcn", topology=fat_tree(1, 1, 18),
                                         traffic={"file": "flows.csv", "payload": payload})) < 1.15


def test_a_payload_that_verbs_lacks_is_refused(lab):
    output = lab.run(over_rdma(lab, [(0, 1, 4000, 100)], "dcqcn", "--payload", 1000), status=1)
    assert "--payload is 1000" in output.process.stderr


def test_a_copy_of_dcqcn_gets_the_default_marks(lab):
    (lab.inputs / "copy.c").write_text((ROOT / "src/rdma/dcqcn.c").read_text())
    settings = over_rdma(lab, [(host, 0, 2_000_000, 100) for host in range(1, 5)], "dcqcn")
    copy = lab.run({**settings, "host": {"rdma": {"transport": "./copy.c"}}})
    assert copy.digest == lab.run(settings).digest
    assert copy.digest != lab.run({**settings, "switch": {**LOSSLESS, "ecn": "off"}}).digest


def test_a_hook_that_is_added_to_a_copy_of_dcqcn_ends_its_idle_time(lab):
    hook = "static void up(const struct law_event* e) { ((struct state*)e->state)->rate *= 1.001; }\n"
    law = "static const struct law law = {"
    changed = (ROOT / "src/rdma/dcqcn.c").read_text().replace(law, f"{hook}{law}.ack = up, ")
    (lab.inputs / "idle.c").write_text(changed)
    (lab.inputs / "busy.c").write_text(changed.replace("f->rate == 0 ? NIC_NEVER : next", "0"))
    settings = over_rdma(lab, [(host, 0, 2_000_000, 100) for host in range(1, 5)], "dcqcn")
    idle, busy, plain = (lab.run({**settings, "host": {"rdma": {"transport": name}}}).digest
                         for name in ["./idle.c", "./busy.c", "dcqcn"])
    assert idle == busy != plain


def test_the_send_of_a_copy_of_dcqcn_sees_every_packet(lab):
    hook = 'static void count(const struct law_event* e) { nic_log("sent", 1); }\n'
    law = "static const struct law law = {"
    (lab.inputs / "copy.c").write_text((ROOT / "src/rdma/dcqcn.c").read_text().replace(
        law, f"{hook}{law}.send = count, "))
    settings = over_rdma(lab, [(host, 0, 1000 * 4096, 100) for host in range(1, 5)], "dcqcn")
    output = lab.run({**settings, "host": {"rdma": {"transport": "./copy.c"}}})
    assert output.text(1, "nic-series.csv").count(",sent,") == 1000
    assert output.summary["counters"]["marks"] > 0
    assert output.table("flows.csv") == lab.run(settings).table("flows.csv")


def test_tcp_does_not_wait_for_a_handshake_that_was_lost_before_its_flow(lab):
    settings = listing(lab, [], "tcp", switch={"port_buffer": "5MB"},
                       traffic={"permutation": {"size": "1MB"}},
                       faults=[{"links": "core", "share": "25%", "down": True}])
    assert max(float(row["fct_ns"]) for row in lab.run(settings).table("flows.csv")) < 1e6


def test_a_lone_sctp_flow_does_not_overrun_a_slower_link(lab):
    links = [[0, "t"], {"between": [1, "s"], "rate": "25Gbps"}, {"between": ["s", "t"], "rate": "10Gbps"}]
    topology = {"graph": {"hosts": 2, "switches": ["s", "t"], "links": links}, "latency": "2us"}
    assert first_slowdown(lab, listing(lab, [(1, 0, 1_000_000, 100)], "sctp", topology=topology)) < 1.2
