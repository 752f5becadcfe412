"""What programs asked for and did not get is named, however the run ends."""
import os

import pytest

from harness import experiment, program, slowlight

IO_URING_SETUP, USERFAULTFD, TEE = 425, 323, 276


def perl(hosts, script, **settings):
    return program(hosts, "perl", "-e", script, **settings)


def pause(seconds):
    return f"select(undef, undef, undef, {seconds});"


@pytest.mark.parametrize("options", [[], ["--local", 3]])
def test_a_failed_run_names_the_calls_made_up_to_its_failure(lab, options):
    output = lab.run(experiment(perl(0, f"{pause(0.001)} syscall({IO_URING_SETUP}); exit 1"),
                                perl([1, 7], f"syscall({USERFAULTFD}); {pause(0.0010015)} syscall({TEE})")),
                     *options, status=1)
    assert output.summary["unsupported_calls"] == {"io_uring_setup": 1, "userfaultfd": 2}
    for text in output.process.stderr, (output.path / "crash" / "report.txt").read_text():
        assert "io_uring_setup (hosts: 1)" in text and "userfaultfd (hosts: 2)" in text


def reader(lab, *names):
    """Learns the names from a file, so that no argument has them."""
    (lab.inputs / "names").write_text(" ".join(map(str, names)))
    return program("all", "sh", "-c", "for name in $(cat names); do cat $name || true; done")


def test_a_file_that_an_argument_names_is_shown(lab):
    (lab.path / "common").mkdir()
    (lab.path / "common" / "settings.ini").write_text("window = 64\n")
    (lab.inputs / "link").symlink_to("../common/linked")
    (lab.path / "common" / "linked").write_text("linked\n")
    output = lab.run(experiment(program(0, "cat", "../common/settings.ini", "link")))
    assert (output.text(0), output.summary["warnings"]) == ("window = 64\nlinked\n", [])


def test_a_complete_run_warns_of_the_machines_files_and_not_of_a_whole_listing(lab):
    (lab.path / "outside").write_text("x")
    (lab.path / "named").write_text("import json")  # for which Python lists the script's folder
    settings = experiment(reader(lab, "/etc/shadow", "../absent"), program(0, "/usr/bin/python3", "../named"))
    output = lab.run(settings, "--local", 2)
    [warning] = output.summary["warnings"]
    assert warning.endswith("under `show`: /etc/shadow") and warning in output.process.stdout
    os.remove(output.path / "summary.json")
    os.remove(lab.path / "outside")
    slowlight("resume", output.path)
    assert output.summary["warnings"] == [warning]


def test_listing_a_withheld_folder_stops_the_run(lab):
    (lab.path / "traces").mkdir()
    (lab.path / "traces" / "one").write_text("x")
    settings = experiment(program(0, "ls", "../traces"))
    assert "listed ../traces" in lab.run(settings, status=1).summary["reason"]
    shown = lab.run({**settings, "show": ["../traces"]})
    assert (shown.text(0), shown.summary["warnings"]) == ("one\n", [])


def test_making_a_file_where_one_is_withheld_is_no_miss(lab):
    (lab.inputs / ".env").write_text("x")
    output = lab.run(experiment(program(0, "sh", "-c", "echo new >.env; cat .env")))
    assert (output.text(0), output.summary["warnings"]) == ("new\n", [])
