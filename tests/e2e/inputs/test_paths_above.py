"""What lies above the experiment's folder is found by programs that take ".." out of a path's text."""
import os
import pathlib
import random
import shutil
import subprocess
import tempfile

import pytest

from harness import PATIENCE_S, ROOT, SLOWLIGHT, Output, program
from projects import ONE, attempt, needs_root, project, put, run

FINDS = """
import os, pathlib, sys
root = pathlib.Path(__file__).resolve().parent.parent
sys.path[:0] = [str(root), str(root / "src")]
import common, helper
print(common.NAME, helper.NAME, (root / "traces/rate").read_text())
print(*(file.name for file in root.glob("tra*/*")))
print(open(os.path.abspath("../../far/a")).read(), (root / "traces/none").exists(), (root / "none").exists())
"""


def natively(file):
    return subprocess.check_output(["sh", "job"], cwd=file.parent, text=True,
                                   env={"HOME": str(file.parent), "PATH": "/usr/bin:/bin"})


@pytest.mark.parametrize("seed", range(6))
def test_random_paths_give_what_they_do_natively(lab, seed):
    draw, names = random.Random(seed), ["exp", "lib", "tmp", "home", "a"]
    top = lab.path.joinpath(*"d" * seed, "top")
    root = top.joinpath(*draw.choices(names, k=2))
    file = project(root, f"python3 -B guest.py {seed} real {' '.join(names)}", show=["../../.."], files={
        "exp/guest.py": (ROOT / "tests/e2e/inputs/random_paths_guest.py").read_text(),
        "exp/real": str(root / "exp")})
    folders = [top, root.parent, root, root / "exp"]
    for count in range(40):
        place, target = draw.choice(folders) / draw.choice(names), draw.choice(folders)
        if os.path.lexists(place):
            continue
        if count % 4 == 0:
            place.symlink_to(draw.choice([target, os.path.relpath(target, place.parent)]))
        elif count % 4 == 1:
            place.mkdir()
            folders.append(place)
        else:
            place.write_text(str(count))
    put(top, {"TOP": ""})
    seen = run(file, lab.path / "out").text(0).splitlines()
    assert seen == natively(file).splitlines() and len(set(seen)) > 200


def test_a_virtual_environment_beside_the_experiment_is_used(lab):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", lab.path / "venv"], check=True)
    put(next(lab.path.glob("venv/lib/*/site-packages")), {"tuning.py": "print(64)"})
    file = project(lab.path, "", programs=[program(0, "../venv/bin/python", "-c", "import tuning")])
    assert run(file, lab.path / "out").text(0) == "64\n"


@pytest.mark.parametrize("code, env", [("import tuning", {}), ("import tuning", {"PATH": "/usr/bin"}),
                                       ("import os; os.system('python3 -m tuning')", {})])
def test_so_is_one_that_is_activated(lab, code, env):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", lab.path / "venv"], check=True)
    put(next(lab.path.glob("venv/lib/*/site-packages")), {"tuning.py": "print(64)"})
    file = project(lab.path, "", programs=[program(0, "python3", "-c", code, env=env)])
    first = run(file, lab.path / "out", env={**os.environ, "PATH": f"{lab.path}/venv/bin:/usr/bin"})
    again = run(first.path / "experiment.yaml", lab.path / "again")
    assert first.text(0) == again.text(0) == "64\n" and first.summary["identity"] == again.summary["identity"]


MANAGER = """#!/bin/sh
chosen=${0%/*}/$CHOSEN/bin/$2
test -e "$chosen" && echo "$chosen"
"""


def test_so_is_the_one_that_a_shim_would_choose(lab):
    root = lab.path / "my manager"
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", root / "new"], check=True)
    put(next(root.glob("new/lib/*/site-packages")), {"tuning.py": "print(64)"})
    put(root, {"manager": MANAGER, "shims/python3": f'#!/bin/sh\nexec "{root}/manager" exec python3 "$@"'})
    for script in "manager", "shims/python3":
        (root / script).chmod(0o755)
    file = project(lab.path, "", programs=[program(0, "python3", "-c", "import tuning")])
    env = {**os.environ, "PATH": f"{root}/shims:/usr/bin"}
    assert run(file, lab.path / "out", env={**env, "CHOSEN": "new"}).text(0) == "64\n"
    assert "leads to no program" in attempt("run", file, "-o", lab.path / "none", env=env).stderr


