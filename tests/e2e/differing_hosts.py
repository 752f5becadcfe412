"""Experiments around the guest that shows a host's clocks, delays and outages."""
from harness import TEST_GUESTS, experiment, fat_tree, program

GUEST = TEST_GUESTS / "differing_static"
MS = 10**6
STACKS = ["model", "linux"]


def pair(*programs, **settings):
    return experiment(*programs, topology=fat_tree(1, 1, 2), **settings)


def to_sink(*command, **settings):
    return pair(program(0, GUEST, *command, start="100us"), program(1, GUEST, "sink"),
                **{"stop": "2s", **settings})


def numbers(output, host):
    return [[int(word) for word in line.split()] for line in output.text(host).splitlines()]
