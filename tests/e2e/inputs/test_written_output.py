"""What a program wrote reaches the results as it would lie on Linux, or the run fails."""
import os
import re
import shutil
import subprocess

import pytest

from harness import ROOT, TEST_GUESTS, experiment, program, slowlight

LAST_WORDS = TEST_GUESTS / "last_words"
MAPPING_CASES = re.findall(r"\bCASE\((\w+)\)", (ROOT / "tests/guests/changing_files.c").read_text())
NAMES = """
    touch DONE; echo x > emptied; echo x > old; mkdir -p hollow/within left moved/in; echo x > left/gone
    ln -s DONE latest; ln -s /nowhere away; ln -s .. moved/up; ln -s old was_link; sleep 0.1
    : > emptied; rm left/gone was_link; echo new > was_link; mv away dangling; mv moved there
    touch brief; rm brief; : > new; mv new old; mkdir none; rmdir none; sleep 0.1
"""


def tree(folder):
    return {str(path.relative_to(folder)): os.readlink(path) if path.is_symlink() else
            path.is_dir() or path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize("options", [[], ["--set", "dilation=2", "--epoch", "20ms"]])
def test_empty_files_folders_and_links_are_kept(lab, options):
    native = lab.path / "native"
    native.mkdir()
    subprocess.run(["sh", "-ec", NAMES], cwd=native, check=True)
    output = lab.run(experiment(program(0, "sh", "-ec", NAMES)), *options)
    assert tree(output.path / "hosts/h0") == tree(native)
    slowlight("verify", output.path)


DEEP = """
import errno, os
def attempt(call, *names):
    try: call(*names)
    except OSError as error: print(errno.errorcode[error.errno])
os.makedirs("a/b"); os.mkdir("a/c"); open("a/c/" + "f" * 100, "w").write("moved")
for level in range(20): os.mkdir("d" * 200); os.chdir("d" * 200)
open("f" * 63, "w").write("longest")
attempt(open, "f" * 64, "w"); attempt(os.mkdir, "f" * 64); attempt(os.rename, "f" * 63, "f" * 64)
attempt(os.rename, "/experiment/a", "a"); attempt(os.rename, "/experiment/a/b", "b")
"""


def test_a_file_that_is_too_deep_for_the_output_is_refused(lab):
    output = lab.run(experiment(program(0, "/usr/bin/python3", "-c", DEEP)))
    assert output.text(0) == "ENAMETOOLONG\n" * 4 and "4095 bytes" in str(output.summary["unsupported_calls"])
    find = ["find", "a", "d" * 200, "-type", "f", "-printf", "%s "]
    assert subprocess.check_output(find, cwd=output.path / "hosts/h0") == b"5 7 "


def test_a_crash_report_copies_links_as_links(lab):
    script = "ln -s /nowhere away; ln -s . loop; sleep 0.3; exit 1"
    output = lab.run(experiment(program(0, "sh", "-c", script), dilation=2), "--epoch", "20ms", status=1)
    assert tree(output.path / "crash/h0") == {"away": "/nowhere", "loop": "."}


@pytest.mark.parametrize("input_bytes", [3 * 4096, 300_000])
@pytest.mark.parametrize("case", MAPPING_CASES)
def test_mappings_follow_their_file_and_so_does_the_output(lab, case, input_bytes):
    (lab.inputs / "input").write_bytes(b"o" * input_bytes)
    native = shutil.copytree(lab.inputs, lab.path / "native")
    command = [TEST_GUESTS / "changing_files", case]
    printed = subprocess.check_output(command, cwd=native)
    output = lab.run(experiment(program(0, *command), host={"call_cost": "0ns"}))
    seen = {"input": b"o" * input_bytes, **tree(output.path / "hosts/h0")}
    assert seen == {"stdout": printed, **tree(native)}


PAST_THE_END = """
import ctypes, os, sys
mmap = ctypes.CDLL(None).mmap
mmap.restype = ctypes.c_void_p
growths = ("resized", lambda: os.ftruncate(file, 9)), ("written", lambda: os.pwrite(file, bytes(1), 8))
for name, grow in growths:
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(file, b"abc")
    ctypes.memset(mmap(None, 4096, 3, 1, file, 0) + 5, 88, 1)
    grow()
    sys.stdout.buffer.write(os.pread(file, 99, 0))
"""


def test_a_store_past_a_files_end_is_gone_when_the_file_grows(lab):
    files = lab.run(experiment(program(0, "python3", "-c", PAST_THE_END))).host_files()
    grown = b"abc" + bytes(6)
    assert files == {"h0/resized": grown, "h0/written": grown, "h0/stdout": 2 * grown}


def test_large_mappings_cost_no_other_program_its_last_words(lab):
    programs = program(0, LAST_WORDS, "trace"), program(0, LAST_WORDS, "give_up")
    output = lab.run(experiment(*programs, stop="1ms"))
    assert output.text(0, "trace") == "t" * (16 << 20)
    assert [text for name, text in output.host_files().items() if "stdout" in name] == [b"half\n"]


@pytest.mark.parametrize("host, printed", [({}, ""), ({"rdma": {"transport": "dcqcn"}}, "refused\n")])
def test_the_name_of_an_rdma_transports_log_is_reserved(lab, host, printed):
    output = lab.run(experiment(program(0, "sh", "-c", "echo 1 >nic-series.csv || echo refused"), host=host))
    assert output.text(0) == printed
