#include "engine/bodies.hpp"

#include "contract/transmit_pool.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace slowlight {

void Bodies::make_foreign(unsigned thread, Packet& packet) {
  if (!is_pooled(packet)) return;
  Packet bare = extensions_.bare(packet);
  if (foreign_.borrow(bare, hosts_)) {
    extensions_.handle(packet) = bare.body;
    packet.flags |= Packet::kForeignBody;
    return;
  }
  supervisor::Body body = in_pool(packet);
  if (contract::PoolLayout::is_slice(bare.body)) body = {body.joined(bare.bytes).data()};  // it has no name
  extensions_.handle(packet) = foreign_.adopt(thread, bare, body);
  packet.flags |= Packet::kForeignBody;
  hosts_.release(host_of(bare.source), bare.body);
}

// An approaching packet may be in another thread's hands once it is posted, so this comes first.
void Bodies::settle(unsigned thread, Workspace& workspace) {
  for (const Packet& packet : workspace.approaching) foreign_.approaching(thread, extensions_.bare(packet));
  workspace.approaching.clear();
  for (Packet& packet : workspace.dropped) {
    forget(packet, workspace);
    if (packet.has(Packet::kForeignBody)) foreign_.dropped(thread, packet);
  }
  workspace.dropped.clear();
}

void Bodies::pack(const Packet& packet, Parcel& parcel) {
  parcel.packets.push_back(extensions_.bare(packet));
  if (!packet.has(Packet::kExtended)) return;
  parcel.extensions.push_back(extensions_.copy_of(packet));
}

void Bodies::check_extensions(const Parcel& parcel) {
  const size_t extended = std::ranges::count_if(
      parcel.packets, [](const Packet& packet) { return packet.has(Packet::kExtended); });
  if (extended != parcel.extensions.size()) {
    throw DecodeError("a parcel has {} extensions for {} packets", parcel.extensions.size(), extended);
  }
}

}  // namespace slowlight
