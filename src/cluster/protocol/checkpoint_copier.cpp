#include "cluster/protocol/checkpoint_copier.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace slowlight {
namespace {

// How much a copy there survives: nothing, the loss of a disk, or that of a machine.
enum Distance : uint8_t { kSameDisk, kOtherDisk, kOtherMachine };

// The disks that hold one part.
class Spread {
 public:
  void add(const MachineInfo& holder) {
    const Distance apart = distance_to(holder);
    if (!holders_.empty()) width_ = std::max(width_, apart);
    if (apart > kSameDisk) holders_.push_back(&holder);
  }

  // From the nearest of them.
  Distance distance_to(const MachineInfo& other) const {
    Distance least = kOtherMachine;
    for (const MachineInfo* holder : holders_) {
      if (holder->disk == other.disk) return kSameDisk;
      if (holder->boot_id == other.boot_id) least = kOtherDisk;
    }
    return least;
  }

  size_t disks() const { return holders_.size(); }
  Distance width() const { return width_; }

 private:
  std::vector<const MachineInfo*> holders_;
  Distance width_ = kSameDisk;
};

}  // namespace

CheckpointCopier::CheckpointCopier(RunId run, const std::optional<Own>& own, Parts parts, Executor& executor)
    : run_(run),
      pool_(parts.pool),
      workers_(parts.workers),
      checkpoints_(parts.checkpoints),
      services_(parts.services),
      listener_(parts.listener) {
  if (!own) return;
  own_.emplace(*own->disk, executor, static_cast<CheckpointDepot::Network&>(*this), [] {});
  own_machine_.boot_id = own->boot_id;
  own_machine_.disk = mix(run);  // like no worker's
  takes_copies_ = own->takes_copies;
}

void CheckpointCopier::tell(WorkerId worker, const Message& message) {
  worker == kOwn ? void(own_->take(message)) : pool_.send(worker, message);
}

void CheckpointCopier::abandon(bool goes_on) {
  if (own_) own_->cancel();
  if (!goes_on) tended_.reset();
  std::erase_if(copies_, [this](const auto& entry) { return entry.first.first != tended_; });
  std::erase_if(sources_, [this](const auto& entry) { return entry.first.first.first != tended_; });
  if (sources_.empty()) renewed_.reset();
  overdue_.clear();
  is_renewed_ = false;
  failed_.clear();  // The fault may have been that of a source which is now lost.
  present_.clear();
}

// Another run's worker must not keep its answer to the roll call waiting behind a copy.
void CheckpointCopier::carry_over(Incarnation incarnation) {
  for (const auto& [copy, source] : std::exchange(sources_, {})) {
    const auto& [part, holder] = copy;
    copies_.at(part).erase(holder);
    if (answers(source) && answers(holder) && !is_other(holder) && !workers_.has_outage(holder, source))
      order(incarnation, part, source, holder, Copy::kFurther);
  }
}

void CheckpointCopier::ask_others(Incarnation incarnation, bool afresh) {
  is_used_ = true;
  if (afresh) {
    for (const WorkerId worker : pool_.ids()) awaited_.insert(worker);
    if (own_) awaited_.insert(kOwn);
  }
  std::erase_if(awaited_, [this](WorkerId worker) { return !is_other(worker); });
  for (const WorkerId worker : awaited_) tell(worker, {incarnation, message::ListParts{run_}});
}

bool CheckpointCopier::all_answered() const {
  return std::ranges::none_of(awaited_,
                              [this](WorkerId worker) { return is_other(worker) && !is_away(worker); });
}

void CheckpointCopier::on_listed(WorkerId worker, Inventory inventory) {
  awaited_.erase(worker);
  if (!inventory.empty() || depots_.contains(worker)) depots_[worker] = std::move(inventory);
}

void CheckpointCopier::note_unreachable(const std::string& address) { unreachable_.insert(address); }

bool CheckpointCopier::can_serve(WorkerId depot) const {
  return is_other(depot) && !awaited_.contains(depot) && !unreachable_.contains(machine(depot).address);
}

