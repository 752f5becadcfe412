// What PackedFiles refuses for the paths that are written inside a file.
#include "files/elf_file.hpp"
#include "files/paths.hpp"
#include "files/visibility.hpp"
#include "sweep/packed_files.hpp"

namespace slowlight {

// A path inside a file stays, while what it names moves. Debugging information leads no run to a file.
void PackedFiles::refuse_fixed_paths(const Path& name, ByteView bytes) const {
  std::string text(bytes.find('\0') == bytes.npos ? bytes : "");
  // There venv records the command that made it, which nothing reads.
  if (const size_t line = text.find("\ncommand = "); name.filename() == "pyvenv.cfg" && line != text.npos)
    text.erase(line, text.find('\n', line + 1) - line);
  const ElfFile::Dependencies needs = ElfFile(bytes).dependencies();
  text += needs.interpreter;
  for (const std::string& library : needs.libraries) {
    text.append(" ").append(library);
    for (const Path folder : paths_in(needs.search_path))
      text.append(" ").append((folder / library).lexically_normal());
  }
  std::ranges::replace_if(
      text, [](char c) { return strchr("[]{}!", c) != nullptr; }, ' ');
  for (const Path word : paths_in(text)) {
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
