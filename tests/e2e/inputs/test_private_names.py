"""Others learn nothing of a private file or folder from results or packs: no text, name or hash."""
import shutil
import subprocess

import pytest
import zstandard

from harness import SLOWLIGHT, experiment, program, slowlight
from projects import NOBODY, ONE, as_user, interrupt, needs_root, project, run

pytestmark = needs_root
MAGIC = b"\x28\xb5\x2f\xfd"


def layers_of(data):
    """A frame can hold another, which is whole only once the outer one is unpacked."""
    yield data
    while MAGIC in data:
        frame = zstandard.ZstdDecompressor().decompressobj()
        yield from layers_of(frame.decompress(data[data.index(MAGIC):]))
        data = frame.unused_data


def what_others_see(folder):
    found = subprocess.run(["find", folder], capture_output=True, **as_user(NOBODY)).stdout
    texts = [found]
    for path in found.splitlines():
        texts += layers_of(subprocess.run(["cat", path], capture_output=True, **as_user(NOBODY)).stdout)
    return b"".join(texts)


def with_closed(shared, script, closed, mode=0o700, **settings):
    file = project(shared, script, files={"exp/data/HUSH": "HUSH", "far/data/HUSH": "HUSH"}, **settings)
    (shared / closed).chmod(mode)
    return file


@pytest.mark.parametrize("script, closed, mode, show", [
    ("cat data/* >/dev/null", "exp/data", 0o700, []), ("cat data/* >/dev/null", "exp/data", 0o711, []),
    ("cat data/*", "exp/data/HUSH", 0o600, []), ("cat ../far/data/*", "far", 0o700, ["../far/data"])])
def test_a_run_and_its_sweep_and_pack_are_closed_like_what_they_read(shared, script, closed, mode, show):
    file = with_closed(shared, script, closed, mode, show=show)
    run(file, shared / "out")
    slowlight("sweep", file, "--vary", "seed=1", "-o", shared / "sweep", *ONE)
    slowlight("pack", shared / "sweep", "-o", shared / "pack")
    slowlight("sweep", shared / "pack", "-o", shared / "again", *ONE)
    for name in "out", "sweep", "pack", "again":
        assert b"HUSH" not in what_others_see(shared / name), name


def test_a_folder_that_is_rebuilt_is_closed_again(shared):
    output = run(with_closed(shared, "cat data/*", "exp/data"), shared / "out")
    output.path.chmod(0o755)
    (output.path / "summary.json").unlink()
    slowlight("resume", output.path)
    assert b"HUSH" not in what_others_see(output.path)


@pytest.mark.parametrize("mode", [0o700, 0o755])
@pytest.mark.parametrize("lost", ["", "committed"])
def test_a_folder_is_closed_all_through_its_rebuild(lab, shared, lost, mode):
    file = with_closed(shared, "cat data/* >/dev/null; sleep 1", "exp/data", mode, dilation=1)
    out, workers = shared / "out", (*ONE, "--state", shared / "state")
    interrupt(lab.spawn("run", file, "-o", out, *workers, "--epoch", "20ms"), out)
    shutil.rmtree(out)
    (out / lost).mkdir(parents=True)
    # It is killed as it looks for the stored files, when the records are back.
    subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", out / "committed/files", "-e",
                    "inject=all:signal=KILL", SLOWLIGHT, "resume", out, *map(str, workers)], check=False)
    assert list(out.glob("committed/*.manifest")) and b"HUSH" not in what_others_see(out)
    slowlight("resume", out, *workers)
    assert (b"HUSH" in what_others_see(out / "committed")) == (mode == 0o755)


@pytest.mark.parametrize("mode", [0o744, 0o754, 0o750])
def test_resume_keeps_the_mode_that_the_owner_gave_the_ledger(lab, mode):
    ledger = lab.run(experiment(program(0, "true"))).path / "committed"
    ledger.chmod(mode)
    slowlight("resume", ledger.parent)
    assert ledger.stat().st_mode & 0o7777 == mode


