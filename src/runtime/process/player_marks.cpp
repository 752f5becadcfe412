#include "runtime/player_marks.hpp"

#include <algorithm>

#include "base/guest_paths.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

std::span<const ProgramConfig> all_programs() {
  return {link::port().config.programs, link::port().config.program_count};
}

nic::DatagramOwners& datagram_owners() { return this_host().devices[0].nic.goodput().owners(); }

void leave_mark(JournalRecord::Kind change, std::string_view name, std::string_view data) {
  link::journal(change, (Text() << name << this_process().program).view(), 0, data);
}

}  // namespace

void mark_opener(const Node& file) {
  if (file.name == kNewBytesFile && file.parent == file_system().working_folder)
    datagram_owners().note_reporter(this_process().program);
}

void mark_writer(const Node& file, std::string_view bytes) {
  if (all_programs().size() < 2 || file.parent != file_system().working_folder) return;
  if (link::port().config.has_traffic && file.name == kCarriedFile)
    leave_mark(JournalRecord::Kind::kAppend, kCarriedByFile, bytes);
  if (file.name == kCountersFile) leave_mark(JournalRecord::Kind::kAppend, kCountersByFile, bytes);
}

void mark_datagram_user(uint8_t protocol) {
  const uint32_t program = this_process().program;
  if (all_programs()[program].plays_flows && datagram_owners().note_players_socket(program, protocol) &&
      std::ranges::count(all_programs(), true, &ProgramConfig::plays_flows) > 1)
    leave_mark(JournalRecord::Kind::kCreate, kDatagramsByFile, {});
}

void mark_udp_port(uint16_t port, bool is_peers) {
  if (port != 0 && link::port().config.has_traffic && !all_programs()[this_process().program].plays_flows)
    datagram_owners().note_others_port(port, is_peers);
}

}  // namespace slowlight::runtime
