// One end of a reliable connection, which carries flows one way, one after another, as RDMA writes. A flow's
// last write has an immediate, which tells the receiver. That is the flow's id, or else, where the connection
// names the flow, the id of an earlier one whose receiver need answer no more repeats.
//
// Fresh bytes go round a ring at each end, and every write has the immediate, so that the receiver checks it.
// A sender's ring holds only what has not left the NIC, so it is no window. A receiver posts only as many
// receives as its ring has room for, so one that lags holds its sender up.
//
// Otherwise all writes go between two buffers that nobody touches.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "common/flow_player.hpp"
#include "device.hpp"

namespace guest {

// What all of a host's connections share.
struct Messages {
  static constexpr uint32_t kLowestKey = 2;

  Messages(const Settings& settings, uint32_t bytes);

  static uint32_t untouched_key(uint32_t group) { return group == 0 ? kLowestKey : (1 << 24) - group; }

  uint64_t window_bytes() const { return uint64_t{window} * bytes; }
  // Beside a window, a ring has room for a message that waits for its receive, and for an end that none fits.
  uint64_t ring_bytes() const { return uint64_t{window + 2} * bytes; }
  uint64_t ring_bytes_for(const Flow& flow) const;
  std::span<char> take_ring(uint64_t size);

  const bool are_fresh;
  const uint32_t bytes;
  const uint32_t window;  // how many of that size an empty path may hold
  const std::span<char> untouched;
  std::map<uint64_t, std::vector<std::span<char>>> spare_rings;
};

// A short reply must not wait behind a long one.
inline bool has_own_connection(const Flow& flow) { return !flow.waits || flow.is_reply; }

class Connection {
 public:
  Connection(Device& device, Messages& messages, const PairEnds& ends, const PairOptions& options,
             uint32_t group);
  Connection(const Connection&) = delete;
  ~Connection();

  uint32_t peer_address() const { return ends_.peer_address; }
  void send(const Flow& flow);
  void expect(const Flow& flow);

  // Call it before send(), and only for a flow that has the connection to itself.
  void tell_of_end(uint32_t earlier_flow) { earlier_flow_ = earlier_flow; }

  // Of a receiver that has one flow: its id, and whether the sender is known to have finished with it.
  std::optional<uint32_t> only_flow() const { return only_flow_; }
  bool has_sender_left = false;

  // After completions. One call for each would take longer than a short message does.
  void replace_receives();

  // Beyond a window, writes are posted a few at a time, so that no other flow's start waits for them.
  bool can_post_ahead() const;
  void post_ahead();

  // Returns the flow that is now done, if any.
  std::optional<Flow> complete(const ibv_wc& completion, FlowPlayer& player);

  // Call it when the completion queue is empty, if has_doubt(). It ends the program, unless later messages
  // have settled that.
  bool has_doubt() const { return doubt_.has_value(); }
  void judge() const;

  // It will carry no more, but must still answer repeats.
  void release_memory();

 private:
  // A place in the stream of messages.
  struct Cursor {
    uint64_t done = 0;     // bytes of the present flow
    uint64_t in_ring = 0;  // with all earlier rounds
  };
  struct Message {
    uint64_t offset;
    uint32_t bytes;
    uint32_t index;  // in its flow
    bool is_last;
  };

  // A message whose bytes were not right when it was checked.
  struct Doubt {
    uint32_t flow, index;
    uint64_t in_ring;  // of its start, as in a Cursor
  };

  Message next_message(Cursor& cursor, const Flow& flow) const;
  bool is_signaled(const Message& message) const;
  void need_memory(uint64_t bytes);
  bool can_post(uint64_t bytes_max) const;
  void post_write();
  void post_window();
  std::optional<Flow> on_acknowledged();
  bool on_received(const Flow& flow);
  bool check_next(const Flow& flow);

  Device& device_;
  Messages& messages_;
  const PairEnds ends_;
  const uint32_t untouched_key_;  // at both ends
  ibv_qp* const pair_;
  std::span<char> ring_;
  ibv_mr* ring_registration_ = nullptr;
  bool has_failed_ = false;
  std::optional<uint32_t> only_flow_, earlier_flow_;
  Cursor posted_, completed_;

  // Copies, since the player forgets a flow inside the host as soon as it has been received.
  std::list<Flow> unposted_, unacknowledged_;
  uint64_t bytes_posted_ = 0;
  uint64_t bytes_gone_ = 0;    // of those: acknowledged, or if they are fresh, known to have left
  uint64_t last_telling_ = 0;  // the end of the last write that tells of its departure
  uint32_t requests_ = 0;      // writes or receives that are posted

  uint64_t receives_expected_ = 0;  // beyond those
  uint32_t receives_max_ = 0;
  std::optional<Doubt> doubt_;  // the latest
};

}  // namespace guest
