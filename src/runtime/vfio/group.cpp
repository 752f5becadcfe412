#include "runtime/vfio/group.hpp"

#include <linux/vfio.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/socket/model/model_stack.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime::vfio {
namespace {

struct OpenGroups final : NicDriver {
  Verdict receive(const Inbound& packet, uint32_t index) override {
    const Group* group = by_nic[index];
    return group && group->device ? group->device->card().receive(packet) : DropReason::kPortClosed;
  }

  Group* by_nic[kHostNicsMax] = {};
};

Group*& open_group(uint32_t index) {
  if (!stack().driver()) stack().set_driver(*arena().create<OpenGroups>());
  return static_cast<OpenGroups*>(stack().driver())->by_nic[index];
}

}  // namespace

long Group::open(uint32_t index, int flags, FileRef& file) {
  if (open_group(index)) return -EBUSY;
  mark_uncounted_sender();
  file = FileRef(open_group(index) = new Group(index, flags));
  return 0;
}

Group::~Group() {
  open_group(index) = nullptr;
  if (container_) container().remove_group();
}

long Group::ioctl(uint32_t request, uintptr_t argument) {
  switch (request) {
    case VFIO_GROUP_GET_STATUS: {
      vfio_group_status status;
      if (const long error = read_request(status, argument, sizeof status)) return error;
      status.flags = VFIO_GROUP_FLAGS_VIABLE | (container_ ? VFIO_GROUP_FLAGS_CONTAINER_SET : 0);
      return write_answer(status, argument, sizeof status);
    }
    case VFIO_GROUP_SET_CONTAINER: {
      int fd = -1;
      if (!read_guest(fd, GuestPtr<const int>(argument))) return -EFAULT;
      FileRef file = file_at(fd);
      if (!file) return -EBADF;
      if (container_ || file->kind != FileKind::kDmaContainer) return -EINVAL;
      container_ = std::move(file);
      container().add_group();
      return 0;
    }
    case VFIO_GROUP_UNSET_CONTAINER:
      if (!container_ || device) return device ? -EBUSY : -EINVAL;
      container().remove_group();
      container_ = {};
      return 0;
    case VFIO_GROUP_GET_DEVICE_FD:
      return open_device(GuestString(argument));
    default:
      return refuse("a group's ioctl", request, -ENOTTY);
  }
}

long Group::open_device(GuestString name) {
  std::string_view asked;
  if (const long error = view_guest_string(name, kPageBytes, asked)) return error;
  if (!container_ || !container().has_iommu()) return -EINVAL;
  if (asked != (Text() << "0000:" << kFirstBus + index << ":00.0").view()) return -ENODEV;
  return descriptors().install(device ? device : new PciDevice(*this), true);
}

}  // namespace slowlight::runtime::vfio
