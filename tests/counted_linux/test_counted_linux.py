"""host.cpu: counted on Linux's stack. Its kernel takes minutes to build: run `make test-counted-linux`."""
import json
from contextlib import closing

import pytest

from execution.test_drawn_threads import SEEDS, check_everywhere, drawn_experiment
from execution.test_shared_sockets import ns_of_four_writers, run_sender
from execution.test_skipped_polling import build
from harness import GUESTS, TEST_GUESTS, Lab, experiment, fat_tree, program, slowlight
from linux_hosts import write_module
from programs.test_what_outages_leave import check_crash_at_drawn_instant
from stock import run_everywhere

CPUS = TEST_GUESTS / "cpus"
COUNTED_LINUX = {"cpu": "counted", "stack": "linux"}
THREE_CORES = COUNTED_LINUX | {"cores": 3}
BULK = TEST_GUESTS / "bulk"
STREAMS = program(0, BULK, "receiving"), program(1, BULK, "sending")


@pytest.fixture
def lab(tmp_path):
    with closing(Lab(tmp_path)) as lab:
        yield lab


def test_the_kernels_work_for_a_packet_goes_with_the_cost_of_an_instruction(lab):
    def packet_ns(instruction_ps):
        host = COUNTED_LINUX | {"instruction_cost": f"{instruction_ps}ps", "call_cost": "100ns"}
        output = lab.run(experiment(program(0, CPUS, "costs"), host=host))
        return int(output.text(0).split()[-1]) / 1000 - 100

    instructions = packet_ns(1000)
    assert 1000 < instructions < 20_000 and packet_ns(3000) == pytest.approx(3 * instructions, rel=0.1)


def test_a_slow_receivers_kernel_limits_tcp(lab):
    def gbps(instruction_cost):
        host = COUNTED_LINUX | {"overrides": [{"hosts": 0, "instruction_cost": instruction_cost}]}
        output = lab.run(experiment(program(0, "iperf3", "-s", "-1"),
                                    program(7, "iperf3", "-c", "h0", "-n", "200M", "-J", start="50ms"),
                                    host=host))
        return json.loads(output.text(7))["end"]["sum_received"]["bits_per_second"] / 1e9

    usual, slow = gbps("125ps"), gbps("2ns")
    assert 25 < usual < 100 and usual / 32 < slow < usual / 4


def test_a_hosts_first_flow_does_not_pay_for_setting_up_its_kernel(lab):
    (lab.inputs / "two.csv").write_text("src,dst,bytes,start_ns\n0,7,10000,100000\n0,6,10000,5000000\n")
    output = lab.run(experiment(program("all", GUESTS / "tcp", "{index}", "{flows}"),
                                traffic={"file": "two.csv"}, host=COUNTED_LINUX))
    first, second = (int(row["fct_ns"]) for row in output.table("flows.csv"))
    assert first == pytest.approx(second, rel=0.2)


@pytest.mark.parametrize("guest, cores", [("tcp", 1), ("transport", 2)])
def test_flows_are_the_same_everywhere_and_in_a_replay(lab, guest, cores):
    traffic = {"sizes": "websearch", "load": 0.3, "start": "100us", "duration": "1ms"}
    output = run_everywhere(lab, experiment(program("all", GUESTS / guest, "{index}", "{flows}"),
                                            traffic=traffic, host=COUNTED_LINUX | {"cores": cores}))
    flows = output.table("flows.csv")
    assert flows and all(row["fct_ns"] for row in flows)
    slowlight("replay", output.path, "--host", 0)


@pytest.mark.parametrize("cores", [1, 4])
def test_racing_threads_are_the_same_everywhere(lab, cores):
    programs = program(0, CPUS, "racing"), program(2, CPUS, "closing_amid_sends")
    output = run_everywhere(lab, experiment(*programs, host=COUNTED_LINUX | {"cores": cores}))
    assert int(output.text(2)) >= 3000


def test_a_kernel_that_sends_on_after_its_program_does_so_alike_in_every_placement(lab):
    settings = experiment(*STREAMS, program("2-7", BULK, "ticking"),
                          topology=fat_tree(2, 4, 1, rate="400Gbps"),
                          host={"overrides": [THREE_CORES | {"hosts": 1}]})
    placements = ["--threads", 1], ["--threads", 3], ["--local", 2], ["--local", 2, "--set", "sync=causal"]
    assert len({lab.run(settings, *options).digest for options in placements}) == 1


