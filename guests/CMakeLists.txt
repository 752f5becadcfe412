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
