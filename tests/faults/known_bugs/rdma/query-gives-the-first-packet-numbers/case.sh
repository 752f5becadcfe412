#!/bin/bash
# A pair sends a packet to itself. ibv_query_qp must then give the next packet numbers, and not the first.
# Usage: bash case.sh PATH/TO/slowlight. Exits 1 if the fault shows, 0 if not, and 2 if the set-up fails.
S=$(realpath "$1") && D=$(mktemp -d) || exit 2
trap 'rm -rf "$D"' EXIT
mkdir "$D/x" && cd "$D/x" || exit 2
cc -O1 -w -o prog -x c - -libverbs <<'END' || exit 2
#include <infiniband/verbs.h>
#include <stdio.h>
int main(void) {
  struct ibv_context* context = ibv_open_device(*ibv_get_device_list(0));
  struct ibv_cq* queue = ibv_create_cq(context, 4, 0, 0, 0);
  struct ibv_qp_init_attr shape = {.send_cq = queue, .recv_cq = queue, .cap = {1, 1}, .qp_type = IBV_QPT_RC, .sq_sig_all = 1};
  struct ibv_qp* pair = ibv_create_qp(ibv_alloc_pd(context), &shape);
  struct ibv_qp_attr to = {.path_mtu = IBV_MTU_1024, .dest_qp_num = pair->qp_num, .qp_access_flags = 15, .port_num = 1,
                           .ah_attr = {.is_global = 1, .port_num = 1}};
  ibv_query_gid(context, 1, 0, &to.ah_attr.grh.dgid);
  const int given[] = {IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS,
      IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN | IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER,
      IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC};
  for (to.qp_state = 1; to.qp_state <= 3; ++to.qp_state) ibv_modify_qp(pair, &to, IBV_QP_STATE | given[to.qp_state - 1]);
  struct ibv_send_wr work = {.opcode = IBV_WR_RDMA_WRITE}, *refused;
  struct ibv_wc done;
  if (ibv_post_send(pair, &work, &refused)) return 1;
  while (!ibv_poll_cq(queue, 1, &done)) {}
  if (done.status || ibv_query_qp(pair, &to, IBV_QP_SQ_PSN | IBV_QP_RQ_PSN, &shape)) return 1;
  printf("%u %u\n", to.sq_psn, to.rq_psn);
}
END
cat > e.yaml <<END
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {rdma: {}}
programs: [{hosts: 0, run: [./prog]}]
END
timeout 100 "$S" run e.yaml -o ../out --threads 1 > ../log 2>&1 || { cat ../log; exit 2; }
echo "the numbers are $(cat ../out/hosts/h0/stdout); right is 1 1"
grep -qx '1 1' ../out/hosts/h0/stdout
