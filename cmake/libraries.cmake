# Third-party libraries, as lib::NAME. All are static or header-only, so that a worker machine needs
# the one `slowlight` file. The packages that supply them are listed in tools/packages.txt.
foreach(name IN ITEMS
    crypto
    dw
    elf
    z
    lz4
    scotch
    scotcherr
    scotchmetisv5
    seccomp
    ssl
    xxhash
    yaml-cpp
    zstd)
  find_library(${name}_archive lib${name}.a REQUIRED)
  add_library(lib::${name} STATIC IMPORTED)
  set_target_properties(lib::${name} PROPERTIES IMPORTED_LOCATION ${${name}_archive})
endforeach()
find_package(Threads REQUIRED)
