#include "results/loads.hpp"

#include <cctype>
#include <sstream>

#include "base/error.hpp"
#include "base/guest_paths.hpp"
#include "base/prefetch.hpp"
#include "experiment/host_outages.hpp"
#include "results/host_folders.hpp"
#include "results/measurements.hpp"
#include "results/table_file.hpp"

namespace slowlight {
namespace {

// The carried load is given only if no more than these parts of it may be something else.
constexpr uint64_t kRepeatsDivisor = 100;  // repeats or other programs' data, which may come at any time
constexpr uint64_t kHeadersDivisor = 10;   // headers and answers, which are taken out by their share

uint64_t excess(uint64_t bytes, uint64_t over) { return bytes - std::min(over, bytes); }

uint64_t distance(uint64_t a, uint64_t b) { return std::max(a, b) - std::min(a, b); }

uint64_t share_of(uint64_t bytes, uint64_t part, uint64_t whole) {
  return part >= whole ? bytes : static_cast<uint64_t>(__uint128_t{bytes} * part / whole);
}

struct Report {
  uint64_t in_period = 0;
  uint64_t in_run = 0;              // by other players, which cannot tell when their bytes came
  std::optional<uint64_t> framing;  // all else that a player of streams read in the period
};

// Nothing unless all the rows are whole numbers, alone or after a label, whose sum is at most `bytes_max`.
std::optional<Report> sum_of_rows(const Bytes& text, uint64_t bytes_max) {
  std::istringstream stream(text);
  Report sums;
  while (!(stream >> std::ws).eof()) {
    std::string label;
    if (std::isalpha(stream.peek()) && std::getline(stream, label, ',') && label != "run" &&
        label != "framing")
      return std::nullopt;
    uint64_t bytes = 0;
    if (!(stream >> bytes) || bytes > bytes_max) return std::nullopt;
    bytes_max -= bytes;
    if (label == "framing") {
      sums.framing = sums.framing.value_or(0) + bytes;
    } else {
      (label.empty() ? sums.in_period : sums.in_run) += bytes;
    }
  }
  return sums;
}

// By host: the places among its programs of those that are given the flows.
std::vector<std::vector<uint32_t>> players_of(const Experiment& experiment) {
  std::vector<std::vector<uint32_t>> players(experiment.topology.hosts());
  std::vector<uint32_t> counts(players.size());
  for (const ProgramSettings& program : experiment.programs) {
    const bool plays = uses_placeholder(program, "flows");
    for (const HostId host : program.hosts) {
      if (plays) players[host].push_back(counts[host]);
      ++counts[host];
    }
  }
  return players;
}

// By host: how many it has.
std::vector<size_t> programs_of(const Experiment& experiment) {
  std::vector<size_t> programs(experiment.topology.hosts());
  for (const ProgramSettings& program : experiment.programs) {
    for (const HostId host : program.hosts) ++programs[host];
  }
  return programs;
}

// Nothing unless some players have used datagrams, and each of those has reported the period.
std::optional<uint64_t> reported_in_datagrams(const Path& folder, std::span<const uint32_t> players,
                                              uint64_t bytes_max) {
  std::optional<uint64_t> sum;
  for (const uint32_t place : players) {
    if (!exists(folder / fmt::format("{}{}", kDatagramsByFile, place))) continue;
    const Path file = folder / fmt::format("{}{}", kCarriedByFile, place);
    const auto rows =
        is_regular_file(symlink_status(file)) ? sum_of_rows(read_file(file), bytes_max) : std::nullopt;
    if (!rows || rows->in_run != 0) return std::nullopt;
    sum = sum.value_or(0) + rows->in_period;
  }
  return sum;
}

// Beside those that are given the flows.
bool has_other_programs(const Experiment& experiment) {
  return !std::ranges::all_of(
      experiment.programs, [](const ProgramSettings& program) { return uses_placeholder(program, "flows"); });
}

}  // namespace

uint64_t Loads::Host::carried_min() const {
  return std::min(std::max({inside_to, reported_by_some, excess(goodput, excess(run_goodput, finished_to))}),
                  carried_max());
}

uint64_t Loads::Host::estimate() const {
  if (!in_datagrams) return share_of(goodput, due_to, run_goodput);
  const uint64_t opaque = excess(goodput, stream_goodput);
  const uint64_t due_in_streams = excess(due_to, share_of(run_opaque, *in_datagrams, opaque));
  return std::min(*in_datagrams, opaque) +
         share_of(stream_goodput, due_in_streams, excess(run_goodput, run_opaque));
}

// A program counts bytes when it reads them, a moment after they came, so its report may lie just outside.
uint64_t Loads::Host::carried() const {
  return std::clamp(reported.value_or(estimate()), carried_min(), carried_max());
}

// The period's goodput as goodput.csv would have it, if the host's reports tell.
std::optional<uint64_t> Loads::Host::new_bytes(size_t players, size_t programs) const {
  if (unknown_goodput != 0) return std::nullopt;
  const uint64_t plain = stream_goodput + others_goodput;
  if (players == 0 || run_opaque == 0 || plain == goodput) return goodput;
  // Streams count whole, with a player's headers. So the flows' bytes tell the rest only where there are
  // none.
  const bool has_streams = programs > 1 ? stream_goodput != 0 : run_goodput != run_opaque;
  std::optional<uint64_t> datagrams = in_datagrams;
  if (!has_streams && reported && !is_apportioned) datagrams = reported;
  if (!has_streams && !datagrams && carried_min() == carried_max() && programs == players) return carried();
  if (!datagrams || late > carried() / kRepeatsDivisor) return std::nullopt;
  return std::clamp(plain + std::min(*datagrams, under_way_to), carried(), goodput);
}

// What those who report the period got in the whole run is known only if they use streams.
void Loads::Host::take_report(uint64_t in_period, uint64_t in_run) {
  if (in_run == 0 || goodput == run_goodput) {
    reported = in_period + in_run;
  } else if (in_period + run_opaque <= run_goodput && in_run <= run_opaque) {
    reported = in_period + share_of(excess(goodput, in_period), in_run, run_opaque);
    is_apportioned = true;
  }
}

// How far all that its players of streams say they read in the period is from what came for them then.
uint64_t Loads::Host::misread(uint64_t read, size_t players, size_t programs) const {
  uint64_t came = to_reporters + in_datagrams.value_or(0);
  if (players < 2 && programs > 1) came += excess(goodput, stream_goodput + others_goodput);
  if (programs < 2 && run_opaque != 0) came = goodput;
  return distance(came, read);
}

Loads::Loads(const OutputContext& context, const LoadPeriod& period)
    : LoadFigures(context, period), hosts_(context.topology.hosts()) {}

void Loads::add_epoch(const Segment& records) {
  const auto host_of = [&](const auto& sample) -> Host& {
    if (sample.host >= hosts_.size()) throw Error("a segment measures an unknown host");
    return hosts_[sample.host];
  };
  for (const LoadSample& sample : measurements_of<LoadSample>(records)) {
    host_of(sample).goodput += sample.bytes;
    has_goodput_ = true;
  }
  for (const StreamLoadSample& sample : measurements_of<StreamLoadSample>(records))
    host_of(sample).stream_goodput += sample.bytes;
  for (const OpaqueLoadSample& sample : measurements_of<OpaqueLoadSample>(records)) {
    host_of(sample).others_goodput += sample.others_bytes;
    host_of(sample).unknown_goodput += sample.unknown_bytes;
  }
  for (const LateLoadSample& sample : measurements_of<LateLoadSample>(records)) {
    host_of(sample).late_in += sample.in_bytes;
    host_of(sample).late_out += sample.out_bytes;
  }
  for (const ReporterLoadSample& sample : measurements_of<ReporterLoadSample>(records)) {
    host_of(sample).to_reporters += sample.bytes;
    host_of(sample).read_by_reporters += sample.read_bytes;
  }
  for (const ReceiptSample& sample : measurements_of<ReceiptSample>(records)) {
    host_of(sample).run_goodput += sample.bytes;
    host_of(sample).run_opaque += sample.opaque_bytes;
  }
}

void Loads::prefetch_for(const Flow& flow) const {
  LoadFigures::prefetch_for(flow);
  const Host& receiver = hosts_[host_of(flow.dst)];
  prefetch_line(&receiver.under_way_to);
  prefetch_line(&receiver.due_to);
}

void Loads::add(const Flow& whole, VirtualTime offered_at, VirtualTime done, bool was_due) {
  Flow flow = whole;
  if (flow.is_inside()) flow.bytes = 0;
  offer(flow, offered_at);
  const Period& period = this->period().measured;
  Host& receiver = hosts_[host_of(flow.dst)];
  if (was_due) receiver.due_to += flow.bytes;
  if (done != kNever) receiver.finished_to += flow.bytes;
  if (this->period().is_burst()) last_done_ = std::max(last_done_, done);
  if (flow.start >= period.to) return;
  has_warm_up_ |= flow.start < period.from;
  last_done_ = std::max(last_done_, done);
  if (was_due && done > period.from) receiver.under_way_to += flow.bytes;
  if (offered_at >= period.from && done < period.to) receiver.inside_to += flow.bytes;
}

bool Loads::have_all_reported(const Path& folder, std::span<const uint32_t> places) const {
  const auto has = [&](uint32_t place) {
    return exists(folder / fmt::format("{}{}", kCarriedByFile, place));
  };
  return places.size() < 2 || std::ranges::all_of(places, has);
}

bool Loads::is_straddled(HostId host) const {
  const Period& period = this->period().measured;
  return std::ranges::any_of(HostOutages(context().experiment, host).pauses, [&](const Period& pause) {
    const auto spans = [&](VirtualTime end) { return pause.from < end && end <= pause.to; };
    return pause.from < last_done_ && ((has_warm_up_ && spans(period.from)) || spans(period.to));
  });
}

uint64_t Loads::unseen_max(HostId id) const {
  const Host& host = hosts_[id];
  const VirtualTime stop = context().experiment.stop;
  if (host.finished_to == host.due_to || stop == kNever) return 0;
  const auto& settings = context().experiment.host.of(id);
  const Period unseen =
      period().measured.within({stop - settings.net.rx_delay - settings.spreads.rx_delay.most(), stop});
  if (unseen.is_empty()) return 0;
  __uint128_t rate_bps = 0;
  for (const LinkId link : context().topology.links_of(node_of(id)))
    rate_bps += context().topology.link(link).rate.bits_per_second;
  const __uint128_t bytes = rate_bps * to_ns(unseen.length()) / 8'000'000'000;
  return static_cast<uint64_t>(std::min<__uint128_t>(bytes, excess(host.under_way_to, host.carried())));
}

std::optional<std::string> Loads::read_reports() {
  const auto players = players_of(context().experiment);
  const auto programs = programs_of(context().experiment);
  std::vector<uint8_t> is_bad(hosts_.size());
  for_each_host_file(context(), kCarriedFile, [&](HostId id, const Path& folder, const Bytes& text) {
    if (text.empty()) return;
    Host& host = hosts_[id];
    auto rows = sum_of_rows(text, host.run_goodput);
    is_bad[id] = rows ? 0 : 1;
    host.is_straddled = is_straddled(id);
    if (!rows || host.is_straddled) return;
    host.in_datagrams = reported_in_datagrams(folder, players[id], host.run_goodput);
    uint64_t late = std::max(host.late_in, host.late_out);
    if (rows->framing && players[id].size() < 2 && host.to_reporters >= host.goodput) {
      rows->in_period = excess(host.goodput, *rows->framing);
    } else if (rows->framing) {
      late += host.misread(rows->in_period + *rows->framing, players[id].size(), programs[id]);
    } else {
      late += distance(host.to_reporters, host.read_by_reporters);
    }
    if (rows->in_run == 0) host.late = std::min(late, host.carried_max() - host.carried_min());
    host.reported_by_some = rows->in_period;
    if (have_all_reported(folder, players[id])) host.take_report(rows->in_period, rows->in_run);
  });
  for (HostId id = 0; id < hosts_.size(); ++id) hosts_[id].late += unseen_max(id);
  const size_t id = std::ranges::find(is_bad, 1) - is_bad.begin();
  if (id == hosts_.size()) return std::nullopt;
  return fmt::format(
      "The carried load ignores h{}'s {}. Write only whole numbers, one on each line and with no header, "
      "that add up to no more than the {} bytes that the host received.",
      id, kCarriedFile, hosts_[id].run_goodput);
}

bool Loads::is_in_doubt() const {
  const bool streams_are_flows = !has_other_programs(context().experiment);
  uint64_t carried = 0, repeats = 0, headers = 0;
  for (const Host& host : hosts_) {
    carried += host.carried();
    const uint64_t doubt = host.reported ? 0 : host.carried_max() - host.carried_min();
    repeats += streams_are_flows ? std::min(doubt, host.in_datagrams ? 0 : host.run_opaque) : doubt;
    repeats += host.late;
    headers += std::min(doubt, excess(host.run_goodput, host.due_to));
    if (host.is_apportioned)
      headers += std::min(host.carried_max() - host.carried_min(), host.goodput - host.carried());
  }
  return repeats > carried / kRepeatsDivisor || headers > carried / kHeadersDivisor;
}

Load Loads::carried(VirtualTime run_end) const {
  Period period = this->period().measured;
  if (last_done_ == kNever) {
    period.to = std::min(period.to, run_end);
  } else if (this->period().is_burst()) {
    period.to = std::min(period.to, last_done_);
  }
  Load load = load_of(period, [this](HostId host) { return hosts_[host].carried(); });
  if (!has_goodput_ || is_in_doubt()) load.share.reset();
  return load;
}

void Loads::write_table() const {
  if (!has_goodput_) return;
  const auto players = players_of(context().experiment);
  const auto programs = programs_of(context().experiment);
  TableFile table(
      context().files, kLoadTableName,
      "host,offered_bytes,goodput_bytes,carried_bytes,run_received_bytes,run_opaque_bytes,received_bytes,"
      "straddled,late_bytes");
  for (HostId id = 0; id < hosts_.size(); ++id) {
    const Host& host = hosts_[id];
    const auto goodput = host.new_bytes(players[id].size(), programs[id]);
    table.add_row("{},{},{},{},{},{},{},{:d},{}\n", id, offered_to(id),
                  goodput ? std::to_string(*goodput) : "", host.carried(), host.run_goodput, host.run_opaque,
                  host.goodput, host.is_straddled, host.late);
  }
  table.flush();
}

}  // namespace slowlight
