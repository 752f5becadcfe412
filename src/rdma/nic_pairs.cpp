#include "base/addresses.hpp"
#include "base/random.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

Operation operation_of(Verb verb, const PairSettings& settings) {
  using enum Operation;
  constexpr Operation kByVerb[] = {kWrite, kWrite, kSend, kSend, kRead, kCompareSwap, kFetchAdd};
  const Operation operation = verb <= Verb::kFetchAdd ? kByVerb[static_cast<int>(verb)] : kNone;
  if (settings.is_unreliable && wants_response(operation)) return kNone;
  return !settings.is_datagram ? operation : operation == kSend ? kDatagram : kNone;
}

}  // namespace

Nic::Nic(Bus& bus, NicId id, Rate rate)
    : bus_(bus),
      id_(id),
      sending_{rate, bus.common.sending_rate ? kTimeZero : kNever},
      transport_(bus.common.start_transport(id, rate)),
      rate_(rate) {
  set_pair(kManagerPair, {.queue_key = kManagerQueueKey, .state = State::kReadyToSend, .is_datagram = true});
  settle();
}

void Nic::obey(VirtualTime time, Command& command) {
  now_ = time;
  switch (command.kind) {
    case Kind::kRegister: {
      const auto region = command.as<Register>();
      regions_[region.key] = {region.address, region.length, region.domain, region.access};
      break;
    }
    case Kind::kDeregister:
      regions_.erase(command.as<Deregister>().key);
      recent_key_ = 0;
      break;
    case Kind::kSetPair:
      set_pair(command.as<SetPair>().pair, command.as<SetPair>().settings);
      break;
    case Kind::kDestroyPair:
      destroy_pair(command.as<DestroyPair>().pair);
      break;
    case Kind::kQueryPair:
      if (const Pair* pair = find_pair(command.as<QueryPair>().pair))
        tell_host(PacketNumbers{
            {}, pair->number, pair->settings.epoch, pair->next_receive_psn(), pair->next_send_psn()});
      break;
    case Kind::kQueryPort:
      tell_host(PortCounted{{}, counts_});
      break;
    case Kind::kResetPort:
      counts_ = {};
      discard_sent_inside();
      break;
    case Kind::kSetShared:
      shared_[command.as<SetShared>().shared].limit = command.as<SetShared>().limit;
      shared_[command.as<SetShared>().shared].domain = command.as<SetShared>().domain;
      break;
    case Kind::kDestroyShared:
      shared_.erase(command.as<DestroyShared>().shared);
      break;
    case Kind::kBarrier:
      tell_host(Notice{.alarm = Alarm::kBarrierPassed});
      break;
    case Kind::kStampPacket:
      stamped_at_ = time;
      break;
    case Kind::kSentInside:
      count_sent_inside(std::min(command.as<SentInside>().ip_bytes, contract::kIpBytesMax));
      break;
    case Kind::kPostReceive:
      post(command.as<PostReceive>(), command.pieces_after<PostReceive>());
      break;
    case Kind::kPostSend:
      if (Pair* pair = find_pair(command.as<PostSend>().pair))
        post(*pair, command.as<PostSend>(), command.pieces_after<PostSend>(), std::move(command.content));
      break;
    default:
      take_answer(command.purpose, std::move(command.content));
  }
  settle();
}

void Nic::set_pair(uint32_t number, PairSettings settings) {
  if (settings.state == State::kReset) destroy_pair(number);
  Pair& pair = pairs_.find_or_add(number);
  if (pair.life == 0) pair.life = ++lives_;
  pair.number = number;
  if (pair.settings.state == State::kError) return;
  end_shortcuts(pair);
  const PairSettings old = std::exchange(pair.settings, settings);
  if (old.state == State::kReadyToSend) pair.settings.send_psn = old.send_psn;
  if (pair.requests.id != Stream::kClosed) {
    pair.settings.is_datagram = old.is_datagram;
    pair.settings.is_unreliable = old.is_unreliable;
    pair.settings.peer_address = old.peer_address;
    pair.settings.peer_pair = old.peer_pair;
    pair.settings.receive_psn = old.receive_psn;
    pair.settings.tos = old.tos;
  } else if (settings.state == State::kReadyToReceive || settings.state == State::kReadyToSend) {
    connect(pair);
  }
  if (pair.requests.is_known) describe(pair.requests);
  if (pair.responses) describe(*pair.responses);
  if (settings.state == State::kError) fail(pair, {});
}

