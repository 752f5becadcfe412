// Which installed software the Pinner has noted for guests that come to it late. See software_notes.hpp.
#include <algorithm>
#include <deque>

#include "files/mounts.hpp"
#include "files/paths.hpp"
#include "files/pinner.hpp"

namespace slowlight {
namespace {

constexpr size_t kSoftwareEntriesMax = 10'000;  // after which no further folder is begun
constexpr uint64_t kLaunchScriptBytesMax = 1 << 20;

// Of commands, of libraries, and of what common libraries load; and those on the way.
constexpr const char* kLateFolders[] = {"/usr/bin",
                                        "/usr/sbin",
                                        "/usr/local/bin",
                                        "/usr/local/sbin",
                                        "/usr/lib/x86_64-linux-gnu",
                                        "/usr/lib64",
                                        "/usr/lib",
                                        "/usr/local/lib",
                                        "/etc/alternatives",
                                        "/etc/libibverbs.d",
                                        "/usr/lib/x86_64-linux-gnu/libibverbs",
                                        "/usr/lib64/libibverbs",
                                        "/usr/lib/x86_64-linux-gnu/ossl-modules",
                                        "/usr/lib/x86_64-linux-gnu/gconv",
                                        "/usr/lib64/gconv",
                                        "/usr/lib/locale",
                                        "/usr/share/locale",
                                        "/usr/lib/locale/C.utf8",
                                        "/usr",
                                        "/usr/local"};

constexpr std::string_view kLoadingCalls[] = {"execv", "execl", "dlopen", "system", "popen", "posix_spawn"};

}  // namespace

// Whether anything pinned names such a call, other than the C library, which has them all.
bool Pinner::may_load_more() const {
  return std::ranges::any_of(contents_, [&](const auto& each) {
    const Path path = each.first;
    const std::string name = path.filename();
    if (!is_file(each.second) || policy_.bundled.contains(path) || path == kLibraryCache ||
        name.starts_with("libc.so") || name.starts_with("ld-"))
      return false;
    const Bytes bytes = blobs_.read(each.second.blob).value_or("");
    return std::ranges::any_of(kLoadingCalls,
                               [&](std::string_view call) { return bytes.find(call) != bytes.npos; });
  });
}

bool Pinner::may_run_python() const {
  const auto names_it = [](std::string_view text) { return text.find("python") != text.npos; };
  return std::ranges::any_of(policy_.words, names_it) ||
         std::ranges::any_of(contents_, [&](const auto& each) {
           const Pin& pin = each.second;
           return names_it(pin.path) ||
                  (is_file(pin) && !is_software(pin.path) && pin.size <= kLaunchScriptBytesMax &&
                   names_it(blobs_.read(pin.blob).value_or("")));
         });
}

std::map<Path, SoftwareNotes::Entries> Pinner::late_software(bool with_python) {
  const Mounts mounts;
  std::map<Path, SoftwareNotes::Entries> found;
  std::deque<Path> folders(std::begin(kLateFolders), std::end(kLateFolders));
  if (with_python) folders.emplace_back("/etc");
  for (size_t count = 0; count < kSoftwareEntriesMax && !folders.empty(); folders.pop_front()) try {
      const Path folder = folders.front();
      if (mounts.is_silent(folder) || mounts.holds_silent(folder) || !S_ISDIR(status_of(folder).st_mode))
        continue;
      for (const auto& [name, status] : found[folder] = SoftwareNotes::entries_of(folder)) {
        ++count;
        if (with_python && S_ISDIR(status.st_mode) && (folder / name).native().find("/python") != name.npos)
          folders.push_back(folder / name);
      }
    } catch (const std::runtime_error&) {  // then nothing vouches for it
    }
  return found;
}

// The system's files that the user's pinned texts name in full, in any folder, and the links on the way.
std::vector<Path> Pinner::named_software() {
  std::set<Path> named;
  for (const auto& [path, pin] : contents_) {
    if (!is_file(pin) || is_software(real_path(path)) || pin.size > kLaunchScriptBytesMax) continue;
    const Bytes text = blobs_.read(pin.blob).value_or("");
    if (text.find('\0') != text.npos) continue;
    for (const std::string& word : paths_in(text)) {
      if (named.size() < kSoftwareEntriesMax && word.starts_with('/') &&
          is_software(Path(word).lexically_normal()))
        named.insert(word);
    }
  }
  const Mounts mounts;
  std::vector<Path> steps;
  for (const Path& path : named) try {
      Path at = "/";
      for (const Path& part : path.relative_path().lexically_normal()) {
        if (mounts.is_silent(at /= part) || !originals_.entry(at).exists()) break;
        steps.push_back(at);
        steps.push_back(at = canonical(at));
      }
    } catch (const std::runtime_error&) {  // then nothing vouches for it
    }
  std::erase_if(steps, [](const Path& step) { return !is_software(step); });
  return steps;
}

// A sweep's runs share their launch.
void Pinner::survey_software() {
  hash_contents(named_software());
  if (!may_load_more()) return;
  const bool with_python = may_run_python();
  if (originals_.is_to_survey(with_python ? "software and Python" : "software"))
    originals_.note_software(late_software(with_python));
}

}  // namespace slowlight
