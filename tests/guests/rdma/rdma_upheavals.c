// rdma_upheavals INDEX SEED ROUNDS: two hosts do seeded work on each other, and amid it each may move,
// protect or deregister its memory, or fail, reset or destroy its pair. Both know both plans, and tell each
// other over TCP how much has succeeded. So every byte and every completion is checked.
#include <arpa/inet.h>
#include <infiniband/verbs.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "must.h"

enum {
  kWorks = 24,
  kSlot = 1 << 16,
  kMemory = kWorks * kSlot,
  kAllAccess = 15,
  kPair = 0x1000,
  kKeys = 0x100000
};
enum Upheaval { kNone, kMove, kProtect, kFork, kDeregister, kFail, kReset, kDestroy, kUpheavals };

// Each work has a slot of its own at either end.
struct Plan {
  unsigned verbs[kWorks], lengths[kWorks];
  enum Upheaval upheaval;
  unsigned delay_us;
  unsigned char source[kMemory], target[kMemory];  // as they are at first
};

static unsigned host, round_number;
static struct Plan own, other;
static int line;
static struct ibv_pd* domain;
static struct ibv_cq *sent, *received;
static struct ibv_qp* pair;
static unsigned char *source, *target, revoked[kMemory];
static struct ibv_mr *source_region, *target_region;

static void draw(struct Plan* plan, unsigned seed) {
  const unsigned verbs[] = {IBV_WR_RDMA_WRITE, IBV_WR_RDMA_WRITE_WITH_IMM, IBV_WR_SEND_WITH_IMM,
                            IBV_WR_RDMA_READ, IBV_WR_ATOMIC_FETCH_AND_ADD};
  srandom(seed);
  for (int i = 0; i < kWorks; ++i) {
    plan->verbs[i] = verbs[random() % 5];
    const unsigned limit = kSlot >> random() % 4 * 4;
    plan->lengths[i] = plan->verbs[i] == IBV_WR_ATOMIC_FETCH_AND_ADD ? 8 : random() % limit;
  }
  plan->upheaval = random() % 2 ? random() % kDeregister : random() % kUpheavals;
  plan->delay_us = random() % 80;
  uint64_t word = random();
  for (int at = 0; at < kMemory; at += 8) {
    word = word * 6364136223846793005U + 1;
    memcpy(plan->source + at, &(uint64_t){at / 10000 % 3 ? word : 0}, 8);
    memcpy(plan->target + at, &(uint64_t){at / 7000 % 3 ? ~word : 0}, 8);
  }
}

static void meet(void) {
  const struct sockaddr_in address = {AF_INET, htons(7), {inet_addr("198.18.0.1")}};
  line = socket(AF_INET, SOCK_STREAM, 0);
  if (host == 0)
    MUST(!bind(line, &address, sizeof address) && !listen(line, 1) && (line = accept(line, NULL, NULL)) > 0);
  if (host != 0) MUST(!usleep(100) && !connect(line, &address, sizeof address));
}

static int trade(int number) {
  MUST(write(line, &number, sizeof number) > 0 &&
       recv(line, &number, sizeof number, MSG_WAITALL) == sizeof number);
  return number;
}

static void* map_memory(void) {
  return mmap(NULL, kMemory, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void move_pair(struct ibv_qp_attr to, enum ibv_qp_state state, int given) {
  to.qp_state = state;
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE | given));
}

static void choose_number(uint32_t number) {
  const uint32_t command[] = {0x534c, 3, number};
  MUST(write(domain->context->cmd_fd, command, sizeof command) > 0);
}

static int takes_receive(unsigned verb) {
  return verb == IBV_WR_RDMA_WRITE_WITH_IMM || verb == IBV_WR_SEND_WITH_IMM;
}

