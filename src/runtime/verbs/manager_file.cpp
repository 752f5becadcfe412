// The commands of <rdma/rdma_user_cm.h>.
#include <netinet/in.h>

#include <cstring>

#include "runtime/cyclic_id.hpp"
#include "runtime/sched/program_priority.hpp"
#include "runtime/verbs/connections.hpp"

namespace slowlight::runtime::verbs {

struct ManagerFile::Request {
  template <class Command>
  const Command& as() const {
    static_assert(sizeof(Command) <= sizeof body);
    return *reinterpret_cast<const Command*>(body);
  }

  long respond(uint64_t address, const auto& response) const {
    const size_t bytes = std::min<size_t>(header.out, sizeof response);
    return copy_to_guest(GuestPtr<void>(address), &response, bytes) ? 0 : -EFAULT;
  }

  // Calls handle(connection, command).
  template <class Command>
  long on(const auto& handle) const {
    Connection* connection = connections().find(as<Command>().id);
    return connection && connection->file && connection->listener == 0 ? handle(*connection, as<Command>())
                                                                       : -ENOENT;
  }

  rdma_ucm_cmd_hdr header;
  alignas(8) uint8_t body[512];
};

namespace {

using ConnectionState = Connection::State;

struct IpEnd {
  explicit IpEnd(const sockaddr_in6& given) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(given);
    family = ipv4.sin_family;
    address = family == AF_INET6 ? 0 : __builtin_bswap32(ipv4.sin_addr.s_addr);
    port = __builtin_bswap16(ipv4.sin_port);
  }

