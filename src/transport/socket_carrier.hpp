// Frames over real sockets: one encrypted TCP stream for each peer, which the worker's control thread dials
// or accepts, and UDP between the same ports. DualPath chooses between them.
//
// TCP notices a lost packet at once if a later one arrives, and otherwise after 200 ms. A window's frame is
// often the last until it is answered, so a wait that lasts unusually long sends empty frames after the
// others.
#pragma once

#include "base/idle_clock.hpp"
#include "transport/dual_path.hpp"
#include "transport/mesh_door.hpp"
#include "transport/spinner.hpp"

namespace slowlight::transport {

class SocketCarrier final : public Carrier {
 public:
  SocketCarrier(MeshDoor& door, PartitionId self, uint32_t partitions);
  ~SocketCarrier() override;

  void connect(std::span<const PartitionId> peers) override;
  bool has_found(PartitionId peer) override { return peers_[peer].is_found; }
  void seek(PartitionId peer) override;
  void depend_on(std::span<const PartitionId> peers) override {
    door_.depend_on({peers.begin(), peers.end()});
  }
  void send(PartitionId to, Frame frame) override;
  void miss(PartitionId peer, PartitionId third) override;
  Bytes spare(PartitionId to, size_t bytes) override;
  size_t unsent_bytes(PartitionId to) const override { return peers_[to].unsent_bytes; }
  bool has_sent_prompt_frames() const override { return prompt_frames_unsent_ == 0; }
  void allow_spinning() override { spinner_.allow(); }
  // Something else keeps the cores from halting, and is told when the partition sleeps. Before the first
  // wait.
  void spin_briefly(IdleClock& told) {
    spinner_.keep_brief();
    idle_clock_ = &told;
  }
  void keeps_polling(bool does) override;
  void poll() override { handle_events(0); }
  void wait_until(const std::function<bool()>& done, Wait how) override;
  void sleep_until(WallClock::time_point time) override;
  // Whoever makes `done` true rings at the door.
  void idle_until(const std::function<bool()>& done) override {
    while (!done()) handle_events(-1);
  }

 private:
  struct Connection;
  struct Peer {
    std::mutex sending;                  // guards the rest
    std::vector<Bytes> spares;           // frames that have left, kept for their memory
    Connection* connection = nullptr;    // the first: all frames take it, so they keep their order
    std::atomic<bool> is_found = false;  // it has one
    bool dialed = false;
    std::vector<Frame> unconnected;  // frames that wait for it
    std::atomic<size_t> unsent_bytes = 0;
    std::optional<DatagramSocket::Address> address;  // as dialed, or else that of its first datagram
    size_t datagram_bytes = 0;
  };

  void admit(PeerLink link);
  DualPath::Ways ways();
  void send_by_stream(PartitionId to, Frame frame);
  void send_datagrams(PartitionId to, std::span<const Bytes> datagrams);
  void receive_datagrams();
  void send_frame(Peer& peer, Frame frame);
  void transmit(Peer& peer);
  void probe_for_losses(Suspects suspects);
  void handle_events(int timeout_ms, Wait how = Wait::kShared);  // waits so long for one
  void receive(Connection& connection, bool to_the_end);
  void read_frames(Connection& connection);

  MeshDoor& door_;
  PartitionId self_;
  Fd epoll_;
  Spinner spinner_;
  IdleClock* idle_clock_ = nullptr;
  std::atomic<WallClock::duration> usual_wait_{};  // a moving mean
  std::vector<Peer> peers_;
  std::atomic<size_t> prompt_frames_unsent_ = 0;
  DualPath paths_;

  std::mutex admitting_;
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace slowlight::transport
