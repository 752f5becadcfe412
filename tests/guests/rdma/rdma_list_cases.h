// The cases of rdma_cases.c about long lists of work, and about address handles.
#pragma once

enum { kListed = 60 };

static struct ibv_qp_ex* make_long_pairs(void) {
  struct ibv_qp_init_attr_ex shape = {.send_cq = queue,
                                      .recv_cq = queue,
                                      .cap = {kListed, 1, 1, 1},
                                      .qp_type = IBV_QPT_RC,
                                      .pd = domain,
                                      .send_ops_flags = 0x7f,
                                      .comp_mask = IBV_QP_INIT_ATTR_PD | IBV_QP_INIT_ATTR_SEND_OPS_FLAGS};
  MUST((near = ibv_create_qp_ex(context, &shape)) && (far = make_pair(IBV_QPT_RC)));
  connect_to(near, far->qp_num);
  connect_to(far, near->qp_num);
  return ibv_qp_to_qp_ex(near);
}

// No request is signaled, so the queue only fills. An addition of four bytes is invalid.
static void building_long_batches(void) {
  struct ibv_qp_ex* pair = make_long_pairs();
  const struct {
    int count, last_bytes, result;
  } batches[] = {{2, 4, EINVAL}, {30, 8, 0}, {31, 8, ENOMEM}, {20, 4, EINVAL}, {30, 8, 0}, {1, 8, ENOMEM}};
  uint64_t* words = (uint64_t*)memory;
  for (int batch = 0; batch < 6; ++batch) {
    const uint64_t before = words[1];
    ibv_wr_start(pair);
    for (int left = batches[batch].count; left != 0; --left) {
      ibv_wr_atomic_fetch_add(pair, region->rkey, (uintptr_t)&words[1], 1);
      ibv_wr_set_sge(pair, region->lkey, (uintptr_t)&words[0], left == 1 ? batches[batch].last_bytes : 8);
    }
    MUST(ibv_wr_complete(pair) == batches[batch].result);
    usleep(1000);
    MUST(words[1] - before == (batches[batch].result == 0 ? (unsigned)batches[batch].count : 0));
  }
}

// A plain list is taken up to the request that is refused, and costs the same at any length.
static void posting_long_lists(void) {
  make_long_pairs();
  struct ibv_send_wr list[kListed + 2], *refused = NULL;
  struct ibv_sge piece = {(uintptr_t)memory, 1, region->lkey};
  for (int i = 0; i < kListed + 2; ++i) {
    list[i] = (struct ibv_send_wr){i, i != 0 && i != kListed + 1 ? &list[i + 1] : NULL, &piece, 1};
    list[i].wr.rdma.remote_addr = (uintptr_t)memory + kHalf + i;
    list[i].wr.rdma.rkey = region->rkey;
  }
  memory[0] = 'a';
  usleep(1);
  const long start = now_ns();
  MUST(!ibv_post_send(near, &list[0], &refused) && !refused);
  const long between = now_ns();
  MUST(ibv_post_send(near, &list[1], &refused) == ENOMEM && refused == &list[kListed]);
  MUST(now_ns() - between == between - start);
  usleep(1000);
  MUST(strlen(memory + kHalf) == kListed);
}

// Without any completion, through 3.75 MiB and past a fence.
static void writing_unsignaled(void) {
  enum { kEach = 64 << 10 };
  make_long_pairs();
  volatile char* last = memory + kHalf + kEach - 1;
  struct ibv_sge piece = {(uintptr_t)memory, kEach, region->lkey};
  struct ibv_send_wr *refused,
      write = {0, NULL, &piece, 1, .wr.rdma = {(uintptr_t)memory + kHalf, region->rkey}};
  long first = 0;
  for (char round = 1; round <= kListed; ++round, usleep(100)) {
    memory[kEach - 1] = round;
    write.send_flags = round == 10 ? IBV_SEND_FENCE : 0;
    const long start = now_ns();
    MUST(!ibv_post_send(near, &write, &refused));
    while (*last != round) now_ns();
    const long took = now_ns() - start;
    MUST(round == 10 || labs(took - (first = first ?: took)) < 100);
  }
  MUST(ibv_post_send(near, &write, &refused) == ENOMEM);
}

static void completing_within_a_poll(void) {
  make_extended_pairs();
  MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 1}));
  usleep(100);
  MUST(!ibv_start_poll(stamped, &(struct ibv_poll_cq_attr){0}));
  MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 1}));
  usleep(100);
  MUST(!ibv_next_poll(stamped) && ibv_next_poll(stamped) == ENOENT);
  ibv_end_poll(stamped);
}

// Two datagrams for each flow label up to 64. The label gives their length, and the second has service
// level 5.
static void spraying(const char* peer) {
  struct ibv_qp* pair = make_pair(IBV_QPT_UD);
  struct ibv_qp_attr to = {.qp_state = IBV_QPS_INIT, .qkey = 1, .port_num = 1};
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_QKEY));
  to.qp_state = IBV_QPS_RTR;
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE));
  to.qp_state = IBV_QPS_RTS;
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_SQ_PSN));
  for (unsigned sent = 0; sent < 128; ++sent) {
    struct ibv_ah_attr way = {.grh = {.dgid.raw = {[10] = 255, 255}, .flow_label = 1 + sent / 2},
                              .sl = sent % 2 * 5,
                              .is_global = 1,
                              .port_num = 1};
    MUST(inet_pton(AF_INET, peer, &way.grh.dgid.raw[12]) == 1);
    struct ibv_sge piece = {(uintptr_t)memory, 4 * way.grh.flow_label, region->lkey};
    struct ibv_send_wr *refused, request = {0, NULL, &piece, 1, IBV_WR_SEND, IBV_SEND_SIGNALED};
    MUST(request.wr.ud.ah = ibv_create_ah(domain, &way));
    request.wr.ud.remote_qpn = 100;
    MUST(!ibv_post_send(pair, &request, &refused) && await() == IBV_WC_SUCCESS);
  }
  usleep(1000);
}
