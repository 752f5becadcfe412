"""The edges of Internet sockets: ports, failing calls, flags and options, and a program's priority."""
import json
import shutil
from pathlib import Path

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, program
from stock import agrees_with_linux
from programs.test_guest_calls import cases_of

PEER = "198.18.0.2"


def guest(lab, host, *words, **settings):
    shutil.copy(Path(__file__).with_name("ip_guest.py"), lab.inputs)
    script = shutil.copy(Path(__file__).with_name("socket_guest.py"), lab.inputs)
    return program(host, "/usr/bin/python3", "-B", script, *words, **settings)


def alone(lab, *words, **settings):
    output = lab.run(experiment(guest(lab, 0, *words), **settings))
    return output, json.loads(output.text(0) or "null")


def sniffed(lab, sender, **settings):
    programs = guest(lab, 0, sender, PEER, start="100ms", **settings), guest(lab, 1, "sniff")
    return json.loads(lab.run(experiment(*programs)).text(1))


@pytest.mark.parametrize("name, case", cases_of("socket_edge_calls", "raw_calls"))
def test_calls_agree_with_linux(lab, name, case):
    agrees_with_linux(lab, TEST_GUESTS / name, case)


def test_each_packet_that_leaves_gives_a_writable_edge(lab):
    _, times = alone(lab, "send_for_each_edge", PEER, topology=fat_tree(rate="1Gbps"))
    gaps = [later - earlier for earlier, later in zip(times[1:], times[2:])]
    assert len(times) == 30
    assert gaps == [(4028 + 38) * 8] * 28


def test_a_program_s_priority_is_for_sockets_that_set_none(lab):
    assert dict(sniffed(lab, "send_each_way", priority=7)) == {
        "plain": 0xe0, "own": 0x20, "zero": 0, "ecn": 0xe2, "ecn off": 0xe0, "own, then ecn": 2,
        "message": 0x40, "message ecn": 0xe1, "tcp": 0xe0, "child": 0xe0}


def test_a_priority_beyond_the_last_is_refused(lab):
    output = lab.run(experiment(program(0, "true", priority=8)), status=2)
    assert "priority" in output.process.stderr


def test_the_end_of_a_record_ends_a_segment(lab):
    assert [text for text, _ in sniffed(lab, "send_records")] == ["ab", "cd"]


def test_a_datagram_shorter_than_it_claims_is_bad_where_nothing_trims(lab):
    output, _ = alone(lab, "send_too_long", PEER)
    assert [row["reason"] for row in output.table("drops.csv.zst")] == ["bad_packet"]
    assert output.summary["packets"]["sent"] == 1


def test_every_ephemeral_port_is_found(lab):
    assert alone(lab, "use_up_ports")[1] == [28232, ["EADDRINUSE", "EAGAIN"], [32768, 60999]]


def test_time_wait_holds_a_port_for_a_minute(lab):
    assert alone(lab, "outlast_time_wait", stop="100s")[1] == ["EADDRINUSE", None]


def test_a_client_stays_in_the_backlog_while_descriptors_are_short(lab):
    assert alone(lab, "accept_without_a_descriptor")[1] == ["EMFILE", "kept"]


def test_a_list_of_sockets_obeys_its_filter(lab):
    assert alone(lab, "list_filtered")[1] == [[3, 4], [2]]


def test_each_refusal_is_named(lab):
    output, errors = alone(lab, "ask_for_what_is_lacking", PEER)
    assert all(errors)
    assert set(output.summary["unsupported_calls"]) >= {
        "multicast", "broadcast", "MSG_PROBE", f"ioctl {0x890b}", "netlink message to other than the kernel",
        "frame of type IPv4 with no such packet in it", "control message SOL_SOCKET 37"}
