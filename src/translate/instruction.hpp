// All that the translator needs to know of one of the guest's instructions.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "contract/translation.hpp"
#include "translate/operands.hpp"

namespace slowlight::translate {

namespace translation = contract::translation;
using translation::Stop;

enum class Action : uint8_t {
  kPlain,
  kNothing,
  kPopFlags,
  kWriteFsBase,  // these three with Instruction::named
  kReadGsBase,
  kWriteGsBase,
  // The rest may transfer control.
  kRepeated,  // a string instruction, which touches nothing if rcx is 0, and may spend the budget
  kBranch,
  kCountBranch,  // jrcxz and loop
  kCall,
  kComputedCall,
  kSyscall,
  kStop,
  // And these never come back to the next instruction.
  kJump,
  kComputedJump,
  kReturn,
  kRefuse,     // a Stop before the instruction
  kInvalid,    // raises SIGILL
  kForbidden,  // raises SIGSEGV
};

// What takes an access far from the address that it names.
struct Indices {
  enum class Kind : uint8_t {
    kNone,
    kBitNumber,  // in a general register: bt and its kind
    kVex,        // a gather whose mask is the signs of a vector
    kEvex,       // a gather or scatter with a mask register
  };

  Kind kind = Kind::kNone;
  uint8_t source = 0;  // the number of the register that has them
  uint8_t bytes = 0;   // of each
  uint8_t count = 1;
  uint8_t mask = 0;  // the number of its register
  uint8_t element_bytes = 0;
};

struct Access {
  Address address;
  bool writes;
  Indices indices;
};

struct Instruction {
  // It leaves `to` at `from` plus a constant.
  struct Move {
    Register to = kNoRegister, from = kNoRegister;
    int64_t plus = 0;
  };

  // Where its parts lie among its bytes.
  struct Layout {
    enum class Escape : uint8_t { kNone, kRex, kShortVex, kLong } escape;  // kLong: VEX, XOP or EVEX
    uint8_t escape_at;                                                     // after the legacy prefixes
    uint8_t modrm_at;
    uint8_t immediate_at;
  };

  uint32_t offset;  // in its piece
  ByteView bytes;
  Action action = Action::kPlain;
  Stop stop{};
  contract::Emulated emulated{};
  Condition condition = Condition::kAlways;
  int64_t target = 0;            // of a direct jump or call, as an offset
  uint16_t released_bytes = 0;   // by a return, above its address
  uint8_t constant_at = 0;       // among its bytes, if it only moves that to the whole of `named`
  Register named = kNoRegister;  // its first operand, if that is a general register
  bool is_wide = false;          // 64 bits
  bool names_high_byte = false;  // such as ah, and so cannot have a REX prefix
  bool replaces_flags = false;   // all six, without reading one, and it cannot fault
  uint8_t gs_prefixes_end = 0;   // among its bytes, if it uses GS for an operand that no other can replace
  RegisterSet read, written;     // what is partly or perhaps written is also read
  Move move;
  std::optional<Address> operand;  // that its ModRM byte names
  Layout layout{};
  uint8_t access_count = 0;
  std::array<Access, 3> all_accesses{};
  std::optional<translation::Note> note;  // if its piece's style wants one: see scan.hpp

  uint32_t end() const { return offset + bytes.size(); }
  bool uses(Register which) const { return read.has(which) || written.has(which); }
  bool borrows_fs() const { return gs_prefixes_end != 0; }
  bool transfers() const { return action >= Action::kRepeated; }
  // One with 32-bit addresses, which no compiler writes, counts as one.
  bool counts_repetitions() const { return action == Action::kRepeated && !all_accesses[0].address.is_short; }
  // Of such a one: whether it is movsb or stosb.
  bool copies_bytes() const { return bytes.back() == '\xa4' || bytes.back() == '\xaa'; }
  bool goes_on() const { return action < Action::kJump; }
  bool jumps_directly() const {
    return action == Action::kBranch || action == Action::kCountBranch || action == Action::kJump;
  }
  // Whether the next instruction is reached by its address.
  bool comes_back() const { return action >= Action::kCall && goes_on(); }
  std::span<const Access> accesses() const { return {all_accesses.data(), access_count}; }
};

// `text` is the bytes of a piece, and must outlive the result.
Instruction decode(ByteView text, uint32_t offset);

}  // namespace slowlight::translate
