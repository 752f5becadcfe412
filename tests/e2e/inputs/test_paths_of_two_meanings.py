"""A path that a program has shortened or computed gives what it does natively, or stops the run by name."""
import os

import pytest

from projects import project, put, run


@pytest.mark.parametrize("script, meant", [
    ("cd /traces", "traces"), ("cd /experiment/../traces", "traces"), ("cat /traces/a", "traces"),
    ("cd /experiment/..; test -e ./traces", "traces"), ("cd /experiment/../tmp; cat a", "tmp/a"),
    ("cd /experiment/../var/conf", "var/conf")])
def test_a_shortened_one_that_may_mean_a_neighbour_stops_the_run(lab, script, meant):
    file = project(lab.path, f"{script}; true", show=["../traces", "../tmp", "../var"],
                   files=dict.fromkeys(["traces/a", "tmp/a", "var/conf/a"], ""))
    assert f"may mean ../{meant}," in run(file, lab.path / "out", status=1).summary["reason"]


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