def test_a_call_that_has_blocked_is_paid_for_by_its_own_thread(lab):
    output = lab.run(experiment(*STREAMS, host=THREE_CORES))
    copy_ns = 20e6 / 2 * 0.135
    used = [int(word) for host in (0, 1) for word in output.text(host).split()[::2]]
    assert len(used) == 4 and all(copy_ns < ns < 2 * copy_ns for ns in used)


def test_so_is_one_that_copies_nothing(lab):
    """It frees over 600 buffers."""
    used_ns = run_sender(lab, """start = ns(CLOCK_THREAD_CPUTIME_ID);
        if (recv(stream, data, 40 << 20, MSG_TRUNC | MSG_WAITALL) != 40 << 20) return 1;
        printf("%ld", ns(CLOCK_THREAD_CPUTIME_ID) - start);""", answer_mib=40, **THREE_CORES)
    assert int(used_ns) > 10_000


def test_writes_to_one_socket_follow_one_another(lab):
    assert 1 < ns_of_four_writers(lab, 1, 10**6, stack="linux") / (4e6 / 2 * 0.135) < 1.5


def test_writers_that_share_a_core_keep_it_busy(lab):
    percent = run_sender(lab, """pthread_t threads[8]; start = ns(CLOCK_MONOTONIC);
        const long used = ns(CLOCK_PROCESS_CPUTIME_ID);
        for (int i = 0; i < 8; ++i) pthread_create(threads + i, 0, work, 0);
        for (int i = 0; i < 8; ++i) pthread_join(threads[i], 0);
        printf("%ld", 100 * (ns(CLOCK_PROCESS_CPUTIME_ID) - used) / (ns(CLOCK_MONOTONIC) - start));""", """
        static void* work(void* unused) {
          for (int i = 0; i < 50; ++i) if (write(stream, data, 30000) != 30000) exit(1);
          return 0; }""", stack="linux")
    assert int(percent) > 60


def test_sendfile_does_not_wait_for_its_own_pieces(lab):
    took_ns = run_sender(lab, """const int file = open("/tmp/zeros", O_RDWR | O_CREAT, 0600);
        if (ftruncate(file, 8 << 20)) return 1;
        start = ns(CLOCK_MONOTONIC);
        if (sendfile(stream, file, 0, 8 << 20) != 8 << 20) return 1;
        printf("%ld", ns(CLOCK_MONOTONIC) - start);""", "\n#include <fcntl.h>\n#include <sys/sendfile.h>\n",
                         stack="linux")
    assert int(took_ns) < 3_000_000


@pytest.mark.parametrize("seed", SEEDS)
def test_drawn_threads_do_the_same_everywhere(lab, seed):
    check_everywhere(lab, drawn_experiment(lab, seed, **COUNTED_LINUX), with_kill=seed % 2 == 0)


def test_threads_leave_the_last_core_to_interrupts_while_another_is_idle(lab):
    cores = lab.run(experiment(*STREAMS, host=THREE_CORES)).text(0).split()[1::2]
    assert len(cores) == 2 and "2" not in cores


def test_a_flood_is_dropped_and_leaves_the_threads_their_share(lab):
    build(lab, """struct sockaddr_in peer = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
        start = us();
        if (getenv("FLOODS"))
          while (us() < start + 10000) sendto(fd, (void*)table, 200, 0, &peer, sizeof peer);
        else {
          usleep(4000);
          while (us() < start + 9000) wide += recv(fd, &byte, 1, 0) > 0;
          usleep(start + 20000 - us());
          printf("%ld %ld", wide, us() - start); }""")
    output = lab.run(experiment(program(0, "./poll", env={"FLOODS": "1"}), program(1, "./poll"),
                                host={"overrides": [COUNTED_LINUX | {"hosts": 1}]}))
    received, woken_us = map(int, output.text(1).split())
    assert received > 100 and 20_000 <= woken_us < 20_010
    slowlight("verify", output.path)


POLLER = """
    #include <linux/sched/signal.h>
    static int set_it(const char *text, const struct kernel_param *unused) {
      const u64 end = ktime_get_ns() + 1000 * simple_strtoul(text + 1, NULL, 10);
      if (*text == 'b') local_bh_disable();
      while (ktime_get_ns() < end && !signal_pending(current)) *text == 's' ? schedule() : cpu_relax();
      if (*text == 'b') local_bh_enable();
      return 0;
    }
    module_param_call(now, set_it, NULL, NULL, 0200);"""