def test_a_private_file_that_only_an_argument_names_closes_the_results(shared):
    file = project(shared, "true", "key", files={"exp/key": "1234"})
    (shared / "exp/key").chmod(0o600)
    assert run(file, shared / "out").path.stat().st_mode & 0o077 == 0


def test_the_mode_of_a_removed_file_is_not_taken_for_its_folders(shared):
    script = "exec 3>>a 4>b; rm a b; chmod 600 /dev/fd/4; echo more >&3; echo done"
    output = run(project(shared, script, files={"exp/a": "old"}), shared / "out")
    assert b"done" in what_others_see(output.path / "hosts")


def test_a_closed_working_folder_closes_the_results(shared):
    file = with_closed(shared, "echo more >>data/H*", "exp", folder="exp")
    outside = shutil.move(file, shared)
    run(outside, shared / "out")
    assert b"HUSH" not in what_others_see(shared / "out")


@pytest.mark.parametrize("script", ["chmod 700 .; echo ${a}SH >file", "mkdir -m 700 own; : >own/${a}SH",
                                    "mkdir -m 700 own; echo >own/${a}SH"])
def test_what_a_program_closes_is_in_no_open_record(shared, script):
    output = run(project(shared, f"a=HU; {script}"), shared / "out")
    seen = what_others_see(output.path)
    assert b"HUSH" not in seen and b"complete" in seen
    slowlight("verify", output.path)
    assert "not checked" in subprocess.run(["./slowlight", "verify", "out"], cwd=shared, text=True,
                                           capture_output=True, **as_user(NOBODY)).stdout


def test_a_pack_has_the_modes_that_programs_saw(shared):
    file = with_closed(shared, "ls -l data open; cat data/*", "exp/data/HUSH", 0o400)
    (shared / "exp/open").mkdir()
    (shared / "exp/data").chmod(0o750)
    slowlight("sweep", file, "--vary", "seed=1", "-o", shared / "sweep", *ONE)
    slowlight("pack", shared / "sweep", "-o", shared / "pack", umask=0o077)
    modes = [(shared / "pack/files" / name).stat().st_mode & 0o777 for name in ("data", "open")]
    assert modes == [0o750, 0o755]
    assert (shared / "pack/files/data/HUSH").stat().st_mode & 0o777 == 0o400


@pytest.mark.parametrize("name, mode", [("window.conf", 0o600), (".env", 0o644)])
def test_a_private_file_that_is_not_shown_is_not_taken_for_missing(shared, name, mode):
    file = project(shared, f"cat {shared}/far/{name} || echo default", files={f"far/{name}": "64"})
    (shared / "far" / name).chmod(mode)
    assert f"{name}, which exists" in slowlight("run", file, "-o", shared / "out", *ONE, status=1).stderr


def test_a_pack_misses_its_readers_private_file_as_its_author_did(shared):
    file = project(shared, f"cat {shared}/far/note || echo none", files={"far/other": ""})
    slowlight("sweep", file, "--vary", "seed=1", "-o", shared / "sweep", *ONE)
    slowlight("pack", shared / "sweep", "-o", shared / "pack")
    (shared / "far/note").touch(0o600)
    assert "have the digests" in slowlight("sweep", shared / "pack", "-o", shared / "again", *ONE).stdout


def test_the_neighbours_names_in_a_closed_folder_close_the_results_and_the_pack(shared):
    for output, script, rights in ("open", "cat $1", 0o005), ("closed", "ls ../data", 0):
        file = project(shared, script, "../data/a", files={"data/a": "", "data/b": ""})
        (shared / "data").chmod(0o711)
        slowlight("sweep", file, "--vary", "seed=1", "-o", shared / output, *ONE)
        assert (shared / output).stat().st_mode & 0o007 == rights
    slowlight("pack", shared / "closed", "-o", shared / "pack")
    assert (shared / "pack").stat().st_mode & 0o007 == 0
