"""Each field of a header takes effect, by whichever way its packet enters the network."""
from collections import defaultdict

import pytest

from dpdk.test_testpmd import OWNED, START_S, pmd
from harness import GUESTS, TEST_GUESTS, experiment, fat_tree, program
from linux_hosts import python

TWO_RACKS = fat_tree(1, 2, 4)
TRACED = {"topology": TWO_RACKS, "trace": {"packets": "all"}}

# A packet's length tells which field it varies, and the value.
FRAMES = """
    import socket, struct, time
    def frame(six=False, source=1, prefix=0, label=0, protocol=17, source_port=1, port=9, length=0):
        body = struct.pack("!4H", source_port, port, 8, 0).ljust(length - (40 if six else 20), b"x")
        if six:
            ends = (f"2001:2:{prefix}::{source:x}", "2001:2::5")
            return (0x86dd, struct.pack("!IHBB", 6 << 28 | label, len(body), protocol, 64)
                    + b"".join(socket.inet_pton(socket.AF_INET6, end) for end in ends) + body)
        return (0x800, struct.pack("!BBHIBBH8B", 0x45, 0, length, 0, 64, protocol, 0,
                                   *((10, 0, prefix, 1) if prefix else (198, 18, 0, source)), 198, 18, 0, 5)
                + body)
    end = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    for place, (six, field) in enumerate(%r):
        for value in range(1, 49):
            given = 200 + value if field == "protocol" else value
            kind, packet = frame(six, **{field: given}, length=100 * (place + 1) + value)
            end.sendto(packet, ("eth0", kind))
    time.sleep(0.001)"""
FIELDS = [(six, field) for six in (False, True)
          for field in ["source", "prefix", "protocol", "source_port", "port"] + ["label"] * six]


def uplinks_by(output, key):
    found = defaultdict(set)
    for row in output.table("trace.csv.zst"):
        if row["node"].startswith("agg") and int(row["src"]) < 4:
            found[key(row)].add(row["node"])
    return found


def priorities(output):
    counters = output.summary["counters"]
    return {priority for priority in range(8) if counters.get(f"peak_queue_bytes_{priority}")}


@pytest.mark.parametrize("host", [{}, {"stack": "linux"}, {"rdma": {}}], ids=["model", "linux", "rdma"])
def test_ecmp_goes_by_each_field_of_the_header_and_not_by_its_sender(lab, host):
    output = lab.run(experiment(python("0-1", FRAMES % FIELDS), host={**host, "ipv6": True}, **TRACED))
    of_packets = uplinks_by(output, lambda row: int(row["bytes"]))
    assert len(of_packets) == 48 * len(FIELDS) and all(len(some) == 1 for some in of_packets.values())
    of_fields = uplinks_by(output, lambda row: FIELDS[int(row["bytes"]) // 100 - 1])
    assert {field: len(some) for field, some in of_fields.items()} == dict.fromkeys(FIELDS, 4)


def test_a_dpdk_generators_flows_spread_and_have_its_priority(lab):
    sends = "--forward-mode=txonly --txonly-multi-flow --txpkts=1500 --tx-ip=198.18.0.1,198.18.0.5"
    sender = {**pmd(0, sends, [(START_S, "start"), (0.0002, "stop"), (0.001, "quit")]), "priority": 3}
    output = lab.run(experiment(sender, topology={**TWO_RACKS, "latency": "50us"}, host=OWNED,
                                trace={"packets": "all"}))
    assert len(uplinks_by(output, lambda row: 0)[0]) == 4
    assert priorities(output) == {3}


@pytest.mark.parametrize("key, value", [("packet_cost", "5us"), ("packet_cost", "0..1us"),
                                        ("byte_cost", "1ns"), ("nic_queue", "9kB")])
def test_what_only_sockets_obey_is_refused_beside_dpdk(lab, key, value):
    host = {key: value, "nic_owner": "dpdk"}
    assert f"host.{key}" in lab.run(experiment(program(0, "true"), host=host), status=2).process.stderr
    lab.run(experiment(program(0, "true"), host={**host, "overrides": [{"hosts": 1, "nic_owner": "stack"}]}))


def test_an_address_handles_label_chooses_the_path_and_its_level_outranks_the_programs_priority(lab):
    sender = program(0, TEST_GUESTS / "rdma_cases", "spraying", "198.18.0.5", priority=3)
    output = lab.run(experiment(sender, host={"rdma": {}}, **TRACED))
    of_labels = uplinks_by(output, lambda row: row["bytes"])
    assert len(of_labels) == 64 and all(len(some) == 1 for some in of_labels.values())
    assert len(set.union(*of_labels.values())) == 4
    assert priorities(output) == {3, 5}


def test_connections_and_their_managers_messages_have_the_programs_priority(lab):
    ping = "rping", "-C", 3, "-a", "198.18.0.1"
    ends = program(0, *ping, "-s", priority=3), program(4, *ping, "-c", start="1ms", priority=3)
    assert priorities(lab.run(experiment(*ends, topology=TWO_RACKS, host={"rdma": {}}))) == {3}


def player(hosts, *options, **settings):
    return program(hosts, GUESTS / "rdma", "{index}", "{flows}", *options, **settings)


@pytest.mark.parametrize("players", [
    [player([0, 2]), player(1, priority=1)],
    [player([0, 1], "--priority", 2), player(2)],
    [player(0, classes=["a"], priority=1), player(0, priority=2), player(1),
     player(2, classes=["a"]), player(2, classes=["b"])]], ids=["entry", "option", "sharing"])
def test_rdma_players_of_unlike_priorities_finish_their_flows(lab, players):
    rows = ["flow,src,dst,bytes,start_ns,class,after"]
    for src, dst, kind in (0, 2, "a"), (0, 2, "b"), (1, 2, "a"), (1, 2, "b"), (2, 0, "a"), (2, 0, "b"):
        first = len(rows)
        rows.append(f"{first},{src},{dst},20000,500000,{kind},")
        rows.append(f"{first + 1},{src},{dst},20000,0,{kind},{first}")
    (lab.inputs / "flows.csv").write_text("\n".join(rows) + "\n")
    output = lab.run(experiment(*players, topology=fat_tree(1, 1, 3), host={"rdma": {}}, stop="20ms",
                                traffic={"file": "flows.csv"}))
    assert [float(flow["slowdown"]) < 99 for flow in output.table("flows.csv")] == [True] * 12


def test_a_host_may_have_many_rdma_players(lab):
    rows = ["flow,src,dst,bytes,start_ns,class,after"]
    for job in range(11):
        rows += [f"{2 * job},0,1,9000,500000,j{job},", f"{2 * job + 1},0,1,9000,0,j{job},{2 * job}"]
    (lab.inputs / "flows.csv").write_text("\n".join(rows) + "\n")
    players = [player("0-1", classes=[f"j{job}"]) for job in range(10)] + [player("0-1")]
    output = lab.run(experiment(*players, host={"rdma": {}}, stop="20ms", traffic={"file": "flows.csv"}))
    assert output.summary["reason"] == "every flow finished"


def test_rdma_players_that_disagree_on_their_messages_fail_the_run(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,20000,500000\n")
    output = lab.run(experiment(player(0), player(1, "--message", 4096), host={"rdma": {}},
                                traffic={"file": "flows.csv"}), status=1)
    assert "the same --message" in output.text(0, "stderr")
