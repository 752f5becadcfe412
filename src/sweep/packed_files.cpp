#include "sweep/packed_files.hpp"

#include "base/guest_paths.hpp"
#include "experiment/executable.hpp"
#include "experiment/input_files.hpp"
#include "files/paths.hpp"
#include "files/secrets.hpp"
#include "files/stand_ins.hpp"
#include "files/visibility.hpp"

namespace slowlight {
namespace {

// As in "/", "home" and "me". A relative path between two places below that does not name their owner.
constexpr ptrdiff_t kHomeParts = 3;

constexpr std::string_view kOutside = "outside-";

// Of a path that is absolute, or as it is packed. What the experiment's folder holds is named as it is.
bool names_the_user(const Path& path) {
  const char* user = getenv("USER");
  const std::string plain = path.lexically_normal();
  const bool leaves = plain.starts_with('/') || plain.starts_with("..") || plain.starts_with(kOutside);
  return user != nullptr && *user != 0 && leaves && !is_software(path) &&
         std::count(path.begin(), path.end(), user) != 0;
}

void refuse_users_name(const Path& path, bool is_only_listed = false) {
  if (!names_the_user(path)) return;
  throw InputError(
      "the pack would have your user name, in {}. {}, and sweep again.", path.string(),
      is_only_listed
          ? "Programs only listed it. Put its folder under `hide` and the wanted files there under `show`"
          : "Reach that through a link in the experiment's folder");
}

// A project may lie in one of these, among the software. The longest come first.
constexpr const char* kShelves[] = {"/usr/local/src", "/usr/local/share", "/usr/local",
                                    "/usr/src",       "/usr/share",       "/opt"};

constexpr int kPackedLinksMax = 40;

// With each program and the links to it, since the settings need even one that never started. They need no
// interpreter that was only put on the PATH.
Pins pins_to_pack(const StoredInputs& run) {
  std::set<std::string> programs(run.inputs.policy.programs.begin(), run.inputs.policy.programs.end());
  for (const auto& [question, answer] : run.answers) {
    if (asks_for_interpreter(question)) programs.erase(answer);
  }
  for (const ProgramSettings& program : run.inputs.experiment.programs) programs.insert(program.executable);
  Pins pins = run.asked;
  for (const std::string& program : programs) {
    const Path path = run.follow(program, pins);
    const auto file =
        std::ranges::find_if(run.pins, [&](const Pin& pin) { return pin.blob && pin.path == path; });
    if (file != run.pins.end()) pins.push_back(*file);
  }
  return pins;
}

// Whether it is a transport's source that includes files of the user's, which lie beside its real place.
bool has_own_headers(const StoredInputs& run, const Path& file) {
  const auto headers = run.answers.find(InputFiles::headers_question(file));
  return headers != run.answers.end() && !headers->second.empty() &&
         !decode<std::vector<std::string>>(headers->second).empty();
}

}  // namespace

void PackedFiles::add(const StoredInputs& run, const Document& settings) {
  folder_ = run.inputs.experiment.folder;
  std::set<std::string> places;
  used_ = recorded(run, contract::kUsedInFull);
  used_.insert(used_.end(), run.inputs.policy.programs.begin(), run.inputs.policy.programs.end());
  std::erase_if(used_, [&](const Path& path) { return is_readers(run, path); });
  std::vector<Path> told, untold;
  for (const Document& setting : settings.children)
    note_paths(run, setting, places, setting.key == "programs" || setting.key == "vars" ? told : untold);
  add_texts(run, places);
  const Pins pins = pins_to_pack(run);
  // A link may lead to an outside folder with further links.
  for (size_t known = SIZE_MAX; std::exchange(known, outside_.size()) != outside_.size();) {
    for (const Pin& pin : pins) add_link(run, pin);
  }
  for (const Pin& pin : pins) {
    add_pin(run, pin);
    if (pin.kind == EntryKind::kFolder && pin.blob) add_listed(run, pin);
  }
  refuse_fixed_paths(run, std::move(told));
  for (const Path& folder : recorded(run, contract::kUsedOnWayDown)) {
    refuse_users_name(".." / folder.filename());
    ways_down_.insert(folder);
  }
}

// A setting's path may go up, and come back by a folder's name. A name that is in the pack anyway gives
// nothing away.
void PackedFiles::note_ways_down(std::string_view text) {
  if (text.find("..") == text.npos) return;
  std::string words(text);
  std::ranges::replace(words, '/', ' ');
  const std::vector<std::string> names = paths_in(words);
  for (Path folder = folder_;
       folder.has_filename() && folder != owners_home() && !names_the_user(".." / folder.filename());
       folder = folder.parent_path()) {
    if (std::ranges::count(names, folder.filename().native()) > 0) ways_down_.insert(folder);
  }
}

// Deep enough for all paths that go up from it.
Path PackedFiles::place_of_folder() const {
  ptrdiff_t depth = 0;
  for (const auto& [path, file] : files_)
    depth = std::max({depth, std::count(path.begin(), path.end(), ".."),
                      std::count(file.target.begin(), file.target.end(), "..")});
  Path place, folder = folder_;
  for (ptrdiff_t level = 0; level < depth || is_within_any(folder, ways_down_);
       ++level, folder = folder.parent_path()) {
    const Path name = ways_down_.contains(folder) ? folder.filename() : Path(fmt::format("_{}", level));
    place = place.empty() ? name : name / place;
  }
  return place;
}

Path PackedFiles::behind_links(Path path) const {
  for (int links = 0; links < kPackedLinksMax; ++links) {
    const auto link = std::ranges::find_if(files_, [&](const auto& each) {
      return each.second.pin.kind == EntryKind::kLink && is_within(path, each.first);
    });
    if (link == files_.end()) break;
    path = Path(link->second.target.native() + path.native().substr(link->first.native().size()))
               .lexically_normal();
  }
  return path;
}

Bytes PackedFiles::bytes_of(const File& file) {
  if (file.known != Known::kAll) return file.known == Known::kText ? file.text : Bytes(kStandInText);
  auto bytes = BlobFolder(file.copy.parent_path()).read(file.pin.blob);
  if (!bytes) throw InputError("{} is missing or damaged. Run the sweep afresh.", file.copy.string());
  return std::move(*bytes);
}

// Links come last, so that nothing is written through one.
Path PackedFiles::write(const Path& root) {
  for (auto& [name, text] : texts_) {
    const Path path = behind_links(name);
    if (path.is_relative() && path != text.target) keep(path, std::move(text));
  }
  Path home = place_of_folder();
  const auto place_of = [&](const Path& path) { return (root / home / path).lexically_normal(); };
  create_directories(root / home);
  std::vector<Path> folders = {root / home};
  for (const auto& [path, file] : files_) {
    const Path place = place_of(path);
    const auto next = files_.upper_bound(path);
    const bool is_only_listed =
        file.known == Known::kName && (next == files_.end() || !is_within(next->first, path));
    for (const Path& name : {path, file.target}) refuse_users_name(name, is_only_listed);
    create_directories(file.pin.kind == EntryKind::kFolder ? folders.emplace_back(place)
                                                           : place.parent_path());
    if (file.known == Known::kName && !file.copy.empty()) close_like(file.copy, root);
    if (file.pin.kind == EntryKind::kLink || file.pin.kind == EntryKind::kFolder) continue;
    const Bytes bytes = bytes_of(file);
    if (file.known >= Known::kText) close_like(file.copy, root);
    replace_file(place, bytes);
    if (file.known < Known::kText) resize_file(place, file.pin.size);
    permissions(place, static_cast<fs::perms>(file.pin.kind == EntryKind::kProgram ? 0755 : 0644));
  }
  for (const auto& [path, file] : files_) {
    const Path place = place_of(path);
    if (file.pin.kind != EntryKind::kLink || exists(place)) continue;
    create_symlink(file.keeps_text ? Path(file.pin.link_target)
                   : file.target.is_absolute()
                       ? file.target
                       : place_of(file.target).lexically_relative(place.parent_path()),
                   place);
  }
  for (const Path& folder : folders) {
    if (is_empty(folder)) replace_file(folder / kEmptyFolderMarker, "");
  }
  for (const Path& folder : std::span(folders).subspan(1)) permissions(folder, static_cast<fs::perms>(0755));
  for (const auto& [path, mode] : private_modes_) {
    if (files_.contains(path)) permissions(place_of(path), static_cast<fs::perms>(mode));
  }
  return home;
}

std::string PackedFiles::list_stand_ins(const Path& pack, const Path& home) const {
  const auto place_of = [&](const Path& path) { return (home / path / "").lexically_normal().parent_path(); };
  std::string lines;
  std::set<Path> unlisted = {place_of("")};
  for (const auto& [path, file] : files_) {
    const Path place = place_of(path);
    const bool is_folder = file.pin.kind == EntryKind::kFolder;
    for (Path folder = is_folder ? place : place.parent_path();
         folder.has_filename() && !is_within(home, folder); folder = folder.parent_path())
      unlisted.insert(folder);
    if (is_folder || file.known >= Known::kText || file.pin.kind == EntryKind::kLink) continue;
    lines +=
        StandIns::line_for(place, file.known == Known::kName ? StandIns::Kept::kName : StandIns::Kept::kSize);
  }
  for (const Path& path : listed_) unlisted.erase(place_of(path));
  for (const Path& folder : unlisted) {
    const size_t names = std::distance(fs::directory_iterator(pack / folder), {});
    lines += StandIns::line_for_folder(folder, names - exists(pack / folder / kEmptyFolderMarker));
  }
  return lines;
}

void PackedFiles::refuse_paths_in(std::string_view text, const Path& file) const {
  std::set<Path> paths = renamed_;
  paths.insert(left_out_.begin(), left_out_.end());
  if (folder_.parent_path() != "/") paths.insert(folder_);  // hosts have a /tmp of their own
  if (const auto home = owners_home()) paths.insert(*home / "");
  for (const auto& [path, packed] : files_) paths.insert((folder_ / path).lexically_normal());
  for (const Path& path : paths) {
    if (text.find(path.native()) == text.npos) continue;
    throw InputError(
        "{} has the path {} where it cannot be replaced. Give it from the experiment's folder, and sweep "
        "again.",
        file.string(), path.string());
  }
  std::string words(text);
  std::ranges::replace_if(
      words, [](char c) { return strchr("[]{}", c) != nullptr; }, ' ');
  for (const std::string& word : paths_in(words)) refuse_users_name(word);
}

std::optional<Path> PackedFiles::owners_home() const {
  Path home;
  ptrdiff_t parts = 0;
  for (const Path& part : folder_) {
    home /= part;
    if (++parts == kHomeParts && !is_software(home)) return home;
  }
  return {};
}

bool PackedFiles::is_in_home(const Path& path) const {
  return is_within(path, owners_home().value_or(folder_));
}

bool PackedFiles::is_installed(const Path& path) const {
  const auto* shelf = std::ranges::find_if(
      kShelves, [&](const char* each) { return is_within(folder_.parent_path(), each); });
  const Path project =
      shelf != std::end(kShelves) ? *shelf / *folder_.lexically_relative(*shelf).begin() : folder_;
  return is_software(path) && !is_within(path, project);
}

// Returns whether it is to be replaced.
bool PackedFiles::note_path(const StoredInputs& run, const std::string& text) {
  const Path path = (Path(text) / "").lexically_normal().parent_path();
  if (!path.is_absolute() || is_installed(path) || after_working_folder(text)) return false;
  const bool is_private =
      ((owners_home() && is_in_home(path)) || names_the_user(path)) && paths_in(text) == std::vector{text};
  const bool was_used = path.has_filename() && !Visibility::is_private(path) && leads_to_any(path, used_);
  if (!is_private && !was_used && !run.answers.contains(InputFiles::place_question(text))) return false;
  renamed_.insert(text);
  note_absolute(path);
  return true;
}

void PackedFiles::note_absolute(const Path& path) {
  const bool is_near = is_in_home(path) && !names_the_user(path.lexically_relative(folder_));
  if (!is_near && !is_within_any(path, outside_))
    outside_.push_back(names_the_user(".." / path.filename()) ? path : path.parent_path());
}

Path PackedFiles::packed_name(const Path& named) const {
  const Path path = named.lexically_normal();
  for (size_t index = 0; index < outside_.size() && !is_within(named, folder_); ++index) {
    if (is_within(path, outside_[index]))
      return fmt::format("{}{}", kOutside, index + 1) / path.lexically_relative(outside_[index]);
  }
  return path.lexically_relative(folder_);
}

// Each goes where the experiment names it, which may have been a link. Included files are in the settings
// already, and may hold more than was run.
void PackedFiles::add_texts(const StoredInputs& run, const std::set<std::string>& places) {
  const std::string asks_place = InputFiles::place_question("");
  std::multimap<Path, Path> names;
  for (const auto& [question, answer] : run.answers) {
    if (question.starts_with(asks_place)) names.emplace(answer, question.substr(asks_place.size()));
  }
  for (const auto& [question, answer] : run.answers) {
    const auto file = InputFiles::file_read_by(question);
    if (!file) continue;
    const bool is_named = names.contains(*file);
    if (!is_named) names.emplace(*file, *file);
    for (auto [name, end] = names.equal_range(*file); name != end; ++name) {
      if (is_installed(name->second) || (is_named && !places.contains(asks_place + name->second.native())))
        continue;
      Path place = packed_name(name->second);
      if (name->second.lexically_normal() != *file && has_own_headers(run, *file)) {
        note_absolute(*file);
        const Path link = std::exchange(place, packed_name(*file));
        texts_[link] = {.pin = {.kind = EntryKind::kLink}, .target = place};
      }
      texts_[place] = {
          .known = Known::kText, .copy = run.blob_folder.parent_path() / kAnswersFile, .text = answer};
    }
  }
}

Path PackedFiles::real_path(const Pin& pin) const {
  return is_within(pin.path, kWorkingFolder) ? folder_.native() + pin.path.substr(kWorkingFolder.size())
                                             : pin.path;
}

// The system's software, an installed Python, the bundled guests and Linux are the reader's to install.
bool PackedFiles::belongs(const StoredInputs& run, const Pin& pin) const {
  const Path path = real_path(pin);
  if (is_readers(run, pin.path)) return false;
  const bool is_near =
      is_within(path, "/" / *std::next((folder_ / ".").begin())) || is_within_any(path, outside_);
  return is_within(path, folder_) || (is_near && !is_installed(path));
}

// A ".." undoes the name before it only if that is no link.
Path PackedFiles::target_of(const StoredInputs& run, const Pin& link, bool& stays_within, int& links) const {
  Path at = real_path(link).parent_path();
  for (const Path& part : Path(link.link_target)) {
    if (part != "..") {
      if (!part.empty() && part != ".") at /= part;
      continue;
    }
    while (links < kPackedLinksMax) {
      const auto step = std::ranges::find_if(
          run.pins, [&](const Pin& pin) { return is_true_link(pin) && real_path(pin) == at; });
      if (step == run.pins.end()) break;
      at = target_of(run, *step, stays_within, ++links);
    }
    at = at.parent_path();
    stays_within &= is_within(at, folder_);
  }
  return at;
}

// A text that leaves the experiment's folder may name the owner's, so only the place that it leads to is
// kept.
void PackedFiles::add_link(const StoredInputs& run, const Pin& pin) {
  if (!is_true_link(pin) || !belongs(run, pin)) return;
  const Path path = real_path(pin);
  bool stays_within = is_within(path, folder_) && !pin.link_target.starts_with('/');
  int links = 0;
  const Path target = target_of(run, pin, stays_within, links);
  if (pin.link_target.starts_with('/') && !is_installed(target)) note_absolute(target);
  keep(packed_name(path), {.pin = pin,
                           .target = is_installed(target) ? target : packed_name(target),
                           .keeps_text = stays_within});
}

void PackedFiles::keep(const Path& name, File file) {
  if (!files_.contains(name) || files_.at(name).known < file.known) files_[name] = std::move(file);
}

// A program may need a folder only to write in it, and a file only to be there.
void PackedFiles::add_pin(const StoredInputs& run, const Pin& pin) {
  const Path path = real_path(pin);
  const bool is_shown_folder = pin.kind == EntryKind::kFolder && !is_within(folder_, path) &&
                               (is_within(path, folder_) || is_within_any(path, run.inputs.experiment.show));
  if (!is_shown_folder && !is_file(pin)) return;
  if (belongs(run, pin)) {
    if (private_mode(pin) != 0) private_modes_[packed_name(path)] = private_mode(pin);
    keep(packed_name(path),
         {pin.blob ? Known::kAll : Known::kSize, run.blob_folder / pin.blob.name().data(), pin});
  } else if (!is_software(path)) {
    left_out_.insert(path.parent_path().has_filename() ? path.parent_path() / "" : path);
  }
}

void PackedFiles::add_listed(const StoredInputs& run, const Pin& listing) {
  const Path folder = real_path(listing);
  if (!belongs(run, listing) || Visibility::is_private(folder)) return;
  const Path copy = run.blob_folder / listing.blob.name().data();
  const Bytes names = bytes_of({.copy = copy, .pin = listing});
  listed_.insert(packed_name(folder));
  const bool is_shown = is_within(folder, folder_) || is_within_any(folder, run.inputs.experiment.show);
  contract::for_each_listed(names, [&](EntryKind kind, ByteView name) {
    if (is_within(folder_, folder / name)) return;
    const Path place = packed_name(folder / name);
    const Path target = kind == EntryKind::kLink ? place.parent_path() / kUnfollowedTarget : "";
    keep(place,
         {.known = Known::kName, .copy = is_shown ? Path() : copy, .pin = {.kind = kind}, .target = target});
  });
}

}  // namespace slowlight
