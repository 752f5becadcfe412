// Rounds in which every partition also tells every other one something of any length.
#pragma once

#include <deque>
#include <mutex>

#include "sync/window/exchange.hpp"

namespace slowlight::window {

class Letters {
 public:
  // The arguments outlive it.
  Letters(transport::Mesh& mesh, Exchange& exchange);

  // Before a round is posted. The peer must know to take it.
  void send(PartitionId peer, ByteView letter);

  bool has_come(PartitionId peer);

  // Once it has come, as it has when that round has finished. The peer may have sent its next by then.
  Bytes take(PartitionId peer);

 private:
  struct Box {
    Bytes unfinished;
    std::deque<Bytes> letters;
  };

  transport::Mesh& mesh_;
  Exchange& exchange_;
  std::mutex mutex_;        // Letters are read by whichever thread polls.
  std::vector<Box> boxes_;  // by partition
};

}  // namespace slowlight::window
