// Taking hosts' checkpoints between activations, and going on from one.
#pragma once

#include "supervisor/host_runner.hpp"
#include "supervisor/process/process_memory.hpp"

namespace slowlight::supervisor {

struct Extent;
struct MappingImage;
struct ProcessImage;

// For one runner, any, and one checkpoint. It holds a few pages of a host at a time.
class HostSaver {
 public:
  HostSaver(HostRunner& runner, Context& context, PageStore& pages)
      : runner_(runner), context_(context), store_(pages) {}

  // Returns the packed image. Throws NoCheckpoint if the host cannot be saved whole.
  Bytes save(Host& host);

 private:
  void add(uint64_t at, ByteView bytes, std::vector<Extent>& extents);
  void add_nonzero_pages(uint64_t at, ByteView bytes, std::vector<Extent>& extents);
  void read_region(contract::Region region, const auto& take);
  void capture_region(contract::Region region, std::vector<Extent>& extents);
  void capture_pool(std::vector<Extent>& extents);
  ByteView read_memory(uint32_t slot, AddressRange pages, int protection);
  void capture_changes(uint32_t slot, MappingImage& mapping);
  void open_process(pid_t pid);
  ProcessImage capture_process(uint32_t slot);

  HostRunner& runner_;
  Context& context_;
  PageStore& store_;
  Bytes buffer_;

  Host* host_ = nullptr;  // that is being saved
  std::optional<PageStore::Writer> pages_;

  // The hosts of a pack come one after the other, and listing its mappings costs as much as saving one.
  pid_t pid_ = 0;
  std::optional<ProcessMemory> memory_;
  std::vector<ProcessMemory::Area> areas_;
};

// Fills the host's block, and returns the process that is yet to be spawned. `pages` outlives that.
RestoredProcess restore_host(ByteView checkpoint, PageReader& pages, Host& host, Context& context);

}  // namespace slowlight::supervisor
