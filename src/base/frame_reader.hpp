// Cuts a compressed table into its Zstandard frames. Each holds whole rows, so threads can share them out.
#pragma once

#include <fstream>
#include <optional>

#include "base/file.hpp"

namespace slowlight {

// Its calls throw BadRecord.
class FrameReader {
 public:
  explicit FrameReader(const Path& table) : name_(table.filename()), file_(table, std::ios::binary) {}

  // Nothing at the end. The first has the header.
  std::optional<Bytes> next();

  // Any thread may call it. It uses the memory of `spare`.
  Bytes rows_of(ByteView frame, Bytes spare = {}) const;

 private:
  const std::string name_;
  std::ifstream file_;
  Bytes buffer_;
  ByteView unread_;  // its end
  bool has_begun_ = false;
};

}  // namespace slowlight
