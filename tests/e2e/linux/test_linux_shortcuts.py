"""The shortcuts of Linux's hosts against their general path. SEEDS=FIRST-LAST draws other runs."""
import os
import random
import re

import pytest

from harness import experiment, fat_tree, program
from linux_hosts import congestion, linux, on_linux, python, write_module
from stock import run_everywhere

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-3").split("-"))
GENERAL = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "dozing slices keys packing"}
SWITCHES = [{"port_buffer": "200kB", "ecn": {"min": "50kB"}},
            {"shared_buffer": {"size": "1600kB"}, "pfc": {}},
            {"port_buffer": "100kB", "trim": {}}]


def drawn(seed):
    draw = random.Random(seed).choice
    player = ["transport", "tcp", "tcp"][seed % 3]
    stack = congestion(draw(["cubic", "bbr"]), offloads=draw([True, True, False]),
                       interrupt_delay=draw(["3us", "8us", "30us"]), qdisc=draw(["fq", "fq_codel"]))
    return experiment(
        program("all", player, "{index}", "{flows}"),
        topology=fat_tree(latency=draw(["500ns", "2us"]), mtu=draw([1500, 4200, 9000])),
        host={**stack, "rx_delay": draw(["0ns", "700ns"]), "tx_delay": draw(["0ns", "0ns", "300ns"])},
        switch=SWITCHES[(seed + 2) % 3], seed=seed, stop="5ms",
        traffic={"sizes": "websearch", "load": 0.7, "start": "100us", "duration": "2ms",
                 "payload": draw(["reused", "reused", "fresh"])},
        faults=[{"links": "host", "share": 0.5, "loss": "0.02%"},
                {"links": "host", "share": 0.2, "rate": "25Gbps", "at": "300us", "until": "400us"}],
        measure={"pcap": {"hosts": [draw(range(8))]}, "goodput": [draw(range(8))], "interval": "10us"})


def assert_alike(quick, general):
    assert quick.digest == general.digest
    assert quick.host_files() == general.host_files()
    assert quick.table("goodput.csv") == general.table("goodput.csv")
    captures = sorted(quick.path.rglob("*.pcap*"))
    assert captures
    for capture in captures:
        assert capture.read_bytes() == (general.path / capture.relative_to(quick.path)).read_bytes()


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_they_change_no_result_under_pauses_marks_loss_faults_captures_and_restores(lab, seed):
    quick = run_everywhere(lab, drawn(seed))
    assert quick.summary["flows"]["finished"] > 10
    assert_alike(quick, lab.run(drawn(seed), env=GENERAL))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1, 2))
def test_payloads_that_nearly_repeat_arrive_as_they_were_sent(lab, seed):
    """Periods change, and single bytes differ. Two priorities overtake each other in the sender's NIC."""
    payloads = f"""
        import random, socket, threading
        def payload(port):
            draw, parts = random.Random({seed} + port), []
            for period in draw.sample([1, 7, 600, 4096, 5000, 20000, 70000], 4):
                part = bytearray(draw.randbytes(period) * (1_500_000 // period))
                for _ in range(40):
                    part[draw.randrange(len(part))] ^= 1
                parts.append(part)
            return b"".join(parts)
        def both(work):
            for port in 1000, 1001:
                threading.Thread(target=work, args=[port]).start()"""
    sender = payloads + """
        def send(port):
            link = socket.create_connection(("h0", port))
            link.setsockopt(socket.SOL_IP, socket.IP_TOS, port % 2 * 64)
            link.sendall(payload(port))
        both(send)"""
    receiver = payloads + """
        def receive(port):
            got = socket.create_server(("", port)).accept()[0].makefile("rb").read()
            print(got == payload(port))
        both(receive)"""
    settings = on_linux(python(0, receiver), python(7, sender, start="1ms"), host=linux(), seed=seed,
                        measure={"pcap": {"hosts": [0]}, "goodput": [0]})
    quick = lab.run(settings)
    assert quick.text(0).split() == ["True", "True"]
    assert_alike(quick, lab.run(settings, env=GENERAL))


READER = r"""
    #include <linux/io.h>
    #include <linux/netdevice.h>

    static int tap(struct sk_buff *skb, struct net_device *device, struct packet_type *type,
                   struct net_device *first)
    {
        static int frames;
        u32 hash = 0;

        if (skb->pkt_type == PACKET_OUTGOING && skb->data_len && ++frames % 20 == 0) {
            for (skb_frag_t *part = skb_shinfo(skb)->frags; skb_frag_size(part) && !hash; part++)
                for (int i = 0; i < skb_frag_size(part); i++)
                    hash = hash * 31 + ((volatile u8 *)ADDRESS)[i];
            pr_info("hash %x\n", hash);
        }
        consume_skb(skb);
        return 0;
    }
    static struct packet_type taps = {.type = htons(ETH_P_ALL), .func = tap};
    static int start(void) { dev_add_pack(&taps); return 0; }
    module_init(start);"""


@pytest.mark.parametrize("address", [
    "skb_frag_address(part)", "phys_to_virt(page_to_phys(skb_frag_page(part)) + skb_frag_off(part))"])
def test_a_module_that_reads_payloads_itself_sees_them_in_every_process(lab, address):
    sender = """
        import os, socket
        os.fork()
        link, part = socket.create_connection(("h0", 9)), bytes(range(251)) * 40
        for _ in range(1000):
            link.sendall(part)"""
    receiver = """
        import socket
        door = socket.create_server(("", 9))
        for _ in range(2):
            print(door.accept()[0].makefile("rb").read() == bytes(range(251)) * 40_000)"""
    reader = write_module(lab, "reader", READER.replace("ADDRESS", address))
    host = {"overrides": [{"hosts": 7, **linux(modules=[reader])}]}
    settings = on_linux(python(0, receiver), python(7, sender, start="1ms"), host=host,
                        measure={"pcap": {"hosts": [0]}, "goodput": [0]})
    quick = run_everywhere(lab, settings)
    assert quick.text(0).split() == ["True", "True"]
    assert len(set(re.findall(r"hash (\w+)", quick.text(7, "dmesg")))) > 5
    assert_alike(quick, lab.run(settings, env=GENERAL))
