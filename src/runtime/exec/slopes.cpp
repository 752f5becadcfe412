#include "runtime/exec/slopes.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/fs/node_file.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/rdma.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

constexpr unsigned kRax = 0, kRcx = 1, kR11 = 11;
constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kParityAndHalfCarry = 0x14;

uint64_t mask_of(unsigned bits) { return bits == 0 ? 0 : ~uint64_t{0} >> (64 - bits); }

int64_t signed_from(uint64_t value, unsigned bits) {
  return bits == 0 ? 0 : static_cast<int64_t>(value << (64 - bits)) >> (64 - bits);
}

bool holds(uint8_t condition, uint64_t flags) {
  const bool carry = flags & 1, zero = flags >> 6 & 1, sign = flags >> 7 & 1, overflow = flags >> 11 & 1;
  const bool tests[] = {
      overflow, carry, zero, carry || zero, sign, false, sign != overflow, zero || sign != overflow};
  return tests[condition / 2] != (condition % 2 != 0);
}

VectorState present_vectors() {
  VectorState vectors{};
  vectors.save();
  vectors.normalize();
  return vectors;
}

// DPDK keeps all its state in shared mappings of scratch files, which mostly nothing else maps.
bool is_shared_with_none(const Mapping& mapping, uint64_t address) {
  const Node* file = node_of(mapping.file);
  if (!file || file->zone != Zone::kScratch || current.host->rdma) return false;
  const uint64_t offset = mapping.offset + (address - mapping.begin);
  size_t views = 0;
  for (const AddressSpace& space : this_host().spaces) {
    for (const Mapping& view : space.mappings())
      views += offset - view.offset < view.bytes() && node_of(view.file) == file;
  }
  return views == 1;
}

}  // namespace

void Slopes::begin(Registers& registers) {
  registers_ = &registers;
  rounds_ = UINT64_MAX;
  r11_has_flags_ = notes_reads_ = false;
  read_words_.resize(0);
  for (count_ = 0; count_ < kRegisters; ++count_)
    cells_[count_] = {&registers.encoded(count_), registers.encoded(count_)};
}

void Slopes::assume() {
  for (Cell& cell : cells()) cell.assumed = cell.slope = *cell.place - std::exchange(cell.start, *cell.place);
  began_so_ = r11_has_flags_;
  if (r11_has_flags_) cells_[kR11].assumed = cells_[kR11].slope = 0;
  start_flags_ = registers_->flags;
  start_vectors_ = present_vectors();
}

void Slopes::assume_again(Registers& registers) {
  const size_t count = count_;
  uint64_t slopes[kRegisters + kWordsMax];
  for (size_t i = 0; i < count; ++i) slopes[i] = cells_[i].assumed;
  begin(registers);
  while (count_ < count && !has_failed()) word_cell(reinterpret_cast<uint64_t>(cells_[count_].place), true);
  for (size_t i = 0; i < count_; ++i) cells_[i].start -= slopes[i];
  after_call();
  assume();
}

uint64_t Slopes::conclude() {
  require(!current.host->rdma || !current.host->rdma->has_touched_watched());
  if (r11_has_flags_) cells_[kR11].start = registers_->r11;
  for (const Cell& cell : cells())
    require(cell.slope == cell.assumed && *cell.place == cell.start + cell.slope);
  const VectorState vectors = present_vectors();
  require(r11_has_flags_ == began_so_ && ((registers_->flags ^ start_flags_) & ~kParityAndHalfCarry) == 0 &&
          memcmp(&vectors, &start_vectors_, sizeof vectors) == 0);
  return rounds_;
}

void Slopes::advance(uint64_t rounds) {
  for (Cell& cell : cells()) {
    *cell.place += rounds * cell.slope;
    cell.start += rounds * cell.slope;
  }
}

bool Slopes::writes_what_is_used_by(const Slopes& other) const {
  return std::any_of(cells_ + kRegisters, cells_ + count_, [&](const Cell& written) {
    return std::ranges::count(other.cells_, other.cells_ + other.count_, written.place, &Cell::place) != 0 ||
           std::ranges::count(other.read_words_, written.place) != 0;
  });
}

Slopes::Cell& Slopes::register_cell(unsigned number) {
  require(number != kR11 || !r11_has_flags_);
  return cells_[number];
}