std::vector<RunWorkers::Member> CheckpointCopier::holders() const {
  std::vector<RunWorkers::Member> holders;
  for (const auto& [worker, inventory] : depots_) {
    if (can_serve(worker)) holders.push_back({machine(worker), inventory});
  }
  return holders;
}

void CheckpointCopier::on_part_stored(Incarnation incarnation, WorkerId worker, message::PartStored stored,
                                      bool is_for_move) {
  if (stored.part >= workers_.assigned().size()) return;
  const Part part{stored.checkpoint, stored.part};
  if (!checkpoints_.awaits_first_copy(stored)) {
    const auto ordered = settle(part, worker, stored.problem.empty());
    if (!stored.problem.empty()) {
      ordered ? on_failed(part, worker, stored.problem)
              : services_.log.notify("a checkpoint was skipped: " + stored.problem);
    }
    // Each further copy costs what the second did.
    if (ordered) stored.cost_s *= std::clamp<double>(copies_.at(part).size(), 2, copies_wanted()) - 1;
    return void(checkpoints_.on_stored(stored, false));
  }
  if (std::ranges::none_of(copies_, [&](const auto& entry) { return entry.first.first == part.first; })) {
    for (auto& [depot, failures] : failed_) failures.barred_from -= failures.barred_from > 0;
    unreachable_.clear();
  }
  copies_[part] = {{worker, Copy::kMade}};
  // Two moves in a row must not push out the last checkpoint that has its copies.
  const auto is_alone = [&](const auto& entry) {
    return entry.first.first != part.first &&
           std::ranges::count(entry.second, Copy::kMade, [](auto each) { return each.second; }) < 2;
  };
  const bool can_wait = is_for_move && is_staying(worker) && std::ranges::none_of(copies_, is_alone);
  const auto second = can_wait ? std::nullopt : choose_holder(part, worker, Copy::kSecond);
  if (!checkpoints_.on_stored(stored, second.has_value())) return;
  order(incarnation, part, worker, second.value(), Copy::kSecond);
  top_up(incarnation, part);
}

void CheckpointCopier::renew(Incarnation incarnation, std::optional<CheckpointId> newest) {
  is_renewed_ = true;
  tended_ = newest;
  for (auto& [part, holders] : copies_)
    std::erase_if(holders, [](const auto& holder) { return holder.second == Copy::kMade; });
  std::erase_if(copies_, [](const auto& entry) { return entry.second.empty(); });
  if (!newest) return renewed_.reset();
  const CheckpointId checkpoint = *newest;
  const auto add = [&](WorkerId worker, const Inventory& inventory) {
    if (!inventory.contains(checkpoint)) return;
    if (!workers_.assigned().empty() && workers_.has_outage(workers_.assigned().front(), worker)) return;
    for (const PartitionId part : inventory.at(checkpoint))
      copies_[{checkpoint, part}].try_emplace(worker, Copy::kMade);
  };
  for (const WorkerId worker : workers_.one_for_each_disk()) {
    if (const auto& inventory = workers_.members().at(worker).inventory) add(worker, *inventory);
  }
  for (const auto& [worker, inventory] : depots_) {
    if (can_serve(worker)) add(worker, inventory);
  }
  renewed_ = renewed_.value_or(0);
  top_up_all(incarnation);
  report_renewal();
}

bool CheckpointCopier::follow_pool(Incarnation incarnation) {
  decltype(present_) present;
  for (const WorkerId worker : pool_.ids())
    present.emplace_back(worker, is_staying(worker),
                         pool_.is_quiet(worker) || is_away(worker) || overdue_.contains(worker));
  if (present == present_) return false;
  present_ = std::move(present);
  for (const auto& [part, holders] : std::map(copies_)) {
    for (const auto& [holder, copy] : holders) {
      if (is_here(holder) && (copy == Copy::kMade || !is_away(holder))) continue;
      if (is_here(holder)) overdue_.insert(holder);
      if (copy == Copy::kSecond) checkpoints_.on_stored({part.first, part.second}, false);
      settle(part, holder, false);
      copies_.at(part).erase(holder);
    }
  }
  top_up_all(incarnation);
  report_renewal();
  return true;
}

