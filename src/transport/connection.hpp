// An authenticated, encrypted connection that carries messages, on one Asio thread.
//
// The dialer's first byte names the service that it wants, and with that the secret that both must prove.
// Handlers are never called from within a method, nor after close().
#pragma once

#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "base/time.hpp"
#include "transport/dialer.hpp"
#include "transport/framing.hpp"
#include "transport/lookup.hpp"

namespace slowlight::transport {

enum class Service : char {
  kJoin = 'J',    // a worker to its coordinator
  kFollow = 'F',  // a standby or a rival to a coordinator
  kRival = 'R',   // a coordinator to whoever may have its run, under another token
  kPeer = 'P',    // to a worker, with the token
  kStatus = 'S',  // to a worker, with the run's status secret
};

// An epoch's records are one message, so between those who know the token only memory is a limit.
inline size_t message_bytes_max(Service service) {
  if (service == Service::kStatus) return 4096;
  return service == Service::kRival ? UINT32_MAX : SIZE_MAX;
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void()> on_established = [] {};
    std::function<void()> on_heard = [] {};
    std::function<void(Bytes)> on_message = [](const Bytes&) {};  // may throw Error, to close the connection
    // `refused`: the two ends have different tokens or versions, so trying again is of no use.
    std::function<void(const std::string& cause, bool refused)> on_closed = [](const std::string&, bool) {};
    // This process's own fault, and no news of the other end. The connection is closed after it.
    std::function<void()> on_out_of_memory = [] {};
  };
  using TokenFor = std::function<std::optional<Token>(Service)>;

  explicit Connection(const asio::any_io_executor& executor)
      : socket_(executor), lookup_timer_(executor), deadline_(executor) {}
  ~Connection() { stop_watching(); }

  // Set them right after dial() or accept(). They are dropped when the connection closes.
  Handlers handlers;

  // `patience` bounds the TCP connection's set-up, and kHandshakePatience more the rest.
  void dial(const NetAddress& address, Service service, const Token& token, WallDuration patience);
  void accept(std::shared_ptr<Stream> stream, TokenFor token_for);

  void send(Bytes message);
  void close();

  bool is_open() const { return !closed_; }
  bool is_established() const { return channel_ && channel_->established(); }
  Service service() const { return service_; }
  const Tcp::endpoint& local() const { return local_; }
  const Tcp::endpoint& remote() const { return remote_; }

  // From on_message: closes this object and hands over what lay under it, once all is queued there.
  std::pair<std::shared_ptr<Stream>, Channel> detach();

  // Generous, since a thousand workers may be starting on one machine.
  static constexpr WallDuration kHandshakePatience = 30s;

 private:
  void await_lookup();
  void connect(std::vector<Tcp::endpoint> endpoints);
  void begin(std::shared_ptr<Stream> stream);
  void watch(int socket);
  void stop_watching();
  void open_channel(Channel::Role role, const Token& token);
  void expire_after(WallDuration patience, const char* cause);
  void await_input();
  void take_turn();
  void read();
  bool read_service();
  void deliver();
  void write();
  void fail(const std::string& cause, bool refused = false);
  void shut();

  std::shared_ptr<Stream> stream_;
  std::weak_ptr<Dialer> dialer_;  // until there is a stream
  Tcp::socket socket_;            // the stream's newest, which it owns: only for waiting
  std::optional<Lookup> lookup_;
  asio::steady_timer lookup_timer_;
  asio::steady_timer deadline_;
  Tcp::endpoint local_;
  Tcp::endpoint remote_;
  Service service_{};
  TokenFor token_for_;
  std::optional<Channel> channel_;
  std::optional<Reassembler> reassembler_;
  bool announced_ = false;
  bool closed_ = false;
  bool abandoned_ = false;  // on_closed has been called, or must not be

  std::deque<Bytes> messages_;
  size_t message_offset_ = 0;  // in the first of them
  bool awaiting_room_ = false;
};

using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace slowlight::transport
