// Where the pages are that a key has registered. It keeps those very pages, as Linux's does by pinning them.
//
// Private pages are known by their addresses in the process, and follow mremap. Shared ones are known by
// their place in their file, whatever becomes of its mappings. Pages that the process or the file loses go to
// a file of their own, which all their keys share.
#pragma once

#include "contract/rdma.hpp"
#include "freestanding/vector.hpp"
#include "runtime/fd/file.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime::verbs {

struct Pin {
  uint64_t address, bytes;  // as work requests have them
  File* file;               // null for the process's private memory
  uint64_t place;           // in that

  // The part between two places, which may have no bytes.
  Pin within(uint64_t begin, uint64_t end) const {
    begin = std::clamp(begin, place, place + bytes);
    return {address + (begin - place), std::clamp(end, begin, place + bytes) - begin, file, begin};
  }
};

inline bool is_private(const Pin& pin) { return !pin.file; }

class Pins {
 public:
  // Of the running process's memory.
  Pins(uint64_t begin, uint64_t end, uint64_t first_address);
  ~Pins();

  const Pin* begin() const { return pins_.begin(); }
  const Pin* end() const { return pins_.end(); }

  void for_each_part(const contract::rdma::Piece& piece, const auto& visit) const {
    const Pin* pin = std::ranges::upper_bound(pins_, piece.address, {}, &Pin::address) - 1;
    for (uint64_t done = 0; done < piece.bytes; ++pin) {
      const uint64_t place = pin->place + (piece.address + done - pin->address);
      const Pin part = pin->within(place, place + piece.bytes - done);
      visit(part);
      done += part.bytes;
    }
  }

  // Lets `move` give another file and place to each part that lies between two places of a chosen pin.
  void move_parts(uint64_t begin, uint64_t end, const auto& is_chosen, const auto& move) {
    for (size_t index = pins_.size(); index-- > 0;) {
      const Pin whole = pins_[index];
      Pin part = whole.within(begin, end);
      if (part.bytes == 0 || !is_chosen(whole)) continue;
      move(part);
      pins_.erase(index);
      for (const Pin& pin : {whole.within(end, UINT64_MAX), part, whole.within(0, begin)}) insert(index, pin);
      if (whole.file) whole.file->release();
    }
  }

 private:
  void insert(size_t index, const Pin& pin);

  Vector<Pin> pins_{arena()};  // by address, with no gap. Each holds its file.
};

// Pages that only keys still have, at the places that they had. Those of zeros are holes.
class KeptPages final : public File {
 public:
  KeptPages() : File(FileKind::kOther, O_RDWR) {}
  ~KeptPages() override;

  long backing(uint64_t offset, bool, Backing& backing) override;
  bool fill_hole(uint64_t offset) override;

 private:
  struct Page {
    uint64_t offset;
    char* bytes;
  };

  Vector<Page> pages_{arena()};  // ascending
};

}  // namespace slowlight::runtime::verbs