static void prepare(void) {
  target = memcpy(map_memory(), own.target, kMemory);
  memcpy(source, own.source, kMemory);
  choose_number(kKeys + round_number);
  MUST(target_region = ibv_reg_mr_iova2(domain, target, kMemory, 0, kAllAccess));
  if (!pair) {
    choose_number(kPair);
    struct ibv_qp_init_attr shape = {.send_cq = sent,
                                     .recv_cq = received,
                                     .cap = {kWorks, kWorks, 1, 1},
                                     .qp_type = IBV_QPT_RC,
                                     .sq_sig_all = 1};
    MUST(pair = ibv_create_qp(domain, &shape));
  }
  struct ibv_qp_attr to = {.path_mtu = IBV_MTU_1024 + round_number % 3,
                           .rq_psn = 0xffffe0,
                           .sq_psn = 0xffffe0,
                           .dest_qp_num = kPair,
                           .qp_access_flags = kAllAccess,
                           .ah_attr = {.is_global = 1, .port_num = 1},
                           .max_rd_atomic = 1 + round_number % 4 * 5,
                           .max_dest_rd_atomic = 16,
                           .port_num = 1,
                           .timeout = 7,
                           .retry_cnt = 7};
  inet_pton(AF_INET6, host == 0 ? "::ffff:198.18.0.2" : "::ffff:198.18.0.1", &to.ah_attr.grh.dgid);
  move_pair(to, IBV_QPS_INIT, IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  move_pair(to, IBV_QPS_RTR,
            IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC |
                IBV_QP_MIN_RNR_TIMER);
  move_pair(to, IBV_QPS_RTS,
            IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC);
  for (uint64_t i = 0; i < kWorks; ++i) {
    struct ibv_recv_wr receive = {i, NULL, &(struct ibv_sge){i * kSlot, kSlot, target_region->lkey}, 1},
                       *refused;
    MUST(!takes_receive(other.verbs[i]) || !ibv_post_recv(pair, &receive, &refused));
  }
}

static void post_all(void) {
  for (uint64_t i = 0; i < kWorks; ++i) {
    struct ibv_sge piece = {i * kSlot, own.lengths[i], source_region->lkey};
    struct ibv_send_wr work = {
        i, NULL, &piece, 1, own.verbs[i], .imm_data = i, .wr.rdma = {i * kSlot, kKeys + round_number}};
    if (work.opcode == IBV_WR_ATOMIC_FETCH_AND_ADD) {
      work.wr.atomic.compare_add = 1;
      work.wr.atomic.rkey = kKeys + round_number;
    }
    struct ibv_send_wr* refused;
    MUST(!ibv_post_send(pair, &work, &refused));
  }
}

static void upheave(void) {
  usleep(own.delay_us);
  if (own.upheaval == kMove)
    target = mremap(target, kMemory, kMemory, MREMAP_MAYMOVE | MREMAP_FIXED, map_memory());
  if (own.upheaval == kProtect) MUST(!mprotect(target, kMemory, PROT_READ));
  if (own.upheaval == kFork && fork() == 0) _exit(*(char*)memset(target, 0, kMemory));
  if (own.upheaval == kFork) MUST(wait(NULL) > 0);
  if (own.upheaval == kDeregister) MUST(!ibv_dereg_mr(target_region));
  if (own.upheaval == kFail) move_pair((struct ibv_qp_attr){0}, IBV_QPS_ERR, 0);
  if (own.upheaval == kReset) move_pair((struct ibv_qp_attr){0}, IBV_QPS_RESET, 0);
  if (own.upheaval == kDestroy) MUST(!ibv_destroy_qp(pair)), pair = NULL;
  if (own.upheaval >= kDeregister) memcpy(revoked, target, kMemory);
}

// Each request ends once and in order, unless its pair has forgotten it. Returns how many have succeeded.
static int await_all(void) {
  int ended = 0, succeeded = 0;
  for (unsigned wait_us = 1; ended < kWorks;) {
    struct ibv_wc done;
    if (ibv_poll_cq(sent, 1, &done) == 0) {
      if (own.upheaval >= kReset) break;
      MUST(wait_us < 1000000 && !usleep(wait_us *= 2));
      continue;
    }
    MUST(done.wr_id == (unsigned)ended && (succeeded == ended || done.status == IBV_WC_WR_FLUSH_ERR));
    const unsigned char* expected = own.verbs[ended] >= IBV_WR_RDMA_READ ? other.target : own.source;
    const size_t at = done.wr_id * kSlot;
    MUST(done.status != IBV_WC_SUCCESS || !memcmp(source + at, expected + at, own.lengths[ended]));
    succeeded += done.status == IBV_WC_SUCCESS;
    ++ended;
  }
  MUST(succeeded == kWorks || own.upheaval >= kDeregister || other.upheaval >= kDeregister);
  return succeeded;
}

// Returns how many of the peer's works they show to be stored.
static int check_receives(int confirmed) {
  int stored = confirmed;
  for (int i = 0; i < kWorks; ++i) {
    if (!takes_receive(other.verbs[i])) continue;
    struct ibv_wc done = {i, IBV_WC_WR_FLUSH_ERR};
    MUST(ibv_poll_cq(received, 1, &done) >= 0 && done.wr_id == (unsigned)i);
    MUST(done.status == IBV_WC_SUCCESS ? done.imm_data == (unsigned)i && done.byte_len == other.lengths[i]
                                       : i >= confirmed || own.upheaval >= kReset);
    if (done.status == IBV_WC_SUCCESS && i >= stored) stored = i + 1;
  }
  return stored;
}

// Any part of a work that has failed may be stored.
static void check_memory(int stored) {
  MUST(own.upheaval < kDeregister || !memcmp(revoked, target, kMemory));
  for (long i = 0; i < kWorks; ++i) {
    const unsigned char *now = target + i * kSlot, *old = own.target + i * kSlot;
    const unsigned char* wanted = other.verbs[i] == IBV_WR_RDMA_READ ? old : other.source + i * kSlot;
    uint64_t sum;
    memcpy(&sum, old, sizeof sum);
    ++sum;
    if (other.verbs[i] == IBV_WR_ATOMIC_FETCH_AND_ADD) wanted = (unsigned char*)&sum;
    const unsigned bytes = other.lengths[i], untouched = i * kSlot + own.lengths[i];
    MUST(i >= stored || !memcmp(now, wanted, bytes));
    for (unsigned at = 0; i >= stored && at < bytes; ++at) MUST(now[at] == wanted[at] || now[at] == old[at]);
    MUST(!memcmp(now + bytes, old + bytes, kSlot - bytes));
    MUST(!memcmp(source + untouched, own.source + untouched, kSlot - own.lengths[i]));
  }
}

int main(int count, char** words) {
  MUST(count == 4);
  host = atoi(words[1]);
  const unsigned seed = atoi(words[2]), rounds = atoi(words[3]);
  source = map_memory();
  struct ibv_context* context = ibv_open_device(*ibv_get_device_list(NULL));
  MUST((domain = ibv_alloc_pd(context)) &&
       (source_region = ibv_reg_mr_iova2(domain, source, kMemory, 0, kAllAccess)));
  MUST((sent = ibv_create_cq(context, kWorks, NULL, NULL, 0)) &&
       (received = ibv_create_cq(context, kWorks, NULL, NULL, 0)));
  meet();
  int cut_short = 0;
  for (; round_number < rounds; ++round_number) {
    draw(&own, (seed * rounds + round_number) * 2 + host);
    draw(&other, (seed * rounds + round_number) * 2 + 1 - host);
    prepare();
    trade(0);
    post_all();
    upheave();
    const int succeeded = await_all(), confirmed = trade(succeeded);
    usleep(100000);  // for what is still under way
    check_memory(check_receives(confirmed));
    MUST(ibv_poll_cq(sent, 1, &(struct ibv_wc){0}) == 0 &&
         ibv_poll_cq(received, 1, &(struct ibv_wc){0}) == 0);
    cut_short += succeeded % kWorks != 0;
    if (pair) move_pair((struct ibv_qp_attr){0}, IBV_QPS_RESET, 0);
    MUST((own.upheaval == kDeregister || !ibv_dereg_mr(target_region)) && !munmap(target, kMemory));
    trade(0);
  }
  printf("right, and %d rounds were cut short\n", cut_short);
}
