#include <bit>

#include "rdma/host_nics.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

enum PrefetchStep { kHostsNics, kFirstLines, kWholeNics, kLists, kPairs, kConnections };
static_assert(HostNics::kPrefetchSteps == kConnections + 1);

template <size_t kLines>
void prefetch_lines(const void* start) {
#pragma GCC unroll 16
  for (size_t line = 0; line < kLines; ++line)
    prefetch_line(static_cast<const char*>(start) + line * kCacheLineBytes);
}

void prefetch_between(const void* begin, const void* end) {
  prefetch_bytes(begin, static_cast<const char*>(end) - static_cast<const char*>(begin));
  prefetch_line(static_cast<const char*>(end) - 1);
}

}  // namespace

void HostNics::prefetch(int step, std::span<const Addressee> addressees, VirtualTime horizon) {
  if (step == kHostsNics) return prefetch_between(this, this + 1);
  for (Nic& nic : nics_) {
    if (step == kFirstLines || nic.next() < horizon) nic.prefetch(step);
  }
  if (step == kFirstLines) return;
  if (step == kLists) bus_.backlog.prefetch();
  for (const Addressee& addressee : addressees) nics_[addressee.nic].prefetch(step, addressee);
}

void Nic::prefetch(int step) {
  if (step == kFirstLines) return prefetch_line(this);
  Lane& lane = lanes_[std::bit_width(uint8_t(occupied_ | 1)) - 1];
  if (step == kWholeNics) {
    prefetch_own();
    prefetch_line(&lane);
  } else if (step == kLists) {
    if (first_in_heap_ == next_) prefetch_line(timers_.data());
    prefetch_bytes(streams_.data(), std::min<size_t>(lane.line.size() + 1, 32) * sizeof(void*));
    prefetch_line(lane.line.begin());
    prefetch_device();
  } else if (!lane.line.empty() || first_timer_ == next_) {
    const uint32_t id = lane.line.empty() ? first_timer().stream : lane.line.front();
    if (id != kSockets && streams_[id]) prefetch(step, *streams_[id]);
    for (size_t turn = 1; step == kPairs && turn < std::min<size_t>(lane.line.size(), 4); ++turn) {
      if (lane.line[turn] != kSockets) prefetch(step, *streams_[lane.line[turn]]);
    }
  }
}

void Nic::prefetch_own() { prefetch_lines<7>(&sending_); }

void Nic::prefetch_device() {
  nic_device& device = transport_.device();
  prefetch_lines<2>(&device.hop_count);
  prefetch_lines<2>(&law_nic(&device)->ack_delay);
}

void Nic::prefetch(int step, const Addressee& addressee) {
  if (step == kWholeNics) return prefetch_own(), prefetch_line(&lanes_[reply_lane_]);
  if (step == kLists) return pairs_.prefetch(addressee.pair);
  Pair* found = pairs_.find(addressee.pair);
  if (!found) return;
  Stream& stream = found->requests;
  if (step == kPairs) {
    if (!has_met_usual_ || addressee.form == Addressee::kFrame) return prefetch_for_hooks(stream);
    return addressee.form == Addressee::kAck ? prefetch_steady(stream)
                                             : prefetch_bytes(found, 2 * kCacheLineBytes);
  }
  if (addressee.form == Addressee::kAck && stream.is_steady()) return;
  prefetch_line(lanes_[reply_lane_].replies.begin());
  bus_.backlog.prefetch(found->zeros_run);
  if (addressee.form == Addressee::kData && found->quiet_until != kTimeZero) return;
  if (!is_extended()) prefetch_for_hooks(stream);
  prefetch_device();
  prefetch_line(streams_.data() + std::min<size_t>(stream.id, streams_.size()));
  prefetch_line(stream.early_bits.begin());
  prefetch_connection(stream);
}

// A pair's fields lie just before its requests.
void Nic::prefetch_for_hooks(Stream& stream) {
  prefetch_lines<8>(reinterpret_cast<char*>(&stream) - sizeof(PairFields));
}

void Nic::prefetch_connection(Stream& stream) {
  if (!stream.is_known) return;
  prefetch_lines<8>(&transport_.connection_at(stream.place));
  if (stream.sent >= stream.usual_until && !stream.messages.empty())
    prefetch_between(stream.messages.begin(), &stream.messages.front().pieces);
}

// A host's commands come in bursts, and each is for a pair that has long been left alone.
void HostNics::prefetch_for(std::span<const Command> commands) {
  constexpr size_t kCommandsMax = 128;
  for (const int step : {kLists, kPairs}) {
    for (uint32_t last = 0;
         const Command& command : commands.first(std::min(commands.size(), kCommandsMax))) {
      const uint32_t pair = command.pair();
      if (std::exchange(last, pair) != pair) nics_[command.nic].prefetch_whole(step, pair);
    }
  }
}

void Nic::prefetch_whole(int step, uint32_t pair) {
  if (step == kLists) return pairs_.prefetch(pair);
  if (const Pair* found = pairs_.find(pair)) prefetch_lines<sizeof(Pair) / kCacheLineBytes>(found);
}

// For the two turns after the next.
void Nic::prefetch_line_ahead(Lane& lane) {
  if (lane.line.size() < 3 || lane.line[1] == kSockets || lane.line[2] == kSockets) return;
  prefetch(kPairs, *streams_[lane.line[2]]);
  prefetch(kConnections, *streams_[lane.line[1]]);
}

void Nic::prefetch(int step, Stream& stream) {
  if (step == kPairs)
    return has_met_usual_ && transport_.format().may_be_steady ? prefetch_steady(stream)
                                                               : prefetch_for_hooks(stream);
  if (!stream.is_steady()) prefetch_connection(stream);
}

}  // namespace slowlight::rdma
