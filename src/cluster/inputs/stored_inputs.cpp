#include "cluster/inputs/stored_inputs.hpp"

#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/inputs/stored_transport.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "cluster/store/stored.hpp"
#include "experiment/document.hpp"
#include "experiment/executable.hpp"
#include "experiment/input_files.hpp"
#include "experiment/switch_groups.hpp"
#include "files/paths.hpp"
#include "files/visibility.hpp"

namespace slowlight {
namespace {

// The record must fit in a message.
constexpr size_t kAnswersInRecordBytesMax = 256 << 20;

// Its text names a file of the ledger that `verify` demands.
constexpr const char* kStoredBesidePinName = "stored beside";

// It ends the mark of a listing that passes over names, also in the runs that have taken that over.
constexpr std::string_view kGapMark = " as an earlier release listed it";

constexpr int kStoredLinksMax = 40;

// Those that the resolved experiment itself tells, whichever release stored it.
InputAnswers answers_implied_by(const RunInputs& inputs) {
  const Experiment& experiment = inputs.experiment;
  InputAnswers answers{{InputFiles::kind_question(experiment.folder), "folder"}};
  std::vector<std::string> places = experiment.show;
  places.push_back(experiment.folder);
  for (const std::string& place : places) answers[InputFiles::place_question(place)] = place;
  for (const ProgramSettings& program : experiment.programs) {
    for (const Launch& launch : launch_for(experiment, program.hosts.at(0)))
      answers[InputFiles::program_question(launch.name, experiment.folder)] = launch.executable;
    if (program.argv.at(0).find('/') == std::string::npos) {
      answers[InputFiles::path_question(program.executable)] = encode(program.own_folder);
      answers[InputFiles::bundled_question(program.executable)] = encode(program.is_bundled);
    }
    std::string& interpreter = answers[interpreter_question(program)];
    for (const std::string& other : inputs.policy.programs) {
      const OwnFolder place = place_of_interpreter(program, other);
      if (place != OwnFolder::kNowhere)
        answers[InputFiles::path_question(interpreter = other)] = encode(place);
    }
  }
  visit_own_code(experiment, [&](const rdma::OwnCode& code, const CodeKind& kind, const std::string& source) {
    answers[kind.question(source)] = encode(code);
    answers[InputFiles::headers_question(source)] = "";
  });
  if (!experiment.switches.codes.empty() || (experiment.host.rdma && experiment.host.rdma->code)) {
    Document document = parse_document(inputs.description, "experiment.yaml");
    const Setting resolved(document);
    const auto place = [&](const Setting& name, const std::string& source) {
      answers[InputFiles::place_question(Path(experiment.folder) / name.text())] = source;
    };
    if (const auto& rdma = experiment.host.rdma; rdma && rdma->code)
      place(resolved["host"]["rdma"]["transport"], rdma->transport);
    for (const SwitchGroup& group : switch_groups(resolved["switch"], Topology(experiment.topology), true)) {
      if (const auto& own = experiment.switches.tiers.at(group.place).own)
        place(group.keys["own"]["code"], own->file);
    }
  }
  for (const LinuxSettings* kernel : kernels_of(experiment.host))
    answers[kernel_question(kernel->recipe)] = encode(kernel->built);
  return answers;
}

// The bundled guests are a part of the model.
void take_todays_guests(StoredInputs& stored) {
  for (ProgramSettings& program : stored.inputs.experiment.programs) {
    const Path then = program.executable, today = bundled_guest(then.filename());
    if (!program.is_bundled || today.empty()) continue;
    stored.answers[InputFiles::program_question(then.filename(), stored.inputs.experiment.folder)] = today;
    std::erase_if(stored.pins, [&](const Pin& pin) { return pin.path == then; });
    program.executable = today;
  }
}

Path real_path(const Pin& pin, const std::string& folder) {
  return is_within(pin.path, kWorkingFolder) ? folder + pin.path.substr(kWorkingFolder.size()) : pin.path;
}

// Up to model 5, a path that came back from above the experiment's folder was pinned by its real name.
Pins with_working_names(const Pins& pins, const std::string& folder) {
  Pins all;
  for (const Pin& pin : pins) {
    if (!is_note(pin) && pin.path.starts_with(folder + '/'))
      all.emplace_back(pin).path.replace(0, folder.size(), kWorkingFolder);
  }
  all.insert(all.end(), pins.begin(), pins.end());  // of two, the later holds
  return all;
}

bool has_gap(const Pin& pin) { return is_listing(pin) && pin.link_target.ends_with(kGapMark); }

// Up to model 14, a passage's listing held only what was shown. Its launch may have noted how many names it
// had.
bool passes_over_names(const Pin& listing, const Path& folder, const Visibility& visibility,
                       const Survey& seen, const BlobFolder& blobs) {
  if (!visibility.may_hold_neighbours(folder)) return false;
  const std::optional<size_t> count = seen.count_names(folder);
  if (!count) return is_withheld(listing);
  std::set<std::string> due;  // those that it has, and those that today's lacks too
  contract::for_each_listed(blobs.read(listing.blob).value_or(""),
                            [&](EntryKind, ByteView name) { due.emplace(name); });
  const auto excuse = [&](const char* name) {
    if (seen.has_name(folder / name)) due.emplace(name);
  };
  const size_t listed = due.size();
  std::ranges::for_each(secret_names(), excuse);
  if (is_withheld(listing) && due.size() == listed) return true;  // no secret explains its mark
  excuse("__pycache__");
  return *count > due.size();
}

}  // namespace

std::optional<InputAnswers> load_answers(LocalDisk& ledger, const Pins& record) {
  if (access((ledger.path() / kAnswersFile).c_str(), R_OK) == 0) {
    if (auto answers = load_record<InputAnswers>(ledger, kAnswersFile)) return answers;
  }
  const auto copy = std::ranges::find(record, FileQuestion::kBytes, &Pin::question);
  const auto content = copy != record.end() ? unseal(copy->link_target) : std::nullopt;
  return content ? std::optional(decode<InputAnswers>(*content)) : std::nullopt;
}

std::vector<Path> names_given_to(const std::vector<std::string>& places, LocalDisk& ledger,
                                 const RunRecord& run) {
  const std::string asks_place = InputFiles::place_question("");
  std::vector<Path> names;
  for (const auto& [question, answer] : load_answers(ledger, run.pins).value_or(InputAnswers{})) {
    if (question.starts_with(asks_place) && std::ranges::count(places, answer) > 0)
      names.emplace_back(question.substr(asks_place.size()));
  }
  return names;
}

void store_answers(const Path& ledger, const InputAnswers& answers, const std::vector<Path>& sources,
                   Pins& record) {
  mode_t mode = 0644;
  for (const Path& file : sources) mode &= mode_for_copy(file, ledger);
  const Bytes sealed = seal(encode(answers));
  LocalDisk disk(ledger, 0, mode);
  store_file(disk, kAnswersFile, sealed);
  record.push_back(note_pin(kStoredBesidePinName, kAnswersFile));
  if ((mode & S_IROTH) != 0 && sealed.size() <= kAnswersInRecordBytesMax)
    record.push_back({.question = FileQuestion::kBytes, .path = kAnswersFile, .link_target = sealed});
}

bool carry_private_files(const Path& ledger, RunRecord& run) {
  LocalDisk disk(ledger), closed(ledger, 0, 0600);
  const auto has_moved = [&](FileQuestion kind, const char* name, const std::string& file) {
    const auto copy = std::ranges::find_if(
        run.pins, [&](const Pin& pin) { return pin.question == kind && pin.path == name; });
    if (copy != run.pins.end()) {
      make_durable_folder(disk, kBlobFolder);
      mend_file(closed, file, copy->link_target);
      return true;
    }
    if (access((ledger / file).c_str(), R_OK) != 0 || file_size(ledger / file) > kAnswersInRecordBytesMax)
      return false;
    if (Bytes bytes = disk.read_or_none(file); file != kAnswersFile || unseal(bytes))
      run.pins.push_back({.question = kind, .path = name, .link_target = std::move(bytes)});
    return false;
  };
  const std::string hashes = private_hashes_file(run.pins);
  bool moved = std::ranges::count(run.pins, kAnswersFile, &Pin::path) == 0 &&
               has_moved(FileQuestion::kBytes, kPrivateAnswersPinName, kAnswersFile);
  moved |=
      !hashes.empty() && has_moved(FileQuestion::kBlob, kPrivateHashesPinName, Path(kBlobFolder) / hashes);
  if (!moved) return false;
  RunRecord without = run;
  std::erase_if(without.pins, carries_private_file);
  mend_file(disk, kRunFile, seal(encode(without)));
  return true;
}

Pins usable_pins(const History& history, const Path& blob_folder) {
  Pins pins = history.run.pins;
  std::erase_if(pins, [&](const Pin& pin) {
    const bool is_precaution = pin.blob && (is_listing(pin) || pin.path.starts_with(kWorkingFolder));
    return is_precaution && access((blob_folder / pin.blob.name().data()).c_str(), R_OK) != 0 &&
           (errno == EACCES || pin.kind == EntryKind::kFolder);
  });
  history.epochs.add_pins_to(pins);
  return pins;
}

Pins unasked_precautions(const History& history) {
  std::set<std::pair<FileQuestion, std::string_view>> asked;
  for (const Manifest& manifest : history.epochs) {
    for (const Pin& pin : manifest.pins) asked.emplace(pin.question, pin.path);
  }
  Pins pins = history.run.pins;
  std::erase_if(pins, [&](const Pin& pin) {
    return is_fixed_at_launch(pin) || asked.contains({pin.question, pin.path});
  });
  return pins;
}

std::shared_ptr<const StoredInputs> StoredInputs::in(const Path& folder, bool is_resolved) {
  const auto summary = nlohmann::json::parse(std::ifstream(folder / "summary.json"), nullptr, false);
  const bool has_ledger = is_directory(folder / kLedgerFolder);
  const auto refuse = [&] {
    throw InputError(
        "{0} is a run's output folder, and its {1}/ is {2}, so it does not say what files that run read.\n"
        "Put it back, or mend it with `slowlight resume {0}`. To use today's files, copy experiment.yaml out "
        "of it.",
        folder.string(), kLedgerFolder, has_ledger ? "damaged" : "missing");
  };
  if (!has_ledger && is_resolved && summary.contains("digest")) refuse();
  if (!has_ledger) return nullptr;
  EpochDisk ledger(folder / kLedgerFolder);
  const auto history = load_manifests(ledger);
  if (!history && !is_resolved) return nullptr;
  if (!history || !history->unproven.empty()) refuse();
  // The newest manifests leave no gap when they are lost.
  if (summary.is_object() &&
      (summary.value("virtual_ns", nlohmann::json(0)) > to_ns(history->end()) ||
       (summary.value("status", nlohmann::json()) == "complete" && !history->is_complete())))
    refuse();
  auto stored = of(folder, *history);
  if (stored->inputs.model != kModel) take_todays_guests(*stored);
  return stored;
}

std::shared_ptr<StoredInputs> StoredInputs::of(const Path& folder, const History& history) {
  EpochDisk ledger(folder / kLedgerFolder);
  auto stored = std::make_shared<StoredInputs>();
  stored->inputs = decode_inputs(history.run.inputs);
  if (auto answers = load_answers(ledger, history.run.pins)) {
    stored->answers = std::move(*answers);
    stored->has_texts = true;
    stored->source_of_texts =
        canonical(ledger.path() / (ledger.status_of(kAnswersFile) ? kAnswersFile : kRunFile));
  }
  stored->answers.merge(answers_implied_by(stored->inputs));
  if (!stored->has_usable_kernels())
    std::erase_if(stored->answers, [](const auto& answer) { return recipe_in(answer.first).has_value(); });
  stored->blob_folder = folder / kLedgerFolder / kBlobFolder;
  stored->pins = usable_pins(history, stored->blob_folder);
  history.epochs.add_pins_to(stored->asked);
  return stored;
}

Pins StoredInputs::pins_under(const FilePolicy& policy, Originals& machine, bool repeats) const {
  const FilePolicy& old = inputs.policy;
  const Path folder = policy.experiment_folder;
  Pins held = inputs.model > 5 ? pins : with_working_names(pins, old.experiment_folder);
  std::map<std::string, Pin> entries;
  for (const Pin& pin : held) {
    if (pin.question != FileQuestion::kEntry) continue;
    entries[pin.path] = pin;
    // An argument may name it now, though this machine lacks it.
    if (pin.kind == EntryKind::kMissing && is_withheld(pin) &&
        !machine.entry(real_path(pin, folder)).exists())
      entries[pin.path].kind = EntryKind::kFile;
  }
  const auto pinned = [&](const std::string& path) {
    return entries.contains(path) ? &entries.at(path) : nullptr;
  };
  const Visibility before(old, machine, pinned), now(policy, machine, pinned);
  const Survey seen = inputs.model != kModel ? survey() : Survey(0);
  for (Pin& pin : held) {
    if (inputs.model != kModel && is_listing(pin) && !has_gap(pin) &&
        passes_over_names(pin, real_path(pin, folder), before, seen, BlobFolder(blob_folder)))
      pin.link_target += kGapMark;
  }
  const Visibility::Given given = now.given_since(before);
  const std::vector<Path>&opened = given.opened, &named = given.named;
  std::vector<Path> places = before.places();
  std::ranges::copy(now.places(), std::back_inserter(places));
  const auto was_withheld = [&](const Path& place) {
    return std::ranges::any_of(
        held, [&](const Pin& pin) { return is_withheld(pin) && real_path(pin, folder) == place; });
  };
  // Those that a listing would now hold and did not, or the other way round.
  std::erase_if(places, [&](const Path& place) {
    if (before.must_be_missed(place) != now.must_be_missed(place))
      return now.must_be_missed(place) && was_withheld(place) && !before.could_name(place);
    const bool is_newly_given = std::ranges::count(opened, place) + std::ranges::count(named, place) > 0;
    const Originals::Entry& entry = machine.entry(place);
    return !is_newly_given || !entry.exists() ||
           before.sight(place, entry.status) == now.sight(place, entry.status) ||
           !before.is_asked_for(place.parent_path());
  });
  const auto is_hidden_otherwise = [&](const Pin& pin, const Path& real) {
    if (is_note(pin) || real.lexically_normal() != real) return false;
    return before.must_be_missed(real) != now.must_be_missed(real) ||
           (is_listing(pin) && !has_gap(pin) &&
            (before.is_under_hide(real) != now.is_under_hide(real) && !now.is_asked_for(real))) ||
           (is_listing(pin) && std::ranges::count(places, real, &Path::parent_path) > 0);
  };
  std::erase_if(held, [&](const Pin& pin) {
    if (pin.size == contract::kStandInSize) return pin.link_target.starts_with('/');  // up to model 5
    const bool is_working = is_within(pin.path, kWorkingFolder);
    const Path real = real_path(pin, folder);
    if (is_hidden_otherwise(pin, real) || (has_gap(pin) && !repeats && !now.is_under_hide(real))) return true;
    if (pin.question == FileQuestion::kEntry) {
      const bool is_opened = is_within_any(real, opened) || leads_to_any(real, opened);
      return pin.kind == EntryKind::kMissing &&
             (is_opened || (is_withheld(pin) && leads_to_any(real, named)));
    }
    if (pin.kind != EntryKind::kFolder || is_working || is_within_any(real, old.shown)) return false;
    const auto is_in_it = [&](const Path& place) { return place.parent_path() == real; };
    return is_within_any(real, opened) || (is_withheld(pin) && (std::ranges::any_of(opened, is_in_it) ||
                                                                std::ranges::any_of(named, is_in_it)));
  });
  return held;
}

Path StoredInputs::follow(Path path, Pins& links) const {
  for (int count = 0; count < kStoredLinksMax; ++count) {
    const auto step = std::ranges::find_if(
        pins, [&](const Pin& pin) { return pin.kind == EntryKind::kLink && is_within(path, pin.path); });
    if (step == pins.end()) break;
    links.push_back(*step);
    const Path target = Path(step->path).parent_path() / step->link_target;
    path = Path(target.native() + path.native().substr(step->path.size())).lexically_normal();
  }
  return path;
}

std::optional<Path> StoredInputs::place_of_copied(const Path& named) const {
  Pins links;
  Path place;
  for (const Path& part : named) place = follow((place / part / "").lexically_normal().parent_path(), links);
  const bool is_copied = std::ranges::any_of(pins, [&](const Pin& pin) {
    return pin.blob && is_file(pin) && real_path(pin, inputs.policy.experiment_folder) == place;
  });
  return is_copied ? std::optional(place) : std::nullopt;
}

bool StoredInputs::has_used_folder_of(const Path& program) const {
  Pins links;
  const Path folder = follow(program.parent_path(), links) / "";
  return std::ranges::any_of(asked, [&](const Pin& pin) {
    return pin.kind != EntryKind::kMissing &&
           real_path(pin, inputs.policy.experiment_folder).parent_path() / "" == folder;
  });
}

Survey StoredInputs::survey() const {
  Survey survey(inputs.policy.launch_ns, pins);
  for (const Pin& pin : pins) {
    if (pin.kind == EntryKind::kMissing && is_withheld(pin))
      survey.note_presence(real_path(pin, inputs.policy.experiment_folder));
  }
  return survey;
}

BuiltKernel StoredInputs::with_stored_parts(const KernelRecipe& recipe, BuiltKernel built) const {
  if (!has_usable_kernels()) return built;
  for (const LinuxSettings* kernel : kernels_of(inputs.experiment.host)) {
    if (kernel->recipe.source != recipe.source || kernel->recipe.config != recipe.config) continue;
    const auto is_dropped = [&](const std::string& module) {
      return module.starts_with('/') && std::ranges::count(recipe.modules, module) == 0;
    };
    built.image = kernel->built.image;
    if (std::ranges::any_of(kernel->recipe.modules, is_dropped)) continue;  // another may bear its name
    for (KernelModule& module : built.modules) {
      const auto stored = std::ranges::find(kernel->built.modules, module.name, &KernelModule::name);
      if (stored != kernel->built.modules.end()) module = *stored;
    }
  }
  return built;
}

}  // namespace slowlight