  int family;
  uint32_t address;
  uint16_t port;
};

void write_ip_end(sockaddr_in6& to, uint32_t address, uint16_t port) {
  reinterpret_cast<sockaddr_in&>(to) = {AF_INET, __builtin_bswap16(port), {__builtin_bswap32(address)}};
}

bool is_on_loopback(uint32_t address) { return address >> 24 == IN_LOOPBACKNET; }

std::optional<uint8_t> device_with(uint32_t address) {
  for (uint32_t device = 0; device < device_count(); ++device) {
    if (address_of_device(device) == address) return device;
  }
  return std::nullopt;
}

bool is_port_taken(const Connection& connection, uint32_t address, int port, bool shares) {
  for (const Connection& other : connections().all) {
    const bool may_share = shares && other.shares_port && other.state != ConnectionState::kListening;
    if (&other != &connection && other.owns_port && other.file && other.port == port &&
        other.port_space == connection.port_space &&
        (other.is_ipv6 == connection.is_ipv6 || !(other.is_only_ipv6() || connection.is_only_ipv6())) &&
        (address == 0 || other.address == 0 || other.address == address) && !may_share)
      return true;
  }
  return false;
}

long bind_to(Connection& connection, uint32_t address, uint16_t port) {
  constexpr int kLowestPort = 32768, kHighestPort = 60999;
  if (connection.port != 0) return -EINVAL;
  const std::optional<uint8_t> device = device_with(address);
  if (address != 0 && !device && !is_on_loopback(address)) return -EADDRNOTAVAIL;
  const auto is_taken = [&](int wanted) {
    return is_port_taken(connection, address, wanted, port != 0 && connection.shares_port);
  };
  int chosen = port;
  if (port == 0) {
    int &last = connections().last_port, tries = 0;
    chosen = last = next_cyclic_id(std::max(last, kLowestPort), kLowestPort, kHighestPort,
                                   [&](int next) { return ++tries < kHighestPort && is_taken(next); });
  }
  if (is_taken(chosen)) return -EADDRINUSE;
  connection.owns_port = true;
  connection.port = chosen;
  connection.address = address;
  connection.device = device;
  return 0;
}

long refuse_family() {
  note_unsupported("RDMA: rdma_cm with an address that is neither of IPv4 nor ::");
  return -EAFNOSUPPORT;
}

long bind_ip(Connection& connection, const rdma_ucm_bind_ip& command) {
  const IpEnd own(command.addr);
  const bool is_any_ipv6 = own.family == AF_INET6 && IN6_IS_ADDR_UNSPECIFIED(&command.addr.sin6_addr);
  if (own.family != AF_INET && !is_any_ipv6) return refuse_family();
  if (connection.port != 0) return -EINVAL;
  connection.is_ipv6 = is_any_ipv6;
  const long error = bind_to(connection, own.address, own.port);
  connection.is_ipv6 &= error == 0;
  return error;
}

long refuse_unless_reliable(const Connection& connection) {
  if (connection.port_space == RDMA_PS_TCP) return 0;
  note_unsupported("RDMA: rdma_connect and rdma_listen for datagrams");
  return -EOPNOTSUPP;
}

long begin_listening(Connection& connection, const rdma_ucm_listen&) {
  if (connection.state > ConnectionState::kListening) return -EINVAL;
  if (const long error = refuse_unless_reliable(connection)) return error;
  if (const long error = connection.port == 0 ? bind_to(connection, 0, 0) : 0) return error;
  if (is_port_taken(connection, connection.address, connection.port, false)) return -EADDRINUSE;
  connection.state = ConnectionState::kListening;
  return 0;
}

long resolve_address(Connection& connection, const rdma_ucm_resolve_ip& command) {
  const IpEnd own(command.src_addr), peer(command.dst_addr);
  if (peer.family != AF_INET || (own.family != AF_INET && own.family != AF_UNSPEC)) return refuse_family();
  if (connection.state != ConnectionState::kIdle || connection.is_ipv6) return -EINVAL;
  if (const long error = connection.port == 0 ? bind_to(connection, own.address, own.port) : 0) return error;
  const bool is_own = peer.address == 0 || is_on_loopback(peer.address);
  const uint32_t to = is_own ? address_of_device(connection.device.value_or(0)) : peer.address;
  if (connection.device ? !is_reachable(*connection.device, to) : !has_nic(to)) {
    connection.report(ManagerEvent::kAddressError, -ENETUNREACH);
    return 0;
  }
  if (!connection.device) connection.device = index_of(nic_of_address(to));
  connection.address = address_of_device(*connection.device);
  connection.peer_address = to;
  if (is_own) connection.peer_loopback = peer.address ?: INADDR_LOOPBACK;
  connection.peer_port = peer.port;
  connection.state = ConnectionState::kResolved;
  connection.report(ManagerEvent::kAddressResolved);
  return 0;
}

long resolve_route(Connection& connection, const rdma_ucm_resolve_route&) {
  if (connection.state != ConnectionState::kResolved) return -EINVAL;
  connection.state = ConnectionState::kRouted;
  connection.report(ManagerEvent::kRouteResolved);
  return 0;
}

rdma_ucm_query_route_resp route_of(const Connection& connection) {
  rdma_ucm_query_route_resp route;
  memset(&route, 0, sizeof route);
  route.ibdev_index = ~0U;  // so the library goes by the GUID
  write_ip_end(route.src_addr, connection.address, connection.port);
  if (connection.is_ipv6) route.src_addr.sin6_family = AF_INET6;
  if (!connection.device) return route;
  route.node_guid = guid_of_device(*connection.device);
  route.port_num = 1;
  route.num_paths = connection.state >= ConnectionState::kRouted;
  ib_user_path_rec& path = route.ib_route[0];
  write_gid(path.sgid, address_of_device(*connection.device));
  path.pkey = 0xffff;
  path.mtu = active_mtu();
  path.traffic_class = connection.tos;
  if (connection.peer_address == 0) return route;
  write_ip_end(route.dst_addr, connection.peer_address, connection.peer_port);
  write_gid(path.dgid, connection.peer_address);
  return route;
}

long begin_connecting(Connection& connection, const rdma_ucm_connect& command) {
  return refuse_unless_reliable(connection) ?: connection.connect(command.conn_param);
}

long accept_peer(Connection& connection, const rdma_ucm_accept& command) {
  const long error = connection.accept(command.conn_param);
  if (error == 0 && command.conn_param.valid) connection.user_handle = command.uid;
  return error;
}

long reject_peer(Connection& connection, const rdma_ucm_reject& command) {
  rdma_ucm_conn_param words{.private_data_len = command.private_data_len};
  memcpy(words.private_data, command.private_data, command.private_data_len);
  return connection.reject(words, command.reason);
}

// The program has seen a packet of the peer's, which shows as much as its last message would.
long note_established(Connection& connection, const rdma_ucm_notify&) {
  if (connection.state == ConnectionState::kEstablished) return -EISCONN;
  if (connection.state != ConnectionState::kReplySent) return -EINVAL;
  connection.receive({ManagerMessage::Kind::kReady});
  return 0;
}

long set_manager_option(Connection& connection, const rdma_ucm_set_option& command) {
  if (command.level != RDMA_OPTION_ID || command.optname > RDMA_OPTION_ID_ACK_TIMEOUT) {
    note_unsupported("RDMA: rdma_set_option", command.optname);
    return -ENOSYS;
  }
  const bool is_byte = command.optname == RDMA_OPTION_ID_TOS || command.optname == RDMA_OPTION_ID_ACK_TIMEOUT;
  uint32_t value = 0;
  if (command.optlen != (is_byte ? 1 : sizeof value)) return -EINVAL;
  if (!copy_from_guest(&value, GuestPtr<const void>(uint64_t{command.optval}), command.optlen))
    return -EFAULT;
  if (command.optname == RDMA_OPTION_ID_TOS) connection.tos = value;
  if (command.optname == RDMA_OPTION_ID_ACK_TIMEOUT) connection.timeout = std::min(value, 31U);
  if (command.optname == RDMA_OPTION_ID_REUSEADDR) connection.shares_port = value != 0;
  if (command.optname == RDMA_OPTION_ID_AFONLY) connection.keeps_to_family = value != 0;
  return 0;
}

}  // namespace

