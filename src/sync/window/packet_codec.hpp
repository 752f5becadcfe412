// Descriptors between two machines, at 5 to 9 bytes in place of 48. Both ends keep the same small table of
// each flow's last packet, and only what differs from it is sent. It performs no I/O.
#pragma once

#include <vector>

#include "fabric/packet.hpp"
#include "transport/compact.hpp"

namespace slowlight::window {

// One end of one direction of a connection.
class PacketCodec {
 public:
  // The table is sized by the number of partitions: the more there are, the fewer flows each pair shares.
  explicit PacketCodec(uint32_t partitions);

  // A place in a Parcel.
  struct Cursor {
    size_t packet = 0, extension = 0;
  };

  // Appends one record, of about `bytes` at most, with the packets from `at` on, and moves `at` past them.
  void encode(const Parcel& parcel, Cursor& at, size_t bytes, Bytes& out);

  // Appends one record's packets. Throws WireError.
  void decode(transport::CompactReader& in, Parcel& parcel);

 private:
  struct alignas(64) Entry : Packet {};

  // Of the last packet, of whichever flow.
  struct Trail {
    uint64_t time_ps = 0, gap_ps = 0;  // since the one before it
    uint32_t element = 0;
    uint16_t slot = 0;
  };

  size_t slots_;
  std::vector<Entry> table_;  // made at first use: most pairs of a large run exchange no packets
  Trail trail_;
};

}  // namespace slowlight::window
