// The cases of rdma_cases.c about the verbs that src/provider adds.
#pragma once

static struct ibv_cq_ex* stamped;

static struct ibv_qp* make_building_pair(uint64_t work) {
  struct ibv_qp_init_attr_ex shape = {.send_cq = queue,
                                      .recv_cq = queue,
                                      .cap = {8, 8, 2, 2, 64},
                                      .qp_type = IBV_QPT_RC,
                                      .pd = domain,
                                      .send_ops_flags = work,
                                      .comp_mask = IBV_QP_INIT_ATTR_PD | IBV_QP_INIT_ATTR_SEND_OPS_FLAGS};
  return ibv_create_qp_ex(context, &shape);
}

static struct ibv_qp_ex* make_extended_pairs(void) {
  struct ibv_cq_init_attr_ex shape = {.cqe = 32,
                                      .channel = channel,
                                      .wc_flags = IBV_WC_STANDARD_FLAGS |
                                                  IBV_WC_EX_WITH_COMPLETION_TIMESTAMP |
                                                  IBV_WC_EX_WITH_COMPLETION_TIMESTAMP_WALLCLOCK};
  MUST(stamped = ibv_create_cq_ex(context, &shape));
  queue = ibv_cq_ex_to_cq(stamped);
  MUST((near = make_building_pair(0x7f)) && (far = make_pair(IBV_QPT_RC)));
  connect_to(near, far->qp_num);
  connect_to(far, near->qp_num);
  return ibv_qp_to_qp_ex(near);
}

static void add_write(struct ibv_qp_ex* pair, unsigned to) {
  ibv_wr_rdma_write(pair, region->rkey, (uintptr_t)memory + to);
  ibv_wr_set_sge(pair, region->lkey, (uintptr_t)memory, 1);
}

static void building_requests(void) {
  struct ibv_qp_ex* pair = make_extended_pairs();
  const uintptr_t base = (uintptr_t)memory;
  uint64_t* words = (uint64_t*)(memory + kPage);
  char lent[] = "inline";
  strcpy(memory, "abcdef");
  words[1] = 40;
  struct ibv_recv_wr *refused, receive = {9, NULL, &(struct ibv_sge){base + 200, 100, region->lkey}, 1};
  MUST(!ibv_post_recv(far, &receive, &refused));
  ibv_wr_start(pair);
  ibv_wr_rdma_write(pair, region->rkey, base + 100);
  ibv_wr_set_sge_list(pair, 2, (struct ibv_sge[]){{base + 3, 3, region->lkey}, {base, 3, region->lkey}});
  ibv_wr_send_imm(pair, 77);
  ibv_wr_set_inline_data_list(pair, 2, (struct ibv_data_buf[]){{lent, 2}, {lent, 6}});
  lent[0] = 'X';
  ibv_wr_atomic_fetch_add(pair, region->rkey, (uintptr_t)&words[1], 2);
  ibv_wr_set_sge(pair, region->lkey, (uintptr_t)&words[0], 8);
  ibv_wr_atomic_cmp_swp(pair, region->rkey, (uintptr_t)&words[1], 42, 5);
  ibv_wr_set_sge(pair, region->lkey, (uintptr_t)&words[2], 8);
  pair->wr_id = 3;
  pair->wr_flags = IBV_SEND_SIGNALED;
  ibv_wr_rdma_read(pair, region->rkey, base + 100);
  ibv_wr_set_sge(pair, region->lkey, base + 300, 6);
  MUST(!ibv_wr_complete(pair));
  usleep(1000);

  MUST(!ibv_start_poll(stamped, &(struct ibv_poll_cq_attr){0}) && stamped->wr_id == 9 && !stamped->status);
  MUST(ibv_wc_read_opcode(stamped) == IBV_WC_RECV && ibv_wc_read_imm_data(stamped) == 77 &&
       ibv_wc_read_byte_len(stamped) == 8 && ibv_wc_read_qp_num(stamped) == far->qp_num);
  MUST(!ibv_next_poll(stamped) && stamped->wr_id == 3 && ibv_wc_read_opcode(stamped) == IBV_WC_RDMA_READ);
  MUST(ibv_next_poll(stamped) == ENOENT);
  ibv_end_poll(stamped);
  MUST(!strcmp(memory + 200, "ininline") && !strcmp(memory + 300, "defabc"));
  MUST(words[0] == 40 && words[2] == 42 && words[1] == 5);
  MUST(!ibv_destroy_qp(near) && !ibv_destroy_qp(far) && !ibv_destroy_cq(queue));
}

