"""A thread that waits for another lets it go on, in whatever way it waits."""
import os

import pytest

from harness import experiment, program, slowlight

from .test_fair_costs import COMPUTE, COUNTED, JOIN, START, run
from .test_program_state import needs_avx512
from .test_skipped_polling import build

CORES = [1, 2]
SEND = 'sendto(fd, &wide, 8, 0, &(struct sockaddr_in){AF_INET, htons(9), {inet_addr("198.18.0.2")}}, 16);'
GATHER = ("vpcmpeqd %%ymm1, %%ymm1, %%ymm1; vpxor %%ymm2, %%ymm2, %%ymm2;"
          "vpgatherdd %%ymm1, (%0, %%ymm2, 4), %%ymm0")
SCATTER = ("kxnorw %%k1, %%k1, %%k1; vpternlogd $255, %%zmm17, %%zmm17, %%zmm17;"
           "vpscatterdd %%zmm0, 64(%0, %%zmm17, 4)%{%%k1%}")


def in_assembly(text):
    return f'asm volatile("{text}" : : "r"(area) : "rax", "rbx", "rcx", "rdx", "rdi", "cc", "memory");'


@pytest.mark.parametrize("round_", [
    "for (int i = 0; i < 3000; ++i) table[i & 63];",
    in_assembly("xor %%eax, %%eax; cpuid; rcpss %%xmm1, %%xmm0; fldz; fsin; fstp %%st; rdfsbase %%rax"),
    in_assembly("mov $7, %%eax; xor %%edx, %%edx; xsave (%0)"), in_assembly(GATHER),
    in_assembly("mov %0, %%rdi; mov $100000, %%ecx; rep stosb"),
    pytest.param(in_assembly(SCATTER), marks=needs_avx512)],
    ids=["long", "emulated", "xsave", "gather", "fill", "scatter"])
def test_a_round_that_changes_nothing_waits_for_the_next_event(lab, round_):
    body = "static _Alignas(64) char area[100000]; start = us();" + START + f"while (!rang) {{ {round_} }}"
    output = run(lab, body + 'printf("%ld", us() - start);', "usleep(1000); rang = 1;", watchdog="200ms")
    assert output.text(0) == "1000"


@needs_avx512
@pytest.mark.parametrize("count", [
    "vpsubd %%zmm17, %%zmm18, %%zmm18; vptestmd %%zmm19, %%zmm18, %%k2",
    "vpbroadcastd 60(%0), %%zmm0; vpsubd %%zmm17, %%zmm0, %%zmm0;" + SCATTER +
    "; vptestmd %%zmm19, %%zmm0, %%k2; vpxor %%xmm0, %%xmm0, %%xmm0"], ids=["register", "scatter"])
def test_but_not_one_that_counts_with_avx512(lab, count):
    loop = in_assembly("vpternlogd $255, %%zmm17, %%zmm17, %%zmm17; vpslld $22, %%zmm17, %%zmm19;"
                       f"1: {count}; kortestw %%k2, %%k2; jz 1b")
    body = "static char area[128];" + START + "start = us();" + loop + 'printf("%ld", us() - start);'
    assert run(lab, body, "usleep(1000);").text(0) == "0"


def test_python_waits_for_an_event_without_a_call(lab):
    script = """if 1:
        import threading
        event = threading.Event()
        threading.Timer(0.001, event.set).start()
        while not event.is_set():
            pass
        print("done")"""
    output = lab.run(experiment(program(0, "/usr/bin/python3", "-c", script), host={"watchdog": "300ms"}))
    assert output.text(0) == "done\n"


@pytest.mark.parametrize("cores", CORES)
def test_several_spinners_wait_together_and_share_the_cpu(lab, cores):
    body = """pthread_t threads[4];
        for (int i = 0; i < 4; ++i) pthread_create(threads + i, 0, beside, 0);
        sleep(100); rang = 1;
        for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);"""
    spin = 'while (!rang); dprintf(1, "%ld ", (ns(CLOCK_THREAD_CPUTIME_ID) + 500000) / 1000000);'
    assert run(lab, body, spin, cores=cores).text(0).split() == [str(25_000 * cores)] * 4


