#include "verify/segments.hpp"

#define XXH_STATIC_LINKING_ONLY
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cstring>

#include "base/random.hpp"

namespace slowlight::verify {
namespace {

// After a line that names the format, from 4 on.
ReceivedSum sum_at_start(ByteView segment) {
  const size_t body = segment.find('\n') + 1;
  if (!segment.starts_with("slowlight segment 4 ") || segment.size() < body + sizeof(uint64_t))
    return {.is_known = false};
  ReceivedSum received;
  std::memcpy(&received.sum, &segment[body], sizeof received.sum);
  return received;
}

}  // namespace

uint64_t received_sum_of(std::span<const LinkRow> links) {
  uint64_t sum = 0;
  for (uint64_t link = 0; link < links.size(); ++link)
    sum += (mix(link + kGoldenRatio) | 1) * links[link].received.checksum;
  return sum;
}

std::optional<ReceivedSum> read_segments(const FilePart& part,
                                         std::span<const std::pair<uint64_t, uint64_t>> segments) {
  const Fd file = open_file(part.file, O_RDONLY);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_SEQUENTIAL);
  std::array<char, 131072> piece;
  ReceivedSum received;
  uint64_t done = 0;
  for (const auto& [bytes, expected] : segments) {
    if (bytes > part.bytes - done) return std::nullopt;
    XXH3_state_t state;
    XXH3_64bits_reset(&state);
    for (const uint64_t start = done; done < start + bytes;) {
      const size_t wanted = std::min<uint64_t>(piece.size(), start + bytes - done);
      const ssize_t size =
          TEMP_FAILURE_RETRY(pread(file.get(), piece.data(), wanted, static_cast<off_t>(part.offset + done)));
      if (size <= 0) return std::nullopt;
      if (done == start) received.add(sum_at_start(ByteView(piece.data(), size)));
      XXH3_64bits_update(&state, piece.data(), size);
      done += size;
    }
    if (XXH3_64bits_digest(&state) != expected) return std::nullopt;
  }
  return done == part.bytes ? std::optional(received) : std::nullopt;
}

}  // namespace slowlight::verify