void CheckpointCopier::on_understudy(Incarnation incarnation, PartitionId partition) {
  for (const auto& [part, holders] : copies_) {
    if (part.second == partition) top_up(incarnation, part);
  }
}

void CheckpointCopier::top_up_all(Incarnation incarnation) {
  for (const auto& [part, holders] : copies_) {
    if (top_up(incarnation, part)) renewed_ = renewed_.value_or(0) + 1;
  }
}

bool CheckpointCopier::top_up(Incarnation incarnation, Part part) {
  std::optional<WorkerId> source;  // A depot cannot read the coordinator's disk.
  for (const auto& [holder, copy] : copies_.at(part)) {
    if (copy == Copy::kMade && holder != kOwn && answers(holder) && (!source || is_at_work(holder)))
      source = holder;
  }
  if (!source) return false;
  const size_t before = sources_.size();
  while (const auto holder = choose_holder(part, *source, Copy::kFurther))
    order(incarnation, part, *source, *holder, Copy::kFurther);
  return sources_.size() > before;
}

std::optional<WorkerId> CheckpointCopier::choose_holder(Part part, WorkerId source, Copy copy) const {
  Spread spread;
  for (const auto& [holder, copy] : copies_.at(part)) {
    if (is_staying(holder) && answers(holder)) spread.add(machine(holder));
  }
  const auto is_able = [&](WorkerId worker) {
    return is_staying(worker) && answers(worker) && !is_away(worker) && !overdue_.contains(worker) &&
           !workers_.has_outage(worker, source);
  };
  if (const auto heir = workers_.understudy(part.second);
      heir && is_able(*heir) && !is_barred(*heir) && spread.distance_to(machine(*heir)) > kSameDisk)
    return heir;
  if (spread.disks() >= copies_wanted() && spread.width() == kOtherMachine) return std::nullopt;

  // Other runs' workers and the coordinator take no third copy. One at work may always try for the second.
  const auto gain = [&](WorkerId worker) {
    const bool may_try = !is_barred(worker) || (copy == Copy::kSecond && is_at_work(worker));
    if (!may_try || !is_able(worker)) return kSameDisk;
    const Distance apart = spread.distance_to(machine(worker));
    const bool takes_third =
        spread.disks() < copies_wanted() && (is_short_handed_ ? is_at_work(worker) : !is_other(worker));
    return takes_third || apart > spread.width() ? apart : kSameDisk;
  };

  std::vector<WorkerId> across;
  const std::vector<WorkerId>& ring = workers_.assigned();
  for (const PartitionId mate : copy_group(part.second, ring.size())) {
    across.push_back(ring[mate]);
    if (gain(across.back()) == kOtherMachine && !failed_.contains(across.back())) return across.back();
  }

  // A spare is better than another run's worker, since it would also restore the copy. The draw spreads a
  // sweep's copies over its pool.
  // Asking each of a thousand local workers, for each of their parts, would take seconds.
  const bool are_alike = pool_.has_one_disk() && spread.distance_to(machine(source)) == kSameDisk;
  const WorkerId best = are_alike ? source : std::ranges::max(pool_.ids(), {}, [&](WorkerId worker) {
    return std::tuple(gain(worker), !failed_.contains(worker),
                      across.end() - std::ranges::find(across, worker), is_at_work(worker),
                      workers_.members().contains(worker), mix(run_, worker, part.second));
  });
  // The coordinator comes last: its one link and its disk carry every run's commits.
  const Distance likely_gain = failed_.contains(best) ? kSameDisk : gain(best);
  if (takes_copies_ && !is_barred(kOwn) &&
      spread.distance_to(own_machine_) > std::max(likely_gain, spread.width()))
    return kOwn;
  return gain(best) > kSameDisk ? std::optional(best) : std::nullopt;
}

void CheckpointCopier::order(Incarnation incarnation, Part part, WorkerId source, WorkerId holder,
                             Copy copy) {
  copies_.at(part)[holder] = copy;
  sources_[{part, holder}] = source;
  const std::string& address = machine(source).address;
  if (copy == Copy::kSecond && is_at_work(holder))
    return pool_.send(holder, {incarnation, message::CopyPart{part.first, part.second, address}});
  is_used_ = true;
  depots_.try_emplace(holder);
  tell(holder, {incarnation, message::Deposit{run_, part.first, part.second, address}});
}

