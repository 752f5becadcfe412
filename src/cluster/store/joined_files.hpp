// Keeps the number of a long run's files small. Every epoch leaves some, in the ledger and on the workers.
// Those of each 500 epochs are joined into one file of each kind, and a Joining disk still shows them one by
// one, under their own names, to all that reads, mends or copies them.
//
// FIRST-KIND-HASH.joined has the length of its index in eight bytes, the index as a sealed record of names
// and lengths, and then those files. It never changes: to lose one of them, it is written again under another
// name. A file's own copy stays for another 500 epochs, so a backup that is being made finds one of the two.
// That copy is read if the joined file no longer has the HASH of its name.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "cluster/store/disk.hpp"

namespace slowlight {

// Any thread may use it.
class JoinedFiles {
 public:
  uint32_t epochs_per_join = 500;  // the same for all that use a folder

 protected:
  explicit JoinedFiles(Disk& disk) : disk_(disk) {}
  virtual ~JoinedFiles() = default;

  std::optional<Bytes> read_any(const std::string& name, uint64_t offset, uint64_t bytes_max);
  std::vector<std::string> list_all(const std::string& folder);
  std::vector<std::string> list_unjoined(const std::string& folder);
  bool is_joined(const std::string& name);
  // Takes it out of every joined file.
  void take_out(const std::string& name);
  // Makes it a file of its own again, if it is not.
  void separate(const std::string& name);
  // Before that file is made. What fails here is left for the next time.
  void join_if_due(const std::string& next);
  // As a new process would.
  void forget_all() {
    const std::lock_guard lock(mutex_);
    joined_.clear();
    shelves_.clear();
  }

 private:
  // A file that may be joined.
  struct Member {
    std::string folder;  // empty, or with its slash
    uint32_t epoch = 0;
    std::string kind;
  };
  struct Place {
    std::string joined;
    uint64_t offset = 0;
    uint64_t bytes = 0;
  };
  // The joined files of one kind and stretch of epochs.
  struct Shelf {
    std::string prefix;  // of their names
    std::multimap<std::string, Place> places;
    std::string last_name;  // of the one that was read last, since its files are mostly read in turn
    Bytes last_bytes;
    bool is_last_sound = false;
  };
  using Lengths = std::vector<std::pair<std::string, uint64_t>>;
  struct Index {
    Lengths files;
    uint64_t start = 0;  // of the first
  };
  struct Copy {
    Bytes bytes;
    bool is_sound = false;  // as is all of its joined file
  };
  using Files = std::vector<std::pair<std::string, Bytes>>;

  // The disk as it really is.
  virtual std::optional<Bytes> read_single(const std::string& name, uint64_t offset, uint64_t bytes_max) = 0;
  virtual std::vector<std::string> list_single(const std::string& folder) = 0;
  virtual void remove_single(const std::string& name) = 0;

  static std::optional<Member> member_named(const std::string& name);
  std::string prefix_of(const Member& member) const;
  Index index_of(const std::string& joined);
  // Returns the names of its other files.
  std::vector<std::string> look_at(const std::string& folder);
  Shelf& shelf_of(const Member& member);                                           // under the lock
  std::optional<Copy> read_joined(const std::string& name, const Member& member);  // a sound one, if any is
  void store(const std::string& prefix, const Files& files, bool is_closed);
  void join_before(const Member& next);

  Disk& disk_;
  std::mutex mutex_;                                        // guards the rest
  std::map<std::string, std::vector<std::string>> joined_;  // by folder, as last seen; ascending
  std::list<Shelf> shelves_;                                // the latest first
};

template <class Plain>
class Joining : public Plain, public JoinedFiles {
 public:
  explicit Joining(const auto&... arguments) : Plain(arguments...), JoinedFiles(static_cast<Disk&>(*this)) {}
  Joining(const Joining&) = delete;

  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return read_any(name, offset, bytes_max);
  }
  std::vector<std::string> list(const std::string& folder) override { return list_all(folder); }
  std::vector<std::string> list_others(const std::string& folder) override { return list_unjoined(folder); }
  bool rename(const std::string& from, const std::string& to) override {
    if (is_joined(to)) return false;
    separate(from);
    join_if_due(to);
    return Plain::rename(from, to);
  }
  void rename_over(const std::string& from, const std::string& to) override {
    separate(from);
    Plain::rename_over(from, to);
    take_out(to);
  }
  void remove(const std::string& name) override {
    take_out(name);
    Plain::remove(name);
  }

 private:
  std::optional<Bytes> read_single(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return Plain::read(name, offset, bytes_max);
  }
  std::vector<std::string> list_single(const std::string& folder) override { return Plain::list(folder); }
  void remove_single(const std::string& name) override { Plain::remove(name); }
};

}  // namespace slowlight