// An extended packet gives up as much payload as its headers need.
void Nic::connect(Pair& pair) {
  const PairSettings& settings = pair.settings;
  const uint32_t mtu = bus_.common.mtu;
  pair.payload_bytes = std::max(path_mtu_for(mtu), 128U);
  if (!settings.is_datagram) {
    pair.payload_bytes = std::min<uint32_t>(pair.payload_bytes, std::bit_floor(settings.path_mtu | 256U));
    if (const auto& format = transport_.format(); format.is_extended && !settings.is_unreliable) {
      const uint32_t room = mtu - extended_header_bytes(format.data_words, format.telemetry_hops);
      pair.payload_bytes = std::min(pair.payload_bytes, room / 8 * 8);
    }
  }
  pair.peer = nic_of_address(settings.peer_address);
  pair.lane = lane_for(pair.peer, settings.tos);
  pair.first_path = bus_.common.first_path(id_, pair.number, settings.source_port);
  open(pair.requests);
}

void Nic::destroy_pair(uint32_t number) {
  Pair* pair = find_pair(number);
  if (!pair) return;
  if (pair->receive && pair->settings.shared != 0) complete_receive(*pair, Status::kFlushed);
  close(pair->requests);
  if (pair->responses) close(*pair->responses);
  pairs_.erase(number);
}

bool Nic::allows(uint32_t domain, const Piece& piece, uint8_t access) const {
  if (piece.bytes == 0) return true;
  const auto found = regions_.find(piece.key);
  if (found == regions_.end()) return false;
  const Region& region = found->second;
  return region.domain == domain && (region.access & access) == access && piece.bytes <= region.length &&
         piece.address - region.address <= region.length - piece.bytes;
}

// For one that was allowed when its message began.
bool Nic::is_registered(const Piece& piece) {
  return piece.key == recent_key_ || piece.bytes == 0 || look_up_key(piece.key);
}

bool Nic::look_up_key(uint32_t key) {
  if (regions_.contains(key)) recent_key_ = key;
  return key == recent_key_;
}

void Nic::post(const PostReceive& post, Pieces pieces) {
  Receive receive{post.id, length_of(pieces), std::move(pieces)};
  if (post.shared != 0) {
    shared_[post.shared].receives.push(std::move(receive));
  } else if (Pair* pair = find_pair(post.pair); pair && pair->settings.state != State::kError) {
    pair->receives.push(std::move(receive));
  } else if (pair) {
    pair->receive = std::move(receive);
    complete_receive(*pair, Status::kFlushed);
  }
}

void Nic::post(Pair& pair, const PostSend& post, Pieces pieces, Content carried) {
  const uint64_t length = length_of(pieces);
  const bool swaps = post.verb == Verb::kCompareSwap;
  Message request{{.length = static_cast<uint32_t>(length),
                   .operation = operation_of(post.verb, pair.settings),
                   .flags = post.flags,
                   .verb = post.verb,
                   .tos = post.tos,
                   .source_port = post.source_port,
                   .peer_address = post.peer_address,
                   .peer_pair = post.peer_pair,
                   .remote_key = post.remote_key,
                   .immediate = post.immediate,
                   .id = post.id,
                   .remote_address = post.remote_address,
                   .compare = swaps ? post.compare_or_add : 0,
                   .operand = swaps ? post.swap : post.compare_or_add}};
  if (pair.requests.id == Stream::kClosed) return complete(pair, request, Status::kFlushed);

  if (pair.settings.is_datagram && lane_for(nic_of_address(post.peer_address), post.tos) == kInnerLane)
    bus_.inner.give_up();  // it may wait behind others, which take the cable
  const bool reads = wants_response(request.operation);
  const auto is_allowed = [&](const Piece& piece) {
    return allows(pair.settings.domain, piece, reads ? kLocalWrite : 0);
  };
  if (request.operation == Operation::kNone) {
    request.status = Status::kLocalOperation;
  } else if (length > (pair.settings.is_datagram ? pair.payload_bytes : kMessageBytesMax) ||
             (post.verb >= Verb::kCompareSwap && length != sizeof(uint64_t))) {
    request.status = Status::kLocalLength;
  } else if ((reads || !(post.flags & PostSend::kInline)) && !std::ranges::all_of(pieces, is_allowed)) {
    request.status = Status::kLocalProtection;
  }
  const bool is_carried = post.flags & PostSend::kIsCarried && !reads;
  request.content = is_carried ? std::move(carried) : Content(request.payload_bytes());
  request.asked = request.content.filled();
  if (!is_carried) request.pieces = std::move(pieces);
  pair.requests.messages.push(std::move(request));
  admit(pair.requests);
}