ManagerFile::~ManagerFile() {
  for (Connection& connection : connections().all) {
    if (connection.file == this) connection.abandon();
  }
  events_.release(arena());
}

void ManagerFile::stat(struct stat& status) {
  File::stat(status);
  status.st_mode = S_IFCHR | 0666;
  status.st_rdev = kManagerDeviceNumber;
}

void ManagerFile::add(const rdma_ucm_event_resp& event) {
  events_.push_back(arena(), event);
  notify(POLLIN);
}

long ManagerFile::write(Buffers& buffers) {
  Request request{};
  const size_t bytes = buffers.left();
  if (bytes < sizeof request.header || bytes > sizeof request) return -EINVAL;
  if (!buffers.take(&request, bytes)) return -EFAULT;
  return dispatch(request) ?: static_cast<long>(bytes);
}

// The library tries RDMA_PS_IB once, and after a refusal keeps to the commands for IP.
long ManagerFile::create(const Request& request) {
  const auto& command = request.as<rdma_ucm_create_id>();
  if (command.ps != RDMA_PS_TCP && command.ps != RDMA_PS_UDP) return -EINVAL;
  auto& made = *arena().create<Connection>(*this, command.uid, command.ps);
  made.priority = program_priority();
  const long error = request.respond(command.response, made.number);
  if (error != 0) made.abandon();
  return error;
}

// A request counts among its listener's events. Until it is accepted, the library has no handle for its
// connection, and drops the events of that.
long ManagerFile::take_event(const Request& request) {
  while (events_.empty()) {
    if (const long error = await_unless_nonblocking(POLLIN)) return error;
  }
  rdma_ucm_event_resp& event = events_.front();
  Connection& connection = *connections().find(event.id);
  event.uid = connection.user_handle;
  if (const long error = request.respond(request.as<rdma_ucm_get_event>().response, event)) return error;
  events_.pop_front();
  if (connection.listener != 0) connection.user_handle = 0;
  ++connections().find(std::exchange(connection.listener, 0) ?: connection.number)->events_read;
  return 0;
}

