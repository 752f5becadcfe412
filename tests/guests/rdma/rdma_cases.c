// rdma_cases CASE: checks one thing, mostly between two queue pairs of its own, and prints "right".
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <rdma/rdma_verbs.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include "must.h"

enum { kBytes = 8 << 20, kHalf = kBytes / 2, kPage = 4096, kAllAccess = 15 };

static struct ibv_context* context;
static struct ibv_pd* domain;
static struct ibv_comp_channel* channel;
static struct ibv_cq* queue;
static struct ibv_srq* shared;
static struct ibv_qp *near, *far;
static struct ibv_mr* region;
static char* memory;

static long now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static struct ibv_qp* make_pair(enum ibv_qp_type type) {
  struct ibv_qp_init_attr shape = {
      .send_cq = queue, .recv_cq = queue, .srq = shared, .cap = {8, 8, 2, 2, 64}, .qp_type = type};
  return ibv_create_qp(domain, &shape);
}

static void connect_to(struct ibv_qp* pair, uint32_t peer) {
  struct ibv_qp_attr to = {.qp_state = IBV_QPS_INIT,
                           .path_mtu = IBV_MTU_1024,
                           .dest_qp_num = peer,
                           .qp_access_flags = kAllAccess,
                           .ah_attr = {.is_global = 1, .port_num = 1},
                           .max_rd_atomic = 4,
                           .max_dest_rd_atomic = 4,
                           .min_rnr_timer = 1,
                           .port_num = 1,
                           .timeout = 8,
                           .retry_cnt = 2,
                           .rnr_retry = 2};
  MUST(!ibv_query_gid(context, 1, 3, &to.ah_attr.grh.dgid));
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS));
  to.qp_state = IBV_QPS_RTR;
  MUST(ibv_modify_qp(pair, &to, IBV_QP_STATE) == EINVAL);
  MUST(!ibv_modify_qp(pair, &to,
                      IBV_QP_STATE | IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                          IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER));
  to.qp_state = IBV_QPS_RTS;
  MUST(!ibv_modify_qp(pair, &to,
                      IBV_QP_STATE | IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY |
                          IBV_QP_MAX_QP_RD_ATOMIC));
}

static void make_pairs(void) {
  MUST((near = make_pair(IBV_QPT_RC)) && (far = make_pair(IBV_QPT_RC)));
  connect_to(near, far->qp_num);
  connect_to(far, near->qp_num);
}

static void make_memory(int sharing) {
  memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  MUST(region = ibv_reg_mr(domain, memory, kBytes, kAllAccess));
}

// Offsets are within `memory`. The keys are added to the right ones.
struct Work {
  enum ibv_wr_opcode verb;
  unsigned local, remote, bytes, flags, local_key, remote_key;
  uint64_t operand, swap;
};

static int post(struct Work work) {
  struct ibv_sge piece = {(uintptr_t)memory + work.local, work.bytes, region->lkey + work.local_key};
  struct ibv_send_wr *refused,
      request = {
          .sg_list = &piece, .num_sge = 1, .opcode = work.verb, .send_flags = work.flags | IBV_SEND_SIGNALED};
  request.wr.atomic.remote_addr = (uintptr_t)memory + work.remote;
  request.wr.atomic.compare_add = work.operand;
  request.wr.atomic.swap = work.swap;
  *(work.verb > IBV_WR_RDMA_READ ? &request.wr.atomic.rkey : &request.wr.rdma.rkey) =
      region->rkey + work.remote_key;
  return ibv_post_send(near, &request, &refused);
}

static enum ibv_wc_status await(void) {
  struct ibv_wc done;
  while (ibv_poll_cq(queue, 1, &done) == 0) {
  }
  return done.status;
}

static enum ibv_wc_status run(struct Work work) {
  MUST(!post(work));
  return await();
}

