#include "experiment/program_classes.hpp"

#include <algorithm>
#include <set>

#include "base/guest_paths.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

bool names_class(const ProgramSettings& program, FlowClass kind) {
  return std::ranges::binary_search(program.classes, kind);
}

bool has_classes_on(const ProgramSettings& program, HostId host) {
  return !program.classes.empty() && std::ranges::binary_search(program.hosts, host);
}

// Two programs of a user's may be a sender and a receiver, or a player and an observer. These are not.
bool must_collide(const ProgramSettings& one, const ProgramSettings& other) {
  return !one.classes.empty() || (one.is_bundled && other.is_bundled) ||
         (one.argv == other.argv && one.env == other.env);
}

// The built-in names are always known. A pattern that is there with `load: 0` keeps its class, for sweeps.
std::vector<std::string_view> classes_in_use(const Setting& section, const TrafficSettings& traffic) {
  std::vector<bool> is_used = {bool(section["load"]),
                               bool(section["incast"]),
                               false,
                               bool(section["request_reply"]),
                               bool(section["request_reply"]),
                               false,
                               false};  // by FlowClass
  is_used.resize(traffic.classes.names.size(), true);
  for (const Flow& flow : traffic.listed) is_used[static_cast<size_t>(flow.kind)] = true;
  for (const CollectiveSettings& each : traffic.collectives) is_used[static_cast<size_t>(each.kind)] = true;
  std::vector<std::string_view> names;
  for (size_t kind = 0; kind < is_used.size(); ++kind) {
    if (is_used[kind]) names.push_back(traffic.classes.names[kind]);
  }
  return names;
}

class ClassDivision {
 public:
  // Where programs have no classes or priorities of classes, one that is given no list may still find it.
  ClassDivision(const Setting& root, Experiment& experiment, bool is_divided)
      : is_divided_(is_divided),
        section_(root["programs"]),
        entries_(section_.items()),
        programs_(experiment.programs),
        traffic_(experiment.traffic.value()),
        by_host_(traffic_.hosts),
        has_program_(traffic_.hosts),
        priorities_(traffic_.classes.names.size()),
        first_played_(programs_.size()) {
    for (uint32_t place = 0; place < programs_.size(); ++place) {
      for (const HostId host : programs_[place].hosts) has_program_[host] = true;
      if (!uses_placeholder(programs_[place], "flows")) continue;
      for (const HostId host : programs_[place].hosts) by_host_[host].push_back(place);
    }
    for (const Setting& background : root["traffic"]["backgrounds"].items()) {
      if (!background["priority"]) continue;
      if (experiment.host.rdma) {
        background["priority"].fail(
            "would not reach RDMA's packets.\nGive the player --priority, and other programs their "
            "`priority`.");
      }
      const FlowClass kind = traffic_.classes.named(background["name"].text());
      priorities_[static_cast<size_t>(kind)] = background["priority"].integer(0, kPriorities - 1);
    }
  }

  void settle() {
    if (!is_divided_ && is_plain()) return;
    for_each_flow(traffic_, [&](const Flow& flow) {
      for (const HostId host : {host_of(flow.src), host_of(flow.dst)}) {
        if (is_divided_ || !by_host_[host].empty() || !has_program_[host]) give(flow.kind, host);
      }
    });
  }

 private:
  std::string_view name_of(FlowClass kind) const { return traffic_.classes.name_of(kind); }

  // Each host has one program with a list, or else some that may find it. Or no program of the run has one.
  bool is_plain() const {
    if (!uses_placeholder(programs_, "flows")) return true;
    for (size_t host = 0; host < by_host_.size(); ++host) {
      if (!has_program_[host] || by_host_[host].size() > 1) return false;
    }
    return true;
  }

  bool plays(uint32_t place, FlowClass kind, HostId host) const {
    const auto names_it = [&](uint32_t each) { return names_class(programs_[each], kind); };
    return programs_[place].classes.empty() ? std::ranges::none_of(by_host_[host], names_it)
                                            : names_it(place);
  }

