#include "experiment/formats/flow_order.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <queue>

#include "experiment/limits.hpp"

namespace slowlight {
namespace {

// Each flow that is left waits for another that is, so going from one to the next must come round.
[[noreturn]] void refuse_circle(const DataFile& file, std::span<const Wait> waits,
                                std::span<const uint32_t> unmet) {
  std::map<uint32_t, Wait> left;
  for (const Wait& wait : waits) {
    if (unmet[wait.awaited] != 0) left[wait.flow] = wait;
  }
  Wait wait = left.begin()->second;
  for (size_t step = 0; step < left.size(); ++step) wait = left.at(wait.awaited);
  file.fail_at(
      wait.line, "this flow waits for itself{}, so it could never begin.\nCorrect what it waits for.",
      wait.awaited == wait.flow ? ""
                                : fmt::format(", by way of the one on line {}", left.at(wait.awaited).line));
}

// Those that wait for flow i are all[first[i]] to all[first[i + 1] - 1].
struct Waiters {
  Waiters(size_t flows, std::span<const Wait> waits) : first(flows + 1), all(waits.size()) {
    for (const Wait& wait : waits) ++first[wait.awaited];
    std::partial_sum(first.begin(), first.end(), first.begin());
    for (const Wait& wait : waits) all[--first[wait.awaited]] = wait.flow;
  }

  std::span<const uint32_t> of(uint32_t flow) const {
    return {all.data() + first[flow], all.data() + first[flow + 1]};
  }

  std::vector<uint32_t> first, all;
};

// Gives `waits` the new positions.
std::vector<Flow> sorted_flows(const DataFile& file, std::span<const Flow> flows, std::span<Wait> waits) {
  std::vector<uint32_t> unmet(flows.size()), place(flows.size());
  for (const Wait& wait : waits) ++unmet[wait.flow];
  const Waiters waiters(flows.size(), waits);
  using Entry = std::pair<VirtualTime, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> ready;
  for (uint32_t flow = 0; flow < flows.size(); ++flow) {
    if (unmet[flow] == 0) ready.emplace(flows[flow].start, flow);
  }
  std::vector<Flow> sorted;
  sorted.reserve(flows.size());
  while (!ready.empty()) {
    const auto [start, flow] = ready.top();
    ready.pop();
    place[flow] = sorted.size();
    sorted.emplace_back(flows[flow]).start = start;
    for (const uint32_t waiter : waiters.of(flow)) {
      if (--unmet[waiter] == 0) ready.emplace(std::max(start, flows[waiter].start), waiter);
    }
  }
  if (sorted.size() != flows.size()) refuse_circle(file, waits, unmet);
  for (Wait& wait : waits)
    std::tie(wait.flow, wait.awaited) = std::pair(place[wait.flow], place[wait.awaited]);
  return sorted;
}

WaitTable table_of(size_t flows, std::span<Wait> waits) {
  if (!std::ranges::is_sorted(waits, {}, &Wait::flow)) std::ranges::stable_sort(waits, {}, &Wait::flow);
  WaitTable table;
  table.reserve(flows, waits.size());
  Waits own;
  for (auto wait = waits.begin(); wait != waits.end(); own.clear()) {
    const Wait first = *wait;
    own.delay = first.delay;
    own.enough = first.enough;
    const auto end =
        std::find_if(wait, waits.end(), [&](const Wait& next) { return next.flow != first.flow; });
    std::ranges::sort(wait, end, {}, &Wait::awaited);
    for (; wait != end; ++wait) {
      if (!own.after.empty() && own.after.back() == wait->awaited) continue;
      own.after.push_back(wait->awaited);
    }
    table.add(first.flow, own);
  }
  return table;
}

// `waits` are by flow.
void refuse_long_chain(const DataFile& file, size_t flows, std::span<const Wait> waits) {
  if (std::ranges::all_of(waits, [](const Wait& wait) { return wait.delay == 0ns; })) return;
  std::vector<Duration> delays(flows);
  for (const Wait& wait : waits) {
    delays[wait.flow] = std::max(delays[wait.flow], delays[wait.awaited] + wait.delay);
    if (delays[wait.flow] > kDurationMax)
      file.fail_at(
          wait.line,
          "the delays that lead to this flow add up to over the limit of 30 days.\nCheck their unit.");
  }
}

}  // namespace

OrderedFlows put_in_order(const DataFile& file, std::vector<Flow> flows, std::span<Wait> waits) {
  const bool is_in_order =
      std::ranges::is_sorted(flows, {}, &Flow::start) &&
      std::ranges::all_of(waits, [](const Wait& wait) { return wait.awaited < wait.flow; });
  if (waits.empty()) {
    if (!is_in_order) std::ranges::stable_sort(flows, {}, &Flow::start);
    return {std::move(flows)};
  }
  if (!is_in_order) flows = sorted_flows(file, flows, waits);
  for (const Wait& wait : waits) {
    if (wait.enough != 0 && flows[wait.awaited].start != flows[wait.flow].start) {
      file.fail_at(wait.line,
                   "this flow waits for any {} of some flows whose starts differ, so it has no start of its "
                   "own.\nGive those one start.",
                   wait.enough);
    }
  }
  WaitTable table = table_of(flows.size(), waits);
  refuse_long_chain(file, flows.size(), waits);
  return {std::move(flows), std::move(table)};
}

}  // namespace slowlight
