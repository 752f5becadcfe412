// Linked into the bundled `homa`, this takes the place of HomaModule, whose source tests do not have. A
// message's bulk goes over UDP to a thread that discards it, and then its length and first bytes to the
// program. Like the module, it refuses replies too when it is full.
//
// With REPEAT set, each request arrives twice, and a part of it once more at the end. With TIME_OUT, every
// second long request times out. Half of those have arrived, and the others only in part, as does a copy of
// one that has. With CUT_OFF, requests to the hosts below that number are lost, and time out together after a
// millisecond of silence. The tenth time is the last. With UNDER_WAY, half of a request of 1,000 bytes has
// come from h1, and the rows of new bytes are printed at the end.
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <set>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "common/reports.hpp"

namespace {

struct Datagram {
  uint64_t call, bytes, is_partial, head[2];
};

struct Arguments {
  uint64_t call, cookie;
};

struct Request {
  uint64_t cookie, bytes;
};

struct CallState {
  uint64_t call;
  sockaddr_in peer;
  char unused[120];
  int32_t outgoing_bytes, more[3], incoming_bytes, missing_bytes, rest[4];
};

struct SocketState {
  CallState* calls;
  uint64_t unused[2];
  uint32_t port, call_count;
};

// As the player shows it to its host.
struct NewRows {
  uint64_t count;
  struct {
    int64_t time;
    guest::Origin origin;
    uint64_t bytes;
  } rows[32];
};

const NewRows* new_rows;
void* region;
int limit_bytes = 10'000'000;
int64_t held_bytes;
uint64_t last_call, long_requests;
std::set<uint64_t> delivered;  // the heads of long requests
std::map<uint64_t, Request> requests;
std::vector<uint64_t> lost, timed_out;
int silences;
std::vector<CallState> begun_again;

int fail(int error) {
  errno = error;
  return -1;
}

constexpr uint16_t kBulkPort = 9009;
constexpr uint64_t kLongBytes = 1000;

void discard_bulk(int fd) {
  const sockaddr_in address{AF_INET, htons(kBulkPort)};
  if (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) abort();
  std::thread([fd] {
    for (char bytes[4000];;) recv(fd, bytes, sizeof bytes, 0);
  }).detach();
}

void send_bulk(int fd, sockaddr_in to, uint64_t bytes) {
  const char zeros[4000] = {};
  to.sin_port = htons(kBulkPort);
  for (uint64_t sent = 0; sent < bytes; sent += sizeof zeros) {
    sendto(fd, zeros, sizeof zeros, 0, reinterpret_cast<sockaddr*>(&to), sizeof to);
    usleep(1);  // lets this host's own thread run
  }
}

void print_new_rows(int) {
  for (const auto& row : std::span(new_rows->rows, new_rows->count)) {
    const auto& [host, port, own_port] = row.origin;
    dprintf(STDOUT_FILENO, "%u,%u,%u,%lu\n", host, port, own_port, row.bytes);
  }
  _exit(0);
}

bool end_request(uint64_t call, Arguments& arguments) {
  const auto request = requests.extract(call);
  if (!request) return false;
  held_bytes -= request.mapped().bytes;
  arguments = {call, request.mapped().cookie};
  return true;
}

}  // namespace

