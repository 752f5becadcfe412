// What PackedFiles refuses for the paths that are written inside a file.
#include "experiment/text.hpp"
#include "files/elf_file.hpp"
#include "files/paths.hpp"
#include "files/visibility.hpp"
#include "sweep/packed_files.hpp"

namespace slowlight {
namespace {

// Only whole lines, since a # elsewhere may be quoted. #! and #include are none.
std::string without_comments(std::string_view text) {
  std::string kept;
  for (const std::string_view line : split(text, "\n")) {
    const std::string_view words = trim(line);
    if (!words.starts_with('#') || words.starts_with("#!") || words.starts_with("#include"))
      kept.append(line).append("\n");
  }
  return kept;
}

}  // namespace

// A path inside a file stays, while what it names moves. Debugging information leads no run to a file.
void PackedFiles::refuse_fixed_paths(const Path& name, ByteView bytes) const {
  std::string text = without_comments(bytes.find('\0') == bytes.npos ? bytes : "");
  // There venv records the command that made it, which nothing reads.
  if (const size_t line = text.find("\ncommand = "); name.filename() == "pyvenv.cfg" && line != text.npos)
    text.erase(line, text.find('\n', line + 1) - line);
  const ElfFile::Dependencies needs = ElfFile(bytes).dependencies();
  text += needs.interpreter;
  for (const std::string& library : needs.libraries) text.append(" ").append(library);
  // dlopen searches there too.
  for (const Path folder : paths_in(needs.search_path)) {
    for (const Path& file : by_real_path_) {
      const std::string library = file.filename();
      if (library.find(".so") != library.npos || std::ranges::count(needs.libraries, library) > 0)
        text.append(" ").append((folder / library).lexically_normal());
    }
  }
  std::ranges::replace_if(
      text, [](char c) { return strchr("[]{}!", c) != nullptr; }, ' ');
  for (const std::string& written : paths_in(text)) {
    const Path word = written.substr(written.starts_with("-/") ? 1 : 0);  // of a shell's ${NAME:-/path}
    const Path named = (word / "").lexically_normal().parent_path();
    const auto is_meant = [&](const Path& path) {
      return path == named || (is_within(path, named) && !is_within(folder_.parent_path(), named));
    };
    if (!word.is_absolute() || std::ranges::none_of(by_real_path_, is_meant)) continue;
    throw InputError(
        "{} has the path {}, by which the pack's copy would not be found. Use a relative path, or link with "
        "-rpath '$ORIGIN/...', and sweep again.",
        name.string(), named.string());
  }
}

}  // namespace slowlight
