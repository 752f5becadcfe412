"""What one thread does takes no output, cost or warning from another."""
import pytest

from harness import GUESTS, experiment, fat_tree, program

from .test_skipped_polling import build

COUNTED = {"cpu": "counted"}
START = "pthread_t other; pthread_create(&other, 0, beside, 0);"
JOIN = "pthread_join(other, 0);"
AWAIT_END = "signal(SIGTERM, ring); pause(); rang = 0;"
COMPUTE = "for (long i = 0; i < {}; ++i) own ^= own * 31 + i;"


def run(lab, body, beside="", status=0, stop="1000s", **host):
    build(lab, body, functions=f"static void* beside(void* unused) {{ {beside} return 0; }}")
    return lab.run(experiment(program(0, "./poll"), host=host, stop=stop), status=status)


@pytest.mark.parametrize("host", [{}, {"cores": 2}, COUNTED | {"call_cost": "10ns"}], ids=str)
def test_a_poller_does_not_use_up_the_grace_of_a_thread_that_reports(lab, host):
    report = 'usleep(150000); for (int i = 0; i < 100000; ++i) printf("%ld ", ns(CLOCK_MONOTONIC)); rang = 1;'
    output = run(lab, AWAIT_END + START + report + JOIN, "while (!rang) sched_yield();", stop="1ms", **host)
    assert len(output.text(0).split()) == 100_000 and output.summary["unsupported_calls"] == {}


def test_seconds_of_calls_at_the_end_are_within_the_bound(lab):
    work = 'for (int i = 0; i < 5500000; ++i) close(dup(0)), ns(CLOCK_MONOTONIC); puts("report");'
    assert run(lab, AWAIT_END + work, stop="1ms").text(0) == "report\n"


def test_counted_computation_at_the_end_has_the_whole_grace(lab):
    work = COMPUTE.format(6_000_000)
    output = run(lab, AWAIT_END + START + work + JOIN + 'puts("report");', work, stop="1ms", **COUNTED,
                 cores=2, instruction_cost="100ns", free_until="clock")
    assert output.text(0) == "report\n"


@pytest.mark.parametrize("work, host", [("for (;;) close(dup(0));", {"call_cost": "100us"}),
                                        (COMPUTE.format(10**12), COUNTED | {"instruction_cost": "9ns"})])
def test_a_program_that_still_works_when_its_grace_ends_fails_the_run(lab, work, host):
    output = run(lab, AWAIT_END + "sleep(162);" + work, status=1, stop="1s", **host)
    assert "was still working" in output.summary["reason"]


@pytest.mark.parametrize("sender_is_first", [True, False])
def test_stamped_sends_beside_a_computation_are_paid_for(lab, sender_is_first):
    sends = """const int out = socket(AF_INET, SOCK_DGRAM, 0);
        const struct sockaddr_in peer = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
        for (int i = 0; i < 500; ++i) sendto(out, &(long){us()}, 8, 0, &peer, sizeof peer);"""
    first, second = (sends, COMPUTE.format(60_000_000))[::1 if sender_is_first else -1]
    body = "start = us();" + START + first + JOIN + 'printf("%ld", us() - start);'
    assert 1000 <= int(run(lab, body, second, call_cost="1us").text(0)) < 1040


def test_a_poller_is_not_blind_after_anothers_computation(lab):
    body = START + 'start = ns(CLOCK_MONOTONIC); while (!rang) ++own, us();'
    output = run(lab, body + 'printf("%ld", ns(CLOCK_MONOTONIC) - start);',
                 COMPUTE.format(10**8) + "rang = 1;")
    assert int(output.text(0)) < 2500  # its first turn


def test_a_spinner_makes_at_most_one_round_after_its_flag_is_set(lab):
    build(lab, """for (int i = 0; i < 1500; ++i) {
            char line[99];
            rang = memory.wide = 0;""" + START + """usleep(50000);
            for (int k = 0; k < i % 20; ++k) snprintf(line, sizeof line, "job %d of %d", k, i);
            rang = 1;
            const long seen = memory.wide;""" + JOIN + 'printf("%ld ", memory.wide - seen); }', functions="""
        __attribute__((noipa)) static int is_over(void) { return rang; }
        __attribute__((noipa)) static void count(void) { ++memory.wide; }
        static void* beside(void* unused) { while (!is_over()) count(); return 0; }""")
    output = lab.run(experiment(program(0, "./poll"), stop="1000s",
                                host=COUNTED | {"cores": 2, "instruction_cost": "1ns"}))
    rounds = output.text(0).split()
    assert len(rounds) == 1500 and set(rounds) <= {"0", "1"}


