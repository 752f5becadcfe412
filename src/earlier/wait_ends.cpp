#include "earlier/wait_ends.hpp"

#include <charconv>

#include "experiment/text.hpp"

namespace slowlight::earlier {
namespace {

uint64_t key_of(HostId host, FlowId flow) { return uint64_t{host.number} << 32 | flow; }

}  // namespace

void WaitEnds::add_epoch(const Segment& records) {
  for (const FileOp& op : records.file_ops) {
    if (op.kind > FileOp::Kind::kAppend || op.path != "wait_ends.csv") continue;
    Bytes& text = unfinished_rows_[op.host] += op.data;
    const size_t whole = text.rfind('\n') + 1;
    for (const std::string_view row : split(ByteView(text).substr(0, whole), "\n")) {
      FlowId flow = 0;
      int64_t ns = 0;
      const auto [comma, error] = std::from_chars(row.begin(), row.end(), flow);
      if (error == std::errc{} && comma != row.end() &&
          std::from_chars(comma + 1, row.end(), ns).ec == std::errc{})
        ends_ns_.emplace(key_of(op.host, flow), ns);
    }
    text.erase(0, whole);
  }
}

std::optional<VirtualTime> WaitEnds::take(const Flow& flow, VirtualTime done) {
  const auto row = ends_ns_.extract(key_of(host_of(flow.src), flow.id));
  if (!row || row.mapped() < to_ns(flow.start + uptime_) || row.mapped() - to_ns(uptime_) > to_ns(done))
    return {};
  return time_from_ns(row.mapped() - to_ns(uptime_));
}

}  // namespace slowlight::earlier
