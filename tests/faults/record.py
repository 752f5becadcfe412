"""Reads what a run of experiment.yaml left behind, into plain lists that a test can also doctor."""
import csv
import hashlib
import io
import json
import re
from collections import namedtuple
from pathlib import Path

import yaml
import zstandard

# The TOS bytes of the witness's datagrams, and the IP and UDP headers before its payload.
WITNESS_TOS = (0xb0, 0xf0)
HEADER_BYTES = 28

# A line of a witness's log. `time_ns` is read just before a send or just after a receive, and `stamp_ns` is
# the kernel's receive timestamp.
Entry = namedtuple("Entry", "event peer serial bytes hash tos time_ns stamp_ns")
Drop = namedtuple("Drop", "time_ns reason src dst bytes tos")

UNITS = {"ps": 1e-3, "ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9, "Gbps": 1e9, "kB": 1e3, "MB": 1e6}


def quantity(text):
    number, unit = re.fullmatch(r"([\d.]+)(\w+)", text).groups()
    return float(number) * UNITS[unit]


def open_table(path):
    if path.suffix != ".zst":
        return path.open("rb")
    return zstandard.ZstdDecompressor().stream_reader(path.open("rb"), read_across_frames=True)


def rows(path):
    with io.TextIOWrapper(open_table(path)) as file:
        yield from csv.DictReader(file)


def json_lines(path):
    """A machine that loses power may leave a torn line, which can end with an inner object."""
    records = []
    for line in Path(path).read_text(errors="replace").replace("\0", "").splitlines():
        try:
            if line.startswith("{") and line.endswith("}"):
                records.append(json.loads(line))
        except json.JSONDecodeError as error:
            if error.pos < len(line):  # it is wrong, and not only short
                raise
    return records


def read_log(path):
    lines = (line.split(",") for line in path.read_text().splitlines()[1:])
    return [Entry(event, int(peer), int(serial), int(size), digest, *map(int, rest))
            for event, peer, serial, size, digest, *rest in lines]


def fingerprint(folder):
    """A hash of each result that must not depend on placement or faults."""
    of_the_machines = "epochs.csv", "partitions.csv", "skew.csv.zst", "files.csv"
    tables = [path for path in folder.glob("[a-z]*.csv*") if path.name not in of_the_machines]
    hashes = {}
    for path in tables + sorted(path for path in (folder / "hosts").rglob("*") if path.is_file()):
        with open_table(path) as file:
            hashes[str(path.relative_to(folder))] = hashlib.file_digest(file, "sha256").hexdigest()
    summary = json.loads((folder / "summary.json").read_text())
    keys = "status", "reason", "virtual_ns", "digest", "packets", "packet_hops", "bytes_delivered", "flows"
    keys += "files", "unsupported_calls", "warnings"
    return {**hashes, **{f"summary.json {key}": summary[key] for key in keys}}


class Timeline:
    """A run's epochs, and what was seen of its clocks from outside: see watch.py."""

    def __init__(self, folder, watched=None):
        self.summary = json.loads((folder / "summary.json").read_text())
        self.epochs = list(rows(folder / "epochs.csv"))
        self.statuses, self.clocks, self.outages = (
            [line for path in sorted(watched.rglob(f"{kind}*.jsonl")) for line in json_lines(path)]
            if watched else [] for kind in ("status", "clocks", "outages"))
        self.statuses.sort(key=lambda status: status["asked"])
        self.was_lost = bool(watched) and (watched / "lost").exists()


class Network:
    """A run's settings and summary, and the network that its programs were promised."""

    def __init__(self, folder):
        self.summary = json.loads((folder / "summary.json").read_text())
        self.settings = yaml.safe_load((folder / "experiment.yaml").read_text())
        topology = self.settings["topology"]
        self.tree = topology["fat_tree"]
        self.latency_ns = quantity(topology["latency"])
        self.ns_per_byte = 8e9 / quantity(topology["rate"])

    def links_between(self, a, b):
        rack = self.tree["hosts_per_rack"]
        pod = rack * self.tree["racks_per_pod"]
        return 2 if a // rack == b // rack else 4 if a // pod == b // pod else 6

    def wire_ns(self, payload_bytes):
        """Ethernet adds 38 bytes."""
        return (payload_bytes + HEADER_BYTES + 38) * self.ns_per_byte

    def empty_path_ns(self, src, dst, payload_bytes):
        return self.links_between(src, dst) * (self.latency_ns + self.wire_ns(payload_bytes))


class Record(Network):
    """What the witnesses logged, and their rows of the drop log."""

    def __init__(self, folder):
        super().__init__(folder)
        homes = [folder / "hosts" / f"h{host}" for host in range(self.summary["hosts"])]
        self.udp = [read_log(home / "udp.csv") for home in homes]
        self.tcp = [read_log(home / "tcp.csv") for home in homes]
        self.drops, self.drop_count = [], 0
        for row in rows(folder / "drops.csv.zst"):
            self.drop_count += 1
            if int(row["tos"]) in WITNESS_TOS:
                self.drops.append(Drop(int(row["time_ns"]), row["reason"], int(row["src"].lstrip("h")),
                                       int(row["dst"].lstrip("h")), int(row["bytes"]) - HEADER_BYTES,
                                       int(row["tos"])))
