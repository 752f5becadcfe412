#include "common/flow_list.hpp"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "common/rows.hpp"

namespace guest {
namespace {

bool take_address(std::string_view& row, uint32_t& address) {
  uint8_t parts[4] = {};
  for (uint8_t& part : parts) {
    if (!take_number(row, part, &part == &parts[3] ? ',' : '.')) return false;
  }
  memcpy(&address, parts, sizeof address);
  return true;
}

[[gnu::flatten]] std::optional<Flow> parse(std::string_view row) {
  Flow flow{.row = row.data()};
  if (!take_number(row, flow.id) || !take_number(row, flow.src) || !take_number(row, flow.dst) ||
      !take_address(row, flow.dst_address) || !take_number(row, flow.bytes) || flow.bytes == 0) {
    return {};
  }
  flow.waits = row.starts_with(',');
  if (flow.waits) row.remove_prefix(1);
  if (!flow.waits && !take_number(row, flow.start)) return {};
  flow.is_reply = take_until(row, ',') == "reply";
  if (constexpr std::string_view kNoWaits = ",0,0,"; row.starts_with(kNoWaits))
    row.remove_prefix(kNoWaits.size());
  if (!row.empty() && !(take_number(row, flow.src_nic) && take_number(row, flow.dst_nic) &&
                        take_address(row, flow.src_address) && take_number(row, flow.path.round_trip) &&
                        take_number(row, flow.path.switches))) {
    return {};
  }
  return flow;
}

}  // namespace

std::optional<Flow> FlowList::Cursor::next() {
  while (!rows_.empty()) {
    const std::string_view row = take_row(rows_);
    if (row.empty()) continue;
    Flow flow = parse(row).value();
    flow.waits ? flow.start = last_start_ : last_start_ = flow.start;
    return flow;
  }
  return {};
}

std::optional<Flow> FlowList::Cursor::next_from(uint32_t host) {
  while (has_waits_) {
    if (const std::optional<Flow> flow = next(); !flow || flow->src == host) return flow;
  }
  while (!rows_.empty()) {
    const std::string_view row = take_row(rows_);
    uint32_t id = 0, src = 0;
    if (std::string_view rest = row; take_number(rest, id) && take_number(rest, src) && src == host)
      return parse(row);
  }
  return {};
}

FlowList::FlowList(const char* path, uint32_t host) : rows_(map_file(path)) {
  take_row(rows_);
  Nanos last_start = std::numeric_limits<Nanos>::min();
  int64_t last_id = -1;
  bool by_start = true, ids_rise = true;
  std::string_view rest = rows_;
  for (size_t number = 2; !rest.empty(); ++number) {
    const std::string_view row = take_row(rest);
    if (row.empty()) continue;
    const std::optional<Flow> flow = parse(row);
    if (!flow) die("%s:%zu is not flow,src,dst,dst_address,bytes,start_ns,class", path, number);
    has_waits_ |= flow->waits;
    own_waiting_count_ += flow->waits && flow->src == host;
    own_count_ += flow->src == host || flow->dst == host;
    if (flow->src_address != 0) note_nics(*flow, host);
    if (flow->src == host) own_nics_.set(flow->src_nic);
    if (flow->dst == host) own_nics_.set(flow->dst_nic);
    if (!flow->waits && first_start_ == 0) first_start_ = flow->start;
    if (!flow->waits) by_start &= std::exchange(last_start, flow->start) <= flow->start;
    ids_rise &= by_start && std::exchange(last_id, flow->id) < flow->id;
  }
  if (!by_start) sort_by_start();
  if (ids_rise) return;
  for (Cursor at = begin(), next = at; const std::optional<Flow> flow = next.next(); at = next)
    by_id_.emplace(flow->id, at);
}

void FlowList::note_nics(const Flow& flow, uint32_t host) {
  if (flow.src != host && flow.dst != host) return;
  const size_t nic = flow.src == host ? flow.src_nic : flow.dst_nic;
  own_addresses_.resize(std::max(own_addresses_.size(), nic + 1));
  has_inside_ |= flow.is_inside();
  if (!flow.is_inside()) own_addresses_[nic] = flow.src == host ? flow.src_address : flow.dst_address;
}

void FlowList::sort_by_start() {
  std::multimap<Nanos, std::string_view> by_start;
  while (!rows_.empty()) {
    const std::string_view row = take_row(rows_);
    if (const std::optional<Flow> flow = parse(row)) by_start.emplace(flow->start, row);
  }
  for (const auto& [start, row] : by_start) sorted_.append(row).push_back('\n');
  rows_ = sorted_;
}

std::string_view FlowList::class_of(const Flow& flow) const {
  constexpr int kColumnsBefore = 6;
  std::string_view rows = rows_.substr(flow.row - rows_.data()), row = take_row(rows);
  for (int column = 0; column < kColumnsBefore; ++column) take_until(row, ',');
  return take_until(row, ',');
}

// Halves the text if the ids rise.
std::optional<Flow> FlowList::find(uint32_t id) const {
  if (!by_id_.empty()) return by_id_.contains(id) ? Cursor(by_id_.at(id)).next() : std::nullopt;
  for (std::string_view rows = rows_; !rows.empty();) {
    const auto* line_end = static_cast<const char*>(memrchr(rows.data(), '\n', rows.size() / 2));
    const size_t middle = line_end != nullptr ? line_end + 1 - rows.data() : 0;
    std::string_view later = rows.substr(middle), row;
    while (row.empty() && !later.empty()) row = take_row(later);
    uint32_t found = UINT32_MAX;
    if (std::string_view rest = row; take_number(rest, found) && found == id) return parse(row);
    rows = found < id ? later : rows.substr(0, middle);
  }
  return {};
}

}  // namespace guest
