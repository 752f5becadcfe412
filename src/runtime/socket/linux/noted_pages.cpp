#include "runtime/socket/linux/noted_pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "runtime/link/link.hpp"

namespace slowlight::runtime {

NotedPages::NotedPages(TransmitPool& pool, library_kernel& kernel)
    : repeated(pool, link::port().config.mtu),
      memory_(reinterpret_cast<uint8_t*>(plot::kernel_range(link::port().config.id).offset)),
      kernel_(kernel),
      blocks_(arena()) {
  static_assert(kBytes + (1 << 20) < LIBRARY_BYTES - block::kNearBytes);
  kernel.notes_payloads = link::port().config.kernel->notes_payloads;
}

NotedPages::Page* NotedPages::page_at(uint64_t offset) const {
  const uint64_t index = offset / LIBRARY_NOTED_BYTES_MIN;
  if (index >= blocks_.size() || !blocks_[index]) return nullptr;
  return &blocks_[index]->pages[offset % LIBRARY_NOTED_BYTES_MIN / kPageBytes];
}

NotedPages::Part NotedPages::first_noted_part(uint64_t offset, uint64_t bytes) const {
  const uint32_t at = offset % kPageBytes;
  const Page* page = page_at(offset);
  if (!page) return {memory_ + offset, std::min(bytes, kPageBytes - at)};
  const Run* run = page->data();
  while (run->end <= at) ++run;
  if (run->kind == Run::kLiteral) return {reinterpret_cast<const uint8_t*>(&run->value) + at % 4, 1};
  return {run->kind == Run::kStored ? memory_ + offset : repeated.data() + (run->value + at),
          std::min<uint64_t>(bytes, run->end - at)};
}

void NotedPages::copy(uint8_t* to, const uint8_t* from, uint64_t bytes) {
  if (is_noted(to) && is_noted(from)) {
    reveal(to);
    memcpy(to, from, bytes);
  } else if (is_noted(to)) {
    write(offset_of(to), {from, bytes});
  } else {
    for (Part part; bytes != 0; to += part.size(), from += part.size(), bytes -= part.size()) {
      part = first_part(from, bytes);
      memcpy(to, part.data(), part.size());
    }
  }
}

void NotedPages::write(uint64_t offset, Part bytes) {
  constexpr size_t kLiteralBytesMax = 8;
  if (!kernel_.notes_payloads) return void(memcpy(memory_ + offset, bytes.data(), bytes.size()));
  std::optional<uint32_t> place = repeated.find(bytes);
  if (!place && repeated.should_adopt(bytes)) {
    store_all();
    repeated.adopt(bytes);
    place = 0;
  }
  for (uint32_t done = 0, some = 0; done < bytes.size(); done += some, offset += some) {
    const uint32_t at = offset % kPageBytes;
    some = std::min(bytes.size() - done, kPageBytes - at);
    if (place) {
      note(offset, some, Run::kRepeated, *place + done - at);
    } else if (bytes.size() <= kLiteralBytesMax) {
      uint32_t value = 0;
      some = std::min<uint32_t>(some, sizeof value);
      for (uint32_t i = 0; i < some; ++i) value |= uint32_t{bytes[done + i]} << (at + i) % 4 * 8;
      note(offset, some, Run::kLiteral, value);
    } else {
      if (page_at(offset)) note(offset, some, Run::kStored, 0);
      memcpy(memory_ + offset, &bytes[done], some);
    }
  }
}

// Within one page.
void NotedPages::note(uint64_t offset, uint32_t bytes, Run::Kind kind, uint32_t value) {
  const uint64_t index = offset / LIBRARY_NOTED_BYTES_MIN;
  while (blocks_.size() <= index) blocks_.push_back(nullptr);
  if (!blocks_[index]) blocks_[index] = arena().create<Block>();
  blocks_[index]->quiet_trims = 0;
  Page& page = *page_at(offset);
  const uint32_t begin = offset % kPageBytes, end = begin + bytes;
  Run row[kRunsMax + 2];
  size_t count = 0;
  const auto add = [&](Run run, uint32_t until) {
    count -= count != 0 && row[count - 1].kind == run.kind && row[count - 1].value == run.value;
    row[count++] = {run.value, run.kind, static_cast<uint16_t>(until)};
  };
  const Run* old = page.data();
  for (uint32_t at = 0; at < begin; old += old->end == at)
    add(*old, at = std::min<uint32_t>(old->end, begin));
  add({value, kind}, end);
  for (uint32_t at = end; at < kPageBytes; add(*old, at = old->end)) {
    while (old->end <= at) ++old;
  }
  if (count <= kRunsMax) return void(std::copy_n(row, count, page.data()));
  store(page_floor(offset));
  note(offset, bytes, kind, value);
}

void NotedPages::store(uint64_t page_offset) {
  for (uint64_t at = page_offset, end = at + kPageBytes; at < end;) {
    const Part part = first_noted_part(at, end - at);
    if (part.data() != memory_ + at) memcpy(memory_ + at, part.data(), part.size());
    at += part.size();
  }
  page_at(page_offset)->front() = {};
}

void NotedPages::store_all() {
  for (uint64_t index = 0; index < blocks_.size(); ++index) {
    if (!blocks_[index]) continue;
    for (uint64_t at = 0; at < LIBRARY_NOTED_BYTES_MIN; at += kPageBytes)
      store(index * LIBRARY_NOTED_BYTES_MIN + at);
    arena().destroy(std::exchange(blocks_[index], nullptr));
  }
}

// Most blocks are freed within one period, and their memory is soon needed for arrivals.
void NotedPages::trim_now(BootPages& memory) {
  constexpr Duration kPeriod = 250us;
  next_trim_ = kernel_.now + to_ns(kPeriod);
  const auto stores_some = [](const Page& page) {
    const Run* run = page.data();
    while (run->kind != Run::kStored && run->end != kPageBytes) ++run;
    return run->kind == Run::kStored;
  };
  for (uint64_t index = 0; index < blocks_.size(); ++index) {
    Block* block = blocks_[index];
    if (!block || block->quiet_trims == 2 || ++block->quiet_trims != 2) continue;
    const Page *const begin = block->pages.begin(), *const end = block->pages.end();
    for (const Page *first = begin, *last = begin; first != end;
         first = std::find_if_not(last, end, stores_some)) {
      last = std::find_if(first, end, stores_some);
      memory.discard(memory_ + index * LIBRARY_NOTED_BYTES_MIN + (first - begin) * kPageBytes,
                     (last - first) * kPageBytes);
    }
  }
}

void NotedPages::forget(const uint8_t* pages, uint64_t bytes) {
  const uint64_t first = offset_of(pages) / LIBRARY_NOTED_BYTES_MIN;
  for (uint64_t index = first; index < std::min(first + bytes / LIBRARY_NOTED_BYTES_MIN, blocks_.size());
       ++index) {
    if (blocks_[index]) arena().destroy(std::exchange(blocks_[index], nullptr));
  }
}

// Each of the host's processes maps them at its own first fault.
bool NotedPages::reveal(const void* address) {
  if (!is_noted(address) || !link::port().config.kernel->notes_payloads) return false;
  store_all();
  kernel_.notes_payloads = 0;
  const long result =
      link::map_block(reinterpret_cast<uint64_t>(memory_) + LIBRARY_NOTED, kBytes,
                      PROT_READ | PROT_WRITE | PROT_EXEC, link::port().at(block::kKernel.offset));
  if (result < 0) link::exhausted("map a host's kernel", static_cast<int>(-result));
  return true;
}

}  // namespace slowlight::runtime
