"""Guests get what the launching machine and its shell would have given."""
import os
import subprocess

import pytest

from harness import PATIENCE_S, SLOWLIGHT, Output, program, slowlight, wait_until
from machines import WITH_TOKEN, Machines, events
from moving import take_over
from projects import ONE, needs_root, project, put, run


def on(lab, setup, *words):
    command = "unshare", "-mu", "sh", "-c", setup + ' && exec "$@"', "-", SLOWLIGHT, *words
    lab.processes.append(subprocess.Popen(list(map(str, command)), cwd=lab.path, env=WITH_TOKEN))
    return lab.processes[-1]


def begun(lab, script, start, **files):
    """A run whose guests have not started. `start` takes the command's words."""
    launch = start("run", project(lab.path, script, files=files), "-o", lab.path / "out",
                   *Machines(lab).placement(1))
    wait_until((lab.path / "out/committed/run").exists)
    launch.kill()
    launch.wait(PATIENCE_S)
    return Output(lab.path / "out")


def resume_on(lab, machine, script="cat /op''t/tool/version"):
    output = begun(lab, script, lambda *words: on(lab, "mount --bind a /opt", *words),
                   **{"a/tool/version": "A", "b/tool/version": "B"})
    return on(lab, machine, "resume", "out", *ONE).wait(PATIENCE_S), output


RENAMED = "mount --bind a /opt && hostname another"
RESTORED = "mv out lost && cp -a lost out"
TOKENS = "/var/tmp/slowlight-0.launches"
# It lacks all that the launch wrote.
CLONE = f"{RENAMED} && {RESTORED} && (test ! -e {TOKENS} || mount --bind /dev/null {TOKENS})"


@needs_root
@pytest.mark.parametrize("machine, is_same", [("mount --bind a /opt", True), ("mount --bind b /opt", False),
                                              (CLONE, False)])
def test_an_old_date_proves_nothing_on_another_machine(lab, machine, is_same):
    status, output = resume_on(lab, machine)
    assert (status, output.text(0)) == ((0, "A") if is_same else (1, ""))
    assert is_same or "another machine" in output.summary["reason"]


@needs_root
def test_a_folder_on_another_machine_is_not_said_to_have_changed(lab):
    status, output = resume_on(lab, "mount --bind b /opt", "echo /opt/*")
    assert status == 1 and "another machine" in output.summary["reason"]


@needs_root
@pytest.mark.parametrize("name", [".env", "series.csv", "sub/params.env"])
def test_a_hidden_input_also_stops_a_machine_that_lacks_the_project(lab, name):
    output = begun(lab, f"test -f {name} || echo default", lambda *words: on(lab, "true", *words),
                   **{f"exp/{name}": "42"})
    assert on(lab, "mount -t tmpfs none exp", "resume", "out", *ONE).wait(PATIENCE_S) == 1
    assert f"looked for {name}, which exists" in output.summary["reason"]


@needs_root
@pytest.mark.parametrize("name", ["closed/.env", "closed/params.env", "{}/exp/.env", "../.env"])
def test_so_does_one_that_the_record_does_not_name(lab, name):
    name = name.format(lab.path)
    (lab.path / "exp/closed").mkdir(0o700, parents=True)
    output = begun(lab, f"test -f closed/none || test -f {name} || echo default",
                   lambda *words: on(lab, "true", *words),
                   **{os.path.normpath(lab.path / "exp" / name): "42"})
    assert b"closed/.env" not in (lab.path / "out/committed/run").read_bytes()
    lacking = "mount -t tmpfs none exp/closed" if name.startswith("closed") else "rm -f .env exp/.env"
    assert on(lab, lacking, "resume", "out", *ONE).wait(PATIENCE_S) == 1
    assert f"{os.path.basename(name)}, which exists" in output.summary["reason"]


@needs_root
@pytest.mark.parametrize("name, machine, stops", [
    (".env", "rm other/.env", True), ("token", "rm other/token", True), ("data", "rm other/data", True),
    (".env", "mount -t tmpfs none other", True), (".envrc", "true", False)])
