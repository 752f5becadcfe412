"""Drawn programs of racing threads give one result, however they are run, and it obeys arithmetic."""
import os
import random

import pytest

from harness import experiment, program, slowlight
from stock import run_everywhere

from .test_skipped_polling import EVERY_ROUND, build

SEEDS = range(int(os.environ.get("SLOWLIGHT_TEST_SEEDS", 6)))
BY_STEPS = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "quanta"}
WORK = "for (int k = 0; k < {n}; ++k) own += k;"
SECTION = "NOTE(memory.wide++);" + WORK
STEPS = [
    WORK, "NOTE(__rdtsc());", "NOTE(ns(CLOCK_MONOTONIC));", "NOTE(us());", "_mm_pause();", "sched_yield();",
    "NOTE(ns(CLOCK_THREAD_CPUTIME_ID));", "NOTE(ADD(memory.low));", "NOTE(table[{n} % 4]++);",
    "usleep({n} % 7);", "NOTE(__rdtsc()); NOTE(ADD(memory.low));",
    'asm volatile("cpuid" : "+a"((int){{0}}) : : "rbx", "rcx", "rdx");',
    "pthread_mutex_lock(&mutex);" + SECTION + "pthread_mutex_unlock(&mutex);",
    "while (__atomic_exchange_n(&spin, 1, __ATOMIC_ACQUIRE)) {rest};" + SECTION + "spin = 0;",
    "{{ const int ticket = ADD(next); while (serving != ticket) {rest};" + SECTION + "{nap} ++serving; }}",
    "if (i % 16 == 0) for (long end = ns(CLOCK_MONOTONIC) + {n}00; ns(CLOCK_MONOTONIC) < end;) ++own;",
    "sendto(fd, &hash, 8, 0, &peer, sizeof peer);", "NOTE(recv(fd, &word, 8, MSG_DONTWAIT)); NOTE(word);",
    "memset(bytes, i, {n}0); NOTE(((volatile char*)bytes)[{n}]);",
    "NOTE(flags[i]); flags[i] = 1;", "NOTE(mapped[{n} % 2]++);",
    "if (i == 3) nice({n} % 5 + gettid() % 3);"]
SHARED = """#include <stdlib.h>
    #include <string.h>
    #include <sys/mman.h>
    #include <sys/wait.h>
    #define MAP() mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)
    #define NOTE(value) (hash = hash * 31 + (value))
    #define ADD(word) __atomic_fetch_add(&word, 1, __ATOMIC_SEQ_CST)
    static pthread_mutex_t mutex;
    static volatile int spin, next, serving, flags[100];
    static volatile long* mapped;
    static char bytes[4000];
    static struct sockaddr_in peer;"""
START = """pthread_t threads[{count}];
    peer = (struct sockaddr_in){{AF_INET, htons(9), {{inet_addr(getenv("PEER"))}}}};
    mapped = MAP();
    if (!fork()) for (int i = 0; i < 50 || (_exit(0), 0); ++i) mapped[i % 2] += ns(CLOCK_MONOTONIC);
    for (int i = 0; i < {count}; ++i) pthread_create(threads + i, 0, i % 3 ? first : second, (void*)(long)fd);
    for (int i = 0; i < {count}; ++i) pthread_join(threads[i], (void**)&wide), printf("%lx\\n", wide);"""


def drawn_experiment(lab, seed, **host):
    draw = random.Random(seed)

    def thread(name):
        steps = "".join(step.format(n=draw.randint(1, 400),
                                    rest=draw.choice(["", "_mm_pause()", "sched_yield()"]),
                                    nap=draw.choice(["", "if (i % 32 == 0) usleep(40);"]))
                        for step in draw.choices(STEPS, k=draw.randint(2, 6)))
        return f"""static void* {name}(void* socket) {{
            long hash = 0, word = 0, fd = (long)socket;
            for (int i = 0; i < 100; ++i) {{ {steps} }}
            return (void*)NOTE(own); }}"""

    build(lab, START.format(count=draw.randint(2, 6)), draw.choice(["-O0", "-O2"]),
          SHARED + thread("first") + thread("second"))
    return experiment(*(program(index, "./poll", env={"PEER": f"198.18.0.{2 - index}"}) for index in (0, 1)),
                      host=host | {"cores": draw.randint(1, 8)})


