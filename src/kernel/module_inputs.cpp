#include "kernel/module_inputs.hpp"

#include <elf.h>
#include <poll.h>
#include <sys/inotify.h>

#include <algorithm>
#include <regex>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "kernel/workshop.hpp"

namespace slowlight {
namespace {

bool is_makefile(const Path& file) { return file.filename() == "Kbuild" || file.filename() == "Makefile"; }

bool is_program(const Path& file, const Bytes& bytes) {
  static const std::set<Path> kEndings = {".awk", ".bash", ".mk", ".pl", ".py", ".sh"};
  return bytes.starts_with("#!") || bytes.starts_with(ELFMAG) || kEndings.contains(file.extension());
}

bool has_any(const Bytes& bytes, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(parts, [&](std::string_view part) { return bytes.find(part) != bytes.npos; });
}

std::set<Path> executables_below(const Path& folder) {
  std::set<Path> found;
  for (const Path& file : files_below(folder)) {
    if ((fs::status(folder / file).permissions() & fs::perms::owner_exec) != fs::perms::none)
      found.insert(file);
  }
  return found;
}

// A build writes files of these names.
bool is_hidden_input(const std::string& name) {
  return name.starts_with('.') && !name.starts_with(".tmp") && !name.starts_with(".module-common") &&
         !name.ends_with(".cmd") && !name.ends_with(".o.d") && name != ".changed";
}

void link_entries(const Path& from, const Path& to, bool only_hidden, std::vector<Path>& links) {
  for (const auto& entry : fs::directory_iterator(from, fs::directory_options::skip_permission_denied)) {
    const Path link = to / entry.path().filename();
    if ((only_hidden && !is_hidden_input(link.filename())) || exists(symlink_status(link))) continue;
    fs::create_symlink(entry, link);
    links.push_back(link);
  }
}

// What a Makefile or the assembler reads by itself is not listed. Nor is a place where a header was looked
// for in vain, and where one may appear.
bool may_read_unlisted(const Path& file, const Bytes& bytes) {
  static const std::regex kReads(
      R"((^|\n)[ \t]*[-s]?include[ \t]|!=|:[^=\n]*[ \t]/|[({](file |shell (?!uname|pwd)|wildcard [^)]*[$/]))"
      R"(|`|\$\$\(|[ =,]@[$/]|/\.|[ =,]-(I|iquote|isystem|idirafter)(?! ?\$[({](src|obj|M)[)}]))");
  if (is_makefile(file)) return std::regex_search(bytes, kReads);
  return has_any(bytes, {".incbin", ".include", "__has_include"});
}

}  // namespace

// The real names may have letters that Linux's Makefiles would misread.
Path place_of_copy(const Path& top, const Path& folder) {
  Path copy = top / "root";
  for (Path above = fs::canonical(folder); above.has_relative_path(); above = above.parent_path())
    copy /= "_in";
  return copy;
}

std::vector<Path> link_surroundings(const Path& copy, const Path& folder) {
  std::vector<Path> inner{"."}, links;
  for (const auto& entry : fs::recursive_directory_iterator(copy)) {
    if (entry.is_directory()) inner.push_back(entry.path().lexically_relative(copy));
  }
  for (const Path& part : inner) link_entries(folder / part, copy / part, true, links);
  for (Path real = fs::canonical(folder), stand_in = copy; real.has_relative_path();) {
    real = real.parent_path();
    stand_in = stand_in.parent_path();
    link_entries(real, stand_in, false, links);
  }
  return links;
}

void refuse_outside_objects(const Path& folder, const Path& file, const Bytes& bytes) {
  static const std::regex kObject(R"(\s(\.\./\S*\.o)(\s|$))");
  if (!is_makefile(file)) return;
  std::istringstream lines(bytes);
  for (std::string line; std::getline(lines, line);) {
    line.erase(std::min(line.find('#'), line.size()));
    for (std::sregex_iterator found(line.begin(), line.end(), kObject), end; found != end; ++found) {
      if (*(file.parent_path() / found->str(1)).lexically_normal().begin() != "..") continue;
      throw InputError(
          "{} builds {}, which lies outside the module's folder.\nPut a link to its source in the folder, or "
          "name a folder that holds both.",
          (folder / file).string(), found->str(1));
    }
  }
}

UnlistedReads::UnlistedReads(const std::map<Path, Bytes>& sources, const Path& copy)
    : copy_(copy), executables_(executables_below(copy)), openings_(inotify_init1(IN_CLOEXEC)) {
  for (const auto& [file, bytes] : sources) {
    if (is_program(file, bytes) || (is_makefile(file) && may_read_unlisted(file, bytes))) {
      is_assumed_ |= inotify_add_watch(openings_.get(), (copy / file).c_str(), IN_OPEN) < 0;
    } else {
      is_assumed_ |= may_read_unlisted(file, bytes);
    }
  }
}

bool UnlistedReads::may_have_happened() const {
  pollfd events{.fd = openings_.get(), .events = POLLIN, .revents = 0};
  return is_assumed_ || poll(&events, 1, 0) != 0 || executables_below(copy_) != executables_;
}

std::optional<std::string> outside_inputs(const Path& copy, const Path& top) {
  const Path tree = top.parent_path().parent_path();
  std::set<std::string> paths;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(copy)) {
    if (!entry.path().native().ends_with(".o.cmd")) continue;
    std::istringstream words(read_file(entry));
    words.ignore(std::numeric_limits<std::streamsize>::max(), '\n');  // the command
    for (std::string word; words >> word;) {
      if (word.starts_with(top.native()) && !word.ends_with(':') && !fs::exists(word)) return std::nullopt;
      if (word.starts_with('/') && !Path(word).lexically_normal().native().starts_with(tree.native()))
        paths.insert(word);
    }
  }
  std::string lines;
  for (const std::string& path : paths) {
    const bool is_there = fs::is_regular_file(path);
    const Bytes bytes = is_there ? read_file(path) : "";
    if (may_read_unlisted(path, bytes) || has_any(bytes, {"include \"", "include\"", "include\t\""}))
      return std::nullopt;
    lines += fmt::format("{} {}\n", is_there ? content_name(bytes) : "none", path);
  }
  return lines;
}

}  // namespace slowlight
