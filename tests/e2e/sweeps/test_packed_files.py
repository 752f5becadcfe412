"""A pack holds what the runs asked for and no more, and gives their digests without the project."""
import os
import random
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import SLOWLIGHT, Output, program, slowlight
from projects import ONE, needs_root, project, put, rows

FLOWS = "\ufeffsrc,dst,bytes,start_ns\r\n0,1,1000,0\r\n"
PLAYER = program("all", "transport", "{index}", "{flows}")


def assert_a_clone_runs_alike(lab, file, vary="seed=1"):
    """Returns the names in the pack."""
    slowlight("sweep", file, "--vary", vary, "-o", lab.path / "out", *ONE)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    shutil.rmtree(lab.path / "project")
    subprocess.run(["find", lab.path / "pack", "-type", "d", "-empty", "-delete"], check=True)  # as git does
    slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path)
    return {path.name for path in (lab.path / "pack").rglob("*")}


@pytest.mark.parametrize("seed", range(4))
def test_a_random_project(lab, seed):
    draw = random.Random(seed)
    ways = {".": "exp", "sub": "exp/sub", "../data": "data", "link": "data", "../exp": "exp",
            "../../project/data": "data"}
    uses = "cat {}", "[ -f {} ] && echo there", "stat -c %s {}", "cat {}.missing 2>&1"
    files = {"exp/reviews/rejected/letter": "", "data/flows.csv": FLOWS, "exp/sub/listed": ""}
    lines = ["ls sub", "echo done >empty/result", "cat link/flows.csv"]
    for number in range(8):
        way = draw.choice(list(ways))
        files[f"{ways[way]}/f{number}"] = "x" * draw.randrange(200)
        lines.append(draw.choice(uses).format(f"{way}/f{number}"))
    file = project(lab.path / "project", "\n".join([*lines, "true"]), files=files, show=["../data"],
                   traffic={"file": "link/flows.csv"},
                   programs=[PLAYER, program(0, "sh", "job"), program(0, "cat", "/etc/passwd")],
                   variants={"script": {}, "plain": {"programs": [PLAYER]}})
    (file.parent / "empty").mkdir()
    (file.parent / "link").symlink_to("../data")
    assert not assert_a_clone_runs_alike(lab, file, "variant=script,plain") & {"reviews", "passwd"}


def test_a_link_that_was_only_listed_stays_a_link(lab):
    file = project(lab.path / "project", "find data -type f", files={"exp/data/trace": "1"})
    (file.parent / "data/latest").symlink_to("trace")
    assert "latest" in assert_a_clone_runs_alike(lab, file)


def test_runs_are_named_by_the_values_that_the_table_has_now(lab):
    file = project(lab.path / "project", "", files={"exp/flows.csv": FLOWS}, programs=[PLAYER])
    slowlight("sweep", file, "--vary", f"traffic.file={file.parent}/flows.csv", "-o", lab.path / "out", *ONE)
    assert "traffic.file=flows.csv" in assert_a_clone_runs_alike(lab, file, "traffic.file=flows.csv")


@needs_root
@pytest.mark.parametrize("word, status", [("../data/script", 0), ("/srv/script", 2)])
def test_files_on_other_disks_and_among_the_software_are_packed_or_refused(lab, word, status):
    project(lab.path / "opt/project", "", files={"data/script": "p"},
            programs=[program(0, "sed", f"--file={word}")])
    put(lab.path, {"srv/script": "p"})
    script = ('mount --bind opt /opt && mount --bind srv /srv && '
              '"$0" sweep /opt/project/exp/e.yaml --vary seed=1 -o out --local 1 --threads 1')
    shutil.copy(SLOWLIGHT, lab.path)
    subprocess.run(["unshare", "-m", "sh", "-c", script, "./slowlight"], cwd=lab.path, check=True)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=status)
    if status == 0:
        slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path)


def test_a_bundled_program_that_the_reader_will_not_have_is_refused(lab):
    (lab.path / "old/guests").mkdir(parents=True)
    shutil.copy(SLOWLIGHT, lab.path / "old")
    shutil.copy("/bin/true", lab.path / "old/guests/minimal")
    file = project(lab.path, "", programs=[program(0, "minimal")])
    subprocess.run(["old/slowlight", "sweep", file, "--vary", "seed=1", "-o", "out", *map(str, ONE)],
                   cwd=lab.path, check=True)
    assert "`minimal`" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


