// A folder, as the commit protocol sees it. The calls are those of a real file system, with its weak
// promises, so that a simulated disk can lose exactly what a power cut may: all that was not synced.
//
// Names are relative, with '/' between their parts. Calls may block, and throw Error naming the file.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace slowlight {

// The device cannot give back a file's bytes.
class Unreadable : public Error {
 public:
  using Error::Error;
};

// This user may not read the file.
class Forbidden : public Error {
 public:
  using Error::Error;
};

class ReadableDisk {
 public:
  static constexpr uint64_t kWholeFile = UINT64_MAX;

  virtual ~ReadableDisk() = default;

  // Fewer bytes at the file's end, and nothing if there is no such file.
  virtual std::optional<Bytes> read(const std::string& name, uint64_t offset, uint64_t bytes_max) = 0;

  struct Range {
    std::string name;
    uint64_t offset = 0;
    uint64_t bytes = 0;
  };
  using TakeRange = std::function<void(size_t place, std::optional<Bytes> bytes)>;

  // As read() of each in turn, but a distant disk is asked ahead. `take` must not call this disk.
  virtual void read_each(std::span<const Range> ranges, const TakeRange& take) {
    for (size_t i = 0; i < ranges.size(); ++i)
      take(i, read(ranges[i].name, ranges[i].offset, ranges[i].bytes));
  }

  // In no order. Empty if there is no such folder. The root is "".
  virtual std::vector<std::string> list(const std::string& folder) = 0;
  // The same, but it may lack epochs' manifests and segments, of which a long run has very many.
  virtual std::vector<std::string> list_others(const std::string& folder) { return list(folder); }

  std::optional<Bytes> read_whole(const std::string& name) { return read(name, 0, kWholeFile); }

  // For a caller that checks what it gets: no bytes if the file is missing or Unreadable.
  Bytes read_or_none(const std::string& name, uint64_t offset = 0, uint64_t bytes_max = kWholeFile) try {
    return read(name, offset, bytes_max).value_or("");
  } catch (const Unreadable&) {
    return {};
  }

  // The same for a file of which there may be several copies (joined_files.hpp). It offers each, until one is
  // accepted, and returns whether any was.
  using Accept = std::function<bool(ByteView copy)>;
  virtual bool read_accepted(const std::string& name, const Accept& accept) {
    if (accept(read_or_none(name))) return true;
    const Bytes joined = read_or_none(name + kJoinedCopy);
    return !joined.empty() && accept(joined);
  }
  // After a name, it passes over the file's own copy. So a disk that only forwards reads can reach both.
  static constexpr const char* kJoinedCopy = "@joined";
};

class Disk : public ReadableDisk {
 public:
  // Its parent exists. It may exist itself.
  virtual void make_folder(const std::string& name) = 0;

  // Makes the file if need be.
  virtual void append(const std::string& name, ByteView bytes) = 0;

  // The same, for a caller that must not wait for the device: that is left to sync().
  virtual void append_in_haste(const std::string& name, ByteView bytes) { append(name, bytes); }

  // An empty file that only its owner may read, if the disk has modes.
  virtual void make_closed_file(const std::string& name) { append(name, ""); }

  virtual bool is_closed(const std::string& /*name*/) { return false; }

  // No other user can open anything in the folder, until LocalDisk::admit_others().
  virtual void bar_others() {}

  // Makes a file's bytes durable, or the names in a folder.
  virtual void sync(const std::string& name) = 0;

  // Within one folder. Returns false, doing nothing, if `to` exists.
  virtual bool rename(const std::string& from, const std::string& to) = 0;

  // The same, but a file `to` gives way in the same step.
  virtual void rename_over(const std::string& from, const std::string& to) = 0;

  // A file, or a folder with all that it holds. It may be missing.
  virtual void remove(const std::string& name) = 0;

  // `name` is of an epoch that today's model commits, so the earlier files of its kind may be joined.
  virtual void join_before(const std::string& /*name*/) {}

  // What a disk that cannot tell has.
  struct Room {
    uint64_t free_bytes = UINT64_MAX;
    uint64_t ample_bytes = 0;  // with less free, it keeps nothing twice
  };
  virtual Room room() { return {}; }
};

}  // namespace slowlight