@pytest.mark.parametrize("instruction_ps", [3, 15, 135])
def test_a_byte_of_a_copy_costs_an_eighth_of_an_instruction(lab, instruction_ps):
    body = """static char bytes[8000000]; void* to = bytes; wide = sizeof bytes; start = ns(CLOCK_MONOTONIC);
              asm volatile("rep stosb" : "+D"(to), "+c"(wide) : "a"(0) : "memory");
              printf("%ld", ns(CLOCK_MONOTONIC) - start);"""
    taken = int(run(lab, body, **COUNTED, instruction_cost=f"{instruction_ps}ps").text(0))
    assert 0 <= taken - 1000 * instruction_ps < 50


@pytest.mark.parametrize("rate, is_limited", [("400Gbps", True), ("1Gbps", False)])
def test_a_polling_neighbour_does_not_hide_that_calls_limited_a_flow(lab, rate, is_limited):
    build(lab, "for (;;) ns(CLOCK_MONOTONIC);")
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n0,1,4000000,200000\n")
    programs = program("all", GUESTS / "transport", "{index}", "{flows}"), program("all", "./poll")
    output = lab.run(experiment(*programs, traffic={"file": "one.csv"}, host={"call_cost": "100ns"},
                                topology=fat_tree(1, 1, 2, rate=rate, mtu=1500)))
    assert ("cost of calls limited" in output.process.stdout + output.process.stderr) == is_limited


def test_small_writes_count_by_their_bytes_towards_the_bound_at_the_end(lab):
    """These take 57 s of its 60 s. With 32 bytes more for each of the last, they would not fit."""
    work = """static char bytes[1 << 20];
        const int file = open("log", 0101, 0600);
        for (int i = 0; i < 900; ++i) pwrite(file, bytes, sizeof bytes, 0);
        for (int i = 0; i < 2000000; ++i) write(1, "x", 1);"""
    assert run(lab, AWAIT_END + work, stop="1ms").text(0) == "x" * 2_000_000


@pytest.mark.parametrize("work, host", [
    ("for (int i = 0; i < 11000000; ++i) ns(CLOCK_MONOTONIC);", {}),
    ("while (++memory.wide < 6000000) recv(fd, &byte, 1, 0);", COUNTED),
    ("for (start = us(); us() < start + 1000000;); while (++own < 100000) __rdtsc();", {"cores": 2})])
def test_a_loop_that_counts_its_polls_at_the_end_gets_to_its_report(lab, work, host):
    output = run(lab, AWAIT_END + work + 'puts("report");', stop="1ms", **host)
    assert output.text(0) == "report\n" and output.summary["unsupported_calls"] == {}


@pytest.mark.parametrize("work", ["++own;", "if (wide > 49000000) for (volatile int i = 0; i < 2000; ++i);"])
def test_one_that_drains_for_a_set_time_backs_off_though_it_counts_or_has_long_rounds(lab, work):
    drain = f"""for (start = ns(CLOCK_MONOTONIC); (wide = ns(CLOCK_MONOTONIC) - start) < 52000000;) {work}
        printf("%ld", wide);"""
    assert 52_000_100 < int(run(lab, AWAIT_END + drain, stop="1ms").text(0)) < 52_100_000


def test_but_not_before_a_real_host_would_have_met_its_timeout(lab):
    count = """for (start = ns(CLOCK_MONOTONIC); ++own < 6000000 && wide < 1000000000;)
          wide = ns(CLOCK_MONOTONIC) - start;
        printf("%ld", wide);"""
    assert run(lab, AWAIT_END + count, stop="1ms").text(0) == "59999990"


@pytest.mark.parametrize("polls", [10**12, 5_500_000])
def test_one_that_drains_until_an_alarm_backs_off_and_one_that_outlasts_it_goes_on(lab, polls):
    until = "!rang" if polls > 10**9 else f"own < {polls}"
    drain = f"""for (alarm(1); {until}; ++own) recv(fd, &byte, 1, 0);
        printf("%d %ld", rang, own);"""
    rang, made = map(int, run(lab, AWAIT_END + drain, stop="1ms").text(0).split())
    assert rang and (5_000_000 < made < 5_100_000 if polls > 10**9 else made == polls)
