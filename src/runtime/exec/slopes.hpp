// Proves that later rounds of a loop do what this one does.
//
// A value's *slope* is what each round adds to it. One round shows what the slopes seem to be. The next is
// followed instruction by instruction, on the assumption that they are. A value with a slope may be moved,
// added, scaled and compared, but never forms an address. While each such operand and result keeps its sign
// and stays off zero, all flags but parity and half-carry are the same in every round, and so is the path. If
// the round then ends with the slopes that it began with, induction gives the state after any number of
// rounds up to that bound.
#pragma once

#include <span>

#include "contract/effect.hpp"
#include "freestanding/vector.hpp"
#include "runtime/cpu/registers.hpp"
#include "runtime/kernel.hpp"

namespace slowlight::runtime {

// Of the running thread's general registers, and of the aligned words of memory that it writes.
class Slopes {
 public:
  // Before the first round. `registers` are the thread's, and so change with every step.
  void begin(Registers& registers);

  // Between two rounds.
  void assume();

  // In place of the first round, just after a call: assumes the slopes that the last proof concluded.
  void assume_again(Registers& registers);

  // Before each instruction but a call.
  void follow(const contract::Effect& effect, uint64_t next_rip);

  // After the second. How many further rounds are proven.
  uint64_t conclude();

  // Gives the thread the state that so many of those would, but for those two flags and their copy in r11,
  // which no instruction of the round reads. Two real rounds put them right.
  void advance(uint64_t rounds);

  // For threads that share memory. Call the first just after begin().
  void note_reads() { notes_reads_ = true; }
  bool writes_what_is_used_by(const Slopes& other) const;

  bool has_failed() const { return rounds_ == 0; }
  void require(bool condition) { rounds_ = condition ? rounds_ : 0; }

  // ---- For what the runtime does in a round.

  void require_steady(unsigned register_number);
  void require_steady(uint64_t address, size_t bytes);
  void after_call();

  // The word, or eax, has a value that rises by `slope` and stays below `limit`. Call the first before the
  // store.
  void will_store(uint64_t address, uint64_t value, uint64_t slope, uint64_t limit);
  void has_counter_in_eax(uint64_t slope);

 private:
  struct Value {
    uint64_t now = 0, slope = 0;
  };

  struct Cell {
    uint64_t* place;
    uint64_t start;    // its value when the round began
    uint64_t assumed;  // and its slope
    uint64_t slope;
  };

  static constexpr size_t kRegisters = 16, kWordsMax = 240;

  std::span<Cell> cells() { return {cells_, count_}; }
  Cell& register_cell(unsigned number);
  Cell* word_cell(uint64_t address, bool is_written);

  void keep_within(Value value, uint64_t least, uint64_t most);
  Value low_bits(Value value, unsigned bits);
  Value field(Value value, unsigned shift, unsigned bits);
  Value with_steady_sign(Value value, unsigned bits);
  void set_field(Cell& cell, unsigned shift, unsigned bits, Value value);

  Value address_of(const contract::Operand& operand);
  uint64_t place_of(const contract::Operand& operand);
  Value load(uint64_t address, size_t bytes);
  void store(uint64_t address, size_t bytes, Value value);
  Value read(const contract::Operand& operand);
  void write(const contract::Operand& operand, Value value);

  Value compute(const contract::Effect& effect);
  Value combine(contract::Effect::Kind kind, Value first, Value second, unsigned bits);

  Registers* registers_;
  uint64_t next_rip_;
  uint64_t rounds_;  // after the present one, for which all that was followed holds
  uint64_t start_flags_;
  bool r11_has_flags_, began_so_, notes_reads_;
  Vector<const uint64_t*> read_words_{arena()};
  size_t count_;
  Cell cells_[kRegisters + kWordsMax];
  VectorState start_vectors_;
};

}  // namespace slowlight::runtime
