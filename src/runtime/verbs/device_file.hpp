// /dev/infiniband/uverbsN. The device poses as version 1 of Intel's hfi1, for which rdma-core's own provider
// maps no queue: every verb, posting and polling too, is one write() of a command of <rdma/ib_user_verbs.h>.
// The library tries ioctl() first, and turns to write() on ENOTTY.
#pragma once

#include "runtime/rdma.hpp"
#include "runtime/verbs/queues.hpp"

namespace slowlight::runtime::verbs {

// Linux's.
inline constexpr uint32_t kFirstDeviceNumber = 231 << 8 | 192;

class DeviceFile final : public File {
 public:
  DeviceFile(uint8_t device, int flags) : File(FileKind::kVerbs, flags), context_(device) {}

  long write(Buffers& buffers) override;
  bool writes_are_free() const override { return true; }  // it charges for them itself
  void stat(struct stat& status) override;
  void linger() override {
    if (context_.stop()) await_nics();
  }

  // See Rdma::poll_in.
  std::optional<Rdma::Poll> poll_in(GuestVector written) const;

 private:
  long dispatch(uint32_t number, GuestVector body);
  long poll_completions(GuestVector body);
  long post_sends(GuestVector body);
  long post_list(GuestVector body);
  template <class Queue>
  long post_receives(GuestVector body);

  Context context_;
};

// The commands that make, change, describe and destroy things. `body` follows the header. Setting up takes no
// virtual time unless it fails, so that no size of run makes it late. One that takes an access away waits for
// the NIC.
long run_control_command(Context& context, uint32_t number, GuestVector body);

// The start of a command. Several end in an array of no length, and so cannot be members or elements.
template <class Command>
long read_command(Command& command, GuestVector body) {
  if (body.bytes < sizeof command) return -ENOSPC;
  return copy_from_guest(&command, body.base, sizeof command) ? 0 : -EFAULT;
}

long respond(uint64_t address, const auto& response) {
  return copy_to_guest(GuestPtr<void>(address), &response, sizeof response) ? 0 : -EFAULT;
}

}  // namespace slowlight::runtime::verbs
