"""Guests get no secrets, no copy has more readers than its original, and `clean` keeps to its own files."""
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import PATIENCE_S, ROOT, SLOWLIGHT, Output, slowlight, wait_until
from linux_hosts import linux, write_module
from projects import NOBODY, ONE, as_user, interrupt, needs_root, project, put, run

TOKEN = {**os.environ, "SLOWLIGHT_TOKEN": "a token for these tests alone"}
SECRET_NAMES = ["id_ed25519_sk", "id_dsa", "id_rsa_cluster", ".histfile", ".history", ".zhistory",
                ".local/share/fish/fish_history", ".env.local", ".envrc", ".vault-token", ".s3cfg", ".my.cnf",
                "credentials.json", ".netrc~", "#.env#", "..netrc.swp", ".pgpass.bak"]
PLAIN_NAMES = ["history.csv", "queue_history", "environment", "ids", "tokens.txt", "cert.pem", "map.key"]


def pem(kind):
    return f"-----BEGIN {kind}-----\nAAAA\n-----END {kind}-----\n"


def test_secrets_are_hidden_by_their_families_of_names_and_keys_by_their_content(lab):
    keys = {"cluster": pem("OPENSSH PRIVATE KEY"), "both.pem": pem("CERTIFICATE") + pem("RSA PRIVATE KEY"),
            "account.json": '{"private_key": "' + pem("PRIVATE KEY") + '"}', "shown.key": pem("PRIVATE KEY")}
    files = {**dict.fromkeys(SECRET_NAMES + PLAIN_NAMES, pem("CERTIFICATE")), **keys,
             "source.py": f'KEY = """\n{pem("PRIVATE KEY")}"""'}
    file = project(lab.path, "grep -rl AAA[A] .", show=["shown.key"],
                   files={f"exp/{name}": text for name, text in files.items()})
    seen = run(file, lab.path / "out").text(0).replace("./", "").split()
    assert sorted(seen) == sorted([*PLAIN_NAMES, "shown.key", "source.py"])


def test_a_key_is_known_after_a_heading_and_in_binary(lab):
    file = project(lab.path, "ls; ls keys", files={
        "exp/keys/commented": f"# for the cluster\n{pem('PRIVATE KEY')}# until May\n",
        "exp/keys/text": f"Private-Key: (2048 bit, 2 primes)\nmodulus:\n    00:c1\n{pem('PRIVATE KEY')}",
        "exp/keys/public": f"Public-Key: (2048 bit)\n{pem('PUBLIC KEY')}"})
    ed25519 = bytes.fromhex("302e020100300506032b657004220420") + bytes(32)
    (lab.path / "exp/keys/der").write_bytes(ed25519)
    (lab.path / "exp/keys/rsa").write_bytes(bytes.fromhex("308204a302010002") + bytes(0x4a3 - 4))
    (lab.path / "exp/keys/samples").write_bytes(ed25519 * 2)
    assert run(file, lab.path / "out").text(0).split()[3:] == ["public", "samples"]


def test_a_key_is_known_between_texts_and_a_packet_is_none(lab):
    file = project(lab.path, "ls keys", files={
        "exp/keys/profile": f"client\n<key>\n{pem('PRIVATE KEY')}</key>\nverb 3\n",
        "exp/keys/pair": f"# mine\n{pem('OPENSSH PRIVATE KEY')}ssh-ed25519 AAAA\n",
        "exp/keys/numbers": "Private-Key: (2048 bit, 2 primes)\nmodulus:\n    00:c1\n"})
    for name, start in {"p224": "303e020101041c", "p12": "303e020103303906092a864886f70d010701",
                        "snmp": "303e0201033011020430f6f3d4"}.items():
        (lab.path / "exp/keys" / name).write_bytes(bytes.fromhex(start).ljust(64, b"\0"))
    assert run(file, lab.path / "out").text(0).split() == ["snmp"]


