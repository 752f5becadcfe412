// A transport in the manner of HPCC (Li et al., SIGCOMM 2019), for switches with telemetry and PFC.
//
// Every switch adds its port's load and queue to each packet, and the receiver echoes them. From two such
// readings the sender works out how full the busiest link is, and scales its window to hold that a little
// below capacity. So queues stay empty, at the price of the headroom. It is meant for ECMP: a flow that is
// sprayed hears less often of each path, and slows down for any of them.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstring>

#include "common/transport_loop.hpp"
#include "hpcc/readings.hpp"

namespace guest {
namespace {

constexpr uint8_t kDataPriority = 3;

// After this many additive steps, the window grows by multiplication. A flow whose window is below a packet
// hears only once in many round trips, and counts those instead.
constexpr int kAdditiveSteps = 5;

// The least window, as a part of the largest. A flow hears of a link that has come free only by sending.
constexpr double kLeastShare = 0.001;

// The additive step, as a part of a flow's largest window. It is the same for near and far flows, so that
// they get equal rates: 80 bytes of the network's longest window, or of the paper's if that is smaller.
double step_share(const Settings& settings) {
  constexpr double kStepBytes = 80, kPaperNs = 13'000, kPaperNsPerByte = 0.08;
  return kStepBytes * std::max(settings.ns_per_byte, kPaperNsPerByte) /
         std::min(static_cast<double>(settings.network_round_trip), kPaperNs);
}

struct Windowed : Outbound {
  double window = 0;            // in full packets
  double window_max = 0;        // fills this host's link
  double increase = 0;          // at each step; it is what makes flows converge to fair shares
  double reference_window = 0;  // moves once a round trip, so that one queue is not reacted to twice
  double utilization = 1;       // of the busiest link, queue included, averaged over a round trip
  Nanos multiplied_at = 0;
  int steps = 0;               // since then
  uint32_t round_ends_at = 0;  // a count of packets sent
  uint32_t arrived = 0;        // likewise
  FineTime last_send;          // when the last packet was due
  Readings readings;
};

// For the network's longest path, or as many as the MTU has room for beside a byte of data.
uint8_t records_in_packet(const Settings& settings) {
  uint8_t records = Telemetry::capacity_for(settings.switches);
  while (records > Telemetry::kHopsMin &&
         kIpAndUdpBytes + Telemetry::bytes_for(records) + sizeof(Header) >= settings.mtu)
    --records;
  return records;
}

class Hpcc : public Transport<Windowed, Inbound> {
 public:
  Hpcc(const Settings& settings, uint32_t target_percent, uint32_t increase_bytes, bool logs)
      : Transport(settings, {.prefix_bytes = Telemetry::bytes_for(records_in_packet(settings))}),
        request_{.capacity = records_in_packet(settings)},
        lacks_room_(request_.capacity < Telemetry::capacity_for(settings.switches)),
        target_(target_percent / 100.0),
        increase_(increase_bytes * settings.ns_per_byte / endpoint_.packet_time()) {
    endpoint_.socket().set_prefix(&request_);
    if (logs && (series_ = open("series.csv", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666)) < 0)
      die("cannot open series.csv: %s", strerror(errno));
  }

 private:
  void on_start(Windowed& out, Nanos now) override {
    out.multiplied_at = now;
    out.tos = tos_of(kDataPriority);
    out.window_max = out.reference_window = static_cast<double>(out.round_trip) / endpoint_.packet_time();
    out.increase = increase_ != 0 ? increase_ : out.window_max * step_share(settings_);
    set_window(out, out.window_max);
  }

  // It lasts until the next call.
  Telemetry& telemetry_of(const Datagram& datagram) {
    memcpy(&heard_, datagram.prefix.data(), datagram.prefix.size());
    heard_.count = std::min(heard_.count, request_.capacity);
    return heard_;
  }

  void on_arrival(Inbound& in, const Datagram& datagram, Nanos /*now*/) override {
    Telemetry& echo = telemetry_of(datagram);
    if (lacks_room_ && echo.count == request_.capacity)
      die("a packet has room for the telemetry of only %u switches, and a path fills it; raise the MTU",
          echo.count);
    if (echo.count < std::min<uint32_t>(in.path.switches, request_.capacity))
      die("%u of the %u switches from host %u wrote telemetry, and HPCC needs all to; set switch.telemetry: "
          "true",
          echo.count, in.path.switches, in.flow->src);
    echo.capacity = echo.count;  // full, so that the way back adds nothing
    endpoint_.socket().set_prefix(&echo);
    endpoint_.send_ack(in, 0, kDataPriority);
    endpoint_.socket().set_prefix(&request_);
  }

