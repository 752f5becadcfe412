// The `programs` section: what runs on which hosts.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "experiment/setting.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

// How a program may end without failing the run. Exit status 0 is always fine, and so is any exit after the
// run's own SIGTERM.
struct ExpectedEnd {
  bool anything = false;
  int exit_status = 0;
  int signal = 0;  // 0 for none

  bool allows_exit(int status) const { return anything || status == 0 || status == exit_status; }
  bool allows_signal(int number) const { return anything || number == signal; }

  void serialize(auto& archive) { archive(anything, exit_status, signal); }
};

// Where a program's own folder joins the standard PATH, if the launching shell's PATH found it there.
enum class OwnFolder : uint8_t { kNowhere, kFirst, kLast };

struct ProgramSettings {
  std::vector<HostId> hosts;               // ascending
  std::string executable;                  // its absolute path on the launching machine
  std::vector<std::string> argv;           // as written, with placeholders
  std::map<std::string, std::string> env;  // likewise
  VirtualTime start;
  VirtualTime latest_start;  // each host draws its own, from `start` to this
  ExpectedEnd expect;
  uint8_t priority = 0;  // of the sockets that set none
  OwnFolder own_folder = OwnFolder::kNowhere;
  bool is_bundled = false;         // it was found by its name among Slowlight's own guests
  std::vector<FlowClass> classes;  // ascending; if empty, it has those that its host's others leave

  // The hint is for players that have no sockets, or that give each packet its own TOS.
  void set_priority(uint8_t given) {
    priority = given;
    env["SLOWLIGHT_PRIORITY"] = std::to_string(given);
  }

  void serialize(auto& archive) {
    archive(hosts, executable, argv, env, start, latest_start, expect, priority, own_folder, classes,
            is_bundled);
  }
};

// One program on one host, with every placeholder filled in.
struct Launch {
  std::string name;        // by which it was found
  std::string executable;  // absolute
  std::vector<std::string> argv;
  std::vector<std::string> env;  // NAME=VALUE: the whole environment
  VirtualTime start;
  ExpectedEnd expect;
  uint8_t priority = 0;
  bool plays_flows = false;
  bool is_bundled = false;
};

struct Experiment;

// Needs the experiment's folder, stop, topology, vars and traffic.
std::vector<ProgramSettings> read_programs(const Setting& section, const Experiment& experiment);

// Refuses names that a placeholder could not have.
std::map<std::string, std::string> read_vars(const Setting& section);

bool uses_placeholder(const ProgramSettings& program, std::string_view name);
bool uses_placeholder(const std::vector<ProgramSettings>& programs, std::string_view name);

}  // namespace slowlight
