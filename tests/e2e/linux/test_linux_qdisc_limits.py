"""The default qdisc's limits are raised with the sockets' buffers."""
import pytest

from harness import fat_tree
from linux_hosts import linux, python

BURST = """
import socket
sender = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(30000):
    sender.sendto(bytes({}), ("198.18.0.2", 9))
"""


def burst(lab, size, **settings):
    return lab.run({"topology": {**fat_tree(1, 1, 2), "rate": "800Gbps"},
                    "host": {**linux(**settings), "call_cost": "0ns"},
                    "programs": [python(0, BURST.format(size))]})


# Linux's own buffer holds more small datagrams than fq takes of one flow.
@pytest.mark.parametrize("qdisc, size",
                         [("fq_codel", 100), ("fq", 4000), ("codel", 100), ("pfifo_fast", 100),
                          ("pfifo", 100), ("bfifo", 1400), ("pfifo_head_drop", 100), ("sfq", 1400)])
def test_a_blocking_socket_waits_before_its_qdisc_overflows(lab, qdisc, size):
    assert not (burst(lab, size, qdisc=qdisc).path / "unsent.csv").exists()


def test_pfifo_fast_takes_the_largest_buffers(lab):
    assert not (burst(lab, 100, qdisc="pfifo_fast", interrupt_delay="1ms").path / "unsent.csv").exists()


def test_linuxs_own_limits_can_be_had(lab):
    output = burst(lab, 100, sysctl={"net.core.default_qdisc_scale": 1})
    assert int(output.table("unsent.csv")[0]["dropped"]) > 1000
