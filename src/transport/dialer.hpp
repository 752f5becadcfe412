// The dialing end of a Stream (transport/stream.hpp): it makes the first leg, and a new one whenever the
// kernel has begun to back off. So traffic flows again a quarter of a second after an outage of any length.
//
// The other end cannot always dial back, so this one watches for both. If it has nothing to send, its
// kernel's probes show the outage in which the other's bytes may be stuck. A path may lose long packets
// and carry those probes, so the other end stops answering them when its own kernel backs off, until one of
// that kernel's tries gets through. Where an ordinary user may not do that, it has its kernel back off no
// further instead.
//
// It never gives up by itself: how long a silence may last is for the stream's users to say.
#pragma once

#include <array>
#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "transport/address.hpp"
#include "transport/stream.hpp"

namespace slowlight::transport {

// The first bytes on every leg. They are not secret: whoever can read them can reset the connection anyway,
// and nothing gets past the Channel above without the token.
struct Greeting {
  static constexpr std::array<char, 4> kMark = {'S', 'L', 's', '1'};
  using StreamId = std::array<uint8_t, 16>;

  std::array<char, 4> mark = kMark;
  StreamId stream{};
  uint32_t leg = 0;       // rises with each
  uint32_t is_fresh = 1;  // nothing has come back yet, so the listener may not know the stream
};

// Used on one Asio thread. It lives until its stream is closed or destroyed.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  // One of the two is called, unless cancel() comes first.
  struct Handlers {
    std::function<void(std::shared_ptr<Stream>)> on_stream;
    std::function<void(const std::string& cause)> on_failure;
  };

  Dialer(const asio::any_io_executor& executor, Handlers handlers);

  // Tries each in turn, without waiting for a silent one, and keeps to the first that answers. There is at
  // least one.
  void dial(std::vector<Tcp::endpoint> endpoints);
  void cancel();

 private:
  void look();
  void attempt();
  void end_attempts();
  void on_connected(Fd socket);
  void on_failed(const Tcp::endpoint& endpoint, const asio::error_code& error);

  asio::steady_timer timer_;
  Handlers handlers_;  // empty once there is a stream
  std::vector<Tcp::endpoint> endpoints_;
  size_t turn_ = 0;
  std::deque<std::shared_ptr<Tcp::socket>> attempts_;
  std::weak_ptr<Stream> stream_;
  Greeting greeting_;
  bool wants_leg_ = true;
};

// The accepting end's part, for as long as the stream is open.
void watch_accepted(const asio::any_io_executor& executor, const std::shared_ptr<Stream>& stream);

}  // namespace slowlight::transport
