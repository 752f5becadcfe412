"""A folder that has lost its record takes a run only if no other could be meant, or if the user names it."""
import re
import shutil
import signal

import pytest
import yaml

from harness import PATIENCE_S, Output, slowlight, wait_until
from machines import WITH_TOKEN, free_port, status, while_alive
from rebuilding import ONE, Site, contents, endless, interrupted, manifests, saying


def test_an_abandoned_run_whose_name_was_used_again_is_not_rebuilt(lab):
    state = "--state", lab.path / "state"
    shutil.rmtree(interrupted(lab, lab.path / "out1", *state).path)
    shutil.rmtree(lab.run(saying("the real one"), *state).path)
    assert "more than one run" in slowlight("resume", lab.path / "out1", *state, status=2).stderr
    assert "hold these runs" in slowlight("resume", lab.path / "moved/out1", *state, status=2).stderr


def listed_runs(text):
    return re.findall(r"^  (run-\w+)  ", text, re.M)


def run_on(site, disk):
    return next(site.disk(disk).glob("run-*/run")).parent.name


def test_a_lost_run_of_another_path_is_listed_and_taken_only_by_name(lab):
    state = "--state", lab.path / "state"
    shutil.rmtree(interrupted(lab, lab.path / "b/out1", *state, settings=endless("echo other")).path)
    shutil.rmtree(path := lab.run(saying("complete"), *state).path)
    before = contents(lab.path / "state")
    refusal = slowlight("resume", path, *state, status=2).stderr
    assert f"{lab.path}/b/out1, launched on" in refusal
    assert contents(lab.path / "state") == before and not path.exists()
    assert resume_for_a_while(lab, path, *state, "--run", *listed_runs(refusal)) == "other"


def test_either_of_two_lost_runs_of_one_path_can_be_named(lab):
    state, path = ("--state", lab.path / "state"), lab.path / "out"
    for word in "first", "second":
        shutil.rmtree(interrupted(lab, path, *state, settings=endless(f"echo {word}")).path)
    names = listed_runs(slowlight("resume", path, *state, status=2).stderr)
    words = set()
    for name, other in names, names[::-1]:
        words.add(resume_for_a_while(lab, path, *state, "--run", name))
        assert f"holds {name}, not" in slowlight("resume", path, *state, "--run", other, status=2).stderr
        shutil.rmtree(path / "committed")
        before = contents(path)
        assert "are not those of" in slowlight("resume", path, *state, "--run", other, status=2).stderr
        assert contents(path) == before
        shutil.rmtree(path)
    assert words == {"first", "second"}
    assert len(listed_runs(slowlight("resume", path, *state, "--run", f"run-{0:016}", status=2).stderr)) == 2
    assert "has listed" in slowlight("resume", path, *state, "--run", "first", status=2).stderr


def lose_the_second_of_two_runs(site, spare):
    """The first was on disk a, and the second on b, in the same folder. Returns the ends of its epochs."""
    site.launch("a", 3, endless("echo first"))
    path = site.output.path
    site.lose_folder()
    site.add("b")
    (site.lab.inputs / "second.yaml").write_text(yaml.safe_dump(endless("echo second")))
    site.output.process = site.lab.spawn("run", site.lab.inputs / "second.yaml", "-o", path,
                                         *site.placement(1), env=WITH_TOKEN)
    wait_until(lambda: manifests(site.output))
    if spare:
        site.add("a")
        wait_until(lambda: len(list(site.disk("a").glob("run-*/places/????????????????"))) > 1)
    site.stop_after(3)
    return site.lose_folder()


def test_a_spare_knows_that_its_old_run_has_lost_the_name(lab):
    site = Site(lab)
    ends = lose_the_second_of_two_runs(site, spare=True)
    site.go_on("a")
    assert site.output.process.wait(PATIENCE_S) == 2
    assert set(listed_runs(site.log.read_text())) == {run_on(site, "a"), run_on(site, "b")}
    site.crash(*site.workers)
    site.go_on("a", "--run", run_on(site, "b"))
    site.hear("Waiting")
    site.add("b")
    site.assert_goes_on_from(ends)
    assert site.output.text(0).startswith("second")


