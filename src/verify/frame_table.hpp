// Reads a long compressed table in order, while its next frames are unpacked and parsed on all cores.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <span>

#include "base/frame_reader.hpp"
#include "base/side_by_side.hpp"
#include "base/table_reader.hpp"

namespace slowlight::verify {

// Its calls throw BadRecord.
template <class Row>
class FrameTable {
 public:
  using Parse = std::function<void(const TableReader&, Row&)>;

  struct Objection {
    size_t row;  // among those given
    const char* complaint;
  };
  using See = std::function<std::optional<Objection>(ByteView text, std::span<Row> rows)>;

  // Any thread may call `parse`, which checks a row by itself. Any may call `see` too, but with each frame in
  // turn, and before next() gives it. The table starts with `header`.
  FrameTable(const Path& path, std::string header, Parse parse, See see = {})
      : name_(path.filename()),
        header_(std::move(header)),
        parse_(std::move(parse)),
        see_(std::move(see)),
        file_(path) {}

  ~FrameTable() {
    const std::lock_guard lock(mutex_);
    has_ended_ = true;
    has_room_.notify_all();
  }

  // The next rows, which stay until the next call. None at the end.
  std::span<const Row> next() {
    do {
      if (block_->error) std::rethrow_exception(block_->error);
      if (block_->is_last) return {};
      if (block_->is_malformed) throw_at_next_row();
      rows_before_ += block_->rows.size();
      take_block();
    } while (block_->rows.empty());
    return block_->rows;
  }

  // Throws a BadRecord that names `row`, which is one of those.
  template <class... Args>
  void expect(const Row& row, bool condition, fmt::format_string<Args...> format, Args&&... args) const {
    if (condition) [[likely]]
      return;
    throw BadRecord("{}:{}: {}", name_, rows_before_ + (&row - block_->rows.data()) + 1,
                    fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  // One frame. Its memory is used again, since fresh pages would cost as much as the parsing.
  struct alignas(64) Block {
    Bytes text;
    std::vector<Row> rows;  // up to the first that is malformed, whose number is not yet known
    bool is_malformed = false;
    size_t parsed_bytes = 0;
    std::exception_ptr error;  // in place of rows
    bool is_last = false;      // likewise
    bool is_parsed = false, is_ready = false;
  };

  void take_block() {
    std::unique_lock lock(mutex_);
    block_->is_ready = false;
    block_ = &blocks_[++taken_ % blocks_.size()];
    has_room_.notify_one();
    // A short table starts few.
    if (taken_ > 2 && !has_ended_ && helpers_.size() < threads_)
      helpers_.emplace_back().start([this] { help(); });
    while (!block_->is_ready) {
      if (begun_ < taken_) {
        fill_block(lock);
      } else {
        is_filled_.wait(lock);
      }
    }
  }

  void help() {
    for (std::unique_lock lock(mutex_); !has_ended_;) {
      if (begun_ + 1 < taken_ + blocks_.size()) {
        fill_block(lock);
      } else {
        has_room_.wait(lock);
      }
    }
  }

  // Only reading the file holds the lock.
  void fill_block(std::unique_lock<std::mutex>& lock) {
    Block& block = blocks_[++begun_ % blocks_.size()];
    try {
      const std::optional<Bytes> frame = file_.next();
      block.is_last = !frame;
      lock.unlock();
      block.text = frame ? file_.rows_of(*frame, std::move(block.text)) : "";
      if (columns_ == 0) take_header(block.text);
      parse(block);
    } catch (const std::exception&) {
      block.error = std::current_exception();
      block.rows.clear();
    }
    if (!lock) lock.lock();
    has_ended_ |= block.is_last;
    block.is_parsed = true;
    if (std::exchange(is_seeing_, true)) return;
    for (Block* next = nullptr;
         std::exchange((next = &blocks_[(seen_ + 1) % blocks_.size()])->is_parsed, false); ++seen_) {
      lock.unlock();
      show(*next);
      lock.lock();
      next->is_ready = true;
      if (next == block_) is_filled_.notify_one();
    }
    is_seeing_ = false;
  }

  void show(Block& block) {
    if (!see_ || block.rows.empty()) return;
    if (const auto objection = see_(block.text, block.rows)) {
      block.error = std::make_exception_ptr(
          BadRecord("{}:{}: {}", name_, rows_seen_ + objection->row + 1, objection->complaint));
      block.rows.clear();
    }
    rows_seen_ += block.rows.size();
  }

  // No helper has started yet.
  void take_header(Bytes& text) {
    const size_t end = text.find('\n');
    if (!text.starts_with(header_) || end == text.npos) throw BadRecord("{}:1: the header is wrong", name_);
    columns_ = std::count(text.begin(), text.begin() + end, ',') + 1;
    text.erase(0, end + 1);
  }

  void parse(Block& block) const {
    size_t count = 0, bytes = 0;
    try {
      for (TableReader row(name_, block.text, columns_, 0); row.next(); ++count) {
        if (count == block.rows.size()) block.rows.resize(count + count / 4 + 1);
        parse_(row, block.rows[count]);
        bytes += row.line().size() + 1;
      }
    } catch (const BadRecord&) {
      block.is_malformed = true;
    }
    block.rows.resize(count);
    block.parsed_bytes = bytes;
  }

  void throw_at_next_row() const {
    TableReader row(name_, ByteView(block_->text).substr(block_->parsed_bytes), columns_,
                    rows_before_ + block_->rows.size());
    row.next();
    Row ignored;
    parse_(row, ignored);
  }

  const std::string name_, header_;
  const Parse parse_;
  const See see_;
  const size_t threads_ = busy_threads();
  size_t columns_ = 0;
  uint64_t rows_seen_ = 1;
  uint64_t rows_before_ = 1;  // those of block_

  std::mutex mutex_;  // guards what follows, but a block's content is its filler's and then the caller's
  std::condition_variable has_room_, is_filled_;
  FrameReader file_;
  std::vector<Block> blocks_{2 * threads_ + 1};  // a ring
  Block* block_ = blocks_.data();                // the caller's
  size_t taken_ = 0, seen_ = 0, begun_ = 0;      // frames
  bool is_seeing_ = false, has_ended_ = false;
  std::vector<Aside> helpers_;  // last, so that they end first
};

}  // namespace slowlight::verify
