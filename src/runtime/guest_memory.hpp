// The only way to what a guest's pointer points to. The runtime shares the guest's address space, so a check
// turns a GuestPtr into an ordinary pointer. It touches one byte of each page and catches the fault, and
// holds until the thread next blocks, when another thread may unmap the memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "contract/port.hpp"
#include "runtime/guest_ptr.hpp"

namespace slowlight::runtime {

using namespace contract;

// Every function below decides by these two. Both are true for no bytes.
bool may_read(GuestPtr<const void> guest, size_t bytes);
bool may_write(GuestPtr<void> guest, size_t bytes);  // dirties the pages: check only what will be written

// A guest's pointers cannot reach its host's block or the runtime's stacks. While one of these
// lives, the running thread's can, so that the runtime's own memory may stand in for a guest's.
class StandIns {
 public:
  StandIns();
  ~StandIns();
  StandIns(const StandIns&) = delete;
  StandIns& operator=(const StandIns&) = delete;
};

// Memory to be used in place. If it is false, the call should fail with EFAULT.
template <class T>
struct [[nodiscard]] Checked {
  explicit operator bool() const { return passed; }

  T* data;
  bool passed;
};

template <class T>
Checked<const T> guest_readable(GuestPtr<T> guest, size_t bytes = sizeof(T)) {
  return {reinterpret_cast<const T*>(guest.address()), __builtin_expect(may_read(guest, bytes), 1) != 0};
}

template <class T>
Checked<T> guest_writable(GuestPtr<T> guest, size_t bytes = sizeof(T)) {
  return {reinterpret_cast<T*>(guest.address()), __builtin_expect(may_write(guest, bytes), 1) != 0};
}

[[nodiscard]] inline bool copy_from_guest(void* to, GuestPtr<const void> guest, size_t bytes) {
  const auto from = guest_readable(guest, bytes);
  if (from) __builtin_memcpy(to, from.data, bytes);
  return from.passed;
}

[[nodiscard]] inline bool copy_to_guest(GuestPtr<void> guest, const void* from, size_t bytes) {
  const auto to = guest_writable(guest, bytes);
  if (to) __builtin_memcpy(to.data, from, bytes);
  return to.passed;
}

// A value, or an array of them, goes only through a pointer to its own type or to void.
template <class Value, class Target>
concept Fits = PointsAs<std::remove_extent_t<Value>, Target>;

template <class Target>
[[nodiscard]] bool read_guest(Fits<Target> auto& value, GuestPtr<Target> guest) {
  return copy_from_guest(&value, guest, sizeof value);
}

// `value` must have no unwritten padding, or the guest would see the runtime's garbage.
template <class Target, Fits<Target> Value>
requires(!std::is_const_v<Target>)
    [[nodiscard]] bool write_guest(GuestPtr<Target> guest, const Value& value) {
  return copy_to_guest(guest, &value, sizeof value);
}

// Views a string in place. Returns 0, -EFAULT, or -ENAMETOOLONG with `bytes_max` bytes that hold no NUL.
long view_guest_string(GuestString guest, size_t bytes_max, std::string_view& text);

}  // namespace slowlight::runtime
