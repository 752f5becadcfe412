// One piece of guest code (contract/translation.hpp), and how its fragments are linked.
//
// A *fragment* is a stretch of the piece that was translated at one time. A *label* is a place in one where
// translated code assumes only Bounds::at_label(), so that any other may jump there. A jump to an offset
// that has no label yet leads to a stub, which stops the guest, and is aimed anew once there is one.
#pragma once

#include <unordered_map>
#include <vector>

#include "translate/routines.hpp"

namespace slowlight::translate {

// All but its bytes that a piece's translation depends on.
struct Style {
  bool is_step = false;
  bool is_confined = false;
  bool is_clear = false;
  bool checks_fs = false;
  bool orders_accesses = false;
  bool stops_at_copies = false;
  bool notes_accesses = false;

  auto operator<=>(const Style&) const = default;
};

// A direct jump or call from one fragment to another.
struct Link {
  Assembler::Jump jump;
  uint32_t target;
  bool is_call;
};

struct Fragment {
  struct Mark {
    uint32_t offset;
    Place code;
  };

  uint32_t begin = 0, end = 0;  // the bytes that it depends on
  Place code_begin = 0, code_end = 0;
  Place call_pad = 0;  // of `begin`
  std::vector<Mark> labels;
  std::vector<Mark> entries;  // of its landings
  std::vector<Mark> calls;    // see Piece::call_at
  std::vector<Link> links;
};

class Piece {
 public:
  // Instructions start in the first `bytes` of `text`.
  Piece(Output& output, const Routines& routines, Bytes text, uint32_t bytes, Style style, bool may_change);

  translation::Piece id() const { return id_; }
  ByteView text() const { return text_; }
  bool contains(int64_t offset) const { return offset >= 0 && offset < bytes_; }
  const Style& style() const { return style_; }
  const Lookups& lookups() const { return lookups_; }
  bool may_change() const { return may_change_; }

  // Each is 0 if there is none.
  Place label_at(uint32_t offset) const;
  // A return is predicted only if it lands behind the real call. So a call is written once, and any other
  // fragment that comes to it jumps here, having counted it and found its target.
  Place call_at(uint32_t offset) const;

  // Lets guests reach a fragment that has just been written.
  void add(Fragment fragment);

  // Of an offset that has a label.
  Place entry_at(uint32_t offset);

  // Drops the fragments whose bytes have changed. No guest may be running the piece.
  void revise(ByteView text);

 private:
  struct Label {
    Place code = 0;
    Place call_pad = 0;
    std::vector<Link> links;  // that lead here, and may have to be aimed again
  };

  void aim(const Link& link, Label& label);
  void drop(const Fragment& fragment);

  Output& output_;
  const Routines& routines_;
  Bytes text_;
  uint32_t bytes_;
  Style style_;
  bool may_change_;
  translation::Piece id_;
  Lookups lookups_;
  std::vector<bool> has_label_;  // or has had: it spares most searches
  std::unordered_map<uint32_t, Label> labels_;
  std::unordered_map<uint32_t, Place> calls_;
  std::vector<Fragment> fragments_;  // only if it may change
};

}  // namespace slowlight::translate
