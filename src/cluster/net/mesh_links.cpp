#include "cluster/net/mesh_links.hpp"

#include <asio/post.hpp>

#include "cluster/protocol/worker.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kLookInterval = 250ms;

}  // namespace

MeshLinks::MeshLinks(asio::io_context& io, const transport::Token& token, Settings settings)
    : io_(io),
      token_(token),
      settings_(std::move(settings)),
      door_(
          [this](PartitionId peer) {
            asio::post(io_, [this, self = shared_from_this(), peer] {
              if (!closed_) attempt(dials_.emplace_back(Dial{peer}));
            });
          },
          settings_.datagrams) {}

void MeshLinks::attempt(Dial& dial) {
  dial.connection = std::make_shared<transport::Connection>(io_.get_executor());
  dial.connection->handlers.on_message = [this, &dial](const Bytes&) {
    admit(dial.peer, *dial.connection, /*is_dialed=*/true);
    dial.done = true;
  };
  dial.connection->handlers.on_closed = [&dial](const std::string& cause, bool) {
    dial.cause = cause;
    dial.connection.reset();
  };
  dial.connection->dial(locate(settings_.addresses.at(dial.peer), settings_.coordinator_host),
                        transport::Service::kPeer, token_,
                        std::max<WallDuration>(settings_.failure_timeout - dial.waited, 100ms));
  dial.connection->send(encode(PeerRequest{request::Link{settings_.incarnation, settings_.self, dial.peer}}));
}

void MeshLinks::offer(const request::Link& link, transport::Connection& connection) {
  const bool is_ours = link.incarnation == settings_.incarnation && link.to == settings_.self &&
                       link.from < settings_.addresses.size();
  if (closed_ || !is_ours) return connection.close();
  connection.send("");
  admit(link.from, connection, /*is_dialed=*/false);
}

void MeshLinks::admit(PartitionId peer, transport::Connection& connection, bool is_dialed) {
  auto [stream, channel] = connection.detach();
  watches_.push_back({peer, stream});
  door_.admit({peer, std::move(stream), std::move(channel), is_dialed});
}

void MeshLinks::give_up(PartitionId peer, const std::string& cause) {
  settings_.on_unreachable(std::make_exception_ptr(Unreachable(settings_.addresses[peer], cause)));
}

void MeshLinks::tick(WallDuration elapsed, int64_t clock_ns) {
  stood_ = std::exchange(clock_ns_, clock_ns) == clock_ns ? stood_ + elapsed : 0s;

  // A peer turns a dialer away until it has its own assignment.
  for (Dial& dial : dials_) {
    if (!door_.depends_on(dial.peer)) continue;
    dial.waited += elapsed;
    if (dial.connection && !dial.done && dial.waited > 2 * settings_.failure_timeout) {
      std::exchange(dial.connection, nullptr)->close();
      dial.cause = "it did not finish the handshake";
    }
    if (dial.connection || dial.done) continue;
    dial.done = dial.waited > settings_.failure_timeout;
    dial.done ? give_up(dial.peer, dial.cause) : attempt(dial);
  }
  dials_.remove_if([](const Dial& dial) { return dial.done; });

  // A partition that rests does not poll, and its peer may be waiting for what the last leg held.
  for (const Watch& watch : watches_) watch.stream->catch_up();

  if ((since_look_ += elapsed) < kLookInterval) return;
  const WallDuration looked = std::exchange(since_look_, {});
  stalled_ = false;
  watches_.remove_if([&](Watch& watch) {
    // A new leg alone proves nothing: a path may carry a handshake and lose all that is larger.
    const transport::Stream::Health health = watch.stream->health();
    const bool is_owed =
        (health.awaiting || health.resending || health.probing) && door_.depends_on(watch.peer);
    watch.unanswered = is_owed && health.acknowledged <= watch.acknowledged ? watch.unanswered + looked : 0s;
    watch.acknowledged = std::max(watch.acknowledged, health.acknowledged);
    stalled_ |= watch.unanswered >= 3 * kLookInterval;
    if (watch.unanswered <= silence_max(settings_.failure_timeout)) return false;
    give_up(watch.peer, fmt::format("nothing got through for {:g} s", to_seconds(settings_.failure_timeout)));
    return true;
  });
}

// Frames may take a detour round a link that has stalled.
bool MeshLinks::is_stalled() const { return stalled_ && stood_ >= 2 * kLookInterval; }

void MeshLinks::close() {
  closed_ = true;
  door_.close();
  for (const Dial& dial : dials_) {
    if (dial.connection) dial.connection->close();
  }
  dials_.clear();
  watches_.clear();
}

}  // namespace slowlight
