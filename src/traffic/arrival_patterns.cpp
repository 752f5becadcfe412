// The patterns that arrive at random, at a rate set by a load.
#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "traffic/pattern.hpp"
#include "traffic/portable_math.hpp"

namespace slowlight {
namespace {

// The logarithms of a stream's fractions. One takes a hundred cycles, and many at once ten each. An arrival
// takes as many numbers from the stream as the one before it, so those to come can be worked out ahead.
class Logarithms {
 public:
  double draw(Random& random) {
    const uint64_t state = std::bit_cast<uint64_t>(random), step = state - std::exchange(last_state_, state);
    random.skip(1);
    if (std::exchange(step_, step) != step) {
      taken_ = kAhead;
      return portable_log(fraction_at(state));
    }
    if (taken_ == kAhead) work_ahead(state, step);
    const size_t index = taken_++;
    return ahead_[index / kLanes][index % kLanes];
  }

 private:
  static constexpr size_t kLanes = 8, kAhead = 8 * kLanes;
  using Lanes = double __attribute__((vector_size(kLanes * sizeof(double))));

  static double fraction_at(uint64_t state) {
    auto random = std::bit_cast<Random>(state);
    return 1 - draw_fraction(random);
  }

  [[gnu::noinline]] void work_ahead(uint64_t state, uint64_t step) {
    std::array<Lanes, kAhead / kLanes> exponents, mantissas;
    for (size_t index = 0; index < kAhead; ++index) {
      const LogParts parts(fraction_at(state + index * step));
      exponents[index / kLanes][index % kLanes] = parts.exponent;
      mantissas[index / kLanes][index % kLanes] = parts.mantissa;
    }
    for (size_t index = 0; index < ahead_.size(); ++index)
      LogParts::join(exponents[index], mantissas[index], ahead_[index]);
    taken_ = 0;
  }

  std::array<Lanes, kAhead / kLanes> ahead_{};
  size_t taken_ = kAhead;
  uint64_t last_state_ = 0, step_ = 0;
};

// Independent Poisson arrivals at every host are one Poisson process that picks a host each time.
class PoissonPattern : public Pattern {
 protected:
  // A load of zero means one arrival, at the start.
  PoissonPattern(const TrafficSettings& traffic, FlowClass kind, double load, double arrival_bytes)
      : PoissonPattern(traffic, stream_of(traffic, kind), load, arrival_bytes, traffic.host_rate,
                       traffic.hosts) {}

  PoissonPattern(const TrafficSettings& traffic, Random random, double load, double arrival_bytes,
                 Rate sender_rate, uint32_t senders)
      : traffic_(traffic), random_(random) {
    next_start_ = traffic.start;
    if (load == 0) return;
    gap_ns_ = arrival_bytes * 8e9 / (load * static_cast<double>(sender_rate.bits_per_second) * senders);
    advance();
  }

  [[gnu::always_inline]] void advance() {
    elapsed_ns_ -= gap_ns_ * logs_.draw(random_);
    const bool over = gap_ns_ == 0 || elapsed_ns_ >= duration_ns_;
    next_start_ =
        over ? kNever : traffic_.start + std::chrono::nanoseconds(static_cast<int64_t>(elapsed_ns_));
  }

  double expected_arrivals() const { return gap_ns_ == 0 ? 1 : duration_ns_ / gap_ns_; }
  HostId any_host() { return HostId(random_.below(traffic_.hosts)); }
  HostId host_other_than(HostId host) { return skipping(host, random_.below(traffic_.hosts - 1)); }

  // The host at `position` among all but `host`.
  static HostId skipping(HostId host, uint32_t position) { return HostId{position + (position >= host)}; }

  const TrafficSettings& traffic_;
  Random random_;

 private:
  const double duration_ns_ = static_cast<double>(
      to_ns(std::min(traffic_.duration + traffic_.cool_down, traffic_.stop - traffic_.start + 1ns)));
  double gap_ns_ = 0;  // the mean
  double elapsed_ns_ = 0;
  Logarithms logs_;
};

// Kind::draw(offer) makes one arrival. It offers each flow as its two hosts and a function that makes it, and
// is told its id. The function is called only if somebody wants that flow.
template <class Kind>
class DrawnPattern : public PoissonPattern {
 public:
  void emit(const FlowSink& sink) final {
    static_cast<Kind*>(this)->draw([&](HostId, HostId, const auto& make) { return sink(make()); });
    advance();
  }

