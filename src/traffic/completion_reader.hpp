// Reads what one host appends to completions.csv, as it is written, and checks every row.
//
// A flow is done when the end that the completion rule names reports it. The other end may report it only in
// a run with waits, for its host's runtime. So no check needs another machine. The state is small, and
// belongs in the host's checkpoint.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "topology/topology.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {

struct FlowReport {
  FlowId flow = 0;
  VirtualTime done;
  bool is_awaited = true;  // see TrafficSettings::awaits
  bool is_inside = false;
};

// The end of a sentence about a report.
std::string undelivered_complaint(HostId receiver, uint64_t bytes_reported, uint64_t bytes_delivered);

class CompletionReader {
 public:
  CompletionReader() = default;
  explicit CompletionReader(HostId host) : host_(host) {}

  // Takes bytes that were appended at `now`, cut anywhere, and adds a report for each row that they finish.
  // Stops at a bad row and returns why the run must fail, naming the host and the row. `bytes_delivered` is
  // the IP payload that the host has taken in by `now`.
  [[nodiscard]] std::optional<std::string> feed(const Traffic& traffic, const Topology& topology,
                                                ByteView bytes, VirtualTime now, uint64_t bytes_delivered,
                                                std::vector<FlowReport>& reports);

  uint32_t outstanding(const Traffic& traffic) const { return traffic.reports_due(host_) - reported_; }

  // A mark of the host's graph of waits is due like a report. False if none is.
  bool count_mark(const Traffic& traffic) { return outstanding(traffic) != 0 && ++reported_ != 0; }

  void serialize(auto& archive) {
    archive(host_, rows_, reported_, bytes_received_, unfinished_row_, seen_, seen_again_);
  }

 private:
  std::optional<std::string> read_row(const Traffic& traffic, const Topology& topology, ByteView row,
                                      VirtualTime now, uint64_t bytes_delivered,
                                      std::vector<FlowReport>& reports);

  HostId host_ = 0;
  uint64_t rows_ = 0;
  uint32_t reported_ = 0;        // of the flows that the run awaits
  uint64_t bytes_received_ = 0;  // of the flows into this host that it has reported
  size_t last_position_ = 0;     // only a hint for the next search
  Bytes unfinished_row_;
  std::vector<uint8_t> seen_;        // a bit for each position that Traffic::find gives
  std::vector<uint8_t> seen_again_;  // likewise, for the second end of a flow inside the host
};

}  // namespace slowlight