  void give(FlowClass kind, HostId host) {
    const std::vector<uint32_t>& places = by_host_[host];
    bool is_played = false;
    for (const uint32_t place : places) {
      if (!plays(place, kind, host)) continue;
      for (const uint32_t* other = places.data(); is_played && *other != place; ++other) {
        if (plays(*other, kind, host)) require_apart(*other, place, kind, host);
      }
      is_played = true;
      take_priority(place, kind);
    }
    if (is_played) return;
    if (places.empty() && !is_divided_) {
      section_.fail(
          "has none on h{} that is given {{flows}}, but that host has flows of the class {}.\nAdd it to a "
          "program's hosts, or keep the traffic away from it.",
          host, name_of(kind));
    }
    section_.fail(
        "has none on h{} whose {{flows}} has its flows of the class {}.\nAdd it to a program's classes, or "
        "add "
        "a program without classes, which gets the rest.",
        host, name_of(kind));
  }

  void require_apart(uint32_t first, uint32_t second, FlowClass kind, HostId host) {
    if (!apart_.emplace(first, second).second || !must_collide(programs_[first], programs_[second])) return;
    if (const Setting classes = entries_[second]["classes"]) {
      classes.fail(
          "has {}, which another program on h{} plays too.\nGive each class to one program of a host.",
          name_of(kind), host);
    }
    entries_[second].fail(
        "plays the class {}, which another program on h{} plays too.\nGive one of them `classes`, or other "
        "hosts.",
        name_of(kind), host);
  }

  void take_priority(uint32_t place, FlowClass kind) {
    ProgramSettings& program = programs_[place];
    auto& first = first_played_[place];
    const auto wanted = priorities_[static_cast<size_t>(kind)];
    if (!first) {
      if (const Setting own = entries_[place]["priority"]; own && wanted && *wanted != program.priority)
        own.fail("is {}, but its class {} has {}.\nRemove one of the two.", own.text(), name_of(kind),
                 *wanted);
      first = {kind, program.priority};
      if (wanted) program.set_priority(*wanted);
    }
    if (wanted.value_or(first->own_priority) == program.priority) return;
    entries_[place].fail(
        "plays the classes {} and {}, whose priorities differ, and a program has one priority.\nList it once "
        "for each, with its `classes` and ports of its own.",
        name_of(first->kind), name_of(kind));
  }

  struct FirstPlayed {
    FlowClass kind;
    uint8_t own_priority;  // the program's, before it took that of the class
  };

  const bool is_divided_;
  const Setting section_;
  const std::vector<Setting> entries_;
  std::vector<ProgramSettings>& programs_;
  TrafficSettings& traffic_;
  std::vector<std::vector<uint32_t>> by_host_;            // the programs that are given a list
  std::vector<bool> has_program_;                         // by host
  std::set<std::pair<uint32_t, uint32_t>> apart_;         // programs that may share a class
  std::vector<std::optional<uint8_t>> priorities_;        // by class
  std::vector<std::optional<FirstPlayed>> first_played_;  // by program
};

// Classes are of one group if the same programs name them, so no host divides a group among its programs.
// That lets the two ends of a flow find each other without a message, whatever their priorities.
void tell_groups(Experiment& experiment) {
  std::map<FlowClass, std::vector<size_t>> namers;
  for (size_t place = 0; place < experiment.programs.size(); ++place) {
    for (const FlowClass kind : experiment.programs[place].classes) namers[kind].push_back(place);
  }
  if (namers.empty()) return;
  std::map<std::vector<size_t>, size_t> numbers;
  std::string groups;
  for (const auto& [kind, places] : namers) {
    groups += fmt::format("{},{},", experiment.traffic.value().classes.name_of(kind),
                          numbers.try_emplace(places, numbers.size() + 1).first->second);
  }
  for (ProgramSettings& program : experiment.programs) {
    if (uses_placeholder(program, "flows")) program.env.try_emplace("SLOWLIGHT_CLASS_GROUPS", groups);
  }
}