static void building_all_or_none(void) {
  struct ibv_qp_ex* pair = make_extended_pairs();
  memory[0] = 1;
  const struct {
    int count, ending, result;
  } lists[] = {{9, 0, ENOMEM}, {2, 1, 0}, {2, 2, EINVAL}, {5, 0, 0}, {4, 0, ENOMEM}, {3, 0, 0}};
  for (int list = 0; list < 6; ++list) {
    ibv_wr_start(pair);
    for (int i = 0; i < lists[list].count; ++i) add_write(pair, 100 + list);
    if (lists[list].ending == 2) ibv_wr_set_inline_data(pair, memory, 65);
    if (lists[list].ending == 1) {
      ibv_wr_abort(pair);
    } else {
      MUST(ibv_wr_complete(pair) == lists[list].result);
    }
  }
  usleep(1000);
  MUST(!memcmp(memory + 100, "\0\0\0\1\0\1", 6));
}

// A stamp is the NIC's, and so one bus delay before the host could see it, however late that looks.
static void stamping(void) {
  enum { kBusNs = 500, kSlackNs = 150 };
  make_extended_pairs();
  struct ibv_device_attr_ex device;
  MUST(!ibv_query_device_ex(context, NULL, &device) && device.hca_core_clock == 1000000 &&
       device.orig_attr.max_sge == 32);
  long after[2];
  for (int late = 0; late < 2; ++late) {
    struct ibv_values_ex clock = {IBV_VALUES_MASK_RAW_CLOCK};
    MUST(!ibv_query_rt_values_ex(context, &clock) && !ibv_req_notify_cq(queue, 0));
    const long start = clock.raw_clock.tv_sec * 1000000000 + clock.raw_clock.tv_nsec;
    MUST(!post((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 1000000}));
    if (late) usleep(1000);
    while (ibv_start_poll(stamped, &(struct ibv_poll_cq_attr){0}) == ENOENT) {
    }
    const long stamp = (long)ibv_wc_read_completion_ts(stamped), age = now_ns() - stamp;
    MUST(late || (age >= kBusNs && age < kBusNs + kSlackNs));
    MUST(llabs((long)ibv_wc_read_completion_wallclock_ns(stamped) / 1000000000 - time(NULL)) <= 1);
    ibv_end_poll(stamped);
    after[late] = stamp - start;
    struct ibv_cq* told;
    void* unused;
    MUST(!ibv_get_cq_event(channel, &told, &unused) && told == queue);
  }
  MUST(after[0] > 1000 && labs(after[0] - after[1]) < after[0] / 10);
}

static void refusing(void) {
  MUST(!ibv_open_xrcd(context, &(struct ibv_xrcd_init_attr){0}) && errno == EOPNOTSUPP);
  MUST(!ibv_alloc_mw(domain, IBV_MW_TYPE_1));
  MUST(ibv_modify_qp_rate_limit(near, &(struct ibv_qp_rate_limit_attr){.rate_limit = 1000}) == EOPNOTSUPP);
  MUST(ibv_rereg_mr(region, IBV_REREG_MR_CHANGE_ACCESS, NULL, NULL, 0, 1) == IBV_REREG_MR_ERR_CMD);
  MUST(!ibv_reg_dmabuf_mr(domain, 0, kPage, 0, 0, 1));
  MUST(!make_building_pair(IBV_QP_EX_WITH_BIND_MW));
  MUST(!ibv_create_cq_ex(context, &(struct ibv_cq_init_attr_ex){.cqe = 1, .wc_flags = IBV_WC_EX_WITH_CVLAN}));
  MUST(run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) == IBV_WC_SUCCESS);
}
