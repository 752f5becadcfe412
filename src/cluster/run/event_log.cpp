#include "cluster/run/event_log.hpp"

#include <fmt/chrono.h>

#include "sync/pacing/cost_table.hpp"

namespace slowlight {

void EventLog::notify(const std::string& text) {
  progress_.say(prefix_ + text);
  holds_back_ ? held_back_.push_back(text) : record(text);
}

void EventLog::note_costs(EpochNumber epoch, VirtualTime start, VirtualTime end,
                          std::span<const EpochCosts> costs) {
  append(pacing::kCostTableName, pacing::kCostTableHeader, pacing::cost_rows(epoch, start, end, costs));
}

std::string EventLog::line_of(const std::string& text) {
  return fmt::format("{:%F %T} {}\n", fmt::localtime(std::time(nullptr)), text);
}

void EventLog::record(const std::string& text) { append(kEventLog, "", line_of(text)); }

void EventLog::release() {
  holds_back_ = false;
  for (const std::string& text : std::exchange(held_back_, {})) record(text);
}

void EventLog::append(std::string_view name, std::string_view header, std::string lines) {
  executor_.run(
      JobQueue::kBulk, [this, name, header, lines = std::move(lines)] { folder_.log(name, header, lines); },
      [](const JobResult&) {});
}

}  // namespace slowlight
