#include "netstack/tcp/tcp.hpp"

#include <poll.h>

namespace slowlight::netstack::tcp {
namespace {

constexpr Duration kTimeWait = 60s;
constexpr Duration kFinTimeout = 60s;

// After this long a new connection may take a remnant's addresses, as with Linux's tcp_tw_reuse. Nothing
// lingers so long in a datacenter, and a host at 100 Gb/s could use up its ports in a fraction of a second.
constexpr Duration kReuseAfter = 100ms;

}  // namespace

Connection* Listener::accept() {
  Connection* connection = waiting_.pop_front();
  if (connection) --waiting_count_;
  return connection;
}

void Listener::on_established(Connection& connection) {
  opening_.remove(connection);
  waiting_.push_back(connection);
  ++waiting_count_;
  observer_.on_events(POLLIN);
}

Options Tcp::default_options() const {
  const TcpSettings& settings = ip_.config().net.tcp;
  Options options;
  options.send_bytes_max = options.receive_bytes_max = settings.buffer_bytes;
  options.congestion = settings.congestion;
  return options;
}

int Tcp::bind(Listener& holder, Address address) {
  forget_expired();
  const int error = ports_.bind(ip_, holder, address);
  if (error == 0 || address.port != 0) return error;
  forget_older_than(kReuseAfter);
  return ports_.bind(ip_, holder, address);
}

void Tcp::share_port(Connection& connection, const Sharing& sharing) {
  if (!connection.hold || sharing == *connection.hold) return;
  ports_.release(ip_.arena(), connection.hold);
  connection.hold = ports_.hold(ip_.arena(), connection.local, sharing);
}

int Tcp::listen(Listener& listener, uint32_t backlog) {
  if (!listener.bound())
    if (const int error = bind(listener, {listener.local.ip, 0})) return error;
  forget_expired();
  if (!listener.receiving && ports_.conflicts(listener, listener.local)) return -EADDRINUSE;
  ports_.begin_listening(listener);
  listener.backlog_ = backlog;
  return 0;
}

void Tcp::stop_listening(Listener& listener) {
  listener.receiving = false;
  listener.waiting_count_ = 0;
  while (Connection* connection = listener.opening_.pop_front()) connection->close(true);
  while (Connection* connection = listener.waiting_.pop_front()) connection->close(true);
}

int Tcp::connect(Address local, Address remote, const Options& options, Observer& observer,
                 Connection*& made) {
  give_up_awaited_fins();
  if (remote.ip == 0) remote.ip = local.ip != 0 ? local.ip : kLoopbackAddress;
  if (const int error = ip_.check_route(local.ip, remote.ip)) return error;
  if (local.ip == 0) local.ip = ip_.source_for(remote.ip);
  if (local.port == 0) {
    local.port = Bindings::choose_port(ip_.random(), [&](uint16_t port) {
      return Address{local.ip, port} != remote && !ports_.in_use(port) && is_free({local.ip, port}, remote);
    });
  } else if (auto* remnant = static_cast<Remnant*>(find(remnant_table_, local, remote))) {
    if (remnant->has_timestamps) forget(*remnant);  // as in Linux, a bound socket need not wait
  }
  if (local.port == 0 || !is_free(local, remote)) return -EADDRNOTAVAIL;
  made = ip_.arena().create<Connection>(*this, local, remote, options);
  made->hold = ports_.hold(ip_.arena(), local, {});
  connections_.insert(ip_.arena(), *made);
  made->open_actively(observer);
  return 0;
}

bool Tcp::is_free(Address local, Address remote) {
  if (auto* remnant = static_cast<Remnant*>(find(remnant_table_, local, remote))) {
    if (ip_.now() - remnant->since < kReuseAfter) return false;
    forget(*remnant);
  }
  return !find(connections_, local, remote);
}

Entry* Tcp::find(const ChainTable<Entry>& table, Address local, Address remote) {
  Entry* entry = table.chain(Entry::hash(local, remote));
  while (entry && (entry->local != local || entry->remote != remote)) entry = entry->chained;
  return entry;
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void Tcp::make_forecast() {
  if (!active_.empty()) buffers_.foresee(forecast_);
  while (const Connection* connection = active_.pop_front()) {
    forecast_.add(connections_.bucket(connection->hash()));
    forecast_.add(connection, sizeof *connection);
    connection->foresee(forecast_);
  }
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void Tcp::prefetch_connections(Port& port) {
  forecast_.prefetch();
  std::array<Entry*, 8> found;
  size_t count = 0;
  uint32_t last_hash = 0;
  for (const Arrival& arrival : ip_.nic().arrivals()) {
    if (arrival.bytes < sizeof(IpHeader) + sizeof(TcpHeader) || count == found.size()) continue;
    const auto& ip = header_at<IpHeader>(port.bytes_of(arrival));
    const auto& tcp = header_at<TcpHeader>(port.bytes_of(arrival) + ip.header_bytes());
    const uint32_t hash = Entry::hash({ip.destination, tcp.destination_port}, {ip.source, tcp.source_port});
    if (ip.protocol != kProtocolTcp || std::exchange(last_hash, hash) == hash) continue;
    Entry* entry = connections_.chain(hash);
    if (entry && std::count(found.begin(), found.begin() + count, entry) == 0) found[count++] = entry;
  }
  const std::span arriving = std::span(found).first(count);
  for (Entry* entry : arriving) forecast_.add(static_cast<Connection*>(entry), sizeof(Connection));
  forecast_.prefetch();
  for (Entry* entry : arriving) static_cast<Connection*>(entry)->foresee(forecast_);
  forecast_.prefetch();
}

[[gnu::hot, gnu::flatten, gnu::noinline]] Verdict Tcp::receive(const Inbound& packet,
                                                               const Arrival& arrival) {
  Segment segment;
  if (!segment.parse(packet)) return DropReason::kBadPacket;
  if (packet.origin != Inbound::Origin::kLoopback) segment.arrival = &arrival;
  if (!half_closed_.empty()) [[unlikely]]
    give_up_awaited_fins();
  auto* connection = static_cast<Connection*>(find(connections_, segment.destination, segment.source));
  if (!connection) [[unlikely]]
    return receive_stray(segment);
  // The handshake's last step needs room too. Both ends will try again.
  if (connection->listener_ && connection->listener_->is_full() &&
      (segment.flags & (TcpHeader::kSyn | TcpHeader::kRst)) == 0) [[unlikely]]
    return DropReason::kSocketFull;
  return connection->receive(segment);
}

[[gnu::noinline]] Verdict Tcp::receive_stray(const Segment& segment) {
  auto* remnant = static_cast<Remnant*>(find(remnant_table_, segment.destination, segment.source));
  if (remnant && answer_for(*remnant, segment)) return {};
  if (ip_.check_route(segment.destination.ip, segment.source.ip) != 0) return DropReason::kBadPacket;
  return open_passively(segment);
}

Verdict Tcp::open_passively(const Segment& syn) {
  auto* listener = static_cast<Listener*>(ports_.find(syn.destination, syn.source));
  if (!listener || (syn.flags & (TcpHeader::kSyn | TcpHeader::kAck | TcpHeader::kRst)) != TcpHeader::kSyn) {
    send_reset(ip_, syn);
    return DropReason::kPortClosed;
  }
  if (listener->is_full()) return DropReason::kSocketFull;
  Connection& connection =
      *ip_.arena().create<Connection>(*this, syn.destination, syn.source, listener->options_);
  connection.hold = ports_.hold(ip_.arena(), connection.local, *listener);
  connections_.insert(ip_.arena(), connection);
  listener->opening_.push_back(connection);
  connection.open_passively(*listener, syn);
  return {};
}

[[gnu::noinline]] void Tcp::remove(Entry& entry, const Segment* farewell, uint8_t tos, uint32_t flow_label) {
  connections_.remove(entry);
  PortHold* hold = std::exchange(entry.hold, nullptr);
  if (!farewell) return ports_.release(ip_.arena(), hold);
  forget_expired();
  Remnant& remnant = *ip_.arena().create<Remnant>();
  static_cast<Entry&>(remnant) = {nullptr, entry.local, entry.remote, hold};
  remnant.since = ip_.now();
  remnant.sequence = farewell->sequence;
  remnant.acknowledged = farewell->acknowledged;
  remnant.tos = tos & ~kEcnMask;
  remnant.has_timestamps = farewell->has_timestamps;
  remnant.timestamp = farewell->timestamp;
  remnant.flow_label = flow_label;
  remnants_.push_back(remnant);
  remnant_table_.insert(ip_.arena(), remnant);
}

// False if the remnant gives way, and the segment is to be treated as if there had been none.
bool Tcp::answer_for(Remnant& remnant, const Segment& segment) {
  const Duration age = ip_.now() - remnant.since;
  const bool reopens = segment.has(TcpHeader::kSyn) && !segment.has(TcpHeader::kAck);
  if (reopens || age >= kTimeWait ||
      (segment.has(TcpHeader::kRst) && segment.sequence == remnant.acknowledged)) {
    forget(remnant);
    return segment.has(TcpHeader::kRst);
  }
  if (segment.length() != 0 && !segment.has(TcpHeader::kRst)) {
    const uint32_t timestamp = remnant.timestamp + age / kTimestampTick;
    Segment{remnant.local,   remnant.remote,         remnant.sequence, remnant.acknowledged, 0,
            TcpHeader::kAck, remnant.has_timestamps, timestamp,        segment.timestamp}
        .send(ip_, remnant.tos, kDefaultTtl, true, remnant.flow_label);
  }
  return true;
}

void Tcp::forget(Remnant& remnant) {
  remnant_table_.remove(remnant);
  ports_.release(ip_.arena(), remnant.hold);
  ip_.arena().destroy(&remnant);
}

void Tcp::await_fin(Connection& connection) {
  connection.last_progress_ = ip_.now();
  half_closed_.push_back(connection);
}

[[gnu::noinline]] void Tcp::give_up_awaited_fins() {
  while (!half_closed_.empty() && ip_.now() - half_closed_.front()->last_progress_ >= kFinTimeout) {
    Connection& connection = *half_closed_.pop_front();
    connection.finish(ETIMEDOUT);
    connection.settle();
  }
}

void Tcp::release() {
  connections_.for_each([](Entry& entry) {
    auto& connection = static_cast<Connection&>(entry);
    connection.finish(ECONNRESET);
    connection.settle();
  });
  forget_older_than({});
  buffers_.release_spares();
  connections_.release(ip_.arena());
  remnant_table_.release(ip_.arena());
  ports_.release_tables(ip_.arena());
}

void Tcp::forget_expired() { forget_older_than(kTimeWait); }

void Tcp::forget_older_than(Duration age) {
  give_up_awaited_fins();
  while (!remnants_.empty() && ip_.now() - remnants_.front()->since >= age) forget(*remnants_.front());
}

}  // namespace slowlight::netstack::tcp