  uint64_t emit_only(const HostShare& share, FlowId first_id, VirtualTime until) final {
    FlowId id = first_id;
    const auto offer = [&](HostId source, HostId destination, const auto& make) {
      if (share.has[source] || share.has[destination]) {
        Flow flow = make();
        flow.id = id;
        share.show(flow);
      }
      return id++;
    };
    for (; next_start_ < until; advance()) static_cast<Kind*>(this)->draw(offer);
    return id - first_id;
  }

  uint64_t emit_many(const std::function<void(const Flow&)>& visit, FlowId first_id,
                     VirtualTime until) final {
    constexpr FlowId kManyFlows = 1024;
    FlowId id = first_id;
    const auto offer = [&](HostId, HostId, const auto& make) {
      Flow flow = make();
      flow.id = id;
      visit(flow);
      return id++;
    };
    for (; next_start_ < until && id - first_id < kManyFlows; advance())
      static_cast<Kind*>(this)->draw(offer);
    return id - first_id;
  }

 protected:
  using PoissonPattern::PoissonPattern;

  // Sets aside the one number that a size is drawn from.
  Random for_size() {
    const Random aside = random_;
    random_.skip(1);
    return aside;
  }
};

uint64_t size_from(const SizeDistribution& sizes, Random random) { return sizes.draw(random); }

class HotHosts {
 public:
  HotHosts(const ZipfSettings& zipf, uint32_t hosts, uint64_t key) : zipf_(zipf), key_(key), by_rank_(hosts) {
    double sum = 0;
    for (uint32_t rank = 1; rank <= hosts; ++rank) {
      cumulative_.push_back(sum += portable_exp(-zipf.exponent * portable_log(rank)));
    }
  }

  HostId draw(Duration elapsed, Random& random) {
    const int64_t period = zipf_.move_every == Duration::zero() ? 0 : elapsed / zipf_.move_every;
    if (period != period_) {
      period_ = period;
      Random dealer(mix(key_, period));
      std::iota(by_rank_.begin(), by_rank_.end(), 0);
      shuffle_front(by_rank_, by_rank_.size(), dealer);
    }
    const auto rank = std::ranges::lower_bound(cumulative_, draw_fraction(random) * cumulative_.back());
    return by_rank_[rank - cumulative_.begin()];
  }

 private:
  ZipfSettings zipf_;
  uint64_t key_;
  int64_t period_ = -1;
  std::vector<HostId> by_rank_;
  std::vector<double> cumulative_;
};

// By its name, since the number of its class depends on the other patterns.
Random stream_of_background(const TrafficSettings& traffic, FlowClass kind) {
  Random random = stream_of(traffic, FlowClass::kBackground);
  if (kind == FlowClass::kBackground) return random;
  for (const unsigned char letter : traffic.classes.name_of(kind))
    random = Random(mix(random.next(), letter));
  return random;
}

uint32_t count_of(const TrafficSettings& traffic, const std::vector<HostId>& hosts) {
  return hosts.empty() ? traffic.hosts : hosts.size();
}

class Background : public DrawnPattern<Background> {
 public:
  Background(const TrafficSettings& traffic, const BackgroundSettings& settings)
      : DrawnPattern(traffic, stream_of_background(traffic, settings.kind), settings.load,
                     settings.sizes.mean(),
                     settings.senders.empty() ? traffic.host_rate : settings.sender_rate,
                     count_of(traffic, settings.senders)),
        settings_(settings),
        nics_(traffic.ends->among(traffic.nics, settings.senders)),
        receivers_(count_of(traffic, settings.receivers)) {
    if (settings.zipf) hot_.emplace(*settings.zipf, receivers_, random_.next());
  }

