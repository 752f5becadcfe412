// The part of AddressSpace that shows a guest a long list of flows, of which there is no file.
//
// Such a mapping is really PROT_NONE. A guest's fault fills a window of it from the worker, and all windows
// are dropped when there are too many. Only a guest's own fault drops any, so memory that the runtime has
// checked stays for as long as it runs. Whatever else is done to the mapping, such as a call that reads it or
// an mprotect, has the worker write the file. No guest can tell.
#include "runtime/fs/node_file.hpp"
#include "runtime/memory/real_memory.hpp"

namespace slowlight::runtime {
namespace {

// A search by halving needs a page for each step, so this is some three times what a player works with.
constexpr uint64_t kShownBytesMax = 192 << 10;
// Windows double up to this while a guest reads straight on.
constexpr uint64_t kWindowBytesMax = 64 << 10;
// A guest that has been shown its list so many times over reads it in no order, and gets a file.
constexpr uint64_t kPassesMax = 16;

}  // namespace

void AddressSpace::show_made(uint64_t address) {
  const Mapping& whole = *find(address);
  if (!whole.is_made) return;
  if (made_.bytes_ever > kPassesMax * node_of(whole.file)->size + kShownBytesMax) return store_made();
  address = page_floor(address);
  const uint64_t ahead = address == made_.last.end() ? std::min(2 * made_.last.bytes, kWindowBytesMax) : 0;
  const Mapping window = whole.part(address, address + std::max(ahead, kPageBytes), whole.protection);
  if (made_.bytes + window.bytes() > kShownBytesMax) {
    for (const Mapping& mapping : mappings_) {
      if (mapping.is_made) hide_view(mapping);
    }
    made_.windows = made_.bytes = 0;
  }
  ++made_.windows;
  made_.bytes += window.bytes();
  made_.bytes_ever += window.bytes();
  made_.last = {window.begin, window.bytes()};
  leave_if_crowding();
  map_window(window);
}

// All at once, so that neighbours stay alike.
void AddressSpace::store_made() {
  for (Mapping& mapping : mappings_) {
    if (mapping.is_made) map_stored(mapping);
  }
  made_ = {};
}

}  // namespace slowlight::runtime