def test_a_timer_on_a_spinners_cpu_clock_counts_only_its_share(lab):
    body = """pthread_t threads[2]; sigset_t set; clockid_t clock; timer_t timer;
        sigemptyset(&set); sigaddset(&set, SIGALRM); sigprocmask(SIG_BLOCK, &set, 0);
        for (int i = 0; i < 2; ++i) pthread_create(threads + i, 0, beside, 0);
        for (int i = 0; i < 8; ++i) {
          pthread_getcpuclockid(threads[i % 2], &clock); timer_create(clock, 0, &timer);
          start = ns(clock);
          timer_settime(timer, 0, &(struct itimerspec){{0}, {0, 900000}}, 0); sigwaitinfo(&set, 0);
          printf("%ld ", (ns(clock) - start + 50000) / 100000 * 100); }"""
    assert run(lab, body, "while (!rang);").text(0).split() == ["900"] * 8


@pytest.mark.parametrize("cores", CORES)
def test_but_not_while_one_may_catch_what_another_shows_for_a_moment(lab, cores):
    catch = 'start = us(); while (!memory.low); rang = 1; printf("%ld", us() - start);'
    flicker = 'while (!rang) { memory.low = 1; memory.low = 0; asm volatile(".rept 30; nop; .endr"); }'
    assert int(run(lab, START + catch, flicker, cores=cores).text(0)) < 100


@pytest.mark.parametrize("cores, call, calls", [
    (1, "ns(CLOCK_MONOTONIC)", 20_000), (1, "sched_yield()", 5000), (2, "close(dup(0))", 1000)])
def test_a_loop_that_counts_lets_the_awaited_work_finish(lab, cores, call, calls):
    work = f"for (int i = 0; i < {calls}; ++i) {call}; rang = 1;"
    output = run(lab, START + 'while (!rang) ++own; puts("done");', work, cores=cores, watchdog="400ms")
    assert output.text(0) == "done\n"


def test_polls_beside_a_computation_make_no_later_call_dearer(lab):
    body = START + "while (!rang) us();" + JOIN + "start = ns(CLOCK_MONOTONIC);"
    body += 'for (int i = 0; i < 1000; ++i) close(dup(0)); printf("%ld", ns(CLOCK_MONOTONIC) - start);'
    assert run(lab, body, COMPUTE.format(10**8) + "rang = 1;").text(0) == "20010"


def test_a_sleeper_does_not_pay_for_a_thread_that_has_exited(lab):
    build(lab, """pthread_t other; pthread_create(&other, 0, compute, 0); pthread_create(&other, 0, work, 0);
        for (int i = 0; i < 30; ++i) { start = us(); usleep(100); printf("%ld ", us() - start); }""",
          functions=f"""static void* compute(void* unused) {{ {COMPUTE.format(10**8)} return 0; }}
        static void* work(void* unused) {{ for (int i = 0; i < 1000; ++i) close(dup(0)); return 0; }}""")
    output = lab.run(experiment(program(0, "./poll"), host={"call_cost": "1us"}))
    assert max(map(int, output.text(0).split())) < 150


def test_a_loop_that_counts_sees_a_thread_in_debt_exit(lab):
    body = START + 'while (pthread_tryjoin_np(other, 0)) ++own; puts("done");'
    assert run(lab, body, "for (int i = 0; i < 20; ++i) close(dup(0));", watchdog="1s").text(0) == "done\n"


@pytest.mark.parametrize("host", [{}, {"cores": 2}, COUNTED, COUNTED | {"cores": 2}], ids=str)
def test_the_reader_of_a_sequence_lock_gets_through(lab, host):
    read = 'for (int i = 0; i < 5; ++i) { usleep(10); while (memory.low & 1) sched_yield(); } puts("done");'
    write = "for (;;) { ++memory.low; ns(CLOCK_MONOTONIC); ++memory.low; }"
    assert run(lab, START + read, write, stop="20ms", **host).text(0) == "done\n"


