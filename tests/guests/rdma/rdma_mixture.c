// rdma_mixture INDEX HOSTS ROUNDS: each of a host's threads does seeded work of all kinds on the next host,
// and checks every byte against a model of that host's memory. Receives are shared and scarce. It prints a
// hash of the times at which it saw each completion and two counts, and ends with work under way.
// On odd hosts, requests are built by ibv_wr_*.
#include <arpa/inet.h>
#include <infiniband/verbs.h>
#include <pthread.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "must.h"

enum { kThreads = 3, kBatch = 6, kPieces = 32, kSlot = 2500000, kTarget = 2 * kSlot, kAllAccess = 15 };
enum { kSendMax = 40000, kReceives = 2, kDatagramMax = 1024, kRoutingHeader = 40, kQueueKey = 7 };
enum { kOut = 0x1000, kIn = 0x2000, kDatagrams = 0x3000, kTargetKey = 0x4000 };
enum { kUnreliableOut = 0x5000, kUnreliableIn = 0x6000 };

static unsigned host, hosts, rounds;

struct Lane {
  unsigned index, seed;
  struct ibv_pd* domain;
  struct ibv_cq *sent, *received;
  struct ibv_srq* shared;
  struct ibv_mr* inbox;
  uint64_t times;
  unsigned whole[2];  // unreliable messages and datagrams that it got
};

// Runs of zeros, of one byte and of all.
static void fill(unsigned char* to, unsigned bytes, unsigned seed) {
  for (unsigned at = 0, run; at < bytes; at += run) {
    const unsigned kind = rand_r(&seed) % 3;
    run = 1 + rand_r(&seed) % (kind == 2 ? 3000 : 30000);
    if (run > bytes - at) run = bytes - at;
    memset(to + at, kind == 0 ? 0 : rand_r(&seed), run);
    for (unsigned i = 0; kind == 2 && i < run; ++i) to[at + i] = (seed + i) * (seed + i) >> 9;
  }
}

static void choose_number(struct Lane* lane, uint32_t base) {
  const uint32_t command[] = {0x534c, 3, base + lane->index};
  MUST(write(lane->domain->context->cmd_fd, command, sizeof command) > 0);
}

// Its addresses count from 0.
static struct ibv_mr* make_memory(struct Lane* lane, size_t bytes) {
  void* memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct ibv_mr* region = ibv_reg_mr_iova2(lane->domain, memory, bytes, 0, kAllAccess);
  MUST(region);
  return region;
}

static struct ibv_ah_attr way_to(struct Lane* lane, unsigned peer) {
  struct ibv_ah_attr way = {.is_global = 1, .port_num = 1};
  MUST(!ibv_query_gid(lane->domain->context, 1, 0, &way.grh.dgid));
  way.grh.dgid.raw[15] += peer % hosts - host;
  return way;
}

static struct ibv_qp* make_pair(struct Lane* lane, uint32_t base, uint32_t peer_base, unsigned peer) {
  const int is_datagram = base == kDatagrams;
  const int kind = is_datagram ? 1 : base >= kUnreliableOut ? 2 : 0;
  struct ibv_qp_init_attr_ex shape = {
      .send_cq = lane->sent,
      .recv_cq = lane->received,
      .srq = lane->shared,
      .cap = {kBatch, 0, kPieces},
      .qp_type = (int[]){IBV_QPT_RC, IBV_QPT_UD, IBV_QPT_UC}[kind],
      .comp_mask = IBV_QP_INIT_ATTR_PD | (host % 2 ? IBV_QP_INIT_ATTR_SEND_OPS_FLAGS : 0),
      .pd = lane->domain,
      .send_ops_flags = kind == 0 ? 0x7f : IBV_QP_EX_WITH_SEND_WITH_IMM};
  choose_number(lane, base);
  struct ibv_qp* pair = ibv_create_qp_ex(lane->domain->context, &shape);
  struct ibv_qp_attr to = {.path_mtu = IBV_MTU_4096 - lane->index,
                           .qkey = kQueueKey,
                           .rq_psn = 0xffff00,
                           .sq_psn = 0xffff00,
                           .dest_qp_num = peer_base + lane->index,
                           .qp_access_flags = kAllAccess,
                           .ah_attr = way_to(lane, peer),
                           .max_rd_atomic = 1 + 2 * lane->index,
                           .max_dest_rd_atomic = 8,
                           .min_rnr_timer = 1,
                           .port_num = 1,
                           .timeout = 6,
                           .retry_cnt = 7,
                           .rnr_retry = 7};
  const int given[][3] = {
      {IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS,
       IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC |
           IBV_QP_MIN_RNR_TIMER,
       IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC},
      {IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_QKEY, 0, IBV_QP_SQ_PSN},
      {IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS,
       IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN, IBV_QP_SQ_PSN}};
  for (to.qp_state = IBV_QPS_INIT; to.qp_state <= IBV_QPS_RTS; ++to.qp_state)
    MUST(pair && !ibv_modify_qp(pair, &to, IBV_QP_STATE | given[kind][to.qp_state - IBV_QPS_INIT]));
  return pair;
}

