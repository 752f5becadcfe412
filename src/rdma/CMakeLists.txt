slowlight_module(rdma base contract lib::xxhash lib::z)
# Tuned for no CPU, GCC clears a packet's structs with `rep stos`, which is slow to start. This adds no instruction set.
target_compile_options(rdma PRIVATE -mtune=skylake)

foreach(name dcqcn hpcc swift nscc)
  target_sources(rdma PRIVATE ${name}.c)
  set_source_files_properties(${name}.c PROPERTIES
    COMPILE_DEFINITIONS transport=${name}_transport COMPILE_OPTIONS -fno-strict-aliasing
    INCLUDE_DIRECTORIES ${PROJECT_SOURCE_DIR}/guests/hpcc SKIP_UNITY_BUILD_INCLUSION ON)
endforeach()
set_source_files_properties(hash.cpp PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_UNITY_BUILD_INCLUSION ON)
