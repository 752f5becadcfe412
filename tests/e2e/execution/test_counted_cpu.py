"""host.cpu: counted, and host.cores."""
import random
import subprocess

import pytest

from harness import GUESTS, ROOT, TEST_GUESTS, experiment, fat_tree, flow_experiment, program, slowlight
from stock import run_everywhere

from .test_skipped_polling import EVERY_ROUND, POLLS, SENDER, STEADY, build, calls_made, random_loop

CPUS, SPIN_LOCKS = TEST_GUESTS / "cpus", TEST_GUESTS / "spin_locks"
COUNTED = {"cpu": "counted"}


def times(lab, case, **host):
    lines = lab.run(experiment(program(0, CPUS, case), host=host)).text(0).splitlines()
    return {name: int(value) for name, value in map(str.split, lines)}


def test_each_kind_of_work_takes_its_cost(lab):
    seen = times(lab, "costs", cpu="counted", instruction_cost="80ps", call_cost="1us", packet_cost="2us",
                 byte_cost="500ps")
    assert 20_000 < seen.pop("clocks") < 28_000
    assert seen == pytest.approx({"instructions": 80_000, "stores": 10_000, "calls": 1e6, "crash": 800,
                                  "packets": 3.5e6}, rel=0.01)


def test_a_tcp_message_is_delayed_by_the_costs_of_both_its_ends(lab):
    seen = times(lab, "one_way", cpu="counted", cores=2, packet_cost="1ms")
    assert seen["byte"] == pytest.approx(2e6, rel=0.05)


def test_start_up_can_be_free_and_no_interval_is_too_short(lab):
    assert times(lab, "start_up", **COUNTED, uptime="0s")["first"] > 135_000
    seen = times(lab, "start_up", **COUNTED, uptime="0s", free_until="clock")
    assert seen["first"] < 200 and seen["later"] == pytest.approx(135_000, abs=100)


def test_a_script_that_times_its_children_sees_their_work(lab):
    script = f"date +%N; {CPUS} untimed; date +%N"
    intervals = []
    for command in script, script.replace("untimed", "none"):
        before, after = lab.run(experiment(program(0, "sh", "-c", command), host=COUNTED)).text(0).split()
        intervals.append(int(after) - int(before))
    assert intervals[0] - intervals[1] == pytest.approx(135_000, rel=0.05)


def test_pythons_imports_are_free_only_if_clocks_do_not_end_start_up(lab):
    script = """import asyncio, time; time.sleep(1e-9); start = time.monotonic_ns()
sum(range(10_000)); print(start, time.monotonic_ns() - start)"""
    hosts = COUNTED | {"uptime": "0s", "overrides": [{"hosts": 1, "free_until": "network"}]}
    output = lab.run(experiment(program([0, 1], "/usr/bin/python3", "-c", script), host=hosts))
    (paid, work), (free, same_work) = (map(int, output.text(host).split()) for host in (0, 1))
    assert paid > 5e6 and free < 100_000 and 10_000 < work == pytest.approx(same_work, rel=0.02)


@pytest.mark.parametrize("host", [COUNTED, COUNTED | {"cores": 4}, {"cores": 4, "packet_cost": "1us"}],
                         ids=str)
def test_threads_can_share_a_socket(lab, host):
    assert times(lab, "sharing_a_stream", **host) == {"whole": 200}
    output = lab.run(experiment(program(0, CPUS, "closing_amid_sends"), program(1, "sleep", 1), host=host,
                                topology=fat_tree(rate="1Gbps")))
    assert output.summary["counters"]["drops_port_closed"] == int(output.text(0)) >= 3000


@pytest.mark.parametrize("guest", [["transport"], ["transport", "--spin", 1], ["sctp"]], ids=str)
def test_the_closing_table_says_when_the_cpu_limited_the_flows(lab, guest):
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n0,7,5000000,100000\n")
    player = program("all", GUESTS / guest[0], "{index}", "{flows}", *guest[1:])
    quick = {"call_cost": "10ns", "packet_cost": "0ns", "byte_cost": "0ns", "instruction_cost": "10ps"}
    for costs in {}, quick:
        output = lab.run(experiment(player, traffic={"file": "one.csv"}, host=COUNTED | costs))
        assert ("The CPU limited" in output.process.stdout) == (not costs)
        assert (output.summary["flows"]["slowdown"][0]["mean"] > 2) == (not costs)


