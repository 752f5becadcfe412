// The one way in which derived files are written, so that it shows when something else has changed them.
//
// Each file's size and time are noted after every write, and compared before the next and at the end. Its
// checksum is of the bytes as they were handed over. So a file is read back only if its time alone is wrong,
// which on a network file system may mean nothing, or if a guest wrote over earlier bytes.
#pragma once

#define XXH_STATIC_LINKING_ONLY
#include <sys/stat.h>
#include <xxhash.h>

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/file.hpp"
#include "base/short_path.hpp"

namespace slowlight {

inline constexpr const char* kFileListName = "files.csv";

// Names are relative to the folder, in normal form. Missing folders are made. Calls throw Error.
// The folder is held open, so a process that wakes after it was replaced changes nothing in the new one.
// Threads may change files side by side, each in its own part of the tree.
class DerivedFiles {
 public:
  explicit DerivedFiles(Path folder);

  const Path& folder() const { return folder_; }
  size_t size() const { return entries_.size(); }

  // For changes that are made elsewhere. The first leads into this very folder, but means nothing to a user.
  // The second is the usual path, and is refused if that leads into another.
  Path held(const std::string& name) const;
  Path path_in_place(const std::string& name) const;

  // As lstat gives it, or 0 if there is no such entry. Throws Error if it cannot tell.
  mode_t mode_of(const std::string& name) const;

  // One that a file is about to need, which makes it if this fails.
  void prepare_folder(const std::string& name) const;

  // Replaces any file of that name.
  void create(const std::string& name, ByteView bytes);
  void append(const std::string& name, ByteView bytes) { write(name, std::nullopt, bytes); }
  void write(const std::string& name, std::optional<uint64_t> offset, ByteView bytes);
  void resize(const std::string& name, uint64_t bytes);

  // `mode` has the type: a file or a folder, which is made if it is missing. Its owner keeps the rights that
  // further changes need, and nobody else may write.
  void set_mode(const std::string& name, mode_t mode);

  // These two are made durable with the files, but are not in their list.
  void make_folder(const std::string& name);
  void make_link(const std::string& name, const std::string& target);

  // A file, or a folder with all that it holds. It may be missing.
  void remove(const std::string& name);
  void rename(const std::string& from, const std::string& to);

  // The name of a file that is not as it was left here. One with a wrong time and no checksum is in doubt.
  std::optional<std::string> find_damaged(bool if_in_doubt) const;

  // Writes `first_rows` to kFileListName, and then every file's name, size and checksum.
  void write_list(ByteView first_rows = {}) const;

  // Sends what the files hold so far on its way to the disk, which only hastens the next. They may change
  // meanwhile.
  void start_flushing();

  // Returns once these files, their list and their folders would survive a power cut.
  void make_durable();

 private:
  struct Stamp {
    Stamp() = default;
    explicit Stamp(const struct stat& status);

    uint64_t bytes = 0;
    int64_t modified_ns = 0;
  };
  struct Entry {
    Stamp stamp;
    std::optional<XXH64_state_t> hash;  // none once the file has changed other than at its end
    bool was_touched = false;
  };
  using Entries = std::map<std::string, Entry>;

  ShortPath below_root(const std::string& name) const;  // for a call that is given root_
  void make_parents(const std::string& name) const;
  // Opens the file and holds it to its stamp, lets `action` change it, and stamps it anew.
  void change(const std::string& name, const auto& action);
  void note_damage(const std::string& name);
  bool differs(const std::string& name, const Entry& entry, bool if_in_doubt) const;
  bool sync_whole();  // if that is quicker. Returns whether it did.
  uint64_t checksum_of(const std::string& name, const Entry& entry) const;

  Path folder_;
  Fd root_;  // syncfs() tells of the errors that came after it was opened
  bool has_failed_whole_ = false;
  std::atomic<bool> has_closed_ = false;  // file or folder, of which the list would tell
  std::mutex mutex_;  // guards what follows while files change, but not what an entry holds
  Entries entries_;
  std::map<std::string, bool> unlisted_;  // true for a folder, false for a link
  std::optional<std::string> damaged_;    // the first that was met on the way
};

}  // namespace slowlight
