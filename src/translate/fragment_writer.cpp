#include "translate/fragment_writer.hpp"

#include <map>
#include <utility>

#include "translate/scan.hpp"
#include "translate/straight_code.hpp"

namespace slowlight::translate {
namespace {

constexpr uint32_t kAlignmentBytes = 16;

class FragmentWriter {
 public:
  FragmentWriter(Output& output, const Routines& routines, const Piece& piece, uint32_t offset)
      : output_(output),
        code_(output.code),
        routines_(routines),
        piece_(piece),
        is_step_(piece.style().is_step),
        instructions_(scan(piece, offset)),
        straight_(output, piece) {}

  Fragment write() {
    find_labels();
    write_start();
    bool is_entry = false;
    for (const Instruction& instruction : instructions_) {
      if (is_entry) write_entry(instruction.offset);
      if (labels_.contains(instruction.offset)) write_label(instruction.offset);
      if (is_watched(instruction)) write_watch(instruction);
      if (starts_block(instruction)) straight_.count_ahead(block_length(instruction));
      if (decides_loop(instruction)) test_budget_before(instruction);
      instruction.transfers() ? write_transfer(instruction) : straight_.write(instruction);
      is_entry = instruction.comes_back();
      if (falls_into_label(instruction)) straight_.secure_stack(instruction.end());
    }
    write_end();
    for (const auto& [jump, target] : forward_jumps_) code_.aim(jump, labels_.at(target));
    for (const Detour& detour : detours_) write_detour(detour);
    for (const auto& [jump, call] : spent_calls_) write_spent_call(jump, *call);
    fragment_.code_end = code_.here();
    return std::move(fragment_);
  }

 private:
  // The rest of a transfer that needs a lookup, which is written behind the fragment.
  struct Detour {
    Assembler::Jump jump;
    bool is_call;
    int64_t target;
    const Instruction* computed = nullptr;  // then the target is in State::rip
  };

  void find_labels() {
    const auto add = [&](int64_t offset) {
      if (std::ranges::binary_search(instructions_, offset, {}, &Instruction::offset)) labels_[offset] = 0;
    };
    add(instructions_.front().offset);
    for (const Instruction& instruction : instructions_) {
      if (instruction.jumps_directly()) add(instruction.target);
      if (is_watched(instruction)) add(instruction.offset);
      if (instruction.comes_back() || !instruction.goes_on()) add(instruction.end());
    }
  }

  bool is_watched(const Instruction& instruction) const {
    return instruction.note || (piece_.style().orders_accesses && instruction.access_count != 0);
  }

  bool is_last(const Instruction& instruction) const { return &instruction == &instructions_.back(); }

  bool falls_into_label(const Instruction& instruction) const {
    return instruction.goes_on() && !instruction.comes_back() &&
           (is_last(instruction) || labels_.contains(instruction.end()));
  }

  bool starts_block(const Instruction& instruction) const {
    return labels_.contains(instruction.offset) || (&instruction)[-1].transfers();
  }

  size_t block_length(const Instruction& first) const {
    const auto starts = [&](const Instruction& next) { return starts_block(next); };
    return std::find_if(&first + 1, &instructions_.back() + 1, starts) - &first;
  }

  void write_start() {
    const Instruction &first = instructions_.front(), &last = instructions_.back();
    fragment_.begin = first.offset;
    // What could not be decoded may change with bytes that the piece has yet to get.
    fragment_.end = last.end() + (last.end() == piece_.text().size() ? 1 : 0);
    code_.align(kAlignmentBytes);
    fragment_.code_begin = code_.here();
    straight_.mark(first);
    write_entry(first.offset);
    code_.skip_four_bytes();
    fragment_.call_pad = code_.here();
    write_call_pad(code_);
  }

  void write_entry(uint32_t offset) { fragment_.entries.push_back({offset, write_landing(code_)}); }

  void write_label(uint32_t offset) {
    straight_.settle();
    straight_.forget();
    labels_[offset] = code_.here();
    fragment_.labels.push_back({offset, code_.here()});
  }

