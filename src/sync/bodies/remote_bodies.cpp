#include "sync/bodies/remote_bodies.hpp"

#include <algorithm>
#include <utility>

namespace slowlight::bodies {
namespace {

// A handle is the holder's partition, and this bit if it held the body back.
constexpr uint32_t kHeldBack = 1U << 31;

constexpr size_t kDictionaryBytesPerHost = 512 << 10;
constexpr size_t kDictionaryBytesMin = 4 << 20;
constexpr size_t kBodiesPerHost = 40, kFirstBodiesMax = 80'000;  // on their way to a busy one, and to all
constexpr size_t kHoldBytesMin = 256;  // a smaller body costs less to send than to ask for
constexpr size_t kBlockBytes = 256 << 10;
constexpr size_t kOverlapMax = 16;  // more loads than this do not overlap

// A lane with this much for one peer goes into the mesh at once, while it is in the cache.
constexpr size_t kLaneBytesMax = 32 << 10;
using LeadsLength = uint16_t;

// News of drops gathers for this long, to save frames.
constexpr Duration kDropNewsDelay = 12us;

BodyKey key_of(const Packet& packet) { return {packet.sequence, packet.source, packet.destination}; }
PartitionId holder_of(const Packet& packet) { return PartitionId{packet.body & ~kHeldBack}; }

}  // namespace

RemoteBodies::RemoteBodies(transport::Mesh& mesh, const Topology& topology,
                           const placement::Placement& placement, Duration skew_bound, unsigned threads)
    : mesh_(mesh),
      topology_(topology),
      placement_(placement),
      spell_(2 * (kDropNewsDelay + skew_bound)),
      dictionary_(
          std::max(kDictionaryBytesMin, kDictionaryBytesPerHost * topology.hosts() / placement.partitions)),
      tails_(dictionary_, topology.hosts()),
      store_(placement.partitions == 1
                 ? 0
                 : std::min(kBodiesPerHost * topology.hosts() / placement.partitions, kFirstBodiesMax)),
      peers_(placement.partitions),
      congestion_(topology.nics()),
      threads_(threads),
      // A thread starts out with hosts from both halves of the partition.
      lanes_(threads == 1 ? 1 : std::min(2 * threads, window::LaneId::kCountMax)),
      lane_by_host_(topology.hosts()),
      inbound_(mesh, transport::RecordKind::kBody, threads, [this](PartitionId, uint32_t lanes) {
        return Reader{*this, BodyDecoder(peers_.size(), lanes)};
      }) {
  const auto count = static_cast<uint32_t>(lanes_.size());
  for (uint32_t index = 0; index < count; ++index) {
    lanes_[index].id = {index, count};
    lanes_[index].streams.resize(peers_.size());
  }
  const std::vector<HostId> hosts = placement.hosts_of(mesh.self(), topology.hosts());
  for (size_t i = 0; i < hosts.size(); ++i) lane_by_host_[hosts[i]] = i * count / hosts.size();
  mesh.on_record(transport::RecordKind::kBodyNews, [this](PartitionId peer, transport::CompactReader& in) {
    const auto news = static_cast<News>(in.number_below(static_cast<size_t>(News::kCount)));
    const auto key = in.fixed<BodyKey>();
    transport::CompactReader::require(topology_.has(key.source) && topology_.has(key.destination));
    if (news == News::kUseless) {
      if (discard(key)) return;
      inbound_.catch_up(peer);  // the body is still in its lane
    }
    hear(news, key, news == News::kTrimmed ? in.fixed<uint16_t>() : UINT16_MAX);
  });
}

// Several at a time, so that their misses in the store overlap.
void RemoteBodies::Reader::read(transport::CompactReader& in) {
  transport::CompactReader leads(in.take(in.fixed<LeadsLength>()));
  decoder.prefetch(leads);
  std::array<std::pair<BodyKey, StoredBody>, kOverlapMax> decoded;
  while (!leads.empty()) {
    size_t count = 0;
    for (; count < decoded.size() && !leads.empty(); ++count) {
      const BodyKey key = (decoded[count] = decoder.decode(leads, in)).first;
      transport::CompactReader::require(bodies.topology_.has(key.destination) &&
                                        bodies.home_of(key) == bodies.mesh_.self() &&
                                        key.source != key.destination);
      bodies.store_.prefetch_slot(key);
    }
    for (auto& [key, body] : std::span(decoded).first(count)) bodies.store_.put(key, std::move(body));
  }
  if (decoder.has_forgotten()) bodies.retired_.add(decoder.take_forgotten());
}

void RemoteBodies::begin_window(VirtualTime floor) {
  now_ = floor;
  dictionary_.clear_if_full();
  store_.grow_if_crowded();
  retired_.free_if_many(store_);
}

bool RemoteBodies::write(PartitionId peer, transport::RecordKind kind, const auto& fill) {
  if (!peers_[peer].written) peers_[peer].written = true;
  return mesh_.write(peer, kind, fill);
}

// Walking every body's path would cost too much. So it is done for the first to each peer, and for each that
// a host had to ask for.
void RemoteBodies::note_path(BodyKey key) {
  Duration latency = topology_.uplink(key.source).latency;
  topology_.walk(topology_.uplink(key.source).to, key.destination,
                 [&](const Link& link) { latency += link.latency; });
  std::atomic<Duration>& least = peers_[home_of(key)].latency_min;
  if (latency < least.load()) least = latency;
}

bool RemoteBodies::push(Lane& lane, BodyKey key, ByteView body, const Matches& matches) {
  const PartitionId peer = home_of(key);
  std::unique_ptr<Stream>& stream = lane.streams[peer];
  if (!stream) {
    stream = std::make_unique<Stream>(Stream{BodyEncoder(dictionary_, peers_.size(), lanes_.size())});
    note_path(key);
  }
  if (stream->block.empty()) {
    lane.filled.push_back(peer);
    stream->leads.resize(sizeof(LeadsLength));
  }
  stream->encoder.encode(key, body, matches, stream->leads, stream->block);
  return stream->leads.size() + stream->block.size() >= kLaneBytesMax;
}

void RemoteBodies::empty(Lane& lane, std::vector<PartitionId>& sent) {
  for (const PartitionId peer : lane.filled) {
    Stream& stream = *lane.streams[peer];
    const LeadsLength length = stream.leads.size() - sizeof length;
    transport::bytes_of(length).copy(stream.leads.data(), sizeof length);
    const auto fill = [&](Bytes& out) {
      lane.id.put_block(out, stream.leads, stream.block);
      mesh_.set_due(peer, now_ + peers_[peer].latency_min.load());
    };
    if (write(peer, transport::RecordKind::kBody, fill)) sent.push_back(peer);
    stream.block.clear();
  }
  lane.filled.clear();
}

// With no lane locked, since it reads what has come.
void RemoteBodies::keep_up(Thread& thread) {
  for (const PartitionId peer : thread.sent) mesh_.keep_up(peer);
  thread.sent.clear();
}

void RemoteBodies::expect_departures(std::span<const supervisor::Activation> batch) {
  Lane& lane = lanes_[lane_by_host_[batch.front().host]];
  const std::lock_guard lock(lane.lock);
  for (const supervisor::Activation& activation : batch) {
    if (activation.departures.empty() || &lanes_[lane_by_host_[activation.host]] != &lane) continue;
    tails_.prefetch(activation.host);
    for (const supervisor::Sent& sent : activation.departures) {
      if (sent.brief != 0) continue;
      const BodyKey key{sent.sequence, nic_of(activation.host, sent.nic), sent.destination};
      if (const auto& stream = lane.streams[home_of(key)]) stream->encoder.prefetch(key, sent.bytes);
    }
  }
}

uint32_t RemoteBodies::adopt(unsigned thread, const Packet& packet, supervisor::Body body) {
  const BodyKey key = key_of(packet);
  const PartitionId home = home_of(key);
  if (home == mesh_.self()) {
    store_.put(key, StoredBody::of(body.joined(packet.bytes)));
    return home;
  }
  Thread& mine = threads_[thread];
  Lane& lane = lane_of(key);
  std::unique_lock lock(lane.lock);
  const auto [bytes, matches] = tails_.match(host_of(key.source), body, packet.bytes);
  if (packet.bytes - matches.bytes >= kHoldBytesMin && congested(key.destination) &&
      owner_of(key.source) == mesh_.self()) {
    store_.put(key, StoredBody::of(body.joined(packet.bytes)));
    if (holds_until_.load() != now_ + spell_) holds_until_ = now_ + spell_;
    return mesh_.self() | kHeldBack;
  }
  if (mine.lanes.empty() || mine.lanes.back() != &lane) mine.lanes.push_back(&lane);
  if (push(lane, key, bytes, matches)) {
    empty(lane, mine.sent);
    lock.unlock();
    keep_up(mine);
  }
  return mesh_.self();
}

bool RemoteBodies::borrow(Packet& packet, supervisor::HostPool& pool) {
  const BodyKey key = key_of(packet);
  if (home_of(key) != mesh_.self()) return false;
  if (pool_ == nullptr) pool_ = &pool;
  store_.put(key, StoredBody::of(StoredBody::Loan{packet.body, packet.bytes}));
  packet.body = mesh_.self();
  return true;
}

// False if it is not here.
bool RemoteBodies::discard(BodyKey key) {
  const std::optional<StoredBody> body = store_.take(key);
  // A look at it would miss the cache.
  if (const auto loan = body && owner_of(key.source) == mesh_.self() ? body->loan() : std::nullopt)
    pool_.load()->release(host_of(key.source), loan->handle);
  return body.has_value();
}

void RemoteBodies::end_adoptions(unsigned thread) {
  Thread& mine = threads_[thread];
  for (Lane* lane : mine.lanes) {
    const std::lock_guard lock(lane->lock);
    empty(*lane, mine.sent);
  }
  mine.lanes.clear();
  keep_up(mine);
  // Behind a short queue, a host asks for a held body in the very window that needs it.
  now_ < holds_until_.load() ? mesh_.carrier().poll() : mesh_.attend();
}

uint32_t RemoteBodies::rebind(unsigned, const Packet& packet) {
  return (packet.body & kHeldBack) != 0
             ? placement_.owners.at(element_of(host_of(packet.source))) | kHeldBack
             : uint32_t{placement_.owners.at(element_of(host_of(packet.destination)))};
}

void RemoteBodies::tell(PartitionId peer, News news, BodyKey key, Duration delay, uint16_t bytes) {
  if (peer == mesh_.self()) return hear(news, key, bytes);
  if (peer >= peers_.size()) throw Error("a packet names partition {} as the holder of its body", peer);
  write(peer, transport::RecordKind::kBodyNews, [&](Bytes& out) {
    out.append(transport::bytes_of(news)).append(transport::bytes_of(key));
    if (news == News::kTrimmed) out.append(transport::bytes_of(bytes));
    mesh_.set_due(peer, now_ + delay);
  });
}

void RemoteBodies::hear(News news, BodyKey key, uint16_t bytes) {
  const PartitionId home = home_of(key);
  const bool lost = news == News::kDropped || news == News::kUseless;
  if (home == mesh_.self()) {
    if (lost) discard(key);
    return;
  }
  if (news == News::kWanted) {
    note_path(key);
  } else {
    note_congestion(key.destination);
  }
  const std::optional<StoredBody> held = store_.take(key);
  if (lost) {
    if (!held) tell(home, News::kUseless, key, spell_);
    return;
  }
  if (held) {
    const ByteView body = ByteView(held->literal(), std::min(held->bytes(), bytes));
    Lane& lane = lane_of(key);
    const std::lock_guard lock(lane.lock);
    push(lane, key, body, dictionary_.match(body));
    std::vector<PartitionId> sent;  // a reader of the mesh must not wait for them
    empty(lane, sent);
  }
  if (held || news == News::kWanted) mesh_.flush(home);
}

void RemoteBodies::note_congestion(NicId nic) {
  Congestion& spell = congestion_[topology_.link_of(nic)];
  if (now_ >= spell.until.load()) spell.since = now_;
  spell.until = now_ + spell_;
}

// A short burst is over before the news of its drops arrives, and holding back would only make hosts wait.
bool RemoteBodies::congested(NicId nic) const {
  const VirtualTime until = congestion_[topology_.link_of(nic)].until;
  return now_ < until && until - congestion_[topology_.link_of(nic)].since.load() >= 2 * spell_;
}

void RemoteBodies::dropped(unsigned, const Packet& packet) {
  tell(holder_of(packet), News::kDropped, key_of(packet), kDropNewsDelay);
}

void RemoteBodies::approaching(unsigned, const Packet& packet) {
  if (packet.has(Packet::kTrimmed)) {
    tell(holder_of(packet), News::kTrimmed, key_of(packet), {}, packet.bytes);
  } else if ((packet.body & kHeldBack) != 0) {
    tell(holder_of(packet), News::kWanted, key_of(packet), {});
  }
}

void RemoteBodies::expect(unsigned thread, std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    if (packet.has(Packet::kForeignBody))
      store_.prefetch_slot(threads_[thread].expected.emplace_back(key_of(packet)));
  }
}

