#include "rdma/wire.hpp"

#include <zlib.h>

#include <cstring>

#include "contract/telemetry.hpp"

namespace slowlight::rdma {
namespace {

using contract::IpHeader;
using contract::TelemetryHeader;
using contract::TelemetryHop;
using contract::UdpHeader;

constexpr uint32_t kOuterBytes = sizeof(IpHeader) + sizeof(UdpHeader);
constexpr uint32_t kBaseBytes = 12, kAtomicBytes = 28, kIcrcBytes = 4;
constexpr uint32_t kMigrated = 1 << 22, kDefaultPartition = 0xffff, kBecn = 1 << 30;
constexpr uint32_t kTimed = 1 << 29;  // in the base header's second word
// They fit in what a packet with a payload never uses of kAtomicBytes.
constexpr uint32_t kWaitsBytes = 4;
constexpr uint8_t kUnreliable = 0x20;      // added to the opcode of a send or a write
constexpr uint8_t kFirstOwnOpcode = 0xc0;  // these are left to manufacturers

// The headers that may follow the base one, in their order.
enum Extra : uint8_t {
  kDeth = 1,
  kReth = 2,
  kAtomicEth = 4,
  kAeth = 8,
  kAtomicAck = 16,
  kImm = 32,
  kCnp = 64
};

struct Opcode {
  Operation operation = Operation::kNone;
  bool is_first = false, is_last = false;
  uint8_t extras = 0;
  uint8_t extra_bytes = 0;
};

struct Opcodes {
  constexpr void add(uint8_t code, Operation operation, bool is_first, bool is_last, uint8_t extras) {
    Opcode& opcode = by_code[code] = {operation, is_first, is_last, extras};
    for (int bit = 0; const int bytes : {8, 16, int{kAtomicBytes}, 4, 8, 4, 16})
      opcode.extra_bytes += extras >> bit++ & 1 ? bytes : 0;
    codes[static_cast<int>(operation)][is_first][is_last][(extras & kImm) != 0] = code;
  }

  // First, middle, last, last with an immediate, only, and only with one.
  constexpr void add_six(uint8_t code, Operation operation, uint8_t of_first) {
    add(code, operation, true, false, of_first);
    add(code + 1, operation, false, false, 0);
    add(code + 2, operation, false, true, 0);
    add(code + 3, operation, false, true, kImm);
    add(code + 4, operation, true, true, of_first);
    add(code + 5, operation, true, true, of_first | kImm);
  }

  constexpr Opcodes() {
    add_six(0, Operation::kSend, 0);
    add_six(6, Operation::kWrite, kReth);
    for (int code = 0; code < 12; ++code) by_code[kUnreliable + code] = by_code[code];
    add(12, Operation::kRead, true, true, kReth);
    add(13, Operation::kReadResponse, true, false, kAeth);
    add(14, Operation::kReadResponse, false, false, 0);
    add(15, Operation::kReadResponse, false, true, kAeth);
    add(16, Operation::kReadResponse, true, true, kAeth);
    add(17, Operation::kAcknowledge, true, true, kAeth);
    add(18, Operation::kAtomicResponse, true, true, kAeth | kAtomicAck);
    add(19, Operation::kCompareSwap, true, true, kAtomicEth);
    add(20, Operation::kFetchAdd, true, true, kAtomicEth);
    add(0x64, Operation::kDatagram, true, true, kDeth);
    add(0x65, Operation::kDatagram, true, true, kDeth | kImm);
    add(0x81, Operation::kCongestion, true, true, kCnp);
    for (int kind = NIC_KINDS - NIC_OWN; kind-- > 0;)
      add(kFirstOwnOpcode + kind, Operation::kOwn, true, true, 0);
  }

