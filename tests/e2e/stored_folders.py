"""Output folders that earlier releases wrote."""
import io
import re
import shlex
import shutil
import tarfile

import zstandard

from harness import ROOT, Output, slowlight

MODEL = int(re.search(r"kModel = (\d+)", (ROOT / "src/base/model.hpp").read_text())[1])


def unpack(lab, release):
    """Returns a function from a folder's name to the folder."""
    packed = (ROOT / "tests/e2e/releases" / release / "folders.tar.zst").read_bytes()
    plain = zstandard.ZstdDecompressor().stream_reader(packed).read()
    with tarfile.open(fileobj=io.BytesIO(plain)) as archive:
        archive.extractall(lab.path / "old")
    return lambda name: Output(lab.path / "old" / name)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def derived(output):
    paths = [*output.path.glob("*.csv*"), *output.path.glob("pcap/*"), output.path / "identity.json"]
    return {path: path.read_bytes() for path in paths if path.name != "partitions.csv"}


def played(output):
    """The rows of flows.csv, without the ideal that each model has its own rule for."""
    return [{**flow, "ideal_ns": None, "slowdown": None} for flow in output.table("flows.csv")]


def assert_readable(lab, output):
    before = contents(output.path)
    slowlight("verify", output.path)
    slowlight("report", output.path, "-o", lab.path / "report.html", "--figures", lab.path / "figures")
    assert contents(output.path) == before


def assert_rebuilt(output, status=0):
    before = derived(output), output.host_files(), output.summary
    for path in before[0]:
        path.unlink()
    shutil.rmtree(output.path / "hosts", ignore_errors=True)
    slowlight("resume", output.path, status=status)
    assert (derived(output), output.host_files(), output.summary) == before


def afresh_command(done):
    assert "the model has changed" in done.stderr
    program, *arguments = shlex.split(done.stderr.splitlines()[-1])
    assert program == "slowlight"
    return arguments
