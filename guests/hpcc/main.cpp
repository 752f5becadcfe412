// A transport in the manner of HPCC (Li et al., SIGCOMM 2019), for switches with telemetry and PFC.
//
// Every switch adds its port's load and queue to each packet, and the receiver echoes them. From two such
// readings the sender works out how full the busiest link is, and scales its window to hold that a little
// below capacity. So queues stay empty, at the price of the headroom. It is meant for ECMP: a flow that is
// sprayed hears less often of each path, and slows down for any of them.
//
// As in the paper, all flows take one round trip for their own: the longest that any of them has. Only one
// on a longer detour takes that.
//
// Packets have room for the longest usual path, so that a fault costs nothing to flows that it leaves alone.
// Where a detour fills that room, probes with more go along, and the flow reads those.
//
// The step that evens out shares is a thousandth of a window, so the least bias in a flow's readings decides
// them. Two rules keep rhythm out of those (journal/bugs/hpcc-favours-faster-nics.md). A packet that shares a
// port with others leaves late by a random part of a packet's time, and the next is due as if it had not. And
// the first packets in a queue are not counted, since paced flows meet there on a link that is not full.
#include <fcntl.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <random>

#include "common/transport_loop.hpp"
#include "hpcc/readings.hpp"

namespace guest {
namespace {

constexpr uint8_t kDefaultPriority = 3;

// In packets. More jitter makes queues of its own.
constexpr double kJitterMax = 0.5;
constexpr double kUncountedQueue = 2;

// A probe on a long detour goes with one in so many packets. That costs about what its records would in each.
constexpr uint32_t kPacketsPerScout = 4;
constexpr uint32_t kOfScout = 1;  // as the credit of the answer to one

struct Windowed : Outbound {
  hpcc law{};
  uint32_t round_ends_at = 0;  // a count of packets sent
  uint32_t arrived = 0;        // likewise
  FineTime last_send;          // when the last packet was due
  double jitter_max = 0;       // by the slowest port that others use too, or 0 if there is none
  double jitter = 0;           // of the next packet
  bool is_scouted = false;     // by such probes
  uint32_t next_scout = 0;     // a count of packets sent
  Readings readings;
};

// For so many switches, or as many as the MTU has room for beside a byte of data.
uint8_t records_for(const Settings& settings, uint32_t switches) {
  uint8_t records = Telemetry::kHopsMax;
  while (records > Telemetry::kHopsMin &&
         kIpAndUdpBytes + Telemetry::bytes_for(records) + sizeof(Header) >= settings.mtu)
    --records;
  return std::min(records, Telemetry::capacity_for(switches));
}

// It allows for any detour. On a counted CPU, an idle fault would otherwise move the flows.
PrefixForm prefix_form(const Settings& settings) {
  return {Telemetry::bytes_for(records_for(settings, settings.usual_switches)),
          Telemetry::bytes_for(records_for(settings, Telemetry::kHopsMax)), [](const char* prefix) -> size_t {
            return Telemetry::bytes_for(static_cast<uint8_t>(prefix[offsetof(Telemetry, capacity)]));
          }};
}

// From the kernel's bytes for each new process, which in Slowlight follow the run's seed.
uint32_t random_seed() {
  uint32_t seed = 0;
  memcpy(&seed, reinterpret_cast<const void*>(getauxval(AT_RANDOM)), sizeof seed);  // NOLINT(*-int-to-ptr)
  return seed;
}

class Hpcc : public Transport<Windowed, Inbound> {
 public:
  Hpcc(const Settings& settings, uint32_t target_percent, uint32_t increase_bytes, bool logs)
      : Transport(settings, {.prefix = prefix_form(settings)}),
        request_{.capacity = records_for(settings, settings.usual_switches)},
        scout_{.capacity = records_for(settings, std::max(settings.usual_switches, settings.switches))},
        target_(target_percent / 100.0),
        increase_(increase_bytes * settings.ns_per_byte / endpoint_.packet_time()) {
    set_prefix(request_);
    if (logs && (series_ = open("series.csv", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666)) < 0)
      die("cannot open series.csv: %s", strerror(errno));
  }

 private:
  void on_start(Windowed& out, Nanos now) override {
    out.tos = tos_of(priority_);
    const Nanos round_trip = std::max(path_of(settings_, *out.flow).round_trip, settings_.flows_round_trip);
    const double step = hpcc_step(settings_.slowest_bps, static_cast<double>(round_trip));
    hpcc_start(&out.law, now, round_trip, endpoint_.packet_time(), step * settings_.ns_per_byte / 8e9);
    if (increase_ != 0) out.law.increase = increase_;
    grant(out);
  }

  void set_prefix(const Telemetry& prefix) {
    endpoint_.socket().set_prefix(&prefix,
                                  Telemetry::bytes_for(std::max(prefix.capacity, request_.capacity)));
  }

  // Whether the path may have had more switches, and no probe could have more room.
  bool lacks_room(const Telemetry& telemetry, bool is_on_detour) const {
    const uint32_t switches = is_on_detour ? settings_.switches : settings_.usual_switches;
    return telemetry.count == records_max_ && telemetry.count < Telemetry::capacity_for(switches);
  }

  // It lasts until the next call.
  Telemetry& telemetry_of(const Datagram& datagram) {
    memcpy(&heard_, datagram.prefix.data(), datagram.prefix.size());
    heard_.count = std::min(heard_.count, records_max_);
    return heard_;
  }

