// Who is who: hosts, NICs, packets and partitions. Usable without libc.
#pragma once

#include <compare>
#include <concepts>
#include <cstdint>
#include <typeindex>  // the lightest header that declares std::hash

namespace slowlight {

// A number that names one kind of thing. It counts, indexes and prints like a uint32_t, but it neither
// becomes an id of another kind nor compares with one, and not even a cast narrows it. Of plain numbers only
// an `int`, as in `= 0`, becomes an id unasked.
template <class Kind>
struct Id {
  using Plain = void;

  Id() = default;
  template <std::integral T>
  constexpr explicit(!std::same_as<T, int>) Id(T value) : number(value) {}
  constexpr operator uint32_t() const { return number; }
  template <std::integral T>
  requires(sizeof(T) < sizeof(uint32_t)) operator T() const = delete;
  constexpr Id& operator++() { return *this += 1U; }
  constexpr Id& operator+=(uint32_t count) { return *this = *this + count; }
  constexpr Id operator+(std::same_as<uint32_t> auto count) const { return Id{number + count}; }

  template <class Other>
  requires(!std::same_as<Kind, Other>) bool operator==(Id<Other>) const = delete;
  template <class Other>
  requires(!std::same_as<Kind, Other>) int operator<=>(Id<Other>) const = delete;

  friend void to_json(auto& json, Id id) { json = id.number; }
  friend void from_json(const auto& json, Id& id) { json.get_to(id.number); }

  uint32_t number;
};

using HostId = Id<struct HostKind>;            // from 0, rack by rack
using NodeId = Id<struct NodeKind>;            // the hosts and then the switches
using LinkId = Id<struct LinkKind>;            // one direction of a cable, and the port that sends on it
using ElementId = Id<struct ElementKind>;      // the hosts and then groups of switch ports
using PartitionId = Id<struct PartitionKind>;  // one worker's share of a run

// Twice the largest run that we design for.
inline constexpr int kHostBits = 18;
inline constexpr uint32_t kHostsMax = 1 << kHostBits;
inline constexpr uint32_t kHostNicsMax = 16;

// An end of a packet or a flow: the NIC's index on its host, above the host's number. So neither it nor its
// address depends on the size of the run. But the ids have gaps, so they do not count, index or print as an
// Id does. Topology::link_of() numbers the NICs without any.
struct NicId {
  using Plain = void;

  NicId() = default;
  template <std::integral T>
  constexpr explicit(!std::same_as<T, int>) NicId(T value) : number(value) {}
  auto operator<=>(const NicId&) const = default;

  uint32_t number;
};

inline constexpr int kNicBits = kHostBits + 4;
inline constexpr uint32_t kNicsMax = 1 << kNicBits;  // above every id
static_assert(kNicsMax == kHostsMax * kHostNicsMax);

constexpr NicId nic_of(HostId host, uint32_t index = 0) { return NicId{index << kHostBits | host}; }
constexpr HostId host_of(NicId nic) { return HostId{nic.number % kHostsMax}; }
constexpr uint32_t index_of(NicId nic) { return nic.number >> kHostBits; }

// A host shares its number with its node and its element.
constexpr NodeId node_of(HostId host) { return NodeId{uint32_t{host}}; }
constexpr HostId host_of_node(NodeId node) { return HostId{uint32_t{node}}; }  // of a node that is no switch
constexpr ElementId element_of(HostId host) { return ElementId{uint32_t{host}}; }
constexpr HostId host_of_element(ElementId element) { return HostId{uint32_t{element}}; }  // likewise

// A packet's identity: the host that sent it, and how many packets that sent before it.
constexpr uint64_t packet_id(NicId source, uint32_t sequence) {
  return uint64_t{host_of(source)} << 32 | sequence;
}

}  // namespace slowlight

template <class Kind>
struct std::hash<slowlight::Id<Kind>> {
  size_t operator()(slowlight::Id<Kind> id) const noexcept { return id; }
};