@pytest.mark.parametrize("path, printed", [("{}:/usr/bin", "own\n"), ("/usr/bin:{}", "Linux\n")])
def test_a_programs_folder_keeps_its_place_on_the_path_wherever_it_lies(lab, path, printed):
    file, outputs = project(lab.path, "", programs=[program(0, "tool")]), []
    for folder in lab.path / "a", lab.path / "b":
        put(folder, {"tool": "#!/bin/sh\nuname | cat", "uname": "#!/bin/sh\necho own"})
        for tool in folder.iterdir():
            tool.chmod(0o755)
        outputs.append(run(file, folder / "out", env={**os.environ, "PATH": path.format(folder)}))
    assert outputs[0].text(0) == outputs[1].text(0) == printed


@pytest.mark.parametrize("folder", ["bin", "guests"])
def test_a_program_on_the_path_knows_its_place_so_that_is_in_the_identity(lab, folder):
    file = project(lab.path, "", programs=[program(0, "tool")],
                   files={f"{top}/{folder}/tool": "#!/bin/sh\necho $0 $PATH" for top in "ab"})

    def with_path(top):
        (lab.path / top / folder / "tool").chmod(0o755)
        return {"env": {**os.environ, "PATH": f"{lab.path}/{top}/{folder}:/usr/bin"}}
    a, b = (run(file, lab.path / top / "out", **with_path(top)).summary for top in "ab")
    assert a["digest"] != b["digest"] and a["identity"] != b["identity"]
    again = run(lab.path / "a/out/experiment.yaml", lab.path / "again", **with_path("b")).summary
    assert (again["digest"], again["identity"]) == (a["digest"], a["identity"])

    sweep = "sweep", file, "-o", lab.path / "s", *ONE, "--vary"
    for seeds in "seed=1", "seed=1,2":
        assert attempt(*sweep, seeds, **with_path("a")).returncode == 0
    assert f"the place of {lab.path}/a/{folder}/tool" in attempt(*sweep, "seed=1,3", **with_path("b")).stderr


def test_own_programs_in_a_folder_named_guests_are_not_bundled_ones(lab):
    file = project(lab.path, "", files={f"guests/{name}": "#!/bin/sh\necho $0" for name in "ab"}, stop="1ms",
                   traffic={"permutation": {"size": "9kB"}},
                   programs=[program("all", name, "{flows}") for name in "ab"])
    for tool in lab.path.glob("guests/*"):
        tool.chmod(0o755)
    output = run(file, lab.path / "out", env={**os.environ, "PATH": f"/usr/bin:{lab.path}/guests"})
    assert output.text(0) == f"{lab.path}/guests/a\n"


def test_shown_files_are_found_as_natively_wherever_the_project_lies(lab):
    outputs = []
    for root in lab.path / "a/project", lab.path / "b/project":
        file = project(root, "/usr/bin/python3 -B finds.py; cd ../traces && cat rate",
                       show=["../traces", "../src", "../common.py", "../../far"],
                       files={"exp/finds.py": FINDS, "traces/rate": "42", "common.py": "NAME = 'common'",
                              "src/helper.py": "NAME = 'helper'", "../far/a": "far"})
        outputs.append(run(file, root / "out"))
        assert outputs[-1].text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent, text=True)
    assert outputs[0].summary["identity"] == outputs[1].summary["identity"]


