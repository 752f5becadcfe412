"""How guests experience time and their machine, and that nothing else shows through."""
import os

import pytest

from harness import TEST_GUESTS, experiment, program
from stock import run_everywhere

GUEST = TEST_GUESTS / "virtual_time"
HOUR_NS = 3600 * 10**9


def figures(output, host=0, name="stdout"):
    return {key: int(value) for key, value in map(str.split, output.text(host, name).splitlines())}


def measure(lab, case, **settings):
    return figures(lab.run(experiment(program(0, GUEST, case), **settings)))


@pytest.mark.parametrize("cost", [10, 250])
def test_only_calls_and_sleeps_take_time(lab, cost):
    seen = measure(lab, "costs", stop="5000s", host={"call_cost": f"{cost}ns"})
    assert seen["nothing"] == seen["computing"] == seen["logging"] == cost
    assert seen["call"] == seen["rdtsc"] == seen["pipe"] == 2 * cost
    assert seen["sleep"] == HOUR_NS + 123 + 2 * cost
    assert seen["alarm"] == 5000 + 3 * cost
    assert seen["woke"] == 4000 * 10**9 + 777 + cost
    assert seen["tsc"] == (1000 * 10**9 + seen["woke"] + cost) * 5 // 2
    assert seen["realtime"] == 1_893_456_000 * 10**9 + seen["woke"] + 2 * cost
    assert 0 < seen["cpu"] < 200 * cost


@pytest.mark.parametrize("gbps", [90, 10])
def test_spinning_sender_holds_its_rate_and_polling_receiver_is_prompt(lab, gbps):
    output = lab.run(experiment(program(0, GUEST, "send_paced", env={"GBPS": str(gbps)}),
                                program(1, GUEST, "receive_polling")))
    seen = figures(output, 1)
    assert seen["mbps"] == pytest.approx(gbps * 1000, rel=0.01)
    assert seen["delay_max"] <= 30


def test_the_cpu_is_fixed(lab):
    assert measure(lab, "machine") == {"avx2": 1, "aes": 1, "avx512": 0, "rdrand": 0, "vdso": 1,
                                       "rdseed_or_rdpid": 0, "xcr0": 7, "cpu": 0, "cpus": 1}


def test_randomness_follows_seed_and_host(lab):
    first, again, other = (lab.run(experiment(program("0-1", GUEST, "randomness"), seed=seed))
                           for seed in (1, 1, 2))
    assert first.host_files() == again.host_files()
    for different in figures(first, 1), figures(other, 0):
        assert not different.items() & figures(first, 0).items()


def fingerprints():
    """Two programs on each of two hosts: eight threads in four processes."""
    return experiment(program([0, 7], GUEST, "fingerprint"),
                      program([0, 7], f"{GUEST}_static", "fingerprint", start="333ns"))


@pytest.mark.parametrize("variable, value", [("SLOWLIGHT_TEST_WITHOUT", "dispatch"),
                                             ("SLOWLIGHT_JITTER", "1")])
def test_times_addresses_and_garbage_do_not_show_how_guests_are_run(lab, variable, value):
    plain = lab.run(fingerprints())
    assert plain.text(0).count("\n") == plain.text(7, "stdout.2").count("\n") == 41
    assert lab.run(fingerprints(), env={**os.environ, variable: value}).host_files() == plain.host_files()


def test_threads_processes_and_signals_survive_a_restore(lab):
    run_everywhere(lab, fingerprints())


def test_programs_get_sigterm_at_the_end(lab):
    output = lab.run(experiment(program(0, GUEST, "flush_on_sigterm"), program(0, "sleep", 100),
                                program(1, GUEST, "flush_on_sigterm", start="1ms"), stop="2ms"))
    assert figures(output, 0) == figures(output, 1) == {"terminated": 2_000_010}
    assert output.summary["status"] == "complete"


@pytest.mark.parametrize("case", ["crash", "crash_as_daemon"])
def test_a_crash_names_host_and_signal(lab, case):
    output = lab.run(experiment(program(3, GUEST, case)), status=1)
    assert "h3" in output.summary["reason"] and "SIGSEGV" in output.summary["reason"]


def test_unknown_calls_fail_and_are_listed(lab):
    output = lab.run(experiment(program("0-2", GUEST, "unknown_calls")))
    assert figures(output) == {"io_uring": -1, "unnumbered": -1}
    assert output.summary["unsupported_calls"] == {"io_uring_setup": 3, "system call 9999": 3}
