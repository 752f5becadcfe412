// Ordered bytes between two machines, which outlast the TCP connection that carries them.
//
// TCP doubles its wait after each loss, so after a 7 s outage its next try is 6 s away, and Linux before 6.15
// has no way to bound that. A new connection owes no such wait. So the end that dialed may offer a new *leg*
// at any time, and both ends go on there from the first byte that is not known to have arrived.
//
// That takes no acknowledgements of our own. The sender keeps what its kernel still counts as unacknowledged,
// and starts each leg with that byte's offset. Everything before it already lies in one of the receiver's
// earlier legs, so only the newest is ever waited for. It lies below the encryption, which sees one stream.
//
// Nothing here blocks, and every member is thread-safe.
#pragma once

#include <asio/ip/udp.hpp>
#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"

namespace slowlight::transport {

// The other end has closed or reset the newest leg.
class StreamEnded : public Error {
 public:
  using Error::Error;
};

class Stream {
 public:
  // What the kernel says of the newest leg.
  struct Health {
    uint64_t acknowledged = 0;          // bytes of the stream
    std::chrono::milliseconds quiet{};  // since any acknowledgement came
    // From the last new bytes to the last packet, if the other end has sent old ones again in between.
    std::chrono::milliseconds repeated_for{};
    bool in_flight = false;    // it has sent bytes that are not acknowledged
    bool resending = false;    // and has timed out on them
    bool has_resent = false;   // ever
    bool probing = false;      // it has sent a probe that is not answered
    bool backing_off = false;  // it has timed out twice in a row, whatever else has come
    bool awaiting = false;  // it has unacknowledged bytes, sent or not, and the other end has room for them
  };

  explicit Stream(Fd socket, ByteView greeting = {}) { add_leg(std::move(socket), greeting); }

  // `greeting` goes first, for whoever accepts the socket to take off. Both ends add legs in the same order,
  // but one may miss some.
  void add_leg(Fd socket, ByteView greeting = {});

  // Tells the socket to wait on, now and after each new leg. The watcher must not call the stream.
  void watch(std::function<void(int socket)> watcher);

  void queue(Bytes bytes);

  // Gives the kernel as much as it takes, and returns whether that was all. Buffers that are needed no more
  // go to `spares`, if it is given. Throws StreamEnded.
  bool flush(std::vector<Bytes>* spares = nullptr);

  // Like flush(), but only for bytes that an earlier leg had taken, and it leaves errors for others to find.
  void catch_up();

  // How many bytes were queued, and how many of them the kernel has ever taken.
  uint64_t queued() const { return queued_; }
  uint64_t taken() const { return taken_; }

  // Fills less than `space` only if no more has come. Throws StreamEnded once all before the end is read.
  size_t receive(std::span<char> space);

  bool has_received() const { return has_received_; }

  // A machine has hundreds of streams, most of them idle. Of those the kernel is not asked again until it may
  // have sent a probe, and `quiet` is zero meanwhile.
  Health health();

  // The last health() found every byte acknowledged on the newest leg, and none was queued since.
  bool is_idle() const { return idle_at_ == queued_; }

  // While deaf, the newest leg takes no packet but those that end it, and those which show that something
  // that it has sent since has arrived. A new leg hears.
  void set_deaf(bool is_deaf);
  // Where the kernel refuses the filter for that: the leg takes no packet at all.
  void turn_wholly_deaf();
  bool is_deaf() const { return is_deaf_; }

  // While it is insistent, the newest leg's kernel tries again each second, if it is Linux 6.15 or later.
  // Not for a leg that probes, which the kernel would give up after 15 tries. Returns whether it is.
  bool set_insistent(bool is_insistent);

  // Where the newest leg leads, and how many bytes fit in each of its packets.
  std::pair<asio::ip::udp::endpoint, size_t> path();

  void close();
  bool is_closed() const { return closed_; }

 private:
  static constexpr uint64_t kBusy = UINT64_MAX;

  struct Leg {
    Fd socket;
    uint64_t offset = 0;     // in the other end's stream, of the next byte to be read here
    size_t offset_read = 0;  // how much of it has come

    bool has_offset() const { return offset_read == sizeof offset; }
  };

  struct Intake {
    uint32_t bytes = 0, segments = 0;
    std::chrono::milliseconds repeated_for{};
  };

  void hear_again();
  bool demand_hops_left(int hops);
  void insist(bool is_insistent);
  bool write_until(uint64_t end);
  uint64_t acknowledged() const;
  void forget_acknowledged(std::vector<Bytes>* spares);
  size_t read(Leg& leg, std::span<char> space);
  size_t read_earlier_legs(std::span<char> space);

  std::mutex receiving_;  // guards the next two; taken before `sending_`
  std::deque<Leg> legs_;
  uint64_t received_ = 0;

  std::mutex sending_;  // guards the rest
  std::function<void(int)> watcher_;
  int socket_ = -1;  // the newest leg's
  Bytes preamble_;   // what is unsent of its greeting and offset
  std::deque<Bytes> kept_;
  uint64_t kept_from_ = 0;    // the offset of the first
  size_t kept_capacity_ = 0;  // of them all
  size_t writing_ = 0;        // the index of the one that holds the next byte for the newest leg
  uint64_t writing_from_ = 0;
  uint64_t written_ = 0;                 // the offset of that byte
  std::chrono::seconds probes_after_{};  // of quiet, on the newest leg
  std::chrono::steady_clock::time_point idle_until_;
  int usual_wait_ms_max_ = 0;  // of the newest leg, while it is insistent
  Intake intake_;              // of the newest leg, when the kernel was last asked

  std::atomic<uint64_t> queued_ = 0, taken_ = 0;
  std::atomic<uint64_t> idle_at_ = kBusy;  // how many bytes had been queued
  std::atomic<bool> answered_ = false;     // the other end has been seen to use the newest leg
  std::atomic<bool> is_deaf_ = false;
  std::atomic<bool> has_received_ = false;
  std::atomic<bool> closed_ = false;
};

}  // namespace slowlight::transport
