// The files that runs asked for in one experiment's folder and around it, by their paths from that folder.
// What a launch pinned only in case is left out, since it may be private.
#pragma once

#include <set>

#include "cluster/inputs/stored_inputs.hpp"
#include "experiment/document.hpp"

namespace slowlight {

class PackedFiles {
 public:
  void add(const StoredInputs& run, const Document& settings);

  // Such as pyenv's or conda's, found by its name. It is tied to its place, so the reader installs their own.
  static bool is_installed_python(const StoredInputs& run, const ProgramSettings& program);

  // ---- Once all runs are added, in this order.

  // For each run's settings, since one may have a variable that only others use.
  void rename_in(Document& setting);

  // Returns where the experiment's folder lies within `root`.
  Path write(const Path& root);

  // For the pack's marker. `home` is where the experiment's folder lies within `pack`.
  std::string list_stand_ins(const Path& pack, const Path& home) const;

  // `text` is of `file`. Within a longer word, a path may mean anything.
  void refuse_paths_in(std::string_view text, const Path& file) const;

 private:
  // How much of it the runs know. The most holds.
  enum class Known { kName, kSize, kText, kAll };

  struct File {
    Known known = Known::kAll;
    Path copy;  // in a run's folder. For a neighbour's name, of the listing that has it.
    Pin pin;
    Bytes text;               // as a setting read it
    Path target;              // of a link: as it is packed, or the absolute path of some software
    bool keeps_text = false;  // of a link
  };

  std::optional<Path> owners_home() const;
  bool is_in_home(const Path& path) const;
  bool is_installed(const Path& path) const;
  void note_paths(const StoredInputs& run, const Document& setting, std::set<std::string>& places,
                  std::vector<Path>& renamed);
  bool note_path(const StoredInputs& run, const std::string& text);
  void note_absolute(const Path& path);
  void note_ways_down(std::string_view text);
  Path packed_name(const Path& named) const;
  Path behind_links(Path path) const;
  Path real_path(const Pin& pin) const;
  Path place_of_folder() const;
  bool belongs(const StoredInputs& run, const Pin& pin) const;
  void add_texts(const StoredInputs& run, const std::set<std::string>& places);
  Path target_of(const StoredInputs& run, const Pin& link, bool& stays_within, int& links) const;
  void add_link(const StoredInputs& run, const Pin& pin);
  void add_pin(const StoredInputs& run, const Pin& pin);
  void add_listed(const StoredInputs& run, const Pin& listing);
  void keep(const Path& name, File file);
  static Bytes bytes_of(const File& file);
  static bool is_true_link(const Pin& pin);
  static bool is_readers(const StoredInputs& run, const Path& path);

  // `use` is kUsedInFull, kGivenInFull or kUsedOnWayDown.
  static std::vector<Path> recorded(const StoredInputs& run, std::string_view use);
  std::vector<Path> led_to_by(const StoredInputs& run, const Pin& pin) const;
  void refuse_written_paths(const StoredInputs& run, const std::vector<Path>& told,
                            std::string_view use) const;
  void refuse_fixed_paths(const StoredInputs& run, std::vector<Path> told) const;

  Path folder_;
  std::vector<Path> outside_;  // the folders of files that settings name by absolute paths
  std::set<Path> renamed_;     // those paths
  std::set<Path> left_out_;    // the folders of other files that were read and are no software
  std::set<Path> ways_down_;   // the folder and those above it, as far as settings or guests name them
  std::vector<Path> used_;     // by the guests of the run that is being added, by these absolute paths
  std::map<Path, File> files_;
  std::set<Path> listed_;                 // of those, by guests
  std::map<Path, mode_t> private_modes_;  // of those, as guests saw them
  std::map<Path, File> texts_;            // by the names that settings give them
};

}  // namespace slowlight