def test_no_warning_advises_a_key_that_is_refused(lab):
    build(lab, "for (long i = 0; i < 10100000; ++i) ns(CLOCK_MONOTONIC);")
    output = lab.run(experiment(program(0, "./poll"), host=COUNTED), env=EVERY_ROUND)
    [warning] = output.summary["warnings"]
    assert "Polling makes" in warning and "poll_backoff" not in warning


def test_four_threads_on_four_cores_take_as_long_as_one(lab):
    shares = {name: ns / 1.35e6 for name, ns in times(lab, "computing", **COUNTED, cores=4).items()}
    assert shares == pytest.approx({"1": 1, "2": 1, "4": 1, "8": 2, "pinned": 3, "cpu": 18, "processes": 1},
                                   rel=0.02)


def test_a_timer_of_cpu_time_counts_all_cores(lab):
    seen = times(lab, "profiling", cpu="counted", cores=4)
    assert seen == pytest.approx({"wall": 10e6, "cpu": 40e6}, rel=0.11)  # it may be a tick late


@pytest.mark.parametrize("cpu", ["free", "counted"])
def test_cores_pay_for_packets_side_by_side(lab, cpu):
    seen = times(lab, "sending", cpu=cpu, cores=4, call_cost="100ns", packet_cost="1900ns")
    assert seen == pytest.approx({"1": 1e6, "2": 1e6, "4": 1e6, "8": 2e6}, rel=0.02)


def test_programs_see_their_cores_and_pin_threads(lab):
    script = """nproc; getconf _NPROCESSORS_CONF; grep -c ^processor /proc/cpuinfo; grep -c ^cpu /proc/stat
                cd /sys/devices/system/cpu; cat online cpu39/topology/thread_siblings
                taskset -c 1-3,35 grep Cpus /proc/self/status"""
    programs = program(0, CPUS, "pinning"), program(1, "sh", "-c", script), program(2, "nproc")
    output = lab.run(experiment(*programs, host={"overrides": [{"hosts": "0-1", "cores": 40}]}))
    assert output.text(0) == "2 2 2 2\n39 39 39 39\n-1\n" and output.text(2) == "1\n"
    assert output.text(1).split() == ["40", "40", "40", "41", "0-39", "80,00000000", "Cpus_allowed:",
                                      "08,0000000e", "Cpus_allowed_list:", "1-3,35"]


def test_a_race_is_the_same_everywhere_and_in_a_replay(lab):
    hosts = COUNTED | {"overrides": [{"hosts": 0, "cores": 2}]}
    output = run_everywhere(lab, experiment(program([0, 7], CPUS, "racing"), host=hosts))
    assert int(output.text(0).split()[0]) == pytest.approx(2e6, rel=0.01)
    assert output.text(0) in slowlight("replay", output.path, "--host", 0, "--strace").stdout


def test_counted_flows_are_the_same_everywhere(lab):
    output = run_everywhere(lab, flow_experiment("200us", host=COUNTED))
    assert output.digest == lab.run(flow_experiment("200us", host=COUNTED), env=EVERY_ROUND).digest
    assert all(row["fct_ns"] for row in output.table("flows.csv"))


@pytest.mark.parametrize("host", [COUNTED, COUNTED | {"cores": 2}, {"cores": 2}], ids=str)
def test_no_thread_starves_at_a_spin_lock(lab, host):
    cases = ["pausing", "yielding", "sleeping", "bare"]
    output = lab.run(experiment(*(program(i, SPIN_LOCKS, case) for i, case in enumerate(cases)), host=host))
    assert [len(output.text(i).split()) for i in range(len(cases))] == [1, 6, 6, 5]
    slowlight("replay", output.path, "--host", 1, "--strace")


@pytest.mark.parametrize("seed", range(3))
def test_random_loops_end_as_if_every_round_were_made(lab, seed):
    draw = random.Random(seed)
    build(lab, "".join(random_loop(draw) for _ in range(40)), ["-O2", "-O0", "-Os"][seed % 3])
    host = COUNTED | {"uptime": "1995ms", "instruction_cost": f"{draw.randint(90, 400)}ps"}
    settings = experiment(program(0, "./poll"), program(7, "bash", "-c", SENDER), host=host)
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    assert skipped.text(0).splitlines() == plain.text(0).splitlines() and skipped.digest == plain.digest
    assert calls_made(skipped) < 0.9 * calls_made(plain)


