#include "results/timelines.hpp"

#include <algorithm>

#include "results/measurements.hpp"
#include "results/skew_record.hpp"

namespace slowlight {
namespace {

std::string cell_if(bool present, auto value) { return present ? fmt::to_string(value) : ""; }

}  // namespace

EpochTable::EpochTable(const OutputContext& context)
    : table_(
          context.files, "epochs.csv",
          "epoch,start_ns,end_ns,wall_s,dilation_target,dilation,limited_by,slowest_partition,lookahead_ns") {
}

void EpochTable::add_epoch(const CommittedEpoch& epoch) {
  const EpochTiming& timing = epoch.timing;
  const int64_t start_ns = to_ns(epoch.records.start);
  const int64_t end_ns = to_ns(epoch.records.end);
  const double dilation = timing.wall_s * 1e9 / static_cast<double>(end_ns - start_ns);
  table_.add_row("{},{},{},{:.7g},{},{},{},{},{}\n", epoch.number, start_ns, end_ns, timing.wall_s,
                 cell_if(timing.dilation_target > 0, fmt::format("{:.7g}", timing.dilation_target)),
                 cell_if(end_ns > start_ns, fmt::format("{:.7g}", dilation)), timing.limited_by,
                 timing.slowest_partition,
                 cell_if(timing.lookahead.has_value(), to_ns(timing.lookahead.value_or(0ns))));
  table_.flush();
}

PacketTraceTable::PacketTraceTable(const OutputContext& context)
    : context_(context),
      table_(context.files, "trace.csv.zst", "time_ps,event,node,link,src,seq,dst,bytes,tos,done_ps,ordinal"),
      numbers_(context.experiment) {}

void PacketTraceTable::add_epoch(const CommittedEpoch& epoch) {
  numbers_.add_epoch(epoch.records);
  const auto added = waiting_.insert(waiting_.end(), epoch.records.trace.begin(), epoch.records.trace.end());
  std::ranges::inplace_merge(waiting_, added, {}, &TraceEvent::order);
  const SwitchSettings& switches = context_.experiment.switches;
  write_before(epoch.records.end -
               std::max({switches.latency_of(Tier::kTor), switches.latency_of(Tier::kAggregation),
                         switches.latency_of(Tier::kCore)}));
}

void PacketTraceTable::finish(VirtualTime /*end*/) { write_before(kNever); }

void PacketTraceTable::write_before(VirtualTime limit) {
  const auto end = std::ranges::lower_bound(waiting_, limit, {}, &TraceEvent::time);
  table_.write_rows<TraceEvent>({waiting_.begin(), end}, [this](Rows& rows, const TraceEvent& event) {
    const Link& link = context_.topology.link(event.link);
    const bool leaves = event.kind == TraceEvent::Kind::kTransmit;
    const NodeId node = leaves ? link.from : link.to;
    const bool at_host = node < context_.topology.hosts();
    const ByteView name = leaves ? (at_host ? "send" : "forward") : (at_host ? "receive" : "arrive");
    rows.add(to_ps(event.time), name, context_.node_names[node], event.link, host_of(event.source),
             numbers_.of(host_of(event.source), event.sequence), host_of(event.destination), event.bytes,
             event.tos, leaves ? std::optional(to_ps(event.done)) : std::nullopt,
             at_host && !leaves ? std::optional(event.ordinal) : std::nullopt);
  });
  waiting_.erase(waiting_.begin(), end);
}

void SkewTable::add_epoch(const CommittedEpoch& epoch) {
  std::vector<SkewRecord> records = measurements_of<SkewRecord>(epoch.records);
  if (records.empty()) return;
  if (!table_)
    table_.emplace(files_, "skew.csv.zst",
                   "epoch,partition,partitions,windows,floors,ahead_ps,behind_ps,bound_ps");
  std::ranges::sort(records, {}, &SkewRecord::partition);
  for (const SkewRecord& record : records) {
    table_->add_row("{},{},{},{},{:016x},{},{},{}\n", epoch.number, record.partition, record.partitions,
                    record.windows, record.floors, to_ps(record.ahead), to_ps(record.behind),
                    to_ps(epoch.timing.skew_bound));
  }
  table_->flush();
}

WindowTable::WindowTable(const OutputContext& context)
    : table_(context.files, "windows.csv.zst", "epoch,window,partition,clock_ps,next_ps,bound_ps") {}

void WindowTable::add_epoch(const CommittedEpoch& epoch) {
  for (const WindowRecord& window : epoch.records.windows) {
    table_.add_row("{},{},{},{},{},{}\n", epoch.number, window.window, window.partition, to_ps(window.clock),
                   to_ps(window.next), to_ps(epoch.timing.skew_bound));
  }
  table_.flush();
}

}  // namespace slowlight
