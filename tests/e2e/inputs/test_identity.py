"""A run is reused, repeated or pooled by what it is, and not by its name or its place."""
import csv
import json
import os
import re
import shutil
import signal
import subprocess

import pytest
import yaml

from harness import (GUESTS, PATIENCE_S, SLOWLIGHT, Output, experiment, fat_tree, program, slowlight,
                     wait_until)
from stored_folders import MODEL

SMALL = fat_tree(1, 1, 2)
ONE = ("--local", 1, "--threads", 1)
TRANSPORT = program("all", "transport", "{index}", "{flows}")


def script(*run, **settings):
    return experiment(program(0, *run), topology=SMALL, **settings)


def write(folder, settings, **files):
    folder.mkdir(exist_ok=True)
    (folder / "e.yaml").write_text(yaml.safe_dump(settings))
    for name, text in files.items():
        (folder / name).write_text(text)
    return folder / "e.yaml"


def compile_c(source, path, *options):
    subprocess.run(["cc", "-x", "c", "-o", path.with_name("new"), "-", *options], input=source, text=True,
                   check=True)
    path.with_name("new").rename(path)


def says(word):
    return f'#include <stdio.h>\n#include <unistd.h>\nint main(void) {{ puts("{word}"); sleep(1); }}'


def sweep(file, *options, status=0):
    return slowlight("sweep", file, "-o", file.parent / "s", *ONE, *options, status=status).stderr


def groups(*folders):
    page = folders[0].parent / "page.html"
    slowlight("report", *folders, "-o", page)
    data = json.loads(re.search(r'id="data"[^>]*>(.*?)</script>', page.read_text())[1])
    page.unlink()
    return {group["label"]: len(group["runs"]) for group in data["groups"]}


def flow_file(folder, version):
    settings = experiment(TRANSPORT, topology=SMALL, traffic={"file": "input"})
    return write(folder, settings, input=f"src,dst,bytes,start_ns\n0,1,{version}000,100000\n")


def size_file(folder, version):
    settings = experiment(TRANSPORT, topology=SMALL, traffic={"sizes": "input", "load": 0.1,
                                                              "duration": "20us"})
    return write(folder, settings, input=f"1000 0\n{version}0000 1\n")


def argument(folder, version):
    return write(folder, script("sh", "input"), input=f"echo {version}")


def opened_later(folder, version):
    return write(folder, script("sh", "app"), app="cat input", input=str(version))


def found_missing(folder, version):
    return write(folder, script("sh", "app"), app="cat input || true",
                 **({"input": ""} if version == 2 else {}))


def listed(folder, version):
    (folder / "input" / str(version)).mkdir(parents=True)
    return write(folder, script("sh", "app"), app="echo input/*")


def library(folder, version):
    file = write(folder, script("./app"))
    compile_c(f"int version(void) {{ return {version}; }}", folder / "libinput.so", "-shared", "-fPIC")
    if version == 1:
        compile_c("int version(void); int main(void) { return version() < 0; }", folder / "app",
                  f"-L{folder}", "-linput", "-Wl,-rpath,$ORIGIN")
    return file


def wrapped(folder, version):
    file = write(folder, script("stdbuf", "-oL", "./input"))
    compile_c(says(version), folder / "input")
    return file


def above(folder, version):
    (folder.parent / "input").write_text(f"echo {version}")
    return write(folder, script("sh", "../input"))


INPUTS = [flow_file, size_file, argument, opened_later, found_missing, listed, library, wrapped, above]


@pytest.mark.parametrize("make", INPUTS)
def test_a_sweep_knows_its_runs_after_a_move_and_refuses_them_once_an_input_has_changed(lab, make):
    before, after = lab.path / "before" / "project", lab.path / "after" / "project"
    before.mkdir(parents=True)
    sweep(make(before, 1), "--vary", "seed=1")
    before.parent.rename(after.parent)
    (after / "notes").write_text("no guest reads this")
    assert "2 runs, of which 1 are already complete" in sweep(after / "e.yaml", "--vary", "seed=1,2")
    assert groups(after / "s") == {"all runs": 2}

    file = make(after, 2)
    refusal = sweep(file, "--vary", "seed=1,2,3", status=2)
    assert "seed=1" in refusal and "input" in refusal
    assert make not in (flow_file, size_file) or f"read {after}/" in refusal
    assert not (after / "s" / "seed=3").exists()
    slowlight("run", file, "--set", "seed=3", "-o", lab.path / "changed", *ONE)
    assert sorted(groups(after / "s", lab.path / "changed").values()) == [1, 2]


