"""No instruction shows the real CPU, wherever its bytes come from."""
import os
import subprocess

import pytest

from harness import TEST_GUESTS, experiment, program
from stock import run_everywhere

from .test_skipped_polling import build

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


def check_against_this_cpu(lab, host):
    native = subprocess.run(lab.inputs / "poll", capture_output=True, text=True, check=True).stdout
    output = lab.run(experiment(program("0-1", "./poll"), host=host), "--threads", 1)
    assert native and output.text(0) == output.text(1) == native


HOSTS = [{"per_process": 1}, {"per_process": 2}, {"cpu": "counted", "cores": 2}]


@pytest.mark.parametrize("host", HOSTS, ids=str)
def test_a_program_can_step_itself(lab, host):
    build(lab, """sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, 0);
        asm volatile("first: pushfq; orq $0x100, (%%rsp); popfq; mov $3, %%ecx; 1: loop 1b; lock incl (%1);"
                     "pushfq; pop %0; pushfq; popfq; call 2f; jmp 3f; 2: ret;"
                     "3: mov $39, %%eax; syscall; nop; nop; pushfq; andq $~0x100, (%%rsp); popfq; nop; nop;"
                     "int3; nop; nop; pushfq; andq $~0x100, (%%rsp); popfq; nop"
                     : "=&r"(wide) : "r"(table) : "rax", "rcx", "r11", "memory");
        printf("%ld", wide & 0x100);""", functions="""
        extern char first[];
        static void note(int signal, siginfo_t* info, ucontext_t* context) {
          enum { kRip = 16, kFlags };
          greg_t* registers = context->uc_mcontext.gregs;
          printf("%ld:%d:%lld ", (char*)registers[kRip] - first, info->si_code, registers[kFlags] & 0x100);
          if (info->si_code == SI_KERNEL) registers[kFlags] |= 0x100; }""")
    check_against_this_cpu(lab, host)


@pytest.mark.parametrize("host", HOSTS, ids=str)
def test_it_then_traps_after_each_repetition(lab, host):
    build(lab, "signal(SIGTRAP, count);" + "".join(f"""own = -3;
        asm volatile("pushfq; orq $0x100, (%%rsp); popfq; {use}; pushfq; andq $~0x100, (%%rsp); popfq"
                     : "+S"((char*){{"abcdef"}}), "+D"((char*){{text}}), "+c"((long){{5}})
                     : "a"('b') : "memory");
        printf("%ld ", own);""" for use in ["repe cmpsb", "repne scasb", "rep movsb"]),
          functions='static char text[] = "abXdef"; static void count(int signal) { ++own; }')
    assert lab.run(experiment(program(0, "./poll"), host=host)).text(0) == "3 2 5 "


@pytest.mark.parametrize("host", HOSTS, ids=str)
def test_strings_tables_and_gathers_can_lie_in_the_gs_segment(lab, host):
    uses = ["rep movsb %gs:(%rsi), (%rdi)", "lodsq %gs:(%rsi)", "repe cmpsb (%rdi), %gs:(%rsi)",
            "xlat %gs:(%rbx)", "vpgatherdd %xmm2, %gs:(%rsi, %xmm1), %xmm0",
            "mov $20, %edi; gs maskmovdqu %xmm1, %xmm2; mov %gs:18, %rax"]
    build(lab, 'own = 7; syscall(158, 0x1001, text);' + "".join(f"""
        asm volatile("mov $5, %%ecx; mov $3, %%esi; mov $2, %%ebx; mov $1, %%eax; pxor %%xmm0, %%xmm0;"
                     "pcmpeqb %%xmm1, %%xmm1; pcmpeqb %%xmm2, %%xmm2; {use.replace("%", "%%")};"
                     "movq %%xmm0, %%rdx" : "=a"(wide), "=S"(start), "=d"(ticks), "+D"((char*){{copy}})
                     : : "rbx", "rcx", "xmm0", "xmm1", "xmm2", "memory");
        printf("%lx %lx %lx %s %ld;", wide, start, ticks, copy, own);""" for use in uses),
          functions='static char text[64] = "abcdefghijklmnopqrstuvwxyz", copy[8];')
    check_against_this_cpu(lab, host)
