// The launching machine's files as they were at launch, discovered one question at a time.
//
// Copying all that a guest might read would take minutes, so a file is copied at its first use, and the run
// aborts if it has changed by then. Programs, their libraries and the files that their arguments name are
// pinned at launch instead: those are what a user rebuilds while a run goes on.
#pragma once

#include <map>
#include <set>

#include "files/blob_folder.hpp"
#include "files/originals.hpp"
#include "files/pin.hpp"
#include "files/visibility.hpp"

namespace slowlight {

class Pinner {
 public:
  // Of two `committed` pins for one question, the later holds. `blobs` and `originals` must outlive it.
  Pinner(FilePolicy policy, const BlobFolder& blobs, const Pins& committed, Originals& originals);
  Pinner(const Pinner&) = delete;

  // Afterwards every pin counts as new, those that it was given too.
  void pin_launch_files();

  // Its pins are another run's, whose launch saw `earlier`. It calls `on_fresh` with each of the user's
  // files and folders that it must take from this machine.
  void stand_for(Survey earlier, std::function<void(const Path&)> on_fresh);

  // Any string is safe as `path`: one that is not plain, or passes through a link or anything hidden, is a
  // miss.
  const Pin& entry(const std::string& path);
  const Pin& content(const std::string& path);

  // Follows links as a guest's runtime would, pinning each step. The result is never a link.
  const Pin& resolve(const Path& path);

  // As FileStore's.
  bool substitute(const std::string& path, ByteView bytes);
  void write_tree(const Path& root) const;

  // Reads a pinned file or listing from the launching machine again. Nothing if it differs now.
  std::optional<Bytes> read_original(const Pin& pin) const;

  mode_t mode_for_copy(const Pin& pin) const;

  void forget(const Pin& pin) {
    (pin.question == FileQuestion::kEntry ? entries_ : contents_).erase(pin.path);
  }
  Pins take_new() { return std::exchange(new_pins_, {}); }
  const auto& contents() const { return contents_; }
  bool has_blob(BlobId blob) const { return pinned_blobs_.contains(blob); }

 private:
  const Pin& remember(Pin pin);
  Pin look_up(const std::string& path);
  struct Listing {
    Bytes bytes;
    bool is_cut = false;  // the folder is only a passage, and holds withheld files
  };

  Listing list(const Path& folder) const;
  std::optional<bool> was_listed(const Path& path) const;
  void require_never_there(const std::string& path, const Path& real) const;

  void pin_dependencies(const Pin& file, const std::vector<std::string>& library_folders);
  void pin_listings();
  void pin_program(const std::string& path, const std::vector<std::string>& library_folders);
  void survey_below(const Path& top);
  void survey_ways();

  FilePolicy policy_;
  const BlobFolder& blobs_;
  Originals& originals_;
  std::map<std::string, Pin> entries_;
  std::map<std::string, Pin> contents_;
  Visibility visibility_;  // reads the two above
  std::set<BlobId> pinned_blobs_;
  std::set<std::string> programs_;  // whose libraries are pinned
  Pins new_pins_;
  std::optional<Survey> earlier_;
  std::function<void(const Path&)> on_fresh_;
};

}  // namespace slowlight
