#include "sweep/pack.hpp"

#include "cluster/store/ledger.hpp"
#include "experiment/document.hpp"
#include "experiment/executable.hpp"
#include "files/paths.hpp"
#include "files/secrets.hpp"
#include "files/visibility.hpp"
#include "sweep/packed_files.hpp"
#include "sweep/stored_sweep.hpp"

namespace slowlight {
namespace {

class Pack {
 public:
  explicit Pack(const Path& sweep) : sweep_(sweep) {
    const StoredSweep stored(sweep);
    const std::vector<std::string> keys = stored.combinations().keys;
    // A folder may still bear the name of values that the table no longer has.
    for (const ListedRun& run : stored.runs())
      add(run, Combinations{.keys = keys, .axes = {{run.values}}}.at(0).name);
  }

  void write(const Path& output) {
    const auto root_of = [&](size_t folder) {
      return Path(folder == 0 ? "files" : fmt::format("files-{}", folder + 1));
    };
    for (Run& run : runs_) files_[run.folder].rename_in(run.settings);
    std::vector<Path> homes;
    std::string stand_ins;
    for (PackedFiles& files : files_) {
      const Path root = root_of(homes.size()), within = files.write(output / root);
      homes.push_back(within.empty() ? root : root / within);
      stand_ins += files.list_stand_ins(output, homes.back());
    }
    replace_file(output / kPackMarker, stand_ins);
    std::string table = read_file(sweep_ / kSweepTable);
    for (size_t row = 0; Run & run : runs_) {
      run.settings.entry("folder").text = "../.." / homes[run.folder];
      drop_unused_shows(run.settings, output / homes[run.folder]);
      const std::string from = '\n' + csv_cell(run.stored_name) + ',', to = '\n' + csv_cell(run.name) + ',';
      for (size_t at = 0; from != to && (at = table.find(from, row)) != table.npos; row = at + 1)
        table.replace(at, from.size(), to);
      const Path file = Path(run.name) / "experiment.yaml";
      const std::string heading = run.needs_shell ? "" : fmt::format("{}\n", kPackedHeading);
      write_text(output, file, heading + emit_document(run.settings));
      try {
        require_todays_guests(ExperimentSource(output / kPackedRuns / file).load({}));
      } catch (const InputError& error) {
        throw InputError("{} cannot be packed, since it needs more than its folder has copies of:\n{}",
                         run.name, error.what());
      }
    }
    write_text(output, kSweepTable, table);
    if (exists(sweep_ / kMeansTable)) write_text(output, kMeansTable, read_file(sweep_ / kMeansTable));
  }

 private:
  struct Run {
    std::string name;
    std::string stored_name;
    Document settings;
    size_t folder;
    bool needs_shell;  // to find a program
  };

  // The reader gets those of this release.
  static void require_todays_guests(const LoadedExperiment& packed) {
    for (const ProgramSettings& program : packed.experiment.programs) {
      const Path file = program.executable;
      if (!program.is_bundled) continue;
      const std::string hash = blob_id_of_file(file).name().data();
      if (std::ranges::none_of(packed.program_hashes,
                               [&](const auto& entry) { return entry.second == hash; }))
        throw InputError(
            "it ran another `{}` than this Slowlight bundles. Sweep the experiment's own file again, into a "
            "new folder.",
            file.filename().string());
    }
  }

  // One that the shell found outside the system's folders is packed, and so the reader needs none.
  static bool is_packed(const StoredInputs& run, const ProgramSettings& program) {
    return program.own_folder != OwnFolder::kNowhere && !PackedFiles::is_installed_python(run, program) &&
           (!is_software(program.executable) || is_within(program.executable, run.inputs.experiment.folder));
  }

  static bool needs_shell(const StoredInputs& run) {
    return std::ranges::any_of(run.inputs.experiment.programs, [&](const ProgramSettings& program) {
      return program.own_folder != OwnFolder::kNowhere && !is_packed(run, program);
    });
  }

  // It is tied to its place, and its hash says nothing of it.
  static bool is_of_environment(const StoredInputs& run, const Path& program) {
    const Path settings = program.parent_path().parent_path() / "pyvenv.cfg";
    return std::ranges::any_of(run.asked,
                               [&](const Pin& pin) { return is_file(pin) && pin.path == settings; });
  }

  static void give_by_path(const ProgramSettings& program, Document& run) {
    run.kind = Document::Kind::kList;
    run.text.clear();
    run.children.clear();
    for (const std::string& word : program.argv) {
      Document& item = run.children.emplace_back();
      item.kind = Document::Kind::kText;
      item.text = run.children.size() == 1 ? program.executable : word;
    }
  }