def test_a_key_within_other_text_is_hidden_unless_that_is_a_source_or_an_argument(lab):
    key = pem("EC PRIVATE KEY").replace("AAAA", "MHcCAQEE" * 8)
    within = f"tls:\n  key: |\n    {key.replace(chr(10), chr(10) + '    ')}\nport: 1\n"
    file = project(lab.path, "ls keys", "keys/named.yaml", files={
        **{f"exp/keys/{name}": within for name in ["notes", "settings.yaml", "named.yaml", "module.py"]},
        "exp/keys/quoted": f"export KEY={key!r}\nexport PORT=1\n",
        "exp/keys/manual": f"Paste it as\n{pem('PRIVATE KEY')}{'A' * 64}\n"})
    assert run(file, lab.path / "out").text(0).split() == ["manual", "module.py", "named.yaml"]


def test_any_workers_state_folder_is_hidden(lab):
    file = project(lab.path, "ls")
    slowlight("clean", "--state", lab.path / "exp/scratch")
    assert run(file, lab.path / "out").text(0).split() == ["e.yaml", "job"]


@pytest.mark.parametrize("script, options", [("slowlight-sweep.sbatch", ["--vary", "seed=1"]),
                                             ("slowlight.sbatch", [])])
def test_the_slurm_scripts_state_is_hidden(lab, script, options):
    file = project(lab.path, "ls", files={
        "bin/scontrol": '#!/bin/sh\necho "NodeName=$3 NodeAddr=127.0.0.1 "\n',
        "bin/srun": '#!/bin/bash\nwhile [[ $1 == --* ]]; do shift; done\nexec "$@"\n',
        "exp/out.state/left": "", "exp/other.state/turn": "", "exp/other.state/head": "their token"})
    for tool in (lab.path / "bin").iterdir():
        tool.chmod(0o755)
    env = {**os.environ, "PATH": f"{lab.path}/bin:{os.environ['PATH']}", "SLOWLIGHT": str(SLOWLIGHT),
           "SLURM_JOB_ID": str(os.getpid()), "SLURMD_NODENAME": "node", "SLURM_JOB_NUM_NODES": "1"}
    job = subprocess.Popen(["bash", ROOT / "examples" / script, file, "out", *options], cwd=file.parent,
                           env=env, start_new_session=True)
    try:
        assert job.wait(PATIENCE_S) == 0
    finally:
        subprocess.run(["bash", "-c", f"kill -KILL -- -{job.pid}"])  # as Slurm ends a job's steps
    assert next(lab.path.glob("exp/out/**/h0/stdout")).read_text().split() == ["e.yaml", "job"]


def readable_by_others(folder):
    found = subprocess.run(["find", folder, "-type", "f", "-readable"], capture_output=True, text=True,
                           **as_user(NOBODY))
    return found.stdout.split()


@needs_root
def test_no_copy_of_a_private_file_can_be_read_by_others(lab, shared):
    file = project(shared, "read a <closed/file; read b <open; sleep 9", dilation=1,
                   traffic={"file": "flows"},
                   files={"exp/closed/file": "closed\n", "exp/open": "open\n", "state/other": "",
                          "exp/flows": "src,dst,bytes,start_ns\n0,1,1000,9000000000\n"})
    (shared / "exp/closed").chmod(0o700)
    (shared / "exp/flows").chmod(0o600)
    process = lab.spawn("run", file, "-o", shared / "out", *ONE, "--state", shared / "state",
                        "--checkpoint-every", "100ms")
    wait_until(lambda: list(shared.glob("state/run-*/checkpoints/*-0")))
    interrupt(process, shared / "out")
    assert not readable_by_others(shared / "out"), "the record and the results repeat the private flows"
    (shared / "out").chmod(0o755)
    texts = {open(path, "rb").read() for path in readable_by_others(shared / "out/committed/files")}
    assert b"open\n" in texts and b"closed\n" not in texts
    assert not readable_by_others(shared / "out/committed/answers")
    assert not readable_by_others(next(shared.glob("state/run-*")))

    shared.joinpath("home").mkdir(0o700)
    (shared / "out").rename(shared / "home/out")
    run(shared / "home/out/experiment.yaml", shared / "again", "--set", "dilation=auto")
    assert b"open\n" not in {open(path, "rb").read() for path in readable_by_others(shared / "again")}


