#include "experiment/executable.hpp"

#include <elf.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <regex>

#include "base/codec.hpp"
#include "base/guest_paths.hpp"
#include "base/shell_word.hpp"
#include "experiment/text.hpp"

namespace slowlight {
namespace {

constexpr size_t kFirstLineBytesMax = 256;  // all that Linux reads of a script
constexpr size_t kShimBytesMax = 4096;
constexpr const char* kInterpreterOf = "interpreter of ";

// In the build tree, or installed.
std::vector<Path> bundled_folders() {
  std::error_code no_proc;
  const Path own_folder = fs::read_symlink("/proc/self/exe", no_proc).parent_path();
  return {own_folder / kBuiltGuests.substr(1), own_folder.parent_path() / kInstalledGuests.substr(1)};
}

// The bundled guests first; then where a shell would look.
std::vector<Path> program_folders() {
  std::vector<Path> folders = bundled_folders();
  const char* user_path = std::getenv("PATH");
  const std::string path = fmt::format("{}:{}", user_path != nullptr ? user_path : "", kSystemPath);
  for (std::string_view folder : split(path, ":")) folders.push_back(fs::absolute(folder));
  return folders;
}

bool is_file(const Path& file) {
  std::error_code absent;
  return fs::is_regular_file(file, absent);
}

// Empty if none has it.
Path find_in(const std::vector<Path>& folders, const Path& name) {
  for (const Path& folder : folders) {
    if (is_file(folder / name) && access((folder / name).c_str(), X_OK) == 0)
      return (folder / name).lexically_normal();
  }
  return {};
}

// A shim of pyenv, rbenv or asdf chooses a program by settings and variables that guests do not have.
Path behind_shim(const Setting& run, const Path& file, const Path& folder) {
  static const std::regex kHandOver(R"re(\nexec "?([^"\n]+)"? exec )re");
  if (file.parent_path().filename() != "shims" || fs::file_size(file) > kShimBytesMax) return file;
  const std::string script = read_file(file);
  std::smatch manager;
  if (!std::regex_search(script, manager, kHandOver)) return file;
  const std::string command = fmt::format("cd {} && {} which {}", shell_word(folder.string()),
                                          shell_word(manager.str(1)), shell_word(file.filename().string()));
  char line[PATH_MAX] = "";
  FILE* answer = popen((command + " </dev/null").c_str(), "re");
  if (answer == nullptr) or_throw(-1, "start " + manager.str(1));
  const Path chosen = fgets(line, sizeof line, answer) != nullptr ? trim(line) : "";
  pclose(answer);
  if (!chosen.is_absolute() || !is_file(chosen))
    run.fail("names the shim {}, which leads to no program.\nTo see why, run: {}", file.string(), command);
  return chosen.lexically_normal();
}

Path find_standard(const Path& name) {
  const auto folders = split(kSystemPath, ":");
  return find_in(std::vector<Path>(folders.begin(), folders.end()), name);
}

// In the launching shell's order, so that the program and its children find by a name what they would there.
OwnFolder choose_place(const Path& executable) {
  const Path name = executable.filename();
  if (bundled_guest(name) == executable) return OwnFolder::kNowhere;
  if (const Path namesake = find_standard(name); !namesake.empty()) {
    std::error_code gone;
    return fs::equivalent(namesake.parent_path(), executable.parent_path(), gone) ? OwnFolder::kNowhere
                                                                                  : OwnFolder::kFirst;
  }
  OwnFolder place = OwnFolder::kFirst;
  for (const Path& folder : program_folders()) {
    if ((folder / name).lexically_normal() == executable) return place;
    if (folder == "/usr/bin" || folder == "/bin") place = OwnFolder::kLast;
  }
  return OwnFolder::kFirst;  // where a shim puts it
}

Path find_by_name(const InputFiles& files, const Path& name) {
  const Path found = find_in(program_folders(), name), standard = find_standard(name);
  return files.follows_shell() || standard.empty() || choose_place(found) == OwnFolder::kNowhere ? found
                                                                                                 : standard;
}

Path locate(const Setting& run, const std::string& name, const Path& folder) {
  const auto within = after_working_folder(name);
  Path local = (within ? Path(folder).concat(*within) : folder / name).lexically_normal();
  if (name.find('/') == name.npos) {
    if (Path found = find_by_name(run.files(), name); !found.empty()) return behind_shim(run, found, folder);
    run.fail("names the program {}, which is not found among the bundled guests or on the PATH.\n{}",
             quoted_text(name),
             is_file(local) ? fmt::format("For the one in the experiment's folder, write ./{}.", name)
                            : "Install it, or give its path.");
  }
  if (!is_file(local)) {
    run.fail(
        "names the program {}, which is not found at {}.\nBuild it, or correct the path, which starts from "
        "the experiment's folder.",
        quoted_text(name), local.string());
  }
  if (access(local.c_str(), R_OK | X_OK) != 0)
    run.fail("names {0}, which is not executable.\nRun: chmod +rx '{0}'", local.string());
  return local;
}

std::string first_line(const Path& file) {
  std::string start(kFirstLineBytesMax, '\0');
  start.resize(std::ifstream(file).read(start.data(), kFirstLineBytesMax).gcount());
  return start.substr(0, start.find('\n'));
}

void require_startable(const Setting& run, const Path& file, const Path& folder) {
  const std::string line = first_line(file);
  if (line.starts_with(ELFMAG)) return;
  const auto words = line.starts_with("#!") ? split(std::string_view(line).substr(2), " \t")
                                            : std::vector<std::string_view>{};
  if (words.empty()) {
    run.fail(
        "names {}, which is neither a Linux program nor a script that starts with #!.\nCompile it, or begin "
        "it with a line such as #!/usr/bin/python3.",
        file.string());
  }
  if (line.ends_with('\r')) {
    run.fail("names {0}, whose #! line ends as on Windows.\nRun: sed -i 's/\\r$//' '{0}'", file.string());
  }
  const auto within = after_working_folder(words[0]);
  if (!is_file(within ? Path(folder).concat(*within) : folder / words[0])) {
    run.fail("names {}, whose interpreter {} is not found.\nInstall it, or correct the script's first line.",
             file.string(), quoted_text(words[0]));
  }
}

std::string with_folder_of(const Path& program, OwnFolder place, const std::string& path) {
  const std::string folder = program.parent_path();
  return place == OwnFolder::kFirst  ? folder + ':' + path
         : place == OwnFolder::kLast ? path + ':' + folder
                                     : path;
}

// As in [timeout, 5, python3, main.py].
bool names_a_script(const ProgramSettings& program) {
  return std::ranges::any_of(program.argv, [](const Path& word) {
    constexpr std::string_view kShells[] = {"sh", "bash", "dash", "ksh", "zsh"};
    return std::ranges::count(kShells, word.filename().native()) > 0 || word.native().starts_with("python") ||
           word.extension() == ".py" || word.extension() == ".sh";
  });
}

// Those that the program may look for, the likeliest first.
std::vector<Path> interpreters_of(const Setting& run, const Path& folder, const ProgramSettings& program,
                                  const std::string& line) {
  std::vector<Path> found;
  const auto words = split(std::string_view(line).substr(line.starts_with("#!") ? 2 : line.size()), " \t");
  if (!words.empty() && Path(words[0]).filename() == "env") {
    const auto name = std::find_if(words.begin() + 1, words.end(), [](std::string_view word) {
      return !word.starts_with('-') && word.find('=') == word.npos;
    });
    if (name != words.end()) found.push_back(behind_shim(run, find_in(program_folders(), *name), folder));
  }
  if (words.empty() && !names_a_script(program)) return found;
  const Path python = find_in(program_folders(), "python3");
  for (const char* variable : {"VIRTUAL_ENV", "CONDA_PREFIX"}) {
    const char* prefix = getenv(variable);
    if (prefix != nullptr && (Path(prefix) / "bin/python3").lexically_normal() == python)
      found.push_back(python);
  }
  return found;
}

}  // namespace

std::optional<std::string_view> after_working_folder(std::string_view word) {
  for (const std::string_view name : {kWorkingFolder, kDeepWorkingFolder}) {
    if (word.starts_with(name) && (word == name || word[name.size()] == '/')) return word.substr(name.size());
  }
  return std::nullopt;
}

Path bundled_guest(const Path& name) { return find_in(bundled_folders(), name); }

bool is_bundled(InputFiles& files, const Path& executable) {
  return decode<bool>(files.answer(InputFiles::bundled_question(executable), [&] {
    return encode(bundled_guest(executable.filename()) == executable);
  }));
}

Path told_interpreter(const ProgramSettings& program, const Path& interpreter) {
  const std::string& word = program.argv.at(0);
  const Path told =
      (Path(kDeepWorkingFolder) / word).lexically_normal().replace_filename(interpreter.filename());
  const bool is_beside = interpreter.parent_path() == Path(program.executable).parent_path();
  return is_beside && word.find('/') != word.npos && word.find('{') == word.npos ? told : interpreter;
}

std::string path_of(const ProgramSettings& program) {
  return with_folder_of(program.executable, program.own_folder, std::string(kSystemPath));
}

std::string interpreter_question(const ProgramSettings& program) {
  return kInterpreterOf + program.executable + (names_a_script(program) ? " and its script" : "");
}

bool asks_for_interpreter(const std::string& question) { return question.starts_with(kInterpreterOf); }

void add_interpreter(const Setting& run, const Path& folder, ProgramSettings& program) {
  if (program.env.contains("PATH")) return;
  const Path copy = run.files().copy_of(program.executable);
  const Path interpreter = run.files().answer(interpreter_question(program), [&] {
    for (const Path& found : interpreters_of(run, folder, program, first_line(copy))) {
      const bool is_on_path = program.own_folder != OwnFolder::kNowhere &&
                              found.parent_path() == Path(program.executable).parent_path();
      if (!found.empty() && !is_on_path && choose_place(found) != OwnFolder::kNowhere) return found.string();
    }
    return std::string();
  });
  if (!interpreter.empty())
    program.env["PATH"] = with_folder_of(told_interpreter(program, interpreter),
                                         place_on_path(run.files(), interpreter), path_of(program));
}

OwnFolder place_of_interpreter(const ProgramSettings& program, const Path& interpreter) {
  const auto path = program.env.find("PATH");
  for (const OwnFolder place : {OwnFolder::kFirst, OwnFolder::kLast}) {
    if (path != program.env.end() && !interpreter.empty() &&
        path->second == with_folder_of(told_interpreter(program, interpreter), place, path_of(program)))
      return place;
  }
  return OwnFolder::kNowhere;
}

Path find_executable(const Setting& run, const std::string& name, const Path& folder) {
  return run.files().answer(InputFiles::program_question(name, folder), [&] {
    const Path file = locate(run, name, folder);
    require_startable(run, file, folder);
    return file.string();
  });
}

OwnFolder place_on_path(InputFiles& files, const Path& executable) {
  return decode<OwnFolder>(
      files.answer(InputFiles::path_question(executable), [&] { return encode(choose_place(executable)); }));
}

}  // namespace slowlight