@pytest.mark.parametrize("make", INPUTS)
def test_a_copied_folder_runs_again_from_its_stored_inputs(lab, make):
    project = lab.path / "theirs" / "project"
    project.mkdir(parents=True)
    slowlight("run", make(project, 1), "-o", project / "out", *ONE, umask=0o022)
    assert all(path.stat().st_mode & 0o004 for path in (project / "out").rglob("*"))
    copy = Output(shutil.copytree(project / "out", lab.path / "copy"))

    def again(name, *options):
        slowlight("run", copy.path / "experiment.yaml", "-o", lab.path / name, *ONE, *options)
        summary = Output(lab.path / name).summary
        return summary["digest"], summary["identity"]

    make(project, 2)
    assert again("changed") == (copy.digest, copy.summary["identity"])
    shutil.rmtree(project.parent)
    assert again("gone", "--set", "seed=1") == (copy.digest, copy.summary["identity"])
    assert again("reseeded", "--set", "seed=2")[1] != copy.summary["identity"]
    assert groups(lab.path / "gone", lab.path / "reseeded") == {"all runs": 2}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be another user")
def test_another_user_copies_a_folder_and_runs_it_without_access_to_the_originals(shared):
    slowlight("run", library(shared / "project", 1), "-o", shared / "theirs", *ONE)
    (shared / "project").chmod(0o700)
    subprocess.run("cp -r theirs copy && ./slowlight run copy/experiment.yaml -o again --threads 1",
                   shell=True, check=True, cwd=shared, user=65534, group=65534, extra_groups=[])
    assert Output(shared / "again").summary["identity"] == Output(shared / "theirs").summary["identity"]


def test_a_private_file_stays_private_in_the_folder(lab):
    file = opened_later(lab.inputs, "a secret")
    (lab.inputs / "input").chmod(0o600)
    slowlight("run", file, "-o", lab.path / "out", *ONE, umask=0o022)
    copy, = (path for path in lab.path.glob("out/committed/files/*") if path.read_bytes() == b"a secret")
    assert copy.stat().st_mode & 0o077 == 0


def test_the_experiment_file_alone_runs_todays_program_with_a_warning(lab):
    compile_c(says("old"), lab.inputs / "mine")
    first = lab.run(script("./mine"))
    file = shutil.copy(first.path / "experiment.yaml", lab.path)
    assert "warning" not in slowlight("run", file, "-o", lab.path / "same", *ONE).stderr
    compile_c(says("new"), lab.inputs / "mine")
    assert "mine is not the program" in slowlight("run", file, "-o", lab.path / "other", *ONE).stderr
    assert Output(lab.path / "other").text(0) == "new\n"


def test_the_identity_does_not_depend_on_the_placement_or_on_where_slowlight_is_installed(lab):
    file = flow_file(lab.inputs, 1)
    sweep(file, "--vary", "seed=1")
    (lab.path / "elsewhere" / "guests").mkdir(parents=True)
    shutil.copy(GUESTS / "transport", lab.path / "elsewhere" / "guests")
    moved = shutil.copy(SLOWLIGHT, lab.path / "elsewhere")
    subprocess.run([moved, "run", file, "-o", lab.path / "out", "--local", "2", "--threads", "1"], check=True)
    summary = Output(lab.inputs / "s" / "seed=1").summary
    assert (summary["identity"], summary["model"]) == (Output(lab.path / "out").summary["identity"], MODEL)
    again = subprocess.run([moved, "sweep", file, "--vary", "seed=1", "-o", lab.inputs / "s"],
                           capture_output=True)
    assert b"1 are already complete" in again.stderr


def test_a_bundled_guest_does_not_learn_where_slowlight_is_installed(lab):
    """libc copies that path into the heap, so its length decided when a later brk came."""
    (lab.path / "elsewhere" / "guests").mkdir(parents=True)
    source = """#include <stdio.h>
                #include <sys/auxv.h>
                #include <unistd.h>
                int main(void) {
                  char path[999];
                  int length = readlink("/proc/self/exe", path, sizeof path);
                  printf("%.*s %s", length, path, (char*)getauxval(AT_EXECFN));
                }"""
    subprocess.run(["cc", "-x", "c", "-", "-o", lab.path / "elsewhere" / "guests" / "where"],
                   input=source, text=True, check=True)
    file = write(lab.inputs, experiment(program(0, "where")))
    subprocess.run([shutil.copy(SLOWLIGHT, lab.path / "elsewhere"), "run", file, "-o", lab.path / "out"],
                   check=True)
    assert Output(lab.path / "out").text(0).split() == 2 * ["/usr/local/libexec/slowlight/where"]


