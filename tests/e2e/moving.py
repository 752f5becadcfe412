"""Moves a run to a standby before its guests have read anything."""
from harness import PATIENCE_S, Output, wait_until
from machines import WITH_TOKEN, Machines, events, free_port, while_alive


def take_over(lab, file, start, meanwhile=lambda: None):
    """Returns the standby's folder, once it has exited or waits for a file. `start` takes its words."""
    machines, first, second = Machines(lab), Output(lab.path / "led"), Output(lab.path / "followed")
    first.process = lab.spawn("run", file, "-o", first.path, *machines.placement(4),
                              "--failure-timeout", "60s", "--join-timeout", f"{PATIENCE_S}s", env=WITH_TOKEN)
    address = f"127.0.0.1:{free_port()}"
    for name in range(3):  # one too few for the launch
        log = lab.path / f"process{len(lab.processes)}.log"
        machines.add(name, "--or-join", address)
        while_alive(first, lambda: "joined" in log.read_text())
    second.process = start("standby", "--join", machines.address, "--listen", address, "-o", second.path)
    while_alive(first, lambda: "is following" in events(first))
    meanwhile()
    first.process.kill()
    wait_until(lambda: second.process.poll() is not None or "a guest needs" in events(second))
    return second
