#include "cluster/net/seeker.hpp"

#include "cluster/net/event_loop.hpp"

namespace slowlight {

void Seeker::dial(const transport::NetAddress& address) {
  Attempt& attempt = attempts_[address.text()];
  if ((attempt.connection && attempt.connection->is_open()) || wall_now() - attempt.dialed < kJoinInterval)
    return;
  attempt = {std::make_shared<transport::Connection>(io_.get_executor()), wall_now()};
  attempt.connection->handlers.on_established = [this, &attempt, address] {
    const transport::ConnectionPtr found = std::exchange(attempt.connection, nullptr);
    stop();
    handlers_.on_found(found, address);
  };
  attempt.connection->handlers.on_closed = std::bind_front(handlers_.on_failed, address.text());
  attempt.connection->dial(address, service_, token_, kDialPatience);
}

void Seeker::stop() {
  for (auto& [address, attempt] : attempts_) {
    if (const auto connection = std::exchange(attempt.connection, nullptr)) connection->close();
  }
}

}  // namespace slowlight
