"""Nothing of a host outlives its crash, and only its cards go on in a pause."""
import random
import subprocess

import pytest
import yaml

from differing_hosts import MS, STACKS, numbers, pair
from execution.test_drawn_threads import SEEDS
from harness import GUESTS, ROOT, experiment, fat_tree, program, slowlight
from linux_hosts import python, shell

from .test_pauses_and_crashes import CPUS, GUEST, drops, fault, to_sink

HEAD = r"""#define _GNU_SOURCE
    #include <arpa/inet.h>
    #include <fcntl.h>
    #include <pthread.h>
    #include <rdma/rdma_cma.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <time.h>
    #include <unistd.h>
    static const struct sockaddr_in h1 = {AF_INET, 0x0900, {0x020012c6}};
    static long now(void) {
      struct timespec time;
      clock_gettime(CLOCK_MONOTONIC, &time);
      return (time.tv_sec - 1000) * 1000000000 + time.tv_nsec;
    }
    static void sleep_until(long ns) {
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){1000, ns}, 0);
    }
"""


def build(lab, code):
    subprocess.run(["cc", "-O2", "-w", "-pthread", "-xc", "-", "-o", lab.inputs / "node", "-Wl,--as-needed",
                    "-lrdmacm", "-libverbs"], input=HEAD + code, text=True, check=True)


BATCHES = r"""static void* flood(void* unused) {
      static char bytes[9000];
      struct mmsghdr batch[1024];
      struct iovec piece = {bytes, SIZE};
      for (int i = 0; i < 1024; ++i) batch[i].msg_hdr = (struct msghdr){&h1, sizeof h1, &piece, 1};
      for (const int fd = socket(AF_INET, SOCK_DGRAM, 0);;) sendmmsg(fd, batch, 1024, 0);
    }
    int main(void) {
      const long began = now();
      dprintf(1, "%ld\n", began);
      if (began > 500000) return system("cat /proc/net/dev $COUNTERS > seen");
      for (int i = 0; i < CONTEXTS; ++i) ibv_alloc_pd(ibv_open_device(*ibv_get_device_list(0)));
      for (int i = 1; i < THREADS; ++i) pthread_create(&(pthread_t){0}, 0, flood, 0);
      flood(0);
    }"""


def check_crash_at_drawn_instant(lab, seed, host):
    draw = random.Random(seed)
    has_rdma = "rdma" in host
    build(lab, f"enum {{ SIZE = {draw.choice([8, 1400, 9000])}, THREADS = {draw.randint(1, 3)}, "
               f"CONTEXTS = {40 * has_rdma} }};" + BATCHES)
    crash = draw.randrange(500_000, 900_000)
    back = crash + draw.randrange(20_000, 40_000)
    pauses = [fault(0, "pause", at=f"{crash - 99}ns", until=f"{crash + 99}ns")] * draw.randrange(2)
    env = {"COUNTERS": "/sys/class/infiniband/roce0/ports/1/counters/*" * has_rdma}
    crashed = lab.run(pair(program(0, "./node", env=env), host=host, stop="50ms",
                           faults=[fault(0, "crash", at=f"{crash}ns", until=f"{back}ns"), *pauses]))
    fresh = lab.run(pair(program(0, "./node", env=env, start=f"{back}ns"), host=host, stop="50ms"))
    assert numbers(crashed, 0)[1:] == numbers(fresh, 0) and back <= numbers(fresh, 0)[0][0] < back + 1000
    assert crashed.text(0, "seen") == fresh.text(0, "seen") != ""
    slowlight("verify", crashed.path)