  void on_feedback(Windowed& out, const Datagram& datagram, Nanos now) override {
    out.arrived = std::max(out.arrived, datagram.header.sent);
    if (out.readings.empty()) out.round_ends_at = out.board.sent();
    const Telemetry& telemetry = telemetry_of(datagram);
    out.readings.exchange(telemetry, before_);
    measure(out, telemetry, before_) ? react(out, now) : set_window(out, out.window);
  }

  // False if there are no `earlier` hops of the same ports.
  static bool measure(Windowed& out, const Telemetry& telemetry, std::span<const Hop> earlier) {
    if (earlier.empty()) return false;
    const auto round_trip = static_cast<double>(out.round_trip);
    double busiest = 0, interval = 0;
    for (size_t i = 0; i < telemetry.count; ++i) {
      const Hop &hop = telemetry.hops[i], &before = earlier[i];
      const auto elapsed = static_cast<int32_t>(hop.time_ns() - before.time_ns());
      if (elapsed <= 0) continue;
      const double rate = static_cast<double>(hop.bytes_sent() - before.bytes_sent()) / elapsed;
      // No port sends so fast. Two paths in 65,536 have one name.
      if (rate > 2 * std::max(hop.bytes_per_ns(), before.bytes_per_ns())) return false;
      const double standing_queue = std::min(hop.queue_bytes(), before.queue_bytes());
      // The queue is to be gone when the flow next reacts, and with a window below a packet that is later.
      const double drain_time = out.window < 1 ? std::max<double>(round_trip, elapsed) : round_trip;
      const double load = (rate + standing_queue / drain_time) / hop.bytes_per_ns();
      if (load > busiest) std::tie(busiest, interval) = std::pair(load, elapsed);
    }
    out.utilization += std::min(interval / round_trip, 1.0) * (busiest - out.utilization);
    return true;
  }

  void react(Windowed& out, Nanos now) const {
    const int64_t steps = out.window < 1 ? (now - out.multiplied_at) / out.round_trip : out.steps;
    const bool multiply = out.utilization >= target_ || steps >= kAdditiveSteps;
    set_window(out, out.reference_window * (multiply ? target_ / out.utilization : 1) + out.increase);
    if (out.arrived <= out.round_ends_at) return;
    out.round_ends_at = out.board.sent();
    out.reference_window = out.window;
    out.steps = multiply ? 0 : out.steps + 1;
    if (multiply) out.multiplied_at = now;
    if (series_ >= 0) log_window(out, now);
  }

  // One write, which takes no virtual time. A stream would make other calls too.
  void log_window(const Windowed& out, Nanos now) const {
    char row[100];
    const int bytes =
        snprintf(row, sizeof row, "%ld,window in packets:flow %u,%.2f\n", now, out.flow->id, out.window);
    if (write(series_, row, bytes) != bytes) die("cannot write series.csv: %s", strerror(errno));
  }

  static void set_window(Windowed& out, double window) {
    out.window = std::clamp(window, kLeastShare * out.window_max, out.window_max);
    out.credit = out.arrived + static_cast<uint32_t>(std::ceil(out.window));
  }

  // Each flow is paced at its window per round trip.
  static FineTime due(const Windowed& out) {
    return out.last_send + static_cast<double>(out.round_trip) / out.window;
  }
  int64_t rank(const Windowed& out) const override { return due(out).whole; }

  // A flow that was held up may make good one packet's time, beside what the loop itself took.
  Nanos service(Nanos now) override {
    const Nanos earliest = now - late() - static_cast<Nanos>(endpoint_.packet_time());
    return send_in_turn(now, [&](Windowed& out) { out.last_send = due(out).at_least(earliest); });
  }

  const Telemetry request_;
  const bool lacks_room_;  // for the longest path
  Telemetry heard_;
  std::vector<Hop> before_;
  double target_;    // of utilization
  double increase_;  // in packets, or 0 for each flow's own
  int series_ = -1;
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
