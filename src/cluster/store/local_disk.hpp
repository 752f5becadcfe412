// A real folder. It is held open, so a process that wakes after its folder was removed or moved aside cannot
// write into a new one of the same name. Any thread may use it.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <mutex>
#include <set>

#include "base/file.hpp"
#include "cluster/store/joined_files.hpp"

namespace slowlight {

class LocalDisk : public Disk {
 public:
  // The folder exists. Writes fail where they would leave less than `spared_bytes` free for others.
  // New files get `mode`, less the umask. New folders hold a run's state, and are their owner's alone.
  explicit LocalDisk(const Path& folder, uint64_t spared_bytes = 0, mode_t mode = 0666);

  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override;
  std::vector<std::string> list(const std::string& folder) override;
  void make_folder(const std::string& name) override;
  void append(const std::string& name, ByteView bytes) override;
  void make_closed_file(const std::string& name) override;
  bool is_closed(const std::string& name) override;
  void bar_others() override;
  void append_in_haste(const std::string& name, ByteView bytes) override;
  void sync(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;
  void rename_over(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  Room room() override;

  void admit_others();

  // Takes the folder for as long as this object lives. False if another has it.
  enum class Holder : uint8_t { kOwner, kStandby };
  bool try_lock(Holder holder = Holder::kOwner);
  std::optional<Holder> lock_holder() const;
  bool is_locked() const { return lock_holder().has_value(); }

  // Whether its path still leads to this folder.
  bool is_in_place() const;
  const Path& path() const { return path_; }
  std::optional<struct stat> status_of(const std::string& name) const;

  // Equal only for this very folder on this machine, although all that it holds, `id` too, may be copied. So
  // one that two machines share counts as two, which costs only a copy that is there already.
  uint64_t fingerprint(uint64_t id, const std::string& boot_id) const;

  // Told of each file or folder that is made or written, on the thread that did so.
  std::function<void(const std::string& name)> on_written;

  // ---- For a DiskWatch. Calls are numbered from 0, and a long read or write counts as several.

  struct Calls {
    uint64_t begun = 0;
    std::optional<uint64_t> oldest;  // of those under way
  };
  Calls calls() const;

  // A durable write that leaves nothing but the folder's time.
  void touch();

 private:
  class Call;

  void write(const std::string& name, ByteView bytes, bool keeps_pace);
  bool change_mode(mode_t from, mode_t to);
  void check_room(const std::string& name, uint64_t bytes) const;
  Fd open(const std::string& name, int flags) const;
  [[noreturn]] void fail(const char* action, const std::string& name) const;

  Path path_;
  Fd root_;
  uint64_t spared_bytes_;
  mode_t mode_;
  Fd lock_;

  mutable std::mutex mutex_;  // guards the next two
  uint64_t calls_begun_ = 0;
  std::set<uint64_t> calls_under_way_;
};

// For a ledger, or a worker's state folder.
using EpochDisk = Joining<LocalDisk>;

}  // namespace slowlight
