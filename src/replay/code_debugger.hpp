// A researcher's RDMA transport or switch runs in this process, so to debug it the replay itself runs under
// gdb.
#pragma once

#include "base/file.hpp"
#include "rdma/own_code.hpp"

namespace slowlight::replay {

// Becomes gdb, which runs this command again. Only there does it return.
void debug_own_code(const rdma::OwnCode& code, const Path& output);

}  // namespace slowlight::replay
