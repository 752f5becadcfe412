"""Old epochs' files are joined, and all that reads or mends them still does."""
import re
import signal

from harness import PATIENCE_S, slowlight
from machines import WITH_TOKEN, Machines, assert_whole, events, loaded, while_alive

pytest_plugins = ["machines"]


def test_joined_epochs_are_verified_and_mended_from_the_workers(lab, expected):
    machines = Machines(lab)
    for name in range(2):
        machines.add(name)
    options = "--listen", machines.address, "--workers", 2, "--epoch", "1ms"
    # An epoch lasts some exchanges at least, so a quicker pace leaves a slow machine too few.
    output = lab.start(loaded(dilation=4000), *options, env=WITH_TOKEN)
    ledger = output.path / "committed"
    while_alive(output, lambda: (ledger / "001100.manifest").exists())
    output.process.send_signal(signal.SIGINT)
    assert output.process.wait(PATIENCE_S) == 1
    committed = output.table("epochs.csv")
    assert not list(ledger.glob("0000*.manifest"))
    assert not list(machines.disk(0).glob("run-*/segments/0000*-0"))
    slowlight("verify", output.path)

    joined, = ledger.glob("000000-segments-*.joined")
    joined.write_bytes(joined.read_bytes()[:-2000] + bytes(10))
    assert "is missing or damaged" in slowlight("verify", output.path, status=1).stdout
    next(ledger.glob("000000-manifest-*.joined")).unlink()
    (ledger / "spare-manifests").unlink()
    for name in range(2):
        machines.workers[name].wait(PATIENCE_S)
        machines.add(name)
    machines.resume(output, 2)
    assert_whole(output, expected)
    assert output.table("epochs.csv")[:len(committed)] == committed
    # The keepers may also hold the three epochs that were on their way to the folder at the interrupt.
    # The first worker to join lacks a part of the last few, so those may come in a second step.
    steps = re.findall(r"(?:mended|epochs,) (\d+) (?:epochs|of them new to the folder,) from the workers'",
                       events(output))
    assert 500 <= sum(map(int, steps)) <= 503, events(output)
    assert "time zero" not in events(output)
