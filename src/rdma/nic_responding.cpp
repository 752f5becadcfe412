#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

Piece memory_of(const Header& request) {
  const bool is_atomic =
      request.operation == Operation::kCompareSwap || request.operation == Operation::kFetchAdd;
  return {request.address, is_atomic ? uint32_t{sizeof(uint64_t)} : request.length, request.key};
}

}  // namespace

Stream& Nic::responses_of(Pair& pair) {
  if (!pair.responses) open(*(pair.responses = std::make_unique<Stream>(pair)));
  return *pair.responses;
}

void Nic::note_first_packet(Pair& pair) {
  if (!std::exchange(pair.has_heard, true) && pair.settings.state == State::kReadyToReceive)
    tell_host(Notice{{}, pair.number, pair.settings.epoch, Alarm::kEstablished});
}

// For packet `delivered`. False if it is refused, for now or for good.
bool Nic::carry_out(Stream& stream, const Header& header, const Payload& payload) {
  Pair& pair = stream.pair;
  int64_t packets = 1;
  note_first_packet(pair);
  if (is_response(header.operation)) {
    if (!take_response(pair, header, payload)) return false;
  } else if (pair.failure) {
    return false;
  } else if (pair.arriving != (header.is_first ? Operation::kNone : header.operation)) {
    return refuse(pair, kInvalidRequest);
  } else if (!wants_response(header.operation)) {
    if (!store(pair, header, payload)) return false;
  } else {
    if (!may_answer(pair, header)) return false;
    ++pair.messages_done;
    if (header.operation != Operation::kRead) begin_atomic(pair, header);
    pair.peers_timeout = header.timeout;
    respond(pair, header, stream.delivered);
    if (pair.responses->is_known) describe(*pair.responses);
    if (!is_extended()) {
      packets = packets_for(pair, memory_of(header).bytes);
      pair.unsent.emplace_back(stream.delivered, stream.delivered + packets);
    }
  }
  stream.deliver(packets);
  return true;
}

// An unreliable connection fails only by its own receive's fault.
bool Nic::refuse(Pair& pair, uint8_t syndrome, Status of_receive) {
  if (pair.settings.is_unreliable && of_receive == Status::kFlushed) return false;
  doom(pair, {.of_receive = of_receive, .syndrome = syndrome});
  return false;
}

bool Nic::claim_receive(Pair& pair) {
  if (pair.receive && pair.settings.is_unreliable) return true;
  SharedReceives* shared = pair.settings.shared != 0 ? &shared_[pair.settings.shared] : nullptr;
  Queue<Receive>& receives = shared ? shared->receives : pair.receives;
  counts_.without_receive += receives.empty();
  if (receives.empty()) return false;
  pair.receive = receives.pop();
  if (shared && receives.size() < shared->limit) {
    shared->limit = 0;
    tell_host(Notice{{}, pair.settings.shared, 0, Alarm::kSharedLimit});
  }
  return true;
}

// Whether the receive in use can take so many more.
Status Nic::check_receive(const Pair& pair, uint32_t bytes) const {
  if (uint64_t{pair.arrived} + bytes > pair.receive->length) return Status::kLocalLength;
  if (pair.arrived != 0) return Status::kSuccess;
  const uint32_t domain =
      pair.settings.shared != 0 ? shared_.at(pair.settings.shared).domain : pair.settings.domain;
  const auto is_writable = [&](const Piece& piece) { return allows(domain, piece, kLocalWrite); };
  return std::ranges::all_of(pair.receive->pieces, is_writable) ? Status::kSuccess : Status::kLocalProtection;
}

