#include "verify/drop_log.hpp"

#include <algorithm>
#include <thread>

namespace slowlight::verify {
namespace {

constexpr const char* kDropLog = "drops.csv.zst";
// Each holds some 12 MB. With more, the one thread that takes them would not keep up.
constexpr unsigned kAheadMax = 16;

bool are_in_order(const DropLog::Drop& first, const DropLog::Drop& second) {
  return std::pair(first.time_ps, first.packet) < std::pair(second.time_ps, second.packet);
}

}  // namespace

DropLog::DropLog(const Record& record)
    : record_(record),
      header_(fmt::format("time_ns,place,reason,src,seq,dst,bytes,tos,time_ps{}\n",
                          record.host_nics > 1 ? ",src_nic,dst_nic" : "")),
      file_(record.folder / kDropLog) {
  totals_.by_node.resize(record.nodes.size());
  totals_.by_reason.resize(record.nodes.size() * record.host_nics);
  XXH3_128bits_reset(totals_.hash.get());
}

DropLog::Block DropLog::unpack(ByteView frame, bool has_header) const {
  Block block{file_.rows_of(frame)};
  if (has_header) {
    if (!block.text.starts_with(header_)) throw BadRecord("{}:1: the header is wrong", kDropLog);
    block.text.erase(0, header_.size());
  }
  try {
    block.drops = parse(block.text, 0, {});
  } catch (const BadRecord&) {  // It is parsed again once the numbers of its rows are known.
    block.is_malformed = true;
  }
  return block;
}

std::vector<DropLog::Drop> DropLog::parse(ByteView text, uint64_t rows_before, Drop last) const {
  std::vector<Drop> drops;
  for (TableReader row(kDropLog, text, std::ranges::count(header_, ',') + 1, rows_before); row.next();) {
    const auto place = record_.nodes.find(std::string(row.text(1)));
    row.expect(place != record_.nodes.end(), "there is no node {}", row.text(1));
    const std::optional<uint64_t> packet = record_.packet_id(row.integer(3), row.integer(4));
    row.expect(packet.has_value(), "this packet was never sent");
    const size_t reason = std::ranges::find(kReasons, row.text(2)) - kReasons.begin();
    row.expect(reason < kReasons.size(), "there is no reason {}", row.text(2));
    const uint64_t nic = record_.host_nics > 1 && record_.is_host(place->second) ? row.integer(10) : 0;
    row.expect(nic < record_.host_nics, "there is no such NIC");
    const Drop drop{row.integer(8), *packet, place->second, static_cast<uint8_t>(nic),
                    static_cast<uint8_t>(reason)};
    row.expect(are_in_order(last, drop), "the drop is out of order, or listed twice");
    row.expect(drop.time_ps / 1000 == row.integer(0), "its two times differ");
    row.expect(drop.time_ps / 1000 <= record_.summary.virtual_ns, "the drop lies after the run's end");
    drops.push_back(last = drop);
  }
  return drops;
}

// Skips those without rows. False at the end.
bool DropLog::next_block() try {
  if (error_) std::rethrow_exception(error_);
  static const size_t wanted = std::clamp(std::thread::hardware_concurrency(), 2U, kAheadMax);
  while (!has_ended_) {
    for (std::optional<Bytes> frame; ahead_.size() < wanted && (frame = file_.next());)
      ahead_.push_back(
          std::async(std::launch::async, &DropLog::unpack, this, std::move(*frame), frames_++ == 0));
    has_ended_ = ahead_.empty();
    if (has_ended_) break;
    Block block = ahead_.front().get();
    ahead_.pop_front();
    if (block.text.empty()) continue;

    const Drop last = drops_.empty() ? Drop{} : drops_.back();
    rows_before_ += drops_.size();
    if (block.is_malformed || !are_in_order(last, block.drops.front()))
      block.drops = parse(block.text, rows_before_, last);
    drops_ = std::move(block.drops);
    taken_ = 0;
    XXH3_128bits_update(totals_.hash.get(), block.text.data(), block.text.size());
    for (const Drop& drop : drops_) {
      ++totals_.by_node[drop.node];
      ++totals_.by_reason[drop.node * record_.host_nics + drop.nic][drop.reason];
    }
    return true;
  }
  return false;
} catch (const BadRecord&) {
  error_ = std::current_exception();
  throw;
}

const DropLog::Drop* DropLog::take_before(int64_t time_ps) {
  if (taken_ == drops_.size() && !next_block()) return nullptr;
  return drops_[taken_].time_ps < time_ps ? &drops_[taken_++] : nullptr;
}

void DropLog::expect(bool condition, std::string_view complaint) const {
  if (!condition) throw BadRecord("{}:{}: {}", kDropLog, rows_before_ + taken_, complaint);
}

const DropLog::Totals& DropLog::totals() {
  while (next_block()) {
  }
  return totals_;
}

}  // namespace slowlight::verify
