#include "results/new_bytes.hpp"

#include <charconv>

#include "base/guest_paths.hpp"
#include "base/id_format.hpp"
#include "base/trim.hpp"
#include "experiment/host_outages.hpp"
#include "experiment/text.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

using Basis = contract::GoodputBasis;

constexpr std::string_view kNewBytesHeader = "time_ns,src,src_port,dst_port,bytes";

// What a player reads early in the table's window may have come before it, and waited in a socket.
constexpr uint64_t kUnreadBytesMax = 4 << 20;

// The run's end cuts off even a sound player. It may leave a step unreported, or this part of an interval.
constexpr int kUnreadDivisor = 100;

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
  const int64_t rest_of_step_ns = numbers[0] % rules_.step_ns == 0 ? rules_.step_ns - 1 : 0;
  const int64_t ns =
      static_cast<int64_t>(numbers[0]) - to_ns(context_.experiment.host.uptime) + rest_of_step_ns;
  if (ns < 0) distrust(host, "has a time before the run. Use CLOCK_MONOTONIC, in nanoseconds");
  const HostId source{static_cast<uint32_t>(numbers[1])};
  if (ns < 0 || source == host) return std::nullopt;
  const VirtualTime time = time_from_ns(std::min<int64_t>(ns, to_ns(kNever) - 1));
  hosts_[host].last_row = std::max(hosts_[host].last_row, time);
  const bool counts = ns >= to_ns(measure.from) && ns < to_ns(rules_.last);
  return GoodputSample{.start = counts ? measure.goodput_watch_of(host, {}).start_for_reports(time) : kNever,
                       .source = nic_of(source),
                       .destination = nic_of(host),
                       .source_port = static_cast<uint16_t>(numbers[2]),
                       .destination_port = static_cast<uint16_t>(numbers[3]),
                       .protocol = GoodputSample::kReported,
                       .basis = Basis::kReport,
                       .bytes = numbers[4]};
}

std::vector<GoodputSample> NewBytes::samples_in(const Segment& records) {
  std::vector<GoodputSample> samples = measurements_of<GoodputSample>(records);
  if (!context_.experiment.traffic) return samples;
  for (const GoodputSample& sample : samples) {
    if (sample.basis == Basis::kReport) hosts_[host_of(sample.destination)].has_ring = true;
    if (sample.basis != Basis::kAwaitsReport) continue;
    VirtualTime& until = hosts_[host_of(sample.destination)].awaits_until[host_of(sample.source)];
    until = std::max(until, sample.start + context_.experiment.measure.interval);
  }
  for (const LastForPlayer& last : measurements_of<LastForPlayer>(records))
    hosts_[HostId(last.host)].last_arrival = last.arrival;
  const auto is_measured = [&](HostId host) {
    return std::ranges::binary_search(context_.experiment.measure.goodput_hosts, host);
  };
  for (const FileOp& op : records.file_ops) {
    if (op.kind > FileOp::Kind::kAppend || op.path != kNewBytesFile || !is_measured(op.host)) continue;
    Host& host = hosts_[op.host];
    Bytes& text = host.unfinished_row += op.data;
    const size_t whole = text.rfind('\n') + 1;
    for (std::string_view row : split(ByteView(text).substr(0, whole), "\n")) {
      row = trim(row, " \t\r");
      if (row.empty() || row == kNewBytesHeader) continue;
      host.has_rows = true;
      if (const auto report = read_row(op.host, row)) samples.push_back(*report);
    }
    text.erase(0, whole);
  }
  for (const GoodputSample& sample : samples) {
    if (sample.basis != Basis::kReport) continue;
    Host& host = hosts_[host_of(sample.destination)];
    host.reported += sample.bytes;
    if (sample.start != kNever) host.newest = std::max(host.newest, sample.start);
  }
  std::erase_if(samples, [](const GoodputSample& sample) { return sample.start == kNever; });
  for (const ReceiptSample& sample : measurements_of<ReceiptSample>(records)) {
    if (const HostId host{static_cast<uint32_t>(sample.host)}; is_measured(host))
      hosts_[host].in_streams += sample.bytes - sample.opaque_bytes;
  }
  for (const FlowDone& report : records.completions) {
    if (report.flow >= is_done_.size()) is_done_.resize(report.flow + 1);
    is_done_[report.flow] = true;
  }
  return samples;
}

void NewBytes::check_ends(VirtualTime end) {
  struct Flows {
    VirtualTime until;  // the host's crash, or the run's end
    uint64_t finished_bytes = 0;
    double begun_bytes = 0;      // an endless flow has 2^40
    bool may_have_come = false;  // datagrams came from the sender of one, after its start
    bool is_ahead = false;       // of one that is unfinished, and after the newest report
  };
  std::map<HostId, Flows> flows_to;
  for (const auto& [id, host] : hosts_) {
    if (host.awaits_until.empty()) continue;
    const std::vector<Period> crashes = HostOutages(context_.experiment, id).crashes;
    flows_to[id].until = crashes.empty() ? end : std::min(crashes.front().from, end);
  }
  if (extent_ != kWhole || flows_to.empty()) return;
  for_each_flow(context_.experiment.traffic.value(), [&](const Flow& flow) {
    const auto to = flows_to.find(host_of(flow.dst));
    if (to == flows_to.end() || flow.is_inside()) return;
    const bool is_done = flow.id < is_done_.size() && is_done_[flow.id];
    if (is_done) to->second.finished_bytes += flow.bytes;
    if (flow.start < to->second.until) to->second.begun_bytes += static_cast<double>(flow.bytes);
    const Host& host = hosts_[to->first];
    const auto sender = host.awaits_until.find(host_of(flow.src));
    if (sender == host.awaits_until.end() || flow.start >= sender->second) return;
    to->second.may_have_come = true;
    const Duration interval = context_.experiment.measure.interval;
    const bool came_after_last_row = host.last_arrival - host.last_row >
                                     std::max<Duration>(rules_.step_ns * 1ns, interval / kUnreadDivisor);
    to->second.is_ahead |= !is_done && sender->second > host.newest + (came_after_last_row ? 0ns : interval);
  });
  for (const auto& [id, flows] : flows_to) {
    Host& host = hosts_[id];
    const uint64_t known = host.reported + host.in_streams;
    const bool has_crashed = flows.until < end, is_short = known < flows.finished_bytes;
    const bool may_lack = flows.may_have_come && static_cast<double>(known) < flows.begun_bytes;
    host.lacks_end = !host.unfinished_row.empty() ||
                     (has_crashed && (is_short || (host.has_rows && may_lack))) ||
                     (host.has_rows && may_lack && flows.is_ahead && !is_short) ||
                     (!host.has_rows && !host.has_ring && may_lack);
    if (is_short && !host.lacks_end) {
      distrust(id, fmt::format("lacks {} bytes of its finished flows. Flush each row",
                               flows.finished_bytes - known));
    }
  }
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
        (distrusted_.contains(host) ||
         ((extent_ == kCutShort || hosts_[host].lacks_end) && row.start >= hosts_[host].newest))) {
      row.basis = Basis::kUnknown;
      if (!warning_ && row.start < context_.experiment.measure.to) {
        warning_ = extent_ == kCutShort
                       ? "goodput.csv has empty cells for what the players had yet to report."
                       : fmt::format(
                             "goodput.csv has empty cells, since h{}'s {} lacks its end. Flush each row, "
                             "and write one of 0 bytes for a repeat.",
                             host, kNewBytesFile);
      }
    }
    write(row);
  }
}

}  // namespace slowlight
