"""A sweep's row says what ran, and no start of a sweep destroys what an earlier one left."""
import json
import re
import resource
import shutil
import subprocess
import threading

import pytest
import yaml

from harness import PATIENCE_S, ROOT, Output, experiment, fat_tree, program, slowlight, wait_until
from projects import OFTEN, ONE, as_user, interrupt, needs_root, project, put, rows
from stored_folders import contents, unpack
from inputs.test_changing_inputs import relink
from inputs.test_identity import compile_c


def sweep(file, output, *options, status=0):
    return slowlight("sweep", file, "-o", output, *ONE, *options, status=status).stderr


def begin(lab, file, output, *options, first="seed=1"):
    process = lab.spawn("sweep", file, "-o", output, *ONE, *OFTEN, *options)
    wait_until(lambda: Output(output / first).virtual_ns > 0)
    return process


@pytest.mark.parametrize("place, copies", [("moved", False), ("deeper/down/project", False), ("copy", True)])
def test_a_resumed_run_finds_what_lies_above_the_experiment_at_its_new_place(lab, place, copies):
    before, after = lab.path / "project", lab.path / place
    file = project(before, "cd -P ../traces; cat a; sleep 2; cat b ../traces/c", show=["../traces"],
                   dilation=1, files={"traces/a": "a", "traces/b": "b", "traces/c": "c"})
    interrupt(begin(lab, file, before / "s", "--vary", "seed=1"), before / "s/seed=1")
    after.parent.mkdir(parents=True, exist_ok=True)
    if copies:
        shutil.copytree(before, after, symlinks=True)
        put(before, {"traces/b": "of the old project"})
    else:
        before.rename(after)
    sweep(after / "exp/e.yaml", after / "s", "--vary", "seed=1")
    assert Output(after / "s/seed=1").text(0) == "abc"
    assert "1 are already complete" in sweep(after / "exp/e.yaml", after / "s", "--vary", "seed=1")


def test_all_runs_get_the_file_that_a_link_led_to_at_launch(lab):
    file = project(lab.path, 'cat "$1"; sleep 0.5', "../conf/current", dilation=1,
                   files={"conf/1": "first", "conf/2": "second"})
    (lab.path / "conf/current").symlink_to("1")
    process = begin(lab, file, lab.path / "s", "--vary", "seed=1..3")
    relink(lab.path / "conf/current", "2")
    assert process.wait(PATIENCE_S) == 0
    assert [Output(run).text(0) for run in lab.path.glob("s/seed=*")] == ["first"] * 3


def test_a_library_that_the_environment_leads_to_may_be_rebuilt(lab):
    def build(name, version):
        (lab.path / name).mkdir(exist_ok=True)
        compile_c(f"int version(void) {{ return {version}; }}", lab.path / name / "libv.so", "-shared")

    build("a", 1)
    build("b", 2)
    compile_c('#include <stdio.h>\n#include <unistd.h>\nint version(void);\n'
              'int main(void) { printf("%d", version()); sleep(1); }', lab.inputs / "p",
              f"-L{lab.path}/a", "-lv")
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump(experiment(program(0, "./p", env={"LD_LIBRARY_PATH": "../{lib}"}),
                                              topology=fat_tree(1, 1, 2), dilation=1, vars={"lib": "a"})))
    process = begin(lab, file, lab.path / "s", "--vary", "vars.lib=a,b", first="vars.lib=a")
    build("b", 3)
    assert process.wait(PATIENCE_S) == 0
    assert Output(lab.path / "s/vars.lib=b").text(0) == "2"


@pytest.mark.parametrize("by_link", [False, True])
def test_a_failed_run_is_not_tried_again_with_a_build_that_is_gone(lab, by_link):
    def build(name, status):
        put(lab.path, {name: f"#!/bin/sh\nexit {status}\n"})
        (lab.path / name).chmod(0o755)

    build("build/1", 1)
    (lab.path / "build/p").symlink_to("1")
    file = lab.inputs / "e.yaml"
    file.write_text(yaml.safe_dump(experiment(program(0, "../build/p"), topology=fat_tree(1, 1, 2))))
    for _ in range(2):
        sweep(file, lab.path / "s", "--vary", "seed=1", status=1)
    build("build/2" if by_link else "build/1", 0)
    relink(lab.path / "build/p", "2" if by_link else "1")
    refusal = sweep(file, lab.path / "s", "--vary", "seed=1,2", status=2)
    assert "seed=1" in refusal and f"{lab.path}/build/" in refusal