def test_so_does_one_in_a_neighbouring_folder(lab, name, machine, stops):
    output = begun(lab, f"test -f ../other/{name} || echo default", lambda *words: on(lab, "true", *words),
                   **{f"other/{file}": "42" for file in (".env", "token", "data")})
    assert on(lab, f"hostname another && {machine}", "resume", "out", *ONE).wait(PATIENCE_S) == stops
    assert "/other" in output.summary["reason"] if stops else output.text(0) == "default\n"


@needs_root
@pytest.mark.parametrize("name, stops", [("a/params.env", True), ("a/b/params.env", True), ("a/b/.env", True),
                                         ("a/none", False), ("a/c/none", False)])
def test_so_does_one_in_a_project_too_large_to_survey(lab, name, stops):
    files = [*(f"many{number}" for number in range(10_000)),
             "a/params.env", "a/b/params.env", "a/b/.env", "a/c/x"]
    output = begun(lab, f"test -f {name} || echo default", lambda *words: on(lab, "true", *words),
                   **{f"exp/{file}": "" for file in files})
    lacking = "mount -t tmpfs none exp && mkdir -p exp/a/b exp/a/c"
    assert on(lab, lacking, "resume", "out", *ONE).wait(PATIENCE_S) == stops
    assert name in output.summary["reason"] if stops else output.text(0) == "default\n"


@needs_root
@pytest.mark.parametrize("machine", [RENAMED, f"{RENAMED} && {RESTORED}"])
def test_a_machine_with_a_new_name_knows_its_own_disk(lab, machine):
    born, kind = (subprocess.check_output(["stat", *words, lab.inputs], text=True).strip()
                  for words in (["-c%W"], ["-fc%T"]))
    if born == "0" or kind not in ("ext2/ext3", "xfs", "btrfs", "overlayfs", "tmpfs"):
        pytest.skip("this is no local disk that dates a folder's birth")
    status, output = resume_on(lab, machine)
    assert (status, output.text(0)) == (0, "A")


@pytest.mark.parametrize("text, status", [("old", 0), ("new", 1)])
def test_a_file_whose_status_has_changed_is_judged_by_its_bytes(lab, text, status):
    data = lab.path / "exp/data"
    output = begun(lab, "cat data", lambda *words: lab.spawn(*words, env=WITH_TOKEN), **{"exp/data": "old"})
    before = data.stat()
    os.link(data, lab.path / "backup")
    data.write_text(text)
    os.utime(data, ns=(before.st_atime_ns, before.st_mtime_ns))
    slowlight("resume", output.path, *ONE, status=status)
    assert output.text(0) == ("" if status else "old")


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("kind", ["large", "private", "link"])
def test_so_is_an_entry_of_any_size_and_kind(lab, kind, is_edited):
    data = lab.path / "exp/data"
    data.parent.mkdir()

    def write(text):
        if kind == "link":
            data.unlink(missing_ok=True)
            return data.symlink_to(text)
        data.touch(0o600 if kind == "private" else 0o644)
        with open(data, "r+") as file:
            file.seek(70_000_000 if kind == "large" else 0)
            file.write(text)
    write("old")
    output = begun(lab, "readlink -n data || tail -c 3 data",
                   lambda *words: lab.spawn(*words, env=WITH_TOKEN))
    before = data.lstat()
    subprocess.run(["cp", "-al", "exp", "backup"], cwd=lab.path, check=True)
    if is_edited:
        write("new")
        os.utime(data, ns=(before.st_atime_ns, before.st_mtime_ns), follow_symlinks=False)
    slowlight("resume", output.path, *ONE, status=is_edited)
    assert output.text(0) == ("" if is_edited else "old")


@needs_root
def test_a_standby_has_the_commands_that_scripts_name(lab):
    file = project(lab.path, "sh last.sh", files={"exp/last.sh": "echo done | tac"})
    output = take_over(lab, file, lambda *words: on(lab, "mount --bind /bin/false /usr/bin/tac", *words))
    assert (output.process.returncode, output.text(0)) == (0, "done\n")


LATE = "echo done | t''ac; LC_ALL=C /usr/bin/python3 -ISc 'import json; print(json.dumps(1))'"
OTHER_TAC = "mount --bind /bin/false /usr/bin/tac"


