#include "verify/drop_log.hpp"

#include <algorithm>
#include <numeric>

#include "verify/packet_hash.hpp"

namespace slowlight::verify {

DropLog::DropLog(const Record& record)
    : record_(record),
      places_(record.node_names),
      table_(
          record.folder / "drops.csv.zst",
          fmt::format("time_ns,place,reason,src,seq,dst,bytes,tos,time_ps{}\n",
                      record.host_nics > 1 ? ",src_nic,dst_nic" : ""),
          [this](const TableReader& row, Drop& drop) { parse(row, drop); },
          std::bind_front(&DropLog::add_up, this)) {
  totals_.by_node.resize(record.nodes.size());
  totals_.by_reason.resize(record.nodes.size() * record.host_nics);
  XXH3_128bits_reset(totals_.hash.get());
}

[[gnu::flatten]] void DropLog::parse(const TableReader& row, Drop& drop) const {
  const uint32_t place = places_.find(row.text(1));
  row.expect(place != NodeIndex::kNone, "there is no node {}", row.text(1));
  const std::optional<uint64_t> packet = record_.packet_id(row.integer(3), row.integer(4));
  row.expect(packet.has_value(), "this packet was never sent");
  const size_t reason =  // The usual one is compared without a call.
      row.text(2) == kReasons[0] ? 0 : std::ranges::find(kReasons, row.text(2)) - kReasons.begin();
  row.expect(reason < kReasons.size(), "there is no reason {}", row.text(2));
  const uint64_t nic = record_.host_nics > 1 && record_.is_host(place) ? row.integer(10) : 0;
  row.expect(nic < record_.host_nics, "there is no such NIC");
  const int64_t time_ps = row.integer(8);
  row.expect(time_ps / 1000 == row.integer(0), "its two times differ");
  row.expect(time_ps / 1000 <= record_.summary.virtual_ns, "the drop lies after the run's end");
  drop = {time_ps, *packet, place, static_cast<uint8_t>(nic), static_cast<uint8_t>(reason)};
  drop.usual_ahead = drop.is_by_fault() || is_in_sample(*packet) ? 0 : 1;
}

std::optional<FrameTable<DropLog::Drop>::Objection> DropLog::add_up(ByteView text, std::span<Drop> drops) {
  XXH3_128bits_update(totals_.hash.get(), text.data(), text.size());
  const Drop* last = &last_;
  for (const Drop& drop : drops) {
    if (drop.place_in_order() <= last->place_in_order())
      return {{static_cast<size_t>(&drop - drops.data()), "the drop is out of order, or listed twice"}};
    last = &drop;
    ++totals_.by_reason[drop.node * record_.host_nics + drop.nic][drop.reason];
  }
  last_ = *last;
  for (size_t place = drops.size(), ahead = 0; place-- > 0;)
    ahead = drops[place].usual_ahead *= std::min<size_t>(ahead + 1, UINT16_MAX);
  return std::nullopt;
}

// False at the end.
bool DropLog::next_block() try {
  if (error_) std::rethrow_exception(error_);
  if (has_ended_) return false;
  drops_ = table_.next();
  taken_ = 0;
  has_ended_ = drops_.empty();
  for (size_t place = 0; has_ended_ && place < totals_.by_reason.size(); ++place)
    totals_.by_node[place / record_.host_nics] +=
        std::reduce(totals_.by_reason[place].begin(), totals_.by_reason[place].end());
  return !has_ended_;
} catch (const BadRecord&) {
  error_ = std::current_exception();
  drops_ = {};
  taken_ = 0;
  throw;
}

const DropLog::Drop* DropLog::take_before(int64_t time_ps, bool needs_all) {
  for (; taken_ < drops_.size() || next_block(); taken_ = drops_.size()) {
    const size_t next = taken_ + (needs_all ? 0 : drops_[taken_].usual_ahead);
    if (drops_[std::min(next, drops_.size() - 1)].time_ps >= time_ps) break;
    if (next == drops_.size()) continue;
    taken_ = next + 1;
    return &drops_[next];
  }
  return nullptr;
}

void DropLog::expect(bool condition, std::string_view complaint) const {
  table_.expect(drops_[taken_ - 1], condition, "{}", complaint);
}

const DropLog::Totals& DropLog::totals() {
  while (next_block()) {
  }
  return totals_;
}

}  // namespace slowlight::verify
