#include "cluster/protocol/assignment.hpp"

#include "base/check.hpp"
#include "cluster/store/stored.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {

void Assignment::set_origin(WallOrigin origin, Tenancy tenancy) {
  origin_ = origin;
  tenancy_ = std::move(tenancy);
}

void Assignment::keep_exchange(const EpochCosts& costs) {
  shape_ = costs.shape;
  parks_bodies_ = costs.parks_bodies;
}

Briefing Assignment::brief() const {
  const RunRecord& run = history_.run;
  Briefing briefing{.run = {run.id, run.output, run.launch_ns, inputs_.inputs_for_workers(), run.pins},
                    .placement = division_.placement,
                    .start = start_,
                    .committed = history_.end(),
                    .origin = origin_,
                    .tenancy = tenancy_,
                    .shape = shape_,
                    .parks_bodies = parks_bodies_};
  // Workers fetch programs early, and ask for the rest, of which there may be a pin for every host.
  std::erase_if(briefing.run.pins,
                [](const Pin& pin) { return is_note(pin) || pin.kind != EntryKind::kProgram; });
  const std::vector<MachineInfo>& machines = workers_.assigned_machines();
  std::map<std::string, uint32_t> machine_threads;
  for (const MachineInfo& machine : machines) machine_threads[machine.boot_id] += machine.threads;
  for (const MachineInfo& machine : machines) {
    briefing.addresses.push_back(machine.address);
    briefing.threads.push_back(machine.threads);
    briefing.machine_threads.push_back(machine_threads[machine.boot_id]);
  }
  if (machine_threads.size() == 1 && team_.size() > window::kFullMeshUpTo && shape_.empty()) {
    briefing.shape = window::shape_for_one_machine(team_.size()).name();
    briefing.parks_bodies = false;
  }
  return briefing;
}

void Assignment::give_out(Incarnation incarnation, Division division,
                          std::optional<Checkpoints::Restore> checkpoint) {
  const size_t partitions = workers_.assigned().size();
  CHECK(incarnation > incarnation_);  // or a worker could take an old message for a new one
  CHECK(partitions > 0 && division.placement.partitions == partitions);
  CHECK(!checkpoint || checkpoint->id.epoch <= history_.epochs.size());  // or the results would have a gap
  const size_t last_size = std::exchange(team_, division.placement.team()).size();
  if (last_size != team_.size()) shape_.clear();
  incarnation_ = incarnation;
  division_ = std::move(division);
  checkpoint_ = checkpoint ? std::optional(checkpoint->id) : std::nullopt;
  start_ = first_epoch() > 0 ? history_.epochs[first_epoch() - 1].end : kTimeZero;
  unready_ = partitions;
  fetching_ = {team_.begin(), team_.end()};
  fetch_s_ = 0;

  std::vector<std::vector<RestoreSource>> sources(partitions);
  if (checkpoint) sources = std::move(checkpoint->sources);
  sealed_briefing_ = seal(encode(brief()));
  for (PartitionId partition = 0; partition < partitions; ++partition)
    send_(partition, {incarnation, message::Assign{sealed_briefing_, partition, checkpoint_,
                                                   std::move(sources[partition])}});
  given_out_ = clock_.now();
}

void Assignment::on_shifted(placement::Placement placement) {
  CHECK(placement.partitions == division_.placement.partitions &&
        placement.lookahead == division_.placement.lookahead);
  division_.placement = std::move(placement);
  team_ = division_.placement.team();
  sealed_briefing_ = seal(encode(brief()));
}

void Assignment::on_fetched(PartitionId partition) {
  if (fetching_.erase(partition) > 0) fetch_s_ = to_seconds(clock_.now() - given_out_);
}

bool Assignment::on_ready() {
  CHECK(unready_ > 0);
  if (--unready_ > 0) return false;
  restore_s_ = to_seconds(clock_.now() - given_out_);
  return true;
}

std::string Assignment::describe() const {
  return fmt::format("restoring {} on {} workers; committed up to {}",
                     checkpoint_ ? "the checkpoint at " + show_instant(start_) : "time zero",
                     division_.placement.partitions, show_instant(history_.end()));
}

std::optional<std::string> Assignment::describe_team() const {
  if (team_.size() == division_.placement.partitions) return std::nullopt;
  return fmt::format("{} of the {} workers start, and the others sit out", team_.size(),
                     division_.placement.partitions);
}

}  // namespace slowlight
