add_executable(bare_payloads main.cpp)
target_link_libraries(bare_payloads PRIVATE guests_common rdma)
