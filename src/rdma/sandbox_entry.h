// The one way into a researcher's transport. It is compiled behind that file.
#pragma once

#include "sandbox_library.h"
#include "slowlight_nic.h"

// Once for each NIC. Unless a module calls the first of these itself, wasm-ld has every export do so.
#ifdef __wasm__
void __wasm_call_ctors(void);
static void nic_construct(void) { __wasm_call_ctors(); }
#else
extern void (*const __init_array_start[])(void), (*const __init_array_end[])(void);
static void nic_construct(void) {
  for (void (*const* next)(void) = __init_array_start; next != __init_array_end; ++next) (*next)();
}
#endif

// `hook` counts as the fields of nic_transport do.
void nic_call_hook(uint32_t hook, struct nic_device* d, struct nic_connection* c) {
  const struct nic_transport* t = &transport;  // your file must define this, or include slowlight_law.h
  if (hook == 0) nic_seed_draws(d->seed);
  if (hook == 0) nic_construct();
  if (hook == 0 && t->setup) t->setup(d);
  if (hook == 1 && t->start) t->start(d);
  if (hook == 2 && t->device_timer) t->device_timer(d);
  if (hook == 3 && t->open) t->open(d, c);
  if (hook == 4 && t->close) t->close(d, c);
  if (hook == 5 && t->posted) t->posted(d, c);
  if (hook == 6 && t->transmit) t->transmit(d, c);
  if (hook == 7 && t->receive) t->receive(d, c);
  if (hook == 8 && t->timer) t->timer(d, c);
}

#ifdef __wasm__
_Noreturn void __assert_fail(const char* condition, const char* file, int line, const char* function) {
  nic_fail(condition);
  __builtin_trap();
}

// clang's checks call these. Without the checks, it would quietly leave out code that it can see is
// undefined.
_Noreturn void nic_stop(const char* deed);
void __ubsan_handle_divrem_overflow_minimal_abort(void) { nic_stop("divided by zero"); }
void __ubsan_handle_out_of_bounds_minimal_abort(void) { nic_stop("used an index outside its array"); }
void __ubsan_handle_shift_out_of_bounds_minimal_abort(void) {
  nic_stop("shifted an integer by its width or more (a long has 32 bits)");
}
void __ubsan_handle_float_cast_overflow_minimal_abort(void) {
  nic_stop("converted a number to an integer that cannot hold it (a long has 32 bits)");
}
#else
void nic_trap(void) { __builtin_trap(); }  // stands for __assert_fail
#endif
