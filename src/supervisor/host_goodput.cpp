#include "supervisor/host_goodput.hpp"

#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {

bool HostGoodput::take(contract::Port& port, const Context& context, HostId host, bool is_after_end) {
  const contract::GoodputTotals more = is_after_end ? contract::GoodputTotals{} : read_once(port.goodput);
  const uint32_t count = read_once(port.receipt_count);
  port.goodput = {};
  port.receipt_count = 0;
  totals_.stream_bytes += more.stream_bytes;
  totals_.opaque_bytes += more.opaque_bytes;
  totals_.load_bytes += more.load_bytes;
  totals_.stream_load_bytes += more.stream_load_bytes;
  if (count > contract::Port::kReceiptsMax) return false;
  for (uint32_t i = 0; i < count; ++i) {
    const auto [start, bytes, flow] = read_once(port.receipts[i]);
    if (!context.topology.can_send(flow.source) || flow.basis > contract::GoodputBasis::kReadByReporter)
      return false;
    if (flow.basis >= contract::GoodputBasis::kToReporter) {
      (flow.basis == contract::GoodputBasis::kToReporter ? totals_.to_reporters
                                                         : totals_.read_by_reporters) += bytes;
      continue;
    }
    if (flow.basis >= contract::GoodputBasis::kLateIn) {
      (flow.basis == contract::GoodputBasis::kLateIn ? totals_.late_in_bytes : totals_.late_out_bytes) +=
          bytes;
      continue;
    }
    if (is_after_end && flow.basis != contract::GoodputBasis::kReport) continue;
    if (!context.topology.has(flow.source)) continue;  // the table has no rows for switches' messages
    if (start == kNever && flow.basis != contract::GoodputBasis::kReport) {
      (flow.basis == contract::GoodputBasis::kStack ? totals_.others_load_bytes
                                                    : totals_.unknown_load_bytes) += bytes;
      continue;
    }
    if (flow.basis == contract::GoodputBasis::kAwaitsReport)
      totals_.last_for_player = read_once(port.last_for_player);
    const uint16_t protocol =
        flow.basis == contract::GoodputBasis::kReport ? GoodputSample::kReported : flow.protocol;
    const GoodputSample sample{start,    flow.source, nic_of(host), flow.source_port, flow.destination_port,
                               protocol, flow.basis};
    samples_.try_emplace(sample.key(), sample).first->second.bytes += bytes;
  }
  return true;
}

void HostGoodput::count_for_flow(const contract::GoodputWatch& watch, Period whole, uint32_t bytes,
                                 GoodputSample flow) {
  watch.for_each_share(whole, bytes, [&](VirtualTime start, uint64_t share) {
    flow.start = start;
    samples_.try_emplace(flow.key(), flow).first->second.bytes += share;
  });
}

void HostGoodput::close_epoch(const contract::Port& port, const Context& context, HostId host,
                              VirtualTime held_since, Segment& segment) {
  const auto [stream_bytes, opaque_bytes, load_bytes, stream_load_bytes, others, unknown, last_for_player,
              late_in, late_out, came, read] = std::exchange(totals_, {});
  if (context.traffic) {
    add_measurement(segment, LoadSample{host, load_bytes});
    if (stream_load_bytes != 0 && port.config.program_count > 1)
      add_measurement(segment, StreamLoadSample{host, stream_load_bytes});
    if (others + unknown != 0) add_measurement(segment, OpaqueLoadSample{host, others, unknown});
    if (late_in + late_out != 0) add_measurement(segment, LateLoadSample{host, late_in, late_out});
    if (came + read != 0) add_measurement(segment, ReporterLoadSample{host, came, read});
    if (stream_bytes + opaque_bytes != 0)
      add_measurement(segment, ReceiptSample{host, stream_bytes + opaque_bytes, opaque_bytes});
  }
  if (last_for_player != kTimeZero) add_measurement(segment, LastForPlayer{host, last_for_player});
  for (const auto& [key, sample] : std::exchange(samples_, {})) add_measurement(segment, sample);
  VirtualTime from = read_once(port.goodput_pending_from);
  if (const Duration interval = read_once(port.config.goodput_watch.interval);
      held_since != kNever && interval > Duration{})
    from = std::min(from, held_since - (held_since - kTimeZero) % interval);
  if (from != kNever) add_measurement(segment, PendingGoodput{from});
}

}  // namespace slowlight::supervisor