def test_a_poll_in_the_kernel_takes_its_own_time(lab):
    """It gives way, relaxes, or has its bottom halves off. The last is ended by a signal."""
    build(lab, """const int file = open("/sys/module/poller/parameters/now", 1);
        const char* polls[] = {"s0", "s0", "s2", "s50", "r2", "r50", "b2", "b50", "s9000"};
        for (int i = 0; i < 9; ++i) {
          if (i == 8) ualarm(100, 0);
          start = ns(CLOCK_MONOTONIC), ticks = ns(CLOCK_THREAD_CPUTIME_ID);
          write(file, polls[i], strlen(polls[i]));
          printf("%ld %ld\\n", ns(CLOCK_MONOTONIC) - start, ns(CLOCK_THREAD_CPUTIME_ID) - ticks);
        }""", functions="#include <string.h>")
    host = COUNTED_LINUX | {"linux": {"modules": [write_module(lab, "poller", POLLER)]}}
    settings = experiment(program(0, "./poll"), host=host)
    output = lab.run(settings)
    _, (none, _), *polls = ([int(word) for word in line.split()] for line in output.text(0).splitlines())
    assert [(took - none) / 1000 for took, _ in polls] == pytest.approx([2, 50] * 3 + [100], abs=2.5)
    assert polls[1][1] == pytest.approx(polls[1][0], abs=100), "a thread that gives way keeps its core"
    assert lab.run(settings, "--local", 2, "--epoch", "1ms").digest == output.digest


@pytest.mark.parametrize("seed", SEEDS)
def test_a_host_that_crashes_at_a_drawn_instant_is_back_on_time_and_fresh(lab, seed):
    host = {"cores": 1 + seed % 2, "free_until": "clock", **({"rdma": {}} if seed % 3 == 2 else {})}
    check_crash_at_drawn_instant(lab, seed, COUNTED_LINUX | host)


def test_the_cards_checksum_costs_the_kernel_nothing(lab):
    build(lab, """static char bytes[4000];
        struct sockaddr_in to = {AF_INET, htons(9), {inet_addr("198.18.0.2")}};
        if (!getenv("NO_CHECK")) {
          for (int i = 0; i < 500;) i += recv(fd, bytes, sizeof bytes, 0) > 0;
          return printf("%ld", ns(CLOCK_REALTIME) % 1000000000 - 1000000) < 0;
        }
        setsockopt(fd, SOL_SOCKET, SO_NO_CHECK, &(int){atoi(getenv("NO_CHECK"))}, sizeof(int));
        for (int i = 0; i < 500;) i += sendto(fd, bytes, sizeof bytes, 0, (void*)&to, sizeof to) > 0;""",
          functions="#include <stdlib.h>")
    receiver = {"hosts": 1, **THREE_CORES, "linux": {"sysctl": {"net.core.rmem_default": 9_000_000}}}

    def ns_to_read(no_check):
        sender = program(0, "./poll", env={"NO_CHECK": no_check}, start="1ms")
        return int(lab.run(experiment(sender, program(1, "./poll"), host={"overrides": [receiver]})).text(1))

    assert 0 < ns_to_read("1") == pytest.approx(ns_to_read("0"), rel=0.05)


@pytest.mark.parametrize("instruction_cost, is_limited", [("135ps", True), ("10ps", False)])
def test_a_receiver_whose_interrupts_hold_it_back_is_blamed(lab, instruction_cost, is_limited):
    (lab.inputs / "one.csv").write_text("src,dst,bytes,start_ns\n0,1,20000000,100000\n")
    slow = {"hosts": 1, "instruction_cost": instruction_cost, "linux": {"offloads": {"receive": False}}}
    host = COUNTED_LINUX | {"cores": 2, "instruction_cost": "10ps", "overrides": [slow]}
    output = lab.run(experiment(program("all", GUESTS / "tcp", "{index}", "{flows}"), host=host,
                                topology=fat_tree(1, 1, 2), traffic={"file": "one.csv"}))
    assert (output.summary["flows"]["slowdown"][0]["mean"] > 1.3) == is_limited
    assert ("The CPU limited 1 host: h1" in str(output.summary["warnings"])) == is_limited
