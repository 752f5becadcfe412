slowlight_test(rdma rdma)
