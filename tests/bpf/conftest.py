"""BPF on Linux's stack. Its kernel takes minutes to build: run `make test-bpf`."""
import shutil
import subprocess
from contextlib import closing

import pytest

from bpf_hosts import HERE, compile_bpf
from harness import ROOT, Lab


@pytest.fixture(scope="session")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("built")
    shutil.copytree(ROOT / "examples/bpf", folder, dirs_exist_ok=True)
    subprocess.run(["make", "-sB", "-C", folder], check=True)
    compile_bpf(HERE / "programs.bpf.c", folder / "programs.bpf.o")
    subprocess.run(["gcc", "-O2", HERE / "drive.c", "-o", folder / "drive", "-lbpf", "-lxdp"], check=True)
    return folder


@pytest.fixture
def lab(tmp_path, built):
    with closing(Lab(tmp_path)) as lab:
        shutil.copytree(built, lab.inputs, dirs_exist_ok=True)
        yield lab
