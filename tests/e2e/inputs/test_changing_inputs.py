"""Whatever becomes of its inputs, a run has the undisturbed result, or stops and names what has changed."""
import fcntl
import os
import random
import shutil
import struct
import subprocess
import time

import pytest

from harness import PATIENCE_S, SLOWLIGHT, Output, program, slowlight, wait_until
from projects import OFTEN, ONE, attempt, interrupt, needs_root, project, put, rows, run
from inputs.test_identity import compile_c

DATA = {f"{folder}/{name}": f"{version} {name}\n" for name in "abcd"
        for folder, version in [("exp/data", "old"), ("traces", "old"), ("traces/deep", "old"),
                                ("spare", "new")]}


def exchange(folder, other):
    folder.rename(folder.with_name("aside"))
    other.rename(folder)
    folder.with_name("aside").rename(other)


def relink(link, target):
    link.with_name("new-link").symlink_to(target)
    link.with_name("new-link").rename(link)


def make_pipe(file):
    file.unlink()
    os.mkfifo(file)


def interrupted(lab, script, *words, **settings):
    """A run that has committed what precedes the script's sleep."""
    file = project(lab.path, script, *words, files=DATA, show=["../traces"], dilation=1, **settings)
    interrupt(lab.spawn("run", file, "-o", lab.path / "out", *ONE, *OFTEN), lab.path / "out")
    return Output(lab.path / "out")