def test_a_value_keeps_its_quotes(lab):
    assert_a_clone_runs_alike(lab, project(lab.path / "project", "", "{w}", vars={"w": 0}),
                              "vars.w='1,2','-x',-y")
    assert [row["vars.w"] for row in rows(lab.path / "again").values()] == ["'1,2'", "''-x'", "'-y"]


@pytest.mark.parametrize("text", ["current/../config", "./v2//config", "far/../config"])
def test_a_link_leads_where_it_did(lab, text):
    files = {name: name
             for name in ["exp/config", "exp/v2/config", "exp/v2/bin/a", "data/bin/a", "data/config"]}
    file = project(lab.path / "project", "cat config chosen" + "; readlink chosen" * ("far" not in text),
                   files=files, show=["../data"])
    for name, target in {"current": "v2/bin", "far": "../data/bin", "chosen": text}.items():
        (file.parent / name).symlink_to(target)
    assert_a_clone_runs_alike(lab, file)


@pytest.mark.parametrize("script", ["./m", "cat {}/lib/libf.so"])
def test_an_absolute_path_inside_a_file_is_refused_if_a_run_went_by_it(lab, script):
    folder = lab.path / "exp"
    file = project(lab.path, script.format(folder), files={
        "exp/lib/f.c": "int f() { return 0; }", "exp/m.c": "int f(); int main() { return f(); }"})
    subprocess.run(f"cc -shared lib/f.c -o lib/libf.so && cc m.c -o m -Llib -lf -Wl,-rpath,{folder}/lib",
                   shell=True, cwd=folder, check=True)
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert f"{folder}/lib/libf.so" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


@pytest.mark.parametrize("script", ["./m", "cat ${{F:-{}/lib/libf.so}}"])
def test_so_is_a_plugins_and_a_default_value(lab, script):
    folder = lab.path / "exp"
    file = project(lab.path, script.format(folder), files={
        "exp/lib/f.c": "", "exp/m.c": '#include <dlfcn.h>\nint main() { return !dlopen("libf.so", 2); }'})
    subprocess.run(f"cc -shared lib/f.c -o lib/libf.so && cc m.c -o m -ldl -Wl,-rpath,{folder}/lib",
                   shell=True, cwd=folder, check=True)
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert f"{folder}/lib/libf.so" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


@pytest.mark.parametrize("script, is_refused", [("cat {}/lab/conf", True), ("at={}/lab; cat $at/conf", True),
                                                ("cat $LAB/conf  # and not {}/lab/other", False)])
def test_so_is_one_below_a_folder_that_a_setting_gives(lab, script, is_refused):
    root = lab.path / "project"
    file = project(root, script.format(root), files={"lab/conf": "64"}, show=[f"{root}/lab"],
                   programs=[program(0, "sh", "job", env={"LAB": f"{root}/lab"})])
    if not is_refused:
        assert_a_clone_runs_alike(lab, file)
        return
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert "job has the absolute" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


@pytest.mark.parametrize("script", ["cat link/conf {}/lab/conf", "cd {}/lab; cat conf $HOME/link/conf"])
def test_so_is_one_to_which_a_link_leads_too(lab, script):
    root = lab.path / "project"
    file = project(root, script.format(root), files={"lab/conf": "64"}, show=["link"])
    (file.parent / "link").symlink_to(root / "lab")
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert "job has the absolute" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


def test_a_neighbour_that_has_the_users_name_is_to_be_hidden(lab):
    file = project(lab.path / "project", "ls ../data", show=["../data/a"],
                   files={"data/a": "", "data/alice": ""})
    env = {**os.environ, "USER": "alice"}
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert "`hide`" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, env=env, status=2).stderr
    slowlight("sweep", file, "--vary", "seed=1", "--set", "hide=[../data]", "-o", lab.path / "hid", *ONE)
    slowlight("pack", "hid", "-o", "pack", cwd=lab.path, env=env)


def test_one_in_a_comment_is_not(lab):
    file = project(lab.path / "project", f"#!/bin/sh\n# usage: {lab.path}/project/exp/job\necho hi",
                   programs=[program(0, "./job")])
    (file.parent / "job").chmod(0o755)
    assert_a_clone_runs_alike(lab, file)