static int post(struct ibv_qp* pair, struct ibv_send_wr* request) {
  struct ibv_send_wr* refused;
  if (host % 2 == 0) return ibv_post_send(pair, request, &refused);
  struct ibv_qp_ex* it = ibv_qp_to_qp_ex(pair);
  ibv_wr_start(it);
  it->wr_flags = request->send_flags;
  const uint64_t at = request->wr.rdma.remote_addr, operand = request->wr.atomic.compare_add;
  const uint32_t verb = request->opcode,
                 key = verb > IBV_WR_RDMA_READ ? request->wr.atomic.rkey : request->wr.rdma.rkey;
  if (verb == IBV_WR_RDMA_WRITE) ibv_wr_rdma_write(it, key, at);
  if (verb == IBV_WR_RDMA_WRITE_WITH_IMM) ibv_wr_rdma_write_imm(it, key, at, request->imm_data);
  if (verb == IBV_WR_SEND_WITH_IMM) ibv_wr_send_imm(it, request->imm_data);
  if (verb == IBV_WR_RDMA_READ) ibv_wr_rdma_read(it, key, at);
  if (verb == IBV_WR_ATOMIC_CMP_AND_SWP) ibv_wr_atomic_cmp_swp(it, key, at, operand, request->wr.atomic.swap);
  if (verb == IBV_WR_ATOMIC_FETCH_AND_ADD) ibv_wr_atomic_fetch_add(it, key, at, operand);
  if (pair->qp_type == IBV_QPT_UD)
    ibv_wr_set_ud_addr(it, request->wr.ud.ah, request->wr.ud.remote_qpn, request->wr.ud.remote_qkey);
  ibv_wr_set_sge_list(it, request->num_sge, request->sg_list);
  return ibv_wr_complete(it);
}

// It sleeps if the queue has a channel.
static struct ibv_wc await(struct Lane* lane, struct ibv_cq* queue) {
  struct ibv_wc done;
  void* unused;
  while (ibv_poll_cq(queue, 1, &done) == 0)
    MUST(!queue->channel ||
         (!ibv_get_cq_event(queue->channel, &queue, &unused) && !ibv_req_notify_cq(queue, 0)));
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  lane->times = lane->times * 31 + time.tv_nsec;
  return done;
}

static void post_receive(struct Lane* lane, uint64_t slot) {
  struct ibv_sge pieces[] = {{slot * kSendMax, 13, lane->inbox->lkey},
                             {slot * kSendMax + 13, kSendMax - 13, lane->inbox->lkey}};
  struct ibv_recv_wr receive = {slot, NULL, pieces, 2}, *refused;
  MUST(!ibv_post_srq_recv(lane->shared, &receive, &refused));
}

// An immediate is the seed of a send's bytes, and on a reliable connection it counts up.
static void* serve(void* argument) {
  struct Lane* lane = argument;
  unsigned char expected[kSendMax];
  for (unsigned slot = 0; slot < kReceives; ++slot) post_receive(lane, slot);
  for (unsigned count = 0;;) {
    const struct ibv_wc done = await(lane, lane->received);
    const unsigned skipped = done.wc_flags & IBV_WC_GRH ? kRoutingHeader : 0, bytes = done.byte_len - skipped;
    const int is_reliable = done.qp_num == kIn + lane->index;
    MUST(done.status == IBV_WC_SUCCESS && (!is_reliable || done.imm_data == count++));
    lane->whole[skipped != 0] += !is_reliable;
    if (done.opcode == IBV_WC_RECV) {
      fill(expected, bytes, done.imm_data);
      MUST(!memcmp(expected, (char*)lane->inbox->addr + done.wr_id * kSendMax + skipped, bytes));
    }
    usleep(done.imm_data % 4 * 20);
    post_receive(lane, done.wr_id);
  }
}

