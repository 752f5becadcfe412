#include "freestanding/wide.hpp"

#include <cpuid.h>

#include <cstdint>

namespace slowlight::wide {
namespace {

constexpr size_t kLineBytes = 64;

// This runs before any check of the CPU, which may even lack xgetbv.
bool has_wide_registers() {
  constexpr uint32_t kVectorStates = 0xe6;
  uint32_t unused = 0;
  uint32_t features = 0;
  if (!__get_cpuid(1, &unused, &unused, &features, &unused) || !(features & bit_OSXSAVE)) return false;
  uint32_t enabled = 0;
  asm volatile("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  return (enabled & kVectorStates) == kVectorStates;
}

// The CPUs that have AVX-512 without VAES lower their clock for it.
bool detect() {
  uint32_t unused = 0;
  uint32_t ebx = 0;
  uint32_t ecx = 0;
  return __get_cpuid_count(7, 0, &unused, &ebx, &ecx, &unused) && ebx & bit_AVX512BW && ecx & bit_VAES &&
         has_wide_registers();
}

bool is_amds() {
  uint32_t unused = 0;
  uint32_t vendor = 0;
  return __get_cpuid(0, &unused, &vendor, &unused, &unused) && vendor == signature_AMD_ebx;
}

// The offset of the first line that begins after `start`.
size_t first_line(const void* start) { return kLineBytes - reinterpret_cast<uintptr_t>(start) % kLineBytes; }

}  // namespace

bool is_available = detect();
bool prefers_halves = is_amds() && !has_wide_registers();

// All take the first and the last 64 bytes as they lie, and the lines between, which may overlap those.

[[gnu::hot]] bool are_equal(const void* first, const void* second, size_t bytes) {
  char saved[2 * kLineBytes];
  size_t at = first_line(first);
  uint64_t mask = 0;
  bool equal = false;
  asm("vmovdqu64 %%zmm16, (%[saved]); vmovdqu64 %%zmm17, 64(%[saved]); kmovq %%k1, %[mask]\n"
      "vmovdqu64 (%[first]), %%zmm16; vpxorq (%[second]), %%zmm16, %%zmm16\n"
      "jmp 2f\n"
      "1: vmovdqu64 (%[first], %[at]), %%zmm17; vpternlogq $0xf6, (%[second], %[at]), %%zmm17, %%zmm16\n"
      "add $64, %[at]\n"
      "2: cmp %[last], %[at]; jb 1b\n"
      "vmovdqu64 (%[first], %[last]), %%zmm17; vpternlogq $0xf6, (%[second], %[last]), %%zmm17, %%zmm16\n"
      "vptestmq %%zmm16, %%zmm16, %%k1; kortestw %%k1, %%k1\n"
      "vmovdqu64 (%[saved]), %%zmm16; vmovdqu64 64(%[saved]), %%zmm17; kmovq %[mask], %%k1"
      : [at] "+&r"(at), [mask] "=&r"(mask), "=@ccz"(equal), "=m"(saved)
      : [first] "r"(first), [second] "r"(second), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory");
  return equal;
}

[[gnu::hot]] void* copy(void* to, const void* from, size_t bytes) {
  char saved[kLineBytes];
  size_t at = first_line(to), next = 0;
  asm volatile(
      "vmovdqu64 %%zmm16, (%[saved])\n"
      "vmovdqu64 (%[from]), %%zmm16; vmovdqu64 %%zmm16, (%[to])\n"
      "lea 192(%[at]), %[next]; cmp %[last], %[next]; jae 3f\n"
      "1: .irp i, 0, 64, 128, 192\n"
      "vmovdqu64 \\i(%[from], %[at]), %%zmm16; vmovdqa64 %%zmm16, \\i(%[to], %[at])\n"
      ".endr\n"
      "add $256, %[at]; add $256, %[next]; cmp %[last], %[next]; jb 1b\n"
      "3: cmp %[last], %[at]; jae 4f\n"
      "2: vmovdqu64 (%[from], %[at]), %%zmm16; vmovdqa64 %%zmm16, (%[to], %[at])\n"
      "add $64, %[at]; cmp %[last], %[at]; jb 2b\n"
      "4: vmovdqu64 (%[from], %[last]), %%zmm16; vmovdqu64 %%zmm16, (%[to], %[last])\n"
      "vmovdqu64 (%[saved]), %%zmm16"
      : [at] "+&r"(at), [next] "=&r"(next), "=m"(saved)
      : [to] "r"(to), [from] "r"(from), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory", "cc");
  return to;
}

// These borrow ymm0 and ymm1. The CPU then counts all upper halves as in use, which slows SSE code and the
// switch of hosts. So if they hold zeros it is told so. Looking takes a tenth as long as asking by XGETBV.
#define BORROW_HALVES "vmovdqu %%ymm0, (%[saved]); vmovdqu %%ymm1, 32(%[saved])\n"
#define RETURN_HALVES                                                                 \
  "vmovdqu 32(%[saved]), %%ymm1; vpor (%[saved]), %%ymm1, %%ymm0\n"                   \
  ".irp i, 2,3,4,5,6,7,8,9,10,11,12,13,14,15; vpor %%ymm\\i, %%ymm0, %%ymm0; .endr\n" \
  "vextracti128 $1, %%ymm0, %%xmm0; vptest %%xmm0, %%xmm0\n"                          \
  "vmovdqu (%[saved]), %%ymm0; jnz 9f; vzeroupper; 9:"

[[gnu::hot]] bool are_equal_by_halves(const void* first, const void* second, size_t bytes) {
  char saved[kLineBytes];
  size_t at = first_line(first), next = 0;
  bool equal = false;
  asm(BORROW_HALVES
      ".macro differ one, other\n"
      "vmovdqu \\one, %%ymm1; vpxor \\other, %%ymm1, %%ymm1; vpor %%ymm1, %%ymm0, %%ymm0\n"
      ".endm\n"
      "vpxor %%xmm0, %%xmm0, %%xmm0\n"
      ".irp i, 0, 32; differ \\i(%[first]), \\i(%[second]); .endr\n"
      "lea 192(%[at]), %[next]; cmp %[last], %[next]; jae 3f\n"
      "1: .irp i, 0, 32, 64, 96, 128, 160, 192, 224\n"
      "differ \"\\i(%[first], %[at])\", \"\\i(%[second], %[at])\"; .endr\n"
      "add $256, %[at]; add $256, %[next]; cmp %[last], %[next]; jb 1b\n"
      "3: cmp %[last], %[at]; jae 4f\n"
      "2: .irp i, 0, 32; differ \"\\i(%[first], %[at])\", \"\\i(%[second], %[at])\"; .endr\n"
      "add $64, %[at]; cmp %[last], %[at]; jb 2b\n"
      "4: .irp i, 0, 32; differ \"\\i(%[first], %[last])\", \"\\i(%[second], %[last])\"; .endr\n"
      ".purgem differ\n"
      "vptest %%ymm0, %%ymm0; setz %[equal]\n" RETURN_HALVES
      : [at] "+&r"(at), [next] "=&r"(next), [equal] "=&r"(equal), "=m"(saved)
      : [first] "r"(first), [second] "r"(second), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory", "cc");
  return equal;
}

[[gnu::hot]] void* copy_by_halves(void* to, const void* from, size_t bytes) {
  char saved[kLineBytes];
  size_t at = first_line(to), next = 0;
  asm volatile(
      BORROW_HALVES
      ".irp i, 0, 32; vmovdqu \\i(%[from]), %%ymm0; vmovdqu %%ymm0, \\i(%[to]); .endr\n"
      "lea 192(%[at]), %[next]; cmp %[last], %[next]; jae 3f\n"
      "1: .irp i, 0, 32, 64, 96, 128, 160, 192, 224\n"
      "vmovdqu \\i(%[from], %[at]), %%ymm0; vmovdqa %%ymm0, \\i(%[to], %[at]); .endr\n"
      "add $256, %[at]; add $256, %[next]; cmp %[last], %[next]; jb 1b\n"
      "3: cmp %[last], %[at]; jae 4f\n"
      "2: .irp i, 0, 32; vmovdqu \\i(%[from], %[at]), %%ymm0; vmovdqa %%ymm0, \\i(%[to], %[at]); .endr\n"
      "add $64, %[at]; cmp %[last], %[at]; jb 2b\n"
      "4: .irp i, 0, 32; vmovdqu \\i(%[from], %[last]), %%ymm0; vmovdqu %%ymm0, \\i(%[to], %[last]); "
      ".endr\n" RETURN_HALVES
      : [at] "+&r"(at), [next] "=&r"(next), "=m"(saved)
      : [to] "r"(to), [from] "r"(from), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory", "cc");
  return to;
}

#undef BORROW_HALVES
#undef RETURN_HALVES

// These use SSE instructions, which keep the rest of a register however wide it is.

[[gnu::hot]] bool are_equal_by_quarters(const void* first, const void* second, size_t bytes) {
  char saved[3 * kLineBytes / 4];
  size_t at = first_line(first);
  bool equal = false;
  asm(".irp i, 0, 1, 2; movups %%xmm\\i, 16 * \\i(%[saved]); .endr\n"
      ".macro differ one, other\n"
      ".irp i, 0, 16, 32, 48\n"
      "movups \\i\\one, %%xmm1; movups \\i\\other, %%xmm2; pxor %%xmm2, %%xmm1; por %%xmm1, %%xmm0\n"
      ".endr\n"
      ".endm\n"
      "pxor %%xmm0, %%xmm0; differ (%[first]), (%[second]); jmp 2f\n"
      "1: differ \"(%[first], %[at])\", \"(%[second], %[at])\"; add $64, %[at]\n"
      "2: cmp %[last], %[at]; jb 1b\n"
      "differ \"(%[first], %[last])\", \"(%[second], %[last])\"\n"
      ".purgem differ\n"
      "ptest %%xmm0, %%xmm0\n"
      ".irp i, 0, 1, 2; movups 16 * \\i(%[saved]), %%xmm\\i; .endr"
      : [at] "+&r"(at), "=@ccz"(equal), "=m"(saved)
      : [first] "r"(first), [second] "r"(second), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory");
  return equal;
}

[[gnu::hot]] void* copy_by_quarters(void* to, const void* from, size_t bytes) {
  char saved[kLineBytes / 4];
  size_t at = 0;
  asm volatile(
      "movups %%xmm0, (%[saved])\n"
      "1: .irp i, 0, 16, 32, 48; movups \\i(%[from], %[at]), %%xmm0; movups %%xmm0, \\i(%[to], %[at]); "
      ".endr\n"
      "add $64, %[at]; cmp %[last], %[at]; jb 1b\n"
      ".irp i, 0, 16, 32, 48; movups \\i(%[from], %[last]), %%xmm0; movups %%xmm0, \\i(%[to], %[last]); "
      ".endr\n"
      "movups (%[saved]), %%xmm0"
      : [at] "+&r"(at), "=m"(saved)
      : [to] "r"(to), [from] "r"(from), [last] "r"(bytes - kLineBytes), [saved] "r"(saved)
      : "memory", "cc");
  return to;
}

[[gnu::hot]] bool hold_zeros() {
  bool zeros = false;
  asm volatile(
      ".irp i, 0,1,2,3,4,5,6,7; kortestq %%k\\i, %%k\\i; jnz 2f; .endr\n"
      ".irp i, 16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n"
      "vptestmq %%zmm\\i, %%zmm\\i, %%k1; kortestw %%k1, %%k1; jnz 1f\n"
      ".endr\n"
      "1: kxorw %%k1, %%k1, %%k1\n"
      "2:"
      : "=@ccz"(zeros));
  return zeros;
}

}  // namespace slowlight::wide
