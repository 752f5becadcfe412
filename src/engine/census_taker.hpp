// Counts a partition's packets for the promise of the upper switches (fabric/promiser.hpp).
#pragma once

#include <optional>

#include "fabric/census.hpp"
#include "fabric/strays.hpp"

namespace slowlight {

struct Partition;

class CensusTaker {
 public:
  explicit CensusTaker(Partition& partition);

  // While the switches are split, on the thread that exports these.
  void note_exports(unsigned thread, const Parcel& parcel);

  // At rest: what is here, and what has been exported since the last call. It leaves out `reached`.
  Census take();

  // At rest, with all exports taken in and nothing left before `floor`: see Census::needs_joined.
  bool needs_joined(VirtualTime floor);

 private:
  static constexpr uint32_t kToHost = UINT32_MAX, kToTor = UINT32_MAX - 1;

  struct Coming {
    uint64_t bytes = 0, lossy_bytes = 0;
  };
  struct alignas(64) Exported {
    uint64_t lossy_bytes = 0;
  };

  void note_coming(const Packet& packet, uint64_t& lossy_bytes);
  bool has_strays(uint32_t period);

  Partition& partition_;
  uint8_t lossless_;
  IdTable<ElementId, uint32_t> first_inputs_;  // where its switch's are in coming_, or one of the two above
  std::vector<Coming> coming_;          // by input of an upper switch. One thread at a time sends on it.
  std::vector<uint8_t> is_sent_here_;   // likewise
  std::vector<NodeId> upper_switches_;  // in that order
  std::vector<Stock> stocks_;           // by switch, from the first ToR; all zeros between calls
  std::vector<Exported> exported_;      // by thread
  std::optional<Strays> strays_;
};

}  // namespace slowlight
