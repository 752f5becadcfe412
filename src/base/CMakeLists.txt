slowlight_module(base lib::lz4 lib::zstd lib::xxhash Threads::Threads)
target_include_directories(base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(base PUBLIC SLOWLIGHT_VERSION="${PROJECT_VERSION}")

find_package(fmt REQUIRED)
if(NOT fmt_VERSION_MAJOR EQUAL 9)  # see fmt_library.cpp
  target_compile_definitions(base PUBLIC FMT_HEADER_ONLY)
endif()