@pytest.mark.parametrize("folder, named", [("neighbour", ""), ("home", "/a")])  # the machine has a /home
def test_what_is_not_shown_stays_hidden_and_is_named(lab, folder, named):
    file = project(lab.path, f"ls /; cd ../{folder} && cat a; true", files={f"{folder}/a": "private"})
    output = run(file, lab.path / "out", status=1)
    printed = (output.path / "crash/h0/stdout").read_text().split()
    assert "usr" in printed and not {"private", folder, "exp"} & set(printed)
    assert f"{lab.path}/{folder}{named}" in output.summary["warnings"][0]


def test_a_neighbour_is_seen_as_what_it_is(lab):
    file = project(lab.path, 'cd ..; find traces "$PWD/traces/" -type f | wc -l; tar c traces | tar t; '
                             'stat -c %F traces rate; cat traces/../exp/job | wc -c',
                   show=["../traces", "../rate"], files={"traces/deep/a": "a", "rate": "1"})
    assert run(file, lab.path / "out").text(0) == subprocess.check_output(["sh", "job"], cwd=file.parent,
                                                                          text=True)


def test_a_shown_link_further_up_is_followed(lab):
    file = project(lab.path / "top/project", "cd ../../traces && cat a", show=["../../traces"])
    put(lab.path, {"disk/a": "a"})
    (lab.path / "top/traces").symlink_to(lab.path / "disk")
    assert run(file, lab.path / "out").text(0) == "a"


def test_a_shown_bin_is_no_part_of_the_systems(lab):
    file = project(lab.path, "PATH=$PATH:$PWD/build; server", show=[".."],
                   files={f"{at}/server": f"#!/bin/sh\necho {at}" for at in ["bin", "exp/build"]})
    for server in lab.path.rglob("server"):
        server.chmod(0o755)
    assert run(file, lab.path / "out").text(0) == "exp/build\n"


@pytest.mark.parametrize("script", [
    "cd ~/../../traces; cat a", "cd ../home; cat a; ls", "cd $HOME/../lib && cat a",
    "cd ../../lib || echo none", "cd ../../../traces || echo none",
    'echo fresh >state; cat ../exp/state "$(cat real)/state"', "cd ..; echo fresh >exp/state; cat ~/state",
    'rm state; touch new; ls ../exp; ls "$(cat real)"', 'chmod +x state; "$(cat real)/state"'])
def test_a_path_means_what_it_does_natively(lab, script):
    file = project(lab.path / "top/project", script, show=["../traces", "../../traces", "../home", "../lib"],
                   files={"traces/a": "near", "../traces/a": "far", "home/a": "mine", "lib/a": "42",
                          "exp/state": "echo stale", "exp/real": f"{lab.path}/top/project/exp"})
    assert run(file, lab.path / "out").text(0) == natively(file)


def test_the_short_name_still_leads_to_the_working_folder_and_its_neighbours(lab):
    script = ("echo 1 >/experiment/a; find /experiment/ -name a; cat $(realpath /experiment/../lib/b);"
              "cd -P /experiment/../traces && cat c")
    outputs = [run(project(lab.path / at, script, show=["../lib", "../traces"],
                           files={"lib/b": "2", "traces/c": "3"}), lab.path / at / "out")
               for at in ("a", "b/c")]
    assert outputs[0].host_files() == {"h0/a": b"1\n", "h0/stdout": b"/experiment/a\n23"}
    assert outputs[0].summary["identity"] == outputs[1].summary["identity"]


def test_the_machines_own_files_stop_no_run_beside_their_namesakes(lab):
    script = ("cd /tmp; echo 1 >a; cat /tmp/a; cd /usr/lib; cd /lib/x86_64-linux-gnu;"
              "test -e /etc/a -o -e /bin/a -o -e /lib/a.so -o -e /lib/b || echo none")
    files = dict.fromkeys(["tmp/a", "etc/a", "bin/a", "lib/a.so"], "")
    output = run(project(lab.path, script, show=[".."], files=files), lab.path / "out")
    assert output.text(0) == "1\nnone\n" and output.summary["unsupported_calls"] == {}


