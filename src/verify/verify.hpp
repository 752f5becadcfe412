// Checks the five promises, from an output folder alone.
#pragma once

#include <string>
#include <vector>

#include "base/file.hpp"
#include "verify/rules.hpp"

namespace slowlight::verify {

inline constexpr const char* kCommittedPromise = "The committed records are whole";

struct Finding {
  enum class Verdict { kHolds, kNotChecked, kBroken };

  std::string promise;
  Verdict verdict{};
  std::string detail;      // what was checked, what is missing to check it, or what is wrong
  bool is_closed = false;  // it could be checked, but not by this user

  bool fails() const { return verdict == Verdict::kBroken || is_closed; }
};

constexpr const char* name_of(Finding::Verdict verdict) {
  constexpr const char* kNames[] = {"holds", "not checked", "BROKEN"};
  return kNames[static_cast<int>(verdict)];
}

// One finding a promise, and then those about the tables, the summary and the files. Throws InputError if
// `folder` holds no ended run, and Error if its summary, hosts or links cannot be read.
std::vector<Finding> verify_folder(const Path& folder, const Rules& rules);

}  // namespace slowlight::verify
