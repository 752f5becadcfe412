#include "netstack/tcp/segment.hpp"

#include <algorithm>

namespace slowlight::netstack::tcp {
namespace {

enum Option : uint8_t { kEnd, kNothing, kMss, kWindowShift, kSackPermitted, kSack, kTimestamps = 8 };

// Every option is written in whole words, padded in front.
constexpr uint32_t padded(Option option, uint32_t bytes) {
  return kNothing << 24 | kNothing << 16 | option << 8 | bytes;
}

void parse_timestamps(Segment& segment, const uint8_t* at) {
  segment.has_timestamps = true;
  segment.timestamp = header_at<Be32>(at + 2);
  segment.echo = header_at<Be32>(at + 6);
}

void parse_option(Segment& segment, const uint8_t* at, uint32_t bytes) {
  if (at[0] == kMss && bytes == 4) {
    segment.mss = header_at<Be16>(at + 2);
  } else if (at[0] == kWindowShift && bytes == 3) {
    segment.window_shift = std::min(at[2], Segment::kWindowShiftMax);
  } else if (at[0] == kSackPermitted && bytes == 2) {
    segment.sack_permitted = true;
  } else if (at[0] == kTimestamps && bytes == 10) {
    parse_timestamps(segment, at);
  } else if (at[0] == kSack) {
    segment.block_count = std::min((bytes - 2) / 8, Segment::kBlocksMax);
    for (uint32_t i = 0; i < segment.block_count; ++i)
      segment.blocks[i] = {header_at<Be32>(at + 2 + 8 * i), header_at<Be32>(at + 6 + 8 * i)};
  }
}

}  // namespace

bool Segment::parse(const Inbound& packet) {
  const uint32_t bytes = packet.body_bytes();
  const auto& header = header_at<TcpHeader>(packet.body());
  if (bytes < sizeof header || header.header_bytes() < sizeof header || header.header_bytes() > bytes)
    return false;
  source = {packet.ip().source, header.source_port};
  destination = {packet.ip().destination, header.destination_port};
  sequence = header.sequence;
  acknowledged = header.acknowledged;
  window = header.window;
  flags = header.flags;
  ecn = packet.ip().tos & kEcnMask;
  tos = packet.ip().tos ^ ecn;
  flow_label = flow_label_of(packet.packet);
  staged = packet.origin == Inbound::Origin::kStaging;
  payload = packet.body() + header.header_bytes();
  payload_bytes = bytes - header.header_bytes();

  const uint8_t* at = packet.body() + sizeof header;
  if (payload - at >= kTimestampBytes && header_at<Be32>(at) == padded(kTimestamps, 10)) [[likely]] {
    parse_timestamps(*this, at + 2);
    at += kTimestampBytes;
  }
  while (at < payload && at[0] != kEnd) {
    if (at[0] == kNothing) {
      ++at;
      continue;
    }
    if (payload - at < 2 || at[1] < 2 || at[1] > payload - at) break;
    parse_option(*this, at, at[1]);
    at += at[1];
  }
  return true;
}

uint32_t Segment::header_bytes() const {
  const uint32_t words =
      (mss != 0) + (window_shift >= 0) + sack_permitted + (block_count != 0) + 2 * block_count;
  return sizeof(TcpHeader) + 4 * words + (has_timestamps ? kTimestampBytes : 0);
}

void Segment::write_header(uint8_t* at) const {
  const uint8_t words = header_bytes() / 4 << 4;
  header_at<TcpHeader>(at) = {
      source.port, destination.port, sequence, acknowledged, words, flags, window, 0, 0};
  Be32* word = &header_at<Be32>(at + sizeof(TcpHeader));
  if (mss != 0) *word++ = kMss << 24 | 4 << 16 | mss;
  if (window_shift >= 0) *word++ = kNothing << 24 | kWindowShift << 16 | 3 << 8 | window_shift;
  if (sack_permitted) *word++ = padded(kSackPermitted, 2);
  if (has_timestamps) {
    *word++ = padded(kTimestamps, 10);
    *word++ = timestamp;
    *word++ = echo;
  }
  if (block_count != 0) *word++ = padded(kSack, 2 + 8 * block_count);
  for (uint32_t i = 0; i < block_count; ++i) {
    *word++ = blocks[i].begin;
    *word++ = blocks[i].end;
  }
}

void Segment::send(Ip& ip, uint8_t tos, uint8_t ttl, bool dont_fragment, uint32_t own_label) const {
  const Draft draft =
      ip.draft({source.ip, destination.ip, kProtocolTcp, tos, ttl, dont_fragment, own_label}, header_bytes());
  write_header(draft.body());
  ip.send(draft);
}

void send_reset(Ip& ip, const Segment& stray) {
  if (stray.has(TcpHeader::kRst)) return;
  Segment reset{stray.destination, stray.source};
  if (stray.has(TcpHeader::kAck)) {
    reset.sequence = stray.acknowledged;
    reset.flags = TcpHeader::kRst;
  } else {
    reset.acknowledged = stray.sequence + stray.length();
    reset.flags = TcpHeader::kRst | TcpHeader::kAck;
  }
  reset.send(ip, stray.tos, kDefaultTtl, true, ip.draw_flow_label(reset.source, reset.destination, 0));
}

}  // namespace slowlight::netstack::tcp
