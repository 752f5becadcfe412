#include "translate/scan.hpp"

#include <algorithm>

#include "translate/effect.hpp"

namespace slowlight::translate {
namespace {

constexpr size_t kInstructionsMax = 512;

// A fragment goes on past a jump or return if an earlier jump leads at most this far ahead of itself. That
// saves the guest a trip to the worker, and keeps a function's code in its own order.
constexpr int64_t kLookAheadBytes = 256;

// Returns false if it touches memory in a way that no note can tell.
bool add_note(Instruction& instruction) {
  using contract::Effect, contract::Operand;
  if (instruction.access_count == 0 && !instruction.operand) return true;
  const Effect effect = effect_of(instruction.bytes);
  if (effect.kind == Effect::Kind::kAddress) return true;
  if (effect.kind == Effect::Kind::kUnknown ||
      (effect.kind == Effect::Kind::kOpaque && !instruction.operand) || effect.numbers_bit ||
      effect.holds_state || effect.indices.count != 0)
    return false;
  translation::Note note{.offset = instruction.offset, .length = instruction.end() - instruction.offset};
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || (note.count != 0 && operand == note.operands[note.count - 1])) continue;
    if (note.count == std::size(note.operands) || operand.bytes == 0) return false;
    note.operands[note.count++] = operand;
  }
  if (note.count != instruction.access_count) return false;
  if (note.count != 0) instruction.note = note;
  return true;
}

bool is_odd(Action action) {
  return action == Action::kPopFlags || action == Action::kRepeated || action == Action::kSyscall ||
         action == Action::kStop || action >= Action::kRefuse;
}

Instruction read_instruction(const Piece& piece, uint32_t offset) {
  const Style& style = piece.style();
  Instruction instruction = decode(piece.text(), offset);
  const bool is_told = !(style.notes_accesses || style.orders_accesses) || add_note(instruction);
  const bool is_stepped = (instruction.borrows_fs() && !style.is_step) ||
                          (style.notes_accesses && (!is_told || is_odd(instruction.action)));
  return is_stepped ? Instruction{offset, instruction.bytes, Action::kRefuse, Stop::kToStep} : instruction;
}

}  // namespace

std::vector<Instruction> scan(const Piece& piece, uint32_t offset) {
  std::vector<Instruction> instructions;
  for (int64_t reach = offset;;) {
    const Instruction& last = instructions.emplace_back(read_instruction(piece, offset));
    offset = last.end();
    if (last.jumps_directly() && last.target < offset + kLookAheadBytes) reach = std::max(reach, last.target);
    if ((!last.goes_on() && offset > reach) || !piece.contains(offset) || piece.label_at(offset) != 0 ||
        instructions.size() >= kInstructionsMax + last.comes_back())
      return instructions;
  }
}

}  // namespace slowlight::translate