def random_spinners(draw, number):
    """Threads with counters of their own, which now and then use a shared one, or end all the loops."""
    def fill(text):
        names = ["own", "mine"] * 8 + ["memory.wide"]
        return text.format(a=draw.choice(names), b=draw.choice(names), small=draw.randint(1, 15),
                           limit=draw.randint(5000, 90000))

    names = [f"spin_{number}_{i}" for i in range(draw.randint(2, 4))]
    functions = ""
    for name in names:
        lines = [f"if ({poll}) break;" for poll in draw.choices(POLLS[:1] + POLLS[3:], k=draw.randint(0, 2))]
        lines += draw.choices(STEADY[:-1] + ["if (++mine == {limit}0) rang = 1;"], k=draw.randint(0, 2))
        functions += f"""static void* {name}(void* given) {{
            long fd = (long)given, mine = 1, start = ns(CLOCK_MONOTONIC), ticks = __rdtsc(), rounds = 1;
            for (char byte; !rang; ++rounds) {{ {" ".join(map(fill, lines))} }}
            printf("%ld %ld %ld %ld %ld %ld\\n", rounds, mine, own, memory.wide++, ns(CLOCK_MONOTONIC),
                   ns(CLOCK_THREAD_CPUTIME_ID));
            return 0; }}"""
    starts = "".join(f"pthread_t t{n}; pthread_create(&t{n}, 0, {n}, (void*)(long)fd);" for n in names)
    ends = "".join(f"pthread_join(t{n}, 0);" for n in names)
    return functions, "rang = 0; ualarm(2500, 0);" + starts + ends


@pytest.mark.parametrize("seed", range(3))
def test_random_spinning_threads_end_as_if_every_round_were_made(lab, seed):
    draw = random.Random(seed)
    functions, bodies = zip(*(random_spinners(draw, number) for number in range(8)))
    build(lab, "".join(bodies), ["-O2", "-O0", "-Os"][seed % 3], "".join(functions))
    host = COUNTED | {"uptime": "1995ms", "cores": 1 << seed % 3}
    settings = experiment(program(0, "./poll"), program(7, "bash", "-c", SENDER), host=host)
    plain = lab.run(settings, env=EVERY_ROUND)
    skipped, spread = lab.run(settings), lab.run(settings, "--local", 3)
    assert skipped.text(0).splitlines() == plain.text(0).splitlines()
    assert skipped.digest == plain.digest == spread.digest
    assert calls_made(spread) == calls_made(skipped) < calls_made(plain)


@pytest.mark.parametrize("cores, call_cost", [(1, "0ps"), (2, "300ps"), (4, "0ps")])
def test_threads_that_are_skipped_amid_a_free_call_still_pay_its_least_cost(lab, cores, call_cost):
    build(lab, """pthread_t threads[3];
        for (long i = 0; i < 3; ++i) pthread_create(threads + i, 0, wait_for, (void*)(400000 + 133333 * i));
        for (long i = 0; i < 3; ++i) pthread_join(threads[i], (void**)&wide), printf("%ld ", wide);""",
          functions="""static void* wait_for(void* time) {
            const long fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), start = ns(CLOCK_MONOTONIC);
            long rounds = 0, byte;
            while (recv(fd, &byte, 1, 0) < 0 && ns(CLOCK_MONOTONIC) < start + (long)time) ++rounds;
            return (void*)(rounds << 32 | ns(CLOCK_MONOTONIC) - start); }""")
    settings = experiment(program(0, "./poll"), host=COUNTED | {"cores": cores, "call_cost": call_cost})
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    assert skipped.text(0) == plain.text(0) and calls_made(skipped) < calls_made(plain) / 2
    assert calls_made(lab.run(settings, "--local", 2)) == calls_made(skipped)


def test_a_loop_of_only_pop_and_call_meets_its_signal(lab):
    build(lab, """signal(SIGALRM, leave), memory.wide = ns(CLOCK_MONOTONIC), ualarm(1000, 0);
        asm volatile("sub $256, %rsp; 1: pop %rax; call 1b");""",
          functions="""#include <stdlib.h>
          static void leave(int signal) { printf("%ld", ns(CLOCK_MONOTONIC) - memory.wide), exit(0); }""")
    assert 1_000_000 < int(lab.run(experiment(program(0, "./poll"), host=COUNTED)).text(0)) < 1_005_000


