#include "supervisor/patch/jump_targets.hpp"

#include <set>

#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

// The loaded bytes from a linked address to the end of its segment.
ByteView loaded_at(const ElfFile& elf, uint64_t address) {
  for (const Elf64_Phdr& segment : elf.segments()) {
    const ByteView content = elf.content(segment);
    if (segment.p_type == PT_LOAD && address - segment.p_vaddr < content.size())
      return content.substr(address - segment.p_vaddr);
  }
  return {};
}

// What is added to an offset in the file to give a linked address, for the code there.
std::optional<uint64_t> bias_of(const ElfFile& elf, uint64_t offset, uint64_t bytes) {
  for (const Elf64_Phdr& segment : elf.segments()) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) && segment.p_offset < offset + bytes &&
        offset < segment.p_offset + segment.p_filesz)
      return segment.p_vaddr - segment.p_offset;
  }
  return std::nullopt;
}

}  // namespace

int64_t far_target(ByteView code, size_t at) {
  return static_cast<int64_t>(at) + kJumpBytes + from_bytes<int32_t>(code.substr(at + 1, 4));
}

std::vector<bool> jump_targets(const ElfFile& elf, ByteView code, uint64_t offset) {
  std::vector<bool> targets(code.size());
  const auto mark = [&](uint64_t at) {
    if (at < code.size()) targets[at] = true;
    return at < code.size();
  };
  std::set<int64_t> tables;
  for (size_t at = 1; at + kJumpBytes <= code.size(); ++at) {
    const auto byte = static_cast<uint8_t>(code[at]), before = static_cast<uint8_t>(code[at - 1]);
    const bool is_jump_or_call = (byte & 0xfe) == 0xe8 || (before == 0x0f && byte >> 4 == 8);
    const bool is_relative_lea = before == 0x8d && (byte & 0xc7) == 5;
    if (is_jump_or_call || is_relative_lea) mark(far_target(code, at));
    if (is_relative_lea) tables.insert(far_target(code, at));
  }
  const std::optional<uint64_t> bias = bias_of(elf, offset, code.size());
  if (!bias) return targets;
  const uint64_t start = offset + *bias;

  // A switch's table in position-independent code holds distances from its own start.
  for (auto table = tables.begin(); table != tables.end(); ++table) {
    ByteView entries = loaded_at(elf, start + *table);
    if (const auto next = std::next(table); next != tables.end()) entries = entries.substr(0, *next - *table);
    while (entries.size() >= 4 && mark(*table + from_bytes<int32_t>(entries.substr(0, 4))))
      entries.remove_prefix(4);
  }
  // Other tables hold addresses, or their relocations do.
  for (const Elf64_Phdr& segment : elf.segments()) {
    if (segment.p_type != PT_LOAD) continue;
    const ByteView content = elf.content(segment);
    for (size_t at = -segment.p_vaddr % 8; at + 8 <= content.size(); at += 8)
      mark(from_bytes<uint64_t>(content.substr(at, 8)) - start);
  }
  return targets;
}

}  // namespace slowlight::supervisor
