// A host's commands on their way to its NICs. It believes nothing in them, and joins each with its bytes.
#pragma once

#include <cstring>
#include <optional>
#include <span>

#include "contract/rdma.hpp"
#include "rdma/content.hpp"
#include "rdma/few.hpp"

namespace slowlight::rdma {

using namespace contract::rdma;

using Pieces = Few<Piece, 1>;

// What a NIC wants some bytes for. The pair may be gone, or reset, by the time that they come.
struct Purpose {
  uint64_t life = 0;   // of the pair
  int64_t number = 0;  // of the message in its stream, or of an atomic's packet
  uint32_t pair = 0;
  enum : uint32_t { kRequest, kResponse, kAtomic } kind = kRequest;
};

struct Command {
  VirtualTime time;  // on the host's clock
  Kind kind{};       // Kind::kFetched stands for a whole answer
  uint8_t nic = 0;
  Few<char, sizeof(PostSend) + sizeof(Piece)> record;
  Purpose purpose;
  Content content;

  template <class T>
  T as() const {
    T fields;
    std::memcpy(static_cast<void*>(&fields), record.begin(), sizeof fields);
    return fields;
  }

  // That it is about, or 0. Only for the frequent kinds.
  uint32_t pair() const {
    return kind == Kind::kSetPair       ? as<SetPair>().pair
           : kind == Kind::kDestroyPair ? as<DestroyPair>().pair
           : kind == Kind::kPostSend    ? as<PostSend>().pair
                                        : purpose.pair;
  }

  template <class T>
  Pieces pieces_after() const {
    return {record.begin() + sizeof(T), (record.size() - sizeof(T)) / sizeof(Piece)};
  }

  void serialize(auto& archive) { archive(time, kind, nic, record, as_bytes(purpose), content); }
};

uint64_t length_of(const Pieces& pieces);

class Commands {
 public:
  // Reads a list that a guest may be changing. False if it makes no sense, or has a time outside `period`.
  bool take(ByteView list, Period period, uint32_t nics);

  // The host's next so many Fetched bytes, after those that are awaited already, are one answer.
  void await(uint8_t nic, const Purpose& purpose, uint32_t bytes) {
    awaited_.push({.kind = Kind::kFetched, .nic = nic, .purpose = purpose, .content = Content(bytes)});
  }

  // In place of await() and the host's answer, while nothing else is awaited.
  void answer_with_zeros(VirtualTime time, uint8_t nic, const Purpose& purpose, uint32_t bytes) {
    whole_.push({last_ = time, Kind::kFetched, nic, {}, purpose, Content(bytes)}).content.append_zeros(bytes);
  }

  // Whether the host has said that this memory is zeros. See Sealed.
  bool is_sealed(uint8_t nic, const Piece& piece) const;
  void forget_seals() { seals_.clear(); }

  VirtualTime next() const { return whole_.empty() ? kNever : whole_.front().time; }
  Command& first() { return whole_.front(); }
  void drop_first() { whole_.drop(); }
  std::span<const Command> waiting() { return {whole_.begin(), whole_.end()}; }

  void serialize(auto& archive) { archive(whole_, carrying_, awaited_, last_); }

 private:
  bool take_data(ByteView record, Queue<Command>& waiting);
  bool take_seal(ByteView record);
  bool take_other(const Record& head, ByteView record);

  Queue<Command> whole_;
  Queue<Command> carrying_;  // a send whose bytes have not all come
  Queue<Command> awaited_;
  VirtualTime last_;
  std::vector<Sealed> seals_;  // no checkpoint has them, since the host tells them again
};

}  // namespace slowlight::rdma
