#include "results/new_bytes.hpp"

#include <charconv>

#include "base/guest_paths.hpp"
#include "base/id_format.hpp"
#include "base/trim.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

using Basis = contract::GoodputBasis;

constexpr std::string_view kNewBytesHeader = "time_ns,src,src_port,dst_port,bytes";

// What a player reads early in the table's window may have come before it, and waited in a socket.
constexpr uint64_t kUnreadBytesMax = 4 << 20;

}  // namespace

void NewBytes::distrust(HostId host, std::string_view reason) {
  if (distrusted_.insert(host).second && *distrusted_.begin() == host)
    warning_ = fmt::format("goodput.csv has empty cells, since h{}'s {} {}.", host, kNewBytesFile, reason);
}

std::optional<GoodputSample> NewBytes::read_row(HostId host, std::string_view row) {
  const std::array<uint64_t, 5> limits = {INT64_MAX, context_.topology.hosts() - 1, UINT16_MAX, UINT16_MAX,
                                          uint64_t{1} << 40};
  std::array<uint64_t, limits.size()> numbers{};
  const auto cells = split(row, ",");
  bool is_sound = cells.size() == numbers.size();
  for (size_t place = 0; is_sound && place < numbers.size(); ++place) {
    const std::string_view cell = bare_cell(cells[place]);
    const auto [end, error] = std::from_chars(cell.begin(), cell.end(), numbers[place]);
    is_sound = error == std::errc{} && end == cell.end() && numbers[place] <= limits[place];
  }
  if (!is_sound) {
    distrust(host, fmt::format("has the row {:?}. Write {}", row.substr(0, 100), kNewBytesHeader));
    return std::nullopt;
  }
  const MeasureSettings& measure = context_.experiment.measure;
  const int64_t ns = static_cast<int64_t>(numbers[0]) - to_ns(context_.experiment.host.uptime);
  if (ns < 0) distrust(host, "has a time before the run. Use CLOCK_MONOTONIC, in nanoseconds");
  const HostId source{static_cast<uint32_t>(numbers[1])};
  if (ns < to_ns(measure.from) || ns >= to_ns(measure.to) || source == host) return std::nullopt;
  return GoodputSample{.start = measure.interval_start(time_from_ns(ns)),
                       .source = nic_of(source),
                       .destination = nic_of(host),
                       .source_port = static_cast<uint16_t>(numbers[2]),
                       .destination_port = static_cast<uint16_t>(numbers[3]),
                       .protocol = UINT16_MAX,
                       .basis = Basis::kReport,
                       .bytes = numbers[4]};
}

std::vector<GoodputSample> NewBytes::reports_in(const Segment& records) {
  std::vector<GoodputSample> reports;
  for (const FileOp& op : records.file_ops) {
    if (op.kind > FileOp::Kind::kAppend || op.path != kNewBytesFile || !context_.experiment.traffic ||
        !std::ranges::binary_search(context_.experiment.measure.goodput_hosts, op.host))
      continue;
    Bytes& text = unfinished_rows_[op.host] += op.data;
    const size_t whole = text.rfind('\n') + 1;
    for (std::string_view row : split(ByteView(text).substr(0, whole), "\n")) {
      row = trim(row, " \t\r");
      if (row.empty() || row == kNewBytesHeader) continue;
      if (const auto report = read_row(op.host, row))
        newest_[op.host] = std::max(newest_[op.host], reports.emplace_back(*report).start);
    }
    text.erase(0, whole);
  }
  return reports;
}

void NewBytes::settle(const DiskLists<GoodputSample>& sorted,
                      const std::function<void(const GoodputSample&)>& write) {
  struct Sums {
    uint64_t reported = 0, placed = 0;
  };
  std::map<HostId, Sums> sums;
  std::map<std::tuple<NicId, NicId, uint16_t, uint16_t>, uint64_t> unplaced;
  DiskLists<GoodputSample> backward(1, context_.files.folder());
  for (size_t place = sorted.size(0); place-- != 0;) {
    GoodputSample row = sorted.at(0, place);
    const std::tuple ends(row.source, row.destination, row.source_port, row.destination_port);
    if (row.basis == Basis::kReport) {
      unplaced[ends] += row.bytes;
      sums[host_of(row.destination)].reported += row.bytes;
      continue;
    }
    if (row.basis == Basis::kAwaitsReport) {
      uint64_t& left = unplaced[ends];
      row.bytes = std::min(row.bytes, left);
      sums[host_of(row.destination)].placed += row.bytes;
      if ((left -= row.bytes) == 0) unplaced.erase(ends);
    }
    backward.append(0, row);
  }
  const uint64_t earlier_max = context_.experiment.measure.from > kTimeZero ? kUnreadBytesMax : 0;
  for (const auto& [host, sum] : sums) {
    if (extent_ == kDraft || sum.reported - sum.placed <= sum.reported / 100 + earlier_max) continue;
    distrust(host, fmt::format("has {} bytes that had not come from those hosts and ports by then",
                               sum.reported - sum.placed));
  }
  backward.seal();
  for (size_t place = backward.size(0); place-- != 0;) {
    GoodputSample row = backward.at(0, place);
    const HostId host = host_of(row.destination);
    if (row.basis == Basis::kAwaitsReport &&
        (distrusted_.contains(host) || (extent_ == kCutShort && row.start >= newest_[host]))) {
      row.basis = Basis::kUnknown;
      if (!warning_) warning_ = "goodput.csv has empty cells for what the players had yet to report.";
    }
    write(row);
  }
}

}  // namespace slowlight
