// A researcher's transport or switch, built. It travels inside the experiment, so workers need no tools.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace slowlight::rdma {

struct OwnCode {
  static constexpr uintptr_t kDebuggedAt = 0x2000'0000'0000;

  std::string hash;  // of its WebAssembly, which alone decides what it does
  Bytes sandboxed;   // a shared object around sandbox_native.h. Without it, the next is run, for gdb.
  Bytes debuggable;  // a shared object straight from the source

  void serialize(auto& archive) { archive(hash, sandboxed, debuggable); }
};

}  // namespace slowlight::rdma