@pytest.mark.parametrize("name", ["lib", "traces"])
def test_going_up_from_it_to_what_is_not_shown_is_named(lab, name):
    file = project(lab.path, f"cat /experiment/../{name}/a; true", files={f"{name}/a": ""})
    assert f"looked for ../{name}/a," in run(file, lab.path / "out", status=1).summary["reason"]


def test_nothing_above_tells_where_the_project_lies(lab):
    script = "cd -P ..; pwd; stat -c %i,%d . lib/a; realpath lib/a; touch lost || echo 1 >exp/kept"
    outputs = [run(project(lab.path / at, script, show=["../lib"], files={"lib/a": ""}),
                   lab.path / at / "out") for at in ("a", "b/c")]
    assert outputs[0].digest == outputs[1].digest and outputs[0].text(0, "kept") == "1\n"


def test_more_steps_up_than_the_deep_name_has_lead_on(lab):
    file = project(lab.path.joinpath(*"d" * 10), f"cat {'../' * 11}a", show=[str(lab.path / "a")])
    put(lab.path, {"a": "far"})
    assert run(file, lab.path / "out").text(0) == "far"


def test_going_up_from_the_real_folder_finds_the_projects_bin(lab):
    file = project(lab.path, f"cd {lab.path}/exp; cd \"$(pwd -P)/../bin\" && cat a", show=["../bin"],
                   files={"bin/a": "mine"})
    assert run(file, lab.path / "out").text(0) == "mine"


def test_a_copied_project_with_a_virtual_environment_keeps_its_digest_and_a_clean_output(lab):
    file = project(lab.path / "a", "", programs=[program(0, "venv/bin/python", "-c", "import mine")],
                   files={"exp/src/mine.py": "print(64)"}, show=[str(lab.path / "a/exp")])
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", file.parent / "venv"], check=True)
    put(next(file.parent.glob("venv/lib/*/site-packages")), {"editable.pth": str(file.parent / "src")})
    shutil.copytree(lab.path / "a", lab.path / "b", symlinks=True)
    first, copy = (run(lab.path / at / "exp/e.yaml", lab.path / at / "out") for at in "ab")
    assert first.digest == copy.digest and os.listdir(first.path / "hosts/h0") == ["stdout"]
    assert first.text(0) == "64\n"


def test_clearing_tmp_deletes_no_result_of_an_experiment_that_lies_there(lab):
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        file = project(lab.path, "", folder=folder)
        put(pathlib.Path(folder), {"job": "echo 1 >result; echo 2 >>state; rm -rf /tmp/*", "state": ""})
        assert run(file, lab.path / "out").host_files() == {"h0/result": b"1\n", "h0/state": b"2\n"}


@needs_root
def test_a_project_at_the_top_may_hold_its_namesake(lab):
    project(lab.path / "project", "ls ..; test -e ../a || cat ../mnt/a", show=["../mnt"],
            files={"mnt/a": "1"})
    script = f"mount --bind project /mnt && {SLOWLIGHT} run /mnt/exp/e.yaml -o out --threads 1"
    subprocess.run(["unshare", "-m", "sh", "-c", script], cwd=lab.path, check=True, timeout=PATIENCE_S)
    assert Output(lab.path / "out").text(0).split() == ["exp", "mnt", "1"]


def test_a_probe_finds_nothing_that_is_not_shown(lab):
    file = project(lab.path / "project", "test -e /traces || test -L /traces || echo none",
                   files={"traces/a": "", "../traces/a": ""})
    assert run(file, lab.path / "out").text(0) == "none\n"


@pytest.mark.parametrize("script", ["cd ../lib; cat a", "cd ../lib; ls", "cd ../etc; cat a",
                                    "cd ../var; cat a"])
def test_a_miss_in_a_neighbour_with_a_system_folders_name_is_named(lab, script):
    name = script[6:9]
    file = project(lab.path, f"{script}; true", files={f"{name}/a": ""})
    assert f" ../{name}" in run(file, lab.path / "out", status=1).summary["reason"]