  void on_arrival(Inbound& in, const Datagram& datagram, Nanos /*now*/) override {
    Telemetry& echo = telemetry_of(datagram);
    if (lacks_room(echo, in.path.round_trip != path_of(settings_, *in.flow).round_trip))
      die("a packet has room for the telemetry of only %u switches, and a path fills it; raise the MTU",
          echo.count);
    if (echo.count < std::min<uint32_t>(in.path.switches, request_.capacity))
      die("%u of the %u switches from host %u wrote telemetry, and HPCC needs all to; set switch.telemetry: "
          "true",
          echo.count, in.path.switches, in.flow->src);
    const bool is_scout = echo.capacity > request_.capacity;
    echo.capacity = echo.count;  // full, so that the way back adds nothing
    set_prefix(echo);
    endpoint_.send_ack(in, is_scout ? kOfScout : 0, priority_);
    set_prefix(request_);
  }

  void on_feedback(Windowed& out, const Datagram& datagram, Nanos now) override {
    out.arrived = std::max(out.arrived, datagram.header.sent);
    if (out.readings.empty()) out.round_ends_at = out.board.sent();
    read(out, datagram, now);
    grant(out);
  }

  void read(Windowed& out, const Datagram& datagram, Nanos now) {
    const Telemetry& echo = telemetry_of(datagram);
    if (datagram.header.credit != kOfScout) {
      out.is_scouted = out.round_trip != path_of(settings_, *out.flow).round_trip &&
                       echo.count == request_.capacity && scout_.capacity > request_.capacity;
      if (out.is_scouted) return out.readings.skip();
    }
    const hpcc_hop* hops =
        out.readings.exchange(echo, static_cast<uint32_t>(kUncountedQueue * packet_bytes_), before_);
    if (!before_.empty() && hpcc_measure(&out.law, hops, before_.data(), before_.size())) {
      note_rivals(out, hops);
      react(out, now);
    }
  }

  void note_rivals(Windowed& out, const hpcc_hop* hops) const {
    const double own_bytes = out.readings.packets_apart() * packet_bytes_ + 1;
    out.jitter_max = 0;
    for (size_t i = 0; i < before_.size(); ++i) {
      if (hops[i].bytes_sent - before_[i].bytes_sent > own_bytes)
        out.jitter_max = std::max(out.jitter_max, kJitterMax * packet_bytes_ * 8000 / hops[i].rate_mbps);
    }
  }

  void react(Windowed& out, Nanos now) const {
    const bool ends_round = out.arrived > out.round_ends_at;
    hpcc_react(&out.law, now, target_, ends_round);
    if (!ends_round) return;
    out.round_ends_at = out.board.sent();
    if (series_ >= 0) log_window(out, now);
  }

  // One write, which takes no virtual time. A stream would make other calls too.
  void log_window(const Windowed& out, Nanos now) const {
    char row[100];
    const int bytes =
        snprintf(row, sizeof row, "%ld,window in packets:flow %u,%.2f\n", now, out.flow->id, out.law.window);
    if (write(series_, row, bytes) != bytes) die("cannot write series.csv: %s", strerror(errno));
  }

  void grant(Windowed& out) const {
    hpcc_set_round_trip(&out.law, std::max(out.round_trip, settings_.flows_round_trip));
    out.credit = out.arrived + static_cast<uint32_t>(std::ceil(out.law.window));
  }

  // Each flow is paced at its window per round trip.
  static FineTime due(const Windowed& out) {
    return out.last_send + static_cast<double>(out.law.round_trip) / out.law.window;
  }
  int64_t rank(const Windowed& out) const override { return (due(out) + out.jitter).whole; }

  void scout(Windowed& out, Nanos now) {
    set_prefix(scout_);
    endpoint_.send_probe(out, priority_, now);
    set_prefix(request_);
    out.next_scout = out.board.sent() + kPacketsPerScout;
  }

  // A flow that was held up may make good one packet's time, beside what the loop itself took.
  Nanos service(Nanos now) override {
    const Nanos earliest = now - late() - static_cast<Nanos>(endpoint_.packet_time());
    return send_in_turn(now, [&](Windowed& out) {
      if (out.is_scouted && out.board.sent() >= out.next_scout) scout(out, now);
      out.last_send = due(out).at_least(earliest - static_cast<Nanos>(out.jitter));
      out.jitter = out.jitter_max == 0 ? 0 : std::uniform_real_distribution<>(0, out.jitter_max)(random_);
    });
  }

  const uint8_t priority_ = settings_.priority.value_or(kDefaultPriority);
  const uint8_t records_max_ = records_for(settings_, Telemetry::kHopsMax);
  const Telemetry request_, scout_;
  const double packet_bytes_ = endpoint_.packet_time() / settings_.ns_per_byte;  // on the wire
  Telemetry heard_;
  std::vector<hpcc_hop> before_;
  double target_;    // of utilization
  double increase_;  // in packets, or 0 for each flow's own
  int series_ = -1;
  std::minstd_rand random_{random_seed() + settings_.nic_address};
};

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  uint32_t target_percent = 95;
  uint32_t increase_bytes = 0;
  uint32_t logs = 0;
  const guest::Settings settings(
      argc, argv,
      {{"--target", "the utilization to hold, in percent (95)", &target_percent},
       {"--increase", "bytes added to a window at each step (80, scaled to the path)", &increase_bytes},
       {"--log", "1: append each flow's window to series.csv, once a round trip", &logs}});
  guest::TransportLoop<guest::Hpcc>(settings, target_percent, increase_bytes, logs != 0).run();
}
