// Lists with an item for each flow, of which a long run has tens of millions. They are kept in a file without
// a name, so the system may hold them in its cache or not, and the process's own memory stays nearly flat.
//
// Each list fills a piece in memory, and full pieces of all lists follow each other in the file. Lists that
// come to less than a megabyte never touch the disk.
#pragma once

#include <span>
#include <type_traits>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

// Bytes that are first appended, and then read.
class ScratchFile {
 public:
  explicit ScratchFile(Path folder) : folder_(std::move(folder)) {}
  ScratchFile(const ScratchFile&) = delete;
  ~ScratchFile();

  // Returns their offset. Both throw Error if the disk refuses.
  uint64_t append(ByteView bytes);
  void seal();

  // After a seal. Throws Error if the disk gives back other bytes than it got.
  void check() const;

  // What has been read need no longer count as the process's memory.
  void release() const;

  // From a seal to the next append.
  const char* data() const { return mapped_ ? mapped_ : unwritten_.data(); }
  uint64_t size() const { return written_bytes_ + unwritten_.size(); }

 private:
  void write();

  Path folder_;
  Fd fd_;
  uint64_t written_bytes_ = 0;
  Bytes unwritten_;
  std::vector<std::pair<uint64_t, uint64_t>> writes_;  // the length and the hash of each
  char* mapped_ = nullptr;
  uint64_t mapped_bytes_ = 0;
};

template <class T, size_t kPieceItems = 64>
class DiskLists {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  DiskLists(size_t count, const Path& folder) : lists_(count), file_(folder) {}

  void append(size_t list, const T& item) {
    lists_[list].tail.push_back(item);
    if (lists_[list].tail.size() == kPieceItems) store_tail(lists_[list]);
  }

  void append_all(size_t list, std::span<const T> items) {
    for (std::vector<T>& tail = lists_[list].tail; !items.empty();) {
      const size_t some = std::min(items.size(), kPieceItems - tail.size());
      tail.insert(tail.end(), items.begin(), items.begin() + some);
      items = items.subspan(some);
      if (tail.size() == kPieceItems) store_tail(lists_[list]);
    }
  }

  // Any thread may then read, until more is appended.
  void seal() { file_.seal(); }
  void release() const { file_.release(); }

  size_t size(size_t list) const {
    return lists_[list].pieces.size() * kPieceItems + lists_[list].tail.size();
  }

  const T& at(size_t list, size_t index) const {
    const auto& [pieces, tail] = lists_[list];
    const size_t piece = index / kPieceItems;
    const T* items = piece < pieces.size()
                         ? reinterpret_cast<const T*>(file_.data() + pieces[piece] * kPieceBytes)
                         : tail.data();
    return items[index % kPieceItems];
  }

  // Appends to `out` up to `count` items from `index` on.
  void copy(size_t list, size_t index, size_t count, auto& out) const {
    for (const size_t end = std::min(size(list), index + count); index < end;) {
      const size_t some = std::min(end - index, kPieceItems - index % kPieceItems);
      out.append(&at(list, index), some);
      index += some;
    }
  }

 private:
  static constexpr uint64_t kPieceBytes = kPieceItems * sizeof(T);

  struct List {
    std::vector<uint32_t> pieces;  // their places in the file
    std::vector<T> tail;
  };

  void store_tail(List& list) {
    list.pieces.push_back(file_.append({reinterpret_cast<const char*>(list.tail.data()), kPieceBytes}) /
                          kPieceBytes);
    list.tail.clear();
  }

  std::vector<List> lists_;
  ScratchFile file_;
};

using DiskBytes = DiskLists<char, 1024>;

}  // namespace slowlight
