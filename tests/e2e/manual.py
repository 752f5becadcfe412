"""The manual's commands, and a small stand-in for the checkout and the cluster that they are written for."""
import os
import random
import re
import shutil
import subprocess

import yaml

from harness import BUILD, GUESTS, PATIENCE_S, ROOT

PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]

# Outside a block of shell, this marks a command. A name alone, such as `slowlight plan`, is only a mention.
COMMAND = r"(\w+=\S+ )+\S|(slowlight \S+|(bench|build|tools)/\S+|\w+_bench|make|cmake|source|sbatch) \S"

# These are not run. The cases and options that they give to our own programs must still exist.
CANNOT_RUN = {
    r"^make (test|lint)": "this test is a part of it",
    r"^make transport-dpdk": "it writes outside the test's folder; `make build-all` builds the same",
    r"^(make package|cmake --install)": "it writes outside the test's folder; see test_package.py",
    r"examples/bpf": "it needs a kernel of its own; `make test-bpf` runs it",
    r"^sbatch ": "it needs Slurm",
    r"^(kubectl|docker) ": "it needs a container engine",
    r"bench/linux_papers.py homa": "it needs another project's source",
    r"^htsim_": "it is another project's program",
    r"bench/(recovery|failing_machines|long_runs|pacing|scaling.*--fault)":
        "it strikes by wall time, when a small run may be over",
    r"bench/(pool|auto_workers)": "it needs a pool of machines",
    r"bench/coordinator": "it reads a run that is under way, when a small one may be over",
    r"bench/(hot_spots|plan_accuracy|run_ends)": "it fixes its own sizes, which take minutes",
}

# The rest run after these changes, in this order.
CHANGES = [
    # What the reader is to fill in.
    (r"\bCOMMAND\b", "run"),
    (r"\bDIR\b", "out"),
    (r"run \.\.\.", "run experiment.yaml"),
    (r"\bCASE\.\.\.", "reference"),
    (r"\bOTHER/", ""),
    (r" \[(--.*)\]", r" \1"),
    (r"seed=S\b", "seed=1"),
    # Fewer workers, all on this machine.
    (r"(bench/.*)--listen \S+ --workers", r"\1--local"),
    (r"--(listen|join) \S+", r"--\1 127.0.0.1:$PORT"),
    (r"--(local|workers) \w+", r"--\1 2"),
    (r"^head\$ (.*)", r"\1 & head=$!"),
    (r"^each\$ (.*)", r"\1 --state a & \1 --state b; wait $!; wait $head"),
    # Less work.
    (r"^make run", "(ulimit -n 2000; tools/first-run)"),  # as on a small machine, and without building
    (r"SLOWLIGHT_SEEDS=(\d+:)?\d+", r"SLOWLIGHT_SEEDS=\g<1>1"),
    (r"engine_test$", "engine_test --gtest_filter='Equivalence.plain*'"),
    (r"--(pods|side|duration-us) \d+", r"--\1 4"),
    (r"^bench/scaling\.py(?: (?!-- )\S+)*", r"\g<0> --stop-us 300 --hosts 512"),
    (r"^bench/(run|sweep)\.py .*", r"\g<0> --set traffic.duration=100us"),
    (r"^bench/baseline_grid\.py .*", r"\g<0> --stacks model --patterns lone --megabytes 10 --sample 2"),
    (r"^bench/baseline_shares\.py .*", r"\g<0> --patterns both-ways --stop-ms 1"),
    (r"^bench/fabric_papers\.py .*", r"\g<0> --packets 1000 --others 1 --runs 1"),
    (r"^bench/tcp_papers\.py .*", r"\g<0> --servers 2 --blocks 1 --k 20 --stop-ms 20"),
    (r"^bench/linux_papers\.py .*", r"\g<0> --racks 2 --runs 1 --duration 200us"),
    (r"papers/evaluation\.yaml", r"\g<0> --set scenario=permutation"),
    (r"papers/all-reduce\.yaml", r"\g<0> --set scenario=halving-doubling"),
    (r"exchange_bench .*", r"\g<0> --seconds 0.02"),
    # `out` is new to a command that makes it, and holds a run for one that reads it.
    (r".* -o out\b", r"rm -rf out; \g<0>"),
    (r"^slowlight \w+ out\b", r"[ -e out ] || slowlight run examples/fattree-4096.yaml -o out; \g<0>"),
]

FILES = {
    "machines.txt": "first --state a\nsecond --state b\n",
    "bin/ssh": '#!/bin/bash\nSSH_CLIENT="127.0.0.1 1 22" exec sh -c "${@: -1}"\n',  # runs it here
    "T.topo": "Nodes 4\nTiers 2\n" + "".join(
        f"Tier {tier}\nDownlink_speed_Gbps 100\nDownlink_Latency_ns 1000\nRadix_Down 2\n{up}"
        for tier, up in enumerate(["Radix_Up 2\n", ""])),
    "M.cm": "Nodes 4\nConnections 1\n0->3 start 0 size 2000000\n",
    "fat.txt": "321 1 320\n320\n" + "".join(f"{host} 320 100Gbps 1us 0\n" for host in range(320)),
}


