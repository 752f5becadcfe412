#include "translate/instruction.hpp"

#include "base/check.hpp"
#include "translate/decoder.hpp"
#include "translate/effect.hpp"
#include "translate/emulated.hpp"

namespace slowlight::translate {
namespace {

using Segment = Address::Segment;

// Fills in an Instruction from what Zydis has found.
class Reader {
 public:
  Reader(const ZydisDecodedInstruction& found, const ZydisDecodedOperand* operands, Instruction& result)
      : found_(found), operands_(operands, found.operand_count), result_(result) {}

  void read() {
    result_.action = action();
    if (result_.action == Action::kNothing || result_.action == Action::kStop) return;
    result_.is_wide = found_.operand_width == 64;
    result_.named = general_register(0);
    for (const ZydisDecodedOperand& operand : operands_) {
      if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) read_register(operand);
      if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) read_memory(operand);
    }
    add_unlisted_accesses();
    if (result_.operand) result_.layout = layout();
    result_.move = move();
    result_.replaces_flags = !result_.operand && is(ZYDIS_MNEMONIC_CMP, ZYDIS_MNEMONIC_TEST,
                                                    ZYDIS_MNEMONIC_ADD, ZYDIS_MNEMONIC_SUB);
    if (is(ZYDIS_MNEMONIC_MOV) && result_.named != kNoRegister && found_.operand_width >= 32 &&
        found_.raw.imm[0].size == found_.operand_width)
      result_.constant_at = found_.raw.imm[0].offset;
  }

 private:
  bool is(auto... mnemonics) const { return ((found_.mnemonic == mnemonics) || ...); }
  bool is_in(auto... categories) const { return ((found_.meta.category == categories) || ...); }
  bool has(ZydisInstructionAttributes attributes) const { return (found_.attributes & attributes) != 0; }

  Register general_register(size_t index) const {
    const bool is_register =
        index < found_.operand_count_visible && operands_[index].type == ZYDIS_OPERAND_TYPE_REGISTER;
    return is_register ? decoder().registers[operands_[index].reg.value] : kNoRegister;
  }

  Action stop(Stop why) const {
    result_.stop = why;
    return why == Stop::kUnsupported ? Action::kRefuse : Action::kStop;
  }

