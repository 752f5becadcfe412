#include "cluster/simulated_cluster.hpp"

namespace slowlight {

// Faults come in bursts too, so that they hit recoveries.
void SimulatedCluster::schedule_fault() {
  const WallDuration gap =
      is_gentle_ ? kTimeout + world_.up_to(1s) : world_.up_to(world_.one_in(2) ? 150ms : 2s);
  world_.after(gap, nullptr, [this] {
    if (world_.now() >= calm_at_) return;
    inject_fault();
    schedule_fault();
  });
}

void SimulatedCluster::inject_fault() {
  const bool is_aimed = strikes_idle && !idle_.empty() && !world_.one_in(4);
  const MachineId id =
      is_aimed ? idle_[world_.random.below(idle_.size())] : world_.random.below(machines_.size());
  Machine& machine = machines_[id];
  if (!machine.life || machine.life->is_over) return;
  ++report_.faults;
  const auto pause = [&](WallDuration most) {
    machine.life->paused_until = std::max(machine.life->paused_until, world_.now() + world_.up_to(most));
    note(fmt::format("* machine {} pauses until {:.3f}", id, to_seconds(machine.life->paused_until)));
  };
  if (fills_output && world_.one_in(2)) return fill_output_soon();
  if (gives_notice && (is_gentle_ || world_.one_in(2))) {
    const uint64_t others = 1 + world_.random.below(8);  // one in so many goes too
    for (MachineId each = kHead + 1; each < machines_.size(); ++each) {
      if (each == id || world_.one_in(others))
        world_.after(world_.up_to(world_.one_in(2) ? 1ms : 400ms), nullptr, [this, each] { preempt(each); });
    }
    return;
  }
  if (is_gentle_) return pause(kTimeout / 3);
  if (loses_sites && world_.one_in(3)) {
    switch (world_.random.below(3)) {
      case 0:
        return lose_site();
      case 1:
        note("* the output folder is backed up");
        return void(machines_[kHead].backup = machines_[kHead].disk.clone());
      default:
        note(fmt::format("* machine {}'s copies cannot be read", id));
        machine.disk.fails_to_serve = true;
        return world_.after(world_.up_to(3s), nullptr, [&machine] { machine.disk.fails_to_serve = false; });
    }
  }
  switch (world_.random.below(10)) {
    case 0:
    case 1:
      return crash(id, world_.one_in(2));
    case 2:
    case 3:  // in the middle of whatever it writes next
      machine.dies_by_power = !world_.one_in(3);
      return machine.disk.stop_after(1 + world_.random.below(12));
    case 4:
      if (!world_.one_in(3)) return pause(3 * kTimeout);
      if (id == kHead) return interrupt();
      note(fmt::format("* machine {}'s disk seems to hang", id));
      return void(machine.seems_hung_until = world_.now() + world_.up_to(10s));
    case 5:
    case 6:
      return cut(id);
    case 7:
      note(fmt::format("* machine {}'s connections are reset", id));
      return end_wires(id);
    case 8:
      if (fills_output && (id == kHead || shares_output_disk)) return fill_output_soon();
      note(fmt::format("* machine {}'s disk is full", id));
      machine.disk.is_full = true;
      return world_.after(world_.up_to(2s), nullptr, [&machine] { machine.disk.is_full = false; });
    default:
      note(fmt::format("* a checkpoint on machine {} is damaged", id));
      if (id != kHead) machine.backup = machine.disk.clone();
      return machine.disk.corrupt(world_.one_in(2) ? "checkpoints/" : "pages/", world_.random);
  }
}

// At one of the next writes, whoever makes it.
void SimulatedCluster::fill_output_soon() {
  if (!may_fill_output_ || machines_[kHead].disk.is_full) return;
  set_output(false, [this, writes_left = std::make_shared<uint64_t>(1 + world_.random.below(12))] {
    if (--*writes_left > 0) return;
    const WallDuration length = world_.up_to(5 * kTimeout);
    note(fmt::format("* the output disk is full for {:.3f} s", to_seconds(length)));
    set_output(true);
    world_.after(length, nullptr, [this] { set_output(false); });
  });
}

void SimulatedCluster::set_output(bool is_full, const std::function<void()>& on_append) {
  for (MachineId id = kHead; id < (shares_output_disk ? machines_.size() : kHead + 1); ++id) {
    machines_[id].disk.is_full = is_full;
    machines_[id].disk.on_append = on_append;
  }
}

bool SimulatedCluster::await_room() {
  Machine& head = machines_[kHead];
  const uint64_t refusals = head.room->refusals();
  head.disk.append("room", "probe");
  head.disk.remove("room");
  const bool was_full = head.room->refusals() > refusals;
  report_.waits_for_room += was_full;
  return was_full;
}

// The time may not be enough.
void SimulatedCluster::preempt(MachineId id) {
  const LifePtr life = machines_[id].life;
  if (!life || life->is_over) return;
  give_notice(id);
  if (!is_gentle_) world_.after(world_.up_to(3s), life, [this, id] { crash(id, true); });
}

// One way or both, from all machines or from some.
void SimulatedCluster::cut(MachineId id) {
  const uint64_t ways = 1 + world_.random.below(3);
  const bool from_all = world_.one_in(2);
  const WallDuration length = world_.up_to(5 * kTimeout);
  for (MachineId other = 0; other < machines_.size(); ++other) {
    if (other == id || (!from_all && world_.one_in(2))) continue;
    for (const auto& [way, pair] : {std::pair(1, std::pair(id, other)), std::pair(2, std::pair(other, id))}) {
      if ((ways & way) == 0) continue;
      note(fmt::format("* {} -> {} is cut for {:.3f} s", pair.first, pair.second, to_seconds(length)));
      world_.after(length, nullptr, [this, entry = world_.cuts.insert(pair)] { world_.cuts.erase(entry); });
    }
  }
}

void SimulatedCluster::end_wires(MachineId id) {
  for (const auto& wire : wires_) {
    if (wire->worker.life != machines_[id].life && wire->coordinator.life != machines_[id].life) continue;
    Wire::send(world_, wire, wire->worker, wire->coordinator, "");
    Wire::send(world_, wire, wire->coordinator, wire->worker, "");
  }
}

// Those that are up may come back long after those that had left the run earlier, and after the spares.
void SimulatedCluster::lose_site() {
  const bool are_all_late = world_.one_in(2);
  for (MachineId id = kHead; id < machines_.size(); ++id) {
    if (!machines_[id].life || machines_[id].life->is_over) continue;
    const bool is_late = id != kHead && (are_all_late || world_.one_in(2));
    crash(id, id == kHead || world_.one_in(2), is_late ? world_.up_to(world_.one_in(5) ? 30s : 4s) : 0s);
  }
}

// The run's workers are replaced. Some epochs later the output folder is lost, and the old ones are back
// first.
void SimulatedCluster::plan_stale_return() {
  const auto await = [this](size_t epochs, std::function<void()> action) {
    milestones_.emplace(epochs, std::move(action));
  };
  const size_t replaced_at = 1 + world_.random.below(2);
  auto old = std::make_shared<std::set<MachineId>>();
  await(replaced_at, [this, old] {
    for (MachineId id = kHead + 1; id < machines_.size(); ++id) {
      if (RunFolder(kRunId).segment_files(machines_[id].disk).empty()) continue;
      old->insert(id);
      stale_cuts_[id] = world_.cuts.insert({id, kHead});
    }
    world_.after(15s, nullptr, [this, old] { heal(*old); });
  });
  await(replaced_at + 2 + world_.random.below(6), [this, old] {
    if (machines_[kHead].life->is_over) return;
    note("* the output folder is lost, and the replaced workers return");
    std::set<MachineId> late;
    for (MachineId id = kHead + 1; id < machines_.size(); ++id) {
      if (!old->contains(id) && late.insert(id).second) stale_cuts_[id] = world_.cuts.insert({id, kHead});
    }
    heal(*old);
    world_.after(world_.up_to(4s), nullptr, [this, late]() mutable { heal(late); });
    crash(kHead, false);
    on_folder_lost(false);
    machines_[kHead].disk = SimulatedDisk();
  });
}

// The folder loses its segments while the workers that have them are away, so others run them again, with
// another result, and go on. Then it is lost, and all come back, early or late, with any of their copies.
void SimulatedCluster::plan_differing_rerun() {
  toys_.is_deterministic = is_gentle_ = false;
  calm_at_ = {};
  const size_t joint = 2 + world_.random.below(3);
  auto away = std::make_shared<std::set<MachineId>>();
  const auto lose_folder = [this, away, joint] {
    note("* the output folder is lost, with some copies");
    world_.after(world_.up_to(world_.one_in(2) ? 1ms : 4s), nullptr, [this, away] { heal(*away); });
    crash(kHead, false);
    on_folder_lost(true);
    machines_[kHead].disk = SimulatedDisk();
    for (MachineId id = kHead + 1; id < machines_.size(); ++id) lose_some_copies(id, joint);
  };
  milestones_.emplace(joint, [=, this] {
    note("* the output folder loses its segments, and the workers are replaced");
    for (MachineId id = kHead + 1; id < machines_.size(); ++id) {
      if (RunFolder(kRunId).segment_files(machines_[id].disk).empty()) continue;
      away->insert(id);
      stale_cuts_[id] = world_.cuts.insert({id, kHead});
    }
    crash(kHead, false);
    on_folder_lost(true);
    for (const std::string& name : machines_[kHead].disk.list("")) {
      if (name.ends_with(".segments")) machines_[kHead].disk.remove(name);
    }
    milestones_.emplace(joint + 3 + world_.random.below(4), lose_folder);
  });
}

// Single files, or all of one kind up to some epoch.
void SimulatedCluster::lose_some_copies(MachineId id, EpochNumber joint) {
  SimulatedDisk& disk = machines_[id].disk;
  const RunFolder folder(kRunId);
  for (const auto& files : {folder.segment_files(disk), folder.manifest_files(disk)}) {
    const EpochNumber until = world_.one_in(2) ? joint + world_.random.below(3) : 0;
    const bool loses_any = world_.one_in(3);
    for (const RunFolder::Listed& file : files) {
      if (file.id.epoch < until || (loses_any && world_.one_in(4))) disk.remove(file.name);
    }
  }
}

void SimulatedCluster::heal(std::set<MachineId>& machines) {
  for (const MachineId id : std::exchange(machines, {})) world_.cuts.erase(stale_cuts_.extract(id).mapped());
}

void SimulatedCluster::crash(MachineId id, bool by_power, WallDuration late) {
  Machine& machine = machines_[id];
  note(fmt::format("* machine {} {}", id, by_power ? "loses power" : "is killed"));
  if (!by_power) end_wires(id);
  machine.life->is_over = true;
  machine.room->abandon();
  may_fill_output_ &= id != kHead;
  if (by_power) {
    machine.disk.lose_power(world_.random.next());
    tamper_with_disk(id);
  }
  const WallDuration downtime = late + world_.up_to(world_.one_in(3) ? 4s : 300ms);
  world_.after(downtime, nullptr, [this, id] { id == kHead ? start_coordinator() : start_worker(id); });
}

void SimulatedCluster::tamper_with_disk(MachineId id) {
  Machine& machine = machines_[id];
  if (!world_.one_in(id == kHead ? 2 : 4)) return;
  const bool old = machine.backup && world_.one_in(2);
  note(fmt::format("* machine {} comes back with an {} disk", id, old ? "old" : "empty"));
  if (id == kHead) on_folder_lost(old);
  if (id != kHead) copies_are_damaged_ = damaged_since_restore_ = true;
  if (id == kHead || !loses_sites || world_.one_in(3)) {
    machine.disk = old ? machine.backup->clone() : SimulatedDisk();
  } else if (world_.one_in(2)) {
    note("* or rather with a damaged copy");
    machine.disk.corrupt(world_.one_in(2) ? "manifests/" : "segments/", world_.random);
  } else {
    note("* or rather with a clone of another's");
    machine.disk = machines_[1 + world_.random.below(machines_.size() - 1)].disk.clone();
  }
}

}  // namespace slowlight