def blocks(page, language):
    return [body for name, body in re.findall(r"^```(\w*)\n(.*?)^```", page.read_text(), re.S | re.M)
            if name == language]


def broken_links(top):
    """Of the manual in a checkout, or of an installed one."""
    broken = []
    for page in (top / page.relative_to(ROOT) for page in [*PAGES, ROOT / "CHANGELOG.md"]):
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or anchor and anchor not in anchors(target):
                broken.append(f"{page.name}: {path}#{anchor}")
    return broken


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings]


def commands(page):
    """In the page's order, without prompts or comments."""
    found = []
    for language, body, span in re.findall(r"^```(\w*)\n(.*?)^```|`([^`]+)`", page.read_text(), re.S | re.M):
        lines = body.replace("\\\n", "").splitlines() or [span.replace("\n", " ")]
        for line in (re.sub(r"^\$ |(^| +)# .*", "", line) for line in lines):
            if line and (language in ("sh", "console") or not language and re.match(COMMAND, line)):
                found.append(line)
    return found


def can_run(command):
    return not any(re.search(pattern, command) for pattern in CANNOT_RUN)


def cut_down(example):
    """At most 100 us of traffic, and 32 hosts in place of the reference's 4,096."""
    settings = yaml.safe_load(example.read_text())
    if "duration" in settings.get("traffic", {}):
        settings["traffic"].update(duration="100us", measure=None)
    if example.name == "fattree-4096.yaml":
        settings["topology"]["fat_tree"] = {"pods": 2, "racks_per_pod": 2, "hosts_per_rack": 8}
        settings["traffic"]["incast"]["senders"] = 8
    if example.name == "evaluation.yaml":
        settings["topology"]["fat_tree"] = {"racks_per_pod": 2, "hosts_per_rack": 2}
        small = {"size": "100kB"}
        for name, traffic, vary in [
                ("permutation", {"permutation": small}, None),
                ("failing-link", {"permutation": small, "start": "395us"}, None),
                ("incast", {"incast": {"senders": 2, **small}}, [2, 3]),
                ("web-search", {"sizes": "20kB", "duration": "50us", "measure": None}, [0.3, 0.7]),
                ("training-step", {"training_step": {"forward": "10us", "data": small}}, None)]:
            scenario = settings["scenarios"][name]
            scenario["traffic"].update(traffic)
            scenario["vary"] = dict.fromkeys(scenario.get("vary", {}), vary)
    if example.name == "all-reduce.yaml":
        settings["topology"]["fat_tree"].update(racks_per_pod=2, hosts_per_rack=2)
        for scenario in settings["scenarios"].values():
            next(iter(scenario["traffic"].values()))["hosts"] = [0, 2, 1, 3]
            scenario["vary"] = dict.fromkeys(scenario["vary"], ["256kB", "1MB"])
    example.write_text(yaml.safe_dump(settings, sort_keys=False))


def lay_out_checkout(folder, page):
    (folder / "build").symlink_to(BUILD)
    for name in "bench", "examples", "guests", "tools":
        shutil.copytree(ROOT / name, folder / name, ignore=shutil.ignore_patterns("__pycache__"))
    for example in folder.glob("examples/**/*.yaml"):
        cut_down(example)
    shutil.copy(folder / "examples/first.yaml", folder / "experiment.yaml")
    shutil.copy(GUESTS / "transport", folder / "my-transport")
    shown = {name[1]: text for text in blocks(page, "yaml") + blocks(page, "c")
             if (name := re.match(r"(?:#|//) (\S+\.(yaml|c))\n", text))}
    (folder / "bin").mkdir()
    for name, text in {**FILES, **shown}.items():
        (folder / name).write_text(text)
    (folder / "bin/ssh").chmod(0o755)


def run_page(page, folder, port):
    """Runs a page's commands in one shell, on two cores. Returns what they printed."""
    lay_out_checkout(folder, page)
    script = [f"PORT={port}"]
    for command in filter(can_run, commands(page)):
        for pattern, replacement in CHANGES:
            command = re.sub(pattern, replacement, command)
        script += [command, "[ $? = 0 ]"]  # -e alone overlooks a failure before &&
    cores = sorted(os.sched_getaffinity(0), key=lambda _: random.random())
    path = [folder / "bin", BUILD, *BUILD.glob("bench/*/"), os.environ["PATH"]]
    done = subprocess.run(
        ["taskset", "-c", ",".join(map(str, cores[:2])), "bash", "-euxc", "\n".join(script)],
        cwd=folder, env={**os.environ, "PATH": ":".join(map(str, path))}, timeout=PATIENCE_S, text=True,
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    assert done.returncode == 0, done.stdout[-4000:]
    return done.stdout
