#!/usr/bin/python3
"""Holds the bundled transports to arithmetic on a grid of networks, and prints a table as CSV.

    bench/baseline_grid.py all
    bench/baseline_grid.py hpcc --stacks model --gbps 800 --patterns lone incast-1000

`time` is the last flow's, over what arithmetic gives. `bytes` is what the receiver's link carried, over
what the flows need. A row is `wrong` if either is out of bounds, and then the exit status is 1.
"""
import argparse
import csv
import itertools
import json
import math
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from papers import Row, Settings, make_parser, print_table, run

# The IP bytes of a packet that are not the flow's. Homa's are those of its module.
HEADER_BYTES = {"transport": 60, "ndp": 60, "hpcc": 148, "minimal": 44, "sctp": 56, "tcp": 52, "homa": 76}
FRAMING_BYTES = 38
NEAR_US = 4
INTERRUPT_US = {"model": 0, "linux": 8}
WINDOW_BYTES_MAX = {"model": 512e6, "linux": 64e6}
PATTERNS = {
    "lone": "one flow over the far link",
    "beside": "one flow inside a rack, while the far link is idle",
    "mixed": "a near flow and a far one to the same host",
    "pair": "32 flows between two hosts, over four paths",
    "incast-16": "so many far senders",
    "incast-1000": "likewise",
}
BYTES_MAX = 1.04
TIME_MIN, TIME_MAX = 0.9, 1.1


@dataclass(frozen=True)
class Cell:
    guest: str
    stack: str
    gbps: int
    mtu: int
    rtt_us: int  # of the far hosts' cables
    pattern: str

    @property
    def payload(self) -> int:
        return 1400 if self.guest == "minimal" else self.mtu - HEADER_BYTES[self.guest]

    @property
    def wire_bytes(self) -> int:
        return self.payload + HEADER_BYTES[self.guest] + FRAMING_BYTES

    @property
    def packet_us(self) -> float:
        return self.wire_bytes * 8 / self.gbps / 1000

    @property
    def trimmed_share(self) -> float:
        return (64 + FRAMING_BYTES) / self.wire_bytes if self.guest == "ndp" else 0

    @property
    def packets_per_interrupt(self) -> int:
        return int(INTERRUPT_US[self.stack] / self.packet_us)

    @property
    def far_hosts(self) -> int:
        return int(self.pattern.partition("-")[2] or 1)

    def trip_us(self, source: int) -> float:
        """To host 0, beside which is host 1."""
        cables_us, links = (NEAR_US, 2) if source == 1 else (self.rtt_us, 4)
        return cables_us + links * self.packet_us + 2 * INTERRUPT_US[self.stack]

    def flows(self, bytes_max: int) -> list[tuple[int, int]]:
        """Each one's sender and packets: several windows, as far as the budget goes."""
        sources = {"beside": [1], "mixed": [1, 2], "pair": [2] * 32}.get(
            self.pattern, list(range(2, 2 + self.far_hosts)))
        wanted = max(4 * self.trip_us(sources[-1]) / self.packet_us, 30_000 / len(sources))
        return [(source, int(min(wanted, bytes_max / self.wire_bytes / len(sources)))) for source in sources]

    def bounds_us(self, flows: list[tuple[int, int]]) -> tuple[float, float]:
        """The least time and the most. They differ where windows must grow, or have a stated limit."""
        source, packets = flows[-1]
        trip_us = self.trip_us(source)
        busy_us = len(flows) * packets * self.packet_us
        least_us = max(busy_us, trip_us / 2 + packets * self.packet_us)
        if self.pattern != "mixed":
            least_us = busy_us + trip_us / 2
        # Linux gets some interrupts in which to reach the link's rate.
        most_us = least_us + 2 * INTERRUPT_US[self.stack] * self.packets_per_interrupt.bit_length()
        if self.guest == "hpcc":  # it takes up what another flow leaves after five additive steps
            is_slowed = len(flows) > 1 and busy_us > self.trip_us(flows[0][0])
            most_us += busy_us * (1 / 0.95 - 1) + (5 * trip_us if is_slowed else 0)
        elif self.guest == "ndp" and len(flows) > 1:  # first windows are trimmed, and a few packets twice
            most_us += busy_us * self.trimmed_share + 2 * trip_us
        elif self.guest in ("tcp", "sctp"):  # slow start, and SCTP's handshake
            window = min(trip_us / self.packet_us, packets, WINDOW_BYTES_MAX[self.stack] / self.payload)
            growing = max(math.log2(window / 10), 0) + 1 + (2 if self.guest == "sctp" else 0)
            most_us = max(most_us, trip_us * (packets / window + 0.5)) + growing * trip_us
        return least_us, most_us


