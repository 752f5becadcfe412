// The functions of the C library that a researcher's transport gets in another form. The linker puts these in
// their place: transport_builder.cpp wraps each name that follows `__wrap_` here, in both builds.
#pragma once

#include <stddef.h>
#include <stdint.h>

#pragma GCC visibility push(hidden)

// The library's generators would draw the same in every NIC and with every seed, and otherwise under gdb.
// That of `rand` and `random` is SplitMix64.
static char nic_first_draws[8];
static char* nic_draws = nic_first_draws;
static void nic_set_draws(uint64_t state) { __builtin_memcpy(nic_draws, &state, sizeof state); }
static uint64_t nic_mix(uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}
int __wrap_rand(void) {
  uint64_t state = 0;
  __builtin_memcpy(&state, nic_draws, sizeof state);
  nic_set_draws(state += 0x9e3779b97f4a7c15);
  return (int)(nic_mix(state) >> 33);
}
long __wrap_random(void) { return __wrap_rand(); }
void __wrap_srand(unsigned seed) { nic_set_draws(seed); }
void __wrap_srandom(unsigned seed) { nic_set_draws(seed); }
char* __wrap_setstate(char* state) {
  char* before = nic_draws;
  nic_draws = state;
  return before;
}
char* __wrap_initstate(unsigned seed, char* state, size_t bytes) {
  if (bytes < sizeof nic_first_draws) return NULL;
  char* before = __wrap_setstate(state);
  nic_set_draws(seed);
  return before;
}

// That of the `drand48` family is the one that POSIX prescribes. As lcong48 has them: the state, the factor
// and the addend, the lowest 16 bits first.
static unsigned short nic_48[7];
static uint64_t nic_join_48(const unsigned short* parts) {
  return parts[0] | (uint64_t)parts[1] << 16 | (uint64_t)parts[2] << 32;
}
static void nic_split_48(unsigned short* parts, uint64_t bits) {
  for (int i = 0; i < 3; ++i) parts[i] = (unsigned short)(bits >> 16 * i);
}
static uint64_t nic_step_48(unsigned short* state) {
  nic_split_48(state, nic_join_48(state) * nic_join_48(nic_48 + 3) + nic_48[6]);
  return nic_join_48(state);
}
static void nic_start_48(uint64_t state) {
  nic_split_48(nic_48, state);
  nic_split_48(nic_48 + 3, 0x5deece66d);
  nic_48[6] = 11;
}
double __wrap_erand48(unsigned short* state) { return (double)nic_step_48(state) * 0x1p-48; }
long __wrap_nrand48(unsigned short* state) { return (long)(nic_step_48(state) >> 17); }
long __wrap_jrand48(unsigned short* state) { return (int32_t)(nic_step_48(state) >> 16); }
double __wrap_drand48(void) { return __wrap_erand48(nic_48); }
long __wrap_lrand48(void) { return __wrap_nrand48(nic_48); }
long __wrap_mrand48(void) { return __wrap_jrand48(nic_48); }
void __wrap_srand48(long seed) { nic_start_48((uint64_t)seed << 16 | 0x330e); }
void __wrap_lcong48(const unsigned short* all) { __builtin_memcpy(nic_48, all, sizeof nic_48); }
unsigned short* __wrap_seed48(const unsigned short* state) {
  static unsigned short before[3];
  const uint64_t next = nic_join_48(state);
  __builtin_memcpy(before, nic_48, sizeof before);
  nic_start_48(next);
  return before;
}

static void nic_seed_draws(uint64_t seed) {
  nic_set_draws(seed);
  nic_start_48(nic_mix(~seed));
}

// The library was built without the check that these conversions get.
long __wrap_lround(double x) { return (long)__builtin_round(x); }
long __wrap_lroundf(float x) { return (long)__builtin_roundf(x); }
long __wrap_lroundl(long double x) { return (long)__builtin_roundl(x); }
long __wrap_lrint(double x) { return (long)__builtin_rint(x); }
long __wrap_lrintf(float x) { return (long)__builtin_rintf(x); }
long __wrap_lrintl(long double x) { return (long)__builtin_rintl(x); }
long long __wrap_llround(double x) { return (long long)__builtin_round(x); }
long long __wrap_llroundf(float x) { return (long long)__builtin_roundf(x); }
long long __wrap_llroundl(long double x) { return (long long)__builtin_roundl(x); }
long long __wrap_llrint(double x) { return (long long)__builtin_rint(x); }
long long __wrap_llrintf(float x) { return (long long)__builtin_rintf(x); }
long long __wrap_llrintl(long double x) { return (long long)__builtin_rintl(x); }

#pragma GCC visibility pop
