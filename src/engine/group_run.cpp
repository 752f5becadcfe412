#include "engine/group_run.hpp"

#include <utility>

#include "base/prefetch.hpp"
#include "fabric/plain_switch.hpp"
#include "fabric/wire_form.hpp"
#include "rdma/cables.hpp"

namespace slowlight {
namespace {

// Enough to spread the cost of waking the thread, while the batch's bodies stay in the cache.
constexpr size_t kHostBatchMax = 32;

// A packet with one of these does not arrive with the bytes of its body.
constexpr uint32_t kChanged = Packet::kTrimmed | Packet::kExtended;

class GroupRun {
 public:
  GroupRun(Partition& partition, GroupId group, VirtualTime horizon, ThreadState& thread)
      : partition_(partition),
        elements_((*partition.grouping)[group].elements),
        state_(partition.groups[group]),
        extensions_(partition.network.extensions),
        horizon_(horizon),
        thread_(thread),
        workspace_(thread.workspace) {}

  void find_work() {
    thread_.agenda.fill(state_.inbox, state_.wakes, elements_.size(), horizon_,
                        partition_.grouping->positions(), workspace_.outbox);
  }

  void run_switches() {
    const std::span<const uint32_t> slots = thread_.agenda.active();
    std::vector<SwitchElement*>& elements = thread_.switches;
    elements.clear();
    // In a quiet network each lies in no cache, and these misses overlap.
    for (const uint32_t slot : slots)
      prefetch_line(elements.emplace_back(partition_.switches[elements_[slot]].get()));
    const auto prefetch_first = [&](size_t i) {
      if (i < slots.size()) prefetch_bytes(elements[i], sizeof(PlainSwitch));
    };
    const auto prefetch_rest = [&](size_t i) {
      if (i < slots.size()) elements[i]->prefetch(thread_.agenda.arrivals(slots[i]).size());
    };
    const bool has_census = partition_.network.layout.has_promises();
    prefetch_first(0);
    prefetch_first(1);
    prefetch_rest(0);
    for (size_t i = 0; i < slots.size(); ++i) {
      prefetch_first(i + 2);
      prefetch_rest(i + 1);
      state_.wakes.set(slots[i], elements[i]->run(thread_.agenda.arrivals(slots[i]), horizon_, workspace_));
      if (has_census) elements[i]->note_run(thread_.agenda.arrivals(slots[i]).size());
    }
  }

  void run_hosts() {
    if (const size_t room = thread_.agenda.arrival_count(); thread_.deliveries.size() < room)
      thread_.deliveries.resize(room + room / 2);
    for (std::span<const uint32_t> rest = thread_.agenda.active(); !rest.empty();) {
      const std::span<const uint32_t> slots = rest.first(std::min(rest.size(), kHostBatchMax));
      rest = rest.subspan(slots.size());
      next_delivery_ = thread_.deliveries.data();
      for (const uint32_t slot : slots) {
        for (const auto& link : partition_.links_of(host_of_element(elements_[slot])))
          prefetch_bytes(link.get(), 2 * kCacheLineBytes);
        if (!partition_.owns_all())
          partition_.bodies.foreign().expect(thread_.number, thread_.agenda.arrivals(slot));
        extensions_.prefetch(thread_.agenda.arrivals(slot));
      }
      if (partition_.link_of(nic_of(host_of_element(elements_[slots[0]]))).reads_body()) {
        for (const uint32_t slot : slots) prefetch_changed(thread_.agenda.arrivals(slot));
      }
      for (const uint32_t slot : slots) prepare(slot);
      partition_.hosts.run(thread_.number, thread_.activations);
      if (!partition_.owns_all()) partition_.bodies.foreign().expect_departures(thread_.activations);
      end_deliveries();
      for (size_t i = 0; i < slots.size(); ++i) {
        const supervisor::Activation& activation = thread_.activations[i];
        state_.wakes.set(slots[i], activation.wake);
        if (i + 1 < slots.size() && !partition_.owns_all()) prefetch_leaving(thread_.activations[i + 1]);
        send_all(activation);
      }
      thread_.activations.clear();
    }
  }

