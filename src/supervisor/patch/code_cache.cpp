#include "supervisor/patch/code_cache.hpp"

#include <algorithm>
#include <cinttypes>

#include "base/codec.hpp"
#include "contract/abi.hpp"
#include "contract/port.hpp"
#include "files/elf_file.hpp"
#include "supervisor/process/machine.hpp"

namespace slowlight::supervisor {
namespace {

std::string name_for(const contract::protocol::PatchRequest& request) {
  if (request.bytes == 0) return request.blob.name().data();
  return fmt::format("{}.{:x}.{:x}.{:x}", request.blob.name().data(), request.offset, request.bytes,
                     static_cast<uint64_t>(request.stub_distance));
}

}  // namespace

contract::protocol::PatchReply CodeCache::patch(HostId host,
                                                const contract::protocol::PatchRequest& request) {
  if (request.bytes == 0 || request.stub_distance > contract::abi::kStubDistanceMax ||
      request.stub_distance < -contract::abi::kStubDistanceMax) {
    throw DecodeError("code cannot be patched as asked");
  }
  const uint64_t bytes = contract::page_ceil(request.bytes);
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[{request.blob, request.offset, bytes}];
  lock.unlock();
  lock = std::unique_lock(entry.mutex);
  if (const auto known = entry.replies.find(request.stub_distance); known != entry.replies.end())
    return known->second;

  const Bytes file = read_file(files_.fetch(host, request.blob));
  const ByteView code = ByteView(file).substr(std::min<uint64_t>(request.offset, file.size()), bytes);
  if (!entry.patcher) {
    entry.patcher.emplace(file, request.offset, bytes);
    entry.stub_bytes =
        may_use("fast_path") ? contract::page_ceil(entry.patcher->apply(code, 1).stubs.size()) : 0;
  }
  contract::protocol::PatchReply reply{.stub_bytes_wanted = entry.stub_bytes,
                                       .faulting = entry.patcher->faulting()};
  reply.guarded_count = entry.patcher->guarded().size();
  std::ranges::copy(entry.patcher->guarded(), reply.guarded.begin());
  if (entry.patcher->has_work()) {
    Patcher::Patched patched = entry.patcher->apply(code, entry.stub_bytes != 0 ? request.stub_distance : 0);
    reply.stub_bytes = contract::page_ceil(patched.stubs.size());
    patched.stubs.resize(reply.stub_bytes);
    const std::string name = name_for(request);
    name.copy(reply.file.data(), reply.file.size() - 1);
    files_.put_as(name, patched.stubs + patched.code);
  }
  return entry.replies[request.stub_distance] = reply;
}

void CodeCache::prepare(HostId host, BlobId program) {
  const Bytes file = read_file(files_.fetch(host, program));
  const ElfFile elf(file);
  for (const Elf64_Phdr& segment : elf.segments()) {
    if (segment.p_type != PT_LOAD || !(segment.p_flags & PF_X) || segment.p_filesz == 0) continue;
    const uint64_t offset = contract::page_floor(segment.p_offset);
    patch(host, {program, offset, segment.p_offset + segment.p_filesz - offset});
  }
}

void CodeCache::provide(HostId host, std::string_view name) {
  const std::optional<contract::protocol::PatchRequest> origin = origin_of(name);
  if (!origin) throw DecodeError("no guest can have mapped a file named {}", name);
  files_.fetch(host, origin->blob);
  if (origin->bytes != 0) patch(host, *origin);
}

std::optional<contract::protocol::PatchRequest> CodeCache::origin_of(std::string_view name) {
  contract::protocol::PatchRequest origin{};
  uint64_t distance = 0;
  sscanf(std::string(name).c_str(), "%16" SCNx64 "%16" SCNx64 ".%" SCNx64 ".%" SCNx64 ".%" SCNx64,
         &origin.blob.high, &origin.blob.low, &origin.offset, &origin.bytes, &distance);
  origin.stub_distance = static_cast<int64_t>(distance);
  return name_for(origin) == name ? std::optional(origin) : std::nullopt;
}

}  // namespace slowlight::supervisor
