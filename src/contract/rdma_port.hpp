// Where a host's runtime and its worker hand each other the lists of contract/rdma.hpp. Usable without libc.
#pragma once

#include "contract/rdma_sockets.hpp"

namespace slowlight::contract::rdma {

// The Placements that wake the host at their own times, for a guest that spins on memory.
struct Watch {
  using Plain = void;

  uint64_t begin = 0, end = 0;  // those that touch these addresses, under any key
  uint64_t zeros_too = 0;       // otherwise only those that hold another byte

  constexpr bool covers(const Piece& to, bool is_zeros) const {
    return to.address < end && to.address + to.bytes > begin && (zeros_too != 0 || !is_zeros);
  }
};

// All of block::kRdma. No checkpoint holds it, since it means nothing between activations.
struct RdmaPort {
  static RdmaPort& of(Port& port) { return *reinterpret_cast<RdmaPort*>(port.at(block::kRdma.offset)); }

  // Lists a command with room for `more` bytes after it. Null if link::flush() has to come first.
  template <class T>
  T* add(VirtualTime now, uint8_t nic, uint32_t more = 0) {
    const Record record{now, static_cast<uint32_t>(sizeof(T)) + more, T::kKind, nic};
    if (record.padded_bytes() > sizeof commands - command_bytes) return nullptr;
    T* command = reinterpret_cast<T*>(commands + command_bytes);
    *command = {};
    static_cast<Record&>(*command) = record;
    command_bytes += record.padded_bytes();
    return command;
  }

  // Set by the worker for each activation.
  const uint8_t* events;
  uint32_t event_bytes;

  uint32_t command_bytes;  // raised by the host, and emptied by the worker at every pause
  Watch watch;             // set by the host at the end of every activation
  uint32_t blanks_known;   // the host's own: a bit for each NIC of which it remembers sealed memory
  uint32_t has_unsealed;  // set by the host to take back all Sealed, and cleared by the worker at every pause
  uint8_t commands[block::kRdma.bytes - 48];
};

static_assert(sizeof(RdmaPort) == block::kRdma.bytes);

}  // namespace slowlight::contract::rdma
