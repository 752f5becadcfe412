// Finds the file that a program's entry names, and refuses one that could not start.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/file.hpp"
#include "experiment/programs.hpp"
#include "experiment/setting.hpp"

namespace slowlight {

// The PATH that guests get.
inline constexpr std::string_view kSystemPath =
    "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

// What follows a leading name of the working folder, the short or the full one. Nothing if it has none.
std::optional<std::string_view> after_working_folder(std::string_view word);

// `name` is the first word of `run`, which takes the blame. A relative path starts from `folder`.
Path find_executable(const Setting& run, const std::string& name, const Path& folder);

// Empty if this release has none of that name.
Path bundled_guest(const Path& name);

// These two are for one that was found by a bare name.
bool is_bundled(InputFiles& files, const Path& executable);
OwnFolder place_on_path(InputFiles& files, const Path& executable);

// A script finds its interpreter by a name, as `#!/usr/bin/env python3` and a shell do. If the launching
// shell would find it outside the standard folders, as in an activated environment, this sets the program's
// PATH to match.
void add_interpreter(const Setting& run, const Path& folder, ProgramSettings& program);

// What that asks of InputFiles. The answer is the interpreter's path, or empty.
std::string interpreter_question(const ProgramSettings& program);
bool asks_for_interpreter(const std::string& question);

// Its name on that PATH. Beside a program that is given by a relative path, it moves with the project.
Path told_interpreter(const ProgramSettings& program, const Path& interpreter);

// Where it has put the folder of `interpreter`.
OwnFolder place_of_interpreter(const ProgramSettings& program, const Path& interpreter);

// The standard PATH, with the program's own folder.
std::string path_of(const ProgramSettings& program);

}  // namespace slowlight
