// Shells and Python shorten /experiment/../NAME to /NAME, so where the experiment offers ../NAME, one call
// has two meanings. What the host has been given in writing tells them apart: see written_paths.hpp, and the
// table in docs/files.md. Where it does not, the host fails.
#pragma once

#include "runtime/fs/node.hpp"

namespace slowlight::runtime {

// kMissedWithin: in or below the process's own folder.
enum class Use { kEntered, kMissed, kMissedWithin, kMissedOnEntry };

// Searches upwards, as Node's for its modules. Names are kept as hashes.
struct Climbs {
  struct Step {
    uint32_t name;
    bool is_shortened;  // it came by /experiment or a neighbour, so its root is the folder above those
  };

  Step latest[16] = {};             // names that were missed in a folder of the root, the latest first
  Vector<uint32_t> found{arena()};  // the neighbours that they have led to
};

// Call it for a name that was missed in a folder of the root. A search upwards tries the root next.
void note_climb(std::string_view name, bool is_shortened);

// For a name that the root lacks: whether it stands for the one beside the experiment's folder.
bool means_neighbour(std::string_view name, Use use);

// For a path from the root whose first name the root has.
void require_one_meaning(std::string_view path, Use use);

// The same for a name that is missing from a scratch folder.
void require_true_miss(const Node& folder, std::string_view name);

}  // namespace slowlight::runtime
