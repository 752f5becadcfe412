#include "traffic/completion_reader.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/guest_paths.hpp"
#include "base/id_format.hpp"
#include "base/trim.hpp"
#include "contract/report_row.hpp"

namespace slowlight {
namespace {

bool note_first(std::vector<uint8_t>& bits, size_t position) {
  bits.resize(std::max(bits.size(), position / 8 + 1));
  const uint8_t before = bits[position / 8];
  return (bits[position / 8] |= 1 << position % 8) != before;
}

}  // namespace

std::string undelivered_complaint(HostId receiver, uint64_t bytes_reported, uint64_t bytes_delivered) {
  return fmt::format(
      "reports bytes that never arrived: the flows reported into h{} hold {} bytes, but its packets brought "
      "only {}. Report a flow once all of it has been received",
      receiver, bytes_reported, bytes_delivered);
}

std::optional<std::string> CompletionReader::feed(const Traffic& traffic, const Topology& topology,
                                                  ByteView bytes, VirtualTime now, uint64_t bytes_delivered,
                                                  std::vector<FlowReport>& reports) {
  while (!bytes.empty()) {
    const size_t end = bytes.find('\n');
    // The limit applies to the row however it is cut, so that the verdict does not depend on the cuts.
    unfinished_row_ += bytes.substr(0, std::min(end, contract::kReportBytesMax + 1 - unfinished_row_.size()));
    const bool too_long = unfinished_row_.size() > contract::kReportBytesMax;
    if (end == ByteView::npos && !too_long) break;
    ++rows_;
    const ByteView row = trim(unfinished_row_, " \t\r");
    const auto problem = too_long ? "is too long. End each row with a newline"
                                  : read_row(traffic, topology, row, now, bytes_delivered, reports);
    if (problem)
      return fmt::format("h{}: row {} of {}, {:?}, {}", host_, rows_, kCompletionsFile, row, *problem);
    unfinished_row_.clear();
    bytes.remove_prefix(end + 1);
  }
  return {};
}

std::optional<std::string> CompletionReader::read_row(const Traffic& traffic, const Topology& topology,
                                                      ByteView row, VirtualTime now, uint64_t bytes_delivered,
                                                      std::vector<FlowReport>& reports) {
  const auto [id, done_ns, says_nothing] = contract::parse_report(row);
  if (says_nothing) return {};
  if (!id || !done_ns) return "is not two whole numbers. Write flow,done_ns";

  const std::optional<size_t> position = traffic.find(host_, *id, last_position_);
  if (!position) {
    return fmt::format("names the unknown flow {}. Report only flows of this host's flow list", *id);
  }
  last_position_ = *position;
  const Flow flow = traffic.flow(host_, *position);
  const HostId due_from = reporter(flow, traffic.completion());
  if (due_from != host_ && !traffic.has_waits()) {
    return fmt::format("reports flow {}, which by traffic.completion is for its {}, h{}, to report", *id,
                       due_from == host_of(flow.src) ? "sender" : "receiver", due_from);
  }
  const bool is_first = note_first(seen_, *position);
  if (!is_first && !(flow.is_inside() && traffic.has_waits() && note_first(seen_again_, *position)))
    return fmt::format(
        "is a duplicate: flow {} is already reported. Append each row once, and give `classes` to a host's "
        "second player",
        *id);

  if (*done_ns > static_cast<uint64_t>(traffic.clock_ns(now))) {
    return fmt::format(
        "gives an impossible time, later than the present ({} ns). Use CLOCK_MONOTONIC, in nanoseconds",
        traffic.clock_ns(now));
  }
  Duration least = topology.transfer_time_min(flow.src, flow.dst, flow.bytes);
  if (flow.is_inside() ? traffic.completion() == CompletionRule::kSender : host_of(flow.src) == host_)
    least += topology.transfer_time_min(flow.dst, flow.src, 0);
  if (const int64_t earliest_ns = traffic.clock_ns(flow.start) + to_ns(least);
      *done_ns < static_cast<uint64_t>(earliest_ns)) {
    return fmt::format(
        "gives an impossible time: flow {} starts at {} ns, and its {} bytes cannot be done before {} ns. "
        "{}",
        *id, traffic.clock_ns(flow.start), flow.bytes, earliest_ns,
        flow.is_inside()
            ? "Inside a host, only RDMA and the model's sockets take the time of host.internal_rate, "
              "and Linux's stack takes none. Otherwise use CLOCK_MONOTONIC, in nanoseconds"
            : "Use CLOCK_MONOTONIC, in nanoseconds");
  }
  if (host_of(flow.dst) == host_ && !flow.is_inside()) bytes_received_ += flow.bytes;
  if (bytes_received_ > bytes_delivered)
    return undelivered_complaint(host_, bytes_received_, bytes_delivered);
  if (due_from != host_ || !is_first) return {};
  reported_ += traffic.awaits(flow);
  reports.push_back({flow.id, time_from_ns(static_cast<int64_t>(*done_ns) - traffic.clock_ns(kTimeZero)),
                     traffic.awaits(flow), flow.is_inside()});
  return {};
}

}  // namespace slowlight