@needs_root
def test_a_closed_folder_that_no_guest_looked_at_keeps_nobody_out(shared):
    file = project(shared, "echo done", files={"exp/drafts/letter": ""})
    (shared / "exp/drafts").chmod(0o700)
    first = run(file, shared / "out")
    subprocess.run(["cp", "-r", "out", "copy"], cwd=shared, **as_user(NOBODY))
    for name in "out", "copy":
        for command in f"verify {name}", f"replay {name} --host 0 -o {name}-replay --threads 1", \
                f"run {name}/experiment.yaml -o {name}-again --threads 1":
            subprocess.run(["./slowlight", *command.split()], cwd=shared, check=True, **as_user(NOBODY))
        assert Output(shared / f"{name}-again").digest == first.digest


@needs_root
def test_a_colleague_reports_a_run_whose_input_is_closed_and_is_told_why_it_does_not_run(shared):
    file = project(shared, "cat secret", files={"exp/secret": "text"})
    (shared / "exp/secret").chmod(0o600)
    run(file, shared / "out")
    (shared / "out").chmod(0o755)

    def colleague(command):
        return subprocess.run(["./slowlight", *command.split()], cwd=shared, capture_output=True, text=True,
                              **as_user(NOBODY))

    assert colleague("report out -o report.html").returncode == 0
    assert re.search("not checked.*may not read.*/experiment/secret", colleague("verify out").stdout, re.S)
    refused = colleague("run out/experiment.yaml -o again --threads 1")
    assert refused.returncode == 2 and re.search("may not read.*exp/secret", refused.stderr)


def test_a_built_kernel_is_as_readable_as_its_sources_wherever_the_cache_lies(lab, shared):
    module = write_module(lab, "greets", "")
    shutil.copytree(lab.inputs / "greets", shared / "exp/greets")
    (shared / "exp/greets/greets.c").chmod(0o600)
    file = project(shared, "", host=linux(modules=[module]))
    copies = run(file, shared / "out").path.glob("committed/files/" + "[0-9a-f]" * 32)
    private = [copy.read_bytes() for copy in copies if copy.stat().st_mode & 0o004 == 0]
    assert len(private) == 2 and all(b"name=greets" in copy for copy in private)


@pytest.mark.parametrize("command", [["run"], ["sweep", "--vary=seed=1"]])
def test_a_private_module_stays_so_though_the_cache_is_open(lab, shared, command):
    module = write_module(lab, "greets", "")
    shutil.copytree(lab.inputs / "greets", shared / "exp/greets")
    (shared / "exp/greets/greets.c").chmod(0o600)
    file = project(shared, "", host=linux(modules=[module]))
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    cache.mkdir(exist_ok=True)
    # A closed home folder does not count if it lies above the copies too.
    with tempfile.TemporaryDirectory(dir=cache) as folder:
        slowlight(*command, file, "-o", f"{folder}/out", *ONE)
        modes = {path.stat().st_mode & 0o777 for path in Path(folder).rglob("*")
                 if path.is_file() and b"name=greets" in path.read_bytes()}
    assert modes == {0o600}


def test_clean_leaves_the_users_files_in_a_state_folder(lab):
    files = dict.fromkeys(["clock-2026-11-05.csv", "clock-99999999-abcd", "id", "run-1/a", "run-baseline/a",
                           "run-2026010112300000/a", "run-2026010112300001",
                           "run-2026010112300002/checkpoints/model.pt"], "the user's")
    put(lab.path / "scratch", files)
    assert "of 0 runs" in slowlight("clean", "--state", lab.path / "scratch", "--yes").stdout
    run(project(lab.path, ""), lab.path / "out", "--state", lab.path / "scratch")
    assert {name: (lab.path / "scratch" / name).read_text() for name in files} == files


def leave_state(lab, root, state, *command, run="out"):
    file = project(root, "sleep 9", dilation=1)
    interrupt(lab.spawn(*command, file, "-o", root / "out", *ONE, "--state", state), root / run)


