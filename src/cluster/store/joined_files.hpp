// Keeps the number of a long run's files small. Every epoch leaves some, in the ledger and on the workers.
// Those of each 500 epochs are joined into one file of each kind, and a Joining disk still shows them one by
// one, under their own names, to all that reads, mends or copies them.
//
// FIRST-KIND-HASH.joined has the length of its index in eight bytes, the index as a sealed record of names
// and lengths, and then those files. It never changes. A file of its own outranks it, so to mend an epoch is
// to write one file. A backup may mix in the joined files of another run, so whoever can tell is offered all.
//
// A file's own copy stays for another 500 epochs, so a backup that is being made finds one of the two. A disk
// that is short of room gives those copies up at once, and puts off a join that would take half of what is
// left.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <set>

#include "cluster/store/disk.hpp"

namespace slowlight {

// Any thread may use it.
class JoinedFiles {
 public:
  uint32_t epochs_per_join = usual_epochs_per_join();  // the same for all that use a folder

 protected:
  explicit JoinedFiles(Disk& disk) : disk_(disk) {}
  virtual ~JoinedFiles() = default;

  std::optional<Bytes> read_any(const std::string& asked, uint64_t offset, uint64_t bytes_max);
  bool offer_copies(const std::string& name, const ReadableDisk::Accept& accept);
  std::vector<std::string> list_all(const std::string& folder);
  std::vector<std::string> list_unjoined(const std::string& folder);
  bool is_joined(const std::string& name);
  // Writes each joined file that has it again without it. Throws Error unless that can be read whole.
  void take_out(const std::string& name);
  // What fails here is left for the next time.
  void join_if_due(const std::string& next);
  // Before so many bytes are written.
  void make_room(uint64_t bytes);
  // As a new process would.
  void forget_all() {
    const std::lock_guard lock(mutex_);
    joined_.clear();
    shelves_.clear();
    swept_.clear();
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
    std::string problem;    // why the index of one cannot be read
    std::string last_name;  // of the one that was read last, since its files are mostly read in turn
    Bytes last_bytes;
    bool is_last_sound = false;
  };
  using Lengths = std::vector<std::pair<std::string, uint64_t>>;
  struct Index {
    Lengths files;
    uint64_t start = 0;  // of the first
  };
  struct Copies {
    std::vector<Bytes> found;  // first those whose joined files are sound
    std::string problem;       // why there may be others
  };
  using Files = std::vector<std::pair<std::string, Bytes>>;

  // The disk as it really is.
  virtual std::optional<Bytes> read_single(const std::string& name, uint64_t offset, uint64_t bytes_max) = 0;
  virtual std::vector<std::string> list_single(const std::string& folder) = 0;
  virtual void remove_single(const std::string& name) = 0;

  static uint32_t usual_epochs_per_join();
  static std::optional<Member> member_named(const std::string& name);
  std::string prefix_of(const Member& member) const;
  static Index parse_index(const std::function<Bytes(uint64_t offset, uint64_t bytes)>& read);
  Index index_of(const std::string& joined);
  // Returns the names of its other files.
  std::vector<std::string> look_at(const std::string& folder);
  Shelf& shelf_of(const Member& member, std::unique_lock<std::mutex>& lock);
  Copies read_joined(const std::string& name, const Member& member);
  Copies find_joined(const std::string& name, const Member& member);
  void store(const std::string& prefix, const Files& files, bool is_closed);
  void join(const Member& next);
  // Of the files in `folder` that are joined too, those that `is_meant`.
  void remove_doubles(const std::string& folder, const std::function<bool(const Member&)>& is_meant);
  void sweep(const std::string& folder);
  bool is_short_of_room(uint64_t bytes);

  Disk& disk_;
  std::mutex mutex_;                                        // guards the rest
  std::map<std::string, std::vector<std::string>> joined_;  // by folder, as last seen; ascending
  std::list<Shelf> shelves_;                                // the latest first
  std::set<std::string> swept_;                             // folders that keep nothing twice
};

template <class Plain>
class Joining : public Plain, public JoinedFiles {
 public:
  explicit Joining(const auto&... arguments) : Plain(arguments...), JoinedFiles(static_cast<Disk&>(*this)) {}
  Joining(const Joining&) = delete;

  std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) override {
    return read_any(name, offset, bytes_max);
  }
  bool read_accepted(const std::string& name, const ReadableDisk::Accept& accept) override {
    return offer_copies(name, accept);
  }
  std::vector<std::string> list(const std::string& folder) override { return list_all(folder); }
  std::vector<std::string> list_others(const std::string& folder) override { return list_unjoined(folder); }
  void append(const std::string& name, ByteView bytes) override {
    make_room(bytes.size());
    Plain::append(name, bytes);
  }
  void append_in_haste(const std::string& name, ByteView bytes) override {
    make_room(bytes.size());
    Plain::append_in_haste(name, bytes);
  }
  // Only a file of its own can be renamed.
  bool rename(const std::string& from, const std::string& to) override {
    return !is_joined(to) && Plain::rename(from, to);
  }
  void join_before(const std::string& name) override { join_if_due(name); }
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
