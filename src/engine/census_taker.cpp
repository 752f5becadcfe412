#include "engine/census_taker.hpp"

#include "engine/partition.hpp"
#include "fabric/promiser.hpp"
#include "fabric/router.hpp"

namespace slowlight {

CensusTaker::CensusTaker(Partition& partition, ThreadPool& pool)
    : partition_(partition),
      pool_(pool),
      lossless_(lossless_everywhere(partition.network.experiment.switches, partition.network.topology)),
      found_(partition.threads.size()) {
  const Layout& layout = partition.network.layout;
  const Topology& topology = layout.topology();
  stocks_.resize(topology.nodes().size() - topology.hosts());
  for (NodeId node = 0; node < topology.nodes().size(); ++node) {
    first_cables_.push_back(layout.promises(topology.node(node).tier) ? is_sent_here_.size() : kNotUpper);
    if (first_cables_.back() == kNotUpper) continue;
    upper_switches_.push_back(node);
    for (const LinkId port : topology.links_of(node))
      is_sent_here_.push_back(partition.is_local(layout.sender(topology.link(port).reverse)));
  }
  counts_.resize(is_sent_here_.size());
  are_counted_ = std::vector<std::atomic<bool>>(counts_.size() / kCablesAFlag + 1);
  for (const Element& element : layout.elements()) first_inputs_.push_back(first_cables_[element.node]);
}

inline CensusTaker::Counts& CensusTaker::to_raise(size_t cable) {
  std::atomic<bool>& flag = are_counted_[cable / kCablesAFlag];
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
  return counts_[cable];
}

// From any thread: the parts of a switch share its inputs.
inline void CensusTaker::add(size_t cable, uint64_t Counts::*field, uint64_t bytes) {
  if (bytes != 0) std::atomic_ref(to_raise(cable).*field).fetch_add(bytes, std::memory_order_relaxed);
}

// A link's packets mostly lie together, and are then added at once.
void CensusTaker::note_coming(Found& found, const auto& visit_packets) {
  size_t cable = 0;
  uint64_t bytes = 0;
  visit_packets([&](const Packet& packet) {
    if (packet.has(Packet::kPause)) return;
    const ElementId element = packet.to.element();
    if ((lossless_ >> packet.priority() & 1) == 0 && !partition_.is_host(element))
      found.lossy.emplace_back(partition_.network.layout.element(element).node, packet);
    if (first_inputs_[element] == kNotUpper) return;
    --found.uncounted;
    if (const size_t its = first_inputs_[element] + packet.to.input(); its != cable)
      add(std::exchange(cable, its), &Counts::coming_bytes, std::exchange(bytes, 0));
    bytes += packet.bytes;
  });
  add(cable, &Counts::coming_bytes, bytes);
}

void CensusTaker::note_exports(unsigned thread, const Parcel& parcel) {
  note_coming(found_[thread], [&](const auto& note) { std::ranges::for_each(parcel.packets, note); });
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
    if (links.empty() || (links.size() > 1 && Router::coupling(tier) != 0)) {
      if (first != kNotUpper) stocks_[at - topology.hosts()].lossy_bound_max += packet.bytes;
      census.unrouted_lossy_bytes += packet.bytes;
      return;
    }
    const uint64_t salt = draws::salt(network.experiment.seed, at);
    const LinkId link = links[links.size() == 1 ? 0 : Router::draw(tier, salt, packet, links.size())];
    if (first != kNotUpper)
      to_raise(first + (link - topology.node(at).first_link)).lossy_bound_bytes += packet.bytes;
    at = topology.link(link).to;
  }
}

void CensusTaker::count_queues(ElementId id, Found& found) {
  const NodeId node = partition_.network.layout.element(id).node;
  std::vector<uint64_t>& held = found.held_by_input;
  held.resize(partition_.network.topology.node(node).link_count);
  const Stock stock = partition_.switches[id]->take_stock(lossless_, held);
  if (stock == Stock{}) return;
  found.stocks.emplace_back(node, stock);
  for (size_t input = 0; input < held.size(); ++input)
    add(first_inputs_[id] + input, &Counts::held_bytes, std::exchange(held[input], 0));
}

