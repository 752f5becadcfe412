#include "runtime/player_marks.hpp"

#include <algorithm>

#include "base/guest_paths.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/guest_memory.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {

using contract::NewBytesRing;

struct NewBytesWatch {
  const File* file;
  int thread;
  uintptr_t ring;
  uint64_t taken = 0;
  NewBytesWatch* next;
};

namespace {

std::span<const ProgramConfig> all_programs() {
  return {link::port().config.programs, link::port().config.program_count};
}

nic::GoodputMeter& goodput_meter() { return this_host().devices[0].nic.goodput(); }
nic::DatagramOwners& datagram_owners() { return goodput_meter().owners(); }

// A socket may close outside any thread.
VirtualTime time_of_reader() { return current.thread ? time_reached(this_thread()) : now(); }

void count_new_row(const NewBytesRing::Row& row) {
  const HostConfig& config = link::port().config;
  if (row.source >= config.host_count || row.source == config.id || row.time_ns < to_ns(config.uptime))
    return;
  goodput_meter().count_report(time_from_ns(std::min(row.time_ns - to_ns(config.uptime), to_ns(kNever) - 1)),
                               {nic_of(HostId{row.source}), row.source_port, row.destination_port},
                               row.bytes);
}

// Nothing tells any more whose ancestor one was that has ended.
bool may_be_ancestor(int pid) {
  const Process* const process = find_process(pid);
  if (process == nullptr || process->state == Process::State::kZombie) return true;
  const Process* above = this_process().parent;
  while (above != nullptr && above != process) above = above->parent;
  return above != nullptr;
}

void leave_mark(JournalRecord::Kind change, std::string_view name, std::string_view data) {
  link::journal(change, (Text() << name << this_process().program).view(), 0, data);
}

}  // namespace

void mark_opener(const Node& file) {
  if (file.name == kNewBytesFile && file.parent == file_system().working_folder)
    datagram_owners().note_reporter(this_process().program);
}

void mark_writer(const Node& file, std::string_view bytes) {
  if (file.parent != file_system().working_folder) return;
  const bool reports_load = link::port().config.has_traffic && file.name == kCarriedFile;
  if (reports_load && !goodput_meter().count_reporter(this_process().pid)) {
    goodput_meter().streams().for_each_process([](int pid) {
      if (may_be_ancestor(pid)) goodput_meter().count_late_streams(pid);
    });
  }
  if (all_programs().size() < 2) return;
  if (reports_load) leave_mark(JournalRecord::Kind::kAppend, kCarriedByFile, bytes);
  if (file.name == kCountersFile) leave_mark(JournalRecord::Kind::kAppend, kCountersByFile, bytes);
}

bool mark_datagram_user(uint32_t protocol, bool is_linuxs) {
  if (!link::port().config.has_traffic) return false;
  const uint32_t program = this_process().program;
  const auto players = std::ranges::count(all_programs(), true, &ProgramConfig::plays_flows);
  if (datagram_owners().note_socket(program, all_programs()[program].plays_flows, protocol) && players > 1)
    leave_mark(JournalRecord::Kind::kCreate, kDatagramsByFile, {});
  return players != 0 && (goodput_meter().has_others() || is_linuxs);
}

bool mark_stream_user() {
  return link::port().config.has_traffic && goodput_meter().streams().note_socket(this_process().pid);
}

void mark_uncounted_sender() {
  if (all_programs().size() > 1 && datagram_owners().note_sender(this_process().program))
    leave_mark(JournalRecord::Kind::kCreate, kUncountedByFile, {});
}

void mark_port(File& socket, uint16_t port) {
  if (socket.port_owner == File::PortOwner::kStream) {
    if ((socket.noted_port = port) != 0) goodput_meter().streams().take_port(port, this_process().pid);
    return;
  }
  const bool plays = socket.port_owner == File::PortOwner::kPlayer;
  if (socket.noted_port == port) return;
  if (socket.noted_port != 0) {
    datagram_owners().free_port(socket.noted_port, plays);
    if (!datagram_owners().is_players_port(socket.noted_port)) mark_datagram_read(socket, UINT64_MAX);
  }
  if ((socket.noted_port = port) != 0) datagram_owners().take_port(port, plays);
}

void mark_datagram_read(const File& socket, uint64_t bytes) {
  goodput_meter().note_read(socket.noted_port, bytes, time_of_reader());
}

void mark_stream_read(uint16_t port, uint64_t bytes) {
  goodput_meter().note_stream_read(port, bytes, time_of_reader());
}

void watch_new_bytes(const File& file, uintptr_t ring) {
  if (!goodput_meter().tabulates()) return;
  goodput_meter().note_ring();
  forget_new_bytes(file);
  NewBytesWatch*& first = this_host().new_bytes;
  first = arena().create<NewBytesWatch>(NewBytesWatch{&file, this_thread().tid, ring, 0, first});
}

void forget_new_bytes(const File& file) {
  NewBytesWatch** watch = &this_host().new_bytes;
  while (*watch && (*watch)->file != &file) watch = &(*watch)->next;
  if (*watch) arena().destroy(std::exchange(*watch, (*watch)->next));
}

[[gnu::cold, gnu::noinline]] void take_new_bytes() {
  for (NewBytesWatch* watch = this_host().new_bytes; watch; watch = watch->next) {
    if (watch->thread != this_thread().tid) continue;
    const auto [ring, passed] = guest_readable(GuestPtr<const NewBytesRing>(watch->ring));
    if (!passed) continue;
    const uint64_t count = ring->count;
    for (uint64_t left = std::min<uint64_t>(count - std::exchange(watch->taken, count), NewBytesRing::kRows);
         left != 0; --left)
      count_new_row(ring->rows[(count - left) % NewBytesRing::kRows]);
  }
}

}  // namespace slowlight::runtime