  bool is_unsupported() const {
    for (const ZydisDecodedOperand& operand : operands_) {
      if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
          (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) &&
          (operand.reg.value == ZYDIS_REGISTER_FS || operand.reg.value == ZYDIS_REGISTER_GS))
        return true;
    }
    // Makers disagree on what a transfer of 16 bits is.
    const bool is_narrow = found_.meta.branch_type != ZYDIS_BRANCH_TYPE_NONE &&
                           has(ZYDIS_ATTRIB_HAS_OPERANDSIZE) && !found_.raw.rex.W;
    return is_narrow || is(ZYDIS_MNEMONIC_SYSENTER);
  }

  Action action() const {
    if (is(ZYDIS_MNEMONIC_SYSCALL)) return Action::kSyscall;
    result_.emulated = emulated_of(found_, operands_.data());
    if (result_.emulated.kind != contract::Emulated::Kind::kNone) return stop(Stop::kEmulate);
    if (is_withheld()) return Action::kInvalid;
    if (is_unsupported()) return stop(Stop::kUnsupported);
    const auto& immediate = found_.raw.imm[0];
    if (immediate.is_relative) result_.target = result_.end() + immediate.value.s;
    switch (found_.mnemonic) {
      case ZYDIS_MNEMONIC_JMP:
        return immediate.is_relative ? Action::kJump : Action::kComputedJump;
      case ZYDIS_MNEMONIC_CALL:
        return immediate.is_relative ? Action::kCall : Action::kComputedCall;
      case ZYDIS_MNEMONIC_RET:
        result_.released_bytes = immediate.value.u;
        return Action::kReturn;
      case ZYDIS_MNEMONIC_JRCXZ:
      case ZYDIS_MNEMONIC_JECXZ:
      case ZYDIS_MNEMONIC_LOOP:
      case ZYDIS_MNEMONIC_LOOPE:
      case ZYDIS_MNEMONIC_LOOPNE:
        return Action::kCountBranch;
      case ZYDIS_MNEMONIC_PAUSE:
        return stop(Stop::kPause);
      case ZYDIS_MNEMONIC_INT1:
        return stop(Stop::kDebugTrap);
      case ZYDIS_MNEMONIC_INT3:
        return stop(Stop::kBreakpoint);
      case ZYDIS_MNEMONIC_INT:
        return interrupt(immediate.value.u);
      case ZYDIS_MNEMONIC_NOP:
      case ZYDIS_MNEMONIC_ENDBR64:
      case ZYDIS_MNEMONIC_XABORT:
        return Action::kNothing;
      case ZYDIS_MNEMONIC_XEND:
        return Action::kForbidden;
      case ZYDIS_MNEMONIC_WRFSBASE:
        return Action::kWriteFsBase;
      case ZYDIS_MNEMONIC_POPF:
      case ZYDIS_MNEMONIC_POPFQ:
        return Action::kPopFlags;
      case ZYDIS_MNEMONIC_RDGSBASE:
        return Action::kReadGsBase;
      case ZYDIS_MNEMONIC_WRGSBASE:
        return Action::kWriteGsBase;
      default:
        break;
    }
    if (has(ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE | ZYDIS_ATTRIB_HAS_REPNE)) return Action::kRepeated;
    if (!immediate.is_relative) return Action::kPlain;
    if (!is_in(ZYDIS_CATEGORY_COND_BR) || found_.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY)
      return Action::kInvalid;
    result_.condition = Condition(found_.opcode & 15);
    return Action::kBranch;
  }

  // Linux answers any other with SIGSEGV.
  Action interrupt(uint8_t vector) const {
    constexpr uint8_t kBreakpoint = 3, kOverflow = 4, kLegacyCall = 0x80;
    if (vector == kBreakpoint) return stop(Stop::kBreakpoint);
    if (vector == kOverflow) return stop(Stop::kOverflow);
    return vector == kLegacyCall ? stop(Stop::kLegacyCall) : Action::kForbidden;
  }

  // The fixed CPU lacks these, and nothing could check what they touch.
  bool is_withheld() const {
    return is(ZYDIS_MNEMONIC_UIRET) ||
           is_in(ZYDIS_CATEGORY_AMX_TILE, ZYDIS_CATEGORY_ENQCMD, ZYDIS_CATEGORY_PADLOCK, ZYDIS_CATEGORY_PKU);
  }

  Indices indices_of(const ZydisDecodedOperand& operand) const {
    const auto bytes = static_cast<uint8_t>(found_.operand_width / 8);
    if (is(ZYDIS_MNEMONIC_BT, ZYDIS_MNEMONIC_BTS, ZYDIS_MNEMONIC_BTR, ZYDIS_MNEMONIC_BTC) &&
        general_register(1) != kNoRegister)
      return {Indices::Kind::kBitNumber, general_register(1), bytes};
    if (operand.mem.type != ZYDIS_MEMOP_TYPE_VSIB) return {};
    return lanes_of(found_, operands_.data(), operand);
  }

  void add_access(const Access& access) const {
    CHECK(result_.access_count < result_.all_accesses.size());
    result_.all_accesses[result_.access_count++] = access;
  }

  // Zydis lists no operand in memory for these.
  void add_unlisted_accesses() const {
    if (is(ZYDIS_MNEMONIC_ENTER) && found_.raw.imm[1].value.u % 32 > 1) add_access({{kRbp, -8}, false});
    if (!is(ZYDIS_MNEMONIC_CLZERO)) return;
    add_access({{.base = kRax, .is_short = found_.address_width == 32}, true});
    if (found_.raw.prefix_count != (found_.address_width == 32)) result_.action = stop(Stop::kUnsupported);
  }

  void read_register(const ZydisDecodedOperand& operand) const {
    const ZydisRegister name = operand.reg.value;
    const Register whole = decoder().registers[name];
    result_.names_high_byte |= name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH;
    const bool may_keep = operand.size < 32 ||
                          is(ZYDIS_MNEMONIC_BSF, ZYDIS_MNEMONIC_BSR, ZYDIS_MNEMONIC_LAR) ||
                          is_in(ZYDIS_CATEGORY_CET);
    if (operand.actions != ZYDIS_OPERAND_ACTION_WRITE || may_keep) result_.read.add(whole);
    if (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) result_.written.add(whole);
  }

  Address address_of(const ZydisDecodedOperand& operand) const {
    const ZydisDecodedOperandMem& memory = operand.mem;
    Address address{decoder().registers[memory.base], memory.disp.value, decoder().registers[memory.index],
                    std::max<uint8_t>(memory.scale, 1), found_.address_width == 32};
    if (address.base == kRip) address.displacement += result_.end();
    if (is(ZYDIS_MNEMONIC_XLAT)) address.index = kNoRegister;  // it is one byte, so the table is near
    if (memory.type == ZYDIS_MEMOP_TYPE_AGEN) return address;
    const bool is_hidden = operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    if (is_hidden && (address.base == kRsp || address.base == kRbp)) {  // no prefix bears on the stack
      const bool pushes = operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE;
      return {address.base, pushes ? -operand.size / 8 : 0};
    }
    if (is(ZYDIS_MNEMONIC_POP) && address.base == kRsp)
      address.displacement = std::min<int64_t>(address.displacement + operand.size / 8, INT32_MAX);
    if (memory.segment == ZYDIS_REGISTER_FS) address.segment = Segment::kFs;
    if (memory.segment == ZYDIS_REGISTER_GS) address.segment = Segment::kGs;
    return address;
  }

  void read_memory(const ZydisDecodedOperand& operand) const {
    const Address address = address_of(operand);
    result_.read.add(address.base);
    result_.read.add(address.index);
    const bool is_named = operand.encoding == ZYDIS_OPERAND_ENCODING_MODRM_RM;
    if (is_named) result_.operand = address;
    const Indices indices = indices_of(operand);
    const bool is_movable = indices.kind == Indices::Kind::kNone ||
                            (indices.kind == Indices::Kind::kBitNumber && !address.is_short);
    if (address.segment == Segment::kGs && (!is_named || !is_movable))
      result_.gs_prefixes_end = found_.raw.prefix_count;
    if (operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN || operand.mem.type == ZYDIS_MEMOP_TYPE_MIB ||
        is_in(ZYDIS_CATEGORY_PREFETCH, ZYDIS_CATEGORY_PREFETCHWT1, ZYDIS_CATEGORY_CLDEMOTE))
      return;
    add_access({address, (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0, indices});
  }

  Instruction::Layout layout() const {
    using Escape = Instruction::Layout::Escape;
    const uint8_t prefixes = found_.raw.prefix_count;
    const uint8_t modrm_at = found_.raw.modrm.offset;
    const uint8_t immediate_at = modrm_at + 1 + has(ZYDIS_ATTRIB_HAS_SIB) + found_.raw.disp.size / 8;
    if (has(ZYDIS_ATTRIB_HAS_REX)) return {Escape::kRex, found_.raw.rex.offset, modrm_at, immediate_at};
    const bool is_short_vex = has(ZYDIS_ATTRIB_HAS_VEX) && found_.raw.vex.size == 2;
    const bool is_long = has(ZYDIS_ATTRIB_HAS_VEX | ZYDIS_ATTRIB_HAS_XOP | ZYDIS_ATTRIB_HAS_EVEX);
    return {is_short_vex ? Escape::kShortVex
            : is_long    ? Escape::kLong
                         : Escape::kNone,
            prefixes, modrm_at, immediate_at};
  }

  Instruction::Move move() const {
    const Register to = result_.named;
    if (!result_.is_wide) return {};
    if (is(ZYDIS_MNEMONIC_PUSH)) return {kRsp, kRsp, -8};
    if (is(ZYDIS_MNEMONIC_POP) && to != kRsp) return {kRsp, kRsp, 8};
    if (to == kNoRegister) return {};
    if (is(ZYDIS_MNEMONIC_MOV) && general_register(1) != kNoRegister) return {to, general_register(1)};
    if (is(ZYDIS_MNEMONIC_ADD, ZYDIS_MNEMONIC_SUB) && operands_[1].type == ZYDIS_OPERAND_TYPE_IMMEDIATE)
      return {to, to, is(ZYDIS_MNEMONIC_ADD) ? operands_[1].imm.value.s : -operands_[1].imm.value.s};
    const Address sum = result_.operand.value_or(Address{});
    if (is(ZYDIS_MNEMONIC_LEA) && sum.base < kRegisterCount && sum.index == kNoRegister && !sum.is_short)
      return {to, sum.base, sum.displacement};
    return {};
  }

  const ZydisDecodedInstruction& found_;
  std::span<const ZydisDecodedOperand> operands_;
  Instruction& result_;
};

}  // namespace

Instruction decode(ByteView text, uint32_t offset) {
  Instruction result{offset, text.substr(offset, translation::kInstructionBytesMax)};
  ZydisDecodedInstruction found;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  const ZyanStatus status =
      zydis().decode_full(&decoder().settings, result.bytes.data(), result.bytes.size(), &found, operands);
  if (ZYAN_SUCCESS(status)) {
    result.bytes = result.bytes.substr(0, found.length);
    Reader(found, operands, result).read();
  } else if (status == ZYDIS_STATUS_NO_MORE_DATA) {
    result.action = Action::kRefuse;
    result.stop = Stop::kCutOff;
  } else {
    result.action = status == ZYDIS_STATUS_INSTRUCTION_TOO_LONG ? Action::kForbidden : Action::kInvalid;
  }
  return result;
}

}  // namespace slowlight::translate
