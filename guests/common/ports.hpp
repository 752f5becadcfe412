// A host's UDP sockets. Switches that hash choose a path by the ports, so each flow to one host leaves from
// another socket. Flows to different hosts share them, which keeps the sockets few and the batches long. None
// is closed, since an answer may come late.
#pragma once

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <map>
#include <span>
#include <utility>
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

  // What send() does at a socket that is full. Nothing is read while it waits, so that is for programs that
  // pace all they send. What it keeps leaves in order during later calls of receive().
  enum class WhenFull : uint8_t { kWait, kKeep };

  Ports(const Settings& settings, const sockaddr_in& own, WhenFull when_full = WhenFull::kWait);
  Ports(const Ports&) = delete;

  Number take_for_flow_to(uint32_t host);

  // Sends each message from the port beside it, in order for each port.
  void send(std::span<mmsghdr> messages, std::span<const Number> ports);

  // Whether send() has waited since this was last asked, so that the time that was read before is stale.
  bool has_waited() { return std::exchange(has_waited_, false); }

  // Waits for at most `timeout`. Returns how many of the messages it filled. The ports beside them must
  // begin as kListening.
  size_t receive(std::span<mmsghdr> messages, std::span<Number> ports, Nanos timeout);

  // From now on receive() also returns when this descriptor is readable, unless it is -1.
  void wake_for(int descriptor) { alarm_ = descriptor; }

  // Has the listening socket add its count of drops to what it receives, once there are any.
  void tell_drops() const;

  // It is readable whenever one of the sockets is.
  int descriptor() const { return epoll_ < 0 ? sockets_[kListening] : epoll_; }

 private:
  struct Kept {
    sockaddr_in to;
    std::vector<char> bytes, control;
  };

  void open_another();
  void open_epoll();
  void watch(Number port, int operation, uint32_t events) const;
  void send_from(Number port, std::span<mmsghdr> messages);
  void send_kept(Number port);

  const WhenFull when_full_;
  const bool has_one_;
  const uint32_t nic_address_;
  bool has_waited_ = false;
  bool more_waiting_ = false;  // the last batch was full
  int epoll_ = -1;             // once there are two, or one was full
  std::vector<int> sockets_;
  std::vector<Number> next_;                 // by the low bits of a host's number
  std::map<Number, std::deque<Kept>> kept_;  // none is empty
  std::array<epoll_event, kBatchMax> events_{};
  std::span<const epoll_event> unread_;
  int alarm_ = -1;  // of wake_for(), until `epoll_` has it
};

}  // namespace guest