def test_a_late_worker_that_knows_a_later_run_ends_the_rebuild_of_an_earlier_one(lab):
    site = Site(lab)
    ends = lose_the_second_of_two_runs(site, spare=False)
    site.go_on("a")
    site.hear("new progress")
    site.add("b")
    assert site.output.process.wait(PATIENCE_S) == 1 and "more than one run" in site.log.read_text()
    site.crash(*site.workers)
    site.go_on("a")
    assert site.output.process.wait(PATIENCE_S) == 2 and "more than one run" in site.log.read_text()
    site.crash(*site.workers)
    moved = shutil.copytree(site.output.path, lab.path / "moved")
    for folder in site.output.path, moved:
        assert "more than one run" in slowlight("resume", folder, *ONE, status=2).stderr
    shutil.rmtree(moved)
    site.lose_folder()
    site.go_on("ab", "--run", run_on(site, "b"))
    site.assert_goes_on_from(ends)
    assert site.output.text(0).startswith("second")


def test_a_rebuild_of_the_wrong_run_ends_though_its_evidence_cannot_be_stored(lab):
    site = Site(lab)
    lose_the_second_of_two_runs(site, spare=False)
    site.go_on("a")
    site.hear("new progress")
    (site.output.path / "committed/found-by-path").unlink()
    (site.output.path / "committed/found-by-path/in-the-way").mkdir(parents=True)
    site.add("b")
    assert site.output.process.wait(PATIENCE_S) == 1 and "more than one run" in site.log.read_text()


def test_a_rebuild_by_path_stays_in_doubt_until_its_run_is_named(lab):
    site = Site(lab)
    lose_the_second_of_two_runs(site, spare=False)
    first = run_on(site, "a")
    site.go_on("a")
    site.hear("new progress")
    site.stop()
    site.go_on("ab")
    assert site.output.process.wait(PATIENCE_S) == 2 and "more than one run" in site.log.read_text()
    site.crash(*site.workers)
    for options in ["--run", first], []:
        site.go_on("ab", *options)
        site.hear("new progress")
        site.stop()
    assert site.output.text(0).startswith("first")


def resume_for_a_while(lab, path, *options):
    """Until it has committed more. Returns the first word that h0 printed."""
    output = Output(path)
    before = len(manifests(output))
    output.process = lab.spawn("resume", path, "--epoch", "30ms", *ONE, *options)
    log = max(lab.path.glob("process*.log"), key=lambda log: int(log.stem[7:]))
    while_alive(output, lambda: "new progress" in log.read_text() and len(manifests(output)) > before)
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    return output.text(0).split()[0]


def test_a_folder_s_results_tell_its_run_from_another_of_its_path(lab):
    state, path = ("--state", lab.path / "state"), lab.path / "out"
    kept = interrupted(lab, path, *state, settings=endless("echo real")).path.rename(lab.path / "kept")
    shutil.rmtree(interrupted(lab, path, *state, settings=endless("echo try")).path)
    shutil.rmtree(kept / "committed")
    assert resume_for_a_while(lab, kept.rename(path), *state) == "real"


@pytest.mark.parametrize("ending", [None, signal.SIGKILL, signal.SIGTERM])
def test_status_gives_no_figure_while_workers_may_bring_more_of_a_lost_folder(lab, ending):
    site = Site(lab)
    output = site.launch([0], 3)
    site.lose_folder()
    site.go_on([0])
    site.hear("new progress")
    if ending:
        output.process.send_signal(ending)
        output.process.wait(PATIENCE_S)
        assert status(output)["committed_ns"] is None
        if ending == signal.SIGTERM:
            site.crash(0)
        site.go_on([0] if ending == signal.SIGTERM else [], workers=1)
        site.hear("new progress")
    assert status(output)["committed_ns"] is None and "not known" in slowlight("status", output.path).stdout
    site.stop()
    site.lose_folder()
    site.go_on([0], "--join-timeout", "2s")
    while_alive(output, lambda: status(output).get("committed_ns"))


def test_a_standby_shares_the_doubt_of_a_lost_folder_until_its_coordinator_has_none(lab):
    site = Site(lab)
    site.launch([0], 3)
    copy = Output(lab.path / "copy")
    site.lose_folder()

    def follow(*options):
        site.go_on([0], "--failure-timeout", "60s", *options)
        copy.process = lab.spawn("standby", "--join", site.address, "--listen", f"127.0.0.1:{free_port()}",
                                 "-o", copy.path, env=WITH_TOKEN)
        site.hear("is following")

    follow()
    assert status(copy)["committed_ns"] is None
    site.stop()
    copy.process.wait(PATIENCE_S)
    assert status(copy)["committed_ns"] is None
    follow("--join-timeout", "8s")
    while_alive(copy, lambda: status(copy).get("committed_ns"))