static enum ibv_event_type take_alarm(void) {
  struct ibv_async_event event;
  MUST(!ibv_get_async_event(context, &event));
  ibv_ack_async_event(&event);
  return event.event_type;
}

static void errors(void) {
  MUST(run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100, .remote_key = 7}) == IBV_WC_REM_ACCESS_ERR);
  MUST(take_alarm() == IBV_EVENT_QP_ACCESS_ERR);
  MUST(run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) == IBV_WC_WR_FLUSH_ERR);
  make_pairs();
  MUST(run((struct Work){IBV_WR_RDMA_READ, 0, kBytes - 99, 100}) == IBV_WC_REM_ACCESS_ERR);
  make_pairs();
  MUST(run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100, .local_key = 7}) == IBV_WC_LOC_PROT_ERR);
  make_pairs();
  MUST(run((struct Work){IBV_WR_RDMA_WRITE, kBytes - 99, 0, 100}) == IBV_WC_LOC_PROT_ERR);
  make_pairs();
  MUST(run((struct Work){IBV_WR_SEND, 0, 0, 100}) == IBV_WC_RNR_RETRY_EXC_ERR);
  make_pairs();
  MUST(!ibv_destroy_qp(far));
  for (int i = 0; i < 8; ++i) MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}));
  MUST(post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) == ENOMEM);
  MUST(await() == IBV_WC_RETRY_EXC_ERR);
  MUST(await() == IBV_WC_WR_FLUSH_ERR);
}

static void misuse(void) {
  struct ibv_port_attr port;
  MUST(!ibv_query_port(context, 1, &port) && port.max_msg_sz == 1U << 31);
  MUST(ibv_dealloc_pd(domain) == EBUSY && ibv_destroy_cq(queue) == EBUSY);
  MUST(!ibv_reg_mr(domain, memory, kPage, IBV_ACCESS_REMOTE_WRITE) && errno == EINVAL);
  MUST(!munmap(memory + kHalf, kPage));
  MUST(!ibv_reg_mr(domain, memory, kBytes, kAllAccess) && errno == EFAULT);
  MUST(post((struct Work){IBV_WR_SEND, kHalf, 0, 8, IBV_SEND_INLINE}) == EFAULT);
  MUST(post((struct Work){IBV_WR_SEND, 0, 0, 65, IBV_SEND_INLINE}) == EINVAL);
  MUST(write(context->cmd_fd, memory + kHalf, 24) < 0 && errno == EFAULT);
  MUST(!make_pair(IBV_QPT_RAW_PACKET) && errno == EOPNOTSUPP);
}

static void atomics_and_fences(void) {
  uint64_t* words = (uint64_t*)memory;
  words[1] = 40;
  MUST(!run((struct Work){IBV_WR_ATOMIC_FETCH_AND_ADD, 0, 8, 8, .operand = 2}) && words[0] == 40 &&
       words[1] == 42);
  MUST(!run((struct Work){IBV_WR_ATOMIC_CMP_AND_SWP, 0, 8, 8, .operand = 41, .swap = 5}) && words[1] == 42);
  MUST(!run((struct Work){IBV_WR_ATOMIC_CMP_AND_SWP, 0, 8, 8, .operand = 42, .swap = 5}) && words[1] == 5);
  MUST(!post((struct Work){IBV_WR_RDMA_READ, 16, 8, 8}));
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 16, 24, 8, IBV_SEND_FENCE}) && !await() && words[3] == 5);
}

