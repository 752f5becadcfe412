// What the entries of transports and of switches both need.
#pragma once

#include "sandbox_library.h"
#include "slowlight_nic.h"

// Once for each NIC or switch. Unless a module calls the first of these itself, wasm-ld has every export do
// so.
#ifdef __wasm__
void __wasm_call_ctors(void);
static void nic_construct(void) { __wasm_call_ctors(); }
#else
extern void (*const __init_array_start[])(void), (*const __init_array_end[])(void);
static void nic_construct(void) {
  for (void (*const* next)(void) = __init_array_start; next != __init_array_end; ++next) (*next)();
}
#endif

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
