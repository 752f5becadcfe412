#!/usr/bin/python3
"""Compares counted time with this machine's own. Run it under tools/isolated, on an idle machine.

Each script runs natively and on one host. It prints the costs that this machine's kernel has, and then
counted over native time. Against user time, packets are free and a call costs the user time that `dd` has
for each. Against user and system time, all costs are the defaults.
"""
import argparse
import json
import os
import shlex
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path

from translation import CASES, SOURCES

INSTRUCTION_PS = 135
SET_UP = """go build work.go; cc -O2 seal.c -o seal -lcrypto; cc -O2 socket_costs.c; ./a.out
            openssl req -x509 -newkey ed25519 -nodes -subj /CN=h0 -keyout key -out cert 2> /dev/null"""
PREAMBLE = 'serve() { (echo $BASHPID > server; exec env --default-signal "$@"); }; '
# Native programs get the features of the guests' CPU.
ENVIRONMENT = {"PATH": "/usr/bin:/usr/sbin", "TIMEFORMAT": "used %U %S", "GNUTLS_CPUID_OVERRIDE": "0x1e",
               "OPENSSL_ia32cap": "~0x4000000000000000:0x328", "GODEBUG": "cpu.adx=off", "GOMAXPROCS": "1",
               "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX512F,-AVX512VL,-AVX512BW,-AVX512DQ,-AVX512CD"}


def served(server: str, client: str) -> str:
    return f"{server} & sleep 0.2; {client}; kill -INT $(cat server); wait"


QUIC_SERVER = "serve gtlsserver -q -d . 127.0.0.1 4433 key cert"
QUIC_CLIENT = "gtlsclient -q --exit-on-all-streams-close 127.0.0.1 4433 https://localhost/big"
REDIS_SERVER = "(time serve redis-server --bind 127.0.0.1 --save '')"
FITTED = {"sqlite": "time " + shlex.join(CASES["sqlite"]).replace("1500000", "500000"),
          "gzip": "time gzip < /usr/bin/python3 > /dev/null",
          "perl": "time perl -e '$h{$_ % 9973} .= length for 1..3000000'",
          "awk": "time awk 'BEGIN { for (i = 0; i < 2e6; i++) s += length(i \"\") }'"}
CHECKED = {"quic-server": served(f"(time {QUIC_SERVER})", QUIC_CLIENT),
           "quic-client": served(QUIC_SERVER, f"time {QUIC_CLIENT}"),
           "redis": served(REDIS_SERVER, "redis-benchmark -q -t set,get -r 10000 -n 50000"),
           "redis-pipelined": served(REDIS_SERVER, "redis-benchmark -q -t set,get -r 10000 -n 300000 -P 32"),
           "python": "time " + shlex.join(CASES["python"]).replace("150000", "50000"),
           "go": "time ./work",
           "aes-gcm": "time ./seal"}


def used(script: str, folder: Path, slowlight: Path | None = None, **costs: str) -> list[float]:
    """The user and system seconds of what it times."""
    (folder / "script").write_text(PREAMBLE + script)
    command = ["bash", "script"]
    if not slowlight:
        text = subprocess.run(command, cwd=folder, env=ENVIRONMENT, capture_output=True, text=True).stderr
    else:
        (folder / "run.yaml").write_text(json.dumps({
            "stop": "100s", "topology": {"fat_tree": {"pods": 1, "racks_per_pod": 1, "hosts_per_rack": 2}},
            "host": {"cpu": "counted", "cores": 2, "instruction_cost": f"{INSTRUCTION_PS}ps", **costs},
            "show": ["key"], "programs": [{"hosts": 0, "run": command, "env": ENVIRONMENT}]}))
        with tempfile.TemporaryDirectory() as output:
            subprocess.run([slowlight, "run", folder / "run.yaml", "-o", f"{output}/run", "--threads=1"],
                           check=True, capture_output=True)
            text = Path(output, "run/hosts/h0/stderr").read_text()
    return [float(word) for word in text.rpartition("used ")[2].split()[:2]]


def native_time(script: str, folder: Path, rounds: int) -> tuple[float, float]:
    """User and whole time of the quickest round. All rounds give the user's share, which is sampled."""
    times = [used(script, folder) for _ in range(rounds)]
    wholes = [user + system for user, system in times]
    return min(wholes) * sum(user for user, _ in times) / sum(wholes), min(wholes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=9, help="of each native run")
    parser.add_argument("--slowlight", type=Path, default=SOURCES.parents[1] / "build/slowlight")
    parser.add_argument("--stack", choices=["model", "linux"], default="model")
    parser.add_argument("--native", action="store_true", help="print only native times, which needs no build")
    options = parser.parse_args()
    rounds = options.rounds
    with tempfile.TemporaryDirectory() as scratch:
        folder = shutil.copytree(SOURCES, Path(scratch, "inputs"))
        (folder / "big").write_bytes(os.urandom(1000) * 100_000)
        subprocess.run(["sh", "-ec", SET_UP], cwd=folder, check=True)
        call_ns = native_time("time dd if=/dev/zero of=/dev/null bs=1 count=500000", folder, rounds)[0] * 1000
        print(f"{call_ns:.0f} ns of user time for a call")
        user_costs = {"call_cost": f"{call_ns:.0f}ns", "packet_cost": "0ns", "byte_cost": "0ns"}
        fits = []
        for name, script in (FITTED | CHECKED).items():
            user, whole = native_time(script, folder, rounds)
            if options.native:
                print(f"{name:16} user {user:.3f} s; with system {whole:.3f} s", flush=True)
                continue
            ratio = used(script, folder, options.slowlight, **user_costs)[0] / user
            with_system = used(script, folder, options.slowlight, stack=options.stack)[0] / whole
            print(f"{name:16} user {user:.3f} s, x{ratio:.2f}; with system {whole:.3f} s, x{with_system:.2f}",
                  flush=True)
            fits += [INSTRUCTION_PS / ratio] * (name in FITTED)
        if fits:
            print(f"instruction_cost {statistics.geometric_mean(fits):.0f}ps fits {', '.join(FITTED)}")


if __name__ == "__main__":
    main()
