"""Hosts whose Linux has BPF."""
import subprocess
from pathlib import Path

from harness import GUESTS, program
from linux_hosts import linux, shell

HERE = Path(__file__).parent


def with_bpf(sysctl=None, **settings):
    return linux({"net.ipv4.tcp_rto_min_us": 1000, **(sysctl or {})}, bpf=True, **settings)


def compile_bpf(source, product, *options):
    subprocess.run(["clang", "-target", "bpf", "-O2", "-g", "-I/usr/include/x86_64-linux-gnu", *options,
                    "-c", source, "-o", product], check=True)


def flows_over(name, load):
    """The programs that play a run's flows over a congestion control, once this command has loaded it."""
    return [shell("all", f"{load}; sysctl -w net.ipv4.tcp_congestion_control={name}"),
            program("all", GUESTS / "tcp", "{index}", "{flows}", start="500us")]


def discarded_at(output, host):
    return [row for row in output.table("drops.csv.zst")
            if (row["place"], row["reason"]) == (f"h{host}", "discarded")]
