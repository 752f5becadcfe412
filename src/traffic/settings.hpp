// The `traffic` section, resolved: all that the flow list depends on. The patterns that are present add up.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/rate.hpp"
#include "traffic/collective.hpp"
#include "traffic/flow.hpp"
#include "traffic/flow_ends.hpp"
#include "traffic/sizes.hpp"
#include "traffic/wait_table.hpp"

namespace slowlight {

// A few hosts draw most flows: the one of rank k gets a share in proportion to 1 / k^exponent.
struct ZipfSettings {
  double exponent = 1;
  Duration move_every{};  // how often the ranks are dealt anew; zero for never

  void serialize(auto& archive) { archive(exponent, move_every); }
};

struct BackgroundSettings {
  SizeDistribution sizes;
  double load = 0;                   // offered payload bits over the hosts' link rate
  std::optional<ZipfSettings> zipf;  // without it, destinations are uniform
  FlowClass kind = FlowClass::kBackground;
  std::vector<HostId> senders, receivers;  // ascending; both are empty for all hosts
  Rate sender_rate;                        // with those: their TrafficSettings::host_rate

  void serialize(auto& archive) { archive(sizes, load, zipf, kind, senders, receivers, sender_rate); }
};

struct IncastSettings {
  uint32_t senders = 0;
  uint64_t bytes = 0;  // from each sender
  double load = 0;     // zero for a single incast, at the start
  std::optional<HostId> receiver;

  void serialize(auto& archive) { archive(senders, bytes, load, receiver); }
};

struct RequestReplySettings {
  SizeDistribution request, reply;
  double load = 0;  // of both together

  void serialize(auto& archive) { archive(request, reply, load); }
};

enum class Payload : uint8_t { kReused, kFresh };

// What a worker must know of all flows, of which it gets or makes only its own hosts' part.
struct WithheldList {
  VirtualTime from, to;  // when they offer their load
  bool has_waits = false;
  bool has_file = false;  // if so, the coordinator gives out the parts

  void serialize(auto& archive) { archive(from, to, has_waits, has_file); }
};

struct TrafficSettings {
  uint64_t seed = 0;
  uint32_t hosts = 0;
  Rate host_rate;  // of all its NICs together; the mean, where hosts differ
  NicChoice nics;

  Duration uptime{};  // host.uptime, which the times that programs read and report include
  VirtualTime start;
  Duration duration{};   // of the patterns that have a load
  Duration cool_down{};  // how much longer they may go on, unmeasured; measure_to is no later than its start
  VirtualTime stop = kNever;        // the run's: no flow is made that would start then or later
  VirtualTime measure_from;         // flows that start earlier are warm-up
  VirtualTime measure_to = kNever;  // flows that start then or later are left out too
  CompletionRule completion = CompletionRule::kReceiver;
  Payload payload = Payload::kReused;
  bool export_hpcc = false;  // also write the completion times in HPCC's format

  std::optional<BackgroundSettings> background;
  std::vector<BackgroundSettings> named_backgrounds;
  std::optional<IncastSettings> incast;
  std::optional<RequestReplySettings> request_reply;
  std::vector<CollectiveSettings> collectives;
  std::vector<uint32_t> collective_places;  // by class, of those that add() took: it spares a search
  FlowClasses classes;
  std::vector<Flow> listed;                             // from a file, by start time
  WaitTable listed_waits;                               // of those that wait, by the run's ids
  std::vector<CollectiveAlgorithm> listed_collectives;  // of a trace
  Computations computations;                            // likewise
  Bytes retired_timing;  // of `listed_waits`, as an earlier release stored it. Only src/earlier reads it.
  std::optional<WithheldList> withheld;  // in a worker, in place of `listed`; never stored
  const FlowEnds* ends = &kFlowEnds;     // never stored

  void add(CollectiveSettings collective);
  const CollectiveSettings& collective_of(const Flow& flow) const;

  std::pair<NicId, NicId> nics_between(HostId source, HostId destination, uint64_t turn) const {
    return ends->between(nics, source, destination, turn);
  }

  bool measures(const Flow& flow) const { return flow.start >= measure_from && flow.start < measure_to; }

  // Whether the run goes on until this flow is reported.
  bool awaits(const Flow& flow) const {
    return cool_down == Duration::zero() || measures(flow) || flow.is_in_job() || flow.is_endless();
  }

  // Of all but the file.
  VirtualTime first_pattern_start() const;

  // Only the flows of a cool-down start later.
  VirtualTime last_start() const;

  bool is_fetched() const { return withheld && withheld->has_file; }
  bool has_backgrounds() const { return background || !named_backgrounds.empty(); }
  bool has_jobs() const { return !collectives.empty() || !listed.empty(); }

  bool has_waits() const;  // whether the hosts have any to resolve
  bool may_wait() const;   // whether it is of a kind that may have, as the tables' columns show
  Waits waits_of(const Flow& flow) const;

  void serialize(auto& archive) {
    archive(seed, hosts, host_rate, start, duration, measure_from, measure_to, completion, payload,
            export_hpcc);
    archive(background, incast, request_reply, collectives, classes, listed, uptime);
    archive(named_backgrounds, cool_down, stop, listed_waits, nics, collective_places, listed_collectives);
    archive(computations, retired_timing);
  }
};

}  // namespace slowlight
