"""A lock has one holder at a time, and a wait for it ends."""
import re

import pytest

from harness import experiment, program, slowlight

from .test_fair_costs import COUNTED, START, run
from .test_skipped_polling import EVERY_ROUND, build

SPIN = "while (__atomic_exchange_n(&rang, 1, __ATOMIC_ACQUIRE));"
LOOP = 'long n = 250; asm volatile("1: crc32q %0, %%rax; dec %0; jnz 1b" : "+r"(n) : : "rax", "memory");'
STRAIGHT = 'asm volatile(".rept 750; crc32q %%rax, %%rax; .endr" : : : "rax", "memory");'
TICKET = """const int ticket = __atomic_fetch_add(table + 40, 1, __ATOMIC_SEQ_CST);
    while (rang != ticket) {wait}; {work} rang = ticket + 1;"""
MCS = """static volatile struct node {{ volatile struct node* next; long waits; }} *tail;
    volatile struct node node = {{0, 1}}, *last = __atomic_exchange_n(&tail, &node, __ATOMIC_SEQ_CST);
    if (last) for (last->next = &node; node.waits;);
    {work}
    if (node.next || !__sync_bool_compare_and_swap(&tail, &node, 0)) {{
      while (!node.next);
      node.next->waits = 0; }}"""
CLH = """static volatile long nodes[16001], *tail = nodes, threads;
    if (i == 0) own = 1 + 1000 * __atomic_fetch_add(&threads, 1, __ATOMIC_SEQ_CST);
    nodes[own + i] = 1;
    for (volatile long* last = __atomic_exchange_n(&tail, nodes + own + i, __ATOMIC_SEQ_CST); *last;);
    {work} nodes[own + i] = 0;"""
ARRAY = """static volatile int slots[{slots}][{words}] = {{1}};
    const int slot = __atomic_fetch_add(table + 40, 1, __ATOMIC_SEQ_CST) % {slots};
    while (!slots[slot][0]);
    slots[slot][0] = 0; {work} slots[(slot + 1) % {slots}][0] = 1;"""


@pytest.mark.parametrize("section", [
    "pthread_mutex_lock(&mutex);" + LOOP + "pthread_mutex_unlock(&mutex);",
    SPIN + LOOP + "rang = 0;", SPIN + STRAIGHT + "rang = 0;"], ids=["mutex", "spin", "straight"])
def test_critical_sections_on_counted_cores_follow_one_another(lab, section):
    check_one_holder(lab, section, 1000)


@pytest.mark.parametrize("section", [
    TICKET.format(wait="", work=STRAIGHT), TICKET.format(wait="_mm_pause()", work=LOOP),
    CLH.format(work=STRAIGHT), MCS.format(work=STRAIGHT),
    TICKET.format(wait="for (volatile int k = 0; k < 20; ++k)", work=STRAIGHT),
    ARRAY.format(slots=16, words=16, work=STRAIGHT), ARRAY.format(slots=2000, words=1, work=STRAIGHT)],
    ids=["ticket", "pausing", "clh", "mcs", "backing off", "array", "long array"])
def test_so_they_do_if_the_lock_is_taken_by_a_plain_load(lab, section):
    check_one_holder(lab, section, 80)


@pytest.mark.parametrize("rest", ["", "_mm_pause()"])
def test_and_if_its_wait_backs_off_by_rdtsc(lab, rest):
    check_no_gain(lab, TICKET.format(wait=f"for (long end = __rdtsc() + 300; __rdtsc() < end;) {rest}",
                                     work='for (int k = 0; k < 1500; ++k) asm volatile("nop");'))


@pytest.mark.parametrize("use", ["own += memory.wide;", "if (memory.wide != own) own = memory.wide;",
                                 "for (int k = 0; k < 5; ++k) own += memory.wide;"])
