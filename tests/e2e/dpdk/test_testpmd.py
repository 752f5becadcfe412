"""Debian's dpdk-testpmd, which never runs outside a host."""
import re

from harness import experiment, fat_tree, program, slowlight
from stock import run_everywhere

START_S = 0.3  # by when it has measured its clock, and started its port


def typist(commands):
    """Perl that prints each command so many seconds after the last."""
    return "$| = 1;" + "".join(f'select undef, undef, undef, {wait}; print "{line}\\n";'
                               for wait, line in commands)


def pmd(host, options, commands, queues=1, eal=""):
    return program(host, "sh", "-c", f"/usr/bin/perl -e '{typist(commands)}' | dpdk-testpmd {eal} "
                   f"--vdev=net_af_packet0,iface=eth0,qpairs={queues} -- -i --no-flush-rx "
                   f"--total-num-mbufs=4096 --rxq={queues} --txq={queues} --nb-cores={queues} {options}")


def across_pods(for_s, queues=1, eal="", sender=""):
    sends = f"--forward-mode=txonly --txpkts=1500 --tx-ip=198.18.0.1,198.18.0.5 {sender}"
    receives = [(START_S, "start"), (0.001 + for_s / 4, "show port stats 0"),
                (for_s / 2, "show port stats 0"), (for_s + 0.002, "stop"), (0, "quit")]
    return experiment(pmd(0, sends, [(START_S + 0.001, "start"), (for_s, "stop"), (0.002, "quit")],
                          eal=eal),
                      pmd(4, "--forward-mode=rxonly", receives, queues, eal),
                      topology=fat_tree(latency="50us"),  # so that its start takes few windows
                      host={"cpu": "counted", "cores": queues + 1, "nic_owner": "af_packet"})


def total(output, host, name):
    return int(re.search(rf"Accumulated.*?{name}: (\d+)", output.text(host), re.S)[1])


def gigabits_received(output):
    """By the receiver's own clock, between its two looks."""
    return int(re.findall(r"Rx-bps: +(\d+)", output.text(4))[1]) / 1e9


def test_fills_a_link_across_pods_with_the_runs_own_counts_on_any_placement(lab):
    output = run_everywhere(lab, across_pods(0.004), kill_ns=(START_S + 0.002) * 1e9)
    sent = total(output, 0, "TX-packets")
    assert total(output, 4, "RX-packets") == sent > 30_000
    assert output.summary["packets"] == {"sent": sent, "delivered": sent, "dropped": 0, "in_flight": 0}
    assert gigabits_received(output) >= 95
    slowlight("verify", output.path)


def test_each_core_has_a_queue(lab):
    output = lab.run(across_pods(0.001, queues=2, eal="--in-memory", sender="--txonly-multi-flow"))
    shares = [int(count) for count in re.findall(r"Queue= \d -+\s+RX-packets: (\d+)", output.text(4))]
    assert len(shares) == 2 and min(shares) > sum(shares) / 3
    assert sum(shares) == total(output, 0, "TX-packets") == output.summary["packets"]["delivered"]


def test_starts_without_huge_pages_and_with_the_pcap_driver(lab):
    command = ("dpdk-testpmd --no-huge -m 256 --no-pci --no-shconf --no-telemetry --lcores=0@0,1@0 "
               "--vdev=net_pcap0,iface=eth0 -- --total-num-mbufs=4096 --forward-mode=rxonly")
    output = lab.run(experiment(program(0, *command.split())))
    assert "start packet forwarding" in output.text(0) and "Port 0 is closed" in output.text(0)
