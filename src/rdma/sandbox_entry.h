// The one way into a researcher's transport. It is compiled behind that file.
#pragma once

#include "slowlight_nic.h"

// `hook` counts as the fields of nic_transport do.
void nic_call_hook(uint32_t hook, struct nic_device* d, struct nic_connection* c) {
  if (hook == 0 && transport.setup) transport.setup(d);
  if (hook == 1 && transport.start) transport.start(d);
  if (hook == 2 && transport.device_timer) transport.device_timer(d);
  if (hook == 3 && transport.open) transport.open(d, c);
  if (hook == 4 && transport.close) transport.close(d, c);
  if (hook == 5 && transport.posted) transport.posted(d, c);
  if (hook == 6 && transport.transmit) transport.transmit(d, c);
  if (hook == 7 && transport.receive) transport.receive(d, c);
  if (hook == 8 && transport.timer) transport.timer(d, c);
}

#ifdef __wasm__
_Noreturn void __assert_fail(const char* condition, const char* file, int line, const char* function) {
  nic_fail(condition);
  __builtin_trap();
}
#else
void nic_trap(void) { __builtin_trap(); }  // stands for __assert_fail
#endif
