#include "engine/naive_simulator.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "engine/naive_network.hpp"
#include "fabric/outages.hpp"

namespace slowlight {
namespace {

class Simulator : NaiveNetwork {
 public:
  explicit Simulator(const Scenario& scenario) : NaiveNetwork(scenario), hosts_(scenario.make_hosts()) {}

  Observed run() && {
    for (HostId host = 0; host < hosts_.size(); ++host) wake(host);
    for (NodeId node{topology_.hosts()}; node < topology_.nodes().size(); ++node) schedule_outages(node);
    while (!events_.empty() && std::get<VirtualTime>(events_.begin()->first) < experiment_.stop) {
      auto event = events_.extract(events_.begin());
      now_ = std::get<VirtualTime>(event.key());
      event.mapped()();
    }
    for (const ToyHost& host : hosts_) observed_.arrivals.push_back(host.arrivals());
    sample_ports();
    for (const auto& [link, frame] : last_pauses_) count_pause(link, 0, experiment_.stop);
    observed_.totals = totals_;
    return std::move(observed_);
  }

 private:
  enum Kind { kOutage, kPortFree, kArrival, kHostWork };

  void schedule(VirtualTime time, Kind kind, LinkId link, std::function<void()> action) {
    const uint64_t tie = kind == kArrival ? draws::tie(experiment_.seed, time, link) : 0;
    events_.emplace(std::tuple(time, kind, tie, link), std::move(action));
  }

  void schedule_outages(NodeId node) {
    for (const OutageStep& step : outage_steps(experiment_, topology_, node)) {
      if (step.kind == OutageStep::Kind::kWitness) continue;
      const LinkId link = topology_.links_of(node)[step.port];
      schedule(step.time, kOutage, link, [this, link, step] {
        ports_[link].is_cut = step.kind == OutageStep::Kind::kRelease;
        if (ports_[link].to_advertise() != ports_[link].advertised) kick(link);
      });
    }
  }

  void wake(HostId host) {
    schedule(hosts_[host].next(), kHostWork, topology_.link_of(nic_of(host)), [this, host] {
      if (hosts_[host].next() != now_) return;
      if (auto sent = hosts_[host].step()) {
        NaivePacket packet{.source = host, .sequence = sent->sequence, .bytes = sent->packet};
        if (std::ranges::count(experiment_.measure.pcap_hosts, host) != 0)
          capture(packet, topology_.link_of(nic_of(host)), false);
        put_on_wire(packet, topology_.link_of(nic_of(host)), sent->end);
      }
      wake(host);
    });
  }

  void put_on_wire(NaivePacket packet, LinkId link, VirtualTime end) {
    packet.input = link;
    if (!packet.pause) record(packet, {.time = now_, .done = end, .kind = TraceEvent::Kind::kTransmit});
    const VirtualTime arrival = end + topology_.link(link).latency;
    schedule(arrival + tier_of(topology_.link(link).to).latency, kArrival, link,
             [this, packet, arrival] { arrive(packet, arrival); });
  }

  void count_pause(LinkId link, uint8_t held, VirtualTime time) {
    NodeTotals& totals = totals_[topology_.link(link).from];
    const auto [before, since] = std::exchange(last_pauses_[link], {held, time});
    if (before != 0) totals.paused_ps += to_ps(time - since);
    for (int priority = 0; priority < 8; ++priority)
      totals.pauses += (held >> priority & 1) > (before >> priority & 1);
  }

  void arrive(NaivePacket packet, VirtualTime arrival) {
    const NodeId node = topology_.link(packet.input).to;
    const bool at_host = node < hosts_.size();
    const LinkId back = topology_.link(packet.input).reverse;
    if (packet.pause) count_pause(back, *packet.pause, now_);
    if (packet.pause && at_host) {
      hosts_[node].pause(now_, *packet.pause);
      return wake(host_of_node(node));
    }
    if (packet.pause) {
      ports_[back].paused = *packet.pause;
      note(back);
      return kick(back);
    }
    const size_t ordinal = at_host ? hosts_[node].arrivals().size() : 0;
    record(packet, {.time = arrival, .ordinal = ordinal, .kind = TraceEvent::Kind::kArrive});
    if (const auto reason = loss(packet, arrival)) return drop(packet, *reason);
    if (!at_host) return forward(packet, node);
    if (std::ranges::count(experiment_.measure.pcap_hosts, host_of_node(node)) != 0)
      capture(packet, back, true);
    hosts_[node].receive(now_, packet.bytes);
    wake(host_of_node(node));
  }

  void forward(NaivePacket packet, NodeId node) {
    if (packet.ip().ttl <= 1) return drop(packet, DropReason::kTtlExpired);
    --packet.ip().ttl;
    const std::optional<LinkId> link = route(packet, node);
    if (!link) return drop(packet, DropReason::kNoRoute);
    if (!join(packet, *link)) pushed_out_.emplace_back(packet, *link);
    for (; !pushed_out_.empty(); pushed_out_.pop_front()) {
      turn_away(pushed_out_.front().first, pushed_out_.front().second);
    }
    resume_senders(node);
  }

  void resume_senders(NodeId node) {
    const std::optional<PfcSettings>& pfc = tier_of(node).pfc;
    if (!pfc) return;
    for (const LinkId link : topology_.links_of(node)) {
      NaivePort& port = ports_[link];
      for (int priority = 0; port.to_pause >> priority != 0; ++priority) {
        const uint64_t count = port.shared[priority];
        if (port.headroom[priority] == 0 &&
            (count == 0 || count + pfc->resume_offset_bytes <= threshold(node)))
          port.to_pause &= ~(1 << priority);
      }
      if (port.to_advertise() != port.advertised) kick(link);
    }
  }

