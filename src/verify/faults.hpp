// What experiment.yaml's faults may have done to each link, and when.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "verify/record.hpp"
#include "verify/settings.hpp"

namespace slowlight::verify {

// Where the seed draws links or times, it allows all that the seed could draw. For a crash it allows the
// links of any host that the run has marked.
class Faults {
 public:
  // Throws BadRecord, also if links.csv.zst marks other links than these can strike.
  explicit Faults(const Record& record);

  // For a packet whose first and last bits leave then.
  bool allows_sending(uint32_t link, int64_t ip_bytes, int64_t start_ps, int64_t end_ps) const;

  // `reason` is link_down, switch_down or link_loss.
  bool allows_drop(uint32_t node, std::string_view reason, int64_t time_ps) const;

 private:
  struct Fault {
    bool may_cover(int64_t time_ps) const {
      return time_ps >= from_ps && time_ps < until_ps &&
             (every_ps == 0 || (time_ps - from_ps) % every_ps < for_ps);
    }

    int64_t next_change_ps(int64_t time_ps) const;  // of may_cover()

    std::string_view reason;  // of its drops
    int64_t rate_bps = 0;
    int64_t from_ps = 0, until_ps = 0;
    int64_t every_ps = 0, for_ps = 0;  // if its episodes are periodic
    bool is_certain = true;            // nothing of it is drawn
    bool has_drawn_times = false;
  };

  static Fault read(const YAML::Node& entry, std::optional<int64_t> stop_ps);

  // Under the faults that are certain, or under all that may strike.
  int64_t rate_bps(uint32_t link, int64_t time_ps, bool under_all) const;
  int64_t done_ps(uint32_t link, int64_t ip_bytes, int64_t start_ps, bool under_all) const;

  const Record& record_;
  std::vector<Fault> faults_;
  std::vector<std::vector<uint32_t>> by_link_, by_receiver_;  // places in faults_
  std::vector<int64_t> delays_ps_;                            // by node
};

}  // namespace slowlight::verify
