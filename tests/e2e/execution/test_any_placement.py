"""Nothing that a host does, or that the summary says of it, follows horizons or what its memory once held."""
import os
import random
import re

import pytest

from differing_hosts import pair
from harness import GUESTS, experiment, fat_tree, program, slowlight

from .test_drawn_threads import SEEDS, SHARED, drawn_experiment
from .test_skipped_polling import build

POISONED = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "stale_bytes"}
COUNTED = {"cpu": "counted"}


def outcome(output):
    summary = output.summary
    return summary["digest"], summary["virtual_ns"], summary["polling"], output.host_files()


def check_placements(lab, settings, seed=0):
    draw = random.Random(seed)
    alone = lab.run(settings, "--threads", 1)
    cut = {**POISONED, "SLOWLIGHT_JITTER": str(seed + 1)}
    assert outcome(lab.run(settings, "--epoch", f"{draw.randint(1, 20)}ms", env=cut)) == outcome(alone)
    spread = lab.run({**settings, "sync": draw.choice(["strict", "causal"])}, "--local", 2, env=POISONED)
    assert outcome(spread) == outcome(alone)
    return alone


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_threads_whose_calls_are_nearly_free(lab, seed):
    cost = ["0ns", "400ps", "999ps"][seed % 3]
    check_placements(lab, drawn_experiment(lab, f"free {seed}", **COUNTED, call_cost=cost), seed)


def test_a_lone_thread_whose_calls_are_free(lab):
    build(lab, """for (long i = 0; i < 30000; ++i) {
          for (long k = 0; k < 10 + i % 37; ++k) own += k;
          if (recv(fd, &byte, 1, 0) < 0) sched_yield();
          if (i % 3 == 0) __rdtsc();
          if (i % 500 == 0)
            sendto(fd, &i, 1, 0, &(struct sockaddr_in){AF_INET, 9, {inet_addr("198.18.0.2")}}, 16);
        }
        printf("%ld", ns(CLOCK_MONOTONIC));""")
    check_placements(lab, pair(program(0, "./poll"), host={**COUNTED, "call_cost": "0ns"}))


DRAWING = """static int compare(const int* first, const int* second) { return *first - *second; }
    static void* work(void* unused) {
      long hash = 0;
      for (int i = 0; i < 1000; ++i) {
        unsigned seed, numbers[8];
        asm volatile("rdrand %0" : "=r"(seed) : : "cc");
        for (int k = 0; k < 8; ++k) numbers[k] = rand_r(&seed) % 1000;
        qsort(numbers, 8, 4, compare);
        NOTE(numbers[4]);
      }
      return (void*)hash; }"""
FOUR_THREADS = """pthread_t threads[4];
    for (long i = 0; i < 4; ++i) pthread_create(threads + i, 0, work, (void*)i);
    for (int i = 0; i < 4; ++i) pthread_join(threads[i], (void**)&wide), printf("%ld ", wide);"""


def test_threads_draw_by_rdrand_in_the_order_of_their_times(lab):
    build(lab, FOUR_THREADS, functions=f"{SHARED}\n{DRAWING}")
    output = check_placements(lab, pair(program("all", "./poll"), host={**COUNTED, "cores": 4}))
    assert output.text(0) in slowlight("replay", output.path, "--host", 0).stdout


def test_a_scaled_time_of_zero_is_no_curve(lab):
    """The thread's proof gets the memory of a datagram that has waited."""
    build(lab, """static char text[9000];
        memset(text, 'a', sizeof text);
        for (int bytes = 4000; bytes < 9000; bytes += 250) {
          pthread_t thread;
          sendto(fd, text, bytes, 0, &(struct sockaddr_in){AF_INET, htons(9), {inet_addr("127.0.0.1")}}, 16);
          usleep(100), recv(fd, text, bytes, 0);
          pthread_create(&thread, 0, watch, 0), pthread_join(thread, 0);
        }
        puts("done");""", functions=SHARED + """
        static volatile long limit = 3;
        static void* watch(void* unused) {
          for (long start = ns(CLOCK_MONOTONIC); (ns(CLOCK_MONOTONIC) - start) / 1000000 < limit;);
          return 0; }""")
    assert check_placements(lab, pair(program(0, "./poll"), host=COUNTED)).text(0) == "done\n"


@pytest.mark.parametrize("seed", SEEDS[:len(SEEDS) // 2])
def test_mixed_stacks_beside_rdma_end_at_one_time(lab, seed):
    draw = random.Random(seed)
    build(lab, f"""static char data[4000];
        const struct sockaddr_in to = {{AF_INET, htons(9), {{inet_addr("198.18.0.1")}}}};
        for (int i = 0; i < 100; ++i) {{
          nanosleep(&(struct timespec){{0, {draw.randint(400, 700)}}}, 0);
          for (int k = 0; k < 8; ++k) sendto(fd, data, sizeof data, 0, &to, sizeof to);
        }}""")
    links = [{"between": [0, "left"], "rate": "100Gbps"}, [1, "left"], ["2-3", "right"], ["left", "right"]]
    settings = experiment(
        program(1, "true"), program(2, "./poll", start=f"{draw.randint(30000, 32000)}ns"),
        topology={"graph": {"hosts": 4, "switches": ["left", "right"], "links": links}, "rate": "800Gbps",
                  "latency": "2us", "mtu": 4200},
        switch={"port_buffer": "4MB"}, host={"rdma": {}, "overrides": [{"hosts": 1, "stack": "linux"}]})
    check_placements(lab, settings, seed)


@pytest.mark.parametrize("cpu", [{}, {"cores": 4}, {**COUNTED, "cores": 2}])
def test_an_rdma_poller_makes_the_same_calls_everywhere(lab, cpu):
    settings = experiment(program("all", GUESTS / "rdma", "{index}", "{flows}", "--poll", 1), stop="1ms",
                          topology=fat_tree(1, 2, 4), host={"nics": 3, "rdma": {}, **cpu},
                          traffic={"duration": "1ms", "incast": {"senders": 6, "size": "64kB", "load": 0.03}})
    check_placements(lab, settings)


def test_the_call_log_leaves_computation_out_of_a_call(lab):
    build(lab, """for (int i = 0; i < 10; ++i) {
          for (long k = 0; k < 20000 + 999 * i; ++k) own += k;
          getppid();
        }""")
    output = lab.run(pair(program(0, "./poll"), host=COUNTED, trace={"arrivals": [0]}))
    log = slowlight("replay", output.path, "--host", 0, "--strace")
    lengths = re.findall(r"getppid\(.*<(.*)>", log.stdout + log.stderr)
    assert len(lengths) == 10 and len(set(lengths)) == 1