  void write_end() {
    const Instruction& last = instructions_.back();
    if (!last.goes_on()) return;
    if (last.comes_back()) {
      // Its return is predicted only if the map leads here, and not to the label that ended the fragment.
      const bool has_called = !fragment_.calls.empty() && fragment_.calls.back().offset == last.offset;
      if (!has_called || !piece_.contains(last.end()) || piece_.label_at(last.end()) == 0) return;
      write_entry(last.end());
    }
    straight_.settle();
    go_to(last.end(), Condition::kAlways);
  }

  void write_transfer(const Instruction& instruction) {
    if (instruction.jumps_directly() || instruction.action == Action::kComputedJump)
      straight_.secure_stack(instruction.offset);
    switch (instruction.action) {
      case Action::kRepeated:
        return repeat(instruction);
      case Action::kBranch:
      case Action::kJump:
        straight_.settle(1);
        return jump(instruction);
      case Action::kCountBranch:
        return count_branch(instruction);
      case Action::kCall:
      case Action::kComputedCall:
        return call(instruction);
      case Action::kComputedJump:
        straight_.check_accesses(instruction);
        straight_.load_target(instruction);
        straight_.settle(1);
        note_transfer(instruction, 0);
        return computed_jump(instruction);
      case Action::kReturn:
        return return_to_caller(instruction);
      case Action::kSyscall:
        straight_.settle(1);
        straight_.load_address(kRcx, instruction.end());
        return routines_.write_syscall(code_, !is_last(instruction));
      case Action::kStop:
        straight_.settle(1);
        if (instruction.stop == Stop::kEmulate) describe(instruction.emulated);
        return routines_.write_stop(
            code_, instruction.stop,
            instruction.stop == Stop::kEmulate ? instruction.offset : instruction.end());
      case Action::kRefuse:
        straight_.settle();
        return routines_.write_stop(code_, instruction.stop, instruction.offset);
      default:
        straight_.settle();
        straight_.mark(instruction);
        return instruction.action == Action::kInvalid ? code_.raise_invalid() : code_.raise_forbidden();
    }
  }

  void describe(const contract::Emulated& emulated) {
    code_.store_32(slot::kEmulated, output_.stubs.here());
    output_.stubs.copy({reinterpret_cast<const char*>(&emulated), sizeof emulated});
  }

  void note_transfer(const Instruction& instruction, int popped_bytes) {
    using translation::LastTransfer;
    const int words =
        popped_bytes % 8 == 0 ? std::min(popped_bytes / 8, LastTransfer::kTooMany) : LastTransfer::kTooMany;
    code_.store_32(slot::kLastTransfer, std::bit_cast<uint32_t>(LastTransfer{instruction.offset, words}));
  }

  // At its label, where the guest can come back.
  void write_watch(const Instruction& access) {
    if (!piece_.style().orders_accesses) return write_note(*access.note);
    code_.move(kScratch, kRcx);
    code_.load(kRcx, slot::kAccessLead);
    code_.load_address(kRcx, {.base = kRcx, .index = kCount});
    if (!access.note) return stop_unless_negative(kRcx, Stop::kAccess, access.offset);
    clear_rcx_if_negative(code_, kRcx);
    const Assembler::ShortJump goes_on = code_.jump_if_rcx_is_zero();
    code_.move(kRcx, kScratch);
    write_note(*access.note, goes_on);
  }

  void write_note(translation::Note note, std::optional<Assembler::ShortJump> goes_on = std::nullopt) {
    output_.stubs.align(alignof(translation::Note));
    code_.set(kScratch, output_.stubs.here());
    code_.jump_through(slot::kOnNote);
    if (goes_on) {
      code_.land(*goes_on);
      code_.move(kRcx, kScratch);
    }
    note.resume = code_.here();
    output_.stubs.copy({reinterpret_cast<const char*>(&note), sizeof note});
  }