  void finish() {
    state_.wakes.settle(thread_.agenda.active());
    partition_.bodies.settle(thread_.number, workspace_);
  }

 private:
  PortArrivals sorted_arrivals(uint32_t slot) {
    return workspace_.sorter.sort(thread_.agenda.arrivals(slot), Precedes(partition_.network));
  }

  static bool is_each_link_in_order(std::span<const Packet> arrivals) {
    std::array<int64_t, kHostNicsMax> last_ps;
    last_ps.fill(-1);
    bool is_in_order = true;
    for (const Packet& packet : arrivals)
      is_in_order &= std::exchange(last_ps[packet.to.input()], to_ps(packet.time)) < to_ps(packet.time);
    return is_in_order;
  }

  void prepare(uint32_t slot) {
    const HostId host = host_of_element(elements_[slot]);
    const auto links = partition_.links_of(host);
    supervisor::Delivery* const first = next_delivery_;
    const auto arrive = [&](Packet & packet) __attribute__((always_inline)) {
      HostLink& link = *links[packet.to.input()];
      if (packet.has(Packet::kPause)) [[unlikely]] {
        *next_delivery_++ = {
            .time = packet.time, .tos = packet.tos, .nic = static_cast<uint8_t>(packet.to.input())};
        link.count_pause(packet);
        workspace_.note_end(packet.time);
      } else if (link.receive(packet, workspace_)) {
        const bool stays_brief =
            (packet.flags & (Packet::kBrief | kChanged)) == Packet::kBrief && link.takes_brief();
        stays_brief ? list(packet, {}, packet.brief) : deliver(packet, link);
      }
    };
    const std::span<Packet> arrivals = thread_.agenda.arrivals(slot);
    if (links[0]->takes_brief() && is_each_link_in_order(arrivals)) {
      for (Packet& packet : arrivals) arrive(packet);
    } else {
      for (Packet* packet : sorted_arrivals(slot)) arrive(*packet);
    }
    thread_.activations.push_back({.host = host, .horizon = horizon_, .arrivals = {first, next_delivery_}});
  }

  void deliver(Packet& packet, HostLink& link) {
    supervisor::Body body = packet.has(Packet::kBrief) ? spell_out(packet, thread_.spelled.emplace_back())
                                                       : partition_.bodies.fetch(thread_.number, packet);
    if (packet.has(kChanged)) [[unlikely]]
      body = rewrite(packet, body);
    if (link.captures()) link.capture_arrival(packet, body.joined(packet.bytes), workspace_);
    thread_.delivered.push_back(&packet);
    if (link.takes_brief()) rdma::prefetch_head(body, packet.bytes);
    list(packet, body, 0);
  }

  supervisor::Body spell_out(const Packet& packet, rdma::brief::Head& head) {
    return rdma::brief::spell_out({packet.brief, extensions_.bare(packet).body, packet.source,
                                   packet.destination, packet.bytes, packet.tos},
                                  head);
  }

  // Field by field: a temporary would be built on the stack and read back before its stores have landed.
  [[gnu::always_inline, gnu::flatten]] void list(const Packet& packet, supervisor::Body body,
                                                 uint64_t brief) {
    supervisor::Delivery& delivery = *next_delivery_++;
    delivery.time = packet.time;
    delivery.body.head = body.head;
    delivery.body.tail = body.tail;
    delivery.sequence = packet.sequence;
    delivery.source = packet.source;
    delivery.bytes = packet.bytes;
    delivery.tos = packet.tos;
    delivery.ttl = packet.ttl;
    delivery.nic = packet.to.input();
    delivery.is_trimmed = packet.has(Packet::kTrimmed);
    delivery.brief = brief;
  }

  void prefetch_changed(std::span<const Packet> arrivals) {
    for (const Packet& packet : arrivals) {
      if (packet.has(kChanged) && Bodies::is_pooled(packet))
        prefetch_bytes(partition_.bodies.in_pool(packet).head, supervisor::Body::kHeadBytes);
    }
  }

