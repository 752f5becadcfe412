#include "traffic/disk_lists.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <cstdlib>

#include "base/error.hpp"
#include "base/room_wait.hpp"

namespace slowlight {

ScratchFile::~ScratchFile() {
  if (mapped_) munmap(mapped_, mapped_bytes_);
}

uint64_t ScratchFile::append(ByteView bytes) {
  constexpr size_t kWriteBytes = 1 << 20;
  if (unwritten_.size() >= kWriteBytes) write();
  unwritten_ += bytes;
  return written_bytes_ + unwritten_.size() - bytes.size();
}

void ScratchFile::write() {
  const Path pattern = folder_ / ".flows-XXXXXX";
  if (!fd_) {
    RoomWait::make_folders(folder_);
    std::string name;
    const auto create = [&] { return mkostemp((name = pattern).data(), O_CLOEXEC); };
    const std::string action = "make a file in " + folder_.string();
    fd_ = Fd(static_cast<int>(or_throw(RoomWait::write(pattern, create), action)));
    unlink(name.c_str());
  }
  write_all(fd_, unwritten_, pattern);
  writes_.emplace_back(unwritten_.size(), XXH3_64bits(unwritten_.data(), unwritten_.size()));
  written_bytes_ += unwritten_.size();
  unwritten_.clear();
}

// By reads, so that the mapping's pages need not become the process's.
void ScratchFile::check() const {
  Bytes bytes;
  for (off_t offset = 0; const auto& [length, hash] : writes_) {
    bytes.resize(length);
    offset += or_throw(pread(fd_.get(), bytes.data(), length, offset), "read a list of flows");
    if (XXH3_64bits(bytes.data(), length) != hash)
      throw Error("its list of flows in {} was damaged", folder_.string());
  }
}

void ScratchFile::release() const {
  if (mapped_) madvise(mapped_, mapped_bytes_, MADV_DONTNEED);
}

void ScratchFile::seal() {
  if (!fd_) return;
  write();
  void* address = mmap(nullptr, written_bytes_, PROT_READ, MAP_SHARED, fd_.get(), 0);
  or_throw(address == MAP_FAILED ? -1 : 0, "map a list of flows");
  if (mapped_) munmap(mapped_, mapped_bytes_);
  mapped_ = static_cast<char*>(address);
  mapped_bytes_ = written_bytes_;
}

}  // namespace slowlight