static void shared_receives_and_events(void) {
  struct ibv_srq_init_attr shape = {.attr = {2, 1}};
  MUST(!ibv_destroy_qp(near) && !ibv_destroy_qp(far));
  MUST(shared = ibv_create_srq(domain, &shape));
  make_pairs();
  struct ibv_sge piece = {(uintptr_t)memory + kHalf, 100, region->lkey};
  struct ibv_recv_wr *refused, receive = {.sg_list = &piece, .num_sge = 1};
  for (int i = 0; i < 3; ++i) MUST(ibv_post_srq_recv(shared, &receive, &refused) == (i < 2 ? 0 : ENOMEM));
  MUST(!ibv_modify_srq(shared, &(struct ibv_srq_attr){.srq_limit = 1}, IBV_SRQ_LIMIT));
  MUST(!ibv_req_notify_cq(queue, 1));
  struct pollfd events = {channel->fd, POLLIN};
  strcpy(memory, "hello");
  MUST(!run((struct Work){IBV_WR_SEND, 0, 0, 6, IBV_SEND_INLINE}) && !await() &&
       !strcmp(memory + kHalf, "hello"));
  MUST(poll(&events, 1, 1) == 0);
  MUST(!run((struct Work){IBV_WR_SEND, 0, 0, 6, IBV_SEND_SOLICITED}) && !await() && poll(&events, 1, 0) == 1);
  MUST(take_alarm() == IBV_EVENT_SRQ_LIMIT_REACHED);
  MUST(ibv_destroy_srq(shared) == EBUSY && !ibv_destroy_qp(near) && !ibv_destroy_qp(far));
  MUST(!ibv_destroy_srq(shared) && !ibv_destroy_cq(queue) && poll(&events, 1, 0) == 0);
}

// Zeros replace other bytes, and other bytes reach untouched pages.
static void sparse(void) {
  for (int at = 5; at < kHalf; at += 37 * kPage + 11) memory[at] = 1;
  for (int at = 9; at < kHalf - 3; at += 53 * kPage + 7) memory[kHalf + at] = 2;
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 3, kHalf, kHalf - 3}) &&
       !memcmp(memory + 3, memory + kHalf, kHalf - 3));
}

// However a region that was untouched gets its first byte, the device sees that.
static void first_writes(void) {
  int ends[2], status;
  MUST(!pipe(ends));
  for (int way = 0; way < 5; ++way) {
    make_memory(MAP_PRIVATE);
    MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, kHalf}));
    if (way == 1) MUST(!mprotect(memory, kPage, PROT_READ | PROT_WRITE));
    if (way == 2 && fork() == 0) _exit(--*(volatile char*)memory + 1);
    if (way == 2) MUST(wait(&status) > 0 && status == 0);
    if (way <= 2) memory[8] = 1;
    if (way == 3) MUST(write(ends[1], "\1", 1) == 1 && read(ends[0], memory + 8, 1) == 1);
    if (way == 4) MUST(!run((struct Work){IBV_WR_ATOMIC_FETCH_AND_ADD, 0, 8, 8, .operand = 1}));
    MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, kHalf}) && memory[kHalf + 8] == 1 && !memory[kHalf]);
  }
}

// The program sleeps while untouched memory is fetched, and then writes to its end, each time a little later.
static void late_writes(void) {
  for (int delay_us = 1; delay_us < 60; delay_us += 2) {
    make_memory(MAP_PRIVATE);
    MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, kHalf}) && !usleep(delay_us));
    memory[kHalf - 1] = 1;
    MUST(!await());
    printf("%d %ld\n", memory[kBytes - 1], now_ns());
  }
}

// Zeros land in untouched memory, into which the program writes meanwhile: ahead of them, and behind them.
static void overwritten_zeros(void) {
  char* const source = memory;
  const uint32_t source_key = region->lkey;
  for (int delay_us = 5; delay_us < 10; ++delay_us) {
    make_memory(MAP_PRIVATE);
    struct ibv_sge piece = {(uintptr_t)source, kHalf, source_key};
    struct ibv_send_wr write = {.sg_list = &piece,
                                .num_sge = 1,
                                .opcode = IBV_WR_RDMA_WRITE,
                                .send_flags = IBV_SEND_SIGNALED,
                                .wr.rdma = {(uintptr_t)memory, region->rkey}},
                       *refused;
    MUST(!ibv_post_send(near, &write, &refused) && !usleep(delay_us));
    memory[0] = memory[kHalf - 1] = 1;
    MUST(!await() && memory[0] == 1 && memory[kHalf - 1] == 0);
  }
}

