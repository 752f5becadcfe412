#include "translate/routines.hpp"

#include "base/check.hpp"

namespace slowlight::translate {
namespace {

using Width = Assembler::Width;
using Entry = translation::Directory::Entry;

constexpr int kReturnPadBytes = 5;

class RoutineWriter {
 public:
  explicit RoutineWriter(Output& output) : output_(output), code_(output.code) {}

  Routines write() {
    add_site(Cause::kInstruction);
    write_leaving();
    write_entering();
    Routines routines{};
    write_stops(routines);
    write_jumps(routines);
    routines.computed_step = write_computed_step();
    write_return(routines);
    routines.syscall = code_.here();
    code_.store(slot::kAfterCall, kScratch);
    give_back_r10();
    code_.jump_through(slot::kOnSyscall);
    code_.skip_to(translation::kHeaderOffset);
    code_.skip_to(translation::kHeaderOffset + contract::kPageBytes);
    output_.publish_sites();
    return routines;
  }

  Lookups write_for(translation::Piece piece, uint32_t bytes, const Lookups& elsewhere) {
    Lookups lookups{};
    code_.align(kExitsBytes);
    lookups.computed_jump = begin_lookup(write_exits());
    look_up_within(piece, bytes, elsewhere.computed_jump, 0);
    code_.jump_to(kScratch);

    lookups.return_by_stack = begin_lookup(write_exits());
    look_up_within(piece, bytes, elsewhere.return_by_stack, -kReturnPadBytes);
    return_to_pad();
    return lookups;
  }

 private:
  // Where a lookup goes that ends in a stop. They lie just before it, in reach of a short jump.
  struct Exits {
    Place miss, spent;
  };

  void add_site(Cause cause) {
    Site site{.borrowed = Site::kNoRegister};
    site.cause = cause;
    output_.add_site(site);
  }

  void take_r10() {
    code_.store(slot::kR10, kCount);
    code_.load(kCount, slot::kCount);
  }

  void give_back_r10() {
    code_.store(slot::kCount, kCount);
    code_.load(kCount, slot::kR10);
  }

  void save_target() {
    code_.store(slot::kRip, kScratch);
    code_.store(slot::kSpill, kRcx);
  }

  Place write_reason(Stop why, Place next) {
    const Place start = code_.here();
    code_.store_32(slot::kStop, static_cast<uint32_t>(why));
    code_.jump(next);
    return start;
  }

  void write_leaving() {
    CHECK(code_.here() == kUnspillAndLeave);
    code_.load(kRcx, slot::kSpill);
    give_back_r10();
    code_.load(kScratch, slot::kR11);
    code_.jump_through(slot::kOnStop);
  }

  void write_stops(Routines& routines) {
    const Place at_offset = code_.here();
    code_.store(slot::kSpill, kRcx);
    code_.load(kRcx, slot::kOrigin);
    code_.load_address(kScratch, {.base = kScratch, .index = kRcx});
    code_.store(slot::kRip, kScratch);
    code_.jump(kUnspillAndLeave);
    for (uint32_t why = 0; why < translation::kStopCount; ++why)
      routines.stops[why] = write_reason(Stop{why}, at_offset);
  }

  Exits write_exits() {
    const Exits exits{write_reason(Stop::kMiss, kUnspillAndLeave),
                      write_reason(Stop::kBudget, kUnspillAndLeave)};
    code_.align(kExitsBytes);
    return exits;
  }

  Exits write_exits_before(uint64_t address) {
    code_.skip_to(address - translation::kCacheAddress - kExitsBytes);
    const Exits exits = write_exits();
    CHECK(translation::kCacheAddress + code_.here() == address);
    return exits;
  }

  void probe_stack() {
    code_.rotate_right(kScratch, kRsp, kGranuleBits);
    add_site(Cause::kStrayStack);
    write_probe(code_);
    add_site(Cause::kInstruction);
  }

