// The part of AddressSpace that shows a guest a long list of flows, of which there is no file.
//
// Such a mapping is really PROT_NONE. A guest's fault fills a window of it from the worker, and the oldest
// window is dropped. Only a guest's own fault drops any, so memory that the runtime has
// checked stays for as long as it runs. Whatever else is done to the mapping, such as a call that reads it or
// an mprotect, has the worker write the file. No guest can tell.
#include "runtime/fs/node_file.hpp"
#include "runtime/memory/real_memory.hpp"

namespace slowlight::runtime {
namespace {

// A guest that has been shown its list so many times over reads it in no order, and gets a file.
constexpr uint64_t kPassesMax = 16;

}  // namespace

// A player reads on through a few blocks, and searches by halving, which takes a page for each step. So the
// first fault in a block shows one page, and the next all of it, as does any in the block after a shown one.
Region MadeWindows::add(uint64_t address, Region& dropped) {
  const uint64_t block = address & -kBlockBytes;
  const bool is_near = std::ranges::count(blocks, block - kBlockBytes) != 0 ||
                       std::ranges::any_of(pages, [&](uint64_t page) { return page - block < kBlockBytes; });
  const Region window = is_near ? Region{block, kBlockBytes} : Region{page_floor(address), kPageBytes};
  for (uint64_t& page : pages) {
    if (page - window.offset < window.bytes) page = 0;
  }
  uint64_t& slot = is_near ? blocks[blocks_added++ % blocks.size()] : pages[pages_added++ % pages.size()];
  dropped = {std::exchange(slot, window.offset), window.bytes};
  bytes_shown += window.bytes;
  return window;
}

void AddressSpace::show_made(uint64_t address) {
  const Mapping& whole = *find(address);
  if (!whole.is_made) return;
  if (made_.bytes_shown / kPassesMax > node_of(whole.file)->size + MadeWindows::kBlockBytes)
    return store_made();
  Region dropped{};
  const Region window = made_.add(address, dropped);
  leave_if_crowding();
  const auto for_each_part = [&](Region region, void (*act)(const Mapping&)) {
    for (const Mapping& mapping : mappings().subspan(first_ending_after(region.offset))) {
      if (mapping.begin >= region.end()) break;
      if (mapping.is_made) act(mapping.part(std::max(region.offset, mapping.begin), region.end(), PROT_READ));
    }
  };
  for_each_part(dropped, hide_view);
  for_each_part(window, map_window);
}

// All at once, so that neighbours stay alike.
void AddressSpace::store_made() {
  for (Mapping& mapping : mappings_) {
    if (mapping.is_made) map_stored(mapping);
  }
  made_ = {};
}

}  // namespace slowlight::runtime
