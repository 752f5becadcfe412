// The second copies of a ledger's manifests, one after another in one file.
#include "cluster/store/ledger.hpp"
#include "cluster/store/stored.hpp"

namespace slowlight {
namespace {

const std::string kSparesFile = "spare-manifests";

struct Spare {
  RunId run = 0;
  Manifest manifest;

  void serialize(auto& archive) { archive(run, manifest); }
};

}  // namespace

void store_spare(Disk& ledger, RunId run, const Manifest& manifest) {
  const Bytes record = seal(encode(Spare{run, manifest}));
  ledger.append_in_haste(kSparesFile, encode(static_cast<uint32_t>(record.size())) + record);
}

// A record that was cut short or damaged is passed over byte by byte.
std::vector<Manifest> load_spares(ReadableDisk& ledger, RunId run) {
  const Bytes file = ledger.read_or_none(kSparesFile);
  std::vector<Manifest> manifests;
  for (ByteView rest = file; rest.size() > sizeof(uint32_t);) {
    const auto bytes = decode<uint32_t>(rest.substr(0, sizeof(uint32_t)));
    const auto content = unseal(rest.substr(sizeof bytes, bytes));
    rest.remove_prefix(content ? std::min(rest.size(), sizeof bytes + bytes) : 1);
    if (!content) continue;
    if (auto spare = decode<Spare>(*content); spare.run == run)
      manifests.push_back(std::move(spare.manifest));
  }
  return manifests;
}

}  // namespace slowlight
