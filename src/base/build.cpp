#include "base/build.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <span>

#include "base/error.hpp"
#include "base/file.hpp"

namespace slowlight {
namespace {

std::optional<uint64_t> inherited_hash;

// From the file, since a debugger writes into the memory. The file's header says where its symbols are.
uint64_t hash_program() {
  const Fd file = open_file("/proc/self/exe", O_RDONLY);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const std::span parts(reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR)), getauxval(AT_PHNUM));
  Bytes piece(64 << 10, '\0');
  uint64_t hash = 0;
  for (const Elf64_Phdr& part : parts) {
    const uint64_t end = part.p_type == PT_LOAD ? part.p_offset + part.p_filesz : 0;
    for (uint64_t at = std::max<uint64_t>(part.p_offset, sizeof(Elf64_Ehdr)); at < end; at += piece.size()) {
      const size_t bytes = std::min(piece.size(), end - at);
      if (pread(file.get(), piece.data(), bytes, static_cast<off_t>(at)) != static_cast<ssize_t>(bytes))
        throw Error("cannot read the slowlight file itself");
      hash = XXH3_64bits_withSeed(piece.data(), bytes, hash);
    }
  }
  return hash;
}

}  // namespace

uint64_t build_hash() {
  static const uint64_t hash = inherited_hash ? *inherited_hash : hash_program();
  return hash;
}

void inherit_build_hash(uint64_t hash) { inherited_hash = hash; }

}  // namespace slowlight