// Shared memory may have a second address, and a round that changes code is not the same as the next.
Slopes::Cell* Slopes::word_cell(uint64_t address, bool is_written) {
  if (Rdma* rdma = current.host->rdma) rdma->watch(address & -kWordBytes, kWordBytes);
  auto* place = reinterpret_cast<uint64_t*>(address & -kWordBytes);
  const std::span<Cell> words = cells().subspan(kRegisters);
  if (const auto known = std::ranges::find(words, place, &Cell::place); known != words.end()) return &*known;
  if (!is_written) {
    if (notes_reads_ && std::ranges::count(read_words_, place) == 0) read_words_.push_back(place);
    return nullptr;
  }
  const Mapping* mapping = current.space->find(address);
  require(count_ < std::size(cells_) && mapping &&
          (!mapping->shared || is_shared_with_none(*mapping, address)) &&
          !(mapping->protection & PROT_EXEC) && may_write(GuestPtr<void>(address), 1));
  return has_failed() ? nullptr : &(cells_[count_++] = {place, *place});
}

void Slopes::keep_within(Value value, uint64_t least, uint64_t most) {
  if (value.slope == 0) return;
  require(value.now >= least && value.now <= most);
  const bool rises = static_cast<int64_t>(value.slope) > 0;
  rounds_ = std::min(rounds_, rises ? (most - value.now) / value.slope : (value.now - least) / -value.slope);
}

// With zeros above, so they must not wrap.
Slopes::Value Slopes::low_bits(Value value, unsigned bits) {
  if (bits >= 64) return value;
  const Value low{value.now & mask_of(bits), static_cast<uint64_t>(signed_from(value.slope, bits))};
  keep_within(low, 0, mask_of(bits));
  return low;
}

Slopes::Value Slopes::field(Value value, unsigned shift, unsigned bits) {
  const Value up_to = low_bits(value, shift + bits), below = low_bits(value, shift);
  return low_bits({up_to.now >> shift, (up_to.slope - below.slope) >> shift}, bits);
}

// Extended by that sign.
Slopes::Value Slopes::with_steady_sign(Value value, unsigned bits) {
  value = low_bits(value, bits);
  const uint64_t positive_max = mask_of(bits - 1);
  value.now > positive_max ? keep_within(value, positive_max + 1, mask_of(bits))
                           : keep_within(value, 1, positive_max);
  return {static_cast<uint64_t>(signed_from(value.now, bits)), value.slope};
}

void Slopes::set_field(Cell& cell, unsigned shift, unsigned bits, Value value) {
  cell.slope += (low_bits(value, bits).slope - field({*cell.place, cell.slope}, shift, bits).slope) << shift;
}

Slopes::Value Slopes::address_of(const Operand& operand) {
  const auto part = [&](uint8_t number) -> Value {
    if (number >= Operand::kRip) return {number == Operand::kRip ? next_rip_ : 0};
    return {*register_cell(number).place, cells_[number].slope};
  };
  const Value base = part(operand.base), index = part(operand.index);
  return {base.now + index.now * operand.scale + operand.number, base.slope + index.slope * operand.scale};
}

uint64_t Slopes::place_of(const Operand& operand) {
  require(address_of(operand).slope == 0);
  return operand_address(operand, next_rip_, *registers_);
}

// Only what lies within one word can have a slope.
Slopes::Value Slopes::load(uint64_t address, size_t bytes) {
  Value value;
  require(copy_from_guest(&value.now, GuestPtr<const void>(address), std::min(bytes, kWordBytes)));
  for (uint64_t at = address, part = 0; at < address + bytes; at += part) {
    part = std::min(address + bytes - at, kWordBytes - at % kWordBytes);
    if (const Cell* cell = word_cell(at, false))
      value.slope = field({*cell->place, cell->slope}, at % kWordBytes * 8, part * 8).slope;
    require(value.slope == 0 || part == bytes);
  }
  return value;
}

void Slopes::store(uint64_t address, size_t bytes, Value value) {
  for (uint64_t at = address, part = 0; at < address + bytes; at += part) {
    part = std::min(address + bytes - at, kWordBytes - at % kWordBytes);
    if (Cell* cell = word_cell(at, true)) set_field(*cell, at % kWordBytes * 8, part * 8, value);
    require(value.slope == 0 || part == bytes);
  }
}

