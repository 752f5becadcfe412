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

uint8_t bytes_of(unsigned shift, unsigned bits) { return mask_of(bits / 8) << shift / 8; }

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

void Slopes::begin(Registers& registers, bool is_alone) {
  registers_ = &registers;
  is_alone_ = is_alone;
  rounds_ = UINT64_MAX;
  r11_has_flags_ = notes_reads_ = are_flags_spoilt_ = is_parity_steady_ = false;
  read_words_.resize(0);
  sourced_cells_ = 0;
  std::ranges::fill(hints_, 0);
  save_lanes();
  cells_.resize(kFixed);
  for (size_t i = 0; i < kFixed; ++i) {
    uint64_t* place = i < kRegisters ? &registers.encoded(i) : &lanes_[i - kRegisters];
    cells_[i] = {place, *place};
  }
}

void Slopes::assume() {
  if (is_alone_) save_lanes();
  for (Cell& cell : cells()) {
    const uint64_t slope = *cell.place - cell.start;
    cell = {cell.place, *cell.place, slope, slope};
  }
  curves_.clear();
  if (is_alone_) read_words_.clear();
  sourced_cells_ = is_alone_ && notes_reads_ ? cells_.size() : 0;
  for (Cell& cell : cells().first(sourced_cells_)) {
    read_words_.push_back({cell.place, 0});
    if (cell.slope == 0) cell.source = read_words_.size();
  }
  began_so_ = r11_has_flags_;
  if (r11_has_flags_) cells_[kR11].assumed = cells_[kR11].slope = 0;
  start_flags_ = registers_->flags;
  start_vectors_ = present_vectors(is_alone_);
}

void Slopes::assume_again(Registers& registers, bool notes_reads) {
  Vector<Cell> known(arena());
  known.append(cells_.data(), cells_.size());
  begin(registers, is_alone_);
  notes_reads_ = notes_reads;
  while (cells_.size() < known.size() && !has_failed())
    word_cell(reinterpret_cast<uint64_t>(known[cells_.size()].place), true);
  for (size_t i = 0; i < cells_.size(); ++i) cells_[i].start -= known[i].assumed;
  after_call();
  assume();
}

uint64_t Slopes::conclude() {
  require(!current.host->rdma || !current.host->rdma->has_touched_watched());
  if (r11_has_flags_) cells_[kR11].start = registers_->r11;
  if (is_alone_) save_lanes();
  for (size_t own = 0; Cell & cell : cells()) {
    const bool has_own = ++own <= sourced_cells_;
    if (cell.is_live && !(has_own && cell.source == own)) {  // it is not back in its place
      add_uses(cell.source, 1);
      add_uses(has_own ? own : 0, 1);
    }
    if (is_alone_ && !cell.is_live) cell = {cell.place, *cell.place};
    if (cell.curve != 0) write_cell(cell, 0, 64, held({*cell.place, 0, cell.curve}));
    require(cell.bent == 0 && cell.slope == cell.assumed && *cell.place == cell.start + cell.slope);
  }
  const VectorState vectors = present_vectors(is_alone_);
  require(r11_has_flags_ == began_so_ && ((registers_->flags ^ start_flags_) & ~kParityAndHalfCarry) == 0 &&
          !are_flags_spoilt_ && memcmp(&vectors, &start_vectors_, sizeof vectors) == 0);
  return rounds_;
}

void Slopes::advance(uint64_t rounds) {
  for (Cell& cell : cells()) {
    *cell.place += rounds * cell.slope;
    cell.start += rounds * cell.slope;
  }
  if (std::ranges::any_of(cells().subspan(kRegisters, kLanes), &Cell::slope)) load_lanes();
}

bool Slopes::writes_what_is_used_by(const Slopes& other) const {
  return std::ranges::any_of(cells().subspan(kFixed), [&](const Cell& written) {
    return std::ranges::count(other.cells_, written.place, &Cell::place) != 0 ||
           std::ranges::count(other.read_words_, written.place, &ReadWord::place) != 0;
  });
}

Slopes::Cell& Slopes::register_cell(unsigned number) {
  require(number != kR11 || !r11_has_flags_);
  return cells_[number];
}

// Shared memory may have a second address, and a round that changes code is not the same as the next.
Slopes::Cell* Slopes::word_cell(uint64_t address, bool is_written) {
  const size_t words_max = is_alone_ ? 1024 : 240;
  if (Rdma* rdma = current.host->rdma) rdma->watch(address & -kWordBytes, kWordBytes);
  auto* place = reinterpret_cast<uint64_t*>(address & -kWordBytes);
  uint16_t& hint = hints_[address / kWordBytes % std::size(hints_)];
  for (size_t at = hint; at >= kFixed; --at) {
    if (cells_[at].place == place) return &cells_[at];
  }
  if (!is_written) return nullptr;
  const Mapping* mapping = current.space->find(address);
  require(cells_.size() < kFixed + words_max && mapping &&
          (!mapping->shared || is_shared_with_none(*mapping, address)) &&
          !(mapping->protection & PROT_EXEC) && may_write(GuestPtr<void>(address), 1));
  if (has_failed()) return nullptr;
  hint = cells_.size();
  cells_.push_back({.place = place, .start = *place, .is_live = true});  // it may have been read already
  return &cells_.back();
}

