// The cases of rdma_cases.c about making and ending connections. They use its helpers.
#pragma once

#include <netdb.h>

static int make_ready_to_receive(struct ibv_qp* pair, uint32_t peer, enum ibv_rate rate,
                                 const char* address) {
  struct ibv_qp_attr to = {.qp_state = IBV_QPS_INIT,
                           .path_mtu = IBV_MTU_1024,
                           .dest_qp_num = peer,
                           .qp_access_flags = kAllAccess,
                           .ah_attr = {.static_rate = rate, .is_global = 1, .port_num = 1},
                           .port_num = 1};
  MUST(inet_pton(AF_INET6, address, &to.ah_attr.grh.dgid) == 1);
  MUST(!ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS));
  to.qp_state = IBV_QPS_RTR;
  const int error = ibv_modify_qp(pair, &to,
                                  IBV_QP_STATE | IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN |
                                      IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  MUST(ibv_create_ah(domain, &to.ah_attr) ? error == 0 : errno == error);
  return error;
}

// On h0 of two planes, at 100 Gb/s.
static void paths(void) {
  MUST(!make_ready_to_receive(make_pair(IBV_QPT_RC), 5, IBV_RATE_100_GBPS, "::ffff:198.18.0.2"));
  MUST(!make_ready_to_receive(make_pair(IBV_QPT_RC), 5, IBV_RATE_MAX, "::ffff:240.8.0.1"));
  MUST(make_ready_to_receive(make_pair(IBV_QPT_RC), 5, IBV_RATE_MAX, "::ffff:240.8.0.2") == ENETUNREACH);
  MUST(make_ready_to_receive(make_pair(IBV_QPT_RC), 5, IBV_RATE_80_GBPS, "::ffff:198.18.0.2") == EOPNOTSUPP);
}

static void establishing(void) {
  struct pollfd alarms = {context->async_fd, POLLIN};
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) && poll(&alarms, 1, 1) == 0);
  MUST((near = make_pair(IBV_QPT_RC)) && (far = make_pair(IBV_QPT_RC)));
  connect_to(near, far->qp_num);
  MUST(!make_ready_to_receive(far, near->qp_num, IBV_RATE_MAX, "::ffff:198.18.0.1"));
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 5000}) && poll(&alarms, 1, 1) == 1);
  MUST(take_alarm() == IBV_EVENT_COMM_EST);
  struct ibv_qp_attr has;
  MUST(!ibv_query_qp(far, &has, IBV_QP_STATE, &(struct ibv_qp_init_attr){0}) && has.qp_state == IBV_QPS_RTR);
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 100}) && poll(&alarms, 1, 1) == 0);
}

static int has_numbers(struct ibv_qp* pair, uint32_t sending, uint32_t receiving) {
  struct ibv_qp_attr has;
  MUST(!ibv_query_qp(pair, &has, IBV_QP_SQ_PSN | IBV_QP_RQ_PSN, &(struct ibv_qp_init_attr){0}));
  return has.sq_psn == sending && has.rq_psn == receiving;
}

// In RoCE a read takes a number for each packet of its response.
static void packet_numbers(void) {
  MUST(has_numbers(near, 0, 0) && has_numbers(make_pair(IBV_QPT_RC), 0, 0));
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 5000}));
  MUST(has_numbers(near, 5, 0) && has_numbers(far, 0, 5));
  struct ibv_qp_attr to = {.qp_state = IBV_QPS_ERR, .min_rnr_timer = 2};
  MUST(!ibv_modify_qp(near, &to, IBV_QP_MIN_RNR_TIMER) && !ibv_modify_qp(far, &to, IBV_QP_MIN_RNR_TIMER));
  MUST(!run((struct Work){IBV_WR_RDMA_READ, 0, kHalf, 3000}));
  MUST(has_numbers(near, 8, 0) && has_numbers(far, 0, 8));
  MUST(!ibv_modify_qp(near, &to, IBV_QP_STATE) && !ibv_modify_qp(far, &to, IBV_QP_STATE));
  MUST(has_numbers(near, 8, 0) && has_numbers(far, 0, 8));
  to.qp_state = IBV_QPS_RESET;
  MUST(!ibv_modify_qp(near, &to, IBV_QP_STATE));
  connect_to(near, near->qp_num);
  MUST(!run((struct Work){IBV_WR_RDMA_WRITE, 0, kHalf, 1}) && has_numbers(near, 1, 1));
}