CHANGES = {
    "a shown file is deleted": ("cat ../traces/deep/b", "deep/b", lambda at: (at / "traces/deep/b").unlink()),
    "a listed file is deleted": ("ls ../traces", "traces", lambda at: (at / "traces/b").unlink()),
    "a folder is deleted": ("cat ../traces/deep/b", "deep", lambda at: shutil.rmtree(at / "traces/deep")),
    "a folder is exchanged": ("cat data/b", "data/b", lambda at: exchange(at / "exp/data", at / "spare")),
    "a shown folder is exchanged": ("cat ../traces/b", "traces/b",
                                    lambda at: exchange(at / "traces", at / "spare")),
    "a file becomes a pipe": ("cat ../traces/b", "traces/b", lambda at: make_pipe(at / "traces/b")),
    "a listed file becomes a pipe": ("ls ../traces", "traces/b", lambda at: make_pipe(at / "traces/b")),
    "the project is moved": ("cat data/b", "data/b", lambda at: (at / "exp").rename(at / "moved")),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_between_a_stop_and_its_resume_is_named(lab, change):
    command, name, make = CHANGES[change]
    output = interrupted(lab, f"cat data/a ../traces/a; sleep 3; {command} || true")
    make(lab.path)
    assert f"{name} has changed" in slowlight("resume", output.path, *ONE, status=1).stderr.replace(
        "may have", "has")


def test_what_is_added_or_removed_beside_the_inputs_changes_nothing(lab):
    output = interrupted(lab, "sleep 3; ls ../traces/deep; cat data/b ../traces/deep/b; "
                              "test -e ../traces/none || test -e ../none || test -e logs || echo none")
    put(lab.path, {"traces/deep/e": "", "exp/data/e": "", "exp/logs/1": "", "traces/e": "", "e": ""})
    (lab.path / "exp/data/c").unlink()
    slowlight("resume", output.path, *ONE)
    assert output.text(0).split() == "a b c d old b old b none".split()


@pytest.mark.parametrize("name, status", [("none", 0), ("a", 1)])
def test_a_neighbour_that_has_changed_still_vouches_for_a_miss(lab, name, status):
    output = interrupted(lab, f"sleep 1; test -e ../spare/{name} || echo none")
    (lab.path / "spare/a").rename(lab.path / "spare/e")
    slowlight("resume", output.path, *ONE, status=status)
    assert output.text(0) == ("" if status else "none\n")


@pytest.mark.parametrize("removed, status", [(".notes.swp", 0), ("notes", 1)])
def test_the_neighbours_in_a_listing_are_those_of_the_launch(lab, removed, status):
    put(lab.path, {"notes": "", ".notes.swp": ""})
    output = interrupted(lab, "sleep 1; ls -A ..")
    (lab.path / removed).rename(lab.path / "new")
    slowlight("resume", output.path, *ONE, status=status)
    listed = {"notes", "new", "out", ".notes.swp"} & set(output.text(0).split())
    assert listed == (set() if status else {"notes"})


@pytest.mark.parametrize("mode, others", [(0o755, 0), (0o700, 0), (0o755, 10_000)])
def test_python_lists_the_folder_of_a_shown_package_though_a_neighbour_has_gone(lab, mode, others):
    put(lab.path, {"notes": "", **{f"other{number}": "" for number in range(others)}})
    if others:
        put(lab.path, {"traces/__init__.py": ""})
    lab.path.chmod(mode)
    output = interrupted(lab, "sleep 1; PYTHONPATH=.. /usr/bin/python3 -Sc 'import traces; print(1)'")
    (lab.path / "notes").unlink()
    slowlight("resume", output.path, *ONE)
    assert output.text(0) == "1\n"


def test_a_folder_of_inputs_that_gains_the_files_of_a_result_stays_visible(lab):
    output = interrupted(lab, "sleep 3; cat ../traces/deep/b")
    put(lab.path / "traces/deep", {"summary.json": "", "epochs.csv": ""})
    slowlight("resume", output.path, *ONE)
    assert output.text(0) == "old b\n"


@pytest.mark.parametrize("lines", [1, 50_000])
def test_a_change_to_a_hidden_key_changes_nothing(lab, lines):
    body = "AAAA\n" * lines
    put(lab.path, {"traces/k.pem": f"-----BEGIN PRIVATE KEY-----\n{body}-----END PRIVATE KEY-----\n"})
    output = interrupted(lab, "sleep 3; ls ../traces")
    (lab.path / "traces/k.pem").chmod(0o400)
    slowlight("resume", output.path, *ONE)
    assert output.text(0).split() == "a b c d deep".split()


def test_removing_what_no_listing_holds_changes_nothing(lab):
    unlisted = [".a.swp", ".#b", ".env", "old/summary.json", "old/epochs.csv"]
    put(lab.path / "traces", dict.fromkeys(unlisted, ""))
    output = interrupted(lab, "sleep 3; ls -A ../traces")
    subprocess.run(["rm", "-r", ".a.swp", ".#b", ".env", "old"], cwd=lab.path / "traces", check=True)
    slowlight("resume", output.path, *ONE)
    assert output.text(0).split() == "a b c d deep".split()


@pytest.mark.parametrize("remove", [lambda at: (at / "b").unlink(), shutil.rmtree])
def test_a_file_that_an_argument_names_stays_in_its_folders_listing(lab, remove):
    output = interrupted(lab, "sleep 3; cat ../spare/*", "../spare/a", "../spare/b", hide=[".."])
    remove(lab.path / "spare")
    slowlight("resume", output.path, *ONE)
    assert output.text(0) == "new a\nnew b\n"


def test_an_edit_of_a_shown_neighbour_does_not_stop_a_listing_above(lab):
    file = project(lab.path, "sleep 3; echo ../not*", files={"notes": "old"}, show=[".."], dilation=1)
    interrupt(lab.spawn("run", file, "-o", lab.path / "out", *ONE, *OFTEN), lab.path / "out")
    put(lab.path, {"notes": "new"})
    slowlight("resume", lab.path / "out", *ONE)
    assert Output(lab.path / "out").text(0) == "../notes\n"


def test_a_moved_project_goes_on_through_a_link_in_its_place(lab):
    root = lab.path / "project"
    file = project(root, "sleep 3; cat data/b ../traces/deep/b; ls .. ../traces; test ! -e ../none",
                   files=DATA, show=["../traces"], hide=["../spare"], dilation=1)
    expected = run(file, lab.path / "calm", "--set", "dilation=auto")
    interrupt(lab.spawn("run", file, "-o", root / "out", *ONE, *OFTEN), root / "out")
    root.rename(lab.path / "moved")
    root.symlink_to("moved")
    slowlight("resume", root / "out", *ONE)
    assert Output(root / "out").text(0) == expected.text(0)


def test_a_package_that_is_installed_beside_a_programs_own_changes_nothing(lab):
    subprocess.run(["/usr/bin/python3", "-m", "venv", "--without-pip", lab.path / "venv"], check=True)
    packages = next(lab.path.glob("venv/lib/*/site-packages"))
    put(packages, {"mine.py": "print(5)"})
    output = interrupted(lab, "", programs=[program(0, lab.path / "venv/bin/python", "-c", "import mine",
                                                    start="3s")])
    put(packages, {"other/__init__.py": "", "other.pth": "import os; print('other')"})
    slowlight("resume", output.path, *ONE)
    assert output.text(0) == "5\n"


def with_mounts(lab, script, **settings):
    """Runs a shell script in a mount namespace of its own. `stop` starts the experiment and interrupts it."""
    file = project(lab.path, settings.pop("job"), dilation=1, **settings)
    stop = (f'stop() {{ {SLOWLIGHT} run {file} -o out --threads 1 --epoch 20ms & '
            'until [ -e out/committed/000000.manifest ] || ! kill -0 $!; do sleep 0.01; done; '
            'kill $! || true; wait; }')
    subprocess.run(["unshare", "-m", "bash", "-ec", f"{stop}; {script}; {SLOWLIGHT} resume out --threads 1"],
                   cwd=lab.path, check=True, timeout=PATIENCE_S)
    return Output(lab.path / "out")


@needs_root
def test_the_machines_own_logs_are_no_inputs(lab):
    output = with_mounts(lab, "mount -t tmpfs none /var/log; echo old | tee /var/log/{a,b}; stop; "
                              "mv /var/log/a /var/log/a.1; : >/var/log/b; mkdir /var/log/new",
                         job="sleep 3; mkdir -p /var/log/new; for name in a b mine new/mine; do "
                             "echo $name >>/var/log/$name; cat /var/log/$name; done")
    assert output.text(0).split() == ["a", "b", "mine", "new/mine"]


@needs_root
@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="there is no FUSE")
def test_a_dead_mount_that_no_guest_enters_is_only_a_name(lab):
    output = with_mounts(lab, "mkdir exp/dead; mount -i -t fuse -o fd=7,rootmode=40000,user_id=0,group_id=0 "
                              "dead exp/dead 7<>/dev/fuse; stop", job="echo *; sleep 1")
    assert output.text(0).split() == ["dead", "e.yaml", "job"]


