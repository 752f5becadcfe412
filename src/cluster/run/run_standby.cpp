// What a run does for the sake of a standby.
#include "cluster/inputs/reserve.hpp"
#include "cluster/run/run.hpp"

namespace slowlight {

void Run::open_office(const Office& office) {
  if (job_.ended || !job_.repeats.empty() || (!surroundings_.alone && !job_.resumes)) return;
  using enum Leader::Origin;
  const Leader::Origin origin = !surroundings_.alone ? kSweep
                                : job_.takes_over    ? kTakeover
                                : job_.resumes       ? kResume
                                                     : kLaunch;
  standby_ = std::make_unique<StandbyLink>(
      StandbyLink::Surroundings{surroundings_.io, surroundings_.token, folder_.ledger(), surroundings_.pool,
                                executor_},
      StandbyLink::Handlers{
          .notify = std::bind_front(&Run::notify, this),
          .call_roll = [this] { coordinator() ? coordinator()->regather() : void(); },
          .stand_down =
              [this](const std::string& reason) {
                end({coordinator_ || has_halted_ ? Outcome::Status::kAborted : Outcome::Status::kRefused,
                     reason});
              },
          .is_ready = std::bind_front(&Run::is_ready_for_standby, this)},
      surroundings_.charter, origin, office);
}

bool Run::is_ready_for_standby() {
  if (stage_ != Stage::kRunning || is_ending()) return false;
  if ((job_.resumes && !has_run()) || !coordinator()->history().unproven.empty()) return false;
  if (reserve_ == Reserve::kNone) {
    reserve_ = Reserve::kUnderWay;
    if (!reserve_due_) reserve_due_ = wall_now() + surroundings_.policy.failure_timeout;
    const bool is_due = wall_now() >= *reserve_due_;
    executor_.run(
        JobQueue::kCopies,
        [this, is_due, policy = contents_.policy()] {
          folder_.check_in_place();
          const auto failures = store_reserve(folder_.ledger(), policy, is_due);
          for (const std::string& name : folder_.ledger().list("")) {
            if (name.ends_with(kUnreadFile)) folder_.mark().note_written(name);
          }
          if (!failures.empty()) throw Error("{}", failures.front());
        },
        [this, is_due](const JobResult& result) {
          reserve_ = result.error && !is_due ? Reserve::kNone : Reserve::kStored;
          if (result.error && is_due)
            notify("the standby lacks files that are yet to be read: " + describe(result.error));
        });
  }
  return reserve_ == Reserve::kStored;
}

void Run::part_if_due() {
  if (parting_ && !(leader() && leader()->awaits_standby())) outcome_ = parting_;
}

// An earlier coordinator that is known to be there will want the workers' copies for its `resume`.
bool Run::may_forget() const {
  if (resumed_folder_.shares_state() || resumed_folder_.lacks_texts()) return false;
  return !(job_.takes_over && leader() && leader()->has_met_predecessor());
}

}  // namespace slowlight
