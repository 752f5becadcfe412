// The network divided into elements: the parts that are owned, run and checkpointed. Immutable.
//
// An element is a host, or some ports of one switch. In a fat tree whose ports share nothing, a switch's up
// ports and down ports are two elements, and a core has one for each pod, placed with the pod that it faces.
// Packets then flow through the stages in one direction, and change pods once. Otherwise (a shared buffer,
// PFC, rerouting, returned headers, any other graph) each switch is one element.
//
// Causal sync gains by that flow, so it splits more. Any Clos counts as a fat tree (clos.hpp). A shared
// buffer, PFC or rerouting keeps only the ToRs whole for good. The switches above them then have two forms,
// with the same elements: this layout, and joined(), in which one part of each has all its ports. They run
// split while they can promise that it makes no difference (promiser.hpp).
//
// That is the cut by pods. A fat tree of three tiers can also be cut by planes: the cores are whole, and an
// aggregation switch's down ports are one *rack part* for each rack. So each of its ports can lie with the
// switch that it feeds. Rack parts come after all other elements, and are vacant in joined(). Placements and
// checkpoints leave them out, and so are the same under both cuts. See journal/cut-by-planes.md.
//
// The sender of a packet decides which element of the next switch gets it.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "fabric/clos.hpp"
#include "fabric/nic_divisor.hpp"
#include "fabric/packet.hpp"
#include "fabric/policies.hpp"
#include "topology/topology.hpp"

namespace slowlight {

struct Experiment;
enum class SyncMode : uint8_t;

// A whole switch has the `Down` stage of its tier. The split top of a Clos of two tiers counts as cores.
enum class Stage : uint8_t { kHost, kTorUp, kAggregationUp, kCoreDown, kAggregationDown, kTorDown };

enum class Cut : uint8_t { kPods, kPlanes };

// Whether it is above the ToRs.
constexpr bool is_upper(Stage stage) { return stage > Stage::kTorUp && stage < Stage::kTorDown; }

struct Element {
  // Another part of its switch has its ports for now.
  bool is_vacant() const { return input_count == 0; }

  NodeId node = 0;
  Stage stage = Stage::kHost;
  LinkId first_port = 0;  // it sends on these links; in a graph, on those of them whose sender() it is
  uint32_t port_count = 0;
  uint32_t first_input = 0;  // in the layout's list
  uint32_t input_count = 0;

  // Where it belongs, as far as the topology says; otherwise kNowhere. A whole core has no pod.
  uint32_t pod = kNowhere, rack = kNowhere, plane = kNowhere;
};

// A link as one element receives from it.
struct Input {
  LinkId link = 0;
  ElementId from = 0;
};

class Layout {
 public:
  // `topology` must outlive the layout. Throws InputError if a switch has too many ports.
  Layout(const Experiment& experiment, const Topology& topology, Cut cut = Cut::kPods);
  // With this `sync` in place of its own.
  Layout(const Experiment& experiment, const Topology& topology, SyncMode sync, Cut cut = Cut::kPods);

  const Topology& topology() const { return topology_; }
  bool whole_switches() const { return whole_switches_; }
  bool whole_tors() const { return whole_tors_; }
  uint32_t pods() const { return clos_ ? clos_->pods : 0; }  // that the top switches are split by

  bool can_be_cut_by_planes() const { return can_be_cut_by_planes_; }
  Cut cut() const { return cut_; }

  // The form in which engines start and are saved. It is this layout itself if there is only one.
  bool has_two_forms() const { return joined_ != nullptr; }
  const Layout& joined() const { return joined_ ? *joined_ : *this; }

  // Whether some switches are split although their ports interact, and whether those of a stage or tier are.
  bool has_promises() const { return has_two_forms() && whole_tors_; }
  bool promises(Stage stage) const { return has_promises() && changes(stage); }
  bool promises(Tier tier) const {
    return tier > Tier::kTor && promises(tier == Tier::kCore ? Stage::kCoreDown : Stage::kAggregationDown);
  }

  // Whether the elements of a stage are made anew when the form changes.
  bool changes(Stage stage) const {
    return is_upper(stage) && !(stage == Stage::kCoreDown && cut_ == Cut::kPlanes && whole_tors_);
  }

  // The elements from this one on are rack parts. Each lies with the element that it feeds.
  ElementId first_rack_part() const { return first_rack_part_; }
  ElementId fed_by(ElementId rack_part) const {
    return ElementId(exits_[elements_[rack_part].first_port].element);
  }
  Owners with_rack_parts(Owners placed) const;

  // Ordered by stage, but for rack parts, and in a fat tree within a stage by pod.
  const IdTable<ElementId, Element>& elements() const { return elements_; }
  const Element& element(ElementId id) const { return elements_[id]; }

