// The files in an output folder that are derived from its ledger: the tables, the hosts' folders, the summary
// and a crash's report. They can always be written again, which is how any damage to them is mended.
//
// Its calls block. They are made in JobQueue::kResults, except for tidy_ledger().
#pragma once

#include "cluster/protocol/run_services.hpp"
#include "cluster/run/run_contents.hpp"
#include "results/file_asks.hpp"
#include "results/result_writer.hpp"

namespace slowlight {

class DerivedResults final : public ResultSink {
 public:
  // The references outlive it.
  DerivedResults(OutputFolder& folder, const RunContents& run, Notify notify);

  // Returns what is committed, and removes what a crash left. It may be called beside the others, but not
  // beside a commit.
  // It reads the history, unless that is `known`.
  History tidy_ledger(std::optional<History> known = {});
  // Starts the files afresh from that, once. They then lag behind the commits, which need not wait for them.
  // Until then the folder's results are left alone.
  void derive(const History& history, uint32_t recoveries);
  // Writes the oldest epoch that they lack. Returns whether there are more.
  bool catch_up();
  // Epochs that are being written again get a few seconds more, and the files then end with the last of
  // those. Any thread may call it.
  void hurry();
  // So that they can be started from a longer history. They are left whole, and the summary says `running`.
  void close();
  // If they were not started again after that, the summary says that the run has ended for this reason.
  void give_up(const std::string& reason);

  void publish(const Manifest& manifest, std::span<const Bytes> segments) override;
  void record_crash(const supervisor::HostFailure& failure, const Segment& epoch, const Pins& pins) override;

  // Returns the closing table. The summary says how the run ended, even if the disk is full.
  // `mend` comes first, and if it throws, the summary says so.
  std::string conclude(RunState state, const std::function<void()>& mend);
  // After that, unless it had nothing to write.
  const std::optional<Laps>& steps_of_end() const { return laps_; }
  // How many flows it has yet to list, while it does that. Any thread may ask.
  uint64_t flows_left() const { return flows_left_; }
  // As of the last epoch that was written. Any thread may ask.
  JobProgress job_progress() const { return job_progress_; }

 private:
  LocalDisk& ledger() { return folder_.ledger(); }
  Identity identity() const;
  void publish_summary(RunState state);
  void remove_old_crash(const History& history);
  void clear_hosts_of_crash(const Path& crash, const History& history);
  void clear_crash(const Path& crash, const History& history);
  void remove_crash_draft(const History& history);
  void put_crash_draft_in_place();
  bool is_out_of_time() const;
  WrittenNames written_names(const History& next, const std::function<void()>& before_each);
  void clear_host_folders(const History& next, const WrittenNames& written);
  void start_afresh(const History& history);
  void start_afresh(const History& history, const WrittenNames& written);
  void write(const Manifest& manifest, const Segment& epoch);
  void complete_host_folders();
  void make_whole();
  bool finish(RunState::Status status);  // Returns whether they have all epochs.
  void finish_with_fewer_epochs();
  void withdraw_results(const RunState& state);
  // Derives all files again if something else has changed one. Returns whether it did.
  bool mend();
  void add_epoch(const Manifest& manifest, const Segment& epoch);

  OutputFolder& folder_;
  const Path& path_ = folder_.path();
  const RunContents& run_;
  Notify notify_;
  std::vector<Fd> spare_descriptors_;

  bool has_begun_ = false;           // to derive
  bool is_closed_ = false;           // and not begun again
  bool may_hold_leftovers_ = false;  // in hosts/, of epochs that committed/ lacks
  bool holds_old_crash_ = false;     // which stays until the run fails again, or gets further
  bool has_told_of_polling_ = false;
  std::atomic<uint64_t> flows_left_ = 0;
  std::atomic<JobProgress> job_progress_;
  std::atomic<WallDuration> rewriting_until_ = WallDuration::max();
  bool needs_all_epochs_ = false;  // for a crash's report, whatever the time
  std::optional<Laps> laps_;       // from the last epoch on
  std::optional<ResultWriter> writer_;
  bool is_torn_ = false;     // it failed half-way through something
  uint32_t recoveries_ = 0;  // when it began
  History history_;          // as committed, without the record's inputs
  FileAsks file_asks_;
  std::optional<VirtualTime> failure_;  // of a program
  Pins failed_pins_;                    // that were then uncommitted
  std::string identity_;
  std::optional<Identity> last_identity_;  // since the writer began
  bool identity_is_stale_ = true;
  size_t epochs_written_ = 0;
  size_t backlog_ = 0;     // so many of the last epochs are yet to be written
  Duration skew_bound_{};  // the widest of all
  RunState state_;         // as last published
};

}  // namespace slowlight