Slopes::Value Slopes::read_cell(Cell& cell, unsigned shift, unsigned bits) {
  const uint8_t bytes = bytes_of(shift, bits);
  cell.is_live |= (bytes & ~cell.written) != 0;
  add_uses(cell.source, 1);
  if (cell.source != 0 && bits == 64) return {.now = *cell.place, .source = cell.source};
  if (cell.curve != 0 && shift == 0) return low_bits({*cell.place, 0, cell.curve}, bits);
  if (cell.curve != 0) write_cell(cell, 0, 64, held({*cell.place, 0, cell.curve}));
  require((bytes & cell.bent) == 0);
  return cell.slope == 0 ? Value{*cell.place >> shift & mask_of(bits)}
                         : field({*cell.place, cell.slope}, shift, bits);
}

void Slopes::write_cell(Cell& cell, unsigned shift, unsigned bits, Value value) {
  const uint8_t bytes = bytes_of(shift, bits);
  cell.written |= bytes;
  cell.bent &= ~bytes;
  if (bits != 64) add_uses(cell.source, 1);
  cell.source = bits == 64 && value.is_steady() ? value.source : 0;
  cell.curve = bits == 64 ? value.curve : 0;
  if (cell.curve != 0) cell.bent = bytes;
  cell.slope =
      bits == 64
          ? value.slope
          : cell.slope +
                ((low_bits(held(value), bits).slope - field({*cell.place, cell.slope}, shift, bits).slope)
                 << shift);
}

void Slopes::spoil(const Operand& general_register) {
  write(general_register, {});
  cells_[general_register.base].bent = bytes_of(0, 64);
}

void Slopes::keep_within(Value value, uint64_t least, uint64_t most) {
  if (value.is_steady()) return;
  require(value.now >= least && value.now <= most);
  if (value.curve != 0) {
    curves_.note_range(value.curve, least, most);
    if (!has_failed()) rounds_ = curves_.rounds_within(value.curve, rounds_, least, most);
    return;
  }
  const bool rises = static_cast<int64_t>(value.slope) > 0;
  rounds_ = std::min(rounds_, rises ? (most - value.now) / value.slope : (value.now - least) / -value.slope);
}

// With zeros above, so they must not wrap.
Slopes::Value Slopes::low_bits(Value value, unsigned bits) {
  if (bits >= 64) return value;
  if (value.now > mask_of(bits)) value = held(value);
  const Value low{value.now & mask_of(bits), static_cast<uint64_t>(signed_from(value.slope, bits)),
                  value.curve};
  keep_within(low, 0, mask_of(bits));
  return low;
}

Slopes::Value Slopes::field(Value value, unsigned shift, unsigned bits) {
  const Value up_to = low_bits(value, shift + bits), below = low_bits(value, shift);
  return low_bits({up_to.now >> shift, (up_to.slope - below.slope) >> shift}, bits);
}

// Extended by that sign.
Slopes::Value Slopes::with_steady_sign(Value value, unsigned bits) {
  const uint64_t positive_max = mask_of(bits - 1);
  if (value.curve != 0 && value.now != 0 && value.now + positive_max <= 2 * positive_max) {
    value.now <= positive_max ? keep_within(value, 1, positive_max)
                              : keep_within(value, -positive_max, UINT64_MAX);
    return value;
  }
  value = low_bits(held(value), bits);
  value.now > positive_max ? keep_within(value, positive_max + 1, mask_of(bits))
                           : keep_within(value, 1, positive_max);
  return {static_cast<uint64_t>(signed_from(value.now, bits)), value.slope};
}

Slopes::Value Slopes::address_of(const Operand& operand, bool may_bend) {
  const auto part = [&](uint8_t number) -> Value {
    if (number >= Operand::kRip) return {number == Operand::kRip ? next_rip_ : 0};
    return read_cell(register_cell(number), 0, 64);
  };
  const Value base = part(operand.base), index = part(operand.index);
  if ((base.curve | index.curve) != 0) {
    if (const auto sum = may_bend ? sum_with_curve(base, index, operand) : std::nullopt) return *sum;
    held(base);
    held(index);
  }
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
    Cell* cell = word_cell(at, false);
    if (!cell && notes_reads_) value.source = note_read(at);
    if (bytes != kWordBytes || part != bytes) value.source = 0;
    if (!cell) continue;
    const Value found = read_cell(*cell, at % kWordBytes * 8, part * 8);
    if (part == bytes) return found;
    require_steady(found);
  }
  return value;
}