def test_a_log_that_no_guest_reads_blocks_nothing(lab):
    file = project(lab.path, "sleep 2", dilation=1)
    is_done = threading.Event()

    def keep_writing():
        with open(lab.path / "exp/nohup.out", "a", buffering=1) as log:
            while not is_done.wait(0.0002):
                print("a line", file=log)

    writer = threading.Thread(target=keep_writing)
    writer.start()
    try:
        interrupt(begin(lab, file, lab.path / "s", "--vary", "seed=1"), lab.path / "s/seed=1")
        sweep(file, lab.path / "s", "--vary", "seed=1")
    finally:
        is_done.set()
        writer.join()


@pytest.mark.parametrize("options", [
    ["--vary", "host.tcp.congestion=reno,dctcp", "--vary", "host.tcp={pacing: true},{pacing: false}"],
    ["--vary", "host.tcp={pacing: true},{pacing: false}", "--set", "host.tcp.congestion=reno"],
    ["--vary", "host.tcp={pacing: true},{ecn: true}", "--vary", "host.tcp.pacing=true,false"],
    ["--vary", "programs.0.start=1us,2us", "--vary", "programs[0].start=3us,4us"],
    ["--vary", "seed=1", "--set", "programs.0.start=1us", "--set", "programs=[{run: [ls]}]"]])
def test_a_value_that_another_would_replace_is_refused(lab, options):
    assert "would replace" in sweep(project(lab.path, ""), lab.path / "s", *options, status=2)
    assert not (lab.path / "s").exists()


def test_a_section_may_be_given_before_one_of_its_keys(lab):
    file = project(lab.path, "")
    section, key = "host.tcp={pacing: true}", "host.tcp.congestion=reno"
    sweep(file, lab.path / "s", "--vary", section, "--vary", key)
    tcp = yaml.safe_load(next(lab.path.glob("s/*/experiment.yaml")).read_text())["host"]["tcp"]
    assert (tcp["pacing"], tcp["congestion"]) == (True, "reno")
    assert "would replace" in slowlight("run", file, "--set", key, "--set", section, "-o", lab.path / "out",
                                        status=2).stderr


@pytest.mark.parametrize("release", ["model_1", "model_2"])
def test_an_earlier_models_sweep_is_left_as_it_is_whatever_the_values(lab, release):
    unpack(lab, release)
    old = next(lab.path.glob("old/*/summary.json")).parent
    put(lab.path, {"s/sweep.csv": "run,seed,status\nseed=1,1,complete\n", "s/lock": ""})
    old.rename(lab.path / "s/seed=1")
    before = contents(lab.path / "s")
    assert "was run by model" in sweep(project(lab.path, ""), lab.path / "s", "--vary", "seed=2", status=2)
    assert contents(lab.path / "s") == before


def test_a_table_with_results_that_the_next_leaves_out_is_kept(lab):
    file, output = project(lab.path, "echo 1"), lab.path / "s"
    sweep(file, output, "--vary", "seed=1")
    sweep(file, output, "--vary", "seed=1,2")
    before = {name: (output / name).read_bytes() for name in ["sweep.csv", "means.csv", "report.html"]}
    project(lab.path, "exit 1")
    assert "sweep.1.csv" in sweep(file, output, "--vary", "seed=3", status=1)
    assert {name: (output / name.replace(".", ".1.")).read_bytes() for name in before} == before
    report = (output / "report.html").read_text()
    assert "seed=3 (aborted)" in report and "seed=1" not in report


def test_a_sweep_that_can_have_no_report_leaves_none(lab):
    settings = experiment(program("all", "transport", "{index}", "{flows}"), topology=fat_tree(1, 1, 2),
                          traffic={"sizes": "20kB", "load": 0.2, "duration": "20us"})
    put(lab.inputs, {"e.yaml": yaml.safe_dump(settings)})
    for values, has_report in ("receiver", True), ("receiver,sender", False):
        sweep(lab.inputs / "e.yaml", lab.path / "s", "--vary", f"traffic.completion={values}")
        assert (lab.path / "s/report.html").exists() == has_report


