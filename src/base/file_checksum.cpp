#include "base/file_checksum.hpp"

#define XXH_STATIC_LINKING_ONLY
#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"

namespace slowlight {

uint64_t checksum_of_file(const Path& path, uint64_t bytes_max) {
  const Fd file = open_file(path, O_RDONLY);
  const std::string action = "read " + path.string();
  XXH64_state_t state;
  XXH64_reset(&state, 0);
  static constexpr std::array<char, 4096> kZeros{};
  std::array<char, 131072> block;
  const auto end =
      static_cast<off_t>(std::min<uint64_t>(or_throw(lseek(file.get(), 0, SEEK_END), action), bytes_max));
  for (off_t at = 0; at < end;) {
    // Reading a hole would fill the page cache with zeros.
    const off_t found = lseek(file.get(), at, SEEK_DATA);
    const off_t data = found >= 0 ? std::min(found, end) : errno == ENXIO ? end : at;
    for (; at < data; at += std::min(data - at, std::ssize(kZeros)))
      XXH64_update(&state, kZeros.data(), std::min(data - at, std::ssize(kZeros)));
    const ssize_t size = or_throw(
        TEMP_FAILURE_RETRY(pread(file.get(), block.data(), std::min(end - at, std::ssize(block)), at)),
        action);
    if (size == 0) break;
    XXH64_update(&state, block.data(), size);
    at += size;
  }
  return XXH64_digest(&state);
}

}  // namespace slowlight
