#include "experiment/traces/moments.hpp"

#include <algorithm>
#include <utility>

#include "experiment/limits.hpp"
#include "topology/topology.hpp"

namespace slowlight {
namespace {

template <class Term>
std::vector<Term> each_once(std::vector<Term> terms) {
  std::ranges::sort(terms);
  terms.erase(std::unique(terms.begin(), terms.end()), terms.end());
  return terms;
}

}  // namespace

void Moment::raise_to(const Moment& other) {
  flows.insert(flows.end(), other.flows.begin(), other.flows.end());
  computations.insert(computations.end(), other.computations.begin(), other.computations.end());
  estimate = std::max(estimate, other.estimate);
}

Waits MomentFlows::waits_for(const Moment& moment) {
  return {.after = each_once(moment.flows), .computations = each_once(moment.computations)};
}

const RankWay& MomentFlows::way(RankNetwork::Ends ends) {
  const auto [entry, is_new] = ways_.try_emplace(uint64_t{ends.first.number} << 32 | ends.second.number);
  if (is_new) entry->second = network_.way(ends);
  return entry->second;
}

Duration MomentFlows::later(Duration estimate, Duration time) const {
  if (estimate > kDurationMax - time)
    throw InputError("{}: it would take longer than the limit of 30 days.\nCheck its times and sizes.",
                     name_);
  return estimate + time;
}

MomentFlows::Sent MomentFlows::send(const Moment& moment, uint32_t from, uint32_t to, uint64_t bytes,
                                    uint8_t nic) {
  const auto [src, dst] =
      network_.ends(from, to, nic, bytes > 1);  // or markers would leave every other link idle
  const auto flow = static_cast<FlowId>(traffic_.listed.size());
  bytes = std::max<uint64_t>(bytes, 1);
  traffic_.listed.push_back({.src = src, .dst = dst, .kind = kind_, .bytes = bytes, .start = traffic_.start});
  if (moment.size() != 0) traffic_.listed_waits.add(flow, waits_for(moment));
  const RankWay& there = way({src, dst});
  const bool is_too_long = 8 * bytes / there.rate.bits_per_second > static_cast<uint64_t>(kDurationMax / 1s);
  const Duration received = later(
      moment.estimate, there.latency + (is_too_long ? kDurationMax + 1s : transfer_time(there.rate, bytes)));
  return {{.flows = {flow}, .estimate = received},
          {.flows = {flow}, .estimate = received + way({dst, src}).latency}};
}

Moment MomentFlows::transfer(Moment moment, uint32_t from, uint32_t to, uint64_t bytes, uint32_t collective) {
  constexpr uint64_t kPartBytesMin = 4096;  // a packet
  const uint64_t parts = std::clamp<uint64_t>(bytes / kPartBytesMin, 1, network_.links(from, to));
  if (traffic_.listed.size() + parts > kTraceStepsMax) {
    throw InputError(
        "{}: with a flow on each equally good link, it has more than the limit of {}.\nPlay a shorter trace.",
        name_, kTraceStepsMax);
  }
  shorten(moment, from);
  Moment done;
  for (uint64_t part = 0; part < parts; ++part) {
    done.raise_to(send(moment, from, to, (bytes + part) / parts).received);
    traffic_.listed.back().position = collective;
  }
  return done;
}

uint32_t MomentFlows::add(const Computation& computation, const Waits& waits) {
  const auto number = static_cast<uint32_t>(traffic_.computations.all.size());
  traffic_.computations.all.push_back(computation);
  traffic_.computations.waits.add(number, waits);
  return number;
}

MomentFlows::Computed MomentFlows::compute(const Moment& moment, uint32_t rank, Duration time,
                                           uint16_t processor) {
  Computation computation{network_.home(rank)};
  if (!moment.flows.empty()) {
    const Flow& awaited = traffic_.listed[moment.flows.front()];
    if (!awaited.is_inside())
      computation.nic = host_of(awaited.src) == host_of(computation.nic) ? awaited.src : awaited.dst;
  }
  Duration begins = moment.estimate;
  if (processor != TraceStep::kNoProcessor) {
    const Processor fresh{static_cast<uint32_t>(processors_.size())};
    Processor& own = processors_.try_emplace({rank, processor}, fresh).first->second;
    computation.processor = own.number;
    begins = std::max(begins, own.free_estimate);
    own.free_estimate = later(begins, time);
  }
  const Duration ends = later(begins, time);
  Duration& until = computed_until_[host_of(computation.nic)];
  until = std::max(until, ends);
  Waits waits = waits_for(moment);
  waits.delay = time;
  const uint32_t number = add(computation, waits);
  return {{.computations = {ComputationTime::begin_of(number)}, .estimate = begins},
          {.computations = {ComputationTime::end_of(number)}, .estimate = ends}};
}

void MomentFlows::shorten(Moment& moment, uint32_t rank, size_t terms_max) {
  if (moment.size() > terms_max) moment = compute(moment, rank, 0ns).ended;
}

// Those with a length whose ends no flow awaits, and no other such.
std::vector<uint32_t> MomentFlows::last_computations() const {
  const Computations& computations = traffic_.computations;
  std::vector<bool> is_followed(computations.all.size());
  const auto follow = [&](FlowId /*waiter*/, const Waits& waits) {
    for (const ComputationTime time : waits.computations) {
      if (time.is_end()) is_followed[time.number()] = true;
    }
  };
  traffic_.listed_waits.for_each(follow);
  std::vector<uint32_t> last;
  Waits waits;
  for (uint32_t number = computations.all.size(); number-- > 0;) {
    computations.waits.get(number, waits);
    if (!is_followed[number] && waits.delay == 0ns) continue;
    if (!is_followed[number]) last.push_back(number);
    follow(number, waits);
  }
  std::ranges::reverse(last);
  return last;
}

// A host without flows may run no player. Nothing can delay it, so another host waits for as long.
void MomentFlows::finish() && {
  if (traffic_.listed.empty())
    throw InputError("{}: no rank of this trace sends to another.\nCheck that it has all its ranks.", name_);
  std::vector<bool> has_flows(traffic_.hosts);
  for (const Flow& flow : traffic_.listed) has_flows[host_of(flow.src)] = has_flows[host_of(flow.dst)] = true;
  std::map<HostId, Waits> ends;
  Duration longest_alone{};
  for (const uint32_t number : last_computations()) {
    const HostId host = host_of(traffic_.computations.all[number].nic);
    if (has_flows[host]) {
      ends[host].computations.push_back(ComputationTime::end_of(number));
    } else {
      longest_alone = std::max(longest_alone, computed_until_[host]);
    }
  }
  for (const auto& [host, waits] : ends) add({.nic = nic_of(host, 0), .ends_job = 1}, waits);
  if (longest_alone == 0ns) return;
  // The first flow's source tells the end of the hosts without flows, apart from its own, which its crash
  // voids.
  const NicId first = traffic_.listed.front().src;
  add({.nic = nic_of(host_of(first), 0), .ends_job = 1},
      {.computations = {ComputationTime::end_of(add({first}, {.delay = longest_alone}))}});
}

}  // namespace slowlight