@pytest.mark.parametrize("table", ["load,p99\n0.3,2.5\n", "run,seed,status\nseed=1,1,complete\n"])
def test_a_folder_with_a_table_that_no_sweep_wrote_there_is_left_alone(lab, table):
    put(lab.path / "paper", {"sweep.csv": table, "means.csv": "mine"})
    before = contents(lab.path / "paper")
    assert "holds no sweep" in sweep(project(lab.path, ""), lab.path / "paper", "--vary", "seed=1", status=2)
    assert contents(lab.path / "paper") == before


def test_a_sweep_over_folders_knows_its_runs_by_what_they_read(lab):
    file = project(lab.path, "", files={f"exp/{name}/job": f"echo {name}" for name in "abc"})
    sweep(file, lab.path / "s", "--vary", "folder=a,b")
    assert "6 runs, of which 2 are" in sweep(file, lab.path / "s", "--vary", "folder=c,b,a", "--vary",
                                             "seed=1,2")
    for name, row in rows(lab.path / "s").items():
        assert Output(lab.path / "s" / name).text(0) == row["folder"] + "\n"


def test_a_summary_that_cannot_be_read_fails_the_sweep(lab):
    output = lab.path / "s"
    process = begin(lab, project(lab.path, "sleep 2", dilation=1), output, "--vary", "seed=1,2")
    first = wait_until(lambda: [name for name, row in rows(output).items() if row["status"] == "complete"])[0]
    (output / first / "summary.json").unlink()
    (output / first / "summary.json").mkdir()  # reading it then fails
    if process.wait(PATIENCE_S) == 0:  # it was quicker
        assert (output / "means.csv").read_text().splitlines()[1].startswith(",,2,")
    else:
        assert "summary.json" in (lab.path / "process0.log").read_text()


def test_long_names_differ_by_64_bits(lab):
    file = project(lab.path, "", "{word}", vars={"word": ""})
    sweep(file, lab.path / "s", "--vary", f"vars.word={'x' * 120}", "--vary", "seed=1,2")
    assert [len(name.rsplit("-")[-1]) for name in rows(lab.path / "s")] == [16, 16]


@needs_root
@pytest.mark.parametrize("other_start", ["is refused", "has other values"])
def test_another_start_keeps_the_checkpoints_of_unfinished_runs(lab, shared, other_start):
    file = project(shared, 'sleep "$1"', "{nap}", vars={"nap": 9}, dilation=1)
    user = as_user(61011)  # root has no limit on processes
    command = [shared / "slowlight", "sweep", file, "-o", shared / "s", "--threads", "1",
               "--checkpoint-every", "100ms", "--vary"]

    def checkpoints():
        return [path for path in shared.glob("s/.state/run-*/checkpoints/*") if path.suffix != ".part"]

    lab.processes.append(subprocess.Popen([*command, "vars.nap=9"], **user))
    wait_until(checkpoints)
    interrupt(lab.processes[-1], shared / "s/vars.nap=9")
    before = checkpoints()
    if other_start == "is refused":
        done = subprocess.run([*command, "vars.nap=9"], **user, timeout=PATIENCE_S,
                              preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NPROC, (4, 4)))
        assert done.returncode != 0
    else:
        subprocess.run([*command, "vars.nap=0"], **user, check=True, timeout=PATIENCE_S)
    assert checkpoints() == before


@needs_root
def test_status_gives_the_reason_of_a_run_that_no_machine_took(lab):
    file, disk = project(lab.path, "", files={"disk/empty": ""}), lab.path / "disk"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "noexec", "none", disk], check=True)
    try:
        sweep(file, lab.path / "s", "--vary", "seed=1", "--state", disk / "state", status=1)
    finally:
        subprocess.run(["umount", "-l", disk], check=True)
    row = rows(lab.path / "s")["seed=1"]
    assert row["status"] == "aborted"
    told, = json.loads(slowlight("status", lab.path / "s", "--json").stdout)["runs"]
    assert (told["state"], told["reason"]) == ("aborted", row["reason"])


