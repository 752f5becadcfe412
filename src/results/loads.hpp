// The carried load is the flows' own bytes among each host's goodput, as its stack sees that: with the
// headers and repeats that a player's datagrams hold.
//
// Goodput and the finished flows bound them. Within those bounds they are what the host's players all say in
// carried.csv, or else the share that flows had of its goodput in the whole run. That share is sound only
// for streams, which hold no repeats. So without a report, other goodput gives a figure only if the bounds
// all but meet. Where only the players of streams are silent, the two ways are joined.
//
// Players go by when they read bytes. So a host's reports are set aside if a pause has held bytes back across
// either end of the period. What a player has itself read so late stays in doubt.
#pragma once

#include "results/load_figures.hpp"

namespace slowlight {

class Loads : public LoadFigures {
 public:
  Loads(const OutputContext& context, const LoadPeriod& period);

  void add_epoch(const Segment& records) override;
  uint64_t goodput_of(HostId host) const override { return hosts_[host].run_goodput; }
  void add(const Flow& flow, VirtualTime offered_at, VirtualTime done, bool was_due) override;
  void prefetch_for(const Flow& flow) const override;
  std::optional<std::string> read_reports() override;
  Load carried(VirtualTime run_end) const override;
  void write_table() const override;

 protected:
  struct Host {
    uint64_t under_way_to = 0;                         // of the flows that were under way in the period
    uint64_t inside_to = 0;                            // of those that began and were done in the period
    uint64_t finished_to = 0, due_to = 0;              // of all flows
    uint64_t goodput = 0;                              // in the period
    uint64_t stream_goodput = 0;                       // of that; known only if it has several programs
    uint64_t others_goodput = 0, unknown_goodput = 0;  // likewise of that: see OpaqueLoadSample
    uint64_t run_goodput = 0, run_opaque = 0;
    std::optional<uint64_t> reported;  // by all its players
    uint64_t reported_by_some = 0;
    std::optional<uint64_t> in_datagrams;  // without `reported`: by all its players of those
    bool is_apportioned = false;           // `reported` is the period's share of a report on the whole run
    bool is_straddled = false;
    uint64_t late_in = 0, late_out = 0;                // see LateLoadSample
    uint64_t to_reporters = 0, read_by_reporters = 0;  // see ReporterLoadSample
    uint64_t late = 0;                                 // the most by which those have made its reports wrong

    void take_report(uint64_t in_period, uint64_t in_run);
    uint64_t misread(uint64_t read, size_t players, size_t programs) const;
    uint64_t estimate() const;
    uint64_t carried_min() const;
    uint64_t carried_max() const { return std::min(goodput, under_way_to); }
    uint64_t carried() const;
    std::optional<uint64_t> new_bytes(size_t players, size_t programs) const;
  };

  // Empty before the first epoch.
  std::span<const Host> hosts() const { return has_goodput_ ? hosts_ : std::span<const Host>(); }

 private:
  // `places` are those of its programs that play flows, and `folder` is the host's.
  virtual bool have_all_reported(const Path& folder, std::span<const uint32_t> places) const;
  virtual bool is_straddled(HostId host) const;  // by a pause, at an end of the period
  virtual uint64_t unseen_max(
      HostId host) const;  // bytes of the period that were still in rx_delay at `stop`
  bool is_in_doubt() const;

  std::vector<Host> hosts_;
  VirtualTime last_done_;     // of the flows that start before the period ends
  bool has_warm_up_ = false;  // some start before it
  bool has_goodput_ = false;  // not before the first epoch
};

}  // namespace slowlight