std::optional<CheckpointCopier::Copy> CheckpointCopier::settle(Part part, WorkerId holder, bool is_made) {
  if (!copies_.contains(part)) return std::nullopt;
  std::map<WorkerId, Copy>& holders = copies_.at(part);
  if (!holders.contains(holder) || holders.at(holder) == Copy::kMade) return std::nullopt;
  const Copy ordered = std::exchange(holders.at(holder), Copy::kMade);
  if (!is_made) holders.erase(holder);
  if (is_made && !is_barred(holder)) failed_.erase(holder);
  if (is_made) copies_told_ = SIZE_MAX;
  sources_.erase({part, holder});
  return ordered;
}

void CheckpointCopier::on_deposited(WorkerId worker, const message::Deposited& deposited) {
  const Part part{deposited.checkpoint, deposited.part};
  const bool has_failed = !deposited.problem.empty();
  const auto source = sources_.find({part, worker});
  const bool has_lost_source = source != sources_.end() && !is_here(source->second);
  const auto ordered = settle(part, worker, !has_failed);
  if (!ordered) return void(overdue_.extract(worker));
  if (has_failed && has_lost_source) present_.clear();  // so that follow_pool() tries another
  if (has_failed && !has_lost_source) on_failed(part, worker, deposited.problem);
  // The roll call may still be under way.
  if (!has_failed && renewed_ && is_other(worker)) depots_[worker][part.first].push_back(part.second);
  if (ordered == Copy::kSecond) checkpoints_.on_stored({deposited.checkpoint, deposited.part}, false);
  report_renewal();
}

void CheckpointCopier::on_failed(Part part, WorkerId holder, const std::string& problem) {
  if (!is_barred(holder)) failed_[holder].barred_from = ++failed_[holder].in_a_row;
  if (is_only_with_leavers(part)) present_.clear();  // so that follow_pool() tries another
  // Whichever copy has failed, another that is made or under way takes its rank.
  const size_t left = std::clamp<size_t>(staying_copies(part), 1, copies_wanted() - 1);
  if (left > 2 || left >= copies_told_) return;
  copies_told_ = left;
  services_.log.notify(
      (left == 1 ? "a checkpoint has no second copy: " : "a checkpoint's third copy was skipped: ") +
      problem);
}

void CheckpointCopier::report_renewal() {
  if (is_copying() || !renewed_ || !is_renewed_) return;
  size_t fewest = copies_.empty() ? 0 : copies_wanted();
  for (const auto& [part, holders] : copies_) {
    if (!tended_ || part.first >= *tended_) fewest = std::min(fewest, staying_copies(part));
  }
  if (fewest > 1)
    services_.log.notify(
        fmt::format("the checkpoint has {} copies; {} of its parts were copied again", fewest, *renewed_));
  renewed_.reset();
}

bool CheckpointCopier::conclude(Incarnation incarnation) {
  if (is_copying()) return false;  // or the pages of a copy that is half made would be removed
  const auto prune = checkpoints_.conclude();
  if (!prune) return false;
  tended_ = checkpoints_.newest();
  std::erase_if(copies_, [this](const auto& entry) { return entry.first.first != tended_; });
  for (const WorkerId worker : workers_.one_for_each_disk()) {
    if (!overdue_.contains(worker)) pool_.send(worker, {incarnation, *prune});
  }
  for (const auto& [worker, inventory] : depots_) {
    if (is_other(worker) && !overdue_.contains(worker))
      worker == kOwn ? own_->prune(*prune) : pool_.send(worker, {.body = *prune});
  }
  return true;
}

// All are told, since one that has joined again is a new worker with an old disk.
void CheckpointCopier::forget() {
  if (!is_used_) return;
  for (const WorkerId worker : pool_.ids()) pool_.send(worker, {.body = message::Forget{run_}});
}

}  // namespace slowlight
