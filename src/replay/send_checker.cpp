#include "replay/send_checker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/call_log.hpp"

namespace slowlight::replay {
namespace {

constexpr size_t kShownPacketBytes = 16;

std::string describe(const supervisor::RecordedPacket* packet, size_t offset) {
  if (packet == nullptr) return "nothing";
  std::string text = fmt::format("at {} s, {} bytes to h{}", format_instant(packet->time), packet->bytes,
                                 host_of(packet->peer));
  if (offset < packet->stored.size()) text += fmt::format("; from byte {}:", offset);
  for (const unsigned char byte :
       packet->stored.substr(std::min(offset, packet->stored.size()), kShownPacketBytes)) {
    text += fmt::format(" {:02x}", byte);
  }
  return text;
}

}  // namespace

void SendChecker::check(const supervisor::RecordedPacket& sent) {
  if (expected_.empty()) return note(nullptr, &sent);
  const supervisor::RecordedPacket& recorded = expected_.front();
  if (recorded.time != sent.time || recorded.hash != sent.hash || recorded.nic != sent.nic)
    note(&recorded, &sent);
  if (!difference_) ++matched_;
  expected_.pop_front();
}

void SendChecker::check_none_missing(VirtualTime time) {
  for (; !expected_.empty() && expected_.front().time < time; expected_.pop_front())
    note(&expected_.front(), nullptr);
}

void SendChecker::note(const supervisor::RecordedPacket* recorded,
                       const supervisor::RecordedPacket* replayed) {
  if (difference_) return;
  size_t offset = SIZE_MAX;
  std::string hint;
  if (recorded != nullptr && replayed != nullptr && recorded->hash != replayed->hash) {
    offset = std::ranges::mismatch(recorded->stored, replayed->stored).in1 - recorded->stored.begin();
    if (recorded->stored == replayed->stored)
      hint = fmt::format("\n  Their bytes differ beyond the first {}.", offset);
  }
  difference_ = fmt::format("The first send that differs is packet {}:\n  recorded: {}\n  replayed: {}{}",
                            matched_, describe(recorded, offset), describe(replayed, offset), hint);
}

}  // namespace slowlight::replay
