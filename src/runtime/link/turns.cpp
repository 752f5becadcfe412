// Taking turns with the worker. A host that pauses says so in its port, and its process sleeps on a doorbell.
// Of a host's processes, only the one that paused listens there.
#include <algorithm>
#include <cstring>

#include "runtime/link/self.hpp"

namespace slowlight::runtime::link {
namespace {

// A record's size must not depend on how full the journal is, since the digest covers the records.
constexpr size_t kJournalPieceBytes = 64 << 10;

ProgramEnd ending(uint32_t program, int status, const greg_t* registers) {
  ProgramEnd result{program, status, self.process, registers != nullptr};
  if (registers) memcpy(result.registers, registers, sizeof result.registers);
  return result;
}

}  // namespace

Port& port() { return *self.port; }

[[gnu::hot]] void announce(Pause why) {
  Port& port = *self.port;
  port.pause = why;
  asm volatile("sfence" ::: "memory");  // for stream_lines
  __atomic_store_n(&port.state, Port::kPaused, __ATOMIC_SEQ_CST);
  const uint32_t listener = __atomic_load_n(&port.listener, __ATOMIC_SEQ_CST);
  if (listener - 1 >= self.threads) return;
  const uint64_t one = 1;
  real_syscall(SYS_write, protocol::kFirstThreadDoorbellFd + listener - 1, &one, sizeof one);
}

[[gnu::hot]] void end_activation() { park(Pause::kDone); }

std::string_view pause(Pause why, std::string_view message, std::string_view more) {
  Port& port = *self.port;
  char* text = reinterpret_cast<char*>(port.at(block::kMessage.offset));
  size_t bytes = message.copy(text, block::kMessage.bytes);
  bytes += more.copy(text + bytes, block::kMessage.bytes - bytes);
  port.message_bytes = bytes;
  park(why);
  return {text, port.message_bytes};
}

void flush() { pause(Pause::kFlush, {}); }

void journal(JournalRecord::Kind kind, std::string_view path, uint64_t offset, std::string_view data) {
  Port& port = *self.port;
  port.footprint.set(Footprint::kJournal, port.at(block::kJournal.offset), 128);
  do {
    const size_t piece = std::min(data.size(), kJournalPieceBytes);
    const JournalRecord record{port.now, offset, static_cast<uint32_t>(piece),
                               static_cast<uint16_t>(path.size()), kind};
    if (port.journal_bytes + record.bytes() > block::kJournal.bytes) flush();
    char* to = reinterpret_cast<char*>(port.at(block::kJournal.offset + port.journal_bytes));
    memcpy(to, &record, sizeof record);
    to += sizeof record;
    to += path.copy(to, path.size());
    data.copy(to, piece);
    port.journal_bytes += record.bytes();
    if (kind < JournalRecord::Kind::kTcpSample) port.output_bytes += piece;
    data.remove_prefix(piece);
    if (kind == JournalRecord::Kind::kWrite) offset += piece;
  } while (!data.empty());
}

std::string_view ask_files(std::string_view request) { return pause(Pause::kFiles, request); }

std::string_view ask_debugger(std::string_view event) { return pause(Pause::kDebug, event); }

std::optional<translation::Reply> ask_translator(translation::Request request, std::string_view bytes) {
  request.generation = translation::cache_header().generation;
  translation::Reply reply;
  memcpy(&reply, pause(Pause::kTranslate, bytes_of(request), bytes).data(), sizeof reply);
  return request.generation == translation::cache_header().generation ? std::optional(reply) : std::nullopt;
}

void program_ended(uint32_t program, int status, const greg_t* registers, std::string_view descendant,
                   bool ignores_starts) {
  ProgramEnd end = ending(program, status, registers);
  end.ignores_starts = ignores_starts;
  pause(Pause::kProgramEnded, bytes_of(end), descendant);
}

void fail(std::string_view reason, const greg_t* registers) {
  for (;;) pause(Pause::kFailed, bytes_of(ending(0, 0, registers)), reason);
}

void exhausted(std::string_view action, int error) {
  for (;;) pause(Pause::kExhausted, bytes_of(ending(0, error, nullptr)), action);
}

}  // namespace slowlight::runtime::link