// One end's key goes while a message is under way.
static void deregistering(void) {
  for (int way = 0; way < 6; ++way) {
    const enum ibv_wr_opcode verb = way < 2 ? IBV_WR_RDMA_WRITE : way < 4 ? IBV_WR_RDMA_READ : IBV_WR_SEND;
    const int is_remote = way % 2;
    struct ibv_mr* doomed = ibv_reg_mr(domain, memory, kBytes, kAllAccess);
    struct Work work = {verb, 0, kHalf, kHalf};
    *(is_remote ? &work.remote_key : &work.local_key) = doomed->lkey - region->lkey;
    struct ibv_sge room = {(uintptr_t)memory + kHalf, kHalf, region->lkey + work.remote_key};
    struct ibv_recv_wr receive = {.sg_list = &room, .num_sge = 1}, *refused;
    make_pairs();
    MUST(verb != IBV_WR_SEND || !ibv_post_recv(far, &receive, &refused));
    MUST(!post(work) && !usleep(3) && !ibv_dereg_mr(doomed));
    MUST(await() == (is_remote && verb != IBV_WR_SEND ? IBV_WC_REM_ACCESS_ERR : IBV_WC_LOC_PROT_ERR));
    if (is_remote && verb == IBV_WR_SEND) MUST(await() == IBV_WC_REM_OP_ERR);
  }
}

#include "rdma_extended_cases.h"
#include "rdma_key_cases.h"
#include "rdma_list_cases.h"
#include "rdma_setup_cases.h"

// A child spins on shared memory, which its sleeping parent has registered.
static void shared_memory(void) {
  make_memory(MAP_SHARED);
  memory[kHalf - 1] = 1;
  if (fork() == 0) {
    MUST(post((struct Work){IBV_WR_RDMA_WRITE, 0, 0, 8}) == EACCES);
    usleep(1);
    while (((volatile char*)memory)[kBytes - 1] == 0) {
    }
    _exit(0);
  }
  int status;
  MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, kHalf}) && wait(&status) > 0 && status == 0);
}

// After ibv_fork_init, a child has none of the memory that is registered.
static void fork_safety(void) {
  for (int is_registered = 1; is_registered >= 0; --is_registered) {
    int status;
    if (fork() == 0) _exit(msync(memory, kPage, MS_ASYNC) != 0);
    MUST(wait(&status) > 0 && status == is_registered << 8);
    MUST(!is_registered || (!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) && !ibv_dereg_mr(region)));
  }
}

static struct rdma_cm_id* endpoint(const char* host, const char* port) {
  struct rdma_addrinfo *address, hints = {.ai_flags = host ? 0 : RAI_PASSIVE, .ai_port_space = RDMA_PS_TCP};
  struct ibv_qp_init_attr shape = {.cap = {4, 4, 1, 1}, .sq_sig_all = 1};
  struct rdma_cm_id* id;
  MUST(!rdma_getaddrinfo(host ?: "0.0.0.0", port, &hints, &address) &&
       !rdma_create_ep(&id, address, NULL, &shape));
  return id;
}

// Many short connections, of which the server refuses every third.
static void connections(const char* server) {
  enum { kNoListener = 8, kRefused = 28 };
  struct rdma_cm_id *id = endpoint(server, server ? "9" : "7"), *listener = id;
  MUST(server ? rdma_connect(id, NULL) && id->event->status == kNoListener : !rdma_listen(id, 1));
  for (int round = 0; round < 30; ++round) {
    struct rdma_conn_param offer = {.private_data = &round, .private_data_len = sizeof round};
    if (server) {
      id = endpoint(server, "7");
      const int error = rdma_connect(id, &offer);
      MUST(round % 3 == 0 ? error && id->event->status == kRefused : !error);
    } else {
      MUST(!rdma_get_request(listener, &id) && *(int*)id->event->param.conn.private_data == round);
      MUST(round % 3 == 0 ? !rdma_reject(id, NULL, 0) : !rdma_accept(id, &offer));
    }
    if (server) rdma_destroy_ep(id);
  }
  sleep(5);
}