Slopes::Value Slopes::read(const Operand& operand) {
  if (operand.is_memory()) return load(place_of(operand), operand.bytes);
  if (operand.kind == Operand::Kind::kNone || operand.kind == Operand::Kind::kConstant)
    return {static_cast<uint64_t>(operand.number)};
  const Cell& cell = register_cell(operand.base);
  return field({*cell.place, cell.slope}, operand.kind == Operand::Kind::kHighByte ? 8 : 0,
               operand.bytes * 8);
}

void Slopes::write(const Operand& operand, Value value) {
  if (operand.kind == Operand::Kind::kNone) return;
  if (operand.is_memory()) return store(place_of(operand), operand.bytes, value);
  if (operand.bytes < 4)
    return set_field(register_cell(operand.base), operand.kind == Operand::Kind::kHighByte ? 8 : 0,
                     operand.bytes * 8, value);
  cells_[operand.base].slope = low_bits(value, operand.bytes * 8).slope;
  r11_has_flags_ &= operand.base != kR11;
}

// Both are extended by their signs, and one at least has a slope.
Slopes::Value Slopes::combine(Effect::Kind kind, Value first, Value second, unsigned bits) {
  if (kind == Effect::Kind::kAdd) return {first.now + second.now, first.slope + second.slope};
  if (kind == Effect::Kind::kSubtract) return {first.now - second.now, first.slope - second.slope};
  if (first.slope == 0) std::swap(first, second);
  require(second.slope == 0);
  if (kind == Effect::Kind::kAnd) {
    require((second.now & (second.now + 1)) == 0);
    return low_bits(first, std::countr_one(second.now));
  }
  if (kind == Effect::Kind::kOr) {  // only as it joins the halves of rdtsc's result
    keep_within(first, 0, mask_of(std::countr_zero(second.now)));
    return {first.now | second.now, first.slope};
  }
  const auto scale = [&](uint64_t factor) {
    int64_t product = 0;
    require(
        !__builtin_mul_overflow(static_cast<int64_t>(factor), static_cast<int64_t>(second.now), &product) &&
        product == signed_from(product, bits));
    return static_cast<uint64_t>(product);
  };
  return {scale(first.now), scale(first.slope)};
}

Slopes::Value Slopes::compute(const Effect& effect) {
  if (effect.kind == Effect::Kind::kAddress) return address_of(effect.operands[1]);
  const unsigned bits = effect.operands[1].bytes * 8;
  const Value first = read(effect.operands[1]), second = read(effect.operands[2]);
  if (effect.kind == Effect::Kind::kMove || (first.slope | second.slope) == 0) return first;
  if (effect.kind == Effect::Kind::kChoose)
    return holds(effect.condition, registers_->flags) ? second : first;
  if (effect.kind == Effect::Kind::kExtendSign) return with_steady_sign(first, bits);
  return with_steady_sign(
      combine(effect.kind, with_steady_sign(first, bits), with_steady_sign(second, bits), bits), bits);
}

void Slopes::follow(const Effect& effect, uint64_t next_rip) {
  next_rip_ = next_rip;
  require(effect.kind > Effect::Kind::kOpaque && !effect.tests_parity);
  if (effect.kind > Effect::Kind::kOther) return write(effect.operands[0], compute(effect));
  for (const Operand& operand : effect.operands) {
    if (operand.is_memory()) place_of(operand);  // before a register of its address loses a slope
    if (operand.is_read) require(read(operand).slope == 0);
    // Where it does not write after all, it leaves the upper half too.
    if (operand.is_read && operand.is_written && operand.kind == Operand::Kind::kRegister)
      require_steady(operand.base);
  }
  for (const Operand& operand : effect.operands) {
    if (operand.is_written) write(operand, {});
  }
}

void Slopes::require_steady(unsigned register_number) { require(register_cell(register_number).slope == 0); }

void Slopes::require_steady(uint64_t address, size_t bytes) { require(load(address, bytes).slope == 0); }

void Slopes::after_call() {
  cells_[kRcx].slope = cells_[kR11].slope = 0;
  r11_has_flags_ = true;
}

void Slopes::will_store(uint64_t address, uint64_t value, uint64_t slope, uint64_t limit) {
  keep_within({value, slope}, 0, limit - 1);
  store(address, kWordBytes, {value, slope});
}

void Slopes::has_counter_in_eax(uint64_t slope) {
  keep_within({registers_->rax, slope}, 0, UINT32_MAX);
  cells_[kRax].slope = slope;
}

}  // namespace slowlight::runtime