  void write_entering() {
    Exits exits = write_exits_before(translation::kEnter);
    take_r10();
    code_.store(slot::kR11, kScratch);
    probe_stack();
    code_.load(kScratch, slot::kRip);
    save_target();
    look_up(exits, 0);
    code_.jump_to(kScratch);

    code_.skip_to(translation::kEnterAtRcx - translation::kCacheAddress);
    take_r10();
    code_.store(slot::kR11, kScratch);
    code_.store(slot::kRip, kRcx);
    probe_stack();
    code_.jump_through(slot::kAfterCall);

    code_.skip_to(translation::kEnterStep - translation::kCacheAddress);
    take_r10();
    code_.store(slot::kR11, kScratch);
    code_.load(kScratch, slot::kRip);
    code_.store(slot::kOrigin, kScratch);
    code_.jump_through(slot::kStep);

    exits = write_exits_before(translation::kLookUpRcx);
    code_.move(kScratch, kRcx);
    code_.store(slot::kSpill, kRcx);
    look_up(exits, 0);
    code_.jump_to(kScratch);
  }

  // After save_target(), turns the guest's address in kScratch into that of its entry, plus `shift`, and sets
  // the origin.
  void look_up(const Exits& exits, int shift) {
    static_assert(translation::Directory::kEntries == 1 << 16 && sizeof(Entry) == 2 * 8);
    code_.store(slot::kSecondSpill, kRax);
    code_.set(kRcx, std::countr_zero(contract::kPageBytes));
    code_.shift_right(kRcx, kScratch, kRcx);
    code_.move_low_word(kRax, kRcx);
    code_.load_address(kRax, {.base = kRax, .index = kRax});
    code_.load(kScratch, slot::kDirectory);
    code_.load_address(kScratch, {.base = kScratch, .index = kRax, .scale = 8});
    code_.load(kRax, {kScratch, offsetof(Entry, not_page)});
    code_.load_address(kRcx, {.base = kRcx, .displacement = 1, .index = kRax});
    code_.load(kRax, slot::kSecondSpill);
    const Place miss = jump_unless_rcx_is_zero(exits.miss);
    code_.load(kRax, {kScratch, offsetof(Entry, piece)}, Width::k32);
    code_.load(kRcx, {kScratch, offsetof(Entry, minus_origin)}, Width::k32);
    code_.load(kScratch, slot::kRip);
    code_.load_address(kRcx, {.base = kScratch, .index = kRcx, .is_short = true});
    code_.load_address(kRax, {.base = kRax, .index = kRcx});
    code_.complement(kRcx);
    code_.load_address(kScratch, {.base = kScratch, .displacement = 1, .index = kRcx});
    code_.store(slot::kOrigin, kScratch);
    code_.move(kScratch, kRax);
    code_.load(kRax, slot::kSecondSpill);
    code_.set(kRcx, static_cast<int64_t>(translation::map_address({})));
    read_map(miss, shift);
  }

  // Likewise if it lies in the running piece. That needs no directory, which is each host's own and so cold.
  void look_up_within(translation::Piece piece, uint32_t bytes, Place elsewhere, int shift) {
    code_.load(kRcx, slot::kOrigin);
    code_.complement(kRcx);
    code_.load_address(kScratch, {.base = kScratch, .displacement = 1, .index = kRcx});
    code_.set(kRcx, std::countr_zero(Output::map_words(bytes)));
    code_.shift_right(kRcx, kScratch, kRcx);
    const Assembler::ShortJump within = code_.jump_if_rcx_is_zero();
    const Place miss = code_.here();
    code_.load(kScratch, slot::kRip);
    code_.jump(elsewhere);
    code_.land(within);
    code_.set(kRcx, static_cast<int64_t>(translation::map_address(piece)));
    read_map(miss, shift);
  }

  // Returns a place nearby that jumps there too.
  Place jump_unless_rcx_is_zero(Place target) {
    const Assembler::ShortJump is_zero = code_.jump_if_rcx_is_zero();
    const Place jump = code_.here();
    code_.jump(target);
    code_.land(is_zero);
    return jump;
  }