struct Work {
  struct ibv_send_wr request;
  struct ibv_sge pieces[kPieces];
  unsigned char bytes[kSlot];  // that it sends, or should bring
};

// The pieces lie in falling order, and some are empty.
static void cut(struct Work* work, unsigned* seed, const struct ibv_mr* local, unsigned slot,
                unsigned bytes) {
  const int count = work->request.opcode > IBV_WR_RDMA_READ ? 1 : 1 + rand_r(seed) % kPieces;
  for (int i = 0; i < count; ++i) {
    const unsigned length = i == count - 1 ? bytes : rand_r(seed) % (bytes / 4 + 1);
    bytes -= length;
    work->pieces[i] = (struct ibv_sge){slot * kSlot + bytes, length, local->lkey};
  }
  work->request.sg_list = work->pieces;
  work->request.num_sge = count;
}

static void store_or_compare(const struct Work* work, const struct ibv_mr* local, int stores) {
  const unsigned char* next = work->bytes;
  for (int i = 0; i < work->request.num_sge; next += work->pieces[i++].length) {
    char* place = (char*)local->addr + work->pieces[i].addr;
    if (stores) memcpy(place, next, work->pieces[i].length);
    MUST(!memcmp(place, next, work->pieces[i].length));
  }
}

// Returns its length, and does to the model what it will do to the target.
static unsigned draw(struct Work* work, unsigned* seed, unsigned char* model, unsigned* immediates) {
  const unsigned kinds[] = {IBV_WR_RDMA_WRITE,          IBV_WR_RDMA_WRITE_WITH_IMM, IBV_WR_SEND_WITH_IMM,
                            IBV_WR_RDMA_READ,           IBV_WR_RDMA_READ,           IBV_WR_ATOMIC_CMP_AND_SWP,
                            IBV_WR_ATOMIC_FETCH_AND_ADD};
  const unsigned limits[] = {2, 300, 9000, kSendMax, 200000}, verb = kinds[rand_r(seed) % 7];
  const unsigned limit = rand_r(seed) % 40 == 0 ? kSlot : limits[rand_r(seed) % 5];
  const unsigned bytes = rand_r(seed) % limit % (verb == IBV_WR_SEND_WITH_IMM ? kSendMax : kSlot);
  const unsigned place = rand_r(seed) % (limit < kSendMax ? 20000 : kSlot);
  struct ibv_send_wr* request = &work->request;
  *request = (struct ibv_send_wr){.opcode = verb, .imm_data = *seed, .wr.rdma.remote_addr = place};
  if (verb > IBV_WR_RDMA_READ) {
    uint64_t* word = (uint64_t*)model + place / 8;
    memcpy(work->bytes, word, 8);
    request->wr.atomic.remote_addr = place & ~7U;
    const uint64_t operand = request->wr.atomic.compare_add = *word + bytes % 2;
    const uint64_t swap = request->wr.atomic.swap = *seed;
    *word = verb == IBV_WR_ATOMIC_FETCH_AND_ADD ? *word + operand : *word == operand ? swap : *word;
    return 8;
  }
  if (verb == IBV_WR_RDMA_READ) return memcpy(work->bytes, model + place, bytes), bytes;
  if (verb != IBV_WR_RDMA_WRITE) request->imm_data = (*immediates)++;
  fill(work->bytes, bytes, request->imm_data);
  if (verb != IBV_WR_SEND_WITH_IMM) memcpy(model + place, work->bytes, bytes);
  return bytes;
}

