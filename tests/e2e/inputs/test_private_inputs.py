"""What is private stays from guests, and what is made of it from other users."""
import os
import shutil

import pytest

from harness import PATIENCE_S, Output, program, slowlight, wait_until
from machines import WITH_TOKEN, Machines, log_of, while_alive
from moving import take_over
from projects import OFTEN, ONE, interrupt, project, run


def test_settings_that_are_named_like_secrets_need_an_argument(lab):
    names = "prod.env", "prod.env.bak", "secrets.yaml", "named.env", "my.env/module", "envelope"
    file = project(lab.path, "ls d", "d/named.env", files={f"exp/d/{name}": "A=1" for name in names})
    assert run(file, lab.path / "out").text(0).split() == ["envelope", "my.env", "named.env"]


@pytest.mark.parametrize("options", [(), ("--set", "seed=2")])
def test_a_stored_text_stays_private_when_a_public_one_takes_its_name(lab, options):
    file = project(lab.path, "", files={"exp/flows.csv": "src,dst,bytes,start_ns\n0,1,9000,0\n"},
                   programs=[program("all", "transport", "{index}", "{flows}")],
                   traffic={"file": "flows.csv"})
    (lab.path / "exp/flows.csv").chmod(0o600)
    first = run(file, lab.path / "first", umask=0o022)
    first.path.chmod(0o755)
    (lab.path / "exp/flows.csv").chmod(0o644)
    again = run(first.path / "experiment.yaml", lab.path / "again", *options, umask=0o022)
    assert [(again.path / name).stat().st_mode & 0o077 for name in (".", "committed/answers")] == [0, 0]


@pytest.mark.parametrize("end", ["terminate", "kill"])
def test_a_private_text_that_is_damaged_during_the_run_is_mended(lab, end):
    flows = "src,dst,bytes,start_ns\n0,1,9000,0\n0,1,9000,900000000000\n"
    file = project(lab.path, "", files={"exp/flows.csv": flows}, traffic={"file": "flows.csv"},
                   programs=[program("all", "transport", "{index}", "{flows}")])
    (lab.path / "exp/flows.csv").chmod(0o600)
    out, pace = lab.path / "out", ("--threads", 1, "--epoch", "50ms")

    def await_commits():
        before = len(list(out.glob("committed/*.manifest")))
        wait_until(lambda: len(list(out.glob("committed/*.manifest"))) > before + 4)

    process = lab.spawn("run", file, "-o", out, "--set", "dilation=1", "--set", "stop=1000s", *pace)
    await_commits()
    answers = out / "committed/answers"
    sound = answers.read_bytes()
    answers.write_bytes(sound[:-1])
    getattr(process, end)()
    process.wait(PATIENCE_S)
    if end == "kill":
        process = lab.spawn("resume", out, *pace)
        await_commits()
        process.terminate()
        process.wait(PATIENCE_S)
    assert answers.read_bytes() == sound and answers.stat().st_mode & 0o077 == 0
    answers.write_bytes(sound[:-1])
    assert "committed/answers is missing or damaged" in slowlight("verify", out, status=1).stdout


def test_a_damaged_private_text_is_awaited_from_a_later_worker(lab):
    flows = "src,dst,bytes,start_ns\n0,1,9000,0\n0,1,9000,900000000000\n"
    file = project(lab.path, "", files={"exp/flows.csv": flows}, traffic={"file": "flows.csv"},
                   programs=[program("all", "transport", "{index}", "{flows}")])
    (lab.path / "exp/flows.csv").chmod(0o600)
    machines, out = Machines(lab), Output(lab.path / "out")
    machines.add("old")
    out.process = lab.spawn("run", file, "-o", out.path, "--set", "dilation=1", "--set", "stop=1000s",
                            *machines.placement(1), env=WITH_TOKEN)
    while_alive(out, lambda: len(list(out.path.glob("committed/*.manifest"))) > 2)
    out.process.kill()
    out.process.wait()
    machines.crash("old")
    answers = out.path / "committed/answers"
    sound = answers.read_bytes()
    answers.write_bytes(sound[:-1])
    machines.resume(out, 1)
    machines.add("new")
    while_alive(out, lambda: "for more workers" in log_of(out) or "restoring" in log_of(out))
    assert "committed/answers is damaged" in log_of(out)
    machines.add("old")
    while_alive(out, lambda: "restoring" in log_of(out))
    assert answers.read_bytes() == sound

    done = lab.path / "done"
    slowlight("run", file, "-o", done, "--set", "stop=1000s", *ONE)
    (done / "committed/answers").write_bytes(sound[:-1])
    assert "committed/answers is damaged" in slowlight("resume", done, *ONE, status=1).stderr
    assert Output(done).summary["status"] == "complete"


def test_the_folder_of_a_standby_that_waits_is_not_shown(lab):
    file = project(lab.path, "echo *")
    lab.spawn("standby", "--join", "127.0.0.1:1", "--listen", "127.0.0.1:0", "-o", lab.path / "exp/copy",
              env=WITH_TOKEN)
    wait_until((lab.path / "exp/copy/committed/lock").exists)
    assert run(file, lab.path / "out").text(0) == "e.yaml job\n"


def with_private_data(lab, script, **settings):
    file = project(lab.path, script, files={"exp/data": "right"}, **settings)
    (lab.path / "exp/data").chmod(0o600)
    return file


def test_a_rebuilt_folder_knows_a_private_file_by_its_hash_until_it_is_complete(lab):
    file, output = with_private_data(lab, "sleep 1; cat data", dilation=1), lab.path / "out"
    options = *ONE, *OFTEN, "--state", lab.path / "state"
    interrupt(lab.spawn("run", file, "-o", output, *options), output)
    shutil.rmtree(output)
    os.link(lab.path / "exp/data", lab.path / "backup")
    slowlight("resume", output, *options)
    assert (output / "hosts/h0/stdout").read_text() == "right" and not any(output.rglob("hashes-*"))


def test_so_does_a_standby(lab):
    file = with_private_data(lab, "test -s data && echo found")
    os.truncate(lab.path / "exp/data", 1 << 30)  # too large for the reserve
    output = take_over(lab, file, lambda *words: lab.spawn(*words, env=WITH_TOKEN),
                       lambda: os.link(lab.path / "exp/data", lab.path / "backup"))
    assert (output.process.returncode, output.text(0)) == (0, "found\n")
