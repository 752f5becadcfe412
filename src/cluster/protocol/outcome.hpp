// How a run came to its end, as far as one coordinator took it.
#pragma once

#include <cstdint>
#include <string>

namespace slowlight {

struct Outcome {
  enum class Status : uint8_t {
    kComplete,
    kFailed,       // the experiment itself went wrong, and would again
    kAborted,      // the machines did; it can be resumed
    kInterrupted,  // by a signal; it can be resumed
    kRefused,      // bad input or an unfit machine; nothing started
  };

  Status status = Status::kAborted;
  std::string reason;
  bool keeps_state = false;  // although it has failed, since no program did that
  bool is_detached = false;  // only a standby's copy has ended, and the run may have gone on

  // Of one that is neither complete nor refused.
  std::string describe() const { return (is_detached ? "detached: " : "aborted: ") + reason; }

  bool ends_for_good() const {
    return status == Status::kComplete || (status == Status::kFailed && !keeps_state);
  }
};

}  // namespace slowlight
