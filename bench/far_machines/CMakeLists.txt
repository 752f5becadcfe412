add_executable(far_machines main.cpp)
target_link_libraries(far_machines PRIVATE base)
target_link_options(far_machines PRIVATE -static)
