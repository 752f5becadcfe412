"""Random projects are moved by pack, by backup and by takeover to where they are missing or different.

The result is the first digest or a refusal by name, and another user can read nothing that was private."""
import os
import random
import re
import shutil
import subprocess

import pytest

from harness import Lab, Output, wait_until
from machines import WITH_TOKEN, Machines, events
from moving import take_over
from projects import NOBODY, ONE, as_user, attempt, needs_root, project, run

FOLDERS = {".": "exp", "sub": "exp/sub", "../data": "data", "out": "data", "out/../exp": "exp",
           "deep/..": "exp/sub", "$HOME/../data": "data", "closed": "exp/closed"}
USES = "cksum <{}", "[ -f {} ] && echo there", "stat -c %s {}", "[ -e {}.missing ] || echo none"
SECRET = "unpublished"


def draw_project(root, draw):
    """Its script prints nothing of a private file but a checksum."""
    files = {"exp/sub/deep/a": "", "data/a": "", f"exp/closed/{SECRET}-name": SECRET, "exp/unread": SECRET}
    links, private, lines = {"out": "../data", "deep": "sub/deep"}, ["exp/unread"], ["ls sub"]
    for number, use in enumerate([USES[0]] * 4 + draw.choices(USES, k=8)):
        way = draw.choice(list(FOLDERS))
        name, path = f"{FOLDERS[way]}/f{number}", f"{way}/f{number}"
        if number % 3 == 0:
            private.append(name)
        files[name] = (SECRET if name in private or way == "closed" else "open") + "x" * draw.randrange(200)
        if draw.random() < 0.3 and "$" not in path:
            links[f"l{number}"], path = path, f"l{number}"
        lines.append(use.format(path))
    draw.shuffle(lines)
    file = project(root, "\n".join(["set -e", *lines]), files=files, show=["../data"])
    for name, target in links.items():
        (file.parent / name).symlink_to(target)
    for name in private:
        (root / name).chmod(0o600)
    (root / "exp/closed").chmod(0o700)
    return file


def replace(root, draw):
    """By a twin that differs in a few files, though not in their sizes or dates."""
    former = root.rename(root.with_name("former"))
    shutil.copytree(former, root, symlinks=True)
    shutil.rmtree(former)
    files = sorted(os.path.join(folder, name) for folder, _, names in os.walk(root)
                   for name in names if name.startswith("f"))
    for file in draw.sample(files, 8):
        before = os.stat(file)
        with open(file, "r+") as text, open(f"{file}.missing", "w"):
            text.write("O")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def by_pack(lab, file, lose):
    """Each of these returns the moved run, and what it said."""
    for command in ["sweep", file, "--vary", "seed=1", "-o", "swept", *ONE], ["pack", "swept", "-o", "pack"]:
        done = attempt(*command, cwd=lab.path)
        assert done.returncode == 0, done.stderr
    lose()
    said = attempt("sweep", "pack", "-o", "again", *ONE, cwd=lab.path).stderr
    return Output(lab.path / "again/seed=1"), said


def by_backup(lab, file, lose):
    launch = lab.spawn("run", file, "-o", lab.path / "begun", *Machines(lab).placement(1), env=WITH_TOKEN)
    wait_until((lab.path / "begun/summary.json").exists)
    launch.kill()
    launch.wait()
    shutil.copytree(lab.path / "begun", lab.path / "backup")
    lose()
    return Output(lab.path / "backup"), attempt("resume", lab.path / "backup", *ONE).stderr


def by_takeover(lab, file, lose):
    output = take_over(lab, file, lambda *words: lab.spawn(*words, env=WITH_TOKEN), lose)
    return output, events(output)


@pytest.fixture
def open_lab(shared):
    (shared / "lab").mkdir()
    lab = Lab(shared / "lab")
    yield lab
    lab.close()


@needs_root
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("move", [by_pack, by_backup, by_takeover])
def test_a_moved_project(open_lab, move, seed):
    draw, root = random.Random(f"{move.__name__} {seed}"), open_lab.path / "project"
    file = draw_project(root, draw)
    first = run(file, open_lab.path / "first")
    moved, said = move(open_lab, file, lambda: replace(root, draw) if seed % 2 else shutil.rmtree(root))
    if move is by_backup:
        assert moved.summary["status"] == "aborted" and str(root) in moved.summary["reason"], said
        copy = shutil.copytree(first.path, open_lab.path / "complete backup")
        moved = run(copy / "experiment.yaml", open_lab.path / "again")
    if not (move is by_takeover and re.search(rf"a guest needs {root}/\S+\.missing,", said)):
        assert (moved.summary["status"], moved.digest) == ("complete", first.digest), said

    def readable(text):
        search = ["grep", "-rlsF", "--devices=skip", text, open_lab.path]
        return subprocess.run(search, capture_output=True, text=True, **as_user(NOBODY)).stdout
    (open_lab.path / "sample").write_text("anyone may read this")
    assert readable("anyone may read this") and not readable(SECRET[1:])
    for folder in open_lab.path.iterdir():  # as their owner may, to share them
        if (folder / "committed").exists():
            folder.chmod(0o755)
    assert not readable(SECRET[1:])


@pytest.mark.parametrize("name", ["#rates#", "server.sock"])
def test_a_standby_without_the_project_knows_what_no_listing_holds(lab, name):
    file = project(lab.path / "project", f"cat '{name}' || echo missing", files={"exp/#rates#": "64\n"})
    os.mkfifo(file.parent / "server.sock")
    first = run(file, lab.path / "first")
    moved, said = by_takeover(lab, file, lambda: shutil.rmtree(lab.path / "project"))
    if name == "server.sock" or not re.search(f"a guest needs .*{name}", said):
        assert (moved.summary["status"], moved.digest) == ("complete", first.digest), said