// Prints when a server that waits in several ways sees the middle of a client's writes.
static void waits(const char* server) {
  struct rdma_cm_id* id = endpoint(server, "7");
  MUST(server || (!rdma_listen(id, 1) && !rdma_get_request(id, &id)));
  MUST(region = ibv_reg_mr_iova2(id->pd, memory, kBytes, 0, kAllAccess));
  struct rdma_conn_param offer = {.private_data = &region->rkey, .private_data_len = sizeof region->rkey};
  MUST(server ? !rdma_connect(id, &offer) : !rdma_accept(id, &offer));
  volatile char* middle = memory + 100000;
  struct ibv_wc done;
  for (char round = 0; round < 12; ++round) {
    const char wanted = (char)(1 - round % 2);
    long polls = 0;
    if (server) {
      usleep(700 + 13 * round);
      memset(memory, wanted, 300000);
      MUST(!rdma_post_write(id, NULL, NULL, 300000, region, 0, 0,
                            *(uint32_t*)id->event->param.conn.private_data));
      while (ibv_poll_cq(id->send_cq, 1, &done) == 0) ++polls;
    } else if (round % 3 == 0) {
      while (*middle != wanted) {
      }
    } else if (round % 3 == 1) {
      while (*middle != wanted)
        polls += 1 + ibv_poll_cq(id->send_cq, 1, &done) + ibv_poll_cq(id->recv_cq, 1, &done);
    } else {
      while (*middle != wanted) polls += now_ns() != 0;
    }
    printf("%ld %ld %d\n", now_ns(), polls, middle[-2L * kPage] == wanted && middle[2L * kPage] != wanted);
  }
  usleep(1000);
}

int main(int count, char** words) {
  MUST(count >= 2 && (strcmp(words[1], "fork_safety") != 0 || !ibv_fork_init()));
  MUST((context = ibv_open_device(*ibv_get_device_list(NULL))) && (domain = ibv_alloc_pd(context)));
  MUST((channel = ibv_create_comp_channel(context)) &&
       (queue = ibv_create_cq(context, 64, NULL, channel, 0)));
  make_memory(MAP_PRIVATE);
  make_pairs();
#define CASE(name, ...) !strcmp(words[1], #name) ? name(__VA_ARGS__):
  CASE(errors)
  CASE(misuse)
  CASE(atomics_and_fences)
  CASE(shared_receives_and_events)
  CASE(sparse)
  CASE(first_writes)
  CASE(late_writes)
  CASE(overwritten_zeros)
  CASE(fork_safety)
  CASE(deregistering)
  CASE(unmapping)
  CASE(moving)
  CASE(revoking)
  CASE(leaving)
  CASE(draining_at_the_end)
  CASE(protecting)
  CASE(protecting_and_unmapping)
  CASE(freeing)
  CASE(truncating)
  CASE(shared_memory)
  CASE(building_requests)
  CASE(building_all_or_none)
  CASE(building_long_batches)
  CASE(posting_long_lists)
  CASE(completing_within_a_poll)
  CASE(spraying, words[2])
  CASE(writing_unsignaled)
  CASE(stamping)
  CASE(refusing)
  CASE(paths)
  CASE(establishing)
  CASE(packet_numbers)
  CASE(counting_shared_receives)
  CASE(time_wait)
  CASE(listening_on_loopback)
  CASE(listening_on_both_families)
  CASE(listening_on_two_addresses)
  CASE(listening_on_a_shared_port)
  CASE(rejecting_with_words, words[2])
  CASE(rejecting, words[2])
  CASE(connections, words[2])
  CASE(waits, words[2]) exit(2);
  puts("right");
}
