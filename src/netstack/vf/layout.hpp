// The registers, descriptors and messages of Intel's Ethernet Adaptive Virtual Function, as far as we have
// them. All are little-endian.
#pragma once

#include <cstdint>

#include "netstack/endpoint.hpp"

namespace slowlight::netstack::vf {

inline constexpr uint16_t kVendor = 0x8086, kDevice = 0x1889;
inline constexpr uint32_t kQueues = 16;
inline constexpr uint32_t kVectors = kQueues + 1;  // the first is the mailbox's
inline constexpr uint32_t kRegisterBytes = 64 << 10;
inline constexpr uint32_t kRingEntriesMax = 8192;

// The device states these. They are the sizes that most programs assume.
inline constexpr uint32_t kKeyBytes = 40, kTableEntries = 128;

// ---- Registers, of four bytes each.

inline constexpr uint32_t kTransmitTails = 0x0000, kReceiveTails = 0x2000;  // one for each queue
inline constexpr uint32_t kFurtherVectorControls = 0x3800, kFirstVectorControl = 0x5c00;
inline constexpr uint32_t kVectorEnabled = 1;
inline constexpr uint32_t kResetState = 0x8800, kActive = 2;

struct MailRegisters {
  static constexpr uint32_t kEntriesMask = 0x3ff, kEnabled = 1U << 31;  // of `length`
  uint32_t address_low, address_high, length, head, tail;
};
inline constexpr MailRegisters kFromDriver{0x7c00, 0x7800, 0x6800, 0x6400, 0x8400};
inline constexpr MailRegisters kToDriver{0x6c00, 0x6000, 0x8000, 0x7400, 0x7000};

// ---- Packets.

struct TransmitDescriptor {
  enum Type : uint32_t { kData = 0, kContext = 1, kDone = 15 };
  enum Command : uint32_t {
    kLast = 0x1,
    kReportDone = 0x2,
    kInsertTag = 0x8,
    kIpChecksum = 0x60,  // both bits
    kTcpChecksum = 0x100,
    kUdpChecksum = 0x300,
    kAnyChecksum = 0x300,
  };
  enum ContextCommand : uint32_t { kSegment = 0x1, kInsertOuterTag = 0x4 };

  uint32_t type() const { return word & 15; }
  uint32_t command() const { return word >> 4 & 0xfff; }
  uint32_t bytes() const { return word >> 34 & 0x3fff; }
  uint32_t segment_bytes() const { return word >> 50; }            // of a context
  bool is_tunnelled() const { return (address & 0xffffff) != 0; }  // likewise

  uint64_t address;
  uint64_t word;
};

struct ReceiveDescriptor {
  static constexpr uint64_t kDone = 1, kLast = 2, kChecked = 8, kHashed = 3 << 12;
  static constexpr uint64_t kBadIpChecksum = 1 << 22, kBadBodyChecksum = 1 << 23;
  static constexpr uint32_t kTypeShift = 30, kBytesShift = 38, kHashShift = 32;

  uint64_t address;  // gives way to the hash
  uint64_t status;
  uint64_t unused[2];
};

// What a descriptor calls a kind of packet, and the bit by which the driver has that kind hashed.
struct PacketKind {
  uint8_t type, hash_bit;
  bool hashes_ports;
};
inline constexpr PacketKind kFragment{22, 36, false}, kOtherIp{23, 35, false}, kUdp{24, 31, true},
    kTcp{26, 33, true}, kSctp{27, 34, true}, kIcmp{28, 35, false};
constexpr PacketKind over_ipv6(PacketKind kind) {
  return {static_cast<uint8_t>(kind.type + 66), static_cast<uint8_t>(kind.hash_bit + 10), kind.hashes_ports};
}
inline constexpr uint8_t kArpType = 11;
inline constexpr uint64_t kHashableKinds = 0x3dULL << 31 | 0x3dULL << 41;  // those, and the same of IPv6

// ---- The mailbox, whose messages are those of "virtchnl" 1.1.

struct MailDescriptor {
  static constexpr uint16_t kDone = 3, kHasBuffer = 0x1000;  // flags
  static constexpr uint16_t kFromDriver = 0x801, kToDriver = 0x802;

  uint64_t address() const { return uint64_t{address_high} << 32 | address_low; }

  uint16_t flags, opcode, bytes, error;
  uint32_t operation;
  int32_t status;
  uint32_t unused[2], address_high, address_low;
};

enum class Operation : uint32_t {
  kVersion = 1,
  kReset = 2,
  kGetResources = 3,
  kConfigureQueues = 6,
  kMapVectors = 7,
  kEnableQueues = 8,
  kDisableQueues = 9,
  kAddAddress = 10,
  kRemoveAddress = 11,
  kAddVlan = 12,
  kRemoveVlan = 13,
  kSetPromiscuous = 14,
  kGetCounts = 15,
  kEvent = 17,
  kSetKey = 23,
  kSetTable = 24,
  kGetHashableKinds = 25,
  kSetHashedKinds = 26,
  kStripVlans = 27,
  kKeepVlans = 28,
};

enum class Status : int32_t { kSuccess = 0, kBadParameter = -5, kNotSupported = -64 };

struct Version {
  uint32_t major = 1, minor = 1;
};

struct Resources {
  // Plain Ethernet, an interrupt for the mailbox, the link's speed in Mb/s, VLAN filters, and RSS by
  // messages.
  static constexpr uint32_t kAbilities = 1 << 0 | 1 << 5 | 1 << 7 | 1 << 16 | 1 << 19;

  uint16_t interfaces = 1, queues = kQueues, vectors = kVectors, mtu;
  uint32_t abilities = kAbilities, key_bytes = kKeyBytes, table_entries = kTableEntries;
  uint16_t interface = 1, its_queues = kQueues;
  int32_t its_type = 6;  // SR-IOV
  uint16_t unused = 0;
  MacAddress mac;
};

struct LinkEvent {
  int32_t kind = 1;
  uint32_t megabits_per_second;
  uint32_t is_up = 1;
  int32_t severity = 0;
};

// Begins a message with `count` items: bytes of a key or table, or after four more bytes, QueuePairs.
struct ListHead {
  uint16_t interface, count;
};

struct QueuePair {
  struct {
    uint16_t interface, queue, entries, unused;
    uint64_t address, unused_address;
  } transmit;
  struct {
    uint16_t interface, queue;
    uint32_t entries, unused, buffer_bytes, frame_bytes_max, unused_flags;
    uint64_t address, unused_split;
  } receive;
};

struct QueueChoice {
  uint32_t interface, receive, transmit;  // a bit for each queue
};

// These follow a count of two bytes.
struct VectorMap {
  uint16_t interface, vector, receive_queues, unused[3];
};

struct Counts {
  uint64_t received_bytes, received, unused_received[2], missed, unknown;
  uint64_t sent_bytes, sent, unused_sent[3], refused;
};

static_assert(sizeof(MailDescriptor) == 32 && sizeof(Resources) == 36 && sizeof(QueuePair) == 64 &&
              sizeof(VectorMap) == 12 && sizeof(Counts) == 96);

}  // namespace slowlight::netstack::vf
