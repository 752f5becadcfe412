#include "files/elf_file.hpp"

#include <gelf.h>

#include <algorithm>

namespace slowlight {
namespace {

ByteView slice(ByteView bytes, uint64_t offset, uint64_t size = UINT64_MAX) {
  return offset < bytes.size() ? bytes.substr(offset, size) : ByteView();
}

// Zeros where the bytes end.
template <class T>
T read_at(ByteView bytes, uint64_t offset) {
  T value{};
  slice(bytes, offset).copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::string_view zero_ended(ByteView bytes) { return bytes.substr(0, bytes.find('\0')); }

ByteView view(const void* bytes, size_t size) { return {static_cast<const char*>(bytes), size}; }

std::string_view string_at(Elf* elf, size_t table, size_t offset) {
  const char* text = elf_strptr(elf, table, offset);
  return text ? text : "";
}

void add_symbols(Elf* elf, Elf_Data* table, size_t names, std::vector<ElfFile::Function>& functions) {
  GElf_Sym symbol;
  for (int i = 0; gelf_getsym(table, i, &symbol); ++i) {
    if (GELF_ST_TYPE(symbol.st_info) != STT_FUNC) continue;
    functions.push_back({symbol.st_value, symbol.st_size, string_at(elf, names, symbol.st_name)});
  }
}

// Go's programs are often stripped. This is the layout since Go 1.18.
void add_go_functions(ByteView table, uint64_t text_address, std::vector<ElfFile::Function>& functions) {
  if ((read_at<uint32_t>(table, 0) | 1) != 0xffff'fff1) return;
  const auto stated_text = read_at<uint64_t>(table, 24);
  const uint64_t text = stated_text != 0 ? stated_text : text_address;
  const ByteView names = slice(table, read_at<uint64_t>(table, 32));
  const ByteView index = slice(table, read_at<uint64_t>(table, 64));
  for (uint64_t i = 0; i < std::min(read_at<uint64_t>(table, 8), index.size() / 8); ++i) {
    const auto entry = read_at<uint32_t>(index, 8 * i);
    const auto name = read_at<uint32_t>(index, read_at<uint32_t>(index, 8 * i + 4) + 4ULL);
    functions.push_back(
        {text + entry, read_at<uint32_t>(index, 8 * i + 8) - entry, zero_ended(slice(names, name))});
  }
}

}  // namespace

ElfFile::ElfFile(ByteView file) : file_(file) {
  [[maybe_unused]] static const unsigned version = elf_version(EV_CURRENT);
  elf_.reset(elf_memory(const_cast<char*>(file.data()), file.size()));
  GElf_Ehdr header;  // headers are copied, since nothing in the file need be aligned
  if (gelf_getclass(handle()) != ELFCLASS64 || !gelf_getehdr(handle(), &header) ||
      header.e_machine != EM_X86_64)
    elf_.reset();
  GElf_Phdr segment;
  for (int i = 0; gelf_getphdr(handle(), i, &segment); ++i) {
    segment.p_filesz = content(segment).size();
    segments_.push_back(segment);
  }
}

ByteView ElfFile::content(const Elf64_Phdr& segment) const {
  return slice(file_, segment.p_offset, segment.p_filesz);
}

// By the segments, as the loader goes: a program needs no sections.
ElfFile::Dependencies ElfFile::dependencies() const {
  Dependencies needs;
  std::vector<GElf_Dyn> tags;
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type == PT_INTERP) needs.interpreter = zero_ended(content(segment));
    if (segment.p_type != PT_DYNAMIC) continue;
    Elf_Data* table = elf_getdata_rawchunk(handle(), segment.p_offset, segment.p_filesz, ELF_T_DYN);
    for (GElf_Dyn tag; gelf_getdyn(table, static_cast<int>(tags.size()), &tag);) tags.push_back(tag);
  }
  const auto table = std::ranges::find(tags, DT_STRTAB, &GElf_Dyn::d_tag);
  const auto strings = table != tags.end() ? offset_of(table->d_un.d_ptr, 1, PF_R) : std::nullopt;
  if (!strings) return needs;
  for (const GElf_Dyn& tag : tags) {
    const auto text = [&] { return zero_ended(slice(file_, *strings + tag.d_un.d_val)); };
    if (tag.d_tag == DT_NEEDED) needs.libraries.emplace_back(text());
    if (tag.d_tag == DT_RUNPATH || tag.d_tag == DT_RPATH) needs.search_path = text();
  }
  return needs;
}

std::vector<ElfFile::Function> ElfFile::functions() const {
  std::vector<Function> functions;
  uint64_t text_address = 0;
  size_t names = 0;
  elf_getshdrstrndx(handle(), &names);
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(handle(), section));) {
    GElf_Shdr copy;
    const GElf_Shdr* header = gelf_getshdr(section, &copy);
    Elf_Data* data = elf_getdata(section, nullptr);
    if (!header || !data || !data->d_buf) continue;
    const std::string_view name = string_at(handle(), names, header->sh_name);
    if (data->d_type == ELF_T_SYM) add_symbols(handle(), data, header->sh_link, functions);
    if (name == ".text") text_address = header->sh_addr;
    if (name.ends_with(".gopclntab"))
      add_go_functions(view(data->d_buf, data->d_size), text_address, functions);
  }
  std::erase_if(functions, [&](const Function& f) { return f.bytes == 0 || !offset_of(f.address, f.bytes); });
  std::ranges::stable_sort(functions, {}, [](const Function& f) { return std::pair(f.address, f.bytes); });
  return functions;
}

std::optional<uint64_t> ElfFile::offset_of(uint64_t address, uint64_t bytes, uint32_t flag) const {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_LOAD || !(segment.p_flags & flag)) continue;
    const uint64_t into = address - segment.p_vaddr;
    if (into < segment.p_filesz && bytes <= segment.p_filesz - into) return segment.p_offset + into;
  }
  return std::nullopt;
}

std::optional<uint64_t> ElfFile::address_of(uint64_t offset) const {
  for (const Elf64_Phdr& segment : segments_) {
    if (segment.p_type != PT_LOAD || !(segment.p_flags & PF_X)) continue;
    if (offset - segment.p_offset < segment.p_filesz) return segment.p_vaddr + (offset - segment.p_offset);
  }
  return std::nullopt;
}

}  // namespace slowlight
