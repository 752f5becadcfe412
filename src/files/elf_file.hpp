// An x86-64 ELF file in memory, read with libelf. It may be damaged, or no ELF file at all: whatever cannot
// be read is taken to be absent, and is for the loader to report.
#pragma once

#include <libelf.h>

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"

namespace slowlight {

class ElfFile {
 public:
  struct Function {
    uint64_t address = 0;  // as linked
    uint64_t bytes = 0;
    std::string_view name;  // may be empty
  };

  // What a program needs in order to start.
  struct Dependencies {
    std::string interpreter;
    std::vector<std::string> libraries;
    std::string search_path;  // RUNPATH or RPATH, as written
  };

  explicit ElfFile(ByteView file);  // which must outlive it

  // For libdw, which writes to the file's bytes if it unpacks a section. May be null.
  Elf* handle() const { return elf_.get(); }

  const std::vector<Elf64_Phdr>& segments() const { return segments_; }
  ByteView content(const Elf64_Phdr& segment) const;
  Dependencies dependencies() const;

  // From the symbol tables and Go's table, by address. They may overlap or repeat.
  std::vector<Function> functions() const;

  // Between linked addresses and offsets in the file, within the loaded segments that have the flag.
  std::optional<uint64_t> offset_of(uint64_t address, uint64_t bytes, uint32_t flag = PF_X) const;
  std::optional<uint64_t> address_of(uint64_t offset) const;

 private:
  ByteView file_;
  std::unique_ptr<Elf, decltype(&elf_end)> elf_{nullptr, elf_end};
  std::vector<Elf64_Phdr> segments_;  // cut to what the file holds
};

}  // namespace slowlight