def test_a_moved_sweep_tells_what_moved_with_it_from_what_it_reads_by_an_absolute_path(lab):
    before, after = lab.path / "project", lab.path / "archive/project"
    file = project(before, f"cat ../data/a {lab.path}/sets/x", show=["../data", f"{lab.path}/sets"],
                   files={"data/a": "a", "../sets/x": "x"})
    sweep(file, before / "s", "--vary", "seed=1")
    after.parent.mkdir()
    before.rename(after)
    assert "1 are already complete" in sweep(after / "exp/e.yaml", after / "s", "--vary", "seed=1,2")
    for changed in lab.path / "sets/x", after / "data/a":
        text = changed.read_text()
        changed.write_text("y")
        assert f"read {changed}," in sweep(after / "exp/e.yaml", after / "s", "--vary", "seed=1", status=2)
        changed.write_text(text)


@pytest.mark.parametrize("show, script, change", [
    ("../..", "cat ../data/a", "echo b >data/a"), ("../..", "cat ../data/a || true", "rm -r data"),
    ("{}/data", "cat ../data/a || true", "true"), (".", "../tools/a || true", "rm -r tools")])
def test_a_copied_sweep_is_held_to_the_copys_files(lab, show, script, change):
    before, after = lab.path / "project", lab.path / "copy"
    file = project(before, script, show=[show.format(before)], files={"data/a": "a", "tools/a": "#!/bin/sh"})
    (before / "tools/a").chmod(0o755)
    sweep(file, before / "s", "--vary", "seed=1")
    subprocess.run(f"cp -a project copy && cd copy && {change}", shell=True, check=True, cwd=lab.path)
    assert f"read {after}/" in sweep(after / "exp/e.yaml", after / "s", "--vary", "seed=1,2", status=2)


def test_a_run_that_was_killed_as_its_folder_was_made_blocks_nothing(lab):
    file = project(lab.path, "true")
    sweep(file, lab.path / "s", "--vary", "seed=1")
    put(lab.path, {"s/seed=2/.starting": ""})
    sweep(file, lab.path / "s", "--vary", "seed=1,2")
    assert [row["status"] for row in rows(lab.path / "s").values()] == ["complete"] * 2


def test_one_seed_in_two_spellings_is_refused(lab):
    said = sweep(project(lab.path, "true"), lab.path / "s", "--vary", "seed=1,2,01", status=2)
    assert "1 and 01 are the same seed" in said and not (lab.path / "s").exists()


def test_each_programs_libraries_are_pinned_in_each_folder_that_it_is_given(lab):
    def build_libraries(number):
        for library in ["1/liba", "1/libb", "2/liba", "2/libb"]:
            (lab.path / library).parent.mkdir(exist_ok=True)
            subprocess.run(["gcc", "-xc", "-", "-shared", "-fPIC", "-o", f"{library}.so"], cwd=lab.path,
                           input=f"int f(void) {{ return {number}; }}", text=True, check=True)

    build_libraries(1)
    for name in "ab":
        subprocess.run(["gcc", "-w", "-xc", "-", "-o", name, "-L1", f"-l{name}"], cwd=lab.path, text=True,
                       input='#include <stdio.h>\n#include <unistd.h>\nint f(void);\n'
                             'int main(void) { usleep(500000); printf("%d", f()); }', check=True)
    file = project(lab.path, "", vars={"p": "a", "l": 1}, dilation=1,
                   programs=[program(0, "../{p}", env={"LD_LIBRARY_PATH": "../{l}"})])
    process = begin(lab, file, lab.path / "s", "--vary", "vars.p=a,b", "--vary", "vars.l=1,2",
                    first="vars.p=a,vars.l=1")
    build_libraries(2)
    assert process.wait(PATIENCE_S) == 0
    assert [Output(lab.path / "s" / name).text(0) for name in rows(lab.path / "s")] == ["1"] * 4


@pytest.mark.parametrize("script", ["slowlight-sweep.sbatch", "slowlight.sbatch"])
def test_a_slurm_jobs_log_blocks_nothing(lab, script):
    option = re.search(r"^#SBATCH --output=(.*)", (ROOT / "examples" / script).read_text(), re.M)
    file = project(lab.path, "ls")
    for job in "12":
        put(file.parent, {(option[1] if option else "slurm-%j.out").replace("%j", job): ""})
        sweep(file, lab.path / "s", "--vary", f"seed=1..{job}")
