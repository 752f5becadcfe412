#include "transport/mesh_door.hpp"

#include <sys/eventfd.h>

#include <algorithm>

namespace slowlight::transport {

MeshDoor::MeshDoor(std::function<void(PartitionId)> dial, std::shared_ptr<DatagramSocket> datagrams)
    : dial_(std::move(dial)),
      datagrams_(std::move(datagrams)),
      bell_(or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {}

void MeshDoor::admit(PeerLink link) {
  const std::lock_guard lock(mutex_);
  links_.push_back(std::move(link));
  ring();
}

void MeshDoor::ring() { eventfd_write(bell_.get(), 1); }

bool MeshDoor::depends_on(PartitionId peer) const {
  const std::lock_guard lock(mutex_);
  return !needed_ || std::ranges::binary_search(*needed_, peer);
}

void MeshDoor::depend_on(std::vector<PartitionId> peers) {
  const std::lock_guard lock(mutex_);
  needed_ = std::move(peers);
  for (const auto& [peer, lost] : lost_) {
    if (std::ranges::binary_search(*needed_, peer)) throw PeerLost(lost);
  }
}

void MeshDoor::note_loss(const PeerLost& lost) {
  {
    const std::lock_guard lock(mutex_);
    lost_.emplace(lost.peer, lost);
  }
  if (depends_on(lost.peer)) throw PeerLost(lost);
}

void MeshDoor::close() { shut(std::make_exception_ptr(Interrupted())); }

void MeshDoor::shut(std::exception_ptr reason) {
  const std::lock_guard lock(mutex_);
  if (closed_) return;
  reason_ = std::move(reason);
  closed_ = true;
  ring();
}

std::vector<PeerLink> MeshDoor::take_links() {
  const std::lock_guard lock(mutex_);
  throw_if_closed();
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  return std::exchange(links_, {});
}

void MeshDoor::throw_if_closed() const {
  if (closed_) std::rethrow_exception(reason_);
}

}  // namespace slowlight::transport
