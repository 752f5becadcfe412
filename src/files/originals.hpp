// The launching machine's files as they were first seen, and whether that is as they were at launch. A sweep
// shares one among its runs, which so get the same answers whatever changes meanwhile. What each run may see
// of them is its Pinner's business.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "files/blob_folder.hpp"
#include "files/secrets.hpp"
#include "files/survey.hpp"

namespace slowlight {

// An original is not as it was at launch, or not provably.
class ChangedOriginal : public Error {
 public:
  using Error::Error;
};

// Paths are real, and lead through no link. Safe to call from any thread. An error of the disk is thrown as
// Error, and is not remembered.
class Originals {
 public:
  struct Entry {
    struct stat status {};
    std::string link_target;
    Change change = Change::kNone;

    bool exists() const { return status.st_mode != 0; }
  };

  struct Names {
    std::vector<std::string> names;  // none, of a folder that cannot be listed
    std::set<std::string> folders;   // those that the folder itself says are folders
    Change change = Change::kNone;
  };

  // Copies are kept in `blob_folder`. Until end_launch(), whatever it sees is the truth, and is surveyed.
  Originals(const Path& blob_folder, Survey survey) : blobs_(blob_folder), survey_(std::move(survey)) {}

  // Where content() keeps its copies. The runs of a sweep share them.
  const BlobFolder& blobs() const { return blobs_; }

  void end_launch();

  // Whether the launch is under way, and nobody has asked this about `folder` before.
  bool is_to_survey(const Path& folder);
  Pins survey(const BlobFolder& blobs);

  // Hashes these files and links, each with whether it is private, if the launch is under way.
  void note_contents(const std::map<Path, bool>& entries);

  // Now, and for a folder with all its names.
  bool is_unchanged(const Path& path);

  // As Survey's.
  void note_software(const std::map<Path, SoftwareNotes::Entries>& folders);
  void note_unlisted(const Path& path);
  bool had_name(const Path& path);

  // Forgets the changes that it has seen, in case they are undone. Nobody may hold an Entry or Names.
  void look_again();

  const Entry& entry(const Path& path);
  const Names& names(const Path& folder);

  // Of a regular file.
  Nature nature(const Path& file);

  // Nothing for an unreadable file. Throws Error if it has changed, and there is no copy.
  // The copy gets no rights beyond `mode_max`.
  std::optional<Bytes> content(const Path& file, mode_t mode_max);

  // Throws the ChangedOriginal that names what a guest needs as it was.
  [[noreturn]] static void refuse(const Path& path, const Entry& entry);

 private:
  Entry look_at(const Path& path) const;
  bool has_link_on_way(const Path& path) const;
  std::optional<Bytes> read_unchanged(const Path& file);

  const BlobFolder blobs_;
  std::recursive_mutex mutex_;  // guards all that follows
  Survey survey_;
  bool is_launching_ = true;
  std::set<std::string> surveyed_;
  std::map<std::string, Entry> entries_;
  std::map<std::string, Names> names_;
  std::map<std::string, Nature> natures_;
  std::map<std::string, BlobId> contents_;
};

}  // namespace slowlight