def check_everywhere(lab, settings, with_kill):
    output = run_everywhere(lab, settings) if with_kill else lab.run(settings, "--threads", 1)
    assert output.digest == lab.run(settings, "--local", 2, "--epoch", "1ms", env=EVERY_ROUND).digest
    assert output.digest == lab.run(settings, env=BY_STEPS).digest
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_threads_do_the_same_everywhere(lab, seed):
    host = {0: {}, 1: {"stack": "linux"}}.get(seed % 6, {"cpu": "counted"})
    check_everywhere(lab, drawn_experiment(lab, seed, **host), with_kill=seed % 7 == 2)


# These make no call, so that threads get far between two. `twin` is another view of `mapped`.
QUIET = [
    WORK, "NOTE(table[{n} % 4]++);", "NOTE(table[(hash >> 3) & 63]);", "table[self * 8 + i % 8] = hash;",
    "if (i % {n} == 0) memory.byte = i;", "NOTE(memory.narrow);", "memory.high = 7;",
    "NOTE(ADD(memory.low));",
    "*(volatile long*)(bytes + self * {n} % 61) += i;", "NOTE(twin[{n} % 3]); mapped[i % {n} % 400] = i;",
    'asm volatile("rep movsb" : "+D"((char*){{bytes + self * 64}}), "+S"((char*){{bytes + i}}), '
    '"+c"((long){{{n}}}) : : "memory");', "memmove(bytes + 500 * self, bytes + {n}, {n}); NOTE(bytes[{n}]);",
    "NOTE(depth({n} % 20));", "NOTE(real = real * 0.99 + table[1]);", "_mm_pause();", "free(malloc({n}0));",
    "while (__atomic_exchange_n(&spin, 1, __ATOMIC_ACQUIRE)) {rest};" + SECTION + "spin = 0;",
    "{{ const int ticket = ADD(next); while (serving != ticket) {rest};" + SECTION + "++serving; }}",
    "if (i % 64 == 0) {{ for (rang = 0; !rang;) {rest}; NOTE(real); }}", "if (i % 50 == 0) NOTE(__rdtsc());",
    "if (i % 40 == 0) sendto(fd, &hash, 8, 0, &peer, sizeof peer);",
    "NOTE(*(table[5] == -1 ? (volatile int*)8 : table));"]
RESTS = ["", "", "_mm_pause()", "depth(2)", "++own", 'asm volatile("addsd %1, %0" : "+x"(real) : "x"(1.0))']
QUIET_HEAD = """static volatile long* twin;
    static __thread long signals;
    static int numbered;
    static void count(int signal) { rang = 1, signals = signals * 31 + own + table[0]; }
    __attribute__((noipa)) static long depth(long n) {
      volatile long kept = n;
      return n ? depth(n - 1) + kept : 0; }"""
QUIET_START = """const int file = memfd_create("", 0);
    ftruncate(file, 4096);
    twin = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
    mapped = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    peer = (struct sockaddr_in){{AF_INET, htons(9), {{inet_addr(getenv("PEER"))}}}};
    pthread_t threads[{count}];
    signal(SIGALRM, count), ualarm(7, 7);
    for (int i = 0; i < {count}; ++i) pthread_create(threads + i, 0, i % 3 ? first : second, (void*)(long)fd);
    sighold(SIGALRM);
    for (int i = 0; i < {count}; ++i) pthread_join(threads[i], (void**)&wide), printf("%lx\\n", wide);"""