@pytest.mark.parametrize("line, status", [("true  # see", 0), (": usage", 0), ("cat", 2)])
def test_a_programs_own_path_is_refused_only_if_a_run_went_by_it(lab, line, status):
    file = project(lab.path, f"#!/bin/sh\n{line} {lab.path}/exp/job", programs=[program(0, "./job")])
    (file.parent / "job").chmod(0o755)
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=status)


@pytest.mark.parametrize("place", ["software", "project/build", "project/exp/bin"])
def test_a_program_on_the_path_is_packed_with_its_helpers(lab, place):
    put(lab.path / place, {"mine": "#!/bin/sh\nhelper $1", "helper": "#!/bin/sh\necho $1"})
    for tool in (lab.path / place).iterdir():
        tool.chmod(0o755)
    file = project(lab.path / "project", "", programs=[{"hosts": 0, "run": "mine {index}"}])
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE,
              env={**os.environ, "PATH": f"{lab.path / place}:/usr/bin"})
    slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    shutil.rmtree(lab.path / place)
    slowlight("sweep", "pack", "-o", "again", *ONE, cwd=lab.path)
    assert (lab.path / "again/seed=1/hosts/h0/stdout").read_text() == "0\n"


@pytest.mark.parametrize("run, env, rpath", [
    ("./m", "/usr/lib:{}/far/lib", "/none"), ("./m", "{}/far/lib", "/none"),
    ("{}/far/m", "/usr/lib", "$ORIGIN/lib")])
def test_a_library_that_a_setting_leads_to_is_packed(lab, run, env, rpath):
    root = lab.path / "project"
    settings = program(0, run.format(root), env={"LD_LIBRARY_PATH": env.format(root)})
    file = project(root, "", programs=[settings], files={
        "far/lib/f.c": "int f() { return 0; }", "far/m.c": "int f(); int main() { return f(); }"})
    subprocess.run(f"cc -shared lib/f.c -o lib/libf.so && cc m.c -o m -Llib -lf '-Wl,-rpath,{rpath}' && "
                   "cp m ../exp", shell=True, cwd=root / "far", check=True)
    assert "libf.so" in assert_a_clone_runs_alike(lab, file)
    assert str(root) not in (lab.path / "pack/runs/seed=1/experiment.yaml").read_text()


def test_a_script_that_is_given_by_its_absolute_path_keeps_its_modules(lab):
    root = lab.path / "project"
    assert_a_clone_runs_alike(lab, project(
        root, "", files={"exp/a.py": "import mine.b", "exp/mine/b.py": "print(1)"},
        programs=[program(0, "python3", "-B", root / "exp/a.py")]))


@pytest.mark.parametrize("seed", range(6))
def test_a_random_pack_is_refused_just_if_a_run_went_by_a_real_path(lab, seed):
    """No text holds a whole path or a folder's name, but for those that nothing uses."""
    draw, root = random.Random(seed), lab.path / "project"
    half = len(str(root)) // 2
    lines = [f"a='{str(root)[:half]}' b='{str(root)[half:]}' e=ex  # {root}/exp/f", f": {root}/data/f",
             f"test -e {root}/exp/none"]
    moving = ["f", "../data/f", "../${e}p/f", "/experiment/f", "$HOME/../data/f", "$1/f", "link/f"]
    lines += [f"cat {path}" for path in draw.sample(moving, 5)]
    fixed = ["cat $a$b/exp/f", "(cd $a$b/exp; test -s f)", "ls $a$b/exp/sub"][seed // 2] if seed % 2 else ""
    lines.insert(draw.randrange(1, len(lines)), fixed)
    file = project(root, "\n".join(lines), "{folder}", show=["../data"],
                   files={"exp/f": "1", "data/f": "2", "exp/sub/g": "3"})
    (root / "exp/link").symlink_to(root / "data")
    if not fixed:
        assert_a_clone_runs_alike(lab, file)
        return
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert f"used {root}/exp/" in slowlight("pack", "out", "-o", "pack", cwd=lab.path, status=2).stderr


def test_a_pack_in_the_project_stops_no_sweep_and_runs_from_within(lab):
    file = project(lab.path / "project", "ls")
    sweep = "sweep", file, "-o", "loads", *ONE, "--vary"
    slowlight(*sweep, "seed=1", cwd=file.parent)
    slowlight("pack", "loads", "-o", "artifact", cwd=file.parent)
    slowlight(*sweep, "seed=1,2", cwd=file.parent)
    slowlight("sweep", ".", *ONE, cwd=file.parent / "artifact")
    assert len(rows(file.parent / "loads")) == 2 and len(rows(file.parent / "artifact-again.sweep")) == 1


def test_a_pack_holds_no_kernel(lab):
    cache = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
    cache.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=cache) as beside:
        file = project(Path(beside), "true", host={"stack": "linux"})
        slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
        slowlight("pack", "out", "-o", "pack", cwd=lab.path)
    assert not list((lab.path / "pack").rglob("vmlinux"))


