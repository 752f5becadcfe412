slowlight_module(base lib::lz4 lib::zstd lib::xxhash Threads::Threads)
target_include_directories(base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(base PUBLIC SLOWLIGHT_VERSION="${PROJECT_VERSION}")
set_source_files_properties(page_hash.cpp PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_UNITY_BUILD_INCLUSION ON)

find_package(fmt REQUIRED)
if(NOT fmt_VERSION_MAJOR EQUAL 9)  # see fmt_library.cpp
  target_compile_definitions(base PUBLIC FMT_HEADER_ONLY)
endif()
