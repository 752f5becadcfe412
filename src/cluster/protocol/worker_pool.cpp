#include "cluster/protocol/worker_pool.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace slowlight {

void WorkerPool::on_message(WorkerId worker, Message message) {
  const auto known = workers_.find(worker);
  if (const auto* leave = std::get_if<message::Leave>(&message.body); leave && known != workers_.end()) {
    known->second.silence = leave->unnoticed;
    drop(worker, leave->cause);
  } else if (known != workers_.end()) {
    known->second.silence = {};
    if (const auto* beat = std::get_if<message::Heartbeat>(&message.body)) {
      known->second.round_trip = beat->round_trip;
      known->second.disk_stalled = beat->disk_stalled;
      if (!std::exchange(known->second.last_beat, beat->sent)) send_heartbeat(worker);
    }
    if (std::holds_alternative<message::Deposited>(message.body) ||
        std::holds_alternative<message::PartsListed>(message.body)) {
      for (Borrower* run : std::set(runs_)) run->on_depot_message(worker, message);
    } else if (std::holds_alternative<message::Notice>(message.body)) {
      known->second.has_given_notice = true;
      known->second.borrower ? known->second.borrower->on_notice(worker) : give_back(worker);
    } else if (known->second.borrower) {
      known->second.borrower->on_message(worker, std::move(message));
    }
  } else if (auto* hello = std::get_if<message::Hello>(&message.body)) {
    disks_.insert(hello->machine.disk);
    hello->machine.family = hello->family;
    workers_[worker].machine = std::move(hello->machine);
    if (reign_) send(worker, {.body = *reign_});
    send(worker, {.body = message::Heartbeat{failure_timeout_}});
    if (dismissal_) send(worker, {.body = *dismissal_});
  } else if (std::holds_alternative<message::WhoReigns>(message.body)) {
    named_run_ ? send(worker, {.body = message::Reign{{*named_run_}}}) : network_.close(worker);
  }
}

void WorkerPool::send(WorkerId worker, const Message& message) {
  if (const auto* call = std::get_if<message::RollCall>(&message.body); call && terms_.contains(call->run))
    network_.send(worker, {.body = message::Reign{terms_.at(call->run)}});
  network_.send(worker, message);
}

void WorkerPool::drop(WorkerId worker, const std::string& cause) {
  if (!has(worker)) return;
  network_.close(worker);
  on_closed(worker, cause);
}

void WorkerPool::on_heard(WorkerId worker) {
  if (const auto known = workers_.find(worker); known != workers_.end()) known->second.silence = {};
}

void WorkerPool::on_closed(WorkerId worker, const std::string& cause) {
  const auto lost = workers_.extract(worker);
  if (!lost) return;
  disks_.erase(disks_.find(lost.mapped().machine.disk));
  if (lost.mapped().borrower) lost.mapped().borrower->on_lost(worker, cause, lost.mapped().silence);
}

void WorkerPool::tick(WallDuration elapsed) {
  std::vector<WorkerId> silent;
  for (auto& [id, member] : workers_) {
    member.lease_left = std::max<WallDuration>(member.lease_left - elapsed, 0s);
    if ((member.silence += elapsed) > silence_max(failure_timeout_) && member.lease_left == 0s)
      silent.push_back(id);
    if (member.was_denied_lease && lease_for(id) > 0s) send_heartbeat(id);
  }
  for (const WorkerId id : silent)
    drop(id, fmt::format("it was silent for {:g} s", to_seconds(failure_timeout_)));
  for (const WorkerId id : ids()) dismiss_if_due(id);
  if ((since_heartbeat_ += elapsed) < heartbeat_interval(failure_timeout_)) return;
  since_heartbeat_ = {};
  for (const auto& [id, member] : workers_) send_heartbeat(id);
}

