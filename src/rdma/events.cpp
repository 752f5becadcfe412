#include "rdma/events.hpp"

#include <cstring>

namespace slowlight::rdma {
namespace {

// Of so many messages that arrive interleaved, each still becomes one placement.
constexpr uint32_t kJoinReach = 64;

const Record& record_at(const char* bytes) { return *reinterpret_cast<const Record*>(bytes); }

// A Placement whose bytes are kept apart has this kind until it is taken.
constexpr Kind kKeptPlacement = Kind::kCarried;

const Placement* as_placement(const Record& record) {
  return record.kind == Kind::kPlacement || record.kind == kKeptPlacement
             ? static_cast<const Placement*>(&record)
             : nullptr;
}

bool places_zeros(const Record& record) {
  return record.kind == Kind::kPlacement && record.bytes == sizeof(Placement);
}

bool follows(const Placement& first, const Placement& next) {
  return first.to.address + first.to.bytes == next.to.address && first.to.key == next.to.key &&
         first.nic == next.nic;
}

uint32_t kept_bytes_of(const Record& record) {
  return record.kind == kKeptPlacement ? (as_placement(record)->to.bytes + 7) / 8 * 8 : 0;
}

}  // namespace

// No horizon can come between the events of one instant, so too many for a list spill into the next.
char* Events::append(Record wanted) {
  if (wanted.time > last_ || instant_bytes_ > kListBytesMax / 2) {
    last_ = std::max(wanted.time, last_ + Duration{1});
    instant_bytes_ = 0;
  }
  instant_bytes_ += wanted.padded_bytes();
  used_ += wanted.padded_bytes();
  if (used_ > records_.size()) [[unlikely]]
    records_.resize(used_ + used_ / 2);
  return &records_[used_ - wanted.padded_bytes()];
}

void Events::add(const Record& event) {
  auto* added = static_cast<Record*>(std::memcpy(append(event), &event, event.bytes));
  added->time = last_;
  if (!is_tally(event.kind)) first_waking_ = std::min(first_waking_, last_);
}

void Events::place(VirtualTime time, uint8_t nic, const Piece& to, const Payload& payload) {
  placements_of_bytes_ += !payload.is_zeros();
  const uint32_t copied = payload.is_zeros() || payload.shared ? 0 : to.bytes;
  const uint32_t bytes = sizeof(Placement) + copied;
  char* room = append({time, bytes});
  const Placement& placement =
      *new (room) Placement{{last_, bytes, payload.shared ? kKeptPlacement : Kind::kPlacement, nic},
                            {to.address, to.bytes, to.key}};
  if (copied != 0) payload.copy(0, copied, room + sizeof placement);
  if (payload.shared) {
    keep(*payload.shared, payload.first);
    kept_bytes_ += kept_bytes_of(placement);
    instant_bytes_ += kept_bytes_of(placement);
  }
  if (watch_.covers(to, payload.is_zeros())) first_waking_ = std::min(first_waking_, placement.time);
}

// Of bytes that follow each other in one slab, only the last hold it, which spares counting its references.
void Events::keep(const SharedBytes& owner, ByteView bytes) {
  SharedBytes* last = kept_.empty() ? nullptr : &kept_.back().first;
  const bool is_same = last && !last->owner_before(owner) && !owner.owner_before(*last);
  kept_.push({is_same ? std::move(*last) : SharedBytes(owner), bytes});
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
    if (is_tally(record.kind)) continue;
    if (!as_placement(record) || watch_.covers(as_placement(record)->to, places_zeros(record)))
      first_waking_ = record.time;
  }
}

// Zeros may be stored in any order among themselves.
void Events::join_before(VirtualTime time) {
  const auto join = [this](const Placement& next) {
    auto* earlier = reinterpret_cast<Placement*>(&records_[joined_]);
    for (uint32_t left = std::min(zero_run_, kJoinReach); left != 0; --left) {
      if (!follows(*--earlier, next) || earlier->to.bytes >= kMessageBytesMax) continue;
      earlier->to.bytes += next.to.bytes;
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
      joined_kept_ += kept_bytes_of(record);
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
  if (used_ + kept_bytes_ <= kListBytesMax) return horizon;
  for (size_t at = 0, kept = 0;;) {
    const Record& record = record_at(&records_[at]);
    at += record.padded_bytes();
    kept += kept_bytes_of(record);
    if (at + kept > kListBytesMax) return std::min(horizon, record.time);
  }
}

// Bytes that join_before() has been through lengthen the last placement, if they go on from its own.
uint32_t Events::take(VirtualTime horizon, char* to) {
  size_t at = 0, kept = 0, listed = 0;
  Placement* last = nullptr;
  while (at < used_ && record_at(&records_[at]).time < horizon) {
    const Record& record = record_at(&records_[at]);
    const Placement* placement = as_placement(record);
    if (placement) placed_ += placement->to.bytes;
    if (!placement || places_zeros(record)) {
      std::memcpy(to + listed, &record, record.padded_bytes());
      listed += record.padded_bytes();
      last = nullptr;
    } else {
      if (!last || at >= joined_ || !follows(*last, *placement)) {
        last = new (to + listed) Placement{{record.time, sizeof(Placement), Kind::kPlacement, record.nic},
                                           {placement->to.address, 0, placement->to.key}};
      }
      --placements_of_bytes_;
      const bool is_kept = record.kind == kKeptPlacement;
      if (is_kept && kept_.size() > 1) prefetch_all(kept_[1].second);
      const void* bytes = is_kept ? kept_.front().second.data() : &records_[at + sizeof(Placement)];
      std::memcpy(after(*last) + last->to.bytes, bytes, placement->to.bytes);
      if (is_kept) kept_.pop();
      last->bytes += placement->to.bytes;
      last->to.bytes += placement->to.bytes;
      listed = reinterpret_cast<char*>(last) - to + last->padded_bytes();
    }
    kept += kept_bytes_of(record);
    at += record.padded_bytes();
  }
  if (at == 0) return 0;
  std::memmove(records_.data(), records_.data() + at, used_ -= at);
  kept_bytes_ -= kept;
  joined_ -= std::min(joined_, at);
  joined_kept_ -= std::min(joined_kept_, kept);
  zero_run_ = 0;
  find_first_waking();
  return listed;
}

void Events::serialize_records(auto& archive) {
  records_.resize(used_);
  archive(records_, used_, joined_, zero_run_, instant_bytes_, last_, first_waking_, watch_, placed_,
          kept_bytes_, joined_kept_, placements_of_bytes_);
}

void Events::serialize(Encoder& archive) {
  serialize_records(archive);
  std::vector<Bytes> kept;
  for (const auto& [owner, bytes] : kept_) kept.emplace_back(bytes);
  archive(kept);
}

void Events::serialize(Decoder& archive) {
  serialize_records(archive);
  std::vector<Bytes> kept;
  archive(kept);
  for (const Bytes& bytes : kept) {
    const SharedBytes copy = copy_of(bytes);
    kept_.push({copy, {copy.get(), bytes.size()}});
  }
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
