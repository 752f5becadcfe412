#include "translate/assembler.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/check.hpp"

namespace slowlight::translate {
namespace {

// Those above 0xff have two bytes.
enum Opcode : uint16_t {
  kPush = 0x50,
  kPop = 0x58,
  kExtend = 0x63,
  kShortBranch = 0x70,
  kTest = 0x85,
  kStore = 0x89,
  kLoad = 0x8b,
  kLea = 0x8d,
  kNop = 0x90,
  kSet = 0xb8,
  kRet = 0xc3,
  kStoreConstant = 0xc7,
  kJrcxz = 0xe3,
  kCall = 0xe8,
  kJmp = 0xe9,
  kShortJmp = 0xeb,
  kHlt = 0xf4,
  kUnary = 0xf7,
  kIndirect = 0xff,
  kUd2 = 0x0f0b,
  kWideNop = 0x0f1f,
  kBranch = 0x0f80,
  kSegmentBase = 0x0fae,
  kLoadByte = 0x0fb6,
  kLoadWord = 0x0fb7,
  kExtendWord = 0x0fbf,
};
constexpr unsigned kNotVariant = 2;   // of kUnary
constexpr unsigned kJumpVariant = 4;  // of kIndirect

constexpr uint8_t kFsPrefix = 0x64, kGsPrefix = 0x65, kShortOperandPrefix = 0x66, kShortAddressPrefix = 0x67;
constexpr uint8_t kRepeatPrefix = 0xf3, kRex = 0x40, kLongVex = 0xc4;

// In the byte after kLongVex, and its like in XOP and EVEX. Each says that a register is one of the first
// eight.
constexpr uint8_t kLowReg = 0x80, kLowIndex = 0x40, kLowBase = 0x20;
constexpr uint8_t kMap0f = 1, kMap0f38 = 2, kMap0f3a = 3;
// In the next byte.
constexpr uint8_t kWide = 0x80, kLongVector = 4, kWith66 = 1, kWithF3 = 2, kWithF2 = 3;

enum Mode : uint8_t { kNoDisplacement, kByteDisplacement, kWordDisplacement, kDirect };
constexpr unsigned kHasSib = 4, kNoIndex = 4, kNoBase = 5;

// A ModRM or SIB byte.
constexpr uint8_t fields(unsigned top, unsigned middle, unsigned low) {
  return top << 6 | middle % 8 << 3 | low % 8;
}

constexpr bool is_high(unsigned number) { return number >= 8 && number < kRegisterCount; }

}  // namespace

void Assembler::byte(uint8_t value) {
  CHECK(here_ < end_);
  cache_[here_++] = static_cast<char>(value);
}

void Assembler::word(uint32_t value) { copy({reinterpret_cast<const char*>(&value), sizeof value}); }

void Assembler::copy(ByteView instruction) {
  for (const char part : instruction) byte(part);
}

void Assembler::skip_to(Place place) {
  CHECK(place >= here_ && place <= end_);
  here_ = place;
}

void Assembler::opcode_with_rex(uint16_t opcode, Width width, unsigned reg, Register index, Register base) {
  const uint8_t bits = (width == Width::k64) << 3 | is_high(reg) << 2 | is_high(index) << 1 | is_high(base);
  if (bits != 0) byte(kRex | bits);
  plain(opcode);
}

void Assembler::plain(uint16_t opcode) {
  if (opcode > 0xff) byte(opcode >> 8);
  byte(opcode);
}

void Assembler::with_register(uint16_t opcode, Width width, unsigned reg, Register other) {
  opcode_with_rex(opcode, width, reg, kNoRegister, other);
  byte(fields(kDirect, reg, other));
}

// `trailing` bytes of the instruction follow the operand.
void Assembler::with_memory(uint16_t opcode, Width width, unsigned reg, const Address& address,
                            uint32_t trailing) {
  if (address.segment != Address::Segment::kFlat)
    byte(address.segment == Address::Segment::kFs ? kFsPrefix : kGsPrefix);
  if (address.is_short) byte(kShortAddressPrefix);
  opcode_with_rex(opcode, width, reg, address.index, address.base);
  operand(reg, address, trailing);
}

void Assembler::operand(unsigned reg, const Address& address, uint32_t trailing) {
  int64_t displacement = address.displacement;
  const unsigned scale = std::countr_zero(address.scale);
  const unsigned index = address.index == kNoRegister ? kNoIndex : unsigned{address.index};
  Mode mode = kWordDisplacement;
  if (address.base == kRip) {
    byte(fields(kNoDisplacement, reg, kNoBase));
    displacement -= here_ + int64_t{sizeof(uint32_t)} + trailing;
  } else if (address.base == kNoRegister) {
    byte(fields(kNoDisplacement, reg, kHasSib));
    byte(fields(scale, index, kNoBase));
  } else {
    if (std::in_range<int8_t>(displacement)) mode = kByteDisplacement;
    if (displacement == 0 && address.base % 8 != kNoBase) mode = kNoDisplacement;
    const bool has_sib = address.index != kNoRegister || address.base % 8 == kHasSib;
    byte(fields(mode, reg, has_sib ? kHasSib : unsigned{address.base}));
    if (has_sib) byte(fields(scale, index, address.base));
  }
  CHECK(std::in_range<int32_t>(displacement) || address.is_short);
  if (mode == kByteDisplacement) byte(displacement);
  if (mode == kWordDisplacement) word(displacement);
}

// If there is no third register, that is 0.
void Assembler::vex(uint8_t map, uint8_t form, unsigned reg, unsigned other, unsigned third) {
  byte(kLongVex);
  byte((is_high(reg) ? 0 : kLowReg) | kLowIndex | (is_high(other) ? 0 : kLowBase) | map);
  byte(form | (~third & 15) << 3);
}

void Assembler::with_vex(uint8_t map, uint8_t form, uint8_t opcode, unsigned to, unsigned from,
                         unsigned third) {
  vex(map, form, to, from, third);
  byte(opcode);
  byte(fields(kDirect, to, from));
}

void Assembler::copy_with_operand(const Instruction& instruction, Register base, int32_t displacement) {
  using Escape = Instruction::Layout::Escape;
  constexpr uint8_t kRexIndexAndBase = 3;
  const auto [escape, escape_at, modrm_at, immediate_at] = instruction.layout;
  const ByteView bytes = instruction.bytes;
  const bool had_gs = instruction.operand && instruction.operand->segment == Address::Segment::kGs;
  // Prefixes that do nothing go too, or the instruction might outgrow its 15 bytes.
  for (size_t at = 0; at < escape_at; ++at) {
    const uint8_t prefix = bytes[at];
    const bool is_idle = prefix < kFsPrefix || bytes.find(bytes[at], at + 1) < escape_at;
    const bool makes_address = prefix == kFsPrefix || prefix == kGsPrefix || prefix == kShortAddressPrefix;
    if (!is_idle && !(had_gs && makes_address)) byte(prefix);
  }
  ByteView opcode = bytes.substr(escape_at, modrm_at - escape_at);
  const uint8_t extension = kLowIndex | (is_high(base) ? 0 : kLowBase);
  if (escape == Escape::kNone) {
    if (is_high(base)) byte(kRex | 1);
  } else if (escape == Escape::kRex) {
    byte((opcode[0] & ~kRexIndexAndBase) | is_high(base));
    opcode.remove_prefix(1);
  } else if (escape == Escape::kShortVex) {
    byte(kLongVex);
    byte((opcode[1] & kLowReg) | extension | kMap0f);
    byte(opcode[1] & ~kLowReg);
    opcode.remove_prefix(2);
  } else {
    byte(opcode[0]);
    byte((opcode[1] & ~kLowBase) | extension);
    opcode.remove_prefix(2);
  }
  copy(opcode);
  byte(fields(kWordDisplacement, static_cast<uint8_t>(bytes[modrm_at]) >> 3,
              base));  // EVEX would scale a byte
  word(displacement);
  copy(bytes.substr(immediate_at));
}

void Assembler::move(Register to, Register from, Width width) { with_register(kLoad, width, to, from); }
void Assembler::move_low_word(Register to, Register from) { with_register(kLoadWord, Width::k32, to, from); }
void Assembler::load(Register to, const Address& from, Width width) { with_memory(kLoad, width, to, from); }
void Assembler::load_byte(Register to, const Address& from) { with_memory(kLoadByte, Width::k32, to, from); }
void Assembler::store(const Address& to, Register from) { with_memory(kStore, Width::k64, from, to); }

void Assembler::set(Register to, int64_t value) {
  const bool is_wide = !std::in_range<uint32_t>(value);
  opcode_with_rex(kSet + to % 8, is_wide ? Width::k64 : Width::k32, 0, kNoRegister, to);
  word(value);
  if (is_wide) word(value >> 32);
}

void Assembler::store_32(const Address& to, uint32_t value) {
  with_memory(kStoreConstant, Width::k32, 0, to, sizeof value);
  word(value);
}

void Assembler::load_address(Register to, Address address) {
  if (address.base == kNoRegister && address.index == kNoRegister)
    return set(to, address.is_short ? static_cast<uint32_t>(address.displacement) : address.displacement);
  address.segment = Address::Segment::kFlat;
  with_memory(kLea, Width::k64, to, address);
}

void Assembler::add(Register to, int64_t value) {
  while (value != 0) {
    const int64_t part = std::clamp<int64_t>(value, INT32_MIN, INT32_MAX);
    load_address(to, {to, part});
    value -= part;
  }
}

void Assembler::test(Register which) { with_register(kTest, Width::k64, which, which); }
void Assembler::complement(Register which) { with_register(kUnary, Width::k64, kNotVariant, which); }

void Assembler::rotate_right(Register to, Register from, uint8_t bits) {
  constexpr uint8_t kRorx = 0xf0;
  with_vex(kMap0f3a, kWide | kWithF2, kRorx, to, from);
  byte(bits);
}

void Assembler::shift_right(Register to, Register from, Register bits) {
  constexpr uint8_t kShrx = 0xf7;
  with_vex(kMap0f38, kWide | kWithF2, kShrx, to, from, bits);
}

void Assembler::shift_right_signed(Register to, Register from, Register bits) {
  constexpr uint8_t kSarx = 0xf7;
  with_vex(kMap0f38, kWide | kWithF3, kSarx, to, from, bits);
}

void Assembler::extend_sign(Register to, Register from, unsigned bytes) {
  with_register(bytes == 2 ? kExtendWord : bytes == 4 ? kExtend : kLoad, Width::k64, to, from);
}

void Assembler::extract_bits(Register to, Register from, Register chosen) {
  constexpr uint8_t kPext = 0xf5;
  with_vex(kMap0f38, kWide | kWithF3, kPext, to, chosen, from);
}

void Assembler::store_indices(const Address& to, const Indices& indices) {
  constexpr uint8_t kVmovdqu = 0x7f, kEvex = 0x62, kFirstSixteen = 0x10;
  constexpr ByteView kWholeWithF3 = "\x7e\x48";
  if (indices.kind == Indices::Kind::kVex) {
    vex(kMap0f, kLongVector | kWithF3, indices.source, 0, 0);
  } else {
    byte(kEvex);
    byte((is_high(indices.source % 16) ? 0 : kLowReg) | kLowIndex | kLowBase |
         (indices.source < 16 ? kFirstSixteen : 0) | kMap0f);
    copy(kWholeWithF3);
  }
  byte(kVmovdqu);
  operand(indices.source, to, 0);
}

void Assembler::read_mask(Register to, const Indices& indices) {
  constexpr uint8_t kVmovmsk = 0x50, kKmov = 0x93;
  if (indices.kind == Indices::Kind::kEvex)
    return with_vex(kMap0f, indices.count > 16 ? kWide | kWithF2 : 0, kKmov, to, indices.mask);
  with_vex(kMap0f, kLongVector | (indices.element_bytes == 8 ? kWith66 : 0), kVmovmsk, to, indices.mask);
}

void Assembler::read_fs_base(Register to) {
  byte(kRepeatPrefix);
  with_register(kSegmentBase, Width::k64, 0, to);
}
void Assembler::push(Register from) { opcode_with_rex(kPush + from % 8, Width::k32, 0, kNoRegister, from); }
void Assembler::pop(Register to) { opcode_with_rex(kPop + to % 8, Width::k32, 0, kNoRegister, to); }

void Assembler::nothing(uint32_t bytes) {
  while (--bytes != 0) byte(kShortOperandPrefix);
  plain(kNop);
}

void Assembler::skip_four_bytes() {
  plain(kWideNop);
  byte(fields(kWordDisplacement, 0, kRax));
}

// The first is taken for an index byte.
void Assembler::skip_five_bytes() {
  plain(kWideNop);
  byte(fields(kWordDisplacement, 0, kRsp));
}

void Assembler::raise_invalid() { plain(kUd2); }
void Assembler::raise_forbidden() { plain(kHlt); }
void Assembler::return_to_caller() { plain(kRet); }
void Assembler::jump_to(Register target) { with_register(kIndirect, Width::k32, kJumpVariant, target); }
void Assembler::jump_through(const Address& pointer) {
  with_memory(kIndirect, Width::k32, kJumpVariant, pointer);
}

void Assembler::jump(Place target, Condition condition) {
  constexpr int64_t kShortJumpBytes = 2;
  if (!std::in_range<int8_t>(target - (here_ + kShortJumpBytes))) return aim(open_jump(condition), target);
  aim(open_short(condition == Condition::kAlways ? kShortJmp : kShortBranch + static_cast<int>(condition)),
      target);
}

void Assembler::jump_if_rcx_is_zero(Place target, Width width) { aim(jump_if_rcx_is_zero(width), target); }

Assembler::ShortJump Assembler::open_short(uint8_t opcode) {
  byte(opcode);
  byte(0);
  return ShortJump{here_};
}

Assembler::ShortJump Assembler::short_jump() { return open_short(kShortJmp); }

Assembler::ShortJump Assembler::jump_if_rcx_is_zero(Width width) {
  if (width == Width::k32) byte(kShortAddressPrefix);
  return open_short(kJrcxz);
}

Assembler::ShortJump Assembler::copy_short_jump(ByteView instruction) {
  copy(instruction);
  return ShortJump{here_};
}

void Assembler::aim(ShortJump jump, Place target) {
  const auto end = static_cast<Place>(jump);
  CHECK(std::in_range<int8_t>(int64_t{target} - end));
  cache_[end - 1] = static_cast<char>(target - end);
}

// Both makers promise that code which is changed within one aligned quadword is fetched whole, old or new.
Assembler::Jump Assembler::open(uint16_t opcode, bool may_change) {
  const uint32_t within = (here_ + (opcode > 0xff ? 2 : 1)) % sizeof(uint64_t);
  if (may_change && within > sizeof(uint32_t)) nothing(sizeof(uint64_t) - within);
  plain(opcode);
  word(0);
  return Jump{here_};
}

Assembler::Jump Assembler::open_jump(Condition condition, bool may_change) {
  return open(condition == Condition::kAlways ? kJmp : kBranch + static_cast<int>(condition), may_change);
}

Assembler::Jump Assembler::open_call(bool may_change) { return open(kCall, may_change); }

void Assembler::aim(Jump jump, Place target) {
  const auto end = static_cast<Place>(jump);
  // One store, after all that came before. It may be unaligned, so no atomic type will do.
  asm volatile("movl %1, (%0)" : : "r"(cache_ + end - sizeof(uint32_t)), "r"(target - end) : "memory");
}

}  // namespace slowlight::translate
