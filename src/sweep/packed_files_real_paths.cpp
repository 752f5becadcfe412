// What PackedFiles makes of the real paths that settings give and guests used. The pins record the latter,
// but not where guests got them from.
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

// The parts of a file from which a program may take a path. Debugging information is none, and Python puts
// today's paths for those in a compiled module, and ignores the command that made its environment.
std::vector<ByteView> texts_in(const Path& file, ByteView bytes) {
  if (file.extension() == ".pyc" || file.filename() == "pyvenv.cfg") return {};
  const ElfFile elf(bytes);
  if (elf.segments().empty()) return {bytes};
  std::vector<ByteView> texts;
  for (const Elf64_Phdr& segment : elf.segments()) {
    if (segment.p_type == PT_LOAD) texts.push_back(elf.content(segment));
  }
  return texts;
}

// Whether `text` has `top`, or a path below it, that leads to one of `used`. What follows may be computed.
bool leads_from(ByteView text, const std::string& top, const std::vector<Path>& used) {
  const auto is_of_path = [](unsigned char c) {
    return std::isalnum(c) != 0 || c >= 0x80 || c == '_' || c == '.' || c == '/' || c == '-';
  };
  for (size_t at = 0; (at = text.find(top, at)) != text.npos; at += top.size()) {
    const std::string_view before = text.substr(0, at);
    if (before.ends_with('.') || (at > 0 && std::isalnum(static_cast<unsigned char>(before.back()))))
      continue;
    const std::string written(text.begin() + at,
                              std::find_if_not(text.begin() + at + top.size(), text.end(), is_of_path));
    const std::string start = Path(written).lexically_normal();
    if (is_within(written, top) &&
        std::ranges::any_of(used, [&](const Path& path) { return (path / "").native().starts_with(start); }))
      return true;
  }
  return false;
}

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

// Guests may have got a path from a file, though the settings give it too, or a link leads there.
void PackedFiles::refuse_written_paths(const StoredInputs& run, const std::vector<Path>& told,
                                       std::string_view use) const {
  std::vector<Path> used = recorded(run, use);
  for (Path& path : used) path = path.lexically_normal();
  std::erase_if(used, [&](const Path& path) { return is_installed(path) || is_readers(run, path); });
  std::set<Path> tops(told.begin(), told.end());
  std::erase_if(tops, [&](const Path& top) { return !leads_to_any(top, used); });
  for (const Pin& pin : tops.empty() ? Pins() : run.asked) {
    if (!is_file(pin) || !pin.blob || !belongs(run, pin)) continue;
    const Bytes bytes = bytes_of({.copy = run.blob_folder / pin.blob.name().data(), .pin = pin});
    for (const ByteView text : texts_in(pin.path, bytes)) {
      for (const Path& top : tops) {
        if (!leads_from(text, top, used)) continue;
        throw InputError(
            "{} has the absolute path {} in it, by which the pack's copy would not be found. Take that from "
            "an argument or a variable, or link with -rpath '$ORIGIN/...', and sweep again.",
            real_path(pin).string(), top.string());
      }
    }
  }
}

// A path inside a file stays, while what it names moves. `told` are those that the pack's settings replace.
void PackedFiles::refuse_fixed_paths(const StoredInputs& run, std::vector<Path> told) const {
  const std::vector<Path> given = told;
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
  refuse_written_paths(run, given, contract::kUsedInFull);
  refuse_written_paths(run, {told.begin() + std::ssize(given), told.end()}, contract::kGivenInFull);
}

}  // namespace slowlight
