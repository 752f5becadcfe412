// Where the workers come from, and how a run treats them. None of this can change a result.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include <optional>
#include "base/file.hpp"
#include "base/time.hpp"

namespace slowlight {

struct RunPolicy {
  WallDuration failure_timeout = 10s;  // a machine that is silent for this long has failed
  WallDuration join_timeout = 10min;   // how long to wait for workers, when there are too few to go on
  bool recover = true;                 // false: the first failure aborts the run
  WallDuration epoch = 1s;
  WallDuration overtime = 3s;          // that an epoch may add where exchanges are slow
  WallDuration checkpoint_interval{};  // zero: spaced by their cost
  bool rebalance = true;               // move work off a partition that keeps the others waiting
  WallDuration pause_max = 2s;  // that is always ridden out; or a fifth of the timeout, if that is more
};

struct ListedMachine {
  std::string destination;  // as ssh takes it
  std::string name;         // for messages, with its line; no two are alike
  std::vector<std::string> options;

  void serialize(auto& archive) { archive(destination, name, options); }
};

struct ClusterOptions {
  uint32_t local = 0;    // start this many workers here; one, if nothing else is asked for
  Path machines;         // or start one by ssh on each machine in this file
  std::string listen;    // or wait at this ADDR:PORT
  uint32_t workers = 0;  // for this many; zero: as many as is fastest
  uint32_t threads = 0;  // of each worker that sets none itself; zero: its share of the cores
  Path state;            // of each worker that we start; empty: the default
  Path token_file;
  std::string ssh = "ssh";   // the command that reaches a machine, with its options
  std::vector<Path> hidden;  // from guests, besides the output folder, the state and the token file
  RunPolicy policy;
  std::string standby;  // MACHINE:DIR, where one is started by ssh

  // What a standby has of the coordinator from which it takes over.
  struct Inheritance {
    std::string secret;
    std::vector<ListedMachine> machines;  // whose workers that had started
  };
  std::optional<Inheritance> inherited;
};

}  // namespace slowlight
