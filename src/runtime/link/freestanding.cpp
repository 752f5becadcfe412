// The few functions of libc and libstdc++ that the compiler and the standard headers call.
#include <charconv>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/check.hpp"
#include "freestanding/wide.hpp"
#include "runtime/link/link.hpp"

// Or the compiler would turn these loops into calls to themselves.
#pragma GCC optimize("no-tree-loop-distribute-patterns")

namespace {

// Moves between one and two Words, in either direction.
template <class Word>
[[gnu::always_inline]] inline void move_ends(char* to, const char* from, size_t bytes) {
  Word first;
  Word last;
  __builtin_memcpy(&first, from, sizeof first);
  __builtin_memcpy(&last, from + bytes - sizeof last, sizeof last);
  __builtin_memcpy(to, &first, sizeof first);
  __builtin_memcpy(to + bytes - sizeof last, &last, sizeof last);
}

// Beyond this `rep movsb` is better, since it does not fetch the lines that it replaces.
constexpr size_t kWideBytesMax = 16 << 10;

struct TwoWords {
  uint64_t words[2];
};

}  // namespace

extern "C" {

[[gnu::hot]] void* memcpy(void* destination, const void* source, size_t bytes) noexcept {
  auto* to = static_cast<char*>(destination);
  const auto* from = static_cast<const char*>(source);
  if (bytes >= 16 && bytes <= 32) [[likely]] {
    move_ends<TwoWords>(to, from, bytes);
  } else if (bytes > 64) [[likely]] {
    if (bytes <= kWideBytesMax) [[likely]] {
      if (slowlight::wide::is_available) return slowlight::wide::copy(to, from, bytes);
      // Up to this, `rep movsb` takes longer to start than that takes to finish.
      if (bytes <= 256) return slowlight::wide::copy_by_quarters(to, from, bytes);
      if (slowlight::wide::prefers_halves) return slowlight::wide::copy_by_halves(to, from, bytes);
    }
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
  } else if (bytes > 32) {
    move_ends<TwoWords>(to, from, 32);
    move_ends<TwoWords>(to + bytes - 32, from + bytes - 32, 32);
  } else if (bytes >= 8) {
    move_ends<uint64_t>(to, from, bytes);
  } else if (bytes >= 4) {
    move_ends<uint32_t>(to, from, bytes);
  } else if (bytes >= 2) {
    move_ends<uint16_t>(to, from, bytes);
  } else if (bytes == 1) {
    *to = *from;
  }
  return destination;
}

void* memmove(void* destination, const void* source, size_t bytes) noexcept {
  auto* to = static_cast<char*>(destination);
  const auto* from = static_cast<const char*>(source);
  if (to <= from || to >= from + bytes) {
    asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(bytes) : : "memory");
    return destination;
  }
  for (; bytes >= 8; bytes -= 8) move_ends<uint64_t>(to + bytes - 8, from + bytes - 8, 8);
  while (bytes-- > 0) to[bytes] = from[bytes];
  return destination;
}

void* memset(void* destination, int value, size_t bytes) noexcept {
  void* to = destination;
  asm volatile("rep stosb" : "+D"(to), "+c"(bytes) : "a"(value) : "memory");
  return destination;
}

int memcmp(const void* left, const void* right, size_t bytes) noexcept {
  const auto* a = static_cast<const unsigned char*>(left);
  const auto* b = static_cast<const unsigned char*>(right);
  for (size_t i = 0; i < bytes; ++i) {
    if (a[i] != b[i]) return a[i] - b[i];
  }
  return 0;
}

size_t strlen(const char* text) noexcept {
  size_t length = 0;
  while (text[length] != 0) ++length;
  return length;
}

int strcmp(const char* left, const char* right) noexcept { return memcmp(left, right, strlen(left) + 1); }

// <cstring> declares memchr as two C++ overloads.
const void* find_byte(const void* memory, int value, size_t bytes) asm("memchr");
const void* find_byte(const void* memory, int value, size_t bytes) {
  const auto* at = static_cast<const unsigned char*>(memory);
  for (size_t i = 0; i < bytes; ++i) {
    if (at[i] == static_cast<unsigned char>(value)) return at + i;
  }
  return nullptr;
}

[[gnu::weak]] void abort() noexcept {
  slowlight::runtime::link::fail("the runtime aborted: this is a bug in Slowlight");
}
void __cxa_pure_virtual() { abort(); }

// No process runs destructors at its end.
void* __dso_handle;
int __cxa_atexit(void (* /*destructor*/)(void*), void* /*object*/, void* /*library*/) { return 0; }

}  // extern "C"

// Virtual destructors name these, but everything is allocated from an Arena.
[[gnu::weak]] void operator delete(void* /*memory*/) noexcept { abort(); }
[[gnu::weak]] void operator delete(void* /*memory*/, size_t /*bytes*/) noexcept { abort(); }

void std::__throw_out_of_range_fmt(const char* /*format*/, ...) { abort(); }

void slowlight::check_failed(const char* condition, const char* file, int line) {
  char number[12] = {};
  std::to_chars(number, number + sizeof number - 1, line);
  char text[512];
  size_t length = 0;
  for (std::string_view part : std::initializer_list<std::string_view>{
           "a check in the runtime failed, at ", file, ":", number, ": ", condition,
           ". Either a program overwrote the runtime's memory, or this is a bug in Slowlight"}) {
    length += part.copy(text + length, sizeof text - length);
  }
  runtime::link::fail({text, length});
}
