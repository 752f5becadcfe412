#include "runtime/fs/told_path.hpp"

#include "base/guest_paths.hpp"
#include "runtime/fs/process_files.hpp"

namespace slowlight::runtime {

std::string_view told_program_path(std::string_view path, Text& room) {
  const contract::ProgramConfig& program =
      link::port().config.programs[current.process->files->program_index];
  if (!program.is_bundled || path != program.executable) return path;
  path.remove_prefix(path.rfind('/'));
  return (room << kToldGuests << path).view();
}

}  // namespace slowlight::runtime
