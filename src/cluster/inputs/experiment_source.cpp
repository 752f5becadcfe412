#include "cluster/inputs/experiment_source.hpp"

#include <set>

#include "base/guest_paths.hpp"
#include "base/shell_word.hpp"
#include "cluster/inputs/identity.hpp"
#include "cluster/inputs/stored_transport.hpp"
#include "earlier/inputs.hpp"
#include "experiment/executable.hpp"
#include "experiment/includes.hpp"
#include "experiment/limits.hpp"
#include "experiment/overrides.hpp"
#include "experiment/text.hpp"
#include "files/paths.hpp"

namespace slowlight {
namespace {

constexpr size_t kFreshFilesNamedMax = 10;

class RecordedFiles final : public InputFiles {
 public:
  RecordedFiles(LoadedExperiment& loaded, const StoredInputs* stored, InputFiles& machine)
      : loaded_(loaded), stored_(stored), machine_(machine) {}

  std::string answer(const std::string& question, const Lookup& lookup) override {
    InputAnswers& record = loaded_.answers;
    if (const auto known = record.find(question); known != record.end()) return known->second;
    if (stored_ != nullptr && stored_->answers.contains(question))
      return record[question] = stored_answer(question);
    if (const auto place = place_of_gone(question)) return record[question] = *place;
    std::string answer = machine_.answer(question, lookup);
    if (stored_ != nullptr) note_unstored(question, answer);
    return record[question] = std::move(answer);
  }

  bool follows_shell() const override { return machine_.follows_shell(); }

  Path copy_of(const Path& file) const override {
    if (stored_ == nullptr) return file;
    const auto pin =
        std::ranges::find_if(stored_->pins, [&](const Pin& each) { return each.blob && each.path == file; });
    return pin != stored_->pins.end() ? stored_->blob_folder / pin->blob.name().data() : file;
  }

 private:
  std::string stored_answer(const std::string& question) {
    const std::string& answer = stored_->answers.at(question);
    if (file_read_by(question)) loaded_.stored_texts[question] = stored_->source_of_texts;
    for (const CodeKind& kind : {kTransportCode, kSwitchCode}) {
      if (const std::string asks = kind.question(""); question.starts_with(asks))
        return encode(trusted_code(decode<rdma::OwnCode>(answer), kind, question.substr(asks.size()),
                                   stored_->answers));
    }
    return answer;
  }

  // A setting may name a file that is no longer on the machine, if the stored run has a copy.
  std::optional<Path> place_of_gone(const std::string& question) const {
    const std::string asks = place_question("");
    if (stored_ == nullptr || !question.starts_with(asks)) return std::nullopt;
    const Path named = question.substr(asks.size());
    std::error_code unseen;
    return exists(named, unseen) ? std::nullopt : stored_->place_of_copied(named);
  }

  void note_unstored(const std::string& question, std::string& answer) {
    if (const auto file = file_read_by(question)) loaded_.unstored.push_back(*file);
    if (const auto recipe = recipe_in(question))
      answer = encode(stored_->with_stored_parts(*recipe, decode<BuiltKernel>(answer)));
  }

