#include "sweep/live_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

constexpr int kRestPerWrite = 20;
constexpr WallDuration kRestMax = 10s;

std::string cells_in(const std::set<std::string>& columns, const auto& values) {
  std::string text;
  for (const std::string& column : columns)
    text += values.contains(column) ? fmt::format(",{}", values.at(column)) : ",";
  return text;
}

}  // namespace

LiveTable::LiveTable(Store store, std::string header, std::vector<RunRows> rows)
    : store_(std::move(store)), header_(std::move(header)), rows_(std::move(rows)) {
  write();
  writer_ = std::jthread([this](const std::stop_token& stop) { keep_up(stop); });
}

void LiveTable::set(size_t run, RunRows rows) {
  const std::lock_guard lock(mutex_);
  rows_[run] = std::move(rows);
  has_changed_ = true;
  changed_.notify_one();
}

void LiveTable::close() {
  writer_ = {};
  write();
}

void LiveTable::keep_up(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return has_changed_; }) && !stop.stop_requested()) {
    lock.unlock();
    const WallDuration start = wall_now();
    try {
      write();
    } catch (const Error&) {  // The old version stays. If the fault lasts, close() names it.
    }
    const WallDuration rest = std::min(kRestPerWrite * (wall_now() - start), kRestMax);
    lock.lock();
    changed_.wait_for(lock, stop, rest, [] { return false; });
  }
}

std::string table_text(const std::string& header, const std::vector<RunRows>& runs) {
  std::set<std::string> columns, rate_columns;
  for (const RunRows& rows : runs) {
    for (const auto& [column, value] : rows.further_cells) columns.insert(column);
    for (const auto& [column, value] : rows.rates) rate_columns.insert(column);
  }
  if (std::ranges::none_of(runs, &RunRows::has_cool_down)) rate_columns.clear();
  std::string text = header.substr(0, header.size() - 1);
  for (const std::string& column : columns) text += ',' + column;
  for (const std::string& column : rate_columns) text += ',' + column;
  text += '\n';
  for (const auto& [lines, cells, rates, has_cool_down] : runs) {
    const std::string end = cells_in(columns, cells) + cells_in(rate_columns, rates);
    for (const std::string& line : lines) text.append(line).append(end) += '\n';
  }
  return text;
}

void LiveTable::write() {
  std::unique_lock lock(mutex_);
  const std::string whole = table_text(header_, rows_);
  has_changed_ = false;
  lock.unlock();
  store_(whole);
}

}  // namespace slowlight
