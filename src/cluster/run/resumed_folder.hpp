// An output folder as the Resumer sees it. It tells which run the folder held, and whether another folder has
// a claim to that run's state.
#pragma once

#include "cluster/protocol/resumer.hpp"
#include "cluster/run/output_folder.hpp"
#include "cluster/store/lost_run.hpp"

namespace slowlight {

class ResumedFolder final : public Resumer::Folder {
 public:
  using Open = std::function<void(History&, std::span<ReadableDisk* const> workers, bool may_wait)>;

  // `folder` outlives it. `named` is the run that the user asks for, if any. Unless the workers' state
  // `may_be_shared`, it lies inside the folder. `open` makes the run ready for a history.
  ResumedFolder(OutputFolder& folder, std::optional<RunId> named, bool may_be_shared, bool takes_over,
                Open open)
      : folder_(folder),
        named_(named),
        may_be_shared_(may_be_shared),
        takes_over_(takes_over),
        open_(std::move(open)) {}

  // Returns whether the folder has the run's record. Throws InputError.
  bool lock();

  Disk& ledger_in_place() override;
  RunRecord recognize(std::span<ReadableDisk* const> workers) override;
  std::string objection(RunId run, std::span<ReadableDisk* const> workers,
                        const std::set<DiskId>& disks) override;
  void open(History& history, std::span<ReadableDisk* const> workers, bool may_wait) override;

  // Whether the folder in which the run was launched is another, and still needs the workers' state.
  // That of a dead coordinator whose standby `takes_over` does not.
  bool shares_state() const { return shares_state_; }

  // Whether the experiment's private texts are still damaged. A worker that was not asked may have them.
  bool lacks_texts() const { return lacks_texts_; }
  static constexpr const char* kLackOfTexts =
      "committed/answers is damaged, and no worker that was asked has a copy, so the folder cannot be run "
      "again with other settings.";

 private:
  void require_named(RunId held) const;
  std::string doubt_about(RunId run, std::span<ReadableDisk* const> workers);
  RunRecord find_record(std::span<ReadableDisk* const> workers);

  OutputFolder& folder_;
  const Path& path_ = folder_.path();
  std::optional<RunId> named_;
  bool may_be_shared_, takes_over_;
  Open open_;
  bool shares_state_ = false;
  bool lacks_texts_ = false;
};

}  // namespace slowlight
