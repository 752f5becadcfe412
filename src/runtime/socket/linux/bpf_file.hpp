// A map, program, link or set of types of the kernel's, or the common part of an AF_XDP socket.
#pragma once

#include "../../../../linux-port/bpf/interface.h"
#include "freestanding/vector.hpp"
#include "runtime/bpf.hpp"
#include "runtime/socket/linux/library.hpp"

namespace slowlight::runtime {

class BpfFile : public File {
 public:
  // Takes over the kernel's descriptor.
  BpfFile(FileKind kind, long fd);
  ~BpfFile() override;

  int kernel_descriptor() const override { return descriptor_->fd; }
  std::string_view anonymous_name() const override { return name_; }
  uint32_t poll() override;

  // A mapping shows the kernel's own pages, which lie in the host's block.
  long admit(Mapping& mapping, uint64_t bytes) override;
  long backing(uint64_t offset, bool shared_write, Backing& backing) override;
  bool fill_hole(uint64_t offset) override;

  // Whether any process has a mapping of this map that is or may become writable, by any descriptor.
  static bool is_mapped_for_writing(const File& map);

 protected:
  // The first word becomes its descriptor.
  long forward(long number, CallWords words, OwnMemory own = {});

 private:
  struct Extent {
    Region in_file;
    char* memory;
  };

  KernelDescriptor* descriptor_;
  long map_id_ = 0;  // once it has been mapped
  library_watched watched_{};
  char name_[LIBRARY_BPF_NAME_BYTES] = {};
  Vector<Extent> admitted_{arena()};
};

// For library_bpf_host.
void hold_umem(void* memory);
void release_umem(void* memory);

}  // namespace slowlight::runtime
