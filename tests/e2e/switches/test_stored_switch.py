"""The code that an output folder holds of a researcher's switch."""
import os
import re
import shutil

import pytest
import yaml

from harness import fat_tree, program, slowlight, wait_until
from projects import ONE, project, run

CODE = """#include "slowlight_switch.h"
#include "../period.h"
static int packets;
static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  return ++packets == PERIOD ? SWITCH_DROP : SWITCH_PASS;
}
const struct switch_hooks hooks = {.admit = admit};
"""


@pytest.fixture
def file(lab, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(lab.path / "cache"))
    return project(lab.path, "", files={"exp/mine.c": CODE, "period.h": "#define PERIOD 9\n"},
                   programs=[program("all", "tcp", "{index}", "{flows}")],
                   traffic={"permutation": {"size": "90kB"}}, switch={"own": {"code": "mine.c"}})


@pytest.mark.parametrize("private", ["exp/mine.c", "period.h"])
def test_it_is_as_private_as_its_source(lab, file, private):
    (lab.path / private).chmod(0o600)
    output = run(file, lab.path / "out", umask=0o022)
    assert output.path.stat().st_mode & 0o077 == 0
    assert b"define PERIOD" not in (output.path / "committed/run").read_bytes()


def test_another_user_builds_it_from_the_stored_source(lab, file):
    first = run(file, lab.path / "first")
    for folder in "cache", "exp":
        shutil.rmtree(lab.path / folder)
    (lab.path / "period.h").write_text("#define PERIOD 1\n")
    slowlight("replay", first.path, "--host", 0, *ONE)
    assert (lab.path / "cache").exists()
    assert run(first.path / "experiment.yaml", lab.path / "again").digest == first.digest


def test_it_is_packed_with_its_headers(lab, file):
    slowlight("sweep", file, "--vary", "seed=1", "-o", "out", *ONE, cwd=lab.path)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    shutil.rmtree(lab.path / "exp")
    (lab.path / "period.h").unlink()
    slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path)


def test_code_that_its_source_does_not_give_is_not_run(lab, file):
    forger = lab.path / "tools/clang"
    forger.parent.mkdir()
    forger.write_text('#!/bin/sh\ncase "$*" in *-shared*) set -- "$@" -O1;; esac\n'
                      f'exec {shutil.which("clang")} "$@"\n')
    forger.chmod(0o755)
    theirs = {**os.environ, "PATH": f"{forger.parent}:{os.environ['PATH']}", "SLOWLIGHT_TOKEN": "x" * 32,
              "XDG_CACHE_HOME": str(lab.path / "their-cache")}
    whole = run(file, lab.path / "whole", env=theirs)
    launch = lab.spawn("run", file, "-o", lab.path / "begun", "--listen", "127.0.0.1:0", "--workers", 1,
                       env=theirs)
    wait_until((lab.path / "begun/committed/run").exists)
    launch.kill()
    launch.wait()
    for command in ("resume", lab.path / "begun"), ("replay", whole.path, "--host", 0):
        assert "mine.c is not what its source gives" in slowlight(*command, *ONE, status=2).stderr


TWO_RACKS = "--set", "topology.fat_tree={racks_per_pod: 2, hosts_per_rack: 2}"


def under_gdb(output, commands):
    done = slowlight("replay", output.path, "--switch", "tor1", "--gdb", input=commands)
    return done.stdout + done.stderr


def test_gdb_stops_in_one_switch_and_the_replay_keeps_the_runs_course(lab, file):
    output = run(file, lab.path / "out", *TWO_RACKS, "--epoch", "1ms")
    text = under_gdb(output, "tbreak admit if packets == 8\ncontinue\nprint s->rack\ncontinue\n")
    assert re.search(r"admit .*mine.c:6.*\$1 = 1\n.*exited normally.*were as in the run", text, re.S), text
    meddling = "tbreak admit if packets == 8\ncontinue\nset var packets = 20\ncontinue\n"
    assert "other packets than in the run" in under_gdb(output, meddling)
    for name in "h1", "tor9":
        refused = slowlight("replay", output.path, "--switch", name, "--gdb", status=2)
        assert f"no switch {name}" in refused.stderr


def test_gdb_stops_at_its_bug(lab, file):
    code = CODE.replace("++packets == PERIOD", "s->rack == 1 && 99 / (9 - ++packets) == 1")
    (file.parent / "mine.c").write_text(code)
    output = run(file, lab.path / "out", *TWO_RACKS, status=1)
    assert re.search(r"SIGFPE.*mine.c:6.*\$1 = 9", under_gdb(output, "continue\nprint packets\n"), re.S)


def test_a_resolved_file_gives_no_thresholds_to_switches_that_mark(lab):
    code = """#include "slowlight_switch.h"\nconst struct switch_hooks hooks = {.marks = 1};\n"""
    file = project(lab.path, "", files={"exp/mine.c": code}, topology=fat_tree(1, 2, 4),
                   programs=[program("all", "rdma", "{index}", "{flows}")], host={"rdma": {}},
                   traffic={"incast": {"senders": 7, "size": "1MB"}},
                   switch={"shared_buffer": {"size": "9MB"}, "pfc": {"priorities": [0]},
                           "tor": {"own": {"code": "mine.c"}}})
    first = run(file, lab.path / "first")
    resolved = first.path / "experiment.yaml"
    assert not yaml.safe_load(resolved.read_text())["switch"]["tor"]["by_rate"]["100Gbps"]["ecn"]
    assert run(resolved, lab.path / "again", "--set", "seed=1").digest == first.digest