def settings_of(cell: Cell, options: argparse.Namespace) -> Settings:
    """No switch drops: NDP's trim, HPCC's pause, and the others' hold all that is sent."""
    middles = [f"middle{i}" for i in range(4)]
    far = [{"between": [end, middle], "latency": f"{(cell.rtt_us - 3) * 250}ns"}
           for end in ("near", "far") for middle in middles]
    links = [["0-1", "near"], {"between": [f"2-{1 + cell.far_hosts}", "far"], "latency": "500ns"}, *far]
    switch: Settings = {"port_buffer": "1GB"}
    host: Settings = {"stack": cell.stack}
    if cell.guest == "ndp":
        switch = {"port_buffer": f"{(8 + 2 * cell.packets_per_interrupt) * cell.mtu}B",
                  "trim": {"header_buffer": "1GB"}, "weights": [1] * 7 + [10]}
    elif cell.guest == "hpcc":
        switch["telemetry"] = True
    elif cell.guest == "homa":
        switch["routing"] = "spray"
        host["linux"] = {"modules": [str(options.module.resolve())]}
    elif cell.guest == "tcp" and cell.stack == "linux":
        host["linux"] = {"sysctl": {"net.ipv4.tcp_congestion_control": "reno"}}
    elif cell.guest == "tcp":
        host["tcp"] = {"congestion": "reno"}
    graph = {"hosts": 2 + cell.far_hosts, "switches": ["near", "far", *middles], "links": links}
    return {"topology": {"graph": graph, "rate": f"{cell.gbps}Gbps", "latency": "1us", "mtu": cell.mtu},
            "switch": switch, "host": host | {"per_process": 16}, "traffic": {"file": "flows.csv"},
            "programs": [{"run": [cell.guest, "{index}", "{flows}",
                                  *([] if cell.guest == "minimal" else ["--payload", cell.mtu])]}],
            "measure": {"ports": ["near>h0", *(f"far>{middle}" for middle in middles)], "interval": "1s"}}


def play(cell: Cell, options: argparse.Namespace) -> Row:
    flows = cell.flows(options.megabytes * 10**6)
    least_us, most_us = cell.bounds_us(flows)
    start_us = 2000 + 5 * cell.rtt_us
    rows = "".join(f"{source},0,{packets * cell.payload},{start_us * 1000}\n" for source, packets in flows)
    settings = settings_of(cell, options) | {"stop": f"{int(start_us + 10 * most_us)}us"}
    try:
        with run(settings, options, rows) as output:
            played, ports = (list(csv.DictReader((output / name).read_text().splitlines()))
                             for name in ("flows.csv", "ports.csv"))
            dropped = json.loads((output / "summary.json").read_text())["packets"]["dropped"]
    except SystemExit as failure:
        print(cell, failure, file=sys.stderr)
        return asdict(cell) | {"time": "", "bytes": "", "dropped": "", "verdict": "failed"}
    last_us = max(float(flow["fct_ns"] or "inf") for flow in played) / 1000
    carried = sum(int(row["bytes"]) + FRAMING_BYTES * int(row["packets"])
                  for row in ports if row["port"] == "near>h0")
    extra = carried / sum(packets * cell.wire_bytes for _, packets in flows)
    paths = len({row["port"] for row in ports if "middle" in row["port"] and int(row["packets"]) != 0})
    is_right = (TIME_MIN * least_us < last_us < TIME_MAX * most_us and dropped == 0 and
                extra < BYTES_MAX + cell.trimmed_share and (cell.pattern != "pair" or paths >= 3))
    time = last_us / min(max(last_us, least_us), most_us)
    return asdict(cell) | {"time": f"{time:.3f}", "bytes": f"{extra:.3f}", "dropped": dropped,
                           "verdict": "right" if is_right else "wrong"}


def main() -> None:
    parser = make_parser(__doc__, ["all", *HEADER_BYTES])
    parser.add_argument("--stacks", nargs="+", choices=["model", "linux"], default=["model", "linux"])
    parser.add_argument("--gbps", nargs="+", type=int, default=[10, 100, 800])
    parser.add_argument("--mtus", nargs="+", type=int, default=[1500, 9000])
    parser.add_argument("--rtts-us", nargs="+", type=int, default=[4, 200, 10_000])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=list(PATTERNS), metavar="PATTERN",
                        help="\n".join(f"{name}: {meaning}" for name, meaning in PATTERNS.items()))
    parser.add_argument("--megabytes", type=int, default=100, help="the most that a cell's flows hold")
    parser.add_argument("--sample", type=int, help="play only so many cells, drawn by the seed")
    parser.add_argument("--jobs", type=int, default=2, help="cells that are played at once")
    parser.add_argument("--module", type=Path, help="for homa: the folder of HomaModule's source")
    options = parser.parse_args()
    if options.figure == "homa" and not options.module:
        parser.error("homa needs --module")
    guests = list(HEADER_BYTES) if options.figure == "all" else [options.figure]
    grid = itertools.product(guests, options.stacks, options.gbps, options.mtus, options.rtts_us,
                             options.patterns)
    cells = [cell for cell in itertools.starmap(Cell, grid)
             if cell.guest != "homa" or (options.module and cell.stack == "linux")]
    if options.sample:
        cells = random.Random(options.seed).sample(cells, options.sample)
    with ThreadPoolExecutor(options.jobs) as pool:
        rows, judged = itertools.tee(pool.map(lambda cell: play(cell, options), cells))
        print_table(rows)
    sys.exit(any(row["verdict"] != "right" for row in judged))


if __name__ == "__main__":
    main()
