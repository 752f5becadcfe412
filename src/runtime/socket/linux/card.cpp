#include "runtime/socket/linux/card.hpp"

#include <cstring>

#include "contract/ethernet.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/cores.hpp"

namespace slowlight::runtime {
namespace {

constexpr size_t kRingPackets = 4096;

// Linux lets interrupts keep a core for so long, and then leaves their work to a thread.
constexpr Duration kInterruptsMax = 2ms;

// Turns a copy of a frame's headers into those of one of its segments.
void finish_segment(uint8_t* packet, uint32_t bytes, uint32_t index, uint32_t offset, bool is_last) {
  auto& ip = header_at<IpHeader>(packet);
  ip.total_bytes = bytes;
  ip.id = ip.id + index;
  auto& tcp = header_at<TcpHeader>(packet + ip.header_bytes());
  tcp.sequence = tcp.sequence + offset;
  if (index != 0) tcp.flags &= ~TcpHeader::kCwr;
  if (!is_last) tcp.flags &= ~(TcpHeader::kFin | TcpHeader::kPsh);
}

bool has_sound_header(const library_piece& piece) {
  const uint32_t bytes = header_at<IpHeader>(piece.data).header_bytes();
  return bytes >= sizeof(IpHeader) && bytes <= piece.bytes && internet_checksum(piece.data, bytes) == 0;
}

// Gives the packet the checksums of the link: see IpHeader. One that would surely come out right is left to
// the receiver, who may have no need of it. Only a slice has a `tail`.
void offload_checksums(uint8_t* packet, const uint8_t* tail, uint32_t bytes, const library_frame& frame) {
  auto& ip = header_at<IpHeader>(packet);
  ip.checksum = frame.is_ipv6 || has_sound_header(frame.pieces[0]) ? IpHeader::kAsSent : IpHeader::kDamaged;
  if (frame.checksum_at == 0 || frame.checksum_at + sizeof(Be16) > bytes) return;
  Be16& field = header_at<Be16>(packet + frame.checksum_at);
  const bool is_usual = ip.checksum == IpHeader::kAsSent && frame.checksum_at == checksum_place(ip, bytes) &&
                        frame.checksum_from == ip.header_bytes();
  const uint16_t seed = ~internet_checksum(nullptr, 0, pseudo_header_sum(packet, bytes - ip.header_bytes()));
  if (is_usual && (frame.segment_bytes != 0 || field == seed)) {
    ip.checksum = field = 0;
  } else {
    const uint32_t in_head = tail ? PoolLayout::kSmallBytes : bytes;
    const uint16_t of_head = ~internet_checksum(packet + frame.checksum_from, in_head - frame.checksum_from);
    const uint16_t sum = internet_checksum(tail, bytes - in_head, of_head);
    field = sum != 0 ? sum : 0xffff;
  }
}

Doze* doze_of(Port& port) {
  auto* doze = reinterpret_cast<Doze*>(port.at(Doze::place(port.config.mtu).offset));
  return doze->is_allowed ? doze : nullptr;
}

// Then only a timer can make it do anything but what its card does.
bool sleeps_soundly(const Host& host) {
  const bool is_draining = host.has_drained && host.programs_alive != 0;
  return host.core.runnable.empty() && (!current.thread || current.thread->blocked) &&
         host.backing_off.empty() && !is_draining && !host.terminated;
}

}  // namespace

// Reads a frame's bytes in order.
class Card::Gatherer {
 public:
  Gatherer(const library_piece* pieces, NotedPages& noted) : piece_(pieces), noted_(&noted) {}

  void skip_within_first(uint32_t bytes) { offset_ = bytes; }

  void take(uint8_t* to, uint32_t bytes) {
    for (RepeatedRun::Part part; bytes != 0; to += part.size(), bytes -= part.size()) {
      part = next(bytes);
      link::copy_for_sending(to, part.data(), part.size());
    }
  }

  // Passes over so many, and gives their place in the RepeatedRun. Without one it is left anywhere.
  std::optional<uint32_t> take_slice(uint32_t bytes) {
    RepeatedRun& repeated = noted_->repeated;
    RepeatedRun::Part part = next(bytes);
    const std::optional<uint32_t> place = repeated.place_of(part);
    for (uint32_t done = part.size(); place && done < bytes; done += part.size()) {
      part = next(bytes - done);
      if (!repeated.place_of(part) || !repeated.has(*place + done, part)) return std::nullopt;
    }
    return place;
  }

 private:
  RepeatedRun::Part next(uint32_t most) {
    for (; offset_ == piece_->bytes; offset_ = 0) ++piece_;
    const RepeatedRun::Part part =
        noted_->first_part(piece_->data + offset_, std::min(most, piece_->bytes - offset_));
    offset_ += part.size();
    return part;
  }

