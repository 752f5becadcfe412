"""No instruction shows the real CPU, wherever its bytes come from."""
import os
import subprocess

import pytest

from harness import TEST_GUESTS, experiment, program
from stock import run_everywhere

GUEST = TEST_GUESTS / "instructions"
PLACES = ["unknown", "protected_later", "rewritten", "across_pages", "aliased", "read_in", "self_modifying"]
FIXED = {"rdpid": "0", "rdtscp": "0", "xgetbv": "7", "cpuid": "10800", "lsl": "0", "lsl_memory": "ffffffff",
         "lsl_absent": "1", "sldt": "0", "str": "40", "smsw": "80050033", "sgdt": "fffffffffffe0000",
         "sidt": "ffffffffffff0000", "rdpmc": "SIGSEGV", "rdpru": "SIGILL", "rdpkru": "SIGILL",
         "constant": "c3f0c70f", "with_call": "0", "flags": "0", "in_a_row": "0"}


def run_on_last_core(lab, settings):
    """Core 0 would pass for the fixed one."""
    return lab.run(settings, preexec_fn=lambda: os.sched_setaffinity(0, {max(os.sched_getaffinity(0))}))


def test_known_code_sees_the_fixed_cpu(lab):
    output = run_on_last_core(lab, experiment(program(0, GUEST, "known")))
    seen = dict(map(str.split, output.text(0).splitlines()))
    short, middle, long = (int(seen.pop(name), 16) for name in ("rdseed", "prefixed", "rdrand"))
    assert 0 < short < 2**16 <= middle < 2**32 <= long
    assert seen == FIXED
    assert output.summary["unsupported_calls"] == {f"the instruction {name}": 1
                                                   for name in ("rdpmc", "rdpru", "rdpkru")}


@pytest.mark.parametrize("place", PLACES)
def test_other_code_sees_the_same_seeded_numbers_and_fixed_values(lab, place):
    expected = lab.run(experiment(program(0, GUEST, "known"))).text(0)
    assert run_on_last_core(lab, experiment(program(0, GUEST, place))).text(0) == expected


def test_generated_pages_survive_a_restore_and_a_shared_process(lab):
    settings = experiment(*(program(host, GUEST, place) for host, place in enumerate(PLACES)),
                          host={"call_cost": "1us"})
    alone = run_everywhere(lab, settings)
    settings["host"]["per_process"] = 8
    assert lab.run(settings).host_files() == alone.host_files()


def test_a_stripped_program_draws_seeded_numbers_and_then_runs_at_full_speed(lab):
    (lab.inputs / "draw.c").write_text("""
        #include <immintrin.h>
        #include <stdio.h>
        static unsigned long long draw(void) { unsigned long long x = 0; _rdrand64_step(&x); return x; }
        unsigned long long (*volatile source)(void) = draw;
        int main(void) {
          volatile unsigned long long sum = source();
          for (int i = 0; i < 100000000; ++i) sum += i;
          printf("%llx\\n", sum);
        }""")
    subprocess.run("cc -O2 -mrdrnd -s -fno-asynchronous-unwind-tables draw.c -o draw".split(), cwd=lab.inputs,
                   check=True)
    first, again, other = (lab.run(experiment(program(0, "./draw"), seed=seed)) for seed in (1, 1, 2))
    assert first.digest == again.digest and first.text(0) != other.text(0)
