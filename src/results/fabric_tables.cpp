#include "results/fabric_tables.hpp"

#include <algorithm>

#include "base/guest_paths.hpp"
#include "base/id_format.hpp"

namespace slowlight {

PortTable::PortTable(const OutputContext& context, Period window)
    : context_(context),
      table_(context.files, "ports.csv",
             "start_ns,port,utilization,bytes,packets,queue_mean_bytes,queue_max_bytes,marks,trims,drops,"
             "paused_ns"),
      window_(window) {}

void PortTable::add_epoch(const CommittedEpoch& epoch) {
  write_beside(measurements_of<HeldPort>(epoch.records), measurements_of<PortSample>(epoch.records));
  open_ = measurements_of<PortSample>(epoch.records, PortSample::kOpenKind);
  marks_ = measurements_of<PortMarks>(epoch.records);
}

void PortTable::finish(VirtualTime end) {
  write(std::exchange(open_, {}), end);
  if (!marks_.empty()) write_marks();
}

std::string PortTable::name_of_port(uint64_t link) const {
  if (link >= context_.topology.links().size()) throw Error("a segment measures an unknown port");
  return context_.topology.link_name(LinkId(link));
}

void PortTable::write_marks() {
  std::ranges::sort(marks_, {}, &PortMarks::link);
  TableFile table(context_.files, kMarkTableName, "port,marks,trims");
  for (const PortMarks& port : marks_)
    table.add_row("{},{},{}\n", name_of_port(port.link), port.marks, port.trims);
  table.flush();
}

// A held queue may stand for more samples than memory holds, so they are made a stretch at a time.
void PortTable::write_beside(std::vector<HeldPort> held, std::vector<PortSample> samples) {
  constexpr int64_t kStretchIntervals = 256;
  const MeasureSettings& settings = context_.experiment.measure;
  if (!held.empty()) std::ranges::sort(samples, std::greater{}, &PortSample::start);
  while (!held.empty()) {
    const VirtualTime first = std::ranges::min(held, {}, &HeldPort::from).from;
    const VirtualTime end =
        first + std::min((kNever - first) / settings.interval, kStretchIntervals) * settings.interval;
    if (end <= first) throw Error("a segment measures a port beyond all time");
    std::vector<PortSample> stretch;
    for (; !samples.empty() && samples.back().start < end; samples.pop_back())
      stretch.push_back(samples.back());
    for (HeldPort& port : held) {
      for (; port.from < std::min(port.until, end); port.from += settings.interval) {
        const Period part = interval_at(settings, port.from).within(window_);
        stretch.push_back({.start = port.from,
                           .queue_byte_ns = port.queue_bytes * (to_ns(part.to) - to_ns(part.from)),
                           .queue_bytes_max = port.queue_bytes,
                           .link = port.link,
                           .named = port.named});
      }
    }
    std::erase_if(held, [](const HeldPort& port) { return port.from >= port.until; });
    write(std::move(stretch), kNever);
  }
  write(std::move(samples), kNever);
}

void PortTable::write(std::vector<PortSample> samples, VirtualTime end) {
  const MeasureSettings& settings = context_.experiment.measure;
  keep_busiest(samples, settings.busiest);
  std::ranges::sort(samples, {},
                    [](const PortSample& sample) { return std::pair(sample.start, sample.link); });
  for (const PortSample& sample : samples) {
    const Period part = interval_at(settings, sample.start).within(window_).within({.to = end});
    if (part.is_empty()) continue;
    table_.add_row("{},{},{:.4f},{},{},{},{},{},{},{},{}\n", to_ns(sample.start), name_of_port(sample.link),
                   static_cast<double>(to_ps(sample.busy)) / to_ps(part.length()), sample.bytes,
                   sample.packets,
                   sample.queue_byte_ns / std::max<int64_t>(to_ns(part.to) - to_ns(part.from), 1),
                   sample.queue_bytes_max, sample.marks, sample.trims, sample.drops, to_ns(sample.paused));
  }
  table_.flush();
}

constexpr const char* kGoodputHeader = "start_ns,src,dst,protocol,src_port,dst_port,bytes,gbps";

GoodputTable::GoodputTable(const OutputContext& context, ReportRules rules)
    : context_(context),
      settings_(context.experiment.measure),
      folder_(context.files.folder()),
      table_(context.files, kGoodputTableName, kGoodputHeader),
      new_bytes_(context, rules),
      draft_(context.files, kGoodputDraftName, kGoodputHeader) {
  for (const HostId host : settings_.goodput_hosts) {
    for (const LinkId link : context.topology.links_of(node_of(host)))
      lag_ = std::max(lag_, context.topology.link(link).rate.serialization(context.topology.mtu()));
  }
  lag_ += context.experiment.host.net.rx_delay + context.experiment.host.spreads.rx_delay.most();
}

void GoodputTable::add_epoch(const CommittedEpoch& epoch) {
  std::vector<GoodputSample> samples = new_bytes_.samples_in(epoch.records);
  for (GoodputSample& sample : samples) {
    if (sample.basis == contract::GoodputBasis::kAwaitsReport)
      awaits_reports_from_ = std::min(awaits_reports_from_, sample.start);
    if (settings_.goodput_by_pair) sample.source_port = sample.destination_port = 0;
    if (const auto [row, is_new] = open_.try_emplace(sample.key(), sample); !is_new)
      row->second.bytes += sample.bytes;
  }
  VirtualTime settled = epoch.records.end;
  for (const PendingGoodput& pending : measurements_of<PendingGoodput>(epoch.records))
    settled = std::min(settled, pending.first_arrival);
  take_intervals_before(
      std::min(settings_.interval_start(std::max(settled - lag_, kTimeZero)), awaits_reports_from_),
      [&](const GoodputSample& sample) { add_to_row(table_, sample, kNever); });
  write_row(table_, kNever);
  table_.flush();
  const VirtualTime whole_before = settings_.interval_start(std::max(epoch.records.end - lag_, kTimeZero));
  park_intervals_before(whole_before);
  if (awaits_reports_from_ == kNever) return;
  undrafted_.insert(undrafted_.end(), samples.begin(), samples.end());
  write_draft_before(whole_before -
                     settings_.interval);  // a player reports an interval once the next has begun
}

// It lacks what is reported or counted later.
void GoodputTable::write_draft_before(VirtualTime limit) {
  std::ranges::sort(undrafted_, {}, &GoodputSample::key);
  const auto later = std::ranges::lower_bound(undrafted_, limit, {}, &GoodputSample::start);
  DiskLists<GoodputSample> due(1, folder_);
  for (const GoodputSample& sample : std::span(undrafted_.begin(), later)) {
    if (sample.start >= std::max(drafted_before_, awaits_reports_from_)) due.append(0, sample);
  }
  undrafted_.erase(undrafted_.begin(), later);
  drafted_before_ = limit;
  if (due.size(0) == 0) return;
  due.seal();
  NewBytes(context_, {}, NewBytes::kDraft).settle(due, [&](const GoodputSample& sample) {
    add_to_row(draft_, sample, kNever);
  });
  write_row(draft_, kNever);
  draft_.flush();
}

void GoodputTable::finish(VirtualTime end) {
  context_.files.remove(kGoodputDraftName);
  const auto write = [&](const GoodputSample& sample) { add_to_row(table_, sample, end); };
  take_intervals_before(awaits_reports_from_, write);
  DiskLists<GoodputSample> rest(1, folder_);
  take_intervals_before(kNever, [&](const GoodputSample& sample) { rest.append(0, sample); });
  rest.seal();
  check_reports(end);
  new_bytes_.settle(rest, write);
  write_row(table_, end);
  table_.flush();
}

std::optional<std::string> GoodputTable::warning() const {
  if (!first_unknown_ || new_bytes_.warning()) return new_bytes_.warning();
  return fmt::format(
      "goodput.csv has empty cells, since only h{}'s program can tell its new bytes from repeats. Is it a "
      "player? Have it append them to {}.",
      *first_unknown_, kNewBytesFile);
}

Duration GoodputTable::measured_length(VirtualTime start, VirtualTime run_end) const {
  return interval_at(settings_, start).within(window_of(settings_)).within({.to = run_end}).length();
}

void GoodputTable::take_intervals_before(VirtualTime limit,
                                         const std::function<void(const GoodputSample&)>& take) {
  const auto take_open_before = [&](const GoodputSample& next) {
    while (!open_.empty() && open_.begin()->first < next.key()) take(open_.extract(open_.begin()).mapped());
  };
  if (parked_) parked_->seal();
  while (parked_ && parked_->at(0, parked_written_).start < limit) {
    GoodputSample row = parked_->at(0, parked_written_);
    take_open_before(row);
    if (const auto late = open_.extract(row.key())) row.bytes += late.mapped().bytes;
    take(row);
    if (++parked_written_ < parked_->size(0)) continue;
    parked_.reset();
    parked_written_ = 0;
  }
  take_open_before({.start = limit});
}

void GoodputTable::add_to_row(TableFile& table, const GoodputSample& sample, VirtualTime run_end) {
  if (sample.basis == contract::GoodputBasis::kReport || sample.start >= settings_.to) return;
  if (row_ && row_->row() != sample.row()) write_row(table, run_end);
  if (!row_) return void(row_ = sample);
  row_->bytes += sample.bytes;
  row_->basis = std::max(row_->basis, sample.basis);
}

void GoodputTable::write_row(TableFile& table, VirtualTime run_end) {
  constexpr uint64_t kRowsPerFlush = 1 << 16;
  if (!row_) return;
  const GoodputSample row = *std::exchange(row_, std::nullopt);
  const bool is_known = row.basis != contract::GoodputBasis::kUnknown;
  if (is_known && static_cast<int64_t>(row.bytes) <= 0) return;  // models 4 and 5 took bytes back
  if (!is_known && !first_unknown_) first_unknown_ = host_of(row.destination);
  table.add_row("{},{},{},{},{},{},", to_ns(row.start), host_of(row.source), host_of(row.destination),
                row.protocol, row.source_port, row.destination_port);
  is_known ? table.add_row("{},{:.6g}\n", row.bytes,
                           8000.0 * row.bytes / to_ps(measured_length(row.start, run_end)))
           : table.add_row(",\n");
  if (++rows_written_ % kRowsPerFlush == 0) table.flush();
}

void GoodputTable::park_intervals_before(VirtualTime limit) {
  const GoodputSample first{.start = std::exchange(parked_before_, limit)};
  for (auto row = open_.lower_bound(first.key()); row != open_.end() && row->second.start < limit;
       row = open_.erase(row)) {
    if (!parked_) parked_.emplace(1, folder_);
    parked_->append(0, row->second);
  }
}

}  // namespace slowlight
