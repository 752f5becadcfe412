slowlight_module(rdma base contract lib::xxhash lib::z)

file(GLOB transports CONFIGURE_DEPENDS *.c)
target_sources(rdma PRIVATE ${transports})
set_source_files_properties(hash.cpp PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_UNITY_BUILD_INCLUSION ON)