  // The search along a PATH takes virtual time. So where the author's shell added a folder in which nothing
  // was found, the reader gets one whose name is as long, and tells nothing.
  static void write_paths(const StoredInputs& run, const Path& folder, Document& settings) {
    const auto refuse_folder_of = [&](const Path& file) {
      throw InputError(
          "{} cannot be packed, since it depends on {}, which the launching shell put on its PATH. Give the "
          "path of {} in `run` and PATH under `env`, and sweep again.",
          folder.string(), file.parent_path().string(), file.filename().string());
    };
    auto entry = settings.entry("programs").children.begin();
    for (const ProgramSettings& program : run.inputs.experiment.programs) {
      if (is_packed(run, program)) give_by_path(program, entry->entry("run"));
      Document& env = (entry++)->entry("env");
      Document& path = env.entry("PATH");
      if (program.own_folder != OwnFolder::kNowhere && is_of_environment(run, program.executable))
        refuse_folder_of(program.executable);
      if (path.kind != Document::Kind::kAbsent || !(program.env.contains("PATH") || is_packed(run, program)))
        continue;
      path.kind = Document::Kind::kText;
      env.kind = Document::Kind::kMap;
      path.text = path_of(program);
      if (!program.env.contains("PATH")) continue;
      const Path interpreter = run.answers.at(interpreter_question(program));
      std::string added = told_interpreter(program, interpreter).parent_path();
      if (added == interpreter.parent_path()) {
        if (run.has_used_folder_of(interpreter)) refuse_folder_of(interpreter);
        std::ranges::replace_if(
            added, [](char c) { return c != '/'; }, 'x');
      }
      path.text = place_of_interpreter(program, interpreter) == OwnFolder::kFirst
                      ? added + ':' + path_of(program)
                      : path_of(program) + ':' + added;
    }
  }

  void add(const ListedRun& run, const std::string& packed_name) {
    const Path folder = sweep_ / run.name;
    const auto stored = run.status == "complete" ? StoredInputs::in(folder, true) : nullptr;
    if (!stored)
      throw InputError("{} is no complete run, and only a complete sweep can be packed.", folder.string());
    if (stored->inputs.model != kModel) {
      throw InputError(
          "{} was run by model {}, and this Slowlight has model {}. Pack what `slowlight sweep {}` makes of "
          "it.",
          folder.string(), stored->inputs.model, kModel, sweep_.string());
    }
    Document settings = parse_document(stored->inputs.description, folder / "experiment.yaml");
    settings.entry("folder").text.clear();
    write_paths(*stored, folder, settings);
    auto& hashes = settings.entry("program_hashes").children;
    std::set<std::string> names;
    for (Document& program : hashes) {
      const std::string name = Path(program.key).filename();
      program.key = names.contains(name) ? fmt::format("{}/{}", names.size(), name) : name;
      names.insert(program.key);
    }
    const size_t number = folders_.emplace(stored->inputs.experiment.folder, folders_.size()).first->second;
    files_.resize(folders_.size());
    files_[number].add(*stored, settings);
    runs_.push_back({packed_name.empty() ? run.name : packed_name, run.name, std::move(settings), number,
                     needs_shell(*stored)});
  }

  static void drop_unused_shows(Document& settings, const Path& folder) {
    for (Document& setting : settings.children) {
      if (setting.key == "show")
        setting.children.remove_if([&](const Document& name) { return !exists(folder / name.text); });
    }
    settings.children.remove_if(
        [&](const Document& setting) { return setting.key == "show" && !exists(folder / setting.text); });
  }

  void write_text(const Path& output, const Path& name, const std::string& text) const {
    for (const PackedFiles& files : files_) files.refuse_paths_in(text, sweep_ / name);
    create_directories((output / kPackedRuns / name).parent_path());
    replace_file(output / kPackedRuns / name, text);
  }

  Path sweep_;
  std::vector<Run> runs_;
  std::map<std::string, size_t> folders_;  // of the experiments, each with its place in the next
  std::vector<PackedFiles> files_;
};

}  // namespace

void pack_sweep(const Path& sweep, const Path& output) {
  Pack pack(sweep);
  if (exists(symlink_status(weakly_canonical(absolute(output)))) || !create_directories(output))
    throw InputError("{} exists, so it is left alone. Choose another with -o.", output.string());
  try {
    close_like(sweep / kSweepTable, output);
    replace_file(output / kPackMarker, "");
    pack.write(canonical(output));
  } catch (const std::exception&) {
    remove_all(output);
    throw;
  }
}

}  // namespace slowlight
