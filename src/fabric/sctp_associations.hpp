// Which DATA chunks of the SCTP associations into one host have arrived, so that each counts once: the first
// time. The latest associations that have ended are kept too, since late copies of their packets may come.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace slowlight {

class SctpAssociations {
 public:
  static constexpr uint32_t kHeaderBytes = 12;  // before the chunks. It begins with the ports, as UDP's does

  struct Packet {
    Bytes body;                                  // all that follows the IP header
    std::optional<std::vector<uint32_t>> taken;  // which chunks of data, if Linux's SCTP has had it
  };

  // Returns how many of its bytes are a user's, and new.
  uint32_t add(uint16_t source, const Packet& arrived);

  void serialize(auto& archive) { archive(associations_, ended_); }

 private:
  using Key = std::pair<uint16_t, uint64_t>;  // the source; both ports and the verification tag

  struct Association {
    // The sequence numbers that have come, unwrapped: the end of each run, by its start.
    std::map<int64_t, int64_t> runs;
    bool has_ended = false;

    int64_t unwrapped(uint32_t number) const;
    bool add(uint32_t number);
    void skip_through(uint32_t number);
    void serialize(auto& archive) { archive(runs, has_ended); }
  };

  void end(const Key& key);

  std::map<Key, Association> associations_;
  std::deque<Key> ended_;
};

}  // namespace slowlight
