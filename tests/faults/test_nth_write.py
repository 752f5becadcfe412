"""The output disk becomes full at the Nth write of a short run, for every N after its start.

To save time, one run meets a full disk at every 16th write. With SLOWLIGHT_STRIDE=200, each meets it once.
"""
import json
import os
import subprocess

import pytest

from ledger import count_commits
from record import fingerprint
from stage import PATIENCE_S, SLOWLIGHT
from write_gate import WriteGate

STRIDE = int(os.environ.get("SLOWLIGHT_STRIDE", 16))
SCRIPT = "sleep 0.2; read w <data; echo $w >copy; sleep 0.2; echo $w"


def command(inputs, out):
    return ["timeout", "-sKILL", str(PATIENCE_S), SLOWLIGHT, "run", inputs / "e.yaml", "-o", out,
            "--local", "2", "--threads", "1", "--epoch", "100ms", "--checkpoint-every", "200ms",
            "--failure-timeout", "60s", "--on-failure", "abort"]


@pytest.fixture(scope="module")
def inputs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("nth") / "in"
    folder.mkdir()
    (folder / "data").write_text("words\n")
    (folder / "e.yaml").write_text(json.dumps({
        "dilation": 1, "topology": {"fat_tree": {"racks_per_pod": 2, "hosts_per_rack": 1}},
        "programs": [{"run": ["sh", "-c", SCRIPT]}]}))
    subprocess.run(command(folder, folder.with_name("calm")), check=True, capture_output=True)
    return folder


@pytest.mark.parametrize("first", range(STRIDE))
def test_a_run_freezes_at_any_write_and_goes_on_once_there_is_room(inputs, tmp_path, first):
    out, log = tmp_path / "out", tmp_path / "log"
    writes, fillings = [], []

    def has_room(file):
        if len(fillings) > log.read_text().count("if room is made"):
            return False
        # A run has started once it has a commit. A freeze is over once it has said so.
        if count_commits(out):
            writes.append(file)
        is_due = len(writes) > first + STRIDE * len(fillings)
        if is_due and log.read_text().count("room again") == len(fillings):
            fillings.append(file)
            return False
        return True

    with open(log, "w") as told:
        status = WriteGate(command(inputs, out), stdout=told, stderr=told).serve(out, has_room)
    print(len(writes), "writes; the disk became full at", *fillings)
    assert status == 0 and len(writes) > 16, log.read_text()
    assert fingerprint(out) == fingerprint(inputs.with_name("calm"))
    subprocess.run([SLOWLIGHT, "verify", out], check=True, capture_output=True)