// The bodies, and then the part of each one's chunk that its head takes.
void RemoteBodies::prefetch_expected(Thread& thread) {
  for (const BodyKey key : thread.expected) {
    if (const StoredBody* body = store_.prefetch_body(key)) thread.found.push_back(body);
  }
  for (const char* last = nullptr; const StoredBody* body : thread.found) {
    if (body->copy_count() != 0 && std::exchange(last, body->copy(0).from) != body->copy(0).from)
      prefetch_bytes(last, supervisor::Body::kHeadBytes);
  }
  thread.expected.clear();
  thread.found.clear();
}

StoredBody RemoteBodies::await(const Packet& packet) {
  const BodyKey key = key_of(packet);
  std::optional<StoredBody> body;
  if ((body = store_.take(key))) return std::move(*body);
  if (holder_of(packet) == mesh_.self() || holder_of(packet) >= peers_.size())
    throw Error("the body of packet {} of h{} is missing", key.sequence, host_of(key.source));
  const auto has_come = [&] {
    inbound_.catch_up(holder_of(packet));
    return (body = store_.take(key)).has_value();
  };
  mesh_.carrier().poll();
  if (has_come()) return std::move(*body);
  tell(holder_of(packet), News::kWanted, key, {});
  mesh_.flush(holder_of(packet));
  mesh_.carrier().wait_until(has_come, transport::Wait::kShared);
  return std::move(*body);
}

