// Reads a long compressed table in order, while its next frames are unpacked and parsed on all cores.
#pragma once

#include <algorithm>
#include <deque>
#include <future>
#include <span>

#include "base/frame_reader.hpp"
#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"

namespace slowlight::verify {

// Its calls throw BadRecord.
template <class Row>
class FrameTable {
 public:
  // Any thread may call `parse`, which checks a row by itself. The table starts with `header`.
  FrameTable(const Path& path, std::string header, std::function<Row(const TableReader&)> parse)
      : name_(path.filename()), header_(std::move(header)), parse_(std::move(parse)), file_(path) {}

  // The next rows, which stay until the next call, as does their text. None at the end.
  std::span<const Row> next() {
    if (columns_ == 0) read_header();
    do {
      rows_before_ += block_.rows.size();
      if (block_.is_malformed) throw_at_next_row();
      for (std::optional<Bytes> frame; ahead_.size() < ahead_max_ && (frame = file_.next());) {
        ahead_.push_back(
            std::async(std::launch::async | std::launch::deferred,
                       [this, frame = std::move(*frame)] { return parsed(file_.rows_of(frame)); }));
      }
      block_ = {};
      if (ahead_.empty()) break;
      block_ = ahead_.front().get();
      ahead_.pop_front();
    } while (block_.rows.empty());
    return block_.rows;
  }
  ByteView text() const { return block_.text; }

  // Throws a BadRecord that names `row`, which is one of those.
  template <class... Args>
  void expect(const Row& row, bool condition, fmt::format_string<Args...> format, Args&&... args) const {
    if (condition) return;
    throw BadRecord("{}:{}: {}", name_, rows_before_ + (&row - block_.rows.data()) + 1,
                    fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Block {
    Bytes text;
    std::vector<Row> rows;  // up to the first that is malformed, whose number is not yet known
    bool is_malformed = false;
    size_t parsed_bytes = 0;
  };

  void read_header() {
    Bytes text = file_.rows_of(file_.next().value());
    const size_t end = text.find('\n');
    if (!text.starts_with(header_) || end == text.npos) throw BadRecord("{}:1: the header is wrong", name_);
    columns_ = std::count(text.begin(), text.begin() + end, ',') + 1;
    ahead_.push_back(std::async(std::launch::deferred, &FrameTable::parsed, this, text.substr(end + 1)));
  }

  Block parsed(Bytes text) const {
    Block block{std::move(text)};
    try {
      for (TableReader row(name_, block.text, columns_, 0); row.next();
           block.parsed_bytes += row.line().size() + 1)
        block.rows.push_back(parse_(row));
    } catch (const BadRecord&) {
      block.is_malformed = true;
    }
    return block;
  }

  void throw_at_next_row() const {
    TableReader row(name_, text().substr(block_.parsed_bytes), columns_, rows_before_);
    row.next();
    parse_(row);
  }

  const std::string name_, header_;
  const std::function<Row(const TableReader&)> parse_;
  const size_t ahead_max_ = busy_threads() + 1;
  FrameReader file_;
  size_t columns_ = 0;
  uint64_t rows_before_ = 1;  // those of block_
  Block block_;
  std::deque<std::future<Block>> ahead_;  // last, so that its threads end first
};

}  // namespace slowlight::verify
