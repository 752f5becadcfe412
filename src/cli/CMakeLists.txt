# Every source here goes into the program itself, so that each command can announce itself: see command.hpp.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(slowlight ${sources})
unite_by_folder(slowlight)
target_link_libraries(slowlight PRIVATE base)
foreach(module IN ITEMS cluster plan replay report sweep verify)
  target_link_libraries(slowlight PRIVATE $<TARGET_NAME_IF_EXISTS:${module}>)
endforeach()
target_link_options(slowlight PRIVATE -static)
# A static program registers its unwind tables at start-up, and then sorts them all at its first exception,
# which in a worker is the first recovery. Without those two weak calls it searches the linker's index.
target_link_options(slowlight PRIVATE
  LINKER:--eh-frame-hdr,--wrap=__register_frame_info,--wrap=__deregister_frame_info)
# --machines uploads this very file, so its symbols lie beside it, where gdb finds them. perf needs eu-unstrip.
add_custom_command(TARGET slowlight POST_BUILD WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
  COMMAND ${CMAKE_OBJCOPY} --only-keep-debug slowlight slowlight.debug
  COMMAND ${CMAKE_OBJCOPY} --strip-all --add-gnu-debuglink=slowlight.debug slowlight
  BYPRODUCTS ${PROJECT_BINARY_DIR}/slowlight.debug)
set_target_properties(slowlight PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