def test_a_miss_further_up_is_named_and_show_mends_the_stored_run(lab):
    file = project(lab.path / "project", "cd ../../far && cat a; true", files={"../far/a": "a"})
    first = run(file, lab.path / "first", status=1)
    assert f"{lab.path}/far" in first.summary["warnings"][0]
    again = run(first.path / "experiment.yaml", lab.path / "out", "--set", f"show=[{lab.path}/far]")
    assert again.text(0) == "a"


def test_a_sweep_is_refused_once_a_path_means_another_place(lab):
    file = project(lab.path / "top/project", "cd ~/../../traces; cat a", show=["../.."],
                   files={"../traces/a": "a"})
    sweep = ["sweep", file, "-o", lab.path / "s", *ONE, "--vary"]
    assert attempt(*sweep, "seed=1").returncode == 0
    (lab.path / "top/traces").rename(lab.path / "top/project/traces")
    put(lab.path, {"top/project/traces/a": "b"})
    refusal = attempt(*sweep, "seed=1,2")
    assert refusal.returncode == 2 and "has changed" in refusal.stderr
    assert not (lab.path / "s/seed=2").exists()


@pytest.mark.parametrize("name", ["lib", "bin", "etc", "tmp"])
@pytest.mark.parametrize("show", ["../{}", "..", "../{}/hosts"])
def test_a_neighbour_with_a_system_folders_name_is_reached(lab, name, show):
    file = project(lab.path, f"cd ../{name} && cat hosts && ls; cmp -s hosts /{name}/hosts || echo apart",
                   show=[show.format(name)], files={f"{name}/hosts": "mine"})
    assert run(file, lab.path / "out").text(0) == natively(file) == "minehosts\napart\n"


def test_a_program_in_a_bin_beside_the_experiment_finds_its_lib(lab):
    tool = ("#!/usr/bin/python3 -B\nimport os, sys\n"
            "sys.path.insert(0, os.path.abspath(__file__ + '/../../lib'))\nimport mine")
    file = project(lab.path, "", files={"bin/tool": tool, "lib/mine.py": "print(7)"},
                   programs=[program(0, "../bin/tool")])
    (lab.path / "bin/tool").chmod(0o755)
    assert run(file, lab.path / "out").text(0) == "7\n"


def test_each_count_of_steps_up_means_its_own_folder(lab):
    file = project(lab.path / "top/project", "for up in .. ../.. ../../..; do for name in far both; do "
                                             "(cd $up/$name && cat a) || echo none; done; done",
                   show=["../../far", "../../both", "../both"],
                   files={"../far/a": "far\n", "../both/a": "outer\n", "both/a": "inner\n"})
    assert run(file, lab.path / "out").text(0) == natively(file) == "none\ninner\nfar\nouter\nnone\nnone\n"


DEEP = """
pwd; readlink /proc/self/cwd; echo $HOME; test . -ef /experiment && test "$PWD" -ef ~ && echo same
mkdir -p "$PWD/a/b" _0 && echo 1 >"$PWD/a/b/c" && echo 2 >/experiment/_0/d && realpath a/b/c _0/d
find "$PWD/../lib" "$(dirname "$PWD")/lib" -type f; cat /experiment/../lib/rate
python3 -B -c "import os; print(open(os.path.normpath(os.path.realpath('.') + '/../lib/rate')).read())"
"""


def test_the_deep_name_is_the_working_folder_wherever_the_project_lies_and_once_it_is_gone(lab):
    outputs = [run(project(lab.path / at, DEEP, show=["../lib"], files={"lib/rate": "42"}), lab.path / out)
               for at, out in [("a", "first"), ("b/tmp/deeper", "second")]]
    shutil.rmtree(lab.path / "a")
    outputs.append(run(lab.path / "first/experiment.yaml", lab.path / "again"))
    up = "/_9/_8/_7/_6/_5/_4/_3/_2/_1"
    for output in outputs:
        assert output.text(0).split() == [
            f"{up}/_0", f"{up}/_0", f"{up}/_0", "same", f"{up}/_0/a/b/c", f"{up}/_0/_0/d",
            f"{up}/_0/../lib/rate", f"{up}/lib/rate", "4242"]
        assert (output.path / "hosts/h0/a/b/c").read_text() == "1\n"
        assert output.summary["identity"] == outputs[0].summary["identity"]


