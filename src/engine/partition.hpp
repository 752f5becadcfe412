// The state of a partition's elements, which the parts of the engine share.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <memory>

#include "base/spin_lock.hpp"
#include "engine/agenda.hpp"
#include "engine/bodies.hpp"
#include "engine/census_taker.hpp"
#include "engine/engine.hpp"
#include "engine/horizon_tracker.hpp"
#include "engine/inbox.hpp"
#include "fabric/host_link.hpp"
#include "fabric/switch_element.hpp"

namespace slowlight {

struct alignas(64) GroupState {
  // These belong to the thread that runs the group.
  Inbox inbox;
  Wakes wakes;

  alignas(64) SpinLock mail_lock;
  Bundles mail;  // sent since the group last started

  VirtualTime own_next() const { return std::min(wakes.earliest(), inbox.earliest()); }
};

// What is known of a group's mail under the thread pool's lock, which the bundles themselves never need.
struct Posted {
  VirtualTime earliest = kNever;  // since the group last started
  VirtualTime reached;            // its latest horizon
  size_t packets = 0;
};

// Says that a group has new mail.
struct NewMail {
  GroupId group = 0;
  uint32_t packets = 0;
  VirtualTime earliest;
};

// What belongs to one thread.
struct alignas(64) ThreadState {
  static constexpr GroupId kNoGroup = UINT32_MAX;

  unsigned number = 0;
  std::atomic<GroupId> running_hosts = kNoGroup;  // any thread may read this
  Workspace workspace;
  Agenda agenda;

  std::vector<Parcel> exports;           // of this run, by partition
  std::vector<PartitionId> exported_to;  // those that are not empty

  std::vector<NewMail> new_mail;

  std::vector<SwitchElement*> switches;  // of this run
  std::vector<supervisor::Activation> activations;
  std::vector<supervisor::Delivery> deliveries;
  std::vector<Packet*> delivered;
  std::deque<Bytes> rewritten;                                         // bodies that switches have changed
  std::deque<std::array<char, supervisor::Body::kHeadBytes>> spelled;  // the heads of brief packets
};

struct Partition {
  Partition(const Experiment& experiment, const Layout& layout, supervisor::HostPool& hosts,
            ForeignBodies& foreign, EngineOptions options);

  bool owns_all() const { return options.owners.empty(); }
  bool is_local(ElementId id) const { return owns_all() || options.owners[id] == options.self; }
  bool is_host(ElementId id) const { return id < network.topology.hosts(); }
  HostLink& link_of(NicId nic) const { return *host_links[network.topology.link_of(nic)]; }
  std::span<const std::unique_ptr<HostLink>> links_of(HostId host) const {
    return {&host_links[network.topology.link_of(nic_of(host))], network.topology.host_nics()};
  }
  Position position(ElementId id) const { return grouping->positions()[id]; }

  // At rest, for an element that has had no wake time here.
  void set_wake(ElementId id, VirtualTime wake) {
    const uint32_t slot = position(id).slot;
    groups[position(id).group].wakes.set(slot, wake);
    groups[position(id).group].wakes.settle({&slot, 1});
    post(position(id).group, wake);
  }

  // The group has work at this time. Under the thread pool's lock, or at rest.
  void post(GroupId group, VirtualTime time) {
    if (horizons) return horizons->post(group, time);
    nexts[group] = std::min(nexts[group], time);
  }
  VirtualTime next() const { return nexts.empty() ? kNever : std::ranges::min(nexts); }

  // At rest: puts the elements into new groups, with their packets and wake times.
  void regroup(const GroupCounts& counts);

  // Puts a thread's bundles into their groups' mail, from any thread. A group may collect them before they
  // are announced, but cannot reach them, since its horizon waits for the sender to finish.
  void deliver(Bundles& bundles, std::vector<NewMail>& new_mail);

  // Under the thread pool's lock, or at rest. Empties `new_mail`.
  void announce(std::vector<NewMail>& new_mail);

  // Moves a group's mail to its inbox. For the thread that runs the group, or at rest.
  void collect_mail(GroupId group);

  // At rest: sends a packet to the local element that it is bound for.
  void send(const Packet& packet) { threads.front().workspace.outbox.push(packet, packet.time, packet.to); }
  void post_sent() {
    deliver(threads.front().workspace.outbox.close(), threads.front().new_mail);
    announce(threads.front().new_mail);
  }

  // Throws DecodeError unless a packet from outside is one that a local element could get.
  void validate(const Packet& packet) const;

  EngineOptions options;
  Network network;
  BundleStock bundle_stock;
  supervisor::HostPool& hosts;
  Bodies bodies;

  // Null unless local.
  IdTable<LinkId, std::unique_ptr<HostLink>> host_links;
  IdTable<ElementId, std::unique_ptr<SwitchElement>> switches;

  std::unique_ptr<CensusTaker> census_taker;  // null until the first survey

  Coupling coupling = Coupling::kNone;
  std::unique_ptr<Grouping> grouping;
  std::vector<VirtualTime> nexts;            // by group: its earliest unfinished work
  std::unique_ptr<HorizonTracker> horizons;  // null unless they couple the groups
  std::vector<GroupState> groups;
  std::vector<Posted> posted;  // by group
  std::vector<ThreadState> threads;
  IdTable<ElementId, uint64_t> work_ns;
  std::vector<uint64_t> recent_ns;    // the same, since the groups were made
  IdTable<LinkId, LinkAudit> audits;  // room for close_epoch(), and all zeros otherwise
  VirtualTime clock;                  // the latest horizon of any group
  VirtualTime epoch_start;
};

}  // namespace slowlight
