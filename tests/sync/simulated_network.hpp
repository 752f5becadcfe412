// Machines and a network in one process, driven by one seed: a Carrier for each machine, and its wall clock.
//
// Each machine's code runs on a thread of its own, since it blocks, but only one at a time, and the turn
// passes only within a carrier's calls. Frames travel in segments that are delayed, overtaken, lost and sent
// again. Links are cut for a while, and machines pause. As with TCP, a connection takes only so much, and the
// rest stays with the sender until that polls. Beside that, the real DualPath sends datagrams, which are
// lost, damaged, doubled, overtaken and filtered by size, and the real LongWait repairs that.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <stdexcept>

#include "base/random.hpp"
#include "transport/carrier.hpp"

namespace slowlight {

class BrokenPromise : public std::logic_error {
 public:
  using logic_error::logic_error;
};

class SimulatedNetwork {
 public:
  // Each breaks one term of Carrier, and so undoes the care that the code above takes.
  enum class Bug : uint8_t {
    kNone,
    kRoundEndsWithItsMessageUnsent,
    kFramesOvertake,
    kRestsWithDatagramsUnacknowledged,
    kRestsWithoutReading
  };

  struct Record {
    uint64_t transcript = 0;  // a digest of every frame, with the time at which it was read
    uint64_t losses = 0, overtakings = 0, pauses = 0, full_connections = 0;
    uint64_t datagram_frames = 0, missed_frames = 0, datagram_losses = 0;
  };

  SimulatedNetwork(uint32_t machines, uint64_t seed, Bug bug);
  ~SimulatedNetwork();

  transport::Carrier& carrier(PartitionId machine);
  const Record& record() const { return record_; }

  // Calls `job(machine)` for all at once, and `check()` whenever the turn may pass. A machine that has
  // finished polls no more. Throws the first thing that they throw, or BrokenPromise at a deadlock.
  void run(const std::function<void(PartitionId)>& job, const std::function<void()>& check);

 private:
  class Machine;
  using Time = transport::WallClock::time_point;

  struct Segment {
    size_t bytes;
    Bytes frame;  // in the last segment of each
    bool prompt = false;
  };
  // One direction between two machines.
  struct Connection {
    std::deque<Segment> unsent;
    size_t unsent_bytes = 0, taken_bytes = 0;  // the latter until the receiver has read them
    uint64_t next_sent = 0, next_read = 0;
    std::map<uint64_t, Segment> arrived;
    Time free_at, cut_until;
  };

  // Loses all longer datagrams for a while.
  struct Filter {
    size_t bytes_max = 0;
    uint64_t from = UINT64_MAX;  // so many sendings from now
    std::chrono::milliseconds lasts{};
    Time until;
  };

  void fill(PartitionId from, PartitionId to);
  void transmit(PartitionId from, PartitionId to, uint64_t number, Segment segment);
  void send_datagrams(PartitionId from, PartitionId to, std::span<const Bytes> datagrams);
  void read(PartitionId from, PartitionId to);
  void wake(PartitionId machine, Time time);
  void pass_turn();
  void await_turn(PartitionId machine);
  std::chrono::microseconds up_to(std::chrono::microseconds most);

  Random random_;
  Bug bug_;
  size_t connection_bytes_;  // that may be unread, or else one segment
  size_t bytes_per_us_;
  uint64_t loss_percent_;
  size_t datagram_room_bytes_, datagram_bytes_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<std::vector<Connection>> connections_;  // by sender and receiver
  std::multimap<Time, std::function<void()>> events_;
  Time now_, last_delivery_;
  Filter filter_;
  Record record_;

  std::mutex mutex_;  // held by the machine that has the turn
  std::optional<PartitionId> turn_;
  std::function<void()> check_;
  std::exception_ptr failure_;
};

}  // namespace slowlight