def test_show_mends_a_miss_in_a_lib_for_a_stored_run_and_a_sweep_notices(lab):
    file = project(lab.path, "cd ../lib; cat a || pwd", files={"lib/a": "a"}, hide=["../lib/a"])
    first, shown = run(file, lab.path / "first"), ["--set", f"show=[{lab.path}/lib]", "--set", "hide=[]"]
    assert first.text(0) == "/_9/_8/_7/_6/_5/_4/_3/_2/_1/lib\n"
    assert run(first.path / "experiment.yaml", lab.path / "out", *shown).text(0) == "a"
    sweep = ["sweep", file, "-o", lab.path / "s", *ONE, "--vary"]
    assert attempt(*sweep, "seed=1").returncode == 0
    assert f"{lab.path}/lib/a" in attempt(*sweep, "seed=1,2", *shown).stderr


def test_a_sweep_notices_that_path_now_finds_another_program_in_the_experiments_folder(lab):
    file = project(lab.path, "", programs=[program(0, "tool")],
                   files={f"exp/{name}/tool": f"#!/bin/sh\necho {name}" for name in "ab"})
    for tool in lab.path.glob("exp/*/tool"):
        tool.chmod(0o755)

    def sweep(name, seeds):
        return attempt("sweep", file, "-o", lab.path / "s", *ONE, "--vary", f"seed={seeds}",
                       env={**os.environ, "PATH": f"{lab.path}/exp/{name}:{os.environ['PATH']}"})
    assert sweep("a", "1").returncode == 0 and sweep("a", "1,2").returncode == 0
    assert "has changed since" in sweep("b", "1,2,3").stderr


def test_a_copied_sweep_notices_a_change_to_what_it_read_by_an_absolute_path(lab):
    rate = lab.path / "a/exp/rate"
    project(lab.path / "a", "", programs=[program(0, "cat", rate)], files={"exp/rate": "10"})
    sweep = ["-o", lab.path / "s", *ONE, "--vary"]
    assert attempt("sweep", lab.path / "a/exp/e.yaml", *sweep, "seed=1").returncode == 0
    shutil.copytree(lab.path / "a", lab.path / "b")
    rate.write_text("99")
    assert attempt("sweep", lab.path / "b/exp/e.yaml", *sweep, "seed=1,2").returncode == 2


def test_so_does_one_that_read_its_own_writes_by_that_path(lab):
    project(lab.path / "a", f"echo fresh >state; cat {lab.path}/a/exp/state", files={"exp/state": "stale"},
            show=[str(lab.path / "a/exp")])
    sweep = ["-o", lab.path / "s", *ONE, "--vary"]
    for seeds in "seed=1", "seed=1,2":
        assert attempt("sweep", lab.path / "a/exp/e.yaml", *sweep, seeds).returncode == 0
    shutil.copytree(lab.path / "a", lab.path / "b")
    assert "by the real path" in attempt("sweep", lab.path / "b/exp/e.yaml", *sweep, "seed=1,2,3").stderr


@pytest.mark.parametrize("place", ["_1", "_0/_2/p", "_3/_1"])
def test_a_folder_on_the_way_may_be_named_as_a_step_of_the_deep_name(lab, place):
    file = project(lab.path / place, "cat ../lib/a; cd ../lib; cat a", show=["../lib"], files={"lib/a": "a"})
    assert run(file, lab.path / "out").text(0) == "aa"


def test_a_sweep_goes_on_beside_a_new_tmp(lab):
    file = project(lab.path / "p", "pwd", show=[".."])
    sweep = ["sweep", file, "-o", lab.path / "s", *ONE, "--vary"]
    assert attempt(*sweep, "seed=1").returncode == 0
    put(lab.path, {"p/tmp/a": "a"})
    assert attempt(*sweep, "seed=1,2").returncode == 0
