#include "supervisor/patch/function_code.hpp"

#include <capstone/capstone.h>

#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "contract/abi.hpp"
#include "contract/estimates.hpp"
#include "contract/suspects.hpp"
#include "contract/trapped.hpp"
#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

using Kind = Instruction::Kind;

// Opening one takes longer than decoding a function.
struct Capstone {
  Capstone() {
    CHECK(cs_open(CS_ARCH_X86, CS_MODE_64, &handle) == CS_ERR_OK);
    cs_option(handle, CS_OPT_DETAIL, CS_OPT_ON);
    decoded = cs_malloc(handle);
  }
  Capstone(const Capstone&) = delete;
  Capstone& operator=(const Capstone&) = delete;
  ~Capstone() {
    cs_free(decoded, 1);
    cs_close(&handle);
  }

  csh handle = 0;
  cs_insn* decoded = nullptr;
};

constexpr uint8_t kEvex = 0x62;

// Within an instruction of the opcode maps that extensions use, or else 0.
size_t newer_modrm_at(contract::abi::CodeBytes code) {
  const size_t at = contract::abi::decode_prefixes(code).bytes;
  const int map = code[at + 1] & (code[at] == kEvex ? 7 : 31);
  switch (code[at]) {
    case 0x0f:
      return at + 2 + (code[at + 1] == 0x38 || code[at + 1] == 0x3a);
    case contract::abi::kShortVex.original:
      return at + 3;
    case contract::abi::kLongVex.original:
      return map >= 1 && map <= 3 ? at + 4 : 0;
    case kEvex:
      return map != 0 && map != 4 && map != 7 ? at + 5 : 0;
    default:
      return 0;
  }
}

class FunctionDecoder {
 public:
  FunctionDecoder(const Capstone& capstone, ByteView bytes, int64_t begin, int64_t end)
      : bytes_(bytes), begin_(begin), end_(end), capstone_(capstone.handle), decoded_(capstone.decoded) {}

  FunctionCode run() {
    for (std::vector<int64_t> starts = {begin_}; !starts.empty(); starts = std::exchange(jumps_, {})) {
      for (int64_t start : starts) follow(start);
    }
    code_.has_indirect_jump = saw_indirect_jump_;
    fill_gaps();
    return std::move(code_);
  }

 private:
  void follow(int64_t at) {
    while (at >= begin_ && at < end_ && !code_.instructions.contains(at) &&
           (at == begin_ || !is_data(at, at + 1))) {
      const std::optional<Instruction> instruction = decode(at);
      if (!instruction) return;
      code_.instructions[at] = *instruction;
      if (instruction->kind == Kind::kLast) return;
      at = instruction->end();
    }
  }

  void fill_gaps() {
    std::vector<std::pair<int64_t, int64_t>> gaps;
    int64_t known = begin_;
    for (const auto& [at, instruction] : code_.instructions) {
      if (at > known) gaps.emplace_back(known, at);
      known = std::max(known, instruction.end());
    }
    gaps.emplace_back(known, end_);
    for (const auto& [begin, end] : gaps) sweep(begin, end);
  }

  void sweep(int64_t begin, int64_t end) {
    std::vector<Instruction> found;
    bool flawless = true;
    int64_t at = begin;
    while (at < end) {
      const std::optional<Instruction> next = decode(at);
      flawless &= next.has_value();
      at = next ? found.emplace_back(*next).end() : at + 1;
    }
    if (!flawless) enter_at_any_short_jump(begin, end);
    const bool believed = flawless && at == end && code_.has_indirect_jump && !is_data(begin, end);
    for (const Instruction& instruction : found) {
      if (believed) {
        code_.instructions[instruction.at] = instruction;
      } else {
        code_.doubtful.push_back(instruction);
      }
    }
  }

  // Decoding that is out of step passes over jumps. The far ones are left to jump_targets.
  void enter_at_any_short_jump(int64_t begin, int64_t end) {
    for (int64_t at = begin; at + 1 < end; ++at) {
      const auto opcode = static_cast<uint8_t>(bytes_[at]);
      if (opcode == 0xeb || opcode >> 4 == 7 || (opcode & 0xfc) == 0xe0)
        code_.entries.insert(at + 2 + static_cast<int8_t>(bytes_[at + 1]));
    }
  }

  bool is_data(int64_t begin, int64_t end) const {
    const auto taken = addresses_taken_.lower_bound(begin);
    return taken != addresses_taken_.end() && *taken < end;
  }

  std::optional<Instruction> decode(int64_t at) {
    const auto* next = reinterpret_cast<const uint8_t*>(bytes_.data()) + at;
    size_t left = end_ - at;
    if (const std::optional<Instruction> trapped = decode_trapped(at)) return trapped;
    auto address = static_cast<uint64_t>(at);
    if (*next == kEvex || !cs_disasm_iter(capstone_, &next, &left, &address, decoded_))
      return decode_newer(at);

    Instruction instruction{at, static_cast<uint8_t>(decoded_->size), classify()};
    const cs_x86& x86 = decoded_->detail->x86;
    for (const cs_x86_op& operand : std::span(x86.operands, x86.op_count)) {
      if (operand.type == X86_OP_MEM && operand.mem.base == X86_REG_RIP) {
        instruction.displacement_at = x86.encoding.modrm_offset + 1;
        instruction.target = instruction.end() + operand.mem.disp;
        take_address(instruction.target);
        if (!holds_displacement(instruction, operand.mem.disp) && instruction.kind == Kind::kPlain) {
          instruction.kind = Kind::kFixed;
        }
      } else if (operand.type == X86_OP_IMM && in_group(X86_GRP_BRANCH_RELATIVE)) {
        instruction.target = operand.imm;
        code_.entries.insert(operand.imm);
        if (!in_group(X86_GRP_CALL)) jumps_.push_back(operand.imm);
      }
    }
    // A jump through a fixed slot is a tail call, not a switch.
    saw_indirect_jump_ |=
        decoded_->id == X86_INS_JMP && x86.operands[0].type != X86_OP_IMM && instruction.displacement_at == 0;
    return instruction;
  }

