"""The token and the list of machines."""
import os
import subprocess

import pytest

from harness import SLOWLIGHT, experiment, fat_tree, program, slowlight

TRIVIAL = experiment(program(0, "true"), topology=fat_tree(1, 1, 2))


@pytest.mark.parametrize("token", ["k", "fifteen-letters", "k" + " " * 20])
@pytest.mark.parametrize("in_file", [False, True])
def test_a_short_token_is_refused(lab, token, in_file):
    (lab.path / "token").write_text(token + "\n")
    options = ("--token-file", lab.path / "token") if in_file else ()
    env = os.environ if in_file else {**os.environ, "SLOWLIGHT_TOKEN": token}
    run = lab.run(TRIVIAL, "--listen", "127.0.0.1:0", "--workers", 1, *options, status=2, env=env)
    worker = slowlight("worker", "--join", "127.0.0.1:9", "--state", lab.path / "state", *options, status=2,
                       env=env)
    for done in run.process, worker:
        assert "too short" in done.stderr and "/dev/urandom" in done.stderr
    assert not run.path.exists()


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_list_of_machines_may_be_saved_by_windows_and_may_name_the_home_folder(lab, encoding):
    ssh = lab.path / "ssh"
    ssh.write_text('#!/bin/sh\nwhile [ $# -gt 2 ]; do shift; done\n[ "$1" = localhost ] && exec sh -c "$2"\n')
    ssh.chmod(0o755)
    (lab.path / "machines").write_text("localhost --state ~/scratch\r\n", encoding=encoding)
    lab.run(TRIVIAL, "--machines", lab.path / "machines", "--ssh", ssh, cwd=lab.inputs,
            env={**os.environ, "HOME": str(lab.path)})
    assert (lab.path / "scratch").is_dir() and not (lab.inputs / "~").exists()


def test_a_program_whose_upload_is_cut_is_not_run(lab):
    ssh = lab.path / "ssh"
    ssh.write_text('#!/bin/sh\nwhile [ $# -gt 2 ]; do shift; done\nhead -c 3000000 | sh -c "$2"\n')
    ssh.chmod(0o755)
    (lab.path / "machines").write_text("localhost\n")
    said = lab.run(TRIVIAL, "--machines", lab.path / "machines", "--ssh", ssh, status=2).process.stderr
    assert "got only a part of the program" in said and "Segmentation" not in said


def test_the_program_that_is_uploaded_has_no_symbols():
    assert ".symtab" not in subprocess.check_output(["readelf", "-SW", SLOWLIGHT], text=True)
    assert "check_failed" in subprocess.check_output(["nm", SLOWLIGHT.with_suffix(".debug")], text=True)
