#include "results/periods.hpp"

#include "traffic/generator.hpp"

namespace slowlight {
namespace {

VirtualTime rounded_up(VirtualTime time) {
  return time >= kNever ? kNever : VirtualTime(std::chrono::ceil<std::chrono::nanoseconds>(time));
}

// Tells whether some sender gets a flow before its link could have sent those that started earlier.
class Backlogs {
 public:
  explicit Backlogs(size_t nics) : senders_(nics) {}

  void add(const Flow& flow, LinkId link, Rate rate) {
    Sender& sender = senders_[link];
    const bool is_later = std::exchange(sender.last_start, flow.start) != flow.start;
    has_any_ |= is_later && flow.start < sender.free;
    sender.free = rounded_up(std::max(sender.free, flow.start) + transfer_time(rate, flow.bytes));
  }

  bool has_any() const { return has_any_; }

 private:
  struct Sender {
    VirtualTime last_start = kNever;
    VirtualTime free;
  };
  std::vector<Sender> senders_;
  bool has_any_ = false;
};

bool has_waiting_flow(const TrafficSettings& traffic) {
  if (!traffic.may_wait()) return false;
  bool has_one = false;
  for (FlowStream stream(traffic); !has_one;) {
    if (!stream.advance([&](const Flow& flow) { has_one |= !traffic.waits_of(flow).empty(); })) break;
  }
  return has_one;
}

}  // namespace

ListShape shape_of_list(const TrafficSettings& traffic, const Topology& topology) {
  VirtualTime first = kNever, last = kNever;
  int64_t instants = 0;
  double bits = 0, senders_bps = 0;
  bool has_endless = false;
  std::vector<bool> sends(topology.nics());
  Backlogs backlogs(topology.nics());
  for_each_flow(traffic, [&](Flow flow) {
    if (flow.is_inside()) flow.bytes = 0;
    const LinkId link = topology.link_of(flow.src);
    if (!backlogs.has_any()) backlogs.add(flow, link, topology.uplink(flow.src).rate);
    first = std::min(first, flow.start);
    has_endless |= flow.is_endless();
    instants += std::exchange(last, flow.start) != flow.start ? 1 : 0;
    bits += 8 * static_cast<double>(flow.bytes);
    if (!sends[link]) senders_bps += static_cast<double>(topology.uplink(flow.src).rate.bits_per_second);
    sends[link] = true;
  });
  VirtualTime end = instants < 2 ? kNever : rounded_up(last + (last - first) / (instants - 1));
  if (has_endless) end = rounded_up(traffic.stop);
  return {{first, end}, bits, senders_bps, has_endless, backlogs.has_any()};
}

Period ListShape::span_unless_above(double load_max) const {
  const double seconds = std::chrono::duration<double>(span.length()).count();
  return !has_endless && bits > load_max * senders_bps * seconds ? Period{span.from, kNever} : span;
}

Period span_of_list(const Experiment& experiment, const Topology& topology) {
  const TrafficSettings& traffic = experiment.traffic.value();
  if (traffic.withheld) return {traffic.withheld->from, traffic.withheld->to};
  const auto is_endless = [&](const Flow& flow) { return flow.is_endless() && flow.start < traffic.stop; };
  if (std::ranges::none_of(traffic.listed, is_endless) && has_waiting_flow(traffic)) {
    Period burst{kNever, kNever};
    for (FlowStream stream(traffic); burst.from == kNever;) {
      if (!stream.advance([&](const Flow& flow) { burst.from = flow.start; })) break;
    }
    return burst;
  }
  const ListShape list = shape_of_list(traffic, topology);
  // Without a backlog nothing is overloaded, and a load above 1 only shows that the flows outlast the span.
  return list.span_unless_above(list.has_backlog ? ListShape::kLoadMax : 1);
}

LoadPeriod load_period(const Experiment& experiment, const Topology& topology) {
  const TrafficSettings& traffic = experiment.traffic.value();
  if (traffic.duration == Duration{}) {
    const Period span = span_of_list(experiment, topology);
    return {span.within(measured_starts(traffic)), span.to};
  }
  const VirtualTime end = traffic.start + traffic.duration;
  VirtualTime first = std::min(traffic.start, traffic.first_pattern_start());
  if (!traffic.listed.empty()) first = std::min(first, traffic.listed.front().start);
  if (traffic.withheld) first = std::min(first, traffic.withheld->from);
  const Period span{first, rounded_up(std::min(end, experiment.stop))};
  return {span.within(measured_starts(traffic)), rounded_up(end + traffic.cool_down)};
}

Period measured_starts(const TrafficSettings& traffic) {
  return {rounded_up(traffic.measure_from), rounded_up(traffic.measure_to)};
}

}  // namespace slowlight