def set_limit(device, limit):
    """A loop device gives EIO beyond it, and keeps its data. Zero is none."""
    get_status, set_status, place = 0x4c05, 0x4c04, 32
    with open(device, "r+b") as loop:
        status = bytearray(232)
        fcntl.ioctl(loop, get_status, status)
        struct.pack_into("Q", status, place, limit)
        fcntl.ioctl(loop, set_status, status)


@needs_root
def test_an_error_of_the_inputs_disk_is_no_answer(lab):
    disk, image = lab.path / "disk", lab.path / "image"
    file = project(lab.path, "sleep 3; ls ../disk/traces; true", files={"disk/traces/a": ""}, dilation=1,
                   show=["../disk/traces"])
    subprocess.run(["mkfs.ext4", "-q", "-d", disk, image, "32M"], check=True)
    device = subprocess.check_output(["losetup", "-f", "--show", image], text=True).strip()
    try:
        subprocess.run(["mount", "-o", "ro", device, disk], check=True)
        interrupt(lab.spawn("run", file, "-o", lab.path / "out", *ONE, *OFTEN), lab.path / "out")
        subprocess.run(f"umount {disk} && mount -o ro {device} {disk}", shell=True, check=True)
        set_limit(device, 512)
        done = attempt("resume", lab.path / "out", *ONE)
        set_limit(device, 0)
        # Another mount namespace may have kept the folder in the cache.
        assert done.returncode == 0 or "disk/traces" in done.stderr
        slowlight("resume", lab.path / "out", *ONE)
        assert Output(lab.path / "out").text(0) == "a\n"
    finally:
        subprocess.run(["umount", "-l", disk])
        subprocess.run(["losetup", "-d", device], check=True)


