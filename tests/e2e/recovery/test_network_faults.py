"""Connections are reset and cut under load, and the results equal the undisturbed run's."""
import os
import shutil
import subprocess
import time

import pytest
import zstandard

import harness
import machines as machines_module
from harness import SLOWLIGHT
from machines import (ALL_PLAY, MS, Machines, assert_whole, await_progress, events, free_port, loaded,
                      results, status, while_alive)
from relay import Relay

pytest_plugins = ["machines"]
TIMEOUT = ("--failure-timeout", "3s")
NFT = shutil.which("nft", path=os.environ["PATH"] + ":/usr/sbin")


@pytest.fixture
def relayed(lab):
    """Three workers. The middle one is reached, and reaches the coordinator, through relays."""
    machines = Machines(lab)
    port = f"127.0.0.1:{free_port()}"
    control, data = Relay(machines.address), Relay(port)
    output = machines.start(loaded(), 3, ALL_PLAY, *TIMEOUT, alone=True)
    for name in range(3):
        if name == 1:
            machines.add(name, "--listen", port, "--advertise", data.address, join=control.address)
        else:
            machines.add(name)
        while_alive(output,
                    lambda: (now := status(output)).get("spares", 0) > name or now.get("partitions"))
    await_progress(output, 2 * MS)
    yield output, control, data, machines.workers[1].pid
    control.close()
    data.close()


@pytest.mark.parametrize("plane", ["control", "data"])
def test_a_reset_connection_loses_no_worker(relayed, expected, plane):
    output, control, data, _ = relayed
    assert b"gossip" not in control.seen  # encrypted, and so are the files, which are compressed first
    assert zstandard.FRAME_HEADER not in control.seen[:100_000]
    (control if plane == "control" else data).reset()
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 1 and output.summary["partitions"] == 3


@pytest.mark.parametrize("directions", [{"in"}, {"out"}, {"in", "out"}])
def test_a_worker_that_is_cut_off_from_the_coordinator_is_left_out(relayed, expected, directions):
    output, control, _, victim = relayed
    control.swallowed = directions
    assert victim not in await_progress(output, 0, recoveries=1)
    control.swallowed = set()
    assert_whole(output, expected)


def test_a_black_hole_between_workers_that_still_acknowledges(relayed, expected):
    output, _, data, _ = relayed
    data.swallowed = {"in"}
    assert_whole(output, expected)
    assert "wait for each other" in events(output) and output.summary["partitions"] == 2


@pytest.fixture
def firewall(lab, monkeypatch):
    """Moves the test's processes to a network namespace of their own, in which packets can be dropped."""
    if not NFT or subprocess.run(["unshare", "--net", NFT, "add table ip t"], capture_output=True).returncode:
        pytest.skip("needs nftables, and the right to make a network namespace")
    script = "PATH=$PATH:/sbin; ip link set lo up && echo; cat"
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", script],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline()
    enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    wrapper = lab.path / "slowlight"
    wrapper.write_text(f'#!/bin/sh\nexec {" ".join(enter)} {SLOWLIGHT} "$@"\n')
    wrapper.chmod(0o755)
    for module in harness, machines_module:
        monkeypatch.setattr(module, "SLOWLIGHT", wrapper)

    def drop(*matches):
        rules = "".join(f"{match} drop;" for match in matches)
        table = f"table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run([*enter, NFT, "flush ruleset;", table], check=True)
    yield drop
    holder.communicate()


def start_with_known_ports(lab, *options, **settings):
    machines = Machines(lab)
    for name in range(4):
        machines.add(name, "--listen", f"127.0.0.1:{7000 + name}")
    output = machines.start(loaded(**settings), 4, *options)
    await_progress(output, 2 * MS)
    return output


@pytest.mark.parametrize("direction", ["dport", "sport"])
def test_packets_are_lost_one_way_between_workers(expected, lab, firewall, direction):
    output = start_with_known_ports(lab, ALL_PLAY, *TIMEOUT)
    firewall(f"tcp {direction} {{ 7001, 7002 }}")
    assert_whole(output, expected)
    assert "cannot reach" in events(output) and output.summary["partitions"] < 4


def test_workers_take_their_share_again_when_a_cut_heals(expected, lab, firewall):
    output = start_with_known_ports(lab, ALL_PLAY, *TIMEOUT, dilation=3000)
    firewall("tcp dport { 7001, 7002 }")
    assert len(await_progress(output, 0, recoveries=1)) < 4
    firewall()
    assert_whole(output, expected)
    assert "reach each other again" in events(output) and output.summary["partitions"] == 4


def test_a_short_cut_of_everything_just_ends(expected, lab, firewall):
    output = start_with_known_ports(lab, "--failure-timeout", "60s")
    firewall("meta l4proto tcp")
    time.sleep(2)
    assert status(output)["state"] == "frozen"
    firewall()
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 0


@pytest.mark.parametrize("cut", ["meta l4proto tcp", "tcp sport { 7001, 7002 }", "tcp dport { 7001, 7002 }"])
def test_a_cut_that_outlasts_the_kernels_last_timely_retry_is_ridden_out(expected, lab, firewall, cut):
    """TCP tries again after 12.6 s and then after 25.4, which is past the timeout."""
    output = start_with_known_ports(lab, "--failure-timeout", "24s", "--on-failure", "abort")
    firewall(cut)
    time.sleep(14)
    firewall()
    assert_whole(output, expected)
    assert output.summary["recoveries"] == 0


def test_a_run_starts_and_goes_on_where_only_small_datagrams_get_through(lab, firewall):
    """With so many workers a round has several steps."""
    firewall("udp length > 576")
    settings = harness.flow_experiment("100us", stop="400us")
    output = lab.run(settings, "--local", 12, "--threads", 1, "--on-failure", "abort")
    assert results(output) == results(lab.run(settings))
