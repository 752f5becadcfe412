"""Memory that is both a UMEM and an RDMA region."""
import subprocess

from bpf_hosts import with_bpf
from harness import experiment, program

# A queue pair that is connected to itself writes the first half of a buffer to the second.
NODE = r"""#include <infiniband/verbs.h>
    #include <linux/if_xdp.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/mman.h>
    #include <sys/socket.h>
    #include <sys/wait.h>
    #include <unistd.h>
    enum { kHalf = 1 << 19, kAccess = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_REMOTE_WRITE };
    int main(int count, char** words) {
      struct ibv_context* context = ibv_open_device(*ibv_get_device_list(0));
      struct ibv_pd* domain = ibv_alloc_pd(context);
      struct ibv_cq* queue = ibv_create_cq(context, 4, 0, 0, 0);
      struct ibv_qp* pair = ibv_create_qp(domain, &(struct ibv_qp_init_attr){
          .send_cq = queue, .recv_cq = queue, .cap = {1, 1, 1, 1}, .qp_type = IBV_QPT_RC});
      struct ibv_qp_attr to = {IBV_QPS_INIT, .path_mtu = IBV_MTU_1024, .dest_qp_num = pair->qp_num,
          .qp_access_flags = kAccess, .ah_attr = {.is_global = 1, .port_num = 1}, .port_num = 1};
      ibv_query_gid(context, 1, 0, &to.ah_attr.grh.dgid);
      ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
      to.qp_state = IBV_QPS_RTR;
      ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                               IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
      to.qp_state = IBV_QPS_RTS;
      ibv_modify_qp(pair, &to, IBV_QP_STATE | IBV_QP_SQ_PSN | IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT |
                               IBV_QP_RNR_RETRY | IBV_QP_MAX_QP_RD_ATOMIC);

      char* bytes = mmap(0, 2 * kHalf, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      const struct xdp_umem_reg umem = {(long)bytes + 4096, 2 * kHalf - 8192, 4096};
      const int xdp = socket(AF_XDP, SOCK_RAW, 0);
      struct ibv_mr* region;
      for (const char* step = words[1]; *step; ++step) {
        if (*step == 'r') region = ibv_reg_mr(domain, bytes, 2 * kHalf, kAccess);
        if (*step == 'u' && setsockopt(xdp, SOL_XDP, XDP_UMEM_REG, &umem, sizeof umem)) return 1;
        if (*step == 'c') close(xdp), usleep(100000);
        if (*step == 'f') fork() ? wait(0) : _exit(0);
      }
      for (int i = 0; i < kHalf; ++i) bytes[i] = 1 + i % 251;
      struct ibv_send_wr write = {.sg_list = &(struct ibv_sge){(long)bytes, kHalf, region->lkey},
          .num_sge = 1, .opcode = IBV_WR_RDMA_WRITE, .send_flags = IBV_SEND_SIGNALED,
          .wr.rdma = {(long)bytes + kHalf, region->rkey}}, *refused;
      struct ibv_wc done;
      if (ibv_post_send(pair, &write, &refused)) return 2;
      while (!ibv_poll_cq(queue, 1, &done)) {}
      printf("%d %d", done.status, memcmp(bytes, bytes + kHalf, kHalf));
    }"""


def test_a_region_follows_its_pages_into_a_umem_and_back(lab):
    """The steps make a region or a UMEM, close the latter, or fork."""
    subprocess.run(["cc", "-O2", "-w", "-xc", "-", "-o", lab.inputs / "node", "-libverbs"], input=NODE,
                   text=True, check=True)
    orders = ["ru", "ur", "ucrf", "rucf", "ruf", "urf"]
    output = lab.run(experiment(*(program(host, "./node", steps) for host, steps in enumerate(orders)),
                                host={**with_bpf(), "rdma": {}}))
    assert [output.text(host) for host in range(len(orders))] == ["0 0"] * len(orders)