// NOLINTBEGIN: the linker chooses these names.
extern "C" {

int __wrap_socket(int family, int type, int) {
  discard_bulk(syscall(SYS_socket, family, type, 0));
  return syscall(SYS_socket, family, type, 0);
}

int __wrap_setsockopt(int, int level, int, const void* value, socklen_t) {
  if (level == SOL_SOCKET) {
    limit_bytes = 2 * *static_cast<const int*>(value);
  } else {
    region = static_cast<const iovec*>(value)->iov_base;
  }
  return 0;
}

int __wrap_ioctl(int fd, unsigned long request, SocketState* state) {
  if (_IOC_TYPE(request) == 'S' && getenv("UNDER_WAY")) {
    new_rows = reinterpret_cast<const NewRows*>(state);
    signal(SIGTERM, print_new_rows);  // which the player's handler calls last
  }
  if (_IOC_TYPE(request) != 'h') return static_cast<int>(syscall(SYS_ioctl, fd, request, state));
  for (const CallState& call : begun_again) state->calls[state->call_count++] = call;
  if (getenv("UNDER_WAY"))
    state->calls[state->call_count++] = {UINT64_MAX, {AF_INET, htons(10001)}, {}, -1, {}, 1000, 500};
  return 0;
}

ssize_t __wrap_sendmsg(int fd, const msghdr* header, int flags) {
  if (held_bytes >= limit_bytes) return flags & MSG_DONTWAIT ? fail(EAGAIN) : pause();
  const Arguments& arguments = *static_cast<Arguments*>(header->msg_control);
  Datagram datagram{arguments.call};
  for (const iovec& part : std::span(header->msg_iov, header->msg_iovlen)) datagram.bytes += part.iov_len;
  int copies = 1;
  memcpy(datagram.head, header->msg_iov->iov_base, std::min(header->msg_iov->iov_len, sizeof datagram.head));
  if (arguments.call == 0) {
    datagram.call = last_call += 2;
    requests[last_call] = {arguments.cookie, datagram.bytes};
    held_bytes += datagram.bytes;
    const int host = ntohs(static_cast<sockaddr_in*>(header->msg_name)->sin_port) - 10000;
    if (getenv("CUT_OFF") && host < std::stoi(getenv("CUT_OFF")) && silences < 10) {
      lost.push_back(last_call);
      return 0;
    }
    if (getenv("REPEAT")) copies = 2;
    if (getenv("TIME_OUT") && datagram.bytes >= kLongBytes && ++long_requests % 2 == 0) {
      timed_out.push_back(last_call);
      datagram.is_partial = long_requests % 4 == 0;
    }
  }
  send_bulk(fd, *static_cast<sockaddr_in*>(header->msg_name), datagram.bytes);
  while (copies-- != 0)
    sendto(fd, &datagram, sizeof datagram, 0, static_cast<sockaddr*>(header->msg_name), header->msg_namelen);
  return 0;
}

ssize_t __wrap_recvmsg(int fd, msghdr* header, int flags) {
  Arguments& arguments = *static_cast<Arguments*>(header->msg_control);
  while (!timed_out.empty()) {
    const uint64_t call = timed_out.back();
    timed_out.pop_back();
    if (end_request(call, arguments)) return fail(ETIMEDOUT);
  }
  auto* from = static_cast<sockaddr*>(header->msg_name);
  for (Datagram datagram; recvfrom(fd, &datagram, sizeof datagram, flags, from, &header->msg_namelen) > 0;) {
    arguments = {datagram.call ^ 1};
    if (arguments.call % 2 == 0 && !end_request(arguments.call, arguments)) continue;
    memcpy(region, datagram.head, sizeof datagram.head);
    const bool is_cut = getenv("TIME_OUT") && datagram.bytes >= kLongBytes &&
                        (datagram.is_partial || !delivered.insert(datagram.head[0]).second);
    if (getenv("REPEAT") || is_cut)
      begun_again.push_back({arguments.call, *reinterpret_cast<sockaddr_in*>(from), {}, -1, {}, 1000, 500});
    if (is_cut) continue;
    return datagram.bytes;
  }
  return -1;
}

int __real_ppoll(pollfd*, nfds_t, const timespec*, const sigset_t*);
int __wrap_ppoll(pollfd* wanted, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  if (!timed_out.empty()) return 1;
  const timespec silence{0, 1'000'000};
  if (lost.empty() || (timeout->tv_sec == 0 && timeout->tv_nsec < silence.tv_nsec))
    return __real_ppoll(wanted, count, timeout, mask);
  if (__real_ppoll(wanted, count, &silence, mask) == 0) {
    timed_out.swap(lost);
    ++silences;
  }
  return 1;
}
}
// NOLINTEND
