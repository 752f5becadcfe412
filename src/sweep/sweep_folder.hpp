// A sweep's folder, as the one process that works on it holds it. It is held open, so a sweep that wakes
// after its folder was moved or removed writes nothing into a new one of the same name. Any thread may use
// it.
#pragma once

#include "cluster/store/local_disk.hpp"

namespace slowlight {

inline constexpr const char* kSweepReport = "report.html";

class SweepFolder {
 public:
  // It exists. Throws InputError if another sweep has it.
  explicit SweepFolder(const Path& path);

  LocalDisk& disk() { return disk_; }

  // Throws Error unless its path still leads to it.
  void check_in_place() const;

  // Whole and durable. Throws Error, also if it is not in place, since the runs are read by their paths.
  void write(const std::string& name, ByteView bytes);

  // What a crash has left of such writes.
  void remove_drafts();

  // Copies the table, the means and the report to names with a new number.
  void keep_tables();
  void remove_means_and_report();

 private:
  LocalDisk disk_;
};

}  // namespace slowlight