@pytest.mark.parametrize("cores", [1, 4])
def test_idle_pollers_that_keep_statistics_cost_almost_nothing(lab, cores):
    functions = """static struct { long polls, cycles, padding[6]; } statistics[3];
        static void* serve(void* index) {
          const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
          for (long last = __rdtsc(), byte; !rang && recv(fd, &byte, 1, 0) < 0;) {
            const long now = __rdtsc();
            statistics[(long)index].cycles += now - last;
            ++statistics[(long)index].polls;
            last = now;
          }
          return 0; }"""
    build(lab, """fork(); alarm(3);
                  pthread_t threads[3];
                  for (long i = 0; i < 3; ++i) pthread_create(threads + i, 0, serve, (void*)i);
                  while (!rang) ++wide;
                  for (long i = 0; i < 3; ++i) pthread_join(threads[i], 0);
                  for (long i = 0; i < 3; ++i) printf("%ld ", statistics[i].cycles);
                  fflush(stdout); usleep(1000);""", functions=functions)
    output = lab.run(experiment(program(0, "./poll"), host=COUNTED | {"cores": cores}))
    assert [int(word) for word in output.text(0).split()] == pytest.approx([7.5e9] * 6, rel=1e-4)
    assert calls_made(output) < 20_000


def test_a_spin_that_outlasts_the_run_is_only_named(lab):
    build(lab, "signal(SIGTERM, SIG_IGN); usleep(1); while (!rang) ++own;")
    output = lab.run(experiment(program(0, "./poll"), host=COUNTED))
    assert "outlasting the final SIGTERM" in str(output.summary["unsupported_calls"])


def test_a_verb_and_a_spin_on_a_buffer_add_little_to_the_paths_latency(lab):
    command, path_us = ["ib_write_lat", "-n", 50], 13.05
    programs = program(0, *command), program(7, *command, "h0", start="2ms")
    output = lab.run(experiment(*programs, host=COUNTED | {"rdma": {}}), "--threads", 1)
    assert 0.1 < float(output.text(7).splitlines()[-2].split()[4]) - path_us < 0.4


def test_a_skipped_wait_sees_each_write_of_a_device_at_its_time(lab):
    cases = TEST_GUESTS / "rdma_cases"
    settings = experiment(program(0, cases, "waits"), program(7, cases, "waits", "198.18.0.1", start="100us"),
                          host=COUNTED | {"rdma": {}})
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings, "--local", 3)
    assert plain.text(0) and plain.host_files() == skipped.host_files() and plain.digest == skipped.digest


def test_polls_of_completion_queues_are_skipped_exactly(lab):
    traffic = {"sizes": "websearch", "load": 0.1, "duration": "1ms"}
    player = program("all", GUESTS / "rdma", "{index}", "{flows}", "--poll", 1)
    settings = experiment(player, traffic=traffic, host=COUNTED | {"rdma": {}})
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings, "--local", 3)
    assert skipped.digest == plain.digest and calls_made(skipped) < calls_made(plain)


@pytest.mark.parametrize("host, message", [
    ({"instruction_cost": "1ns"}, "Set host.cpu to counted"), ({"cores": 65}, "host.cores"),
    ({"free_until": "network"}, "Set host.cpu to counted"),
    (COUNTED | {"poll_backoff": 128}, "host.poll_backoff"), (COUNTED | {"instruction_cost": "1s"}, "most")])
def test_what_cannot_work_is_refused_by_name(lab, host, message):
    assert message in lab.run(experiment(program(0, "true"), host=host), status=2).process.stderr


def test_the_kernels_compiler_counts_each_instruction_and_keeps_the_flags(lab):
    """A whole counted kernel takes too long to build here: see tests/counted_linux."""
    loop = ["\txorl\t%eax, %eax", ".L2:", "\taddq\t$3, %rax", "\tdecq\t%rdi", "\tjne\t.L2", "\tret"]
    lines = [".globl rounds", "rounds:", *loop, '.section .note.GNU-stack, ""', ""]
    (lab.path / "loop.s").write_text("\n".join(lines))
    subprocess.run(["gcc", "-c", "loop.s", "-wrapper", f"sh,{ROOT}/linux-port/counting.sh"], cwd=lab.path,
                   check=True)
    main = """long library_instructions, rounds(long);
              int main(void) { return rounds(50) != 150 || library_instructions != 152; }"""
    subprocess.run("gcc loop.o -xc - && ./a.out", shell=True, input=main, text=True, cwd=lab.path, check=True)
