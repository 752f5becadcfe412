#include "experiment/programs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <functional>

#include "base/guest_paths.hpp"
#include "base/random.hpp"
#include "experiment/executable.hpp"
#include "experiment/experiment.hpp"
#include "experiment/limits.hpp"
#include "experiment/program_classes.hpp"
#include "experiment/text.hpp"
#include "experiment/units.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {
namespace {

constexpr std::array<std::string_view, 5> kHostPlaceholders = {"index", "name", "address", "hosts", "flows"};

bool is_placeholder_name(std::string_view name) {
  const auto in_name = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
  return !name.empty() && std::isalpha(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, in_name);
}

// Fills the {name} forms in a program's arguments and environment; one without a value stays as it is. Only a
// name alone in braces is one, so JSON, awk and the shell's ${name} pass through. {{name}} gives {name}.
std::string fill_placeholders(
    std::string_view text, const std::function<std::optional<std::string>(std::string_view name)>& value_of) {
  std::string filled;
  for (size_t open = 0; (open = text.find('{')) != text.npos;) {
    filled += text.substr(0, open);
    text.remove_prefix(open + 1);
    const size_t close = text.find_first_of("{}");
    const std::string_view name = text.substr(0, close);
    const bool is_placeholder =
        close != text.npos && text[close] == '}' && is_placeholder_name(name) && !filled.ends_with('$');
    if (is_placeholder && filled.ends_with('{') && text.substr(close).starts_with("}}")) {
      filled += name;
      text.remove_prefix(close + 1);
    } else if (const auto value = is_placeholder ? value_of(name) : std::nullopt) {
      filled += *value;
      text.remove_prefix(close + 1);
    } else {
      filled += '{';
    }
  }
  return filled.append(text);
}

std::optional<std::string> var_value(const Experiment& experiment, std::string_view name) {
  const auto var = experiment.vars.find(std::string(name));
  if (var != experiment.vars.end()) return var->second;
  if (name == "folder") return std::string(kDeepWorkingFolder);
  return {};
}

// Shells and Python would shorten /experiment/../a to /a.
std::string with_full_name(const std::string& word) {
  const auto within = after_working_folder(word);
  return within ? std::string(kDeepWorkingFolder).append(*within) : word;
}

std::string fill_for_host(std::string_view text, const Experiment& experiment, const ProgramSettings& program,
                          HostId host) {
  return with_full_name(fill_placeholders(text, [&](std::string_view name) -> std::optional<std::string> {
    if (name == "index") return std::to_string(host);
    if (name == "name") return fmt::format("h{}", host);
    if (name == "address") return address_text(nic_of(host));
    if (name == "hosts") return std::to_string(experiment.topology.hosts());
    if (name == "flows") return flows_path(experiment, program);
    return var_value(experiment, name);
  }));
}

// Without quotes, YAML reads {index} as a map.
Setting as_text(const Setting& word) {
  const bool is_placeholder = word.is_map() && word.entries().size() == 1 && !word.entries()[0];
  return is_placeholder ? word.rewrite('{' + word.entries()[0].key() + '}') : word;
}

// An argument or a variable's value; or, if it `will_be_split`, a whole command.
std::string read_word(const Setting& word, const Experiment& experiment, bool will_be_split = false) {
  const std::string& text = as_text(word).text();
  if (text.find('\0') != text.npos)
    word.fail("holds a zero byte, which no program can be given.\nRemove it.");
  fill_placeholders(text, [&](std::string_view name) {
    if (name == "flows" && !experiment.traffic)
      word.fail("uses {{flows}}, but there is no traffic.\nAdd a traffic section.");
    const bool known =
        std::ranges::count(kHostPlaceholders, name) != 0 || var_value(experiment, name).has_value();
    // A word with blanks is a script, whose braces are its own.
    if (!known && (will_be_split || text.find_first_of(" \n") == text.npos)) {
      word.fail(
          "uses the unknown placeholder {{{0}}}.\nUse {{{1}}}, {{folder}}, define {0} under vars, or write "
          "{{{{{0}}}}} "
          "for the text itself.",
          name, fmt::join(kHostPlaceholders, "}, {"));
    }
    return std::nullopt;
  });
  return text;
}

std::vector<std::string> read_command(const Setting& run, const Experiment& experiment) {
  std::vector<std::string> argv;
  for (const Setting& word : run.items()) argv.push_back(read_word(word, experiment, !run.is_list()));
  if (argv.empty() || trim(argv[0]).empty())
    run.fail("is missing.\nAdd it, as in \"run: [./my-program, an-argument]\".");
  if (run.is_list()) return argv;
  if (run.text().find_first_of("\"'\\|&;<>$*`") != std::string::npos) {
    run.fail(
        "is one text with characters that only a shell understands.\nList the words, as in [PROGRAM, \"an "
        "argument\"], or use [sh, -c, \"...\"].");
  }
  const auto words = split(run.text(), " \t\n");
  return {words.begin(), words.end()};
}

ExpectedEnd read_expected_end(const Setting& expect) {
  if (!expect) return {};
  if (expect.text() == "any") return {.anything = true};
  if (parse_scaled(expect.text(), 1)) return {.exit_status = static_cast<int>(expect.integer(0, 255))};
  for (int number = 1; number < NSIG; ++number) {
    const char* name = sigabbrev_np(number);
    if (name != nullptr && expect.text() == fmt::format("SIG{}", name)) return {.signal = number};
  }
  expect.fail("is {}.\nWrite an exit status such as 1, a signal such as SIGABRT, or any.",
              quoted_text(expect.text()));
}

// One time, or EARLIEST..LATEST.
std::pair<VirtualTime, VirtualTime> read_start(const Setting& start) {
  return start.or_default("0s").range([&] { return start.time(); });
}

// In whole nanoseconds after the earliest.
VirtualTime draw_start(const Experiment& experiment, const ProgramSettings& program, HostId host) {
  constexpr uint64_t kStartStream = 0x73'7461'7274;
  Random random(mix(experiment.seed, kStartStream, &program - experiment.programs.data(), host));
  return program.start +
         std::chrono::nanoseconds(random.below(to_ns(program.latest_start - program.start) + 1));
}

ProgramSettings read_program(const Setting& entry, const Experiment& experiment) {
  entry.allow_keys({"hosts", "run", "start", "env", "expect", "priority", "classes"});
  ProgramSettings program;
  program.hosts = entry["hosts"].or_default("all").hosts(experiment.topology.hosts());
  program.argv = read_command(entry["run"], experiment);
  const std::string name = with_full_name(
      fill_placeholders(program.argv[0], [&](auto var) { return var_value(experiment, var); }));
  program.executable = find_executable(entry["run"], name, experiment.folder);
  if (name.find('/') == name.npos) {
    program.own_folder = place_on_path(entry.files(), program.executable);
    program.is_bundled = is_bundled(entry.files(), program.executable);
  }
  std::tie(program.start, program.latest_start) = read_start(entry["start"]);
  require_before_stop(entry["start"], program.latest_start, experiment);
  for (const Setting& variable : entry["env"].entries()) {
    if (variable.key().empty() || variable.key().find('=') != std::string::npos)
      variable.fail("is no name for a variable.\nWrite NAME: VALUE.");
    if (variable) program.env[variable.key()] = read_word(variable, experiment);
  }
  add_interpreter(entry["run"], experiment.folder, program);
  program.expect = read_expected_end(entry["expect"]);
  if (const Setting priority = entry["priority"]) program.set_priority(priority.integer(0, kPriorities - 1));
  return program;
}

// A few lines with aliases and placeholders could otherwise stand for more than any machine holds.
void check_expansion(const Setting& section, const Experiment& experiment) {
  uint64_t text_bytes = 0, launches = 0;
  const auto count = [&](const Setting& word) {
    if (!word || word.is_map() || word.is_list()) return;
    text_bytes += word.text().size();
    fill_placeholders(word.text(), [&](std::string_view name) {
      if (const auto var = experiment.vars.find(std::string(name)); var != experiment.vars.end())
        text_bytes += var->second.size();
      return std::nullopt;
    });
  };
  for (const Setting& entry : section.items()) {
    if (!entry.is_map()) continue;
    for (const Setting& word : entry["run"].items()) count(as_text(word));
    for (const Setting& variable : entry["env"].entries()) count(as_text(variable));
    launches += entry["hosts"] ? entry["hosts"].hosts(experiment.topology.hosts()).size()
                               : experiment.topology.hosts();
    if (text_bytes > kTextBytesMax) {
      entry.fail(
          "brings the programs' arguments and variables, with their placeholders filled, past the limit of "
          "{}.\n"
          "Put long texts in files that the programs read.",
          format_bytes(kTextBytesMax));
    }
    if (launches > kLaunchesMax)
      entry.fail("brings the programs of all hosts past the limit of {}.\nList fewer.", kLaunchesMax);
  }
}

// Nothing comes from the launching shell: it would make results depend on who started the run.
std::map<std::string, std::string> base_environment(const Experiment& experiment, HostId host) {
  std::map<std::string, std::string> env = {{"HOME", std::string(kDeepWorkingFolder)},
                                            {"PATH", std::string(kSystemPath)}};
  if (const auto& traffic = experiment.traffic) {
    env["SLOWLIGHT_COMPLETION"] = traffic->completion == CompletionRule::kSender ? "sender" : "receiver";
    env["SLOWLIGHT_PAYLOAD"] = traffic->payload == Payload::kFresh ? "fresh" : "reused";
    env["SLOWLIGHT_MTU"] = std::to_string(experiment.topology.mtu);
    env["SLOWLIGHT_PATHS"] = kPathsPath;
    // Without faults too: one more variable would move a program's stack, and so its counted instructions.
    env["SLOWLIGHT_DETOURS"] = kDetoursPath;
    if (traffic->has_waits()) env["SLOWLIGHT_STARTS"] = kStartsPath;
    env["SLOWLIGHT_RATE_BPS"] = std::to_string(experiment.topology.host_rate(host).bits_per_second);
    for (uint32_t index = 1; index < experiment.topology.host_nics(); ++index) {
      env[fmt::format("SLOWLIGHT_RATE_BPS_{}", index)] =
          std::to_string(experiment.topology.nic_rate(nic_of(host, index)).bits_per_second);
    }
    env["SLOWLIGHT_RTT_NS"] = std::to_string(to_ns(experiment.base_round_trip));
    if (const auto& rdma = experiment.host.rdma) {
      const contract::NetSettings& net = experiment.host.net;  // whose delays include the bus's
      const Duration of_sockets = 2 * (net.tx_delay + net.rx_delay) - 4 * rdma->pcie_delay;
      env["SLOWLIGHT_RDMA_RTT_NS"] = std::to_string(to_ns(experiment.base_round_trip - of_sockets));
    }
  }
  return env;
}

}  // namespace

