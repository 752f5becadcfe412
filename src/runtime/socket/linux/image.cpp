// Loading the kernel. Its code and constants are mapped from the file, so all hosts share their pages. The
// rest, and its RAM after that, is a second view of the end of the host's arena.
#include <elf.h>
#include <sys/mman.h>

#include "runtime/fs/blobs.hpp"
#include "runtime/socket/linux/library.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

static_assert(LIBRARY_BYTES == block::kKernel.bytes);

void require(long result) {
  if (result < 0) link::exhausted("map a host's kernel", static_cast<int>(-result));
}

std::span<const Elf64_Rela> relocations_in(BlobId blob, const Elf64_Phdr& dynamic, char* base) {
  uint64_t values[DT_RELASZ + 1] = {};
  Elf64_Dyn entries[32] = {};
  require(link::read_blob(blob, entries, std::min(sizeof entries, dynamic.p_filesz), dynamic.p_offset));
  for (const Elf64_Dyn& entry : entries) {
    if (entry.d_tag <= DT_RELASZ) values[entry.d_tag] = entry.d_un.d_val;
  }
  return {reinterpret_cast<const Elf64_Rela*>(base + values[DT_RELA]),
          values[DT_RELASZ] / sizeof(Elf64_Rela)};
}

}  // namespace

FileReply find_pinned(const char* path) {
  const FileReply reply = ask_about(FileQuestion::kContent, path);
  if (!reply.blob) fail_host((Text() << "cannot read " << path << ", which its kernel needs").view());
  return reply;
}

library_kernel& load_kernel(const char* path, uint64_t& shared_bytes) {
  struct {
    Elf64_Ehdr elf;
    Elf64_Phdr text, data, dynamic;  // as the port's linker script lists them
  } head;
  const BlobId blob = find_pinned(path).blob;
  fetch_blob(blob);
  require(link::read_blob(blob, &head, sizeof head, 0));
  const uint64_t address = plot::kernel_range(link::port().config.id).offset;
  char* base = reinterpret_cast<char*>(address);

  require(link::map_blob(blob, address, head.text.p_filesz, PROT_READ | PROT_EXEC, head.text.p_offset));
  const std::span<const Elf64_Rela> relocations = relocations_in(blob, head.dynamic, base);
  const uint64_t own = page_floor(std::min(relocations.front().r_offset, head.data.p_vaddr));  // they ascend
  require(link::map_block(address + own, LIBRARY_BYTES - own, PROT_READ | PROT_WRITE | PROT_EXEC,
                          link::port().at(block::kKernel.offset + own)));
  if (own < head.text.p_filesz)
    require(link::read_blob(blob, base + own, head.text.p_filesz - own, head.text.p_offset + own));
  require(link::read_blob(blob, base + head.data.p_vaddr, head.data.p_filesz, head.data.p_offset));
  for (const Elf64_Rela& entry : relocations) {
    const uint64_t value = address + entry.r_addend;
    if (ELF64_R_TYPE(entry.r_info) == R_X86_64_RELATIVE) __builtin_memcpy(base + entry.r_offset, &value, 8);
  }
  shared_bytes = own;
  library_kernel& kernel = *reinterpret_cast<library_kernel* (*)()>(base + head.elf.e_entry)();
  if (kernel.version != LIBRARY_VERSION)
    fail_host("its kernel was built for another version of Slowlight. Start a new run from the sources");
  return kernel;
}

}  // namespace slowlight::runtime
