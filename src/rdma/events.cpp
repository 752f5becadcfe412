#include "rdma/events.hpp"

#include <cstring>

namespace slowlight::rdma {
namespace {

// Of so many messages that arrive interleaved, each still becomes one placement.
constexpr uint32_t kJoinReach = 64;

const Record& record_at(const char* bytes) { return *reinterpret_cast<const Record*>(bytes); }

const Placement* as_placement(const Record& record) {
  return record.kind == Kind::kPlacement ? static_cast<const Placement*>(&record) : nullptr;
}

bool places_zeros(const Record& record) { return as_placement(record) && record.bytes == sizeof(Placement); }

}  // namespace

// No horizon can come between the events of one instant, so too many for a list spill into the next.
char* Events::append(Record& record, Record wanted) {
  if (wanted.time > last_ || instant_bytes_ > kListBytesMax / 2) {
    last_ = std::max(wanted.time, last_ + Duration{1});
    instant_bytes_ = 0;
  }
  record = wanted;
  record.time = last_;
  instant_bytes_ += wanted.padded_bytes();
  used_ += wanted.padded_bytes();
  if (used_ > records_.size()) records_.resize(used_ + used_ / 2);
  return &records_[used_ - wanted.padded_bytes()];
}

void Events::place(VirtualTime time, uint8_t nic, const Piece& to, const Payload& payload, uint32_t offset) {
  const uint32_t bytes = sizeof(Placement) + (payload.is_zeros() ? 0 : to.bytes);
  Placement placement{{}, to};
  char* room = append(placement, {time, bytes, Kind::kPlacement, nic});
  new (room) Placement(placement);
  if (!payload.is_zeros()) payload.copy(offset, to.bytes, room + sizeof placement);
  if (watch_.covers(to, payload.is_zeros())) first_waking_ = std::min(first_waking_, placement.time);
}

void Events::watch(const Watch& watch) {
  watch_ = watch;
  find_first_waking();
}

void Events::find_first_waking() {
  first_waking_ = kNever;
  for (size_t at = joined_; at < used_ && first_waking_ == kNever;
       at += record_at(&records_[at]).padded_bytes()) {
    const Record& record = record_at(&records_[at]);
    if (!as_placement(record) || watch_.covers(as_placement(record)->to, places_zeros(record)))
      first_waking_ = record.time;
  }
}

// Zeros may be stored in any order among themselves.
void Events::join_before(VirtualTime time) {
  const auto join = [this](const Placement& next) {
    auto* earlier = reinterpret_cast<Placement*>(&records_[joined_]);
    for (uint32_t left = std::min(zero_run_, kJoinReach); left != 0; --left) {
      Piece& to = (--earlier)->to;
      if (to.address + to.bytes != next.to.address || to.key != next.to.key) continue;
      if (earlier->nic != next.nic || to.bytes >= kMessageBytesMax) continue;
      to.bytes += next.to.bytes;
      return true;
    }
    return false;
  };
  size_t at = joined_;
  while (at < used_ && record_at(&records_[at]).time < time) {
    const Record& record = record_at(&records_[at]);
    const uint32_t bytes = record.padded_bytes();
    if (!places_zeros(record) || !join(*as_placement(record))) {
      zero_run_ = places_zeros(record) ? zero_run_ + 1 : 0;
      if (at != joined_) std::memmove(&records_[joined_], &record, bytes);
      joined_ += bytes;
    }
    at += bytes;
  }
  if (at == joined_) return;
  std::memmove(records_.data() + joined_, records_.data() + at, used_ - at);
  used_ -= at - joined_;
}

VirtualTime Events::fit(VirtualTime horizon) const {
  if (used_ <= kListBytesMax) return horizon;
  for (size_t at = 0;;) {
    const Record& record = record_at(&records_[at]);
    if ((at += record.padded_bytes()) > kListBytesMax) return std::min(horizon, record.time);
  }
}

uint32_t Events::take(VirtualTime horizon, char* to) {
  size_t bytes = 0;
  while (bytes < used_ && record_at(&records_[bytes]).time < horizon) {
    const Record& record = record_at(&records_[bytes]);
    if (as_placement(record)) placed_ += as_placement(record)->to.bytes;
    bytes += record.padded_bytes();
  }
  if (bytes == 0) return 0;
  std::memcpy(to, records_.data(), bytes);
  std::memmove(records_.data(), records_.data() + bytes, used_ -= bytes);
  joined_ -= std::min(joined_, bytes);
  zero_run_ = 0;
  find_first_waking();
  return bytes;
}

uint64_t Events::placed_by(VirtualTime time, ByteView last_list) const {
  uint64_t bytes = placed_;
  for (size_t at = 0; at < last_list.size(); at += record_at(&last_list[at]).padded_bytes()) {
    const Placement* placement = as_placement(record_at(&last_list[at]));
    if (placement && placement->time > time) bytes -= placement->to.bytes;
  }
  return bytes;
}

}  // namespace slowlight::rdma
