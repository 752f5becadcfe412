#include "supervisor/checkpoint.hpp"

#include <sys/mman.h>

#include <csignal>
#include <cstring>
#include <set>

#include "base/check.hpp"
#include "base/codec.hpp"
#include "supervisor/checkpoint_image.hpp"
#include "supervisor/process/machine.hpp"
#include "supervisor/restore_steps.hpp"
#include "supervisor/watchdog.hpp"

namespace slowlight::supervisor {
namespace {

// What is read at once stays in the core's cache until it has been hashed.
constexpr uint64_t kReadBytes = 256 << 10;
static_assert(kReadBytes <= contract::block::kMessage.bytes && PageRef::kBytesMax == contract::kPageBytes);

NoCheckpoint lost_process(const Host& host) { return NoCheckpoint("a process of h{} has died", host.id()); }

}  // namespace

void HostSaver::add(uint64_t at, ByteView bytes, std::vector<Extent>& extents) {
  pages_->put(bytes, extents.emplace_back(Extent{at}).pages);
}

void HostSaver::add_nonzero_pages(uint64_t at, ByteView bytes, std::vector<Extent>& extents) {
  static constexpr char kZeros[contract::kPageBytes] = {};
  const auto is_zero = [&](size_t page) {
    return memcmp(bytes.data() + page, kZeros, std::min<size_t>(contract::kPageBytes, bytes.size() - page)) ==
           0;
  };
  for (size_t begin = 0, end = 0; begin < bytes.size(); begin = end + contract::kPageBytes) {
    for (end = begin; end < bytes.size() && !is_zero(end);) end += contract::kPageBytes;
    if (end != begin) add(at + begin, bytes.substr(begin, end - begin), extents);
  }
}

// Reads only the pages that were ever touched: a read would make the others real.
void HostSaver::read_region(contract::Region region, const auto& take) {
  const int fd = host_->block().file().fd().get();
  const off_t start = host_->block().offset_in_file(region.offset);
  const off_t limit = start + static_cast<off_t>(region.bytes);
  for (off_t at = lseek(fd, start, SEEK_DATA); at >= 0 && at < limit; at = lseek(fd, at, SEEK_DATA)) {
    for (const off_t end = std::min(lseek(fd, at, SEEK_HOLE), limit); at < end;) {
      const std::span<char> bytes = std::span(buffer_).first(std::min<uint64_t>(end - at, kReadBytes));
      CHECK(pread(fd, bytes.data(), bytes.size(), at) == std::ssize(bytes));
      take(region.offset + (at - start), bytes);
      at += std::ssize(bytes);
    }
  }
}

void HostSaver::capture_region(contract::Region region, std::vector<Extent>& extents) {
  read_region(region, [&](uint64_t at, std::span<char> bytes) {
    add_nonzero_pages(at, {bytes.data(), bytes.size()}, extents);
  });
}

// Packets that have left are the engine's to save, and most of the pool is those or free.
void HostSaver::capture_pool(std::vector<Extent>& extents) {
  using Pool = contract::PoolLayout;
  const Block& block = host_->block();
  std::set<Pool::Buffer> live;
  const auto settle = [&](uint64_t first_buffer, std::span<char> flags) {
    for (size_t i = 0; i < flags.size(); ++i) {
      if ((flags[i] & Pool::kStateMask) == Pool::kDeparted) flags[i] = Pool::kFree;
      if (flags[i] != 0) live.insert(first_buffer + i);
    }
    return ByteView(flags.data(), flags.size());
  };
  Bytes near(block.at(Pool::kNearStates.offset), Pool::kNearStates.bytes);
  add(Pool::kNearStates.offset, settle(0, near), extents);  // this overrides the port's own copy
  for (contract::Region region : {Pool::kNearKept, Pool::kStates, Pool::kKept}) {
    read_region(region, [&](uint64_t at, std::span<char> flags) {
      const bool was_used = std::ranges::any_of(flags, std::identity());
      if (was_used) add(at, settle(at - region.offset, flags), extents);
    });
  }
  const Pool& pool = context_.pool;
  capture_region(pool.tails(), extents);
  for (Pool::Buffer buffer : live) {
    if (!pool.contains(buffer)) continue;
    const uint64_t at = pool.data_offset(buffer);
    if (is_mapped(pool, buffer)) {
      add(at, {block.at(at), pool.capacity(buffer)}, extents);
    } else {
      add(at, block.read({at, pool.capacity(buffer)}), extents);
    }
  }
}

ByteView HostSaver::read_memory(uint32_t slot, AddressRange pages, int protection) {
  if (memory_->can_read()) {
    if (!memory_->read(pages, buffer_.data())) throw lost_process(*host_);
    return {buffer_.data(), pages.bytes()};
  }
  char* message = host_->block().at(contract::block::kMessage.offset);
  const contract::protocol::CopyRequest request{slot, protection, pages.begin, pages.bytes()};
  memcpy(message, &request, sizeof request);
  runner_.ask(*host_, contract::Command::kCopyMemory);
  if (host_->has_failed()) throw lost_process(*host_);
  return {message, pages.bytes()};
}

void HostSaver::capture_changes(uint32_t slot, MappingImage& mapping) {
  for (const AddressRange pages : memory_->private_pages(mapping.range)) {
    for (uint64_t at = pages.begin; at < pages.end; at += kReadBytes) {
      const ByteView bytes =
          read_memory(slot, {at, std::min(at + kReadBytes, pages.end)}, mapping.protection);
      if (mapping.kind == MappingImage::Kind::kZeros) {
        add_nonzero_pages(at, bytes, mapping.changes);
      } else {
        add(at, bytes, mapping.changes);
      }
    }
  }
}

void HostSaver::open_process(pid_t pid) {
  if (pid == pid_) return;
  if (!memory_.emplace(pid).can_list()) {
    if (kill(pid, 0) != 0) throw lost_process(*host_);
    throw NoCheckpoint(
        "this machine does not let a worker open /proc/PID/pagemap of its guests. Until it does, a "
        "recovery replays the run from time zero");
  }
  areas_ = memory_->areas();
  pid_ = pid;
}

ProcessImage HostSaver::capture_process(uint32_t slot) {
  using Kind = MappingImage::Kind;
  const Host& host = *host_;
  ProcessImage process{slot};
  const contract::Region own =
      host.block().port().solitary ? contract::kGuestAddresses : contract::plot::of(host.id());
  const uint64_t block = contract::plot::block_address(host.id());
  for (const ProcessMemory::Area& area : areas_) {
    if (area.range.begin >= own.end()) break;
    if (area.range.end <= own.offset || area.range.begin - block < contract::block::kBytes) continue;
    CHECK(area.shared == (area.path == BlockFile::kMappedName));
    const Kind kind = area.shared ? Kind::kBlock : area.path.starts_with('/') ? Kind::kFile : Kind::kZeros;
    const uint64_t offset =
        area.shared ? area.offset - host.block().place().arena + contract::block::kArena.offset : area.offset;
    process.mappings.push_back({kind, area.range, area.protection, kind == Kind::kZeros ? 0 : offset,
                                kind == Kind::kFile ? Path(area.path).filename() : ""});
  }
  for (MappingImage& mapping : process.mappings) {
    if (mapping.kind != Kind::kBlock) capture_changes(slot, mapping);
  }
  if (!memory_->can_read()) host.block().discard(contract::block::kMessage);
  return process;
}

Bytes HostSaver::save(Host& host) {
  if (host.has_failed()) throw NoCheckpoint("h{} has failed", host.id());
  host_ = &host;
  pages_.emplace(store_, element_of(host.id()));
  buffer_.resize(kReadBytes);
  HostImage image{.host = host.id(), .worker_side = encode(host)};
  for (const auto& [slot, pid] : host.processes()) {
    open_process(pid);
    image.processes.push_back(capture_process(slot));
  }
  // An image that lacks a process must never be taken for whole.
  if (has_lost_process(host, context_) || image.processes.size() + 1 != host.claimed_pids().size())
    throw lost_process(host);
  for (contract::Region region : {contract::block::kPort, contract::block::kLaunch, contract::block::kArena})
    capture_region(region, image.block);
  capture_pool(image.block);
  pages_->flush();
  return pack_image(image);
}

RestoredProcess restore_host(ByteView checkpoint, PageReader& pages, Host& host, Context& context) {
  HostImage image = unpack_image(checkpoint);
  if (image.host != host.id()) throw Error("the checkpoint given for h{} is h{}'s", host.id(), image.host);
  Decoder(image.worker_side)(host);
  for (const Extent& extent : image.block)
    read_extent(extent, pages, [&](uint64_t at, ByteView bytes) { host.block().write(at, bytes); });
  check_wide_features(host.id(), host.block().port().wide_features);
  std::ranges::fill(host.block().port().processes, contract::ProcessSlot{});
  for (const ProcessImage& process : image.processes) {
    for (const MappingImage& mapping : process.mappings) {
      if (mapping.kind == MappingImage::Kind::kFile)
        context.files.fetch(host.id(), blob_named(mapping.file).value());
    }
  }
  return plan_processes(host.id(), std::move(image.processes), pages);
}

}  // namespace slowlight::supervisor
