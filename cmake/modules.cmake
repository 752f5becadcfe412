# For the emulator's own code and its unit tests. Guests stay as users build them.
set(SLOWLIGHT_SANITIZE "" CACHE STRING "Sanitizers, as for -fsanitize; see tools/sanitize")
add_library(sanitizers INTERFACE)
if(SLOWLIGHT_SANITIZE)
  target_compile_options(sanitizers INTERFACE
    -fsanitize=${SLOWLIGHT_SANITIZE} -fno-sanitize-recover=all -O1 -fno-omit-frame-pointer -w)
  target_link_options(sanitizers INTERFACE -fsanitize=${SLOWLIGHT_SANITIZE})
endif()
# With SLOWLIGHT_UNITY, each folder is one unit, so the templates that its files share are compiled once.
# Names that are local to a file must therefore differ within a folder.
option(SLOWLIGHT_UNITY "Compile each folder as one unit. OFF makes a whole build slower, and a small change quicker" ON)
function(unite_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${SLOWLIGHT_UNITY} UNITY_BUILD_MODE GROUP)
  target_compile_options(${target} PRIVATE $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# slowlight_module(NAME DEPENDENCY...): every source below this folder becomes the library NAME.
function(slowlight_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} STATIC ${sources})
  unite_by_folder(${name})
  target_link_libraries(${name} PUBLIC ${ARGN} sanitizers)
endfunction()

# slowlight_test(NAME DEPENDENCY...): the sources in this folder become the GoogleTest program NAME_test.
function(slowlight_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  unite_by_folder(${name}_test)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1)
endfunction()

# slowlight_embed(TARGET SOURCE FILE [DEPENDENCY...]): adds SOURCE, which has `.incbin EMBEDDED_FILE`, to TARGET.
# It is assembled by hand, because neither the compiler's dependency list nor a compiler cache sees an .incbin.
function(slowlight_embed target source file)
  cmake_path(GET source STEM name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.o)
  add_custom_command(OUTPUT ${object}
    COMMAND ${CMAKE_C_COMPILER} -c -DEMBEDDED_FILE="${file}" ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object}
    DEPENDS ${source} ${file} ${ARGN} VERBATIM)
  target_sources(${target} PRIVATE ${object})
endfunction()
