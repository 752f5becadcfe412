#include "experiment/traces/moments.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "experiment/limits.hpp"
#include "topology/topology.hpp"

namespace slowlight {
namespace {

using Term = Moment::Term;

// Waits that are followed back in search of implied terms. One that is missed costs a marker.
constexpr size_t kSearchedWaitsMax = 128;

// A chain of receives gains a term with each. Its waits and markers would be quadratic without these bounds.
constexpr ptrdiff_t kPastTermsMax = 30, kPastMarkersMax = 2;
constexpr size_t kDelaysMax = 4;

// Longer moments count towards the limit on waits whenever they are copied, so computations shed them.
constexpr size_t kFreeTermsMax = 128;

Duration not_negative(Duration time) { return std::max(time, Duration{}); }

Duration least_delay(const Moment& moment) {
  return moment.terms.empty() ? Duration{} : std::ranges::min(moment.terms, {}, &Term::delay).delay;
}

bool has_one_delay(const Moment& moment) {
  return std::ranges::adjacent_find(moment.terms, std::not_equal_to(), &Term::delay) == moment.terms.end();
}

bool has_many_delays(const Moment& moment, const auto& counts) {
  std::set<Duration> delays;
  for (const Term& term : moment.terms) {
    if (counts(term) && delays.insert(term.delay).second && delays.size() > kDelaysMax) return true;
  }
  return false;
}

}  // namespace

void MomentFlows::count_work(size_t terms) {
  work_ += terms - std::min(terms, kFreeTermsMax);
  if (std::max<uint64_t>(work_, waits_.size()) > kTraceWaitsMax) {
    throw InputError(
        "{}: its steps wait for flows more often than the limit of {}.\nPlay a shorter trace, or one of "
        "fewer ranks.",
        name_, kTraceWaitsMax);
  }
}

void MomentFlows::raise_to(Moment& moment, const Moment& other) {
  moment.earliest = std::max(moment.earliest, other.earliest);
  moment.estimate = std::max(moment.estimate, other.estimate);
  if (other.terms.empty()) return;
  std::vector<Term>& terms = moment.terms;
  const auto added = terms.insert(terms.end(), other.terms.begin(), other.terms.end());
  const auto first = std::ranges::lower_bound(terms.begin(), added, added->flow, {}, &Term::flow);
  count_work(terms.end() - first);
  std::ranges::inplace_merge(first, added, terms.end(), {},
                             [](const Term& term) { return std::pair(term.flow, -term.delay); });
  terms.erase(std::unique(first, terms.end(), [](const Term& a, const Term& b) { return a.flow == b.flow; }),
              terms.end());
}

void MomentFlows::postpone(Moment& moment, Duration time) {
  if (time == 0ns) return;
  count_work(moment.terms.size());
  if (moment.estimate > kDurationMax - time)
    throw InputError("{}: it would take longer than the limit of 30 days.\nCheck its times and sizes.",
                     name_);
  for (Term& term : moment.terms) term.delay += time;
  moment.earliest += time;
  moment.estimate += time;
}

const RankWay& MomentFlows::way(uint32_t from, uint32_t to, uint8_t nic) {
  const auto [entry, is_new] =
      ways_.try_emplace((uint64_t{from} * kTraceRanksMax + to) * (kBestNic + 1) + nic);
  if (is_new) entry->second = network_.way(from, to, nic);
  return entry->second;
}

Duration MomentFlows::marker_trip(uint32_t rank) {
  const uint32_t neighbour = network_.neighbour(rank);
  return way(rank, neighbour).latency + way(neighbour, rank).latency;
}

Duration MomentFlows::estimate_at(uint32_t rank, uint32_t flow) const {
  const Made& made = made_[flow];
  return made.received_estimate + (rank == made.to ? Duration{} : made.round_trip - made.latency);
}

// The terms' delays include any span, and `delay` does not.
uint32_t MomentFlows::add(uint32_t from, uint32_t to, uint8_t nic, uint64_t bytes, const Terms& after,
                          Duration delay, Duration earliest, Duration span) {
  const RankWay& there = way(from, to, nic);
  const auto flow = static_cast<uint32_t>(flows_.size()), first_wait = static_cast<uint32_t>(waits_.size());
  has_flow_at_start_ |= after.empty() && earliest == 0ns;
  Moment received{.estimate = earliest};
  for (const auto& [awaited, own] : after) {
    waits_.push_back({.flow = flow,
                      .awaited = awaited,
                      .delay = delay,
                      .span = span,
                      .lead = delay + not_negative(span) - own});
    received.estimate = std::max(received.estimate, estimate_at(from, awaited) + delay);
  }
  const bool is_too_long = 8 * bytes / there.rate.bits_per_second > static_cast<uint64_t>(kDurationMax / 1s);
  postpone(received, there.latency + (is_too_long ? kDurationMax + 1s : transfer_time(there.rate, bytes)));
  flows_.push_back({.src = there.src, .dst = there.dst, .bytes = bytes, .start = kTimeZero + earliest});
  made_.push_back({from, to, first_wait, static_cast<uint32_t>(waits_.size()), there.latency,
                   there.latency + way(to, from, nic).latency, received.estimate});
  return flow;
}

uint32_t MomentFlows::marker(uint32_t rank, const Terms& after, Duration done_after) {
  const Duration delay = not_negative(done_after - marker_trip(rank));
  const auto [entry, is_new] = markers_.try_emplace({rank, after});
  if (is_new)
    entry->second = add(rank, network_.neighbour(rank), kBestNic, 1, after, delay, {}, done_after - delay);
  return entry->second;
}

// Positive if a marker for `term`, followed by `delay`, is expected to end after the moment.
Duration MomentFlows::lateness_by_marker(const Moment& moment, uint32_t rank, const Term& term,
                                         Duration delay) {
  const Duration needed = marker_trip(rank) + delay;
  return std::min(needed - term.delay, estimate_at(rank, term.flow) + needed - moment.estimate);
}

// The new terms have `delay`.
void MomentFlows::replace_by_markers(Moment& moment, uint32_t rank, Duration delay,
                                     const std::function<bool(const Term&)>& is_chosen) {
  std::map<Duration, Terms> by_delay;
  for (const Term& term : std::exchange(moment.terms, {}))
    is_chosen(term) ? by_delay[term.delay].push_back({term.flow, term.delay - delay})
                    : moment.terms.push_back(term);
  for (const auto& [own, flows] : by_delay) raise_to(moment, {{{marker(rank, flows, own - delay), delay}}});
}

// Follows the waits of the terms' flows back, adding up the least time that each takes.
void MomentFlows::drop_implied(Moment& moment, uint32_t rank) {
  if (has_one_delay(moment)) return;
  struct Bound {
    uint32_t flow, end;  // the moment is at least `lag` after this flow is done at this rank
    Duration lag;
  };
  std::vector<Term>& terms = moment.terms;
  std::vector<Bound> bounds;
  for (auto term = terms.rbegin(); term != terms.rend(); ++term)
    bounds.push_back({term->flow, rank, term->delay});
  constexpr Duration kImplied{-1};
  size_t left = kSearchedWaitsMax + 2 * terms.size();
  for (size_t next = 0; next < bounds.size(); ++next) {
    const Made& made = made_[bounds[next].flow];
    const Duration way = bounds[next].end == made.to ? made.latency : made.round_trip;
    for (uint32_t index = made.end_wait; index > made.first_wait && left > 0; --left) {
      const Wait& wait = waits_[--index];
      if (wait.awaited < terms.front().flow) break;
      const Duration since_begin = bounds[next].lag + (wait.span == Wait::kNoSpan ? way : wait.span);
      bounds.push_back({wait.awaited, made.from, since_begin + wait.delay - wait.lead});
      // That another rank has received a flow does not show that its acknowledgement is here.
      if (made.from != rank && made_[wait.awaited].to != rank) continue;
      const auto term = std::ranges::lower_bound(terms, wait.awaited, {}, &Term::flow);
      if (term->flow == wait.awaited && term->delay <= bounds.back().lag) term->delay = kImplied;
    }
  }
  std::erase_if(terms, [&](const Term& term) { return term.delay == kImplied; });
}

// Afterwards no term has a longer one. Where delays differ by less than a round trip, a marker may be later
// than simply taking the longer for both.
Duration MomentFlows::common_delay(Moment& moment, uint32_t rank) {
  const Duration least = least_delay(moment);
  if (has_one_delay(moment)) return least;
  Duration delay = least;
  const auto is_near = [far = least + marker_trip(rank)](const Term& term) { return term.delay < far; };
  const bool are_many_near = has_many_delays(moment, is_near);  // whose markers would be a load of their own
  for (const Term& term : moment.terms) {
    if ((are_many_near && is_near(term)) ||
        lateness_by_marker(moment, rank, term, least) > term.delay - least)
      delay = std::max(delay, term.delay);
  }
  replace_by_markers(moment, rank, delay, [&](const Term& term) { return term.delay > delay; });
  return delay;
}

MomentFlows::Sent MomentFlows::send(Moment& moment, uint32_t from, uint32_t to, uint64_t bytes, uint8_t nic) {
  drop_implied(moment, from);
  Moment own = moment;
  const Duration delay = common_delay(own, from);
  const uint32_t flow = add(from, to, nic, std::max<uint64_t>(bytes, 1), own.terms, delay, own.earliest);
  return {{.terms = {{flow}}, .estimate = estimate_at(to, flow)},
          {.terms = {{flow}}, .estimate = estimate_at(from, flow)}};
}

// A marker loses no time if it stands for a round trip or more, and none that counts if its term is long
// past.
void MomentFlows::join_level(Moment& moment, uint32_t rank, uint32_t level) {
  const Duration trip = marker_trip(rank), latest = moment.estimate - 2 * trip;
  const auto join = [&](const auto& is_chosen) {
    Duration least = Duration::max();
    for (const Term& term : moment.terms) {
      if (is_chosen(term)) least = std::min(least, term.delay);
    }
    size_t next = made_.size();
    replace_by_markers(moment, rank, not_negative(least - trip), is_chosen);
    for (; next < made_.size(); ++next) made_[next].level = level + 1;
  };
  const auto is_long = [&](const Term& term) {
    return made_[term.flow].level == level && term.delay >= trip;
  };
  const auto is_past = [&](const Term& term) {
    return made_[term.flow].level == level && estimate_at(rank, term.flow) + term.delay <= latest;
  };
  if (has_many_delays(moment, is_long) ||
      std::cmp_greater(std::ranges::count_if(moment.terms, is_long), kFreeTermsMax))
    join(is_long);
  if (std::ranges::count_if(moment.terms, is_past) > (level == 0 ? kPastTermsMax : kPastMarkersMax))
    join(is_past);
}

// Only terms of one level are joined. So the markers form a shallow tree, and no chain along which their
// queueing would add up. Flows that may all be the last cannot be shed, so a moment of many such is looked at
// only when it has grown by a share.
void MomentFlows::shorten(Moment& moment, uint32_t rank) {
  if (moment.shortened_to > kFreeTermsMax && moment.terms.size() < moment.shortened_to * 9 / 8) return;
  count_work(moment.terms.size());
  if (has_many_delays(moment, [](const Term&) { return true; })) drop_implied(moment, rank);
  moment.shortened_to = 0;
  if (moment.terms.size() <= kDelaysMax) return;
  uint32_t highest = 0;
  for (const Term& term : moment.terms) highest = std::max(highest, made_[term.flow].level);
  for (uint32_t level = 0; level <= highest; ++level) join_level(moment, rank, level);
  if (has_one_delay(moment)) moment.shortened_to = moment.terms.size();
}

void MomentFlows::reduce_to_one_term(Moment& moment, uint32_t rank) {
  drop_implied(moment, rank);
  const Duration delay = common_delay(moment, rank);
  if (delay > 0ns || moment.terms.size() > 1) moment.terms = {{marker(rank, moment.terms, delay)}};
}

void MomentFlows::last_until(Moment moment, uint32_t rank) {
  drop_implied(moment, rank);
  end_earliest_ = std::max(end_earliest_, moment.earliest);
  for (const Term& term : moment.terms) {
    if (term.delay > 0ns) ends_[rank][term.flow] = std::max(ends_[rank][term.flow], term.delay);
  }
}

// Only flows have times. So markers, which nothing awaits, arrive as the last computations end, and one
// leaves as the first begins.
OrderedFlows MomentFlows::finish(VirtualTime start, FlowClass kind) && {
  if (flows_.empty())
    throw InputError("{}: no rank of this trace sends to another.\nCheck that it has all its ranks.", name_);
  const auto mark_end = [&](uint32_t rank, Terms after, Duration delay, Duration earliest) {
    const uint32_t neighbour = network_.neighbour(rank);
    const Duration latency = way(rank, neighbour).latency;
    delay = not_negative(delay - latency);
    for (Term& term : after) term.delay = delay;
    add(rank, neighbour, kBestNic, 1, after, delay, not_negative(earliest - latency));
  };
  for (const auto& [rank, delays] : ends_) {
    std::map<Duration, Terms> by_delay;
    for (const auto& [flow, delay] : delays) by_delay[delay].push_back({flow});
    for (const auto& [delay, flows] : by_delay) mark_end(rank, flows, delay, {});
  }
  if (kTimeZero + end_earliest_ > std::ranges::max(flows_, {}, &Flow::start).start)
    mark_end(0, {}, {}, end_earliest_);
  if (!has_flow_at_start_) mark_end(0, {}, {}, {});
  for (Flow& flow : flows_) {
    flow.kind = kind;
    flow.start += start - kTimeZero;
  }
  made_ = std::vector<Made>();
  markers_.clear();
  return put_in_order(DataFile(name_, ""), std::move(flows_), waits_);
}

}  // namespace slowlight
