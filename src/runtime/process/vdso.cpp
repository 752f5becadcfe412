#include "runtime/process/vdso.hpp"

#include <elf.h>

#include <algorithm>
#include <string_view>

#include "runtime/kernel.hpp"

namespace slowlight::runtime {
namespace {

struct Function {
  std::string_view name;
  uint32_t call;
};

constexpr Function kFunctions[] = {{"__vdso_clock_gettime", __NR_clock_gettime},
                                   {"__vdso_gettimeofday", __NR_gettimeofday},
                                   {"__vdso_time", __NR_time},
                                   {"__vdso_clock_getres", __NR_clock_getres},
                                   {"__vdso_getcpu", __NR_getcpu}};
constexpr uint32_t kSymbols = std::size(kFunctions) + 1;  // the first is null
constexpr std::string_view kLibraryName = "linux-vdso.so.1";
constexpr std::string_view kVersionName = "LINUX_2.6";

struct [[gnu::packed]] Code {
  uint8_t mov_eax = 0xb8;
  uint32_t call = 0;
  uint8_t syscall[2] = {0x0f, 0x05};
  uint8_t ret = 0xc3;
  uint8_t padding[8] = {};
};

struct Version {
  Elf64_Verdef definition;
  Elf64_Verdaux name;
};

// .eh_frame_hdr and .eh_frame, with one entry for all the code: none of it moves the stack pointer.
struct [[gnu::packed]] Unwinding {
  uint8_t version_and_encodings[4] = {1, 0x1b, 0x03, 0x3b};  // relative, a count, and from the header
  int32_t frames = 16;
  uint32_t count = 1;
  int32_t first_code = 0;
  int32_t first_entry = 44;

  uint32_t common_bytes = 20;
  uint32_t common_id = 0;
  // Version, "zR", the factors 1 and -8, rip's column, relative addresses; then CFA = rsp + 8, rip at CFA
  // - 8.
  uint8_t common[16] = {1, 'z', 'R', 0, 1, 0x78, 16, 1, 0x1b, 0x0c, 7, 8, 0x90, 1};

  uint32_t entry_bytes = 16;
  uint32_t back_to_common = 28;
  int32_t code = 0;
  uint32_t code_bytes = std::size(kFunctions) * sizeof(Code);
  uint8_t no_instructions[4] = {};

  uint32_t end = 0;
};

// glibc needs it all in one segment, and Go needs the versions.
struct Image {
  Elf64_Ehdr header;
  Elf64_Phdr segments[3];
  Elf64_Dyn dynamic[10];
  Elf64_Sym symbols[kSymbols];
  struct {
    uint32_t bucket_count, chain_count, bucket, chain[kSymbols];
  } hash;
  Version versions[2];  // the library's own, and the one that its symbols have
  Elf64_Versym symbol_versions[kSymbols];
  char names[160];
  alignas(4) Unwinding unwinding;
  alignas(64) Code code[kSymbols - 1];
};

// The System V ABI's hash of a name.
constexpr uint32_t elf_hash(std::string_view name) {
  uint32_t hash = 0;
  for (const char letter : name) {
    hash = (hash << 4) + letter;
    hash = (hash ^ (hash >> 24 & 0xf0)) & 0x0fff'ffff;
  }
  return hash;
}

constexpr Image build_image() {
  Image image{};
  image.header = {.e_ident = {ELFMAG0, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                  .e_type = ET_DYN,
                  .e_machine = EM_X86_64,
                  .e_version = EV_CURRENT,
                  .e_phoff = offsetof(Image, segments),
                  .e_ehsize = sizeof(Elf64_Ehdr),
                  .e_phentsize = sizeof(Elf64_Phdr),
                  .e_phnum = 3,
                  .e_shentsize = sizeof(Elf64_Shdr)};
  constexpr uint64_t kDynamic = offsetof(Image, dynamic);
  image.segments[0] = {PT_LOAD, PF_R | PF_X, 0, 0, 0, sizeof image, sizeof image, kPageBytes};
  image.segments[1] = {PT_DYNAMIC,           PF_R, kDynamic, kDynamic, kDynamic, sizeof image.dynamic,
                       sizeof image.dynamic, 8};
  constexpr uint64_t kUnwinding = offsetof(Image, unwinding),
                     kHeaderBytes = offsetof(Unwinding, common_bytes);
  image.segments[2] = {PT_GNU_EH_FRAME, PF_R,         kUnwinding,   kUnwinding,
                       kUnwinding,      kHeaderBytes, kHeaderBytes, 4};
  image.unwinding.first_code = offsetof(Image, code) - kUnwinding;
  image.unwinding.code = offsetof(Image, code) - kUnwinding - offsetof(Unwinding, code);
  uint32_t names_end = 1;
  const auto add_name = [&](std::string_view name) {
    std::ranges::copy(name, image.names + names_end);
    return std::exchange(names_end, names_end + name.size() + 1);
  };
  image.dynamic[0] = {DT_HASH, {offsetof(Image, hash)}};
  image.dynamic[1] = {DT_SYMTAB, {offsetof(Image, symbols)}};
  image.dynamic[2] = {DT_SYMENT, {sizeof(Elf64_Sym)}};
  image.dynamic[3] = {DT_STRTAB, {offsetof(Image, names)}};
  image.dynamic[4] = {DT_STRSZ, {sizeof image.names}};
  const uint32_t library_name = add_name(kLibraryName);
  image.dynamic[5] = {DT_SONAME, {library_name}};
  image.dynamic[6] = {DT_VERDEF, {offsetof(Image, versions)}};
  image.dynamic[7] = {DT_VERDEFNUM, {2}};
  image.dynamic[8] = {DT_VERSYM, {offsetof(Image, symbol_versions)}};
  image.versions[0] = {
      {VER_DEF_CURRENT, VER_FLG_BASE, 1, 1, elf_hash(kLibraryName), sizeof(Elf64_Verdef), sizeof(Version)},
      {library_name, 0}};
  image.versions[1] = {{VER_DEF_CURRENT, 0, 2, 1, elf_hash(kVersionName), sizeof(Elf64_Verdef), 0},
                       {add_name(kVersionName), 0}};
  image.hash = {1, kSymbols, kSymbols - 1, {}};
  for (uint32_t index = 0; index + 1 < kSymbols; ++index) {
    image.symbols[index + 1] = {add_name(kFunctions[index].name),
                                ELF64_ST_INFO(STB_GLOBAL, STT_FUNC),
                                STV_DEFAULT,
                                1,
                                offsetof(Image, code) + index * sizeof(Code),
                                sizeof(Code)};
    image.symbol_versions[index + 1] = image.versions[1].definition.vd_ndx;
    image.hash.chain[index + 1] = index;
    image.code[index] = {.call = kFunctions[index].call};
  }
  return image;
}

constexpr Image kImage = build_image();
static_assert(sizeof kImage <= kPageBytes);

}  // namespace

void map_vdso(AddressSpace& space) {
  space.map({layout::vdso(), layout::vdso() + kPageBytes, PROT_READ | PROT_WRITE});
  new (reinterpret_cast<void*>(layout::vdso())) Image(kImage);
  space.protect(layout::vdso(), layout::vdso() + kPageBytes, PROT_READ | PROT_EXEC);
}

}  // namespace slowlight::runtime
