"""A file that exists gives a program its native answer or stops the run by name, unless `hide` lists it."""
import random
import shutil
import subprocess

import pytest

from harness import experiment, program, slowlight
from projects import ONE, attempt, project, put, run

HIDDEN = ["series.csv", "completions.csv", "params.env", ".env", "sub/token", "../sizes.txt", "../data/rate",
          "../../far"]
READERS = ["[ -f {0} ] && cat {0} || echo default", "cat {0} 2>/dev/null || echo default",
           "cat $HOME/{0} 2>/dev/null || echo default", "cat /experiment/{0} 2>/dev/null || echo default"]


@pytest.mark.parametrize("seed", range(len(HIDDEN)))
def test_the_native_answer_or_a_named_stop(lab, seed):
    draw, sought = random.Random(seed), HIDDEN[seed]
    listed = {name: draw.choice(["show", "hide"]) for name in HIDDEN}
    script = "\n".join(draw.choice(READERS).format(name) for name in HIDDEN)

    def launch(output, unlisted, status):
        lists = {key: [name for name in HIDDEN if listed[name] == key and name != unlisted]
                 for key in ("show", "hide")}
        file = project(lab.path / "top/project", script, files={f"exp/{name}": "42\n" for name in HIDDEN},
                       **lists)
        return run(file, lab.path / output, status=status)

    assert f"looked for {sought}, which exists" in launch("stopped", sought, 1).summary["reason"]
    output = launch("out", None, 0)
    assert output.text(0).split() == ["42" if listed[name] == "show" else "default" for name in HIDDEN]
    assert output.summary["warnings"] == []


@pytest.mark.parametrize("script, named", [
    ("cat link/rate", "{}/data/rate"), ("cat {}/data/rate", "{}/data/rate"), ("ls ../data", "listed ../data"),
    ("cat ../deep/*/rate", "listed ../deep"), ("cat {}/exp/.env", "{}/exp/.env")])
def test_so_by_any_other_way(lab, script, named):
    file = project(lab.path, script.format(lab.path) + "; true",
                   files={"data/rate": "1", "deep/a/rate": "2", "exp/.env": ""})
    (file.parent / "link").symlink_to(lab.path / "data")
    assert named.format(lab.path) in run(file, lab.path / "out", status=1).summary["reason"]


def test_so_in_a_stored_run_that_is_changed_and_lacks_its_project(lab):
    (lab.inputs / "closed").mkdir(0o700)
    (lab.inputs / "closed/params.env").write_text("42")
    script = "test -f closed/{file} || echo default"
    stored = lab.run(experiment(program(0, "sh", "-c", script), vars={"file": "none"})).path
    shutil.rmtree(lab.inputs)
    again = attempt("run", stored / "experiment.yaml", "-o", lab.path / "again",
                    "--set", "vars.file=params.env")
    assert again.returncode == 1 and "closed/params.env, which exists" in again.stderr


def test_what_python_looks_for_unasked_stops_nothing(lab):
    file = project(lab.path, "../tools/tool.py", show=["../lib/rate.py"], files={
        "tools/tool.py": "#!/usr/bin/python3\nimport sys\nsys.path.append('../lib')\n"
                         "import json, rate\nprint(json.dumps(rate.GBPS))\n",
        "tools/README": "", "lib/rate.py": "GBPS = 42\n"})
    (lab.path / "tools/tool.py").chmod(0o755)
    subprocess.run(["/usr/bin/python3", "-m", "compileall", "-q", lab.path / "lib"], check=True, env={})
    assert run(file, lab.path / "out").text(0) == "42\n"


@pytest.mark.parametrize("name", ["*.key", "{folder}/a.key", "~/a.key"])
def test_a_name_that_would_hide_nothing_is_refused(lab, name):
    refused = attempt("run", project(lab.path, "", hide=[name]), "-o", lab.path / "out")
    assert refused.returncode == 2 and "hide.0 takes no wildcard" in refused.stderr


