// Which workers a command asks for, and how many of them are still worth waiting for.
#pragma once

#include <set>

#include "cluster/launch/machine_list.hpp"
#include "cluster/protocol/options.hpp"
#include "cluster/protocol/worker_pool.hpp"
#include "transport/address.hpp"

namespace slowlight {

class Muster {
 public:
  // Both outlive it. Throws InputError if the list of machines is wrong or too short.
  Muster(const ClusterOptions& options, const WorkerPool& pool);

  const std::vector<ListedMachine>& listed() const { return listed_; }
  bool is_local() const { return options_.machines.empty() && options_.listen.empty(); }
  bool starts_them() const { return is_local() || !listed_.empty(); }
  bool is_auto() const { return !is_local() && options_.workers == 0; }
  bool takes_any() const { return is_auto() && listed_.empty(); }
  transport::NetAddress address() const;

  // If it takes any: those that have joined, and one more while they are still coming.
  uint32_t size() const;
  // That a sweep counts on. The workers that one has started for further runs are not more machines.
  uint32_t machines() const;

  // For a run that can do without some. `hopeless` of the listed ones cannot be started.
  uint32_t expected(size_t hopeless) const;

  void on_joined(const std::string& name);
  const std::set<std::string>& joined() const { return joined_; }  // the names of listed machines

 private:
  bool are_coming(WallDuration patience) const;

  const ClusterOptions& options_;
  const WorkerPool& pool_;
  std::vector<ListedMachine> listed_;
  std::set<std::string> joined_;
  WallDuration last_join_{};
};

}  // namespace slowlight
