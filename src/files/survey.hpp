// What a launch saw of the machine's folders without copying them: enough to tell later, after a resume too,
// whether an entry is as it was. A status-change time alone does not show that a file was deleted, or that a
// folder above it was exchanged.
//
// Paths and names are kept as hashes, so it gives away nothing of a private folder.
#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/file.hpp"
#include "files/content_hashes.hpp"
#include "files/mounts.hpp"
#include "files/pin.hpp"
#include "files/software_notes.hpp"

namespace slowlight {

// Since the launch.
enum class Change {
  kNone,
  kAdded,
  kChanged,    // or removed
  kUnsure,     // its folder has changed, and the launch did not look into that
  kElsewhere,  // it lies on another file system, and the launch did not see it
};

// A mount whose server is gone.
class DeadMount : public Error {
 public:
  using Error::Error;
};

// A mode of zero if there is no such entry, or the way to it is closed. Throws Error for the disk's errors.
struct stat status_of(const Path& path);

inline int64_t ns_of(const timespec& time) {
  return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

// Whether this errno is an answer about a path, and not a failure to get one.
bool is_absence(int error);

// Paths are real. It asks the machine about the folders above the one in question.
class Survey {
 public:
  explicit Survey(int64_t launch_ns) : launch_ns_(launch_ns) {}

  // That which `pins` hold. Without one, as in an earlier release's run, only files' own times tell.
  // `witness` is the run's folder of blobs.
  Survey(int64_t launch_ns, const Pins& pins, const Path& witness = {});

  // For the run's record. No guest's question gets them. They include the file systems that the launch has.
  // On any other a date proves nothing, so only what the launch saw can be unchanged. The launch made
  // `blobs`.
  Pins as_pins(const BlobFolder& blobs) const;

  // The same for those of the stored runs that a run stands for. They tell only what there was.
  Pin as_earlier_pin() const;
  static std::vector<Survey> earlier_in(const Pins& pins);

  // Among the pins, it says that no file system is the launch's.
  static Pin elsewhere_pin();

  void note_entry(const Path& path, const struct stat& status);
  // Of a file or link whose status was noted before it was hashed.
  void note_content(const Path& path, uint64_t hash, bool is_private);
  bool lacks_content(const Path& path) const;
  void note_folder(const Path& path, ino_t inode);
  void note_presence(const Path& path) { note_folder(path, 0); }
  void note_names(const Path& folder, const std::vector<std::string>& names);

  // Guests' listings lack this entry, so its removal changes none. Its status has been noted.
  void note_unlisted(const Path& path);

  // As status_of, but a link that was left in the place of a moved folder stands for that folder.
  struct stat look_at(const Path& path) const;

  // Whether its folder's names hold it, as one that guests may have been meant to see.
  bool has_name(const Path& path) const;

  // Nothing if the launch did not look.
  std::optional<bool> had(const Path& path) const;
  std::optional<size_t> count_names(const Path& folder) const;

  // Given what was just found there.
  Change change_of(const Path& path, const struct stat& status) const;

  // The same for a folder's names, from which it takes those that were added.
  Change change_of_names(const Path& folder, std::vector<std::string>& names) const;

  // The same without the names that the launch took.
  Change change_within(const Path& folder) const;

  SoftwareNotes& software() { return software_; }

 private:
  struct Stamp {
    using Plain = void;
    uint64_t mark = 0;  // a folder's inode, or a hash of a file's mode, size and time of modification
    int64_t changed_ns = 0;
  };

  struct Seen {
    std::map<uint64_t, Stamp> stamps;
    std::map<uint64_t, std::vector<uint32_t>> names;  // sorted

    void serialize(auto& archive) { archive(stamps, names); }
  };

  const Stamp* stamp_of(const Path& path) const;
  bool has_same_content(const Path& file, const struct stat& status) const;
  bool is_elsewhere(const Path& path) const;
  bool is_foreign(const Path& path, const Path& folder) const;
  bool is_postdated(const struct stat& status) const;
  bool is_same_folder(const Path& folder, const struct stat& status) const;

  int64_t launch_ns_;
  Seen seen_;
  ContentHashes contents_;
  SoftwareNotes software_;
  // By a name of this machine. None, unless the launch was another process's and noted them.
  std::map<std::string, Mounts::Marks> mounts_;
  bool is_elsewhere_ = false;
};

}  // namespace slowlight
