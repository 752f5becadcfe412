// Accesses that may fault. Each is compiled in place and listed in a table, where the handler of the fault
// finds the way on, as in Linux's copy_from_user.
#pragma once

#include <cstdint>
#include <span>

namespace slowlight::runtime {

// Both are distances from the entry.
struct ProbeEntry {
  int32_t access;
  int32_t on_fault;
};
extern "C" const ProbeEntry runtime_probes_begin[], runtime_probes_end[];

#define PROBE_ENTRY "\n.pushsection .probes, \"a?\"; .balign 4; 2: .long 1b - 2b, %l[fault] - 2b; .popsection"

// Whether the byte can be read, or with `kWrites` written.
template <bool kWrites>
[[gnu::always_inline]] inline bool probe_byte(uint64_t address) {
  if constexpr (kWrites) {
    asm volatile goto("1: orb $0, %a0" PROBE_ENTRY : : "p"(address) : "cc" : fault);
  } else {
    asm volatile goto("1: cmpb $0, %a0" PROBE_ENTRY : : "p"(address) : "cc" : fault);
  }
  return true;
fault:
  __attribute__((cold));
  return false;
}

// The same for one byte of each page from `first` to `last`.
template <bool kWrites>
[[gnu::always_inline]] inline bool probe_pages(uint64_t first, uint64_t last) {
  do {
    if (!probe_byte<kWrites>(first)) return false;
    first |= 4095;
  } while (__builtin_expect(first++ < last, false));
  return true;
}

#undef PROBE_ENTRY

// Where to go on after a fault at `rip`; 0 if that is no probe.
inline uint64_t way_on_from_probe(uint64_t rip) {
  for (const ProbeEntry& entry : std::span(runtime_probes_begin, runtime_probes_end)) {
    const auto base = reinterpret_cast<uint64_t>(&entry);
    if (base + entry.access == rip) return base + entry.on_fault;
  }
  return 0;
}

}  // namespace slowlight::runtime
