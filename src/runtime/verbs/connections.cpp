#include "runtime/verbs/connections.hpp"

#include <cstring>

#include "runtime/rdma.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/verbs/queues.hpp"
#include "runtime/verbs/registered_memory.hpp"

namespace slowlight::runtime::verbs {
namespace {

// The wait doubles, so the peer has 16 s in all. Linux's first wait of 4 s would be longer than most runs.
constexpr Duration kFirstWait = 1ms;
constexpr uint8_t kSendsMax = 14;

// InfiniBand's reasons for a rejection.
constexpr uint16_t kGaveUp = 4, kNoSuchConnection = 6, kNoListener = 8, kByProgram = 28;

void send_message(uint8_t device, uint32_t to_address, uint8_t priority, const ManagerMessage& message) {
  current.host->rdma->make_due_accesses();  // whose answers may bear earlier times
  const ManagerMessage::Bytes bytes = message.encode(address_of_device(device), to_address);
  const rdma::Piece piece{.bytes = sizeof bytes};
  auto& post = command<rdma::PostSend>(device, sizeof piece);
  memcpy(rdma::after(post), &piece, sizeof piece);
  post.pair = post.peer_pair = rdma::kManagerPair;
  post.remote_key = rdma::kManagerQueueKey;
  post.peer_address = to_address;
  post.tos = tos_of(message.tos, 0, priority);
  post.verb = rdma::Verb::kSend;
  post.flags = rdma::PostSend::kInline | rdma::PostSend::kIsCarried;
  send_data({.time = now(), .kind = rdma::Kind::kCarried, .nic = device}, bytes.data(), sizeof bytes);
}

void take_request(const Connection& listener, uint8_t device, uint32_t source_address,
                  const ManagerMessage& request) {
  auto& made = *arena().create<Connection>(*listener.file, listener.user_handle, listener.port_space);
  made.priority = listener.priority;
  made.state = Connection::State::kRequestReceived;
  made.listener = listener.number;
  made.device = device;
  made.address = request.to_address;
  made.port = request.to_port;
  made.peer_address = source_address;
  made.peer_port = request.from_port;
  made.tos = request.tos;
  made.timeout = request.timeout;
  made.take_offer(request);
  made.report(ManagerEvent::kConnectRequest, 0, request.offer);
}

}  // namespace

Connection::Connection(ManagerFile& file, uint64_t user_handle, uint16_t port_space)
    : file(&file), user_handle(user_handle), number(++connections().last_number), port_space(port_space) {
  connections().table.insert(arena(), *this);
  connections().all.push_back(*this);
}

Connection::~Connection() {
  timers().cancel(timer_);
  connections().table.remove(*this);
  if (peer_number != 0) connections().note_ended(peer_address, peer_number, rejection());
}

Rejection Connection::rejection() const {
  return rejected_for_ != 0 ? Rejection{rejected_for_, offer_} : Rejection{kByProgram};
}

void Connection::send(Kind kind, uint16_t reason) const {
  ManagerMessage message{kind, number,    peer_number,  first_psn(), reason,  port_space,
                         port, peer_port, active_mtu(), tos,         timeout, offer_};
  message.to_address = peer_loopback ?: peer_address;
  if (kind == Kind::kLeave) message.offer.qp_num = peer_pair_;
  send_message(*device, peer_address, priority, message);
}

void Connection::enter(State next) {
  state = next;
  repeats_ = 0;
  timers().cancel(timer_);
  if (state == State::kRequestSent || state == State::kReplySent || state == State::kLeaving) on_timer(now());
}

void Connection::on_timer(VirtualTime now) {
  if (state == State::kEnded) return report(ManagerEvent::kTimeWaitExit);
  if (repeats_ == kSendsMax)
    return end_with(state == State::kLeaving ? ManagerEvent::kDisconnected : ManagerEvent::kUnreachable,
                    -ETIMEDOUT);
  send(state == State::kRequestSent ? Kind::kRequest
       : state == State::kReplySent ? Kind::kReply
                                    : Kind::kLeave);
  timers().arm(timer_, now + kFirstWait * (1 << repeats_++));
}

void Connection::report(ManagerEvent event, int status, const rdma_ucm_conn_param& peer_offer) {
  if (!file) return;
  rdma_ucm_event_resp response;
  memset(&response, 0, sizeof response);
  response.id = number;
  response.event = static_cast<uint32_t>(event);
  response.status = status;
  response.param.conn = peer_offer;
  std::swap(response.param.conn.initiator_depth, response.param.conn.responder_resources);
  file->add(response);
}

void Connection::end_with(ManagerEvent event, int status, const rdma_ucm_conn_param& words) {
  enter(State::kEnded);
  report(event, status, words);
  if (!file) return arena().destroy(this);
  // As in Linux, old packets are given about one timeout of the pair's to die out.
  if (event == ManagerEvent::kDisconnected)
    timers().arm(timer_, now() + 1ms * (1 << std::max(timeout - 8, 0)));
}

long Connection::connect(const rdma_ucm_conn_param& own_offer) {
  if (state != State::kRouted || !own_offer.valid ||
      own_offer.private_data_len > ManagerMessage::private_bytes(Kind::kRequest))
    return -EINVAL;
  offer_ = own_offer;
  retries_ = offer_.retry_count = std::min<uint8_t>(offer_.retry_count, 7);
  offer_.rnr_retry_count = std::min<uint8_t>(offer_.rnr_retry_count, 7);
  enter(State::kRequestSent);
  return 0;
}

long Connection::accept(const rdma_ucm_conn_param& own_offer) {
  if (state == State::kReplyReceived) {
    enter(State::kEstablished);
    send(Kind::kReady);
    return 0;
  }
  if (state != State::kRequestReceived ||
      own_offer.private_data_len > ManagerMessage::private_bytes(Kind::kReply))
    return -EINVAL;
  offer_ = own_offer;
  offer_.rnr_retry_count = std::min<uint8_t>(offer_.rnr_retry_count, 7);
  enter(State::kReplySent);
  return 0;
}

long Connection::reject(const rdma_ucm_conn_param& words, uint16_t reason) {
  if ((state != State::kRequestReceived && state != State::kReplyReceived) ||
      words.private_data_len > ManagerMessage::private_bytes(Kind::kReject))
    return -EINVAL;
  offer_ = words;
  enter(State::kEnded);
  rejected_for_ = reason != 0 ? reason : kByProgram;
  send(Kind::kReject, rejected_for_);
  return 0;
}

long Connection::disconnect() {
  if (state < State::kReplySent) return -EINVAL;
  if (state < State::kLeaving) enter(State::kLeaving);
  return 0;
}

void Connection::abandon() {
  file = nullptr;
  if (state == State::kEstablished) enter(State::kLeaving);
  if (state == State::kLeaving) return;
  if (rejected_for_ == 0) offer_ = {};
  if (state >= State::kRequestSent && state != State::kEnded)
    send(Kind::kReject, state == State::kRequestSent ? kGaveUp : kByProgram);
  arena().destroy(this);
}

void Connection::take_offer(const ManagerMessage& message) {
  peer_number = message.from;
  peer_pair_ = message.offer.qp_num;
  peer_psn_ = message.first_psn;
  if (message.kind == Kind::kRequest) retries_ = message.offer.retry_count;
  not_ready_retries_ = message.offer.rnr_retry_count;
  reads_out_ = message.offer.responder_resources;
  reads_in_ = message.offer.initiator_depth;
}

void Connection::receive(const ManagerMessage& message) {
  switch (message.kind) {
    case Kind::kRequest:
      if (state == State::kRequestReceived) send(Kind::kWait);
      return;
    case Kind::kWait:
      repeats_ = std::min<uint8_t>(repeats_, kSendsMax - 4);
      return;
    case Kind::kReply:
      if (state == State::kReplyReceived) send(Kind::kWait);
      if (state == State::kEstablished) send(Kind::kReady);
      if (state != State::kRequestSent) return;
      take_offer(message);
      enter(State::kReplyReceived);
      return report(ManagerEvent::kConnectResponse, 0, message.offer);
    case Kind::kReady:
      if (state != State::kReplySent) return;
      enter(State::kEstablished);
      return report(ManagerEvent::kEstablished);
    case Kind::kReject:
      if (state < State::kLeaving) end_with(ManagerEvent::kRejected, message.reason, message.offer);
      return;
    case Kind::kLeave:
      if (state == State::kReplySent) report(ManagerEvent::kEstablished);  // the peer's kReady was lost
      if (state != State::kEnded) end_with(ManagerEvent::kDisconnected);
      return;
    case Kind::kLeft:
      if (state == State::kLeaving) end_with(ManagerEvent::kDisconnected);
  }
}

ib_uverbs_qp_attr Connection::attributes_for(uint32_t pair_state) const {
  const uint32_t access = rdma::kRemoteWrite | (reads_in_ != 0 ? rdma::kRemoteRead | rdma::kRemoteAtomic : 0);
  ib_uverbs_qp_attr attributes{
      .qp_attr_mask = IBV_QP_STATE |
                      attributes_needed_for(pair_state, port_space == RDMA_PS_TCP ? IBV_QPT_RC : IBV_QPT_UD),
      .qp_state = pair_state,
      .path_mtu = active_mtu(),
      .rq_psn = peer_psn_,
      .sq_psn = first_psn(),
      .dest_qp_num = peer_pair_,
      .qp_access_flags = peer_number != 0 ? access : 0,
      .ah_attr = {.grh = {.hop_limit = 64, .traffic_class = tos}, .is_global = 1, .port_num = 1},
      .max_rd_atomic = reads_out_,
      .max_dest_rd_atomic = reads_in_,
      .port_num = 1,
      .timeout = timeout,
      .retry_cnt = retries_,
      .rnr_retry = not_ready_retries_};
  write_gid(attributes.ah_attr.grh.dgid, peer_address);
  return attributes;
}

Connection* Connections::find(uint32_t number) const {
  Connection* connection = table.chain(number);
  while (connection && connection->number != number) connection = connection->chained;
  return connection;
}

void Connections::wipe() {
  while (Connection* connection = all.pop_front()) arena().destroy(connection);
  while (!ended.empty()) forget_oldest_ended();
  while (!held_.empty()) held_.pop_front();
  timers().cancel(held_timer_);
}

void Connections::forget_oldest_ended() {
  ended_table.remove(*ended.front());
  arena().destroy(ended.pop_front());
}

void Connections::note_ended(uint32_t peer_address, uint32_t peer_number, const Rejection& rejection) {
  while (!ended.empty() && ended.front()->until < now()) forget_oldest_ended();
  EndedRequest& request = *arena().create<EndedRequest>();
  request.until = now() + kFirstWait * (1 << kSendsMax);
  request.peer_address = peer_address;
  request.peer_number = peer_number;
  request.rejection = rejection;
  ended_table.insert(arena(), request);
  ended.push_back(request);
}

const EndedRequest* Connections::find_ended(uint32_t peer_address, uint32_t peer_number) const {
  const EndedRequest* request = ended_table.chain(EndedRequest::hash_of(peer_address, peer_number));
  while (request && (request->peer_address != peer_address || request->peer_number != peer_number))
    request = request->chained;
  return request;
}

void Connections::receive(const rdma::ManagerDatagram& datagram) {
  const auto message = ManagerMessage::decode({after(datagram), datagram.bytes - sizeof datagram});
  if (!message) return;
  const Arrived arrived{datagram.nic, datagram.source_address, *message};
  if (held_.empty() && this_host().devices[0].nic.awake_from(now()) == now()) return handle(arrived);
  held_.push_back(arena(), arrived);
  if (!held_timer_.armed()) timers().arm(held_timer_, now());
}

void Connections::handle_held(VirtualTime) {
  while (!held_.empty() && !this_host().is_dying) handle(held_.pop_front());
}

void Connections::handle(const Arrived& arrived) {
  using Kind = ManagerMessage::Kind;
  const uint8_t device = arrived.device;
  const uint32_t source_address = arrived.source_address;
  const ManagerMessage& message = arrived.message;
  const auto answer = [&](Kind kind, const Rejection& rejection) {
    const Connection* asked = find(message.to);
    send_message(device, source_address, asked ? asked->priority : 0,
                 {.kind = kind,
                  .from = message.to,
                  .to = message.from,
                  .reason = rejection.reason,
                  .offer = rejection.words});
  };
  const auto hand_to = [&](Connection& connection) {
    const bool awaits_consent = message.kind == Kind::kRequest || message.kind == Kind::kReply;
    awaits_consent&& connection.state == Connection::State::kEnded
        ? answer(Kind::kReject, connection.rejection())
        : connection.receive(message);
  };
  const EndedRequest* earlier = find_ended(source_address, message.from);
  const auto is_meant = [&](const Connection& connection) {
    return connection.state >= Connection::State::kRequestSent && connection.peer_address == source_address &&
           (connection.peer_number == message.from || (connection.peer_number == 0 && message.to != 0));
  };
  if (message.kind == Kind::kLeave) answer(Kind::kLeft, {});
  if (message.to != 0) {
    if (Connection* known = find(message.to); known && is_meant(*known)) return hand_to(*known);
    if (message.kind == Kind::kReply)
      answer(Kind::kReject, earlier ? earlier->rejection : Rejection{kNoSuchConnection});
    return;
  }
  const Connection* listener = nullptr;
  for (Connection& connection : all) {
    if (is_meant(connection)) return hand_to(connection);
    if (connection.state == Connection::State::kListening && connection.port == message.to_port &&
        connection.port_space == message.port_space && !connection.is_only_ipv6() &&
        (connection.address == 0 || connection.address == message.to_address))
      listener = &connection;
  }
  if (message.kind != Kind::kRequest) return;
  if (earlier) return answer(Kind::kReject, earlier->rejection);
  if (listener) return take_request(*listener, device, source_address, message);
  note_ended(source_address, message.from, {kNoListener});
  answer(Kind::kReject, {kNoListener});
}

}  // namespace slowlight::runtime::verbs
