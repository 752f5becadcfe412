#include "cluster/inputs/identity.hpp"

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/guest_paths.hpp"
#include "base/percent_escape.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "earlier/inputs.hpp"
#include "experiment/executable.hpp"
#include "experiment/own_switch.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

using Json = nlohmann::ordered_json;

const std::string kEntry = "entry ";
const std::string kContent = "content ";
const std::string kPlace = "place ";
constexpr uint32_t kLastModelWithoutPlaces = 5;  // but those behind links
constexpr uint32_t kLastModelWithOwnFolders = 14;

// Each host has its own, so no guest asks about the launching machine's. They are pinned on the way to a
// file.
constexpr const char* kHostsFolders[] = {"/dev", "/dev/shm", "/etc",     "/run",
                                         "/tmp", "/var",     "/var/log", "/var/tmp"};

std::string hash_of(ByteView bytes) { return blob_id(bytes).name().data(); }

std::string path_in(const std::string& question) { return question.substr(question.find(' ') + 1); }

bool is_below(const std::string& path, const std::string& folder) { return path.starts_with(folder + '/'); }

// Up to model 5, a name in the root could lead to any real place above the experiment's folder.
bool is_earlier_stand_in(const Pin& pin) {
  return pin.size == contract::kStandInSize && pin.link_target.starts_with('/');
}

std::string answer_in(const Pin& pin, const Path& folder) {
  if (pin.question == FileQuestion::kContent) return pin.blob ? pin.blob.name().data() : "unreadable";
  if (is_earlier_stand_in(pin))
    return percent_escaped(Path(pin.link_target).lexically_relative(folder).string());
  if (pin.kind == EntryKind::kLink) return "a link to " + percent_escaped(pin.link_target);
  const std::string mode = private_mode(pin) != 0 ? ' ' + pin.link_target : "";
  if (!is_file(pin)) return pin.kind == EntryKind::kFolder ? "a folder" + mode : "missing";
  return fmt::format("a {}{} of {} bytes{}", pin.kind == EntryKind::kProgram ? "program" : "file", mode,
                     pin.size, pin.modified_s == 0 ? "" : fmt::format(", dated {}", pin.modified_s));
}

// Guests name most files in a way that moves with the experiment. They learn a real place in two ways: from a
// program that was found by its name, and by going up from their working folder.
class Places {
 public:
  Places(const Experiment& experiment, uint32_t model) : folder_(experiment.folder) {
    for (size_t index = 0; index < experiment.programs.size(); ++index) {
      const ProgramSettings& program = experiment.programs[index];
      if (program.argv.at(0).find('/') == std::string::npos) {
        found_.emplace_back(fmt::format("programs.{}", index), program.executable);
        if (model > kLastModelWithoutPlaces && !program.is_bundled) told_.insert(program.executable);
      }
      if (program.own_folder != OwnFolder::kNowhere)
        searched_.emplace_back(fmt::format("programs.{}/../", index),
                               Path(program.executable).remove_filename());
    }
    for (const std::string& file : kernel_files(experiment.host))
      found_.emplace_back(fmt::format("kernel.{}", found_.size()), file);
  }

  void note(const Pin& pin) { went_up_ |= pin.path == contract::kWayUp || is_earlier_stand_in(pin); }

  bool is_found_program(const std::string& path) const {
    return std::ranges::count(found_, path, &Found::second) > 0;
  }

  // Nothing for a mere step on the way to such a place.
  std::optional<std::string> name_of(const Pin& pin) const {
    const bool is_step = pin.kind == EntryKind::kFolder && pin.question == FileQuestion::kEntry;
    if (is_below(pin.path + '/', std::string(contract::kWayUp)) ||
        is_below(pin.path + '/', std::string(contract::kOwnPlace)) ||
        is_below(pin.path, std::string(contract::kGivenInFull)) ||
        (is_step && is_below(folder_ + '/', pin.path)))
      return std::nullopt;
    for (const auto& [name, path] : found_) {
      if (pin.path == path) return name;
      if (is_step && is_below(path, pin.path)) return std::nullopt;
    }
    const std::string top = folder_.substr(0, folder_.find('/', 1));
    if (went_up_ && is_below(pin.path + '/', top))
      return "./" + Path(pin.path).lexically_relative(folder_).string();
    for (const auto& [name, folder] : searched_) {
      if (pin.path.starts_with(folder)) return name + pin.path.substr(folder.size());
    }
    return pin.path;
  }

  // A program's place counts if it is told that, or lies behind a link and so is read under another path.
  void add_places(const Pin& pin, std::map<std::string, std::string>& read) const {
    for (const auto& [name, path] : found_) {
      if ((pin.path == path && told_.contains(path)) ||
          (pin.kind == EntryKind::kLink && is_below(path + '/', pin.path)))
        read.emplace(kPlace + name, percent_escaped(path));
    }
  }

  std::string path_of(const std::string& name, const Path& folder) const {
    if (const auto found = std::ranges::find(found_, name, &Found::first); found != found_.end())
      return found->second;
    for (const auto& [start, searched] : searched_) {
      if (name.starts_with(start)) return searched + name.substr(start.size());
    }
    if (name == contract::kPlaceUsed) return name;
    const Path path = (folder / name).lexically_normal();
    return path.has_filename() ? path : path.parent_path();
  }

 private:
  using Found = std::pair<std::string, std::string>;  // its name here, and its path

  std::string folder_;
  std::vector<Found> found_;
  std::vector<Found> searched_;  // the folders of those, where they are on the guests' PATH
  std::set<std::string> told_;   // the paths of those that know where they lie
  bool went_up_ = false;
};

