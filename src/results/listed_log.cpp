#include "results/listed_log.hpp"

#include "base/file_checksum.hpp"
#include "base/table_reader.hpp"
#include "results/derived_files.hpp"

namespace slowlight {

std::string row_of_log(const Path& folder) {
  const Path log = folder / kListedLogName;
  std::error_code is_missing;
  const uint64_t bytes = file_size(log, is_missing);
  if (is_missing) return "";
  return fmt::format("{},{},{:016x}\n", kListedLogName, bytes, checksum_of_file(log, bytes));
}

void set_damaged_log_aside(const Path& folder) try {
  const Path log = folder / kListedLogName;
  if (!exists(folder / kFileListName) || !exists(log)) return;
  TableReader row(folder / kFileListName, "path,bytes,xxh64");
  if (row.next() && row.text(0) == kListedLogName && checksum_of_file(log, row.integer(1)) != row.hex(2))
    rename(log, Path(log) += ".damaged");
} catch (const BadRecord&) {  // A damaged list says nothing of it.
}

}  // namespace slowlight
