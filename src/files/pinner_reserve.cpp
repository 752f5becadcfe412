// What the Pinner puts by for a machine that will not have the originals.
#include <algorithm>
#include <deque>

#include "files/mounts.hpp"
#include "files/pinner.hpp"

namespace slowlight {
namespace {

// The experiment may lie in a home folder.
constexpr size_t kReservedEntriesMax = 10'000;

// The standby waits for it.
constexpr uint64_t kHashedSoftwareBytesMax = 128 << 20;

// What has changed since the launch stays unpinned, and so is refused to a guest here or there.
void try_to_pin(std::vector<std::string>& failures, const auto& pin) try {
  pin();
} catch (const ChangedOriginal&) {
} catch (const Error& error) {
  failures.emplace_back(error.what());
}

constexpr const char* kCommandFolders[] = {"/usr/local/sbin", "/usr/local/bin", "/usr/sbin",
                                           "/usr/bin",        "/sbin",          "/bin"};

// Each could be a command's name.
std::set<std::string_view> words_in(std::string_view text) {
  const auto is_letter = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-' || c == '.' || c == '+';
  };
  std::set<std::string_view> words;
  for (const auto* at = text.begin(); at != text.end();) {
    const auto* start = std::find_if(at, text.end(), [](unsigned char c) { return std::isalpha(c); });
    at = std::find_if_not(start, text.end(), is_letter);
    words.emplace(start, at);
  }
  return words;
}

// One that a shell is given needs no #! line, and often has no ending.
bool may_be_script(const Path& path, ByteView bytes) {
  const Path ending = path.extension();
  return bytes.starts_with("#!") ||
         ((ending.empty() || ending == ".sh" || ending == ".bash" || ending == ".py") &&
          bytes.find('\0') == bytes.npos);
}

}  // namespace

std::vector<std::string> Pinner::commands_in(ByteView text) {
  const std::set<std::string_view> words = words_in(text);
  std::vector<std::string> commands;
  for (const Path folder : kCommandFolders) {
    const Pin& found = resolve(folder);
    if (found.kind != EntryKind::kFolder) continue;
    for (const std::string& name : originals_.names(found.path).names) {
      if (words.contains(name)) commands.push_back(folder / name);
    }
  }
  return commands;
}

// The machine's software is too large to put by, so this takes the commands that arguments and the scripts
// pinned so far name. Those may be scripts too.
void Pinner::pin_commands(uint64_t bytes_max, std::vector<std::string>& failures) {
  std::string text;
  for (const std::string& word : policy_.words) text.append(word).append(" ");
  std::set<BlobId> read;
  do {
    for (const auto& [path, pin] : contents_) {
      if (!is_file(pin) || !read.insert(pin.blob).second) continue;
      const Bytes bytes = blobs_.read(pin.blob).value_or("");
      if (may_be_script(path, bytes)) text.append(bytes).append(" ");
    }
    for (const std::string& command : commands_in(text)) {
      try_to_pin(failures, [&] {
        const Pin& file = resolve(command);
        if (programs_.contains(file.path) || file.size > bytes_max) return;
        bytes_max -= file.size;
        pin_program(command, {});
      });
    }
  } while (!std::exchange(text, {}).empty());
}

std::vector<std::string> Pinner::pin_reserve(const std::vector<Path>& ways, uint64_t bytes_max) {
  const Mounts mounts;
  std::vector<std::string> failures;
  try_to_pin(failures, [&] { resolve(visibility_.launch_folder()); });
  std::deque<Path> paths(policy_.shown.begin(), policy_.shown.end());
  paths.insert(paths.end(), ways.begin(), ways.end());
  paths.emplace_front(kWorkingFolder);
  std::set<const Pin*> met;
  std::vector<std::string> folders;
  std::multimap<uint64_t, const Pin*> files;  // by size
  for (size_t count = 0; count < kReservedEntriesMax && !paths.empty(); ++count, paths.pop_front()) {
    if (mounts.is_silent(real_path(paths.front()))) continue;
    try_to_pin(failures, [&] {
      const Pin& found = resolve(paths.front());
      if (!met.insert(&found).second) return;
      if (is_file(found)) files.emplace(found.size, &found);
      if (found.kind != EntryKind::kFolder) return;
      const Path real = real_path(found.path);
      if (!visibility_.is_asked_for(real) || mounts.holds_silent(real)) return;
      // Not by its listing, which is refused once any name has gone.
      for (const std::string& name : originals_.names(real).names) paths.push_back(Path(found.path) / name);
      folders.push_back(found.path);
    });
  }
  for (const auto& [size, file] : files) {
    if (size > bytes_max) break;
    bytes_max -= size;
    try_to_pin(failures, [&, &pin = *file] { pin_program(pin.path, {}); });
  }
  try_to_pin(failures, [&] { pin_commands(bytes_max, failures); });
  if (may_run_python()) {  // which lists the folders of its module path
    for (const Path& folder : visibility_.naming_passages()) {
      if (!mounts.holds_silent(folder)) folders.push_back(folder);
    }
  }
  // Last, since today's listing must not vouch for a miss.
  for (const std::string& folder : folders) try_to_pin(failures, [&] { content(folder); });
  if (may_load_more()) {
    try_to_pin(failures, [&] {
      new_pins_.push_back(
          SoftwareNotes::contents_pin(late_software(may_run_python()), kHashedSoftwareBytesMax,
                                      std::bind_front(&Originals::is_unchanged, &originals_)));
    });
  }
  return failures;
}

}  // namespace slowlight
