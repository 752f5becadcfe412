// A host's UDP sockets. Switches that hash choose a path by the ports, so each flow to one host leaves from
// another socket. Flows to different hosts share them, which keeps the sockets few and the batches long. None
// is closed, since an answer may come late.
#pragma once

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "common/settings.hpp"

namespace guest {

class Ports {
 public:
  // So a pair's 257th flow has the path of its first.
  using Number = uint8_t;

  // The one that is bound to `own`, at which flows arrive.
  static constexpr Number kListening = 0;
  static constexpr size_t kBatchMax = 16;

  Ports(const Settings& settings, const sockaddr_in& own);
  Ports(const Ports&) = delete;

  Number take_for_flow_to(uint32_t host);

  // Sends each message from the port beside it, in order for each port. One that does not fit is lost.
  void send(std::span<mmsghdr> messages, std::span<const Number> ports) const;

  // Waits for at most `timeout`. Returns how many of the messages it filled. The ports beside them must
  // begin as kListening.
  size_t receive(std::span<mmsghdr> messages, std::span<Number> ports, Nanos timeout);

  // It is readable whenever one of the sockets is.
  int descriptor() const { return epoll_ < 0 ? sockets_[kListening] : epoll_; }

 private:
  void open_another();
  void watch(Number port) const;

  const bool has_one_;
  const uint32_t nic_address_;
  bool more_waiting_ = false;  // the last batch was full
  int epoll_ = -1;             // once there are two
  std::vector<int> sockets_;
  std::vector<Number> next_;  // by the low bits of a host's number
  std::array<epoll_event, kBatchMax> events_{};
  std::span<const epoll_event> unread_;
};

}  // namespace guest
