// Compares small things by words, where memcmp would be a call.
#pragma once

#include <cstddef>
#include <cstdint>

namespace slowlight {

template <class T>
bool have_same_words(const T& first, const T& second) {
  uint64_t difference = 0;
#pragma GCC unroll 8
  for (size_t i = 0; i < sizeof(T) / sizeof difference; ++i)
    difference |=
        reinterpret_cast<const uint64_t*>(&first)[i] ^ reinterpret_cast<const uint64_t*>(&second)[i];
  return difference == 0;
}

}  // namespace slowlight