  const library_piece* piece_;
  NotedPages* noted_;
  uint32_t offset_ = 0;
};

Card::Card(nic::Nic& nic, Library& library, Duration interrupt_delay)
    : fates(nic),
      noted(nic.pool(), library.kernel()),
      nic_(nic),
      library_(library),
      interrupt_delay_(interrupt_delay),
      rx_delay_(link::port().config.net.rx_delay),
      mtu_(link::port().config.mtu),
      hosts_(link::port().config.host_count),
      nics_(link::port().config.nics),
      host_(link::port().config.id),
      doze_(doze_of(link::port())),
      queues_(static_cast<Queue*>(arena().allocate(sizeof(Queue) * nics_ * LIBRARY_QUEUES))) {
  for (uint32_t i = 0; i < nics_ * LIBRARY_QUEUES; ++i) (new (&queues_[i]) Queue)->card = this;
}

Card::~Card() {
  timers().cancel(timer_);
  arena().free(queues_, sizeof(Queue) * nics_ * LIBRARY_QUEUES);
}

bool Card::is_for_another_host(uint32_t ip) const {
  constexpr uint32_t kFirstMulticast = 0xe000'0000;
  if (is_ipv6(ip) && !link::port().config.has_ipv6) return false;
  const NicId destination = nic_at(ip);
  if (host_of(destination) < hosts_ && index_of(destination) < nics_) return host_of(destination) != host_;
  if (is_ipv6(ip) ? ip == kMulticastIpv6
                  : ip >= kFirstMulticast && index_of(destination) >= nics_ &&
                        !subnets_of_run(hosts_).back().contains(ip))
    note_unsupported("multicast or broadcast on eth0");
  return false;
}

bool Card::transmit(const library_frame& frame) {
  const uint8_t* first = frame.pieces[0].data;
  OwnHeader header;
  if (!header.read(frame.is_ipv6, {first, frame.pieces[0].bytes}) ||
      header.ip().is_ipv6() != (frame.is_ipv6 != 0) || !is_for_another_host(header.destination()))
    return false;
  const uint8_t protocol = header.ip().protocol;
  if (protocol != kProtocolTcp && !is_icmp(protocol) && now() < link::port().terminate)
    link::port().has_sent_datagram = true;
  Gatherer rest(frame.pieces, noted);
  if (frame.segment_bytes == 0 || frame.bytes <= frame.header_bytes) {
    if (frame.bytes > mtu_) return false;
    const TransmitPool::Buffer buffer = gather(rest, 0, frame.bytes, frame);
    if (frame.is_ipv6) to_link_form(nic_.pool().data(buffer), frame.bytes);
    send(buffer, frame.bytes, frame, true);
    return true;
  }
  const uint32_t head = frame.header_bytes;
  if (head > frame.pieces[0].bytes || head + frame.segment_bytes > mtu_) return false;
  rest.skip_within_first(head);
  for (uint32_t index = 0, offset = 0; head + offset < frame.bytes; ++index, offset += frame.segment_bytes) {
    const uint32_t bytes = std::min(head + frame.segment_bytes, frame.bytes - offset);
    const bool is_last = offset + bytes == frame.bytes;
    const TransmitPool::Buffer buffer = gather(rest, head, bytes, frame);
    uint8_t* packet = nic_.pool().data(buffer);
    memcpy(packet, first, head);
    if (frame.is_ipv6) to_link_form(packet, head);
    finish_segment(packet, bytes, index, offset, is_last);
    send(buffer, bytes, frame, is_last);
  }
  return true;
}

// Makes a packet but for its first `skipped` bytes. All that the card reads or writes lies in its buffer.
TransmitPool::Buffer Card::gather(Gatherer& rest, uint32_t skipped, uint32_t bytes,
                                  const library_frame& frame) {
  constexpr uint32_t kHead = PoolLayout::kSmallBytes;
  TransmitPool& pool = nic_.pool();
  const bool are_headers_short = skipped <= kHead && frame.pieces[0].bytes <= kHead &&
                                 frame.checksum_at + sizeof(Be16) <= kHead && frame.checksum_from % 2 == 0;
  if (bytes > kHead && are_headers_short) {
    Gatherer ahead = rest;
    uint8_t head[kHead];
    ahead.take(head + skipped, kHead - skipped);
    const std::optional<uint32_t> place = ahead.take_slice(bytes - kHead);
    if (place && pool.can_slice() && noted.repeated.publish()) {
      const TransmitPool::Buffer small = nic_.allocate(kHead, true);
      memcpy(pool.small_data(small) + skipped, head + skipped, kHead - skipped);
      rest = ahead;
      return pool.slice(small, *place);
    }
  }
  const TransmitPool::Buffer buffer = nic_.allocate(bytes);
  rest.take(pool.data(buffer) + skipped, bytes - skipped);
  return buffer;
}

void Card::send(TransmitPool::Buffer buffer, uint32_t bytes, const library_frame& frame, bool is_last) {
  uint8_t* packet = nic_.pool().data(buffer);
  const uint8_t* tail =
      PoolLayout::is_slice(buffer) ? link::port().at(PoolLayout::slice_offset(buffer)) : nullptr;
  offload_checksums(packet, tail, bytes, frame);
  nic_.egress(frame.queue / LIBRARY_QUEUES)
      .send({&queues_[frame.queue], buffer, static_cast<uint16_t>(bytes),
             static_cast<uint8_t>(tos_priority(header_at<IpHeader>(packet).tos)), is_last});
}

void Card::Queue::on_departure(TransmitPool::Buffer) {
  ++card->library_.kernel().sent[this - card->queues_];
  card->interrupt_for(now());
}

void Card::receive(const Arrival& arrival) {
  if (has_waited_ && fates.unjudged() >= kRingPackets) [[unlikely]] {
    nic_.activity.has_overflowed = true;
    return nic_.report_drop(arrival, DropReason::kDiscarded);
  }
  const std::optional<VirtualTime> ready = is_irregular_ ? nic_.admit(arrival) : arrival.time + rx_delay_;
  if (!ready) return;
  const Port& port = nic_.context().port;
  const bool was_held = doze_ && &arrival < nic_.arrivals().data() + doze_->held_count;
  const uint8_t* head = was_held ? doze_->held_bytes(arrival) : port.bytes_of(arrival);
  const bool is_sound = leaves_checksum(head, arrival.bytes);
  uint8_t* to = library_.enter(
      [&](library_kernel& kernel) { return kernel.receive(arrival.nic, arrival.bytes, is_sound); });
  const uint8_t* tail =
      arrival.tail_back != 0 ? head - size_t{Arrival::kAlignment} * arrival.tail_back : nullptr;
  memcpy(to, head, tail ? Arrival::kHeadBytes : arrival.bytes);
  if (tail) memcpy(to + Arrival::kHeadBytes, tail, arrival.bytes - Arrival::kHeadBytes);
  const auto& ip = header_at<IpHeader>(to);
  header_at<EthernetHeader>(to - sizeof(EthernetHeader)) = frame_header(ip, false);
  fates.add(arrival, to, *ready);
  finish_checksums(to, arrival.bytes);
  interrupt_for(*ready);
}

void Card::begin_activation() {
  if (doze_) nic_.skip_departures(doze_->departed_count);
}

// An arrival that is dropped, or for which the kernel has no memory, must be met in its own activation.
void Card::offer_to_doze() {
  if (!doze_) return;
  doze_->until = kTimeZero;
  doze_->patience = rx_delay_ + interrupt_delay_;
  doze_->planned_count = 0;
  if (!sleeps_soundly(this_host()) || has_waited_ || library_.ask(&library_kernel::is_nearly_full)) return;
  VirtualTime until = timers().next_time();
  const VirtualTime unplanned =
      nic_.egress(0).foresee([&](const nic::Outbound& packet, VirtualTime start, VirtualTime end) {
        if (start >= until || doze_->planned_count == Doze::kPlannedMax) return false;
        if (packet.stamped) until = std::min(until, start + interrupt_delay_);
        doze_->planned[doze_->planned_count++] = {end, packet.buffer, packet.bytes, 0};
        return true;
      });
  doze_->until = std::min(until, unplanned);
}

void Card::before_run() {
  if (this_host().is_dying) return;  // its kernel only lets go of the dead threads' calls
  unsigned& received = library_.kernel().received;
  while (fates.ready_time(received) <= now()) ++received;
}

void Card::after_run() {
  library_kernel& kernel = library_.kernel();
  fates.settle(kernel.judged);
  noted.trim(library_.boot_pages);
  Port& port = link::port();
  if (now() >= port.terminate) return;
  port.dropped_unsent = dropped_before_ + kernel.dropped_unsent;
  if (std::exchange(kernel.rehashed_in_vain, 0) != 0)
    note_unsupported("PLB on a connection with no flow label to change: it needs IPv6");
  port.tcp_counts = {tcp_before_.retransmissions + kernel.retransmissions,
                     tcp_before_.out_of_order + kernel.out_of_order};
}

void Card::interrupt_for(VirtualTime event) {
  if (event + interrupt_delay_ < timer_.when() && !has_waited_)
    timers().arm(timer_, event + interrupt_delay_);
}

VirtualTime Card::turn_of_interrupt(const Cores& cores) {
  const Duration work = cores.interrupted_until() - now();
  if (work <= Duration{}) return behind_since_ = now();
  return cores.interrupted_until() +
         (now() - behind_since_ > kInterruptsMax ? work * cores.last_load() : Duration{});
}

void Card::interrupt(VirtualTime) {
  if (this_host().is_dying) return;
  if (const Cores* cores = this_host().cores; cores && !std::exchange(has_waited_, false)) {
    const VirtualTime turn = turn_of_interrupt(*cores);
    has_waited_ = turn > now();
    if (has_waited_) return timers().arm(timer_, turn);
  }
  library_kernel& kernel = library_.kernel();
  before_run();
  if (const VirtualTime next = fates.ready_time(kernel.received); next != kNever) interrupt_for(next);
  kernel.nic_interrupt = 1;
  library_.run();
}

}  // namespace slowlight::runtime
