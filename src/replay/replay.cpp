#include "replay/replay.hpp"

#include <algorithm>

#include "base/terminal.hpp"
#include "cluster/store/ledger.hpp"
#include "files/secrets.hpp"
#include "replay/code_debugger.hpp"
#include "replay/lone_host.hpp"
#include "replay/stored_run.hpp"
#include "replay/whole_network.hpp"

namespace slowlight::replay {
namespace {

// A replay replaces what the last one left, so it must not be pointed at a folder of the user's own.
// Returns whether it made the folder.
bool claim_folder(const Path& output) {
  const bool existed = fs::exists(output);
  std::error_code error;
  fs::create_directories(output, error);  // after which NEW/../OLD leads to a folder that was there
  if (error)
    throw InputError("cannot make {}: {}. Name another folder with -o.", output.string(), error.message());
  const bool is_empty = fs::is_empty(output);
  if (!is_empty && !fs::exists(output / kReplayMarker))
    throw InputError("{} holds other files than a replay's. Name a new folder with -o.", output.string());
  replace_file(output / kReplayMarker, "");
  return !existed && is_empty;
}

// How far a replay goes, where it writes, and which files its guests may see.
struct Workplace {
  Workplace(const StoredRun& run, const Options& options)
      : until(std::min(options.until, run.end())),
        output(options.output.empty() ? options.run / "replay" : options.output),
        policy(run.inputs().policy),
        pins(run.pins()) {
    if (run.end() == kTimeZero)
      throw InputError("the run has committed nothing yet, so there is nothing to replay.");
    is_new = claim_folder(output);
    close_like(options.run / kLedgerFolder / kRunFile, output);
    policy.launch_ns = INT64_MAX;  // a rebuilt program, or gdb, may need files that are newer than the run
    std::erase_if(pins, is_note);
  }

