#include "rdma/loaded_code.hpp"

#include <elf.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/check.hpp"
#include "base/error.hpp"

namespace slowlight::rdma {
namespace {

template <class T>
std::span<const T> table_in(ByteView elf, size_t offset, size_t bytes) {
  CHECK(offset <= elf.size() && bytes <= elf.size() - offset);
  return {reinterpret_cast<const T*>(elf.data() + offset), bytes / sizeof(T)};
}

}  // namespace

LoadedCode::LoadedCode(ByteView elf, const Symbols& imports, uintptr_t address) {
  const Elf64_Ehdr& header = table_in<Elf64_Ehdr>(elf, 0, sizeof header)[0];
  const auto segments = table_in<Elf64_Phdr>(elf, header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr));
  const auto sections = table_in<Elf64_Shdr>(elf, header.e_shoff, header.e_shnum * sizeof(Elf64_Shdr));
  size_t bytes = 0;
  for (const Elf64_Phdr& segment : segments) bytes = std::max(bytes, segment.p_vaddr + segment.p_memsz);
  void* mapped = mmap(reinterpret_cast<void*>(address), bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | (address != 0 ? MAP_FIXED_NOREPLACE : 0), -1, 0);
  if (mapped == MAP_FAILED) or_throw(-1, "map a transport's code");
  char* base = static_cast<char*>(mapped);
  base_.reset(base, [bytes](char* begin) { munmap(begin, bytes); });
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_LOAD) elf.copy(base + segment.p_vaddr, segment.p_filesz, segment.p_offset);
  }

  const auto table = std::ranges::find(sections, Elf64_Word{SHT_DYNSYM}, &Elf64_Shdr::sh_type);
  CHECK(table != sections.end());
  std::vector<char*> symbols{base};  // a relative relocation names the first
  for (const Elf64_Sym& symbol : table_in<Elf64_Sym>(elf, table->sh_offset, table->sh_size).subspan(1)) {
    const char* name = &elf.at(sections[table->sh_link].sh_offset + symbol.st_name);
    if (symbol.st_shndx != SHN_UNDEF) {
      exports_[name] = symbols.emplace_back(base + symbol.st_value);
    } else if (const auto found = imports.find(name); found != imports.end()) {
      symbols.push_back(static_cast<char*>(found->second));
    } else {
      throw InputError("the native build of your code calls {}, which it is not offered", name);
    }
  }
  for (const Elf64_Shdr& section : sections) {
    if (section.sh_type != SHT_RELA) continue;
    for (const Elf64_Rela& relocation : table_in<Elf64_Rela>(elf, section.sh_offset, section.sh_size)) {
      const char* value = symbols.at(ELF64_R_SYM(relocation.r_info)) + relocation.r_addend;
      CHECK(relocation.r_offset + sizeof value <= bytes);
      std::memcpy(base + relocation.r_offset, &value, sizeof value);
    }
  }
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD) continue;
    if (segment.p_flags & PF_W) variables_ = {base + segment.p_vaddr, segment.p_memsz};
    if (segment.p_flags & PF_X)  // only constants come before it
      or_throw(mprotect(base, segment.p_vaddr + segment.p_memsz, PROT_READ | PROT_EXEC),
               "run a transport's code");
  }
}

}  // namespace slowlight::rdma
