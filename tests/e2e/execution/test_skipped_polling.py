"""The rounds of a polling loop that can be proven are skipped, and no result shows it."""
import os
import random
import subprocess

import pytest

from harness import GUESTS, experiment, fat_tree, program, slowlight
from stock import run_everywhere

HEAD = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
static volatile struct { unsigned low; int high; long wide; short narrow; char byte; } memory;
static __thread volatile long own;
static volatile int rang, table[64];
static void ring(int signal) { rang = 1; }
static void* set(void* unused) { while (!memory.wide) sched_yield(); rang = 1; return unused; }
static long ns(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
static long us(void) {
  struct timeval time;
  gettimeofday(&time, 0);
  return time.tv_sec * 1000000 + time.tv_usec;
}
"""
MAIN = """
int main(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), poller = epoll_create(1);
  bind(fd, (void*)&(struct sockaddr_in){AF_INET, htons(9)}, 16);
  signal(SIGALRM, ring);
  char byte;
  struct epoll_event event;
  struct iovec part = {&byte, 1};
  struct msghdr header = {.msg_iov = &part, .msg_iovlen = 1};
  long wide = 0, start = 0, ticks = 0;
  int narrow = 0;
"""
VARIABLES = ["wide", "narrow", "own", "memory.low", "memory.high", "memory.wide", "memory.narrow"]
POLLS = ["recv(fd, &byte, 1, 0) > 0", "recvmsg(fd, &header, 0) > 0", "epoll_wait(poller, &event, 1, 0) > 0",
         "ns(CLOCK_MONOTONIC) - start > {limit}0", "(long)__rdtsc() - ticks > {limit}0",
         "({a} = ns(CLOCK_REALTIME)) == 5", "(_mm_pause(), 0)", "sched_yield()", "({a} = us()) == 5"]
STEADY = ["++{a};", "{a} += {small};", "{a} -= {limit};", "{a} = {b} * {small};", "{a} = {b} - {limit};",
          "if ({a} == {limit}) {b} += 7;", "if ({a} > {b}) {b} = {a};", "if ((++{a} & 0x3fff) == 0) --{b};",
          "if ((unsigned){a} < {limit}) ++{b};", "{a} = {b} << {small};", "memory.byte = {small};"]
UNSTEADY = ["{a} += {b};", "{a} ^= {b};", "++table[{a}++ & 63];", "{a} = {b} / 1000;", "{a} |= {b};",
            "if (++{a} >> 13 & 1) ++{b};", "{b} += __builtin_parity(++{a});", "++memory.byte;"]
EVERY_ROUND = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "skipping"}
SENDER = "for i in $(seq 30); do sleep 0.00037; echo > /dev/udp/h0/9; done"


def build(lab, body, level="-O2", functions=""):
    subprocess.run(["cc", level, "-fwrapv", "-w", "-pthread", "-xc", "-", "-o", lab.inputs / "poll"],
                   input=HEAD + functions + MAIN + body + "}", text=True, check=True)


def random_loop(draw):
    def fill(text):
        return text.format(a=draw.choice(VARIABLES), b=draw.choice(VARIABLES), small=draw.randint(1, 15),
                           limit=draw.randint(5000, 90000))

    lines = [f"if ({poll}) break;" for poll in draw.choices(POLLS, k=draw.randint(1, 2))]
    lines += draw.choices(STEADY, k=draw.randint(0, 4)) + draw.choices(UNSTEADY, k=int(draw.random() < 0.2))
    draw.shuffle(lines)
    starts = "".join(f"{name} = {draw.choice([0, 2**31, 2**32, 2**63]) - draw.randint(1, 50000)};"
                     for name in VARIABLES)
    shown = "".join(f'printf("%ld ", (long){name});' for name in [*VARIABLES, "memory.byte", "table[5]"])
    return f"""{starts} rang = 0; ualarm(900, 0); start = ns(CLOCK_MONOTONIC); ticks = __rdtsc();
               while (!rang) {{ {" ".join(map(fill, lines))} }}
               {shown} printf("%ld\\n", ns(CLOCK_MONOTONIC));"""


def calls_made(output):
    return sum(row["calls"] for row in output.summary["polling"])


@pytest.mark.parametrize("seed", range(6))
def test_random_loops_end_as_if_every_round_were_made(lab, seed):
    draw = random.Random(seed)
    build(lab, "".join(random_loop(draw) for _ in range(40)), ["-O2", "-O0", "-Os"][seed % 3])
    host = {"uptime": "1995ms", "call_cost": draw.choice(["10ns", "10ns", "12500ps"])}
    settings = experiment(program(0, "./poll"), program(7, "bash", "-c", SENDER), host=host)
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    assert skipped.text(0).splitlines() == plain.text(0).splitlines() and skipped.digest == plain.digest
    assert calls_made(skipped) < 0.9 * calls_made(plain)


# Ways to tell the time, each with the nanoseconds of its unit.
CLOCKS = {"us()": 1000, "ns(CLOCK_MONOTONIC) / 1000": 1000, "ns(CLOCK_REALTIME) >> 7": 128,
          "(unsigned long)ns(CLOCK_MONOTONIC) / 1000000": 1e6, "seconds()": 1e9, "us() * 1000": 1,
          "(int)(ns(CLOCK_MONOTONIC) / 100)": 100, "ns(CLOCK_MONOTONIC) * 1e-9": 1e9,
          "(long)(ns(CLOCK_MONOTONIC) * 0.37)": 1 / 0.37, "__rdtsc() / 3e9": 1e9, "ns(CLOCK_MONOTONIC)": 1}
ASIDES = ["", "", "", "++pair.one, ++pair.other;", "last = now;", "sum += now;",
          "wide += (long)now % 7 == 3;",
          "if (now == middle) ++narrow;", "if (1 / (now - middle + 0.5) > 0) own = 1;", "memory.high = now;",
          "if (now > last) last = now, ++narrow;", "copy = *(struct pair*)&pair, pair.one = now;"]
EVENT_POLLS = [*POLLS[:3], "recv(ends[0], &byte, 1, MSG_DONTWAIT) > 0", "0",
               "recvmmsg(fd, &(struct mmsghdr){{header}}, 1, 0, &(struct timespec){{0}}) > 0"]
SETTINGS = ["", "timerfd_settime(timer, 0, &never, 0);", "timerfd_settime(timer, 0, &never, 0);",
            "timerfd_settime(timer, TFD_TIMER_ABSTIME, &once, 0);", "timerfd_settime(timer, 0, &once, 0);"]
EVENT_HEAD = """#include <sys/timerfd.h>
    struct mmsghdr { struct msghdr header; unsigned bytes; };
    static struct pair { long one, other; } pair, copy;
    static struct itimerspec never, once;
    static int timer, ends[2];
    static double seconds(void) {
      struct timeval time;
      gettimeofday(&time, &(struct timezone){0});
      return time.tv_sec % 1000 + time.tv_usec / 1e6; }"""
EVENT_START = """timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK);
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN});
    epoll_ctl(poller, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN | EPOLLET});"""


def event_loop(draw):
    """It waits for one deadline after another, of which it has a few, as libevent does."""
    clock, unit_ns = draw.choice(list(CLOCKS.items()))
    return f"""{{ static __typeof__({clock}) deadlines[3], middle, last, sum;
        for (int job = 0; job < 12; ++job) {{
          const long wait = 20000 + (job * job * {draw.randint(1, 90000)}) % 300000;
          const __typeof__(last) first = {clock};
          deadlines[job % 3] = first + wait / {unit_ns:f};
          middle = first + wait / {unit_ns:f} / 2;
          start = ns(CLOCK_MONOTONIC) + {draw.randint(1, 400000)};
          once.it_value = (struct timespec){{start / 1000000000, start % 1000000000}};
          for (volatile __typeof__(last)* next = deadlines + job % 3;;) {{
            {draw.choice(SETTINGS)}
            if ({draw.choice(EVENT_POLLS).format()}) recv(fd, &byte, 1, 0), ++ticks;
            const __typeof__(last) now = {clock};
            {draw.choice(ASIDES)}
            if (now {draw.choice([">", ">="])} *next) break;
          }}
          printf("%ld %ld %d %ld %d %ld %ld %a %a\\n", ns(CLOCK_MONOTONIC), wide, narrow, ticks, memory.high,
                 pair.one + pair.other, copy.one, (double)last, (double)sum);
        }} }}"""


@pytest.mark.parametrize("seed", range(int(os.environ.get("SLOWLIGHT_TEST_SEEDS", 6))))
def test_drawn_event_loops_end_as_if_every_round_were_made(lab, seed):
    draw = random.Random(f"events {seed}")
    build(lab, EVENT_START + "".join(event_loop(draw) for _ in range(20)), ["-O2", "-O0", "-Os"][seed % 3],
          EVENT_HEAD)
    host = draw.choice([{}, {}, {"call_cost": "12500ps"}, {"call_cost": "7ns", "cores": 2}])
    host = {3: {"cpu": "counted"}, 4: {"call_cost": 0}}.get(seed % 6, host) | {"uptime": "1985ms"}
    settings = experiment(program(0, "./poll"), program(7, "bash", "-c", SENDER), host=host,
                          topology=fat_tree(latency="100us"))
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    spread = lab.run(settings, "--local", 2, "--threads", 1)
    assert skipped.text(0).splitlines() == plain.text(0).splitlines()
    assert skipped.digest == plain.digest == spread.digest and calls_made(skipped) == calls_made(spread)


def test_a_time_is_rounded_as_it_was_when_it_became_a_double(lab):
    build(lab, """for (volatile double now, end = 1L << 59; narrow++ < 4;) {
          for (start = ns(CLOCK_MONOTONIC) + 300037 * narrow - (1L << 59), now = 0; now < end; ++wide) {
            volatile long time = ns(CLOCK_MONOTONIC) - start;
            _MM_SET_ROUNDING_MODE(_MM_ROUND_UP), now = time, _MM_SET_ROUNDING_MODE(_MM_ROUND_DOWN);
          }
          printf("%ld ", wide);
        }""")
    settings = experiment(program(0, "./poll"))
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    assert skipped.text(0) == plain.text(0) and calls_made(skipped) < calls_made(plain) / 10


def test_an_event_loop_that_sets_its_timer_in_every_round_waits_for_minutes(lab):
    build(lab, EVENT_START + """for (int job = 1; job <= 300; ++job) {
          for (const double end = seconds() + 0.9; seconds() < end && seconds() > end - 1;)
            timerfd_settime(timer, 0, &never, 0), epoll_wait(poller, &event, 1, 0);
        }
        printf("%ld", us() % 1000000000);""", functions=EVENT_HEAD)
    output = lab.run(experiment(program(0, "./poll"), stop="300s"))
    assert int(output.text(0)) == pytest.approx(270_000_000, abs=600)


@pytest.mark.parametrize("body, host", [
    ("", {"call_cost": 0}), ("++pair.one, ++pair.other;", {}), ("recv(ends[0], &byte, 1, MSG_DONTWAIT);", {}),
    ("recvmmsg(fd, &(struct mmsghdr){header}, 1, 0, &(struct timespec){0});", {}), ("seconds();", {}),
    ("struct mmsghdr all[64]; for (int i = 0; i < 64; ++i) all[i].header = header;"
     "recvmmsg(fd, all, 64, 0, 0);", {}),
    ("if (__rdtsc() / 3e9 < 0.5) break;", {"cpu": "counted"}), ("", {"cpu": "counted", "call_cost": 0})])
def test_loops_of_every_listed_kind_are_skipped(lab, body, host):
    build(lab, EVENT_START + f"""for (start = ns(CLOCK_MONOTONIC); ns(CLOCK_MONOTONIC) - start < 1e9;) {{
            {body} }}""", functions=EVENT_HEAD)
    output = lab.run(experiment(program(0, "./poll"), host=host))
    assert output.summary["virtual_ns"] >= 1e9 and calls_made(output) < 1_000_000


@pytest.mark.parametrize("poll", POLLS)
def test_a_wait_of_seconds_takes_few_calls(lab, poll):
    build(lab, f"""alarm(3);
                   while (!rang && !({poll.format(a="own", limit=10**14)})) ++wide;
                   printf("%ld", wide);""")
    output = lab.run(experiment(program(0, "./poll")))
    assert int(output.text(0)) == pytest.approx(300_000_000, abs=300) and calls_made(output) < 1_000_000


def test_skipping_is_the_same_everywhere_and_counts_its_instructions(lab):
    """The second loop loses its turn at the end of a slice. A replay that lists the calls skips none."""
    build(lab, """while (recv(fd, &byte, 1, 0) < 0 && ns(CLOCK_MONOTONIC) && __rdtsc()) ++wide;
                  pthread_create(&(pthread_t){0}, 0, set, 0);
                  while (!rang) ++memory.wide;
                  printf("%ld %ld\\n", wide, memory.wide);""")
    programs = program(0, "./poll"), program(7, "bash", "-c", SENDER, start="1ms")
    output = run_everywhere(lab, experiment(*programs), kill_ns=500_000)
    assert calls_made(output) < int(output.text(0).split()[0])
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout


@pytest.mark.parametrize("sync", ["strict", "causal"])
def test_a_skip_ends_with_a_run_whose_end_was_not_known(lab, sync):
    build(lab, """signal(SIGTERM, ring);
                  while (!rang && !sched_yield()) ++wide;
                  printf("%ld rounds\\n", wide);""")
    (lab.inputs / "flows.csv").write_text("src,dst,bytes,start_ns\n0,1,100000,20000000\n")
    programs = program("0-1", GUESTS / "transport", "{index}", "{flows}"), program(7, "./poll")
    settings = experiment(*programs, sync=sync, traffic={"file": "flows.csv"})
    plain = lab.run(settings, env=EVERY_ROUND)
    alone, spread = lab.run(settings), lab.run(settings, "--local", 3)
    assert plain.text(7).endswith(" rounds\n") and plain.digest == alone.digest == spread.digest
    assert calls_made(alone) == calls_made(spread) < calls_made(plain) / 10
