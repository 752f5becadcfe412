#include "files/visibility.hpp"

#include <deque>

#include "files/paths.hpp"

namespace slowlight {
namespace {

// What C libraries and shells look up in /etc unasked. A host is another machine, so their absence is no
// news.
constexpr const char* kMachineSettings[] = {"bash*",    "bindresvport.*", "environment*", "ethers",
                                            "fstab",    "gai.conf",       "host.conf",    "hosts.*",
                                            "inputrc",  "ld.so.preload",  "localtime",    "netconfig",
                                            "networks", "profile*",       "selinux",      "timezone"};

// Each host has its own, empty but for the way to the experiment, its programs and their arguments.
constexpr const char* kMachineFolders[] = {"/dev", "/run"};
constexpr const char* kScratchFolders[] = {"/dev/shm", "/tmp", "/var/tmp"};

// Vim's and Emacs's, and what NFS leaves of a removed file. They come and go, and would change a listing.
constexpr const char* kPassingNames[] = {".*.sw[a-p]", ".#*", "#*#", ".nfs0*"};

// As the Slurm scripts name a job's log.
constexpr const char* kJobLogs[] = {"slowlight-job-[0-9]*.out"};

constexpr int kLinksFollowedMax = 40;

// Left by a native run in the experiment's folder. A guest that appended to it would report its rows again.
bool is_result(const std::string& name) {
  return name == "completions.csv" || name == "carried.csv" || name == "program_counters.csv" ||
         name == "series.csv" || name == "new_bytes.csv" || contract::names_a_stream(name);
}

// As a worker names a run's folder and its clock.
constexpr const char* kStateNames[] = {"run-????????????????", "clock-*-????"};

}  // namespace

Visibility::Visibility(const FilePolicy& policy, Originals& originals, Pinned pinned)
    : originals_(originals), pinned_(std::move(pinned)) {
  experiment_folder_ = follow(policy.experiment_folder).path;
  launch_folder_ = policy.launch_folder.empty() ? experiment_folder_ : Path(policy.launch_folder);
  shown_ = {experiment_folder_};
  add_anchor(policy.experiment_folder);
  for (const Path path : policy.shown) {
    shown_.push_back(follow(path).path);
    add_anchor(path);
  }
  for (const Path program : policy.programs) {
    shown_.push_back(follow(program).path);
    add_anchor(program);
    for (const Path& part : installation_of(follow(program.parent_path()).path))
      shown_.push_back(installed_.emplace_back(part));
  }
  for (const std::string& word : policy.words) {
    add_named(word, follow(word));
    for (const std::string& path : paths_in(word)) {
      if (path.starts_with('/') && !is_within(path, kWorkingFolder)) add_anchor(path);
      if (path != word) add_named(path, follow(path));
    }
  }
  for (const Path path : policy.to_miss)
    to_miss_.push_back(follow(path.parent_path()).path / path.filename());
  wanted_ = shown_;
  wanted_.insert(wanted_.end(), policy.shown.begin(), policy.shown.end());
  wanted_.insert(wanted_.end(), policy.programs.begin(), policy.programs.end());
  for (const Path path : policy.hidden) {
    // One that is made within another, during a sweep, may take the inode of an input that was deleted.
    if (is_within_any(path, hidden_)) continue;
    const auto& entry = originals_.entry(hidden_.emplace_back(follow(path).path));
    if (entry.exists()) hidden_files_.emplace_back(entry.status.st_dev, entry.status.st_ino);
  }
}

// Of a pin it has only the kind and a link's target.
Originals::Entry Visibility::entry(const Path& path) const {
  const bool is_working =
      !experiment_folder_.empty() && path != experiment_folder_ && is_within(path, experiment_folder_);
  const Pin* pin =
      is_working ? pinned_(Path(kWorkingFolder) / path.lexically_relative(experiment_folder_)) : nullptr;
  if (pin == nullptr) pin = pinned_(path);
  if (pin == nullptr || pin->kind == EntryKind::kMissing) return originals_.entry(path);
  Originals::Entry pinned{.link_target = pin->link_target};
  pinned.status.st_mode = S_IROTH | (is_file(*pin)                   ? S_IFREG
                                     : pin->kind == EntryKind::kLink ? S_IFLNK
                                                                     : S_IFDIR);
  return pinned;
}

// From the experiment's folder. What follows a part that is missing is taken as it is written.
Visibility::Found Visibility::follow(const Path& path) const {
  std::deque<Path> parts(path.begin(), path.end());
  Found at{experiment_folder_, S_IFDIR};
  for (int links = 0; !parts.empty();) {
    const Path part = std::move(parts.front());
    parts.pop_front();
    if (part.empty() || part == ".") continue;
    const Path next = part == ".." ? at.path.parent_path() : at.path / part;
    const Originals::Entry found = S_ISDIR(at.mode) ? entry(next) : Originals::Entry{};
    if (S_ISLNK(found.status.st_mode) && ++links <= kLinksFollowedMax) {
      const Path target = found.link_target;
      parts.insert(parts.begin(), target.begin(), target.end());
    } else {
      at = {next, found.status.st_mode};
    }
  }
  return at;
}

// The system's own secrets, which only some users may read, need `show`.
void Visibility::add_named(const Path& path, const Found& file) {
  if (!S_ISREG(file.mode)) return;
  const bool is_systems = is_within(file.path, "/etc") || is_within(file.path, "/run");
  if (is_systems && !(file.mode & S_IROTH)) return;
  if (named_.insert(file.path).second && !is_within_any(file.path, shown_)) add_anchor(file.path);
  if (file.path != (experiment_folder_ / path).lexically_normal()) add_anchor(experiment_folder_ / path);
}

void Visibility::add_anchor(const Path& path) {
  anchors_.push_back(path.lexically_normal());
  anchors_.push_back(follow(path).path);
}

Path Visibility::real_path(const std::string& guest_path) const {
  if (!is_within(guest_path, kWorkingFolder)) return after_move(guest_path);
  if (guest_path == kWorkingFolder) return experiment_folder_;
  return experiment_folder_ / guest_path.substr(kWorkingFolder.size() + 1);
}

// Guests go on knowing a project by the place that it had at launch. What they reach by going up has moved
// with it, but not what the experiment names outright.
Path Visibility::after_move(const Path& path) const {
  if (launch_folder_ == experiment_folder_) return path;
  Path then = launch_folder_;
  Path now = experiment_folder_;
  for (; !is_within(path, then); then = then.parent_path()) now = now.parent_path();
  if (!then.has_filename() || then == now) return path;
  if (path == then) return now;
  if (!is_within(path, launch_folder_) && is_named_outright(path)) return path;
  const Path below = path.lexically_relative(then);
  const Path& first = *below.begin();
  const bool is_left = then != launch_folder_ && !holds(now, first.c_str()) && holds(then, first.c_str());
  return is_left ? path : now / below;
}

bool Visibility::is_named_outright(const Path& path) const {
  return leads_to_any(path, anchors_) || is_within_any(path, shown_);
}

bool Visibility::has_stayed(const Path& then, const Path& now) const {
  return is_named_outright(then) && !is_asked_for(now) && !originals_.entry(now).exists();
}

bool Visibility::is_own(const Path& path, const struct stat& status) const {
  return is_within_any(path, hidden_) ||
         std::ranges::count(hidden_files_, std::pair(status.st_dev, status.st_ino)) != 0;
}

bool Visibility::is_workers(const Path& folder) const {
  return S_ISREG(originals_.entry(folder / "id").status.st_mode) &&
         originals_.nature(folder / "id") == Nature::kRecord;
}

// Of any worker, or of the Slurm script for sweeps. The user's other files may lie beside it.
bool Visibility::is_state(const Path& path, const struct stat& status) const {
  if (leads_to_any(path, shown_) || (is_software(path) && !is_within_any(path, shown_))) return false;
  if ((path.filename() == "id" || matches_any(path.filename(), kStateNames)) &&
      is_workers(path.parent_path()))
    return true;
  if (!S_ISDIR(status.st_mode)) return false;
  if (matches_any(path.filename(), kStateNames) && holds(path, "checkpoints") && holds(path, "pages"))
    return true;
  return (holds(path, "turn") && holds(path, "head") && path.extension() == ".state") ||
         (is_within_any(path, shown_) && !leads_to_any(path, anchors_) && is_workers(path));
}

bool Visibility::held_at_launch(const Path& folder, const char* name) const {
  const Originals::Entry& entry = originals_.entry(folder / name);
  return entry.exists() ? entry.change != Change::kAdded : entry.change == Change::kChanged;
}

bool Visibility::is_secret(const Path& path, const struct stat& status) const {
  if (has_secret_name(path)) return true;
  if (S_ISDIR(status.st_mode)) {
    const auto held = [&](const char* name) { return held_at_launch(path, name); };
    return held(kReplayMarker) || held(kFiguresMarker) || held(kPackMarker) ||
           (held(kSweepTable) && held("lock")) ||
           (held("committed") && held("committed/lock")) ||  // all that a standby's has at first
           (held("summary.json") && (held("experiment.yaml") || held("epochs.csv")));
  }
  if (path.filename() == "token") return true;
  return S_ISREG(status.st_mode) && is_asked_for(path) && is_secret_file(path);
}

bool Visibility::is_secret_file(const Path& path) const {
  if (!named_.contains(path) && is_data(path) && has_secret_settings_name(path)) return true;
  const Nature nature = originals_.nature(path);
  return nature == Nature::kPrivateKey || (nature == Nature::kReport && !named_.contains(path)) ||
         (nature == Nature::kTextWithKey && !named_.contains(path) && !has_source_name(path));
}

bool Visibility::is_asked_for(const Path& path) const {
  return is_within_any(path, shown_) || named_.contains(path);
}

bool Visibility::is_offered(const Path& path) const {
  const auto named = named_.lower_bound(path);
  return is_within_any(path, shown_) || leads_to_any(path, shown_) ||
         (named != named_.end() && is_within(*named, path));
}

std::set<std::string> Visibility::offered_in(const Path& folder) const {
  std::set<std::string> names;
  const auto add = [&](const Path& place) {
    if (place != folder && is_within(place, folder)) names.insert(*place.lexically_relative(folder).begin());
  };
  std::ranges::for_each(shown_, add);
  std::ranges::for_each(named_, add);
  return names;
}

std::set<Path> Visibility::naming_passages() const {
  std::set<Path> folders;
  for (const Path& place : places()) {
    if (is_asked_for(place) && may_hold_neighbours(place.parent_path())) folders.insert(place.parent_path());
  }
  return folders;
}

// A project may lie in /var/lib/NAME, say.
bool Visibility::is_machines_state(const Path& path) const {
  if (!is_within(path, "/var") || is_offered(path)) return false;
  Path area = path;
  while (std::distance(area.begin(), area.end()) > 4) area = area.parent_path();
  return !leads_to_any(area, anchors_);
}

bool Visibility::is_data(const Path& path) const {
  return is_within(path, experiment_folder_) || (!is_software(path) && !is_within_any(path, installed_));
}

Path Visibility::pack() const {
  for (Path above = experiment_folder_; above.has_filename(); above = above.parent_path()) {
    if (holds(above, kPackMarker)) return above;
  }
  return {};
}

bool Visibility::is_users(const Path& path, mode_t mode) const {
  const Path folder = path.parent_path();
  const auto is_around = [&](const Path& part) { return is_within(path, part.parent_path()); };
  if (is_within(path, experiment_folder_)) return true;
  // Its author's runs missed that path, and what its reader keeps private is no part of it.
  if ((mode & S_IROTH) == 0 && !pack().empty()) return false;
  return (is_data(path) || (mode & S_IROTH) == 0) && folder.has_filename() && !is_private(folder) &&
         !is_within(path, "/etc") && !is_within(path, "/run") && !is_machines_state(path) &&
         std::ranges::none_of(installed_, is_around);
}

bool Visibility::may_hold_neighbours(const Path& folder) const {
  return is_passage(folder) && !is_under_hide(folder) && is_users(folder / "any", S_IROTH);
}

bool Visibility::could_name(const Path& path) const {
  return may_hold_neighbours(path.parent_path()) && !is_asked_for(path) && could_list(path) &&
         could_withhold(path);
}

bool Visibility::is_neighbour(const Path& path, const struct stat& status, Sight sight) const {
  if ((sight != Sight::kWithheld && sight != Sight::kReachable) || !could_name(path) ||
      !is_users(path, status.st_mode) || is_secret(path, status))
    return false;
  if (S_ISDIR(status.st_mode)) return leads_to_any(path, anchors_) || !is_workers(path);
  return sight == Sight::kReachable || !S_ISREG(status.st_mode) || !is_secret_file(path);
}

// The group's rights are left out where a copy would get another group.
uint32_t Visibility::private_mode(const Path& path, const struct stat& status) const {
  if ((status.st_mode & S_IROTH) != 0 || S_ISLNK(status.st_mode) || path == experiment_folder_ ||
      is_within(experiment_folder_, path) || !is_asked_for(path) || !is_data(path))
    return 0;
  const bool is_for_group = (mode_for_copy(path, path.parent_path()) & S_IRGRP) != 0;
  return (status.st_mode & (is_for_group ? ACCESSPERMS : S_IRWXU)) | S_IRUSR;
}

bool Visibility::is_private(const Path& folder) {
  return matches_any(folder, kMachineFolders) || matches_any(folder, kScratchFolders);
}

bool Visibility::is_passage(const Path& folder) const {
  return !is_within_any(folder, shown_) && !is_software(folder);
}

// A folder around the experiment's covers only what programs were not given, so an argument counts there, and
// so does the system's software.
bool Visibility::is_covered(const Path& path, bool counts_arguments) const {
  return std::ranges::any_of(to_miss_, [&](const Path& hidden) {
    if (!is_within(path, hidden)) return false;
    const auto spares_it = [&](const Path& place) {
      return place != hidden && is_within(place, hidden) &&
             (is_within(path, place) || is_within(place, path));
    };
    if (std::ranges::any_of(counts_arguments ? wanted_ : shown_, spares_it)) return false;
    if (!is_within(experiment_folder_, hidden)) return true;
    return !(hidden.parent_path() == "/" && is_software(path)) &&
           !(counts_arguments && std::ranges::any_of(named_, spares_it));
  });
}

bool Visibility::is_under_hide(const Path& folder) const { return is_within_any(folder, to_miss_); }

std::vector<Path> Visibility::places() const {
  std::vector<Path> places = shown_;
  places.insert(places.end(), named_.begin(), named_.end());
  places.insert(places.end(), to_miss_.begin(), to_miss_.end());
  return places;
}

Visibility::Given Visibility::given_since(const Visibility& before) const {
  const auto add = [](const auto& now, const auto& then, std::vector<Path>& added) {
    const std::set<Path> known(then.begin(), then.end());
    std::ranges::copy_if(now, back_inserter(added), [&](const Path& each) { return !known.contains(each); });
  };
  Given given;
  add(wanted_, before.wanted_, given.opened);
  add(named_, before.named_, given.named);
  add(anchors_, before.anchors_, given.named);
  return given;
}

// Nothing where it depends on what lies there.
std::optional<Sight> Visibility::sight_by_place(const Path& path) const {
  if (is_within_any(path, hidden_) || is_within(path, "/proc") || is_within(path, "/sys"))
    return Sight::kHidden;
  if (must_be_missed(path)) return Sight::kHidden;
  if (path.parent_path() == experiment_folder_ && is_result(path.filename()) && !leads_to_any(path, shown_))
    return Sight::kWithheld;
  if (path.filename() == kEmptyFolderMarker) return Sight::kHidden;
  if (matches_any(path.filename(), kJobLogs) && !named_.contains(path)) return Sight::kHidden;
  if (is_asked_for(path) || is_software(path) || leads_to_any(path, shown_) || leads_to_any(path, anchors_))
    return std::nullopt;
  // Python compiles a module anew if it misses this, so no answer depends on it.
  if (path.filename() == "__pycache__") return Sight::kHidden;
  if (matches_any(path.parent_path(), kMachineFolders)) return Sight::kHidden;
  if (matches_any(path.parent_path(), kScratchFolders)) return Sight::kWithheld;
  if (path.parent_path() == "/etc")
    return matches_any(path.filename(), kMachineSettings) ? Sight::kHidden : Sight::kWithheld;
  return std::nullopt;
}

bool Visibility::could_show(const Path& path) const {
  return !sight_by_place(path) && !is_machines_state(path) &&
         (leads_to_any(path, shown_) || !has_secret_name(path));
}

bool Visibility::could_withhold(const Path& path) const {
  const std::optional<Sight> sight = sight_by_place(path);
  return is_data(path) && !is_machines_state(path) && !is_passing(path) && !is_covered(path, false) &&
         (!sight || (sight == Sight::kWithheld && is_asked_for(path)));
}

bool Visibility::could_list(const Path& path) const { return could_show(path) && !is_passing(path); }

bool Visibility::is_passing(const Path& path) const {
  return matches_any(path.filename(), kPassingNames) && !named_.contains(path) && !leads_to_any(path, shown_);
}

Sight Visibility::sight(const Path& path, const struct stat& status) const {
  const bool is_file = S_ISREG(status.st_mode);
  if (!is_file && !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode)) return Sight::kHidden;
  if (is_own(path, status)) return Sight::kHidden;
  if (const auto sight = sight_by_place(path)) return *sight;
  if (is_state(path, status)) return Sight::kHidden;
  if (!leads_to_any(path, shown_) && is_secret(path, status))
    return is_covered(path, false) ? Sight::kHidden : Sight::kWithheld;
  if (is_asked_for(path)) return is_passing(path) ? Sight::kReachable : Sight::kListed;
  if (is_software(path))
    return (status.st_mode & S_IROTH) != 0 || leads_to_any(path, shown_) ? Sight::kListed : Sight::kWithheld;
  if (!is_file) return Sight::kReachable;
  // A program that is gone, or is being written, was one at launch for all that is known: the run aborts.
  const Nature nature = originals_.nature(path);
  const bool is_executable = (status.st_mode & S_IXUSR) != 0;
  const bool may_be_unfinished =
      is_executable || status.st_size == 0 || path.filename().native().find(".so") != std::string::npos;
  const bool may_have_been =
      nature == Nature::kGone || (may_be_unfinished && originals_.entry(path).change == Change::kChanged);
  const bool is_program = nature == Nature::kBinary || (nature == Nature::kScript && is_executable) ||
                          (may_have_been && !is_machines_state(path));
  return is_program ? Sight::kReachable : Sight::kWithheld;
}

}  // namespace slowlight