  // Usually only the head has changed, and the rest stays where it is.
  supervisor::Body rewrite(const Packet& packet, supervisor::Body body) {
    constexpr size_t kHeadBytes = supervisor::Body::kHeadBytes;
    const bool keeps_tail =
        packet.bytes > kHeadBytes && !packet.has(Packet::kRewritten) &&
        (!packet.has(Packet::kExtended) || extensions_.of(packet).head().size() <= kHeadBytes);
    const size_t bytes = keeps_tail ? kHeadBytes : packet.bytes;
    if (rewritten_count_ == thread_.rewritten.size()) thread_.rewritten.emplace_back();
    Bytes& changed = thread_.rewritten[rewritten_count_++];
    changed.clear();
    append_wire_form(changed, partition_.network, packet, body.joined(bytes), bytes);
    if (!keeps_tail) return {changed.data()};
    return {changed.data(), body.tail != nullptr ? body.tail : body.head + kHeadBytes};
  }

  void end_deliveries() {
    for (Packet* packet : thread_.delivered) partition_.bodies.forget(*packet, workspace_);
    partition_.bodies.end_deliveries(thread_.number);
    thread_.delivered.clear();
    thread_.spelled.clear();
    rewritten_count_ = 0;
  }

  // The bodies for other partitions are read as they are sent, and lie in no cache.
  void prefetch_leaving(const supervisor::Activation& activation) {
    for (const supervisor::Sent& sent : activation.departures) {
      if (sent.brief != 0 || partition_.is_local(element_of(host_of(sent.destination)))) continue;
      const supervisor::Body body = partition_.hosts.body(activation.host, sent.body);
      prefetch_bytes(body.head, body.tail != nullptr ? supervisor::Body::kHeadBytes : sent.bytes);
      if (body.tail != nullptr) prefetch_line(body.tail_name());
    }
  }

  // Field by field, since it may be written straight into a bundle.
  [[gnu::always_inline]] static void describe(Packet& packet, NicId source, const supervisor::Sent& sent,
                                              uint32_t flow) {
    packet.bytes = sent.bytes;
    packet.sequence = sent.sequence;
    packet.source = source;
    packet.destination = sent.destination;
    packet.body = sent.body;
    packet.flow = flow;
    packet.tos = sent.tos;
    packet.ttl = sent.ttl;
    packet.flags = sent.brief != 0 ? Packet::kBrief : 0;
    packet.brief = sent.brief;
  }

  void send_all(const supervisor::Activation& activation) {
    const HostId host = activation.host;
    const auto links = partition_.links_of(host);
    const bool owns_all = partition_.owns_all();
    for (const supervisor::Sent& sent : activation.departures) {
      const NicId source = nic_of(host, sent.nic);
      HostLink& link = *links[sent.nic];
      const uint64_t id = packet_id(source, sent.sequence);
      const uint32_t flow = link.flow_of(sent.destination, sent.protocol, sent.source_port,
                                         sent.destination_port, sent.bytes <= supervisor::Body::kHeadBytes);
      if ((sent.brief != 0 || (owns_all && !sent.is_timed)) && link.is_plain(id, sent.is_rdma)) {
        Packet& packet = link.reserve(id, sent.destination, sent.end, workspace_.outbox);
        describe(packet, source, sent, flow);
        if (link.may_trim_udp(sent.tos)) packet.flags |= Packet::kTrimmable;
      } else {
        send(source, link, sent, flow);
      }
    }
  }

  [[gnu::noinline]] void send(NicId source, HostLink& link, const supervisor::Sent& sent, uint32_t flow) {
    Packet packet;
    describe(packet, source, sent, flow);
    if (link.reads_body() || sent.is_timed) {
      if (sent.is_timed) packet.flags = Packet::kTimed;
      rdma::brief::Head spelled;
      const supervisor::Body body =
          sent.brief != 0 ? spell_out(packet, spelled) : partition_.bodies.in_pool(packet);
      const ByteView head(body.head, std::min<size_t>(packet.bytes, supervisor::Body::kHeadBytes));
      link.inspect(packet, link.reads_beyond(head) ? body.joined(packet.bytes) : head, sent.start,
                   workspace_);
    }
    if (sent.brief == 0 && !partition_.is_local(element_of(host_of(sent.destination))))
      partition_.bodies.make_foreign(thread_.number, packet);
    link.send(packet, sent.start, sent.end, workspace_);
  }

