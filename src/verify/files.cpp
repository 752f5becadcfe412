#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <charconv>

#include "base/file_checksum.hpp"
#include "base/short_path.hpp"
#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"
#include "verify/checks.hpp"

namespace slowlight::verify {
namespace {

// It may have grown since it was listed, and a standby has none. So the summary does not count it.
constexpr std::string_view kLog = "partitions.csv";

constexpr size_t kThreadsPerCore = 4, kFilesPerThread = 4;

std::string unescaped(std::string_view text) {
  std::string name;
  for (size_t at = 0; at < text.size(); ++at) {
    uint8_t byte = text[at];
    if (byte == '%' && at + 2 < text.size()) {
      std::from_chars(&text[at + 1], &text[at + 2] + 1, byte, 16);
      at += 2;
    }
    name += static_cast<char>(byte);
  }
  return name;
}

// The summary has its hash, from model 2 on.
void check_identity(const Record& record) {
  const std::string claimed = record.summary.json.value("identity", "");
  if (claimed.empty()) return;
  const Path file = record.folder / "identity.json";
  if (!is_regular_file(file)) throw BadRecord("identity.json is missing");
  const Bytes text = read_file(file);
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  if (fmt::format("{:016x}{:016x}", hash.high64, hash.low64) != claimed)
    throw BadRecord("identity.json does not have the summary's identity");
}

}  // namespace

std::string check_files(const Record& record) {
  if (access((record.folder / "files.csv").c_str(), R_OK) != 0 && errno == EACCES)
    throw Closed("this user may not read files.csv, since a program wrote a private file");
  std::vector<Bytes> lines;
  int64_t files = 0, bytes = 0;
  TableReader list(record.folder / "files.csv", "path,bytes,xxh64");
  const size_t columns = std::ranges::count(list.line(), ',') + 1;
  while (list.next()) {
    lines.push_back(Bytes(list.line()) + '\n');
    if (list.text(0) == kLog) continue;
    ++files;
    bytes += list.integer(1);
  }
  std::atomic<size_t> closed = 0;
  const auto check_file = [&](size_t index) {
    TableReader row("files.csv", lines[index], columns, index + 1);
    row.next();
    const ShortPath place(record.folder / unescaped(row.text(0)));
    const Path path = place.path();
    std::error_code error;
    const auto size = static_cast<int64_t>(file_size(path, error));
    if (access(path.c_str(), R_OK) != 0 && errno == EACCES) return void(++closed);
    row.expect(!error, "{} is missing", row.text(0));
    row.expect(size == row.integer(1) || (size > row.integer(1) && row.text(0) == kLog),
               "{} has {} bytes, not {}", row.text(0), size, row.integer(1));
    row.expect(checksum_of_file(path, row.integer(1)) == row.hex(2), "{} has been changed", row.text(0));
  };
  // Most are small, and a disk serves several of those at once.
  side_by_side(lines.size(), check_file,
               std::min(kThreadsPerCore * busy_threads(), lines.size() / kFilesPerThread));
  if (files != record.summary.files)
    throw BadRecord("files.csv lists {} files, but the summary counts {}", files, record.summary.files);
  check_identity(record);
  if (closed != 0) throw Closed("this user may not read {} of the files", closed.load());
  return fmt::format("{} files of {} bytes are as the run wrote them", files, bytes);
}

}  // namespace slowlight::verify
