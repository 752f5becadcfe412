"""What the loader accepts and refuses, and what a loaded guest costs."""
import json
import random
import re
import subprocess
from pathlib import Path

import pytest

from harness import TEST_GUESTS, experiment, fat_tree, program, slowlight, wait_until
from machines import family

HELLO = '#include <stdio.h>\nint main(int argc, char** argv) { puts(argv[argc - 1]); }\n'


@pytest.mark.parametrize("flags", ["-no-pie", "-static-pie", "-static -s", "-z noseparate-code -z execstack",
                                   "-z max-page-size=0x200000"])
def test_every_kind_of_executable_runs(lab, flags):
    subprocess.run(["gcc", "-xc", "-", "-o", lab.inputs / "hello", *flags.split()], input=HELLO, text=True,
                   check=True)
    assert lab.run(experiment(program(0, "./hello", "world"))).text(0) == "world\n"


def test_damaged_executables_fail_alone(lab):
    """Whatever is wrong in the headers, only the child suffers: its parent and its host go on."""
    original, rng, count = Path("/bin/true").read_bytes(), random.Random(1), 200
    headers_end = 64 + 56 * original[56]
    for index in range(count):
        damaged = bytearray(original[:rng.randrange(len(original))] if index % 10 == 0 else original)
        for _ in range(3):
            damaged[rng.randrange(min(headers_end, len(damaged)))] = rng.choice([0, 1, 0x7f, 0xff])
        (lab.inputs / f"damaged{index}").write_bytes(damaged)
        (lab.inputs / f"damaged{index}").chmod(0o755)
    output = lab.run(experiment(program(0, "bash", "-c", "for p in ./damaged*; do $p; echo $?; done")))
    statuses = output.text(0).split()
    assert len(statuses) == count
    assert {"0", "126", "139"} <= set(statuses)  # harmless, refused and crashed


def test_a_damaged_unwind_table_does_no_harm(lab):
    """The first entry's length, with its own four bytes, is zero in 32 bits."""
    sections = subprocess.run(["readelf", "-SW", "/bin/echo"], capture_output=True, text=True, check=True)
    offset = int(re.search(r"\.eh_frame +\S+ +\S+ +(\S+)", sections.stdout)[1], 16)
    damaged = bytearray(Path("/bin/echo").read_bytes())
    damaged[offset:offset + 4] = b"\xfc\xff\xff\xff"
    (lab.inputs / "echo").write_bytes(damaged)
    (lab.inputs / "echo").chmod(0o755)
    assert lab.run(experiment(program(0, "./echo", "whole"))).text(0) == "whole\n"


def test_a_missing_interpreter_is_explained(lab):
    """The check of the experiment looks one interpreter deep; this one is missing a level further down."""
    for name, interpreter in ("script", "./wrapper"), ("wrapper", "/no/such/shell"):
        (lab.inputs / name).write_text(f"#!{interpreter}\n")
        (lab.inputs / name).chmod(0o755)
    reason = lab.run(experiment(program(2, "./script")), status=1).summary["reason"]
    assert "h2: cannot start ./script" in reason and "interpreter" in reason


@pytest.mark.parametrize("per_process, processes", [("auto", 2), (1, 16)])
def test_a_guest_takes_under_512_kb_with_its_page_tables(lab, per_process, processes):
    guest = program("all", TEST_GUESTS / "virtual_time", "flush_on_sigterm")
    settings = experiment(guest, topology=fat_tree(1, 2, 8), dilation=1, stop="600s",
                          host={"per_process": per_process})
    output = lab.start(settings, "--threads", 1)
    wait_until(lambda: output.virtual_ns > 0)
    worker = json.loads(slowlight("status", output.path, "--json").stdout)["partitions"][0]["pid"]
    sizes = []
    for process in family(worker)[1:]:
        text = "".join(Path(f"/proc/{process}/{name}").read_text() for name in ("status", "smaps_rollup"))
        if re.search(r"Name:\s+slowlight-\d", text):
            sizes.append(sum(map(int, re.findall(r"(?:RssAnon|Pss_Shmem|VmPTE):\s+(\d+)", text))) * 1024)
    assert len(sizes) == processes and sum(sizes) / 16 < 512_000
