// What the flows of a file wait for. There may be millions, so they lie in two flat arrays. They are stored
// as a map from FlowId to Waits is, on which a run's identity depends.
#pragma once

#include "traffic/flow.hpp"

namespace slowlight {

class Decoder;
class Encoder;

class WaitTable {
 public:
  // In any order, but each flow once.
  void add(FlowId flow, const Waits& waits);
  void reserve(size_t flows, size_t awaited);

  // Reuses the memory of `waits`. False, and leaves it empty, for a flow that waits for nothing.
  bool get(FlowId flow, Waits& waits) const;

  // In order of id. `visit` may change the Waits that it is shown, to no effect.
  void for_each(const auto& visit) const {
    Waits waits;
    for (FlowId flow = 0; flow < end(); ++flow) {
      if (get(flow, waits)) visit(flow, waits);
    }
  }

  bool empty() const { return size_ == 0; }
  FlowId end() const { return places_.size(); }  // above every flow that waits or is awaited
  bool has_delays() const { return has_delays_; }
  bool has_counts() const { return has_counts_; }
  bool has_timing() const { return has_timing_; }

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  static constexpr uint32_t kNowhere = UINT32_MAX;
  static constexpr uint32_t kHasMore = 1U << 31, kHasSpan = 1U << 30, kHasLeads = 1U << 29;
  static constexpr uint64_t kStoresTiming = uint64_t{1} << 63;  // in the stored size

  std::vector<uint32_t> places_;  // by flow, in the next
  // For each flow: how many it awaits, and their ids. With kHasMore, `enough` and the delay's halves follow.
  // Then come those of any span, and of any leads.
  std::vector<uint32_t> words_;
  uint64_t size_ = 0;
  bool has_delays_ = false, has_counts_ = false, has_timing_ = false;
};

}  // namespace slowlight
