// The host's own Linux, which is built as a library: its memory, its clock and calls into it.
//
// All its state lies in the host's block, so every process of the host can run it, and a checkpoint holds it.
// It runs when it is called, when its timer is due and when its card interrupts. Time stands still
// meanwhile. Under a counted CPU its instructions are paid for afterwards.
#pragma once

#include <array>

#include "../../../../linux-port/interface.h"
#include "contract/kernel_config.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/kernel.hpp"
#include "runtime/socket/linux/boot_pages.hpp"

namespace slowlight::runtime {

using CallWords = std::array<uint64_t, 6>;

template <class... Arguments>
CallWords words_of(Arguments... arguments) {
  const auto word = []<class T>(T argument) {
    if constexpr (std::is_pointer_v<T>) {
      return reinterpret_cast<uint64_t>(argument);
    } else {
      return static_cast<uint64_t>(argument);
    }
  };
  return {word(arguments)...};
}

using OwnMemory = std::initializer_list<Region>;

template <class T>
Region region_of(std::span<T> items) {
  return {reinterpret_cast<uint64_t>(items.data()), items.size_bytes()};
}

// A descriptor of the kernel's. It outlives its file for as long as the kernel takes to close it.
struct KernelDescriptor : library_call {
  KernelDescriptor(int fd, File* file) : library_call{}, fd(fd), file(file) {}

  int fd;
  File* file;  // to be notified; may be null
};

class Card;

class Library {
 public:
  static constexpr int kNoDescriptor = -1;

  // Loads the kernel. Nothing runs yet.
  Library(const KernelConfig& config, Card& card);
  ~Library() { timers().cancel(timer_); }

  // Between these two, calls are for setting up: the kernel's clock jumps ahead wherever they wait, and
  // reaches the host's at the end.
  void boot();
  void finish_booting();

  // Blocks the calling thread as long as the kernel does, and passes signals on. Results are a handler's.
  // Its pointers, and those that they lead to, are checked as a guest's unless they point into `own`.
  // Calls that share `locked_until` work one at a time: the kernel frees its locks before the work is paid.
  long call_for_guest(long number, const CallWords& words, OwnMemory own, int nonblocking = kNoDescriptor,
                      uint8_t tos = 0, VirtualTime* locked_until = nullptr);

  // Likewise, with pointers that are all the runtime's.
  long call(long number, const CallWords& words) { return call_for_guest(number, words, {{0, UINT64_MAX}}); }

  // Likewise, for a call that never waits, and which no program has asked for.
  void call_for_free(long number, const CallWords& words) {
    is_free_ = true;
    call(number, words);
    is_free_ = false;
  }

  void interrupt(library_call& call);

  // Null for a call of the runtime's own.
  static Thread* caller_of(library_call& call);

  // Never waits, and frees the descriptor when it is done.
  void close_in_background(KernelDescriptor& descriptor);

  // For the functions of the kernel that play a device.
  auto enter(const auto& function) {
    const Inside inside(*this);
    return function(kernel_);
  }

  // The runtime's own questions, which it asks at horizons too. So they cost the host nothing.
  bool ask(int (*library_kernel::*question)());

  void run();
  library_kernel& kernel() { return kernel_; }

  [[noreturn]] void fail(std::string_view what, std::string_view detail, std::string_view backtrace);
  void print(std::string_view text);

  BootPages boot_pages;

 private:
  struct Inside {
    explicit Inside(Library& library) : library(library) {
      current.host->in_kernel = true;
      if (!library.booting_) library.kernel_.now = to_ns(since_boot());
    }
    ~Inside() {
      current.host->in_kernel = false;
      if (library.is_counted_) library.take_count();
    }

    Library& library;
  };

  void take_count();
  void interrupt_stopped();
  void on_timer(VirtualTime) { run(); }
  void skip_to_deadline();

  uint64_t shared_bytes_ = 0;
  library_kernel& kernel_;
  Card& card_;
  bool booting_ = true;
  bool is_free_ = false;               // within call_for_free()
  bool has_stopped_a_caller_ = false;  // the kernel has, by a signal, and the call is yet to be interrupted
  const bool is_counted_ = current.host->port->config.cpu.is_counted();
  Timer timer_ = Timer::calling<&Library::on_timer>(this);
  library_host host_;
};

// Of the running host, whose stack must be Linux's.
Library& library();

// Maps the kernel's file and its memory, and relocates it. Tells how much is mapped from the file.
library_kernel& load_kernel(const char* path, uint64_t& shared_bytes);

// Of a file that was pinned at launch.
FileReply find_pinned(const char* path);

}  // namespace slowlight::runtime
