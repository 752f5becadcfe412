#!/usr/bin/python3
"""Holds every flow of the bundled transports to its fair share, and prints a table as CSV.

    bench/baseline_shares.py all
    bench/baseline_shares.py rdma-swift --patterns staggered reroute
    bench/baseline_shares.py hpcc --patterns --draws 20 --seed 7

The flows are endless. `least` and `most` are of their goodputs in the last half of the run, each over the
flow's max-min fair share, and `total` is of their sum. A row is `wrong` if one is out of bounds, and then the
exit status is 1. A drawn pattern has its own senders, rates, latency and starts, and is named by its seed.
"""
import argparse
import csv
import itertools
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from baseline_grid import FRAMING_BYTES, HEADER_BYTES
from papers import Row, Settings, make_parser, print_table, run

MTU = 4200
SHARE_MIN, SHARE_MAX, TOTAL_MIN = 0.5, 1.5, 0.85
PAUSING = {"shared_buffer": {"size": "32MB"}, "pfc": {"priorities": [0, 3]}}
MARKING = {"ecn": {"min": "40kB", "max": "160kB", "probability": 1, "at": "dequeue"}}

# The switches that each is meant for. `transport` serves the shortest flow first, so it has no fair shares.
SWITCHES = {"transport": {}, "ndp": {"port_buffer": "34kB", "trim": {}}, "tcp": MARKING, "sctp": {},
            "hpcc": PAUSING | {"telemetry": True}, "rdma-hpcc": PAUSING | {"telemetry": True},
            "rdma-dcqcn": PAUSING, "rdma-swift": {"port_buffer": "4MB"}, "rdma-nscc": MARKING}
HEADERS = HEADER_BYTES | {"rdma-dcqcn": 44, "rdma-hpcc": 136, "rdma-swift": 52, "rdma-nscc": 52}


@dataclass(frozen=True)
class Pattern:
    """On a ring of five switches. Hosts 0 to 3 are at the first, 4 at the next, and 5 at the farthest."""
    fair_gbps: dict[tuple[int, int], float]  # by a flow's hosts
    starts_us: tuple[int, ...] = ()          # of the first flows; the others start at 100
    host_gbps: dict[int, int] = field(default_factory=dict)  # of those that do not have 100
    latency_ns: int = 1000
    payload: int = 4096
    faults: list[Settings] = field(default_factory=list)


THREE_TO_ONE = {(source, 0): 100 / 3 for source in (1, 2, 3)}
PATTERNS = {
    "staggered": Pattern(THREE_TO_ONE, starts_us=(100, 1100, 2100)),
    "distances": Pattern({(source, 0): 100 / 3 for source in (1, 4, 5)}),
    "rates": Pattern({(1, 0): 37.5, (2, 0): 37.5, (3, 0): 25}, host_gbps={3: 25}),
    "both-ways": Pattern({(4, 0): 100, (0, 4): 100}),
    "small": Pattern(THREE_TO_ONE, payload=512),
    "reroute": Pattern({(4, 0): 50, (4, 1): 50}, faults=[{"link": "s0<>s1", "down": True, "at": "1ms"}]),
}


def draw_pattern(seed: int) -> Pattern:
    """Two to four hosts send to host 0. Only their NICs and its own limit them."""
    draw = random.Random(seed)
    senders = draw.sample(range(1, 6), draw.randint(2, 4))
    rates = {host: draw.choice([25, 50, 100, 200, 400]) for host in senders} | {0: draw.choice([50, 100])}
    fair: dict[tuple[int, int], float] = {}
    for host in sorted(senders, key=lambda host: rates[host]):
        fair[host, 0] = min(rates[host], (rates[0] - sum(fair.values())) / (len(senders) - len(fair)))
    starts = tuple(100 + draw.choice([0, draw.randrange(1000)]) for _ in senders)
    return Pattern(fair, starts, rates, draw.choice([500, 1000, 2000, draw.randrange(500, 3000)]))


def settings_of(name: str, pattern: Pattern, stop_ms: int) -> Settings:
    guest, _, law = name.partition("-")
    ring = [f"s{i}" for i in range(5)]
    links = [{"between": [host, ring[place]], "rate": f"{pattern.host_gbps.get(host, 100)}Gbps"}
             for host, place in enumerate([0, 0, 0, 0, 1, 2])]
    links += [{"between": [ring[i - 1], ring[i]]} for i in range(5)]
    # At a lossless priority, the default timeout would outlast the run.
    timeout = ["--timeout", 10] if law and pattern.faults else []
    half = f"{stop_ms * 500}us"
    return {"topology": {"graph": {"hosts": 6, "switches": ring, "links": links},
                         "latency": f"{pattern.latency_ns}ns", "mtu": MTU},
            "switch": SWITCHES[name], "faults": pattern.faults, "traffic": {"file": "flows.csv"},
            "host": {"rdma": {"transport": law}} if law else {"tcp": {"congestion": "dctcp"}},
            "programs": [{"run": [guest, "{index}", "{flows}", "--payload", pattern.payload, *timeout]}],
            "measure": {"goodput": "all", "goodput_by": "pair", "from": half, "interval": half},
            "stop": f"{stop_ms}ms"}


def play(name: str, pattern_name: str, patterns: dict[str, Pattern], options: argparse.Namespace) -> Row:
    pattern = patterns[pattern_name]
    starts = itertools.chain(pattern.starts_us, itertools.repeat(100))
    flows = "".join(f"{source},{destination},endless,{start * 1000}\n"
                    for (source, destination), start in zip(pattern.fair_gbps, starts))
    with run(settings_of(name, pattern, options.stop_ms), options, flows) as output:
        rows = list(csv.DictReader((output / "goodput.csv").read_text().splitlines()))
    payload = min(4096 if name == "sctp" else pattern.payload, MTU - HEADERS[name])  # that bundles messages
    efficiency = payload / (payload + HEADERS[name] + FRAMING_BYTES)
    gbps = {(int(row["src"]), int(row["dst"])): float(row["gbps"]) / efficiency for row in rows}
    shares = [gbps.get(hosts, 0) / fair for hosts, fair in pattern.fair_gbps.items()]
    total = sum(gbps.get(hosts, 0) for hosts in pattern.fair_gbps) / sum(pattern.fair_gbps.values())
    is_fair = name == "transport" or SHARE_MIN < min(shares) <= max(shares) < SHARE_MAX
    return {"transport": name, "pattern": pattern_name, "least": f"{min(shares):.2f}",
            "most": f"{max(shares):.2f}", "total": f"{total:.2f}",
            "verdict": "right" if is_fair and total > TOTAL_MIN else "wrong"}


def main() -> None:
    parser = make_parser(__doc__, ["all", *SWITCHES])
    parser.add_argument("--patterns", nargs="*", choices=PATTERNS, default=list(PATTERNS))
    parser.add_argument("--draws", type=int, default=0, help="patterns to draw, from the seed on")
    parser.add_argument("--stop-ms", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=2, help="cells that are played at once")
    options = parser.parse_args()
    patterns = {name: PATTERNS[name] for name in options.patterns}
    seeds = range(options.seed, options.seed + options.draws)
    patterns |= {f"seed-{seed}": draw_pattern(seed) for seed in seeds}
    cells = itertools.product(SWITCHES if options.figure == "all" else [options.figure], patterns)
    with ThreadPoolExecutor(options.jobs) as pool:
        rows, judged = itertools.tee(pool.map(lambda cell: play(cell[0], cell[1], patterns, options), cells))
        print_table(rows)
    sys.exit(any(row["verdict"] != "right" for row in judged))


if __name__ == "__main__":
    main()
