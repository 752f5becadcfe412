"""A player that cannot tell when its bytes came reports those of the whole run, as `homa` does."""
import textwrap

import pytest

from harness import experiment, fat_tree, program, slowlight

# Sends 20 kB before 2 ms, and as much after.
PLAYER = """
    import socket, sys, time
    door = socket.socket(type=socket.SOCK_DGRAM)
    door.bind(("", 9))
    for start in 0.0015, 0.0025:
        time.sleep(start - time.monotonic() % 1)
        for _ in range(20):
            door.sendto(bytes(1000), ("198.18.0.2", 9)) if sys.argv[1] == "0" else door.recv(1000)
    open("carried.csv", "a").write(%r if sys.argv[1] == "1" else "run,0")
    time.sleep(1)"""


@pytest.mark.parametrize("report, begins, carried, warns", [
    ("run,9000\n", "1ms", 9000, False), ("run,4000\n5000\n", "1ms", 9000, False),
    ("run,30000\nrun,9000\n", "2ms", 19500, False), ("run,9000\n", "2ms", None, False),
    ("run,38000\n500\n", "2ms", None, False), ("run,40000\n1\n", "1ms", None, True),
    ("rest,9000\n", "1ms", None, True), ("run", "1ms", None, True), ("run,-1\n", "1ms", None, True)])
def test_the_period_gets_its_share_of_a_report_on_the_whole_run(lab, report, begins, carried, warns):
    (lab.inputs / "player.py").write_text(textwrap.dedent(PLAYER).replace("%r", repr(report)))
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,endless,1000000\n")
    output = lab.run(experiment(program("all", "/usr/bin/python3", "player.py", "{index}", "{flows}"),
                                topology=fat_tree(1, 1, 2), stop="3ms",
                                traffic={"file": "flows.csv", "measure": {"from": begins}}))
    slowlight("verify", output.path)
    is_known = output.summary["flows"]["carried_load"] is not None
    assert (int(output.table("loads.csv")[1]["carried_bytes"]) if is_known else None) == carried
    assert ("h1's carried.csv" in str(output.summary["warnings"])) == warns
