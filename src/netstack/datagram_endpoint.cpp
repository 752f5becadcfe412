#include "netstack/datagram_endpoint.hpp"

#include <poll.h>

#include <algorithm>
#include <cstring>

#include "netstack/datagrams.hpp"

namespace slowlight::netstack {
namespace {

// Linux's SCM_TSTAMP_SND and SCM_TSTAMP_SCHED.
constexpr uint32_t kStampSent = 0;
constexpr uint32_t kStampScheduled = 1;

}  // namespace

DatagramEndpoint::DatagramEndpoint(Datagrams& layer, Observer& observer, Kind kind, uint8_t protocol)
    : kind(kind), protocol(protocol), ip_(layer.ip()), observer_(observer), layer_(layer) {
  backlogs = backlogs_;
  send_bytes_max = receive_bytes_max = ip_.config().net.socket_buffer_bytes;
  queue_.reserve(ip_.arena(), 32);  // now, while that is likely to be on the socket's own page
  layer_.add(*this);
}

DatagramEndpoint::~DatagramEndpoint() {
  layer_.remove(*this);
  ip_.nic().forget(*this);
  while (!queue_.empty()) pop();
  while (!reports_.empty()) pop_report();
  while (!pending_stamps_.empty()) {
    const Report stamp = pending_stamps_.pop_front().report;
    ip_.arena().free(stamp.payload, stamp.payload_bytes);
  }
  queue_.release(ip_.arena());
  reports_.release(ip_.arena());
  pending_stamps_.release(ip_.arena());
}

[[gnu::cold, gnu::noinline]] void DatagramEndpoint::count_late(const Datagram& datagram) {
  if (!carries_flows() || datagram.loopback) return;
  const uint32_t headers = datagram.ip().header_bytes() + (kind == Kind::kUdp ? sizeof(UdpHeader) : 0);
  ip_.nic().goodput().count_late(arrival_of(datagram),
                                 datagram.bytes - std::min<uint32_t>(headers, datagram.bytes));
}

int DatagramEndpoint::bind(Address address, bool port_later) {
  if (!ip_.may_bind(address.ip) || (kind == Kind::kPing && is_group(address.ip))) return -EADDRNOTAVAIL;
  if (Bindings* ports = layer_.ports_for(kind)) {
    if (bound()) return -EINVAL;
    if (address.port != 0 || !port_later)
      if (const int failure = ports->bind(ip_, *this, address)) return failure;
  } else if (remote.ip != 0) {
    return -EINVAL;
  }
  set_local_ip(address.ip);
  chosen_ = address;
  return 0;
}

void DatagramEndpoint::set_local_ip(uint32_t ip) {
  local.ip = ip;
  source_ = is_group(ip) ? 0 : ip;
}

[[gnu::noinline]] int DatagramEndpoint::bind_anywhere() {
  Bindings* ports = layer_.ports_for(kind);
  return ports && ports->bind(ip_, *this, {local.ip, 0}) != 0 ? -EAGAIN : 0;
}

[[gnu::noinline]] int DatagramEndpoint::route_by_interface(Dispatch& dispatch) const {
  if (!may_send_to(dispatch.envelope.destination)) return -ENETUNREACH;
  return route_by(dispatch.interface ?: interface, dispatch);
}

int DatagramEndpoint::connect(Address peer) {
  Dispatch way{{source_, peer.ip}};
  if (const int failure = route(way)) return failure;
  if (local.ip == 0) set_local_ip(way.envelope.source);
  remote = {way.envelope.destination, peer.port};
  return 0;
}

void DatagramEndpoint::disconnect() {
  remote = {};
  set_local_ip(chosen_.ip);
  if (Bindings* ports = layer_.ports_for(kind); ports && chosen_.port == 0) ports->unbind(*this);
}

[[gnu::hot]] bool DatagramEndpoint::writable() {
  if (unsent_bytes > send_bytes_max / 2) {
    room_below = send_bytes_max / 2 + 1;
    return false;
  }
  if (ip_.nic().egress_of(*this).has_ample_room(*this, last_priority_)) return true;
  ip_.nic().egress_of(*this).await_room(*this, last_priority_);
  return false;
}

void DatagramEndpoint::on_room() {
  if (!writable()) return;
  tells_of_departures_ &= unsent_bytes != 0;
  if (tells_of_departures_) room_below = unsent_bytes;
  observer_.on_events(POLLOUT);
}

[[gnu::noinline]] void DatagramEndpoint::tell_of_departures() {
  tells_of_departures_ = true;
  if (unsent_bytes == 0) return on_room();
  if (writable()) room_below = unsent_bytes;
}

[[gnu::noinline]] void DatagramEndpoint::send_with_extras(const Draft& draft, const Dispatch& dispatch) {
  SendOptions options{this, dispatch.not_before, dispatch.stamps.software || dispatch.stamps.hardware};
  if (is_paced() && !ip_.is_instant(draft, this)) {
    // As under `fq`, the gap follows the packet's real departure, so no burst makes up for a pause.
    const VirtualTime due = ip_.nic().awake_from(std::max({options.not_before, next_paced_, ip_.now()}));
    next_paced_ = std::min(due + Duration(draft.bytes * 1'000'000'000'000 / pacing_bytes_per_second), kNever);
    if (due > std::max(ip_.now(), options.not_before)) {  // and pays its tx_delay from then
      paced_until_ = ip_.nic().egress_of(*this).delayed(due, paced_until_);
      let_go_ = due;
    }
    has_paced_ = true;
  }
  if (paced_until_ > options.not_before) {  // even if the pace has been lifted
    const Duration least = ip_.nic().egress_of(*this).least_delay();
    options.drawn_delay = paced_until_ - std::max(let_go_ + least, options.not_before);
    options.not_before = paced_until_;
  }
  if (dispatch.stamps.any()) stamp(draft, dispatch.stamps);
  ip_.send(draft, options);
}

void DatagramEndpoint::stamp(const Draft& draft, Stamps wanted) {
  const auto& header = header_at<IpHeader>(draft.packet);
  PendingStamp pending{ip_.name_of(draft),
                       wanted,
                       {.error = ENOMSG, .origin = Report::kTimestamp},
                       egress,
                       tos_priority(header.tos)};
  Report& stamp = pending.report;
  if (wanted.numbered) stamp.data = next_stamp_number++;
  if (!wanted.without_payload) {
    stamp.payload_bytes = sizeof(EthernetHeader) + draft.bytes;
    stamp.payload = static_cast<uint8_t*>(ip_.arena().allocate(stamp.payload_bytes));
    header_at<EthernetHeader>(stamp.payload) = frame_header(header, ip_.stays_local(draft));
    std::memcpy(stamp.payload + sizeof(EthernetHeader), draft.packet, draft.bytes);
    to_wire_form(stamp.payload + sizeof(EthernetHeader), draft.bytes);
  }
  if (wanted.scheduled) report_stamp(stamp, kStampScheduled, false, ip_.now());
  if (ip_.stays_local(draft)) pending.stamps.hardware = false;
  if (pending.stamps.hardware && !wanted.both) pending.stamps.software = false;
  if (ip_.is_instant(draft, this) || !(wanted.software || wanted.hardware))
    return finish_stamp(pending, ip_.now());
  pending_stamps_.push_back(ip_.arena(), pending);
}

void DatagramEndpoint::on_first_fragment(TransmitPool::Buffer buffer) {
  pending_stamps_[pending_stamps_.size() - 1].buffer = buffer;
}

void DatagramEndpoint::on_departure(TransmitPool::Buffer buffer) {
  for (uint32_t i = 0; i < pending_stamps_.size(); ++i) {
    PendingStamp& pending = pending_stamps_[i];
    if (pending.buffer != buffer || pending.ticket != 0) continue;
    pending.ticket = ip_.nic().await_stamp(*this, pending.egress, pending.priority);
    if (pending.ticket != 0) return;
    finish_stamp(pending, ip_.now());
    return pending_stamps_.erase(i);
  }
}

[[gnu::noinline]] void DatagramEndpoint::on_stamp(uint64_t ticket, VirtualTime first_bit) {
  for (uint32_t i = 0; i < pending_stamps_.size(); ++i) {
    if (pending_stamps_[i].ticket != ticket) continue;
    finish_stamp(pending_stamps_[i], first_bit);
    return pending_stamps_.erase(i);
  }
}

[[gnu::noinline]] void DatagramEndpoint::finish_stamp(const PendingStamp& pending, VirtualTime time) {
  if (pending.stamps.software) report_stamp(pending.report, kStampSent, false, time);
  if (pending.stamps.hardware) report_stamp(pending.report, kStampSent, true, time);
  ip_.arena().free(pending.report.payload, pending.report.payload_bytes);
}

void DatagramEndpoint::report_stamp(Report stamp, uint32_t kind_of_stamp, bool hardware, VirtualTime time) {
  stamp.time = time;
  stamp.info = kind_of_stamp;
  stamp.hardware = hardware;
  if (stamp.payload) stamp.payload = ip_.copy(stamp.payload, stamp.payload_bytes);
  report(stamp);
}

[[gnu::hot]] bool DatagramEndpoint::admit(const Datagram& datagram) {
  if (queued_bytes_ >= receive_bytes_max) [[unlikely]] {
    ++drops;
    return false;
  }
  queued_bytes_ += datagram.bytes + kOverheadBytes;
  queue_.push_back(ip_.arena(), datagram);
  observer_.on_events(POLLIN);
  return true;
}

[[gnu::noinline]] bool DatagramEndpoint::enqueue_copy(const Inbound& packet, Datagram marks, bool whole) {
  if (ring && !ring->promises_room()) return false;
  marks.bytes = packet.bytes;
  marks.is_late = ip_.drawn_delay != Duration{};
  auto* copy = static_cast<uint8_t*>(ip_.arena().allocate(marks.held_bytes()));
  std::memcpy(copy, packet.packet, packet.bytes);
  if (marks.is_late) std::memcpy(copy + packet.bytes, &ip_.drawn_delay, sizeof(Duration));
  if (whole) finish_checksums(copy, packet.bytes);
  if (!whole && kind == Kind::kRaw) finish_transport_checksum(copy, packet.bytes);
  marks.packet = copy;
  marks.time = ip_.now();
  marks.drops_before = drops;
  marks.loopback = packet.origin == Inbound::Origin::kLoopback;
  if (admit(marks)) return true;
  free_copy(marks);
  return false;
}

[[gnu::noinline]] void DatagramEndpoint::free_copy(const Datagram& datagram) {
  ip_.arena().free(const_cast<uint8_t*>(datagram.packet), datagram.held_bytes());
}

[[gnu::hot]] void DatagramEndpoint::keep_borrowed() {
  for (uint32_t i = queue_.size(); borrowed_ > 0;) {
    Datagram& datagram = queue_[--i];
    if (!datagram.borrowed) continue;
    datagram.packet = ip_.copy(datagram.packet, datagram.bytes, std::exchange(datagram.tail, nullptr));
    datagram.borrowed = false;
    --borrowed_;
  }
}

void DatagramEndpoint::report(const Report& report) {
  if (queued_bytes_ >= receive_bytes_max) return ip_.arena().free(report.payload, report.payload_bytes);
  queued_bytes_ += report.payload_bytes + kOverheadBytes;
  reports_.push_back(ip_.arena(), report);
  observer_.on_events(POLLERR);
}

void DatagramEndpoint::pop_report() {
  const Report report = reports_.pop_front();
  queued_bytes_ -= report.payload_bytes + kOverheadBytes;
  ip_.arena().free(report.payload, report.payload_bytes);
  const bool next_is_icmp = !reports_.empty() && reports_.front().origin == Report::kIcmp;
  if (next_is_icmp || report.origin == Report::kIcmp) error = next_is_icmp ? reports_.front().error : 0;
}

void DatagramEndpoint::on_icmp_error(const Report& icmp, bool hard) {
  const bool is_wanted = wants_reports_of(icmp.destination.ip);
  if (is_wanted || (hard && remote.ip != 0)) {
    error = icmp.error;
    observer_.on_events(POLLERR);
  }
  if (is_wanted) return report(icmp);
  ip_.arena().free(icmp.payload, icmp.payload_bytes);
}

}  // namespace slowlight::netstack