  Opcode by_code[256] = {};
  uint8_t codes[static_cast<int>(Operation::kOwn) + 1][2][2][2] = {};
};
constexpr Opcodes kOpcodes;

uint32_t swapped(uint32_t value) { return __builtin_bswap32(value); }
uint64_t swapped(uint64_t value) { return __builtin_bswap64(value); }

// Big-endian.
template <class T>
void put(char*& to, T value) {
  value = swapped(value);
  std::memcpy(std::exchange(to, to + sizeof value), &value, sizeof value);
}
template <class T>
T get(const char*& from) {
  T value;
  std::memcpy(&value, std::exchange(from, from + sizeof value), sizeof value);
  return swapped(value);
}

// Shows `field` each number of the extra headers, in order. An immediate is in network byte order already.
void visit_extras(uint8_t extras, auto& header, const auto& field) {
  if (extras & kDeth) field(header.key), field(header.source_pair);
  if (extras & (kReth | kAtomicEth)) field(header.address), field(header.key);
  if (extras & kReth) field(header.length);
  if (extras & kAtomicEth) field(header.operand), field(header.compare);
  if (extras & kAeth) field(header.messages_done);
  if (extras & kAtomicAck) field(header.operand);
  if (extras & kImm) field(header.immediate);
}

void write_extras(const Opcode& opcode, Header header, char* to) {
  header.messages_done = header.syndrome << 24 | (header.messages_done & 0xff'ffff);
  header.immediate = swapped(header.immediate);
  visit_extras(opcode.extras, header, [&](auto value) { put(to, value); });
  if (opcode.extras & kCnp) std::memset(to, 0, opcode.extra_bytes);
}

void read_extras(const Opcode& opcode, const char* from, Header& header) {
  visit_extras(opcode.extras, header, [&]<class T>(T& value) { value = get<T>(from); });
  if (opcode.extras & kAeth) header.syndrome = header.messages_done >> 24;
  header.immediate = swapped(header.immediate);
}

// Returns its length, or 0 if there is none. No opcode is the first byte of its magic number.
uint32_t read_telemetry(const char* from, uint32_t room, nic_device& device) {
  const auto& block = *reinterpret_cast<const TelemetryHeader*>(from);
  const uint32_t bytes = sizeof block + block.capacity * sizeof(TelemetryHop);
  if (block.magic != TelemetryHeader::kMagic || bytes > room) return 0;
  device.route = block.path;
  device.hop_count = std::min<uint32_t>({block.count, block.capacity, NIC_HOPS_MAX});
  for (uint32_t i = 0; i < device.hop_count; ++i) {
    const TelemetryHop& hop = reinterpret_cast<const TelemetryHop*>(&block + 1)[i];
    device.hops[i] = {hop.time_ns, hop.wire_bytes_sent, hop.queue_bytes, hop.rate_mbps};
  }
  return bytes;
}

uint32_t telemetry_bytes(uint32_t hops) {
  return hops == 0 ? 0 : sizeof(TelemetryHeader) + hops * sizeof(TelemetryHop);
}

uint32_t place_of_base(const char* packet) {
  const auto& block = *reinterpret_cast<const TelemetryHeader*>(packet + kOuterBytes);
  return kOuterBytes + (block.magic == TelemetryHeader::kMagic ? telemetry_bytes(block.capacity) : 0);
}

}  // namespace

Payload payload_of(const Frames& frames, Body parts, uint32_t header_bytes, uint32_t bytes,
                   ByteView& known_zeros) {
  if (parts.tail == zeros() || bytes == 0) return {bytes};
  if (const SharedBytes* shared = frames.payload_of(parts))
    return {bytes, {shared->get(), bytes}, {}, shared};
  const ByteView first(parts.head + header_bytes,
                       parts.tail ? std::min(bytes, kHeadBytes - header_bytes) : bytes);
  const ByteView second(parts.tail, bytes - first.size());
  const bool is_known =
      second.empty() || (second.data() == known_zeros.data() && second.size() <= known_zeros.size());
  if (!are_zeros(first) || !(is_known || are_zeros(second))) return {bytes, first, second};
  if (!is_known) known_zeros = second;
  return {bytes};
}

uint64_t Payload::hash() const {
  if (shared) return shared->hash;
  if (second.empty()) return first.empty() ? 0 : hash_of(first);
  thread_local Bytes whole;
  return hash_of(whole.assign(first).append(second));
}

void Payload::copy(uint32_t offset, uint32_t count, char* to) const {
  const size_t of_first = offset < first.size() ? first.copy(to, count, offset) : 0;
  if (of_first < count) second.copy(to + of_first, count - of_first, offset + of_first - first.size());
}

uint32_t likely_pair_of(const char* packet, uint32_t bytes) {
  if (bytes < kOuterBytes + kBaseBytes) return 0;
  const uint32_t base = place_of_base(packet);
  if (base + kBaseBytes > std::min(bytes, kHeadBytes)) return 0;
  const char* pair = packet + base + sizeof(uint32_t);
  return get<uint32_t>(pair) & 0xff'ffff;
}

uint32_t extended_header_bytes(uint32_t words, uint32_t telemetry_hops) {
  return kOuterBytes + telemetry_bytes(telemetry_hops) + kBaseBytes + 8 * words + kAtomicBytes;
}

Written write_headers(const Envelope& envelope, const Header& header, char* to) {
  const uint8_t code =
      kOpcodes
          .codes[static_cast<int>(header.operation)][header.is_first][header.is_last][header.has_immediate] +
      (header.operation == Operation::kOwn ? header.syndrome : header.is_unreliable * kUnreliable);
  const Opcode& opcode = kOpcodes.by_code[code];
  const uint32_t padding = -header.payload_bytes % 4;
  char* at = to + kOuterBytes;
  if (const uint32_t bytes = telemetry_bytes(envelope.telemetry_hops)) {
    std::memset(at, 0, bytes);
    *reinterpret_cast<TelemetryHeader*>(at) = {TelemetryHeader::kMagic, uint8_t(envelope.telemetry_hops), 0,
                                               0};
    at += bytes;
  }
  put<uint32_t>(at, code << 24 | header.is_solicited << 23 | kMigrated | padding << 20 | kDefaultPartition);
  put<uint32_t>(at, (opcode.extras & kCnp ? kBecn : 0) | (envelope.waited ? kTimed : 0) |
                        envelope.words.size() << 24 | header.pair);
  put<uint32_t>(at, header.wants_ack << 31 | header.timeout % 32 << 25 | header.is_about_responses << 24 |
                        (header.psn & 0xff'ffff));
  for (const uint64_t word : envelope.words) put(at, word);
  if (envelope.waited) put<uint32_t>(at, *envelope.waited / 1ns);
  if (opcode.extras != 0) write_extras(opcode, header, at);

  const uint32_t header_bytes = at + opcode.extra_bytes - to;
  const uint16_t bytes = header_bytes + header.payload_bytes + padding + kIcrcBytes;
  *reinterpret_cast<IpHeader*>(to) = {IpHeader::kPlain,
                                      envelope.tos,
                                      bytes,
                                      0,
                                      IpHeader::kDontFragment,
                                      contract::kDefaultTtl,
                                      contract::kProtocolUdp,
                                      IpHeader::kOfRdmaNic,
                                      envelope.source,
                                      envelope.destination};
  *reinterpret_cast<UdpHeader*>(to + sizeof(IpHeader)) = {envelope.source_port,
                                                          envelope.is_extended ? kExtendedPort : kRocePort,
                                                          uint16_t(bytes - sizeof(IpHeader)), 0};
  return {header_bytes, bytes};
}

void add_to_first_word(char* reply, uint64_t amount) {
  char* to = reply + kOuterBytes + kBaseBytes;
  const char* from = to;
  put(to, get<uint64_t>(from) + amount);
}

uint32_t bytes_through_waits(ByteView packet) {
  const uint32_t base = packet.size() < kOuterBytes + kBaseBytes ? kOuterBytes : place_of_base(packet.data());
  if (base + kBaseBytes > packet.size()) return 0;
  const uint32_t end = base + kBaseBytes + 8 * (packet[base + sizeof(uint32_t)] & 31) + kWaitsBytes;
  return end <= packet.size() ? end : 0;
}

void add_wait(char* packet, uint32_t bytes, VirtualTime from, VirtualTime to) {
  const uint32_t end = bytes_through_waits({packet, bytes});
  if (end == 0) return;
  char* field = packet + end - kWaitsBytes;
  const char* before = field;
  put<uint32_t>(field, get<uint32_t>(before) + to_ns(to) - to_ns(from));
}

uint32_t read_headers(Body parts, uint32_t bytes, bool is_trimmed, Header& header, nic_device& device) {
  if (bytes < kOuterBytes + kBaseBytes) return 0;
  const char* at = parts.head + kOuterBytes;
  const char* const end = parts.head + std::min(bytes, kHeadBytes);
  device.hop_count = 0;
  at += read_telemetry(at, end - at - kBaseBytes, device);
  const uint32_t lead = get<uint32_t>(at), pair = get<uint32_t>(at), psn = get<uint32_t>(at);
  const Opcode& opcode = kOpcodes.by_code[lead >> 24];
  header = {.operation = opcode.operation,
            .is_first = opcode.is_first,
            .is_last = opcode.is_last,
            .has_immediate = (opcode.extras & kImm) != 0,
            .is_solicited = (lead >> 23 & 1) != 0,
            .wants_ack = psn >> 31 != 0,
            .is_timed = (pair & kTimed) != 0,
            .is_about_responses = (psn >> 24 & 1) != 0,
            .syndrome = uint8_t((lead >> 24) - kFirstOwnOpcode),
            .timeout = static_cast<uint8_t>((psn >> 25) % 32),
            .is_unreliable = (lead >> 24) / kUnreliable == 1,
            .pair = pair & 0xff'ffff,
            .psn = psn & 0xff'ffff};
  const uint32_t words = pair >> 24 & 31;
  const uint32_t header_bytes =
      at - parts.head + 8 * words + kWaitsBytes * header.is_timed + opcode.extra_bytes;
  const uint32_t overhead = header_bytes + (lead >> 20 & 3) + kIcrcBytes;
  if (opcode.operation == Operation::kNone || words > NIC_WORDS_MAX) return 0;
  device.in.word_count = words;
  for (uint32_t i = 0; i < words; ++i) device.in.words[i] = end - at >= 8 ? get<uint64_t>(at) : 0;
  device.in.waited = header.is_timed && end - at >= kWaitsBytes ? to_ps(get<uint32_t>(at) * 1ns) : 0;
  if (is_trimmed) return at - parts.head;
  if (overhead > bytes || header_bytes > kHeadBytes) return 0;
  if (opcode.extras != 0) read_extras(opcode, at, header);
  header.payload_bytes = bytes - overhead;
  return header_bytes;
}

UsualHeaders read_usual_headers(const char* head, uint32_t bytes, nic_device& device) {
  const auto lead_of = [](Operation operation, bool is_whole) -> uint32_t {
    return kOpcodes.codes[static_cast<int>(operation)][is_whole][is_whole][false] << 24 | kMigrated |
           kDefaultPartition;
  };
  constexpr uint32_t kAethBytes = 4;
  const uint32_t room = std::min(bytes, kHeadBytes);
  if (room < kOuterBytes + kBaseBytes) return {};
  const char* at = head + kOuterBytes;
  device.hop_count = 0;
  at += read_telemetry(at, room - kOuterBytes - kBaseBytes, device);
  const uint32_t lead = get<uint32_t>(at), pair = get<uint32_t>(at), psn = get<uint32_t>(at);
  const bool is_ack = lead == lead_of(Operation::kAcknowledge, true);
  const uint32_t words = pair >> 24, header_bytes = at - head + 8 * words + kAethBytes * is_ack;
  if ((!is_ack && lead != lead_of(Operation::kWrite, false)) || words > NIC_WORDS_MAX ||
      (psn >> 24 & 0x7f) != 0 || header_bytes + kIcrcBytes > room)
    return {};
  for (uint32_t i = 0; i < words; ++i) device.in.words[i] = get<uint64_t>(at);
  if (is_ack && static_cast<uint8_t>(*at) != kAccepted) return {};
  device.in.word_count = words;
  device.in.waited = 0;
  return {header_bytes,  bytes - header_bytes - kIcrcBytes, pair & 0xff'ffff, psn & 0xff'ffff, is_ack,
          psn >> 31 != 0};
}

// The fields that switches may change count as ones, and so does InfiniBand's absent link header.
void finish_icrc(Bytes& packet) {
  constexpr size_t kLinkHeaderBytes = 8;
  if (packet.size() < kOuterBytes + kBaseBytes + kIcrcBytes) return;
  Bytes covered = Bytes(kLinkHeaderBytes, '\xff') + packet.substr(0, packet.size() - kIcrcBytes);
  for (const size_t at : {1, 8, 10, 11, 26, 27, 32}) covered[kLinkHeaderBytes + at] = '\xff';
  const uint32_t icrc = crc32(0, reinterpret_cast<const uint8_t*>(covered.data()), covered.size());
  std::memcpy(&packet[packet.size() - kIcrcBytes], &icrc, sizeof icrc);
}

}  // namespace slowlight::rdma
