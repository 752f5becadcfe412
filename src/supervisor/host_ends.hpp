// Whether the end of a program, or of a whole host, fails the run, and in which words.
#pragma once

#include <optional>
#include <string>

#include "base/codec.hpp"
#include "contract/port.hpp"
#include "experiment/experiment.hpp"

namespace slowlight::supervisor {

struct EndCircumstances {
  bool is_after_end;  // of the run
  bool is_overdue;    // the watchdog has fired
};

struct BadEnd {
  contract::ProgramEnd told;
  std::string reason;
  std::string frames;  // a kernel's own backtrace
};

// Nothing if the run goes on. Throws DecodeError if the message makes no sense, and the machine's error if
// that has run out of something.
std::optional<BadEnd> judge_end(const Experiment& experiment, HostId host, contract::Pause pause,
                                ByteView message, EndCircumstances circumstances);

}  // namespace slowlight::supervisor
