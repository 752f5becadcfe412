// The parts of one SCTP association's messages that are not yet whole. With partial reliability a sender may
// abandon such a message, and its receiver then throws away the parts that it has not yet handed over.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

namespace slowlight {

class SctpMessages {
 public:
  static constexpr uint32_t kLast = 1, kFirst = 2;  // among a chunk's flags

  using Place =
      std::pair<uint64_t, int64_t>;  // a message's parts have the same first, and count in the second

  struct Part {
    using Plain = void;
    int64_t number;   // the chunk's, unwrapped
    uint64_t packet;  // the caller's name for what brought it
    uint32_t bytes;
    uint32_t flags;
  };

  // Each part gets one.
  struct Verdict {
    uint64_t packet;
    uint32_t abandoned_bytes;
  };
  using Verdicts = std::vector<Verdict>;

  void add(Place place, const Part& part, Verdicts& verdicts);
  void abandon_through(int64_t number, Verdicts& verdicts);
  // For a receiver that tells what it throws away as it skips to `latest`.
  void abandon_only(const std::set<int64_t>& numbers, int64_t latest, Verdicts& verdicts);
  void end(Verdicts& verdicts) { keep(parts_.begin(), parts_.end(), verdicts); }

  void serialize(auto& archive) { archive(parts_); }

 private:
  using Parts = std::map<Place, Part>;

  bool is_continued(Parts::iterator part);
  void keep(Parts::iterator from, Parts::iterator to, Verdicts& verdicts);

  Parts parts_;
};

}  // namespace slowlight
