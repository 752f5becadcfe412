#include "traffic/wait_table.hpp"

#include <functional>
#include <span>

#include "base/codec.hpp"

namespace slowlight {

void WaitTable::add(FlowId flow, const Waits& waits) {
  while (places_.size() <= flow) places_.push_back(kNowhere);
  places_[flow] = words_.size();
  const bool has_more = waits.delay != 0ns || waits.enough != 0;
  words_.push_back(waits.after.size() | (has_more ? kHasMore : 0) |
                   (waits.computations.empty() ? 0 : kHasComputations));
  for (const FlowId awaited : waits.after) words_.push_back(awaited);
  if (has_more) {
    const uint64_t ps = to_ps(waits.delay);
    words_.insert(words_.end(), {waits.enough, static_cast<uint32_t>(ps), static_cast<uint32_t>(ps >> 32)});
  }
  if (!waits.computations.empty()) words_.push_back(waits.computations.size());
  for (const ComputationTime time : waits.computations) words_.push_back(time.code);
  ++size_;
}

void WaitTable::reserve(size_t flows, size_t awaited) {
  places_.reserve(flows);
  words_.reserve(4 * std::min(flows, awaited) + awaited);
}

bool WaitTable::get(FlowId flow, Waits& waits) const {
  waits.clear();
  if (!has(flow)) return false;
  const uint32_t head = words_[places_[flow]], count = head & (kHasComputations - 1);
  const uint32_t* next = &words_[places_[flow]] + 1 + count;
  waits.after.assign(next - count, next);
  if (head & kHasMore) {
    waits.enough = next[0];
    waits.delay = Duration(next[1] | uint64_t{next[2]} << 32);
    next += 3;
  }
  if (head & kHasComputations) {
    for (const uint32_t code : std::span(next + 1, *next)) waits.computations.push_back({code});
  }
  return true;
}

void WaitTable::save(Encoder& encoder) const {
  encoder(size_);
  for_each(std::ref(encoder));
}

void WaitTable::load(Decoder& decoder) {
  *this = {};
  uint64_t size = 0;
  decoder(size);
  Waits waits;
  for (FlowId flow = 0; size_ < size; add(flow, waits)) decoder(flow, waits);
}

}  // namespace slowlight
