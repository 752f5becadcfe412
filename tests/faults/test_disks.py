"""Disks that hang, fail, lose power or damage what they hold."""
import json
import os
import random
import shutil
import signal
import time

import pytest

import promises
import ledger
from disks import fill
from loads import LOADS, sets
from stage import PATIENT, TIMEOUT, TIMEOUT_S, undisturbed

HANG_S = 6 * TIMEOUT_S
SLOW = ("--set", "dilation=3000")


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    if content:
        content[len(content) // 2] ^= 1
        with open(path, "r+b") as file:
            file.write(content)


def files_below(folder):
    return [path for path in sorted(folder.rglob("*")) if path.is_file()]


def await_frozen(stage):
    stage.wait_for_status(lambda now: now["state"] == "frozen" and "disk" in now["reason"])


def test_a_worker_whose_disk_hangs_is_left_out_and_returns(stage, expected):
    disk = stage.real_disk(1)
    stage.run(3, *TIMEOUT, *SLOW)
    stage.reach(1)
    disk.freeze()
    await_frozen(stage)
    stage.outage("the disk of 1 hangs", HANG_S / 2)
    stage.wait_for_status(lambda now: now["state"] == "running" and
                          sum(each["responsive"] for each in now["partitions"]) == 2)
    stage.reach()
    assert f"the disk of {disk.path} has not answered" in stage.log()
    disk.thaw()
    summary = stage.assert_promises_held(expected)
    assert summary["recoveries"] == 1 and summary["partitions"] == 3


@pytest.mark.parametrize("name", [1, "head"])
def test_a_disk_that_stalls_again_and_again_is_no_failure(stage, expected, name):
    disk = stage.real_disk(name)
    stage.run(3, *TIMEOUT, *SLOW)
    for _ in range(3):
        stage.reach(0.5)
        disk.freeze()
        await_frozen(stage)
        stage.outage(f"the disk of {name} stalls", TIMEOUT_S)
        disk.thaw()
    assert stage.assert_promises_held(expected)["recoveries"] == 0


def test_every_worker_s_disk_hangs_for_a_while(stage, expected):
    disks = [stage.real_disk(name) for name in range(2)]
    stage.run(2, *TIMEOUT)
    stage.reach(1)
    for disk in disks:
        disk.freeze()
    await_frozen(stage)
    stage.outage("all disks hang", HANG_S + TIMEOUT_S)
    for disk in disks:
        disk.thaw()
    stage.assert_promises_held(expected)
    assert "restoring the checkpoint" in stage.log()


@pytest.mark.parametrize("lasts", ["a while", "too long"])
def test_the_output_disk_hangs_and_a_worker_dies_meanwhile(stage, expected, lasts):
    disk = stage.real_disk("head")
    stage.run(3, *TIMEOUT, "--join-timeout", "30s")
    stage.reach(1)
    disk.freeze()
    await_frozen(stage)
    stage.kill(1)
    stage.boot(1)
    stage.wait_for(lambda: "has not answered" in stage.log())
    if lasts == "too long":
        # The kernel lets no process end while one of its threads waits for a frozen disk.
        stage.wait_for(lambda: "aborted: the disk" in stage.log())
        time.sleep(1)
        disk.thaw()
        assert stage.exit_status() == 1
        stage.kill(0, 1, 2)
        stage.boot(0, 1, 2)
        stage.resume(3)
    disk.thaw()
    stage.assert_promises_held(expected)


def test_a_signal_ends_the_wait_for_an_output_disk_that_hangs(stage, expected):
    disk = stage.real_disk("head")
    stage.run(3, *TIMEOUT, "--join-timeout", "1h")
    stage.reach(1)
    disk.freeze()
    stage.wait_for(lambda: "has not answered" in stage.log())
    stage.signal(signal.SIGTERM, "head")
    stage.wait_for(lambda: "aborted: the disk" in stage.log())
    disk.thaw()
    assert stage.exit_status() == 1
    stage.kill(0, 1, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)


def test_an_output_disk_that_hangs_before_a_rebuild_is_named(stage, expected):
    disk = stage.real_disk("head")
    stage.run(3)
    stage.reach(1)
    stage.kill("head", 0, 1, 2)
    shutil.rmtree(stage.output / "committed")
    stage.resume(3, *TIMEOUT, "--join-timeout", "1h")
    stage.wait_for(lambda: "looking for the workers' copies" in stage.log())
    disk.freeze()
    stage.boot(0, 1, 2)
    stage.wait_for(lambda: "has not answered" in stage.log())
    disk.thaw()
    stage.assert_promises_held(expected)


def test_a_worker_s_disk_gives_errors(stage, expected):
    disks = [stage.real_disk(name) for name in range(3)]
    stage.run(3)
    stage.reach(1)
    victim = stage.pause_a_member(1, 2, 0)  # one that sits out may write nothing
    disks[victim].fail()
    stage.signal(signal.SIGCONT, victim)
    assert stage.assert_promises_held(expected)["partitions"] == 2


def test_the_output_disk_gives_errors(stage, expected):
    disk = stage.real_disk("head")
    stage.run(3)
    stage.reach(1)
    disk.fail()
    assert stage.exit_status() == 1 and "Input/output error" in stage.log()
    stage.lose_power("head")
    stage.kill(0, 1, 2)
    stage.boot(0, 1, 2)
    stage.resume(3)
    stage.assert_promises_held(expected)


@pytest.mark.parametrize("name", [1, "head"])
def test_a_disk_is_full_when_the_lists_of_flows_are_made_again(stage, expected_with, name):
    stage.small_disk(stage.disk(name), 200)
    stage.run(3, *LOADS["many-flows"])
    stage.reach(2)
    stage.kill("head", 0, 1, 2)
    fill(stage.disk(name))
    stage.boot(0, 1, 2)
    stage.resume(2) if name == 1 else stage.resume(3, "--join-timeout", "10s")
    if name == "head":
        assert stage.exit_status() != 0 and "No space left" in stage.log()
        (stage.output / "filler").unlink()
        stage.kill(0, 1, 2)
        stage.boot(0, 1, 2)
        stage.resume(3)
    stage.assert_promises_held(expected_with(*LOADS["many-flows"]))


@pytest.mark.parametrize("seed", range(3))
def test_power_cuts_in_the_last_moments_and_while_the_tables_are_rebuilt(stage, expected_with, seed):
    """Each coordinator lives a little longer than the one before, until one reaches the end."""
    draw = random.Random(seed)
    machines = ["head", 0, 1]
    for name in machines:
        stage.real_disk(name)
    stage.run(2, *LOADS["many-flows"])
    stage.reach(5.6)
    for attempt in range(200):
        time.sleep(attempt * draw.uniform(0.02, 0.04))
        if stage.running["head"].poll() is not None:
            break
        stage.lose_power(*machines[:draw.randint(1, 3)])
        stage.boot(*(name for name in (0, 1) if stage.running[name].poll() is not None))
        stage.resume(2)
    stage.assert_promises_held(expected_with(*LOADS["many-flows"]))


@pytest.mark.parametrize("seed, load", enumerate(["tcp", "many-flows", "fresh"]))
def test_a_storm_of_power_cuts_and_one_after_the_end(stage, expected_with, seed, load):
    draw = random.Random(seed)
    stage.draw_lists(seed)
    machines = ["head", 0, 1, 2]
    for name in machines:
        stage.real_disk(name)
    stage.run(3, *LOADS[load], *SLOW)
    for _ in range(8):
        stage.reach()
        for _ in range(draw.randint(1, 2)):
            time.sleep(draw.uniform(0, 0.4))
            victims = draw.sample(machines, draw.choice([1, 2, 4]))
            stage.lose_power(*victims)
            stage.boot(*(name for name in victims if name != "head"))
            if "head" in victims:
                stage.resume(draw.randint(1, 3))
    stage.wait_for(lambda: json.loads((stage.output / "summary.json").read_text())["status"] == "complete"
                   if (stage.output / "summary.json").exists() else False)
    stage.real_disks["head"].fail()
    stage.exit_status()
    stage.lose_power("head")
    stage.assert_results_hold(expected_with(*LOADS[load]))


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_a_power_cut_at_the_first_sight_of_complete_takes_nothing_back(stage, kind):
    disk = stage.real_disk("head", kind)
    summary = stage.output / "summary.json"
    stage.run(1, "--set", "stop=500us")
    for _ in range(12):
        while stage.running["head"].poll() is None:
            if summary.exists() and '"status": "complete"' in summary.read_text():
                break
        disk.fail()
        stage.exit_status()
        stage.lose_power("head")
        assert json.loads(summary.read_text())["status"] == "complete" and stage.verify() == 0
        summary.rename(stage.output / "summary.json.123.tmp")  # as a crash leaves its draft
        stage.kill(0)
        stage.boot(0)
        stage.resume(1)
    assert stage.exit_status() == 0 and not list(stage.output.glob("*.tmp"))


@pytest.mark.parametrize("kind", ["ext4", "xfs"])
def test_the_last_summary_is_open_to_a_reader_that_will_not_wait(stage, kind):
    """Such as GNU tar. It is whole too, however it is read."""
    stage.real_disk("head", kind)
    stage.run(1, "--set", "stop=500us")
    stage.wait_for((stage.output / "summary.json").exists)
    while stage.running["head"].poll() is None:
        with open(os.open(stage.output / "summary.json", os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as summary:
            assert json.loads(summary.read(512) + summary.read())["status"] in ("running", "complete")
    assert stage.exit_status() == 0


@pytest.mark.parametrize("damaged", [[1], [0, 1, 2]], ids=["one", "all"])
@pytest.mark.parametrize("damage", [flip_a_bit, lambda path: os.truncate(path, path.stat().st_size // 2)],
                         ids=["flipped", "halved"])
def test_workers_return_with_every_file_damaged(stage, expected_with, damaged, damage):
    """Programs, lists of flows, checkpoints and records alike."""
    stage.run(3, *LOADS["many-flows"], *PATIENT)
    stage.reach(2)
    stage.kill(0, 1, 2)
    for name in damaged:
        for path in files_below(next(stage.disk(name).glob("run-*"))):
            damage(path)
    stage.boot(0, 1, 2)
    stage.assert_promises_held(expected_with(*LOADS["many-flows"]))


def damage_results(folder):
    shutil.rmtree(folder / "hosts" / "h3")
    os.truncate(folder / "flows.csv", 20)
    flip_a_bit(folder / "hosts" / "h5" / "udp.csv")


@pytest.mark.parametrize("then", ["nothing", "worker", "head", "committed"])
def test_results_are_damaged_during_the_run_and_then(stage, expected, then):
    stage.run(3, *PATIENT)
    stage.reach(2)
    stage.signal(signal.SIGSTOP, "head")
    os.waitpid(stage.running["head"].pid, os.WUNTRACED)
    damage_results(stage.output)
    if then == "committed":
        ledger.damage(stage.output, 2, ".segments")
    stage.signal(signal.SIGCONT, "head")
    if then == "worker":
        stage.destroy(1)
    elif then == "head":
        stage.wait_for(lambda: "written again" in stage.log())
        stage.kill("head")
    if then in ("head", "committed") and stage.exit_status() != 0:
        stage.kill(0, 1, 2)
        stage.boot(0, 1, 2)
        stage.resume(3)
    assert stage.exit_status() == 0, stage.log()
    # A commit whose records are destroyed is run again, and may then end elsewhere.
    stage.assert_results_hold(expected, with_clocks=then != "committed")


def test_results_are_damaged_after_the_end(stage, expected):
    stage.run(2, "--set", "dilation=auto")
    assert stage.exit_status() == 0
    flip_a_bit(stage.output / "hosts" / "h5" / "completions.csv")
    assert stage.verify() == 1
    damage_results(stage.output)
    stage.resume(1)
    stage.assert_promises_held(expected)


def test_the_checks_of_the_folder_can_fail(tmp_path):
    undisturbed(good := tmp_path / "good")
    assert not promises.broken(promises.OF_THE_FOLDER, good)
    for number, (name, doctor) in enumerate([
            ("flows.csv", lambda lines: lines[:5] + lines[6:]),
            ("flows.csv", lambda lines: lines + lines[-1:]),
            ("hosts/h3/completions.csv", lambda lines: lines[:-1]),
            ("hosts/h3/completions.csv", lambda lines: [*lines[:-1], lines[-1].replace("\n", "0\n")])]):
        copy = shutil.copytree(good, tmp_path / str(number), ignore=shutil.ignore_patterns("committed"))
        (copy / name).write_text("".join(doctor((copy / name).read_text().splitlines(keepends=True))))
        assert len(promises.broken(promises.OF_THE_FOLDER, copy)) == len(promises.OF_THE_FOLDER)


def test_the_checks_of_the_figures_can_fail(tmp_path):
    folder = tmp_path / "out"
    undisturbed(folder, *sets("stop=500us"))
    assert not promises.broken(promises.OF_THE_FIGURES, folder)
    settings = folder / "experiment.yaml"
    settings.write_text(settings.read_text().replace("100Gbps", "50Gbps"))
    assert len(promises.broken(promises.OF_THE_FIGURES, folder)) == len(promises.OF_THE_FIGURES)
