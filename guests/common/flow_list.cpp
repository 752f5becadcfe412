#include "common/flow_list.hpp"

#include <algorithm>
#include <cstring>
#include <map>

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

std::optional<Flow> parse(std::string_view row) {
  Flow flow{.row = row.data()};
  if (!take_number(row, flow.id) || !take_number(row, flow.src) || !take_number(row, flow.dst) ||
      !take_address(row, flow.dst_address) || !take_number(row, flow.bytes) ||
      !take_number(row, flow.start) || flow.bytes == 0) {
    return {};
  }
  flow.is_reply = take_until(row, ',') == "reply";
  flow.after = take_until(row, ',');
  if (!row.empty() && !take_number(row, flow.delay)) return {};
  if (!row.empty() && !take_number(row, flow.awaited)) return {};
  if (!row.empty() && !(take_number(row, flow.src_nic) && take_number(row, flow.dst_nic) &&
                        take_address(row, flow.src_address) && take_number(row, flow.path.round_trip) &&
                        take_number(row, flow.path.switches))) {
    return {};
  }
  return flow;
}

}  // namespace

std::optional<uint32_t> take_id(std::string_view& ids) {
  while (ids.starts_with(' ')) ids.remove_prefix(1);
  uint32_t id = 0;
  return take_number(ids, id, ' ') ? std::optional(id) : std::nullopt;
}

std::optional<Flow> FlowList::Cursor::next() {
  std::optional<Flow> flow;
  while (!flow && !rows_.empty()) flow = parse(take_row(rows_));
  return flow;
}

std::optional<Flow> FlowList::Cursor::next_from(uint32_t host) {
  std::optional<Flow> flow = next();
  while (flow && flow->src != host) flow = next();
  return flow;
}

FlowList::FlowList(const char* path, uint32_t host) : rows_(map_file(path)) {
  take_row(rows_);
  std::optional<Flow> last;
  bool by_start = true, ids_rise = true;
  std::string_view rest = rows_;
  for (size_t number = 2; !rest.empty(); ++number) {
    const std::string_view row = take_row(rest);
    if (row.empty()) continue;
    const std::optional<Flow> flow = parse(row);
    if (!flow || !std::ranges::all_of(flow->after, [](char c) { return c == ' ' || (c >= '0' && c <= '9'); }))
      die("%s:%zu is not flow,src,dst,dst_address,bytes,start_ns,class[,after[,delay_ns[,after_count]]]",
          path, number);
    longest_delay_ = std::max(longest_delay_, flow->delay);
    own_count_ += flow->src == host || flow->dst == host;
    if (flow->src_address != 0) note_nics(*flow, host);
    by_start &= !last || last->start <= flow->start;
    ids_rise &= by_start && (!last || last->id < flow->id);
    last = flow;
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

// Halves the text if the ids rise.
std::optional<Flow> FlowList::find(uint32_t id) const {
  if (!by_id_.empty()) return by_id_.contains(id) ? Cursor(by_id_.at(id)).next() : std::nullopt;
  for (std::string_view rows = rows_; !rows.empty();) {
    const size_t middle = rows.substr(0, rows.size() / 2).rfind('\n') + 1;
    std::string_view later = rows.substr(middle), row;
    while (row.empty() && !later.empty()) row = take_row(later);
    uint32_t found = UINT32_MAX;
    std::from_chars(row.begin(), row.end(), found);
    if (found == id) return parse(row);
    rows = found < id ? later : rows.substr(0, middle);
  }
  return {};
}

}  // namespace guest
