#include <bit>

#include "rdma/host_nics.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

enum PrefetchStep { kHostsNics, kFirstLines, kWholeNics, kLists, kPairs, kConnections };
static_assert(HostNics::kPrefetchSteps == kConnections + 1);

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
  for (const Addressee& addressee : addressees)
    nics_[addressee.nic].prefetch(step, addressee.pair, addressee.is_reply);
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

void Nic::prefetch_own() { prefetch_between(&bus_delay_, &lanes_); }

void Nic::prefetch_device() {
  nic_device& device = transport_.device();
  prefetch_between(&device.hop_count, device.in.words);
  prefetch_between(&law_nic(&device)->pacers, &law_nic(&device)->reply_priority);
}

void Nic::prefetch(int step, uint32_t pair, bool is_reply) {
  if (step == kWholeNics) return prefetch_own(), prefetch_line(&lanes_);
  if (step == kLists) return pairs_.prefetch(pair);
  Pair* found = pairs_.find(pair);
  if (!found) return;
  if (step == kPairs)
    return is_reply ? prefetch(kPairs, found->requests) : prefetch_bytes(found, 2 * kCacheLineBytes);
  if (is_reply && found->requests.is_steady()) return;
  prefetch_line(lanes_[found->lane].replies.begin());
  bus_.backlog.prefetch(found->zeros_run);
  if (found->quiet_until != kTimeZero) return;
  prefetch_device();
  prefetch(kConnections, found->requests);
}

// For the two turns after the next.
void Nic::prefetch_line_ahead(Lane& lane) {
  if (lane.line.size() < 3 || lane.line[1] == kSockets || lane.line[2] == kSockets) return;
  prefetch(kPairs, *streams_[lane.line[2]]);
  prefetch(kConnections, *streams_[lane.line[1]]);
}

void Nic::prefetch(int step, Stream& stream) {
  if (step == kPairs) {
    if (transport_.format().may_be_steady) return prefetch_steady(stream);
    // A pair's fields lie just before its requests.
    return prefetch_bytes(reinterpret_cast<char*>(&stream) - sizeof(PairFields), 6 * kCacheLineBytes);
  }
  if (stream.is_steady() || !stream.is_known) return;
  const char* connection = reinterpret_cast<char*>(&transport_.connection_at(stream.place));
#pragma GCC unroll 8
  for (size_t line = 0; line < 8; ++line) prefetch_line(connection + line * kCacheLineBytes);
  if (stream.sent >= stream.usual_until && !stream.messages.empty())
    prefetch_between(stream.messages.begin(), &stream.messages.front().pieces);
}

}  // namespace slowlight::rdma
