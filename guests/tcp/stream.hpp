// Flows over TCP connections, one after another. On the wire a flow is its id, in 4 bytes, and then its
// bytes; the receiver answers with one byte when it has read them all.
#pragma once

#include <array>
#include <list>
#include <vector>

#include "common/flow_player.hpp"

namespace guest {

// One end of a connection. Its socket does not block.
struct Stream {
  int fd = -1;
  bool sends = false;
  bool connected = false;
  bool is_early = false;           // it was opened for a flow that does not start soon
  uint32_t peer = 0;               // of a sending end
  uint64_t way = 0;                // likewise: that host, with the NICs at both ends
  Flow* flow = nullptr;            // null between flows
  uint64_t moved = 0;              // of this flow's bytes on the wire, the id included
  uint32_t id = 0;                 // at a receiving end, as far as it has come
  Nanos opened_at = 0;             // of a sending end
  std::list<int>::iterator place;  // of a sending end without a flow, in one of its peer's lists
};

class StreamIo {
 public:
  StreamIo(const Settings& settings, FlowPlayer& player);

  // Writes as much of the stream's flow as the socket takes.
  void write(Stream& stream);

  // These read what has come, and finish the flows that it completes. False if the peer has closed.
  bool read_flows(Stream& stream, bool hung_up);
  bool read_answer(Stream& stream);

  // Counts the flows' bytes that were read since the last call, and their ids and answers.
  void count_read(Nanos now);

 private:
  static constexpr size_t kPieceBytes = 4096;  // fresh bytes are made a piece at a time
  static constexpr size_t kPiecesPerWrite = 4;

  size_t take(Stream& stream, const char* bytes, size_t size);
  void check(const Flow& flow, uint64_t offset, const char* bytes, size_t size);

  const bool fresh_;
  FlowPlayer& player_;
  uint64_t uncounted_ = 0, uncounted_framing_ = 0;
  std::vector<char> outgoing_;  // one piece that is sent over and over, or room for a write's fresh ones
  // Linux does not open its window for a reader that leaves most of an interrupt's bytes unread. Pages that
  // no read reaches are never touched.
  static inline std::array<char, 1 << 20> incoming_;
};

}  // namespace guest