static void* act(void* argument) {
  struct Lane* lane = argument;
  struct ibv_qp *pair = make_pair(lane, kOut, kIn, host + 1), *datagrams = make_pair(lane, kDatagrams, 0, 0);
  struct ibv_qp* unreliable = make_pair(lane, kUnreliableOut, kUnreliableIn, host + 1);
  struct ibv_ah_attr way = way_to(lane, host + 1);
  struct ibv_ah* route = ibv_create_ah(lane->domain, &way);
  struct ibv_mr* locals[] = {make_memory(lane, 1L * kBatch * kSlot), make_memory(lane, 1L * kBatch * kSlot)};
  unsigned char* model = calloc(1, kTarget);
  struct Work* batch = malloc(kBatch * sizeof *batch);
  for (unsigned round = 0, immediates = 0;; ++round) {
    const struct ibv_mr* local = locals[round > rounds * 3 / 4];  // the second is untouched until late
    for (unsigned i = 0, has_read = 0; i < kBatch; ++i) {
      struct ibv_send_wr* request = &batch[i].request;
      cut(&batch[i], &lane->seed, local, i, draw(&batch[i], &lane->seed, model, &immediates));
      const int is_read = request->opcode == IBV_WR_RDMA_READ, is_atomic = request->opcode > IBV_WR_RDMA_READ;
      *(is_atomic ? &request->wr.atomic.rkey : &request->wr.rdma.rkey) = kTargetKey + lane->index;
      if (!is_read && !is_atomic) store_or_compare(&batch[i], local, 1);
      request->send_flags =
          (has_read && !is_read ? IBV_SEND_FENCE : 0) | (i == kBatch - 1 ? IBV_SEND_SIGNALED : 0);
      has_read = is_read;
      MUST(!post(pair, request));
    }
    if (round == rounds) break;
    MUST(await(lane, lane->sent).status == IBV_WC_SUCCESS);
    for (unsigned i = 0; i < kBatch; ++i) store_or_compare(&batch[i], local, 0);

    const unsigned bytes = rand_r(&lane->seed) % (round % 2 ? kSendMax : kDatagramMax);
    batch->request = (struct ibv_send_wr){.opcode = IBV_WR_SEND_WITH_IMM,
                                          .send_flags = IBV_SEND_SIGNALED,
                                          .imm_data = lane->seed,
                                          .wr.ud = {route, kDatagrams + lane->index, kQueueKey}};
    fill(batch->bytes, bytes, lane->seed);
    cut(batch, &lane->seed, local, 0, bytes);
    store_or_compare(batch, local, 1);
    MUST(!post(round % 2 ? unreliable : datagrams, &batch->request) && await(lane, lane->sent).status == 0);
  }
  MUST(!usleep(9) && !ibv_destroy_qp(pair) && !ibv_dereg_mr(locals[1]));
  free(model);
  free(batch);
  return NULL;
}

static struct ibv_cq* make_queue(struct ibv_context* context, int sleeps) {
  struct ibv_cq* queue =
      ibv_create_cq(context, 16, NULL, sleeps ? ibv_create_comp_channel(context) : NULL, 0);
  MUST(queue && !ibv_req_notify_cq(queue, 0));
  return queue;
}

int main(int count, char** words) {
  MUST(count == 4);
  host = atoi(words[1]), hosts = atoi(words[2]), rounds = atoi(words[3]);
  int nics;
  struct ibv_device** devices = ibv_get_device_list(&nics);
  static struct Lane lanes[kThreads];
  pthread_t actors[kThreads], server;
  for (unsigned i = 0; i < kThreads; ++i) {
    struct Lane* lane = &lanes[i];
    struct ibv_context* context = ibv_open_device(devices[i % nics]);
    *lane = (struct Lane){i, host * kThreads + i + rounds * 1000, ibv_alloc_pd(context),
                          make_queue(context, i >= host % 3), make_queue(context, 1)};
    lane->shared = ibv_create_srq(lane->domain, &(struct ibv_srq_init_attr){.attr = {kReceives, 2}});
    lane->inbox = make_memory(lane, 1L * kReceives * kSendMax);
    choose_number(lane, kTargetKey);
    make_memory(lane, kTarget);
    make_pair(lane, kIn, kOut, host + hosts - 1);
    make_pair(lane, kUnreliableIn, kUnreliableOut, host + hosts - 1);
    MUST(!pthread_create(&server, NULL, serve, lane) && !pthread_create(&actors[i], NULL, act, lane));
    usleep(1);
  }
  for (unsigned i = 0; i < kThreads; ++i) {
    pthread_join(actors[i], NULL);
    printf("%lx %u %u\n", lanes[i].times, lanes[i].whole[0], lanes[i].whole[1]);
  }
  puts("right");
  fflush(stdout);
  pause();
}
