// Counts a partition's packets for the promise of the upper switches (fabric/promiser.hpp). Only those that
// promise count as upper here.
#pragma once

#include <atomic>
#include <optional>

#include "engine/grouping.hpp"
#include "engine/thread_pool.hpp"
#include "fabric/census.hpp"
#include "fabric/strays.hpp"

namespace slowlight {

struct Partition;

class CensusTaker {
 public:
  // The arguments outlive it.
  CensusTaker(Partition& partition, ThreadPool& pool);

  // While the switches are split, on the thread that exports these.
  void note_exports(unsigned thread, const Parcel& parcel);

  // At rest: what is here, and what has been exported since the last call. It leaves out `reached`.
  Census take();

  // At rest, with all exports taken in, after a change of form: Census::uncounted starts from here.
  void open_books() { opening_balance_ += take().uncounted; }

  // At rest, with all exports taken in and nothing left before `floor`: see Census::needs_joined.
  // Later counts go by the routing at that time.
  bool needs_joined(VirtualTime floor);

 private:
  static constexpr uint32_t kNotUpper = UINT32_MAX;
  static constexpr size_t kCablesAFlag = 16;

  // Of an upper switch's cable.
  struct Counts {
    uint64_t coming_bytes = 0;       // on its input
    uint64_t held_bytes = 0;         // what its input has queued
    uint64_t lossy_bound_bytes = 0;  // for its port
  };
  struct alignas(64) Found {
    uint64_t uncounted = 0;                        // see Census
    std::vector<std::pair<NodeId, Packet>> lossy;  // on their way to these switches
    std::vector<std::pair<NodeId, Stock>> stocks;
    std::vector<uint64_t> held_by_input;  // room for one element, and all zeros otherwise
  };

  Counts& to_raise(size_t cable);
  void add(size_t cable, uint64_t Counts::*field, uint64_t bytes);
  void note_coming(Found& found, const auto& visit_packets);
  void follow_lossy(NodeId at, const Packet& packet, Census& census);
  void count_queues(ElementId id, Found& found);
  void count_group(GroupId id, Found& found);
  Stock sum_up(NodeId node);
  bool has_strays();

  Partition& partition_;
  ThreadPool& pool_;
  uint8_t lossless_;
  uint32_t period_ = 0;                         // of routing
  IdTable<NodeId, uint32_t> first_cables_;      // where its own are in counts_, or kNotUpper
  IdTable<ElementId, uint32_t> first_inputs_;   // the same, by element
  std::vector<Counts> counts_;                  // all zeros after take()
  std::vector<std::atomic<bool>> are_counted_;  // false for a stretch of those that is all zeros
  std::vector<uint8_t> is_sent_here_;           // of each one's input
  std::vector<NodeId> upper_switches_;          // in that order
  std::vector<Stock> stocks_;                   // by switch, from the first ToR; all zeros after take()
  std::vector<Found> found_;                    // by thread
  uint64_t opening_balance_ = 0;
  std::optional<Strays> strays_;
};

}  // namespace slowlight