def test_a_sweep_knows_its_runs_in_another_order_and_with_a_key_added(lab):
    file = write(lab.inputs, script("true", "{word}", vars={"word": 1}))
    sweep(file, "--vary", "seed=1,2", "--vary", "stop=1s,2s")
    assert "4 runs, of which 4 are" in sweep(file, "--vary", "stop=1s,2s", "--vary", "seed=1,2")
    assert "8 runs, of which 4 are" in sweep(file, "--vary", "vars.word=1,2", "--vary", "seed=1,2", "--vary",
                                             "stop=1s,2s")
    with open(lab.inputs / "s" / "sweep.csv") as table:
        rows = list(csv.DictReader(table))
    for row in rows:
        settings = yaml.safe_load((lab.inputs / "s" / row["run"] / "experiment.yaml").read_text())
        assert [row["seed"], row["stop"], row["vars.word"]] == [
            str(settings["seed"]), settings["stop"], str(settings["vars"]["word"])]


def test_a_run_without_its_committed_folder_is_still_checked(lab):
    file = argument(lab.inputs, 1)
    sweep(file, "--vary", "seed=1")
    shutil.rmtree(lab.inputs / "s/seed=1/committed")
    assert "1 are already complete" in sweep(file, "--vary", "seed=1")
    assert "other settings" in sweep(file, "--vary", "seed=1,2", "--set", "stop=5s", status=2)
    (lab.inputs / "s/seed=1/identity.json").unlink()
    assert "does not say" in sweep(file, "--vary", "seed=1", status=2)


def test_a_sweep_pins_its_files_once(lab):
    settings = experiment(TRANSPORT, program(0, "sh", "app", "{word}"), topology=SMALL,
                          traffic={"file": "flows"},
                          vars={"word": "a"}, dilation=1)
    flows = "src,dst,bytes,start_ns\n0,1,{},300000000\n"
    file = write(lab.inputs, settings, app="cat data; ./mine &\nsleep 0.1", data="old ",
                 flows=flows.format(1000))
    compile_c('#include <stdio.h>\nint main(void) { puts("old"); }', lab.inputs / "mine")
    compile_c(says("new"), lab.path / "mine")
    process = lab.spawn("sweep", file, "--vary", "vars.word=a,b,c", "-o", lab.path / "s", *ONE, "--epoch",
                        "20ms")
    wait_until(lambda: Output(lab.path / "s/vars.word=a").text(0, "stdout.2") == "old old\n")
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    write(lab.inputs, {**settings, "seed": 9}, app="echo new", flows=flows.format(9000))
    (lab.inputs / "data").unlink()
    (lab.path / "mine").rename(lab.inputs / "mine")
    process.send_signal(signal.SIGCONT)
    assert process.wait(PATIENCE_S) == 0
    for word in "abc":
        run = Output(lab.path / f"s/vars.word={word}")
        assert (run.text(0, "stdout.2"), run.table("flows.csv")[0]["bytes"]) == ("old old\n", "1000")


def test_an_interrupted_sweep_goes_on_after_a_move(lab):
    file = write(lab.path / "before", script("sh", "app", dilation=1), app="sleep 1; cat late", late="found")
    process = lab.spawn("sweep", file, "--vary", "seed=1", "-o", file.parent / "s", *ONE, "--epoch", "20ms")
    wait_until(lambda: Output(file.parent / "s/seed=1").virtual_ns > 0)
    process.terminate()
    process.wait(PATIENCE_S)
    after = file.parent.rename(lab.path / "after")
    sweep(after / "e.yaml", "--vary", "seed=1")
    assert Output(after / "s/seed=1").text(0) == "found"


def test_a_sweeps_memory_does_not_follow_its_combinations(lab):
    rows = "".join(f"0,1,1000,{start}\n" for start in range(20_000))
    file = write(lab.inputs, experiment(TRANSPORT, topology=SMALL, traffic={"file": "flows"}),
                 flows="src,dst,bytes,start_ns\n" + rows)

    def peak_kb(runs):
        """All are planned before the last is found to be wrong."""
        seeds = ",".join(map(str, range(runs)))
        done = subprocess.run(["/usr/bin/time", "-f", "%M", SLOWLIGHT, "sweep", file, "--vary",
                               f"seed={seeds},x",
                               "-o", lab.path / "s"], capture_output=True, text=True)
        assert done.returncode == 2 and "seed=x" in done.stderr
        return int(done.stderr.split()[-1])

    assert peak_kb(60) - peak_kb(3) < 5_000, "each combination's flows take 640 kB"
