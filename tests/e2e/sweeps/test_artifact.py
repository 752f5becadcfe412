"""A sweep's folder runs again as a whole, packed or not."""
import shutil

import pandas
import pytest
import yaml

from harness import GUESTS, ROOT, experiment, fat_tree, program, slowlight

SMALL = "--local", 2, "--threads", 1
FLOWS = "src,dst,bytes,start_ns\n0,1,{},0\n"


def sweep(lab, *more_programs):
    """Of a project with files in its folder, above it, behind links and elsewhere, which is then removed."""
    author = lab.path / "the-author"
    folder = author / "project/exp"
    for place in folder, author / "project/build", author / "far":
        place.mkdir(parents=True)
    shutil.copy(GUESTS / "minimal", author / "project/build/mine")
    (folder / "real.txt").write_text("a note\n")
    (folder / "note.txt").symlink_to("real.txt")
    (author / "far/linked.csv").write_text(FLOWS.format(9000))
    (author / "far/other.csv").write_text(FLOWS.format(70_000))
    (folder / "flows.csv").symlink_to(author / "far/linked.csv")
    settings = experiment(
        program("all", "{player}", "{index}", "{flows}"), program(0, "cat", "note.txt"), *more_programs,
        topology=fat_tree(1, 1, 2), traffic={"file": "flows.csv"},
        vars={"player": "../build/mine", "unused": str(GUESTS / "minimal")},
        variants={"near, by": {}, "bundled": {"vars": {"player": "transport"}},
                  "far": {"vars": {"player": str(GUESTS / "minimal")},
                          "traffic": {"file": str(author / "far/other.csv")}}})
    (folder / "e.yaml").write_text(yaml.safe_dump(settings))
    slowlight("sweep", folder / "e.yaml", "--vary", "seed=1,2", "-o", lab.path / "first", *SMALL)
    shutil.rmtree(author)
    return lab.path / "first"


def results(folder):
    table = pandas.read_csv(folder / "sweep.csv", dtype=str).drop(columns=["wall_s", "cpu_s"])
    return table.fillna("").to_dict("records"), (folder / "means.csv").read_text()


def test_a_folder_runs_again_without_its_project_and_a_changed_digest_is_named(lab):
    first, again = sweep(lab), lab.path / "again"
    assert "6 of 6 runs have the digests" in slowlight("sweep", first, "-o", again, *SMALL).stdout
    assert results(again) == results(first)
    last = results(first)[0][-1]
    (first / "sweep.csv").write_text((first / "sweep.csv").read_text().replace(last["digest"], "0f"))
    assert f"{last['run']} differs" in slowlight("sweep", first, "-o", again, status=1).stdout
    assert "as it was" in slowlight("sweep", first, "--set", "seed=3", "-o", again, status=2).stderr
    slowlight("sweep", first, "--set", "hide=[absent]", "-o", lab.path / "hidden", *SMALL, status=1)
    assert "absent" in (lab.path / "hidden" / last["run"] / "experiment.yaml").read_text()
    assert "Choose another" in slowlight("sweep", first, "-o", first, status=2).stderr
    shutil.rmtree(first / last["run"])
    assert last["run"] in slowlight("sweep", first, "-o", again, status=2).stderr
    assert "holds no sweep" in slowlight("sweep", lab.inputs, "-o", again, status=2).stderr


def test_a_pack_has_each_file_once_and_no_path_and_gives_the_same_results(lab):
    first, pack = sweep(lab), lab.path / "pack"
    expected = results(first)
    slowlight("pack", first, "-o", pack)
    assert "left alone" in slowlight("pack", first, "-o", pack, status=2).stderr
    files = [file for file in pack.rglob("*") if file.is_file()]
    assert sorted(file.name for file in files) == [".slowlight-pack"] + 6 * ["experiment.yaml"] + [
        "flows.csv", "means.csv", "mine", "minimal", "note.txt", "other.csv", "real.txt", "sweep.csv"]
    for file in files:
        assert "the-author" not in str(file) and bytes(lab.path) not in file.read_bytes()
        assert file.suffix != ".yaml" or str(GUESTS) not in file.read_text()
    shutil.rmtree(first)
    moved = pack.rename(lab.path / "somebody else's copy")
    assert "6 of 6 runs" in slowlight("sweep", moved, "-o", lab.path / "again", *SMALL).stdout
    assert results(lab.path / "again") == expected


