#include "results/listed_log.hpp"

#include <optional>

#include "base/error.hpp"
#include "base/file_checksum.hpp"
#include "base/table_reader.hpp"
#include "results/derived_files.hpp"

namespace slowlight {
namespace {

std::optional<uint64_t> checksum_if_readable(const Path& log, uint64_t bytes) try {
  return checksum_of_file(log, bytes);
} catch (const Error&) {
  return std::nullopt;
}

void set_aside(const Path& log) { rename(log, Path(log) += ".damaged"); }

}  // namespace

std::string row_of_log(const Path& folder) {
  const Path log = folder / kListedLogName;
  std::error_code is_missing;
  const uint64_t bytes = file_size(log, is_missing);
  if (is_missing) return "";
  if (const auto checksum = checksum_if_readable(log, bytes))
    return fmt::format("{},{},{:016x}\n", kListedLogName, bytes, *checksum);
  set_aside(log);
  return "";
}

void set_damaged_log_aside(const Path& folder) try {
  const Path log = folder / kListedLogName;
  if (!exists(folder / kFileListName) || !exists(log)) return;
  TableReader row(folder / kFileListName, "path,bytes,xxh64");
  if (row.next() && row.text(0) == kListedLogName && checksum_if_readable(log, row.integer(1)) != row.hex(2))
    set_aside(log);
} catch (const BadRecord&) {  // A damaged list says nothing of it.
}

}  // namespace slowlight