void Slopes::store(uint64_t address, size_t bytes, Value value) {
  if (address % kWordBytes + bytes > kWordBytes) value = held(value);
  for (uint64_t at = address, part = 0; at < address + bytes; at += part) {
    part = std::min(address + bytes - at, kWordBytes - at % kWordBytes);
    if (Cell* cell = word_cell(at, true)) write_cell(*cell, at % kWordBytes * 8, part * 8, value);
    require(value.slope == 0 || part == bytes);
  }
}

Slopes::Value Slopes::read(const Operand& operand) {
  if (operand.is_memory()) return load(place_of(operand), operand.bytes);
  if (operand.kind == Operand::Kind::kNone || operand.kind == Operand::Kind::kConstant)
    return {static_cast<uint64_t>(operand.number)};
  return read_cell(register_cell(operand.base), operand.kind == Operand::Kind::kHighByte ? 8 : 0,
                   operand.bytes * 8);
}

void Slopes::write(const Operand& operand, Value value) {
  if (operand.kind == Operand::Kind::kNone) return;
  if (operand.is_memory()) return store(place_of(operand), operand.bytes, value);
  if (operand.bytes < 4)
    return write_cell(register_cell(operand.base), operand.kind == Operand::Kind::kHighByte ? 8 : 0,
                      operand.bytes * 8, value);
  write_cell(cells_[operand.base], 0, 64, low_bits(value, operand.bytes * 8));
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
  if (effect.kind == Effect::Kind::kAddress) return address_of(effect.operands[1], true);
  const unsigned bits = effect.operands[1].bytes * 8;
  Value first = read(effect.operands[1]), second = read(effect.operands[2]);
  const Operand& target = effect.operands[0];
  if (effect.kind == Effect::Kind::kMove && first.source != 0 && target.bytes == kWordBytes &&
      (target.is_memory() ? place_of(target) % kWordBytes == 0 : target.kind == Operand::Kind::kRegister))
    add_uses(first.source, -1);
  const bool compares = effect.kind == Effect::Kind::kSubtract && target.kind == Operand::Kind::kNone;
  if (compares && (first.source | second.source) != 0 && (first.curve | second.curve) != 0)
    return compare_with_word(first, second);
  if (effect.kind == Effect::Kind::kMove || (first.is_steady() && second.is_steady())) return first;
  if (effect.kind == Effect::Kind::kChoose)
    return holds(effect.condition, registers_->flags) ? second : first;
  if (effect.kind == Effect::Kind::kExtendSign) return with_steady_sign(first, bits);
  first = with_steady_sign(first, bits);
  second = with_steady_sign(second, bits);
  if (!first.is_steady() && !second.is_steady()) second = held(second);
  if ((first.curve | second.curve) != 0 && (first.slope | second.slope) == 0) {
    if (const auto bent = combine_with_curve(effect.kind, first, second))
      return with_steady_sign(*bent, bits);
  }
  first = held(first);
  second = held(second);
  if ((first.slope | second.slope) == 0) return {};
  return with_steady_sign(combine(effect.kind, first, second, bits), bits);
}

void Slopes::follow(const Effect& effect, uint64_t next_rip) {
  next_rip_ = next_rip;
  require(effect.kind > Effect::Kind::kOpaque && (!effect.tests_parity || is_parity_steady_) &&
          !(effect.tests_flags && are_flags_spoilt_));
  const bool is_branch =
      (effect.tests_flags || effect.tests_parity) && effect.operands[0].kind == Operand::Kind::kNone;
  is_parity_steady_ =
      (is_alone_ && effect.detail.low == Effect::Formula::kCompareDouble) ||
      (is_parity_steady_ && (is_branch || effect.kind == Effect::Kind::kMove) && !effect.replaces_flags);
  are_flags_spoilt_ &= !effect.replaces_flags;
  if (effect.kind > Effect::Kind::kOther) return write(effect.operands[0], compute(effect));
  if (is_alone_ && follow_detail(effect)) return;
  for (const Operand& operand : effect.operands) {
    if (operand.is_memory()) place_of(operand);  // before a register of its address loses a slope
    if (operand.is_read) require_steady(read(operand));
    // Where it does not write after all, it leaves the upper half too.
    if (operand.is_read && operand.is_written && operand.kind == Operand::Kind::kRegister)
      require_steady(operand.base);
  }
  for (const Operand& operand : effect.operands) {
    if (operand.is_written) write(operand, {});
  }
}

void Slopes::require_steady(unsigned register_number) {
  require_steady(read_cell(register_cell(register_number), 0, 64));
}

void Slopes::require_steady(uint64_t address, size_t bytes) { require_steady(load(address, bytes)); }

void Slopes::after_call() {
  for (const unsigned number : {kRcx, kR11}) write_cell(cells_[number], 0, 64, {});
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
