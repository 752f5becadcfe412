// A researcher's RDMA transport runs in this process, so to debug it the replay itself runs under gdb.
#pragma once

#include "base/file.hpp"
#include "rdma/own_code.hpp"

namespace slowlight::replay {

// Becomes gdb, which runs this command again. Only there does it return, with `code` ready to be debugged.
void debug_transport(rdma::OwnCode& code, const Path& output);

}  // namespace slowlight::replay