// With a listener go the requests that the program has not read.
void ManagerFile::destroy(Connection& connection) {
  for (uint32_t index = events_.size(); index-- > 0;) {
    Connection& about = *connections().find(events_[index].id);
    if (&about != &connection && about.listener != connection.number) continue;
    const bool is_request = events_[index].event == static_cast<uint32_t>(ManagerEvent::kConnectRequest);
    events_.erase(index);
    if (is_request) about.abandon();
  }
  connection.abandon();
}

void ManagerFile::adopt(Connection& connection) {
  Ring<rdma_ucm_event_resp>& earlier = std::exchange(connection.file, this)->events_;
  for (uint32_t left = earlier.size(); left > 0; --left) {
    const rdma_ucm_event_resp event = earlier.pop_front();
    Connection& about = *connections().find(event.id);
    if (about.listener == connection.number) about.file = this;
    about.file->add(event);
  }
}

long ManagerFile::dispatch(const Request& request) {
  switch (request.header.cmd) {
    case RDMA_USER_CM_CMD_CREATE_ID:
      return create(request);
    case RDMA_USER_CM_CMD_GET_EVENT:
      return take_event(request);
    case RDMA_USER_CM_CMD_DESTROY_ID:
      return request.on<rdma_ucm_destroy_id>([&](Connection& connection, const auto& command) {
        const uint32_t read = connection.events_read;
        connection.file->destroy(connection);
        return request.respond(command.response, read);
      });
    case RDMA_USER_CM_CMD_MIGRATE_ID:
      return request.on<rdma_ucm_migrate_id>([&](Connection& connection, const auto& command) {
        adopt(connection);
        return request.respond(command.response, connection.events_read);
      });
    case RDMA_USER_CM_CMD_QUERY_ROUTE:
      return request.on<rdma_ucm_query>([&](Connection& connection, const auto& command) {
        return request.respond(command.response, route_of(connection));
      });
    case RDMA_USER_CM_CMD_INIT_QP_ATTR:
      return request.on<rdma_ucm_init_qp_attr>([&](Connection& connection, const auto& command) {
        if (!connection.device || command.qp_state < IBV_QPS_INIT || command.qp_state > IBV_QPS_RTS)
          return long{-EINVAL};
        return request.respond(command.response, connection.attributes_for(command.qp_state));
      });
    case RDMA_USER_CM_CMD_BIND_IP:
      return request.on<rdma_ucm_bind_ip>(bind_ip);
    case RDMA_USER_CM_CMD_LISTEN:
      return request.on<rdma_ucm_listen>(begin_listening);
    case RDMA_USER_CM_CMD_RESOLVE_IP:
      return request.on<rdma_ucm_resolve_ip>(resolve_address);
    case RDMA_USER_CM_CMD_RESOLVE_ROUTE:
      return request.on<rdma_ucm_resolve_route>(resolve_route);
    case RDMA_USER_CM_CMD_CONNECT:
      return request.on<rdma_ucm_connect>(begin_connecting);
    case RDMA_USER_CM_CMD_ACCEPT:
      return request.on<rdma_ucm_accept>(accept_peer);
    case RDMA_USER_CM_CMD_REJECT:
      return request.on<rdma_ucm_reject>(reject_peer);
    case RDMA_USER_CM_CMD_DISCONNECT:
      return request.on<rdma_ucm_disconnect>(
          [](Connection& connection, const auto&) { return connection.disconnect(); });
    case RDMA_USER_CM_CMD_NOTIFY:
      return request.on<rdma_ucm_notify>(note_established);
    case RDMA_USER_CM_CMD_SET_OPTION:
      return request.on<rdma_ucm_set_option>(set_manager_option);
    case RDMA_USER_CM_CMD_JOIN_IP_MCAST:
    case RDMA_USER_CM_CMD_JOIN_MCAST:
      note_unsupported("RDMA: multicast");
      return -EOPNOTSUPP;
    default:
      note_unsupported("RDMA: rdma_cm command", request.header.cmd);
      return -ENOSYS;
  }
}

}  // namespace slowlight::runtime::verbs
