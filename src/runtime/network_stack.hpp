// All that the runtime knows of a host's network stack. The stack sends through the host's NIC, and keeps
// time with the host's timers. It lies in the host's block, so a checkpoint holds it.
#pragma once

#include <ucontext.h>

#include <span>
#include <string_view>

#include "contract/kernel_config.hpp"
#include "runtime/device.hpp"

namespace slowlight::runtime {

class File;
struct Builtin;
struct Listed;

class NetworkStack : public Receiver {
 public:
  // For every family but AF_UNIX. `type` has no flags. Returns 0 and sets `made`, or returns an error.
  virtual long make_socket(int domain, int type, int protocol, File*& made) = 0;

  // The requests that a socket of any family leaves: those about interfaces, or else -ENOTTY.
  virtual long ioctl(uint32_t request, uintptr_t argument) = 0;

  // What lies in /proc/net, /proc/sys/net and /sys/class/net.
  virtual std::span<const Builtin> files() const = 0;

  // What it has besides, in the folders of that table. The names of `entries` lie in `storage`.
  virtual const Builtin* find_file(std::string_view /*path*/) { return nullptr; }
  virtual void list_files(std::string_view /*path*/, Vector<char>& /*storage*/, Vector<Listed>& /*entries*/) {
  }

  // After a crash, with no socket left and the NIC mute: forgets all. It may give the host another stack.
  virtual void wipe() = 0;

  // The host has none left, so only what it still has to send may keep the run going.
  virtual void note_programs_ended() {}

  // Ends the wait of a thread whose Thread::linux_call this is, as a signal does, and at once.
  virtual void interrupt(void* /*call*/) {}

  // For a bad access. True if it can now be made again.
  virtual bool mend_fault(const void* /*address*/) { return false; }

  // Fails the run, for a signal that came while HostCommon::in_kernel was set.
  virtual void fail_in_kernel(std::string_view /*what*/, const greg_t* /*registers*/) {}

 protected:
  ~NetworkStack() = default;
};

// Once no process is left. A Unix socket that is in flight to itself would keep its files for ever.
void close_files_in_flight();

// Each gives the running host its stack.
void start_model_stack(nic::Nic& nic);
void start_linux_stack(nic::Nic& nic, const contract::KernelConfig& config);

}  // namespace slowlight::runtime
