// Makes the data plane's connections for one partition, and watches them.
//
// A partition waits for a peer without limit, since it can't tell a slow one from a lost one. The kernel can:
// a peer that is slow or paused still acknowledges, or else says that it has no room. So a link counts as cut
// when it has owed an acknowledgement for the failure timeout, and no new byte has got through meanwhile.
// That time runs only while the partition depends on the peer.
#pragma once

#include <list>
#include <memory>

#include "cluster/net/peer_service.hpp"
#include "transport/mesh_door.hpp"

namespace slowlight {

// Used on the thread of `io`, except for the door.
class MeshLinks : public std::enable_shared_from_this<MeshLinks> {
 public:
  struct Settings {
    Incarnation incarnation;
    PartitionId self = 0;
    std::vector<std::string> addresses;  // by partition
    WallDuration failure_timeout{};
    std::function<void(const std::exception_ptr&)> on_unreachable;
    std::shared_ptr<transport::DatagramSocket> datagrams;
    std::string coordinator_host;
  };

  MeshLinks(asio::io_context& io, const transport::Token& token, Settings settings);

  transport::MeshDoor& door() { return door_; }

  // Takes the connection if it is meant for this partition in this incarnation, and otherwise closes it.
  void offer(const request::Link& link, transport::Connection& connection);

  void tick(WallDuration elapsed, int64_t clock_ns);  // the partition's

  // Some link has been unanswered for about a second or more, and the clock stands.
  bool is_stalled() const;

  bool is_dialing() const { return !dials_.empty(); }

  void close();

 private:
  struct Dial {
    PartitionId peer = 0;
    WallDuration waited{};
    transport::ConnectionPtr connection;  // none between attempts
    std::string cause;
    bool done = false;
  };
  struct Watch {
    PartitionId peer;
    std::shared_ptr<transport::Stream> stream;
    uint64_t acknowledged = 0;
    WallDuration unanswered{};
  };

  void attempt(Dial& dial);
  void admit(PartitionId peer, transport::Connection& connection, bool is_dialed);
  void give_up(PartitionId peer, const std::string& cause);

  asio::io_context& io_;
  const transport::Token& token_;
  Settings settings_;
  transport::MeshDoor door_;
  std::list<Dial> dials_;
  std::list<Watch> watches_;
  WallDuration since_look_{};
  int64_t clock_ns_ = 0;
  WallDuration stood_{};  // since that last changed
  bool stalled_ = false;
  bool closed_ = false;
};

}  // namespace slowlight
