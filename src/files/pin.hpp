// A pin is the first answer that a run got to a question about the launching machine's files, a miss too.
// Every later asker gets the same answer, on any worker and after any failure.
#pragma once

#include <cstdlib>
#include <string>
#include <vector>

#include "base/codec.hpp"
#include "contract/file_request.hpp"

namespace slowlight {

using contract::BlobId;
using contract::EntryKind;
using contract::FileQuestion;

struct Pin {
  FileQuestion question = FileQuestion::kEntry;  // or kContent. The others mark notes of the launch.
  std::string path;                              // as guests name it
  EntryKind kind = EntryKind::kMissing;
  uint64_t size = 0;
  BlobId blob;
  int64_t modified_s = 0;
  std::string link_target;  // or what tells of a miss, or of a private mode

  bool operator==(const Pin&) const = default;
  void serialize(auto& archive) { archive(question, path, kind, size, blob, modified_s, link_target); }
};

inline bool is_file(const Pin& pin) {
  return pin.kind == EntryKind::kFile || pin.kind == EntryKind::kProgram;
}

inline bool is_listing(const Pin& pin) {
  return pin.question == FileQuestion::kContent && pin.kind == EntryKind::kFolder;
}

inline bool is_withheld(const Pin& pin) {
  return pin.kind != EntryKind::kLink && pin.link_target.starts_with(contract::kWithheldMark);
}

// Followed by an octal mode, in the pin of a file or folder that not all may read.
inline constexpr std::string_view kPrivateMark = "of mode ";

// 0 if it has none.
inline uint16_t private_mode(const Pin& pin) {
  if (pin.kind == EntryKind::kLink || !pin.link_target.starts_with(kPrivateMark)) return 0;
  return std::strtoul(pin.link_target.c_str() + kPrivateMark.size(), nullptr, 8) & 0777;
}

// It is pinned at every launch, though a static program never reads it.
inline constexpr const char* kLibraryCache = "/etc/ld.so.cache";

// Of the launch's pins: a program, a library, a file that an argument names, or a step on the way to one.
inline bool is_fixed_at_launch(const Pin& pin) {
  return pin.kind != EntryKind::kMissing && !is_listing(pin) && pin.path != kLibraryCache;
}

// Whether it answers no guest's question, and only travels with the run's record.
inline bool is_note(const Pin& pin) { return pin.question > FileQuestion::kContent; }

inline Pin note_pin(std::string name, std::string text) {
  return {.question = FileQuestion::kBlob, .path = std::move(name), .link_target = std::move(text)};
}

using Pins = std::vector<Pin>;

inline std::vector<BlobId> blobs_of(const Pins& pins) {
  std::vector<BlobId> blobs;
  for (const Pin& pin : pins) {
    if (pin.blob) blobs.push_back(pin.blob);
  }
  return blobs;
}

}  // namespace slowlight
