#include "rdma/testbed.hpp"

#include "base/check.hpp"
#include "contract/telemetry.hpp"

namespace slowlight::rdma {
namespace {

constexpr uint16_t kMtu = 4200;

ByteView bytes_of(const std::vector<Piece>& pieces) {
  return {reinterpret_cast<const char*>(pieces.data()), pieces.size() * sizeof(Piece)};
}

}  // namespace

ScriptedHost::ScriptedHost(Testbed& bed, HostId id) : bed_(bed), id_(id) {
  make_nics();
  for (uint32_t nic = 0; nic < bed.conditions_.nics; ++nic)
    at(0s, [=, this] { command(Register{.length = kMemoryBytes, .key = kKey, .access = 15}, {}, nic); });
}

void ScriptedHost::make_nics() {
  nics = std::make_unique<HostNics>(bed_.common_, static_cast<Observer&>(*this), id_,
                                    std::vector(bed_.conditions_.nics, Testbed::kRate),
                                    bed_.conditions_.takes_shortcuts);
}

// Stretches of fresh bytes, of one repeated byte, and of zeros.
void ScriptedHost::fill(uint64_t seed) {
  Random random(seed);
  for (size_t at = 0; at < memory.size();) {
    const uint64_t kind = random.below(3);
    for (const size_t end = std::min(at + 8 * random.below(4000), memory.size()); at < end; at += 8) {
      const uint64_t word = kind == 0 ? random.next() : kind == 1 ? 0x5555'5555'5555'5555 : 0;
      std::memcpy(&memory[at], &word, 8);
    }
  }
}

template <class T>
void ScriptedHost::give(const Piece& piece, uint8_t nic) {
  Random cuts(bed_.conditions_.horizon_seed + commands_.size());
  for (ByteView rest = ByteView(memory).substr(piece.address, piece.bytes); !rest.empty();) {
    const ByteView part = rest.substr(0, 1 + cuts.below(20'000));
    T data{};
    data.length = part.size();
    command(data, are_zeros(part) && cuts.below(2) == 0 ? ByteView() : part, nic);
    rest.remove_prefix(part.size());
  }
}

void ScriptedHost::post(const PostSend& request, const std::vector<Piece>& pieces, uint8_t nic) {
  command(request, bytes_of(pieces), nic);
  if (!(request.flags & PostSend::kIsCarried)) return;
  for (const Piece& piece : pieces) give<Carried>(piece, nic);
}

void ScriptedHost::post(const PostReceive& receive, const std::vector<Piece>& pieces, uint8_t nic) {
  command(receive, bytes_of(pieces), nic);
}

void ScriptedHost::unseal(const Piece& written) {
  if (written.address + written.bytes <= kMemoryBytes - sealed_bytes) return;
  sealed_bytes = 0;
  has_unsealed_ = true;
}

void ScriptedHost::write(const Piece& to, char byte) {
  memory.replace(to.address, to.bytes, to.bytes, byte);
  unseal(to);
}

void ScriptedHost::handle(const Record& event) {
  if (event.kind != Kind::kPlacement) now_ = event.time;
  if (event.kind == Kind::kPlacement) {
    const auto& placement = static_cast<const Placement&>(event);
    char* to = &memory[placement.to.address];
    event.bytes == sizeof placement ? std::memset(to, 0, placement.to.bytes)
                                    : std::memcpy(to, after(placement), placement.to.bytes);
    ++placements;
    if (event.bytes != sizeof placement) unseal(placement.to);
  } else if (event.kind == Kind::kFetch) {
    give<Fetched>(static_cast<const Fetch&>(event).from, event.nic);
    ++fetches;
    if (sealed_bytes != 0)
      command(Sealed{.address = kMemoryBytes - sealed_bytes, .length = sealed_bytes, .key = kKey}, {},
              event.nic);
  } else if (event.kind == Kind::kAtomic) {
    const auto& atomic = static_cast<const Atomic&>(event);
    give<Fetched>(atomic.at, event.nic);
    unseal(atomic.at);
    auto& word = reinterpret_cast<uint64_t&>(memory[atomic.at.address]);
    if (atomic.verb == Verb::kFetchAdd) word += atomic.compare_or_add;
    if (atomic.verb == Verb::kCompareSwap && word == atomic.compare_or_add) word = atomic.swap;
  } else if (event.kind == Kind::kCompletion) {
    completions.push_back(static_cast<const Completion&>(event));
  } else if (event.kind == Kind::kNotice) {
    notices.push_back(static_cast<const Notice&>(event));
  } else if (event.kind == Kind::kManagerDatagram) {
    const auto& datagram = static_cast<const ManagerDatagram&>(event);
    manager_datagrams.emplace_back(after(datagram), after(datagram) + event.bytes - sizeof datagram);
  }
}

VirtualTime ScriptedHost::next_packet() const {
  return is_paused_ || flooding.is_empty() ? kNever : flooding.from;
}

void ScriptedHost::take_turn(VirtualTime horizon) {
  ++turns;
  ByteView events(bed_.list_.data(), nics->events().take(horizon, bed_.list_.data()));
  for (;;) {
    const auto* event = reinterpret_cast<const Record*>(events.data());
    const VirtualTime pause = nics->pauses().empty() ? kNever : nics->pauses().front().time;
    const VirtualTime next = std::min({next_action(), next_packet(), pause});
    if (!events.empty() && event->time <= next) {
      handle(*event);
      events.remove_prefix(event->padded_bytes());
    } else if (next >= horizon) {
      break;
    } else if (now_ = next; next == pause) {
      is_paused_ = nics->pauses().pop().priorities & 1;
      flooding.from = std::max(flooding.from, now_);
    } else if (next == next_action()) {
      script_.extract(script_.begin()).mapped()();
    } else {
      CHECK(nics->take_packet(now_, {.destination = NicId(1 - id_), .bytes = kMtu}, Bytes(kMtu, 's')));
      flooding.from += Testbed::kRate.serialization(kMtu);
    }
  }
  CHECK(nics->take_commands(commands_));
  commands_.clear();
  if (std::exchange(has_unsealed_, false)) nics->forget_seals();
  nics->events().watch(watch);
}

void ScriptedHost::run(VirtualTime horizon) {
  std::vector<Arrival> arrivals;
  const auto end = inbound_.lower_bound(horizon);
  std::deque<Bytes> copies;  // as from another worker
  Random luck(mix(bed_.conditions_.horizon_seed, to_ps(horizon)));
  for (auto next = inbound_.begin(); next != end; ++next) {
    Arrival& arrival = arrivals.emplace_back(next->second.first);
    if (arrival.brief != 0) continue;
    arrival.body = bed_.common_.frames.parts(next->second.second);
    if (arrival.bytes <= kHeadBytes) arrival.body.tail = nullptr;
    if (luck.below(2) == 0) continue;
    const Bytes& body = copies.emplace_back(arrival.body.joined(arrival.bytes));
    arrival.body = {body.data(), arrival.body.tail && luck.below(2) == 0 ? &body[kHeadBytes] : nullptr};
  }
  Cables cables;
  cables.lay(arrivals, nics->count(), [](const Arrival&) { return true; });
  if (luck.below(2) == 0) cables.summing = {};
  while (const auto turn = nics->advance(cables, horizon, std::min(next_action(), next_packet())))
    take_turn(*turn);
  for (uint32_t nic = 0; nic < nics->count(); ++nic) CHECK((*cables.next[nic])->time == kNever);
  CHECK(nics->wake() >= horizon);
  goodput += cables.summed_goodput;
  std::ranges::sort(cables.departures, {}, &rdma::Departure::sequence);
  for (const rdma::Departure& packet : cables.departures) depart(packet);
  for (size_t i = 0; i < arrivals.size(); ++i)
    bed_.common_.frames.release(inbound_.extract(inbound_.begin()).mapped().second);
}

// A brief packet gets a frame too, as when a host captures it, and may arrive in either form.
void ScriptedHost::depart(const rdma::Departure& packet) {
  Frames& frames = bed_.common_.frames;
  const VirtualTime start = packet.start, end = packet.end;
  brief::Head head;
  const Bytes body((packet.brief == 0 ? frames.parts(packet.body)
                                      : brief::spell_out({packet.brief, packet.body, nic_of(id_, packet.nic),
                                                          packet.destination, packet.bytes, packet.tos},
                                                         head))
                       .joined(packet.bytes));
  const Frames::Handle frame = packet.brief == 0 ? packet.body : frames.copy(body);
  const bool stays_brief = packet.brief != 0 && mix(bed_.conditions_.horizon_seed, to_ps(start)) % 16 != 0;
  brief_departures += packet.brief != 0;
  CHECK(packet.bytes <= kMtu && packet.sequence == departures.size());
  departures.push_back({start, body});
  const Conditions& conditions = bed_.conditions_;
  Random luck(mix(conditions.seed, id_, departures.size()));
  if (!is_from_rdma_nic(body.data()) || luck.below(1000) < conditions.loss_permille ||
      (id_ == 1 && conditions.outage.covers(start)))
    return frames.release(frame);
  uint16_t bytes = packet.bytes;
  NicId destination = packet.destination;
  uint8_t tos = packet.tos;
  if (tos & contract::kEcnMask && conditions.marking.covers(start)) tos |= contract::kEcnCongested;
  if (tos & contract::kTosMayTrim && luck.below(1000) < conditions.trim_permille) {
    tos |= contract::kTosTrimmed;
    bytes = 64;
    if (luck.below(2) == 0) {
      auto& ip = *reinterpret_cast<contract::IpHeader*>(frames.head(frame));
      std::swap(ip.source, ip.destination);
      tos &= ~contract::kTosMayTrim;
      destination = nic_of(id_, packet.nic);
    }
  }
  const Arrival arrival{.time = end + Testbed::kLatency + Duration(luck.below(conditions.jitter.count())),
                        .sequence = packet.sequence,
                        .source = nic_of(id_, packet.nic),
                        .bytes = bytes,
                        .tos = tos,
                        .ttl = 61,
                        .nic = static_cast<uint8_t>(index_of(destination)),
                        .brief = stays_brief ? packet.brief : 0};
  bed_[host_of(destination)].inbound_.emplace(arrival.time, std::pair(arrival, frame));
}

Testbed::Testbed(Conditions conditions)
    : conditions_(std::move(conditions)),
      common_{.transport =
                  conditions_.transport ? native_transport(*conditions_.transport) : load_transport("dcqcn"),
              .parameters = conditions_.parameters,
              .bus_delay = kBusDelay,
              .round_trip = 2 * kLatency,
              .internal_rate = {8 * kRate.bits_per_second},
              .mtu = kMtu,
              .seed = conditions_.seed,
              .reaches =
                  [this](NicId, NicId to) {
                    return host_of(to) < conditions_.hosts && index_of(to) < conditions_.nics;
                  },
              .survey = [](auto...) { return PathTimes{2 * kLatency}; }} {
  for (HostId id = 0; id < conditions_.hosts; ++id) hosts_.emplace_back(*this, id);
}

// Its packets' numbers soon wrap.
PairSettings Testbed::settings_towards(NicId peer) {
  return {.peer_address = nic_address(peer),
          .peer_pair = kPair,
          .receive_psn = 0xff'fff0,
          .send_psn = 0xff'fff0,
          .path_mtu = 4096,
          .state = State::kReadyToSend,
          .access = 15,
          .timeout = 6,
          .retries = 7,
          .not_ready_retries = 7,
          .not_ready_timer = 1,
          .reads_max = 4};
}

void Testbed::connect(const std::function<void(PairSettings&)>& adjust) {
  for (const int host : {0, 1}) {
    PairSettings settings = settings_towards(1 - host);
    adjust(settings);
    hosts_[host].at(0s, [=, this] { hosts_[host].command(SetPair{.pair = kPair, .settings = settings}); });
  }
}

void Testbed::pause(HostId host, Duration time, uint8_t priorities, uint8_t nic) {
  hosts_[host].inbound_.emplace(
      kTimeZero + time,
      std::pair(Arrival{.time = kTimeZero + time, .tos = priorities, .nic = nic}, common_.frames.copy("")));
}

VirtualTime Testbed::run(Duration limit) {
  Random random(conditions_.horizon_seed);
  for (VirtualTime horizon;;) {
    VirtualTime next = kNever;
    for (ScriptedHost& host : hosts_) {
      next = std::min({next, host.nics->wake(), host.next_action(), host.next_packet(),
                       host.inbound_.empty() ? kNever : host.inbound_.begin()->first});
    }
    if (next >= kTimeZero + limit) return horizon;
    horizon = next + kLatency - Duration(conditions_.horizon_seed == 0 ? 0 : random.below(kLatency.count()));
    for (ScriptedHost& host : hosts_) {
      host.run(horizon);
      if (!conditions_.restores || random.below(20) != 0) continue;
      const Bytes checkpoint = encode(*host.nics);
      host.make_nics();
      Decoder{checkpoint}(*host.nics);
    }
  }
}

uint64_t Testbed::digest() const {
  uint64_t digest = 0;
  for (const ScriptedHost& host : hosts_) {
    digest = mix(digest, host.nics->digest(), host.nics->retransmissions(), to_ps(host.nics->last_activity()),
                 host.goodput, std::hash<Bytes>()(host.memory));
    for (const Completion& done : host.completions)
      digest = mix(digest, to_ps(done.time), done.id, done.length, done.nic);
    for (const auto& [start, packet] : host.departures)
      digest = mix(digest, to_ps(start), std::hash<Bytes>()(packet));
  }
  return digest;
}

std::vector<Status> statuses_of(const ScriptedHost& host) {
  std::vector<Status> statuses(host.completions.size());
  std::ranges::transform(host.completions, statuses.begin(), &Completion::status);
  return statuses;
}

}  // namespace slowlight::rdma