def test_a_load_after_an_atomic_instruction_waits_for_no_store_that_it_can_do_without(lab, use):
    rounds = f"""start = ns(CLOCK_MONOTONIC);
        for (int i = 0; i < 5000; ++i) {{
          __atomic_fetch_add(table + 40, 1, __ATOMIC_SEQ_CST); {use} asm volatile(".rept 50; nop; .endr"); }}
        printf("%ld", (ns(CLOCK_MONOTONIC) - start) / 5000);"""
    write = "for (;;) { __atomic_fetch_add(table, 1, __ATOMIC_SEQ_CST); ++memory.wide;" + LOOP + "}"
    assert 7 <= int(run(lab, START + rounds, write, **COUNTED, cores=2).text(0)) <= 11


def test_a_breakpoint_in_a_wait_for_a_lock_changes_no_time(lab):
    section = TICKET.format(wait="relax()", work=STRAIGHT)
    build(lab, START + """while (!table[40]);
        beside(0); pthread_join(other, 0); printf("at %ld", ns(CLOCK_MONOTONIC));""",
          functions=f"""__attribute__((noipa)) void relax(void) {{}}
          static void* beside(void* unused) {{ for (int i = 0; i < 3; ++i) {{ {section} }} return 0; }}""")
    output = lab.run(experiment(program(0, "./poll"), host=COUNTED | {"cores": 2}))
    done = slowlight("replay", output.path, "--host", 0, "--gdb",
                     input="break relax\nignore 1 9999\ncontinue\ninfo breakpoints\n")
    assert output.text(0) in done.stdout + done.stderr
    assert int(re.search(r"already hit (\d+) times", done.stdout)[1]) >= 300


def check_one_holder(lab, section, rounds):
    build(lab, """pthread_t threads[16]; start = ns(CLOCK_MONOTONIC);
        for (int i = 0; i < 16; ++i) pthread_create(threads + i, 0, work, 0);
        for (int i = 0; i < 16; ++i) pthread_join(threads[i], 0);
        printf("%ld", ns(CLOCK_MONOTONIC) - start);""", functions=f"""static pthread_mutex_t mutex;
        static void* work(void* unused) {{
          for (int i = 0; i < {rounds}; ++i) {{ {section} for (int k = 0; k < 4; ++k) {{ {LOOP} }} }}
          return 0; }}""")
    ticker = program(7, "bash", "-c", "for i in {1..20}; do sleep 0.00001; done")
    settings = experiment(program(0, "./poll"), ticker, host=COUNTED | {"cores": 16})
    output = lab.run(settings)
    assert 1 < int(output.text(0)) / (16 * rounds * 750 * 0.135) < 3
    assert output.digest == lab.run(settings, "--local", 2, env=EVERY_ROUND).digest
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout


@pytest.mark.parametrize("instruction", [
    "lock btsl $0, (%0)", "mov $77, %%ecx; lock btsl %%ecx, (%0)", "fld1; fstpl (%0)", "cld; clflush (%0)",
    "mov %0, %%rdi; mov $64, %%ecx; rep stosb"])
def test_a_wait_that_changes_nothing_ends_whatever_its_instructions(lab, instruction):
    wait = f'while (!rang) asm volatile("{instruction}" : : "r"(table) : "rcx", "rdi", "memory");'
    output = run(lab, START + wait + 'puts("done");', "usleep(1000); rang = 1;", watchdog="10ms")
    assert output.text(0) == "done\n"


def test_a_wait_is_not_paused_within_a_restartable_sequence(lab):
    wait = """extern const long __rseq_offset;
        while (!rang) asm volatile(".pushsection .data; .balign 32; 3: .quad 0, 1f, 2f - 1f, 4f; .popsection;"
            "jmp 4f; .long 0x53053053; 4: lea 3b(%%rip), %%rax; mov %%rax, %%fs:8(%1);"
            "1: mov %0, %%rax; nop; nop; mov %%rax, %0; 2:" : "+m"(memory.wide) : "r"(__rseq_offset) : "rax");
        printf("%ld", memory.wide);"""
    count = "for (int i = 0; i < 200; ++i) usleep(10), ++memory.wide; rang = 1;"
    assert run(lab, START + wait, count).text(0) == "200"


