// A disk in memory that keeps only the promises of POSIX. At a power cut each name that was not synced in its
// folder is old or new at random, and each file keeps a random part of what was not synced.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/random.hpp"
#include "cluster/store/joined_files.hpp"

namespace slowlight {

class SimulatedDisk : public Disk {
 public:
  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override;
  std::vector<std::string> list(const std::string& folder) override;
  void make_folder(const std::string& name) override;
  void append(const std::string& name, ByteView bytes) override;
  void sync(const std::string& name) override;
  bool rename(const std::string& from, const std::string& to) override;
  void rename_over(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;

  // After this many more changes the disk stops, and every call throws until restart().
  void stop_after(uint32_t changes) { changes_left_ = changes; }
  bool has_stopped() const { return changes_left_ == 0; }
  void restart() { changes_left_.reset(); }

  void lose_power(uint64_t seed);
  SimulatedDisk clone() const;  // in which all is synced
  SimulatedDisk after_power_cut(uint64_t seed) const;

  // Flips one bit of one file whose name holds `part`, if there is one.
  void corrupt(std::string_view part, Random& random);

  bool is_full = false;
  std::function<void()> on_append;   // which may fill it
  std::function<bool()> await_room;  // returns whether the write is to be tried again
  bool fails_to_serve = false;       // the coordinator
  bool ignores_sync = false;         // as if the code had left it out
  size_t largest_read = 0;

 private:
  struct Node {
    uint64_t id = 0;
    bool is_folder = false;
    Bytes bytes;
    size_t synced = 0;
  };
  using Names = std::map<std::string, std::shared_ptr<Node>>;

  void begin_change();
  Node& make(const std::string& name, bool is_folder);

  Names names_;
  Names synced_names_;
  uint64_t nodes_ = 0;
  std::optional<uint32_t> changes_left_;
};

// As a machine's programs see it. It joins files so soon that every schedule meets that.
class SimulatedEpochDisk final : public Joining<SimulatedDisk> {
 public:
  SimulatedEpochDisk(SimulatedDisk disk = {}) { *this = std::move(disk); }

  SimulatedEpochDisk& operator=(SimulatedDisk disk) {
    SimulatedDisk::operator=(std::move(disk));
    epochs_per_join = 3;
    forget_all();
    return *this;
  }
  void lose_power(uint64_t seed) {
    SimulatedDisk::lose_power(seed);
    forget_all();
  }
  void corrupt(std::string_view part, Random& random) {
    SimulatedDisk::corrupt(part, random);
    forget_all();
  }
};

}  // namespace slowlight