std::map<std::string, std::string> read_vars(const Setting& section) {
  std::map<std::string, std::string> vars;
  for (const Setting& var : section.entries()) {
    if (!is_placeholder_name(var.key()))
      var.fail("is no name for a placeholder.\nUse a letter, and then letters, digits, _ or -.");
    if (std::ranges::count(kHostPlaceholders, var.key()) != 0)
      var.fail("has the name of a built-in placeholder.\nRename it.");
    if (var) vars[var.key()] = var.text();
  }
  return vars;
}

std::vector<ProgramSettings> read_programs(const Setting& section, const Experiment& experiment) {
  check_expansion(section, experiment);
  std::vector<ProgramSettings> programs;
  for (const Setting& entry : section.items()) programs.push_back(read_program(entry, experiment));
  if (programs.empty())
    section.fail(
        "is missing, so nothing would run.\nAdd it, as in \"programs: [{{hosts: all, run: "
        "[./my-program]}}]\".");
  return programs;
}

bool uses_placeholder(const ProgramSettings& program, std::string_view name) {
  bool used = false;
  const auto note = [&](std::string_view found) {
    used |= found == name;
    return std::nullopt;
  };
  for (const std::string& word : program.argv) fill_placeholders(word, note);
  for (const auto& [variable, value] : program.env) fill_placeholders(value, note);
  return used;
}

