// Applies a FilePolicy to one entry of the launching machine's file system at a time.
//
// Guests may read the experiment's folder, what it shows, the files that arguments name, and the system's
// software. Elsewhere folders are passages: they lead to programs and libraries, and give no other file. That
// lets a build tree or an RPATH work without being declared, while a home folder's documents and keys stay
// out of every worker's reach.
#pragma once

#include <sys/stat.h>

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "files/originals.hpp"
#include "files/policy.hpp"

namespace slowlight {

enum class Sight {
  kHidden,     // this run's own files, the machine's own state, or what `hide` names
  kWithheld,   // `show` could name it, so a guest that misses it is stopped or reported
  kReachable,  // found by name, but listed only as a neighbour
  kListed,
};

class Visibility {
 public:
  // The pin of what lies at a path, by guests' name for it. Null if there is none yet.
  using Pinned = std::function<const Pin*(const std::string& path)>;

  // It learns of the machine only from `pinned` and `originals`, so that it decides alike at any time.
  Visibility(const FilePolicy& policy, Originals& originals, Pinned pinned);

  // Where a path that guests name really is.
  Path real_path(const std::string& guest_path) const;

  // `path` is real and holds no link, and its folder is visible.
  Sight sight(const Path& path, const struct stat& status) const;

  // Whether guests might be given an entry there, for all that its name says.
  bool could_show(const Path& path) const;

  // Whether one of the user's own there might be withheld, for all that its name says.
  bool could_withhold(const Path& path) const;

  // Whether listings hold an entry there, for all that its name says.
  bool could_list(const Path& path) const;

  // Whether `hide` covers it.
  bool must_be_missed(const Path& path) const { return is_covered(path, true); }

  // Whether `hide` covers what this folder holds, but for what is wanted there.
  bool is_under_hide(const Path& folder) const;

  // The real places that the policy shows, names or hides.
  std::vector<Path> places() const;

  struct Given {
    std::vector<Path> opened;  // with all below them
    std::vector<Path> named;   // by arguments
  };

  // The places that it gives and `before` did not, also as they are spelt.
  Given given_since(const Visibility& before) const;

  // Whether it is shown, or an argument names it.
  bool is_asked_for(const Path& path) const;

  // Whether it is such a place, or leads to one.
  bool is_offered(const Path& path) const;

  // Whether guests of a moved project can only have meant `then`, which would lie at `now` had it moved too.
  bool has_stayed(const Path& then, const Path& now) const;

  // The names in this real folder that lead to such places.
  std::set<std::string> offered_in(const Path& folder) const;

  // Whether it is among this machine's logs and other state, where each host has a scratch folder.
  bool is_machines_state(const Path& path) const;

  // Whether it is this user's file, and none of the system's software or of a program's installation.
  bool is_data(const Path& path) const;

  // Whether a program that names it outright can only mean this very file: it is data or private, and lies
  // neither where each host has its own, nor in a program's installation.
  bool is_users(const Path& path, mode_t mode) const;

  // A *neighbour* is the user's entry in a passage, which nothing asks for, and which a shown folder would
  // list. No listing passes over one. The last two go by names alone.
  bool is_neighbour(const Path& path, const struct stat& status, Sight sight) const;
  bool could_name(const Path& path) const;
  bool may_hold_neighbours(const Path& folder) const;

  // The passages that hold something that is asked for. They list their neighbours.
  std::set<Path> naming_passages() const;

  // The mode that guests see, if it is data that not all may read. Else 0.
  uint32_t private_mode(const Path& path, const struct stat& status) const;

  // Whether each host has its own in place of this real folder.
  static bool is_private(const Path& folder);

  // Whether this real folder only leads to files, and does not list them.
  bool is_passage(const Path& folder) const;

  // Lets guests through the private folders, such as /tmp, that lie on the way to `path`.
  void add_anchor(const Path& path);

  // The pack in which the experiment lies. Empty if none.
  Path pack() const;

  const std::vector<Path>& installed() const { return installed_; }
  const Path& experiment_folder() const { return experiment_folder_; }

  // Where guests find it, by going up from their working folder.
  const Path& launch_folder() const { return launch_folder_; }

 private:
  struct Found {
    Path path;
    mode_t mode = 0;
  };

  Found follow(const Path& path) const;
  Originals::Entry entry(const Path& path) const;
  Path after_move(const Path& path) const;
  bool is_named_outright(const Path& path) const;
  void add_named(const Path& path, const Found& file);
  bool is_own(const Path& path, const struct stat& status) const;
  bool is_workers(const Path& folder) const;
  bool is_state(const Path& path, const struct stat& status) const;
  bool is_passing(const Path& path) const;
  bool is_covered(const Path& path, bool counts_arguments) const;
  bool is_secret(const Path& path, const struct stat& status) const;
  bool is_secret_file(const Path& path) const;
  bool holds(const Path& folder, const char* name) const { return originals_.entry(folder / name).exists(); }
  bool held_at_launch(const Path& folder, const char* name) const;
  std::optional<Sight> sight_by_place(const Path& path) const;

  Originals& originals_;
  Pinned pinned_;
  Path experiment_folder_;
  Path launch_folder_;
  std::vector<Path> shown_;      // all below these is visible
  std::vector<Path> installed_;  // those of them that hold a program's libraries
  std::vector<Path> anchors_;
  std::set<Path> named_;  // files that arguments name
  std::vector<Path> to_miss_;
  std::vector<Path> wanted_;  // the shown and the ways to them
  std::vector<Path> hidden_;
  std::vector<std::pair<dev_t, ino_t>> hidden_files_;  // under any other name too
};

// Whether this real path is among the system's software, or its settings.
bool is_software(const Path& path);

// What a program in this real folder sees of the installation around it.
std::vector<Path> installation_of(const Path& folder);

}  // namespace slowlight