@pytest.mark.parametrize("seed", range(2 * len(SEEDS)))
def test_threads_that_race_without_calls_do_what_single_steps_do(lab, seed):
    """On counted cores they look ahead. On others they nap, and so are followed by notes."""
    draw = random.Random(f"quiet {seed}")
    is_counted = seed % 4 != 3

    def thread(name):
        steps = "".join(step.format(n=draw.randint(1, 400),
                                    rest=draw.choice(RESTS) if is_counted else "usleep(1)")
                        for step in draw.choices(QUIET, k=draw.randint(2, 7)))
        return f"""static void* {name}(void* socket) {{
            long hash = 0, fd = (long)socket, self = ADD(numbered);
            double real = 0;
            for (int i = 0; i < 200; ++i) {{ {steps} {"" if is_counted else "if (self) usleep(i % 3);"} }}
            return (void*)NOTE(own + signals); }}"""

    build(lab, QUIET_START.format(count=draw.randint(2, 6)), draw.choice(["-O0", "-O2"]),
          SHARED + "\n" + QUIET_HEAD + thread("first") + thread("second"))
    host = {"cpu": "counted", "cores": draw.randint(2, 6)} if is_counted else {"cores": draw.choice([1, 3])}
    programs = (program(index, "./poll", env={"PEER": f"198.18.0.{2 - index}"}) for index in (0, 1))
    check_everywhere(lab, experiment(*programs, host=host), with_kill=seed == 1)


# Each party is a thread, or a process that shares only `mapped`. Times are in ns, and so is an instruction.
PARTIES = {"threads": """pthread_t threads[{count}];
               for (long i = 0; i < {count}; ++i) pthread_create(threads + i, 0, party, (void*)i);
               for (long i = 0; i < {count}; ++i) pthread_join(threads[i], 0);""",
           "processes": """for (long i = 0; i < {count}; ++i) if (!fork()) party((void*)i), _exit(0);
               while (wait(0) > 0);"""}
NOPS = 'asm volatile(".rept {}; nop; .endr" : : : "memory");'
WORKS = [NOPS, 'asm volatile("mov ${} / 2, %%ecx; 1: dec %%ecx; jnz 1b" : : : "rcx", "memory");']
# With the most that a round of each takes.
WAITS = {";": 4, "_mm_pause();": 206, "if (mapped[9]) break;": 8, "relax();": 8, "++own;": 8,
         "ns(CLOCK_MONOTONIC);": 60, "for (volatile int k = 0; k < 9; ++k);": 70}


def run_parties(lab, kind, count, party, report):
    build(lab, "mapped = MAP(); ns(CLOCK_MONOTONIC);" + PARTIES[kind].format(count=count) + report,
          functions=SHARED + f"""__attribute__((noipa)) static void relax(void) {{}}
          static void* party(void* number) {{
            const long self = (long)number;
            ns(CLOCK_MONOTONIC), ADD(mapped[8]);
            while (mapped[8] != {count});
            {party} return 0; }}""")
    settings = experiment(program(0, "./poll"),
                          host={"cpu": "counted", "cores": 4, "instruction_cost": "1ns"})
    output = lab.run(settings)
    assert output.digest == lab.run(settings, env=BY_STEPS).digest
    return [int(word) for word in output.text(0).split()]


