// Which priority of a port sends next, in the naive simulator.
#include "engine/naive_network.hpp"

namespace slowlight {

std::optional<int> NaiveNetwork::choose_priority(LinkId link) {
  NaivePort& port = ports_[link];
  const auto& weights = settings_of(link).weights;
  const auto can_send = [&](int priority) {
    return !port.queues[priority].empty() && (port.paused >> priority & 1) == 0;
  };
  bool any = false;
  for (int priority = 7; priority >= 0; --priority) {
    if (can_send(priority) && weights[priority] == 0) return priority;
    any |= can_send(priority);
  }
  if (!any) return std::nullopt;
  while (settings_of(link).weighs_bytes()) {
    size_t& deficit = port.deficits[port.robin];
    const auto& queue = port.queues[port.robin];
    if (!can_send(port.robin)) deficit = 0;
    if (deficit != 0 && deficit >= queue.front().bytes.size()) {
      deficit = queue.size() == 1 ? 0 : deficit - queue.front().bytes.size();
      return port.robin;
    }
    do port.robin = (port.robin + 7) % 8;
    while (!can_send(port.robin));
    port.deficits[port.robin] += settings_of(link).quantum_bytes[port.robin];
  }
  while (port.robin_left == 0 || !can_send(port.robin)) {
    port.robin = (port.robin + 7) % 8;
    port.robin_left = weights[port.robin];
  }
  --port.robin_left;
  return port.robin;
}

}  // namespace slowlight