def test_clean_ends_at_a_signal_while_it_asks_and_removes_nothing(lab):
    state = lab.path / "state"
    for name in "one", "two":
        (lab.path / name).mkdir()
        leave_state(lab, lab.path / name, state, "run")
    keyboard, terminal = os.openpty()
    clean = lab.spawn("clean", "--state", state, stdin=terminal)
    os.write(keyboard, b"y\n")
    wait_until(lambda: (lab.path / "process2.log").read_text().count("[y/N]") == 2)
    clean.terminate()
    assert clean.wait(PATIENCE_S) == 1 and len(list(state.glob("run-*"))) == 2
    clean = lab.spawn("clean", "--state", state, stdin=terminal)
    os.write(keyboard, b"\x04")
    assert clean.wait(PATIENCE_S) == 0 and len(list(state.glob("run-*"))) == 2, "Ctrl-D declines all"


def test_clean_leaves_the_state_of_a_worker_that_waits(lab):
    state = lab.path / "state"
    leave_state(lab, lab.path, state, "run")
    worker = lab.spawn("worker", "--join", "127.0.0.1:9", "--state", state, env=TOKEN)
    wait_until(lambda: "waiting for a coordinator" in (lab.path / "process1.log").read_text())
    assert "in use, and kept" in slowlight("clean", "--state", state, "--yes").stdout
    worker.terminate()
    worker.wait(PATIENCE_S)
    assert "state of 1 of 1" in slowlight("clean", "--state", state, "--yes", "--local", 3).stdout


def test_clean_leaves_the_state_of_a_run_that_waits_in_a_live_sweep(lab):
    state = lab.path / "state"
    leave_state(lab, lab.path, state, "sweep", "--vary=seed=1", run="out/seed=1")
    lab.spawn("sweep", lab.path / "exp/e.yaml", "--vary=seed=1", "-o", lab.path / "out", "--listen",
              "127.0.0.1:0", "--workers", 1, env=TOKEN)
    wait_until(lambda: "listening" in (lab.path / "process1.log").read_text())
    assert "in use, and kept" in slowlight("clean", "--state", state, "--yes").stdout


@needs_root
@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_each_user_of_a_state_folder_holds_a_lock_and_cleans_their_own(lab, shared, umask):
    state = shared / "state"
    state.mkdir()
    state.chmod(0o1777)
    file = project(shared, "sleep 9", dilation=1)

    def start(user, *arguments):
        lab.processes.append(subprocess.Popen([shared / "slowlight", *arguments, "--state", state], text=True,
                                              stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=TOKEN,
                                              umask=umask, **as_user(user)))
        return lab.processes[-1]

    for user in 61001, 61002:
        interrupt(start(user, "run", file, "-o", shared / str(user), "--threads", "1"), shared / str(user))
        shutil.rmtree(shared / str(user))
    worker = start(61002, "worker", "--join", "127.0.0.1:9")
    assert "waiting" in worker.stderr.readline()
    assert "state of 0 of 2" in slowlight("clean", "--state", state, "--yes").stdout
    worker.terminate()
    worker.wait(PATIENCE_S)
    assert "state of 1 of 1" in start(61002, "clean", "--yes").communicate(timeout=PATIENCE_S)[0]
    assert [path.stat().st_uid for path in state.glob("run-*")] == [61001]


def test_clean_leaves_the_state_of_a_live_run_that_was_renamed(lab):
    state, renamed = lab.path / "state", lab.path / "renamed"
    file = project(lab.path, "sleep 900", dilation=1)
    interrupt(lab.spawn("run", file, "-o", lab.path / "out", *ONE, "--state", state), lab.path / "out")
    before = Output((lab.path / "out").rename(renamed)).virtual_ns
    resumed = lab.spawn("resume", renamed, *ONE, "--state", state)
    wait_until(lambda: Output(renamed).virtual_ns > before)
    interrupt(resumed, renamed)
    lab.spawn("resume", renamed, "--listen", "127.0.0.1:0", "--workers", 1, env=TOKEN)
    wait_until(lambda: len(re.findall(r"resumed$", (renamed / "events.log").read_text(), re.M)) == 2)
    assert "in use, and kept" in slowlight("clean", "--state", state, "--yes").stdout
