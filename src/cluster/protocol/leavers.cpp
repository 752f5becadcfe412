#include "cluster/protocol/leavers.hpp"

#include <algorithm>

namespace slowlight {

bool Leavers::on_notice(WorkerId worker) {
  RunWorkers::Member& member = workers_.members().at(worker);
  member.is_leaving = true;
  leaving_.insert(worker);
  log_.notify(workers_.name(worker) + " has given notice, and hands on what it has");
  return member.partition.has_value();
}

void Leavers::release_spares() {
  release_if([](const RunWorkers::Member& leaver) { return !leaver.partition; });
}

void Leavers::release_those_of_shared_disks() {
  release_if([&](const RunWorkers::Member& leaver) {
    const auto serves_its_disk = [&](const auto& other) {
      return !other.second.is_leaving && other.second.machine.disk == leaver.machine.disk;
    };
    return std::ranges::any_of(workers_.members(), serves_its_disk);
  });
}

void Leavers::release_all(std::string_view untaken) {
  release_if([](const RunWorkers::Member&) { return true; }, untaken);
}

void Leavers::release_if(const std::function<bool(const RunWorkers::Member&)>& may_go,
                         std::string_view untaken) {
  std::erase_if(leaving_, [&](WorkerId worker) {
    if (!workers_.members().contains(worker)) return true;  // It was lost first.
    if (pool_.is_needed(worker) || !may_go(workers_.members().at(worker))) return false;
    const std::string_view kept = pool_.has_untaken_records(worker) ? "records of later epochs" : untaken;
    log_.notify(workers_.name(worker) +
                (kept.empty() ? " has left" : fmt::format(" has left, and nobody could take its {}", kept)));
    workers_.remove(worker);
    pool_.give_back(worker, untaken.empty());
    return true;
  });
}

}  // namespace slowlight