supervisor::Body RemoteBodies::fetch(unsigned thread, const Packet& packet) {
  Thread& mine = threads_[thread];
  if (!mine.expected.empty()) prefetch_expected(mine);
  StoredBody body = store_.take_unrivalled(key_of(packet));
  if (!body) body = await(packet);
  const std::optional<StoredBody::Loan> loan = body.loan();
  if ((loan ? loan->bytes : body.bytes()) < packet.bytes)
    throw Error("the body of packet {} of h{} is too short", packet.sequence, host_of(packet.source));
  if (loan) {
    mine.loans.emplace_back(host_of(packet.source), loan->handle);
    return pool_.load()->body(host_of(packet.source), loan->handle);
  }
  if (body.copy_count() == 0) return {mine.literals.emplace_back(std::move(body)).literal()};
  const char* tail = body.split_off(supervisor::Body::kHeadBytes);
  if (mine.used % kBlockBytes + body.bytes() > kBlockBytes)
    mine.used += kBlockBytes - mine.used % kBlockBytes;
  if (mine.used / kBlockBytes == mine.blocks.size()) mine.blocks.emplace_back(new char[kBlockBytes]);
  char* place = &mine.blocks[mine.used / kBlockBytes][mine.used % kBlockBytes];
  mine.used += body.bytes();
  body.assemble(place);
  return {place, tail};
}

