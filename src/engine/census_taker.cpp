#include "engine/census_taker.hpp"

#include "engine/partition.hpp"
#include "fabric/promiser.hpp"

namespace slowlight {

CensusTaker::CensusTaker(Partition& partition)
    : partition_(partition),
      lossless_(lossless_everywhere(partition.network.experiment.switches, partition.network.topology)),
      exported_(partition.threads.size()) {
  const Layout& layout = partition.network.layout;
  const Topology& topology = layout.topology();
  stocks_.resize(topology.nodes().size() - topology.hosts());
  IdTable<NodeId, uint32_t> by_node;
  for (NodeId node = 0; node < topology.nodes().size(); ++node) {
    const Tier tier = topology.node(node).tier;
    by_node.push_back(tier == Tier::kHost ? kToHost : tier == Tier::kTor ? kToTor : coming_.size());
    if (tier <= Tier::kTor) continue;
    upper_switches_.push_back(node);
    for (const LinkId port : topology.links_of(node))
      is_sent_here_.push_back(partition.is_local(layout.sender(topology.link(port).reverse)));
    coming_.resize(is_sent_here_.size());
  }
  for (const Element& element : layout.elements()) first_inputs_.push_back(by_node[element.node]);
}

inline void CensusTaker::note_coming(const Packet& packet, uint64_t& lossy_bytes) {
  const uint32_t first = first_inputs_[packet.to.element()];
  const uint32_t lossy = (lossless_ >> packet.priority() & 1) != 0 ? 0 : packet.bytes;
  if (first != kToHost) lossy_bytes += lossy;
  if (first >= kToTor) return;
  Coming& coming = coming_[first + packet.to.input()];
  coming.bytes += packet.bytes;
  coming.lossy_bytes += lossy;
}

void CensusTaker::note_exports(unsigned thread, const Parcel& parcel) {
  for (const Packet& packet : parcel.packets) note_coming(packet, exported_[thread].lossy_bytes);
}

Census CensusTaker::take() {
  const Layout& layout = partition_.network.layout;
  const Topology& topology = layout.topology();
  Census census;
  for (Exported& exported : exported_) census.lossy_bytes += std::exchange(exported.lossy_bytes, 0);
  for (GroupId id = 0; id < partition_.groups.size(); ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (group.stage == Stage::kHost || (!is_upper(group.stage) && lossless_ == UINT8_MAX)) continue;
    partition_.collect_mail(id);
    partition_.groups[id].inbox.visit([&](const Packet& packet) { note_coming(packet, census.lossy_bytes); });
    for (const ElementId element : group.elements) {
      stocks_[layout.element(element).node - topology.hosts()].add(
          partition_.switches[element]->take_stock(lossless_, census.lossy_bytes));
    }
  }
  for (size_t input = 0; const NodeId node : upper_switches_) {
    Stock stock = std::exchange(stocks_[node - topology.hosts()], {});
    uint64_t received_max = 0;
    for (const size_t end = input + topology.node(node).link_count; input < end; ++input) {
      if (coming_[input].bytes == 0) continue;
      const Coming coming = std::exchange(coming_[input], {});
      stock.bytes += coming.bytes;
      stock.lossy_coming += coming.lossy_bytes;
      uint64_t& most = is_sent_here_[input] != 0 ? stock.sent_on_input_max : received_max;
      most = std::max(most, coming.bytes);
    }
    stock.held_of_input_max += received_max;
    if (stock.bytes != 0) census.stocks.emplace_back(node, stock);
  }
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
  const uint32_t period = partition_.network.faults.period_at(floor).number;
  return pauses || (period != 0 && has_strays(period));
}

bool CensusTaker::has_strays(uint32_t period) {
  const Network& network = partition_.network;
  if (!strays_ || strays_->period() != period) strays_.emplace(network.topology, network.faults, period);
  Strays& strays = strays_.value();
  bool found = strays.can_begin();
  for (GroupId id = 0; id < partition_.groups.size() && !found; ++id) {
    const Grouping::Group& group = (*partition_.grouping)[id];
    if (group.stage == Stage::kHost) continue;
    partition_.groups[id].inbox.visit([&](const Packet& packet) {
      if (packet.has(Packet::kPause)) return;
      found = found || strays.includes(network.form->input(packet.to).link, packet.destination);
    });
    for (const ElementId element : group.elements) {
      partition_.switches[element]->visit_queued([&](uint32_t port, const Packet& packet) {
        found =
            found || strays.includes(network.form->element(element).first_port + port, packet.destination);
      });
    }
  }
  return found;
}

}  // namespace slowlight
