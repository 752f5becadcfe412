#include "placement/selector.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "base/median.hpp"
#include "base/seconds.hpp"
#include "placement/slowness.hpp"

namespace slowlight::placement {
namespace {

using Candidate = Selector::Candidate;

// The fit: 10 ms of work end so much later, if the root of the sum of the squares of `robbed` is one.
constexpr double kStallSeconds = 0.018, kStallWorkSeconds = 0.01, kStallExponent = 0.7;
// A thread's seconds for each virtual one of a busy host, with its bytes and uneven windows; and the round
// trips of a round among 16.
constexpr double kUsualWork = 7, kRoundTripsPerRound = 1.5;

// The calm ones are partly lucky, so one that sits out is taken to lose this much more than it says.
constexpr double kDoubtFactor = 1.25, kDoubt = 0.02;
// All the others wait whenever one loses a core, so that counts for more than being slow.
constexpr double kRankPerRobbed = 3;
// A worker that shares its machine counts as robbed from here on, and at so many times its siblings' loss.
constexpr double kSiblingRobbedMin = 0.4, kTimesSiblings = 6;
constexpr double kRobbedMin = 0.1;

// The user may have brought the machines for their memory, which is not known at first. So a team has a
// quarter of them, or if that is more, as many as give each unit of load so many bytes, but at least so many.
constexpr size_t kMachinesPerMemberMax = 4, kMembersEnough = 16;
constexpr double kBytesPerLoad = 8e6;

// A machine stays as calm as it is for about so long, and a shift must repay twice within that. But a loss
// that has gone on for as long as a dear shift asks is likely to last longer.
constexpr double kForesightSeconds = 20, kForesightShifts = 12, kTimesRepaid = 2;

constexpr double kGrudge = 2, kGrudgeSeconds = 10;

struct Model {
  double work = 0;     // of all, in a machine of capacity 1's seconds for each virtual one
  double round_s = 0;  // among 16 calm machines
  double stalls = 1;   // over those of the fit

  static double growth(size_t size) { return std::log(2.0 * size) / std::log(32.0); }

  // The least time in which these get through so many equal parts of one unit of work.
  static double span_of(std::span<const Candidate> team, uint32_t units) {
    double capacity = 0;
    for (const Candidate& member : team) capacity += member.capacity;
    double low = 0, high = (units + team.size()) / capacity;
    for (int step = 0; step < 20; ++step) {
      const double middle = (low + high) / 2;
      double done = 0;
      for (const Candidate& member : team) done += std::floor(middle * member.capacity);
      (done >= units ? high : low) = middle;
    }
    return high / units;
  }

  double stall_s(std::span<const Candidate> team, double compute_s) const {
    double squares = 0, worst = 0;
    for (const Candidate& member : team) {
      squares += member.robbed * member.robbed;
      worst = std::max(worst, member.robbed);
    }
    const double fit_s = kStallSeconds * std::sqrt(compute_s / kStallWorkSeconds);
    return stalls * std::max(worst * compute_s, fit_s * std::pow(squares, kStallExponent / 2));
  }

  double dilation(std::span<const Candidate> team, Selector::Grain grain) const {
    const double compute = work * span_of(team, grain.units), stride_s = to_seconds(grain.stride);
    return compute + (stall_s(team, compute * stride_s) + round_s * growth(team.size())) / stride_s;
  }
};

// The workers of one crowded machine all wait for cores, and none of them is to blame.
struct Field {
  explicit Field(std::span<const Candidate> all) : judged(all.begin(), all.end()), stays(all.size()) {
    std::map<uint32_t, std::vector<double>> losses;
    for (const Candidate& each : all) losses[each.machine].push_back(each.robbed);
    std::map<uint32_t, double> least;
    for (const auto& [machine, each] : losses) {
      if (each.size() > 1) least[machine] = std::max(kSiblingRobbedMin, kTimesSiblings * lower_median(each));
    }
    for (size_t id = 0; id < all.size(); ++id) {
      stays[id] = least.contains(all[id].machine) && all[id].robbed < least[all[id].machine];
      if (stays[id]) judged[id].robbed = 0;
    }
  }