  Partition& partition_;
  std::span<const ElementId> elements_;
  GroupState& state_;
  Extensions& extensions_;
  VirtualTime horizon_;
  ThreadState& thread_;
  Workspace& workspace_;
  supervisor::Delivery* next_delivery_ = nullptr;  // in ThreadState::deliveries
  size_t rewritten_count_ = 0;                     // of ThreadState::rewritten, which keeps its memory
};

Parcel& parcel_for(ThreadState& thread, PartitionId peer) {
  if (peer >= thread.exports.size()) thread.exports.resize(peer + 1);
  if (thread.exports[peer].packets.empty()) thread.exported_to.push_back(peer);
  return thread.exports[peer];
}

void export_from(Bundles& bundles, Partition& partition, ThreadState& thread) {
  Bodies& bodies = partition.bodies;
  for (Bundle*& bundle : bundles) {
    if (bundle->group != partition.grouping->remote_group()) continue;
    for (Packet& packet : bundle->packets()) {
      bodies.make_foreign(thread.number, packet);
      bodies.pack(packet, parcel_for(thread, partition.options.owners[packet.to.element()]));
      bodies.forget(packet, thread.workspace);
    }
    thread.workspace.outbox.recycle(std::exchange(bundle, nullptr));
  }
  std::erase(bundles, nullptr);
  bodies.foreign().end_adoptions(thread.number);
  for (const PartitionId peer : thread.exported_to) {
    if (partition.network.is_promising())
      partition.census_taker->note_exports(thread.number, thread.exports[peer]);
    partition.options.exporter(thread.number, peer, thread.exports[peer]);
    thread.exports[peer].clear();
  }
  thread.exported_to.clear();
}

}  // namespace

void run_group(Partition& partition, GroupId group, VirtualTime horizon, ThreadState& thread) {
  GroupRun run(partition, group, horizon, thread);
  run.find_work();
  if ((*partition.grouping)[group].stage == Stage::kHost) {
    thread.running_hosts.store(group, std::memory_order_relaxed);
    run.run_hosts();
    thread.running_hosts.store(ThreadState::kNoGroup, std::memory_order_relaxed);
  } else {
    run.run_switches();
  }
  run.finish();
}

Bundles& close_outbox(Partition& partition, ThreadState& thread) {
  Bundles& bundles = thread.workspace.outbox.close();
  if (!partition.owns_all()) export_from(bundles, partition, thread);
  return bundles;
}

uint64_t account_for_run(Partition& partition, GroupId group, const ThreadState& thread,
                         std::chrono::steady_clock::time_point& time) {
  // Waking an element costs about as much as this many packets.
  constexpr size_t kWakePackets = 8;
  const Agenda& agenda = thread.agenda;
  const auto start = std::exchange(time, std::chrono::steady_clock::now());
  uint64_t took_ns = (time - start) / 1ns;
  if ((*partition.grouping)[group].stage != Stage::kHost) {
    // Far more than this is the kernel's doing, and no sign of load.
    took_ns = std::min(took_ns, 4 * switches_cost_ns(agenda.active().size(), agenda.arrival_count()));
  }
  if (agenda.active().empty()) return took_ns;
  const std::vector<ElementId>& elements = (*partition.grouping)[group].elements;
  const uint64_t packet_ns = took_ns / (agenda.arrival_count() + kWakePackets * agenda.active().size());
  for (const uint32_t slot : agenda.active()) {
    const uint64_t ns = packet_ns * (agenda.arrivals(slot).size() + kWakePackets);
    partition.work_ns[elements[slot]] += ns;
    partition.recent_ns[elements[slot]] += ns;
  }
  return took_ns;
}

}  // namespace slowlight
