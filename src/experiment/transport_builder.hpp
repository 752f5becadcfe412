// Builds a researcher's RDMA transport or switch: clang makes WebAssembly of it, wasm2c makes C of that with
// every access checked, and clang makes native code of that.
#pragma once

#include <fmt/format.h>

#include <map>

#include "experiment/input_files.hpp"
#include "rdma/own_code.hpp"

namespace slowlight {

// All in which the two differ until they run.
struct CodeKind {
  // InputFiles answers this with the encoded OwnCode.
  std::string question(const Path& source) const { return fmt::format("{} {}", noun, source.string()); }

  const char *noun, *device, *log;  // for messages
  const char *header, *entry;       // compiled before and behind the source
  const char* imports;              // a pattern for how the names begin that it may call
  bool may_read_heads = false;
};
inline constexpr CodeKind kTransportCode{"transport",       "NIC", "nic_log", "slowlight_nic.h",
                                         "sandbox_entry.h", "nic_"};
inline constexpr CodeKind kSwitchCode{"switch",
                                      "switch",
                                      "switch_log",
                                      "slowlight_switch.h",
                                      "switch_entry.h",
                                      "(?:nic_(?:quantity|log|fail|stop)|switch_ask)'",
                                      true};

// Or takes it from the cache. `texts` stand in for the files of those names. Throws InputError with what the
// compiler said.
rdma::OwnCode build_own_code(const Path& source, const CodeKind& kind,
                             const std::map<Path, Bytes>& texts = {});

// Also asks `files` for the source and the user's own headers, so that the run keeps them.
rdma::OwnCode read_own_code(InputFiles& files, const Path& source, const CodeKind& kind);

// Whether this user's cache has these very bytes, built for this version's structures.
bool was_built_here(const rdma::OwnCode& code);

}  // namespace slowlight