// What the launch pinned only in case counts once a guest has asked, which puts it in a manifest too. But an
// unfinished run may yet use its programs, and model 1 did not record the asking.
Pins pins_read(const RunInputs& inputs, const History& history, const Places& places) {
  Pins pins;
  for (const Pin& pin : history.run.pins) {
    if (!pin.blob || !is_file(pin)) continue;
    const bool is_own = is_below(pin.path, std::string(kWorkingFolder)) || places.is_found_program(pin.path);
    if (model_of(inputs, history) == 1 || (is_own && !history.is_complete())) pins.push_back(pin);
  }
  history.epochs.add_pins_to(pins);
  return pins;
}

std::optional<Identity> load_file(const Path& folder) try {
  if (!exists(folder / kIdentityFile)) return std::nullopt;  // a process's first exception takes 10 ms
  const Json json = Json::parse(std::ifstream(folder / kIdentityFile));
  Identity identity{json.at("model"), json.at("seed"), json.at("settings"), json.at("read")};
  if (identity.hash() != Json::parse(std::ifstream(folder / "summary.json")).at("identity"))
    return std::nullopt;
  return identity;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace

uint32_t model_of(const RunInputs& inputs, const History& history) {
  return std::max(inputs.model, history.model);
}

// Where programs and shown files lie matters only through what guests then read.
Identity Identity::of(const Experiment& experiment, uint32_t model) {
  Experiment settings = experiment;
  settings.seed = 0;
  forget_drawn_faults(settings);
  if (settings.traffic) {
    number_waits_by_position(*settings.traffic);
    settings.traffic->seed = 0;
    settings.traffic->stop = settings.stop;
  }
  settings.folder = settings.resolved_yaml = "";
  settings.show.clear();
  settings.hide.clear();
  for (ProgramSettings& program : settings.programs) program.executable.clear();
  forget_kernels_places(settings.host);
  forget_switch_files(settings.switches);
  if (auto& rdma = settings.host.rdma; rdma && rdma->code)
    rdma->transport = std::exchange(rdma->code, {})->hash;
  return {.model = model,
          .seed = experiment.seed,
          .settings = hash_of(earlier::encode_settings(std::move(settings), model))};
}

Identity Identity::of(const RunInputs& inputs, const History& history, const Identity* earlier) {
  const uint32_t model = model_of(inputs, history);
  Identity identity = earlier != nullptr && earlier->model == model
                          ? Identity{model, earlier->seed, earlier->settings}
                          : of(inputs.experiment, model);
  Places places(inputs.experiment, model);
  const Pins pins = pins_read(inputs, history, places);
  for (const Pin& pin : pins) places.note(pin);
  for (const Pin& pin : pins) {
    if (model > kLastModelWithOwnFolders && pin.question == FileQuestion::kEntry &&
        std::ranges::count(kHostsFolders, pin.path) > 0)
      continue;
    places.add_places(pin, identity.read);
    if (const auto name = places.name_of(pin))
      identity.read.emplace(
          (pin.question == FileQuestion::kEntry ? kEntry : kContent) + percent_escaped(*name),
          answer_in(pin, inputs.experiment.folder));
  }
  return identity;
}

std::optional<Identity> Identity::of_folder(const Path& folder) {
  if (auto identity = load_file(folder)) return identity;
  if (!is_directory(folder / kLedgerFolder)) return std::nullopt;
  EpochDisk ledger(folder / kLedgerFolder);
  const auto history = load_manifests(ledger);
  return history ? std::optional(of(decode_inputs(history->run.inputs), *history)) : std::nullopt;
}

std::string Identity::hash() const { return hash_of(json()); }

std::string Identity::json() const {
  return nlohmann::json{{"model", model}, {"seed", seed}, {"settings", settings}, {"read", read}}.dump(1) +
         '\n';
}

std::optional<std::string> Identity::first_conflict(const Identity& other) const {
  for (const auto& [question, answer] : read) {
    const auto theirs = other.read.find(question);
    if (theirs != other.read.end() && theirs->second != answer) return path_in(question);
  }
  return std::nullopt;
}

std::optional<std::string> Identity::first_change(const Experiment& experiment, FileStore& files,
                                                  const Path& then, FileStore& moved) const {
  const Places places(experiment, model);
  for (const auto& [question, answer] : read) {
    const std::string name = percent_unescaped(path_in(question));
    const std::string path = places.path_of(name, then);
    if (question.starts_with(kPlace)) {
      if (percent_escaped(path) != answer) return "the place of " + percent_unescaped(answer);
      continue;
    }
    const FileQuestion asked = question.starts_with(kEntry) ? FileQuestion::kEntry : FileQuestion::kContent;
    const auto change_in = [&, &held = answer](FileStore& store,
                                               const std::string& at) -> std::optional<std::string> {
      const Pin now = store.ask(asked, at);
      if (answer_in(now, experiment.folder) == held) return std::nullopt;
      if (at == contract::kPlaceUsed) return "its own files by the real path of the experiment's folder";
      const std::string real = store.real_path(at);
      return now.kind == EntryKind::kFolder ? "the list of files in " + real : real;
    };
    // The name does not tell what moved with the project from what guests found by its absolute path. So
    // where a new run may read either, both count.
    const bool went_up = name.starts_with("./");
    if (auto change = change_in(went_up ? moved : files, path)) return change;
    const std::string here = went_up ? places.path_of(name, experiment.folder) : path;
    if (here == path || moved.real_path(path) != path || files.has_stayed(path, here)) continue;
    if (auto change = change_in(files, here)) return change;
  }
  return std::nullopt;
}

}  // namespace slowlight
