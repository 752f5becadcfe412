"""SO_MAX_PACING_RATE on the model's datagram sockets."""
import json

import pytest

from harness import experiment, fat_tree
from linux_hosts import python

READER = """
    import socket, time
    end = socket.socket(type=socket.SOCK_DGRAM)
    end.bind(("", 9))
    print([[end.recv(9999)[0], time.monotonic_ns()] for _ in range(40)])"""


def arrivals(lab, lifts_at=None, **host):
    """Of 40 datagrams, one each 10 us."""
    sender = python(0, f"""
        import socket, time
        end = socket.socket(type=socket.SOCK_DGRAM)
        end.setsockopt(socket.SOL_SOCKET, 47, 125_000_000)
        for number in range(40):
            if number == {lifts_at}:
                end.setsockopt(socket.SOL_SOCKET, 47, -1)
            end.sendto(bytes([number]) * 1222, ("198.18.0.2", 9))
        time.sleep(0.01)""", start="1ms")
    output = lab.run(experiment(sender, python(1, READER), topology=fat_tree(1, 1, 2), host=host))
    numbers, times = zip(*json.loads(output.text(1)))
    assert numbers == tuple(range(40))
    return times


@pytest.mark.parametrize("delay, least, most", [("50us", 50_000, 50_000), ("40us..48us", 40_000, 48_000)])
def test_each_packet_pays_its_tx_delay_after_its_turn(lab, delay, least, most):
    later = [late - early for early, late in zip(arrivals(lab), arrivals(lab, tx_delay=delay))]
    assert least <= min(later) and max(later) <= most and max(later) - min(later) >= (most - least) / 2


def test_a_socket_that_lifts_it_keeps_its_order(lab):
    times = arrivals(lab, lifts_at=20)
    assert times[-1] - times[19] < 3000
