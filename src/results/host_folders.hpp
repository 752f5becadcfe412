// hosts/h<i>/: replays the guests' changes to their folders.
//
// Appending to a file costs as much as deriving fifty rows. So where thousands of hosts each write a little
// in every epoch, they take turns, and a host's changes wait for up to 16 epochs. Its first do not wait:
// folders can only be made one at a time, which would hold up the end of a short run. Nor does the start
// of a series, so that a copy of the folder has all that its epochs name.
#pragma once

#include <map>
#include <set>
#include <span>

#include "results/output.hpp"

namespace slowlight {

// In a host's folder: what its programs log, and what its RDMA transport does.
inline constexpr const char* kSeriesFiles[] = {"series.csv", "nic-series.csv"};

// Which of those it may bring about, or null.
const char* series_begun_by(const FileOp& op);

class HostFolders : public Output {
 public:
  HostFolders(DerivedFiles& files, size_t hosts);
  void add_epoch(const CommittedEpoch& epoch) override;

  // Makes the folders whole, up to the last epoch.
  void catch_up();

 private:
  struct Waiting {
    std::vector<FileOp> ops;
    size_t bytes = 0;
  };

  void apply(std::span<const HostId> hosts);

  DerivedFiles& files_;
  size_t hosts_;
  std::map<HostId, Waiting> waiting_;
  std::set<HostId> begun_;
  std::set<std::pair<HostId, std::string_view>> begun_series_;
  HostId next_ = 0;  // in turn
};

// Once the folders are complete: visits each host that has a regular file of this name, on several threads.
void for_each_host_file(const OutputContext& context, std::string_view name,
                        const std::function<void(HostId, const Path& folder, const Bytes& text)>& visit);

// Applies the operations in order, below `root`. Throws Error for a path that leaves its host's folder.
void apply_file_ops(const Path& root, std::span<const FileOp> ops);

// What epochs have written below hosts/, which must go before they are written again. The user's files stay.
class WrittenNames {
 public:
  void add(const Segment& epoch);
  // Returns what else is there that writing the epochs again would remove or move. If the folder is known to
  // be as the last epoch left it, that includes a file whose name the epochs have given up.
  std::vector<std::string> remove_from(const Path& root, bool is_at_end) const;

 private:
  std::map<std::string, bool> names_;  // and whether an epoch takes or clears that name for itself
  std::set<std::string> present_;      // of those, after the last epoch
};

// Once the written names are gone, what is left in the hosts' folders is the user's, or came from epochs that
// were lost.
std::vector<std::string> host_folders_in(const Path& root);
// Of what is left, the files that the tables would take for the programs' reports.
std::vector<std::string> reports_in(const Path& root);
// Moves these from `root` into a new folder beside it, which is returned. Empty if they held nothing.
Path set_aside(const Path& root, const std::vector<std::string>& names);

}  // namespace slowlight
