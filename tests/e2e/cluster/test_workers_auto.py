"""--workers auto."""
from harness import PATIENCE_S, experiment, fat_tree, flow_experiment, program, slowlight, wait_until
from machines import WITH_TOKEN, Machines, await_progress, events, status, while_alive
from sweeps.test_pool import Pool

# Its windows are so short that one worker is hundreds of times as fast as several, on any machine.
CHATTY = flow_experiment("10s", topology=fat_tree(4, 2, 2, latency="10ns"), stop="20s")
GREETING = experiment(program("all", "echo", "hello"))


def stop(output):
    output.process.terminate()
    assert output.process.wait(PATIENCE_S) == 1
    return {flow["flow"]: flow for flow in output.table("flows.csv") if flow["fct_ns"]}


def test_a_run_leaves_the_machines_that_slow_it_down_and_keeps_them_as_spares(lab):
    pool = Pool(lab)
    pool.list("a", "b", "c")
    output = lab.start(CHATTY, *pool.placement, **pool.popen)
    while_alive(output, lambda: "going on with 1 of the " in events(output))
    moved_ns = output.virtual_ns
    while_alive(output, lambda: output.virtual_ns > moved_ns + 2e6 and output.summary["partitions"] == 1)
    while_alive(output, lambda: status(output).get("spares") == 2)
    finished = stop(output)
    slowlight("verify", output.path)

    alone = lab.start(CHATTY)
    wait_until(lambda: alone.virtual_ns > output.virtual_ns)
    expected = stop(alone)
    assert len(finished) > 10 and all(expected[name] == flow for name, flow in finished.items())


def test_a_number_is_obeyed(lab):
    pool = Pool(lab)
    pool.list("a", "b")
    output = lab.start(CHATTY, *pool.placement, "--workers", 2, "--epoch", "50ms", **pool.popen)
    while_alive(output, lambda: "fewer machines would be faster" in events(output))
    stop(output)
    assert "going on with" not in events(output)
    # On a crowded machine one may be left out as slow, but for no other reason.
    assert output.summary["partitions"] == 2 or "is slow, so the others go on without it" in events(output)


def test_a_machine_that_is_off_or_unfit_is_named_and_left_out(lab):
    pool = Pool(lab)
    pool.list("off", "a", "unfit")
    output = lab.run(experiment(program("all", "echo", "hello"), topology=fat_tree(2, 2, 4)), *pool.placement,
                     **pool.popen)
    assert "off (machines.txt:1)" in output.process.stderr and output.text(15) == "hello\n"
    assert output.summary["partitions"] == 1


def test_it_listens_for_any_number(lab):
    machines = Machines(lab)
    worker = machines.add(0)
    output = lab.run(GREETING, "--listen", machines.address, "--workers", "auto", env=WITH_TOKEN)
    assert output.text(0) == "hello\n" and worker.wait(PATIENCE_S) == 0


def test_it_needs_machines_to_choose_from(lab):
    assert "--workers needs" in lab.run(GREETING, "--workers", "auto", status=2).process.stderr
    none = lab.run(GREETING, "--listen", "127.0.0.1:0", "--workers", 0, status=2)
    assert "--workers" in none.process.stderr


def test_a_stronger_machine_gets_the_work_when_it_comes_and_when_it_comes_back(lab):
    machines = Machines(lab)
    weak = machines.add("weak")
    output = lab.start(CHATTY, "--listen", machines.address, "--workers", "auto", env=WITH_TOKEN)

    def await_work_on(worker):
        while_alive(output, lambda: await_progress(output, 1) == [worker.pid])
        reached_ns = output.virtual_ns
        while_alive(output, lambda: output.virtual_ns > reached_ns)

    await_work_on(weak)
    strong = machines.add("strong", threads=3)
    await_work_on(strong)
    strong.terminate()
    assert strong.wait(PATIENCE_S) == 0
    await_work_on(weak)
    await_work_on(machines.add("strong", threads=3))
    stop(output)
    slowlight("verify", output.path)