  bool join(NaivePacket packet, LinkId link) {
    if (!find_room(packet, link)) return false;
    mark(packet, link, EcnSettings::Moment::kEnqueue);
    packet.came = now_;
    ports_[link].queues[packet.priority()].push_back(packet);
    uint32_t held = 0;
    for (const NaivePacket& queued : ports_[link].queues[packet.priority()]) held += queued.bytes.size();
    uint32_t& peak = totals_[topology_.link(link).from].peaks[packet.priority()];
    peak = std::max(peak, held);
    note(link);
    kick(link);
    kick_if_pause_is_owed(packet);
    return true;
  }

  void turn_away(NaivePacket packet, LinkId link) {
    note(link);
    const std::optional<NaivePacket> header = trimmed(packet, link);
    if ((header && join(*header, link)) || send_back(header.value_or(packet), link)) {
      counters(link).trims += header.has_value();
      totals_[topology_.link(link).from].trims += header.has_value();
    } else {
      ++counters(link).drops;
      drop(packet, DropReason::kQueueFull);
    }
  }

  bool send_back(const NaivePacket& header, LinkId link) {
    std::optional<NaivePacket> back = returned(header, link);
    if (!back) return false;
    const std::optional<LinkId> way = route(*back, topology_.link(link).from);
    return way && join(*back, *way);
  }

  void kick_if_pause_is_owed(const NaivePacket& packet) {
    const LinkId back = topology_.link(packet.input).reverse;
    if (ports_[back].to_advertise() != ports_[back].advertised) kick(back);
  }

  void kick(LinkId link) {
    if (!std::exchange(ports_[link].busy, true))
      schedule(now_, kPortFree, link, [this, link] { serve(link); });
  }

  void serve(LinkId link) {
    NaivePort& port = ports_[link];
    NaivePacket packet;
    if (port.to_advertise() != port.advertised) {
      packet.pause = port.advertised = port.to_advertise();
    } else if (const std::optional<int> priority = choose_priority(link)) {
      packet = port.queues[*priority].front();
      port.queues[*priority].pop_front();
      release(packet);
      resume_senders(topology_.link(link).from);
      mark(packet, link, EcnSettings::Moment::kDequeue);
      stamp(packet, link);
      if (std::ranges::count(experiment_.measure.pcap_ports, link) != 0) capture(packet, link, false);
      counters(link).packets += 1;
      counters(link).bytes += packet.bytes.size();
    } else {
      port.busy = false;
      return;
    }
    port.busy_until = last_bit(link, packet.bytes.size());
    note(link);
    put_on_wire(packet, link, port.busy_until);
    schedule(port.busy_until, kPortFree, link, [this, link] { serve(link); });
  }

  void record(NaivePacket& packet, TraceEvent event) {
    event.sequence = packet.sequence;
    event.link = packet.input;
    event.source = nic_of(packet.source);
    event.destination = nic_of(packet.destination());
    event.bytes = packet.bytes.size();
    event.tos = packet.ip().tos;
    observed_.trace.push_back(event);
  }

  void drop(NaivePacket& packet, DropReason reason) {
    observed_.drops.push_back({now_, packet.sequence, topology_.link(packet.input).to, nic_of(packet.source),
                               nic_of(packet.destination()), static_cast<uint16_t>(packet.bytes.size()),
                               packet.ip().tos, reason});
  }

  void capture(const NaivePacket& packet, LinkId port, bool inbound) {
    observed_.captures.push_back(
        {now_, port, inbound, packet.bytes.substr(0, experiment_.measure.snap_bytes)});
  }

  // Adds up the history of each port, a stretch between two changes at a time.
  void sample_ports() {
    const MeasureSettings& measure = experiment_.measure;
    if (measure.interval == Duration{}) return;
    now_ = experiment_.stop;
    for (LinkId link(hosts_.size()); link < ports_.size(); ++link) {
      note(link);
      const std::vector<NaivePort::State>& history = ports_[link].history;
      for (size_t i = 0; i + 1 < history.size(); ++i) add_stretch(link, history[i], history[i + 1].since);
      for (auto [start, sample] : ports_[link].samples) {
        if (sample == PortSample{}) continue;
        sample.start = start;
        sample.link = link;
        sample.named = std::ranges::count(measure.ports, link);
        observed_.port_samples.push_back(sample);
      }
    }
    keep_busiest(observed_.port_samples, measure.busiest);
  }

  void add_stretch(LinkId link, const NaivePort::State& state, VirtualTime until) {
    if (state.bytes == 0 && !state.paused) until = std::min(until, state.busy_until);
    for (VirtualTime from = state.since, to; from < until; from = to) {
      const VirtualTime start = experiment_.measure.interval_start(from);
      to = std::min(until, start + experiment_.measure.interval);
      PortSample& sample = ports_[link].samples[start];
      if (state.busy_until > from) sample.busy += std::min(to, state.busy_until) - from;
      if (state.paused) sample.paused += to - from;
      sample.queue_byte_ns += state.bytes * (to_ns(to) - to_ns(from));
      sample.queue_bytes_max = std::max(sample.queue_bytes_max, state.bytes);
    }
  }

  std::vector<ToyHost> hosts_;
  std::multimap<std::tuple<VirtualTime, Kind, uint64_t, LinkId>, std::function<void()>> events_;
  std::map<LinkId, std::pair<uint8_t, VirtualTime>> last_pauses_;
  Observed observed_;
};

}  // namespace

Observed simulate_naively(const Scenario& scenario) { return Simulator(scenario).run(); }

}  // namespace slowlight
