// How to start each worker, on this machine or by ssh.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/launch/machine_list.hpp"
#include "cluster/protocol/options.hpp"
#include "transport/address.hpp"

namespace slowlight {

struct Recipe {
  std::string name;     // for messages
  std::string machine;  // the name by which it joins, if it is started by ssh
  std::string program;  // its path
  std::vector<std::string> argv;
  std::vector<std::string> environment;  // besides this process's own
  std::shared_ptr<const Bytes> input;    // written to its standard input, which then stays open
  WallDuration patience{};  // for a lost worker, or an upload that stands still; if it is started by ssh
  WallDuration login_patience = 30s;  // for a login that is not answered
  // Exits with 0 once the machine can be reached past a shared ssh connection, as `unshared_argv` then does.
  std::vector<std::string> probe_argv;
  std::vector<std::string> unshared_argv;
  enum class Kind : uint8_t {
    kWorker,
    kInherited,  // a worker that an earlier coordinator has started, unless it is lost
    kStandby,
  };
  Kind kind = Kind::kWorker;
  WallDuration delay{};  // before its first start
};

// In the last word of such a recipe, in place of a number that differs with each start.
inline constexpr std::string_view kFamilyMark = "--family FAMILY";

// A probe's status if trying again could get the user banned.
inline constexpr int kProbeRefused = 3;

// By default their threads add up to the cores of this machine.
std::vector<Recipe> local_recipes(const ClusterOptions& options, const Path& state,
                                  const transport::NetAddress& coordinator, const std::string& secret);

// Each is sent the secret and this very program through ssh's standard input, so nothing need be installed
// and no command line shows the secret. If `coordinator` is a wildcard, they join the address that ssh came
// from. The standby that the options ask for comes last.
std::vector<Recipe> ssh_recipes(const ClusterOptions& options, const std::vector<ListedMachine>& machines,
                                const transport::NetAddress& coordinator, const std::string& secret);

}  // namespace slowlight
