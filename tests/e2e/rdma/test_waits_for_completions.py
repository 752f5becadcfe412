"""Loops that poll for completions are skipped while packets land, and their proofs are kept."""
import os
import random
import subprocess

import pytest

from harness import experiment, program

FIRST, LAST = map(int, os.environ.get("SEEDS", "1-3").split("-"))
EVERY_ROUND = {**os.environ, "SLOWLIGHT_TEST_WITHOUT": "skipping"}

# Two hosts run it. Each writes into the other's `in`, and reads the other's `shown`.
HEAD = r"""
#include <arpa/inet.h>
#include <infiniband/verbs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>
enum { kWords = 1 << 18, kNumber = 777 };
static _Alignas(4096) volatile struct { long in[kWords], out[kWords], shown, fetched; } memory;
static volatile long count, limit, one, other;
static struct ibv_cq *sent, *received;
static struct ibv_qp* pair;
static struct ibv_wc done;
static struct epoll_event event;
static int flags = IBV_SEND_SIGNALED, poller, ends[2];
static long ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
static void choose(struct ibv_context* context) { write(context->cmd_fd, (int[]){0x534c, 3, kNumber}, 12); }
static void post(int opcode, volatile long* own, volatile long* peers, long words) {
  struct ibv_send_wr *refused, work = {
      .sg_list = &(struct ibv_sge){(char*)own - (char*)&memory, 8 * words, kNumber}, .num_sge = 1,
      .opcode = opcode, .send_flags = flags, .wr.rdma = {(char*)peers - (char*)&memory, kNumber}};
  if (ibv_post_send(pair, &work, &refused)) abort();
}
static void send_words(long words, long value) {
  memory.out[words / 2] = memory.out[9000] = value;
  post(IBV_WR_RDMA_WRITE_WITH_IMM, memory.out, memory.in, words);
  post(IBV_WR_RDMA_READ, &memory.fetched, &memory.shown, 1);
}
static void start(int peer) {
  struct ibv_context* context = ibv_open_device(ibv_get_device_list(0)[0]);
  struct ibv_pd* domain = ibv_alloc_pd(context);
  choose(context), ibv_reg_mr_iova2(domain, (void*)&memory, sizeof memory, 0, 7);
  sent = ibv_create_cq(context, 4096, 0, 0, 0), received = ibv_create_cq(context, 4096, 0, 0, 0);
  choose(context);
  pair = ibv_create_qp(domain, &(struct ibv_qp_init_attr){0, sent, received, 0, {4096, 4096, 1}, IBV_QPT_RC});
  struct ibv_qp_attr to = {.path_mtu = IBV_MTU_4096, .dest_qp_num = kNumber, .qp_access_flags = 7,
                           .ah_attr = {.is_global = 1, .port_num = 1}, .max_rd_atomic = 16, .port_num = 1};
  memcpy(&to.ah_attr.grh.dgid, (int[]){0, 0, htonl(0xffff), htonl(0xc6120001 + peer)}, 16);
  const int given[] = {0, IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS,
      IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC
          | IBV_QP_MIN_RNR_TIMER,
      IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC};
  while (to.qp_state < IBV_QPS_RTS)
    ++to.qp_state, ibv_modify_qp(pair, &to, IBV_QP_STATE | given[to.qp_state]);
  for (struct ibv_recv_wr* refused; ++count < 2000;) ibv_post_recv(pair, &(struct ibv_recv_wr){0}, &refused);
  poller = epoll_create(1), pipe(ends);
  epoll_ctl(poller, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN});
  usleep(100);
}
"""
ASIDES = ["", "", "if (ibv_poll_cq(sent, 1, &done)) ++count;", "memory.shown = ns();", "memory.shown = job;",
          "if (memory.in[9000] != seen) break;", "if (memory.in[9000] % 3 == 0) ++count;", "++count;",
          "if (epoll_wait(poller, &event, 1, 0)) ++count;", "if (ns() > limit) ++count;",
          "if (job % 5 == 3) ++count;", "{ long first = one; one = other, other = first; }",
          "one = other;", "if (ns() > one) ++count; one = limit;",
          "if (ns() > job * job * 50000) other = job;"]


def drawn_wait(draw, name):
    timely = draw.choice(["ns() < deadline", "ns() < limit + 40000"])
    return f"""__attribute__((noinline)) static void {name}(long job, long seen, long deadline) {{
        while (!ibv_poll_cq(received, 1, &done) && {timely}) {{
          {" ".join(draw.choices(ASIDES, k=2))} }} }}"""


