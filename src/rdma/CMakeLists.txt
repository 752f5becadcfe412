slowlight_module(rdma base contract lib::xxhash lib::z)

file(GLOB transports CONFIGURE_DEPENDS *.c)
target_sources(rdma PRIVATE ${transports})