  LoadedExperiment& loaded_;
  const StoredInputs* stored_;
  InputFiles& machine_;
};

// By each built file. Debian's source is no secret, and is left out.
std::map<std::string, std::vector<std::string>> sources_of_kernels(const HostSettings& host) {
  std::map<std::string, std::vector<std::string>> sources;
  for (const LinuxSettings* kernel : kernels_of(host)) {
    std::vector<std::string> own;
    if (!kernel->recipe.source.empty()) own.push_back(kernel->recipe.source);
    sources[kernel->built.image] = own;
    for (const std::string& module : kernel->recipe.modules) {
      if (!module.starts_with('/')) continue;
      std::error_code gone;
      own.push_back(module);
      for (const auto& entry : fs::directory_iterator(module, gone)) own.push_back(entry.path());
    }
    for (const KernelModule& module : kernel->built.modules)
      sources[module.file] = sources[module.debug_file] = own;
  }
  return sources;
}

// A link to a stored run's file stands for that run too.
Path folder_of(const Path& file) {
  std::error_code no_place;  // as of a pipe
  const Path real = canonical(file, no_place);
  return (no_place ? absolute(file) : real).parent_path();
}

// All that flow, size and topology files can have given.
Bytes what_files_gave(const Experiment& experiment) {
  return encode(experiment.topology) + encode(experiment.traffic) + encode(experiment.faults);
}

}  // namespace

int64_t realtime_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::function<void(const Path&)> warner_of_fresh_files(std::function<void(const std::string&)> notify) {
  return [notify = std::move(notify), told = size_t{0}](const Path& file) mutable {
    if (notify && ++told <= kFreshFilesNamedMax) {
      notify(fmt::format("warning: the stored run has no copy of {}, so this run reads today's{}",
                         file.string(), told == kFreshFilesNamedMax ? ". No more such files are named" : ""));
    }
  };
}

std::vector<Path> LoadedExperiment::sources_of_texts() const {
  std::vector<Path> all;
  for (const auto& [question, answer] : answers) {
    if (const auto file = InputFiles::file_read_by(question))
      all.push_back(stored_texts.contains(question) ? stored_texts.at(question) : *file);
  }
  return all;
}

std::vector<Path> LoadedExperiment::sources() const {
  std::vector<Path> all = sources_of_texts();
  all.insert(all.end(), files.begin(), files.end());
  if (!stored) all.emplace_back(experiment.folder);
  return all;
}

FilePolicy LoadedExperiment::policy(std::vector<std::string> hidden) const {
  std::set<HostId> hosts;
  for (const ProgramSettings& program : experiment.programs)
    hosts.insert(program.hosts.begin(), program.hosts.end());
  std::set<std::string> programs;
  std::set<std::string> bundled;
  std::set<std::string> words;
  for (const HostId host : hosts) {
    for (const Launch& launch : launch_for(experiment, host)) {
      programs.insert(launch.executable);
      if (launch.is_bundled) bundled.insert(launch.executable);
      words.insert(launch.argv.begin() + 1, launch.argv.end());
      for (const std::string& variable : launch.env) {
        if (variable.starts_with("LD_LIBRARY_PATH=") || variable.starts_with("LD_PRELOAD="))
          words.insert(variable.substr(variable.find('=') + 1));
      }
    }
  }
  for (const std::string& word : std::set(words)) {
    if (word.find(kWorkingFolder) == word.npos && word.find(kDeepWorkingFolder) == word.npos) continue;
    std::vector<std::string> paths = paths_in(word);
    paths.push_back(word);
    for (const std::string& path : paths) {
      if (const auto within = after_working_folder(path)) words.insert(fmt::format(".{}", *within));
    }
  }
  for (const ProgramSettings& program : experiment.programs) {
    const auto interpreter = answers.find(interpreter_question(program));
    if (interpreter != answers.end() &&
        place_of_interpreter(program, interpreter->second) != OwnFolder::kNowhere)
      programs.insert(interpreter->second);
  }
  for (const std::string& file : kernel_files(experiment.host)) programs.insert(file);
  // Where the Slurm scripts keep an output folder's state.
  for (const std::string& path : std::vector(hidden)) hidden.push_back(path + ".state");
  return {.experiment_folder = experiment.folder,
          .programs = {programs.begin(), programs.end()},
          .words = {words.begin(), words.end()},
          .shown = experiment.show,
          .hidden = std::move(hidden),
          .to_miss = experiment.hide,
          .launch_ns = launch_ns != 0 ? launch_ns : realtime_ns(),
          .sources = sources_of_kernels(experiment.host),
          .bundled = std::move(bundled)};
}

std::unique_ptr<FileStore> LoadedExperiment::open_files(
    const FilePolicy& policy, const Path& blob_folder,
    const std::function<void(const std::string&)>& notify) const {
  if (!stored) return std::make_unique<FileStore>(policy, blob_folder, Pins{}, originals);
  auto tell = warner_of_fresh_files(notify);
  for (const std::string& file : unstored) tell(file);
  const auto machine =
      originals ? originals : std::make_shared<Originals>(blob_folder, Survey(policy.launch_ns));
  auto files = std::make_unique<FileStore>(policy, blob_folder, stored->pins_under(policy, *machine, repeats),
                                           machine);
  files->on_fresh(std::move(tell));
  files->take_over(stored->blob_folder, stored->survey());
  if (!originals) machine->end_launch();
  return files;
}

ExperimentSource::ExperimentSource(const Path& file)
    : file_(file),
      text_(read_text(file, kExperimentFileBytesMax)),
      stored_(StoredInputs::in(folder_of(file), text_.starts_with("# Resolved by slowlight"))) {
  if (text_.find("include") == std::string::npos) return;  // which spares parsing a large file twice
  LoadedExperiment read;
  merged(read);
  included_ = std::move(read.answers);
}

ExperimentSource::ExperimentSource(const Path& folder, std::shared_ptr<const StoredInputs> stored)
    : file_(folder / "experiment.yaml"), text_(stored->inputs.description), stored_(std::move(stored)) {}

// Where they cannot be read again, a new run goes by the stored settings too.
bool ExperimentSource::reads_otherwise(const Path& folder, const History& history) try {
  const auto stored = StoredInputs::of(folder, history);
  // Its players resolved their own waits, from columns that the lists no longer have.
  const auto& traffic = stored->inputs.experiment.traffic;
  if (stored->inputs.model < 14 && traffic && traffic->has_waits()) return true;
  if (stored->inputs.model < 7) return false;  // its settings were converted, and so cannot be compared
  const LoadedExperiment today = ExperimentSource(folder, stored).resolved({}, InputFiles::direct());
  // The run's own programs go on with the hints that they were written for.
  const auto unhinted = [](Experiment experiment) {
    for (ProgramSettings& program : experiment.programs)
      std::erase_if(program.env, [](const auto& entry) { return entry.first.starts_with("SLOWLIGHT_"); });
    return Identity::of(experiment).settings;
  };
  return today.stored && today.unstored.empty() &&
         unhinted(today.experiment) != unhinted(stored->inputs.experiment);
} catch (const InputError&) {
  return false;
}

std::vector<Path> ExperimentSource::files() const {
  std::vector<Path> all = {file_};
  for (const auto& [question, answer] : included_) {
    if (const auto file = InputFiles::file_read_by(question)) all.push_back(*file);
  }
  return all;
}

Document ExperimentSource::merged(LoadedExperiment& read) const {
  read.answers = included_;
  RecordedFiles files(read, nullptr, InputFiles::direct());
  Document root = parse_document(text_, file_);
  root.files = &files;
  merge_includes(root, file_);
  root.files = nullptr;
  return root;
}

Document ExperimentSource::with_choices(const std::vector<std::string>& overrides) const {
  LoadedExperiment read;
  Document root = merged(read);
  for (const std::string& assignment : overrides) {
    if (is_about_choices(assignment)) apply_override(root, assignment);
  }
  return root;
}

std::vector<std::string> ExperimentSource::variants(const std::vector<std::string>& overrides) const {
  Document root = with_choices(overrides);
  std::vector<std::string> names;
  for (const Document& variant : root.entry("variants").children) names.push_back(variant.key);
  return names;
}

std::vector<ExperimentSource::Scenario> ExperimentSource::scenarios(
    const std::vector<std::string>& overrides) const {
  Document root = with_choices(overrides);
  std::vector<Scenario> all;
  for (const Setting& scenario : Setting(root)["scenarios"].entries()) {
    all.push_back({scenario.key()});
    scenario.entries();  // must be a map
    for (const Setting& key : scenario["vary"].entries()) {
      if (key.items().empty()) key.fail("has no values.\nWrite a list, such as [0.3, 0.6].");
      const Document& given = root.entry("scenarios").entry(scenario.key()).entry("vary").entry(key.key());
      std::vector<std::string> values;
      for (const Document& value : key.is_list() ? given.children : std::list{given})
        values.push_back(as_override_value(value));
      all.back().varied.emplace_back(key.key(), std::move(values));
    }
  }
  return all;
}

LoadedExperiment ExperimentSource::load(const std::vector<std::string>& overrides,
                                        InputFiles& machine) const {
  refuse_overlaps(overrides, overrides.size());
  if (!stored_ || !overrides.empty() || text_ != stored_->inputs.description)
    return resolved(overrides, machine);
  // The new run stores the text, which must give its settings again. But today's readers may be stricter.
  if (stored_->inputs.model != kModel) try {
      if (LoadedExperiment loaded = resolved({}, machine); loaded.stored && loaded.unstored.empty())
        return loaded;
    } catch (const InputError&) {
    }
  return as_stored(machine);
}

LoadedExperiment ExperimentSource::as_stored(InputFiles& machine) const {
  LoadedExperiment loaded{.experiment = stored_->inputs.experiment,
                          .answers = stored_->answers,
                          .stored = stored_,
                          .launch_ns = launch_ns_,
                          .files = files()};
  for (const auto& [question, answer] : loaded.answers) {
    if (InputFiles::file_read_by(question)) loaded.stored_texts[question] = stored_->source_of_texts;
  }
  RecordedFiles files(loaded, stored_.get(), machine);
  if (!stored_->has_usable_kernels()) fill_in_kernels(loaded.experiment.host, files);
  visit_own_code(loaded.experiment,
                 [&](rdma::OwnCode& code, const CodeKind& kind, const std::string& source) {
                   code = trusted_code(code, kind, source, stored_->answers);
                 });
  return loaded;
}

LoadedExperiment ExperimentSource::resolved(const std::vector<std::string>& overrides,
                                            InputFiles& machine) const {
  LoadedExperiment loaded{.answers = included_, .stored = stored_, .launch_ns = launch_ns_, .files = files()};
  loaded.experiment = resolve(text_, overrides, machine, loaded);
  loaded.repeats = stored_ && overrides.empty() && text_ == stored_->inputs.description;
  if (stored_ && loaded.experiment.folder != stored_->inputs.experiment.folder) loaded.stored.reset();
  if (loaded.stored && !stored_->has_texts && !loaded.unstored.empty()) compare_texts(machine, loaded);
  return loaded;
}

// The folder lacks the texts of its flow, size and topology files, but has what they gave.
void ExperimentSource::compare_texts(InputFiles& machine, LoadedExperiment& loaded) const {
  LoadedExperiment again;
  bool is_same = false;
  try {
    is_same = what_files_gave(resolve(stored_->inputs.description, {}, machine, again)) ==
              what_files_gave(stored_->inputs.experiment);
  } catch (const InputError&) {  // then they cannot be compared
  }
  for (const std::string& file : again.unstored) {
    if (is_same) std::erase(loaded.unstored, file);
    // Today's readers may make something else of the same file.
    if (std::ranges::count(loaded.unstored, file) == 0 ||
        Survey(stored_->inputs.policy.launch_ns).change_of(file, status_of(file)) == Change::kNone)
      continue;
    throw InputError(
        "{} may have changed since the run in {} read it, and that folder has no copy that can be read.\nPut "
        "the file back, or run the folder without --set. To use today's files, copy experiment.yaml out of "
        "it.",
        file, folder_of(file_).string());
  }
}

Experiment ExperimentSource::resolve(const std::string& text, const std::vector<std::string>& overrides,
                                     InputFiles& machine, LoadedExperiment& loaded) const {
  Document document = parse_document(text, file_);
  RecordedFiles files(loaded, stored_.get(), machine);
  document.files = &files;
  if (document.kind == Document::Kind::kMap) {
    if (const auto record = std::ranges::find(document.children, "program_hashes", &Document::key);
        record != document.children.end()) {
      for (const Document& program : record->children) loaded.program_hashes[program.key] = program.text;
      earlier::add_defaults(document, text);
      if (stored_) earlier::add_size_units(document, stored_->inputs.model);
    }
  }
  return resolve_experiment(document, file_, overrides);
}

std::string explain_changed_model(const Path& folder, uint32_t model, const std::string& difference) {
  const Path plain = folder.has_filename() ? folder : folder.parent_path();
  Path fresh = plain.string() + "-afresh";
  for (int attempt = 2; exists(fresh); ++attempt)
    fresh = fmt::format("{}-afresh-{}", plain.string(), attempt);
  return fmt::format(
      "the model has changed: {} was run by model {}, and this Slowlight has model {} ({}). Results of the "
      "two are never joined, so the folder is left as it is. To run it afresh from its stored inputs:\n  "
      "slowlight run {} -o {}",
      plain.string(), model, kModel, difference, shell_word(plain / "experiment.yaml"), shell_word(fresh));
}

}  // namespace slowlight
