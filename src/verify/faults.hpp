// What experiment.yaml's faults may have done to each link, and when.
#pragma once

#include <algorithm>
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

  // For a packet that begins then.
  bool allows_rate(uint32_t link, int64_t start_ps, const auto& fits_rate) const {
    int64_t rate_max_bps = record_.links[link].rate_bps;
    for (const uint32_t place : by_link_[link]) {
      const Fault& fault = faults_[place];
      if (fault.rate_bps != 0 && fault.is_certain && fault.may_cover(start_ps))
        rate_max_bps = std::min(rate_max_bps, fault.rate_bps);
    }
    return fits_rate(rate_max_bps) || std::ranges::any_of(by_link_[link], [&](uint32_t place) {
             const Fault& fault = faults_[place];
             return fault.rate_bps != 0 && fault.rate_bps < rate_max_bps && fault.may_cover(start_ps) &&
                    fits_rate(fault.rate_bps);
           });
  }

  // `reason` is link_down, switch_down or link_loss.
  bool allows_drop(uint32_t node, std::string_view reason, int64_t time_ps) const;

 private:
  struct Fault {
    bool may_cover(int64_t time_ps) const {
      return time_ps >= from_ps && time_ps < until_ps &&
             (every_ps == 0 || (time_ps - from_ps) % every_ps < for_ps);
    }

    std::string_view reason;  // of its drops
    int64_t rate_bps = 0;
    int64_t from_ps = 0, until_ps = 0;
    int64_t every_ps = 0, for_ps = 0;  // if its episodes are periodic
    bool is_certain = true;            // nothing of it is drawn
  };

  static Fault read(const YAML::Node& entry);

  const Record& record_;
  std::vector<Fault> faults_;
  std::vector<std::vector<uint32_t>> by_link_, by_receiver_;  // places in faults_
  std::vector<int64_t> delays_ps_;                            // by node
};

}  // namespace slowlight::verify