def test_the_machines_own_files_are_only_warned_of(lab):
    output = run(project(lab.path, "cat /etc/shadow || echo none"), lab.path / "out")
    assert output.text(0) == "none\n" and "/etc/shadow" in output.summary["warnings"][0]


def test_what_is_shown_within_a_hidden_folder_stays(lab):
    file = project(lab.path / "p", "ls . ../data; cat ../data/a own ../named; cat ../b plain; true",
                   "../named", show=["/experiment/../data"], hide=["..", "plain", "never-there"],
                   files={"data/a": "a", "b": "b", "named": "n", "exp/own": "o", "exp/plain": "p"})
    output = run(file, lab.path / "out")
    assert output.text(0).split() == [".:", "e.yaml", "job", "own", "../data:", "a", "aon"]


def test_a_stored_run_follows_a_change_of_either_list(lab):
    file = project(lab.path / "p", "cat .env plain; ls; true", files={"exp/.env": "e", "exp/plain": "p"})
    stopped = run(file, lab.path / "stopped", status=1).path / "experiment.yaml"
    assert run(stopped, lab.path / "shown", "--set", "show=[.env]").text(0).startswith("ep")
    hidden = run(stopped, lab.path / "hidden", "--set", "hide=[.env, plain]")
    assert hidden.text(0) == "e.yaml\njob\n"
    stored = hidden.path / "experiment.yaml"
    assert run(stored, lab.path / "less", "--set", "hide=[.env]").text(0) == "pe.yaml\njob\nplain\n"
    shutil.rmtree(lab.path / "p")
    assert run(stored, lab.path / "again").summary["identity"] == hidden.summary["identity"]


def test_a_sweep_notices_that_what_it_read_is_hidden_now(lab):
    file = project(lab.path, "cat a; true", files={"exp/a": "1"})
    sweep = "sweep", file, "-o", lab.path / "s", *ONE, "--vary"
    assert attempt(*sweep, "seed=1").returncode == 0
    assert attempt(*sweep, "seed=1,2", "--set", "hide=[other]").returncode == 0
    assert "exp/a" in attempt(*sweep, "seed=1,2,3", "--set", "hide=[a]").stderr


def test_a_native_runs_leftovers_do_not_stop_a_player(lab):
    file = project(lab.path, "", traffic={"permutation": {"size": "9kB"}},
                   programs=[program("all", "transport", "{index}", "{flows}")])
    put(file.parent, dict.fromkeys(["completions.csv", "carried.csv", "program_counters.csv"], "stale\n"))
    assert run(file, lab.path / "out").summary["flows"]["finished"] == 2


def test_an_argument_does_not_show_what_lies_in_a_hidden_folder(lab):
    file = project(lab.path, 'cat "$1" || echo cold', "cache/index", hide=["cache"],
                   files={"exp/cache/index": "warm"})
    assert run(file, lab.path / "out").text(0) == "cold\n"


def test_hiding_all_above_leaves_the_system_and_stops_no_listing(lab):
    file = project(lab.path / "home/project", "ls ../..; echo done", hide=["/"], files={"../notes": ""})
    assert run(file, lab.path / "out").text(0) == "done\n"


@pytest.mark.parametrize("seed", range(6))
def test_a_stored_run_with_other_lists_equals_a_fresh_one(lab, seed):
    draw = random.Random(seed)

    def lists():
        hidden = draw.sample(["link/a", "link/b", "plain", "sub", "sub/c"], 2)
        return {"show": ["../data", *draw.sample([".env", "sub/token"], draw.randrange(3))], "hide": hidden}

    names = "data/a", "data/b", "exp/plain", "exp/sub/c", "exp/.env", "exp/sub/token"
    script = "ls -A . sub link/; cat link/a link/b plain sub/c; true"
    file = project(lab.path / "p", script, files={name: name for name in names},
                   **{**lists(), "show": "../data"})
    (file.parent / "link").symlink_to("../data")
    stored = run(file, lab.path / "first").path / "experiment.yaml"
    changes = [f"--set={key}={value}" for key, value in lists().items()]
    fresh = run(file, lab.path / "fresh", *changes)
    assert run(stored, lab.path / "again", *changes).text(0) == fresh.text(0)


