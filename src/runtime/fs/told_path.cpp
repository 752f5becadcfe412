#include "runtime/fs/told_path.hpp"

#include "base/guest_paths.hpp"
#include "runtime/fs/process_files.hpp"

namespace slowlight::runtime {

// Any other program that was found by a bare name has its folder on its PATH.
std::string_view told_program_path(std::string_view path, Text& room) {
  const contract::ProgramConfig& program =
      link::port().config.programs[current.process->files->program_index];
  if (path != program.executable || std::string_view(program.argv[0]).find('/') != path.npos) return path;
  const std::string_view folder(path.data(), path.rfind('/'));
  if (!may_hold_bundled_guests(folder)) return path;
  for (const char* const* variable = program.envp; *variable != nullptr; ++variable) {
    if (const std::string_view text = *variable; text.starts_with("PATH=") && text.find(folder) != text.npos)
      return path;
  }
  return (room << kToldGuests << std::string_view(folder.end(), path.end())).view();
}

}  // namespace slowlight::runtime
