#!/usr/bin/python3
"""Measures what a hot spot costs, in alternating runs.

    bench/hot_spots.py incast -- --local 16 --threads 2 --set sync=causal
    bench/hot_spots.py incast --small -- --threads 6
    bench/hot_spots.py zipf racks -- --local 8 --threads 1
    bench/hot_spots.py slow

`incast` compares the reference with and without 64 open-loop senders, over the second half of a cut. The
others compare whole runs with and without rebalancing: the reference, and on 1,024 hosts, `zipf` has hot
hosts that move, `racks` has one pod at line rate, and `slow` starts eight workers of which two are slow.
"""
import argparse
import json
import os
import secrets
import subprocess
from statistics import median

from cases import cut
from placed import Settings, describe, every_window, parse, run, tree

ADDRESS = "127.0.0.1:7011"
DELIVERED_BYTES = 25_000  # to one host in 2 us
TRANSPORT = {"hosts": "all", "run": ["transport", "{index}", "{flows}"]}


def incast(arguments: argparse.Namespace) -> None:
    flood = str(arguments.build / "tests/guests/open_loop_static")
    pods, racks = (6, 8) if arguments.small else (16, 16)
    hosts = pods * racks * 16
    senders = [hosts * (2 * index + 1) // 128 for index in range(64)]
    programs = [TRANSPORT, {"hosts": 0, "run": [flood]},
                {"hosts": senders, "run": [flood, "198.18.0.1"], "start": "50us"}]
    settings = cut(f"{arguments.us or 3000}us", stop=f"{arguments.us or 3000}us") | tree(pods, racks, 16)
    both: list[Settings] = [settings, settings | {"programs": json.dumps(programs)}]
    rises = []
    for _ in range(arguments.repeats):
        calm, hot = (every_window(run(arguments, each, "--no-rebalance", "--epoch=250ms",
                                      "--checkpoint-every=3600s")) for each in both)
        for name, costs in ("without", calm), ("with", hot):
            print(f"  {name}: {describe(costs)}; partition 0 computes {1e3 * costs[0]['compute_s']:.2f} and "
                  f"receives {costs[0]['bytes_received'] / 1e3:.1f} kB", flush=True)
        rises.append(hot[0]["wall_s"] / calm[0]["wall_s"] - 1)
    added = (hot[0]["bytes_received"] - calm[0]["bytes_received"]) / DELIVERED_BYTES
    print(f"incast: dilation {median(rises):+.0%} ({', '.join(f'{rise:+.0%}' for rise in rises)}); "
          f"it adds {added:.2f} times the bytes that it delivers")


def start_uneven_workers(arguments: argparse.Namespace) -> None:
    """Each has one core. Two claim two threads, so they are half as fast as they are taken to be."""
    for index, core in enumerate(sorted(os.sched_getaffinity(0))[:8]):
        subprocess.Popen(["taskset", "-c", str(core), arguments.build / "slowlight", "worker",
                          "--join", ADDRESS, "--threads", "2" if index < 2 else "1"],
                         stderr=subprocess.DEVNULL)


def rebalance(arguments: argparse.Namespace, name: str, more: Settings) -> None:
    settings = cut(f"{arguments.us or 12000}us", stop=f"{arguments.us or 12000}us") | more
    slow = name == "slow"
    placement = ["--listen", ADDRESS, "--workers", "8"] if slow else []
    digests = set()
    for static in [True, False] * arguments.repeats:
        result = run(arguments, settings, *placement, *["--no-rebalance"] * static,
                     meanwhile=lambda _: start_uneven_workers(arguments) if slow else None)
        digests.add(result.summary["digest"])
        print(f"{name}, {'static' if static else str(result.messages.count('elements move')) + ' moves'}: "
              f"{result.summary['wall_s']:.1f} s; {describe(every_window(result))}", flush=True)
    print(f"{name}: {len(digests)} digest")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--us", type=int, help="of virtual time")
    parser.add_argument("--small", action="store_true", help="the incast on 768 hosts")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parse(parser, ["incast", "reference", "zipf", "racks", "slow"])
    os.environ.setdefault("SLOWLIGHT_TOKEN", secrets.token_hex(16))
    flood = str(arguments.build / "tests/guests/open_loop_static")
    pairs = [{"hosts": host + side, "run": [flood, f"198.18.0.{host + 2}"][:2 - side]}
             for host in range(0, 128, 2) for side in (0, 1)]
    small = tree(8, 8, 16)
    uneven: dict[str, Settings] = {
        "reference": {}, "slow": small,
        "zipf": small | {"traffic.zipf": "{exponent: 1, move_every: 2ms}"},
        "racks": small | {"traffic.load": "0.1", "programs": json.dumps([TRANSPORT, *pairs])}}
    for name in arguments.cases:
        if name == "incast":
            incast(arguments)
        else:
            rebalance(arguments, name, uneven[name])


if __name__ == "__main__":
    main()