@needs_root
@pytest.mark.parametrize("is_same", [True, False])
def test_a_standby_knows_further_software_by_its_bytes(lab, is_same):
    twins = ("cp -a /usr/bin/tac . && mount --bind tac /usr/bin/tac && for at in /usr/lib/python3*/json; do "
             "cp -a --parents $at . && mount --bind .$at $at; done")
    output = take_over(lab, project(lab.path, LATE),
                       lambda *words: on(lab, twins if is_same else OTHER_TAC, *words))
    assert output.text(0) == "done\n1\n" if is_same else "a guest needs /usr/bin/tac" in events(output)


@needs_root
@pytest.mark.parametrize("is_same", [True, False])
def test_a_machine_that_nothing_else_names_knows_its_software_by_its_statuses(lab, is_same):
    status, output = resume_on(lab, CLONE if is_same else f"{CLONE} && {OTHER_TAC}", LATE)
    assert (status, output.text(0)) == ((0, "done\n1\n") if is_same else (1, ""))


@needs_root
@pytest.mark.parametrize("machine, seen", [(CLONE, "A"), ("cp -a a twin && mount --bind twin /opt", "A"),
                                           ("mount --bind b /opt", "")])
def test_a_system_file_that_a_script_names_is_known_on_any_machine(lab, machine, seen):
    status, output = resume_on(lab, machine, "cat /opt/tool/version")
    assert (status, output.text(0)) == (0 if seen else 1, seen)


@needs_root
@pytest.mark.parametrize("place", ["/opt", "exp/data"])
def test_not_by_a_date_that_another_machines_file_has_too(lab, place):
    (lab.path / "exp/data").mkdir(parents=True)
    put(lab.path, {"a/tool/version": "", "b/tool/version": ""})
    files = sorted(lab.path.glob("?/tool/version"))
    for _ in range(100):
        # A question for a file's status would get its next change a finer date.
        subprocess.run(["sh", "-c", 'rm "$0" "$1"; echo A >"$0"; echo B >"$1"', *files], check=True)
        if len({(file.stat().st_mtime_ns, file.stat().st_ctime_ns) for file in files}) == 1:
            break
    else:
        pytest.skip("this kernel dates every change apart")
    output = begun(lab, f"cat {place.removeprefix('exp/')}/tool/version",
                   lambda *words: on(lab, f"mount --bind a {place}", *words))
    assert on(lab, f"mount --bind b {place}", "resume", "out", *ONE).wait(PATIENCE_S) == 1
    assert "another machine" in output.summary["reason"]


@needs_root
@pytest.mark.parametrize("script", ["tool.py", "tool"])
def test_a_standby_without_the_project_lists_what_lies_beside_a_python_script(lab, script):
    file = project(lab.path / "p", f"/usr/bin/python3 -S ../tools/{script}", f"../tools/{script}", files={
        f"tools/{script}": "import os\nprint(*os.listdir('../tools'))", "tools/notes": ""})
    output = take_over(lab, file, lambda *words: on(lab, "mount -t tmpfs none p", *words))
    assert output.text(0) == f"notes {script}\n"


@pytest.mark.parametrize("words", [["./main.py"], ["sh", "job"], ["timeout", 5, "python3", "main.py"]])
def test_a_script_runs_under_the_activated_python(lab, words):
    script = "#!/usr/bin/env python3\nimport tuning\n"
    file = project(lab.path, "python3 main.py", files={"exp/main.py": script}, programs=[program(0, *words)])
    (lab.path / "exp/main.py").chmod(0o755)
    venv = lab.path / "venv"
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", venv], check=True)
    put(next(venv.glob("lib/*/site-packages")), {"tuning.py": "print(64)"})
    activated = {**os.environ, "VIRTUAL_ENV": str(venv), "PATH": f"{venv}/bin:{os.environ['PATH']}"}
    first = run(file, lab.path / "first", env=activated)
    again = run(first.path / "experiment.yaml", lab.path / "again", "--set", "seed=1")
    assert first.text(0) == "64\n" and again.summary["identity"] == first.summary["identity"]
