"""What the RDMA NIC puts on the network, and how the results count it."""
import re
import struct
import subprocess
import zlib

import pytest

from harness import GUESTS, experiment, fat_tree, flow_experiment, program, slowlight
from machines import assert_outlives_a_kill_and_a_move

LOSSLESS = {"shared_buffer": {"size": "4MB"}, "pfc": {"priorities": [0]}}
MARKING = {**LOSSLESS, "ecn": {"min": "20kB", "max": "80kB"}}


def to_h0(lab, senders, size, **settings):
    rows = "".join(f"{host},0,{size},20000\n" for host in senders)
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n" + rows)
    return experiment(program("all", GUESTS / "rdma", "{index}", "{flows}"),
                      traffic={"file": "flows.csv", "payload": "fresh"}, **{"host": {"rdma": {}}, **settings})


def packets_of(capture):
    data, at = capture.read_bytes(), 24
    while at < len(data):
        length, = struct.unpack_from("<I", data, at + 8)
        yield data[at + 16:(at := at + 16 + length)]


def test_a_capture_is_roce(lab):
    measure = {"pcap": {"hosts": [0], "snap": "4200B"}}
    capture = lab.run(to_h0(lab, [1, 7], 400_001, switch=MARKING, measure=measure)).path / "pcap" / "h0.pcap"

    def tshark(condition, field):
        command = ["tshark", "-n", "-r", capture, "-o", "ip.check_checksum:TRUE", "-Y", condition,
                   "-T", "fields", "-e", field]
        return [int(word, 0) for word in subprocess.check_output(command, text=True).split()]

    first, middle, last, acknowledge, cnp = 6, 7, 9, 17, 0x81
    assert tshark("ip.src == 198.18.0.8", "infiniband.bth.opcode") == [first] + [middle] * 96 + [last]
    assert set(tshark("ip.src == 198.18.0.1", "infiniband.bth.opcode")) == {acknowledge, cnp}
    assert tshark("infiniband.reth", "infiniband.reth.dmalen") == [400_001] * 2
    assert tshark("infiniband.immdt", "infiniband.bth.padcnt") == [3] * 2
    assert tshark("_ws.expert || _ws.malformed", "frame.number") == []
    for packet in packets_of(capture):
        covered = bytearray(packet[:-4])
        for changeable in 1, 8, 10, 11, 26, 27, 32:
            covered[changeable] = 0xff
        assert packet[-4:] == struct.pack("<I", zlib.crc32(b"\xff" * 8 + covered))


def test_goodput_has_each_byte_once_and_the_counters_every_repeat(lab):
    output = lab.run(to_h0(lab, [7], 2_000_000, faults=[{"link": "h0<>tor0", "loss": 0.01}],
                           measure={"goodput": [0], "interval": "10us"}))
    slowlight("verify", output.path)
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 2_000_000
    repeats = int(output.table("hosts.csv")[7]["sent"]) - 489
    assert output.summary["counters"]["retransmissions"] == repeats > 0


def test_an_incast_pauses_nics_without_loss_and_dcqcn_spares_most_of_that(lab):
    def paused_ns(switch):
        output = lab.run(to_h0(lab, range(1, 8), 4_000_000, switch=switch))
        assert output.summary["packets"]["dropped"] == output.summary["counters"]["retransmissions"] == 0
        return sum(int(row["paused_ns"]) for row in output.table("counters.csv") if row["node"][0] == "h")

    assert paused_ns(MARKING) < paused_ns(LOSSLESS | {"ecn": "off"}) / 4


@pytest.mark.parametrize("host", [0, 7])
def test_a_host_and_its_nic_do_the_same_alone(lab, host):
    output = lab.run(to_h0(lab, [1, 7], 500_000, switch=MARKING), "--local", 3)
    printed = slowlight("replay", output.path, "--host", host, "--threads", 2).stderr
    assert int(re.findall(r"all (\d+) sends are as recorded", printed)[0]) > 60


def test_messages_under_way_outlive_a_kill_and_a_move(lab):
    settings = to_h0(lab, range(1, 8), 4_000_000, switch=MARKING, stop="6ms",
                     faults=[{"link": "h7<>tor3", "loss": 0.01}])
    assert_outlives_a_kill_and_a_move(lab, settings)


def test_a_sockets_packets_cross_the_bus_at_both_ends(lab):
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,31,50000,20000\n0,31,4096,200000\n")
    plain, delayed = (lab.run(flow_experiment(traffic={"file": "flows.csv"}, host=host)).table("flows.csv")
                      for host in ({}, {"rdma": {"pcie_delay": "700ns"}}))
    more = [float(after[time]) - float(before[time])
            for before, after in zip(plain, delayed) for time in ("fct_ns", "ideal_ns")]
    assert more == [1400, 1375, 1400, 1400], "the first's ideal is that of verbs' shorter packets"


def test_the_round_trips_that_programs_are_told_cross_the_bus_four_times(lab):
    def told(host):
        tells = program(0, "sh", "-c", "echo $SLOWLIGHT_RTT_NS")
        return int(lab.run(experiment(tells, traffic={"permutation": {"size": "1B"}}, host=host)).text(0))

    assert told({"rdma": {}}) - told({}) == 2000


@pytest.mark.parametrize("switch", [{}, LOSSLESS])
def test_the_sockets_delays_do_not_lengthen_the_players_timeout(lab, switch):
    outage = {"links": "host", "share": 1, "down": True, "at": "99us", "until": "200us", "reroute": "never"}
    plain, delayed = (
        lab.run(experiment(program("all", "rdma", "{index}", "{flows}"), program(0, "true"),
                           topology=fat_tree(1, 2, 1), host={"rdma": {}, **delays}, switch=switch,
                           faults=[outage],
                           traffic={"incast": {"senders": 1, "size": "1kB"}})).table("flows.csv")[0]["fct_ns"]
        for delays in ({}, {"tx_delay": "20us", "rx_delay": "20us..30us"}))
    assert int(plain) > 1_000_000 and delayed == plain


@pytest.mark.parametrize("rdma, mtu, words", [
    ({"parameters": {"acks": 1}}, 4200, "has no parameter acks. It has ack_every"),
    ({"parameters": {"increase_interval": 55}}, 4200, "needs increase_interval to be from"),
    ({}, 300, "needs an MTU of at least 512")])
def test_unfit_settings_are_refused(lab, rdma, mtu, words):
    settings = to_h0(lab, [1], 1, host={"rdma": rdma}, topology=fat_tree(mtu=mtu))
    assert words in lab.run(settings, status=2).process.stderr
