#include "supervisor/output.hpp"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "base/guest_paths.hpp"
#include "contract/file_request.hpp"
#include "contract/waits.hpp"

namespace slowlight::supervisor {
namespace {

// Writing takes no virtual time, so a loop that only prints would otherwise fill the worker's memory. Other
// files have a limit of their own, and only their last bytes are kept.
constexpr uint64_t kBytesPerInstantMax = 1 << 30;

// The host's folder is the only place that a path may lead to.
bool stays_inside(std::string_view path) {
  const auto has = [&](std::string_view part) { return path.find(part) != std::string_view::npos; };
  return !path.empty() && path[0] != '/' && path.find('\0') == path.npos && path != ".." &&
         !path.starts_with("../") && !path.ends_with("/..") && !has("/../");
}

}  // namespace

std::optional<HostOutput::Problem> HostOutput::read(ByteView journal, VirtualTime end,
                                                    const Delivered& delivered, Context& context) {
  using Kind = contract::JournalRecord::Kind;
  while (!journal.empty()) {
    contract::JournalRecord record{};
    journal.copy(reinterpret_cast<char*>(&record), sizeof record);
    const auto damaged = [&] { return Problem{last_write_, overwritten(host_, "output journal")}; };
    if (record.bytes() > journal.size() || record.kind > Kind::kRelease || record.time < last_write_) {
      return damaged();
    }
    const std::string_view path = journal.substr(sizeof record, record.path_bytes);
    const ByteView data = journal.substr(sizeof record + record.path_bytes, record.data_bytes);
    journal.remove_prefix(record.bytes());
    if (record.kind == Kind::kTcpSample) {
      if (data.size() != sizeof(contract::TcpSample)) return damaged();
      if (end == kNever) tcp_samples_ += data;
      continue;
    }
    if (record.kind == Kind::kRelease) {
      if (record.time <= end && !take_release(data, record.time, context)) return damaged();
      continue;
    }
    if (record.kind >= Kind::kUnsupported) {
      refusals_.push_back({record.kind == Kind::kWithheld ? Refusal::Kind::kFile : Refusal::Kind::kCall,
                           record.time, std::string(path)});
      continue;
    }
    const bool is_own_folders = record.kind == Kind::kMode && path.empty() && S_ISDIR(record.offset);
    if (!(is_own_folders || stays_inside(path)) || (record.kind == Kind::kRename && !stays_inside(data)))
      return damaged();

    if (std::exchange(last_write_, record.time) != record.time) bytes_at_last_write_ = 0;
    if (contract::names_a_stream(path) || (context.traffic && path == kCompletionsFile))
      bytes_at_last_write_ += data.size();
    if (bytes_at_last_write_ > kBytesPerInstantMax) {
      return Problem{record.time,
                     fmt::format("h{} wrote over 1 GiB, lastly to {}, while its clock stood still: "
                                 "is it printing in an endless loop?",
                                 host_, path)};
    }
    if (context.traffic && path == kNewBytesFile &&
        !std::ranges::binary_search(context.experiment.measure.goodput_hosts, host_))
      continue;
    add(static_cast<FileOp::Kind>(record.kind), path, record.offset, data);
    if (context.traffic && record.kind == Kind::kRename && data == kCompletionsFile) {
      return Problem{record.time,
                     fmt::format("h{} renamed {} to {}, whose rows count only as they are written. "
                                 "Append to it instead",
                                 host_, path, data)};
    }
    if (context.traffic && path == kCompletionsFile && record.kind <= Kind::kAppend) {
      if (auto reason = read_completions(data, record.time, end, delivered(record.time), context))
        return Problem{record.time, *reason};
    }
  }
  return std::nullopt;
}

void HostOutput::add(FileOp::Kind kind, std::string_view path, uint64_t offset, ByteView data) {
  file_changes_.add(kind, path, offset, data);
  // A file counts once it is written, or closed empty. So a run that earlier models got right keeps its
  // digest.
  if (kind == FileOp::Kind::kCreate) return;
  if (kind == FileOp::Kind::kMode) return;  // it depends on how the inputs were copied
  // These follow what is measured, which must change no digest.
  if (path == kCarriedFile || path == kNewBytesFile || path.starts_with(kCarriedByFile)) return;
  files_hash_ = XXH3_64bits_withSeed(path.data(), path.size(), mix(files_hash_, offset, kind));
  files_hash_ = XXH3_64bits_withSeed(data.data(), data.size(), files_hash_);
}

std::optional<std::string> HostOutput::read_completions(ByteView rows, VirtualTime now, VirtualTime end,
                                                        uint64_t delivered, Context& context) {
  if (!rows.empty() && context.experiment.host.of(host_).clock != ClockRange{}) {
    return fmt::format(
        "h{} wrote to {}, whose times must be true, but it has a clock of its own. Give clock_offset and "
        "clock_drift only to hosts that neither play nor report flows",
        host_, kCompletionsFile);
  }
  std::vector<FlowReport> reports;
  std::optional<std::string> reason =
      completions_.feed(*context.traffic, context.topology, rows, now, delivered, reports);
  for (const FlowReport& report : reports) {
    if (report.is_inside && now < times_inside_from) {
      return fmt::format(
          "h{} reported flow {}, between two of its NICs, though RDMA had passed nothing between them. "
          "Linux's "
          "stack would carry it in no time. Use the model's stack, or play it over RDMA",
          host_, report.flow);
    }
    if (report.done > end) continue;
    flows_done_.push_back({report.flow, report.done});
    flows_done_sum_ += mix(report.flow, to_ps(report.done));
  }
  if (const auto awaited = std::ranges::count_if(reports, &FlowReport::is_awaited); awaited != 0) {
    last_report_ = std::max(last_report_, now);
    context.progress.flows_reported(awaited, now);
  }
  return reason;
}

bool HostOutput::take_release(ByteView data, VirtualTime now, Context& context) {
  contract::Release release{};
  if (data.size() != sizeof release || !context.traffic) return false;
  data.copy(reinterpret_cast<char*>(&release), sizeof release);
  if (release.host != host_ || release.time_ns < 0 || release.time_ns > to_ns(kNever)) return false;
  releases_ += data;
  if (release.role != contract::WaitRole::kMark) return release.role == contract::WaitRole::kFlow;
  if (!completions_.count_mark(*context.traffic)) return false;
  last_report_ = std::max({last_report_, now, time_from_ns(release.time_ns)});
  context.progress.flows_reported(1, last_report_);
  return true;
}

void HostOutput::add(const Drop& drop) {
  drops_hash_ = mix(drops_hash_, to_ps(drop.time), packet_id(drop.source, drop.sequence), drop.reason);
  drops_.push_back(drop);
}

void HostOutput::close_epoch(Segment& segment) {
  file_changes_.move_to(segment.file_ops);
  std::ranges::copy(std::exchange(drops_, {}), std::back_inserter(segment.drops));
  for (const FlowDone& each : flows_done_) flows_done_sum_ -= mix(each.flow, to_ps(each.done));
  if (flows_done_sum_ != 0) throw Error("h{}'s completions have changed in memory", host_);
  std::ranges::copy(std::exchange(flows_done_, {}), std::back_inserter(segment.completions));
  for (const Refusal& refusal : std::exchange(refusals_, {})) add_refusal(segment, refusal);
  if (!releases_.empty()) segment.measurements[contract::Release::kKind] += std::exchange(releases_, {});
  if (!tcp_samples_.empty())
    segment.measurements[contract::TcpSample::kKind] += std::exchange(tcp_samples_, {});
}

void HostOutput::report_to(Progress& progress, const Traffic* traffic) const {
  if (!traffic) return;
  progress.add_flows_due(completions_.outstanding(*traffic));
  progress.flows_reported(0, last_report_);
}

std::string overwritten(HostId host, std::string_view what) {
  return fmt::format(
      "h{}'s {} was overwritten: one of its programs or modules writes through a stray pointer", host, what);
}

}  // namespace slowlight::supervisor
