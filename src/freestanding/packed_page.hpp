// A page of C structures in few bytes. Most of their words are zeros, small numbers, or pointers to near
// themselves. It is made for speed: no branch depends on a word.
//
// Each 64 words begin with two masks: of those that are not zero, and of those among them that are taken
// relative to their own address. Each of the first then has a mask of its bytes that are not zero, and those.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace slowlight::packed_page {

inline constexpr size_t kWords = 512;

// Of the room that either function may touch.
inline constexpr size_t kBytesMax = 9 * kWords + 2 * kWords / 8;

// Returns the end of the packed bytes.
uint8_t* pack(std::span<const uint64_t, kWords> page, uint8_t* to);

// The page must hold zeros, and lie where it did.
void unpack(const uint8_t* from, std::span<uint64_t, kWords> page);

}  // namespace slowlight::packed_page
