// Reads drops.csv.zst in order of time, checking that each row names a real place and packet.
//
// It can be the longest table, and three checks need it. So it is read once, and it keeps the totals.
#pragma once

#include <xxhash.h>

#include <array>

#include "verify/frame_table.hpp"
#include "verify/node_index.hpp"
#include "verify/record.hpp"

namespace slowlight::verify {

// Once a call has thrown BadRecord, every later one does.
class DropLog {
 public:
  static constexpr std::array<std::string_view, 11> kReasons = {
      "queue_full",  "no_route",    "ttl_expired", "link_down",  "switch_down", "link_loss",
      "socket_full", "port_closed", "bad_packet",  "reassembly", "discarded"};

  struct Drop {
    int64_t time_ps = -1;
    uint64_t packet = 0;
    uint32_t node = 0;
    uint8_t nic = 0;           // its index, at a host
    uint8_t reason = 0;        // its place in kReasons
    uint16_t usual_ahead = 0;  // so many, from this one on, are neither by a fault nor of the sample

    __int128_t place_in_order() const { return __int128_t{time_ps} << 64 | packet; }
    bool is_by_fault() const { return reason >= 3 && reason <= 5; }
  };
  struct Totals {
    std::vector<int64_t> by_node;                                 // once all are read
    std::vector<std::array<int64_t, kReasons.size()>> by_reason;  // for each node, by `nic`
    std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash{XXH3_createState(), XXH3_freeState};
  };

  explicit DropLog(const Record& record);

  // The next drop, if it is before that time. It stays valid until the next call. Unless all are needed, most
  // of the usual ones are passed over.
  const Drop* take_before(int64_t time_ps, bool needs_all);

  // Throws a BadRecord that names the row of the drop that was taken last.
  void expect(bool condition, std::string_view complaint) const;

  // Reads whatever is left.
  const Totals& totals();

 private:
  void parse(const TableReader& row, Drop& drop) const;
  std::optional<FrameTable<Drop>::Objection> add_up(ByteView text, std::span<Drop> drops);
  bool next_block();

  const Record& record_;
  const NodeIndex places_;
  Drop last_;  // of those that are added up
  Totals totals_;
  FrameTable<Drop> table_;       // whose threads use all of those
  std::span<const Drop> drops_;  // of the present block
  size_t taken_ = 0;
  bool has_ended_ = false;
  std::exception_ptr error_;
};

}  // namespace slowlight::verify
