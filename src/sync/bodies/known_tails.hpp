// Remembers where the dictionary has each of the hosts' shared tails (nic/shared_tails.hpp), by their names.
// A payload that a program repeats is compared and copied until the dictionary has it whole, which is twice.
// From then on only its head is read.
//
// It also remembers whose bytes are never found, as under encryption. A search costs two trips to memory, so
// only a sample of such a host's bodies is searched, until one matches.
#pragma once

#include <vector>

#include "base/ids.hpp"
#include "supervisor/host_pool.hpp"
#include "sync/bodies/dictionary.hpp"

namespace slowlight::bodies {

class KnownTails {
 public:
  KnownTails(Dictionary& dictionary, uint32_t hosts) : dictionary_(dictionary), by_host_(hosts) {}

  struct Matched {
    ByteView bytes;  // for the BodyEncoder: all, or just the head; they last as long as Body::joined()'s
    Matches matches;
  };

  // The dictionary's matches for a body in its sender's pool. Different hosts' may be matched at once.
  Matched match(HostId source, supervisor::Body body, size_t bytes);

  // Starts to load what that will probably need.
  void prefetch(HostId source) const;

 private:
  struct Tail {
    const char* place = nullptr;
    uint64_t name = 0;
    uint32_t generation = 0;  // of the dictionary
    Match match;              // of as much of it as has been seen
  };

  // One for each place that a host has used.
  struct alignas(64) Tails {
    [[no_unique_address]] Tail latest;
    uint32_t fruitless = 0;  // long bodies in a row without a match
    std::vector<Tail> others;

    Tail& at(const char* place);
  };

  Matches search(Tails& host, ByteView body);

  Dictionary& dictionary_;
  std::vector<Tails> by_host_;
};

}  // namespace slowlight::bodies
