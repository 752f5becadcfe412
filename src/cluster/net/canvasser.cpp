#include "cluster/net/canvasser.hpp"

#include "cluster/net/peer_service.hpp"
#include "cluster/net/seeker.hpp"

namespace slowlight {

Canvasser::~Canvasser() {
  for (const auto& [address, line] : lines_) line.connection->close();
}

void Canvasser::ask(const transport::NetAddress& worker, const message::Canvass& canvass) {
  Line& line = lines_[worker.text()];
  if (!line.connection || !line.connection->is_open()) {
    line = {std::make_shared<transport::Connection>(io_.get_executor())};
    line.connection->handlers.on_message = [this, &line](const Bytes& bytes) {
      line.is_busy = false;
      on_vote_(decode<message::Vote>(bytes));
    };
    line.connection->dial(worker, transport::Service::kPeer, token_, kDialPatience);
  }
  if (!std::exchange(line.is_busy, true)) line.connection->send(encode(PeerRequest{canvass}));
}

}  // namespace slowlight
