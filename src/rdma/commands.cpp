#include "rdma/commands.hpp"

#include "contract/rdma_sockets.hpp"

namespace slowlight::rdma {
namespace {

// 0 unless it is one of these.
template <class... T>
uint32_t size_among(Kind kind) {
  return ((T::kKind == kind ? sizeof(T) : 0) + ...);
}

}  // namespace

uint64_t length_of(const Pieces& pieces) {
  uint64_t length = 0;
  for (const Piece& piece : pieces) length += piece.bytes;
  return length;
}

bool Commands::take(ByteView list, Period period, uint32_t nics) {
  while (!list.empty()) {
    Record head{};
    list.copy(reinterpret_cast<char*>(&head), sizeof head);
    if (head.bytes > list.size() || head.padded_bytes() > list.size() || head.nic >= nics) return false;
    if (!period.covers(head.time) || head.time < last_) return false;
    last_ = head.time;
    const ByteView record = list.substr(0, head.bytes);
    const bool is_data = head.kind == Kind::kCarried || head.kind == Kind::kFetched;
    if (!(is_data                      ? take_data(record, head.kind == Kind::kCarried ? carrying_ : awaited_)
          : head.kind == Kind::kSealed ? take_seal(record)
                                       : take_other(head, record))) {
      return false;
    }
    list.remove_prefix(head.padded_bytes());
  }
  return true;
}

bool Commands::take_data(ByteView record, Queue<Command>& waiting) {
  Data data{};
  if (record.copy(reinterpret_cast<char*>(&data), sizeof data) != sizeof data || waiting.empty())
    return false;
  const ByteView spelled = record.substr(sizeof data);
  Content& content = waiting.front().content;
  if (data.length > content.missing() || (!spelled.empty() && spelled.size() != data.length)) return false;
  spelled.empty() ? content.append_zeros(data.length) : content.append(spelled);
  if (content.missing() == 0) whole_.push(waiting.pop()).time = last_;
  return true;
}

bool Commands::take_seal(ByteView record) {
  constexpr size_t kSealsMax = 64;
  Sealed seal{};
  if (record.copy(reinterpret_cast<char*>(&seal), sizeof seal) != sizeof seal) return false;
  std::erase_if(seals_, [&](const Sealed& old) { return old.key == seal.key && old.nic == seal.nic; });
  if (seals_.size() == kSealsMax) seals_.erase(seals_.begin());
  seals_.push_back(seal);
  return true;
}

bool Commands::is_sealed(uint8_t nic, const Piece& piece) const {
  return std::ranges::any_of(seals_, [&](const Sealed& seal) {
    return seal.key == piece.key && seal.nic == nic && piece.bytes <= seal.length &&
           piece.address - seal.address <= seal.length - piece.bytes;
  });
}

bool Commands::take_other(const Record& head, ByteView record) {
  const uint32_t bytes =
      size_among<Register, Deregister, SetPair, DestroyPair, QueryPair, QueryPort, ResetPort, SetShared,
                 DestroyShared, Barrier, StampPacket, SentInside, PostReceive, PostSend>(head.kind);
  if (bytes == 0 || record.size() < bytes || record.size() > bytes + kPiecesMax * sizeof(Piece)) return false;
  if (!carrying_.empty()) return false;
  Command& command = whole_.add();
  command.time = head.time;
  command.kind = head.kind;
  command.nic = head.nic;
  command.record = {record.data(), record.size()};
  if (head.kind == Kind::kPostSend && command.as<PostSend>().flags & PostSend::kIsCarried) {
    const uint64_t length = length_of(command.pieces_after<PostSend>());
    if (length > kMessageBytesMax) return whole_.drop_last(), false;
    command.content = Content(length);
  }
  if (command.content.missing() == 0) return true;
  carrying_.push(std::move(command));
  whole_.drop_last();
  return true;
}

}  // namespace slowlight::rdma
