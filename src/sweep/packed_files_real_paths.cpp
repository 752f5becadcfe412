// What PackedFiles makes of the real paths that settings give and guests used. The pins record the latter, so
// no text is searched.
#include <sstream>

#include "experiment/input_files.hpp"
#include "experiment/text.hpp"
#include "files/elf_file.hpp"
#include "files/paths.hpp"
#include "files/visibility.hpp"
#include "sweep/packed_files.hpp"

namespace slowlight {
namespace {

// A variable such as PATH or LD_LIBRARY_PATH lists several.
bool is_list_of_paths(const Document& setting) { return setting.key.ends_with("PATH"); }

}  // namespace

// `places` gets the question that each setting would ask if it named a file.
void PackedFiles::note_paths(const StoredInputs& run, const Document& setting, std::set<std::string>& places,
                             std::vector<Path>& renamed) {
  for (const Document& child : setting.children) note_paths(run, child, places, renamed);
  places.insert(InputFiles::place_question(folder_ / setting.text));
  for (const std::string_view text : split(setting.text, is_list_of_paths(setting) ? ":" : "")) {
    if (note_path(run, std::string(text)))
      renamed.push_back((Path(text) / "").lexically_normal().parent_path());
  }
}

void PackedFiles::rename_in(Document& setting) {
  for (Document& child : setting.children) rename_in(child);
  if (is_list_of_paths(setting)) {
    std::string list;
    std::istringstream parts(setting.text + ':');  // an empty part means the current folder, and stays
    for (std::string path; std::getline(parts, path, ':');) {
      list += (renamed_.contains(path) ? (kDeepWorkingFolder / packed_name(path)).string() : path) + ':';
    }
    setting.text = list.substr(0, list.size() - 1);
  }
  if (renamed_.contains(setting.text)) setting.text = "." / packed_name(setting.text);
  note_ways_down(setting.text);
}

bool PackedFiles::is_true_link(const Pin& pin) {
  return pin.kind == EntryKind::kLink && pin.size != contract::kStandInSize &&
         Path(pin.path).has_filename() && Path(pin.path).lexically_normal() == pin.path;
}

bool PackedFiles::is_installed_python(const StoredInputs& run, const ProgramSettings& program) {
  const Path file = program.executable, folder = run.inputs.experiment.folder;
  const Path prefix = file.parent_path().parent_path();
  return program.own_folder != OwnFolder::kNowhere && file.filename().native().starts_with("python") &&
         !is_within(file, folder) && !is_within(folder, prefix);
}

bool PackedFiles::is_readers(const StoredInputs& run, const Path& path) {
  if (std::ranges::count(kernel_files(run.inputs.experiment.host), path.native()) != 0) return true;
  return std::ranges::any_of(run.inputs.experiment.programs, [&](const ProgramSettings& program) {
    const Path file = program.executable;
    return program.is_bundled
               ? file == path
               : is_installed_python(run, program) && is_within(path, file.parent_path().parent_path());
  });
}

std::vector<Path> PackedFiles::recorded(const StoredInputs& run, std::string_view use) {
  std::vector<Path> paths;
  for (const Pin& pin : run.asked) {
    if (const std::string_view path = contract::path_in(use, pin.path); !path.empty())
      paths.emplace_back(path);
  }
  return paths;
}

// The places that a guest reaches from this one, by a way that moves with the pack.
std::vector<Path> PackedFiles::led_to_by(const StoredInputs& run, const Pin& pin) const {
  bool stays_within = false;
  int links = 0;
  if (pin.kind == EntryKind::kLink) return {target_of(run, pin, stays_within, links)};
  std::vector<Path> folders;
  if (!is_file(pin) || !pin.blob) return folders;
  const Bytes bytes = bytes_of({.copy = run.blob_folder / pin.blob.name().data(), .pin = pin});
  for (const std::string& folder : paths_in(ElfFile(bytes).dependencies().search_path)) {
    for (const std::string_view origin : {"$ORIGIN", "${ORIGIN}"}) {
      if (!folder.starts_with(origin)) continue;
      const Path place = Path(pin.path).parent_path().concat(folder.substr(origin.size()));
      folders.push_back((place / "").lexically_normal().parent_path());
    }
  }
  return folders;
}

// A path inside a file stays, while what it names moves. `told` are those that the pack's settings replace.
void PackedFiles::refuse_fixed_paths(const StoredInputs& run, std::vector<Path> told) const {
  std::set<const Pin*> followed;
  for (size_t known = SIZE_MAX; std::exchange(known, told.size()) != told.size();) {
    for (const Pin& pin : run.asked) {
      const bool is_replaced = is_true_link(pin) && pin.link_target.starts_with('/') && belongs(run, pin);
      const bool is_told = (is_true_link(pin) || pin.blob) && is_within_any(pin.path, told);
      if ((is_replaced || is_told) && followed.insert(&pin).second)
        std::ranges::move(led_to_by(run, pin), std::back_inserter(told));
    }
  }
  // Python lists a script's folder, and imports from it.
  const auto is_beside_script = [&](const Path& path) {
    return std::ranges::any_of(told, [&](const Path& script) {
      return script.extension() == ".py" && is_within(path, script.parent_path()) &&
             (path.extension() == ".py" || path.extension() == ".pyc" ||
              std::ranges::any_of(run.asked, [&](const Pin& pin) {
                return pin.kind == EntryKind::kFolder && pin.path == path;
              }));
    });
  };
  for (const Path& path : recorded(run, contract::kUsedInFull)) {
    if (is_installed(path) || is_readers(run, path) || is_within_any(path, told) || is_beside_script(path))
      continue;
    throw InputError(
        "a program used {} by that absolute path, by which the pack's copy would not be found. Use a "
        "relative "
        "path or {{folder}}, or link with -rpath '$ORIGIN/...', and sweep again.",
        path.string());
  }
}

}  // namespace slowlight