@pytest.mark.parametrize("seed", range(2 * len(SEEDS)))
def test_a_host_that_crashes_at_a_drawn_instant_is_back_on_time_and_fresh(lab, seed):
    host = {**CPUS[seed // 2 % 4], **({"rdma": {}} if seed % 3 == 2 else {})}
    if "cpu" in host:  # tests/counted_linux has Linux's stack for that
        host["free_until"] = "clock"
    else:
        host |= [{"packet_cost": "1500ns"}, {"stack": "linux"}][seed % 2]
    check_crash_at_drawn_instant(lab, seed, host)


SENDER = r"""int main(void) {
      static char bytes[1400];
      const int fd = socket(AF_INET, SOCK_DGRAM, 0);
      setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &(int){125000000}, sizeof(int));
      for (int i = 0; i < 400; ++i) sendto(fd, bytes, sizeof bytes, 0, &h1, sizeof h1);
      sleep_until(20000000);
    }"""


@pytest.mark.parametrize("seed", SEEDS[:len(SEEDS) // 2])
def test_paced_datagrams_stand_still_in_a_pause_and_keep_their_pace_after_it(lab, seed):
    draw = random.Random(seed)
    build(lab, SENDER)
    begin = draw.randrange(MS, 3 * MS)
    host = {"tx_delay": draw.choice(["0ns", "30us"]), **({"rdma": {}} if seed % 2 else {})}

    def times(*faults):
        output = lab.run(pair(program(0, "./node", start="100us"), program(1, GUEST, "sink"), host=host,
                              stop="20ms", faults=list(faults)))
        return [row[2] for row in numbers(output, 1)]

    plain, paused = times(), times(fault(0, "pause", at=f"{begin}ns", until=f"{begin + 2 * MS}ns"))
    assert len(paused) == 400 and not [time for time in paused if begin + 10_000 < time < begin + 2 * MS]
    assert paused[-1] == pytest.approx(plain[-1] + 2 * MS, abs=12_000)


def run_tapped(lab, tx_delay):
    build(lab, SENDER)
    watch = """
        import socket, struct
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0x0300)
        tap.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
        for _ in range(400):
            print(struct.unpack("qq", tap.recvmsg(1, 99)[1][0][2])[1])"""
    return lab.run(pair(python(0, watch), program(0, "./node", start="10ms"), program(1, GUEST, "sink"),
                        stop="30ms", host={"tx_delay": tx_delay}))


@pytest.mark.parametrize("delay_ns", [0, 5000, 50_000])
def test_a_packet_socket_sees_paced_datagrams_when_they_leave(lab, delay_ns):
    output = run_tapped(lab, f"{delay_ns}ns")
    leads = [arrival[2] - stamp
             for (stamp,), arrival in zip(numbers(output, 0), numbers(output, 1), strict=True)]
    assert delay_ns < min(leads) and max(leads) < min(delay_ns + 10_000, min(leads) + 1000)


def test_a_drawn_tx_delay_comes_after_a_paced_datagrams_stamp(lab):
    plain, drawn = (numbers(run_tapped(lab, delay), 0) for delay in ("0ns", "2us..40us"))
    assert len(plain) == 400 and drawn == plain


@pytest.mark.parametrize("stack", STACKS)
def test_a_packet_that_has_not_reached_the_nic_waits_for_the_end_of_a_pause(lab, stack):
    output = lab.run(to_sink("source", 1, 5 * MS, host={"stack": stack, "tx_delay": "100us"},
                             faults=fault(0, "pause", at="150us", until="1ms")))
    assert MS < numbers(output, 1)[0][2] < MS + 20_000


@pytest.mark.parametrize("stack", STACKS)
def test_what_waits_in_a_pause_until_a_crash_is_dropped(lab, stack):
    output = lab.run(to_sink("source", 400, 5000, host={"stack": stack}, measure={"goodput": 1}, stop="9ms",
                             faults=[fault(1, "pause", at="1ms", until="5ms"), fault(1, "crash", at="3ms")]))
    read = len(numbers(output, 1))
    assert 150 < read < 200 and drops(output) == {"discarded": 400 - read}
    assert sum(int(row["bytes"]) for row in output.table("goodput.csv")) == 16 * read


@pytest.mark.parametrize("stack", STACKS)
def test_a_crash_frees_what_a_socket_in_flight_to_itself_holds(lab, stack):
    output = lab.run(pair(python(0, """
        import fcntl, socket, time
        port, lock, ends = socket.socket(type=socket.SOCK_DGRAM), open("lock", "w"), socket.socketpair()
        port.bind(("", 9))
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        socket.send_fds(ends[0], [b"x"], [each.fileno() for each in (port, lock, *ends)])
        print("taken", flush=True)
        time.sleep(1)
        """), host={"stack": stack}, faults=fault(0, "crash", at="100ms", until="200ms")))
    assert output.text(0) == "taken\ntaken\n"


def test_the_models_stack_keeps_nothing_of_its_first_life(lab):
    send = """
        import socket, time
        port = socket.socket(type=socket.SOCK_DGRAM)
        time.sleep(0.0001)
        for _ in range(99):
            port.sendto(b"", ("h1", 9))
        time.sleep(0.001)"""
    watch = """
        import socket
        tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
        print(*(tap.recv(99)[4:6].hex() for _ in range(198)))"""
    output = lab.run(pair(python(0, send, start="1ms"), python(1, watch),
                          faults=fault(0, "crash", at="100ms", until="101ms")))
    ids = output.text(1).split()
    assert ids[:99] == ids[99:] and len(set(ids)) == 99


MANAGED = r"""static struct rdma_event_channel* channel;
    static struct rdma_cm_event* event(void) {
      struct rdma_cm_event* taken;
      rdma_get_cm_event(channel, &taken);
      return taken;
    }
    static void make_pair(struct rdma_cm_id* id) {
      rdma_create_qp(id, 0, &(struct ibv_qp_init_attr){.cap = {1, 1, 1, 1}, .qp_type = IBV_QPT_RC});
    }
    int main(int count) {
      struct rdma_cm_id* id;
      rdma_create_id(channel = rdma_create_event_channel(), &id, 0, RDMA_PS_TCP);
      if (count == 1) {
        rdma_bind_addr(id, &h1), rdma_listen(id, 8), id = event()->id, usleep(500);
        make_pair(id), rdma_accept(id, 0), sleep_until(20000000);
        return 0;
      }
      rdma_resolve_addr(id, 0, &h1, 1000), event(), rdma_resolve_route(id, 1000), event(), make_pair(id);
      sleep_until(1000000), rdma_connect(id, 0), puts(rdma_event_str(event()->event));
      sleep_until(6000000), rdma_disconnect(id), event(), printf("%ld\n", now() / 1000000);
    }"""


@pytest.mark.parametrize("outage, left_ms", [(fault(1, "crash", at="1100us", until="1300us"), "6"),
                                             (fault(1, "pause", at="5ms", until="10ms"), "10")])
def test_the_connection_manager_shares_its_hosts_fate(lab, outage, left_ms):
    build(lab, MANAGED)
    output = lab.run(pair(program(0, "./node", "client"), program(1, "./node"), host={"rdma": {}},
                          stop="30ms", faults=outage))
    assert output.text(0).split() == ["RDMA_CM_EVENT_ESTABLISHED", left_ms]


def test_an_rdma_port_counts_anew_after_a_crash(lab):
    count = "cat /sys/class/infiniband/roce0/ports/1/counters/port_xmit_packets"
    output = lab.run(pair(shell(0, f"{count}; [ -e lived ] || {{ : > lived; rping -c -C 3 -a h1; {count}; }}",
                                start="1ms"), program(1, "rping", "-s"), host={"rdma": {}},
                          faults=fault(0, "crash", at="3s", until="4s")))
    before, after, anew = numbers(output, 0)
    assert before == anew == [0] and after > [0]


@pytest.mark.parametrize("host", [{}, {"cpu": "counted", "cores": 2}])
def test_the_scheduler_counts_anew_after_a_crash(lab, host):
    script = "grep -E '^(ctxt|processes)' /proc/stat | cut -d ' ' -f 2; for i in $(seq 50); do sleep 0; done"
    output = lab.run(pair(shell(0, script), host=host, faults=fault(0, "crash", at="3s", until="4s")))
    switches, processes, switches_anew, processes_anew = (row[0] for row in numbers(output, 0))
    assert processes_anew == processes and switches_anew < switches + 50


RANKS = """num_ranks 4
    rank 0 {
    a: send 1000b to 1 tag 0
    }
    rank 1 {
    a: recv 1000b from 0 tag 0
    b: calc 2000000
    c: send 1000b to 2 tag 0
    d: calc 3000000
    b requires a
    c requires b
    d requires c
    }
    rank 2 {
    a: recv 1000b from 1 tag 0
    }
    rank 3 {
    a: calc 4000000
    }
"""


def run_ranks(lab, *faults, stop="20ms", ranks=RANKS):
    (lab.inputs / "step.goal").write_text(ranks)
    settings = pair(program("0-2", GUESTS / "transport", "{index}", "{flows}"), traffic={"file": "step.goal"},
                    stop=stop, faults=list(faults))
    output = lab.run({**settings, "topology": fat_tree(1, 1, 4)})
    slowlight("verify", output.path)
    return output


@pytest.mark.parametrize("host, at, is_done", [(1, "3ms", False), (1, "6ms", True), (3, "3ms", False),
                                               (3, "4500us", True), (0, "3ms", True), (2, "3ms", True)])
def test_a_job_is_done_only_if_no_rank_has_crashed_before_its_last_computation_ended(lab, host, at, is_done):
    summary = run_ranks(lab, fault(host, "crash", at=at)).summary
    assert summary["jobs"][0]["completion_ns"] == (pytest.approx(5 * MS, rel=0.01) if is_done else None)
    assert is_done or f"h{host} crashed before" in " ".join(summary["warnings"])


@pytest.mark.parametrize("at, completion_ns", [("500us", None), ("3ms", 5 * MS)])
def test_the_rank_that_stands_in_for_one_without_flows_may_crash_once_it_is_through(lab, at, completion_ns):
    ranks = ("num_ranks 3\nrank 0 {\nm: send 9b to 1 tag 0\nc: calc 1000000\n}\n"
             "rank 1 {\nm: recv 9b from 0 tag 0\n}\nrank 2 {\nc: calc 5000000\n}\n")
    summary = run_ranks(lab, fault(0, "crash", at=at), ranks=ranks).summary
    assert summary["jobs"][0]["completion_ns"] == completion_ns


def test_no_flow_comes_due_on_a_host_that_is_off(lab):
    output = run_ranks(lab, fault(1, "crash", at="1ms"))
    assert [bool(row["due_ns"]) for row in output.table("job_flows.csv")] == [True, False]


@pytest.mark.parametrize("begin", ["0s", "1us"])
def test_a_paused_player_is_not_blamed_for_its_starts(lab, begin):
    (lab.inputs / "step.goal").write_text("num_ranks 2\nrank 0 {\na: calc 5000\nb: send 9b to 1 tag 0\n"
                                          "b requires a\n}\nrank 1 {\na: recv 9b from 0 tag 0\n}\n")
    output = lab.run(pair(program("all", GUESTS / "transport", "{index}", "{flows}", start="10ns"), stop="2s",
                          traffic={"file": "step.goal"}, faults=fault(0, "pause", at=begin, until="2s")))
    assert output.summary["jobs"][0]["completion_ns"] is None


def test_the_manuals_example_runs_on_many_hosts(lab):
    example = (ROOT / "docs/host-faults.md").read_text().split("```yaml")[1].split("```")[0]
    settings = experiment(program("all", "sleep", "0.01"), topology=fat_tree(1, 8, 8),
                          **yaml.safe_load(example))
    assert lab.run(settings).summary["reason"] == "every program exited"


def test_a_programs_timers_and_timeouts_keep_their_order_in_a_pause(lab):
    build(lab, r"""#include <poll.h>
        #include <signal.h>
        static void note(int signal, siginfo_t* info) { printf("%d ", info->si_value.sival_int); }
        static void signal_at(int ms) {
          timer_t timer;
          timer_create(CLOCK_MONOTONIC, &(struct sigevent){{ms}, SIGRTMIN, SIGEV_SIGNAL}, &timer);
          timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, {1000, ms * 1000000}}, 0);
        }
        int main(void) {
          sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = note, .sa_flags = SA_SIGINFO}, 0);
          signal_at(2), signal_at(5), printf("%d", poll(0, 0, 3));
        }""")
    output = lab.run(pair(program(0, "./node"), faults=fault(0, "pause", at="1ms", until="5ms")))
    assert output.text(0) == "2 5 -1"


def test_a_host_without_programs_keeps_no_run_going_after_a_crash(lab):
    send = """
        import socket
        port = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(20):
            port.sendto(bytes(12000), ("h0", 9))"""
    faults = [{"link": "tor0>h0", "loss": "20%"}, fault(0, "crash", at="2ms", until="4ms")]
    output = lab.run(pair(python(1, send, start="5ms"), faults=faults, stop="10s"))
    assert output.summary["packets"]["sent"] >= 60 and output.summary["virtual_ns"] < 1000 * MS


def test_a_farewell_after_a_crash_leaves_the_first_lifes_repeats_unknown(lab):
    send = """
        import os, signal, socket
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        if os.path.exists("lived"):
            signal.sigwait([signal.SIGTERM])
        open("lived", "w")
        socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", ("h0", 9))
        print("sent")"""
    output = lab.run(pair(python(1, send), faults=fault(1, "crash", at="100ms", until="101ms"), stop="300ms"))
    assert output.text(1) == "sent\n" * 2 and output.summary["counters"]["retransmissions"] is None


@pytest.mark.parametrize("host", [{}, {"rdma": {}}], ids=["plain", "rdma"])
def test_a_crash_discards_what_waits_between_a_hosts_own_nics(lab, host):
    send = """
        import socket, time
        port, sink = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        port.bind(("h0", 0))
        sink.bind(("240.8.0.1", 9))
        time.sleep(0.1 - time.monotonic() % 0.1)
        for _ in range(20):
            port.sendto(bytes(4000), sink.getsockname())
        print(sum(len(sink.recv(4000)) for _ in range(20)), flush=True)
        port.sendto(b"x", ("h1", 9))"""
    output = lab.run(pair(python(0, send), host={"nics": 2, "internal_rate": "100Mbps", **host},
                          faults=fault(0, "crash", at="102ms", until="110ms")))
    assert output.text(0) == "80000\n" and output.summary["packets"]["sent"] >= 1
    slowlight("verify", output.path)


@pytest.mark.parametrize("host", [{}, {"rdma": {}}], ids=["plain", "rdma"])
def test_a_second_life_neither_reads_nor_awaits_what_the_first_sent_between_its_nics(lab, host):
    send = """
        import os, socket, time
        port, sink = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        port.bind(("h0", 0))
        sink.bind(("240.8.0.1", 9))
        sizes = [1] if os.path.exists("lived") else [60000] * 3
        open("lived", "w")
        start = time.monotonic()
        for size in sizes:
            port.sendto(bytes(size), sink.getsockname())
        print(len(sink.recv(60000)), time.monotonic() - start < 0.001)"""
    output = lab.run(pair(python(0, send), host={"nics": 2, "internal_rate": "1Mbps", **host},
                          faults=fault(0, "crash", at="100ms", until="101ms")))
    assert output.text(0) == "1 True\n"
