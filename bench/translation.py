#!/usr/bin/python3
"""The CPU time of programs that only compute, each as a whole run of one host.

It needs Go, a JDK, Node.js, SQLite and xz. It prints the first build's seconds, and each other build's ratio
to those. All include pinning the program's files.
"""
import argparse
import json
import resource
import shutil
import statistics
import subprocess
import tempfile
from pathlib import Path

SOURCES = Path(__file__).resolve().parent / "computing"
JAVA = [str(Path("/usr/bin/java").resolve()), "-XX:-UsePerfData", "-cp", ".", "Work"]
ROWS = "({'id': i, 'path': [str(j * i) for j in range(20)]} for i in range(150000))"
NUMBERS = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 1500000)"
CASES = {
    "python": ["/usr/bin/python3", "-c",
               f"import json; print(sum(len(json.loads(json.dumps(row))) for row in {ROWS}))"],
    "sqlite": ["sqlite3", ":memory:", f"{NUMBERS} select count(distinct i * i % 100003) from n"],
    "xz": ["sh", "-c", "head -c 3000000 /usr/bin/python3 | xz | sha256sum"],
    "go": ["./work"],
    "java-start": JAVA,
    "java-collections": [*JAVA, "collections"],
    "java-loops": [*JAVA, "loops"],
    "javac": [f"{JAVA[0]}c", "-J-XX:-UsePerfData", "-d", "/tmp", "Work.java"],
    "node-start": ["node", "work.js", "0"],
    "node": ["node", "work.js", "600"],
}


def run(slowlight: Path, folder: Path, command: list[str]) -> tuple[float, str]:
    """Its CPU seconds, and what it printed."""
    tree = {"pods": 1, "racks_per_pod": 1, "hosts_per_rack": 2}
    (folder / "run.yaml").write_text(json.dumps({
        "stop": "100s", "topology": {"fat_tree": tree, "rate": "100Gbps", "latency": "2us"},
        "programs": [{"hosts": 0, "run": command}]}))
    with tempfile.TemporaryDirectory() as output:
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        ended = subprocess.run([slowlight, "run", folder / "run.yaml", "-o", f"{output}/run", "--threads=1"],
                               capture_output=True, text=True)
        assert ended.returncode == 0, ended.stderr
        seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        return seconds, "".join(path.read_text() for path in Path(output).glob("run/hosts/h0/stdout"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=" ".join(CASES))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--slowlight", type=Path, action="append", help="may be repeated, to compare builds")
    options = parser.parse_args()
    builds = options.slowlight or [SOURCES.parents[1] / "build/slowlight"]
    with tempfile.TemporaryDirectory() as scratch:
        folder = shutil.copytree(SOURCES, Path(scratch, "inputs"))
        subprocess.run(["javac", "Work.java"], cwd=folder, check=True)
        subprocess.run(["go", "build", "work.go"], cwd=folder, check=True)
        for case in options.cases:
            rounds = [[run(build, folder, CASES[case]) for build in builds] for _ in range(options.rounds)]
            texts = {text for results in rounds for _, text in results}
            assert len(texts) == 1, f"{case} printed {texts}"
            print(f"{case:18}{statistics.median(results[0][0] for results in rounds):6.2f} s", end="")
            for index in range(1, len(builds)):
                ratios = [results[index][0] / results[0][0] for results in rounds]
                print(f"   x{statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})", end="")
            print(flush=True)


if __name__ == "__main__":
    main()
