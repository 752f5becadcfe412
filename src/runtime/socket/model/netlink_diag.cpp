// What ss asks: a list of sockets, and the state of their connections.
#include "runtime/socket/model/netlink_answer.hpp"
#include "runtime/socket/model/open_sockets.hpp"

// After libc's headers, which they would otherwise clash with.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>

#include <array>
#include <optional>

namespace slowlight::runtime {
namespace {

// The attribute holds what a TCP option gives.
void put_option(NetlinkAnswer& answer, uint16_t type, Socket& socket, int option) {
  char value[sizeof(tcp_info)];
  const StandIns stand_ins;
  OptionReply reply{GuestPtr(value), sizeof value};
  socket.get_option(IPPROTO_TCP, option, reply);
  answer.put(type, value, reply.bytes);
}

void describe(NetlinkAnswer& answer, const OpenSocket& open, const inet_diag_req_v2& request) {
  inet_diag_msg message{
      .idiag_family = request.sdiag_family,
      .idiag_state = open.state,
      .id = {.idiag_sport = open.local.port, .idiag_dport = open.peer.port, .idiag_cookie = {open.inode}},
      .idiag_rqueue = open.unread_bytes,
      .idiag_wqueue = open.backlog ?: open.unacknowledged_bytes,
      .idiag_inode = open.inode};
  std::ranges::copy(open.local.words, message.id.idiag_src);
  std::ranges::copy(open.peer.words, message.id.idiag_dst);
  answer.begin(SOCK_DIAG_BY_FAMILY, message);
  const auto wants = [&](int type) { return request.idiag_ext >> (type - 1) & 1; };
  if (wants(INET_DIAG_SKMEMINFO)) note_unsupported("sock_diag's figures of memory, as for ss -m");
  if (request.sdiag_protocol != IPPROTO_TCP || !open.socket) return;
  if (wants(INET_DIAG_INFO)) put_option(answer, INET_DIAG_INFO, *open.socket, TCP_INFO);
  if (wants(INET_DIAG_CONG)) put_option(answer, INET_DIAG_CONG, *open.socket, TCP_CONGESTION);
}

bool matches_host(std::string_view condition, const OpenSocket::Name& name, int family) {
  const auto wish = fixed_part<inet_diag_hostcond>(condition);
  if (wish.port != -1 && wish.port != __builtin_bswap16(name.port)) return false;
  if (wish.family == AF_UNSPEC) return true;
  if (wish.family != family && (wish.family != AF_INET || name.words[2] != __builtin_bswap32(0xffff)))
    return false;
  const auto* own = reinterpret_cast<const uint8_t*>(wish.family == family ? name.words : name.words + 3);
  condition.remove_prefix(std::min(sizeof wish, condition.size()));
  const auto wanted = fixed_part<std::array<uint8_t, 16>>(condition);
  for (int bit = 0; bit < std::min<int>(wish.prefix_len, wish.family == AF_INET ? 32 : 128); ++bit)
    if ((own[bit / 8] ^ wanted[bit / 8]) & 0x80 >> bit % 8) return false;
  return true;
}

// Whether one test of a filter holds; nothing for a test that we lack.
std::optional<bool> holds(uint8_t code, std::string_view operand, const OpenSocket& open, int family) {
  const uint16_t port = fixed_part<inet_diag_bc_op>(operand).no;
  const uint16_t local = __builtin_bswap16(open.local.port);
  const uint16_t peer = __builtin_bswap16(open.peer.port);
  switch (code) {
    case INET_DIAG_BC_NOP:
      return true;
    case INET_DIAG_BC_JMP:
      return false;
    case INET_DIAG_BC_S_EQ:
      return local == port;
    case INET_DIAG_BC_S_GE:
      return local >= port;
    case INET_DIAG_BC_S_LE:
      return local <= port;
    case INET_DIAG_BC_D_EQ:
      return peer == port;
    case INET_DIAG_BC_D_GE:
      return peer >= port;
    case INET_DIAG_BC_D_LE:
      return peer <= port;
    case INET_DIAG_BC_S_COND:
      return matches_host(operand, open.local, family);
    case INET_DIAG_BC_D_COND:
      return matches_host(operand, open.peer, family);
    default:
      note_unsupported("sock_diag filter", code);
      return {};
  }
}

// Each test jumps forward by one of two distances. A socket passes if the last jump lands just at the end.
std::optional<bool> passes(std::string_view filter, const OpenSocket& open, int family) {
  while (filter.size() >= sizeof(inet_diag_bc_op)) {
    const auto test = fixed_part<inet_diag_bc_op>(filter);
    const auto yes =
        holds(test.code, {filter.data() + sizeof test, filter.size() - sizeof test}, open, family);
    const size_t jump = yes.value_or(false) ? test.yes : test.no;
    if (!yes || jump == 0) return {};
    if (jump > filter.size()) return false;
    filter.remove_prefix(jump);
  }
  return filter.empty();
}

bool is_asked_for(const OpenSocket& open, const inet_diag_req_v2& request) {
  return request.idiag_states >> open.state & 1 &&
         (request.id.idiag_sport == 0 || request.id.idiag_sport == open.local.port) &&
         (request.id.idiag_dport == 0 || request.id.idiag_dport == open.peer.port);
}

}  // namespace

int answer_diag_request(NetlinkAnswer& answer, uint16_t type, std::string_view body) {
  const auto request = fixed_part<inet_diag_req_v2>(body);
  const bool is_ip = request.sdiag_family == AF_INET || request.sdiag_family == AF_INET6;
  const bool is_listed =
      is_ip && (request.sdiag_protocol == IPPROTO_TCP || request.sdiag_protocol == IPPROTO_UDP);
  const bool names_another =
      !attribute<inet_diag_req_v2>(body, INET_DIAG_REQ_PROTOCOL).empty();  // such as MPTCP
  if (type != SOCK_DIAG_BY_FAMILY || !answer.is_dump() || !is_listed || names_another) {
    note_unsupported("sock_diag, other than a list of TCP or UDP sockets");
    return -ENOENT;
  }
  Vector<OpenSocket> sockets(arena());
  find_open_sockets(request.sdiag_family, request.sdiag_protocol, sockets);
  const std::string_view filter = attribute<inet_diag_req_v2>(body, INET_DIAG_REQ_BYTECODE);
  for (const OpenSocket& open : sockets) {
    const std::optional<bool> passed = passes(filter, open, request.sdiag_family);
    if (!passed) return -EINVAL;
    if (*passed && is_asked_for(open, request)) describe(answer, open, request);
  }
  return 0;
}

}  // namespace slowlight::runtime