static int refill_shared(void) {
  struct ibv_sge room = {(uintptr_t)memory + kHalf, kHalf, region->lkey};
  struct ibv_recv_wr *refused, receive = {.sg_list = &room, .num_sge = 1};
  int count = 0;
  while (!ibv_post_srq_recv(shared, &receive, &refused)) ++count;
  return count;
}

// A pair goes while it is idle, and at all stages of a message that has taken a receive.
static void counting_shared_receives(void) {
  MUST((shared = ibv_create_srq(domain, &(struct ibv_srq_init_attr){.attr = {4, 1}})) &&
       refill_shared() == 4);
  MUST(!ibv_destroy_qp(make_pair(IBV_QPT_RC)) && refill_shared() == 0);
  for (int delay = 0; delay < 1500; delay += 100) {
    for (unsigned bytes = 8; bytes <= kHalf / 2; bytes *= 512) {
      make_pairs();
      MUST(!post((struct Work){IBV_WR_SEND, 0, 0, bytes}));
      for (const long until = now_ns() + 200 + delay; now_ns() < until;) sched_yield();
      MUST(!ibv_destroy_qp(far) && refill_shared() == 1 && !ibv_destroy_qp(near));
      while (ibv_poll_cq(queue, 1, &(struct ibv_wc){0}) != 0) {
      }
    }
  }
}

static struct rdma_event_channel* manager;
static char rejection[5];  // the last one's first words

static struct rdma_cm_id* await_event(enum rdma_cm_event_type wanted) {
  struct rdma_cm_event* event;
  MUST(poll(&(struct pollfd){manager->fd, POLLIN}, 1, 1000) == 1 && !rdma_get_cm_event(manager, &event));
  struct rdma_cm_id* id = event->id;
  if (wanted == RDMA_CM_EVENT_REJECTED) memcpy(rejection, event->param.conn.private_data, sizeof rejection);
  MUST(event->event == wanted && !rdma_ack_cm_event(event));
  return id;
}

static struct rdma_cm_id* make_id(void) {
  struct rdma_cm_id* id;
  MUST((manager = manager ?: rdma_create_event_channel()) &&
       !rdma_create_id(manager, &id, NULL, RDMA_PS_TCP));
  return id;
}

static struct sockaddr* port_7_at(const char* host) {
  struct addrinfo* found;
  MUST(!getaddrinfo(host, "7", &(struct addrinfo){.ai_flags = AI_NUMERICHOST}, &found));
  return found->ai_addr;
}

static struct rdma_cm_id* listen_at(const char* host, int keeps_to_family) {
  struct rdma_cm_id* id = make_id();
  MUST(!rdma_set_option(id, RDMA_OPTION_ID, RDMA_OPTION_ID_AFONLY, &keeps_to_family, sizeof keeps_to_family));
  MUST(!rdma_bind_addr(id, port_7_at(host)) && !rdma_listen(id, 4));
  MUST(rdma_get_local_addr(id)->sa_family == port_7_at(host)->sa_family && rdma_get_src_port(id) == htons(7));
  return id;
}

static struct rdma_cm_id* with_pair(struct rdma_cm_id* id) {
  MUST(!rdma_create_qp(id, NULL, &(struct ibv_qp_init_attr){.cap = {1, 1, 1, 1}, .qp_type = IBV_QPT_RC}));
  return id;
}

static struct rdma_cm_id* dial(const char* host) {
  struct rdma_cm_id* id = make_id();
  MUST(!rdma_resolve_addr(id, NULL, port_7_at(host), 1) && await_event(RDMA_CM_EVENT_ADDR_RESOLVED));
  MUST(!rdma_resolve_route(id, 1) && await_event(RDMA_CM_EVENT_ROUTE_RESOLVED));
  MUST(!rdma_connect(with_pair(id), NULL));
  return id;
}

