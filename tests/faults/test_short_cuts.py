"""Cuts and pauses that end a second before the default timeout: no recovery, and at most a second more."""
import signal
import time
from itertools import pairwise

import pytest

from record import Timeline
from stage import ALL_PLAY, EXPERIMENT, PLAIN, SETTLE_S, TIMEOUT, TIMEOUT_S

BOTH_WAYS = "input", "output"


def assert_moved_within_a_second_of(ends, stage):
    moves = sorted(each["wall"] for each in Timeline(stage.output, stage.watched).clocks)
    for end in ends:
        stood = [later - end for earlier, later in pairwise(moves) if earlier < end < later]
        assert stood and stood[0] <= 1, stage.log()


@pytest.mark.parametrize("hooks, peers", [(BOTH_WAYS, None), (["input"], None), (["output"], None),
                                          (BOTH_WAYS, [0, 2])], ids=["both", "input", "output", "workers"])
def test_cuts_of_a_worker_are_ridden_out(stage, expected, hooks, peers):
    stage.run(3, "--on-failure", "abort", *([ALL_PLAY] if peers else []))
    ends = []
    for seconds in 4, 7, 8.8:  # the rest of nine seconds is for making the cut and healing it
        stage.reach()
        began = time.monotonic()
        stage.cut(1, hooks, peers)
        stage.outage("1 cut", seconds - SETTLE_S - (time.monotonic() - began), ridden_out=True,
                     only_links=bool(peers))
        ends.append(time.time())
        stage.heal(1)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    assert_moved_within_a_second_of(ends, stage)


def test_a_cut_is_ridden_out_after_one_that_made_a_handshake_slow(stage):
    """The first ends with the answer to the worker's oldest SYN. The kernel ends both."""
    stage.run(1, "--on-failure", "abort")
    stage.reach()
    stage.shell(0, "nft 'table ip t { set ender { type inet_service; }; "
                   "set healed { type ipv4_addr; flags dynamic; }; "
                   "set cut { type ifname; flags timeout; }; "
                   "chain c { type filter hook input priority 0; iifname @cut drop; "
                   "tcp dport @ender add @healed { ip daddr }; iif eth0 ip daddr != @healed drop; }; }'")
    found = stage.path / "dialing"
    stage.shell(0, f"until ss -Htn state syn-sent | grep . >{found}; do sleep 0.02; done")
    time.sleep(2.5)
    stage.shell(0, f"nft add element ip t ender {{ {found.read_text().split()[2].rpartition(':')[2]} }}; "
                   "until nft list set ip t healed | grep -q elements; do sleep 0.02; done; sleep 0.2; "
                   "nft add element ip t cut { eth0 timeout 7s }")
    assert stage.exit_status() == 0, stage.log()


@pytest.mark.parametrize("name, wrapper", [(0, ()), ("head", ()), (0, PLAIN)], ids=["0", "head", "plain"])
def test_losing_only_long_packets_is_ridden_out(stage, name, wrapper):
    """Those to this machine, for 7 s from the first, while heartbeats are still acknowledged. Left alone,
    the kernel tries again after 6 and 13 s. It ends the cut itself."""
    stage.wrapper = wrapper
    stage.boot(0)
    long = "iif eth0 meta length gt 600"
    stage.shell(name, "nft 'table ip t { set now { type ipv4_addr; flags timeout, dynamic; }; "
                      "set ever { type ipv4_addr; flags dynamic; }; "
                      "chain c { type filter hook input priority 0; "
                      f"{long} ip saddr != @ever add @ever {{ ip saddr }} "
                      f"add @now {{ ip saddr timeout 7s }}; {long} ip saddr @now drop; }}; }}'")
    stage._coordinate(1, "run", *EXPERIMENT, "-o", stage.output, "--on-failure", "abort")
    assert stage.exit_status() == 0, stage.log()


@pytest.mark.parametrize("name", [0, 1])
def test_so_is_such_a_loss_in_the_own_firewall_of_an_ordinary_user(stage, name):
    """The kernel counts those tries as probes. One of the two workers is the accepting end."""
    stage.wrapper = PLAIN
    stage.run(2, "--on-failure", "abort", ALL_PLAY)
    stage.reach()
    peer = stage.ip(1 - name)
    stage.shell(name, "nft 'table ip t { set now { type ipv4_addr; flags timeout; "
                      f"elements = {{ {peer} timeout 7s }}; }}; "
                      "chain c { type filter hook output priority 0; "
                      "ip daddr @now meta length gt 600 drop; }; }'")
    assert stage.exit_status() == 0, stage.log()


@pytest.mark.parametrize("name", [0, 1])
def test_a_worker_whose_own_firewall_drops_its_long_packets_for_good_is_left_out(stage, expected, name):
    stage.run(2, *TIMEOUT)
    stage.reach()
    stage.filter(name, "output", f"ip daddr {stage.ip(1 - name)} meta length gt 600 drop")
    began = time.monotonic()
    stage.wait_for(lambda: "new progress" in stage.log())
    assert time.monotonic() - began < 4 * TIMEOUT_S
    stage.assert_promises_held(expected)


@pytest.mark.parametrize("name", [1, "head"])
def test_a_long_pause_is_ridden_out(stage, expected, name):
    stage.run(3, "--on-failure", "abort")
    stage.reach(1)
    stage.signal(signal.SIGSTOP, name)
    time.sleep(8.9)
    end = time.time()
    stage.signal(signal.SIGCONT, name)
    assert stage.assert_promises_held(expected)["recoveries"] == 0
    assert_moved_within_a_second_of([end], stage)


def test_a_pulled_cable_is_ridden_out(stage, expected):
    """Without a carrier the neighbours are forgotten, and ARP is tried only once a second."""
    stage.run(3, "--on-failure", "abort")
    for seconds in 8.2, 8.7:
        stage.reach()
        began = time.monotonic()
        stage.shell("switch", "ip link set port1 down")
        time.sleep(max(0, began + seconds - time.monotonic()))
        stage.shell("switch", "ip link set port1 up")
    assert stage.assert_promises_held(expected)["recoveries"] == 0
