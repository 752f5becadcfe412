// Keeps sweep.csv up to date. Every version is whole and survives a power cut, so it is written on a thread
// of its own: waiting for the disk would hold up the runs' heartbeats. That thread rests for much longer than
// it writes, so a large table is written more rarely.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

struct RunRows {
  std::vector<std::string> lines;                // without their newlines
  std::map<std::string, int64_t> further_cells;  // for the end of each line, by columns that runs may bring
  std::map<std::string, double> rates;           // these follow, if any run has a cool-down
  bool has_cool_down = false;
};

std::string table_text(const std::string& header, const std::vector<RunRows>& runs);

class LiveTable {
 public:
  using Store = std::function<void(ByteView text)>;

  // `rows` has the lines of each run. Writes the first version. Throws Error.
  LiveTable(Store store, std::string header, std::vector<RunRows> rows);

  void set(size_t run, RunRows rows);

  // Writes the last version. Throws Error.
  void close();

 private:
  void keep_up(const std::stop_token& stop);
  void write();

  Store store_;
  std::string header_;

  std::mutex mutex_;  // guards the next two
  std::vector<RunRows> rows_;
  bool has_changed_ = false;
  std::condition_variable_any changed_;
  std::jthread writer_;
};

}  // namespace slowlight