@pytest.mark.parametrize("cores", CORES)
@pytest.mark.parametrize("rest", ["usleep(100);", ""], ids=["sleeping", "polling"])
def test_a_thread_that_tries_a_lock_and_reads_the_clock_gets_it(lab, cores, rest):
    build(lab, START + f"""for (int i = 0; i < 3; ++i) {{
          for (usleep(10); pthread_mutex_trylock(&mutex);) {{ ns(CLOCK_MONOTONIC); {rest} }}
          pthread_mutex_unlock(&mutex); }}
        puts("done");""", functions="""static pthread_mutex_t mutex;
        static void* beside(void* unused) {
          for (;;) { pthread_mutex_lock(&mutex); close(-1); pthread_mutex_unlock(&mutex); }}""")
    settings = experiment(program(0, "./poll"), host={"cores": cores}, stop="50ms")
    assert lab.run(settings).text(0) == "done\n"


@pytest.mark.parametrize("cores", CORES)
def test_added_logging_moves_no_send_beside_a_ticker(lab, cores):
    def build_with(log):
        sends = f"for (int i = 0; i < 30000; ++i) {{ {log} wide = memory.wide; {SEND} }}"
        ticks = f"for (long i = 0;; ++i) {{ usleep(5); ++memory.wide; {log} }}"
        build(lab, START + sends, functions=f"static void* beside(void* unused) {{ {ticks} }}")

    build_with("")
    output = lab.run(experiment(program(0, "./poll"), host={"cores": cores}, trace={"arrivals": [0]}))
    build_with('fprintf(stderr, "%d\\n", (int)i);')
    replay = slowlight("replay", output.path, "--host", 0, "--program", lab.inputs / "poll")
    assert "sends are as recorded" in replay.stdout + replay.stderr


def test_a_loop_that_waits_for_its_own_work_to_take_time_fails_the_run(lab):
    tune = """for (unsigned batch = 32;; batch += batch) {
          start = ns(CLOCK_MONOTONIC);
          for (int left = batch; left > 0; --left) asm volatile("");
          if (ns(CLOCK_MONOTONIC) - start > 1000) break; }"""
    assert "Set host.cpu: counted" in run(lab, tune, status=1, stop="1ms").summary["reason"]


@pytest.mark.parametrize("wait, stop, words", [
    ("while (ns(CLOCK_MONOTONIC) * 1e-9 < start * 1e-9 + 2);", "9s", ["begun", "done"]),
    ("while (++own < 2000000) ns(CLOCK_MONOTONIC);", "9s", ["begun", "done"]),
    ("for (;;) for (start = us(); us() < start + 10;);", "100ms", ["begun"])])
def test_a_benchmark_of_doubling_sizes_may_poll_the_clock_once_it_is_over(lab, wait, stop, words):
    series = """dprintf(1, "begun ");
        for (long batch = 1 << 16; batch <= 1 << 25; batch += batch) {
          start = ns(CLOCK_MONOTONIC);
          for (long left = batch; left > 0; --left) asm volatile(".rept 32; nop; .endr"); }"""
    assert run(lab, series + wait + 'puts("done");', stop=stop, call_cost="1us").text(0).split() == words


@pytest.mark.parametrize("wait", ["while (memory.low == i) _mm_pause();", "while (memory.low == i);"])
def test_a_worker_that_spins_between_requests_is_not_called_overloaded(lab, wait):
    build(lab, f"""if (getenv("ASKS")) {{
          for (int i = 0; i < 600; ++i) {{ usleep(23); {SEND} }}
          return 0; }}
        {START}
        while (memory.low < 600) memory.low += poll(&(struct pollfd){{fd, POLLIN}}, 1, 0) > 0 &&
                                               recv(fd, &byte, 1, 0) > 0;""", functions=f"""
        #include <poll.h>
        #include <stdlib.h>
        static void* beside(void* unused) {{
          long fd = socket(AF_INET, SOCK_DGRAM, 0), wide = 0;
          for (unsigned i = 0;; ++i) {{ {wait} {SEND.replace("0.2", "0.1")} }} }}""")
    output = lab.run(experiment(program(0, "./poll", env={"ASKS": "1"}), program(1, "./poll"),
                                host=COUNTED | {"cores": 2}))
    assert not any("could not keep up" in warning for warning in output.summary["warnings"])


