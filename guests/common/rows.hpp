// Reading a CSV file of numbers where it lies.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <concepts>
#include <cstring>
#include <limits>
#include <string_view>

#include "common/settings.hpp"

namespace guest {

inline std::string_view map_file(const char* path) {
  const int fd = open(path, O_RDONLY | O_CLOEXEC);
  const off_t size = fd < 0 ? -1 : lseek(fd, 0, SEEK_END);
  void* text = size > 0 ? mmap(nullptr, size, PROT_READ, MAP_PRIVATE, fd, 0) : nullptr;
  if (size < 0 || text == MAP_FAILED) die("cannot open %s: %s", path, strerror(errno));
  close(fd);
  return {static_cast<const char*>(text), static_cast<size_t>(size)};
}

// Removes the text up to and including `separator`, and returns it without that.
inline std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

inline std::string_view take_row(std::string_view& rows) {
  const std::string_view row = take_until(rows, '\n');
  return row.substr(0, row.size() - row.ends_with('\r'));
}

// Not by std::from_chars, which checks for overflow at each digit: a long list has millions of numbers.
template <std::integral T>
bool take_number(std::string_view& row, T& value, char separator = ',') {
  constexpr int kDigitsMax = std::numeric_limits<uint64_t>::digits10;
  const bool is_negative = std::is_signed_v<T> && row.starts_with('-');
  const char *const first = row.begin() + is_negative, *stop = first;
  uint64_t number = 0;
  for (; stop != row.end() && *stop >= '0' && *stop <= '9'; ++stop) number = number * 10 + (*stop - '0');
  if (stop == first || stop - first > kDigitsMax || number > uint64_t{std::numeric_limits<T>::max()})
    return false;
  if (stop != row.end() && *stop != separator) return false;
  value = static_cast<T>(is_negative ? -number : number);
  row.remove_prefix(stop - row.begin() + (stop != row.end()));
  return true;
}

}  // namespace guest
