slowlight_module(rdma base contract lib::xxhash lib::z)

# Its sources are compiled apart from it, so that they can be joined first.
get_target_property(sources rdma SOURCES)
add_library(rdma_parts OBJECT ${sources})
unite_by_folder(rdma_parts)
target_link_libraries(rdma_parts PRIVATE $<TARGET_PROPERTY:rdma,LINK_LIBRARIES>)
# Tuned for no CPU, GCC clears a packet's structs with `rep stos`, which is slow to start.
# The instructions for bits are those that every host's runtime needs too.
set(options -mtune=skylake -mbmi -mbmi2 -mpopcnt -mmovbe -fno-strict-aliasing -fexceptions)
target_compile_options(rdma_parts PRIVATE ${options})
set_source_files_properties(hash.cpp PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_UNITY_BUILD_INCLUSION ON)

# The built-in transports are trusted, so they call the NIC directly: see nic_usual.cpp.
set(direct_calls "LAW_FLAT=__attribute__((flatten))")
foreach(call send reply accept accepted bytes_before timed_out log fail)
  list(APPEND direct_calls nic_${call}=direct_nic_${call})
endforeach()
foreach(name dcqcn hpcc swift nscc)
  target_sources(rdma_parts PRIVATE ${name}.c)
  set_source_files_properties(${name}.c PROPERTIES
    COMPILE_DEFINITIONS "transport=${name}_transport;${direct_calls}"
    INCLUDE_DIRECTORIES ${PROJECT_SOURCE_DIR}/guests/hpcc SKIP_UNITY_BUILD_INCLUSION ON)
endforeach()

# They are C and the NIC is C++. So the two are optimized together, into one ordinary object.
set(objects $<TARGET_OBJECTS:rdma_parts>)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT SLOWLIGHT_SANITIZE)
  target_compile_options(rdma_parts PRIVATE -flto -fno-semantic-interposition)
  # In several partitions GCC 12 can lose a function that it is to flatten, and crash.
  add_custom_command(OUTPUT fused.o
    COMMAND ${CMAKE_CXX_COMPILER} -r -nostdlib -g1 -flto -flto-partition=one -flinker-output=nolto-rel
      ${objects} -o fused.o
    DEPENDS ${objects} COMMAND_EXPAND_LISTS VERBATIM)
  set(objects ${CMAKE_CURRENT_BINARY_DIR}/fused.o)
endif()
add_dependencies(rdma rdma_parts)
set_target_properties(rdma PROPERTIES SOURCES "${objects}" LINKER_LANGUAGE CXX)