  VirtualTime until;
  Path output;
  bool is_new = false;
  FilePolicy policy;
  Pins pins;
};

// The run itself, an earlier recording of it, or a new one.
StoredRun find_recording(const StoredRun& run, VirtualTime until, const Path& output,
                         const Options& options) {
  if (run.has_recorded(options.host, until)) return run;
  const Path folder = output / fmt::format("recording-{:016x}-h{}", run.id(), options.host);
  try {
    StoredRun earlier(folder);
    if (earlier.has_recorded(options.host, until)) return earlier;
  } catch (const InputError&) {  // there is none
  }
  fmt::print(stderr, "Running the experiment again, to record what reaches h{}. This is needed only once.\n",
             options.host);
  return run.record(options.host, until, folder, options.placement);
}

// Those whose paths have the most last parts in common with `given`. Throws InputError if they differ.
std::vector<Path> likest_namesakes(const Path& given, const std::vector<Path>& candidates, FileStore& store) {
  const auto backwards = [](const Path& path) {
    std::vector<Path> parts(path.begin(), path.end());
    std::ranges::reverse(parts);
    return parts;
  };
  const std::vector<Path> parts = backwards(absolute(given).lexically_normal());
  std::map<ptrdiff_t, std::vector<Path>> alike;
  for (const Path& each : candidates) {
    const std::vector<Path> others = backwards(each);
    alike[std::ranges::mismatch(parts, others).in1 - parts.begin()].push_back(each);
  }
  const std::vector<Path>& best = alike.rbegin()->second;
  for (const Path& rival : best) {
    if (store.content_at(rival) == store.content_at(best[0])) continue;
    throw InputError(
        "the run used both {} and {}. Give the rebuilt one in a folder that is named like its own.",
        best[0].string(), rival.string());
  }
  return best;
}

// Replaces the file of the same name that the run used, or else the host's first program.
void substitute_program(const StoredRun& run, FileStore& store, const Options& options) {
  if (!fs::is_regular_file(options.program)) {
    throw InputError("--program names {}, which is no file. Give the rebuilt program's path.",
                     options.program.string());
  }
  std::vector<Path> candidates;
  const std::vector<Launch> programs = launch_for(run.inputs().experiment, options.host);
  candidates.reserve(programs.size() + run.pins().size());
  for (const Launch& program : programs) candidates.emplace_back(program.executable);
  for (const Pin& pin : run.pins()) {
    if (pin.blob && is_file(pin)) candidates.emplace_back(pin.path);
  }
  for (const Pin& pin : run.pins()) {  // a library is mostly loaded by a link's name
    if (pin.kind == EntryKind::kLink && Path(pin.path).filename() == options.program.filename() &&
        store.content_at(pin.path))
      candidates.emplace_back(pin.path);
  }
  const auto namesake = std::ranges::find(candidates, options.program.filename(), &Path::filename);
  if (namesake == candidates.end() && programs.empty())
    throw InputError("h{} runs no program.", options.host);
  const std::string name = options.program.filename();
  if (namesake == candidates.end() && (name.ends_with(".so") || name.find(".so.") != name.npos)) {
    throw InputError(
        "the run used no library named {}. Give the rebuilt one under the name by which it was loaded.",
        name);
  }
  std::vector<Path> originals = {namesake != candidates.end() ? *namesake : candidates.front()};
  if (namesake != candidates.end() && namesake - candidates.begin() >= std::ssize(programs))
    originals = likest_namesakes(options.program, candidates, store);
  for (const Path& original : originals) store.substitute(original, read_file(options.program));
  print_remark("Running {} in place of {}.\n", options.program.string(), originals[0].string());
}

bool print_findings(const LoneHost& host, const std::optional<HostTotals>& expected) {
  const SendChecker& sends = host.sends();
  const std::optional<supervisor::HostFailure> failure = host.failure();
  const bool same_digest = !expected || failure || expected->digest == host.totals().digest;
  if (sends.difference()) {
    print_remark("{}\nLater arrivals are still the recorded ones, and answer what was sent then.\n",
                 *sends.difference());
  } else {
    fmt::print(stderr, "Replayed to {} s: {} packets arrived, and all {} sends are as recorded.\n",
               format_instant(host.now()), host.totals().delivered, sends.matched());
  }
  if (!same_digest)
    fmt::print(stderr, "The host's digest is not the run's: what it wrote or dropped differs.\n");
  if (failure)
    print_remark("At {} s, {}\n{}", format_instant(failure->time), failure->reason, failure->backtrace);
  return !sends.difference() && same_digest && !failure;
}

}  // namespace

bool replay_host(const Options& options) {
  const StoredRun run(options.run);
  Experiment experiment = run.inputs().experiment;
  if (options.host >= experiment.topology.hosts()) {
    throw InputError("the run has no host {}. Its hosts are 0 to {}.", options.host,
                     experiment.topology.hosts() - 1);
  }
  const Workplace place(run, options);
  const VirtualTime until = place.until;
  const Path& output = place.output;
  FileStore store(place.policy, output / kBlobFolder, place.pins);
  run.provide_blobs(store);
  if (!options.program.empty()) substitute_program(run, store, options);
  const StoredRun recording = [&] {
    try {
      return find_recording(run, until, output, options);
    } catch (const InputError&) {
      if (place.is_new) fs::remove_all(output);
      throw;
    }
  }();

  Options for_host = options;
  if (auto& rdma = experiment.host.rdma; options.gdb && options.pid == 0 && rdma && rdma->code) {
    debug_own_code(*rdma->code, output);
    rdma->code->sandboxed.clear();
    for_host.gdb = false;
  }
  const bool is_whole = run.is_complete() && until == run.end();
  const auto play = [&](LoneHost& host) {
    for (size_t i = 0; i < recording.segment_count() && host.now() < until; ++i)
      host.play(recording.segment(i), until);
    host.finish(is_whole || (run.has_failed_at_end() && until == run.end()));
  };
  const VirtualTime passed = run.end() - 1ns;  // a failure lies in the last nanosecond
  const auto play_original = [&](TurnJudge judge) {
    const Path folder = output / "original";
    FileStore files(place.policy, folder / kBlobFolder, place.pins);
    run.provide_blobs(files);
    LoneHost original(run.inputs().experiment, files, folder, {.host = options.host}, passed,
                      std::move(judge));
    original.mute();
    play(original);
  };
  const bool is_rebuilt = !options.program.empty();
  LoneHost host(experiment, store, output, for_host, is_rebuilt ? kTimeZero : passed,
                is_rebuilt ? judge_as_in(play_original) : nullptr);
  try {
    play(host);
  } catch (const DebuggerLeft&) {
    return true;
  }
  return print_findings(host, is_whole && !is_rebuilt ? run.totals(options.host) : std::nullopt);
}

bool replay_switch(const Options& options) {
  const StoredRun run(options.run);
  Experiment experiment = run.inputs().experiment;
  const Topology topology(experiment.topology);
  const std::optional<NodeId> node = topology.find(options.switch_name);
  if (!node || *node < topology.hosts())
    throw InputError("the run has no switch {}. Name one as its tables do, such as tor0.",
                     options.switch_name);
  const std::optional<OwnSwitchSettings>& own = experiment.switches.of(topology, *node).own;
  if (!own) throw InputError("{} runs no code of yours. Name a switch that has `own`.", options.switch_name);
  const Workplace place(run, options);
  debug_own_code(experiment.switches.codes.at(own->file), place.output);
  experiment.switches.debugged = node;
  FileStore store(place.policy, place.output / kBlobFolder, place.pins);
  run.provide_blobs(store);
  return replay_network(run, experiment, store, place.output, place.until);
}

}  // namespace slowlight::replay