def test_a_machine_gives_up_on_a_slow_endless_loop_though_another_core_moves_the_clock(lab):
    build(lab, START + 'for (;;) asm volatile("clflush (%0); mfence; incl (%0)" : : "r"(table) : "memory");',
          functions="static void* beside(void* unused) { for (;;) close(dup(0)); }")
    output = lab.run(experiment(program(0, "./poll"), host={"cores": 2, "watchdog": "50ms"}), status=1,
                     env={**os.environ, "SLOWLIGHT_TEST_WITHOUT": "patience"})
    assert "times host.watchdog" in output.summary["reason"]


@pytest.mark.parametrize("cores", CORES)
@pytest.mark.parametrize("count", ["++own", "++stalls", "stalls += 3, --memory.wide"])
def test_threads_that_count_while_they_wait_for_each_other_may_hand_over_often(lab, cores, count):
    """Their turns add up to eight times the watchdog's instructions."""
    turns = """int stalls = 0;
        for (int i = {}; i < 4000; i += 2) {{ while (rang != i) {}; rang = i + 1; }}
        dprintf(1, "%d", stalls || own);"""
    first, second = (turns.format(start, count) for start in (0, 1))
    assert run(lab, START + first + JOIN, second, cores=cores, watchdog="100ms").text(0) == "11"


@pytest.mark.parametrize("cores", CORES)
def test_but_not_wait_for_each_other_for_ever(lab, cores):
    wait = "while (!rang) ++own;"
    output = run(lab, START + wait, wait, status=1, cores=cores, watchdog="10ms")
    assert "without a system call" in output.summary["reason"]


def test_a_computation_that_only_counts_gets_its_sum_beside_another(lab):
    count = 'for (volatile long i = 0; i < 300000007; ++i) own += 3; dprintf(1, "%ld ", own);'
    assert run(lab, START + count + JOIN, count).text(0) == "900000021 " * 2


@pytest.mark.parametrize("cores", CORES)
@pytest.mark.parametrize("rounds, other_rounds", [(0, 0), (100, 0), (100, 400), (300, 100)])
def test_added_logging_ends_no_turn_and_prolongs_none(lab, cores, rounds, other_rounds):
    def work(count, log):
        return f"for (int k = 0; k < 20000; ++k) {{ {COMPUTE.format(count)} {log} }} {SEND}"

    def build_with(log):
        build(lab, START + work(rounds, log) + JOIN, functions=f"""static void* beside(void* unused) {{
            long fd = 3, wide = 2; {work(other_rounds, "")} return 0; }}""")

    build_with("")
    output = lab.run(experiment(program(0, "./poll"), host={"cores": cores}, trace={"arrivals": [0]}))
    build_with('fprintf(stderr, "%d %d %d %f\\n", k, k, k, k * 0.1);')
    replay = slowlight("replay", output.path, "--host", 0, "--program", lab.inputs / "poll")
    assert "all 2 sends are as recorded" in replay.stderr and replay.stderr.count("19999 19999") == 1


def test_a_rebuilt_program_may_add_a_wait_that_counts(lab):
    output = run(lab, START + JOIN, "rang = 1;")
    build(lab, START + 'while (!rang) own = own * 5 + 1; puts("done");',
          functions="static void* beside(void* unused) { rang = 1; return 0; }")
    assert "done" in slowlight("replay", output.path, "--host", 0, "--program", lab.inputs / "poll").stdout


def test_earlier_polling_does_not_decide_which_turns_are_skipped(lab):
    """The price of a computation depends on those, and a traced replay skips no polls."""
    poll = "for (int i = 0; i < 2000; ++i) for (int k = us() & 1; k < 3000; ++k) own = own * 5 + 1;"
    work = """for (volatile long i = 0; i < 20000000; ++i);
        for (long i = 0; i < 600000000; ++i) asm volatile("xor %0, %%rax" : : "r"(i) : "rax");
        dprintf(1, "%ld ", ns(CLOCK_MONOTONIC));"""
    output = run(lab, poll + START + work + JOIN, work, cores=2)
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout
