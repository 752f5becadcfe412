// A CSV file that grows by whole rows. One whose name ends in .zst is a series of Zstandard frames.
#pragma once

#include <fmt/compile.h>

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/rows.hpp"
#include "results/derived_files.hpp"

namespace slowlight {

class TableFile {
 public:
  // Replaces any file of that name.
  TableFile(DerivedFiles& files, std::string name, std::string_view header);

  // `format` ends with a newline, and for a long table it is from FMT_COMPILE.
  template <class... Args>
  void add_row(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(appender(), format, std::forward<Args>(args)...);
  }
  template <class Compiled>
  requires(!std::is_convertible_v<Compiled, const char*>) void add_row(Compiled format, const auto&... args) {
    fmt::format_to(appender(), format, args...);
  }

  // Those rows are in the file only after this.
  void flush();

  // Writes a row for each record, by `add(rows, record)`, which is called from many threads at once. `see` is
  // shown all their text, in order.
  template <class Record>
  void write_rows(std::span<const Record> records, const auto& add,
                  const std::function<void(ByteView)>& see = {}) {
    const auto fill = [&](Rows& rows, size_t first, size_t count) {
      for (const Record& record : records.subspan(first, count)) add(rows, record);
    };
    write_slices(records.size(), fill, see);
  }

 private:
  fmt::appender appender();
  Bytes stored_form(ByteView rows, std::span<const RepeatHint> hints = {}) const;
  void write_slices(size_t count, const std::function<void(Rows&, size_t first, size_t count)>& fill,
                    const std::function<void(ByteView)>& see);

  DerivedFiles& files_;
  std::string name_;
  fmt::memory_buffer rows_;
  std::vector<Rows> slices_;  // kept for their memory
};

}  // namespace slowlight
