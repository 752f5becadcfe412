# What `cmake --install` puts in place, and the .deb and the tarball that `cpack` makes of it.
# The program finds the bundled guests in ../libexec/slowlight, so the tree works under any prefix.
install(TARGETS slowlight DESTINATION bin)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/slowlight)
install(DIRECTORY docs examples guests journal DESTINATION share/doc/slowlight
  REGEX "[.](py|sh)$" PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
install(DIRECTORY src/rdma DESTINATION share/doc/slowlight/src FILES_MATCHING PATTERN *.c PATTERN *.h)
install(FILES linux-port/README.md linux-port/COPYING DESTINATION share/doc/slowlight/linux-port)
install(DIRECTORY linux-port DESTINATION share/slowlight)

# The libraries are linked statically, so their notices travel with the program.
file(STRINGS tools/packages.txt linked REGEX "-dev$|plotly|core-js")
foreach(package IN LISTS linked ITEMS libc6-dev libstdc++6)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice)
  install(FILES ${notice} DESTINATION share/doc/slowlight/third-party RENAME ${package})
endforeach()

function(install_completion shell folder name)
  set(script ${PROJECT_BINARY_DIR}/completion.${shell})
  add_custom_command(OUTPUT ${script} COMMAND slowlight completion ${shell} > ${script} DEPENDS slowlight)
  add_custom_target(completion_${shell} ALL DEPENDS ${script})
  install(FILES ${script} DESTINATION ${folder} RENAME ${name})
endfunction()
install_completion(bash share/bash-completion/completions slowlight)
install_completion(zsh share/zsh/vendor-completions _slowlight)
install_completion(fish share/fish/vendor_completions.d slowlight.fish)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_CONTACT "The Slowlight authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Runs unmodified programs on an emulated datacenter network")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "A network emulator whose hosts share one virtual clock, on one machine or many.")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "clang, lld, wabt, wasi-libc, libclang-rt-dev-wasm32")  # for own RDMA transports
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_STRIP_FILES bin/slowlight)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_LIST_DIR}/package_modes.cmake)
include(CPack)