  void stop_if_long(const Instruction& copy) {
    straight_.settle();
    code_.move(kScratch, kRcx);
    code_.set(kRcx, std::countr_zero(translation::kCopyPart));
    code_.shift_right(kRcx, kScratch, kRcx);
    stop_unless_rcx_is_zero(Stop::kToStep, copy.offset);
  }

  // It may leave the count beyond the 32 bits that other tests allow for.
  void repeat(const Instruction& instruction) {
    if (piece_.style().stops_at_copies && instruction.counts_repetitions() &&
        instruction.all_accesses[0].writes)
      stop_if_long(instruction);
    straight_.write(instruction);
    straight_.settle();
    code_.move(kScratch, kRcx);
    stop_unless_negative(kCount, Stop::kBudget, instruction.end());
  }

  // For these two, the guest's rcx is in the scratch register.
  void stop_unless_negative(Register number, Stop why, int64_t offset) {
    clear_rcx_if_negative(code_, number);
    stop_unless_rcx_is_zero(why, offset);
  }

  void stop_unless_rcx_is_zero(Stop why, int64_t offset) {
    const Assembler::ShortJump goes_on = code_.jump_if_rcx_is_zero();
    code_.move(kRcx, kScratch);
    stop_if(Condition::kAlways, why, offset);
    code_.land(goes_on);
    code_.move(kRcx, kScratch);
  }

  void stop_if(Condition condition, Stop why, int64_t offset) {
    code_.jump(output_.stubs.here(), condition);
    routines_.write_stop(output_.stubs, why, offset);
  }

  bool may_be_aimed_again(uint32_t target) const {
    return piece_.may_change() || piece_.label_at(target) == 0;
  }

  void go_to(int64_t target, Condition condition) {
    if (is_step_) return stop_if(condition, Stop::kStepped, target);
    if (!piece_.contains(target)) return detours_.push_back({code_.open_jump(condition), false, target});
    const auto offset = static_cast<uint32_t>(target);
    const auto label = labels_.find(offset);
    if (label == labels_.end()) {
      fragment_.links.push_back({code_.open_jump(condition, may_be_aimed_again(offset)), offset, false});
    } else if (label->second == 0) {
      forward_jumps_.emplace_back(code_.open_jump(condition), offset);
    } else {
      code_.jump(label->second, condition);
    }
  }

  // Whether it sets the flags for a backward branch, which is reached in no other way.
  bool decides_loop(const Instruction& instruction) const {
    if (!instruction.replaces_flags || instruction.uses(kR10) || instruction.uses(kR11) ||
        instruction.written.has(kRsp) || is_last(instruction))
      return false;
    const Instruction& branch = (&instruction)[1];
    return branch.action == Action::kBranch && branch.target <= branch.offset &&
           !labels_.contains(branch.offset);
  }

  // Here nothing can see the flags. If the budget is spent, copies of both instructions run in a stub.
  void test_budget_before(const Instruction& comparison) {
    const Instruction& branch = (&comparison)[1];
    Assembler& stubs = output_.stubs;
    straight_.secure_stack(comparison.offset);
    straight_.count_ahead(2);
    const Place stop = stubs.here();
    routines_.write_stop(stubs, Stop::kBudget, branch.target);
    code_.test(kCount);
    code_.jump(stubs.here(), Condition::kNotNegative);
    stubs.copy(comparison.bytes);
    stubs.jump(stop, branch.condition);
    out_of_loop_ = stubs.open_jump(Condition::kAlways);
  }

  void jump(const Instruction& instruction) {
    if (const auto out_of_loop = std::exchange(out_of_loop_, std::nullopt)) {
      go_to(instruction.target, instruction.condition);
      return output_.stubs.aim(*out_of_loop, code_.here());
    }
    if (instruction.target > instruction.offset) return go_to(instruction.target, instruction.condition);
    const Assembler::ShortJump is_spent = write_budget_test(code_);
    go_to(instruction.target, instruction.condition);
    code_.land(is_spent);
    code_.move(kRcx, kScratch);
    stop_if(instruction.condition, Stop::kBudget, instruction.target);
  }