  std::vector<Candidate> of(const Team& team) const {
    std::vector<Candidate> members;
    for (const PartitionId id : team) members.push_back(judged[id]);
    return members;
  }

  std::vector<Candidate> judged;
  std::vector<bool> stays;  // it never sits out for the sake of a smaller team
};

bool has_room(std::span<const Candidate> team, double bytes) {
  double capacity = 0;
  for (const Candidate& member : team) capacity += member.capacity;
  return std::ranges::all_of(
      team, [&](const Candidate& each) { return bytes * each.capacity / capacity <= each.memory_bytes; });
}

// The calmest, of whichever number is fastest, with its dilation.
std::pair<Team, double> best_team(const Field& field, const Model& model,
                                  std::span<const Selector::Grain> grains, double memory_bytes,
                                  size_t enough = kMembersEnough) {
  Team ranked(field.judged.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::stable_sort(ranked, {}, [&](PartitionId id) {
    return std::pair(!field.stays[id],
                     (1 + kRankPerRobbed * field.judged[id].robbed) / field.judged[id].capacity);
  });
  const std::vector<Candidate> all = field.of(ranked);
  const size_t least = std::max({size_t{2}, std::min((all.size() - 1) / kMachinesPerMemberMax + 1, enough),
                                 static_cast<size_t>(std::ranges::count(field.stays, true))});
  std::pair<double, size_t> best{INFINITY, all.size()};
  for (const Selector::Grain grain : grains) {
    const size_t most = std::min<size_t>(all.size(), grain.units);
    for (size_t size = most; size >= std::min(least, most) && size > 1; size -= 1 + size / 128) {
      const auto team = std::span(all).first(size);
      if (size == most || has_room(team, kRoomToEnter * memory_bytes))
        best = std::min(best, std::pair(model.dilation(team, grain), size));
    }
  }
  ranked.resize(best.second);
  std::ranges::sort(ranked);
  return {ranked, best.first};
}

}  // namespace

std::vector<EpochCosts> costs_of(const Team& team, std::span<const EpochCosts> costs) {
  std::vector<EpochCosts> own;
  for (const PartitionId id : team) {
    std::vector<float>& awaited_s = own.emplace_back(costs[id]).awaited_s;
    awaited_s.resize(costs.size());
    for (size_t place = 0; place < team.size(); ++place) awaited_s[place] = awaited_s[team[place]];
    awaited_s.resize(team.size());
  }
  return own;
}

Team Selector::first_team(std::span<const Candidate> all, std::span<const Grain> grains, double load,
                          double round_trip_s) {
  const Field field(all);
  const Model model{kUsualWork * load, kRoundTripsPerRound * round_trip_s};
  const double least_bytes = std::ranges::min(all, {}, &Candidate::memory_bytes).memory_bytes;
  const auto enough = static_cast<size_t>(kBytesPerLoad * load / std::max(least_bytes, 1.0));
  const auto [team, dilation] = best_team(field, model, grains, 0, std::max(enough, kMembersEnough));
  const auto is_as_fast = [&, limit = dilation / (1 - kGainNoise)](Grain grain) {
    return all.size() <= grain.units && model.dilation(field.judged, grain) <= limit;
  };
  if (std::ranges::count(field.stays, false) > 0 && std::ranges::none_of(grains, is_as_fast)) return team;
  Team everybody(all.size());
  std::iota(everybody.begin(), everybody.end(), 0);
  return everybody;
}

void Selector::start(size_t machines) {
  grudges_.assign(machines, {});
  earnings_.forget();
}

void Selector::blame(PartitionId partition) {
  Grudge& grudge = grudges_[partition];
  if (grudge.robbed < kGrudge / 2) grudge = {kGrudge, grudge.count + 1};
}

bool Selector::is_robbed(std::span<const Candidate> all, PartitionId partition) const {
  return Field(all).judged[partition].robbed >= kRobbedMin;
}

std::optional<Team> Selector::observe(std::span<const Candidate> all, const Team& team, Duration length,
                                      std::span<const EpochCosts> costs, const Outlook& outlook) {
  const double wall_s = costs.front().wall_s, windows = costs.front().windows;
  if (all.size() <= 2 || windows == 0) return std::nullopt;
  Field field(all);
  // What even the calmest members lose is the run's own doing, as during a checkpoint, and would be so
  // anywhere.
  std::vector<double> losses;
  for (const PartitionId id : team) losses.push_back(field.judged[id].robbed);
  std::ranges::sort(losses);
  for (const double common = losses[(losses.size() - 1) / 4]; const PartitionId id : team)
    field.judged[id].robbed = std::max(0.0, field.judged[id].robbed - common);
  for (PartitionId id = 0; id < all.size(); ++id) {
    Grudge& grudge = grudges_[id];
    grudge.robbed *= std::exp(-wall_s / (kGrudgeSeconds * std::exp2(grudge.count)));
    if (grudge.robbed < kRobbedMin) grudge.robbed = 0;
    Candidate& each = field.judged[id];
    if (!field.stays[id] && !std::ranges::binary_search(team, id))
      each.robbed = kDoubtFactor * each.robbed + kDoubt;
    each.robbed += grudge.robbed;
    field.stays[id] = field.stays[id] && grudge.robbed == 0;
  }

  const std::vector<Candidate> members = field.of(team);
  const Grain grain{outlook.grain.units, std::max<Duration>(length / std::llround(windows), Duration{1})};
  Model model;
  double memory_bytes = 0, round_s = 0, waits_for_robbed_s = 0;
  std::vector<double> empty_rounds_s;
  for (size_t place = 0; place < team.size(); ++place) {
    const EpochCosts& part = costs[place];
    model.work += part.compute_s * members[place].capacity / (1 + members[place].robbed) / to_seconds(length);
    memory_bytes += part.memory_bytes;
    round_s += (part.compute_s + part.exchange_s) / windows / team.size();
    empty_rounds_s.push_back(part.latency_s);
    for (size_t other = 0; other < part.awaited_s.size(); ++other) {
      if (members[other].robbed >= kRobbedMin) waits_for_robbed_s += part.awaited_s[other] / team.size();
    }
  }
  // A round takes its compute, its own price, and stalls: those of the fit, or the waits for robbed members
  // if they are longer. What is left are bytes and uneven windows, which shrink with the shares.
  const double compute_s = model.work * Model::span_of(members, grain.units) * to_seconds(grain.stride);
  const double rest_s = std::max(round_s - compute_s, 0.0), fit_s = model.stall_s(members, compute_s);
  const double empty_s = std::min(rest_s, median(empty_rounds_s));
  const double own_s = std::clamp(rest_s - fit_s, empty_s / 2, empty_s);
  const double stall_s = std::min(std::max(fit_s, waits_for_robbed_s / windows), rest_s - own_s);
  const double with_rest_s = compute_s + rest_s - own_s - stall_s;
  model.work *= with_rest_s / std::max(compute_s, 1e-9);
  if (fit_s > 0) model.stalls = stall_s / model.stall_s(members, with_rest_s);
  model.round_s = own_s / Model::growth(team.size());

  auto [best, dilation] = best_team(field, model, std::span(&grain, 1), memory_bytes);
  if (best.size() > team.size() && !has_room(members, kRoomToStay * memory_bytes)) return best;
  const double gain = 1 - dilation / model.dilation(members, grain);
  const bool has_paid = earnings_.add(outlook.left_s > 0 ? gain : -1, wall_s, outlook.shift_s);
  const double foresight_s = std::max(kForesightSeconds, kForesightShifts * outlook.shift_s);
  if (!has_paid || best == team ||
      gain * std::min(outlook.left_s, foresight_s) < kTimesRepaid * outlook.shift_s)
    return std::nullopt;
  earnings_.spend();
  return best;
}

}  // namespace slowlight::placement
