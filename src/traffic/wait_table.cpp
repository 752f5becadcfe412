#include "traffic/wait_table.hpp"

#include "base/codec.hpp"

namespace slowlight {

void WaitTable::add(FlowId flow, const Waits& waits) {
  while (places_.size() <= flow) places_.push_back(kNowhere);
  places_[flow] = words_.size();
  const auto add_time = [&](Duration time) {
    const uint64_t ps = to_ps(time);
    words_.insert(words_.end(), {static_cast<uint32_t>(ps), static_cast<uint32_t>(ps >> 32)});
  };
  const bool has_more = waits.delay != 0ns || waits.enough != 0;
  words_.push_back(waits.after.size() | (has_more ? kHasMore : 0) | (waits.span ? kHasSpan : 0) |
                   (waits.leads.empty() ? 0 : kHasLeads));
  for (const FlowId awaited : waits.after) words_.push_back(awaited);
  if (has_more) {
    words_.push_back(waits.enough);
    add_time(waits.delay);
  }
  if (waits.span) add_time(*waits.span);
  std::ranges::for_each(waits.leads, add_time);
  ++size_;
  has_delays_ |= waits.delay != 0ns;
  has_timing_ |= waits.has_timing();
  has_counts_ |= waits.enough != 0;
}

void WaitTable::reserve(size_t flows, size_t awaited) {
  places_.reserve(flows);
  words_.reserve(4 * std::min(flows, awaited) + awaited);
}

bool WaitTable::get(FlowId flow, Waits& waits) const {
  waits.clear();
  if (flow >= end() || places_[flow] == kNowhere) return false;
  const uint32_t head = words_[places_[flow]], count = head & (kHasLeads - 1);
  const uint32_t* next = &words_[places_[flow]] + 1 + count;
  const auto take_time = [&] {
    next += 2;
    return Duration(next[-2] | uint64_t{next[-1]} << 32);
  };
  waits.after.assign(next - count, next);
  if (head & kHasMore) {
    waits.enough = *next++;
    waits.delay = take_time();
  }
  if (head & kHasSpan) waits.span = take_time();
  if (head & kHasLeads) std::generate_n(back_inserter(waits.leads), count, take_time);
  return true;
}

void WaitTable::save(Encoder& encoder) const {
  encoder(size_ | (has_timing_ ? kStoresTiming : 0));
  for_each([&](FlowId flow, const Waits& waits) {
    encoder(flow, waits);
    if (has_timing_) encoder(waits.leads, waits.span);
  });
}

void WaitTable::load(Decoder& decoder) {
  *this = {};
  uint64_t size = 0;
  decoder(size);
  Waits waits;
  for (FlowId flow = 0; size_ < (size & ~kStoresTiming); add(flow, waits)) {
    decoder(flow, waits);
    if (size & kStoresTiming) decoder(waits.leads, waits.span);
    if (!waits.leads.empty() && waits.leads.size() != waits.after.size())
      throw DecodeError("a flow's waits do not fit their delays");
  }
}

}  // namespace slowlight