  void draw(const auto& offer) {
    const HostId place =
        hot_ ? hot_->draw(next_start_ - traffic_.start, random_) : HostId(random_.below(receivers_));
    const HostId destination = settings_.senders.empty() ? place : settings_.receivers[place];
    const HostId source =
        settings_.senders.empty() ? host_other_than(destination) : sender_other_than(destination);
    const uint32_t index = nics_.draw_index(random_);
    offer(source, destination, [&, size = for_size()] {
      return make_flow(nic_of(source, index), nic_of(destination, index), size_from(settings_.sizes, size),
                       settings_.kind);
    });
  }

  double expected_flows() const override { return expected_arrivals(); }

 private:
  HostId sender_other_than(HostId host) {
    const std::vector<HostId>& senders = settings_.senders;
    const bool is_sender = std::ranges::binary_search(senders, host);
    const size_t place = random_.below(senders.size() - is_sender);
    return senders[place + (is_sender && senders[place] >= host)];
  }

  const BackgroundSettings& settings_;
  const NicChoice nics_;
  const uint32_t receivers_;
  std::optional<HotHosts> hot_;
};

class Incast : public DrawnPattern<Incast> {
 public:
  Incast(const TrafficSettings& traffic, const IncastSettings& settings)
      : DrawnPattern(traffic, FlowClass::kIncast, settings.load,
                     static_cast<double>(settings.bytes) * settings.senders),
        settings_(settings),
        nics_(traffic.ends->among(
            traffic.nics, settings.receiver ? std::vector{*settings.receiver} : std::vector<HostId>())),
        others_(traffic.hosts - 1) {
    std::iota(others_.begin(), others_.end(), 0);
  }

  void draw(const auto& offer) {
    const HostId receiver = settings_.receiver.value_or(any_host());
    shuffle_front(others_, settings_.senders, random_);
    const uint32_t index = nics_.draw_index(random_);
    for (uint32_t i = 0; i < settings_.senders; ++i) {
      const HostId sender = skipping(receiver, others_[i]);
      offer(sender, receiver, [&] {
        const auto [from, to] = settings_.load == 0
                                    ? traffic_.nics_between(sender, receiver, 0)
                                    : std::pair(nic_of(sender, index), nic_of(receiver, index));
        return make_flow(from, to, settings_.bytes, FlowClass::kIncast);
      });
    }
  }

  double expected_flows() const override { return expected_arrivals() * settings_.senders; }

 private:
  const IncastSettings& settings_;
  const NicChoice nics_;
  std::vector<HostId> others_;  // positions among the hosts other than the receiver
};

class RequestReply : public DrawnPattern<RequestReply> {
 public:
  RequestReply(const TrafficSettings& traffic, const RequestReplySettings& settings)
      : DrawnPattern(traffic, FlowClass::kRequest, settings.load,
                     settings.request.mean() + settings.reply.mean()),
        settings_(settings) {}

  void draw(const auto& offer) {
    const uint32_t index = traffic_.nics.draw_index(random_);
    const NicId client = nic_of(any_host(), index);
    const NicId server = nic_of(host_other_than(host_of(client)), index);
    const FlowId request = offer(host_of(client), host_of(server), [&, size = for_size()] {
      return make_flow(client, server, size_from(settings_.request, size), FlowClass::kRequest);
    });
    offer(host_of(server), host_of(client), [&, size = for_size()] {
      return make_flow(server, client, size_from(settings_.reply, size), FlowClass::kReply, request);
    });
  }

  double expected_flows() const override { return expected_arrivals() * 2; }

 private:
  const RequestReplySettings& settings_;
};

}  // namespace

void add_arrival_patterns(const TrafficSettings& settings, Patterns& patterns) {
  if (settings.background) patterns.push_back(std::make_unique<Background>(settings, *settings.background));
  for (const BackgroundSettings& named : settings.named_backgrounds)
    patterns.push_back(std::make_unique<Background>(settings, named));
  if (settings.incast) patterns.push_back(std::make_unique<Incast>(settings, *settings.incast));
  if (settings.request_reply)
    patterns.push_back(std::make_unique<RequestReply>(settings, *settings.request_reply));
}

}  // namespace slowlight
