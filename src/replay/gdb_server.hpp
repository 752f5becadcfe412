// `replay --gdb`: presents one guest process to gdb as an ordinary program.
//
// Attaching gdb to the real process would show it the runtime: one thread, no symbols, and a signal for every
// trapped call. Through the remote protocol it sees the guest's own threads, files and signals instead, and
// virtual time stands still while the user looks. The schedule is the run's: no thread can be held back.
// A host's Linux is one more thread, for as long as it is stopped.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "replay/gdb_connection.hpp"
#include "replay/guest_process.hpp"
#include "replay/kernel_symbols.hpp"

namespace slowlight::replay {

// The user has killed the program, or left gdb.
struct DebuggerLeft {};

class GdbServer {
 public:
  // `pid` is the process to show, as guests know it; 0 for the host's first.
  // `files` is a folder that holds what the guest sees at /.
  GdbServer(Path files, int pid, KernelSymbols symbols)
      : files_(std::move(files)), pid_(pid), symbols_(std::move(symbols)) {}

  // These three block for as long as gdb has the process stopped, and may throw DebuggerLeft.

  // True if a trap was the debugger's.
  bool on_report(const Report& report);
  // The host has done all that comes before `time`.
  void between_activations(VirtualTime time);
  void at_end(VirtualTime time);

  // An activation must end here, because of `monitor break`.
  VirtualTime break_time() const { return break_time_; }

 private:
  using GuestThread = GuestProcess::GuestThread;

  struct Image {
    std::string path;
    Bytes auxiliary_vector;
  };

  void note_image(const Report& report);
  bool on_trap(const Report& report);
  void end_lone_step();
  uint64_t place_of(const GuestThread& thread) const;
  void stop_in_kernel(const Report& report, int signal, const std::string& reason = {});
  void stop(int signal, const std::string& reason = {});
  void say_exited(const std::string& packet);
  void serve();
  Bytes answer(ByteView packet);
  Bytes answer_query(ByteView packet);
  Bytes run_command(const std::string& command);
  Bytes change_breakpoint(bool insert, uint64_t address);
  bool show_breakpoints(const Report& report, bool shows);
  void set_stepping(int tid);
  std::vector<GuestThread> threads() const;
  std::optional<GuestThread> find_thread(int tid) const;

  Path files_;
  int pid_;
  KernelSymbols symbols_;
  uint64_t kernel_registers_ = 0;  // their address, while it is stopped
  std::map<int, Image> images_;    // by pid
  std::unique_ptr<GdbConnection> gdb_;
  std::optional<GuestProcess> process_;  // while it is attached
  contract::DebugEvent last_{};          // of that process
  VirtualTime now_;
  VirtualTime break_time_ = kNever;
  Bytes stop_reply_;
  int selected_tid_ = 0;
  int stepping_tid_ = 0;
  std::optional<uint64_t> lone_step_from_;  // its address, if gdb has resumed no other thread
  std::set<int> abandoned_steps_;           // threads that may yet end a step that gdb no longer awaits
  std::map<uint64_t, Bytes>
      breakpoints_;            // the bytes that they replaced; kept after removal, for forked copies
  std::set<uint64_t> hidden_;  // among those
};

}  // namespace slowlight::replay