def test_the_neighbours_that_a_run_listed_become_stand_ins(lab):
    file = project(lab.path / "project", "ls ../data", "../data/a", files={"data/a": "", "data/b": "secret"})
    assert_a_clone_runs_alike(lab, file)
    assert (lab.path / "again/seed=1/hosts/h0/stdout").read_text() == "a\nb\n"
    assert [path.read_text() for path in (lab.path / "pack").rglob("b")] == [""]


@pytest.mark.parametrize("folder", ["exp", "tools"])
def test_so_do_the_names_beside_a_python_script(lab, folder):
    code = "import glob, os\nprint(len(glob.glob(os.path.dirname(__file__) + '/*.trace')))"
    files = {f"{folder}/main.py": code, f"{folder}/a.trace": "", f"{folder}/b.trace": ""}
    assert_a_clone_runs_alike(lab, project(lab.path / "project", "", files=files,
                                           programs=[program(0, "/usr/bin/python3", f"../{folder}/main.py")]))
    assert (lab.path / "again/seed=1/hosts/h0/stdout").read_text() == "2\n"


@pytest.mark.parametrize("use, name", [("cat", "listed"), ("test -s", "listed"), ("cat", "tested"),
                                       ("ls", "folder"), ("cat", "link")])
def test_other_settings_take_no_stand_in_for_the_file(lab, use, name):
    file = project(lab.path / "project", "echo *; test -s tested; $1 $2", "{use}", "{file}",
                   vars={"use": ":", "file": name},
                   files={"exp/listed": "1", "exp/tested": "2", "exp/folder/a": "3"})
    (file.parent / "link").symlink_to("listed")
    assert_a_clone_runs_alike(lab, file)
    slowlight("sweep", "pack", "-o", "other", "--set", f"vars.use={use}", *ONE, cwd=lab.path, status=1)
    reason = Output(lab.path / "other/seed=1").summary["reason"]
    assert f"/{name}, of which the pack has only a stand-in" in reason


@pytest.mark.parametrize("folder", ["data", ".", "../tools"])
def test_a_folder_that_no_run_listed_is_not_listed_in_part(lab, folder):
    file = project(lab.path / "project", "cat $1/a; $2 $1", folder, "{use}", vars={"use": ":"},
                   show=[f"{folder}/a"], files={f"exp/{folder}/a": "1", f"exp/{folder}/b": "2"})
    assert_a_clone_runs_alike(lab, file)
    listing = "sweep", "pack", "--set", "vars.use=ls", *ONE, "-o"
    slowlight(*listing, "partial", cwd=lab.path, status=1)
    assert "of which the pack has only a stand-in" in Output(lab.path / "partial/seed=1").summary["reason"]
    next((lab.path / "pack/files").rglob("a")).with_name("b").write_text("2")
    slowlight(*listing, "whole", cwd=lab.path, status=1)
    assert Output(lab.path / "whole/seed=1").text(0).startswith("1a\nb\n")


def test_the_true_file_may_take_a_stand_ins_place(lab):
    file = project(lab.path / "project", "echo * >&2; test -s b; $1 a b", "{use}", vars={"use": ":"},
                   files={"exp/a": "1", "exp/b": "2"})
    assert_a_clone_runs_alike(lab, file)
    put(lab.path / "pack/files", {"a": "1", "b": "2"})
    slowlight("sweep", "pack", "-o", "other", "--set", "vars.use=cat", *ONE, cwd=lab.path, status=1)
    assert Output(lab.path / "other/seed=1").text(0) == "12"
