// What a guest's runtime asks its worker about the launching machine's files. Usable without libc.
//
// Paths name one component more than a folder already found, and hold no symbolic link: the runtime follows
// links itself, since its written files lie over these. Contents and listings are blobs, named by their hash.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/guest_paths.hpp"

namespace slowlight::contract {

inline constexpr size_t kPathBytesMax = 4096;  // with the final zero

// "stdout", "stderr.2" and so on: the output's names for standard streams, so no file may have one.
constexpr bool names_a_stream(std::string_view name) {
  if (!name.starts_with("stdout") && !name.starts_with("stderr")) return false;
  name.remove_prefix(sizeof "stdout" - 1);
  return name.empty() ||
         (name.size() > 1 && name[0] == '.' && name.find_first_not_of("0123456789", 1) == name.npos);
}

// The 128-bit hash of a blob's bytes.
struct BlobId {
  using Plain = void;
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const BlobId&) const = default;
  explicit operator bool() const { return (high | low) != 0; }

  // The blob's file name: 32 hexadecimal digits and a zero.
  constexpr std::array<char, 33> name() const {
    std::array<char, 33> digits{};
    for (int i = 0; i < 32; ++i)
      digits[i] = "0123456789abcdef"[(i < 16 ? high : low) >> (60 - i % 16 * 4) & 15];
    return digits;
  }
};

// A program is an executable file.
enum class EntryKind : uint8_t { kMissing, kFile, kProgram, kFolder, kLink };

enum class FileQuestion : uint64_t {
  kEntry,    // what is at this path?
  kContent,  // which blob holds this file's bytes, or this folder's listing?
  kBlob,     // put this blob in the blob folder
  kBytes,    // what does this part of a small or a made blob hold?
};

// A blob up to this size is read through the worker, and needs no file. So is a long list of flows, which is
// *made* as it is read, this much at a time at most.
inline constexpr uint64_t kSmallBlobBytesMax = 16 << 10;

// Followed by the path, without a final zero.
struct FileRequest {
  FileQuestion question;
  BlobId blob;  // for kBlob and kBytes, as the others are for kBytes
  uint64_t offset;
  uint32_t bytes;
  uint32_t is_made;
};

// A folder's listing is, for each entry in order: EntryKind, name, zero. Calls visit(kind, name) for each.
constexpr void for_each_listed(std::string_view listing, const auto& visit) {
  while (!listing.empty()) {
    const std::string_view name = listing.data() + 1;
    visit(static_cast<EntryKind>(listing[0]), name);
    listing.remove_prefix(name.size() + 2);
  }
}

// In place of a link's target: this missing file exists, or this listing leaves out files, and `show` could
// name them.
inline constexpr std::string_view kWithheldMark = "withheld";
// The same, where such a file is the user's data, and none of the machine's own.
inline constexpr std::string_view kWithheldDataMark = "withheld data";

// Three links that are asked for by paths that no guest's walk gives. See runtime/fs/surroundings.hpp.
// To the experiment's real folder. It is in no identity.
inline constexpr std::string_view kOwnPlace = "/experiment/.";
// The same, once a guest has seen its own writes by that path: then the place is a part of the run's
// identity.
inline constexpr std::string_view kPlaceUsed = "/experiment/";
// To the folder above that, once a guest has looked into it or any higher.
inline constexpr std::string_view kWayUp = "/experiment/..";

// These three, followed by a real path, only leave a record of how guests came to it, for `pack`. The answer
// is a miss, and is in no identity. A guest used a file, or listed a folder, by that absolute path.
inline constexpr std::string_view kUsedInFull = kOwnPlace;
// It went up, and came back down through that folder by its real name.
inline constexpr std::string_view kUsedOnWayDown = kWayUp;
// It gave that absolute path itself, where a link's text might have led it there.
inline constexpr std::string_view kGivenInFull = kPlaceUsed;

// The real path in such a question. Empty if it is none.
constexpr std::string_view path_in(std::string_view start, std::string_view question) {
  if (!question.starts_with(start)) return {};
  question.remove_prefix(start.size());
  return question.starts_with('/') ? question : "";
}

// The size of a link that guests do not see as one: it is always followed.
inline constexpr uint64_t kStandInSize = UINT64_MAX;

// For a link, followed by its target; for kBytes, by those.
struct FileReply {
  EntryKind kind;
  bool is_made;
  uint16_t mode;       // 0 unless the file or folder is private
  uint64_t size;       // of a file, or of the blob
  BlobId blob;         // for kContent
  int64_t modified_s;  // 0 unless the true time must show
};

}  // namespace slowlight::contract
