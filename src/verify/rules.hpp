// What a folder is held to. These are today's steps; whoever knows an earlier model's gives those instead.
#pragma once

#include <yaml-cpp/yaml.h>

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "verify/plan.hpp"

namespace slowlight::verify {

class DropLog;
class Jobs;
class Loads;
class Settings;
struct Record;
struct Summary;

struct LoadRow {
  int64_t offered = 0;
  int64_t goodput = 0;  // as the stack has it: with a player's own headers and repeats
  int64_t carried = 0;
  int64_t run_goodput = 0, run_opaque = 0;
  bool is_straddled = false;  // its reports do not count
  int64_t late = 0;           // by which they may be wrong
};

struct Rules {
  virtual ~Rules() = default;

  virtual Summary summary_of(const Path& folder) const;
  virtual void expect(const Record& record, const std::string& key,
                      const nlohmann::json& found) const;  // of that

  // loads.csv, by host.
  virtual std::vector<LoadRow> read_loads(const Record& record) const;

  // Where its period ends, in a run with flows. It is kNoEnd for a burst that is measured to its end.
  virtual int64_t load_to_ns(const Summary& summary) const;

  virtual std::unique_ptr<Loads> loads(const Record& record) const;
  virtual std::unique_ptr<Jobs> jobs(const Record& record, const Settings& settings) const;

  // incasts.csv and the summary's `flows.incasts`, against flows.csv.
  virtual void check_incasts(const Record& record, int64_t senders) const;

  // The counters fit the summary, the links, the drops, the measured ports and what the programs wrote.
  virtual void check_counters(const Record& record, DropLog& drops) const;

  // No rate exceeds its link's, and goodput.csv agrees with loads.csv.
  virtual std::string check_rates(const Record& record) const;

  virtual std::string check_epoch_skews(const Record& record, const std::vector<int64_t>& limits_ps) const;

  virtual bool can_slow(const Record& /*record*/, uint32_t /*sender*/) const {
    return true;
  }                                                                              // a `rate` fault
  virtual bool is_certain(const YAML::Node& /*slowing*/) const { return true; }  // to strike all its links
  virtual bool changes_rates_within_packets() const { return true; }
  virtual bool follows(int64_t last_seq, int64_t seq) const { return last_seq < seq; }  // of a host's packets
  virtual bool is_in_loads(int64_t protocol) const { return protocol != 1 && protocol != 58; }  // ICMP is not

  Plan plan;
};

}  // namespace slowlight::verify