void CensusTaker::count_group(GroupId id, Found& found) {
  const Grouping::Group& group = (*partition_.grouping)[id];
  const bool promises = partition_.network.layout.promises(group.stage);
  const std::function note_lossy = [&](NodeId next, const Packet& packet) {
    found.lossy.emplace_back(next, packet);
  };
  for (const ElementId element : group.elements) partition_.switches[element]->prefetch_for_census();
  for (const ElementId element : group.elements) {
    SwitchElement& each = *partition_.switches[element];
    found.uncounted += each.upper_balance();
    if (!each.has_queued()) continue;
    if (lossless_ != UINT8_MAX) each.visit_leaving(~lossless_, note_lossy);
    if (promises) count_queues(element, found);
  }
  if (!promises && lossless_ == UINT8_MAX) return;
  partition_.collect_mail(id);
  note_coming(found, [&](const auto& note) { partition_.groups[id].inbox.visit(note); });
}

// Leaves the switch's counts at zero.
Stock CensusTaker::sum_up(NodeId node) {
  const Topology& topology = partition_.network.topology;
  const size_t first = first_cables_[node], end = first + topology.node(node).link_count;
  const auto flags =
      std::span(are_counted_).first((end + kCablesAFlag - 1) / kCablesAFlag).subspan(first / kCablesAFlag);
  Stock& queued = stocks_[node - topology.hosts()];
  if (queued == Stock{} && std::ranges::none_of(flags, [](const auto& flag) { return flag.load(); }))
    return {};
  Stock stock = std::exchange(queued, {});
  uint64_t held_max = 0, bound_max = 0;
  for (size_t cable = first; cable < end; ++cable) {
    const Counts counts = std::exchange(counts_[cable], {});
    stock.bytes += counts.coming_bytes;
    const uint64_t sent = is_sent_here_[cable] != 0 ? counts.coming_bytes : 0;
    stock.sent_on_input_max = std::max(stock.sent_on_input_max, sent);
    held_max = std::max(held_max, counts.held_bytes + counts.coming_bytes - sent);
    bound_max = std::max(bound_max, counts.lossy_bound_bytes);
  }
  stock.held_of_input_max += held_max;
  stock.lossy_bound_max += bound_max;
  return stock;
}

// Every other partition waits for this, so all threads take part.
Census CensusTaker::take() {
  std::vector<GroupId> groups;
  for (GroupId id = 0; id < partition_.groups.size(); ++id) {
    if ((*partition_.grouping)[id].stage != Stage::kHost) groups.push_back(id);
  }
  pool_.parallel_for(groups.size(),
                     [&](unsigned thread, size_t i) { count_group(groups[i], found_[thread]); });

  Census census;
  census.uncounted = -opening_balance_;
  for (Found& found : found_) {
    census.uncounted += std::exchange(found.uncounted, 0);
    for (const auto& [node, packet] : found.lossy) follow_lossy(node, packet, census);
    for (const auto& [node, stock] : found.stocks)
      stocks_[node - partition_.network.topology.hosts()].add(stock);
    found.lossy.clear();
    found.stocks.clear();
  }

  const size_t parts = found_.size(), switches = upper_switches_.size();
  pool_.parallel_for(parts, [&](unsigned, size_t part) {
    for (size_t i = part * switches / parts; i < (part + 1) * switches / parts; ++i) {
      const Stock stock = sum_up(upper_switches_[i]);
      if (stock.bytes != 0 || stock.lossy_bound_max != 0)
        found_[part].stocks.emplace_back(upper_switches_[i], stock);
    }
  });
  for (Found& found : found_) {
    census.stocks.insert(census.stocks.end(), found.stocks.begin(), found.stocks.end());
    found.stocks.clear();
  }
  for (std::atomic<bool>& flag : are_counted_) flag.store(false, std::memory_order_relaxed);
  return census;
}

bool CensusTaker::needs_joined(VirtualTime floor) {
  const Layout &layout = partition_.network.layout, &form = *partition_.network.form;
  bool pauses = false;
  for (GroupId id = 0; id < partition_.groups.size(); ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (!layout.promises(group.stage)) continue;
    partition_.collect_mail(id);
    partition_.groups[id].inbox.visit([&](const Packet& packet) {
      pauses |= packet.has(Packet::kPause) && layout.promises(form.element(form.input(packet.to).from).stage);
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
