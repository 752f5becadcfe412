# Ordinary Linux programs, which link nothing of the emulator. They are static, so that thousands start quickly.
# Each folder here is one program, but for common/, which holds what they share. So is each .c file.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)  # so that hosts can share a process
file(GLOB common CONFIGURE_DEPENDS common/*.cpp)
add_library(guests_common STATIC ${common})
target_include_directories(guests_common PUBLIC .)

file(GLOB mains CONFIGURE_DEPENDS */main.cpp *.c)
foreach(main IN LISTS mains)
  if(main MATCHES "([^/]+)/main.cpp$")
    set(name ${CMAKE_MATCH_1})
    file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
    add_executable(bundled_${name} ${sources})
    target_link_libraries(bundled_${name} PRIVATE guests_common)
  else()
    cmake_path(GET main STEM name)
    add_executable(bundled_${name} ${main})
  endif()
  target_link_options(bundled_${name} PRIVATE -static-pie -Wl,--gc-sections)
  set_target_properties(bundled_${name} PROPERTIES OUTPUT_NAME ${name})
  install(TARGETS bundled_${name} DESTINATION libexec/slowlight)
endforeach()

target_link_libraries(bundled_sctp PRIVATE usrsctp)
target_link_libraries(bundled_rdma PRIVATE hfi1verbs-rdmav34 ibverbs nl-route-3 nl-3)

# `transport` over DPDK. It needs libdpdk-dev, so `make transport-dpdk` builds it. DPDK's shared libraries would
# load every installed driver on each host.
list(FILTER common EXCLUDE REGEX "/ports.cpp$")
add_executable(bundled_transport_dpdk EXCLUDE_FROM_ALL transport/main.cpp dpdk/ports.cpp ${common})
target_include_directories(bundled_transport_dpdk PRIVATE .)
target_compile_definitions(bundled_transport_dpdk PRIVATE READS_RING=true)
target_include_directories(bundled_transport_dpdk SYSTEM PRIVATE
  /usr/include/dpdk /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}/dpdk)
set_source_files_properties(dpdk/ports.cpp PROPERTIES COMPILE_OPTIONS "-msse4.2;-include;rte_config.h")
set(dpdk net_af_packet bus_vdev mempool_ring ethdev net meter mbuf mempool ring eal telemetry kvargs)
list(TRANSFORM dpdk REPLACE ".+" "-l:librte_\\0.a")
target_link_libraries(bundled_transport_dpdk PRIVATE -Wl,--whole-archive ${dpdk} -Wl,--no-whole-archive numa bsd md)
target_link_options(bundled_transport_dpdk PRIVATE -static-pie -Wl,--gc-sections)
set_target_properties(bundled_transport_dpdk PROPERTIES OUTPUT_NAME transport-dpdk)
