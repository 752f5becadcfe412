slowlight_module(experiment contract kernel rdma traffic lib::yaml-cpp)
