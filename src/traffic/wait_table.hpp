// What the flows of a file, or the computations of a trace, wait for. There may be millions, so they lie in
// two flat arrays. They are stored as a map from their numbers to Waits is, on which a run's identity
// depends.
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

  bool has(FlowId flow) const { return flow < end() && places_[flow] != kNowhere; }
  bool empty() const { return size_ == 0; }
  uint64_t size() const { return size_; }
  FlowId end() const { return places_.size(); }  // above every flow that waits

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  static constexpr uint32_t kNowhere = UINT32_MAX;
  static constexpr uint32_t kHasMore = 1U << 31, kHasComputations = 1U << 30;

  std::vector<uint32_t> places_;  // by flow, in the next
  // For each flow: how many it awaits, and their ids. With kHasMore, `enough` and the delay's halves follow.
  // Then, with kHasComputations, come their count and their codes.
  std::vector<uint32_t> words_;
  uint64_t size_ = 0;
};

// A trace's. Each awaits only earlier ones, and no flow awaits one that follows a later flow.
struct Computations {
  std::vector<Computation> all;
  WaitTable waits;  // of each, by its place

  void serialize(auto& archive) { archive(all, waits); }
};

}  // namespace slowlight