  // Capstone does not know much of AVX-512 and of later extensions, none of which transfers control.
  std::optional<Instruction> decode_newer(int64_t at) {
    const contract::abi::CodeBytes code{bytes_.substr(at, end_ - at)};
    const size_t length = contract::abi::instruction_length(code);
    const size_t modrm_at = newer_modrm_at(code);
    if (modrm_at == 0 || length == 0 || length > code.bytes.size()) return std::nullopt;
    const bool is_vector = code[contract::abi::decode_prefixes(code).bytes] != 0x0f;
    Instruction instruction{at, static_cast<uint8_t>(length), is_vector ? Kind::kPlain : Kind::kFixed};
    if (modrm_at + 5 <= length && (code[modrm_at] & 0xc7) == 5) {
      instruction.displacement_at = modrm_at + 1;
      instruction.target = instruction.end() + from_bytes<int32_t>(code.bytes.substr(modrm_at + 1, 4));
      take_address(instruction.target);
    }
    return instruction;
  }

  void take_address(int64_t target) {
    code_.entries.insert(target);
    addresses_taken_.insert(target);
  }

  std::optional<Instruction> decode_trapped(int64_t at) const {
    const contract::abi::CodeBytes code{bytes_.substr(at, end_ - at)};
    if (code.bytes.starts_with(contract::abi::kPause)) return Instruction{at, 2, Kind::kPause};
    if (const auto estimate = contract::abi::decode_estimate(code, &contract::abi::Escape::original)) {
      const bool uses_memory = estimate.modrm_at != 0 && code[estimate.modrm_at] < 0xc0;
      return Instruction{
          at, estimate.length,
          uses_memory || estimate.length > contract::abi::kCopiedBytes ? Kind::kUnstable : Kind::kEstimate};
    }
    const contract::abi::Trapped trapped = contract::abi::decode_unpatched(code);
    if (trapped.length == 0) return std::nullopt;
    const Kind kind = trapped.kind == contract::abi::Trapped::Kind::kRdtsc    ? Kind::kRdtsc
                      : trapped.kind == contract::abi::Trapped::Kind::kRdtscp ? Kind::kRdtscp
                      : trapped.kind == contract::abi::Trapped::Kind::kCpuid  ? Kind::kCpuid
                                                                              : Kind::kUnstable;
    return Instruction{at, trapped.length, kind};
  }

  Kind classify() const {
    switch (decoded_->id) {
      case X86_INS_SYSCALL:
        return decoded_->size == 2 ? Kind::kSyscall : Kind::kFixed;
      case X86_INS_JMP:
      case X86_INS_LJMP:
      case X86_INS_UD2:
      case X86_INS_HLT:
      case X86_INS_INT3:
        return Kind::kLast;
      default:
        break;
    }
    if (in_group(X86_GRP_RET) || in_group(X86_GRP_IRET)) return Kind::kLast;
    const uint8_t* bytes = decoded_->bytes;
    if (bytes[0] >> 4 == 7 || (bytes[0] == 0x0f && bytes[1] >> 4 == 8)) return Kind::kBranch;
    // A turn may end at one: see runtime/sched/starving.hpp.
    if (contract::abi::is_atomic({{reinterpret_cast<const char*>(bytes), decoded_->size}}))
      return Kind::kFixed;
    const bool transfers = in_group(X86_GRP_JUMP) || in_group(X86_GRP_CALL) || in_group(X86_GRP_INT) ||
                           in_group(X86_GRP_BRANCH_RELATIVE);
    return transfers ? Kind::kFixed : Kind::kPlain;
  }

  // Capstone misplaces the ModRM byte of some instructions.
  bool holds_displacement(const Instruction& instruction, int64_t displacement) const {
    const auto expected = static_cast<int32_t>(displacement);
    return bytes_.substr(instruction.at, instruction.length).substr(instruction.displacement_at, 4) ==
           ByteView(reinterpret_cast<const char*>(&expected), 4);
  }

  bool in_group(x86_insn_group group) const { return cs_insn_group(capstone_, decoded_, group); }

  ByteView bytes_;
  int64_t begin_;
  int64_t end_;
  csh capstone_;
  cs_insn* decoded_;
  FunctionCode code_;
  bool saw_indirect_jump_ = false;
  std::vector<int64_t> jumps_;  // still to follow
  std::set<int64_t> addresses_taken_;
};

}  // namespace

FunctionCode decode_function(ByteView bytes, int64_t begin, int64_t end) {
  static std::mutex mutex;
  static const Capstone capstone;
  const std::lock_guard lock(mutex);
  return FunctionDecoder(capstone, bytes, begin, end).run();
}

}  // namespace slowlight::supervisor