static void connect_and_leave(const char* host) {
  struct rdma_cm_id* client = dial(host);
  MUST(!rdma_accept(with_pair(await_event(RDMA_CM_EVENT_CONNECT_REQUEST)), NULL));
  MUST(await_event(RDMA_CM_EVENT_ESTABLISHED) != await_event(RDMA_CM_EVENT_ESTABLISHED));
  MUST(!rdma_disconnect(client));
  MUST(await_event(RDMA_CM_EVENT_DISCONNECTED) != await_event(RDMA_CM_EVENT_DISCONNECTED));
}

static void time_wait(void) {
  listen_at("0.0.0.0", 0);
  connect_and_leave("198.18.0.1");
  const long left = now_ns();
  MUST(await_event(RDMA_CM_EVENT_TIMEWAIT_EXIT) != await_event(RDMA_CM_EVENT_TIMEWAIT_EXIT));
  MUST((now_ns() - left + 500000) / 1000000 == 512);
}

static void listening_on_loopback(void) {
  listen_at("127.0.0.1", 0);
  MUST(dial("198.18.0.1") && await_event(RDMA_CM_EVENT_REJECTED));
  connect_and_leave("127.0.0.1");
}

static void listening_on_two_addresses(void) {
  static char* const hosts[] = {"127.0.0.1", "198.18.0.1"};
  for (int i = 0; i < 2; ++i) listen_at(hosts[i], 0)->context = hosts[i];
  for (int i = 0; i < 2; ++i) {
    dial(hosts[i]);
    struct rdma_cm_id* id = await_event(RDMA_CM_EVENT_CONNECT_REQUEST);
    MUST(id->context == hosts[i] &&
         !memcmp(rdma_get_local_addr(id), port_7_at(hosts[i]), sizeof(struct sockaddr_in)));
  }
}

static void listening_on_a_shared_port(void) {
  struct rdma_cm_id* ids[] = {make_id(), make_id()};
  for (int i = 0; i < 2; ++i) {
    MUST(!rdma_set_option(ids[i], RDMA_OPTION_ID, RDMA_OPTION_ID_REUSEADDR, &(int){1}, sizeof(int)));
    MUST(!rdma_bind_addr(ids[i], port_7_at("0.0.0.0")));
  }
  MUST(rdma_listen(ids[0], 4) && errno == EADDRINUSE && !rdma_destroy_id(ids[1]) && !rdma_listen(ids[0], 4));
}

// The first rejection is lost.
static void rejecting_with_words(const char* server) {
  if (server) {
    MUST(dial(server) && await_event(RDMA_CM_EVENT_REJECTED) && !strcmp(rejection, "busy"));
    return;
  }
  listen_at("0.0.0.0", 0);
  struct rdma_cm_id* id = await_event(RDMA_CM_EVENT_CONNECT_REQUEST);
  MUST(!rdma_reject(id, "busy", 5) && !rdma_destroy_id(id));
  usleep(10000);
}

static void listening_on_both_families(void) {
  struct rdma_cm_id* only_ipv6 = listen_at("::", 1);
  MUST(dial("198.18.0.1") && await_event(RDMA_CM_EVENT_REJECTED));
  MUST(!rdma_destroy_id(listen_at("0.0.0.0", 0)) && !rdma_destroy_id(only_ipv6));
  listen_at("::", 0);
  MUST(rdma_bind_addr(make_id(), port_7_at("0.0.0.0")) && errno == EADDRINUSE);
  connect_and_leave("198.18.0.1");
}

// The round trip is long enough for two repeats.
static void rejecting(const char* server) {
  if (server) {
    MUST(dial(server) && await_event(RDMA_CM_EVENT_REJECTED));
    return;
  }
  listen_at("0.0.0.0", 0);
  struct rdma_cm_id* id = await_event(RDMA_CM_EVENT_CONNECT_REQUEST);
  MUST(!rdma_reject(id, NULL, 0) && !rdma_destroy_id(id));
  MUST(poll(&(struct pollfd){manager->fd, POLLIN}, 1, 100) == 0);
}