bool uses_placeholder(const std::vector<ProgramSettings>& programs, std::string_view name) {
  return std::ranges::any_of(programs,
                             [&](const ProgramSettings& each) { return uses_placeholder(each, name); });
}

std::vector<Launch> launch_for(const Experiment& experiment, HostId host) {
  std::vector<Launch> launches;
  for (const ProgramSettings& program : experiment.programs) {
    if (!std::ranges::binary_search(program.hosts, host)) continue;
    Launch& launch = launches.emplace_back(Launch{.executable = program.executable,
                                                  .start = draw_start(experiment, program, host),
                                                  .expect = program.expect,
                                                  .priority = program.priority,
                                                  .plays_flows = uses_placeholder(program, "flows")});
    for (const std::string& word : program.argv)
      launch.argv.push_back(fill_for_host(word, experiment, program, host));
    auto env = base_environment(experiment, host);
    launch.name = launch.argv.at(0);
    launch.is_bundled = program.is_bundled;
    if (program.own_folder != OwnFolder::kNowhere) {
      env["PATH"] = path_of(program);
      // Python and its like find their libraries by looking for themselves.
      if (program.env.contains("PATH")) launch.argv[0] = program.executable;
    }
    for (const auto& [name, value] : program.env) env[name] = fill_for_host(value, experiment, program, host);
    for (const auto& [name, value] : env) launch.env.push_back(fmt::format("{}={}", name, value));
  }
  return launches;
}

}  // namespace slowlight