def test_a_path_that_cannot_be_replaced_is_refused_and_nothing_is_left(lab):
    first = sweep(lab, program(1, "echo", f"--in={lab.path}/the-author/project/exp/real.txt"))
    assert "cannot be replaced" in slowlight("pack", first, "-o", lab.path / "pack", status=2).stderr
    assert not (lab.path / "pack").exists()


@pytest.fixture
def project(lab, monkeypatch):
    """The folder of an experiment by the user `the-author`, who also has a note elsewhere."""
    monkeypatch.setenv("USER", "the-author")
    for place in "home/the-author/exp", "home/the-author/unread", "scratch/the-author":
        (lab.path / place).mkdir(parents=True)
    (lab.path / "scratch/the-author/note").write_text("a note\n")
    return lab.path / "home/the-author/exp"


def swept_and_packed(lab, project, settings, status=0):
    (project / "e.yaml").write_text(yaml.safe_dump({**settings, "topology": fat_tree(1, 1, 2)}))
    slowlight("sweep", project / "e.yaml", "--vary", "seed=1", "-o", lab.path / "first", *SMALL)
    for place in "home", "scratch":
        shutil.rmtree(lab.path / place)
    return slowlight("pack", lab.path / "first", "-o", lab.path / "pack", status=status)


def assert_nameless_and_the_same(lab):
    for entry in (lab.path / "pack").rglob("*"):
        assert "the-author" not in f"{entry} {entry.is_symlink() and entry.readlink()}"
        assert not entry.is_file() or b"the-author" not in entry.read_bytes()
    assert "1 of 1 runs" in slowlight("sweep", lab.path / "pack", "-o", lab.path / "again", *SMALL).stdout


def test_included_files_and_paths_that_no_run_opened_do_not_name_the_author(lab, project):
    (project / "common.yaml").write_text("# by the-author\nsync: strict\n")
    swept_and_packed(lab, project, experiment(
        program(0, "cat", lab.path / "scratch/the-author/note", env={"PYTHONPATH": f"{project.parent}/lib"}),
        include="common.yaml", show=[f"{project.parent}/unread"], vars={"unused": "/data/the-author/old"}))
    assert_nameless_and_the_same(lab)


def test_links_of_any_spelling_and_folders_to_write_in_are_packed(lab, project):
    (project / "out").mkdir()
    (project / "real").write_text("real\n")
    for name, target in (("far", lab.path / "scratch/the-author"), ("near", project / "real"),
                         ("round", "../../the-author/exp/real"), ("tool", shutil.which("cat"))):
        (project / name).symlink_to(target)
    swept_and_packed(lab, project, experiment(program(0, "sh", "-c", "./tool far/note near round >out/all")))
    assert_nameless_and_the_same(lab)


def test_a_nics_transport_is_packed_with_its_headers(lab, project):
    shutil.copy(ROOT / "examples/dctcp.c", project.parent / "loi d’été.h")
    (project / "mine.c").write_text('#include "../loi d’été.h"\n')
    swept_and_packed(lab, project, experiment(
        program("all", "rdma", "{index}", "{flows}"), traffic={"permutation": {"size": "9kB"}},
        switch={"ecn": {"min": "10kB"}}, host={"rdma": {"transport": "./mine.c"}}))
    assert len(list((lab.path / "pack").rglob("*.h"))) == 1
    assert_nameless_and_the_same(lab)


@pytest.mark.parametrize("word", ["../../../scratch/the-author/note", "--in=/x/the-author/y", "-I{}/lib"])
def test_a_word_that_would_name_the_author_is_refused(lab, project, word):
    refusal = swept_and_packed(lab, project, experiment(program(0, "echo", word.format(project.parent))), 2)
    assert "sweep again" in refusal.stderr and not (lab.path / "pack").exists()
