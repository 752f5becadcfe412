// The calls that prepare a kernel for its programs.
#pragma once

#include "runtime/socket/linux/linux_stack.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {

long set_up(long number, auto... arguments) {
  const long result = library().call(number, words_of(arguments...));
  if (result < 0) fail_host((Text() << "its kernel refused call " << number << ": errno " << -result).view());
  return result;
}

// Gives each its address and its routes.
void bring_up_interfaces();

}  // namespace slowlight::runtime
