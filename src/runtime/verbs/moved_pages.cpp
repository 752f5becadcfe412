// The part of RegisteredMemory by which keys follow pages that the process keeps.
#include "runtime/memory/address_space.hpp"
#include "runtime/verbs/registered_memory.hpp"

namespace slowlight::runtime::verbs {

bool RegisteredMemory::pins_any(uint64_t begin, uint64_t end) const {
  const auto is_within = [=](const Pin& pin) { return is_private(pin) && pin.within(begin, end).bytes != 0; };
  for (const Registration& memory : registrations) {
    if (memory.context.space == current.space && std::ranges::any_of(memory.pins, is_within)) return true;
  }
  return false;
}

void RegisteredMemory::move_pages(uint64_t begin, uint64_t end, uint64_t destination) {
  for (Registration& memory : registrations) {
    if (memory.context.space == current.space)
      memory.pins.move_parts(begin, end, is_private, [&](Pin& part) { part.place += destination - begin; });
  }
}

void RegisteredMemory::lend_pages(const Mapping& lent) {
  for (Registration& memory : registrations) {
    if (memory.context.space != current.space) continue;
    memory.pins.move_parts(lent.begin, lent.end, is_private, [&](Pin& part) {
      part.file = lent.file;
      part.place += lent.offset - lent.begin;
      memory.is_shared = true;
    });
  }
}

void RegisteredMemory::take_back_pages(const Mapping& lent) {
  const auto is_lent = [&](const Pin& pin) { return pin.file == lent.file; };
  for (Registration& memory : registrations) {
    if (memory.context.space != current.space) continue;
    memory.pins.move_parts(lent.offset, lent.offset + lent.bytes(), is_lent, [&](Pin& part) {
      part.file = nullptr;
      part.place += lent.begin - lent.offset;
    });
  }
}

}  // namespace slowlight::runtime::verbs
