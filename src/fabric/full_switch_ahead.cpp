// A ToR's up ports may run ahead of its others. See engine/head_start.hpp.
#include <algorithm>

#include "fabric/full_switch.hpp"

namespace slowlight {

bool FullSwitch::promises_room(const Influx& influx, VirtualTime until) {
  if (!(coupling_ & kSharesBuffer)) return true;
  if (!is_calm_ && !(is_calm_ = !pauses_anybody())) return false;
  SharedBuffer& buffer = admission_.buffer;
  uint64_t lossy = 0;
  if (buffer.lossless() != UINT8_MAX) {
    const uint32_t up_links = ports_.size() - network_.topology.node(node_).down_links;
    lossy = up_links * influx.on_each + (has_queued() ? lossy_queue_max() : 0);
    for (uint32_t priority = 0; priority < kPriorities; ++priority)
      lossy += (buffer.lossless() >> priority & 1) != 0 ? 0 : influx.from_hosts[priority];
  }
  if (!buffer.surely_admits(ports_.size(), influx.on_each, lossy)) return false;
  buffer.has_refused = false;
  has_room_until_ = std::max(has_room_until_, until);
  return true;
}

// The down ports sit it out.
VirtualTime FullSwitch::run_up_ports(std::span<Packet> arrivals, VirtualTime horizon, Workspace& workspace) {
  const uint32_t down_links = network_.topology.node(node_).down_links;
  thread_local std::vector<Turn> held;
  const auto goes_down = [&](const Turn& turn) { return turn.port < down_links; };
  held.clear();
  std::ranges::copy_if(turns_, back_inserter(held), goes_down);
  std::erase_if(turns_, goes_down);
  std::ranges::make_heap(turns_, std::greater{});
  run(arrivals, horizon, workspace);
  turns_.insert(turns_.end(), held.begin(), held.end());
  std::ranges::make_heap(turns_, std::greater{});
  return next_work();
}

}  // namespace slowlight
