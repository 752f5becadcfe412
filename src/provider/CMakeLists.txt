# A library that guests' libibverbs loads. It needs only their libc. src/files embeds it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(verbs_provider MODULE ${sources})
target_include_directories(verbs_provider PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(verbs_provider PRIVATE -O2 -g0 -fno-exceptions -fno-rtti -fvisibility=hidden -fno-sanitize=all)
target_link_options(verbs_provider PRIVATE -s -fno-sanitize=all LINKER:--as-needed,--no-undefined,--build-id=none)
