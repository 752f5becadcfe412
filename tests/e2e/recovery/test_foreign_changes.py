"""What something else does to the hosts' folders is noticed, and what it adds is kept."""
import os
import shutil

from harness import PATIENCE_S, experiment, fat_tree, program, slowlight, wait_until
from report_data import data_of_report


def test_the_users_notes_on_a_crash_are_set_aside(lab):
    script = "mkdir d; echo 1 > notes; sleep 0.2; mv notes d/early; echo 2 > late; exit 3"
    output = lab.run(experiment(program(0, "sh", "-c", script), dilation=1), "--epoch", "30ms", status=1)
    slowlight("resume", output.path, status=1)
    assert not list(output.path.glob("set-aside-*"))
    (output.path / "crash/h0/notes").write_text("mine")
    assert "set-aside-1" in slowlight("resume", output.path, status=1).stderr
    assert [path.read_text() for path in (output.path / "set-aside-1/h0").iterdir()] == ["mine"]
    assert (output.path / "crash/h0/late").exists() and (output.path / "crash/h0/d/early").exists()


def test_a_link_that_is_removed_during_the_run_is_written_again(lab):
    script = "echo 1 > first; ln -s first latest; while :; do sleep 0.02; done"
    settings = experiment(program(0, "sh", "-c", script), dilation=1, stop="3600s")
    output = lab.start(settings, "--epoch", "30ms")
    link = output.path / "hosts/h0/latest"
    wait_until(link.is_symlink)
    link.unlink()
    output.process.terminate()
    output.process.wait(PATIENCE_S)
    assert os.readlink(link) == "first" and "hosts/h0/latest" in (output.path / "events.log").read_text()


def test_what_a_reused_backup_keeps_of_an_earlier_run_enters_no_result(lab):
    def playing(guest, load, **settings):
        return experiment(program("all", guest, "{index}", "{flows}"), topology=fat_tree(1, 2, 2),
                          traffic={"sizes": "20kB", "load": load, "duration": "200us"}, **settings)

    def drawn(output):
        figures = lab.path / f"figures-{output.path.name}"
        slowlight("report", output.path, "-o", lab.path / "report.html", "--figures", figures)
        return sorted(path.name for path in figures.rglob("*.csv"))
    backup = lab.run(playing("tcp", 0.8, measure={"ports": "all", "tcp": "all", "goodput": "all"}))
    (backup.path / "hosts/h0/program_counters.csv").write_text("earlier,7\n")
    (backup.path / "hosts/h0/series.csv").write_text("1000000001000,earlier,7\n")
    later = lab.run(playing("tcp", 0.3))
    shutil.copytree(later.path, backup.path, dirs_exist_ok=True)
    slowlight("verify", backup.path)
    assert drawn(backup) == drawn(later)
    slowlight("resume", backup.path)
    assert backup.summary["counters"] == later.summary["counters"]
    assert (backup.path / "set-aside-1/h0/program_counters.csv").exists()
    slowlight("verify", backup.path)


def test_the_backup_of_a_running_run_draws_no_table_of_an_earlier_one(lab):
    def playing(duration, **settings):
        return experiment(program("all", "tcp", "{index}", "{flows}"), topology=fat_tree(1, 2, 2),
                          traffic={"sizes": "20kB", "load": 0.8, "duration": duration}, **settings)

    def drawn(output):
        figures = lab.path / f"figures-{output.path.name}"
        slowlight("report", output.path, "-o", lab.path / "report.html", "--figures", figures)
        return {path.name for path in figures.rglob("*.csv")}
    backup = lab.run(playing("200us", measure={"ports": "all", "tcp": "all", "goodput": "all"}))
    later = lab.start(playing("100ms", stop="1s", dilation=10000), "--epoch", "50ms")
    wait_until(lambda: (later.path / "summary.json").exists() and later.virtual_ns > 0)
    later.process.kill()
    later.process.wait()
    shutil.copytree(later.path, backup.path, ignore=shutil.ignore_patterns(".state"), dirs_exist_ok=True)
    assert drawn(backup) == drawn(later)


def test_nor_any_series_or_draft_of_an_earlier_one(lab):
    def logging(name):
        return ("sh", "-c", f"echo 1000000001000,{name},7 >rows; mv rows series.csv; sleep 1000")

    backup = lab.run(experiment(program("all", *logging("earlier")), stop="1s"))
    (backup.path / "goodput-draft.csv").write_text("start_ns,src,dst,protocol,src_port,dst_port,bytes,gbps\n"
                                                   "0,0,1,17,1,1,1000,8\n")
    later = lab.start(experiment(program(1, *logging("later")), stop="1000s", dilation=1,
                                 measure={"goodput": "all", "interval": "1ms"}), "--epoch", "50ms")
    wait_until(lambda: (later.path / "summary.json").exists() and later.virtual_ns > 10_000_000)
    later.process.kill()
    later.process.wait()
    shutil.copytree(later.path, backup.path, ignore=shutil.ignore_patterns(".state"), dirs_exist_ok=True)
    figures = data_of_report(lab, backup.path)["groups"][0]["runs"][0]
    assert [series["name"] for series in figures["series"]] == ["later"] and not figures.get("goodput")


def test_verify_tells_of_second_copies_that_are_lost(lab):
    output = lab.run(experiment(program(0, "sleep", "0.2"), dilation=1), "--epoch", "30ms")
    assert "spare-manifests" not in slowlight("verify", output.path).stdout
    spares = output.path / "committed/spare-manifests"
    spares.write_bytes(spares.read_bytes()[:-1])
    assert "spare-manifests lacks 1 epochs" in slowlight("verify", output.path).stdout
