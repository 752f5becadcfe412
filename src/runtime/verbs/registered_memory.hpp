// Memory that a device may read and write. It stays where it is, so a checkpoint needs nothing more, and a
// child of fork gets its own copy, as in Linux.
//
// Only its own real process can reach it, and events run in whichever has the turn. But a process cannot look
// at its private memory until it runs, so stores wait in a log until then. Anything else changes process.
#pragma once

#include "freestanding/vector.hpp"
#include "runtime/fs/node.hpp"
#include "runtime/verbs/objects.hpp"
#include "runtime/verbs/pins.hpp"

namespace slowlight::runtime::verbs {

struct Registration final : ObjectOf<ObjectKind::kRegistration>, ListNode<Registration> {
  // 0 or an error, for the running process's memory.
  static long check(const ib_uverbs_reg_mr& request);

  Registration(Domain& domain, const ib_uverbs_reg_mr& request);
  ~Registration() override;

  bool revoke() override;

  // Null unless that key covers all of the piece.
  static Registration* covering(uint8_t device, const rdma::Piece& piece);

  Use<Domain> domain;
  const uint64_t first_address, length;  // as work requests have them
  Pins pins;
  bool is_shared = std::ranges::any_of(pins, &Pin::file);  // with other processes, in part at least
};

class RegisteredMemory {
 public:
  // `bytes` is null for zeros.
  void store(uint8_t device, const rdma::Piece& to, const uint8_t* bytes);

  // Lists the bytes as Data records like `pattern`.
  static void send(const rdma::Piece& from, const rdma::Record& pattern);

  static void run_atomic(const rdma::Atomic& atomic);

  // Makes the stores that wait for the running process.
  void catch_up();

  // See Rdma.
  void keep_pages(uint64_t begin, uint64_t end);
  void keep_pages(const Node& file, uint64_t offset);
  bool pins_any(uint64_t begin, uint64_t end) const;
  void move_pages(uint64_t begin, uint64_t end, uint64_t destination);
  void lend_pages(const Mapping& lent);
  void take_back_pages(const Mapping& lent);

  List<Registration, Registration> registrations;

 private:
  struct LoggedStore {
    rdma::Piece to;
    uint8_t device;
    bool is_zeros;
  };

  // Registered memory that is sealed, so that to store zeros there changes nothing.
  struct Blank {
    uint64_t address, bytes;
    uint32_t key;

    bool holds(const rdma::Piece& piece) const {
      return piece.key == key && piece.bytes <= bytes && piece.address - address <= bytes - piece.bytes;
    }
  };

  void empty_log();

  Blank blanks_[kHostNicsMax] = {};       // by device: see RdmaPort::blanks_known
  AddressSpace* logged_space_ = nullptr;  // whose stores the log holds, if any
  Vector<LoggedStore> log_{arena()};
  Vector<uint8_t> logged_bytes_{arena()};
};

RegisteredMemory& registered_memory();

// Lists Data records like `pattern`. `bytes` is null for zeros.
void send_data(const rdma::Record& pattern, const uint8_t* bytes, uint64_t length);

}  // namespace slowlight::runtime::verbs
