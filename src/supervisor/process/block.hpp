// A host's block (contract/port.hpp), as the worker holds it: parts of a sparse file, of which it maps two.
#pragma once

#include <memory>
#include <span>

#include "base/file.hpp"
#include "contract/protocol.hpp"
#include "experiment/linux_settings.hpp"
#include "experiment/programs.hpp"

namespace slowlight::supervisor {

// Unmaps with its scope.
class Mapped {
 public:
  // kHuge gives a part that is still empty its memory now, in huge pages where the system can.
  enum class Pages : uint8_t { kSmall, kHuge };

  // For memory that all of a worker's hosts share. A huge page takes milliseconds to get, and interrupts
  // every core of the machine, while the small pages of a few hosts all fit the TLB.
  static Pages pages_for(size_t hosts) { return hosts < 32 ? Pages::kSmall : Pages::kHuge; }

  // On a huge page's boundary.
  Mapped(const Fd& file, contract::Region part, Pages pages = Pages::kSmall);
  Mapped(const Mapped&) = delete;
  Mapped& operator=(const Mapped&) = delete;
  ~Mapped();

  char* data() const { return data_; }

 private:
  char* data_;
  uint64_t bytes_;
  void* reserved_;
};

// A sparse file of zeros, whose size no process can change.
Fd make_shared_memory(const char* name, uint64_t bytes);

// The two parts of a block that the worker maps: the one before its arena, and BlockPlace::kFarMapped.
struct BlockView {
  char* near = nullptr;
  char* far = nullptr;

  char* at(uint64_t offset) const {
    return offset < contract::block::kFar.offset ? near + offset
                                                 : far + (offset - contract::block::kFar.offset);
  }
};

// The blocks of hosts that start in one process. The file has their near parts, their mapped far
// parts and then the rest, so the worker needs one mapping, and few page tables.
class BlockFile {
 public:
  // How it appears among a process's mappings.
  static constexpr std::string_view kMappedName = "/memfd:slowlight-block";

  explicit BlockFile(uint32_t blocks);

  const Fd& fd() const { return fd_; }
  contract::protocol::BlockPlace place(uint32_t index) const;
  BlockView view(uint32_t index) const {
    return {ends_.data() + place(index).near, ends_.data() + place(index).far_mapped};
  }
  uint64_t resident_bytes_a_block() const;

  // Frees all its pages. That is most of the work of closing it, and unlike that can go on side by side.
  void discard() const;

 private:
  uint32_t blocks_;
  Fd fd_;
  Mapped ends_;
};

class Block {
 public:
  Block(std::shared_ptr<const BlockFile> file, uint32_t index);

  const BlockFile& file() const { return *file_; }
  contract::protocol::BlockPlace place() const { return file_->place(index_); }
  off_t offset_in_file(uint64_t offset) const;
  contract::Port& port() const { return *reinterpret_cast<contract::Port*>(view_.near); }
  BlockView view() const { return view_; }
  char* at(uint64_t offset) const { return view().at(offset); }

  // These reach all of the block, mapped or not.
  Bytes read(contract::Region part) const;
  void write(uint64_t offset, ByteView bytes) const;

  // Frees the pages that lie wholly within `part`.
  void discard(contract::Region part) const;

  // For a new host. Fills in `config.programs`, `config.kernel` and `config.outages`.
  void configure(contract::HostConfig config, std::span<const Launch> programs,
                 const std::optional<LinuxSettings>& kernel, contract::Outages outages = {}) const;

 private:
  // Calls `visit(offset in the file, offset in the region, bytes)` for each stretch of it in the file.
  void for_each_stretch(contract::Region region, const auto& visit) const;

  BlockView view_;
  std::shared_ptr<const BlockFile> file_;
  uint32_t index_;
};

}  // namespace slowlight::supervisor
