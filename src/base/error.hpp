// Problems that are reported to the user plainly, with a remedy. Our own bugs use CHECK instead.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/id_format.hpp"

namespace slowlight {

// In place of what a std::bad_alloc says.
inline constexpr const char* kOutOfMemory = "out of memory";

// Something failed while running. Exit status 1.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// The input or the machine is unfit, and nothing has started. Exit status 2.
class InputError : public Error {
 public:
  using Error::Error;
};

// Slowlight has found that its own results may be wrong. No recovery is tried, since that could hide it.
class ModelError : public Error {
 public:
  using Error::Error;
};

// Passes a system call's result through, or throws "cannot ACTION: REASON".
template <class Result>
Result or_throw(Result result, std::string_view action) {
  if (result < 0) throw Error("cannot {}: {}", action, std::generic_category().message(errno));
  return result;
}

}  // namespace slowlight
