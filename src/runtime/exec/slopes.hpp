// Proves that later rounds of a loop do what this one does.
//
// A value's *slope* is what each round adds to it. One round shows what the slopes seem to be. The next is
// followed instruction by instruction, on the assumption that they are. A value with a slope may be moved,
// added, scaled and compared, but never forms an address. While each such operand and result keeps its sign
// and stays off zero, all flags but parity and half-carry are the same in every round, and so is the path. If
// the round then ends with the slopes that it began with, induction gives the state after any number of
// rounds up to that bound.
//
// More can be proven of a thread that is *alone*, since it is moved on only between two rounds. What a round
// writes before it reads it is *dead* there: it need follow no line, since the next real round puts it right.
// So a dead value may be a curve (curves.hpp), and where a curve cannot be followed, the rounds end before it
// changes. The halves of xmm registers have slopes too.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "contract/effect.hpp"
#include "freestanding/vector.hpp"
#include "runtime/cpu/registers.hpp"
#include "runtime/exec/curves.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

// Of the running thread's general registers, and of the aligned words of memory that it writes.
class Slopes {
 public:
  // Before the first round. `registers` are the thread's, and so change with every step.
  void begin(Registers& registers, bool is_alone);

  // Between two rounds.
  void assume();

  // In place of the first round, just after a call: assumes the slopes that the last proof concluded.
  void assume_again(Registers& registers, bool notes_reads);

  // Before each instruction but a call.
  void follow(const contract::Effect& effect, uint64_t next_rip);

  // After the second. How many further rounds are proven.
  uint64_t conclude();

  // Gives the thread the state that so many of those would, but for what is dead, and for those two flags and
  // their copy in r11, which no instruction of the round reads. Two real rounds put them right.
  void advance(uint64_t rounds);

  // For threads that share memory. Call the first just after begin().
  void note_reads() { notes_reads_ = true; }
  bool writes_what_is_used_by(const Slopes& other) const;

  // For a proof that is to be kept, which must note its reads too. See known_rounds.hpp.
  struct Input {
    const uint64_t* place;
    uint64_t value;
    bool may_vary;  // it is only moved, or compared with curves, so that only its sign matters
  };
  bool changes_nothing_live() const { return std::ranges::none_of(cells(), &Cell::slope); }
  bool can_be_kept() const;
  void describe(Vector<Input>& inputs, Vector<const uint64_t*>& written, Curves& curves);
  void save_lanes();  // to where inputs find them
  static VectorState present_vectors(bool without_lanes);

  bool has_failed() const { return rounds_ == 0; }
  void require(bool condition) { rounds_ = condition ? rounds_ : 0; }

  // ---- For what the runtime does in a round.

  void require_steady(unsigned register_number);
  void require_steady(uint64_t address, size_t bytes);
  void after_call();

  // The word, or eax, has a value that rises by `slope` and stays below `limit`. Call the first before the
  // store.
  void will_store(uint64_t address, uint64_t value, uint64_t slope, uint64_t limit);
  void will_store_quotient(uint64_t address, uint64_t value, uint64_t slope, uint64_t limit,
                           uint64_t divisor);
  void has_counter_in_eax(uint64_t slope);

 private:
  struct Value {
    uint64_t now = 0, slope = 0;
    Curves::Id curve = 0;  // in place of a slope
    uint16_t source = 0;   // if it is the whole of a word as the round found it: 1 + its place in read_words_

    bool is_steady() const { return slope == 0 && curve == 0; }
  };

  struct Cell {
    uint64_t* place;
    uint64_t start;    // its value when the round began
    uint64_t assumed;  // and its slope
    uint64_t slope;
    Curves::Id curve;
    uint16_t source;
    uint8_t bent;     // a bit for each byte that follows no slope: all with a curve, and otherwise unknown
    uint8_t written;  // likewise, in this round
    bool is_live;     // a byte was read before that
  };

  struct ReadWord {
    const uint64_t* place;
    int uses;  // but for moves of it all, and comparisons with curves
  };

  static constexpr size_t kRegisters = 16, kLanes = 32, kFixed = kRegisters + kLanes;

  std::span<Cell> cells() const { return {cells_.data(), cells_.size()}; }
  Cell& register_cell(unsigned number);
  Cell& lane_cell(unsigned vector, unsigned lane) { return cells_[kRegisters + 2 * vector + lane]; }
  Cell* word_cell(uint64_t address, bool is_written);
  Value read_cell(Cell& cell, unsigned shift, unsigned bits);
  void write_cell(Cell& cell, unsigned shift, unsigned bits, Value value);
  uint16_t note_read(uint64_t address);
  void add_uses(uint16_t source, int uses);
  void spoil(const contract::Operand& general_register);
  void require_steady(Value value) { require(held(value).slope == 0); }

  void keep_within(Value value, uint64_t least, uint64_t most);
  Value low_bits(Value value, unsigned bits);
  Value field(Value value, unsigned shift, unsigned bits);
  Value with_steady_sign(Value value, unsigned bits);

  Value address_of(const contract::Operand& operand, bool may_bend = false);
  uint64_t place_of(const contract::Operand& operand);
  Value load(uint64_t address, size_t bytes);
  void store(uint64_t address, size_t bytes, Value value);
  Value read(const contract::Operand& operand);
  void write(const contract::Operand& operand, Value value);

  Value compute(const contract::Effect& effect);
  Value combine(contract::Effect::Kind kind, Value first, Value second, unsigned bits);

  // In slopes_of_curves.cpp.
  void load_lanes();
  Value held(Value value);  // a curve becomes steady, for fewer rounds
  Value bend(Value value, Curves::Step step, uint64_t number);
  Value bend_either(Value first, Value second, Curves::Step step, Curves::Step swapped);
  Value compare_with_word(Value first, Value second);
  std::optional<Value> combine_with_curve(contract::Effect::Kind kind, Value first, Value second);
  std::optional<Value> sum_with_curve(Value base, Value index, const contract::Operand& operand);
  Value read_lane(const contract::Effect& effect, uint8_t source, unsigned lane);
  Value compute_lane(const contract::Effect& effect, contract::Effect::Formula formula, unsigned lane);
  void follow_lanes(const contract::Effect& effect);
  bool follow_integers(const contract::Effect& effect);
  bool follow_detail(const contract::Effect& effect);

  Registers* registers_ = nullptr;
  uint64_t next_rip_ = 0;
  uint64_t rounds_ = 0;  // after the present one, for which all that was followed holds
  uint64_t start_flags_ = 0;
  bool r11_has_flags_ = false, began_so_ = false, notes_reads_ = false, is_alone_ = false;
  bool are_flags_spoilt_ = false;  // they may differ between rounds
  bool is_parity_steady_ = false;  // it is that of comparing two doubles
  Vector<ReadWord> read_words_{arena()};
  size_t sourced_cells_ = 0;     // so many of those come first, and stand for the cells in their order
  Vector<Cell> cells_{arena()};  // of the general registers, the lanes, and then words
  uint16_t hints_[256] = {};     // by the low bits of a word's number, the last cell with those; or 0
  uint64_t lanes_[kLanes] = {};  // a copy, made whenever it is needed
  Curves curves_;
  VectorState start_vectors_{};
};

}  // namespace slowlight::runtime
