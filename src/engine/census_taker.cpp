#include "engine/census_taker.hpp"

#include "engine/partition.hpp"
#include "fabric/hashed_routing.hpp"
#include "fabric/promiser.hpp"

namespace slowlight {

CensusTaker::CensusTaker(Partition& partition)
    : partition_(partition),
      lossless_(lossless_everywhere(partition.network.experiment.switches, partition.network.topology)),
      found_(partition.threads.size()) {
  const Layout& layout = partition.network.layout;
  const Topology& topology = layout.topology();
  stocks_.resize(topology.nodes().size() - topology.hosts());
  for (NodeId node = 0; node < topology.nodes().size(); ++node) {
    first_cables_.push_back(topology.node(node).tier > Tier::kTor ? is_sent_here_.size() : kNotUpper);
    if (first_cables_.back() == kNotUpper) continue;
    upper_switches_.push_back(node);
    for (const LinkId port : topology.links_of(node))
      is_sent_here_.push_back(partition.is_local(layout.sender(topology.link(port).reverse)));
  }
  counts_.resize(is_sent_here_.size());
  held_.resize(is_sent_here_.size());
  are_counted_ = std::vector<std::atomic<bool>>(counts_.size() / kCablesAFlag + 1);
  for (const Element& element : layout.elements()) first_inputs_.push_back(first_cables_[element.node]);
}

inline CensusTaker::Counts& CensusTaker::to_raise(size_t cable) {
  std::atomic<bool>& flag = are_counted_[cable / kCablesAFlag];
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
  return counts_[cable];
}

inline void CensusTaker::note_coming(const Packet& packet, Found& found) {
  if (packet.has(Packet::kPause)) return;
  if ((lossless_ >> packet.priority() & 1) == 0) found.lossy.push_back(packet);
  const uint32_t first = first_inputs_[packet.to.element()];
  if (first == kNotUpper) return;
  ++found.packets;
  to_raise(first + packet.to.input()).coming_bytes += packet.bytes;
}

void CensusTaker::note_exports(unsigned thread, const Parcel& parcel) {
  for (const Packet& packet : parcel.packets) note_coming(packet, found_[thread]);
}

// Counts it for each upper queue on its way from this switch on.
void CensusTaker::follow_lossy(NodeId at, const Packet& packet, Census& census) {
  const Network& network = partition_.network;
  const Topology& topology = network.topology;
  DetourCache& detours = partition_.threads.front().workspace.detours;
  for (const NodeId last = topology.uplink(packet.destination).to; at != last;) {
    const std::span<const LinkId> links =
        period_ == 0 ? topology.next_links(at, packet.destination)
                     : detours.next_links(topology, network.faults, period_, at, packet.destination);
    const TierSettings& tier = network.experiment.switches.of(topology, at);
    const uint32_t first = first_cables_[at];
    if (links.empty() || (links.size() > 1 && !routes_by_hash(tier))) {
      if (first != kNotUpper) stocks_[at - topology.hosts()].lossy_bound_max += packet.bytes;
      census.unrouted_lossy_bytes += packet.bytes;
      return;
    }
    const LinkId link = links[links.size() == 1 ? 0
                                                : draw_path(tier, draws::salt(network.experiment.seed, at),
                                                            packet, links.size())];
    if (first != kNotUpper)
      to_raise(first + (link - topology.node(at).first_link)).lossy_bound_bytes += packet.bytes;
    at = topology.link(link).to;
  }
}

void CensusTaker::count_switches(Census& census) {
  const Layout& layout = partition_.network.layout;
  const std::function follow = [&](NodeId next, const Packet& packet) { follow_lossy(next, packet, census); };
  for (GroupId id = 0; id < partition_.groups.size(); ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (group.stage == Stage::kHost) continue;
    for (const ElementId element : group.elements) {
      SwitchElement& each = *partition_.switches[element];
      census.uncounted += each.upper_balance();
      if (lossless_ != UINT8_MAX) each.visit_leaving(~lossless_, follow);
      if (is_upper(group.stage))
        stocks_[layout.element(element).node - layout.topology().hosts()].add(
            each.take_stock(lossless_, std::span(held_).subspan(first_inputs_[element])));
    }
    if (!is_upper(group.stage) && lossless_ == UINT8_MAX) continue;
    partition_.collect_mail(id);
    partition_.groups[id].inbox.visit([&](const Packet& packet) { note_coming(packet, found_.front()); });
  }
}

Census CensusTaker::take() {
  const Layout& layout = partition_.network.layout;
  const Topology& topology = layout.topology();
  Census census;
  census.uncounted = -opening_balance_;
  count_switches(census);
  for (Found& found : found_) {
    census.uncounted -= std::exchange(found.packets, 0);
    for (const Packet& packet : found.lossy) {
      if (!partition_.is_host(packet.to.element()))
        follow_lossy(layout.element(packet.to.element()).node, packet, census);
    }
    found.lossy.clear();
  }
  for (const NodeId node : upper_switches_) {
    const size_t first = first_cables_[node], end = first + topology.node(node).link_count;
    const auto flags =
        std::span(are_counted_).first((end + kCablesAFlag - 1) / kCablesAFlag).subspan(first / kCablesAFlag);
    Stock stock = std::exchange(stocks_[node - topology.hosts()], {});
    if (stock == Stock{} && std::ranges::none_of(flags, [](const auto& flag) { return flag.load(); }))
      continue;
    uint64_t held_max = 0, bound_max = 0;
    for (size_t cable = first; cable < end; ++cable) {
      const Counts counts = std::exchange(counts_[cable], {});
      stock.bytes += counts.coming_bytes;
      const uint64_t sent = is_sent_here_[cable] != 0 ? counts.coming_bytes : 0;
      stock.sent_on_input_max = std::max(stock.sent_on_input_max, sent);
      held_max = std::max(held_max, std::exchange(held_[cable], 0) + counts.coming_bytes - sent);
      bound_max = std::max(bound_max, counts.lossy_bound_bytes);
    }
    stock.held_of_input_max += held_max;
    stock.lossy_bound_max += bound_max;
    if (stock.bytes != 0 || stock.lossy_bound_max != 0) census.stocks.emplace_back(node, stock);
  }
  for (std::atomic<bool>& flag : are_counted_) flag.store(false, std::memory_order_relaxed);
  return census;
}

bool CensusTaker::needs_joined(VirtualTime floor) {
  const Layout& form = *partition_.network.form;
  bool pauses = false;
  for (GroupId id = 0; id < partition_.groups.size(); ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (!is_upper(group.stage)) continue;
    partition_.collect_mail(id);
    partition_.groups[id].inbox.visit([&](const Packet& packet) {
      pauses |= packet.has(Packet::kPause) && is_upper(form.element(form.input(packet.to).from).stage);
    });
    for (const ElementId element : group.elements) pauses |= partition_.switches[element]->pauses_anybody();
  }
  period_ = partition_.network.faults.period_at(floor).number;
  return pauses || (period_ != 0 && has_strays());
}

bool CensusTaker::has_strays() {
  const Network& network = partition_.network;
  if (!strays_ || strays_->period() != period_) strays_.emplace(network.topology, network.faults, period_);
  Strays& strays = strays_.value();
  bool found = strays.can_begin();
  for (GroupId id = 0; id < partition_.groups.size() && !found; ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (group.stage == Stage::kHost) continue;
    partition_.collect_mail(id);
    partition_.groups[id].inbox.visit([&](const Packet& packet) {
      if (packet.has(Packet::kPause)) return;
      found = found || strays.includes(network.form->input(packet.to).link, packet.destination);
    });
    for (const ElementId element : group.elements) {
      const Element& place = network.form->element(element);
      partition_.switches[element]->visit_queued([&](uint32_t port, const Packet& packet) {
        const LinkId link = place.first_port + port;
        const LinkId back = network.topology.node(place.node).first_link + packet.to.input();
        // One that has turned up again came by an input that up ports lack.
        const bool has_turned =
            is_upper(place.stage) && rises(network.topology, link) && rises(network.topology, back);
        found = found || has_turned || strays.includes(link, packet.destination);
      });
    }
  }
  return found;
}

}  // namespace slowlight