WallDuration WorkerPool::lease_for(WorkerId worker) const {
  const WallDuration wanted = lease_length(failure_timeout_, workers_.at(worker).round_trip);
  return warden_ ? std::min(wanted, warden_->lease_max(worker)) : wanted;
}

// The lease counts from a beat that was sent before the worker was last heard.
void WorkerPool::send_heartbeat(WorkerId worker) {
  Member& member = workers_.at(worker);
  const WallDuration lease = lease_for(worker);
  member.was_denied_lease = lease == 0s;
  member.lease_left = std::max(member.lease_left, lease - member.silence);
  send(worker, {.body = message::Heartbeat{.failure_timeout = failure_timeout_,
                                           .sent = member.last_beat,
                                           .lease = lease,
                                           .freezes = member.is_frozen}});
}

void WorkerPool::freeze(WorkerId worker, bool freezes) {
  if (std::exchange(workers_.at(worker).is_frozen, freezes) != freezes) send_heartbeat(worker);
}

WallDuration WorkerPool::longest_round_trip() const {
  WallDuration longest{};
  for (const auto& [id, member] : workers_) longest = std::max(longest, member.round_trip);
  return longest;
}

WallDuration WorkerPool::longest_lease() const {
  WallDuration longest{};
  for (const auto& [id, member] : workers_) longest = std::max(longest, member.lease_left);
  return longest;
}

std::optional<WorkerId> WorkerPool::lend(Borrower& borrower) {
  for (auto& [id, member] : workers_) {
    if (member.borrower) continue;
    member.borrower = &borrower;
    return id;
  }
  return std::nullopt;
}

void WorkerPool::lend(Borrower& borrower, WorkerId worker, uint32_t threads) {
  Member& member = workers_.at(worker);
  CHECK(!member.borrower);
  member.borrower = &borrower;
  member.machine.threads = threads;
}

void WorkerPool::give_back(WorkerId worker, bool has_handed_on) {
  workers_.at(worker).borrower = nullptr;
  workers_.at(worker).has_handed_on = has_handed_on;
  freeze(worker, false);
  dismiss_if_due(worker);
}

void WorkerPool::dismiss_if_due(WorkerId worker) {
  const Member& member = workers_.at(worker);
  if (!member.has_given_notice || member.borrower || is_needed(worker)) return;
  const message::Dismiss dismiss{member.has_handed_on && !has_untaken_records(worker)};
  disks_.erase(disks_.find(workers_.extract(worker).mapped().machine.disk));
  send(worker, {.body = dismiss});
}

bool WorkerPool::is_needed(WorkerId worker) const {
  if (warden_ && warden_->needs_vote(worker)) return true;
  return std::ranges::any_of(readers_, [&](const DiskReader* reader) { return reader->needs(worker); });
}

bool WorkerPool::has_untaken_records(WorkerId worker) const {
  return std::ranges::any_of(readers_,
                             [&](const DiskReader* each) { return each->has_left_records(worker); });
}

void WorkerPool::remove_reader(const DiskReader& reader) {
  if (readers_.erase(&reader) == 0) return;
  for (auto& [id, member] : workers_)
    member.has_handed_on &= !reader.needs(id) && !reader.has_left_records(id);
}

std::vector<WorkerId> WorkerPool::ids() const {
  std::vector<WorkerId> all;
  all.reserve(workers_.size());
  for (const auto& [id, member] : workers_) all.push_back(id);
  return all;
}

std::vector<MachineInfo> WorkerPool::machines() const {
  std::vector<MachineInfo> all;
  all.reserve(workers_.size());
  for (const auto& [id, member] : workers_) all.push_back(member.machine);
  return all;
}

void WorkerPool::proclaim(const message::Reign& reign) {
  reign_ = reign;
  for (const auto& [id, member] : workers_) send(id, {.body = reign});
}

void WorkerPool::dismiss(bool success) {
  dismissal_ = {success};
  for (const auto& [id, member] : workers_) send(id, {.body = *dismissal_});
}

}  // namespace slowlight
