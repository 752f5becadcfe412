"""A path that a program has shortened or computed gives what it does natively, or stops the run by name."""
import os

import pytest

from harness import program
from projects import project, put, run

NEIGHBOURS = dict.fromkeys(["traces/a", "tmp/a", "var/conf/a", "etc/a", "bin/a", "lib/a.so"], "beside\n")
SEARCH = """import pathlib
assert "/node_modules/" not in __file__
for name in "a", "optional":
    print(sum((up / "node_modules" / name).exists() for up in pathlib.Path(__file__).absolute().parents))
"""


def beside_neighbours(lab, script, status=0, files={}, **settings):
    file = project(lab.path / "project", script, show=[".."], files={**NEIGHBOURS, **files}, **settings)
    (file.parent / "job").chmod(0o755)
    return run(file, lab.path / "out", status=status)


@pytest.mark.parametrize("script, meant", [
    ("cd /experiment/../traces; cd /traces", "traces"), ("cd /experiment; cat '/traces/a'", "traces"),
    ("cd /experiment/../tmp; cat a", "tmp/a"), ("ls /tmp; cd /experiment; cd ../tmp; cat a", "tmp/a"),
    ("cd /experiment/../var/conf", "var/conf"),
    ("own=/experiment; for at in $own/traces /traces; do test -f $at/a; done", "traces"),
    ("cd /experiment; for at in /tmp ''; do test -d $at/traces; done", "traces"),
    ("command -v a || cat $(realpath -sm /experiment/../bin/a)", "bin/a"),
    ("at=/experiment/../etc; cat $(realpath -sm $at/a)", "etc/a"),
    *((f"cat $(realpath -sm /experiment/../{path})", path) for path in ["tmp/a", "bin/a", "lib/a.so"])])
def test_a_shortened_one_that_may_mean_a_neighbour_stops_the_run(lab, script, meant):
    assert f"may mean ../{meant}," in beside_neighbours(lab, f"{script}; true", status=1).summary["reason"]


@pytest.mark.parametrize("script", [
    "cd /experiment/../traces; cat a", "cd /experiment/..; cat ./traces/a",
    "cd /experiment; cd ../traces; cat a",
    'top=$(dirname /experiment); cat "$top"/traces/a', "python3 -B up.py",
    pytest.param("#" * 16375 + "\ncd /experiment/../traces; cat a", id="across two pieces")])
def test_one_that_can_only_have_been_shortened_reaches_the_neighbour(lab, script):
    code = "import os; print(open(os.path.abspath('/experiment/..' + '/traces/a')).read(), end='')"
    assert beside_neighbours(lab, script, files={"exp/up.py": code}).text(0) == "beside\n"


@pytest.mark.parametrize("before", [
    "at=/tmp; mkdir $at/traces", "test -d /opt/traces", "at=/tmp; test -f $at/traces/b",
    'at=$PWD; while [ "$at" ]; do at=${at%/*}; test -f $at/traces; test -d $at/traces; done',
    'at=$PWD; while [ "$at" ]; do test -f $at/traces/b; at=${at%/*}; done',
    ": /experiment/sub/../../traces"])
def test_a_namesake_elsewhere_does_not_hide_the_neighbour(lab, before):
    assert beside_neighbours(lab, f"{before}; ls $(dirname /experiment)/traces").text(0) == "a\n"


@pytest.mark.parametrize("script", ["command -v a; command -v a; cat /experiment/../bin/a",
                                    "LD_PRELOAD=a.so cat /experiment/../lib/a.so"])
def test_the_machine_may_be_searched_before_the_neighbour(lab, script):
    assert beside_neighbours(lab, script).text(0) == "beside\n"


@pytest.mark.parametrize("script", ["cd /experiment/../../traces", "cd /experiment; cd ../../traces"])
def test_one_from_two_levels_up_does_not_reach_the_nearer_folder(lab, script):
    file = project(lab.path / "top/project", script, show=["../traces", "../../traces"], files=NEIGHBOURS)
    put(lab.path, {"top/traces/a": "far"})
    assert "../traces, or ../../traces" in run(file, lab.path / "out", status=1).summary["reason"]


def test_another_folder_named_experiment_is_not_the_short_name(lab):
    script = "# docs/experiment/notes\ncat /traces/a || cat ../traces/a"
    assert beside_neighbours(lab, script).text(0) == "beside\n"


def test_without_the_short_name_each_means_what_it_says(lab):
    script = ("#!/bin/sh\ncd $(dirname $0)/../traces && cat a; name=traces; cd /$name || cat /traces/a ||"
              "cat /etc/a || cat /tmp/a || echo none; cd /etc && cd /tmp && rm -f a && echo done")
    output = beside_neighbours(lab, script, programs=[program(0, "./job")])
    assert output.text(0) == "beside\nnone\ndone\n" and output.summary["unsupported_calls"] == {}


@pytest.mark.parametrize("home", ["$HOME", "/experiment"])
def test_a_scratch_file_may_have_a_namesake(lab, home):
    script = f"cd /tmp; rm -rf a; echo own >b; cp b a; cd /var; mkdir -p conf/a; cp /tmp/a {home}/result"
    script += f"; cd /tmp; rm a; cp {home}/../tmp/a .; cat a >>{home}/result"
    assert beside_neighbours(lab, script).text(0, "result") == "own\nbeside\n"


@pytest.mark.parametrize("script", ["python3 {}/exp/s.py >found", "python3 {}/exp/s.py >/experiment/found",
                                    "python3 s.py >/experiment/found",
                                    "python3 s.py; python3 /experiment/s.py >found"])
def test_a_search_upwards_ends_at_the_root_by_any_way(lab, script):
    files = {"exp/s.py": SEARCH, "node_modules/a": ""}
    output = beside_neighbours(lab, script.format(lab.path / "project"), files=files)
    assert output.text(0, "found") == "1\n0\n"


def test_a_search_upwards_finds_a_neighbour_once(lab):
    script = 'at=$PWD; while [ "$at" ]; do at=${at%/*}; test -d $at/modules && echo found; done; true'
    file = project(lab.path, script, show=["../modules"], files={"modules/a": ""})
    assert run(file, lab.path / "out").text(0) == "found\n"


def test_a_computed_one_works_at_any_depth(lab):
    script = ('up=$(realpath --relative-to=. /tmp); echo 42 >$up/a; cat /tmp/a $up/a; '
              'ln -sr /dev/null sink; echo lost >sink && cat sink')
    assert run(project(lab.path.joinpath(*"d" * 11), script), lab.path / "out").text(0) == "42\n42\n"


def test_one_that_also_leads_to_a_real_file_stops_the_run(lab):
    file = project(lab.path.joinpath(*"d" * 9), f"echo own >/tmp/a; cat {'../' * 10}tmp/a",
                   show=[str(lab.path / "tmp")])
    put(lab.path, {"tmp/a": "real"})
    assert "../tmp/a" in run(file, lab.path / "out", status=1).summary["reason"]


def test_the_real_way_up_to_the_root_has_the_built_in_files(lab):
    file = project(lab.path, "echo lost >sink && cat sink && echo done")
    (file.parent / "sink").symlink_to(os.path.relpath("/dev/null", file.parent))
    assert run(file, lab.path / "out").text(0) == "done\n"
