#!/usr/bin/python3
"""Holds every flow of the bundled transports to its fair share, and prints a table as CSV.

    bench/baseline_shares.py all
    bench/baseline_shares.py rdma-swift --patterns staggered reroute

The flows are endless. `least` and `most` are of their goodputs in the last half of the run, each over the
flow's max-min fair share, and `total` is of their sum. A row is `wrong` if one is out of bounds, and then the
exit status is 1.
"""
import argparse
import csv
import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from baseline_grid import FRAMING_BYTES, HEADER_BYTES
from papers import Row, Settings, make_parser, print_table, run

MTU, IP_AND_UDP_BYTES = 4200, 28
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
    apart_us: int = 0                        # their starts
    slow_host: int | None = None             # has 25 Gb/s
    payload: int = 4096
    faults: list[Settings] = field(default_factory=list)


THREE_TO_ONE = {(source, 0): 100 / 3 for source in (1, 2, 3)}
PATTERNS = {
    "staggered": Pattern(THREE_TO_ONE, apart_us=1000),
    "distances": Pattern({(source, 0): 100 / 3 for source in (1, 4, 5)}),
    "rates": Pattern({(1, 0): 37.5, (2, 0): 37.5, (3, 0): 25}, slow_host=3),
    "both-ways": Pattern({(4, 0): 100, (0, 4): 100}),
    "small": Pattern(THREE_TO_ONE, payload=512),
    "reroute": Pattern({(4, 0): 50, (4, 1): 50}, faults=[{"link": "s0<>s1", "down": True, "at": "1ms"}]),
}


def settings_of(name: str, pattern: Pattern, stop_ms: int) -> Settings:
    guest, _, law = name.partition("-")
    ring = [f"s{i}" for i in range(5)]
    links = [{"between": [host, ring[place]], "rate": "25Gbps" if host == pattern.slow_host else "100Gbps"}
             for host, place in enumerate([0, 0, 0, 0, 1, 2])]
    links += [{"between": [ring[i - 1], ring[i]]} for i in range(5)]
    half = f"{stop_ms * 500}us"
    return {"topology": {"graph": {"hosts": 6, "switches": ring, "links": links}, "latency": "1us",
                         "mtu": MTU},
            "switch": SWITCHES[name], "faults": pattern.faults, "traffic": {"file": "flows.csv"},
            "host": {"rdma": {"transport": law}} if law else {"tcp": {"congestion": "dctcp"}},
            "programs": [{"run": [guest, "{index}", "{flows}", "--payload", pattern.payload]}],
            "measure": {"goodput": "all", "goodput_by": "pair", "from": half, "interval": half},
            "stop": f"{stop_ms}ms"}


def play(name: str, pattern_name: str, options: argparse.Namespace) -> Row:
    pattern = PATTERNS[pattern_name]
    flows = "".join(f"{source},{destination},endless,{(100 + place * pattern.apart_us) * 1000}\n"
                    for place, (source, destination) in enumerate(pattern.fair_gbps))
    with run(settings_of(name, pattern, options.stop_ms), options, flows) as output:
        rows = list(csv.DictReader((output / "goodput.csv").read_text().splitlines()))
    payload = min(4096 if name == "sctp" else pattern.payload, MTU - HEADERS[name])  # that bundles messages
    # Over UDP, the transport's own headers count as goodput.
    counted = payload if name.startswith(("tcp", "rdma")) else payload + HEADERS[name] - IP_AND_UDP_BYTES
    efficiency = counted / (payload + HEADERS[name] + FRAMING_BYTES)
    gbps = {(int(row["src"]), int(row["dst"])): float(row["gbps"]) / efficiency for row in rows}
    shares = [gbps.get(hosts, 0) / fair for hosts, fair in pattern.fair_gbps.items()]
    total = sum(gbps.get(hosts, 0) for hosts in pattern.fair_gbps) / sum(pattern.fair_gbps.values())
    is_fair = name == "transport" or SHARE_MIN < min(shares) <= max(shares) < SHARE_MAX
    return {"transport": name, "pattern": pattern_name, "least": f"{min(shares):.2f}",
            "most": f"{max(shares):.2f}", "total": f"{total:.2f}",
            "verdict": "right" if is_fair and total > TOTAL_MIN else "wrong"}


def main() -> None:
    parser = make_parser(__doc__, ["all", *SWITCHES])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS))
    parser.add_argument("--stop-ms", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=2, help="cells that are played at once")
    options = parser.parse_args()
    cells = itertools.product(SWITCHES if options.figure == "all" else [options.figure], options.patterns)
    with ThreadPoolExecutor(options.jobs) as pool:
        rows, judged = itertools.tee(pool.map(lambda cell: play(cell[0], cell[1], options), cells))
        print_table(rows)
    sys.exit(any(row["verdict"] != "right" for row in judged))


if __name__ == "__main__":
    main()