SUMS_A_TABLE = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  const char* table = mmap(0, 1000 * 4096, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0);
  int sum = 0;
  for (int page = 0; page < 1000; ++page, usleep(2000)) sum += table[page * 4096];
  printf("%d\\n", sum);
}"""


def flip(copy):
    with open(copy, "r+b") as file:
        file.seek(999 * 4096)
        file.write(b"\1")


def flip_silently(copy):
    before = copy.stat()
    flip(copy)
    os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))


def make_unreadable(copy):
    """Its pages then give SIGBUS, as they do on a failing disk."""
    os.truncate(copy, 0)


@pytest.mark.parametrize("damage", [flip, flip_silently, make_unreadable])
def test_damage_to_a_workers_copy_never_reaches_the_results(lab, damage):
    file = project(lab.path, "./sum; echo done", files={"exp/table": "\0" * 1000 * 4096}, dilation=1)
    compile_c(SUMS_A_TABLE, lab.path / "exp/sum")
    output = Output(lab.path / "out")
    process = lab.spawn("run", file, "-o", output.path, *ONE, "--state", lab.path / "state")
    wait_until(lambda: output.virtual_ns > 0)
    for copy in lab.path.glob("state/run-*/files/*"):
        if copy.stat().st_size == 1000 * 4096:
            damage(copy)
    assert process.wait(PATIENCE_S) == 0
    assert output.text(0) == "0\ndone\n"


# Each step reads something for the first time. Nothing makes the script fail, so only the run can notice.
STEPS = ['cat "$1"', "cat data/a", "ls ../traces", "cat ../traces/a", "cat data/b", "cat ../traces/latest",
         "cat ../traces/deep/c", "ls ../traces/deep", "cat data/d", "cat data/optional", "../build/tool"]
FILES = {**DATA, "conf/1": "old conf\n", "conf/2": "new conf\n", "build/tool": "#!/bin/sh\necho old tool\n"}


def disturb(root, choose):
    """Leaves the experiment's own two files alone."""
    file = root / choose.choice([name for name in FILES if not name.startswith("spare")])
    folder = root / choose.choice(["exp/data", "traces", "traces/deep"])
    actions = [lambda: file.write_text(file.read_text().replace("old", "odd")),
               lambda: file.unlink(),
               lambda: file.rename(file.with_name("renamed")),
               lambda: (root / "spare/a").rename(file),
               lambda: exchange(folder, root / "spare"),
               lambda: folder.rename(folder.with_name("renamed-folder")),
               lambda: put(folder, {choose.choice(["optional", "unread"]): "new\n"}),
               lambda: relink(root / "conf/current", "2"),
               lambda: relink(root / "traces/latest", "d")]
    try:
        choose.choice(actions)()
    except OSError:  # an earlier change took away what this one needs
        pass


def assert_stopped_by_name(root, reason):
    assert str(root) in reason and "changed since" in reason, reason


@pytest.mark.parametrize("seed", range(int(os.environ.get("SLOWLIGHT_SEEDS", 12))))
def test_inputs_that_change_at_random_never_change_a_result(lab, seed):
    choose = random.Random(seed)
    root = lab.path / "project"
    script = "".join(f"{step}; sleep 0.04\n" for step in [STEPS[0], *choose.sample(STEPS[1:], 10)])
    file = project(root, script, "../conf/current", files=FILES, show=["../traces"], dilation=1)
    (root / "build/tool").chmod(0o755)
    (root / "conf/current").symlink_to("1")
    (root / "traces/latest").symlink_to("b")
    expected = run(file, lab.path / "calm", "--set", "dilation=auto").text(0)

    output = lab.path / "out"
    is_sweep, is_interrupted = seed % 2 == 1, seed % 4 >= 2
    command = ["sweep", file, "--vary", "seed=1..3"] if is_sweep else ["run", file]
    process = lab.spawn(*command, "-o", output, *ONE, *OFTEN)
    runs = [output / f"seed={number}" for number in (1, 2, 3)] if is_sweep else [output]
    moment_ns = choose.randrange(1, 300_000_000)
    wait_until(lambda: process.poll() is not None or any(Output(one).virtual_ns > moment_ns for one in runs))
    if is_interrupted:
        process.terminate()
        process.wait(PATIENCE_S)
    for _ in range(choose.randint(1, 3)):
        disturb(root, choose)
        time.sleep(choose.random() / 10)
    process.wait(PATIENCE_S)

    if is_interrupted:
        again = attempt(*([*command, "-o", output] if is_sweep else ["resume", output]), *ONE)
        if again.returncode == 2:
            assert "changed since" in again.stderr or "traces" in again.stderr, again.stderr
            return
    summaries = [Output(each).summary for each in runs]
    for summary in summaries:
        if summary["status"] != "complete":
            assert_stopped_by_name(root, summary["reason"])
    results = {Output(each).text(0) for each in runs if Output(each).summary["status"] == "complete"}
    # A sweep that starts again is launched again, so all its runs may have seen what none had read before.
    assert len(results) <= 1 if is_sweep and is_interrupted else results <= {expected}
    if is_sweep:
        assert [row["status"] for row in rows(output).values()] == [each["status"] for each in summaries]
