#include <bit>

#include "rdma/host_nics.hpp"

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
  for (const Addressee& addressee : addressees) nics_[addressee.nic].prefetch(step, addressee.pair);
}

void Nic::prefetch(int step) {
  if (step == kFirstLines) return prefetch_line(this);
  Lane& lane = lanes_[std::bit_width(occupied_ | 1U) - 1];
  if (step == kWholeNics) {
    prefetch_between(this, &lanes_);
    prefetch_between(&lane, &lane.of_sockets);
  } else if (step == kLists) {
    if (first_timer_ == next_) prefetch_line(timers_.data());
    prefetch_line(streams_.data());
    prefetch_line(lane.line.begin());
    prefetch_line(&transport_.device().now);
  } else if (!lane.line.empty() || (first_timer_ == next_ && next_ != kNever)) {
    const uint32_t id = lane.line.empty() ? timers_[0].stream : lane.line.front();
    if (id != kSockets && streams_[id]) prefetch(step, *streams_[id]);
  }
}

void Nic::prefetch(int step, uint32_t pair) {
  if (step == kWholeNics) return prefetch_between(this, &lanes_[0].of_sockets);
  if (step == kLists) {
    pairs_.prefetch(pair);
    prefetch_line(streams_.data());
    prefetch_between(&transport_.device().hop_count, transport_.device().in.words);
  } else if (Pair* found = pairs_.find(pair)) {
    prefetch(step, found->requests);
    if (step == kConnections) prefetch_line(lanes_[found->lane].replies.begin());
  }
}

// For the two turns after the next.
void Nic::prefetch_line_ahead(Lane& lane) {
  if (lane.line.size() < 3 || lane.line[1] == kSockets || lane.line[2] == kSockets) return;
  prefetch(kPairs, *streams_[lane.line[2]]);
  prefetch(kConnections, *streams_[lane.line[1]]);
}

void Nic::prefetch(int step, Stream& stream) {
  // A pair's fields lie just before its requests.
  if (step == kPairs)
    return prefetch_between(reinterpret_cast<char*>(&stream) - sizeof(PairFields), &stream.early_bits);
  if (stream.is_known)
    prefetch_bytes(&transport_.connection_at(stream.place),
                   std::min<size_t>(transport_.connection_bytes(), 8 * kCacheLineBytes));
  if (!stream.messages.empty() && stream.sent >= stream.usual_until)
    prefetch_between(stream.messages.begin(), &stream.messages.front().pieces);
}

}  // namespace slowlight::rdma