PYTHON = "#!/usr/bin/python3\n"


def beside_a_script(lab, script, other, output, status=0, **lists):
    file = project(lab.path, "../tools/tool", "../tools/tool", **lists,
                   files={"tools/tool": script.format(lab.path), f"tools/{other}": "", "tools/.env": ""})
    (lab.path / "tools/tool").chmod(0o755)
    return run(file, lab.path / output, status=status)


@pytest.mark.parametrize("script", [
    "#!/bin/sh\necho ../tools/*.part", "#!/bin/sh\nls -A {}/tools",
    PYTHON + "import os\nprint(*os.listdir('../tools'))",
    PYTHON + "import pathlib\nprint(*pathlib.Path(__file__).parent.resolve().glob('*.part'))",
    PYTHON + "import importlib.metadata as m, os\nlist(m.distributions())\nprint(*os.listdir('../tools'))"])
def test_a_listing_beside_a_script_has_the_names_that_are_not_shown(lab, script):
    listed = beside_a_script(lab, script, "a.part", "out").text(0)
    assert "a.part" in listed and ".env" not in listed
    assert "a.part" not in beside_a_script(lab, script, "a.part", "hidden", hide=[".."]).text(0)


def test_such_a_listing_has_no_report_secret_or_state(lab):
    key = f"-----BEGIN PRIVATE KEY-----\n{'A' * 64}\n-----END PRIVATE KEY-----\n"
    files = {"data/a": "", "data/b": "", "data/prod.env": "", "data/secrets.yaml": "", "data/mine": key}
    file = project(lab.path, "ls ../data", "../data/a", files=files)
    slowlight("sweep", file, "--vary", "seed=1", "-o", lab.path / "out", *ONE)
    assert (lab.path / "out/seed=1/hosts/h0/stdout").read_text() == "a\nb\n"
    slowlight("report", lab.path / "out", "-o", lab.path / "data/report.html")
    slowlight("clean", "--state", lab.path / "data/other.state")
    again = slowlight("sweep", file, "--vary", "seed=1,2", "-o", lab.path / "out", *ONE)
    assert "1 are already complete" in again.stderr


@pytest.mark.parametrize("other, script", [
    ("a.part", "#!/bin/sh\ncat ../tools/*.part"), ("a/b.part", "#!/bin/sh\necho ../tools/*/b.part"),
    ("a.part", PYTHON + "import pathlib\n"
                        "for part in pathlib.Path(__file__).parent.resolve().glob('*.part'): open(part)"),
    ("fast.py", PYTHON + "try: import fast\nexcept ImportError: pass")])
def test_going_by_such_a_name_stops_the_run(lab, other, script):
    stopped = beside_a_script(lab, script, other, "stopped", 1)
    assert f"tools/{other}, which exists" in stopped.summary["reason"]
    beside_a_script(lab, script, other, "shown", show=["../tools"])


@pytest.mark.parametrize("path", ["..", "../tools:..", "..:../tools/.."])
def test_python_may_list_a_folder_for_each_entry_of_its_module_path(lab, path):
    file = project(lab.path, f"PYTHONPATH={path} /usr/bin/python3 ../tools/main.py", "../tools/main.py",
                   files={"tools/main.py": "import json, pkg", "tools/notes": "",
                          "pkg/__init__.py": "print(42)"}, show=["../pkg"])
    assert run(file, lab.path / "out").text(0) == "42\n"


def test_a_stored_listing_loses_a_neighbour_that_is_hidden_now(lab):
    file = project(lab.path, "ls ../data; cat ../data/b; true", "../data/a",
                   files={"data/a": "", "data/b": ""})
    stored = run(file, lab.path / "stopped", status=1).path / "experiment.yaml"
    assert run(stored, lab.path / "hidden", "--set", "hide=[../data/b]").text(0) == "a\n"