void Nic::take_answer(const Purpose& purpose, Content content) {
  Pair* pair = find_pair(purpose.pair);
  if (!pair || pair->life != purpose.life || pair->settings.state == State::kError) return;
  Stream& stream = purpose.kind == Purpose::kRequest ? pair->requests : *pair->responses;
  // A fetch may have come after its key had gone, which the NIC has heard of by now. No atomic does.
  const auto is_sound = [this](Message& message) {
    if (!std::ranges::all_of(message.pieces, std::bind_front(&Nic::is_registered, this)))
      message.status = Status::kLocalProtection;
    return message.status == Status::kSuccess;
  };
  if (purpose.kind == Purpose::kAtomic) {
    uint64_t value = 0;
    if (const SharedBytes bytes = content.read(0, sizeof value))
      std::memcpy(&value, bytes.get(), sizeof value);
    for (AtomicResult& result : pair->atomics) {
      if (result.request == purpose.number) result.value = value;
    }
    for (Message& response : stream.messages) {
      if (response.request != purpose.number) continue;
      response.operand = value;
      response.is_answered = true;
    }
  } else if (purpose.number >= stream.done && !stream.message(purpose.number).is_withdrawn() &&
             is_sound(stream.message(purpose.number))) {
    stream.message(purpose.number).content.append(std::move(content));
  }
  note_loaded(stream);
  fail_if_unreadable(stream);
}

void Nic::doom(Pair& pair, const Failure& failure) {
  if (!pair.failure) pair.failure = failure;
  touch(pair.requests);
}

void Nic::fail(Pair& pair, const Failure& failure) {
  const auto raise = [&](Alarm alarm) { tell_host(Notice{{}, pair.number, pair.settings.epoch, alarm}); };
  pair.settings.state = State::kError;
  bus_.exhausted_pairs += failure.of_request == Status::kRetriesExceeded;
  if (failure.syndrome != 0) acknowledge(pair, failure.syndrome);
  if (failure.syndrome != 0 && failure.of_receive == Status::kFlushed)
    raise(failure.syndrome == kNoAccess ? Alarm::kPairAccess : Alarm::kPairRequest);
  if (pair.receive && failure.of_receive != Status::kFlushed) complete_receive(pair, failure.of_receive);
  for (Status status = failure.of_request; const Message& request : pair.requests.messages)
    complete(pair, request, std::exchange(status, Status::kFlushed));
  while (pair.receive || !pair.receives.empty()) {
    if (!pair.receive) pair.receive = pair.receives.pop();
    complete_receive(pair, Status::kFlushed);
  }
  if (pair.settings.shared != 0) raise(Alarm::kLastReceive);
  pair.settings.receive_psn = pair.next_receive_psn();  // a closed stream counts nothing
  pair.settings.send_psn = pair.next_send_psn();
  close(pair.requests);
  if (pair.responses) close(*pair.responses);
  pair.responses = nullptr;
}

void Nic::complete(Pair& pair, const Message& request, Status status) {
  ++pair.sends_done;
  if (status == Status::kSuccess && !(request.flags & PostSend::kSignaled)) {
    if (request.flags & (PostSend::kIsCarried | PostSend::kFence) && pair.number != kManagerPair)
      tell_host(SendsEnded{{}, pair.number, pair.settings.epoch, pair.sends_done});
    return;
  }
  Completion done{{}, request.id, pair.number, pair.settings.epoch, request.length};
  done.sends_done = pair.sends_done;
  done.status = status;
  done.verb = request.verb;
  tell_host(done);
}

void Nic::complete_receive(Pair& pair, Status status, const Header& last, uint8_t tos) {
  Completion done{{},           pair.receive->id, pair.number,     pair.settings.epoch,
                  pair.arrived, last.immediate,   last.source_pair};
  done.status = status;
  done.verb = last.operation == Operation::kWrite ? Verb::kWriteImmediate
              : last.has_immediate                ? Verb::kSendImmediate
                                                  : Verb::kSend;
  done.shared = pair.settings.shared;
  done.is_receive = true;
  done.is_solicited = last.is_solicited;
  done.tos = tos;
  tell_host(done);
  pair.receive.reset();
}

void Nic::serialize_all_but_pairs(auto& archive) {
  uint64_t ids = streams_.size();
  archive(now_, next_, free_at_, first_timer_, device_timer_at_, occupied_, paused_, pushing_back_,
          connections_, inside_, inside_until_, timers_, lone_timer_, first_in_heap_, ids, transport_, lanes_,
          free_ids_, regions_, shared_, lives_, stamped_at_, unsent_inside_, pauses_inside_, counts_);
  streams_.resize(ids);
}

void Nic::serialize(Encoder& archive) {
  serialize_all_but_pairs(archive);
  archive(uint64_t{pairs_.size()});
  pairs_.for_each([&](uint32_t number, Pair& pair) { archive(number, pair); });
}

void Nic::serialize(Decoder& archive) {
  destroy_pair(kManagerPair);
  serialize_all_but_pairs(archive);
  uint64_t count = 0;
  for (archive(count); count != 0; --count) {
    uint32_t number = 0;
    archive(number);
    Pair& pair = pairs_.find_or_add(number);
    archive(pair);
    for (Stream* stream : {&pair.requests, pair.responses.get()}) {
      if (stream && stream->id != Stream::kClosed) streams_.at(stream->id) = stream;
    }
  }
}

}  // namespace slowlight::rdma
