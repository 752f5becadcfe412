slowlight_module(experiment contract kernel rdma traffic lib::yaml-cpp lib::z)

# What a researcher's transport or switch is built with lies in the program, so that it needs no other file.
foreach(name slowlight_nic slowlight_law law_hooks law_layout law_path law_state go_back_n pacer selective_repeat
             sandbox_call sandbox_entry sandbox_library sandbox_native sandbox_support
             slowlight_switch switch_call switch_entry ../../guests/hpcc/hpcc_law)
  set(header ${PROJECT_SOURCE_DIR}/src/rdma/${name}.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${header})
  file(READ ${header} text)
  cmake_path(GET header FILENAME file)
  string(APPEND headers "{\"${file}\", R\"header(${text})header\"},\n")
endforeach()
file(CONFIGURE OUTPUT transport_headers.inc CONTENT "@headers@" @ONLY)
target_include_directories(experiment PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