void RemoteBodies::release_fetched(unsigned thread) {
  Thread& mine = threads_[thread];
  for (const StoredBody& body : mine.literals) prefetch_line(body.address());
  mine.literals.clear();
  for (const auto& [host, handle] : mine.loans) pool_.load()->release(host, handle);
  mine.loans.clear();
  mine.used = 0;
}

std::map<HostId, RemoteBodies::Waiting> RemoteBodies::gather(window::Exchange& exchange) {
  // After one round the holders have heard of every drop and wish, and after two their answers have arrived.
  for (int round = 0; round < 2; ++round) {
    for (PartitionId peer = 0; peer < peers_.size(); ++peer) {
      if (peers_[peer].written.exchange(false)) exchange.sent_data(peer);
    }
    exchange.round();
  }
  for (PartitionId peer = 0; peer < peers_.size(); ++peer) inbound_.catch_up(peer);
  std::map<HostId, Waiting> waiting;
  store_.for_each([&](BodyKey key, StoredBody& body) {
    if (const auto loan = body.loan()) {
      body = StoredBody::of(pool_.load()->body(host_of(key.source), loan->handle).joined(loan->bytes));
      body.set_destination(key.destination);
      pool_.load()->release(host_of(key.source), loan->handle);
    }
    waiting[host_of(home_of(key) == mesh_.self() ? key.destination : key.source)].emplace_back(key, &body);
  });
  return waiting;
}

uint32_t RemoteBodies::adopt_restored(const Packet& packet, ByteView body) {
  if (home_of(key_of(packet)) != mesh_.self()) return adopt(0, packet, {body.data()});
  restore(key_of(packet), body);
  return mesh_.self();
}

// One that is held back must be in one piece.
void RemoteBodies::restore(BodyKey key, ByteView body) {
  store_.put(key, home_of(key) == mesh_.self() ? restored_.share(body) : StoredBody::of(body));
}

}  // namespace slowlight::bodies
