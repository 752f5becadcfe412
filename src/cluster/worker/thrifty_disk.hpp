// A worker's state folder, in which a checkpoint may not take the last room. A checkpoint that does not fit
// is only skipped, but records that do not fit are a failure, and they are stored while it is being written.
#pragma once

#include <atomic>

#include "cluster/store/local_disk.hpp"

namespace slowlight {

class ThriftyDisk final : public Disk {
 public:
  // `disk` outlives it.
  explicit ThriftyDisk(LocalDisk& disk) : disk_(disk) {}

  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return disk_.read(name, offset, bytes_max);
  }
  std::vector<std::string> list(const std::string& folder) override { return disk_.list(folder); }
  void make_folder(const std::string& name) override { disk_.make_folder(name); }
  void append(const std::string& name, ByteView bytes) override;
  void append_in_haste(const std::string& name, ByteView bytes) override;
  void sync(const std::string& name) override { disk_.sync(name); }
  bool rename(const std::string& from, const std::string& to) override { return disk_.rename(from, to); }
  void rename_over(const std::string& from, const std::string& to) override { disk_.rename_over(from, to); }
  void remove(const std::string& name) override { disk_.remove(name); }
  void join_before(const std::string& name) override { disk_.join_before(name); }

 private:
  void admit(const std::string& name, uint64_t bytes);

  LocalDisk& disk_;
  std::atomic<uint64_t> longest_record_ = 0;
};

}  // namespace slowlight