  // Of which rcx has the address, and kScratch the index.
  void read_map(Place miss, int shift) {
    code_.load(kRcx, {.base = kRcx, .index = kScratch, .scale = sizeof(Place)}, Width::k32);
    code_.jump_if_rcx_is_zero(miss);
    code_.load_address(kScratch, {kRip, shift});
    code_.load_address(kScratch, {.base = kScratch, .index = kRcx});
    code_.load(kRcx, slot::kSpill);
  }

  void return_to_pad() {
    add_site(Cause::kReturn);
    code_.push(kScratch);
    code_.load(kScratch, slot::kRip);
    code_.return_to_caller();
  }

  Place begin_lookup(const Exits& exits) {
    const Place start = code_.here();
    save_target();
    code_.rotate_right(kRcx, kCount, 32);
    code_.jump_if_rcx_is_zero(exits.spent, Width::k32);
    return start;
  }

  void write_jumps(Routines& routines) {
    Exits exits = write_exits();
    routines.go_on = code_.here();
    save_target();
    look_up(exits, 0);
    code_.jump_to(kScratch);

    exits = write_exits();
    routines.anywhere.computed_jump = begin_lookup(exits);
    routines.elsewhere.computed_jump = code_.here();
    look_up(exits, 0);
    code_.jump_to(kScratch);
  }

  Place write_computed_step() {
    const Place start = begin_lookup(write_exits());
    write_reason(Stop::kStepped, kUnspillAndLeave);
    return start;
  }

  void write_return(Routines& routines) {
    const Exits exits = write_exits();
    routines.anywhere.return_by_stack = begin_lookup(exits);
    routines.elsewhere.return_by_stack = code_.here();
    look_up(exits, -kReturnPadBytes);
    return_to_pad();
  }

  static constexpr Place kUnspillAndLeave = 0;
  static constexpr uint32_t kExitsBytes = 32;

  Output& output_;
  Assembler& code_;
};

}  // namespace

void Routines::write_stop(Assembler& code, Stop why, int64_t offset) const {
  code.set(kScratch, offset);
  code.jump(stops[static_cast<uint32_t>(why)]);
}

void Routines::write_syscall(Assembler& code, bool lands_next) const {
  constexpr Place kBytes = 12, kLookUp = translation::kLookUpRcx - translation::kCacheAddress;
  const Place end = code.here() + kBytes;
  code.load_address(kScratch, {kRip, lands_next ? end + kReturnPadBytes : kLookUp});
  code.aim(code.open_jump(Condition::kAlways), syscall);
  CHECK(code.here() == end);
}

void write_probe(Assembler& code) {
  code.load_byte(kScratch, {.base = kScratch, .is_short = true, .segment = Address::Segment::kGs});
}

Routines write_routines(Output& output) { return RoutineWriter(output).write(); }

void write_call_pad(Assembler& code) { code.store({kRsp}, kScratch); }

void clear_rcx_if_negative(Assembler& code, Register number) {
  code.rotate_right(kRcx, number, 48);
  code.complement(kRcx);
  code.move_low_word(kRcx, kRcx);
}

Assembler::ShortJump write_budget_test(Assembler& code) {
  code.move(kScratch, kRcx);
  code.rotate_right(kRcx, kCount, 32);
  const Assembler::ShortJump is_spent = code.jump_if_rcx_is_zero(Width::k32);
  code.move(kRcx, kScratch);
  return is_spent;
}

Assembler::Jump jump_if_spent(Assembler& code) {
  const Assembler::ShortJump is_spent = write_budget_test(code);
  code.skip_five_bytes();
  code.land(is_spent);
  return code.open_jump(Condition::kAlways);
}

Lookups write_lookups(Output& output, const Routines& routines, translation::Piece piece, uint32_t bytes) {
  return RoutineWriter(output).write_for(piece, bytes, routines.elsewhere);
}

Place write_landing(Assembler& code) {
  const Place entry = code.here() + kReturnPadBytes;
  code.store({kRsp, -8}, kScratch);
  CHECK(code.here() == entry);
  return entry;
}

}  // namespace slowlight::translate
