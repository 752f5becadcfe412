// Looks after packets' bodies and extensions, wherever they are: in their sender's pool, or foreign.
// Any of the engine's threads may use it for the packets that it holds.
#pragma once

#include "engine/foreign_bodies.hpp"
#include "fabric/extensions.hpp"
#include "fabric/workspace.hpp"
#include "supervisor/host_pool.hpp"

namespace slowlight {

class Bodies {
 public:
  Bodies(supervisor::HostPool& hosts, ForeignBodies& foreign, Extensions& extensions)
      : hosts_(hosts), foreign_(foreign), extensions_(extensions) {}

  static bool is_pooled(const Packet& packet) {
    return !packet.has(Packet::kForeignBody | Packet::kPause | Packet::kReturned | Packet::kBrief);
  }

  // For delivery. The bytes last until forget() and end_deliveries().
  supervisor::Body fetch(unsigned thread, const Packet& packet) {
    if (is_pooled(packet)) return in_pool(packet);
    if (packet.has(Packet::kReturned)) return {extensions_.of(packet).data()};
    return foreign_.fetch(thread, extensions_.bare(packet));
  }
  void end_deliveries(unsigned thread) { foreign_.release_fetched(thread); }

  // Frees the extension and a pooled body.
  void forget(Packet& packet, Workspace& workspace) {
    if (packet.has(Packet::kExtended)) extensions_.detach(packet, workspace.spare_extensions);
    if (is_pooled(packet)) hosts_.release(host_of(packet.source), packet.body);
  }

  // Gives the body to ForeignBodies, if it is pooled.
  void make_foreign(unsigned thread, Packet& packet);

  // Deals with the workspace's dropped and approaching packets.
  void settle(unsigned thread, Workspace& workspace);

  // Copies a packet and its extension into a parcel.
  void pack(const Packet& packet, Parcel& parcel);

  // The reverse, for each of a parcel's packets. Throws Error if its extensions do not match them.
  void unpack(const Parcel& parcel, Workspace& workspace, auto&& receive) {
    check_extensions(parcel);
    auto extension = parcel.extensions.begin();
    for (Packet packet : parcel.packets) {
      if (packet.has(Packet::kExtended)) {
        extensions_.attach(packet, extension->head, extension->telemetry, workspace.spare_extensions);
        ++extension;
      }
      receive(packet);
    }
  }

  ForeignBodies& foreign() { return foreign_; }

  supervisor::Body in_pool(const Packet& packet) {
    return hosts_.body(host_of(packet.source), extensions_.bare(packet).body);
  }

 private:
  static void check_extensions(const Parcel& parcel);

  supervisor::HostPool& hosts_;
  ForeignBodies& foreign_;
  Extensions& extensions_;
};

}  // namespace slowlight
