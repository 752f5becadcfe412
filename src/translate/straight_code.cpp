#include "translate/straight_code.hpp"

#include <utility>

#include "base/check.hpp"
#include "translate/masks.hpp"

namespace slowlight::translate {
namespace {

using Segment = Address::Segment;
using Width = Assembler::Width;

// Fits a Site, and a one-byte displacement.
constexpr int kUncountedMax = 120;

Cause cause_of(const Access& access) { return access.writes ? Cause::kStrayWrite : Cause::kStrayRead; }

// The real GS base belongs to the checks.
Bytes bytes_to_run(const Instruction& instruction) {
  constexpr char kFsPrefix = 0x64, kGsPrefix = 0x65;
  Bytes bytes(instruction.bytes);
  std::replace(bytes.begin(), bytes.begin() + instruction.gs_prefixes_end, kGsPrefix, kFsPrefix);
  return bytes;
}

}  // namespace

void StraightCode::add_site(uint32_t offset, Cause cause, int uncounted, int16_t displacement) {
  Site site{.offset = offset, .displacement = displacement, .uncounted = static_cast<int8_t>(uncounted)};
  site.cause = cause;
  site.is_r10_lent = is_r10_lent_;
  site.borrowed = borrowed_ == kNoRegister ? Site::kNoRegister : borrowed_ % 8;
  output_.add_site(site);
}

void StraightCode::mark(const Instruction& instruction, int counted) {
  add_site(instruction.offset, Cause::kInstruction, uncounted_ - counted);
}

void StraightCode::settle(int more) {
  if (std::exchange(is_r10_changed_, false)) code_.store(slot::kR10, kR10);
  if (std::exchange(is_r10_lent_, false)) code_.load(kCount, slot::kCount);
  code_.add(kCount, std::exchange(uncounted_, 0) + more);
  scratch_ = Scratch::kFree;
}

void StraightCode::count_ahead(size_t instructions) {
  const int ahead = static_cast<int>(std::min<size_t>(instructions, kUncountedMax));
  settle(ahead);
  uncounted_ = -ahead;
}

void StraightCode::lend_r10() {
  if (std::exchange(is_r10_lent_, true)) return;
  code_.store(slot::kCount, kCount);
  code_.load(kR10, slot::kR10);
}

void StraightCode::load_r11() {
  if (std::exchange(scratch_, Scratch::kGuests) != Scratch::kGuests) code_.load(kR11, slot::kR11);
}

void StraightCode::load_origin() {
  if (std::exchange(scratch_, Scratch::kOrigin) != Scratch::kOrigin) code_.load(kScratch, slot::kOrigin);
}

void StraightCode::provide_registers(const Instruction& instruction) {
  if (instruction.uses(kR10)) lend_r10();
  if (instruction.read.has(kR11)) load_r11();
}

void StraightCode::borrow_for(const Instruction& instruction) {
  // r13 stands in for rbp, through which a wild access would raise SIGBUS.
  constexpr Register kCandidates[] = {kRsi, kRdi, kRbx, kRdx, kRcx, kRax, kR13};
  const Register* unused =
      std::ranges::find_if(kCandidates, [&](Register one) { return !instruction.uses(one); });
  CHECK(unused != std::end(kCandidates) && borrowed_ == kNoRegister);
  borrowed_ = *unused;
  code_.store(slot::kSpill, borrowed_);
}

void StraightCode::give_back() {
  if (borrowed_ != kNoRegister) code_.load(std::exchange(borrowed_, kNoRegister), slot::kSpill);
}

void StraightCode::load_address(Register to, int64_t offset) { compute(to, {kRip, offset}); }

// Without its segment.
void StraightCode::compute(Register to, const Address& address) {
  if (address.base == kRip) {
    code_.load(to, slot::kOrigin);
    code_.add(to, address.displacement);
    if (address.is_short) code_.move(to, to, Width::k32);
  } else {
    if (address.base == kR11 || address.index == kR11) load_r11();
    code_.load_address(to, address);
  }
  if (to == kScratch) scratch_ = Scratch::kFree;
}

// Into a borrowed register.
void StraightCode::compute_with_segment(const Instruction& instruction, const Address& address) {
  borrow_for(instruction);
  compute(borrowed_, address);
  address.segment == Segment::kFs ? code_.read_fs_base(kScratch) : code_.load(kScratch, slot::kGsBase);
  scratch_ = Scratch::kFree;
  code_.load_address(borrowed_, {.base = kScratch, .index = borrowed_});
}

bool StraightCode::is_safe(const Address& address) const {
  if (address.is_short) return false;
  if (address.segment == Segment::kFs) {
    return !piece_.style().checks_fs && address.base == kNoRegister && address.index == kNoRegister &&
           address.displacement > -Bounds::kReachBytes && address.displacement < Bounds::kReachBytes;
  }
  if (address.base != kRip || address.segment != Segment::kFlat) return bounds_.covers(address);
  const int64_t reach = piece_.style().is_clear ? int64_t{translation::kClearBytes} : Bounds::kReachBytes;
  return address.displacement > -reach && address.displacement < std::ssize(piece_.text()) + reach;
}

// kScratch has the address, rotated by kGranuleBits.
void StraightCode::probe(const Instruction& instruction, Cause cause, int16_t displacement) {
  add_site(instruction.offset, cause, uncounted_, displacement);
  write_probe(code_);
  scratch_ = Scratch::kFree;
}

void StraightCode::secure_stack(uint32_t offset) {
  if (!piece_.style().is_confined || piece_.style().is_step || bounds_.suits_label()) return;
  code_.rotate_right(kScratch, kRsp, kGranuleBits);
  add_site(offset, Cause::kStrayStack, uncounted_);
  write_probe(code_);
  scratch_ = Scratch::kFree;
  bounds_.note_check(kRsp);
}

// The address without its indices, and those, go to State. Then rcx is free to add them and to test the mask.
void StraightCode::check_each(const Instruction& instruction, const Access& access) {
  const auto& [address, writes, indices] = access;
  const bool is_bit = indices.kind == Indices::Kind::kBitNumber;
  compute(kScratch, address);
  code_.store(slot::kSecondSpill, kScratch);
  if (is_bit && indices.source == kR11) load_r11();
  is_bit ? code_.store(slot::kIndices, Register{indices.source})
         : code_.store_indices(slot::kIndices, indices);
  code_.store(slot::kSpill, borrowed_ = kRcx);
  for (int64_t i = 0; i < indices.count; ++i) {
    std::optional<Assembler::ShortJump> is_left_out;
    if (!is_bit) {
      code_.read_mask(kRcx, indices);
      code_.set(kScratch, 1 << i);
      code_.extract_bits(kRcx, kRcx, kScratch);
      is_left_out = code_.jump_if_rcx_is_zero();
    }
    code_.load(kRcx, {kRip, slot::kIndices.displacement + i * indices.bytes},
               indices.bytes == 8 ? Width::k64 : Width::k32);
    code_.extend_sign(kRcx, kRcx, indices.bytes);
    if (is_bit) {
      code_.set(kScratch, std::countr_zero(8U * indices.bytes));
      code_.shift_right_signed(kRcx, kRcx, kScratch);
    }
    code_.load(kScratch, slot::kSecondSpill);
    code_.load_address(kScratch,
                       {kScratch, 0, kRcx, is_bit ? indices.bytes : address.scale, address.is_short});
    if (address.segment != Segment::kFlat) {
      address.segment == Segment::kFs ? code_.read_fs_base(kRcx) : code_.load(kRcx, slot::kGsBase);
      code_.load_address(kScratch, {.base = kScratch, .index = kRcx});
    }
    code_.rotate_right(kScratch, kScratch, kGranuleBits);
    probe(instruction, cause_of(access));
    if (is_left_out) code_.land(*is_left_out);
  }
  give_back();
}

// With any lane chosen its start is enough, since the guard is longer than a vector.
void StraightCode::check_masked(const Instruction& instruction, const Access& access, const Indices& lanes) {
  const bool is_flat = access.address.segment == Segment::kFlat;
  is_flat ? compute(kScratch, access.address) : compute_with_segment(instruction, access.address);
  code_.store(slot::kSecondSpill, is_flat ? kScratch : borrowed_);
  give_back();
  code_.store(slot::kSpill, borrowed_ = kRcx);
  code_.read_mask(kRcx, lanes);
  code_.set(kScratch, static_cast<int64_t>(UINT64_MAX >> (64 - lanes.count)));
  code_.extract_bits(kRcx, kRcx, kScratch);
  const Assembler::ShortJump is_empty = code_.jump_if_rcx_is_zero();
  code_.load(kScratch, slot::kSecondSpill);
  code_.rotate_right(kScratch, kScratch, kGranuleBits);
  probe(instruction, cause_of(access));
  code_.land(is_empty);
  give_back();
}

void StraightCode::check(const Instruction& instruction, const Access& access) {
  if (access.indices.kind != Indices::Kind::kNone) return check_each(instruction, access);
  const Address& address = access.address;
  if (is_safe(address)) return;
  if (const auto lanes = mask_of(instruction)) return check_masked(instruction, access, *lanes);
  Register probed = kScratch;
  int16_t displacement = 0;
  if (Bounds::is_near_base(address)) {
    if (address.base == kR11) load_r11();
    probed = address.base;
    displacement = static_cast<int16_t>(address.displacement);
    bounds_.note_check(probed);
  } else if (address.segment == Segment::kFlat) {
    compute(kScratch, address);
  } else {
    compute_with_segment(instruction, address);
    probed = borrowed_;
  }
  code_.rotate_right(kScratch, probed, kGranuleBits);
  give_back();
  probe(instruction, cause_of(access), displacement);
}

void StraightCode::check_accesses(const Instruction& instruction) {
  if (!piece_.style().is_confined) return;
  if (instruction.uses(kR10)) lend_r10();
  if (instruction.action == Action::kWriteFsBase && !piece_.style().checks_fs) {
    provide_registers(instruction);
    code_.move(kScratch, instruction.named, instruction.is_wide ? Width::k64 : Width::k32);
    code_.rotate_right(kScratch, kScratch, kGranuleBits);
    probe(instruction, Cause::kStrayFsBase);
  }
  for (const Access& access : instruction.accesses()) check(instruction, access);
}

// What stands in for an operand that is relative to rip or GS.
std::optional<Address> StraightCode::replace_operand(const Instruction& instruction) {
  if (!instruction.operand || instruction.borrows_fs()) return std::nullopt;
  Address address = *instruction.operand;
  if (address.segment == Segment::kGs) {
    if (instruction.uses(kR10)) lend_r10();
    compute_with_segment(instruction, address);
    return Address{borrowed_};
  }
  if (address.base != kRip) return std::nullopt;
  if (instruction.read.has(kR11) || instruction.names_high_byte ||
      !std::in_range<int32_t>(address.displacement)) {
    borrow_for(instruction);
    load_address(borrowed_, std::exchange(address.displacement, 0));
    address.base = borrowed_;
  } else {
    load_origin();
    address.base = kScratch;
  }
  return address;
}

void StraightCode::load_target(const Instruction& instruction) {
  const std::optional<Address> replaced = replace_operand(instruction);
  provide_registers(instruction);
  mark(instruction);
  instruction.operand ? code_.load(kScratch, replaced.value_or(*instruction.operand))
                      : code_.move(kScratch, instruction.named);
  scratch_ = Scratch::kFree;
  give_back();
}

void StraightCode::copy(const Instruction& instruction) {
  const std::optional<Address> replaced = replace_operand(instruction);
  provide_registers(instruction);
  mark(instruction);
  replaced
      ? code_.copy_with_operand(instruction, replaced->base, static_cast<int32_t>(replaced->displacement))
      : code_.copy(bytes_to_run(instruction));
  give_back();
}

// Its repetitions are counted ahead, and those that it has not made are taken back.
void StraightCode::repeat(const Instruction& instruction) {
  settle();
  if (piece_.style().is_confined) {
    // Its start is enough, since it runs into the guard before it can leave the window.
    const Bounds before = bounds_;
    const Assembler::ShortJump is_empty = code_.jump_if_rcx_is_zero();
    check_accesses(instruction);
    code_.land(is_empty);
    bounds_ = before;
  }
  if (!instruction.counts_repetitions()) return copy(instruction);
  const auto count_rcx = [&] {
    code_.set(kScratch, instruction.copies_bytes() ? translation::kBytesShift : 0);
    code_.shift_right(kScratch, kRcx, kScratch);
  };
  count_rcx();
  code_.load_address(kCount, {.base = kCount, .index = kScratch});
  add_site(instruction.offset, instruction.copies_bytes() ? Cause::kCopying : Cause::kRepeating, uncounted_);
  code_.copy(bytes_to_run(instruction));
  count_rcx();
  code_.complement(kScratch);
  code_.load_address(kCount, {kCount, 1, kScratch});
}

void StraightCode::write(const Instruction& instruction) {
  const Width width = instruction.is_wide ? Width::k64 : Width::k32;
  if (instruction.action == Action::kReadGsBase) {
    provide_registers(instruction);
    code_.load(instruction.named, slot::kGsBase, width);
  } else if (instruction.action == Action::kWriteGsBase) {
    provide_registers(instruction);
    code_.move(kScratch, instruction.named, width);
    scratch_ = Scratch::kFree;
    code_.store(slot::kGsBase, kScratch);
  } else if (instruction.action == Action::kRepeated) {
    repeat(instruction);
  } else if (instruction.constant_at != 0 && piece_.style().is_step) {  // see Reply::fixed_bytes
    provide_registers(instruction);
    load_origin();
    code_.load(instruction.named, {kScratch, instruction.constant_at}, width);
  } else if (instruction.action != Action::kNothing) {
    check_accesses(instruction);
    copy(instruction);
  }

  if (instruction.written.has(kR11)) {
    code_.store(slot::kR11, kR11);
    scratch_ = Scratch::kGuests;
  }
  is_r10_changed_ |= instruction.written.has(kR10);
  bounds_.follow(instruction);
  ++uncounted_;
  if (instruction.action == Action::kPopFlags) {  // the trap comes after one more instruction
    add_site(instruction.end(), Cause::kTrapFlag, uncounted_);
    code_.nothing();
    code_.nothing();
  }
  if (uncounted_ >= kUncountedMax) settle();
}

}  // namespace slowlight::translate
