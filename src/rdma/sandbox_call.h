// What a worker and the native code of a sandboxed transport agree on.
#pragma once

#include <stdint.h>

enum {
  SANDBOX_GUARD_BYTES = 1024,  // the lowest addresses, which a null pointer or a full stack reaches
  SANDBOX_STACK_BYTES = 8192,  // with those; each NIC has its own
  SANDBOX_IMAGE_BYTES_MAX = 1 << 20,
  SANDBOX_DEPTH_MAX = 200,
  SANDBOX_STEPS_MAX = 10000000,  // calls and rounds of loops, in one hook
  SANDBOX_ROWS_MAX = 100000,     // that one hook logs
};

struct sandbox_call {
  uint8_t* memory;
  uint32_t memory_bytes;
  uint32_t hook, device, connection;
};
