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
#include "files/stand_ins.hpp"
#include "files/visibility.hpp"

namespace slowlight {

class Pinner {
 public:
  // Of two `committed` pins for one question, the later holds. `blobs` and `originals` must outlive it.
  // A `reserve` has answers that were put by while the originals could be had. One is pinned when it is asked
  // for.
  Pinner(FilePolicy policy, const BlobFolder& blobs, const Pins& committed, Originals& originals,
         const Pins& reserve = {});
  Pinner(const Pinner&) = delete;

  // Afterwards every pin counts as new, those that it was given too.
  void pin_launch_files();

  // Pins what a reserve is to hold, with copies of up to `bytes_max` in all. Returns why anything was left
  // out that has not changed. `ways` are further names for what is shown, which lead through links.
  std::vector<std::string> pin_reserve(const std::vector<Path>& ways, uint64_t bytes_max);

  // Its pins are another run's, whose launch saw `earlier`. That run may itself have stood for others.
  void stand_for(Survey earlier) { earlier_.push_back(std::move(earlier)); }
  const std::vector<Survey>& earlier() const { return earlier_; }

  // If it stands for a run: gets each of the user's files and folders that it must take from this machine.
  void on_fresh(std::function<void(const Path&)> tell) { on_fresh_ = std::move(tell); }

  Path real_path(const std::string& path) const { return visibility_.real_path(path); }

  bool has_stayed(const Path& then, const Path& now) const { return visibility_.has_stayed(then, now); }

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

  // Who may read the results of a run whose guests got this answer.
  mode_t mode_for_results(const Pin& pin) const;

  void forget(const Pin& pin) {
    (pin.question == FileQuestion::kEntry ? entries_ : contents_).erase(pin.path);
  }
  Pins take_new() { return std::exchange(new_pins_, {}); }
  const auto& contents() const { return contents_; }
  bool has_blob(BlobId blob) const { return pinned_blobs_.contains(blob); }

 private:
  const Pin& remember(Pin pin);
  const Pin* reserved(FileQuestion question, const std::string& path) const;
  const Pin* known_entry(const std::string& path) const;
  Pin look_up(const std::string& path);
  Pin look_at(const std::string& path) const;
  const StandIns& stand_ins() const;

  struct Listing {
    Bytes bytes;
    std::string_view mark;  // for its pin, if the folder holds withheld files
  };

  Listing list(const Path& path) const;
  const Pin* listing_of(const Path& folder) const;
  std::optional<bool> was_listed(const Path& path) const;
  std::optional<bool> had_earlier(const Path& real) const;
  bool may_differ_from_stored(const Pin& pin) const;
  void note_fresh(const Path& real);
  void require_hidden_at_launch(const std::string& path, const Path& real) const;
  void require_never_there(const std::string& path, const Path& real) const;
  bool was_withheld(const std::string& path, const Path& real) const;

  void pin_dependencies(const Pin& file, const std::vector<std::string>& library_folders);
  std::vector<std::string> commands_in(ByteView text);
  void pin_commands(uint64_t bytes_max, std::vector<std::string>& failures);
  void pin_listings();
  void pin_listings_beside_python();
  void pin_program(const std::string& path, const std::vector<std::string>& library_folders);
  void survey_below(const Path& top, std::vector<Path>& listed);
  void pin_unlisted(const Path& real);
  void hash_contents(const std::vector<Path>& paths);
  void survey_ways();
  void survey_neighbours(const Path& folder);
  void survey_surroundings();
  void survey_software();
  std::vector<Path> named_software();
  bool may_load_more() const;
  bool may_run_python() const;
  static std::map<Path, SoftwareNotes::Entries> late_software(bool with_python);
  void survey_packages(const Path& library_folder);

  FilePolicy policy_;
  const BlobFolder& blobs_;
  Originals& originals_;
  std::map<std::string, Pin> entries_;
  std::map<std::string, Pin> contents_;
  std::map<std::pair<FileQuestion, std::string>, Pin> reserve_;
  Visibility visibility_;  // reads the three above
  mutable std::optional<StandIns> stand_ins_;
  std::set<BlobId> pinned_blobs_;
  std::set<std::string> programs_;  // whose libraries are pinned
  Pins new_pins_;
  std::vector<Survey> earlier_;
  std::set<Path> fresh_;
  std::function<void(const Path&)> on_fresh_;
};

}  // namespace slowlight
