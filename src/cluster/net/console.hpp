// While it lives, no write to `stdout` or `stderr` waits for long. A terminal after Ctrl-S, a full pipe or a
// log on a disk that hangs would otherwise stop the event loop, and with it the heartbeats.
//
// A thread does the writing, in order. A writer waits a moment for it, so that usually nothing is left
// unwritten if the process ends abruptly.
#pragma once

#include <array>
#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

namespace slowlight {

// Made and destroyed while no other thread prints.
class Console {
 public:
  Console();
  Console(const Console&) = delete;

  // Waits until all is written.
  ~Console();

 private:
  struct Stream {
    Console* console;
    FILE*& variable;
    FILE* real = variable;
  };

  void take(FILE* to, std::string_view text);
  void write_all();

  std::mutex mutex_;  // guards the next three
  std::deque<std::pair<FILE*, std::string>> unwritten_;
  size_t unwritten_bytes_ = 0;
  bool is_closing_ = false;
  std::condition_variable changed_;
  std::array<Stream, 2> streams_{{{this, stdout}, {this, stderr}}};
  std::thread writer_{[this] { write_all(); }};
};

}  // namespace slowlight
