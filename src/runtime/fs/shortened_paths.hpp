// Shells and Python shorten /experiment/../NAME to /NAME, so where the experiment offers ../NAME, one call
// has two meanings. What the host has been given in writing tells them apart: see written_paths.hpp, and the
// table in docs/files.md. Where it does not, the host fails.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// kMissedWithin: in or below the process's own folder.
enum class Use { kEntered, kMissed, kMissedWithin, kMissedOnEntry };

// The latest lookups of one kind, by which a search is known when it reaches a path with two meanings.
class Probes {
 public:
  struct Probe {
    uint64_t key;
    const Node* folder;
    uint32_t count;  // of those that no later step of a search has matched
    bool came_from_below;
  };

  Probe& note(uint64_t key);
  Probe* find(uint64_t key);  // null if there is none, or its count is 0

 private:
  Probe latest_[32] = {};
};

struct Searches {
  Probes two_below_root;  // by the folder between, and the name
  Probes one_below_root;  // misses, by the path from there on
  Probes along_lists;     // misses, by the path that the standard PATH or the linker tries later
};

// Call it for each step of a walk. `way` is the rest of the path, and begins with the name that was sought.
void note_step(const Node& folder, std::string_view way, bool was_found);

// Call it for a path from the root that was missed.
void note_miss(std::string_view way);

// For a path from the root whose first name the root lacks: whether that stands for the one beside the
// experiment's folder.
enum class Meaning { kPlain, kNeighbour, kEither };
Meaning meaning_of(std::string_view way);

void fail_for_two_meanings(std::string_view path);

// For a path from the root whose first name the root has.
void require_one_meaning(std::string_view path, Use use);

// The same for a name that is missing from a scratch folder.
void require_true_miss(const Node& folder, std::string_view name);

}  // namespace slowlight::runtime
