#include "cluster/store/state_folder.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

std::vector<RunFolder::Listed> files_in(ReadableDisk& state, const std::string& folder) {
  std::vector<RunFolder::Listed> files;
  for (const std::string& name : state.list(folder)) {
    RunFolder::Listed file{fmt::format("{}/{}", folder, name)};
    EpochId& id = file.id;
    if (std::sscanf(name.c_str(), "%u-%u-%x-%u", &id.epoch, &id.incarnation.number, &id.incarnation.nonce,
                    &file.part.number) >= 3)
      files.push_back(std::move(file));
  }
  return files;
}

// By incarnation and epoch.
std::vector<RunFolder::Listed> finished_files_in(ReadableDisk& state, const std::string& folder) {
  std::vector<RunFolder::Listed> files = files_in(state, folder);
  std::erase_if(files, [](const auto& file) { return NewFile::is_unfinished(file.name); });
  std::ranges::sort(files, {},
                    [](const auto& file) { return std::pair(file.id.incarnation, file.id.epoch); });
  return files;
}

}  // namespace

void extend(std::vector<Stretch>& stretches, Stretch next) {
  if (stretches.empty() || stretches.back().incarnation != next.incarnation ||
      stretches.back().end < next.first)
    return stretches.push_back(next);
  stretches.back().end = std::max(stretches.back().end, next.end);
}

DiskId identify(Disk& state, DiskId proposal, const std::string& name) {
  // Absence is judged first: another worker may be making the file at this moment.
  if (state.read_whole(name)) {
    if (const auto id = load_record<DiskId>(state, name)) return *id;
    state.remove(name);
  }
  store_record(state, name, proposal);
  return load_record<DiskId>(state, name).value_or(proposal);
}

RunFolder::RunFolder(RunId run) : root_(fmt::format("run-{:016x}", run)) {}

std::optional<RunId> RunFolder::named(const std::string& name) {
  RunId run = 0;
  if (std::sscanf(name.c_str(), "run-%" SCNx64, &run) != 1 || RunFolder(run).root() != name)
    return std::nullopt;
  return run;
}

std::vector<RunId> RunFolder::list(ReadableDisk& state) {
  std::vector<RunId> runs;
  for (const std::string& name : state.list("")) {
    if (const auto run = named(name)) runs.push_back(*run);
  }
  return runs;
}

// Making or removing it may have been cut short.
bool RunFolder::is_ours(ReadableDisk& state) const {
  const std::vector<std::string> names = state.list(root_);
  const std::vector<std::string> own = {record(),   blobs(),       flows(), manifests(), places(),
                                        segments(), checkpoints(), pages(), term()};
  const auto is_own = [&](const std::string& name) {
    return std::ranges::count(own, root_ + '/' + name) > 0 ||
           ((name.starts_with("run") || name.starts_with("term")) && NewFile::is_unfinished(name));
  };
  // The names alone are common words. A user's folder has only some of them, and other files in those.
  const auto is_there = [&](const std::string& path) {
    return std::ranges::count(names, path.substr(root_.size() + 1)) > 0;
  };
  const auto holds_only_ours = [&](const std::string& folder) {
    return !is_there(folder) || std::ranges::all_of(state.list(folder), [](const std::string& name) {
      return name.find_first_not_of("0123456789abcdef-") == name.npos || NewFile::is_unfinished(name);
    });
  };
  const std::vector<std::string> made = {blobs(), manifests(), places(), segments(), checkpoints(), pages()};
  const bool looks_ours = std::ranges::all_of(names, is_own) &&
                          (std::ranges::all_of(made, is_there) ||
                           (holds_only_ours(flows()) && std::ranges::all_of(made, holds_only_ours)));
  return looks_ours || load_record<RunRecord>(state, record());
}

std::string RunFolder::blobs() const { return fmt::format("{}/{}", root_, kBlobFolder); }

std::string RunFolder::manifests(Stretch batch) const {
  return fmt::format("{}/{}-{}", manifests(), name_of(batch.first, batch.incarnation),
                     batch.end - batch.first);
}

std::string RunFolder::segment(EpochNumber epoch, Incarnation incarnation, PartitionId partition) const {
  return fmt::format("{}/{}-{}", segments(), name_of(epoch, incarnation), partition);
}

std::string RunFolder::part(CheckpointId checkpoint, PartitionId part) const {
  return fmt::format("{}/{}-{}", checkpoints(), name_of(checkpoint.epoch, checkpoint.incarnation), part);
}

std::string RunFolder::pages(CheckpointId checkpoint, PartitionId part) const {
  return fmt::format("{}/{}-{}", pages(), name_of(checkpoint.epoch, checkpoint.incarnation), part);
}

void RunFolder::make(Disk& state) const {
  make_durable_folder(state, root_);
  for (const std::string& name : {blobs(), manifests(), places(), segments(), checkpoints(), pages()})
    state.make_folder(name);
  state.sync(root_);
}

Inventory RunFolder::list_parts(ReadableDisk& state) const {
  Inventory inventory;
  for (const Listed& file : finished_files_in(state, checkpoints())) inventory[file.id].push_back(file.part);
  return inventory;
}

std::map<PartitionId, std::vector<Stretch>> RunFolder::list_segments(ReadableDisk& state) const {
  std::map<PartitionId, std::vector<Stretch>> held;
  for (const auto& [name, id, part] : finished_files_in(state, segments()))
    extend(held[part], {id.incarnation, id.epoch, id.epoch + 1});
  return held;
}

std::vector<Stretch> RunFolder::list_manifests(ReadableDisk& state) const {
  std::vector<Stretch> held;
  for (const auto& [name, id, count] : finished_files_in(state, manifests())) {
    if (count != 0) extend(held, {id.incarnation, id.epoch, id.epoch + count});
  }
  return held;
}

std::vector<RunFolder::Listed> RunFolder::part_files(ReadableDisk& state) const {
  return files_in(state, checkpoints());
}

std::vector<RunFolder::Listed> RunFolder::segment_files(ReadableDisk& state) const {
  return finished_files_in(state, segments());
}

std::vector<RunFolder::Listed> RunFolder::manifest_files(ReadableDisk& state) const {
  return finished_files_in(state, manifests());
}

std::vector<RunFolder::Listed> RunFolder::page_files(ReadableDisk& state) const {
  return files_in(state, pages());
}

}  // namespace slowlight
