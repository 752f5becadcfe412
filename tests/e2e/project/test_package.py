"""The installed program works outside the checkout, for a user other than root, and has its manual."""
import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import BUILD, ROOT
from manual import broken_links

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}


def call(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def install(folder):
    call("cmake", "--install", BUILD, "--prefix", folder / "prefix")
    return folder / "prefix"


def pack(folder, generator, pattern):
    call("cpack", "--config", BUILD / "CPackConfig.cmake", "-G", generator, "-B", folder / "packages",
         umask=0o077)
    return next((folder / "packages").glob(pattern))


def unpack_deb(folder):
    call("dpkg-deb", "--extract", pack(folder, "DEB", "*.deb"), folder / "root")
    return folder / "root/usr"


def unpack_tarball(folder):
    call("tar", "-xf", pack(folder, "TGZ", "*.tar.gz"), "-C", folder)
    return next(folder.glob("slowlight-*"))


@pytest.mark.parametrize("put_in_place", [install, unpack_deb, unpack_tarball])
def test_it_runs_and_verifies_a_cut_of_the_reference(put_in_place):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o777)
        prefix = put_in_place(folder)
        user = {"cwd": folder, "env": {"PATH": f"{prefix}/bin:/usr/bin:/bin", "HOME": name}, **NOBODY}
        call("slowlight", "run", prefix / "share/doc/slowlight/examples/fattree-4096.yaml", "-o", "out",
             "--threads=2", "--set=traffic.duration=100us", "--set=traffic.sizes=hadoop",
             "--set=topology.fat_tree.pods=2", **user)
        call("slowlight", "verify", "out", **user)
        flows = json.loads((folder / "out/summary.json").read_text())["flows"]
        assert flows["finished"] == flows["total"] > 0
        assert str(ROOT) not in (folder / "out/experiment.yaml").read_text()
        for script in "echo.py", "neighbours.sh":
            call("test", "-x", prefix / "share/doc/slowlight/examples/programs" / script, **user)
        assert broken_links(prefix / "share/doc/slowlight") == []
        assert "--threads" in (prefix / "share/bash-completion/completions/slowlight").read_text()
        assert "Copyright" in (prefix / "share/doc/slowlight/third-party/libssl-dev").read_text()
