// Writes the few instructions that the translator adds. Only test() changes a flag.
#pragma once

#include <cstddef>

#include "translate/instruction.hpp"

namespace slowlight::translate {

// An offset in the cache.
using Place = uint32_t;

// A field of translation::State, by its offset.
constexpr Address in_state(size_t field) {
  return {kRip, static_cast<int64_t>(translation::kStateAddress + field - translation::kCacheAddress)};
}

namespace slot {

inline constexpr Address kCount = in_state(offsetof(translation::State, count));
inline constexpr Address kRip = in_state(offsetof(translation::State, rip));
inline constexpr Address kOrigin = in_state(offsetof(translation::State, origin));
inline constexpr Address kDirectory = in_state(offsetof(translation::State, directory));
inline constexpr Address kR10 = in_state(offsetof(translation::State, r10));
inline constexpr Address kR11 = in_state(offsetof(translation::State, r11));
inline constexpr Address kSpill = in_state(offsetof(translation::State, spills[0]));
inline constexpr Address kSecondSpill = in_state(offsetof(translation::State, spills[1]));
inline constexpr Address kGsBase = in_state(offsetof(translation::State, gs_base));
inline constexpr Address kStep = in_state(offsetof(translation::State, step));
inline constexpr Address kOnSyscall = in_state(offsetof(translation::State, on_syscall));
inline constexpr Address kOnStop = in_state(offsetof(translation::State, on_stop));
inline constexpr Address kOnNote = in_state(offsetof(translation::State, on_note));
inline constexpr Address kAfterCall = in_state(offsetof(translation::State, after_call));
inline constexpr Address kStop = in_state(offsetof(translation::State, stop));
inline constexpr Address kEmulated = in_state(offsetof(translation::State, emulated));
inline constexpr Address kLastTransfer = in_state(offsetof(translation::State, last_transfer));
inline constexpr Address kAccessLead = in_state(offsetof(translation::State, access_lead));
inline constexpr Address kIndices = in_state(offsetof(translation::State, indices));

}  // namespace slot

class Assembler {
 public:
  enum class Width : bool { k32, k64 };

  // Jumps whose targets are filled in later. Each is known by where it ends.
  enum class ShortJump : Place {};
  enum class Jump : Place {};

  Assembler(char* cache, contract::Region part) : cache_(cache), here_(part.offset), end_(part.end()) {}

  Place here() const { return here_; }
  uint32_t room() const { return end_ - here_; }
  void skip_to(Place place);
  void align(uint32_t bytes) { skip_to((here_ + bytes - 1) / bytes * bytes); }

  void copy(ByteView instruction);
  // The instruction, with `base` plus `displacement` for its operand. A GS prefix is left out.
  void copy_with_operand(const Instruction& instruction, Register base, int32_t displacement);

  void move(Register to, Register from, Width width = Width::k64);
  void move_low_word(Register to, Register from);
  void set(Register to, int64_t value);
  void load(Register to, const Address& from, Width width = Width::k64);
  void load_byte(Register to, const Address& from);
  void store(const Address& to, Register from);
  void store_32(const Address& to, uint32_t value);
  void load_address(Register to, Address address);  // without its segment
  void add(Register to, int64_t value);
  void test(Register which);
  void complement(Register which);
  void rotate_right(Register to, Register from, uint8_t bits);
  void shift_right(Register to, Register from, Register bits);
  void shift_right_signed(Register to, Register from, Register bits);
  void extend_sign(Register to, Register from, unsigned bytes);  // 2, 4 or 8
  void extract_bits(Register to, Register from, Register chosen);
  // Of a gather or scatter: all its indices, and its mask with a bit for each.
  void store_indices(const Address& to, const Indices& indices);
  void read_mask(Register to, const Indices& indices);
  void read_fs_base(Register to);
  void push(Register from);
  void pop(Register to);
  void nothing(uint32_t bytes = 1);  // up to 3
  void skip_four_bytes();            // which must follow, and can be jumped to
  void skip_five_bytes();            // likewise
  void raise_invalid();
  void raise_forbidden();

  void return_to_caller();
  void jump_to(Register target);
  void jump_through(const Address& pointer);
  void jump(Place target, Condition condition = Condition::kAlways);
  void jump_if_rcx_is_zero(Place target, Width width = Width::k64);

  [[nodiscard]] ShortJump short_jump();
  [[nodiscard]] ShortJump jump_if_rcx_is_zero(Width width = Width::k64);
  [[nodiscard]] ShortJump copy_short_jump(ByteView instruction);
  void land(ShortJump jump) { aim(jump, here_); }

  // A jump that `may_change` can be aimed anew while other processes run it.
  [[nodiscard]] Jump open_jump(Condition condition, bool may_change = false);
  [[nodiscard]] Jump open_call(bool may_change = false);
  void aim(Jump jump, Place target);

 private:
  void byte(uint8_t value);
  void word(uint32_t value);
  void plain(uint16_t opcode);
  void opcode_with_rex(uint16_t opcode, Width width, unsigned reg, Register index, Register base);
  void with_register(uint16_t opcode, Width width, unsigned reg, Register other);
  void with_memory(uint16_t opcode, Width width, unsigned reg, const Address& address, uint32_t trailing = 0);
  void vex(uint8_t map, uint8_t form, unsigned reg, unsigned other, unsigned third);
  void with_vex(uint8_t map, uint8_t form, uint8_t opcode, unsigned to, unsigned from, unsigned third = 0);
  void operand(unsigned reg, const Address& address, uint32_t trailing);
  void aim(ShortJump jump, Place target);
  ShortJump open_short(uint8_t opcode);
  Jump open(uint16_t opcode, bool may_change);

  char* cache_;
  Place here_;
  Place end_;
};

}  // namespace slowlight::translate
