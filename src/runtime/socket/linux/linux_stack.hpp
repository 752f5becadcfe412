// Linux's own network stack as a host's. Descriptors, files and processes stay with the runtime, which hands
// the kernel each call on one of its sockets, untouched.
#pragma once

#include "runtime/bpf.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/socket/linux/card.hpp"

namespace slowlight::runtime {

struct LinuxStack final : NetworkStack {
  LinuxStack(nic::Nic& nic, const KernelConfig& config);

  void begin_activation() override { card.begin_activation(); }
  void receive(const Arrival& arrival) override { card.receive(arrival); }
  void end_activation() override { card.offer_to_doze(); }
  bool holds_unsent() override;
  long make_socket(int domain, int type, int protocol, File*& made) override;
  long ioctl(uint32_t request, uintptr_t argument) override;
  std::span<const Builtin> files() const override;
  const Builtin* find_file(std::string_view path) override;
  void list_files(std::string_view path, Vector<char>& names, Vector<Listed>& entries) override;
  void wipe() override;
  void interrupt(void* call) override { library.interrupt(*static_cast<library_call*>(call)); }
  bool mend_fault(const void* address) override;
  void fail_in_kernel(std::string_view what, const greg_t* registers) override;

  Library library;
  Card card;
  int stand_in_descriptor = -1;  // with BPF: the kernel's, for any file that it does not have
  Vector<Umem> umems{arena()};
};

// Of the running host, whose stack must be Linux's.
LinuxStack& own_stack();

}  // namespace slowlight::runtime
