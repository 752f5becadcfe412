#include "freestanding/wide.hpp"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "nic/shared_tails.hpp"

namespace slowlight::nic {
namespace {

struct alignas(64) Area : std::array<uint8_t, 768> {};

void expect_every_difference_to_be_found() {
  Area first{};
  Area second{};
  second.fill(1);
  for (uint32_t offset = 0; offset < 64; ++offset) {
    for (uint32_t bytes = 0; bytes < 700; bytes += bytes < 330 ? 1 : 61) {
      uint8_t* other = &second[1 + offset * 7 % 64];
      std::fill_n(other, bytes, 0);
      ASSERT_TRUE(are_equal(&first[offset], other, bytes)) << offset << " " << bytes;
      for (uint32_t at = 0; at < bytes; ++at) {
        other[at] = 1 << at % 8;
        ASSERT_FALSE(are_equal(&first[offset], other, bytes)) << offset << " " << bytes << " " << at;
        other[at] = 0;
      }
      std::fill_n(other, bytes, 1);
    }
  }
}

TEST(Wide, a_comparison_sees_every_byte_and_no_other_on_any_cpu) {
  expect_every_difference_to_be_found();
  const bool was_available = std::exchange(wide::is_available, false);
  for (int turn = 0; turn < 2; ++turn) {
    wide::prefers_halves = !wide::prefers_halves;
    expect_every_difference_to_be_found();
  }
  wide::is_available = was_available;
}

void expect_exact_copies(auto copy) {
  Area from{};
  std::iota(from.begin(), from.end(), 1);
  for (uint32_t offset = 0; offset < 64; ++offset) {
    for (uint32_t bytes = wide::kBytesMin; bytes < 700; ++bytes) {
      Area to{};
      Area expected{};
      std::copy_n(&from[offset * 7 % 64], bytes, &expected[1 + offset]);
      copy(&to[1 + offset], &from[offset * 7 % 64], bytes);
      ASSERT_EQ(to, expected) << offset << " " << bytes;
    }
  }
}

TEST(Wide, copy_writes_every_byte_and_no_other) {
  expect_exact_copies(wide::copy_by_halves);
  expect_exact_copies(wide::copy_by_quarters);
  if (wide::is_available) expect_exact_copies(wide::copy);
}

using VectorRegisters = std::array<std::array<uint64_t, 4>, 16>;

// Calls function(first, second, 600) with these in ymm0 to ymm15, and stores those back.
extern "C" void call_with_vectors(void* first, void* second, VectorRegisters* vectors, uintptr_t function);
asm(R"(.pushsection .text
call_with_vectors:
  push %rdx
  .irp i, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; vmovdqu 32 * \i(%rdx), %ymm\i; .endr
  mov $600, %edx; call *%rcx; pop %rdx
  .irp i, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; vmovdqu %ymm\i, 32 * \i(%rdx); .endr
  vzeroupper; ret
.popsection)");

TEST(Wide, every_word_of_the_guests_registers_is_kept) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's own code uses them";
#endif
  std::array<uint8_t, 600> first{1}, second{2};
  for (const uintptr_t function : {reinterpret_cast<uintptr_t>(wide::are_equal_by_halves),
                                   reinterpret_cast<uintptr_t>(wide::are_equal_by_quarters),
                                   reinterpret_cast<uintptr_t>(wide::copy_by_halves),
                                   reinterpret_cast<uintptr_t>(wide::copy_by_quarters)}) {
    for (size_t word = 0; word < 64; ++word) {
      VectorRegisters before{};
      before[word / 4][word % 4] = 77;
      VectorRegisters after = before;
      call_with_vectors(first.data(), second.data(), &after, function);
      ASSERT_EQ(after, before) << word;
    }
  }
}

// Likewise with ones in all of zmm0 to zmm15. Returns a bit for each word that all of them still have.
extern "C" uint32_t call_with_wide_ones(void* first, void* second, size_t bytes, uintptr_t function);
asm(R"(.pushsection .text
call_with_wide_ones:
  push %rdx
  .irp i, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; vpternlogd $255, %zmm\i, %zmm\i, %zmm\i; .endr
  call *%rcx; pop %rdx
  .irp i, 1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; vpandd %zmm\i, %zmm0, %zmm0; .endr
  vptestmd %zmm0, %zmm0, %k1; kmovw %k1, %eax
  vzeroupper; ret
.popsection)");

TEST(Wide, a_cpu_whose_avx_512_is_left_to_guests_keeps_their_whole_registers) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's own code uses them";
#endif
  if (!__builtin_cpu_supports("avx512f")) GTEST_SKIP() << "this CPU has none";
  std::array<uint8_t, 600> first{}, second{};
  const bool was_available = std::exchange(wide::is_available, false);
  EXPECT_EQ(call_with_wide_ones(&first, &second, first.size(), reinterpret_cast<uintptr_t>(are_equal)),
            0xffff);
  wide::is_available = was_available;
}

}  // namespace
}  // namespace slowlight::nic
