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

// Whether `first` lies from `begin` up to `end`, and both it and `last` pass. The answer is a flag, and not a
// jump, since GCC lays out the paths of an `asm goto` as if a fault were as likely as none.
template <bool kWrites>
[[gnu::always_inline]] inline bool probe_ends(uint64_t first, uint64_t last, const uint64_t& begin,
                                              const uint64_t& end) {
  bool has_failed = false;
  asm volatile(
      "cmp %[end], %[first]; jae 4f; cmp %[begin], %[first]; jb 3f\n"
      ".if %c[writes]; 1: orb $0, (%[first]); 2: orb $0, %a[last]\n"
      ".else; 1: cmpb $0, (%[first]); 2: cmpb $0, %a[last]; .endif\n"
      "3: .subsection 1; 4: stc; jmp 3b; .previous\n"
      ".pushsection .probes, \"a?\"; .balign 4\n"
      ".irp access, 1b, 2b; 5: .long \\access - 5b, 4b - 5b; .endr; .popsection"
      : "=@ccc"(has_failed)
      : [first] "r"(first), [last] "p"(last), [begin] "m"(begin), [end] "m"(end), [writes] "n"(int{kWrites}));
  return !has_failed;
}

// Where to go on after a fault at `rip`; 0 if that is no probe.
inline uint64_t way_on_from_probe(uint64_t rip) {
  for (const ProbeEntry& entry : std::span(runtime_probes_begin, runtime_probes_end)) {
    const auto base = reinterpret_cast<uint64_t>(&entry);
    if (base + entry.access == rip) return base + entry.on_fault;
  }
  return 0;
}

}  // namespace slowlight::runtime
