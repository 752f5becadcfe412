#include "runtime/guest_memory.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "runtime/cpu/registers.hpp"
#include "runtime/kernel.hpp"
#include "runtime/link/window.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

// A payload, rather than what describes it.
constexpr size_t kLargeBytes = 1024;

// Linux's stack goes on with a blocked call while no thread runs.
[[gnu::cold, gnu::noinline]] bool may_reach_state() {
  return current.thread && current.thread->stand_ins != 0;
}

template <bool kWrites>
[[gnu::cold, gnu::noinline]] bool probe_again(uint64_t first, uint64_t last) {
  current.space->fill_holes(first, last);
  return probe_pages<kWrites>(first, last);
}

template <bool kWrites>
[[gnu::hot, gnu::noinline]] bool probe_any(uint64_t address, size_t bytes) {
  if (bytes == 0) return true;
  const uint64_t last = address + bytes - 1;
  // Unmapped pages end these addresses, so a range that begins within them fails before it leaves them.
  const bool is_own = address - link::own_addresses.offset < link::own_addresses.bytes;
  const bool wraps = bytes > ~address;
  const Region state = link::window::own_state;
  if (address - state.offset < state.bytes && !may_reach_state()) [[unlikely]]
    return false;
  return is_own && !wraps && (probe_pages<kWrites>(address, last) || probe_again<kWrites>(address, last));
}

// A packet takes some twenty of these. Nearly all are of two pages at most, below the host's own state.
template <bool kWrites>
[[gnu::always_inline]] inline bool probe(uint64_t address, size_t bytes) {
  if (bytes - 1 >= kLargeBytes - 1) [[unlikely]] {
    if (bytes == 0) return true;
    current.host->port->footprint.set(kWrites ? Footprint::kLastWritten : Footprint::kLastRead, address);
    if (bytes > kPageBytes) return probe_any<kWrites>(address, bytes);
  }
  if (probe_ends<kWrites>(address, address + bytes - 1, link::own_addresses.offset,
                          link::window::own_state.offset)) [[likely]]
    return true;
  return probe_any<kWrites>(address, bytes);
}

}  // namespace

StandIns::StandIns() { ++this_thread().stand_ins; }
StandIns::~StandIns() { --this_thread().stand_ins; }

[[gnu::hot]] bool may_read(GuestPtr<const void> guest, size_t bytes) {
  return probe<false>(guest.address(), bytes);
}

[[gnu::hot]] bool may_write(GuestPtr<void> guest, size_t bytes) {
  return probe<true>(guest.address(), bytes);
}

long view_guest_string(GuestString guest, size_t bytes_max, std::string_view& text) {
  for (size_t length = 0; length < bytes_max; length = text.size()) {
    const auto piece = guest_readable(guest + length);
    if (!piece) return -EFAULT;
    const size_t bytes = std::min(bytes_max - length, kPageBytes - (guest + length).address() % kPageBytes);
    const auto* end = static_cast<const char*>(memchr(piece.data, 0, bytes));
    text = {piece.data - length, end ? end : piece.data + bytes};
    if (end) return 0;
  }
  return -ENAMETOOLONG;
}

}  // namespace slowlight::runtime