@pytest.mark.parametrize("seed", range(len(WAITS) * len(SEEDS) // 6))
@pytest.mark.parametrize("kind", PARTIES)
def test_a_token_goes_round_a_drawn_ring_in_the_sum_of_its_work(lab, kind, seed):
    draw = random.Random(f"{kind} {seed}")
    wait, round_max = list(WAITS.items())[seed % len(WAITS)]
    count, work, turns = draw.randint(2, 4), 2 * draw.randint(10, 300), 60
    taken, = run_parties(lab, kind, count, f"""for (long turn = self; turn < {turns}; turn += {count}) {{
          while (mapped[0] != turn) {wait}
          if (turn == 0) mapped[1] = ns(CLOCK_MONOTONIC);
          {draw.choice(WORKS).format(work)}
          if (turn == {turns} - 1) mapped[2] = ns(CLOCK_MONOTONIC);
          mapped[0] = turn + 1; }}""", 'printf("%ld", mapped[2] - mapped[1]);')
    assert work <= taken / turns <= work + round_max + 16


@pytest.mark.parametrize("seed", SEEDS[:len(SEEDS) // 2])
@pytest.mark.parametrize("kind", PARTIES)
def test_a_flag_that_is_set_once_is_seen_at_its_time_by_one_that_waits_and_one_that_looks(lab, kind, seed):
    draw = random.Random(f"{kind} {seed}")
    work = 2 * draw.randint(100, 900)
    report = 'for (int i = 2; i < 5; ++i) printf("%ld ", mapped[i] - mapped[1]);'
    waited, missed, seen = run_parties(lab, kind, 3, f"""
        if (self == 0) {{ mapped[1] = ns(CLOCK_MONOTONIC); {draw.choice(WORKS).format(work)} mapped[0] = 1; }}
        if (self == 1) {{ while (!mapped[0]); mapped[2] = ns(CLOCK_MONOTONIC); }}
        for (long time; self == 2 && !mapped[4];)
          time = ns(CLOCK_MONOTONIC), mapped[3 + mapped[0]] = time;""", report)
    assert work + 20 <= waited <= work + 60
    assert work - 60 <= missed <= work + 10 and work - 10 <= seen <= work + 60


WOKEN_IN_VAIN = """static void* work(void* socket) {
    for (int i = 0; i < 100; ++i) {
      for (volatile int k = 0; k < 3000 + gettid() % 7 * 100;) for (int j = 0; j < 500; ++j) ++k;
      sendto((long)socket, &i, 4, 0, &peer, sizeof peer);
    }
    return 0; }
    static void* watch(void* socket) {
      const int set = epoll_create(1);
      struct epoll_event event = {EPOLLIN | EPOLLET};
      epoll_ctl(set, EPOLL_CTL_ADD, (long)socket, &event);
      for (;;) epoll_wait(set, &event, 1, -1); }"""


def test_an_arrival_makes_no_bystander_give_way(lab):
    """Which thread is the current one during an event depends on the waits that were spared."""
    build(lab, """peer = (struct sockaddr_in){AF_INET, htons(9), {inet_addr(getenv("PEER"))}};
        pthread_t threads[4];
        for (int i = 0; i < 4; ++i) pthread_create(threads + i, 0, i ? work : watch, (void*)(long)fd);
        for (int i = 1; i < 4; ++i) pthread_join(threads[i], 0);
        puts("done");""", "-O2", SHARED + "\n" + WOKEN_IN_VAIN)
    programs = (program(index, "./poll", env={"PEER": f"198.18.0.{2 - index}"}) for index in (0, 1))
    check_everywhere(lab, experiment(*programs, host={"cpu": "counted", "cores": 4}), with_kill=False)


@pytest.mark.parametrize("seed", SEEDS[:len(SEEDS) // 2])
def test_processes_at_a_bare_spin_lock_get_it_as_they_would_by_steps(lab, seed):
    draw = random.Random(seed)
    turns = run_parties(lab, "processes", draw.randint(2, 4), f"""for (int turn = 0; turn < 5; ++turn) {{
          while (__atomic_exchange_n(mapped, 1, __ATOMIC_ACQUIRE)) {draw.choice([";", "++own;"])}
          mapped[1] = mapped[1] * 5 % 1000003 + self, ++mapped[2];
          for (volatile int k = 0; k < {draw.randint(10, 900)}; ++k) ++own;
          mapped[0] = 0;
          {draw.choice(WORKS).format(40)} }}""", 'printf("%ld %ld", mapped[1], mapped[2]);')[1]
    assert turns in (10, 15, 20)


def test_a_long_wait_of_theirs_is_foreseen(lab):
    """Each try would take the turn from another real process, for half an hour."""
    build(lab, """mapped = MAP(), mapped[0] = 1;
        for (int i = 0; i < 3; ++i) {
          if (fork()) continue;
          while (__atomic_exchange_n(mapped, 1, __ATOMIC_ACQUIRE));
          ++mapped[1], mapped[0] = 0, _exit(0);
        }
        usleep(80000), mapped[0] = 0;
        while (wait(0) > 0);
        printf("%ld", mapped[1]);""", functions=SHARED)
    assert lab.run(experiment(program(0, "./poll"), host={"cpu": "counted", "cores": 4})).text(0) == "3"
