// The code that all translations share: entering, leaving, and finding the translation of an address.
#pragma once

#include "translate/output.hpp"

namespace slowlight::translate {

// Each takes the guest's next address in kScratch, and stops if the budget is spent.
struct Lookups {
  Place computed_jump;
  Place return_by_stack;  // from which it has just been popped
};

struct Routines {
  Lookups anywhere;
  Lookups elsewhere;  // where a piece's own go on, if they have not found it
  // These take it likewise.
  Place go_on;          // without regard to the budget
  Place computed_step;  // stops there

  // These take it as an offset in the running piece.
  std::array<Place, translation::kStopCount> stops;

  Place syscall;  // takes it in rcx, and State::after_call in kScratch

  // With the next address in rcx. `lands_next` says that the landing for that is written next.
  void write_syscall(Assembler& code, bool lands_next) const;
  void write_stop(Assembler& code, Stop why, int64_t offset) const;
};

// At the start of an empty cache.
Routines write_routines(Output& output);

// Quicker ones, for a piece whose transfers mostly stay within it.
Lookups write_lookups(Output& output, const Routines& routines, translation::Piece piece, uint32_t bytes);

// Of the address that kScratch has, rotated right by kGranuleBits.
inline constexpr uint8_t kGranuleBits = std::countr_zero(translation::kGranuleBytes);
void write_probe(Assembler& code);

// Real calls and returns keep the CPU's predictions right. Each passes a translated address through the
// guest's stack, and the *pad* that it lands on puts the guest's own there instead, from kScratch.
void write_call_pad(Assembler& code);  // four bytes

// Where lookups arrive: a return's pad, and then the entry for the map.
Place write_landing(Assembler& code);

void clear_rcx_if_negative(Assembler& code, Register number);

// Only jrcxz can test the count without changing a flag. These jump if the budget is spent, with the guest's
// rcx in the scratch register. Until then they take no branch.
Assembler::ShortJump write_budget_test(Assembler& code);
Assembler::Jump jump_if_spent(Assembler& code);

}  // namespace slowlight::translate
