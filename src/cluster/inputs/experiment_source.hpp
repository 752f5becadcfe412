// An experiment's file, and where the files that it names come from.
//
// Usually that is the machine. But a file in a run's output folder stands for that run: it is read, and its
// guests are served, from the copies in committed/. So a folder runs again anywhere, with the same results.
#pragma once

#include <map>
#include <memory>

#include "cluster/inputs/stored_inputs.hpp"
#include "experiment/input_files.hpp"
#include "files/file_store.hpp"

namespace slowlight {

// All that a new run starts from.
struct LoadedExperiment {
  Experiment experiment;
  InputAnswers answers;                               // that reading it got
  std::map<std::string, std::string> program_hashes;  // that its file records, by path
  std::shared_ptr<const StoredInputs> stored;         // if it stands for a run
  std::shared_ptr<Originals> originals;               // if it shares them with other runs
  std::vector<std::string> unstored;                  // what it then takes from this machine
  int64_t launch_ns = 0;                              // CLOCK_REALTIME
  std::vector<Path> files;                            // see ExperimentSource::files()
  std::map<std::string, Path> stored_texts;           // by question: the file of a stored run that gave it
  bool repeats = true;                                // the settings of the run that it stands for

  // The files from which the texts among the answers came; and those with the experiment's own, and its
  // folder. What is made of them is for their readers alone.
  std::vector<Path> sources_of_texts() const;
  std::vector<Path> sources() const;

  // `hidden` are paths that guests must not see.
  FilePolicy policy(std::vector<std::string> hidden) const;

  // Pins the programs, and what their arguments name. `notify` takes a line for the user, on any thread.
  std::unique_ptr<FileStore> open_files(const FilePolicy& policy, const Path& blob_folder,
                                        const std::function<void(const std::string&)>& notify = {}) const;
};

int64_t realtime_ns();

// For FileStore::on_fresh.
std::function<void(const Path&)> warner_of_fresh_files(std::function<void(const std::string&)> notify);

class ExperimentSource {
 public:
  // Reads the file and those that it includes, once. Throws InputError.
  explicit ExperimentSource(const Path& file);

  const Path& file() const { return file_; }
  std::vector<Path> files() const;  // with those that it includes
  int64_t launch_ns() const { return launch_ns_; }

  // These two are as `overrides` leave them.
  std::vector<std::string> variants(const std::vector<std::string>& overrides) const;

  struct Scenario {
    std::string name;
    // By a sweep, in this scenario alone: keys, and their values as a --set takes them.
    std::vector<std::pair<std::string, std::vector<std::string>>> varied;
  };
  std::vector<Scenario> scenarios(const std::vector<std::string>& overrides) const;

  // Any thread may call it, if `machine` allows that. Throws InputError.
  LoadedExperiment load(const std::vector<std::string>& overrides,
                        InputFiles& machine = InputFiles::direct()) const;

  // Whether today's readers make other settings or flows of the texts that this run in `folder` stored.
  static bool reads_otherwise(const Path& folder, const History& history);

 private:
  ExperimentSource(const Path& folder, std::shared_ptr<const StoredInputs> stored);

  LoadedExperiment as_stored(InputFiles& machine) const;
  LoadedExperiment resolved(const std::vector<std::string>& overrides, InputFiles& machine) const;
  Document merged(LoadedExperiment& read) const;
  Document with_choices(const std::vector<std::string>& overrides) const;
  Experiment resolve(const std::string& text, const std::vector<std::string>& overrides, InputFiles& machine,
                     LoadedExperiment& loaded) const;
  void compare_texts(InputFiles& machine, LoadedExperiment& loaded) const;

  int64_t launch_ns_ = realtime_ns();
  Path file_;
  std::string text_;
  std::shared_ptr<const StoredInputs> stored_;
  InputAnswers included_;
};

// What to say when a run that `model` made comes out otherwise today. `difference` says where.
std::string explain_changed_model(const Path& folder, uint32_t model, const std::string& difference);

}  // namespace slowlight
