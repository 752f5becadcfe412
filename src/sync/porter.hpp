// Carries what changes hands in a shift. Pages leave as they are packed, so a giver holds few of them, and
// all its heirs' connections work at once.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/pages.hpp"
#include "transport/mesh.hpp"

namespace slowlight {

// Some elements' chunks, and the pages that they refer to.
struct Luggage {
  std::map<ElementId, Bytes> chunks;
  std::map<BundleId, Bytes> bundles;
};

class Porter {
 public:
  // The mesh outlives it.
  explicit Porter(transport::Mesh& mesh);

  // From any thread. It waits only while too much is unsent to all heirs together.
  void send_bundle(PartitionId heir, BundleId id, ByteView bundle);

  // After the heir's last bundle. The carrier's prompt frames must then leave.
  void send_chunks(PartitionId heir, const std::map<ElementId, Bytes>& chunks);

  // Waits for all that these partitions send, and adds it to `luggage`.
  void receive(const std::set<PartitionId>& givers, Luggage& luggage);

 private:
  // A record has a piece of a bundle, or else of the chunks.
  static constexpr uint32_t kChunks = UINT32_MAX;

  void send(PartitionId heir, uint32_t number, ByteView bytes);
  void read(PartitionId giver, transport::CompactReader& in);

  transport::Mesh& mesh_;
  std::mutex mutex_;  // guards the rest
  std::map<BundleId, Bytes> arrived_;
  std::set<PartitionId> finished_;
};

}  // namespace slowlight