@pytest.mark.parametrize("instruction, bytes_each", [("movsb", 1), ("stosb", 1), ("movsq", 8)])
def test_another_core_sees_a_long_copy_advance(lab, instruction, bytes_each):
    build(lab, """memset(from, 1, sizeof from);""" + START + f"""usleep(10);
        void *source = from, *target = to;
        wide = sizeof to / {bytes_each};
        start = ns(CLOCK_MONOTONIC);
        asm volatile("rep {instruction}" : "+D"(target), "+S"(source), "+c"(wide) : "a"(1) : "memory");
        const long end = ns(CLOCK_MONOTONIC);
        pthread_join(other, 0);
        printf("%ld %ld %ld %d", seen[0] - start, seen[1] - start, end - start,
               wide || target != to + sizeof to || memcmp(from, to, sizeof to));""", functions="""
        static char from[800008], to[800008];
        static long seen[2];
        static void* beside(void* unused) {
          for (int i = 0; i < 2; ++i) {
            while (!((volatile char*)to)[400000 * (i + 1)]);
            seen[i] = ns(CLOCK_MONOTONIC);
          }
          return 0; }""")
    settings = experiment(program(0, "./poll"), host=COUNTED | {"cores": 2})
    output = lab.run(settings)
    half, whole, end, is_wrong = map(int, output.text(0).split())
    assert 0 <= end - 13_500 < 50 and not is_wrong
    assert abs(half - end / 2) < 550 and abs(whole - end) < 550
    assert output.digest == lab.run(settings, env=EVERY_ROUND).digest


def test_a_signal_amid_a_copy_comes_at_the_same_byte_in_every_placement(lab):
    build(lab, """signal(SIGALRM, look);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 37}, {0, 37}}, 0);
        for (int i = 1; i < 4; ++i) { memset(bytes, i, sizeof bytes); asm("" : : : "memory"); }""",
          functions="""
        static char bytes[9000001];
        static void look(int signal) {
          long low = 0;
          for (long step = 1 << 23; step; step /= 2)
            if (low + step < sizeof bytes && bytes[low + step] == bytes[0]) low += step;
          dprintf(1, "%ld ", low); }""")
    ticker = program(7, "bash", "-c", "for i in {1..20}; do sleep 0.00001; done")
    settings = experiment(program(0, "./poll"), ticker, host=COUNTED)
    output = lab.run(settings)
    assert 2_000_000 < int(output.text(0).split()[0]) < 2_200_000
    assert output.digest == lab.run(settings, "--local", 2, env=EVERY_ROUND).digest


def test_a_spin_lock_is_not_forgotten_among_other_atomic_words(lab):
    check_no_gain(lab, f"""{SPIN}
        for (int k = 0; k < 40; ++k) __atomic_fetch_add(table + k, 1, __ATOMIC_RELAXED);
        {LOOP} rang = 0;""")


def check_no_gain(lab, section):
    build(lab, """pthread_t threads[4]; start = ns(CLOCK_MONOTONIC);
        work((void*)2000);
        const long middle = ns(CLOCK_MONOTONIC);
        for (int i = 0; i < 4; ++i) pthread_create(threads + i, 0, work, (void*)500);
        for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
        printf("%ld %ld", middle - start, ns(CLOCK_MONOTONIC) - middle);""", functions=f"""
        static void* work(void* rounds) {{
          for (long i = 0; i < (long)rounds; ++i) {{ {section} }}
          return 0; }}""")
    output = lab.run(experiment(program(0, "./poll"), host=COUNTED | {"cores": 4}))
    alone, together = map(int, output.text(0).split())
    assert together > 0.99 * alone