// A packet of a send or a write.
bool Nic::store(Pair& pair, const Header& header, const Payload& payload) {
  const bool writes = header.operation == Operation::kWrite;
  if (header.is_last ? payload.bytes > pair.payload_bytes : payload.bytes != pair.payload_bytes)
    return refuse(pair, kInvalidRequest);
  if (header.is_first) {
    pair.arrived = 0;
    pair.target = memory_of(header);
    if (writes &&
        !(pair.settings.access & kRemoteWrite && allows(pair.settings.domain, pair.target, kRemoteWrite)))
      return refuse(pair, kNoAccess);
  }
  if ((writes ? header.has_immediate : header.is_first) && !claim_receive(pair)) {
    acknowledge(pair, kNotReady + pair.settings.not_ready_timer % 32);
    return false;
  }
  if (writes) {
    const uint32_t left = pair.target.bytes - pair.arrived;
    if (header.is_last ? payload.bytes != left : payload.bytes >= left) return refuse(pair, kInvalidRequest);
  } else if (const Status status = check_receive(pair, payload.bytes); status != Status::kSuccess) {
    return refuse(pair, status == Status::kLocalLength ? kInvalidRequest : kOperationFailed, status);
  }
  if (!place(pair, writes ? std::span<const Piece>(&pair.target, 1) : pair.receive->pieces, pair.arrived,
             payload))
    return writes ? refuse(pair, kNoAccess) : refuse(pair, kOperationFailed, Status::kLocalProtection);
  pair.arrived += payload.bytes;
  pair.arriving = header.is_last ? Operation::kNone : header.operation;
  pair.messages_done += header.is_last;
  if (header.is_last && (!writes || header.has_immediate)) complete_receive(pair, Status::kSuccess, header);
  return true;
}

// A read or an atomic.
bool Nic::may_answer(Pair& pair, const Header& header) {
  const bool reads = header.operation == Operation::kRead;
  if (reads ? header.length > kMessageBytesMax : header.address % sizeof(uint64_t) != 0)
    return refuse(pair, kInvalidRequest);
  const uint8_t access = reads ? kRemoteRead : kRemoteAtomic;
  return (pair.settings.access & access && allows(pair.settings.domain, memory_of(header), access)) ||
         refuse(pair, kNoAccess);
}

void Nic::begin_atomic(Pair& pair, const Header& header) {
  const int64_t request = pair.requests.delivered;
  tell_host(header.operation == Operation::kCompareSwap
                ? Atomic{{}, memory_of(header), header.compare, header.operand, Verb::kCompareSwap}
                : Atomic{{}, memory_of(header), header.operand, 0, Verb::kFetchAdd});
  bus_.backlog.await(telling(), {pair.life, request, pair.number, Purpose::kAtomic}, sizeof(uint64_t));
  if (pair.atomics.size() == kReadsMax) pair.atomics.pop();
  pair.atomics.push({request});
}

void Nic::respond(Pair& pair, const Header& header, int64_t request) {
  Message response{
      {.operation = Operation::kReadResponse, .messages_done = pair.messages_done, .request = request}};
  const Piece memory = memory_of(header);
  response.pieces = {&memory, 1};
  if (header.operation == Operation::kRead) {
    response.length = header.length;
    response.content = Content(header.length);
  } else {
    const AtomicResult* result = std::ranges::lower_bound(pair.atomics, request, {}, &AtomicResult::request);
    if (result == pair.atomics.end() || result->request != request) return;
    response.operation = Operation::kAtomicResponse;
    response.is_answered = result->value.has_value();
    response.operand = result->value.value_or(0);
  }
  Stream& stream = responses_of(pair);
  stream.messages.push(std::move(response));
  admit(stream);
}

void Nic::drop_responses(Stream& stream) {
  stream.messages = {};
  stream.done = stream.loaded = stream.asked = stream.admitted;
  stream.posted = stream.numbered = stream.acked;
}

// RoCE repairs a lost response by repeating its request and all later ones. A read is then done again, and an
// atomic only answered again. What was still to be sent of the answers from that request on is of no use.
// They are *withdrawn*: they keep their places with no packets, since their bytes may be on the bus.
void Nic::respond_again(Pair& pair, const Header& header, int64_t request) {
  if (header.operation == Operation::kRead && !may_answer(pair, header)) return;
  Stream& stream = responses_of(pair);
  Message* stale = std::ranges::find_if(stream.messages, [&](const Message& response) {
    return !response.is_withdrawn() && response.request + response.end - response.first > request;
  });
  if (stale == stream.messages.begin()) {
    drop_responses(stream);
  } else if (stale != stream.messages.end()) {
    stream.numbered = stale->first;
    stream.posted = std::min(stream.posted, stream.numbered);
    stream.bytes_admitted = stale->bytes_before;
    for (; stale != stream.messages.end(); ++stale)
      *stale = {{.first = stream.numbered, .end = stream.numbered, .operation = Operation::kReadResponse}};
  }
  touch(stream);
  respond(pair, header, request);
}

}  // namespace slowlight::rdma
