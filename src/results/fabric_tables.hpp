// The tables of the `measure` section: ports and flows over virtual time.
#pragma once

#include <map>

#include "results/measurements.hpp"
#include "results/new_bytes.hpp"
#include "results/output.hpp"
#include "results/periods.hpp"
#include "results/table_file.hpp"
#include "traffic/disk_lists.hpp"

namespace slowlight {

inline constexpr const char* kMarkTableName = "marks.csv";
inline constexpr const char* kGoodputTableName = "goodput.csv";
inline constexpr const char* kGoodputDraftName = "goodput-draft.csv";

// ports.csv and marks.csv
class PortTable : public Output {
 public:
  PortTable(const OutputContext& context, Period window);
  void add_epoch(const CommittedEpoch& epoch) override;
  void finish(VirtualTime end) override;

 private:
  void write(std::vector<PortSample> samples, VirtualTime end);
  void write_beside(std::vector<HeldPort> held, std::vector<PortSample> samples);
  void write_marks();
  std::string name_of_port(uint64_t link) const;

  const OutputContext& context_;
  TableFile table_;
  Period window_;                 // that the samples cover
  std::vector<PortSample> open_;  // of the interval in which the last epoch ended
  std::vector<PortMarks> marks_;
};

// goodput.csv. A byte that waits behind a gap may yet add to its interval, so the table cannot go past it.
// The gap may stay for the rest of the run, so the later rows wait on the disk. So do all from the
// first that awaits a player's report, which may come at any time. Meanwhile another file has a draft of
// those.
class GoodputTable : public Output {
 public:
  explicit GoodputTable(const OutputContext& context) : GoodputTable(context, {}) {}
  void add_epoch(const CommittedEpoch& epoch) override;
  void note_complete() override { new_bytes_.note_complete(); }
  void finish(VirtualTime end) override;
  std::optional<std::string> warning() const override;

 protected:
  GoodputTable(const OutputContext& context, ReportRules rules);

  virtual void check_reports(VirtualTime end) { new_bytes_.check_ends(end); }

  // The time over which the rate of the interval at `start` is taken.
  virtual Duration measured_length(VirtualTime start, VirtualTime run_end) const;

 private:
  void take_intervals_before(VirtualTime limit, const std::function<void(const GoodputSample&)>& take);
  void add_to_row(TableFile& table, const GoodputSample& sample, VirtualTime run_end);
  void write_row(TableFile& table, VirtualTime run_end);
  void write_draft_before(VirtualTime limit);
  void park_intervals_before(VirtualTime limit);

  const OutputContext& context_;
  const MeasureSettings& settings_;
  const Path folder_;
  TableFile table_;
  Duration lag_{};  // from a packet's first bit until its bytes are counted, at most
  std::map<decltype(GoodputSample{}.key()), GoodputSample>
      open_;                                        // rows that may grow, and additions to parked ones
  std::optional<DiskLists<GoodputSample>> parked_;  // one list, in the table's order
  size_t parked_written_ = 0, rows_written_ = 0;
  VirtualTime parked_before_;
  NewBytes new_bytes_;
  VirtualTime awaits_reports_from_ = kNever;
  std::vector<GoodputSample> undrafted_;  // samples and reports from `drafted_before_` on
  VirtualTime drafted_before_;
  TableFile draft_;  // from the start, so that a copy of the folder replaces an earlier run's
  std::optional<GoodputSample> row_;  // the samples so far of the next to be written
  std::optional<HostId> first_unknown_;
};

}  // namespace slowlight
