"""Drawn programs of racing threads give one result, however they are run."""
import os
import random

import pytest

from harness import experiment, program, slowlight
from stock import run_everywhere

from .test_skipped_polling import EVERY_ROUND, build

SEEDS = range(int(os.environ.get("SLOWLIGHT_TEST_SEEDS", 6)))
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
    "memset(bytes, i, {n}0); NOTE(((volatile char*)bytes)[{n}]);"]
SHARED = """#include <stdlib.h>
    #include <string.h>
    #define NOTE(value) (hash = hash * 31 + (value))
    #define ADD(word) __atomic_fetch_add(&word, 1, __ATOMIC_SEQ_CST)
    static pthread_mutex_t mutex;
    static volatile int spin, next, serving;
    static char bytes[4000];
    static struct sockaddr_in peer;"""
START = """pthread_t threads[{count}];
    peer = (struct sockaddr_in){{AF_INET, htons(9), {{inet_addr(getenv("PEER"))}}}};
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
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_threads_do_the_same_everywhere(lab, seed):
    host = {0: {}, 1: {"stack": "linux"}}.get(seed % 6, {"cpu": "counted"})
    check_everywhere(lab, drawn_experiment(lab, seed, **host), with_kill=seed % 7 == 2)