  // The edges of the element graph, by receiver. Parallel links give parallel edges.
  std::span<const Input> inputs_of(ElementId id) const {
    return std::span(inputs_).subspan(elements_[id].first_input, elements_[id].input_count);
  }
  // Its link is the same in both forms, even if the element is vacant in this one.
  const Input& input(Inlet inlet) const {
    return inputs_[elements_[inlet.element()].first_input + inlet.input()];
  }

  // The element that sends on a link.
  ElementId sender(LinkId link) const { return senders_[link]; }

  // What a node adds to each packet between its arrival and its queue.
  Duration latency_at(NodeId node) const {
    return latencies_[static_cast<size_t>(topology_.node(node).tier)];
  }

  // An element that has reached time t sends nothing more on this link that is handled before t + delay.
  // Above zero: the shortest frame's serialization, the link's latency, and the latency of the far switch.
  Duration delay(LinkId link) const { return delays_[link]; }

  // The NICs under a switch of a fat tree: all those of `count` hosts, or on a rail one of each.
  struct NicRange {
    NicId first = 0;
    uint32_t count = 0;
    uint32_t mask = kHostsMax - 1;  // all ones on a rail

    uint32_t place_of(NicId nic) const { return (nic.number & mask) - first.number; }
    bool contains(NicId nic) const { return place_of(nic) < count; }
  };
  NicRange nics_below(NodeId id) const;

  // Which inlet a link's packets enter, by their destination. Packed, to leave a port one cache line.
  struct Exit {
    static constexpr int kElementBits = 21;

    int64_t element : kElementBits + 1 = 0;
    int64_t stride : kElementBits + 1 = 0;             // to the up ports, or a core's next part
    uint64_t hosts_below : kHostBits + 1 = kHostsMax;  // if that is no core
    int64_t rail : 1 = 0;                              // -1 if it is a rail's ToR
    uint64_t first_below : kNicBits = 0;
    uint64_t input : 16 = 0;
    uint64_t part_hosts : NicDivisor::kBits = 0;  // below each part of a core, or each rack part

    // `destination` is a place.
    Inlet toward(NicId destination) const {
      const NicRange below{NicId(first_below), static_cast<uint32_t>(hosts_below),
                           static_cast<uint32_t>(rail) | (kHostsMax - 1)};
      const int64_t down = NicDivisor::unpack(part_hosts).divide(below.place_of(destination)) *
                           (hosts_below == kHostsMax ? stride : 1);
      const int64_t is_below = -int64_t{below.contains(destination)};  // without a branch
      return Inlet::of(ElementId(element + ((down & is_below) | (stride & ~is_below))), input);
    }
  };
  const Exit& exit(LinkId link) const { return exits_[link]; }

  // A destination's place orders it by pod and rack. In a fat tree that is its own id.
  struct Places {
    const NicId* table = nullptr;
    uint32_t hosts = 0;

    NicId of(NicId nic) const { return table == nullptr ? nic : table[index_of(nic) * hosts + host_of(nic)]; }
  };
  Places places() const { return places_; }

  // Where a packet or a pause frame on this link arrives.
  Inlet pause_inlet(LinkId link) const {
    return Inlet::of(senders_[topology_.link(link).reverse], exits_[link].input);
  }
  Inlet inlet(LinkId link, const Packet& packet) const {
    return packet.has(Packet::kPause) ? pause_inlet(link)
                                      : exits_[link].toward(places_.of(packet.destination));
  }

 private:
  bool is_whole(Tier tier) const { return tier == Tier::kTor ? whole_tors_ : whole_switches_; }
  bool rises(LinkId link) const { return slowlight::rises(topology_, link); }
  uint32_t pod_of(NodeId id) const { return clos_ ? clos_->pod_of[id] : topology_.node(id).pod; }
  NicId nic_below(NodeId tor) const;
  NicRange places_below(NodeId id) const;
  void find_places(const Clos& clos);
  void add_elements();
  void add_element(NodeId id, Stage stage, uint32_t pod, const auto& has_port);
  void add_rack_parts();
  void give_ports(ElementId id, LinkId first, uint32_t count);
  void make_whole(Stage stage);
  void connect_all();
  void connect(ElementId id);
  void find_exits_into(NodeId id);

  const Topology& topology_;
  std::optional<Clos> clos_;  // if switches are ever split
  std::shared_ptr<const std::vector<NicId>> place_table_;
  Places places_;
  uint32_t pod_places_ = 0;
  bool whole_tors_;
  bool whole_switches_;
  bool can_be_cut_by_planes_ = false;
  Cut cut_ = Cut::kPods;  // of this form
  ElementId first_rack_part_ = 0;
  std::shared_ptr<const Layout> joined_;
  std::array<Duration, 4> latencies_{};  // by tier
  IdTable<ElementId, Element> elements_;
  std::vector<Input> inputs_;  // by the link that is their reverse, and then those of up ports
  IdTable<LinkId, ElementId> senders_;
  IdTable<LinkId, Duration> delays_;
  IdTable<LinkId, Exit> exits_;
};

}  // namespace slowlight
