"""The verbs and rdma_cm, through the machine's own libraries."""
import os

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, program
from stock import run_everywhere

CASES = TEST_GUESTS / "rdma_cases"
RDMA = {"rdma": {}}


def server_and_client(*command, **settings):
    return experiment(program(0, *command), program(7, *command, "198.18.0.1", start="100us"),
                      **{"host": RDMA, **settings})


@pytest.mark.parametrize("case", [
    "errors", "misuse", "atomics_and_fences", "shared_receives_and_events", "sparse", "unmapping",
    "first_writes", "fork_safety", "shared_memory", "deregistering", "moving", "protecting",
    "protecting_and_unmapping", "freeing", "truncating", "revoking", "leaving", "establishing",
    "counting_shared_receives", "time_wait", "listening_on_loopback", "listening_on_both_families",
    "listening_on_two_addresses", "listening_on_a_shared_port", "packet_numbers",
    "building_requests", "building_all_or_none", "stamping", "building_long_batches", "posting_long_lists",
    "completing_within_a_poll", "writing_unsignaled"])
def test_within_a_host(lab, case):
    output = lab.run(experiment(program(0, CASES, case), host=RDMA))
    assert output.text(0) == "right\n"
    assert ("RDMA: IBV_QPT_RAW_PACKET" in output.process.stdout) == (case == "misuse")
    assert len(output.summary["unsupported_calls"]) == (case == "misuse")


def test_what_the_library_refuses_by_itself_is_named_too(lab):
    output = lab.run(experiment(program(0, CASES, "refusing"), host=RDMA))
    assert output.text(0) == "right\n"
    named = " ".join(output.summary["unsupported_calls"])
    for words in "xrcd", "alloc_mw", "rate_limit", "rereg_mr", "dmabuf", "binding", "VLAN":
        assert words in named


def test_a_deregistered_key_fails_a_message_under_selective_repeat_too(lab):
    settings = experiment(program(0, CASES, "deregistering"), host={"rdma": {"transport": "swift"}})
    assert lab.run(settings).text(0) == "right\n"


@pytest.mark.parametrize("cpu", [{}, {"cpu": "counted", "cores": 2}])
def test_the_device_works_after_the_final_sigterm_and_counts_nothing(lab, cpu):
    output = lab.run(experiment(program(0, CASES, "draining_at_the_end"), host={**RDMA, **cpu}, stop="50ms"))
    assert output.text(0) == "right\n"
    assert not output.summary["unsupported_calls"]
    assert "retries" not in output.process.stdout + output.process.stderr


def test_hosts_have_no_devices_unless_asked(lab):
    script = "ls /dev/infiniband || ls /sys/class/infiniband || echo none"
    assert lab.run(experiment(program(0, "sh", "-c", script))).text(0) == "none\n"


def test_every_byte_arrives_under_loss_and_fork(lab):
    settings = server_and_client(TEST_GUESTS / "rdma_bytes", faults=[{"link": "h0<>tor0", "loss": "1%"}])
    output = run_everywhere(lab, settings)
    assert output.text(0) == output.text(7) == "right\n"
    assert output.summary["packets"]["dropped"] > 30


@pytest.mark.parametrize("cpu", [{}, {"cpu": "counted", "cores": 3}], ids=["free", "counted"])
def test_threads_get_the_right_bytes_from_all_kinds_of_work_under_loss(lab, cpu):
    topology = fat_tree(2, 1, 2)
    topology["fat_tree"]["wiring"] = "rails"
    settings = experiment(program("all", TEST_GUESTS / "rdma_mixture", "{index}", "{hosts}", 16),
                          topology=topology, host={**RDMA, **cpu, "nics": 2}, stop="200ms" if cpu else "6ms",
                          faults=[{"link": "h0<>tor0.0", "loss": "1%"}])
    output = run_everywhere(lab, settings)
    assert [output.text(host).split()[-1:] for host in range(4)] == [["right"]] * 4
    for host in range(4):  # each got some unreliable messages, and some datagrams
        lanes = [line.split() for line in output.text(host).splitlines()[:-1]]
        assert all(sum(int(lane[column]) for lane in lanes) > 0 for column in (1, 2))
    general = lab.run(settings, env={**os.environ, "SLOWLIGHT_TEST_WITHOUT": "nic_shortcuts"})
    assert general.digest == output.digest


def test_connections_are_made_and_refused_under_heavy_loss(lab):
    output = lab.run(server_and_client(CASES, "connections", faults=[{"link": "h0<>tor0", "loss": "20%"}]))
    assert output.text(0) == output.text(7) == "right\n"
    assert output.summary["packets"]["dropped"] > 20


def test_a_request_that_is_repeated_on_a_long_path_is_shown_once(lab):
    topology = {**fat_tree(2, 2, 2), "latency": "400us"}
    output = lab.run(server_and_client(CASES, "rejecting", topology=topology))
    assert output.text(0) == output.text(7) == "right\n"
    assert output.summary["packets"]["sent"] == 6


def test_a_repeated_rejection_has_the_programs_words(lab):
    faults = [{"link": "h0>tor0", "loss": "100%", "until": "500us"}]
    output = lab.run(server_and_client(CASES, "rejecting_with_words", faults=faults))
    assert output.text(0) == output.text(7) == "right\n"
    assert output.summary["packets"]["dropped"] == 1


def test_another_plane_and_a_static_rate_are_refused(lab):
    topology = fat_tree(1, 1, 2)
    topology["fat_tree"]["wiring"] = "planes"
    output = lab.run(experiment(program(0, CASES, "paths"), topology=topology, host={**RDMA, "nics": 2}))
    assert output.text(0) == "right\n"
    assert ["static_rate" in str(call) for call in output.summary["unsupported_calls"]] == [True]


def test_packets_for_a_nic_on_another_island_are_dropped_by_a_switch(lab):
    graph = {"hosts": 2, "switches": ["both", "a", "b"], "links": [["0-1", "both"], [0, "a"], [1, "b"]]}
    ping = ["ibv_rc_pingpong", "-d", "roce1", "-g", "0", "-n", "1", "-e"]
    ends = program(0, *ping, expect="any"), program(1, *ping, "h0", start="1ms", expect="any")
    output = lab.run(experiment(*ends, topology={"graph": graph}, host=RDMA, stop="10ms"))
    assert {row["reason"] for row in output.table("drops.csv.zst")} == {"no_route"}


def test_waits_are_skipped_and_see_each_packet_at_its_time(lab, monkeypatch):
    settings = server_and_client(CASES, "waits")
    skipped = run_everywhere(lab, settings)
    assert [row.split()[2] for row in skipped.text(0).splitlines()[:-1]] == ["1"] * 12
    monkeypatch.setenv("SLOWLIGHT_TEST_WITHOUT", "skipping")
    plain = lab.run({**settings, "host": {**RDMA, "per_process": 1}})
    assert plain.host_files() == skipped.host_files()
    assert plain.digest == skipped.digest
