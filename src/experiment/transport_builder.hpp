// Builds a researcher's RDMA transport: clang makes WebAssembly of it, wasm2c makes C of that with every
// access checked, and clang makes native code of that.
#pragma once

#include "base/file.hpp"
#include "rdma/own_code.hpp"

namespace slowlight {

// Or takes it from the cache. Throws InputError with what the compiler said.
rdma::OwnCode build_transport(const Path& source);

// The user's own files that a source includes, once it has been built.
std::vector<std::string> headers_of_transport(const Path& source);

}  // namespace slowlight
