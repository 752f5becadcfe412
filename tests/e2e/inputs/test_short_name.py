"""/experiment is an ordinary link to the working folder, and a path means what it says."""
import os
import random
import subprocess

import pytest

from harness import ROOT, program
from projects import needs_root, project, put, run

FULL = "/_9/_8/_7/_6/_5/_4/_3/_2/_1/_0"
NAMES = ["exp", "traces", "lib", "tmp", "etc", "bin", "node_modules"]
NEIGHBOURS = dict.fromkeys(["traces/a", "tmp/a", "var/conf/a", "etc/a", "bin/a", "lib/a.so"], "beside\n")
SEARCH = """import pathlib
for name in "a", "optional":
    print(sum((up / "modules" / name).exists() for up in pathlib.Path(__file__).absolute().parents))
"""
BESIDE_A_LINK = """set -e; top=$1 own=$2 root=$3
mount -t tmpfs none $root; mkdir -p $root/usr $root/etc $root$top; cp -a /bin /lib /lib64 $root
mount --bind /usr $root/usr; mount --bind $top $root$top; ln -s $own $root/experiment
exec chroot $root env -i -C $own HOME=$own PATH=/usr/bin sh job"""


def beside_neighbours(lab, script, files={}, **settings):
    file = project(lab.path / "project", script, show=[".."], files={**NEIGHBOURS, **files}, **settings)
    (file.parent / "job").chmod(0o755)
    return run(file, lab.path / "out")


@needs_root
@pytest.mark.parametrize("seed", range(4))
def test_random_paths_give_what_they_do_natively_beside_such_a_link(lab, seed):
    draw, top = random.Random(seed), lab.path / "top"
    root = top.joinpath(*draw.choices(NAMES, k=2))
    file = project(root, f"python3 -B guest.py {seed} {' '.join(NAMES)}", show=["../../.."], files={
        "exp/guest.py": (ROOT / "tests/e2e/inputs/short_name_guest.py").read_text(),
        "exp/real": str(root / "exp")})
    for count in range(60):
        folder = draw.choice([top, root.parent, root, root / "exp"])
        put(folder.joinpath(*draw.choices(NAMES, k=draw.randrange(3))), {"setting.42": str(count)})
    (lab.path / "root").mkdir()
    native = subprocess.check_output(
        ["unshare", "-m", "sh", "-c", BESIDE_A_LINK, "-", top, file.parent, lab.path / "root"], text=True)
    seen = run(file, lab.path / "out").text(0).splitlines()
    assert seen == native.splitlines() and len({line.split(" gives ")[1] for line in seen}) > 20


def test_it_is_a_link_like_any_other(lab):
    script = ("readlink /experiment; stat -c %F /experiment; echo 1 >/experiment/a;"
              "find /experiment/ -name a; cat /experiment/../lib/a.so;"
              "cd -P /experiment/../traces; cat a; cd /traces || echo none")
    output = beside_neighbours(lab, script)
    assert output.text(0).splitlines() == [FULL, "symbolic link", "/experiment/a", "beside", "beside", "none"]
    assert output.text(0, "a") == "1\n" and output.summary["unsupported_calls"] == {}


def test_the_home_the_mounts_and_the_settings_give_the_full_name(lab):
    script = ('#!/bin/bash\necho $0 "$@" $A $B ~root; grep -o "^experiment [^ ]*" /proc/mounts;'
              'cat $(cd $(dirname $0)/..; pwd)/traces/a')
    words = "/experiment", "/experiments", "--in={folder}/a", "{own}/b"
    output = beside_neighbours(lab, script, vars={"own": "/experiment"}, programs=[
        program(0, "/experiment/job", *words, env={"A": "/experiment/..", "B": "{folder}"})])
    assert output.text(0).split() == [f"{FULL}/job", FULL, "/experiments", f"--in={FULL}/a", f"{FULL}/b",
                                      f"{FULL}/..", FULL, FULL, "experiment", FULL, "beside"]


@pytest.mark.parametrize("word", ["/experiment/../p", "--file={folder}/../p", "--file=/experiment/../p"])
def test_an_argument_shows_a_file_by_either_name(lab, word):
    words = [word] if "=" in word else ["-f", word]
    file = project(lab.path, "text", files={"p": "p"}, programs=[program(0, "sed", "-n", *words, "job")])
    assert run(file, lab.path / "out").text(0) == "text"


def test_a_var_may_still_be_called_folder(lab):
    file = project(lab.path, "", vars={"folder": "mine"}, programs=[program(0, "echo", "{folder}")])
    assert run(file, lab.path / "out").text(0) == "mine\n"


def test_no_name_of_the_root_stands_for_a_neighbour(lab):
    script = ("#!/bin/sh\n# /experiment/../traces\ncd /experiment; cd /traces || cat /traces/a ||"
              "cat /etc/a || cat /tmp/a || echo none; cd /etc && cd /lib && cd /tmp && rm -f a && echo done")
    output = beside_neighbours(lab, script, programs=[program(0, "./job")])
    assert output.text(0) == "none\ndone\n" and output.summary["unsupported_calls"] == {}


@pytest.mark.parametrize("home", ["$HOME", "/experiment"])
def test_a_scratch_file_may_have_a_namesake(lab, home):
    script = f"cd /tmp; rm -rf a; echo own >b; cp b a; cd /var; mkdir -p conf/a; cp /tmp/a {home}/result"
    script += f"; cd /tmp; rm a; cp {home}/../tmp/a .; cat a >>{home}/result"
    assert beside_neighbours(lab, script).text(0, "result") == "own\nbeside\n"


@pytest.mark.parametrize("script, found", [
    ("python3 {}/exp/s.py >found", 1), ("python3 {}/exp/s.py >/experiment/found", 1),
    ("python3 s.py >/experiment/found", 1), ("python3 s.py; python3 /experiment/s.py >found", 0)])
def test_a_search_upwards_ends_at_the_root_by_any_way(lab, script, found):
    output = beside_neighbours(lab, script.format(lab.path / "project"),
                               files={"exp/s.py": SEARCH, "modules/a": ""})
    assert output.text(0, "found") == f"{found}\n0\n"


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
