#include "cluster/protocol/gauger.hpp"

#include <algorithm>

namespace slowlight {
namespace {

constexpr WallDuration kGaugeEvery = 200ms;
constexpr double kFirstReadingSeconds = 0.35;
// Among fewer there is no choice. More on one machine crowd it anyway, and looking would cost them.
constexpr size_t kGaugedMin = 3, kSiblingsMax = 64;
// A probe takes time from the others on its machine, so there it goes on only while it finds something.
constexpr double kRobbedToProbe = 0.1;
// A lone machine's probe keeps its cores busy, so where many more sit out than work, they take turns.
constexpr size_t kProbingMin = 32;
constexpr WallDuration kTurn = 3s;

}  // namespace

std::map<std::string_view, size_t> Gauger::workers_by_machine() const {
  std::map<std::string_view, size_t> counts;
  for (const auto& [id, member] : workers_.members()) ++counts[member.machine.boot_id];
  return counts;
}

void Gauger::tick(Incarnation incarnation, WallDuration now, std::span<const PartitionId> team,
                  bool is_settled, bool is_pressed) {
  has_been_settled_ &= is_settled;
  if (now < due_ || workers_.members().size() < kGaugedMin) return;
  due_ = now + kGaugeEvery;
  const bool skips = !std::exchange(has_been_settled_, is_settled);
  if (std::exchange(members_, workers_.members().size()) < workers_.members().size())
    warms_until_ = now + kTurn;
  const bool warms = is_pressed || now < warms_until_;
  auto counts = workers_by_machine();
  const size_t idle = workers_.members().size() - std::min(team.size(), workers_.members().size());
  const size_t turns = team.empty() ? 1 : std::max<size_t>(1, idle / std::max(team.size(), kProbingMin));
  for (size_t place = now / kTurn; const auto& [id, member] : workers_.members()) {
    const size_t siblings = counts[member.machine.boot_id];
    const bool plays =
        member.partition && (team.empty() || std::ranges::binary_search(team, *member.partition));
    const bool probes =
        !plays && (siblings == 1 ? place++ % turns == 0 : member.machine.robbed > kRobbedToProbe);
    if (siblings <= kSiblingsMax && (plays || probes))
      pool_.send(
          id, {incarnation, message::Gauge{now, probes, plays && skips, warms && probes && siblings == 1}});
  }
}

void Gauger::on_gauged(WorkerId worker, const message::Gauged& gauged, WallDuration now) {
  RunWorkers::Member& member = workers_.members().at(worker);
  member.machine.robbed = gauged.robbed;
  member.machine.stopped = gauged.stopped;
  member.machine.round_trip = std::min(member.machine.round_trip, now - gauged.asked);
  // What a run then shows is stated as a share of that, so it must not change.
  if (gauged.speed > 0 && workers_.assigned().empty()) member.machine.speed = gauged.speed;
  member.machine.gauged_s = gauged.watched_s;
}

bool Gauger::awaits_readings() const {
  auto counts = workers_by_machine();
  return counts.size() >= kGaugedMin && std::ranges::any_of(workers_.members(), [&](const auto& entry) {
           const MachineInfo& machine = entry.second.machine;
           return counts[machine.boot_id] == 1 && machine.gauged_s < kFirstReadingSeconds;
         });
}

}  // namespace slowlight
