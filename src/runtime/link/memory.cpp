// Mappings of the block and of blobs, and their restoration from a checkpoint.
#include <fcntl.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>

#include "runtime/link/keys.hpp"
#include "runtime/link/self.hpp"

namespace slowlight::runtime::link {
namespace {

using protocol::RestoreStep;

constexpr int kPrivate = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;

// The hosts of a pack load the same files in step, so the process keeps the last few open.
struct OpenFiles {
  static constexpr uint32_t kCount = 8;

  uint32_t opened;
  int fds[kCount];
  protocol::FileName names[kCount];
};

constinit OpenFiles open_files{};

// Of a file in the blob folder. It lasts until the next call.
int descriptor_of(std::string_view name) {
  for (uint32_t index = 0; index < OpenFiles::kCount; ++index) {
    if (name == open_files.names[index].data()) return open_files.fds[index];
  }
  const long fd = real_syscall(SYS_openat, protocol::kBlobFolderFd, name.data(), O_RDONLY);
  if (fd < 0) return static_cast<int>(fd);
  const uint32_t index = open_files.opened++ % OpenFiles::kCount;
  protocol::FileName& kept = open_files.names[index];
  if (kept[0] != 0) real_syscall(SYS_close, open_files.fds[index]);
  kept[name.copy(kept.data(), kept.size() - 1)] = 0;
  return open_files.fds[index] = static_cast<int>(fd);
}

long map(uint64_t address, uint64_t bytes, int protection, int flags, int fd, uint64_t offset) {
  const long result = real_syscall(SYS_mmap, address, bytes, protection, flags, fd, offset);
  return result < 0 ? result : keys::claim(address, bytes, protection);
}

long map_file(const char* name, uint64_t address, uint64_t bytes, int protection, uint64_t offset) {
  const int fd = descriptor_of(name);
  return fd < 0 ? fd : map(address, bytes, protection, kPrivate, fd, offset);
}

long read_fully(int fd, void* to, uint64_t bytes, uint64_t offset) {
  uint64_t done = 0;
  while (done < bytes) {
    const long got =
        real_syscall(SYS_pread64, fd, static_cast<char*>(to) + done, bytes - done, offset + done);
    if (got < 0 && done == 0) return got;
    if (got <= 0) break;
    done += got;
  }
  return static_cast<long>(done);
}

bool receive(int plan_fd, void* to, uint64_t bytes) {
  for (uint64_t done = 0; done < bytes;) {
    const long got = real_syscall(SYS_read, plan_fd, static_cast<char*>(to) + done, bytes - done);
    if (got <= 0) return false;
    done += got;
  }
  return true;
}

bool carry_out(const RestoreStep& step, int plan_fd) {
  switch (step.kind) {
    case RestoreStep::Kind::kMapZeros:
      return map_zeros(step.address, step.bytes, step.protection) >= 0;
    case RestoreStep::Kind::kMapBlock:
      return map_block(step.address, step.bytes, step.protection, reinterpret_cast<void*>(step.offset)) >= 0;
    case RestoreStep::Kind::kMapFile:
      return map_file(step.file.data(), step.address, step.bytes, step.protection, step.offset) >= 0;
    case RestoreStep::Kind::kFill:
      return receive(plan_fd, reinterpret_cast<void*>(step.address), step.bytes);
    case RestoreStep::Kind::kProtect:
      return real_syscall(SYS_mprotect, step.address, step.bytes, step.protection) == 0;
    case RestoreStep::Kind::kUnmap:
      return real_syscall(SYS_munmap, step.address, step.bytes) == 0;
    case RestoreStep::Kind::kDiscard:
      return real_syscall(SYS_madvise, step.address, step.bytes, MADV_DONTNEED) == 0;
    case RestoreStep::Kind::kFork:
      fork_to_restore(static_cast<ProcessId>(step.offset));
      return true;
    default:
      return false;
  }
}

}  // namespace

[[gnu::hot]] void copy_much_for_sending(void* to, const void* from, uint64_t bytes) {
  auto* out = static_cast<char*>(to);
  const auto* in = static_cast<const char*>(from);
  if (self.streams) {
    const uint64_t head = -reinterpret_cast<uint64_t>(out) % 64;
    const uint64_t lines = (bytes - head) / 64;
    __builtin_prefetch(out + bytes - 1, 1);
    memcpy(out, in, head);
    stream_lines(out + head, in + head, lines);
    out += head + 64 * lines;
    in += head + 64 * lines;
    bytes -= head + 64 * lines;
  }
  memcpy(out, in, bytes);
}

long map_zeros(uint64_t address, uint64_t bytes, int protection, int flags) {
  return map(address, bytes, protection, kPrivate | MAP_ANONYMOUS | flags, -1, 0);
}

// Moving no bytes of a shared mapping makes a second one, so no descriptor need be kept. It has the same key.
long map_block(uint64_t address, uint64_t bytes, int protection, const void* in_block) {
  const long result = real_syscall(SYS_mremap, in_block, 0, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, address);
  const long error = result < 0 ? result : real_syscall(SYS_mprotect, address, bytes, protection);
  return error < 0 ? error : result;
}

long read_blob(BlobId blob, void* to, uint64_t bytes, uint64_t offset) {
  const int fd = descriptor_of(blob.name().data());
  return fd < 0 ? fd : read_fully(fd, to, bytes, offset);
}

long map_blob(BlobId blob, uint64_t address, uint64_t bytes, int protection, uint64_t offset) {
  return map_file(blob.name().data(), address, bytes, protection, offset);
}

void protect(uint64_t address, uint64_t bytes, int protection) {
  const long result = real_syscall(SYS_mprotect, address, bytes, protection);
  if (result < 0) exhausted("protect a guest's code", static_cast<int>(-result));
}

Port& attach_host(const protocol::Spawn::Member& member, int blocks_fd) {
  keys::select(member.host);
  const auto attach = [](Region place, int flags, int fd, uint64_t offset) {
    if (map(place.offset, place.bytes, PROT_READ | PROT_WRITE, flags, fd, offset) < 0)
      exit_process(protocol::kCannotStart);
  };
  constexpr int kShared = MAP_SHARED | MAP_FIXED | MAP_NORESERVE;
  const uint64_t address = plot::block_address(member.host);
  for (const auto& [region, place] : member.block.parts())
    attach({address + region.offset, region.bytes}, kShared, blocks_fd, place);
  attach(plot::runtime_stack(member.host), kPrivate | MAP_ANONYMOUS, -1, 0);
  return *reinterpret_cast<Port*>(address);
}

void copy_requested_memory() {
  const auto request = link::request<protocol::CopyRequest>();
  const bool is_hidden = !(request.protection & PROT_READ);
  const auto protect = [&](int protection) {
    if (is_hidden && real_syscall(SYS_mprotect, request.address, request.bytes, protection) < 0)
      exit_process(protocol::kCannotStart);
  };
  protect(PROT_READ);
  memcpy(self.port->at(block::kMessage.offset), reinterpret_cast<const void*>(request.address),
         request.bytes);
  protect(request.protection);
}

void carry_out_plan(int plan_fd) {
  for (;;) {
    RestoreStep step{};
    if (!receive(plan_fd, &step, sizeof step)) exit_process(protocol::kCannotStart);
    if (step.kind == RestoreStep::Kind::kEnd) break;
    keys::select(plot::owner_of(step.address));
    if (!carry_out(step, plan_fd)) exit_process(protocol::kCannotStart);
  }
}

}  // namespace slowlight::runtime::link
