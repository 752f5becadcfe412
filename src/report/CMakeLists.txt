slowlight_module(report cluster results verify lib::duktape)

# The page and its plotting library are part of the program. Plotly (MIT licence) travels gzipped, in base64.
find_file(plotly plotly.js PATHS /usr/share/python3-plotly REQUIRED)
set(packed_plotly ${CMAKE_CURRENT_BINARY_DIR}/plotly.base64)
add_custom_command(OUTPUT ${packed_plotly} DEPENDS ${plotly}
  COMMAND gzip -9nc ${plotly} | base64 -w0 > ${packed_plotly})

# For figures in files, the same scripts run in Duktape, of which Debian has no static library. It knows only
# ECMAScript 5, so TypeScript's compiler lowers their syntax, and core-js supplies the newer functions.
find_file(duktape_source duktape.c PATHS /usr/share/duktape REQUIRED)
add_library(duktape STATIC ${duktape_source})
add_library(lib::duktape ALIAS duktape)
target_compile_options(duktape PRIVATE -w)
find_file(core_js_bundle minified.js PATHS /usr/share/nodejs/core-js-bundle REQUIRED)
find_program(tsc tsc REQUIRED)
set(scripts figure.js svg.js flows.js time.js trends.js story.js report.js files.js)
list(TRANSFORM scripts PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/page/)
list(PREPEND scripts ${CMAKE_CURRENT_SOURCE_DIR}/page/natives.js ${core_js_bundle})
set(lowered ${CMAKE_CURRENT_BINARY_DIR}/lowered.js)
add_custom_command(OUTPUT ${lowered} DEPENDS ${scripts}
  COMMAND ${tsc} --allowJs --target es5 --lib es5 --skipLibCheck --typeRoots none --outFile ${lowered} ${scripts})

file(GLOB page CONFIGURE_DEPENDS page/*)
target_sources(report PRIVATE page/embed.S)
set_source_files_properties(page/embed.S PROPERTIES
  OBJECT_DEPENDS "${packed_plotly};${lowered};${page}"
  COMPILE_OPTIONS "-Wa,-I${CMAKE_CURRENT_BINARY_DIR},-I${CMAKE_CURRENT_SOURCE_DIR}/page")
