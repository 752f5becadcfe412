#!/usr/bin/python3
"""Times real programs that are dear to run: threads, pollers and interpreters. Builds alternate.

    bench/programs.py go ring --slowlight ../old/build/slowlight --slowlight build/slowlight
    bench/programs.py mutilate mutilate-blocking --mutilate PATH

It needs Go, Open MPI, ngtcp2's examples and OpenSSL's command; the mutilate cases need memcached and
github.com/leverich/mutilate. Each line has the medians of wall and CPU seconds, with ranges, and the digest.
"""
import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
SET_UP = f"""for name in ring sorts queue closed_loop; do cc -O2 -pthread $name.c -o $name; done
             CGO_ENABLED=0 go build -o web {ROOT}/examples/programs/web.go
             mpicc -O2 -o all_reduce {ROOT}/examples/programs/all_reduce.c
             mkdir www; head -c 4000000 /dev/zero > www/4MB
             openssl req -x509 -newkey ed25519 -nodes -subj /CN=h0 -keyout www/key \
                 -out www/cert 2> /dev/null"""


def pairs(count: int, server: list[str], client: list[str], **more: Any) -> dict[str, Any]:
    """PEER stands for a client's server."""
    clients = [{"hosts": count + i, "start": "10ms",
                "run": [word.replace("PEER", f"h{i}") for word in client]} for i in range(count)]
    return {"programs": [{"hosts": f"0-{count - 1}", "run": server, "expect": "any"}, *clients], **more}


def counted(program: str) -> dict[str, Any]:
    return {"programs": [{"hosts": 0, "run": [program]}], "host": {"cpu": "counted", "cores": 4}}


def mutilate(*options: str) -> dict[str, Any]:
    client = ["./mutilate", "-s", "PEER", "-t", "1", "-q", "10000", "-c", "4", "-r", "1000",
              "-i", "exponential:1", *options]
    return pairs(4, ["memcached", "-u", "root", "-t", "1"], client, stop="1500ms")


def service(calls: int, **host: str) -> dict[str, Any]:
    """256 closed loops at low load, between two pods."""
    tree = {"pods": 2, "racks_per_pod": 16, "hosts_per_rack": 16}
    return {"topology": {"fat_tree": tree, "rate": "100Gbps", "latency": "2us"}, "host": host, "stop": "5s",
            "programs": [{"run": ["./closed_loop", "{index}", "256", str(calls), "2000"]}]}


CASES = {
    "service": service(1000),
    "service-linux": service(500, stack="linux"),
    "go": pairs(16, ["./web"], ["./web", "http://PEER/"], stop="20ms"),
    "ring": counted("./ring"),
    "queue": counted("./queue"),
    "sorts": counted("./sorts"),
    "quic": pairs(16, ["gtlsserver", "-q", "-d", "www", "{address}", "4433", "www/key", "www/cert"],
                  ["gtlsclient", "-q", "--exit-on-all-streams-close", "PEER", "4433", "https://PEER/4MB"],
                  stop="100ms", show=["www/key"]),
    "python": pairs(8, ["./async_echo.py"], ["./async_echo.py", "PEER", "2000"], stop="200ms"),
    "usrsctp": {"programs": [{"run": ["sctp", "{index}", "{flows}"]}], "stop": "20s",
                "traffic": {"sizes": "websearch", "load": 0.5, "duration": "5ms"}},
    "mpi": {"programs": [{"run": ["mpi", "0-31", "mpirun", "./all_reduce"]}], "stop": "1s",
            "host": {"rdma": {}}, "switch": {"port_buffer": "8MB"}},
    "mutilate": mutilate(),
    "mutilate-blocking": mutilate("--blocking"),
}


def run(slowlight: Path, folder: Path, case: str) -> tuple[float, float, str]:
    """Its wall and CPU seconds, and its digest."""
    tree = {"pods": 1, "racks_per_pod": 2, "hosts_per_rack": 16}
    (folder / "run.yaml").write_text(json.dumps({
        "topology": {"fat_tree": tree, "rate": "100Gbps", "latency": "2us"}, **CASES[case]}))
    with tempfile.TemporaryDirectory() as output:
        start = time.monotonic()
        ended = subprocess.run([slowlight, "run", folder / "run.yaml", "-o", f"{output}/run",
                                "--checkpoint-every", "1000s"], capture_output=True, text=True)
        wall = time.monotonic() - start
        assert ended.returncode == 0, ended.stderr
        summary = json.loads(Path(output, "run/summary.json").read_text())
        return wall, summary["cpu_s"], summary["digest"][:8]


def spread(seconds: tuple[float, ...]) -> str:
    return f"{statistics.median(seconds):6.2f} ({min(seconds):.2f}-{max(seconds):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--slowlight", type=Path, action="append", help="may be repeated, to compare builds")
    parser.add_argument("--mutilate", type=Path)
    options = parser.parse_args()
    builds = options.slowlight or [ROOT / "build/slowlight"]
    with tempfile.TemporaryDirectory() as scratch:
        folder = shutil.copytree(ROOT / "bench/computing", Path(scratch, "inputs"))
        subprocess.run(["sh", "-ec", SET_UP], cwd=folder, check=True)
        if options.mutilate:
            shutil.copy(options.mutilate, folder / "mutilate")
        for case in options.cases:
            rounds = [[run(build, folder, case) for build in builds] for _ in range(options.rounds)]
            for build, results in zip(builds, zip(*rounds)):
                walls, cpus, digests = zip(*results)
                print(f"{case:18} wall {spread(walls)}  CPU {spread(cpus)}  {' '.join(set(digests))}  "
                      f"{os.path.relpath(build)}", flush=True)


if __name__ == "__main__":
    main()
