#include "cluster/protocol/gathering.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// As for a disk that hangs: a worker may have to finish a write before it can answer.
constexpr int kTimeoutsToAnswer = 6;

}  // namespace

void Gathering::call_all(Incarnation incarnation) {
  waited_ = {};
  expects_return_ = true;
  patience_ = std::exchange(next_patience_, {});
  newcomers_.clear();
  for (auto& [worker, member] : workers_.members()) {
    member.inventory.reset();
    member.probed.reset();
    member.activity = Activity::kWorking;
    pool_.send(worker, {incarnation, call_});
  }
}

void Gathering::call_newcomer(Incarnation incarnation, WorkerId worker) {
  const DiskId disk = workers_.machine(worker).disk;
  const auto shares_it = [disk](const auto& entry) { return entry.second.machine.disk == disk; };
  if (newcomers_.emplace(disk, std::ranges::count_if(workers_.members(), shares_it)).second) waited_ = {};
  pool_.send(worker, {incarnation, call_});
}

WallDuration Gathering::answer_patience() const { return kTimeoutsToAnswer * policy_.failure_timeout; }

std::vector<WorkerId> Gathering::tick(WallDuration elapsed) {
  waited_ += elapsed;
  return workers_.tick(elapsed, answer_patience());
}

Gathering::Verdict Gathering::judge(uint32_t wanted, bool has_had_all, bool awaits_return) const {
  if (!workers_.all_answered()) return Verdict::kWait;
  const size_t usable = workers_.usable().size();
  const bool may_lack_some = has_had_all && is_patience_over() && waited_ >= patience_;
  // While a cut is known, the spares need the time to find out which side they are on.
  const bool has_waited = has_had_all && !expects_return_ && !workers_.may_be_cut();
  if (usable >= wanted || (usable > 0 && (may_lack_some || has_waited))) return Verdict::kGoOn;
  const bool is_undecided = std::ranges::any_of(workers_.members(), [](const auto& entry) {
    return entry.second.is_excused || entry.second.is_leaving || entry.second.is_quiet;
  });
  const bool all_are_unfit = !workers_.members().empty() && usable == 0 && !is_undecided;
  if (all_are_unfit && may_lack_some && !awaits_return) return Verdict::kAllUnfit;
  return waited_ >= policy_.join_timeout ? Verdict::kTooFew : Verdict::kWait;
}

std::string Gathering::describe_overdue(WorkerId worker) const {
  return fmt::format("{} has not ended its earlier work and answered the roll call in {:g} s",
                     workers_.name(worker), to_seconds(answer_patience()));
}

std::string Gathering::describe_too_few(uint32_t wanted, const std::string& cause) const {
  const double seconds = to_seconds(policy_.join_timeout);
  if (!cause.empty()) return fmt::format("{}, and no worker joined in {:g} s", cause, seconds);
  return fmt::format(
      "only {} of {} workers joined in {:g} s. Check their --join address and their token, or raise "
      "--join-timeout.",
      workers_.members().size(), wanted, seconds);
}

std::string Gathering::hindrance() const {
  for (const auto& [worker, member] : workers_.members()) {
    if (!member.inventory && member.unanswered > policy_.failure_timeout)
      return workers_.name(worker) + " has not answered the roll call";
  }
  return "";
}

}  // namespace slowlight