  void count_branch(const Instruction& instruction) {
    straight_.settle(1);
    straight_.forget();
    const Assembler::ShortJump taken = code_.copy_short_jump(instruction.bytes);
    const Assembler::ShortJump not_taken = code_.short_jump();
    code_.land(taken);
    jump(instruction);
    code_.land(not_taken);
  }

  void computed_jump(const Instruction& instruction) {
    const bool is_import = instruction.operand && instruction.operand->base == kRip;
    const Lookups& lookups = is_import ? routines_.anywhere : piece_.lookups();
    code_.jump(is_step_ ? routines_.computed_step : lookups.computed_jump);
  }

  void write_spent_call(Assembler::Jump jump, const Instruction& call) {
    code_.aim(jump, code_.here());
    code_.move(kRcx, kScratch);
    straight_.load_address(kScratch, call.end());
    straight_.mark(call, 1);
    code_.push(kScratch);
    routines_.write_stop(code_, Stop::kBudget, call.target);
  }

  void call(const Instruction& instruction) {
    const bool is_computed = instruction.action == Action::kComputedCall;
    straight_.check_accesses(instruction);
    if (is_computed) {
      straight_.load_target(instruction);
      code_.store(slot::kRip, kScratch);
      note_transfer(instruction, -8);
    }
    straight_.settle(1);
    if (const Place written = piece_.call_at(instruction.offset)) return code_.jump(written);
    fragment_.calls.push_back({instruction.offset, code_.here()});
    if (!is_computed && instruction.target <= instruction.offset)
      spent_calls_.emplace_back(jump_if_spent(code_), &instruction);
    straight_.load_address(kScratch, instruction.end());
    straight_.mark(instruction, 1);
    if (is_computed) {
      detours_.push_back({code_.open_call(), true, 0, &instruction});
    } else if (is_step_ || !piece_.contains(instruction.target)) {
      detours_.push_back({code_.open_call(), true, instruction.target});
    } else {
      const auto target = static_cast<uint32_t>(instruction.target);
      fragment_.links.push_back({code_.open_call(may_be_aimed_again(target)), target, true});
    }
  }

  void return_to_caller(const Instruction& instruction) {
    straight_.check_accesses(instruction);
    straight_.settle(1);
    straight_.mark(instruction, 1);
    code_.pop(kScratch);
    note_transfer(instruction, 8 + instruction.released_bytes);
    if (!is_step_ && instruction.released_bytes == 0) return code_.jump(piece_.lookups().return_by_stack);
    code_.add(kRsp, instruction.released_bytes);
    // It leaves, and has its stack probed as it enters again.
    if (8 + instruction.released_bytes > Bounds::kStackSlackBytes) return code_.jump(routines_.computed_step);
    computed_jump(instruction);
  }

  void write_detour(const Detour& detour) {
    code_.aim(detour.jump, code_.here());
    if (detour.is_call) write_call_pad(code_);
    if (detour.computed) {
      code_.load(kScratch, slot::kRip);
      computed_jump(*detour.computed);
    } else if (is_step_) {
      routines_.write_stop(code_, Stop::kStepped, detour.target);
    } else {
      straight_.load_address(kScratch, detour.target);
      code_.jump(routines_.go_on);
    }
  }

  Output& output_;
  Assembler& code_;
  const Routines& routines_;
  const Piece& piece_;
  const bool is_step_;
  const std::vector<Instruction> instructions_;
  StraightCode straight_;
  Fragment fragment_;
  std::map<uint32_t, Place> labels_;  // 0 until it is written
  std::vector<std::pair<Assembler::Jump, uint32_t>> forward_jumps_;
  std::vector<Detour> detours_;
  std::vector<std::pair<Assembler::Jump, const Instruction*>> spent_calls_;
  std::optional<Assembler::Jump> out_of_loop_;  // from test_budget_before() until its branch is written
};

}  // namespace

Fragment write_fragment(Output& output, const Routines& routines, const Piece& piece, uint32_t offset) {
  return FragmentWriter(output, routines, piece, offset).write();
}

}  // namespace slowlight::translate