def run_both_ways(lab, waits, jobs, level="-O2", ending="", **host):
    """Returns the summary's calls of each host that polls much: with skipping, and without."""
    calls = "".join(f"""for (long job = 0; job < 12; ++job) {{ {jobs}
        {name}(job, memory.in[9000], limit + 30011);
        printf("%ld %ld %ld %ld %ld\\n", ns(), count, one, other, memory.fetched); }}""" for name in waits)
    source = f"""{HEAD} {" ".join(waits.values())}
        int main(int words, char** word) {{ start(atoi(word[1])), srand(atoi(word[1]) + 1); {calls}
          usleep(20000); {ending} }}"""
    subprocess.run(["cc", level, "-w", "-xc", "-", "-libverbs", "-o", lab.inputs / "waits"], input=source,
                   text=True, check=True)
    settings = experiment(program(0, "./waits", 7), program(7, "./waits", 0), host={"rdma": {}, **host},
                          stop="150ms")
    plain, skipped = lab.run(settings, env=EVERY_ROUND), lab.run(settings)
    spread = lab.run(settings, "--local", 2, "--threads", 1)
    assert skipped.text(0).count("\n") == 12 * len(waits)
    assert plain.summary["packets"]["delivered"] > 20
    assert [skipped.text(0), skipped.text(7)] == [plain.text(0), plain.text(7)]
    assert skipped.digest == plain.digest == spread.digest
    assert skipped.summary["polling"] == spread.summary["polling"]
    return [[row["calls"] for row in run.summary["polling"]] for run in (skipped, plain)]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_drawn_waits_end_as_if_every_round_were_made(lab, seed):
    draw = random.Random(seed)
    waits = {f"wait{index}": drawn_wait(draw, f"wait{index}") for index in range(16)}
    jobs = """limit = ns() + rand() % 200000, one = rand() % 2 ? limit - 9000 : other;
        if (rand() % 4 == 0) other = limit + rand() % 9000;
        if (rand() % 2) send_words(9001 + rand() % 200000, rand() % 2 ? rand() : 0);
        if (job == 8) write(ends[1], "", 1);
        if (job == 10) read(ends[0], &event, 1);"""
    run_both_ways(lab, waits, jobs, ["-O2", "-O0", "-Os"][seed % 3], uptime="1990ms")


@pytest.mark.parametrize("aside, change", [
    ("if (epoll_wait(poller, &event, 1, 0)) ++count;", 'if (job == 8) write(ends[1], "", 1);'),
    ("{ long first = one; one = other, other = first; }", "one = job < 6 ? other : job;"),
    ("if (ns() > one) ++count; one = other;", "one = 1L << 60, other = job < 6 ? one : limit;")])
def test_a_kept_proof_is_not_used_for_a_wait_that_differs(lab, aside, change):
    wait = f"""__attribute__((noinline)) void wait(long job, long seen, long deadline) {{
        while (!ibv_poll_cq(received, 1, &done) && ns() < deadline) {{ {aside} }} }}"""
    jobs = f"limit = ns() + 110 * job; if (job == 11) send_words(20000, 0); {change}"
    run_both_ways(lab, {"wait": wait}, jobs)


def test_a_word_may_land_in_any_round_of_a_wait_whose_proof_is_kept(lab):
    """A read brings it. Every other wait is begun just before that."""
    wait = """__attribute__((noinline)) void until_fetched(void) {
          while (!memory.fetched) ibv_poll_cq(received, 1, &done); }
        void wait(long job, long seen, long deadline) {
          for (long step = 0, whole; step < 30; ++step) {
            const long start = ns();
            memory.fetched = 0, post(IBV_WR_RDMA_READ, &memory.fetched, &memory.shown, 1);
            if (step % 2) nanosleep(&(struct timespec){0, whole - rand() % 1500}, 0);
            until_fetched();
            if (step == 0) whole = ns() - start;
            count = count * 3 + ns(), usleep(10);
          } }"""
    run_both_ways(lab, {"wait": wait}, "flags = 0, memory.shown = 1, usleep(100);")


def test_a_wait_is_skipped_while_a_packet_lands_in_each_round(lab):
    """The ending cannot be skipped, and gets the hosts into the summary."""
    wait = "void wait(long job, long seen, long deadline) { while (!ibv_poll_cq(received, 1, &done)) {} }"
    rounds = 2_000_000
    ending = f"for (int i = 0; i < {rounds}; ++i) count ^= ns();"
    made, of_all = run_both_ways(lab, {"wait": wait}, "send_words(kWords, 0);", ending=ending,
                                 rdma={"poll_cost": "400ns"})
    assert len(made) == 2 and max(made) - rounds < 0.05 * (min(of_all) - rounds)
