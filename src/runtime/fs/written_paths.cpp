#include "runtime/fs/written_paths.hpp"

#include <algorithm>

#include "runtime/fs/blobs.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kSourceBytesMax = 64 << 20;  // a larger file is data
constexpr size_t kPieceBytes = 16 << 10;
constexpr size_t kMarginBytes = 512;  // on each side of a piece: more than a path that is sought has

constexpr std::string_view kSystemFolders[] = {"bin", "etc", "lib", "lib64", "nix", "opt", "sbin", "usr"};

bool is_in_name(char letter) {
  return (letter >= '0' && letter <= '9') || (letter >= 'a' && letter <= 'z') ||
         (letter >= 'A' && letter <= 'Z') || letter == '_' || letter == '-' || letter == '.';
}

// Whether what follows goes on with a path, as after `a`, `${A}`, `"$A"` or `a + "`.
bool leads_into(std::string_view before) {
  if (before.ends_with('"') || before.ends_with('\'')) {
    before.remove_suffix(1);
    const size_t sign = before.find_last_not_of(' ');
    if (sign != before.npos && before[sign] == '+') return true;
    if (before.ends_with(')') || before.ends_with('}')) return true;
    while (!before.empty() && is_in_name(before.back())) before.remove_suffix(1);
    return before.ends_with('$');
  }
  const bool is_option = before.size() >= 2 && before[before.size() - 2] == '-';  // as in -I/opt
  if (before.empty() || is_option || before.ends_with('-')) return false;         // or ${A:-/opt}
  return is_in_name(before.back()) || std::string_view(")}*~").find(before.back()) != before.npos;
}

// Only a path that begins in [from, to) counts.
bool writes(std::string_view text, std::string_view start, size_t from = 0, size_t to = SIZE_MAX) {
  for (size_t at = text.find(start, from); at < to; at = text.find(start, at + 1)) {
    const std::string_view before(text.data(), at);
    const size_t end = at + start.size();
    if (before.ends_with(static_cast<char>(start.size()))) return true;  // compiled Python counts its strings
    if (end < text.size() && is_in_name(text[end])) continue;
    const bool goes_up = std::string_view(text.data() + at, text.size() - at).starts_with(kWayUp);
    if (!start.starts_with('/') || goes_up || !leads_into(before)) return true;
  }
  return false;
}

bool is_in_settings(std::string_view start) {
  const contract::HostConfig& host = link::port().config;
  for (const contract::ProgramConfig& program : std::span(host.programs, host.program_count)) {
    for (const char* const* word : {program.argv, program.envp}) {
      for (; *word != nullptr; ++word) {
        const bool is_standard =
            std::string_view(*word).starts_with("PATH=") && (start == "/bin" || start == "/sbin");
        if (!is_standard && writes(*word, start)) return true;
      }
    }
  }
  return false;
}

}  // namespace

void WrittenPaths::add(const Node& file) {
  if (file.size > kSourceBytesMax) return;
  const Node* top = &file;
  while (top->parent != nullptr && top->parent->parent != top->parent) top = top->parent;
  sources_.push_back(
      {file.blob, static_cast<uint32_t>(file.size), std::ranges::count(kSystemFolders, top->name) > 0});
}

bool WrittenPaths::holds(const Source& source, std::string_view start) {
  Vector<char> text{arena()};
  for (size_t at = 0; at < source.bytes; at += kPieceBytes) {
    const size_t margin = std::min(at, kMarginBytes);
    text.resize(margin + std::min(source.bytes - at, kPieceBytes + kMarginBytes));
    read_blob(source.blob, source.bytes, text.data(), text.size(), at - margin);
    if (writes({text.data(), text.size()}, start, margin, margin + kPieceBytes)) return true;
  }
  return false;
}

bool WrittenPaths::has(std::string_view start, Texts texts) {
  auto* search = std::ranges::find_if(
      searches_, [&](const Search& known) { return known.start == start && known.texts == texts; });
  if (search == searches_.end()) {
    searches_.push_back({keep_text(start), texts, is_in_settings(start)});
    search = &searches_.back();
  }
  while (!search->has_found && search->sources_read < sources_.size()) {
    const Source& source = sources_[search->sources_read++];
    search->has_found =
        holds(source, start) && (texts == Texts::kAll || !source.is_systems || holds(source, kWorkingFolder));
  }
  return search->has_found;
}

}  // namespace slowlight::runtime
