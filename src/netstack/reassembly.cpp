#include "netstack/reassembly.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace slowlight::netstack {
namespace {

constexpr Duration kPatience = 30s, kIpv6Patience = 60s;
constexpr uint64_t kHeldBytesMax = 4 << 20;

// At 100 Gb/s a 16-bit id recurs within milliseconds, and a checksum lets one in 65,536 wrong joins through.
// So IPv4's fragments belong together only if their sender sent at most this many packets between them.
constexpr uint32_t kDistanceMax = 1 << 16;

// Linux has a counter for each socket, so its ids recur at any distance. For them this is its own limit
// (ipfrag_max_dist) on the fragments that arrive from one host between two of a packet.
constexpr uint32_t kLinuxDistanceMax = 64;

// Beside their ids. In IPv6 only the first fragment's protocol counts.
bool have_same_ends(const uint8_t* one, const uint8_t* other) {
  const auto &first = header_at<LinkIpv6Header>(one), &second = header_at<LinkIpv6Header>(other);
  if (first.ip.source != second.ip.source || first.ip.destination != second.ip.destination) return false;
  return first.ip.is_ipv6() ? first.source == second.source : first.ip.protocol == second.ip.protocol;
}

}  // namespace

Reassembly::Partial* Reassembly::add(const Inbound& fragment, const Arrival& arrival) {
  give_up_stale(ip_.now());
  const IpHeader& header = fragment.ip();
  Partial& partial = partial_for(fragment, arrival);
  const uint32_t header_bytes = partial.whole().ip().header_bytes();
  const uint32_t begin = header.fragment_offset();
  const uint32_t end = begin + fragment.body_bytes();
  const bool is_last = !(header.fragment & IpHeader::kMoreFragments);
  bool overlaps = false, is_repeat = false;
  uint32_t run_begin = begin;
  for (const Partial::Fragment& other : partial.fragments_) {
    overlaps |= begin < other.end && other.begin < end;
    is_repeat |= other.run_begin <= begin && begin < end && end <= other.end;
    if (other.end == begin && header_bytes + begin == partial.bytes_.size()) run_begin = other.run_begin;
  }
  if (is_repeat && (!is_last || end == partial.body_bytes_)) {  // as in Linux, it alone is dropped
    if (fragment.origin != Inbound::Origin::kLoopback)
      ip_.nic().report_drop(arrival, DropReason::kReassembly);
    return nullptr;
  }
  partial.fragments_.push_back({arrival, begin, end, run_begin});
  ip_.nic().goodput().hold(arrival.time);
  if (is_last) partial.body_bytes_ = end;

  const uint32_t bytes = std::max<uint32_t>(partial.bytes_.size(), header_bytes + end);
  const bool overruns = partial.body_bytes_ != 0 && bytes > header_bytes + partial.body_bytes_;
  if (overlaps || overruns || begin == end || bytes > kIpBytesMax) {
    finish(partial, {DropReason::kReassembly});
    return nullptr;
  }
  family_of(header).held_bytes += bytes - partial.bytes_.size();
  partial.bytes_.resize(bytes);
  std::memcpy(partial.bytes_.data() + header_bytes + begin, fragment.body(), end - begin);
  partial.received_bytes_ += end - begin;

  auto& whole = header_at<IpHeader>(partial.bytes_.data());
  if ((header.tos & kEcnMask) == kEcnCongested) whole.tos |= kEcnCongested;
  if (begin == 0) whole.protocol = header.protocol;
  whole.total_bytes = bytes;
  return partial.received_bytes_ == partial.body_bytes_ ? &partial : nullptr;
}

void Reassembly::count_goodput(const Partial& partial) {
  const Inbound whole = partial.whole();
  for (const Partial::Fragment& fragment : partial.fragments_) {
    const nic::Payload payload(fragment.arrival, whole.packet, whole.bytes);
    const uint32_t begin = std::clamp(whole.body_bytes() - payload.bytes, fragment.begin, fragment.end);
    ip_.nic().goodput().count_opaque(payload.bearer, fragment.end - begin);
  }
}

void Reassembly::finish(Partial& partial, Outcome outcome) {
  const bool is_accounted = partial.origin_ != Inbound::Origin::kLoopback;
  if (is_accounted && !outcome.verdict && !outcome.is_in_stream) count_goodput(partial);
  for (const Partial::Fragment& fragment : partial.fragments_) {
    if (is_accounted && outcome.verdict) ip_.nic().report_drop(fragment.arrival, *outcome.verdict);
    ip_.nic().goodput().release(fragment.arrival.time);
  }
  family_of(partial.whole().ip()).held_bytes -= partial.bytes_.size();
  ip_.arena().destroy(&partial);
  set_timer();
}

Reassembly::Partial& Reassembly::partial_for(const Inbound& fragment, const Arrival& arrival) {
  using enum Inbound::Origin;
  const IpHeader& header = fragment.ip();
  const Inbound::Origin origin = fragment.origin == kLoopback ? kLoopback : kLink;
  if (arrival.source >= fragments_from_.size()) fragments_from_.resize(arrival.source + 1);
  const uint32_t number =
      header.checksum == IpHeader::kAsSent && !header.is_ipv6() ? ++fragments_from_[arrival.source] : 0;
  const uint32_t id = header.is_ipv6()
                          ? uint32_t{header_at<FragmentHeader>(fragment.packet + sizeof(Ipv6Header)).id}
                          : uint32_t{header.id};
  auto& [partials, held_bytes] = family_of(header);
  for (Partial* partial = partials.back(); partial; partial = partials.before(*partial)) {
    if (partial->id_ != id || partial->origin_ != origin ||
        !have_same_ends(partial->bytes_.data(), fragment.packet))
      continue;
    if (header.is_ipv6()) return *partial;
    const uint32_t distance = arrival.sequence - partial->fragments_[0].arrival.sequence;
    const uint32_t between = number - std::exchange(partial->last_number_, number);
    if (distance + kDistanceMax <= 2 * kDistanceMax && between <= kLinuxDistanceMax) return *partial;
    finish(*partial, {DropReason::kReassembly});
    break;
  }
  const VirtualTime deadline = ip_.now() + (header.is_ipv6() ? kIpv6Patience : kPatience);
  Partial& partial = *ip_.arena().create<Partial>(ip_.arena(), deadline, origin);
  partials.push_back(partial);
  set_timer();
  partial.last_number_ = number;
  partial.id_ = id;
  const uint32_t header_bytes = header.is_ipv6() ? sizeof(Ipv6Header) : sizeof header;
  partial.bytes_.append(fragment.packet, header_bytes);
  held_bytes += header_bytes;
  auto& whole = header_at<IpHeader>(partial.bytes_.data());
  whole.version_and_words = (header.version_and_words & 0xf0) | header_bytes / 4;
  whole.fragment = 0;
  return partial;
}

void Reassembly::give_up_stale(VirtualTime now) {
  for (auto& [partials, held_bytes] : families_) {
    while (!partials.empty() && (held_bytes > kHeldBytesMax || partials.front()->deadline_ <= now))
      finish(*partials.front(), {DropReason::kReassembly});
  }
}

void Reassembly::set_timer() {
  VirtualTime first = kNever;
  for (Family& family : families_)
    if (const Partial* oldest = family.partials.front(); oldest && has_timer_)
      first = std::min(first, oldest->deadline_);
  if (first != timer_.when()) ip_.timers().arm(timer_, first);
}

}  // namespace slowlight::netstack
