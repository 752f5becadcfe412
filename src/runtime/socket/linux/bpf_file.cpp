#include "runtime/socket/linux/bpf_file.hpp"

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

BpfFile::BpfFile(FileKind kind, long fd)
    : File(kind, O_RDWR), descriptor_(arena().create<KernelDescriptor>(static_cast<int>(fd), this)) {
  library().call(LIBRARY_WATCH, words_of(fd, descriptor_, &watched_));
  library().call(LIBRARY_BPF_NAME, words_of(fd, name_));
}

BpfFile::~BpfFile() { library().close_in_background(*descriptor_); }

uint32_t BpfFile::poll() {
  return library().enter([&](library_kernel& kernel) { return kernel.poll(watched_.file); });
}

long BpfFile::admit(Mapping& mapping, uint64_t bytes) {
  library_bpf_mapping asked{mapping.offset, bytes, mapping.shared, (mapping.protection & PROT_WRITE) != 0};
  if (!mapping.shared) return -EINVAL;
  if (mapping.protection & PROT_EXEC) return -EACCES;
  if (const long error = library().call(LIBRARY_BPF_MAP, words_of(descriptor_->fd, &asked))) return error;
  map_id_ = library().call(LIBRARY_BPF_MAP_ID, words_of(descriptor_->fd));
  mapping.is_read_only = asked.may_be_writable == 0;
  const uint64_t place =
      reinterpret_cast<uint64_t>(asked.memory) - plot::kernel_range(link::port().config.id).offset;
  const Extent extent{{mapping.offset, bytes},
                      reinterpret_cast<char*>(link::port().at(block::kKernel.offset + place))};
  const bool is_known = std::ranges::any_of(admitted_, [&](const Extent& known) {
    return known.in_file.offset == mapping.offset && known.in_file.bytes >= bytes;
  });
  if (!is_known) admitted_.push_back(extent);
  return 0;
}

// This may be asked while the kernel runs, so it does not ask the kernel.
long BpfFile::backing(uint64_t offset, bool, Backing& backing) {
  for (const auto& [in_file, memory] : admitted_) {
    if (const uint64_t within = offset - in_file.offset; within < in_file.bytes)
      backing = Backing{.blob = {}, .memory = memory + within, .bytes = in_file.bytes - within};
  }
  return 0;
}

bool BpfFile::fill_hole(uint64_t offset) {
  Backing found;
  backing(offset, false, found);
  return found.memory != nullptr;
}

bool BpfFile::is_mapped_for_writing(const File& map) {
  const long id = library().call(LIBRARY_BPF_MAP_ID, words_of(map.kernel_descriptor()));
  // Of the kernel's files, only this class can be mapped as kOther.
  const auto is_writer = [id](const Mapping& mapping) {
    return mapping.file && !mapping.is_read_only && mapping.file->kind == FileKind::kOther &&
           mapping.file->kernel_descriptor() >= 0 && static_cast<const BpfFile*>(mapping.file)->map_id_ == id;
  };
  for (const AddressSpace& space : this_host().spaces) {
    if (id != 0 && std::ranges::any_of(space.mappings(), is_writer)) return true;
  }
  return false;
}

long BpfFile::forward(long number, CallWords words, OwnMemory own) {
  words[0] = descriptor_->fd;
  return library().call_for_guest(number, words, own, nonblocking());
}

}  // namespace slowlight::runtime