// Only a bundled player is known to use sockets beside an RDMA NIC.
void refuse_untimed_flows(const Setting& section, const Experiment& experiment) {
  const TrafficSettings& traffic = experiment.traffic.value();
  if (traffic.nics.host_nics() == 1 || kernels_of(experiment.host).empty()) return;
  std::vector<const ProgramSettings*> over_sockets;
  for (const ProgramSettings& program : experiment.programs) {
    if (program.is_bundled && uses_placeholder(program, "flows") &&
        Path(program.executable).filename() != "rdma")
      over_sockets.push_back(&program);
  }
  if (experiment.host.rdma && over_sockets.empty()) return;
  for_each_flow(traffic, [&](const Flow& flow) {
    const HostId host = host_of(flow.src);
    if (!flow.is_inside() || !experiment.host.of(host).kernel) return;
    const auto plays = [&](const ProgramSettings* program) {
      return is_listed_for(experiment.programs, *program, flow.kind, host);
    };
    if (experiment.host.rdma && std::ranges::none_of(over_sockets, plays)) return;
    section.fail(
        "has a flow between two NICs of h{}, which Linux's stack would carry in no time.\nUse the model's "
        "stack, or play it over RDMA.",
        host);
  });
}

}  // namespace

void read_program_classes(const Setting& root, Experiment& experiment) {
  const auto has_priority = [](const Setting& background) { return bool(background["priority"]); };
  bool is_divided =
      experiment.traffic && std::ranges::any_of(root["traffic"]["backgrounds"].items(), has_priority);
  for (size_t place = 0; const Setting& entry : root["programs"].items()) {
    ProgramSettings& program = experiment.programs[place++];
    const Setting classes = entry["classes"];
    if (!classes) continue;
    if (!uses_placeholder(program, "flows"))
      classes.fail("has no effect, since the program is not given {{flows}}.\nAdd that to its arguments.");
    TrafficSettings& traffic = experiment.traffic.value();
    const std::vector<std::string_view> names = classes_in_use(root["traffic"], traffic);
    for (const Setting& name : classes.items())
      program.classes.push_back(traffic.classes.named(names[name.index_among(names)]));
    if (program.classes.empty()) classes.fail("is empty.\nName a class, or remove the key.");
    std::ranges::sort(program.classes);
    is_divided = true;
  }
  if (experiment.traffic) ClassDivision(root, experiment, is_divided).settle();
  if (experiment.traffic) refuse_untimed_flows(root["traffic"], experiment);
  tell_groups(experiment);
}

bool is_listed_for(const std::vector<ProgramSettings>& programs, const ProgramSettings& program,
                   FlowClass kind, HostId host) {
  const auto names_it = [&](const ProgramSettings& each) {
    return names_class(each, kind) && has_classes_on(each, host);
  };
  if (!program.classes.empty()) return names_it(program);
  return std::ranges::binary_search(program.hosts, host) && std::ranges::none_of(programs, names_it);
}

std::string flows_path(const Experiment& experiment, const ProgramSettings& program) {
  if (program.classes.empty()) return std::string(kFlowsPath);
  return Path(kFlowsPath).replace_extension(fmt::format("{}.csv", &program - experiment.programs.data()));
}

std::vector<std::string> class_list_paths(const Experiment& experiment, HostId host) {
  std::vector<std::string> paths;
  for (const ProgramSettings& program : experiment.programs) {
    if (has_classes_on(program, host)) paths.push_back(flows_path(experiment, program));
  }
  if (experiment.traffic && experiment.traffic->has_waits()) paths.emplace_back(kWaitsPath);
  return paths;
}

std::vector<bool> classes_left_out(const Experiment& experiment, HostId host, std::string_view path) {
  const bool is_the_rest = path == kFlowsPath;
  std::vector<bool> left_out;
  for (const ProgramSettings& program : experiment.programs) {
    if (!has_classes_on(program, host) || (!is_the_rest && flows_path(experiment, program) != path)) continue;
    left_out.resize(experiment.traffic.value().classes.names.size(), !is_the_rest);
    for (const FlowClass kind : program.classes) left_out[static_cast<size_t>(kind)] = is_the_rest;
  }
  return left_out;
}

}  // namespace slowlight
